#include "estimation/topology/unmetered_trips.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include "estimation/gather.hpp"
#include "estimation/limits.hpp"
#include "grid/power_flow.hpp"

namespace meridian::estimation {
namespace {

constexpr double unmetered_memory_s = 0.3;
constexpr Duration stale_after = 2s;
constexpr Duration named_for = 600s;  // At most, since nothing but history says so.
// An island's ends come together again at every turn. They have rejoined once the angle between them has
// stayed within 15° for this long, which no slip of over 0.004 Hz allows.
constexpr Duration parted_for = 10s;
constexpr double steady_cosine_min = 0.966;
// How nearly the loads must have stayed, as shares of the flow that the model gives the branch.
constexpr double trip_share = 0.25;
constexpr double lasting_share = 0.5;
constexpr double back_share = 0.4;  // Of the step.

}  // namespace

UnmeteredTrips::UnmeteredTrips(const Layout& layout) : layout_(&layout) {
  std::vector<Complex> usual;
  if (!layout.usual_voltages_pu.empty())
    usual = grid::injections_at(layout.model->network, layout.usual_voltages_pu);
  for (BranchIndex branch = 0; branch < std::ssize(layout.branches); ++branch) {
    if (!layout.currents_on[branch].empty()) continue;
    const auto [from, to] = layout.rows->ends_of(branch);
    memories_.push_back({branch});
    if (!usual.empty()) memories_.back().usual_injections = {usual[from], usual[to]};
  }
}

std::optional<UnmeteredTrips::Powers> UnmeteredTrips::powers_at(BranchIndex branch,
                                                                const solver::Solution& solution,
                                                                const Selection& selection,
                                                                const BusInjections& injections) const {
  const BranchModel& model = layout_->branches[branch];
  const double variance = solution.variances[model.from] + solution.variances[model.to];
  if (!selection.closed(branch) || variance > square(anchored_sigma_max_pu)) return std::nullopt;
  Powers powers{.variance = model.series_squared * variance};
  const std::array ends{model.from, model.to};
  for (const int side : {0, 1}) {
    if (injections[ends.at(side)].gaps != 0) return std::nullopt;
    const Complex voltage = solution.voltages_pu[ends.at(side)];
    const Complex total = voltage * std::conj(Complex(injections[ends.at(side)].current_pu));
    const EndModel& at = layout_->end_model(branch, static_cast<grid::End>(side));
    powers.into_branch.at(side) = voltage * std::conj(at.current_at(solution.voltages_pu));
    powers.into_others.at(side) = total - powers.into_branch.at(side);
  }
  return powers;
}

// The direction from one end's voltage to the other's, leaving aside a phase shift. A fault can turn that far
// too, but only with a voltage that has sagged, so there is none then.
std::optional<Complex> UnmeteredTrips::turn_across(BranchIndex branch,
                                                   const solver::Solution& solution) const {
  constexpr double sound_voltage_pu = 0.8;
  const auto [from, to] = layout_->rows->ends_of(branch);
  const Complex idle_pu =
      layout_->end_model(branch, grid::End::from).per_voltage * solution.voltages_pu[from];
  const Complex to_pu = solution.voltages_pu[to];
  if (!(solution.variances[from] + solution.variances[to] <= square(observable_sigma_max_pu) &&
        std::min(std::norm(idle_pu), std::norm(to_pu)) > square(sound_voltage_pu)))
    return std::nullopt;
  return idle_pu * std::conj(to_pu) / size_of(idle_pu * to_pu);
}

// The ends of a closed branch are never over 60° apart.
void UnmeteredTrips::follow_slip(Memory& memory, Instant time, Complex turn) {
  constexpr double cosine_min = 0.5;
  const bool was_parted = time < memory.parted_until;
  const bool slips_on = was_parted && (turn * std::conj(memory.parted_turn)).real() < steady_cosine_min;
  if (turn.real() >= cosine_min && !slips_on) return;
  if (!was_parted) memory.parted_since = time;
  memory.parted_until = time + parted_for;
  memory.parted_turn = turn;
}

void UnmeteredTrips::update(Memory& memory, Instant time, Powers now) {
  Powers& lately = memory.lately;
  const auto loads_stayed = [&](double share) {
    return std::ranges::all_of(std::array{0, 1}, [&](int side) {
      return std::norm(now.into_others.at(side) - lately.into_others.at(side) - lately.into_branch.at(side)) <
             square(share) * std::norm(now.into_branch.at(side));
    });
  };
  const bool remembered = memory.seen + stale_after > time;
  const bool stepped =
      std::norm(now.into_branch[0] - lately.into_branch[0]) > alarm_score * (now.variance + lately.variance);
  // The other branches took up the old flow, rather than none.
  double toward = 0;
  for (const int side : {0, 1}) {
    const Complex change = now.into_others.at(side) - lately.into_others.at(side);
    toward += std::norm(change) - std::norm(change - lately.into_branch.at(side));
  }
  const bool rerouted = toward > 0;
  // The edge of a forgery can pass for a trip, and then the loads stay as well when it ends.
  const bool is_back =
      std::norm(now.into_branch[0] - memory.before) < square(back_share) * memory.step_squared;
  // The end of a forgery whose start went unseen passes for a trip too. But that leaves the loads at both
  // ends more like the case's with the branch than without it.
  double misfit_with_branch = 0;
  for (int side = 0; side < 2 && memory.usual_injections; ++side) {
    const Complex without = now.into_others.at(side) - memory.usual_injections->at(side);
    misfit_with_branch += std::norm(without + now.into_branch.at(side)) - std::norm(without);
  }
  const bool tripped =
      remembered && misfit_with_branch >= 0 &&
      (memory.tripped ? loads_stayed(lasting_share) && !is_back && time < memory.since + named_for
                      : stepped && rerouted && loads_stayed(trip_share));
  if (tripped && !memory.tripped) {
    memory.before = lately.into_branch[0];
    memory.step_squared = std::norm(now.into_branch[0] - memory.before);
  }
  const bool afresh = !remembered || tripped != memory.tripped;
  const double share = afresh ? 1 : std::min(to_seconds(time - memory.seen) / unmetered_memory_s, 1.0);

  if (tripped) now.into_branch = {};
  for (const int side : {0, 1}) {
    lately.into_branch.at(side) += share * (now.into_branch.at(side) - lately.into_branch.at(side));
    lately.into_others.at(side) += share * (now.into_others.at(side) - lately.into_others.at(side));
  }
  lately.variance = square(1 - share) * lately.variance + square(share) * now.variance;
  memory.seen = time;
  if (std::exchange(memory.tripped, tripped) != tripped) memory.since = time;
}

void UnmeteredTrips::follow(const UnmeteredTrips& past, Instant time, const solver::Solution& solution,
                            const BusInjections& injections, const Selection& selection, Team& team) {
  gather(team, static_cast<int>(memories_.size()), 256, suspects_, [&](int index, auto& found) {
    solver::fetch_ahead(&past.memories_[index], 1);
    Memory& memory = memories_[index] = past.memories_[index];
    if (const auto turn =
            selection.closed(memory.branch) ? turn_across(memory.branch, solution) : std::nullopt)
      follow_slip(memory, time, *turn);
    if (time < memory.parted_until) found.emplace_back(memory.branch, memory.parted_since);
    const std::optional<Powers> now = powers_at(memory.branch, solution, selection, injections);
    if (!now) return;
    update(memory, time, *now);
    if (memory.tripped) found.emplace_back(memory.branch, memory.since);
  });
}

std::vector<BranchIndex> UnmeteredTrips::suspects_at(Instant time) const {
  std::vector<BranchIndex> branches;
  for (const auto& [branch, since] : suspects_) {
    if (since <= time) branches.push_back(branch);
  }
  return branches;
}

void UnmeteredTrips::take_over_from(const UnmeteredTrips& other) {
  suspects_ = other.suspects_;
  for (Memory& memory : memories_) {
    const auto [from, to] = layout_->rows->ends_of(memory.branch);
    if (!is_alike_in(*layout_, *other.layout_, from) || !is_alike_in(*layout_, *other.layout_, to)) continue;
    for (const Memory& known : std::ranges::equal_range(other.memories_, memory.branch, {}, &Memory::branch))
      memory = known;
  }
}

}  // namespace meridian::estimation
