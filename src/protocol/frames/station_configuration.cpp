#include "frames/station_configuration.hpp"

#include "c37118/data.hpp"

namespace meridian::frames {
namespace {

// No device's: the second is in 2106, and all ones would be a likelier filler.
c37118::Stamp stamp_for(Doubt doubt) { return {0xFFFF'FFD0, static_cast<std::uint32_t>(doubt), 0}; }

constexpr std::uint32_t outdated_bit = 1 << 16;  // In a sighted stream's stamp, above the stream's id.

}  // namespace

ConfigurationPtr parse_configuration(StationId station, ByteView frame) {
  if (frame.size() > configuration_bytes_max) {
    throw Malformed("station {}: its configuration takes {} bytes, and the limit is {}", station,
                    frame.size(), configuration_bytes_max);
  }
  StationConfiguration configuration{
      .station = station, .frame = {frame.begin(), frame.end()}, .hash = sha256(frame)};
  configuration.tag = Reader(configuration.hash).read<wire::ConfigTag>();
  configuration.parsed = c37118::decode_configuration(frame);
  const c37118::Configuration& parsed = configuration.parsed;
  if (parsed.pmus.size() != 1 || (parsed.stream_id != station && configuration.pmu().id != station)) {
    throw Malformed("station {}: the configuration is not for that station alone", station);
  }
  const std::size_t bytes = c37118::data_frame_bytes(parsed);
  if (bytes > data_frame_bytes_max) {
    throw Malformed("station {}: its data frames take {} bytes, and the limit is {}", station, bytes,
                    data_frame_bytes_max);
  }
  configuration.shape = {parsed.time_base, parsed.stream_id, static_cast<std::uint16_t>(bytes),
                         parsed.data_rate};
  if (const std::optional<c37118::Header> header = c37118::read_header(frame)) {
    configuration.doubt = doubt_in(frame);
    const auto id = static_cast<std::uint16_t>(header->stamp.fraction);
    const auto cut = static_cast<std::uint16_t>(header->stamp.second);
    c37118::Stamp stamp = header->stamp;
    stamp.fraction &= ~outdated_bit;
    if (stamp == stamp_for_sighted_stream(id, cut)) {
      configuration.may_be_outdated = stamp != header->stamp;
      configuration.sighted_stream = id;
      configuration.cut = cut;
    }
  }
  return std::make_shared<const StationConfiguration>(std::move(configuration));
}

Doubt doubt_in(ByteView configuration) {
  constexpr std::size_t second_at = 6, fraction_at = 10;
  if (configuration.size() < c37118::header_bytes) return Doubt::none;
  const c37118::Stamp stamp{c37118::load<std::uint32_t>(&configuration[second_at]),
                            c37118::load<std::uint32_t>(&configuration[fraction_at]), 0};
  for (const Doubt doubt : {Doubt::guess, Doubt::retraction}) {
    if (stamp == stamp_for(doubt)) return doubt;
  }
  return Doubt::none;
}

ConfigurationPtr with_doubt(const StationConfiguration& configuration, Doubt doubt) {
  return parse_configuration(configuration.station,
                             c37118::encode_configuration(configuration.parsed, stamp_for(doubt)));
}

ConfigurationPtr as_maybe_outdated(const StationConfiguration& sighted) {
  c37118::Stamp stamp = stamp_for_sighted_stream(sighted.sighted_stream.value(), sighted.cut);
  stamp.fraction |= outdated_bit;
  return parse_configuration(sighted.station, c37118::encode_configuration(sighted.parsed, stamp));
}

c37118::Stamp stamp_for_sighted_stream(std::uint16_t stream_id, std::uint16_t cut) {
  return {0xFFFE'0000 + cut, stream_id, 0};
}

std::optional<Placement> place(FrameShape shape, ByteView frame, SlotRate rate) {
  if (frame.size() != shape.bytes) return std::nullopt;
  const auto header = c37118::read_header(frame);
  const std::uint32_t time_base = shape.time_base;
  if (!header || header->type != c37118::FrameType::data || header->stream_id != shape.stream_id ||
      header->stamp.fraction >= time_base) {
    return std::nullopt;
  }
  const Instant time = c37118::time_of(header->stamp, time_base);
  const auto is_due_at = [&](Instant due) {
    return std::chrono::abs(time - due) <= off_grid_max && !c37118::in_leap_second(header->stamp);
  };
  const Slot nearest = rate.nearest(time);
  const bool on_grid = is_due_at(rate.time_of(nearest));
  if (shape.data_rate > rate.per_second) {
    const SlotRate own{shape.data_rate};
    const Slot tick = own.nearest(time);
    const Instant due = own.time_of(tick);
    const Slot before = rate.at_or_before(due);
    // A very fast device has several frames that close to a slot, and only the nearest is the slot's own.
    const bool is_slots_own = on_grid && tick == own.nearest(rate.time_of(nearest));
    if (!is_slots_own && is_due_at(due))
      return Placement{before, false, header->stamp.quality, due - rate.time_of(before)};
  }
  return Placement{nearest, on_grid, header->stamp.quality};
}

int frames_a_slot(ByteView configuration, SlotRate rate) {
  if (configuration.size() < c37118::frame_bytes_min) return 1;
  const ByteView data_rate = configuration.last(4);  // Only the checksum follows it.
  return frames_a_slot(static_cast<std::int16_t>(data_rate[0] << 8 | data_rate[1]), rate);
}

}  // namespace meridian::frames
