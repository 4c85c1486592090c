#pragma once

#include "wire/pressure.hpp"

namespace meridian::estimator {

// Judges whether this replica is short of time, and how many timestamps it wishes its cell to give up. The
// cell follows the majority. journal/overload-at-the-replicas.md has the reasons for its thresholds.
//
// Shedding begins only once timestamps are being missed anyway, so a site that is slow but keeps its deadline
// loses none. From then on it goes by how late the cell's proposals are, wherever the delay may lie.
//
// Invariant: no timestamp is taken back on while all that are tried are being missed.
class Governor {
 public:
  // Timestamps that weren't given up and have reached some age, and those of them with no proposal by then.
  struct Count {
    int reached = 0;
    int lacking = 0;
  };
  struct Sample {
    Duration queue{};  // How far most feeds are behind, plus how long a turn has waited for its solve.
    Duration solve{};
    bool saturated = false;  // Its own turns take about all of the solver's time.
    // Since the last sample: at `soon` and `halfway` after their latest close, and when their time ran out.
    Count soon{}, halfway{}, due{};
  };

  // `budget` is the time from a timestamp's latest close until its estimate must be proposed.
  Governor(Duration budget, SlotRate rate);

  [[nodiscard]] Duration soon() const { return budget_ / 6; }
  [[nodiscard]] Duration halfway() const { return budget_ / 2; }

  // Call it at every wake, with the steady time and what the cell sheds now.
  void observe(Duration now, const Sample& sample, wire::Shed shed);

  [[nodiscard]] bool is_strained() const { return is_strained_; }
  [[nodiscard]] wire::Shed wish() const { return wish_; }

 private:
  [[nodiscard]] int step(Duration now, int shed) const;

  Duration budget_;
  Duration period_;
  Duration period_began_{};
  Duration queue_{};                               // The longest in this period.
  bool overrun_ = false, overrun_before_ = false;  // It was busy as many timestamps were missed.
  Count soon_, halfway_, due_;                     // In this period.
  Count tried_;                                    // Those that were due since the last step took effect.
  Duration busy_at_{}, strained_at_{}, changed_at_{};
  Duration made_by_halfway_at_{};  // Any timestamp.
  Duration kept_up_at_{};          // All of a period's.
  bool on_trial_ = false;          // The last step was down, from a share at which the cell kept up.
  struct {
    wire::Shed shed;
    Duration at{};
  } failed_trial_;
  Duration behind_since_{}, behind_at_{}, roomy_at_{};
  bool is_strained_ = false;
  wire::Shed shed_, wish_;
};

}  // namespace meridian::estimator
