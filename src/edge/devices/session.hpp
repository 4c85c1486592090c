#pragma once

#include "devices/change_signs.hpp"
#include "devices/conversation.hpp"
#include "devices/frame_queue.hpp"
#include "devices/sighting_log.hpp"

namespace meridian::devices {

// The client's side of a plain device's stream, with no clock or socket of its own. It hands on each data
// frame under the device's last configuration. At a sign of a change it holds frames until the next, which
// only keeps them out of the live estimate: a copy goes to the archive meanwhile. Whether frames were read
// rightly is for the archive's readers to judge, from the sightings that it gives.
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
    // For the archive's copies of held frames, which may come before any configuration. May be empty.
    OnData on_held;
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
  // With as many of the newest held frames as fit in so many bytes. Throws Error.
  [[nodiscard]] Memory memory(std::size_t held_bytes_max = SIZE_MAX) const;
  // Before `start`. `unbroken` if no frame can have been missed since. Throws Malformed.
  void recall(const Memory& memory, bool unbroken);
  void on_frame(Duration now, const c37118::Header& header, ByteView frame);
  void on_tick(Duration now);
  // Gets a sighting for the frames so far, before that is due.
  void confirm(Duration now);
  // Several times a second. Most holds end within a round trip, and then need no copy.
  void archive_held_if_due(Duration now);
  void archive_held();  // At once, as before it goes.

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
  [[nodiscard]] std::size_t frames_held() const { return held_.size(); }
  [[nodiscard]] std::size_t data_frame_bytes() const { return data_frame_bytes_; }

 private:
  void on_configuration(Duration now, const c37118::Header& header, ByteView frame);
  [[nodiscard]] bool is_early(const c37118::Configuration& next) const;
  void take_up(Duration now, const c37118::Configuration& next);
  void adopt(const c37118::Configuration& configuration);
  void on_data(Duration now, const c37118::Header& header, ByteView frame);
  void hold(ByteView frame, const Arrival& arrival);
  std::vector<KeptFrame> take_held();
  void let_jump_pass(Duration now);
  void release(Duration now, std::span<const KeptFrame> frames);
  void hand_on(Duration now, const c37118::Header& header, ByteView frame, const Arrival& arrival);
  void hand_on_those_that_fit(std::span<const KeptFrame> frames, Fit fit) const;
  void archive_misfits(std::span<const KeptFrame> frames, std::size_t other_frame_bytes) const;
  void archive(const KeptFrame& kept, Fit fit) const;
  void pass(const OnData& handler, const c37118::Header& header, ByteView frame, Arrival arrival) const;
  [[nodiscard]] bool could_be_of_the_last_configuration(const KeptFrame& kept) const;
  [[nodiscard]] Instant time_of(c37118::Stamp stamp) const;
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
  std::size_t unarchived_bytes_ = 0;    // Of the newest held frames,
  Duration unarchived_since_{};         // the first of which came then.
  std::uint32_t largest_fraction_ = 0;  // In a held frame's stamp.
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
