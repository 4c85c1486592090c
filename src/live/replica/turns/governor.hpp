#pragma once

#include "wire/pressure.hpp"

namespace meridian::estimator {

// Judges whether this replica is short of time, and how many timestamps it wishes its cell to give up. The
// cell follows the majority. journal/overload-at-the-replicas.md has the reasons for its thresholds.
//
// Shedding begins only once timestamps are being missed anyway, so a site that is slow but keeps its deadline
// loses none. From then on it seeks the share at which the most are on time.
class Governor {
 public:
  struct Sample {
    Duration queue{};  // How far most feeds are behind, plus how long a turn has waited for its solve.
    Duration solve{};
    bool saturated = false;  // Its own turns take about all of the solver's time.
    int due = 0;     // Timestamps that weren't given up, and whose time has run out since the last sample.
    int missed = 0;  // Those of them with no proposal.
  };

  // `budget` is the time from a timestamp's latest close until its estimate must be proposed.
  Governor(Duration budget, SlotRate rate);

  // Call it at every wake, with the steady time and what the cell sheds now.
  void observe(Duration now, const Sample& sample, wire::Shed shed);

  [[nodiscard]] bool is_strained() const { return is_strained_; }
  [[nodiscard]] wire::Shed wish() const { return wish_; }

 private:
  [[nodiscard]] int step(Duration now, int shed) const;

  Duration budget_;
  Duration period_;
  Duration period_began_{};
  Duration queue_{}, queue_before_{};              // The longest in this period, and in the last.
  bool overrun_ = false, overrun_before_ = false;  // It was busy as many timestamps were missed.
  int due_ = 0, missed_ = 0;                       // In this period.
  int tried_ = 0, made_ = 0;                       // Since the last step took effect.
  Duration busy_at_{}, strained_at_{}, changed_at_{};
  Duration behind_since_{}, behind_at_{};
  bool is_strained_ = false;
  wire::Shed shed_, wish_;
};

}  // namespace meridian::estimator
