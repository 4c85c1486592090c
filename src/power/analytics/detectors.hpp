#pragma once

#include <memory>

#include "analytics/alarm_table.hpp"
#include "analytics/blind_spots.hpp"
#include "base/team.hpp"
#include "wire/switched.hpp"

namespace meridian::analytics {

// Finds the grid's events in a stream of estimates. It has no clock, and does no I/O: the same estimates give
// the same events.
class Detectors {
 public:
  // What it tells depends only on its memory, and on the estimates of this last while.
  static constexpr Duration looks_back = 27s;

  // `model_error` is the estimator's. A `team` must outlive it, and changes no result.
  explicit Detectors(AlarmTable table = {}, double model_error = usual_model_error, Team* team = nullptr);
  ~Detectors();

  void set_table(AlarmTable table);  // It holds from the next estimate on.

  // Between timestamps. It is stored, so a change of any detector's fields needs a new format of the head.
  [[nodiscard]] Bytes memory() const;
  // These two are for new detectors. The estimates that they are then given up to `last()` only fill their
  // history. The first throws Malformed.
  void restore(ByteView memory);
  // For want of a memory: they go on with events that were open at that time, and with nothing else.
  void reopen(std::vector<Event> open, Instant last);

  [[nodiscard]] Instant last() const;            // The latest timestamp that it has judged.
  [[nodiscard]] Instant compares_since() const;  // No estimate is compared with any before that.
  [[nodiscard]] const std::vector<BlindSpot>& blind_spots() const;

  // By bus of the next estimate's model. Under three estimates a second, angles alone give no frequency.
  void set_measured_hz(Column hz);

  // One cell's estimate, as estimation::published_state gives it, on the whole model. One whose time is
  // before the previous one's is passed over. The result has each event that is new or has changed.
  std::vector<Event> add(const grid::ModelPtr& model, Instant time, CellId cell,
                         const estimation::State& state, const wire::Switched& switched = {});

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace meridian::analytics
