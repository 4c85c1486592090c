#pragma once

// When troubles began that were there before a gateway was watching. The archive holds what every estimate
// named, also while the gateway was down.

#include <atomic>

#include "node/thread_worker.hpp"
#include "web/incidents.hpp"

namespace meridian::web {

// The troubles that the estimate of that time named.
using Look = std::function<Incidents::Troubles(Instant)>;

// Leaves out the troubles that weren't there just before `undated.watched_since`. It steps back an eighth
// further each time and then bisects, so it can miss a recovery shorter than an eighth of its own age.
Incidents::Onsets find_onsets(const Incidents::Undated& undated, const Look& look);

// A time with no estimates is no sign that troubles are over, so a look into one takes the estimate before
// it.
class Outages {
 public:
  explicit Outages(Slot longest) : longest_(longest) {}

  // The last slot up to this one that has an estimate, or this one if none of the `longest` before it has. It
  // too steps back an eighth further each time, so it can take two outages that are close for one.
  Slot last_estimated(Slot slot, const std::function<bool(Slot)>& is_estimated);

 private:
  struct Outage {
    Slot after = 0;
    bool ends_all = false;  // It is longer than `longest`.
  };

  Slot longest_;
  std::map<Slot, Outage> found_;  // By the last of its slots that was asked for.
};

// Dates the incidents' troubles from the archive, on a thread of its own.
class OnsetFinder {
 public:
  OnsetFinder(net::Loop& loop, Incidents& incidents, Credential credential);
  OnsetFinder(const OnsetFinder&) = delete;
  OnsetFinder& operator=(const OnsetFinder&) = delete;
  ~OnsetFinder() { stopping_ = true; }

  // Begins a search if one is needed and none is going on.
  void poll(const site::SitePtr& site);

 private:
  [[nodiscard]] Incidents::Onsets search(const site::SitePtr& site, const Incidents::Undated& undated) const;

  Incidents& incidents_;
  Credential credential_;
  Duration next_search_{};  // On the steady clock.
  std::atomic<bool> stopping_ = false;
  node::ThreadWorker worker_;
};

}  // namespace meridian::web
