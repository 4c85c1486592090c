#include "estimation/memory/history.hpp"

#include "estimation/limits.hpp"

namespace meridian::estimation {
namespace {

constexpr int fringe_hops = 10;

}  // namespace

History::History(const Layout& layout) : layout_(layout), grounds_(layout.rows->size()) {}

void History::flag_fringes(Selection& selection) const {
  for (const ChannelIndex channel : fringe_)
    selection.demote(channel, Standing::flagged, Reason::impossible_injection);
}

Culprits History::quarantined(Instant time) const {
  Culprits held{rows_.held_at(time), {}, {}, open_branches_.held_at(time), doubtful_branches_.held_at(time)};
  for (const RowIndex row : held.rows) held.grounds.push_back(grounds_[row]);
  held.bends = bends_;
  return held;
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

void History::remember(Instant time, const Selection& judged, const Culprits& convicted) {
  latest_ = time;
  bends_ = convicted.bends;
  for (const RowIndex row : bends_ == HeldBends::ended ? rows_.held_at(time) : std::vector<RowIndex>{}) {
    if (grounds_[row] == Reason::impossible_injection) rows_.pardon(row, time);
  }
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

bool History::hear(const Lesson& lesson) {
  bool holds_more = false;
  for (const auto& [row, ground] : lesson.rows) {
    if (row < 0 || row >= layout_.rows->size() || !is_taught(ground) ||
        (layout_.is_channel(row) && layout_.meters[row].is_signed) ||
        !rows_.hear_conviction(row, lesson.time))
      continue;
    grounds_[row] = ground;
    holds_more = true;
  }
  const auto hear_of = [&](std::span<const BranchIndex> branches, Quarantine& quarantine) {
    for (const BranchIndex branch : branches) {
      if (branch >= 0 && branch < std::ssize(layout_.branches))
        holds_more |= quarantine.hear_conviction(branch, lesson.time);
    }
  };
  hear_of(lesson.open_branches, open_branches_);
  hear_of(lesson.doubtful_branches, doubtful_branches_);
  return holds_more;
}

void History::take_over_from(const History& other) {
  bends_ = other.bends_;
  latest_ = other.latest_;
  open_branches_ = other.open_branches_;
  doubtful_branches_ = other.doubtful_branches_;
  // The zero injections may be others.
  std::copy_n(other.grounds_.begin(), layout_.channel_count, grounds_.begin());
  fringe_ = other.fringe_;
  std::erase_if(fringe_, [&](RowIndex row) { return !layout_.is_channel(row); });
  rows_ = other.rows_;
  rows_.forget_from(layout_.channel_count);
}

}  // namespace meridian::estimation
