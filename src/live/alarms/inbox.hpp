#pragma once

#include <deque>

#include "client/record.hpp"
#include "grid/model.hpp"
#include "logbook/entry.hpp"

namespace meridian::alarms {

// An unfiltered first version. With no model, it stands for a timestamp that no gateway has an estimate of.
struct Sighting {
  grid::ModelPtr model;
  client::Estimate estimate;
};

// What the archive has of a span, in order.
struct Fetched {
  logbook::Span span;
  std::vector<Sighting> sightings;
  bool is_whole = false;
};

// The estimates that the detectors have yet to see, in order: the live ones, and from the archive those that
// this gateway has missed.
class Inbox {
 public:
  // It goes no further back, since live alarms wait meanwhile.
  static constexpr Duration backlog_max = 150s;

  struct Pace {
    Duration step_max{};  // From one estimate to the next. More is a hole.
    Duration fetched_at_once{};
  };

  // `fetch` leads to one call of on_fetched, later.
  explicit Inbox(std::function<void(logbook::Span)> fetch) : fetch_(std::move(fetch)) {}

  void set_pace(Pace pace) { pace_ = pace; }
  void add_live(Duration now, Sighting sighting);
  void on_fetched(Duration now, Fetched fetched);
  // With no time, it begins with the live estimates that it still has, and never asks the archive.
  void rewind(Duration now, std::optional<Instant> after);

  void wait_longer(
      Duration now);  // The stores are away, so what the archive fails to give now means nothing.

  std::optional<Sighting> next(Duration now);
  [[nodiscard]] Instant reached() const { return reached_; }
  [[nodiscard]] Instant newest() const { return newest_; }
  [[nodiscard]] Instant oldest_live() const { return live_.empty() ? newest_ : live_.front().time(); }
  // For how long it has been held up by a hole. Nothing if it isn't.
  [[nodiscard]] std::optional<Duration> held_up_for(Duration now) const;

 private:
  struct Arrival {
    Sighting sighting;
    Duration at{};

    [[nodiscard]] Instant time() const { return sighting.estimate.time; }
  };

  [[nodiscard]] bool faces_a_hole() const;

  std::function<void(logbook::Span)> fetch_;
  Pace pace_;
  std::deque<Arrival> live_;
  std::deque<Sighting> fetched_;
  Instant reached_, newest_;
  Instant settled_;  // The archive has been asked enough about all before it.
  bool uses_archive_ = false;
  std::optional<Duration> fetching_since_, doubted_since_;
  Duration fetch_at_{}, patient_until_{};
};

}  // namespace meridian::alarms
