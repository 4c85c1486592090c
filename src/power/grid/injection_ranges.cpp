#include "grid/injection_ranges.hpp"

#include <fmt/format.h>

#include <cmath>

namespace meridian::grid {
namespace {

// A load may be off, or twice the case's, and its power factor may change.
constexpr double load_reactive_share = 0.5;  // Of its real power.
// A case gives no reactive limits that the model keeps. This is a power factor of 0.86 at full output.
constexpr double generator_reactive_share = 0.6;

double usual_load_growth_pu(const Network& network) {
  constexpr double growth_max_mw = 10;
  double sum_pu = 0;
  int loads = 0;
  for (const Bus& bus : network.buses) {
    sum_pu += std::abs(bus.load_pu.real());
    loads += bus.load_pu.real() != 0 ? 1 : 0;
  }
  return std::min(growth_max_mw / network.base_mva, sum_pu / std::max(loads, 1));
}

InjectionRange range_of_load(Complex load_pu, double growth_pu) {
  const double size_pu = std::abs(load_pu.real());
  const double rise_pu = std::max(size_pu, growth_pu);
  const double reactive_pu = std::max(std::abs(load_pu.imag()), load_reactive_share * rise_pu);
  return {-load_pu - Complex{rise_pu, reactive_pu}, -load_pu + Complex{size_pu, reactive_pu}};
}

// One that is out of service may be started. One that draws power is a pump, or stands for an export.
InjectionRange range_of_generator(const Generator& generator) {
  const double output = generator.power_pu.real();
  const double least = std::min(0.0, 2 * output);
  const double most = std::max({0.0, generator.power_max_pu, output});
  const double reactive =
      std::max(generator_reactive_share * std::max(most, -output), 2 * std::abs(generator.power_pu.imag()));
  return {{least, -reactive}, {most, reactive}};
}

// A side that the operator gives pushes a default one ahead of it.
std::pair<double, double> overridden(double least, double most, double given_least, double given_most) {
  return {std::isnan(given_least) ? std::fmin(least, given_most) : given_least,
          std::isnan(given_most) ? std::fmax(most, given_least) : given_most};
}

}  // namespace

std::vector<InjectionRange> injection_ranges(const Model& model, std::optional<double> growth_pu) {
  const Network& network = model.network;
  if (!growth_pu) growth_pu = usual_load_growth_pu(network);
  std::vector<InjectionRange> ranges;
  ranges.reserve(network.buses.size());
  for (const Bus& bus : network.buses)
    ranges.push_back(range_of_load(bus.load_pu, bus.load_pu == 0.0 ? 0 : *growth_pu));
  for (const Generator& generator : network.generators) {
    const InjectionRange own = range_of_generator(generator);
    ranges[generator.bus].least_pu += own.least_pu;
    ranges[generator.bus].most_pu += own.most_pu;
  }
  for (const InjectionLimit& limit : model.limits) {
    auto& [least, most] = ranges[limit.bus];
    const double base = network.base_mva;
    const auto [p_min, p_max] =
        overridden(least.real(), most.real(), limit.p_min_mw / base, limit.p_max_mw / base);
    const auto [q_min, q_max] =
        overridden(least.imag(), most.imag(), limit.q_min_mvar / base, limit.q_max_mvar / base);
    least = {p_min, q_min};
    most = {p_max, q_max};
  }
  return ranges;
}

std::optional<std::string> fault_in(const InjectionLimit& limit, const Network& network) {
  const Bus& bus = network.buses[limit.bus];
  if (bus.zero_injection) {
    return fmt::format(
        "bus {} has no load or generator in the case, so it injects nothing; give it one there", bus.number);
  }
  const InjectionLimit none = InjectionLimit::none(limit.bus);
  if (limit.p_min_mw > limit.p_max_mw || limit.q_min_mvar > limit.q_max_mvar ||
      limit.p_min_mw == none.p_max_mw || limit.p_max_mw == none.p_min_mw ||
      limit.q_min_mvar == none.q_max_mvar || limit.q_max_mvar == none.q_min_mvar) {
    return fmt::format("bus {} has a minimum above its maximum", bus.number);
  }
  return std::nullopt;
}

}  // namespace meridian::grid
