// grid_bench (BUSES | CASE)...: each grid's proportions, and the processor time that working with it takes.

#include <algorithm>
#include <ctime>
#include <functional>

#include "grid/case_file.hpp"
#include "grid/generator.hpp"
#include "grid/placement.hpp"
#include "grid/power_flow.hpp"
#include "grid/topology.hpp"
#include "tables/text.hpp"

namespace meridian::grid {
namespace {

template <class Work>
auto timed(std::string_view what, Work work) {
  const std::clock_t start = std::clock();
  auto result = work();
  fmt::print("  {:<28} {:.0f} ms\n", what, 1e3 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC);
  return result;
}

template <class Items, class Value>
void print_spread(std::string_view what, const Items& items, Value value_of) {
  std::vector<double> values;
  values.reserve(items.size());
  for (const auto& item : items) values.push_back(std::invoke(value_of, item));
  std::ranges::sort(values);
  fmt::print("  {:<28}", what);
  for (const std::size_t percent : {0, 10, 50, 90, 100})
    fmt::print(" {:.3g}", values[(values.size() - 1) * percent / 100]);
  fmt::print("  (least, 10%, median, 90%, most)\n");
}

void print_proportions(const Network& network) {
  const Topology topology(network);
  const auto count = [&](auto which) { return std::ranges::count_if(network.buses, which); };
  fmt::print("  {} buses, {} branches, {} substations, {} zero injections, {} at 345 kV and up, {} shunts\n",
             network.buses.size(), network.branches.size(), buses_by_substation(network).size(),
             count(&Bus::zero_injection), count([](const Bus& bus) { return bus.base_kv >= 345; }),
             count([](const Bus& bus) { return bus.shunt_pu != Complex{}; }));
  print_spread("branches at a bus", network.buses,
               [&](const Bus& bus) { return topology.ends_at(topology.find_bus(bus.number)).size(); });
  print_spread("impedance, pu", network.branches,
               [](const Branch& branch) { return std::abs(branch.impedance_pu); });
  print_spread("voltage, pu", network.buses, [](const Bus& bus) { return std::abs(bus.voltage_pu); });
}

void measure(const std::string& source) {
  fmt::print("{}\n", source);
  const std::optional<double> size = tables::parse_number(source);
  Network network = timed("generating or reading", [&] {
    return size ? generate_network(static_cast<int>(*size), 1) : read_case(source);
  });
  print_proportions(network);
  const ModelPtr model = timed("placing stations", [&] { return seal(place_stations(network)); });
  fmt::print("  {} stations, {} channels, {} breaker bits\n", model->stations.size(), model->channels.size(),
             model->breakers.size());
  print_spread("channels at a station", model->stations, &Station::channel_count);

  for (Bus& bus : network.buses) bus.voltage_pu = 1;
  PowerFlow flow;
  const PowerFlowResult cold = timed("power flow, flat start", [&] { return flow.solve(network); });
  for (Bus& bus : network.buses) bus.load_pu *= 1.002;
  const PowerFlowResult warm =
      timed("again, with 0.2% more load", [&] { return flow.solve(network, cold.voltages_pu); });
  print_spread("current, pu", network.branches, [&](const Branch& branch) {
    return std::abs(current_into(branch, End::from, cold.voltages_pu));
  });
  fmt::print("  {}\n", cold.converged && warm.converged ? "both converged" : "NOT CONVERGED");
}

}  // namespace
}  // namespace meridian::grid

int main(int count, char** arguments) {
  try {
    for (int i = 1; i < count; ++i) meridian::grid::measure(arguments[i]);
  } catch (const meridian::Error& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
