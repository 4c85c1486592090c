#include "simulation/world/grid_truth.hpp"

#include <set>

#include "base/error.hpp"
#include "grid/placement.hpp"
#include "grid/power_flow.hpp"
#include "grid/topology.hpp"
#include "simulation/world/circuit.hpp"

namespace meridian::simulation {
namespace {

constexpr double two_pi = 2 * std::numbers::pi;
constexpr std::size_t transfer_mode = Flow::mode_count - 1;
constexpr Slot dawn = std::numeric_limits<Slot>::min();
constexpr Duration step_period = 2s;

// Every mode is scaled so that an amount of 1 moves its most affected bus by this much: about 1°.
constexpr double mode_size_pu = 0.0175;
// After an event that takes another share of the loads, and on a small grid a far larger one. The share
// changes by no more than this, or loads would jump as if they had been switched too.
constexpr double load_jump_share_max = 0.05;
constexpr double nudge = 1e-4;

// A slow drift of each load pattern, and a faint inter-area oscillation.
constexpr std::array<double, Flow::mode_count> ambient_amounts{1, 1, 0.5, 0.05};
constexpr std::array<double, Flow::mode_count> ambient_periods_s{173, 47, 11, 2.7};

// After a switching or a fault, the machines swing against each other and settle.
constexpr double ringing_amount = 0.7;
constexpr double ringing_hz = 0.6;
constexpr double ringing_decay_s = 3;

// Injections a little off in the pattern of one mode. Small, so that Newton's method needs two steps or so.
grid::Network nudged(grid::Network network, std::size_t mode, Dice dice) {
  for (std::size_t i = 0; i < network.buses.size(); ++i) {
    grid::Bus& bus = network.buses[i];
    const double own = dice(mode, i).between(-1, 1);
    const double of_area = dice(mode, bus.area, 0).between(-1, 1);
    const double of_half = 2 * i < network.buses.size() ? 1 : -1;
    const std::array<double, Flow::mode_count> pattern{1, of_area + own / 2, own, of_half};
    bus.load_pu *= 1 + nudge * pattern.at(mode);
  }
  return network;
}

// The power flow has no reactive limits. But where a solved case has a generator's bus off its setpoint, the
// unit is at its limit or regulates another bus, and to hold the setpoint could take 40 times its rating.
void keep_solved_voltages(grid::Network& network) {
  constexpr double balanced_pu = 0.01;
  constexpr double off_setpoint_pu = 1e-4;
  const std::vector<Complex> mismatches_pu = grid::mismatches_at_stored_voltages(network);
  for (grid::Generator& generator : network.generators) {
    const double stored_pu = std::abs(network.buses[generator.bus].voltage_pu);
    if (std::abs(mismatches_pu[generator.bus]) < balanced_pu && stored_pu > 0 && stored_pu != 1 &&
        std::abs(stored_pu - generator.voltage_setpoint_pu) > off_setpoint_pu)
      generator.voltage_setpoint_pu = stored_pu;
  }
}

// `undisturbed` is null if that is the flow itself.
void add_modes(Flow& flow, const Flow* undisturbed, grid::PowerFlow& power_flow, Dice dice) {
  for (std::size_t mode = 0; mode < Flow::mode_count; ++mode) {
    const grid::PowerFlowResult nearby = power_flow.solve(nudged(flow.network, mode, dice), flow.voltages_pu);
    if (!nearby.converged) continue;  // At the very limit of its loading, the grid just stands still.
    double largest_pu = 0;
    for (std::size_t bus = 0; bus < flow.voltages_pu.size(); ++bus) {
      flow.buses[bus].modes_pu.at(mode) = nearby.voltages_pu[bus] - flow.voltages_pu[bus];
      largest_pu = std::max(largest_pu, std::abs(flow.buses[bus].modes_pu.at(mode)));
    }
    // The floor keeps the power flow's own rounding from being blown up.
    double scale = mode_size_pu / std::max(largest_pu, 1e-6);
    if (undisturbed != nullptr) {
      const double share = undisturbed->load_shares.at(mode);
      scale = std::clamp(scale, (share - load_jump_share_max) / nudge, (share + load_jump_share_max) / nudge);
    }
    flow.load_shares.at(mode) = scale * nudge;
    for (Flow::Signal& bus : flow.buses) bus.modes_pu.at(mode) *= scale;
  }
}

Flow::Signal signal_of(const grid::Channel& channel, const Flow& flow) {
  if (channel.kind == grid::ChannelKind::voltage) {
    const grid::BusIndex bus = flow.wiring.bus_of(channel);
    return bus < 0 ? Flow::Signal{.group = flow.buses[channel.bus].group} : flow.buses[bus];
  }
  Flow::Signal current{.group = flow.buses[channel.bus].group};
  const grid::Branch& branch = flow.network.branches[channel.branch];
  if (!branch.in_service) return current;
  const grid::BranchAdmittance y = admittance_of(branch);
  const bool at_from = channel.end == grid::End::from;
  for (const auto& [bus, admittance] :
       {std::pair{branch.from, at_from ? y.ff : y.tf}, {branch.to, at_from ? y.ft : y.tt}}) {
    current.solved_pu += admittance * flow.buses[bus].solved_pu;
    for (std::size_t mode = 0; mode < Flow::mode_count; ++mode) {
      current.modes_pu[mode] += admittance * flow.buses[bus].modes_pu[mode];
    }
  }
  return current;
}

void derive_channels(const grid::Model& model, Flow& flow) {
  for (std::size_t row = 0; const grid::BusIndex bus : flow.wiring.bus_of_row)
    flow.buses[row++] = flow.buses[bus];
  flow.channels.clear();
  for (const grid::Channel& channel : model.channels) {
    Flow::Signal& signal = flow.channels.emplace_back(signal_of(channel, flow));
    signal.variance = static_cast<float>(channel.sigma_pu * channel.sigma_pu);
    // The default is an allowance for fixed errors. As noise it would put one frame in 50 past the standard.
    const double noise =
        channel.sigma_rel == grid::Channel{}.sigma_rel ? grid::calibrated_sigma_rel : channel.sigma_rel;
    signal.relative_variance = static_cast<float>(noise * noise);
  }
}

// Each load keeps its power factor. The generators of each island are dispatched up or down together, as far
// as their ratings go, and the power flow shares out the rest.
void scale_loads(const Plot& plot, grid::Network& network) {
  const std::vector<std::int32_t> islands = find_islands(network);
  std::map<std::int32_t, double> rise_pu, room_pu;
  for (std::size_t i = 0; i < network.buses.size(); ++i) {
    Complex& load = network.buses[i].load_pu;
    const double factor = plot.dice(i).between(plot.event.least_percent, plot.event.most_percent) / 100;
    rise_pu[islands[i]] += (factor - 1) * load.real();
    load *= factor;
  }
  const auto room_of = [&](const grid::Generator& generator) {
    const double output = generator.power_pu.real();
    const double room = rise_pu[islands[generator.bus]] > 0 ? generator.power_max_pu - output : output;
    return generator.in_service ? std::max(room, 0.0) : 0;
  };
  for (const grid::Generator& generator : network.generators)
    room_pu[islands[generator.bus]] += room_of(generator);
  for (grid::Generator& generator : network.generators) {
    const std::int32_t island = islands[generator.bus];
    if (room_pu[island] > 0)
      generator.power_pu += room_of(generator) * std::clamp(rise_pu[island] / room_pu[island], -1.0, 1.0);
  }
}

}  // namespace

void apply(const Plot& plot, grid::Network& network) {
  const double share = plot.event.percent / 100;
  for (const grid::BranchIndex branch : plot.branches) {
    if (plot.event.what == What::tap_move) {
      network.branches[branch].tap *= 1 + share;
    } else {
      network.branches[branch].in_service = false;
    }
  }
  if (plot.event.what == What::generator_trip) {
    for (grid::Generator& generator : network.generators) {
      if (generator.bus == plot.buses.front()) generator.in_service = false;
    }
  }
  if (plot.event.what == What::loads) scale_loads(plot, network);
  if (plot.event.what == What::wrong_impedances) {
    for (std::size_t i = 0; i < network.branches.size(); ++i) {
      network.branches[i].impedance_pu *= 1 + share * plot.dice(i).between(-1, 1);
    }
  }
}

std::vector<Complex> Moment::voltages_pu() const {
  std::vector<Complex> voltages(flow->voltages_pu.size());
  for (grid::BusIndex bus = 0; bus < std::ssize(voltages); ++bus) voltages[bus] = voltage_pu(bus);
  return voltages;
}

Complex Moment::voltage_at_node(const grid::Network& modelled, std::int32_t number) const {
  const std::vector<grid::Node>& nodes = modelled.equipment->nodes;
  const auto node =
      static_cast<grid::NodeIndex>(std::ranges::find(nodes, number, &grid::Node::number) - nodes.begin());
  return value_of(signal_of({.bus = nodes.at(node).bus, .node = node}, *flow));
}

GridTruth::GridTruth(grid::ModelPtr model, const GridOptions& options, SlotRate rate, Dice dice)
    : model_(std::move(model)), rate_(rate), dice_(dice) {
  grid::Network network = options.second_case.value_or(model_->network);
  keep_solved_voltages(network);
  if (options.ordinary) {
    controls_ = std::make_shared<Controls>(*model_, dice_(3));
    if (!options.second_case) network = at_another_hour(network, *controls_, dice_(4));
  }
  network_ = std::make_shared<grid::Network>(std::move(network));
  flows_[dawn] = solve(dawn);
}

void GridTruth::add(const std::shared_ptr<const Plot>& plot) {
  plots_.push_back(plot);
  if (plot->event.what == What::swing) return;
  flows_.emplace(plot->until, std::prev(flows_.upper_bound(plot->until))->second);
  flows_.emplace(plot->from, nullptr);
  for (auto flow = flows_.find(plot->from); flow->first < plot->until; ++flow) {
    try {
      flow->second = solve(flow->first);
    } catch (const Error& error) {
      throw Error("{}: after this event, {}", plot->event.origin, error.what());
    }
  }
}

FlowPtr GridTruth::solve(Slot slot) const {
  std::vector<const Plot*> active;
  for (const auto& plot : plots_) {
    if (plot->active(slot)) active.push_back(plot.get());
  }
  auto flow = std::make_shared<Flow>(Flow{.network = *network_});
  const std::vector<std::int32_t> islands = find_islands(flow->network);
  for (std::int32_t island = 0, last = std::ranges::max(islands); island <= last; ++island)
    flow->groups.push_back({island});
  for (const std::int32_t island : islands) flow->buses.push_back({.group = island});

  for (const Plot* plot : active) {
    apply(*plot, flow->network);
    if (plot->event.what == What::bus_split)
      std::ranges::copy(plot->switches, std::back_inserter(flow->toggled));
  }
  std::ranges::sort(flow->toggled);
  flow->wiring = rewire(flow->network, flow->toggled);
  flow->buses = flow->wiring.spread(std::move(flow->buses));
  grid::PowerFlow power_flow;
  grid::PowerFlowResult result = power_flow.solve(
      flow->network, slot == dawn ? std::vector<Complex>() : flow->wiring.spread(undisturbed().voltages_pu));
  if (!result.converged) throw Error("the grid's power flow has no solution");
  flow->voltages_pu = std::move(result.voltages_pu);
  add_modes(*flow, slot == dawn ? nullptr : &undisturbed(), power_flow, dice_(0));

  std::set<grid::BranchIndex> unreported;
  for (const Plot* plot : active) {
    if (!plot->event.reported) unreported.insert(plot->branches.begin(), plot->branches.end());
    if (plot->event.what == What::fault) {
      const std::vector<Complex> change =
          fault_response(flow->network, flow->voltages_pu, plot->buses.front(), plot->event.percent / 100);
      for (std::size_t bus = 0; bus < change.size(); ++bus) flow->voltages_pu[bus] += change[bus];
    }
    if (plot->event.what == What::island) {
      for (const grid::BusIndex bus : plot->buses) flow->buses[bus].group = std::ssize(flow->groups);
      flow->groups.push_back({islands[plot->buses.front()], plot->event.hz, plot->from});
    }
  }
  for (std::size_t bus = islands.size(); const grid::BusIndex parent : flow->wiring.parents)
    flow->buses[bus++].group = flow->buses[parent].group;
  for (std::size_t bus = 0; bus < flow->buses.size(); ++bus)
    flow->buses[bus].solved_pu = flow->voltages_pu[bus];
  derive_channels(*model_, *flow);
  for (const grid::Breaker& breaker : model_->breakers) {
    flow->breakers_closed.push_back(flow->network.branches[breaker.branch].in_service ||
                                    unreported.contains(breaker.branch));
  }
  return flow;
}

FlowPtr GridTruth::stepped(const Flow& origin, Slot slot) const {
  auto flow = std::make_shared<Flow>(origin);
  controls_->step(flow->network, static_cast<double>(slot) / rate_.per_second);
  std::array<std::vector<Complex>, 1 + Flow::mode_count> sets_pu{origin.voltages_pu};
  for (const Flow::Signal& bus : origin.buses) {
    for (std::size_t mode = 0; mode < Flow::mode_count; ++mode)
      sets_pu[1 + mode].push_back(bus.modes_pu[mode]);
  }
  follow_controls(origin.network, flow->network, sets_pu);
  for (std::size_t bus = 0; bus < flow->buses.size(); ++bus) {
    flow->buses[bus].solved_pu = flow->voltages_pu[bus] = sets_pu.front()[bus];
    for (std::size_t mode = 0; mode < Flow::mode_count; ++mode)
      flow->buses[bus].modes_pu[mode] = sets_pu[1 + mode][bus];
  }
  derive_channels(*model_, *flow);
  return flow;
}

FlowPtr GridTruth::flow_at(Slot slot) const {
  const FlowPtr& origin = std::prev(flows_.upper_bound(slot))->second;
  if (!controls_) return origin;
  const Slot first = slot - slot % rate_.slots_in(step_period);
  return stepped_flows_->get(origin, first, [&] { return stepped(*origin, first); });
}

// The frequency stands 10 to 25 mHz off nominal and wanders by 6 mHz. The angle is its integral.
Moment::Spin GridTruth::spin_of(const Flow::Group& group, Slot slot) const {
  constexpr double wander_hz = 0.006;
  constexpr double wander_rad_per_s = two_pi / 71;
  const Dice dice = dice_(1, group.island);
  const double offset_hz = dice(0).between(0.010, 0.025) * (dice(1).uniform() < 0.5 ? -1 : 1);
  const double time_s = static_cast<double>(slot) / rate_.per_second;
  const double wander = wander_rad_per_s * time_s + dice(2).between(0, two_pi);
  const double turns = std::fmod(offset_hz * time_s, 1) + wander_hz / wander_rad_per_s * std::sin(wander) +
                       group.slip_hz * static_cast<double>(slot - group.since) / rate_.per_second;
  return {std::polar(1.0, two_pi * turns),
          undisturbed().network.nominal_hz + offset_hz + wander_hz * std::cos(wander) + group.slip_hz,
          -wander_hz * wander_rad_per_s * std::sin(wander)};
}

Moment GridTruth::at(Slot slot) const {
  Moment moment{.slot = slot, .flow = flow_at(slot)};
  const double time_s = static_cast<double>(slot) / rate_.per_second;
  for (std::size_t mode = 0; mode < Flow::mode_count; ++mode) {
    moment.amounts[mode] = ambient_amounts[mode] *
                           std::sin(two_pi * (time_s / ambient_periods_s[mode] + dice_(2, mode).uniform()));
  }
  for (const auto& plot : plots_) {
    const Event& event = plot->event;
    if (slot < plot->from || (event.what >= What::tap_move && event.what <= What::loads)) continue;
    const double since_s = static_cast<double>(slot - plot->from) / rate_.per_second;
    if (event.what != What::swing) {
      if (since_s > to_seconds(ringing_span)) continue;
      moment.amounts[transfer_mode] +=
          ringing_amount * std::exp(-since_s / ringing_decay_s) * std::sin(two_pi * ringing_hz * since_s);
    } else if (plot->active(slot)) {
      moment.amounts[transfer_mode] +=
          to_radians(event.degrees) / mode_size_pu * std::sin(two_pi * event.hz * since_s);
    }
  }
  for (const Flow::Group& group : moment.flow->groups) moment.spins.push_back(spin_of(group, slot));
  return moment;
}

}  // namespace meridian::simulation
