#include "estimation/injections/injection_model.hpp"

#include "grid/power_flow.hpp"
#include "solver/ordering.hpp"
#include "solver/solver.hpp"

namespace meridian::estimation {
namespace {

void describe_buses(const grid::Model& source, InjectionModel& model) {
  const std::vector<grid::InjectionRange> ranges = grid::injection_ranges(source);
  for (std::size_t bus = 0; bus < ranges.size(); ++bus) {
    const auto& [least, most] = ranges[bus];
    model.buses.push_back({ranges[bus], -source.network.buses[bus].load_pu});
    model.radii_pu.push_back(std::abs(most - least) / 2);
    model.centres_pu.push_back(std::isfinite(model.radii_pu.back()) ? (least + most) / 2.0 : 0);
    model.centre_sizes_pu.push_back(std::abs(model.centres_pu.back()));
  }
  for (const grid::Generator& generator : source.network.generators) {
    InjectionModel::Bus& bus = model.buses[generator.bus];
    bus.has_generator = true;
    bus.is_firm = false;
    if (generator.in_service) bus.usual_pu += generator.power_pu;
    bus.range.least_pu.imag(-solver::absent);
    bus.range.most_pu.imag(solver::absent);
  }
  for (const grid::InjectionLimit& limit : source.limits) {
    grid::InjectionRange& range = model.buses[limit.bus].range;
    if (!std::isnan(limit.q_min_mvar)) range.least_pu.imag(ranges[limit.bus].least_pu.imag());
    if (!std::isnan(limit.q_max_mvar)) range.most_pu.imag(ranges[limit.bus].most_pu.imag());
  }
}

void add_row(const Layout& layout, BusIndex bus, InjectionModel& model) {
  const auto first_term = static_cast<std::int32_t>(model.terms.size());
  Complex own = layout.model->network.buses[bus].shunt_pu;
  for (const grid::BranchEnd& end : layout.topology.ends_at(bus)) {
    if (layout.rows->out_of_service()[end.branch] != 0) continue;
    const EndModel& here = layout.end_model(end.branch, end.end);
    if (here.node == bus) {
      own += here.own;
    } else {
      model.terms.push_back({.coefficient = here.own, .node = here.node});
    }
    model.terms.push_back({.coefficient = here.mutual, .node = here.far_node});
  }
  model.terms.push_back({own, bus});
  model.rows.push_back(
      {bus, first_term, static_cast<std::int32_t>(model.terms.size()), model.buses[bus].range});
}

// Where the case's own solution doesn't balance, an excess says more of the case than of any station. At a
// zero injection the mismatch shows in the nearest buses that inject.
void mark_unbalanced(const Layout& layout, InjectionModel& model) {
  constexpr double mismatch_max_pu = 0.05;
  if (layout.usual_voltages_pu.empty()) return;
  const grid::Network& network = layout.model->network;
  const std::vector<Complex> powers = grid::injections_at(network, layout.usual_voltages_pu);
  Flags is_marked(layout.bus_count);
  std::vector<BusIndex> marked;
  const auto mark = [&](BusIndex bus) {
    if (std::exchange(is_marked[bus], 1) == 0) marked.push_back(bus);
  };
  for (BusIndex bus = 0; bus < layout.bus_count; ++bus) {
    const Complex usual = model.buses[bus].usual_pu;
    const Complex mismatch = powers[bus] - usual;
    // A generator's reactive power is whatever the solution makes it.
    if (std::abs(model.buses[bus].has_generator ? mismatch.real() : mismatch) <=
        mismatch_max_pu + std::abs(usual) / 2)
      continue;
    mark(bus);
  }
  for (std::size_t next = 0; next < marked.size(); ++next) {
    model.buses[marked[next]].is_firm = model.buses[marked[next]].is_balanced = false;
    if (network.buses[marked[next]].zero_injection)
      std::ranges::for_each(layout.neighbours_of[marked[next]], mark);
  }
}

void order_nodes(const Layout& layout, InjectionModel& model) {
  solver::Graph graph(layout.bus_count);
  for (const BranchModel& branch : layout.branches) graph.join_all(std::array{branch.from, branch.to});
  model.ranks.resize(layout.bus_count);
  for (const BusIndex bus : solver::order_by_least_fill(graph)) {
    for (const grid::BranchEnd& end : layout.topology.ends_at(bus)) {
      const EndModel& here = layout.end_model(end.branch, end.end);
      model.legs.push_back({end.far_bus, end.branch, here.own, here.mutual,
                            layout.end_model(end.branch, grid::opposite(end.end)).mutual, here.node,
                            here.far_node});
    }
    model.ranks[bus] = static_cast<std::int32_t>(model.nodes.size());
    model.nodes.push_back(
        {bus, static_cast<std::int32_t>(model.legs.size()), layout.model->network.buses[bus].shunt_pu});
  }
}

}  // namespace

InjectionModel::InjectionModel(const Layout& layout) {
  describe_buses(*layout.model, *this);
  mark_unbalanced(layout, *this);
  for (const grid::InjectionLimit& limit : layout.model->limits)
    buses[limit.bus].is_firm = std::isfinite(limit.p_min_mw) || std::isfinite(limit.p_max_mw) ||
                               std::isfinite(limit.q_min_mvar) || std::isfinite(limit.q_max_mvar);
  order_nodes(layout, *this);
  const auto is_signed = [&](ChannelIndex channel) { return layout.meters[channel].is_signed; };
  for (const bool firm : {true, false}) {
    for (BusIndex bus = 0; bus < layout.bus_count; ++bus) {
      if (layout.rows->zero_injection_row(bus) >= 0 || buses[bus].is_firm != firm) continue;
      add_row(layout, bus, *this);
      firm_rows += firm ? 1 : 0;
      if (firm && std::ranges::any_of(layout.channels_touching[bus], is_signed))
        signed_firm_buses.push_back(bus);
    }
  }
}

}  // namespace meridian::estimation
