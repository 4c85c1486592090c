#pragma once

#include "devices/commands.hpp"
#include "devices/kinds.hpp"

namespace meridian::devices {

// Gets a device's configuration, of the best kind that it has: by asking, or by choosing among those that it
// sends unasked. It starts the stream once there is one.
class Conversation {
 public:
  // `may_pause` if no other reader gets this stream's data.
  Conversation(std::uint16_t stream_id, c37118::FrameType preferred, const Commands::Send& send,
               bool may_pause)
      : commands_(stream_id, send),
        kinds_(preferred),
        can_ask_(send != nullptr),
        may_pause_(may_pause && can_ask_) {}

  void start(Duration now);  // For each connection.
  // An earlier process had this kind. With `goes_on`, the first connection needs no new configuration.
  void recall(c37118::FrameType kind, bool goes_on);
  void on_hang_up(Duration now) { kinds_.on_hang_up(now, is_configured_ || lesser_); }
  void on_data(Duration now);

  struct Heard {
    std::optional<c37118::Configuration> configuration;  // To go by from now on.
    bool is_news = false;                                // A kind that isn't in use has changed.
  };
  // `holds_frames` if some wait for it. Throws Malformed.
  Heard on_configuration(Duration now, const c37118::Header& header, ByteView frame,
                         const std::optional<c37118::Configuration>& in_use, bool holds_frames);
  // A lesser kind that has waited for a better in vain.
  std::optional<c37118::Configuration> take_overdue(Duration now);

  // `is_needed` if frames wait for the answer. `period` is the time between two frames.
  void ask(Duration now, bool is_needed, Duration period);
  void ask_if_due(Duration now, bool is_needed, Duration period);
  // For a new reason, so the device gets a second to answer before its stream is paused.
  void forget_unanswered() { unanswered_ = 0; }

  Commands& commands() { return commands_; }
  [[nodiscard]] bool is_configured() const { return is_configured_; }  // On this connection.
  [[nodiscard]] bool awaits_an_answer() const { return can_ask_ && unanswered_ > 0; }
  [[nodiscard]] bool awaits_a_better_kind() const { return lesser_.has_value(); }
  [[nodiscard]] bool confirms(c37118::FrameType kind) const { return kinds_.confirms(kind); }
  [[nodiscard]] Duration asked_at() const { return asked_at_; }

 private:
  c37118::Configuration settle_on(Duration now, c37118::Configuration configuration);
  void ask_for_better(Duration now, c37118::FrameType than);

  Commands commands_;
  Kinds kinds_;
  LesserKinds lesser_kinds_;
  c37118::ConfigurationReader reader_;
  bool can_ask_, may_pause_;

  std::optional<c37118::FrameType> kind_;        // In use.
  std::optional<c37118::Configuration> lesser_;  // A better kind may follow it.
  bool is_configured_ = false;
  bool data_since_ask_ = false;
  std::size_t unanswered_ = 0;
  Duration lesser_at_{}, settled_at_{}, asked_at_{}, asked_for_better_at_{};
};

}  // namespace meridian::devices
