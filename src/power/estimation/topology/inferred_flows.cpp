#include "estimation/topology/inferred_flows.hpp"

#include <algorithm>

#include "estimation/full/error_sizes.hpp"
#include "estimation/limits.hpp"
#include "estimation/topology/branch_states.hpp"
#include "grid/power_flow.hpp"

namespace meridian::estimation {
namespace {

constexpr double inferred_memory_s = 0.3;
constexpr double telling_flow_pu = 0.01;
constexpr double vanished_share = 0.1;  // Of the case's flow.
constexpr double absurd_flow_pu = 1;    // Beyond a bus's limits.
constexpr double back_sigmas = 3.5;

}  // namespace

InferredFlows::InferredFlows(const Layout& layout, const InjectionModel& injections)
    : layout_(layout), injections_(injections) {
  const std::vector<Complex>& usual_pu = layout.usual_voltages_pu;
  if (usual_pu.empty()) return;
  const std::vector<Complex> powers = grid::injections_at(layout.model->network, usual_pu);
  for (RowIndex row = layout.channel_count; row < layout.rows->size(); ++row) {
    const BusIndex bus = layout.rows->bus_of(row);
    for (const grid::BranchEnd& end : layout.topology.ends_at(bus)) {
      if (!layout.currents_on[end.branch].empty() || layout.rows->out_of_service()[end.branch] != 0) continue;
      const EndModel& here = layout.end_model(end.branch, end.end);
      const double usual = std::norm(here.own * usual_pu[bus] + here.mutual * usual_pu[end.far_bus]);
      // Where a case's stored voltages don't balance a zero injection, their flows there are no guide.
      const auto is_unbalanced = [&](BusIndex at) {
        return layout.rows->zero_injection_row(at) >= 0 && std::norm(powers[at]) > square(light_load) * usual;
      };
      const bool is_guide =
          usual > square(telling_flow_pu) && !is_unbalanced(bus) && !is_unbalanced(end.far_bus);
      // A line that is open at its far end draws its charging, but so may a long one that is closed.
      const double charging = layout.branches[end.branch].charging_squared;
      const double vanished = square(vanished_share) * usual + (usual > 4 * charging ? charging : 0);
      legs_.push_back(
          {row, bus, end, is_guide ? vanished : 0, usual, {.lately_pu = light_load * std::sqrt(usual)}});
    }
  }
}

Complex InferredFlows::current_into(const grid::BranchEnd& end, const Solved& solved) const {
  if (solved.problem.branch_open[end.branch] != 0) return 0;
  return layout_.end_model(end.branch, end.end).current_at(solved.solution.voltages_pu);
}

double InferredFlows::variance_into(const grid::BranchEnd& end, const Solved& solved) const {
  const Complex across = solved.solver.covariance_across(end.branch);
  return variance_of_current(layout_.end_model(end.branch, end.end), solved.solution,
                             end.end == grid::End::from ? across : std::conj(across));
}

// If every other branch at the bus is measured, the sum of their currents is as good as a meter. It has none
// of the impedances' error, which the solve must allow for.
std::optional<InferredFlows::Sum> InferredFlows::left_by_meters(const Leg& leg, const Solved& solved) const {
  constexpr double tap_error = 0.02;
  const Complex voltage = solved.solution.voltages_pu[leg.bus];
  Complex sum = layout_.rows->terms(leg.row).front().coefficient * voltage;
  // The shunt may have been switched.
  double variance = std::max(std::norm(sum), square(layout_.shunt_reaches_pu[leg.bus])) / alarm_score;
  for (const grid::BranchEnd& end : layout_.topology.ends_at(leg.bus)) {
    if (end.branch == leg.end.branch || solved.problem.branch_open[end.branch] != 0) continue;
    const auto currents = layout_.currents_on[end.branch];
    const auto channel =
        std::ranges::find_if(currents, [&](ChannelIndex one) { return solved.solution.used[one] != 0; });
    if (channel == currents.end()) return std::nullopt;
    const Meter& meter = layout_.meters[*channel];
    const Complex current = solved.problem.values_pu[*channel];
    variance += meter.variance_of(current);
    if (meter.end == end.end) {
      sum += current;
      continue;
    }
    const EndModel& here = layout_.end_model(end.branch, end.end);
    const BranchModel& branch = layout_.branches[end.branch];
    sum += here.when_far_open * voltage + here.mutual / layout_.end_model(meter).own * current;
    variance +=
        square(charging_error) * branch.charging_squared +
        (branch.transformer ? (square(tap_error) + square(branch.tap_sigma)) * std::norm(current) : 0);
  }
  return Sum{std::sqrt(std::norm(sum)), std::sqrt(variance)};
}

// A flow that noise could hide is left alone, so that a light load is not taken for a trip. But branches open
// together, as when an island parts.
bool InferredFlows::has_vanished(const Leg& leg, const Solved& solved, const Selection& selection) const {
  constexpr double telling_sigmas = 4;
  if (!(std::norm(current_into(leg.end, solved)) < leg.vanished_squared)) return false;
  const auto is_open = [&](const grid::BranchEnd& other) { return has_opened(selection, other.branch); };
  return std::ranges::any_of(layout_.topology.ends_at(leg.bus), is_open) ||
         square(telling_sigmas) * variance_into(leg.end, solved) < leg.usual_squared;
}

// Noise takes a steady flow from the first of these to the second once in 10^8 timestamps.
void InferredFlows::Memory::follow(const Sum& sum, double share) {
  constexpr double carrying_sigmas = 6;
  constexpr double fallen_sigmas = 2;
  lost = (lost || lately_pu > carrying_sigmas * sum.sigma_pu) &&
         sum.size_pu < (lost ? back_sigmas : fallen_sigmas) * sum.sigma_pu;
  lost_by_sum = lost;
  if (!lost) lately_pu += share * (sum.size_pu - lately_pu);
}

// Most of an inferred flow's sigma is fixed error, and the noise that is left averages out. So the mean is
// taken over just as many timestamps as it takes to tell a light load from none.
void InferredFlows::Memory::average(Complex power_pu, double usual_squared) {
  constexpr int samples_min = 20;
  constexpr double scatter_share_min = 0.01;
  constexpr double noise_share = 0.05;  // Of the case's flow, in the mean.
  if (samples > 0) {
    const double share = std::max(1 / samples, scatter_share_min);
    scatter_squared += share * (std::norm(power_pu - last_pu) / 2 - scatter_squared);
  }
  last_pu = power_pu;
  ++samples;
  const double wanted_squared = 2 * square(noise_share) * usual_squared;
  const double share = wanted_squared < scatter_squared ? wanted_squared / scatter_squared : 1;
  mean_pu += std::max(share, 1 / samples) * (power_pu - mean_pu);
  lost = lost && std::norm(mean_pu) < square(light_load) * usual_squared;
  if (samples < samples_min || samples * share < 1) return;
  carried = carried || std::norm(mean_pu) > square(light_load) * usual_squared;
  lost = carried && std::norm(mean_pu) < square(lost ? light_load : vanished_share) * usual_squared;
}

// Until its scatter is known, the solve's variance stands in, most of which is fixed error.
bool InferredFlows::Memory::was_clear_of_noise(double usual_squared, double variance) const {
  constexpr int samples_min = 10;
  constexpr double noise_sigmas = 4;
  constexpr double solve_sigmas = 2.5;
  const double least_squared =
      samples < samples_min ? square(solve_sigmas) * variance : square(noise_sigmas) * scatter_squared;
  return std::norm(mean_pu) > std::max(least_squared, usual_squared / 4);
}

bool InferredFlows::has_fallen(std::size_t index, Instant time, const Solved& solved) {
  const Leg& leg = legs_[index];
  const Complex power_pu =
      direction_of(solved.solution.voltages_pu[leg.bus]) * std::conj(current_into(leg.end, solved));
  if (std::isnan(power_pu.real())) return leg.memory.lost;
  Memory& memory = seen_.emplace_back(index, leg.memory).second;
  if (const std::optional<Sum> sum = left_by_meters(leg, solved)) {
    memory.follow(*sum, last_ == Instant::min()
                            ? 1
                            : std::clamp(to_seconds(time - last_) / inferred_memory_s, 0.0, 1.0));
    return memory.lost;
  }
  // A meter that drops out beside it takes back nothing that the sum showed.
  if (memory.lost_by_sum && std::norm(power_pu) < square(back_sigmas) * variance_into(leg.end, solved))
    return true;
  memory.lost_by_sum = false;
  if (std::norm(power_pu) < leg.vanished_squared &&
      memory.was_clear_of_noise(leg.usual_squared, variance_into(leg.end, solved))) {
    memory.lost = memory.carried = true;
    memory.mean_pu = memory.last_pu = power_pu;
  }
  memory.average(power_pu, leg.usual_squared);
  return memory.lost;
}

// When an unmetered branch opens, the model has it carry a great flow. The zero injection sends that on into
// the one bus that nothing else shows, and moves that bus to make it fit.
void InferredFlows::doubt_if_overfed(const Leg& leg, const Solved& solved, Selection& selection) const {
  const double flow_squared = std::norm(current_into(leg.end, solved));
  if (!(flow_squared > square(absurd_flow_pu) + 4 * leg.usual_squared)) return;
  if (!injections_.buses[leg.bus].is_firm) return;  // The case's own solution doesn't balance here.
  const BusIndex far = leg.end.far_bus;
  const Complex voltage = solved.solution.voltages_pu[far];
  Complex current = layout_.model->network.buses[far].shunt_pu * voltage;
  for (const grid::BranchEnd& end : layout_.topology.ends_at(far)) current += current_into(end, solved);
  const Complex injection = direction_of(voltage) * std::conj(current);
  const double excess_squared = std::norm(injection - injections_.buses[far].range.nearest_to(injection));
  if (!(std::min(excess_squared, flow_squared) >
        square(absurd_flow_pu) + alarm_score * variance_into(leg.end, solved)))
    return;
  for (const grid::BranchEnd& end : layout_.topology.ends_at(leg.bus)) {
    const double fed_squared = std::norm(current_into(end, solved));
    if (end.far_bus != far && layout_.currents_on[end.branch].empty() && 4 * fed_squared > flow_squared &&
        fed_squared > 4 * layout_.branches[end.branch].usual_flow_squared)
      selection.set_branch(end.branch, BranchState::in_doubt);
  }
}

// No channel sees the bus, and nothing shows that the branches which give it its value are closed: they are
// idle, the bus's own zero injection is out as well, or the parting runs through the bus.
bool InferredFlows::hangs_loose(BusIndex bus, const Solved& solved, const Selection& selection) const {
  constexpr double idle_sigmas = 3;
  const auto is_used = [&](RowIndex row) { return solved.solution.used[row] != 0; };
  if (solved.solution.variances[bus] == solver::absent ||
      std::ranges::any_of(layout_.channels_touching[bus], is_used))
    return false;
  const RowIndex balance = layout_.rows->zero_injection_row(bus);
  if (balance >= 0 && !selection.in_use(balance)) return true;
  const auto ends = layout_.topology.ends_at(bus);
  const auto is_open = [&](const grid::BranchEnd& end) { return has_opened(selection, end.branch); };
  if (std::ranges::any_of(ends, is_open)) return true;
  const auto is_switched = [&](const grid::BranchEnd& end) { return !selection.as_modelled(end.branch); };
  return std::ranges::any_of(ends, is_switched) && std::ranges::all_of(ends, [&](const grid::BranchEnd& end) {
           return !selection.closed(end.branch) ||
                  std::norm(current_into(end, solved)) < square(idle_sigmas) * variance_into(end, solved) +
                                                             layout_.branches[end.branch].charging_squared;
         });
}

// Branches open together, as when an island parts. Where several have, those with no meter may have too.
void InferredFlows::doubt_at_partings(const Solved& solved, Selection& selection) const {
  std::vector<BusIndex> centres;
  selection.for_each_switched([&](BranchIndex branch) {
    const auto [from, to] = layout_.rows->ends_of(branch);
    if (has_opened(selection, branch) && (has_another_opened_near(layout_, selection, from, branch) ||
                                          has_another_opened_near(layout_, selection, to, branch)))
      centres.insert(centres.end(), {from, to});
  });
  if (centres.empty()) return;
  Flags near;
  mark_around(layout_, centres, 2, near);
  std::vector<BusIndex> loose;
  solver::for_each_set(std::as_bytes(std::span(near)), [&](BusIndex bus) {
    if (hangs_loose(bus, solved, selection)) loose.push_back(bus);
  });
  const auto is_balanced = [&](BusIndex bus) {
    const RowIndex balance = layout_.rows->zero_injection_row(bus);
    return balance >= 0 && solved.solution.used[balance] != 0;
  };
  for (const BusIndex bus : loose) {
    for (const grid::BranchEnd& end : layout_.topology.ends_at(bus)) {
      if (selection.closed(end.branch) && (is_balanced(bus) || is_balanced(end.far_bus)))
        selection.set_branch(end.branch, BranchState::in_doubt);
    }
  }
}

void InferredFlows::doubt(Instant time, const Solved& solved, Selection& selection) {
  seen_.clear();
  for (std::size_t index = 0; index < legs_.size(); ++index) {
    const Leg& leg = legs_[index];
    if (solved.solution.used[leg.row] == 0 || solved.solution.redundancies[leg.row] >= checked_redundancy ||
        !selection.closed(leg.end.branch))
      continue;
    if (leg.vanished_squared > 0 &&
        (has_fallen(index, time, solved) || has_vanished(leg, solved, selection))) {
      selection.set_branch(leg.end.branch, BranchState::in_doubt);
    } else {
      doubt_if_overfed(leg, solved, selection);
    }
  }
  doubt_at_partings(solved, selection);
}

void InferredFlows::remember(Instant time) {
  last_ = time;
  for (const auto& [index, memory] : seen_) legs_[index].memory = memory;
}

void InferredFlows::take_over_from(const InferredFlows& other) {
  last_ = other.last_;
  for (Leg& leg : legs_) {
    for (const Leg& known : std::ranges::equal_range(other.legs_, leg.bus, {}, &Leg::bus)) {
      if (known.end.branch == leg.end.branch && is_alike_in(layout_, other.layout_, leg.bus))
        leg.memory = known.memory;
    }
  }
}

}  // namespace meridian::estimation
