#pragma once

#include "devices/announcements.hpp"
#include "devices/arrival.hpp"
#include "devices/step_detector.hpp"

namespace meridian::devices {

// What a data frame hints of a change of configuration. That is a reason to hold frames and to ask. It never
// decides whether an archived frame is good.
enum class Sign : std::uint8_t {
  none,
  jump,   // It may as well be the grid's.
  haste,  // The frame came too soon. The next shows whether the rate has risen, or the clock was set.
  change,
};

class ChangeSigns {
 public:
  explicit ChangeSigns(bool can_ask) : can_ask_(can_ask) {}

  // For each configuration that comes, before it is adopted.
  void note(const c37118::Configuration& old, const c37118::Configuration& next) {
    announcements_.note(old, next);
  }
  void adopt(const c37118::Configuration& configuration);
  Sign take(const c37118::Header& header, ByteView frame);
  // For a held frame of the adopted size, whose signs a configuration has answered already.
  void skip(ByteView frame);
  [[nodiscard]] bool is_announcing() const { return announcements_.count() > 0; }
  // After the frame that was taken last.
  [[nodiscard]] bool comes_too_soon(const c37118::Header& header) const;

 private:
  [[nodiscard]] double periods_until(const c37118::Header& header) const;
  [[nodiscard]] double slack_periods() const;
  Sign take_stamp(const c37118::Header& header);

  bool can_ask_;
  std::size_t frame_bytes_ = 0;
  std::uint32_t time_base_ = 1;
  double frames_per_second_ = 0;
  Announcements announcements_;
  StepDetector steps_;
  Instant last_stamp_;
  std::optional<int> short_gaps_;  // Between stamps, in a row. Nothing until a gap has fitted the rate.
};

// How many of the held frames come before the last that has another size than `next` gives, or before the
// last sign among the rest.
std::size_t frames_before_the_last_sign(const c37118::Configuration& next, std::span<const KeptFrame> held,
                                        bool jumps_count);

}  // namespace meridian::devices
