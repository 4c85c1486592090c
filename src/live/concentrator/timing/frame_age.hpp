#pragma once

// A device's clock is judged by when it made a frame, which can be long before the frame arrives.

#include <optional>
#include <utility>
#include <vector>

#include "wire/station_link.hpp"

namespace meridian::concentrator {

constexpr Duration jitter_max = 250ms;  // By which a working link's delay varies.

// How long before its arrival a frame was made, by clocks that never step.
struct FrameAge {
  Duration least{};
  std::optional<Duration> most;
  // To add to both: it seems to have waited so long in the link. Or else the station's steady clock has
  // stood still, as a virtual machine's can.
  Duration in_link{};
  bool told = false;          // By its station, which will tell the same if it resends the frame.
  bool archive_only = false;  // It may have been made before its configuration held, or after.
  // Only if the age goes by the time of day at which it was read: whether stations had borne that out.
  std::optional<bool> by_proven_time;
  bool is_unchecked = false;  // Nothing ties its stamp to a clock that could have shown it wrong.
};

// Finds the ages of one connection's frames. `steady` is this machine's steady clock.
class AgeGauge {
 public:
  // Both throw Malformed.
  void note_clock(Duration steady, Duration stations_clock);
  FrameAge age_of(Duration steady, const wire::LinkTiming& timing);

  // For a frame with no timing: a live one is taken to be new. A resent one is no younger than a later frame
  // that was seen ahead of its time, so it stays wrong when time has caught up with its stamp.
  // Nothing can show that it was right.
  [[nodiscard]] FrameAge age_of(Duration steady, const wire::LinkFrame& frame) const;
  void note_ahead(Duration steady, wire::Sequence sequence);
  // Call it before may_be_held_up. A link can stall before its first frame, which then has no right one to go
  // on from. That frame stands for one if its stamp is no older than the link.
  void note_live(wire::Sequence sequence, Instant stamp, Instant link_began) {
    if (!std::exchange(has_had_live_, true) && stamp >= link_began - jitter_max)
      last_right_ = {sequence, stamp};
  }
  // For each live frame with no timing, of a station that makes one every `period`. Whether one that
  // `seems_behind` may only have been held up: its stamp hasn't stepped back from the last that was right,
  // and its delay hasn't settled, as that of a wrong clock would.
  bool may_be_held_up(Duration steady, wire::Sequence sequence, Instant stamp, Duration period,
                      bool seems_behind);

 private:
  // Of (our steady clock - the station's) as messages arrive: the clocks' offset and the link's delay.
  std::optional<Duration> usual_gap_;
  Duration least_gap_ = Duration::max();  // In this second of traffic,
  std::optional<Duration> least_before_;  // and in the one before.
  Duration traffic_{}, last_steady_{}, last_stations_clock_{};

  struct Sighting {
    wire::Sequence through = 0;
    Duration first{}, last{};
  };
  std::vector<Sighting> ahead_;  // In order.

  struct Stamped {
    wire::Sequence sequence = 0;
    Instant stamp;
  };
  std::optional<Stamped> last_right_;
  bool has_had_live_ = false;
  Instant settled_stamp_;  // Since this frame came, the delay has stayed the same.
  Duration settled_at_{};
};

}  // namespace meridian::concentrator
