#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "base/codec.hpp"
#include "devices/announcements.hpp"
#include "devices/change_evidence.hpp"
#include "devices/commands.hpp"
#include "devices/kinds.hpp"
#include "devices/step_detector.hpp"

namespace meridian::devices {

// What is known of the configuration that a frame is handed on under.
enum class Fit : std::uint8_t {
  first,       // It was the device's, as far as anything shows yet.
  second,      // The frame has gone on under the one before, and was made under either.
  guess,       // It is the only one that the frame fits, but the device may have had another.
  retraction,  // The frame has gone on under it as sound, and some PMUs may have had another.
};

// How a data frame came from its device.
struct Arrival {
  bool live = true;             // False if it was held, or is handed on again.
  Duration at{};                // On the steady clock: it was made by then,
  Duration doubt{};             // and at most so much earlier, but for its way here.
  bool may_be_misread = false;  // It is handed on under two configurations, so it is only for the archive.
  Fit fit = Fit::first;         // Of this handing on alone, and so never saved.
  std::shared_ptr<const PmuIds> retracted;  // Likewise: those of a retraction.
  MERIDIAN_FIELDS(live, at, doubt, may_be_misread)
};
using OnData = std::function<void(const c37118::Header&, ByteView frame, const Arrival&)>;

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
    bool is_ours_alone =
        false;  // No other reader gets this stream's data, so it may be stopped for a moment.
  };

  struct Kept {
    Bytes frame;
    Arrival arrival;
    MERIDIAN_FIELDS(frame, arrival)
  };
  // What a session of another process needs in order to go on from this one.
  struct Memory {
    Bytes configuration;  // As a frame. Empty if there is none yet.
    std::vector<Kept> unconfirmed, held;
    bool passed_a_step = false;
    bool has_had_several = false;
    MERIDIAN_FIELDS(configuration, unconfirmed, held, passed_a_step, has_had_several)
  };

  // `now` here is any time that never steps.
  Session(std::uint16_t stream_id, c37118::FrameType preferred, Handlers handlers);

  // For each connection. What was held on the last one stays held.
  void start(Duration now);
  void on_hang_up(Duration now) { kinds_.on_hang_up(now, is_configured_ || lesser_); }  // By the device.
  // With `may_stop`, it turns off a stream that it turned on and that still comes to it.
  void leave(Duration now, bool may_stop) const;
  // Its owner sends those that fall due between the calls here.
  Commands& commands() { return commands_; }
  [[nodiscard]] Memory memory() const;  // Throws Error.
  // Before `start`. `unbroken` if no frame can have been missed since. Throws Malformed.
  void recall(const Memory& memory, bool unbroken);
  void on_frame(Duration now, const c37118::Header& header, ByteView frame);
  void on_tick(Duration now);
  // Asks for the configuration before that is due, unless it is being asked for anyway.
  void confirm(Duration now);
  // Before it goes with no successor: held frames go on as guesses, as far as they fit.
  void give_up_held();
  [[nodiscard]] bool awaits_an_answer() const { return handlers_.send && asks_ > 0; }

  // No data has come through for so long that it is time to connect afresh.
  [[nodiscard]] bool is_stuck(Duration now) const;
  [[nodiscard]] bool is_silent(Duration now) const;
  // On this connection.
  [[nodiscard]] bool is_configured() const { return is_configured_; }
  [[nodiscard]] bool awaits_a_better_kind() const { return lesser_.has_value(); }
  // Whether any of its configurations so far has had more than one PMU.
  [[nodiscard]] bool has_had_several() const { return has_had_several_; }
  // Of a data frame that is being handed on.
  [[nodiscard]] Instant time_of(const c37118::Header& header) const {
    return c37118::time_of(header.stamp, configuration_->time_base);
  }
  [[nodiscard]] std::size_t frames_held() const { return held_.size(); }
  // So many of the last frames that went on for the first time may have to go again.
  [[nodiscard]] std::size_t frames_unconfirmed() const { return unconfirmed_at_.size(); }
  [[nodiscard]] std::size_t data_frame_bytes() const { return data_frame_bytes_; }

 private:
  // Why frames are held.
  enum class Hold : std::uint8_t {
    none,
    jump,          // It may be the grid's, so only for a moment.
    announcement,  // The change may have come before it.
    change,        // From the first held frame on, if at all.
    gap,           // The stream was lost for a time, and the device can't be asked.
  };

  [[nodiscard]] bool takes_over(Duration now, const c37118::Configuration& lesser);
  void take_up(Duration now, c37118::Configuration next);
  void adopt(c37118::Configuration configuration);
  bool has_quickened(const c37118::Header& header);
  Hold reason_to_hold(Duration now, const c37118::Header& header, ByteView frame, Step step);
  void let_jump_pass(Duration now);
  void hand_on(Duration now, const c37118::Header& header, ByteView frame, const Arrival& arrival);
  void release_held(Duration now, std::size_t first);
  void clear_unconfirmed();
  void retract(PmuIds pmus, std::size_t first = 0);  // The unconfirmed frames from that one on.
  void note_announcements_end(ByteView frame);
  void report_dropped(std::size_t frames);
  void doubt(std::span<const Kept> frames, Fit fit);
  [[nodiscard]] std::size_t first_held_under(const c37118::Configuration& configuration, bool changed,
                                             bool is_in_gap) const;
  [[nodiscard]] bool has_come_with_hold(const c37118::Configuration& next,
                                        std::span<const Kept> before) const;
  [[nodiscard]] std::size_t frames_before_a_change_at_a_rise(const c37118::Configuration& next,
                                                             std::span<const Kept> before) const;
  [[nodiscard]] bool may_follow_all_held(const c37118::Configuration& next, bool changed) const;
  [[nodiscard]] std::vector<ByteView> last_held_of_size(std::size_t bytes) const;
  void hand_on_again(std::span<const Kept> frames, Fit fit,
                     const std::shared_ptr<const PmuIds>& retracted = {});
  [[nodiscard]] std::vector<Kept> unconfirmed() const;
  void hold(Kept kept);
  [[nodiscard]] std::size_t bytes_to_keep(std::size_t frame_bytes) const;
  [[nodiscard]] Duration silence_allowed(Duration least) const;
  void on_configuration(Duration now, const c37118::Header& header, ByteView frame);
  void on_data(Duration now, const c37118::Header& header, ByteView frame);
  void ask(Duration now);
  void ask_for_better(Duration now, c37118::FrameType than);
  [[nodiscard]] Duration period() const;

  std::uint16_t stream_id_;
  Handlers handlers_;
  Commands commands_;
  Kinds kinds_;
  LesserKinds lesser_kinds_;

  c37118::ConfigurationReader reader_;
  std::optional<c37118::Configuration> configuration_;
  std::optional<c37118::Configuration> lesser_;  // A better kind may follow it.
  Duration lesser_at_{};
  Duration taken_up_at_{};
  std::optional<Duration>
      changed_at_;  // When the last configuration came that read differently, or the first.
  bool is_configured_ = false;
  bool goes_on_unbroken_ = false;
  bool has_had_several_ = false;
  std::size_t data_frame_bytes_ = 0;
  Announcements announcements_;

  StepDetector steps_;
  bool passed_a_step_ = false;  // Since the last configuration came.
  std::optional<Duration> jump_held_at_;
  Instant last_stamp_;
  std::optional<int> short_gaps_;  // Between stamps, in a row. Nothing until a gap has fitted the rate.

  Hold hold_ = Hold::change;
  bool holds_for_a_sign_ = false;  // In the data, and not just for a new connection.
  std::deque<Kept> held_;
  std::size_t held_bytes_ = 0;
  std::size_t held_before_dial_ = 0;  // So many came on earlier connections.
  std::size_t overflowed_ = 0;        // Frames dropped from this hold.
  // Handed on before a configuration that came while bit 10 was up. The next frame shows if they are in
  // doubt.
  std::vector<Kept> announced_;
  // The one before a configuration that came while bit 10 was up. The device may go by it until the bit
  // falls, so no configuration confirms a frame meanwhile.
  std::optional<c37118::Configuration> former_;
  // The frames handed on since the last configuration came, end to end, and when each was read.
  std::deque<std::uint8_t> unconfirmed_;
  std::deque<Arrival> unconfirmed_at_;
  std::size_t forgotten_ = 0;  // So many came before those.
  bool data_since_ask_ = false;
  std::size_t asks_ = 0;  // Unanswered.
  Duration asked_at_{}, asked_for_better_at_{}, progress_at_{}, adopted_at_{}, kind_since_{};
  std::optional<Duration> data_at_;
  Duration flowed_at_{};  // When a frame or a configuration last came through.
};

}  // namespace meridian::devices
