#pragma once

#include <set>

#include "alarms/cell_states.hpp"
#include "alarms/entries.hpp"
#include "alarms/inbox.hpp"
#include "analytics/detectors.hpp"
#include "client/nominal_frequency.hpp"

namespace meridian::alarms {

// One run of the detectors, which a head can carry from gateway to gateway. What it finds, and the spans that
// it has watched, gather as entries for the logbook.
class Run {
 public:
  struct Options {
    double model_error = analytics::usual_model_error;
    SlotRate rate;  // The site's.
    Team* team = nullptr;
  };

  // It goes on with the events that were open at `last`.
  Run(Options options, std::vector<Event> open, Instant last);
  // Throws Malformed, also for a head of a later release.
  Run(Options options, std::string_view head);

  void set_limits(const StoredLimits& limits);  // Throws Error.
  // Those up to `last()` only fill the detectors' history. True if the whole grid was watched in it.
  bool look_at(const Sighting& sighting);
  // For an event that the logbook has open, and that this run knows nothing of.
  void end_stray(Event event);
  void add_news(const logbook::Entry& entry) { news_.merge(entry); }

  std::string head();  // With all its news.
  // The latest version of each entry that isn't known to be saved.
  [[nodiscard]] const logbook::Book& news() const { return news_; }
  void forget_news_through(std::uint64_t place) { news_.forget_through(place); }

  [[nodiscard]] Instant last() const { return detectors_.last(); }
  [[nodiscard]] std::uint64_t edition() const { return edition_; }  // Of the latest limits that it has had.
  [[nodiscard]] bool knows(const std::string& id) const {
    return open_.contains(id) || news_.find({logbook::Topic::event, id}) != nullptr;
  }

 private:
  void note_watched(Instant time);
  void flush_watched();
  void note_dark(Instant time, const analytics::BlindSpot& spot);

  Options options_;
  analytics::Detectors detectors_;
  std::optional<CellStates> states_;
  client::NominalFrequency nominal_;
  Instant compares_since_;
  logbook::Book news_;

  std::uint64_t edition_ = 0;
  std::set<std::string> open_;
  Watched watched_{.span = {.until = {}}};  // The span that still grows.
  Watched darkness_{.span = {.until = {}}};

 public:
  MERIDIAN_FIELDS(edition_, open_, watched_, darkness_)
};

// From one estimate to the next. A short circuit can hide in a longer step.
constexpr Duration step_max(SlotRate rate) { return Duration(1s) / rate.per_second + 70ms; }

}  // namespace meridian::alarms
