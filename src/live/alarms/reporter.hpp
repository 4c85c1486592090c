#pragma once

#include <functional>
#include <map>
#include <set>

#include "analytics/detectors.hpp"

namespace meridian::alarms {

using analytics::Event;

// Runs one gateway's detectors so that all gateways give an event one id.
//
// With the same estimates they do anyway. But a gateway may have skipped some, or started later. So each
// holds a new event back for longer than the gateway before it, and goes on with any in the logbook that is
// the same. If two have told an event under different ids all the same, one of those is ended.
class Reporter {
 public:
  static constexpr Duration turn = 500ms;

  explicit Reporter(int rank, double model_error = analytics::usual_model_error, Team* team = nullptr)
      : delay_(rank * turn), detectors_({}, model_error, team) {}

  analytics::Detectors& detectors() { return detectors_; }
  void set_rank(int rank) { delay_ = rank * turn; }
  void on_logged(const Event& event);  // By another gateway, or before a restart.
  // This gateway told that event before a restart, and no other may have heard of it yet.
  void claim(const std::string& id) { own_.insert(id); }
  // As Detectors::add. It gives what should be logged.
  std::vector<Event> add(const grid::ModelPtr& model, Instant time, CellId cell,
                         const estimation::State& state, const wire::Switched& switched = {});

  // Those that are open or have just ended, by id.
  [[nodiscard]] const std::map<std::string, Event>& logged() const { return logged_; }

 private:
  using Logged = std::map<std::string, Event>;

  Event& log(const Event& event);
  // The first logged event of the same limit, or of none, that fits.
  Logged::iterator find_beside(const Event& event, const std::function<bool(const Event&)>& fits);
  void amend(Event& event, Instant after = {});
  void point_to(const Event& duplicate);

  Duration delay_;
  analytics::Detectors detectors_;
  Logged logged_, held_;
  std::set<std::pair<std::string, std::string>> by_limit_;  // Each logged event's limit and id.
  Instant pruned_at_;
  std::vector<Event> amended_;  // Still to be logged.
  std::set<std::string> own_;   // The logged ones that it has written a version of.
};

}  // namespace meridian::alarms
