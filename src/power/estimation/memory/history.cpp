#include "estimation/memory/history.hpp"

#include "estimation/limits.hpp"

namespace meridian::estimation {
namespace {

constexpr Duration frozen_after = 500ms;
constexpr int fringe_hops = 10;

}  // namespace

History::History(const Layout& layout)
    : layout_(layout),
      last_values_pu_(layout.channel_count, {no_value, no_value}),
      last_change_(layout.channel_count),
      was_frozen_(layout.channel_count),
      grounds_(layout.rows->size()) {}

void History::find_frozen(Instant time, std::span<const Complex> values_pu, const Selection& delivered,
                          std::span<const ChannelIndex> recalled) {
  constexpr double noise_floor_pu = 0.01;  // A dead circuit may rightly read the same for ever.
  frozen_.clear();
  std::size_t changing = 0;
  for (ChannelIndex channel = 0; channel < layout_.channel_count; ++channel) {
    if (!delivered.in_use(channel)) continue;
    if (values_pu[channel] != last_values_pu_[channel] || last_change_[channel] >= time) {
      ++changing;
    } else if (time - last_change_[channel] >= frozen_after &&
               std::norm(values_pu[channel]) > square(noise_floor_pu)) {
      frozen_.push_back(channel);
    }
  }
  // Computed readings have no noise, and then standing still is no fault.
  if (frozen_.size() > changing) frozen_.clear();

  // Only a solver that read it a moment ago, or while it stood still, can tell that it has come back to life.
  for (const ChannelIndex channel : recalled) {
    const bool has_watched = time > latest_ && (time - frozen_after < latest_ || was_frozen_[channel] != 0);
    const bool has_moved = has_watched && !std::isnan(last_values_pu_[channel].real()) &&
                           values_pu[channel] != last_values_pu_[channel];
    if (delivered.in_use(channel) && !has_moved) frozen_.push_back(channel);
  }
}

void History::flag(Selection& selection) const {
  for (const ChannelIndex channel : frozen_)
    selection.demote(channel, Standing::flagged, Reason::frozen_value);
  for (const ChannelIndex channel : fringe_)
    selection.demote(channel, Standing::flagged, Reason::impossible_injection);
}

Culprits History::quarantined(Instant time) const {
  return {rows_.held_at(time), {}, {}, open_branches_.held_at(time), doubtful_branches_.held_at(time)};
}

// With a bend's stations in quarantine its absurd injections are gone, and with them the evidence against
// those that were flagged, or excluded only once. So their flags last as long as that quarantine.
void History::keep_fringe(const Selection& judged, std::span<const RowIndex> held) {
  fringe_.clear();
  std::vector<BusIndex> bent;
  for (const RowIndex row : held) {
    if (grounds_[row] == Reason::impossible_injection) bent.push_back(layout_.rows->bus_of(row));
  }
  if (bent.empty()) return;
  Flags near;
  mark_around(layout_, bent, fringe_hops, near);
  judged.for_each_demoted([&](RowIndex row) {
    if (judged.reason(row) == Reason::impossible_injection && near[layout_.rows->bus_of(row)] != 0)
      fringe_.push_back(row);
  });
}

void History::remember(Instant time, std::span<const Complex> values_pu, const Selection& delivered,
                       const Selection& judged, const Culprits& convicted) {
  latest_ = time;
  for (ChannelIndex channel = 0; channel < layout_.channel_count; ++channel) {
    if (!delivered.in_use(channel) || values_pu[channel] == last_values_pu_[channel]) continue;
    last_values_pu_[channel] = values_pu[channel];
    last_change_[channel] = time;
    was_frozen_[channel] = 0;
  }
  for (const ChannelIndex channel : frozen_) was_frozen_[channel] = 1;
  for (Quarantine* quarantine : {&rows_, &open_branches_, &doubtful_branches_}) quarantine->release_due(time);
  for (const RowIndex row : convicted.rows) {
    rows_.convict(row, time);
    if (judged.reason(row) != Reason::quarantined) grounds_[row] = judged.reason(row);
  }
  // The test that convicted it has now acquitted it.
  for (const RowIndex row : convicted.fitting_rows) {
    if (grounds_[row] == Reason::contradicts_neighbours) rows_.clear(row, time);
  }
  for (const RowIndex row : convicted.cleared_rows) rows_.clear(row, time);
  for (const BranchIndex branch : convicted.open_branches) open_branches_.convict(branch, time);
  for (const BranchIndex branch : convicted.doubtful_branches) doubtful_branches_.convict(branch, time);
  keep_fringe(judged, rows_.held_at(time + 1us));
}

}  // namespace meridian::estimation
