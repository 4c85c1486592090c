#pragma once

#include <deque>
#include <functional>

#include "estimation/readings.hpp"

namespace meridian::estimation {

// A device may have frozen during a gap in a file. Its first phasor afterwards is then old, though it differs
// from the one before the gap. So a signed one is held back until its next, and left out if that repeats it.
// FrozenReadings deals with the repeats themselves.
class GapWatch {
 public:
  using Source = std::function<std::optional<Readings>()>;

  // `source` gives the file's timestamps in turn, and then nothing.
  GapWatch(grid::ModelPtr model, Source source)
      : model_(std::move(model)), source_(std::move(source)), tracks_(model_->channels.size()) {}

  std::optional<Readings> next();

 private:
  // A file doesn't state its rate, and needn't keep to one.
  struct Pace {
    std::optional<Instant> last;
    std::optional<Duration> period;

    void step_to(Instant time);
  };
  struct Held {
    Readings readings;
    int awaited = 0;  // Channels.
  };
  struct Track {
    Pace pace;
    Complex value_pu{no_value, no_value};
    std::int64_t returned_at = -1;  // The count of the timestamp that awaits this channel's next reading.
  };

  void take(Readings readings);
  void follow(grid::ChannelIndex channel, Held& now);

  grid::ModelPtr model_;
  Source source_;
  Pace file_;
  std::vector<Track> tracks_;  // By channel.
  std::deque<Held> held_;
  std::int64_t given_ = 0;  // Timestamps.
};

}  // namespace meridian::estimation
