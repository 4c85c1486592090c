#pragma once

#include <map>
#include <set>

#include "analytics/gauges.hpp"

namespace meridian::analytics {

// Watches one limit. Buses that pass it at about the same time share an event, which ends when the last is
// back inside. Only a good input brings a bus back.
class LimitWatch {
 public:
  // `exempt` are the buses that have a limit of their own.
  LimitWatch(Limit limit, std::set<BusNumber> exempt)
      : limit_(std::move(limit)), exempt_(std::move(exempt)) {}

  [[nodiscard]] const std::string& name() const { return limit_.name; }
  [[nodiscard]] bool watches_as(const LimitWatch& other) const {
    return limit_ == other.limit_ && exempt_ == other.exempt_;
  }
  void on_tick(const History& history, Bulletin& bulletin);
  void end_all(Instant now, Bulletin& bulletin);  // The limit is gone from the table.
  void adopt(const Event& event);                 // As Detectors::adopt.

 private:
  // A bus that is outside, or hasn't yet been back for long enough. A limit with terms has its first one's.
  struct Breach {
    Instant began;
    std::optional<Instant> back_since;
    bool is_raised = false;
    // At the last look.
    Gauge gauge;
    double excess = 0;
  };

  void look_at(const History& history, BusNumber number, const Gauge& gauge, grid::Range range);
  void raise(Instant now);
  void revise(const History& history, Event& event, Bulletin& bulletin) const;
  void report_blindness(Input input, Instant now, Bulletin& bulletin);
  [[nodiscard]] Event new_event(Instant began) const;
  [[nodiscard]] std::string subject(BusNumber bus) const;

  Limit limit_;
  std::set<BusNumber> exempt_;
  Instant looked_at_;
  std::map<BusNumber, Breach> breaches_;
  std::vector<Event> open_;        // Each one's `buses` are those that it has ever had.
  std::set<std::string> adopted_;  // By id.
  std::optional<Event> blindness_;
};

// Makes the watches fit the table. A limit that hasn't changed keeps its alarms.
void fit_watches(std::vector<LimitWatch>& watches, const AlarmTable& table, Instant now, Bulletin& bulletin);

}  // namespace meridian::analytics
