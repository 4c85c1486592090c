#pragma once

#include <deque>
#include <functional>

#include "c37118/frame.hpp"

namespace meridian::devices {

// Sends a device its commands one at a time. Many devices obey only the first command of each read from their
// socket, so two that arrive together lose the second, and only a request is ever answered.
class Commands {
 public:
  using Send = std::function<void(ByteView command)>;

  // With no `send`, for a device that takes no commands, it does nothing.
  Commands(std::uint16_t stream_id, Send send) : stream_id_(stream_id), send_(std::move(send)) {}

  void on_new_connection();
  void request(Duration now, c37118::FrameType kind);
  // The start is repeated until data come.
  void start(Duration now);
  // Stop, request and start, for a device that describes itself only while it is stopped. The stop follows
  // the next data frame, so that the pause usually falls between two frames.
  void request_in_a_pause(Duration now, c37118::FrameType kind, Duration period);
  // The commands of the last pause may have come too close together.
  void lengthen_pauses();
  // The last command before it goes. A stream that has paused mustn't be left so unless it is to be stopped.
  void leave(bool stops) const;

  void on_data(Duration now);
  void on_answer(Duration now);
  void send_due(Duration now);
  [[nodiscard]] std::optional<Duration> next_due() const;
  // Whether the first data came only after a start from here.
  [[nodiscard]] bool has_started_the_stream() const { return has_started_the_stream_.value_or(false); }

 private:
  struct Step {
    c37118::Command command{};
    bool is_of_a_pause = false;
    bool operator==(const Step&) const = default;
  };
  // A start that may have been lost.
  struct Watch {
    Duration patience{};  // With silence.
    Duration heard_at{};
    Duration sure_from{};  // Earlier data may have left the device before it was stopped.
    bool follows_a_pause = false;
  };

  void add(Duration now, Step step);

  std::uint16_t stream_id_;
  Send send_;
  std::deque<Step> waiting_;
  Duration free_at_{};
  bool awaits_an_answer_ = false;  // To the last command.
  Duration pause_gap_ = 2ms;       // Between the commands of a pause. It is kept for later connections.
  Duration period_{};
  std::optional<Watch> watch_;
  bool has_sent_a_start_ = false;
  std::optional<bool> has_started_the_stream_;
};

}  // namespace meridian::devices
