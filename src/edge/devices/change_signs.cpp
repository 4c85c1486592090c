#include "devices/change_signs.hpp"

#include <utility>

namespace meridian::devices {

void ChangeSigns::adopt(const c37118::Configuration& configuration) {
  frame_bytes_ = c37118::data_frame_bytes(configuration);
  time_base_ = configuration.time_base;
  frames_per_second_ = configuration.frames_per_second();
  announcements_.adopt(configuration);
  steps_ = StepDetector(configuration);
}

Sign ChangeSigns::take(const c37118::Header& header, ByteView frame) {
  if (frame.size() != frame_bytes_) {
    announcements_.clear();
    return Sign::change;
  }
  const Step step = steps_.take(frame);
  const Announcements::Edges edges = announcements_.take(frame);
  // The standard sets the bit before a change and clears it at the change; some devices set it at the change
  // or after. So either edge is a reason to ask. One that can't be asked must be waited for, unless it has
  // sent the new configuration already.
  const bool is_announced = can_ask_ ? edges.rise || edges.fall : edges.fall && !edges.is_explained;
  if (is_announced || step == Step::exchange) return Sign::change;
  if (const Sign of_stamp = take_stamp(header); of_stamp != Sign::none)
    return step == Step::jump ? Sign::change : of_stamp;
  return step == Step::jump ? Sign::jump : Sign::none;
}

void ChangeSigns::skip(ByteView frame) {
  announcements_.take(frame);
  steps_.take(frame);
}

// Under the old rate, its frames would crowd the site's timestamps and put the good ones in conflict. One
// short gap may be a clock that is set, and a device that never keeps its stated rate gives no sign at all.
Sign ChangeSigns::take_stamp(const c37118::Header& header) {
  if (std::abs(periods_until(header) - 1) <= slack_periods()) short_gaps_ = 0;
  const bool is_short = comes_too_soon(header);
  last_stamp_ = c37118::time_of(header.stamp, time_base_);
  if (!is_short || !short_gaps_) return Sign::none;
  if (++*short_gaps_ < 2) return Sign::haste;
  short_gaps_.reset();
  return Sign::change;
}

bool ChangeSigns::comes_too_soon(const c37118::Header& header) const {
  const double periods = periods_until(header);
  return periods > 0 && periods < 1 - slack_periods();
}

double ChangeSigns::periods_until(const c37118::Header& header) const {
  return to_seconds(c37118::time_of(header.stamp, time_base_) - last_stamp_) * frames_per_second_;
}

// Stamps may be cut to whole milliseconds.
double ChangeSigns::slack_periods() const { return 0.05 + to_seconds(1ms) * frames_per_second_; }

std::size_t frames_before_the_last_sign(const c37118::Configuration& next, std::span<const KeptFrame> held,
                                        bool jumps_count) {
  ChangeSigns signs(false);
  signs.adopt(next);
  const std::size_t bytes = c37118::data_frame_bytes(next);
  std::size_t count = 0;
  for (std::size_t index = 0; index < held.size(); ++index) {
    const Bytes& frame = held[index].frame;
    const Sign sign = signs.take(c37118::read_header(frame).value(), frame);
    if (sign == Sign::change || (sign == Sign::jump && jumps_count))
      count = frame.size() == bytes ? index : index + 1;
  }
  return count;
}

}  // namespace meridian::devices
