#pragma once

#include "base/time.hpp"
#include "estimation/memory/lesson.hpp"
#include "estimation/memory/quarantine.hpp"
#include "estimation/selection.hpp"

namespace meridian::estimation {

// What earlier timestamps say against this one's readings, before any solve. It flags and quarantines, but
// never supplies a value, and never takes a signed reading out. It goes by time, not by count, since a
// replica sees only some timestamps.
class History {
 public:
  explicit History(const Layout& layout);

  // These leave the memory as it is.
  void flag_fringes(Selection& selection) const;  // Of the bends in quarantine.
  [[nodiscard]] Culprits quarantined(Instant time) const;

  // False for a correction, which may be judged by what is remembered but must not add to it.
  [[nodiscard]] bool is_new(Instant time) const { return time > latest_; }
  void remember(Instant time, const Selection& judged, const Culprits& convicted);
  // Another solver's. It may come from outside, and be out of range. True if it puts anything in quarantine.
  bool hear(const Lesson& lesson);
  void take_over_from(const History& other);

 private:
  void keep_fringe(const Selection& judged, std::span<const RowIndex> held);

  const Layout& layout_;
  HeldBends bends_ = HeldBends::unseen;
  Instant latest_ = Instant::min();

  std::vector<Reason> grounds_;  // By row: why it was last excluded, other than for its quarantine.
  std::vector<ChannelIndex> fringe_;

  Quarantine rows_, open_branches_, doubtful_branches_;
};

}  // namespace meridian::estimation
