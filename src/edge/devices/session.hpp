#pragma once

#include <deque>
#include <functional>

#include "devices/step_detector.hpp"

namespace meridian::devices {

// How a data frame came from its device.
struct Arrival {
  bool live = true;  // False if it was held, or is handed on again.
  Duration at{};     // On the steady clock: it was made by then,
  Duration doubt{};  // and at most so much earlier, but for its way here.
};
using OnData = std::function<void(const c37118::Header&, ByteView frame, Arrival)>;

// The client's side of the conversation with a plain device, with no clock or socket of its own. It hands on
// a data frame only after the configuration that the frame was made under, and holds frames until it has
// that. A device can also change without a sign. When its next configuration shows that, the frames since
// the one before are handed on a second time, under the new one, and so stand in the archive as conflicts.
class Session {
 public:
  struct Handlers {
    std::function<void(ByteView command)> send;  // Empty for a device that takes no commands.
    std::function<void(const c37118::Configuration&)> on_configuration;
    OnData on_data;
    std::function<void(const std::string& cause)> on_trouble;
  };

  // `now` here is any time that never steps.
  Session(std::uint16_t stream_id, c37118::FrameType preferred, Handlers handlers);

  void start(Duration now);
  void stop() const { command(c37118::Command::stop); }
  void on_frame(Duration now, const c37118::Header& header, ByteView frame);
  void on_tick(Duration now);

  // No data has come through for so long that it is time to connect afresh.
  [[nodiscard]] bool is_stuck(Duration now) const;
  [[nodiscard]] bool is_configured() const { return configuration_.has_value(); }
  // Of a data frame that is being handed on.
  [[nodiscard]] Instant time_of(const c37118::Header& header) const {
    return c37118::time_of(header.stamp, configuration_->time_base);
  }
  [[nodiscard]] bool holds_frames() const { return !held_.empty(); }
  [[nodiscard]] std::size_t data_frame_bytes() const { return data_frame_bytes_; }

 private:
  // Why frames are held.
  enum class Hold : std::uint8_t {
    none,
    jump,          // It may be the grid's, so only for a moment.
    announcement,  // The change may have come before it.
    change,        // From the first held frame on, if at all.
  };

  struct Kept {
    Bytes frame;
    Duration at{};
  };

  void adopt(c37118::Configuration configuration);
  Hold reason_to_hold(Duration now, ByteView frame, Step step);
  void let_jump_pass(Duration now);
  void hand_on(Duration now, const c37118::Header& header, ByteView frame, Arrival arrival);
  void release_held(Duration now, bool changed);
  void on_configuration(Duration now, const c37118::Header& header, ByteView frame);
  void on_data(Duration now, const c37118::Header& header, ByteView frame);
  void ask(Duration now);
  void command(c37118::Command what) const;
  [[nodiscard]] std::size_t rank_of(c37118::FrameType type) const;
  [[nodiscard]] std::size_t changes_announced_in(ByteView frame) const;

  std::uint16_t stream_id_;
  std::vector<c37118::FrameType> types_;  // Best first.
  Handlers handlers_;

  c37118::ConfigurationReader reader_;
  std::optional<c37118::Configuration> configuration_;
  Bytes configuration_frame_;  // Without its stamp.
  std::vector<std::size_t> status_offsets_;
  std::size_t data_frame_bytes_ = 0;
  std::size_t changes_announced_ = 0;
  bool changed_while_announced_ = false;

  StepDetector steps_;
  bool passed_a_step_ = false;  // Since the last configuration came.
  std::optional<Duration> jump_held_at_;

  Hold hold_ = Hold::change;
  std::deque<Kept> held_;
  std::size_t held_bytes_ = 0;
  // The frames handed on since the last configuration came, end to end, and when each was read.
  std::deque<std::uint8_t> unconfirmed_;
  std::deque<Duration> unconfirmed_at_;
  std::size_t asks_ = 0;  // Unanswered.
  Duration asked_at_{}, progress_at_{};
};

}  // namespace meridian::devices
