#include "grid/injection_ranges.hpp"

#include <fmt/format.h>

#include <cmath>
#include <map>

#include "grid/controls.hpp"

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

// By bus.
std::vector<InjectionRange> ranges_of_loads(const Network& network) {
  const double growth_pu = usual_load_growth_pu(network);
  std::map<double, double> largest_by_kv_pu;
  double largest_pu = 0;
  for (const Bus& bus : network.buses) {
    double& at_kv_pu = largest_by_kv_pu[bus.base_kv];
    at_kv_pu = std::max(at_kv_pu, std::abs(bus.load_pu.real()));
    largest_pu = std::max(largest_pu, at_kv_pu);
  }
  std::vector<bool> generates(network.buses.size());
  for (const Generator& generator : network.generators) generates[generator.bus] = true;
  // A model of buses and branches lists no idle load beside a generator, so any such bus may have one. At a
  // machine's own terminals it is a small share of the rating, and the circle round that range has room.
  const std::vector<bool> terminals = generator_terminals(network);
  std::vector<InjectionRange> ranges;
  ranges.reserve(network.buses.size());
  for (const Bus& bus : network.buses) {
    constexpr double any = std::numeric_limits<double>::infinity();
    const double at_kv_pu = largest_by_kv_pu[bus.base_kv];
    if (bus.load_pu != 0.0) {
      ranges.push_back(range_of_load(bus.load_pu, growth_pu));
    } else if (bus.zero_injection || (terminals[ranges.size()] && !bus.lists_load && largest_pu > 0)) {
      ranges.push_back(range_of_load(bus.load_pu, 0));
    } else if (largest_pu == 0) {
      ranges.push_back({{-any, -any}, {any, any}});
    } else {
      const double like_others_pu = generates[ranges.size()] ? 0 : at_kv_pu > 0 ? at_kv_pu : largest_pu;
      ranges.push_back(range_of_load({}, std::max(growth_pu, like_others_pu)));
    }
  }
  return ranges;
}

}  // namespace

std::vector<InjectionRange> injection_ranges(const Model& model) {
  const Network& network = model.network;
  std::vector<InjectionRange> ranges = ranges_of_loads(network);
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

void lift_limits_of_free_buses(Model& model) {
  for (BusIndex bus = 0; bus < std::ssize(model.network.buses); ++bus) {
    if (!std::exchange(model.network.buses[bus].injects_freely, false)) continue;
    auto limit = std::ranges::lower_bound(model.limits, bus, {}, &InjectionLimit::bus);
    if (limit == model.limits.end() || limit->bus != bus) limit = model.limits.insert(limit, {bus});
    for (const auto side : {&InjectionLimit::p_min_mw, &InjectionLimit::p_max_mw, &InjectionLimit::q_min_mvar,
                            &InjectionLimit::q_max_mvar}) {
      if (std::isnan(*limit.*side)) *limit.*side = InjectionLimit::none(bus).*side;
    }
  }
}

void share_limits_with_feeders(Model& model, BranchIndex first) {
  const Network& network = model.network;
  std::map<BusIndex, InjectionLimit> limits;
  for (const InjectionLimit& limit : std::exchange(model.limits, {})) limits.emplace(limit.bus, limit);
  const std::vector<InjectionRange> usual = injection_ranges(model);
  std::map<BusIndex, std::vector<BusIndex>> parts_by_bus;
  for (const Branch& feeder : std::span(network.branches).subspan(first)) {
    if (limits.contains(feeder.from) && !limits.contains(feeder.to) &&
        !network.buses[feeder.to].zero_injection)
      parts_by_bus.try_emplace(feeder.from, 1, feeder.from).first->second.push_back(feeder.to);
  }
  for (const auto& [bus, parts] : parts_by_bus) {
    const InjectionLimit whole = limits[bus];
    for (const BusIndex part : parts) {
      Complex others_least_mva, others_most_mva;
      for (const BusIndex other : parts) {
        if (other == part) continue;
        others_least_mva += usual[other].least_pu * network.base_mva;
        others_most_mva += usual[other].most_pu * network.base_mva;
      }
      const Complex least_mva = usual[part].least_pu * network.base_mva;
      const Complex most_mva = usual[part].most_pu * network.base_mva;
      // A side that isn't given stays NaN, which is why it comes first. Tables read no minus zero.
      limits[part] = {part, std::min(whole.p_min_mw - others_most_mva.real(), least_mva.real()) + 0.0,
                      std::max(whole.p_max_mw - others_least_mva.real(), most_mva.real()) + 0.0,
                      std::min(whole.q_min_mvar - others_most_mva.imag(), least_mva.imag()) + 0.0,
                      std::max(whole.q_max_mvar - others_least_mva.imag(), most_mva.imag()) + 0.0};
    }
  }
  for (const auto& [bus, limit] : limits) model.limits.push_back(limit);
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
