#pragma once

#include <map>
#include <set>

#include "analytics/gauges.hpp"

namespace meridian::analytics {

// The buses that have passed a limit, or come back inside it, and have yet to stay there for its delay.
struct RunningDelays {
  struct Start {
    BusNumber bus = 0;
    Instant time;
    MERIDIAN_FIELDS(bus, time)
  };
  // One that stayed outside for the delay, unless another watcher saw it inside during the gap.
  struct Held {
    BusNumber bus = 0;
    Instant began, gap_from, gap_until;
    double value = 0, excess = 0, forgeable = 0;  // When it was last seen outside.
    bool is_contested = false;
    std::optional<BusNumber> section;
    MERIDIAN_FIELDS(bus, began, gap_from, gap_until, value, excess, forgeable, is_contested, section)
  };
  std::string limit;
  double low = 0, high = 0;
  std::vector<Start> starts, returns;
  std::vector<Held> held;
  MERIDIAN_FIELDS(limit, low, high, starts, returns, held)
};

// When the watcher that gives some delays had every estimate. They are as of its end.
struct Vigil {
  Instant from, until = Instant::max();
};

// Watches one limit. Buses that pass it at about the same time share an event, which ends when the last is
// back inside. Only a good input brings a bus back.
class LimitWatch {
 public:
  explicit LimitWatch(Limit limit) : limit_(std::move(limit)) {}

  [[nodiscard]] const Limit& limit() const { return limit_; }
  void exempt(std::set<BusNumber> buses);  // They have limits of their own.
  void on_tick(Gauges& gauges, Bulletin& bulletin);
  void end_all(Instant now, Bulletin& bulletin);  // The limit is gone from the table.
  // These are as those of Detectors.
  void adopt(const Event& event);
  [[nodiscard]] RunningDelays running_delays() const;
  [[nodiscard]] std::size_t held_count() const { return held_count_; }
  void resume(const RunningDelays& delays, Vigil vigil);
  void leave_to(Vigil vigil);

 private:
  // A bus that is outside, or hasn't yet been back for long enough. A limit with terms has its first one's.
  struct Breach {
    Instant began;
    std::optional<Instant> back_since;
    bool is_raised = false;
    // At the last look.
    Gauge gauge;
    double excess = 0;
    // Estimates since `began` that this watcher lacks. Another may have seen the bus inside then.
    struct Gap {
      Instant from, until;
    };
    std::optional<Gap> gap;
  };

  [[nodiscard]] bool is_held(const Breach& breach) const;
  void raise_inherited(const Equipment& equipment, Instant now);
  void resume_delays(Instant now);
  void look_at(const Gauges& gauges, BusNumber number, Gauge gauge, grid::Range range);
  void raise(Instant now);
  void revise(const History& history, Event& event, Bulletin& bulletin) const;
  void report_blindness(Input input, Instant now, Bulletin& bulletin);
  [[nodiscard]] Event new_event(Instant began) const;
  [[nodiscard]] std::string subject(BusNumber bus) const;

  Limit limit_;
  std::set<BusNumber> exempt_;
  Instant looked_at_, looks_since_;  // The latter is the first look after the last gap.
  std::map<BusNumber, Instant> inherited_;
  std::optional<Vigil> vigil_;                   // Of those.
  std::multimap<BusNumber, Vigil> seen_inside_;  // By other watchers.
  std::vector<RunningDelays::Held> inherited_held_;
  std::size_t held_count_ = 0;
  std::map<BusNumber, Breach> breaches_;
  std::vector<Event> open_;        // Each one's `buses` are those that it has ever had.
  std::set<std::string> adopted_;  // By id.
  std::optional<Event> blindness_;
};

using LimitWatches = std::map<std::string, LimitWatch>;  // By name.

// Makes the watches fit the table. A limit that hasn't changed keeps its alarms.
void fit_watches(LimitWatches& watches, const AlarmTable& table, Instant now, Bulletin& bulletin);

}  // namespace meridian::analytics
