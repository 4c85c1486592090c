#pragma once

#include <map>
#include <set>

#include "analytics/gauges.hpp"

namespace meridian::analytics {

// Watches one limit. Buses that pass it at about the same time share an event, which ends when the last is
// back inside. Only a good input brings a bus back.
class LimitWatch {
 public:
  explicit LimitWatch(Limit limit) : limit_(std::move(limit)) {}

  [[nodiscard]] const Limit& limit() const { return limit_; }
  void exempt(std::set<BusNumber> buses);  // They have limits of their own.
  void on_tick(Gauges& gauges, Bulletin& bulletin);
  void end_all(Instant now, Bulletin& bulletin);  // The limit is gone from the table.
  void reopen(const Event& event);                // In the order in which they began.
  // Whether its value can step with the flows, so that its alarm tells of their step.
  [[nodiscard]] bool follows_steps() const {
    return limit_.quantity != Quantity::frequency && limit_.quantity != Quantity::rocof;
  }
  [[nodiscard]] bool has_delay_running_from(Instant time) const;
  // A new watch would do just as this one does.
  [[nodiscard]] bool is_idle() const {
    return !limit_.terms.empty() && breaches_.empty() && open_.empty() && !blindness_;
  }

 private:
  // A bus that is outside, or hasn't yet been back for long enough. A limit with terms has its first one's.
  struct Breach {
    Instant began;
    std::optional<Instant> back_since;
    bool is_raised = false;
    // At the last look.
    Gauge gauge;
    double excess = 0;
    MERIDIAN_FIELDS(began, back_since, is_raised, gauge, excess)
  };

  void look_at(const Gauges& gauges, BusNumber number, Gauge gauge, grid::Range range);
  void raise(Instant now);
  void revise(const History& history, Event& event, Bulletin& bulletin) const;
  void report_blindness(const History& history, Input input, Bulletin& bulletin);
  void end_blindness(Instant now, Bulletin& bulletin);
  [[nodiscard]] Event new_event(Instant began) const;
  [[nodiscard]] std::string subject(const grid::Captions& captions, BusNumber bus) const;

  Limit limit_;
  std::set<BusNumber> exempt_;
  Instant looked_at_;
  std::map<BusNumber, Breach> breaches_;
  std::vector<Event> open_;  // Each one's `buses` are those that it has ever had.
  std::optional<Event> blindness_;

 public:
  MERIDIAN_FIELDS(limit_, looked_at_, breaches_, open_, blindness_)
};

using LimitWatches = std::map<std::string, LimitWatch>;  // By name.

// Makes the watches fit the table. A limit that hasn't changed keeps its alarms.
void fit_watches(LimitWatches& watches, const AlarmTable& table, Instant now, Bulletin& bulletin);

}  // namespace meridian::analytics
