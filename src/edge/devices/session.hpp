#pragma once

#include "devices/change_signs.hpp"
#include "devices/conversation.hpp"
#include "devices/frame_queue.hpp"
#include "devices/sighting_log.hpp"

namespace meridian::devices {

// The client's side of a plain device's stream, with no clock or socket of its own. It hands on each data
// frame under the device's last configuration, and at a sign of a change holds frames until the next. Whether
// they were read rightly is for the archive's readers to judge, from the sightings that it gives.
class Session {
 public:
  struct Handlers {
    Commands::Send send;  // Empty for a device that takes no commands.
    std::function<void(const c37118::Configuration&)> on_configuration;
    OnData on_data;
    std::function<void(const std::string& cause)> on_trouble;
    OnSighting on_sighting;  // May be empty.
    // No other reader gets this stream's data, so it may be stopped for a moment.
    bool is_ours_alone = false;
    bool takes_misfits = false;  // Whether `on_data` gets frames with Fit::none.
  };

  // What a session of another process needs in order to go on from this one.
  struct Memory {
    // As a frame. Empty if there is none yet.
    Bytes configuration;
    std::vector<KeptFrame> held;
    bool needs_pmu_ids = false;
  };

  // `now` here is any time that never steps.
  Session(std::uint16_t stream_id, c37118::FrameType preferred, Handlers handlers);

  // For each connection. What was held on the last one stays held.
  void start(Duration now);
  void on_hang_up(Duration now) { conversation_.on_hang_up(now); }  // By the device.
  // With `may_stop`, it turns off a stream that it turned on and that still comes to it.
  void leave(Duration now, bool may_stop);
  // Its owner sends those that fall due between the calls here.
  Commands& commands() { return conversation_.commands(); }
  // Without the first `skipped` of the frames that it has ever held. Throws Error.
  [[nodiscard]] Memory memory(std::uint64_t skipped = 0) const;
  // Before `start`. `unbroken` if no frame can have been missed since. Throws Malformed.
  void recall(const Memory& memory, bool unbroken);
  void on_frame(Duration now, const c37118::Header& header, ByteView frame);
  void on_tick(Duration now);
  // Gets a sighting for the frames so far, before that is due.
  void confirm(Duration now);
  // Before it goes with no successor: held frames go on as guesses, as far as they fit.
  void give_up_held();
  // As a connection ends or fails. Another reader may have the device by now, and only its sightings can then
  // judge the frames that are held here. So those go to the archive, though they stay held too.
  void offer_stranded_frames(Duration now);

  [[nodiscard]] bool awaits_an_answer() const { return conversation_.awaits_an_answer(); }
  [[nodiscard]] bool awaits_a_better_kind() const { return conversation_.awaits_a_better_kind(); }
  [[nodiscard]] bool owes_a_sighting() const { return !sightings_.is_at_rest(); }
  // No data has come through for so long that it is time to connect afresh.
  [[nodiscard]] bool is_stuck(Duration now) const;
  [[nodiscard]] bool is_silent(Duration now) const;
  // On this connection.
  [[nodiscard]] bool is_configured() const { return conversation_.is_configured(); }
  // As StationSplit takes it. Only a memory can unset it, and only until the stream has several PMUs.
  [[nodiscard]] bool needs_pmu_ids() const { return needs_pmu_ids_; }
  // Of a data frame that is being handed on.
  [[nodiscard]] Instant time_of(const c37118::Header& header) const {
    return c37118::time_of(header.stamp, configuration_->time_base);
  }
  [[nodiscard]] std::size_t frames_held() const { return held_.size(); }
  [[nodiscard]] std::uint64_t frames_ever_held() const { return held_.pushed(); }
  [[nodiscard]] std::size_t data_frame_bytes() const { return data_frame_bytes_; }

 private:
  void on_configuration(Duration now, const c37118::Header& header, ByteView frame);
  [[nodiscard]] bool is_early(const c37118::Configuration& next) const;
  void take_up(Duration now, const c37118::Configuration& next);
  void adopt(const c37118::Configuration& configuration);
  void on_data(Duration now, const c37118::Header& header, ByteView frame);
  void hold(ByteView frame, const Arrival& arrival);
  void let_jump_pass(Duration now);
  void release(Duration now, std::span<const KeptFrame> frames);
  void hand_on(Duration now, const c37118::Header& header, ByteView frame, const Arrival& arrival);
  void hand_on_those_that_fit(std::span<const KeptFrame> frames, Fit fit) const;
  void give_up_misfits(std::span<const KeptFrame> frames, std::size_t other_frame_bytes);
  [[nodiscard]] std::size_t bytes_to_keep(std::size_t frame_bytes) const;
  [[nodiscard]] Duration period() const;
  [[nodiscard]] Duration silence_allowed(Duration least) const { return least + 2 * period(); }

  std::uint16_t stream_id_;
  Handlers handlers_;
  Conversation conversation_;
  ChangeSigns signs_;
  SightingLog sightings_;

  std::optional<c37118::Configuration> configuration_;
  // One that has come before any frame of its size, and waits for the first.
  std::optional<c37118::Configuration> early_;
  std::size_t data_frame_bytes_ = 0;
  bool goes_on_unbroken_ = false;
  bool needs_pmu_ids_ = true;
  bool is_confirming_ = false;

  Sign hold_ = Sign::change;  // Why frames are held. A new connection counts as a change.
  FrameQueue held_;
  std::uint64_t offered_ = 0;   // Of all that were ever held.
  std::size_t overflowed_ = 0;  // Frames dropped from this hold.
  std::optional<Duration> jump_held_at_;

  // The frames handed on since the last configuration. If the next differs and no sign dates the change, they
  // go on again under that one, so that the archive has their right values too.
  FrameQueue recent_;
  bool holds_for_a_sign_ = false;  // In the data, and not just for a new connection.
  bool passed_a_jump_ = false;     // The change may have come with that, before any later sign.

  Duration progress_at_{}, adopted_at_{};
  std::optional<Duration> data_at_;
  Duration flowed_at_{};  // When a frame or a configuration last came through.
};

}  // namespace meridian::devices
