#pragma once

#include <optional>

#include "concentrator/sources/station_link.hpp"
#include "concentrator/station_metrics.hpp"
#include "concentrator/timing/moved_frames.hpp"
#include "concentrator/timing/station_clock.hpp"
#include "wire/frame_feed.hpp"

namespace meridian::concentrator {

// A frame's name on the connection that brought it. `link` is 0 for a plain device.
struct Origin {
  // What it is, if it was taken out of the spool.
  enum class Spooled : std::uint8_t { no, frame, sighting };

  StationId station = 0;
  Spooled spooled = Spooled::no;
  std::uint64_t link = 0;
  wire::Sequence sequence = 0;

  [[nodiscard]] bool is_plain() const { return link == 0; }
};

// The copies that have come for one station and one recent slot.
struct SlotCopies {
  Slot slot = -1;
  std::array<std::uint64_t, wire::feed_copies_max> fingerprints{};  // Of the first that were passed on.
  int passed = 0;
  bool proved = false;  // A rival has been found genuine.
};

// What a concentrator knows of one of its stations. It outlasts the station's connections, and so do its
// limits.
class Station {
 public:
  // Beyond this many of its frames on their way to the stores, more are left to be resent. Half of the places
  // stay free for first copies.
  static constexpr int held_max = 600;
  static constexpr int extra_held_max = held_max / 2;

  Station(StationId station, SlotRate rate);

  // What its next frame will need.
  void prefetch() const;

  // Null outside the span that estimators take frames for.
  SlotCopies* copies_of(Slot slot, Slot current);
  [[nodiscard]] bool has_frame_for(Slot slot) const {
    return slot == latest_ || (slot < latest_ && recent_[slot % recent_.size()].slot == slot);
  }

  // Punctuality. A station is awaited while one of its last few frames was on time.
  void note_live_frame(const frames::StationConfiguration& configuration, Slot slot, Slot current,
                       bool on_time);
  void note_trouble(estimation::Reason reason, Slot current);
  void note_gone() { heard_until_ = awaited_until_ = trouble_until_ = -1; }
  [[nodiscard]] bool is_heard(Slot current) const { return current <= heard_until_ || is_troubled(current); }
  [[nodiscard]] bool is_awaited(Slot slot) const { return slot <= awaited_until_; }
  [[nodiscard]] bool is_due(Slot slot) const;
  [[nodiscard]] wire::FeedStation describe(Slot current) const;
  void publish_metrics(node::Host& host) {
    metrics.publish(host, id, std::min(data_rate_, rate_.per_second));
  }

  // A slot's first frame is always taken: time itself limits those, so no flood can use up their share. Every
  // other frame is paid for from an allowance that each receipt tops up, counted in slots' worth.
  [[nodiscard]] bool pay_for_extra_frame(int frames_a_slot);
  [[nodiscard]] bool pay_for_extra_frame(const frames::StationConfiguration& configuration) {
    return pay_for_extra_frame(frames::frames_a_slot(configuration.shape.data_rate, rate_));
  }
  [[nodiscard]] bool can_pay_for_extra_frame() const { return allowance_ > 0; }
  void top_up(int resend_credit);
  [[nodiscard]] bool pay_for_configuration();

  // Null if the connection that brought the frame has ended.
  StationLink* link_of(Origin origin) { return link && link->number() == origin.link ? &*link : nullptr; }
  // The configuration's frame. The next frame nearly always has the same, so it is kept at hand.
  const SharedBytes& frame_of(const frames::ConfigurationPtr& configuration) {
    if (configuration_frame_.get() != &configuration->frame)
      configuration_frame_ = {configuration, &configuration->frame};
    return configuration_frame_;
  }

  StationId id;
  grid::Signing signing = grid::Signing::none;
  std::optional<StationLink> link;
  bool stands_by = false;                    // It has a connection, and no link until its next hello.
  std::optional<wire::ConfigTag> announced;  // To the estimators, last.
  int frames_held = 0;                       // From its links, on their way to the stores.
  bool is_plain = false;                     // It has been read as a plain device.
  bool warned_of_rate = false;
  StationMetrics metrics;
  std::optional<StationClock> clock;
  MovedFrames moved;

 private:
  [[nodiscard]] bool is_troubled(Slot current) const;

  SlotRate rate_;
  SharedBytes configuration_frame_;
  std::vector<SlotCopies> recent_;
  Slot latest_ = 0;  // Of those in recent_.
  int data_rate_ = 0;
  Slot heard_until_ = -1;
  Slot awaited_until_ = -1;
  Slot trouble_until_ = -1;
  estimation::Reason trouble_{};
  double allowance_ = 0;
  int configuration_debt_ = 0;
};

}  // namespace meridian::concentrator
