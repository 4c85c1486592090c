#pragma once

#include <map>

#include "client/record.hpp"
#include "grid/model.hpp"

namespace meridian::web {

// An estimate says nothing of a station whose frame isn't due, and a sample of the estimates may never meet
// one that is. This carries such a station's findings from one of its frames to the next.
class SlowStations {
 public:
  using Findings = std::vector<wire::NamedFinding>;

  // To be given every estimate, in order.
  void note(const client::Estimate& estimate);
  // For those that weren't due in the last one: what both of their last two frames showed, so that one stray
  // frame doesn't count for the whole time until the next.
  [[nodiscard]] Findings carried() const;

 private:
  struct Station {
    Findings before, last;
    bool is_due = true;
  };
  std::map<StationId, Station> stations_;
};

// The last timestamp, up to `slot`, at which a frame of the station was due.
Slot last_due_slot(const grid::Station& station, SlotRate rate, Slot slot);

}  // namespace meridian::web
