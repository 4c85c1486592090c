#include "c37118/frame.hpp"

#include "c37118/big_endian.hpp"

namespace meridian::c37118 {
namespace {

bool starts_a_month(std::int64_t second) {
  constexpr std::int64_t seconds_a_day = 86'400;
  if (second % seconds_a_day != 0) return false;
  const std::chrono::year_month_day date{std::chrono::sys_days{std::chrono::days{second / seconds_a_day}}};
  return date.day() == std::chrono::day{1};
}

}  // namespace

Stamp stamp_of(Instant time, std::uint32_t time_base) {
  const std::int64_t micros = time.time_since_epoch().count();
  const std::int64_t ticks = (micros % 1'000'000 * time_base + 500'000) / 1'000'000;
  return {static_cast<std::uint32_t>(micros / 1'000'000 + ticks / time_base),
          static_cast<std::uint32_t>(ticks % time_base)};
}

Instant time_of(Stamp stamp, std::uint32_t time_base) {
  return Instant{std::chrono::seconds{stamp.second} +
                 Duration{(std::int64_t{stamp.fraction} * 1'000'000 + time_base / 2) / time_base}};
}

bool in_leap_second(Stamp stamp) {
  const int flags = stamp.quality & (leap_deleted | leap_occurred | leap_pending);
  // The standard repeats the second after the leap. A device that follows its system clock repeats the one
  // before, and has `occurred` set by then.
  return (flags == leap_pending && starts_a_month(stamp.second)) ||
         (flags == leap_occurred && starts_a_month(std::int64_t{stamp.second} + 1));
}

std::optional<Header> read_header(ByteView frame) {
  if (frame.size() < frame_bytes_min || frame[0] != sync_byte) return std::nullopt;
  const auto type = static_cast<FrameType>(frame[1] >> 4);
  const int version = frame[1] & 0x0F;
  if (type > FrameType::cfg3 || version < 1 || version > 2) return std::nullopt;
  // A frame followed by its own checksum leaves no remainder.
  if (load<std::uint16_t>(&frame[2]) != frame.size() || checksum(frame) != 0) return std::nullopt;
  return Header{type,
                load<std::uint16_t>(&frame[4]),
                {load<std::uint32_t>(&frame[6]), load<std::uint32_t>(&frame[10]) & 0xFF'FFFF, frame[10]}};
}

void begin_frame(Bytes& out, const Header& header) {
  const int version = header.type == FrameType::cfg3 ? 2 : 1;
  out.clear();
  put(out, sync_byte);
  put(out, static_cast<std::uint8_t>(static_cast<int>(header.type) << 4 | version));
  put(out, std::uint16_t{0});
  put(out, header.stream_id);
  put(out, header.stamp.second);
  put(out, std::uint32_t{header.stamp.quality} << 24 | (header.stamp.fraction & 0xFF'FFFF));
}

void finish_frame(Bytes& out) {
  const std::size_t size = out.size() + checksum_bytes;
  if (size > frame_bytes_max) {
    throw Error("a C37.118 frame would take {} bytes, and the protocol allows {}", size, frame_bytes_max);
  }
  out[2] = static_cast<std::uint8_t>(size >> 8);
  out[3] = static_cast<std::uint8_t>(size);
  put(out, checksum(out));
}

Bytes encode_frame(const Header& header, ByteView body) {
  Bytes frame;
  begin_frame(frame, header);
  Writer(frame).raw(body);
  finish_frame(frame);
  return frame;
}

Bytes encode_command(std::uint16_t stream_id, Command command, Stamp stamp) {
  Bytes body;
  put(body, command);
  return encode_frame({FrameType::command, stream_id, stamp}, body);
}

std::optional<Command> decode_command(ByteView frame) {
  const auto header = read_header(frame);
  if (!header || header->type != FrameType::command || body_of(frame).size() < 2) return std::nullopt;
  return load<Command>(body_of(frame).data());
}

}  // namespace meridian::c37118
