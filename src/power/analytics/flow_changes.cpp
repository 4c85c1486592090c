#include "analytics/flow_changes.hpp"

#include "analytics/transfers.hpp"

namespace meridian::analytics {

FlowChanges::FlowChanges(const Equipment& equipment, const StepWindow& window)
    : equipment_(equipment),
      window_(window),
      from_(changes_of(&Tick::p_from_pu)),
      to_(changes_of(&Tick::p_to_pu)),
      places_(equipment, [this](BranchIndex branch) { return !std::isnan(from_[branch]); }),
      by_place_(places_.net([this](const grid::BranchEnd& end) { return at(end); })) {
  for (BranchIndex index = 0; index < equipment.branch_count(); ++index) {
    const bool was_closed = window.before.front().state_of(index) == branch_flag::closed;
    if (was_closed ? !is_always(window.after, index, branch_flag::doubted)
                   : !is_mostly(window.after, index, branch_flag::closed))
      continue;
    const float carried =
        median(flow_into(std::array{grid::BranchEnd{index}}, was_closed ? window.before : window.after));
    if (!std::isnan(carried)) upset_.emplace_back(std::abs(carried), index);
  }
  std::ranges::sort(upset_, std::greater());
}

bool FlowChanges::could_make_up_for(const Flows& switched, const std::vector<BusIndex>& buses,
                                    float power_pu) const {
  const std::vector<grid::Branch>& branches = equipment_.network.branches;
  std::map<BusIndex, float> wanted_pu;
  float total_pu = 0;
  for (const auto& [carried, index] : switched) {
    for (const BusIndex bus : {branches[index].from, branches[index].to}) wanted_pu[bus] += carried;
    total_pu += carried;
  }
  return total_pu > power_pu && could_transfer(equipment_, from_, buses, std::move(wanted_pu), power_pu);
}

float FlowChanges::leap_rad(BusIndex bus, BusIndex other, const Tick& onset) const {
  float reference = NAN;
  Series before, after;
  for (const Tick& tick : window_.all) {
    const Slot past = tick.index - onset.index;
    if (past == 0 || std::abs(past) > 3) continue;
    const float apart = tick.live_angle_rad(bus) - tick.live_angle_rad(other);
    if (std::isnan(reference)) reference = apart;
    (past < 0 ? before : after).push_back(wrapped(apart - reference));
  }
  return median(after) - median(before);
}

float FlowChanges::turn_rad(BusIndex bus, const Step& step) const {
  // The nearest tick with an angle that can be trusted, from that many beyond another and onwards.
  const auto seen_from = [&](const Tick* other, std::ptrdiff_t offset) -> const Tick* {
    constexpr std::ptrdiff_t tries = 6;
    if (other == nullptr) return nullptr;
    const std::ptrdiff_t way = offset < 0 ? -1 : 1, first = other - window_.all.data() + offset;
    for (std::ptrdiff_t at = first; at >= 0 && at < std::ssize(window_.all) && at != first + way * tries;
         at += way) {
      const Tick& tick = window_.all[at];
      if (!std::isnan(tick.live_angle_rad(bus)) && (tick.bus_flags[bus] & bus_flag::contested) == 0)
        return &tick;
    }
    return nullptr;
  };
  const Tick *before = seen_from(step.onset, -2), *early = seen_from(before, -3),
             *after = seen_from(step.seen, 1);
  if (early == nullptr || before == nullptr || after == nullptr) return NAN;
  const auto seconds_to = [&](const Tick* from, const Tick* to) {
    return static_cast<float>(to_seconds(to->middle - from->middle)) + to->bus_lag_s(bus) -
           from->bus_lag_s(bus);
  };
  const float rad_per_s = wrapped(before->angle_rad[bus] - early->angle_rad[bus]) / seconds_to(early, before);
  return wrapped(after->angle_rad[bus] - before->angle_rad[bus] - rad_per_s * seconds_to(before, after));
}

Column FlowChanges::changes_of(Column Tick::* column) const {
  Column changes = mean_of(window_.after, column);
  std::ranges::transform(changes, mean_of(window_.before, column), changes.begin(), std::minus());
  return changes;
}

bool FlowChanges::is_read(BranchIndex branch) const {
  const auto is_unread = [&](const Tick& tick) { return tick.has(branch, branch_flag::unread); };
  return 2 * std::ranges::count_if(window_.before, is_unread) < std::ssize(window_.before) &&
         2 * std::ranges::count_if(window_.after, is_unread) < std::ssize(window_.after);
}

bool FlowChanges::is_in_a_mesh(BranchIndex branch) const {
  const std::vector<grid::Branch>& branches = equipment_.network.branches;
  grid::DisjointSets rest(equipment_.bus_count());
  for (BranchIndex one = 0; one < equipment_.branch_count(); ++one) {
    if (one != branch && !window_.after.back().has(one, branch_flag::open))
      rest.join(branches[one].from, branches[one].to);
  }
  return rest.find(branches[branch].from) == rest.find(branches[branch].to);
}

bool FlowChanges::has_opened(BranchIndex branch) const {
  return window_.before.front().state_of(branch) == branch_flag::closed &&
         window_.after.back().state_of(branch) == branch_flag::open;
}

FlowChanges::Witnesses FlowChanges::witnesses(const std::vector<BusIndex>& buses, const Tick& onset,
                                              float least_pu) const {
  Witnesses found;
  for (const BusIndex bus : equipment_.around(buses, 2)) {
    for (const grid::BranchEnd& end : equipment_.topology.ends_at(bus)) {
      if (!(std::abs(at(end)) > least_pu)) continue;
      const auto jump_without = [&](std::uint8_t flag) {
        const auto flow_in = [&](const Tick& tick) {
          return tick.has(end.branch, flag) ? NAN : tick.p_pu(end);
        };
        return jump_at(window_, series_of(window_.all, flow_in), onset);
      };
      // The meters at its two ends may differ by a few percent.
      const Step jump = jump_without(branch_flag::unread);
      found.any |= std::abs(jump.size) > std::max(least_pu / 2, 0.03F * std::abs(jump.before));
      const float signed_pu = std::abs(jump_without(branch_flag::not_signed).size);
      found.any_signed |= signed_pu > least_pu / 2 && signed_pu > most_forgeable_pu(window_.all, end.branch);
    }
  }
  return found;
}

bool is_always(Ticks ticks, BranchIndex branch, std::uint8_t state) {
  return std::ranges::all_of(ticks, [&](const Tick& tick) { return tick.state_of(branch) == state; });
}

bool is_mostly(Ticks ticks, BranchIndex branch, std::uint8_t state) {
  return 3 * std::ranges::count(ticks, state, [&](const Tick& tick) { return tick.state_of(branch); }) >=
         2 * std::ssize(ticks);
}

Series flow_into(std::span<const grid::BranchEnd> ends, Ticks ticks) {
  return series_of(ticks, [&](const Tick& tick) {
    float sum = 0;
    for (const grid::BranchEnd& end : ends) sum += tick.p_pu(end);
    return sum;
  });
}

}  // namespace meridian::analytics
