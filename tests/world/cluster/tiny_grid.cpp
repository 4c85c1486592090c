#include "world/cluster/tiny_grid.hpp"

#include <fmt/core.h>

#include "c37118/data.hpp"
#include "grid/base_values.hpp"

namespace meridian::world {
namespace {

Complex true_reading(const grid::Model& model, const grid::Channel& channel, Slot slot) {
  if (channel.kind == grid::ChannelKind::voltage) return true_voltage(channel.bus, slot);
  const grid::Branch& branch = model.network.branches[channel.branch];
  const grid::BranchAdmittance y = admittance_of(branch);
  const Complex from = true_voltage(branch.from, slot);
  const Complex to = true_voltage(branch.to, slot);
  return channel.end == grid::End::from ? y.ff * from + y.ft * to : y.tf * from + y.tt * to;
}

}  // namespace

grid::Model make_ring(int buses) {
  grid::Model model;
  for (int bus = 0; bus < buses; ++bus) {
    model.network.buses.push_back({.number = bus + 1,
                                   .type = bus == 0 ? grid::BusType::reference : grid::BusType::load,
                                   .base_kv = 230,
                                   .load_pu = {0.5, 0.1},
                                   .substation = bus});
    model.network.branches.push_back({.from = bus, .to = (bus + 1) % buses, .impedance_pu = {0.01, 0.1}});
    model.stations.push_back({.id = static_cast<StationId>(bus + 1), .name = fmt::format("S{}", bus + 1)});
    using enum grid::ChannelKind;
    model.channels.push_back({bus, "V", voltage, bus});
    model.channels.push_back({bus, "I_NEXT", current, bus, bus, grid::End::from});
    model.channels.push_back({bus, "I_BACK", current, bus, (bus + buses - 1) % buses, grid::End::to});
  }
  model.network.generators.push_back({.bus = 0, .power_pu = {0.5 * buses, 0}});
  model.network.branches[0].transformer = true;
  model.stations[0].signing = grid::Signing::ed25519;
  model.stations[1].signing = grid::Signing::mac;
  return model;
}

Complex true_voltage(grid::BusIndex bus, Slot slot) {
  return std::polar(1.0, to_radians(static_cast<double>(slot % 360) - 3.0 * bus));
}

RingStation::RingStation(const grid::Model& model, grid::StationIndex station, SlotRate rate)
    : model_(model), rate_(rate) {
  const grid::Station& spec = model.stations[station];
  channels_ = std::span(model.channels).subspan(spec.first_channel, spec.channel_count);
  c37118::Pmu pmu{.name = spec.name, .id = spec.id};
  for (const grid::Channel& channel : channels_)
    pmu.phasors.push_back({channel.name, channel.kind == grid::ChannelKind::current});
  for (std::size_t i = 0; i < spare_phasors && spec.name.ends_with(wide_suffix); ++i)
    pmu.phasors.push_back({fmt::format("SPARE {}", i)});
  configuration = frames::parse_configuration(
      spec.id,
      c37118::encode_configuration(
          {.stream_id = spec.id, .pmus = {pmu}, .data_rate = static_cast<std::int16_t>(rate.per_second)}));
}

Bytes RingStation::frame(Slot stamp, Slot values, std::uint16_t status, Duration off_grid) const {
  c37118::PmuData data{.status = status, .frequency_hz = 60, .rocof_hz_s = 0};
  for (const grid::Channel& channel : channels_) {
    const bool is_open = open_branch >= 0 && channel.branch == open_branch;
    data.phasors.push_back(
        is_open ? 0 : true_reading(model_, channel, values) * base_value_of(model_.network, channel));
  }
  if (!data.phasors.empty())
    data.phasors.resize(configuration->pmu().phasors.size(), Complex(data.phasors.front()));
  Bytes frame;
  const c37118::Configuration& parsed = configuration->parsed;
  c37118::encode_data(frame, parsed, c37118::stamp_of(rate_.time_of(stamp) + off_grid, parsed.time_base),
                      {&data, 1});
  return frame;
}

}  // namespace meridian::world
