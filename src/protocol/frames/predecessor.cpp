#include "frames/predecessor.hpp"

namespace meridian::frames {

std::optional<Slot> slot_after(FrameShape shape, ByteView frame, SlotRate rate) {
  const auto header = frame.size() == shape.bytes ? c37118::read_header(frame) : std::nullopt;
  if (!header || header->type != c37118::FrameType::data) return std::nullopt;
  // A negative rate is in seconds a frame.
  const Duration period = shape.data_rate < 0
                              ? -shape.data_rate * Duration(1s)
                              : Duration(1s) / (shape.data_rate > 0 ? shape.data_rate : rate.per_second);
  const Instant next = c37118::time_of(header->stamp, shape.time_base) + period;
  const Slot slot = rate.nearest(next);
  const bool is_on_grid = std::chrono::abs(next - rate.time_of(slot)) <= std::min(off_grid_max, period / 2);
  return is_on_grid ? std::optional(slot) : std::nullopt;
}

}  // namespace meridian::frames
