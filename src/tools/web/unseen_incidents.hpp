#pragma once

#include <atomic>

#include "node/thread_worker.hpp"
#include "web/incidents.hpp"

namespace meridian::web {

// Finds in the archive the incidents of a time in which no gateway got the estimates.
//
// The gateways share one *frontier*: the logbook has the incidents of all estimates up to it. One that has
// seen every estimate since then moves it on. If it stands still, none has, and each reads what it has
// missed.
class UnseenIncidents {
 public:
  UnseenIncidents(net::Loop& loop, Incidents& incidents, Credential credential);
  UnseenIncidents(const UnseenIncidents&) = delete;
  UnseenIncidents& operator=(const UnseenIncidents&) = delete;
  ~UnseenIncidents() { is_stopping_ = true; }

  // A timestamp whose estimate this gateway got, or that has none.
  void note_seen(Instant time, SlotRate rate);
  // Reads some more of the archive if that is needed. The result is where the frontier may go, once the
  // incidents as they are now have been saved.
  Instant advance(const site::SitePtr& site, std::optional<Instant> frontier);

 private:
  struct Replay {
    Bytes incidents;  // As they are stored.
    bool is_whole = false;
  };

  [[nodiscard]] Replay replay(const site::SitePtr& site, Instant from, Instant until) const;

  Incidents& incidents_;
  Credential credential_;
  Instant seen_since_, seen_until_;  // With no hole in which a trouble could count.
  Instant read_until_;               // It has read the archive from the frontier up to then.
  Duration next_read_{};             // On the steady clock.
  int doubted_reads_ = 0;
  std::atomic<bool> is_stopping_ = false;
  node::ThreadWorker worker_;
};

}  // namespace meridian::web
