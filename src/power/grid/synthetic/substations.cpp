#include "grid/synthetic/substations.hpp"

#include <fmt/format.h>

#include "grid/equipment/equipment.hpp"
#include "grid/topology.hpp"

namespace meridian::grid {
namespace {

class YardBuilder {
 public:
  explicit YardBuilder(const Network& network)
      : network_(network), last_number_(std::ranges::max(network.buses, {}, &Bus::number).number) {
    for (const std::vector<BusIndex>& buses : buses_by_substation(network))
      equipment_.substations.push_back(label_at(buses.front(), "SUB"));
    for (BusIndex index = 0; const Bus& bus : network.buses) {
      equipment_.nodes.push_back({label_at(index, "A"), bus.number, index, bus.substation, !bus.is_star()});
      ++index;
    }
    for (std::size_t index = 1; const Branch& branch : network.branches)
      equipment_.branches.push_back({label_at(branch.from, "BR", index++), 0, 0, branch.in_service});
    for (std::size_t index = 1; const Generator& generator : network.generators)
      equipment_.generators.push_back({label_at(generator.bus, "G", index++), 0, generator.in_service});
  }

  Equipment build() && {
    constexpr std::size_t two_bar_branches_min = 5;
    constexpr double breaker_and_a_half_kv_min = 300;
    const Topology topology(network_);
    std::vector<Feeders> generators(network_.buses.size());
    for (std::size_t index = 0; index < network_.generators.size(); ++index)
      generators[network_.generators[index].bus].push_back(&equipment_.generators[index].node);
    for (bus_ = 0; bus_ < std::ssize(network_.buses); ++bus_) {
      const Bus& bus = network_.buses[bus_];
      Feeders feeders = generators[bus_];
      for (const auto& [branch, end, far_bus] : topology.ends_at(bus_))
        feeders.push_back(end == End::from ? &equipment_.branches[branch].from
                                           : &equipment_.branches[branch].to);
      if (bus.load_pu != 0.0 || (!bus.zero_injection && generators[bus_].empty()))
        feeders.push_back(&equipment_.loads.emplace_back(Load{label_at(bus_, "LOAD"), 0, bus.load_pu}).node);
      if (bus.shunt_pu != 0.0) {
        const Shunt shunt{label_at(bus_, "SHUNT"), 0, {0, 1, {0, bus.shunt_pu, 2.0 * bus.shunt_pu}}};
        feeders.push_back(&equipment_.shunts.emplace_back(shunt).node);
      }
      nodes_here_ = switches_here_ = 0;
      if (bus.is_star()) {
        for (NodeIndex* node : feeders) *node = bus_;
      } else if (topology.ends_at(bus_).size() < two_bar_branches_min) {
        for (NodeIndex* node : feeders) *node = behind(bus_);
      } else {
        bus.base_kv < breaker_and_a_half_kv_min ? add_double_bus(feeders) : add_breaker_and_a_half(feeders);
      }
    }
    return std::move(equipment_);
  }

 private:
  using Feeders = std::vector<NodeIndex*>;

  template <class... Parts>
  [[nodiscard]] Label label_at(BusIndex bus, const Parts&... parts) const {
    const std::string text = (fmt::format("{}.", network_.buses[bus].number) + ... + fmt::to_string(parts));
    return {text, text};
  }

  NodeIndex add_node(Label label, bool is_bus_bar) {
    equipment_.nodes.push_back(
        {std::move(label), ++last_number_, bus_, network_.buses[bus_].substation, is_bus_bar});
    return static_cast<NodeIndex>(equipment_.nodes.size()) - 1;
  }

  void add_switch(NodeIndex from, NodeIndex to, SwitchKind kind = SwitchKind::breaker, bool closed = true) {
    const Label label = label_at(bus_, kind == SwitchKind::breaker ? "CB" : "DS", ++switches_here_);
    equipment_.switches.push_back({label, from, to, kind, closed});
  }

  // A new node, with a closed switch to this one.
  NodeIndex behind(NodeIndex node, SwitchKind kind = SwitchKind::breaker) {
    const NodeIndex next = add_node(label_at(bus_, "N", ++nodes_here_), false);
    add_switch(node, next, kind);
    return next;
  }

  void add_double_bus(const Feeders& feeders) {
    std::array bars{bus_, add_node(label_at(bus_, "B"), true)};
    add_switch(bars[0], bars[1]);
    for (NodeIndex* node : feeders) {
      const NodeIndex selector = behind(bars[0], SwitchKind::disconnector);
      add_switch(bars[1], selector, SwitchKind::disconnector, false);
      *node = behind(selector);
      std::swap(bars[0], bars[1]);
    }
  }

  void add_breaker_and_a_half(const Feeders& feeders) {
    const NodeIndex other_bar = add_node(label_at(bus_, "B"), true);
    for (std::size_t at = 0; at < feeders.size(); at += 2) {
      NodeIndex last = *feeders[at] = behind(bus_);
      if (at + 1 < feeders.size()) last = *feeders[at + 1] = behind(last);
      add_switch(last, other_bar);
    }
  }

  const Network& network_;
  Equipment equipment_;
  std::int32_t last_number_;
  BusIndex bus_ = 0;
  int nodes_here_ = 0;
  int switches_here_ = 0;
};

}  // namespace

void add_substations(Network& network) {
  constexpr std::int32_t bus_number_max = 1'000'000'000;  // The nodes' numbers follow.
  if (network.equipment) throw Error("the case has substations of its own");
  if (std::ranges::max(network.buses, {}, &Bus::number).number > bus_number_max)
    throw Error("substations can be added only to a case whose bus numbers are at most {}", bus_number_max);
  network.equipment = std::make_shared<const Equipment>(YardBuilder(network).build());
}

}  // namespace meridian::grid
