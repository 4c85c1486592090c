#include "sttp/packets.hpp"

namespace meridian::sttp {
namespace {

constexpr std::uint8_t compact_packet = 0x02;
constexpr std::uint8_t compressed_packet = 0x08;
constexpr std::uint8_t second_index = 0x10;
constexpr std::uint8_t tssc_version = 85;
constexpr std::size_t packet_values = 1200;  // So that a packet is within the usual 32 KB, whatever they are.

// Each of the low bits of a compact value's first byte stands for any of a group of quality flags.
constexpr std::array<std::uint32_t, 6> flag_groups{
    0xFC, 0xEF03, 0xBF'0000, 0xE000'0000, quality::calculated, quality::discarded};
constexpr std::uint8_t from_base_time = 0x40;
constexpr std::uint8_t second_base_time = 0x80;

// Zero means that the compression starts afresh, so the count skips it.
std::uint16_t sequence_after(std::uint16_t sequence) { return sequence == UINT16_MAX ? 1 : sequence + 1; }

void put_compact(Bytes& out, const Value& value, bool with_time) {
  std::uint8_t flags = 0;
  for (std::size_t bit = 0; bit < flag_groups.size(); ++bit) {
    if ((value.quality & flag_groups[bit]) != 0) flags |= 1 << bit;
  }
  put(out, flags);
  put(out, value.signal);
  put(out, value.number);
  if (with_time) put(out, value.ticks);
}

// Nothing if it counts from a base time that hasn't come.
std::optional<Value> take_compact(Reader& reader, const BaseTimes& base_times) {
  const auto flags = take<std::uint8_t>(reader);
  Value value{.signal = take<std::uint32_t>(reader), .number = take<float>(reader)};
  for (std::size_t bit = 0; bit < flag_groups.size(); ++bit) {
    if ((flags >> bit & 1) != 0) value.quality |= flag_groups[bit];
  }
  if ((flags & from_base_time) == 0) {
    value.ticks = take_64_bits(reader);
    return value;
  }
  const Ticks base = base_times[(flags & second_base_time) != 0 ? 1 : 0];
  value.ticks = base + take<std::uint32_t>(reader);
  return base != 0 ? std::optional(value) : std::nullopt;
}

}  // namespace

void PacketWriter::send(std::span<const Value> values, const Send& send) {
  while (!values.empty()) {
    const auto part = values.first(std::min(values.size(), packet_values));
    values = values.subspan(part.size());
    packet_.clear();
    packet_.push_back((form_.compressed ? compressed_packet : compact_packet) |
                      form_.index_place * second_index);
    put(packet_, static_cast<std::uint32_t>(part.size()));
    if (form_.compressed) {
      put(packet_, tssc_version);
      put(packet_, sequence_);
      sequence_ = sequence_after(sequence_);
      encoder_.encode(part, packet_);
    } else {
      for (const Value& value : part) put_compact(packet_, value, form_.with_times);
    }
    send_response(send, Response::data, Command::subscribe, packet_);
  }
}

int PacketReader::index_place_of(ByteView packet) {
  return (Reader(packet).read<std::uint8_t>() & second_index) != 0 ? 1 : 0;
}

void PacketReader::read(ByteView packet, const BaseTimes& base_times, std::vector<Value>& values) {
  if (packet.size() > packet_bytes_max)
    throw Malformed("it sent a packet of {} bytes, and the limit is {}", packet.size(), packet_bytes_max);
  values.clear();
  Reader reader(packet);
  const auto flags = take<std::uint8_t>(reader);
  if ((flags & ~(compact_packet | compressed_packet | second_index)) != 0 ||
      (flags & (compact_packet | compressed_packet)) == 0)
    throw Malformed("it sent values in a form that wasn't asked for, with the flags {:#04x}", flags);
  const auto count = take<std::uint32_t>(reader);
  std::size_t undated = 0;
  if ((flags & compressed_packet) != 0) {
    if (take<std::uint8_t>(reader) != tssc_version) throw Malformed("it uses an unknown version of TSSC");
    const auto sequence = take<std::uint16_t>(reader);
    if (sequence == 0) *this = {};
    if (sequence != sequence_) throw Malformed("it sent packet {} where {} was due", sequence, sequence_);
    sequence_ = sequence_after(sequence_);
    decoder_.decode(reader.rest(), values);
  } else {
    while (!reader.done()) {
      const std::optional<Value> value = take_compact(reader, base_times);
      value ? values.push_back(*value) : void(++undated);
    }
  }
  if (values.size() + undated != count)
    throw Malformed("it sent {} values in a packet that counts {}", values.size() + undated, count);
}

}  // namespace meridian::sttp
