#include "estimation/topology/fault_draws.hpp"

#include <algorithm>
#include <set>

#include "estimation/gather.hpp"
#include "estimation/status/ties.hpp"

namespace meridian::estimation {
namespace {

// Protection clears any short circuit sooner. A step that lasts is a load's or a generator's.
constexpr Duration fault_length_max = 2s;
// Every station is due once a second. A solver that has waited longer has missed some of its frames.
constexpr float awaited_max_s = 1;
// The usual injection follows a swing, but not the few frames over which a meter's filter spreads a fault.
constexpr float draw_memory_s = 0.06F;
constexpr float draw_unrest_memory_s = 0.5;
constexpr float sudden_max_s = 0.25F;  // Over a longer time, a swing passes for a jump.
constexpr double sagged_share = 0.9;   // Of the case's voltage, or of 1 pu if that is less.
constexpr int exposed_hops = 4;
constexpr grid::InjectionRange anything{{-solver::absent, -solver::absent}, {solver::absent, solver::absent}};

grid::InjectionRange widened(const grid::InjectionRange& range, Complex by_pu) {
  return {range.least_pu - by_pu, range.most_pu + by_pu};
}

// A plant close behind a short circuit feeds most of it, so the metered end of the line sees only a small
// draw. The plant's bus is then off by up to what that draw seems to move it, which is more on a longer line.
double harmful_draw_min_pu(const Layout& layout, std::span<const std::int32_t> spurs, BusIndex bus) {
  double least_pu = fault_current_min_pu;
  for (const grid::BranchEnd& end : layout.topology.ends_at(bus)) {
    const BranchModel& branch = layout.branches[end.branch];
    const bool is_to_spur = spurs[2 * end.branch] + spurs[2 * end.branch + 1] > 0;
    if (!branch.transformer && !is_to_spur)
      least_pu = std::min(least_pu, checked_shift_max_pu * std::sqrt(branch.series_squared));
  }
  return least_pu;
}

// It is no further than this from the usual, beyond what errors and moved taps account for.
bool is_within(const Balance::Part& part, const grid::InjectionRange& usual, double gap_pu) {
  const grid::InjectionRange range = widened(usual, part.allowance_pu + Complex{0, part.tap_pu});
  return std::norm(part.injection_pu - range.nearest_to(part.injection_pu)) <= square(gap_pu);
}

}  // namespace

FaultDraws::FaultDraws(const Layout& layout, const InjectionModel& injections,
                       const BusInjections& solved_injections, std::span<const std::int32_t> spurs,
                       double model_error, Team& team)
    : layout_(layout),
      injections_(injections),
      solved_injections_(solved_injections),
      spurs_(spurs),
      model_error_(model_error),
      team_(team),
      memories_(layout.bus_count),
      seen_(layout.bus_count) {}

grid::InjectionRange FaultDraws::limits_of(BusIndex bus, const Solved& solved,
                                           const Selection& selection) const {
  const InjectionModel::Bus& limits = injections_.buses[bus];
  if (!limits.is_balanced) return anything;
  const std::vector<Complex>& usual_pu = layout_.usual_voltages_pu;
  const auto has_sagged = [&](BusIndex at) {
    return std::norm(solved.solution.voltages_pu[at]) <
           square(sagged_share) * (usual_pu.empty() ? 1 : std::min(1.0, std::norm(usual_pu[at])));
  };
  double unknown_pu = 0;
  for (const grid::BranchEnd& end : layout_.topology.ends_at(bus)) {
    if (has_unknown_flow(solved.solution, selection, end.branch, end.far_bus))
      unknown_pu += 2 * std::sqrt(layout_.branches[end.branch].usual_flow_squared) + small_flow_pu;
  }
  // Without a sag it takes good limits. A case that is no solved power flow may have loads that were never
  // meant.
  if (!has_sagged(bus) && std::ranges::none_of(layout_.neighbours_of[bus], has_sagged))
    return limits_fit_ && !usual_pu.empty() && unknown_pu == 0 ? limits.range : anything;
  // A generator gives whatever reactive power holds its voltage, but here none has held it.
  const Complex reach_pu{injections_.radii_pu[bus], injections_.radii_pu[bus]};
  return widened({limits.range.nearest_to(injections_.centres_pu[bus] - reach_pu),
                  limits.range.nearest_to(injections_.centres_pu[bus] + reach_pu)},
                 {unknown_pu, unknown_pu});
}

inline void FaultDraws::recall(BusIndex bus, std::uint32_t gaps, Memory& memory) const {
  const Memory& kept = memories_[bus];
  memory = kept;
  if (kept.seen < time_ - fault_length_max || kept.seen > time_ + fault_length_max) {
    memory = {.gaps = gaps, .seen = time_};
  } else if (kept.gaps != gaps) {
    memory = {.gaps = gaps, .stepped_s = kept.stepped_s, .seen = kept.seen};
  }
}

grid::InjectionRange FaultDraws::usual_of(BusIndex bus, const Memory& memory, const Solved& solved,
                                          const Selection& selection) const {
  return memory.has_usual() ? widened({memory.usual_pu, memory.usual_pu}, {memory.error_pu, memory.error_pu})
                            : limits_of(bus, solved, selection);
}

// Branches with no meter that have tripped leave the buses at both their ends as they were.
bool FaultDraws::is_put_down_to_trips(BusIndex bus, const Solved& solved, const Selection& selection) const {
  const auto fits_at = [&](BusIndex at) {
    Memory memory;
    recall(at, solved_injections_[at].gaps, memory);
    const grid::InjectionRange usual = usual_of(at, memory, solved, selection);
    return balance_at(layout_, solved, selection, model_error_, at)
        .fits_after_trips([&](const Balance::Part& rest) { return is_within(rest, usual, small_flow_pu); });
  };
  const auto fits_beyond = [&](const Balance::Part& part) {
    return std::norm(part.injection_pu) <= square(fault_current_min_pu) || fits_at(part.far_bus);
  };
  return fits_at(bus) &&
         std::ranges::all_of(balance_at(layout_, solved, selection, model_error_, bus).unmetered,
                             fits_beyond);
}

bool FaultDraws::awaits_slow_station(BusIndex bus, const Selection& selection) const {
  // A file doesn't say why a frame is lacking, and its stamps may be cut to milliseconds.
  const auto is_not_due = [&](ChannelIndex viewer) {
    const SlotRate rate{layout_.model->stations[layout_.meters[viewer].station].rate};
    return selection.standing(viewer) == Standing::missing && rate.per_second > 0 &&
           abs(rate.time_of(rate.nearest(time_)) - time_) > 1ms;
  };
  // A bus that has no value though a meter of it is heard may be on a dead line.
  const auto is_heard = [&](BusIndex at) {
    return std::ranges::any_of(layout_.viewers_of[at],
                               [&](ChannelIndex viewer) { return selection.was_delivered(viewer); });
  };
  const auto is_awaited = [&](BusIndex at) {
    return std::ranges::any_of(layout_.viewers_of[at], is_not_due) && !is_heard(at);
  };
  if (is_heard(bus)) return false;
  return is_awaited(bus) || std::ranges::any_of(layout_.neighbours_of[bus], [&](BusIndex far) {
           return layout_.rows->zero_injection_row(far) >= 0 && is_awaited(far);
         });
}

bool FaultDraws::has_stepped(BusIndex bus, const Solved& solved, const Selection& selection) {
  solver::fetch_ahead(&memories_[bus], 1);
  solver::fetch_ahead(&seen_[bus], 1);
  Memory& memory = seen_[bus];
  if (solved.solution.variances[bus] == solver::absent) {
    // It keeps its memory while it has no value, as its line may be closed onto the fault again.
    recall(bus, memories_[bus].gaps, memory);
    const Duration gap = std::max(Duration{}, time_ - std::exchange(memory.seen, time_));
    // But a step that two frames of a slow station both show has lasted from one to the other.
    const bool runs_on = memory.stepped_s > 0 && awaits_slow_station(bus, selection);
    if (memory.stepped_s == 0) memory.last_pu = NAN;
    memory.awaited_s = runs_on ? memory.awaited_s + static_cast<float>(to_seconds(gap)) : 0;
    return false;
  }
  const BusInjections::Entry& now = solved_injections_[bus];
  recall(bus, now.gaps, memory);
  const float gap_s =
      std::max(0.0F, static_cast<float>(to_seconds(time_ - std::exchange(memory.seen, time_))));
  const float awaited_s = std::min(std::exchange(memory.awaited_s, 0.0F), awaited_max_s);
  double least_pu = fault_current_min_pu;
  // Unlike a swing that sets in, it comes at once. That can't be seen across a gap.
  if (memory.stepped_s == 0 && gap_s > sudden_max_s) memory.last_pu = NAN;
  if (const std::complex<float> jump_pu = now.injection_pu - memory.last_pu;
      jump_pu.real() < -small_flow_pu) {
    if (const double harmful_pu = harmful_draw_min_pu(layout_, spurs_, bus); std::abs(jump_pu) > harmful_pu)
      least_pu = harmful_pu;
  }
  const double step_min_pu = least_pu + 2 * memory.unrest_pu;
  if (const std::complex<float> miss_pu = now.injection_pu - memory.usual_pu;
      std::norm(miss_pu) <= square(step_min_pu)) {
    const float share = std::min(gap_s / draw_memory_s, 1.0F);
    memory.usual_pu += share * miss_pu;
    memory.last_pu = now.injection_pu;
    // It would otherwise shrink into the subnormal numbers, which are slow.
    memory.error_pu = std::max(memory.error_pu * (1 - share), 1e-9F);
    memory.unrest_pu +=
        std::min(gap_s / draw_unrest_memory_s, 1.0F) * (std::sqrt(std::norm(miss_pu)) - memory.unrest_pu);
    memory.stepped_s = 0;
    return false;
  }
  const Balance::Part sum = balance_at(layout_, solved, selection, model_error_, bus).sum;
  const bool fits = is_within(sum, usual_of(bus, memory, solved, selection), step_min_pu);
  memory.stepped_s += gap_s + awaited_s;
  if (from_seconds(memory.stepped_s) <= fault_length_max + 1ms && (memory.has_usual() || !fits))
    return !fits && !is_put_down_to_trips(bus, solved, selection);
  memory = {
      now.injection_pu, static_cast<float>(sum.allowance_pu.real()), memory.unrest_pu, now.gaps, 0, time_,
      now.injection_pu};
  return false;
}

// Zero injections pass a false value on, so the fault may lie several lines from where its current seems to
// vanish. It may also have got the voltage reading at its line's other end taken out.
std::vector<BusIndex> FaultDraws::exposed_to(std::vector<BusIndex> buses, const Selection& selection) const {
  const auto was_rejected = [&](ChannelIndex viewer) {
    return !layout_.meters[viewer].is_current() && !selection.in_use(viewer) &&
           selection.was_delivered(viewer);
  };
  std::set<BusIndex> reached(buses.begin(), buses.end());
  std::size_t next = 0;
  for (int hop = 0; hop < exposed_hops; ++hop) {
    for (const std::size_t ring_end = buses.size(); next < ring_end; ++next) {
      for (const BusIndex far : layout_.neighbours_of[buses[next]]) {
        if ((layout_.rows->zero_injection_row(far) >= 0 ||
             std::ranges::any_of(layout_.viewers_of[far], was_rejected)) &&
            !is_read(layout_, selection, far) && reached.insert(far).second)
          buses.push_back(far);
      }
    }
  }
  return buses;
}

std::vector<BranchIndex> FaultDraws::find(Instant time, const Solved& solved, const Selection& selection,
                                          bool limits_fit) {
  limits_fit_ = limits_fit;
  time_ = time;
  std::vector<BusIndex> stepped;
  gather(team_, layout_.bus_count, 1024, stepped, [&](BusIndex bus, std::vector<BusIndex>& found) {
    if (has_stepped(bus, solved, selection)) found.push_back(bus);
  });
  const auto is_used = [&](RowIndex row) { return row >= 0 && solved.solution.used[row] != 0; };
  std::vector<BranchIndex> lines;
  for (const BusIndex bus : exposed_to(std::move(stepped), selection)) {
    if (solved.solution.variances[bus] == solver::absent ||
        tie_of(layout_, spurs_, selection, solved.problem, solved.solution, bus) == Tie::sound)
      continue;
    for (const grid::BranchEnd& end : layout_.topology.ends_at(bus)) {
      if (selection.closed(end.branch) && !layout_.branches[end.branch].transformer &&
          (std::ranges::any_of(layout_.currents_on[end.branch], is_used) ||
           is_used(layout_.rows->zero_injection_row(bus)) ||
           is_used(layout_.rows->zero_injection_row(end.far_bus))))
        lines.push_back(end.branch);
    }
  }
  return lines;
}

// Doubt of a branch whose meters are silent is remembered as their last word, so such a line only loses the
// zero injections at its ends. That has the same effect on the solve.
void FaultDraws::doubt(std::span<const BranchIndex> lines, Selection& selection) const {
  const auto was_delivered = [&](ChannelIndex channel) { return selection.was_delivered(channel); };
  for (const BranchIndex line : lines) {
    if (layout_.currents_on[line].empty() || std::ranges::any_of(layout_.currents_on[line], was_delivered)) {
      selection.set_branch(line, BranchState::in_doubt);
      continue;
    }
    for (const BusIndex bus : {layout_.branches[line].from, layout_.branches[line].to}) {
      if (const RowIndex row = layout_.rows->zero_injection_row(bus); row >= 0)
        selection.demote(row, Standing::excluded, Reason::branch_in_doubt);
    }
  }
}

void FaultDraws::remember(Instant time) {
  if (std::exchange(time_, Instant::min()) == time) std::swap(memories_, seen_);
}

void FaultDraws::take_over_from(const FaultDraws& other) {
  for (BusIndex bus = 0; bus < std::ssize(memories_); ++bus)
    memories_[bus] = is_alike_in(layout_, other.layout_, bus) ? other.memories_[bus] : Memory{};
}

}  // namespace meridian::estimation
