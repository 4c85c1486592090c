#pragma once

#include <map>

#include "switching/setting.hpp"
#include "wire/estimate_record.hpp"

namespace meridian::estimator {

// Replicas hear SCADA's reports at different times, and take turns. So one that is behind takes the reports
// from the decided estimates, and so does one that takes over a timestamp after a later one was decided.
// Subscribers then don't see a switch go back and forth.
class DecidedSwitching {
 public:
  explicit DecidedSwitching(bool is_exact) : is_exact_(is_exact) {}

  // Whether it widens the span of timestamps that are known to have its reports. Times here are steady.
  bool note(const wire::EstimateRecord& record, Duration now);
  // `own`, or if an estimate up to `slot` had later reports, those with the orders of `own`. It takes
  // milliseconds the first time, unless that state is among the `planned`.
  switching::SettingPtr caught_up(switching::SettingPtr own, Slot slot,
                                  std::span<const switching::SettingPtr> planned);
  // The same if an estimate after `slot` had earlier reports.
  switching::SettingPtr held_back(switching::SettingPtr own, Slot slot,
                                  std::span<const switching::SettingPtr> planned);

  void forget_before(Slot oldest);
  // The stores had no more than `progress` at `time`. Reports beyond that, which no estimate has had since,
  // were lost with their disks, and would otherwise hold against all later ones.
  void forget_lost(switching::Progress progress, Duration time);

 private:
  struct Seen {
    Slot from_slot = 0, last_slot = 0;
    Duration last_at{};
    Bytes code;
    bool is_confirmed = false;
    switching::SettingPtr own{}, taken{};  // The last question and its answer.
  };

  switching::SettingPtr with_reports_of(Seen& seen, switching::Progress progress, switching::SettingPtr own,
                                        std::span<const switching::SettingPtr> planned) const;

  bool is_exact_;
  std::map<std::pair<switching::Progress, Digest>, Seen> seen_;  // By that and the whole model.
};

}  // namespace meridian::estimator
