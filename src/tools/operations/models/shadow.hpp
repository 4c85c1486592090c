#pragma once

#include <map>

#include "archive/block.hpp"
#include "site/site.hpp"

namespace meridian::operations {

// How one model fared. Counts are means over the timestamps.
struct ShadowScore {
  double named = 0;  // Measurements and branches that were excluded or flagged.
  double missing = 0;
  double not_in_frames = 0;  // Of those, the channels whose stations did send.
  double anchored = 0;
  double unobservable = 0;
  std::map<std::string, double> share_named;    // Of the timestamps, by "channel I7_3 of station 40".
  std::map<std::string, std::string> captions;  // The same with the model's names.
};

struct ShadowReport {
  int timestamps = 0;
  ShadowScore active;
  ShadowScore candidate;
  double largest_move_pu = 0;  // Between the two, at a bus where both have a value.
  std::string bus_moved_most;  // Its caption.
  double buses_lost = 0;       // Of those in both models, how many fewer have a value under the candidate.

  [[nodiscard]] bool fits_worse() const {
    return candidate.named + candidate.not_in_frames >= active.named + active.not_in_frames + 1 ||
           buses_lost >= 1;
  }
};

// Estimates a sample of these slots under the model then in force, and under the candidate with the same
// switches and taps. It runs here, on frames from the stores, so it can't disturb the estimators.
// Throws Error if there are no frames.
ShadowReport try_in_shadow(const site::SitePtr& site, const grid::ModelPtr& candidate,
                           archive::SlotRange range);

std::string format_report(const ShadowReport& report);

}  // namespace meridian::operations
