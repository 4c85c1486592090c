#include "estimation/layout.hpp"

#include <algorithm>
#include <utility>

#include "estimation/inner_nodes.hpp"
#include "estimation/limits.hpp"
#include "grid/placement.hpp"
#include "grid/power_flow.hpp"
#include "solver/solver.hpp"

namespace meridian::estimation {
namespace {

using Nested = std::vector<std::vector<std::int32_t>>;

EndModel end_model_of(Complex own, Complex mutual, Complex far_own, Complex far_mutual, NodeIndex node,
                      NodeIndex far_node) {
  return {own, mutual, 1.0 / mutual, -own / mutual, own - mutual * far_mutual / far_own, node, far_node};
}

// The case's stored voltages, if those are a solution: a flat start isn't.
std::vector<Complex> stored_solution_pu(const grid::Network& network) {
  constexpr double mismatch_max_pu = 0.05;
  std::vector<Complex> voltages;
  voltages.reserve(network.buses.size());
  for (const grid::Bus& bus : network.buses) voltages.push_back(bus.voltage_pu);

  std::vector<Complex> mismatches = grid::injections_at(network, voltages);
  for (const grid::Generator& generator : network.generators) {
    if (generator.in_service) mismatches[generator.bus] -= generator.power_pu;
  }
  std::size_t unbalanced = 0;
  for (std::size_t bus = 0; bus < voltages.size(); ++bus) {
    unbalanced += std::abs((mismatches[bus] + network.buses[bus].load_pu).real()) > mismatch_max_pu ? 1 : 0;
  }
  if (unbalanced * 10 >= voltages.size()) voltages.clear();
  return voltages;
}

double usual_flow_pu(const grid::Branch& branch, std::span<const Complex> usual_voltages_pu) {
  constexpr double unknown_flow_pu = 1;
  if (usual_voltages_pu.empty() || !branch.in_service) return unknown_flow_pu;
  return std::abs(grid::current_into(branch, grid::End::from, usual_voltages_pu));
}

void describe_branches(Layout& layout) {
  constexpr double usual_voltage_max_pu = 1.15;
  const grid::Network& network = layout.model->network;

  Nested neighbours(network.buses.size());
  layout.branches.reserve(network.branches.size());
  layout.end_models.reserve(2 * network.branches.size());
  for (const grid::Branch& branch : network.branches) {
    const grid::BranchAdmittance y = grid::admittance_of(branch);
    const NodeIndex from_node = layout.rows->from_node(static_cast<BranchIndex>(layout.branches.size()));
    const EndModel from = end_model_of(y.ff, y.ft, y.tt, y.tf, from_node, branch.to);
    const EndModel to = end_model_of(y.tt, y.tf, y.ff, y.ft, branch.to, from_node);
    layout.end_models.insert(layout.end_models.end(), {from, to});
    layout.branches.push_back(
        {.from = branch.from,
         .to = branch.to,
         .transformer = branch.transformer,
         .usual_flow_squared = square(usual_flow_pu(branch, layout.usual_voltages_pu)),
         .series_squared = std::norm(y.ft),
         .charging_squared = square(usual_voltage_max_pu) *
                             std::max(std::norm(from.when_far_open), std::norm(to.when_far_open))});
    neighbours[branch.from].push_back(branch.to);
    neighbours[branch.to].push_back(branch.from);
  }
  for (auto& list : neighbours) {
    std::ranges::sort(list);
    list.erase(std::unique(list.begin(), list.end()), list.end());
  }
  layout.neighbours_of = Lists(neighbours);
}

solver::RowsPtr rows_of(const grid::Model& model, bool controls_move) {
  return std::make_shared<solver::Rows>(
      model, controls_move ? inner_nodes_of(model) : std::vector<solver::InnerNode>{});
}

void describe_controls(Layout& layout) {
  const grid::Network& network = layout.model->network;
  for (std::size_t index = 0; index < layout.model->tap_changers.size(); ++index) {
    const grid::TapChanger& changer = layout.model->tap_changers[index];
    BranchModel& branch = layout.branches[changer.branch];
    branch.shifts_phase = !changer.shift_rad.is_fixed();
    branch.tap_reach = static_cast<float>(reach_of(changer, network.branches[changer.branch]));
    branch.tap_sigma = static_cast<float>(std::sqrt(layout.rows->inner_nodes()[index].variance));
    constexpr double flow_growth = 2;
    branch.impedance_reach = static_cast<float>(changer.impedance_reach);
    branch.drop_variance = static_cast<float>(square(flow_growth * changer.impedance_reach / alarm_sigmas) *
                                              branch.usual_flow_squared / branch.series_squared);
  }
  std::ranges::transform(network.buses, layout.shunt_reaches_pu.begin(), [](const grid::Bus& bus) {
    return static_cast<float>(grid::susceptance_range_pu(bus).reach_from(bus.shunt_pu.imag()));
  });
}

Sight sight_of(const Layout& layout, const Meter& meter) {
  if (!meter.is_current()) return {1, 0, 0.5, 0.5, 0, 0, meter.voltage};
  if (meter.voltage < 0) return {0, 0, std::numeric_limits<float>::infinity(), 1, 0, 0, 0};
  const std::complex<float> per_current(layout.end_model(meter).per_current);
  const std::complex<float> per_voltage(layout.end_model(meter).per_voltage);
  // A gain of 0 would turn an absent row's infinite variance into NaN.
  const auto gain = [](std::complex<float> factor) { return std::max(std::norm(factor), 1e-20F); };
  const BranchModel& branch = layout.branches[meter.branch];
  const float tap_gain = meter.end == grid::End::from ? gain(per_voltage) : 1;
  return {per_current,
          per_voltage,
          gain(per_current),
          gain(per_voltage),
          static_cast<float>(square(branch.tap_sigma)) * tap_gain,
          branch.tap_turn_variance() * tap_gain,
          meter.voltage};
}

// (a + b)² is at most 2a² + 2b², for the charging current a and five sigmas b of error.
float idle_limit_of(const Layout& layout, const Meter& meter) {
  if (!meter.is_current()) return -1;
  const double own_share = 2 * alarm_score * meter.variance_relative;
  if (own_share >= 1) return std::numeric_limits<float>::infinity();
  const double charging =
      (1 + alarm_score * square(charging_error)) * layout.branches[meter.branch].charging_squared;
  return static_cast<float>(2 * (charging + alarm_score * meter.variance_fixed) / (1 - own_share));
}

IdleModel idle_model_of(const Layout& layout, const Meter& meter) {
  if (!meter.is_current()) return {};
  const auto is_own_voltage = [&](ChannelIndex viewer) {
    return !layout.meters[viewer].is_current() && layout.meters[viewer].station == meter.station;
  };
  return {layout.end_model(meter).when_far_open,
          meter.variance_fixed,
          meter.variance_relative,
          square(charging_error) * layout.branches[meter.branch].charging_squared,
          meter.voltage,
          std::ranges::count_if(layout.viewers_of[meter.bus], is_own_voltage) > 1};
}

Complex usual_power_of(const Layout& layout, const Meter& meter) {
  if (!meter.is_current() || layout.usual_voltages_pu.empty()) return 0;
  return layout.usual_voltages_pu[meter.bus] * std::conj(layout.usual_current(meter));
}

void describe_channels(Layout& layout) {
  const grid::Model& model = *layout.model;
  Nested currents(model.network.branches.size());
  Nested viewers(layout.bus_count);
  Nested touching(layout.bus_count);
  layout.meters.reserve(layout.channel_count);
  for (ChannelIndex index = 0; index < layout.channel_count; ++index) {
    const grid::Channel& channel = model.channels[index];
    Meter meter{.station = channel.station,
                .bus = channel.bus,
                .seen_bus = channel.bus,
                .is_signed = layout.is_signed(channel.station),
                .end = channel.end,
                .variance_fixed = square(channel.sigma_pu),
                .variance_relative = square(channel.sigma_rel)};
    if (meter.is_signed) layout.signed_channels.push_back(index);
    touching[meter.bus].push_back(index);
    if (channel.kind == grid::ChannelKind::current) {
      meter.branch = channel.branch;
      meter.seen_bus = grid::bus_at(model.network.branches[meter.branch], grid::opposite(meter.end));
      currents[meter.branch].push_back(index);
      touching[meter.seen_bus].push_back(index);
    } else {
      meter.voltage = index;
      viewers[meter.bus].push_back(index);
    }
    layout.meters.push_back(meter);
  }

  for (ChannelIndex index = 0; index < layout.channel_count; ++index) {
    Meter& meter = layout.meters[index];
    if (!meter.is_current()) continue;
    for (const ChannelIndex other : currents[meter.branch]) {
      if (layout.meters[other].end != meter.end && meter.opposite < 0) meter.opposite = other;
    }
    if (meter.opposite > index && !layout.branches[meter.branch].transformer)
      layout.line_end_pairs.emplace_back(index, meter.opposite);
    for (const ChannelIndex other : viewers[meter.bus]) {
      const Meter& candidate = layout.meters[other];
      if (!candidate.is_current() && candidate.station == meter.station && meter.voltage < 0)
        meter.voltage = other;
    }
    if (meter.voltage >= 0) viewers[meter.seen_bus].push_back(index);
  }
  layout.viewers_of = Lists(viewers);
  const auto tabulate = [&](auto& table, const auto& entry_of) {
    table.reserve(layout.channel_count);
    for (const Meter& meter : layout.meters) table.push_back(entry_of(layout, meter));
  };
  tabulate(layout.places, [](const Layout& of, const Meter& meter) {
    return meter.is_current() ? meter.branch : of.rows->branch_count() + meter.bus;
  });
  tabulate(layout.owners, [](const Layout&, const Meter& meter) { return meter.station; });
  tabulate(layout.own_voltages, [](const Layout&, const Meter& meter) { return meter.voltage; });
  tabulate(layout.sights, sight_of);
  tabulate(layout.idle_limits, idle_limit_of);
  tabulate(layout.idle_models, idle_model_of);
  tabulate(layout.usual_powers_pu, usual_power_of);
  // What calibration would take out is a fixed error, and nothing says that each channel has its own.
  layout.common_variances.assign(model.stations.size(), solver::absent);
  for (const Meter& meter : layout.meters) {
    double& common = layout.common_variances[meter.station];
    common = std::min(common, std::max(0.0, meter.variance_relative - square(grid::calibrated_sigma_rel)));
  }
  layout.first_channels.push_back(0);
  for (const grid::Station& station : model.stations)
    layout.first_channels.push_back(layout.first_channels.back() + station.channel_count);
  layout.currents_on = Lists(currents);
  layout.channels_touching = Lists(touching);
}

}  // namespace

BranchWords BranchWords::with(const grid::Model& model, std::span<const BranchIndex> switched) const {
  BranchWords words{.open = open, .said_open = said_open, .shed = shed};
  for (const BranchIndex branch : switched) words.open[branch] ^= 1;
  for (const grid::Breaker& breaker : model.breakers)
    words.breakers.push_back(words.open[breaker.branch] != 0 ? BreakerReading::open : BreakerReading::closed);
  return words;
}

Layout::Layout(const grid::ModelPtr& sealed, bool is_exact)
    : Layout(sealed, stored_solution_pu(sealed->network), is_exact) {}

Layout::Layout(grid::ModelPtr part, std::vector<Complex> usual_voltages, bool is_exact)
    : model(std::move(part)),
      controls_move(!is_exact),
      rows(rows_of(*model, controls_move)),
      topology(model->network),
      bus_count(rows->bus_count()),
      channel_count(rows->channel_count()),
      usual_voltages_pu(std::move(usual_voltages)),
      island(grid::find_islands(model->network)),
      shunt_reaches_pu(bus_count),
      has_source(bus_count),
      may_have_source(bus_count) {
  words =
      BranchWords{.open = rows->out_of_service(), .said_open = Flags(rows->branch_count())}.with(*model, {});
  describe_branches(*this);
  if (controls_move) describe_controls(*this);
  describe_channels(*this);
  for (const grid::Generator& generator : model->network.generators) {
    if (generator.in_service) has_source[generator.bus] = 1;
    if (generator.in_service || generator.power_max_pu > 0) may_have_source[generator.bus] = 1;
  }
  shunts_pu.resize(bus_count);
  for (BusIndex bus = 0; bus < bus_count; ++bus) {
    shunts_pu[bus] = model->network.buses[bus].shunt_pu;
    if (model->network.buses[bus].load_pu.real() < 0) may_have_source[bus] = 1;
  }
  for (const grid::InjectionLimit& limit : model->limits) {
    if (limit.p_max_mw > 0) may_have_source[limit.bus] = 1;
  }
}

void mark_places(const Layout& layout, solver::FlagsView channels, Flags& marks) {
  marks.assign(layout.branches.size() + layout.bus_count, 0);
  std::uint8_t* const marked = marks.data();
  const std::uint8_t* channel = channels.data();
  for (const std::int32_t place : layout.places) marked[place] |= *channel++;
}

bool is_alike_in(const Layout& one, const Layout& other, BusIndex bus) {
  constexpr auto branch = &grid::BranchEnd::branch;
  return bus < std::min(one.bus_count, other.bus_count) &&
         std::ranges::equal(one.topology.ends_at(bus), other.topology.ends_at(bus), {}, branch, branch);
}

void mark_around(const Layout& layout, const std::vector<BusIndex>& centres, int hops, Flags& marks) {
  marks.assign(layout.bus_count, 0);
  std::vector<BusIndex> marked;
  const auto mark = [&](BusIndex bus) {
    if (std::exchange(marks[bus], 1) == 0) marked.push_back(bus);
  };
  std::ranges::for_each(centres, mark);
  std::size_t next = 0;
  for (int hop = 0; hop < hops; ++hop) {
    for (const std::size_t ring_end = marked.size(); next < ring_end; ++next)
      std::ranges::for_each(layout.neighbours_of[marked[next]], mark);
  }
}

}  // namespace meridian::estimation
