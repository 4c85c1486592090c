#pragma once

#include "analytics/tick.hpp"

namespace meridian::analytics {

using Ticks = std::span<const Tick>;
using Series = std::vector<float>;  // A value for each of some ticks, or NaN.

// The last ticks, in the rows of the newest model. A tick with no estimate is left out.
class History {
 public:
  static constexpr Slot ticks_max = 384;  // Two and a half cycles of 0.1 Hz.
  // Older ticks keep only what an oscillation needs: voltages, branch flags and the from ends' power.
  static constexpr Slot whole_ticks_max = 48;

  [[nodiscard]] const Equipment& equipment() const { return *equipment_; }
  // Each bus and branch keeps its past, by its number or name. But a model that reads the grid otherwise, as
  // with a mended CT's ratio, makes the estimates step by itself, and so begins with no past.
  void adopt(EquipmentPtr next);
  void add(Tick tick);

  [[nodiscard]] const Tick& newest() const { return ticks_.back(); }
  [[nodiscard]] const Tick* newest_if_any() const { return ticks_.empty() ? nullptr : &newest(); }
  // The newest in which these don't await a slow station's frame.
  [[nodiscard]] const Tick& latest_at(BusIndex bus, BusIndex other) const {
    return latest([&](const Tick& tick) { return tick.awaits_bus(bus) || tick.awaits_bus(other); });
  }
  [[nodiscard]] const Tick& latest_at(BusIndex bus) const { return latest_at(bus, bus); }
  [[nodiscard]] const Tick& latest_on(BranchIndex branch) const {
    return latest([&](const Tick& tick) { return tick.awaits_branch(branch); });
  }
  // Those from `oldest` to `youngest` ticks before the newest, both included.
  [[nodiscard]] Ticks aged(Slot oldest, Slot youngest = 0) const;
  // That age, or on a slow site the one that gives three ticks.
  [[nodiscard]] Slot widened(Slot oldest) const { return stride_ > 2 ? 2 * stride_ : oldest; }
  // Whether an angle can be followed from one of its ticks to a later one. Over a longer gap, it could have
  // turned by more than half a turn. Any ticks between them are taken to have awaited a slow station.
  [[nodiscard]] bool can_follow(const Tick& from, const Tick& to) const {
    return to.index - from.index <= std::min(std::max<Slot>(2, stride_) * (&to - &from), followed_stride_max);
  }
  [[nodiscard]] bool follows_angles() const { return stride_ <= followed_stride_max; }
  // While no estimate is skipped.
  [[nodiscard]] double ticks_per_second() const { return ticks_per_second_; }
  [[nodiscard]] Instant began() const { return began_; }  // When it last had no past.

 private:
  // Three estimates a second still tell frequencies apart up to 1.5 Hz from nominal.
  static constexpr Slot followed_stride_max = 5;

  [[nodiscard]] const Tick& latest(const auto& awaits) const {
    auto tick = ticks_.rbegin();
    while (awaits(*tick) && tick + 1 != ticks_.rend() &&
           newest().index - tick[1].index <= tick_rate.per_second)
      ++tick;
    return *tick;
  }

  Instant began_;
  Slot stride_ = 1;  // Ticks from one estimate to the next.
  double ticks_per_second_ = 1;
  EquipmentPtr equipment_;
  std::vector<Tick> ticks_;
};

Series series_of(Ticks ticks, const auto& value_in) {
  Series series;
  series.reserve(ticks.size());
  for (const Tick& tick : ticks) series.push_back(value_in(tick));
  return series;
}

// It passes over NaN, and gives that if nothing is left.
float median(Series values);
// NaN for a row that most of the ticks lack.
Column mean_of(Ticks ticks, Column Tick::* column);

inline float wrapped(float angle_rad) {
  constexpr float turn = 2 * std::numbers::pi_v<float>;
  constexpr float whole = 0x1.8p23F;  // Adding it rounds, and unlike std::rint can be done for four at once.
  return angle_rad - turn * ((angle_rad / turn + whole) - whole);
}

// A bus's frequency over these ticks, from how its angle turns. NaN unless it is seen in most of them.
double frequency_hz(const History& history, Ticks ticks, BusIndex bus);

// How far apart the frequencies of the buses around this one are. Machines that lose step make voltages and
// injections leap with nothing switched.
double frequency_spread_hz(const History& history, Ticks ticks, BusIndex bus);

// Of the ticks in which a signed current on the branch was used. NaN if there are none.
float most_forgeable_pu(Ticks ticks, BranchIndex branch);

// Unless signed data confirms an event, it contradicts one near readings that it has disputed all this while.
Evidence weigh_evidence(bool is_confirmed, const Equipment& equipment, Ticks ticks,
                        std::vector<BusIndex> buses);

}  // namespace meridian::analytics
