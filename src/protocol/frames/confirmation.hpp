#pragma once

// What sightings prove about the configuration that a frame was read under. No phasor's value has a say.

#include <map>

#include "frames/sighting.hpp"

namespace meridian::frames {

// Of several copies of one reading, the first of these counts.
enum class Confirmation : std::uint8_t {
  confirmed,
  contradicted,  // The device had another configuration just before the frame, or just after.
  provisional,   // The sighting after it isn't overdue yet.
  unconfirmed,
  not_judged,  // Its station makes its own frames, or its reader records no sightings.
};

struct ConfigurationVerdict {
  Confirmation confirmation = Confirmation::unconfirmed;
  // It is unconfirmed not just for want of a sighting: a change count, a bit 10 or a move points to an edit.
  bool is_near_an_edit = false;
};

struct Seen {
  Sighting sighting;
  ConfigurationPtr configuration;
};

constexpr Duration announcement_time = 1min;  // By the standard.

// All the sightings that can bear on a frame lie this far before it and after it.
constexpr Duration sightings_needed_before = 3 * sightings_apart_max;
constexpr Duration sightings_needed_after = sightings_apart_max + 1s;

// The spans between one station's sightings, each with its verdict on frames of one configuration. It doesn't
// matter which reader made a sighting, so a stand-in's first confirms a dead reader's last frames.
class Brackets {
 public:
  // `seen` may be in any order. `now` is when they were fetched.
  Brackets(const StationConfiguration& configuration, std::vector<Seen> seen, Instant now);

  [[nodiscard]] ConfigurationVerdict verdict_at(Instant time) const;
  [[nodiscard]] Confirmation at(Instant time) const { return verdict_at(time).confirmation; }
  // Whether sightings further away could change nothing between these times.
  [[nodiscard]] bool settles(Instant from, Instant until) const;

 private:
  std::vector<Sighting> sightings_;                   // By time.
  std::map<Instant, ConfigurationVerdict> verdicts_;  // From that time on.
};

}  // namespace meridian::frames
