#pragma once

// What one store shows of SCADA's reports: each synced version of each entry, with the time from which it
// holds here, in Entry::updated. A report holds for the estimates once it does so at three stores.
//
// The store promises that it will show nothing more that holds by a moment ahead, and raises the time of any
// version that comes too late for that. So an estimator can know a timestamp's state before the timestamp.
// These times matter only for seconds. A store that starts gives all that it has a new one.

#include <map>

#include "logbook/messages.hpp"

namespace meridian::logbook {

// The time that a writer gives the reports that it sends now. It leaves the stores time to sync them, so that
// all keep it. Its coarse steps bound the states that estimators must prepare.
Instant holding_time_for(Instant now);

class ReportTimeline {
 public:
  // One sync's. If it has merged versions, all hold from one time, or a later report could come before an
  // earlier one. Superseded versions are kept for `memory`, for readers that are that much behind.
  void add(std::vector<Entry> versions, bool has_merged_some, Instant now, Duration memory);
  void begin_with(std::vector<Entry> entries, Instant now);  // In place of all that it has.
  // Until now, it may have lacked or put off what it had shown before its start.
  void note_caught_up() { whole_from_ = std::max(whole_from_, latest_); }

  // The times for which a reader who has all versions up to `last_place` knows this store's word for good.
  Span seal(Instant now);
  [[nodiscard]] bool is_far_ahead_of(Instant now) const;  // The clock has stepped back.
  [[nodiscard]] std::uint64_t last_place() const { return last_place_; }
  [[nodiscard]] std::vector<Entry> newest() const;  // Of each entry.
  [[nodiscard]] Page page(std::uint64_t after) const;

 private:
  void add_version(Entry version, Instant now);

  std::map<std::uint64_t, Entry> versions_;           // By place.
  std::map<std::string, std::uint64_t> newest_;       // Their places, by name.
  std::multimap<Instant, std::uint64_t> superseded_;  // By the time from which the next holds.
  std::uint64_t last_place_ = 0;
  Instant whole_from_{}, sealed_until_{}, latest_{};
};

}  // namespace meridian::logbook
