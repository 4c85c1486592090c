#pragma once

#include <functional>

#include "frames/sighting.hpp"

namespace meridian::devices {

// The device has given the configuration that was handed on last, or one that reads like it.
struct StreamSighting {
  std::vector<frames::Sighting> pmus;  // In the stream's order.
  Duration at{};                       // On the steady clock.
};
using OnSighting = std::function<void(const StreamSighting&)>;

// Makes a sighting of each configuration that comes, and dates it by the data frames around it. A
// configuration frame's own stamp is often empty, or that of the last edit.
class SightingLog {
 public:
  explicit SightingLog(OnSighting on_sighting) : on_sighting_(std::move(on_sighting)) {}

  void on_configuration(Duration now, const c37118::Configuration& configuration);
  // Every data frame as it comes, held or not.
  void on_data(Duration now, const c37118::Header& header, ByteView frame);
  void on_tick(Duration now);
  // The next frame can't be waited for, as the reader may leave.
  void flush();
  void end_configuration();  // Before another is handed on.
  [[nodiscard]] bool is_at_rest() const { return !awaits_a_frame_ || !has_open_frames_; }

 private:
  // The device's clock against the steady one.
  struct Reading {
    c37118::Stamp stamp;
    Duration at{};
  };
  struct Bit {
    bool is_up = false;
    int falls = 0;  // Since the last configuration.
  };

  [[nodiscard]] Instant time_of(const Reading& reading) const;
  [[nodiscard]] Instant time_after(const Reading& frame) const;
  [[nodiscard]] Instant time_before(const Reading& frame) const;
  void follow_signs(ByteView frame);
  void close_frames(Instant time, bool may_skip_a_repeat);
  void tell(Instant time);

  OnSighting on_sighting_;
  std::uint32_t time_base_ = 1;
  StreamSighting latest_, told_;
  bool awaits_a_frame_ = false;   // To date the latest.
  bool has_open_frames_ = false;  // Some have come since the last sighting was told.
  std::optional<Reading> last_frame_;
  std::optional<Reading> before_a_step_;  // The clock has stepped since, so its frames need a sighting too.

  std::vector<Bit> bits_;  // Status bit 10, by PMU.
  std::size_t frame_bytes_ = 0;
  int resizes_ = 0;  // Since the last configuration.
};

}  // namespace meridian::devices
