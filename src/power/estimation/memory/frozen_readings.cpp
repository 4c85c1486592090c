#include "estimation/memory/frozen_readings.hpp"

#include "estimation/gather.hpp"
#include "estimation/signed/signed_state.hpp"

namespace meridian::estimation {
namespace {

constexpr Duration rounded_repeat_max = 500ms;
// Changes in a row. A computed event takes fewer than the first, or than the second if a filter spreads it.
constexpr int moving_run = 3;
constexpr int lively_run = 20;

// Counts of channels.
struct Motion {
  int still = 0;
  int changed = 0;  // And not just after standing still.
  int moving = 0;   // Those of the last that keep changing.

  void add(const Motion& other) {
    still += other.still;
    changed += other.changed;
    moving += other.moving;
  }
};

}  // namespace

// A replica sees only some timestamps, so the value at which a channel froze may itself be new to it. Once it
// has seen the channel move, it passes over the others' last reports, which would otherwise echo for ever.
bool FrozenReadings::has_thawed(ChannelIndex channel, Instant time, Complex value_pu) const {
  constexpr Duration echo_time = 1s;
  const Watch& watch = watches_[channel];
  const auto named = named_.find(channel);
  return named != named_.end() && time > watch.changed && value_pu != watch.value_pu &&
         (named->second >= watch.changed || time < named->second + echo_time);
}

std::vector<FrozenChannel> FrozenReadings::find(const Readings& readings, std::span<const Complex> values_pu,
                                                const Selection& delivered,
                                                std::span<const FrozenChannel> recalled, Team& team) const {
  const auto has_lasted = [&](ChannelIndex channel) {
    return readings.time - watches_[channel].changed >= rounded_repeat_max;
  };
  const auto motion_of = [&](StationIndex station, std::vector<ChannelIndex>& still) {
    Motion own;
    for (auto [channel, last] = layout_.channels_of(station); channel < last; ++channel) {
      const Watch& watch = watches_[channel];
      solver::fetch_ahead(&watch, 1);
      if (!delivered.in_use(channel) || watch.changed >= readings.time) continue;
      if (values_pu[channel] != watch.value_pu) {
        own.changed += !watch.has_repeated ? 1 : 0;
        own.moving += !watch.has_repeated && watch.run >= moving_run ? 1 : 0;
        continue;
      }
      if (readings.stations[station].was_compared) continue;
      const bool is_rounded = watch.is_coarse || readings.stations[station].sends_integers;
      if ((is_rounded && !has_lasted(channel)) || std::norm(watch.value_pu) <= square(still_reading_max_pu))
        continue;
      still.push_back(channel);
      ++own.still;
    }
    return own;
  };
  std::vector<Motion> motions(readings.stations.size());
  std::vector<ChannelIndex> still;
  gather(team, static_cast<int>(motions.size()), 400, still,
         [&](StationIndex station, auto& found) { motions[station] = motion_of(station, found); });
  Motion all;
  Motion among_signed;
  for (StationIndex station = 0; station < std::ssize(motions) && !still.empty(); ++station) {
    all.add(motions[station]);
    if (layout_.is_signed(station)) among_signed.add(motions[station]);
  }

  // Computed readings stand still with nothing wrong. So a channel is frozen only if it used to move, or
  // most others do.
  std::vector<FrozenChannel> found;
  for (const ChannelIndex channel : still) {
    const bool was_lively = watches_[channel].run >= lively_run;
    const bool is_excluded =
        layout_.meters[channel].is_signed && (was_lively || among_signed.moving > among_signed.still);
    if (is_excluded || was_lively ||
        (has_lasted(channel) ? all.changed >= all.still : all.moving > all.still))
      found.push_back({channel, is_excluded});
  }
  for (const FrozenChannel& one : recalled) {
    if (delivered.in_use(one.channel) &&
        (one.is_settled || !has_thawed(one.channel, readings.time, values_pu[one.channel])))
      found.push_back(one);
  }
  return found;
}

void FrozenReadings::note_change(ChannelIndex channel, Instant time, Complex value_pu) {
  Watch& watch = watches_[channel];
  if (std::exchange(watch.has_repeated, false)) {
    watch.run = 0;
    watch.is_coarse |= std::norm(value_pu - watch.value_pu) <= layout_.meters[channel].variance_of(value_pu);
  }
  watch.run = static_cast<std::uint8_t>(std::min(watch.run + 1, lively_run));
  watch.value_pu = value_pu;
  watch.changed = time;
}

void FrozenReadings::remember(Instant time, std::span<const Complex> values_pu, const Selection& delivered,
                              std::span<const FrozenChannel> found) {
  for (ChannelIndex channel = 0; channel < layout_.channel_count; ++channel) {
    solver::fetch_ahead(&watches_[channel], 1);
    solver::fetch_ahead(&values_pu[channel], 1);
    if (!delivered.in_use(channel) && delivered.reason(channel) != Reason::frozen_value) continue;
    if (values_pu[channel] == watches_[channel].value_pu) {
      watches_[channel].has_repeated = true;
    } else {
      note_change(channel, time, values_pu[channel]);
    }
  }
  for (const FrozenChannel& one : found) named_[one.channel] = time;
}

void exclude_frozen(std::span<const FrozenChannel> frozen, Selection& delivered) {
  for (const FrozenChannel& one : frozen) {
    if (one.is_excluded) delivered.demote(one.channel, Standing::excluded, Reason::frozen_value);
  }
}

void flag_frozen(std::span<const FrozenChannel> frozen, Selection& selection) {
  for (const FrozenChannel& one : frozen)
    selection.demote(one.channel, Standing::flagged, Reason::frozen_value);
}

void widen_bounds_on_frozen(const Layout& layout, const Selection& selection, std::span<BusState> states) {
  bool is_any = false;
  selection.for_each_demoted([&](RowIndex row) {
    is_any = is_any || (selection.reason(row) == Reason::frozen_value && selection.in_use(row) &&
                        layout.is_channel(row) && layout.meters[row].is_signed);
  });
  if (!is_any) return;
  for (BusState& state : states) {
    if (state.status == BusStatus::anchored) continue;  // It is so without the flagged channels.
    (std::isnan(state.bound_pu) ? state.loose_bound_pu : state.bound_pu) =
        size_of(state.voltage_pu) + voltage_max_pu;
  }
}

void FrozenReadings::take_over_from(const FrozenReadings& other) {
  watches_ = other.watches_;
  named_ = other.named_;
}

}  // namespace meridian::estimation
