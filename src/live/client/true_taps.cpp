#include "client/true_taps.hpp"

namespace meridian::client {
namespace {

std::unordered_map<std::int32_t, Complex> voltages_by_number(const Estimate& estimate) {
  std::unordered_map<std::int32_t, Complex> voltages_pu;
  for (std::size_t row = 0; row < estimate.buses.size(); ++row)
    voltages_pu[(*estimate.bus_numbers)[row]] = estimate.buses.at(row).voltage_pu;
  for (const wire::BusSection& section : estimate.switched.sections)
    voltages_pu[section.number] = section.state().voltage_pu;
  return voltages_pu;
}

}  // namespace

std::map<grid::BranchIndex, grid::TrueTap> true_taps(const Estimate& estimate) {
  return true_taps(estimate, &wire::Transformer::steps);
}

std::map<grid::BranchIndex, grid::TrueTap> true_taps(
    const Estimate& estimate,
    const std::function<std::shared_ptr<const grid::TapChangerSteps>(const wire::Transformer&)>& steps_of) {
  std::map<grid::BranchIndex, grid::TrueTap> found;
  std::unordered_map<std::int32_t, Complex> voltages_pu;  // Most models never need them.
  for (std::size_t row = 0; row < estimate.taps.settings.size(); ++row) {
    const wire::Transformer& transformer = (*estimate.taps.transformers)[row];
    const auto steps = steps_of(transformer);
    if (!steps) continue;
    if (voltages_pu.empty()) voltages_pu = voltages_by_number(estimate);
    const auto voltage_at = [&](grid::End end, std::int32_t bus) -> Complex {
      const auto at = voltages_pu.find(estimate.switched.moved_to(transformer.branch, end).value_or(bus));
      return at == voltages_pu.end() ? no_value : at->second;
    };
    const Complex across =
        voltage_at(grid::End::to, transformer.to_bus) / voltage_at(grid::End::from, transformer.bus);
    if (auto tap = find_true_tap(*steps, estimate.taps.settings[row].phasor(), across))
      found.emplace(transformer.branch, std::move(*tap));
  }
  return found;
}

}  // namespace meridian::client
