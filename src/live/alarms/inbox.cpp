#include "alarms/inbox.hpp"

namespace meridian::alarms {
namespace {

constexpr Duration live_kept_for =
    8s;  // A standby's patience, and the two seconds that a step takes to tell.
// After a hole's end: how long the estimators get to save what this gateway missed.
constexpr Duration saved_within = 500ms, saved_in_doubt_within = 2s;
constexpr Duration refetch_interval = 250ms, fetch_patience = 10s;
// Estimators that had no stores send them what they kept at several times the live rate.
constexpr int backlog_speed = 8;

}  // namespace

void Inbox::add_live(Duration now, Sighting sighting) {
  if (sighting.estimate.time <= newest_) return;
  newest_ = sighting.estimate.time;
  live_.push_back({std::move(sighting), now});
  while (newest_ - live_.front().time() > live_kept_for) live_.pop_front();
}

void Inbox::rewind(Duration now, std::optional<Instant> after) {
  fetched_.clear();
  doubted_since_.reset();
  uses_archive_ = after.has_value();
  settled_ = reached_ = after.value_or(Instant{});
  patient_until_ = now + std::min(newest_ - reached_, backlog_max) / backlog_speed;
}

void Inbox::wait_longer(Duration now) {
  patient_until_ = std::max(patient_until_, now + saved_in_doubt_within);
}

bool Inbox::faces_a_hole() const {
  return uses_archive_ && fetched_.empty() && !live_.empty() && live_.front().time() > settled_ &&
         live_.front().time() - reached_ > pace_.step_max;
}

std::optional<Duration> Inbox::held_up_for(Duration now) const {
  return faces_a_hole() ? std::optional(now - live_.front().at) : std::nullopt;
}

void Inbox::on_fetched(Duration now, Fetched fetched) {
  fetching_since_.reset();
  if (!faces_a_hole() || fetched.span.from != std::max(reached_ + 1us, settled_)) return;
  // A doubt may only mean that the stores have just gone. It must last until the watcher would know that.
  doubted_since_ = fetched.is_whole ? std::nullopt : std::optional(doubted_since_.value_or(now));
  const bool is_final = doubted_since_
                            ? now >= std::max(*doubted_since_ + saved_in_doubt_within, patient_until_)
                            : now - live_.front().at >= saved_within;
  Instant last = fetched.span.from;
  for (Sighting& one : fetched.sightings) {
    if (!is_final && one.estimate.time - last >= pace_.step_max) break;
    last = one.estimate.time;
    fetched_.push_back(std::move(one));
  }
  if (is_final) settled_ = fetched.span.until;
  if (!is_final && fetched_.empty()) fetch_at_ = now + refetch_interval;
}

std::optional<Sighting> Inbox::next(Duration now) {
  while (!live_.empty() && live_.front().time() <= reached_) live_.pop_front();
  if (faces_a_hole() && fetching_since_ && now - *fetching_since_ > fetch_patience)
    settled_ = live_.front().time();
  if (faces_a_hole()) {
    if (fetching_since_ || now < fetch_at_) return std::nullopt;
    settled_ = std::max(settled_, live_.front().time() - backlog_max);
    const Instant from = std::max(reached_ + 1us, settled_);
    fetching_since_ = now;
    fetch_({from, std::min(from + pace_.fetched_at_once, live_.front().time())});
    return std::nullopt;
  }
  if (fetched_.empty() && live_.empty()) return std::nullopt;
  Sighting sighting = std::move(fetched_.empty() ? live_.front().sighting : fetched_.front());
  if (fetched_.empty() && now - live_.front().at < saved_within) doubted_since_.reset();
  fetched_.empty() ? live_.pop_front() : fetched_.pop_front();
  reached_ = sighting.estimate.time;
  return sighting;
}

}  // namespace meridian::alarms
