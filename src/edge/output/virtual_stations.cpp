#include "output/virtual_stations.hpp"

#include <algorithm>

#include "grid/base_values.hpp"
#include "grid/topology.hpp"

namespace meridian::output {

VirtualStations::VirtualStations(const grid::Model& model, std::span<const std::int32_t> bus_numbers,
                                 std::uint16_t first_id, int frames_per_second, LeastStatus least_status)
    : configuration_{.stream_id = first_id, .data_rate = static_cast<std::int16_t>(frames_per_second)},
      least_status_(least_status),
      blocks_(bus_numbers.size()) {
  const grid::Topology topology(model.network);
  for (const std::int32_t number : bus_numbers) {
    if (topology.find_bus(number) < 0) throw Error("the model has no bus {}", number);
    const std::size_t position = configuration_.pmus.size();
    if (!by_number_.emplace(number, Bus{position}).second) throw Error("bus {} is listed twice", number);
    configuration_.pmus.push_back({.name = fmt::format("BUS {}", number),
                                   .id = static_cast<std::uint16_t>(first_id + position),
                                   .format = {.polar = true},
                                   .phasors = {{.name = "V", .component = c37118::Component::positive}},
                                   .analogs = {{.name = "SIGMA PU"}, {.name = "BOUND PU"}},
                                   .nominal_hz = static_cast<int>(model.network.nominal_hz)});
  }
  adopt(model);
}

void VirtualStations::adopt(const grid::Model& model) {
  model_ = model.hash;
  const int nominal_hz = static_cast<int>(model.network.nominal_hz);
  for (c37118::Pmu& pmu : configuration_.pmus) {
    if (std::exchange(pmu.nominal_hz, nominal_hz) != nominal_hz) ++pmu.change_count;
  }
  for (grid::BusIndex bus = 0; bus < std::ssize(model.network.buses); ++bus) {
    const auto found = by_number_.find(model.network.buses[bus].number);
    if (found == by_number_.end()) continue;
    found->second.base_volts = grid::base_values_of(model.network, bus).volts;
    found->second.area = model.network.buses[bus].area;
  }
}

ByteView VirtualStations::frame_for(const client::Estimate& estimate, const grid::ModelPtr& model) {
  invalidate_all();
  if (!model) return encode(estimate.time);
  if (model->hash != model_) adopt(*model);
  for (std::size_t row = 0; row < estimate.buses.size(); ++row) {
    const auto found = by_number_.find((*estimate.bus_numbers)[row]);
    if (found == by_number_.end()) continue;
    const estimation::BusState state = estimate.buses.at(row);
    if (state.status > least_status_.voltage || state.status == estimation::BusStatus::unobservable) continue;
    c37118::PmuData& block = blocks_[found->second.position];
    block.status = c37118::status::modified;
    block.phasors = {state.voltage_pu * found->second.base_volts};
    block.analogs = {state.sigma_pu, state.bound_pu};
    const wire::AreaFrequency* frequency = estimate.frequency_at(found->first, found->second.area);
    if (frequency == nullptr || frequency->status > least_status_.frequency) continue;
    block.frequency_hz = frequency->hz;
    block.rocof_hz_s = frequency->hz_per_s;
  }
  return encode(estimate.time);
}

ByteView VirtualStations::frame_for(const client::Skipped& skipped) {
  invalidate_all();
  return encode(skipped.time);
}

void VirtualStations::invalidate_all() {
  const c37118::PmuData invalid{.status = c37118::status::invalid | c37118::status::modified,
                                .phasors = {{no_value, no_value}},
                                .analogs = {no_value, no_value}};
  std::ranges::fill(blocks_, invalid);
}

ByteView VirtualStations::encode(Instant time) {
  c37118::encode_data(frame_, configuration_, c37118::stamp_of(time, configuration_.time_base), blocks_);
  return frame_;
}

}  // namespace meridian::output
