#pragma once

#include <optional>

#include "concentrator/station_link.hpp"
#include "concentrator/station_metrics.hpp"
#include "wire/frame_feed.hpp"

namespace meridian::concentrator {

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
  void top_up(int resend_credit);
  [[nodiscard]] bool pay_for_configuration();

  StationId id;
  grid::Signing signing = grid::Signing::none;
  std::optional<StationLink> link;
  // Of its last frame, which the next nearly always shares.
  wire::ConfigTag announced = 0;
  SharedBytes configuration_frame;
  int frames_held = 0;  // By the replicator.
  bool warned_of_rate = false;
  int frames_lost = 0;  // Of a plain device, which can't resend them. Since they were last logged.
  StationMetrics metrics;
  // Its last live frame's stamp, and when that frame was made, on the steady clock.
  struct Clock {
    Instant stamp;
    Duration read_at{};
  };
  std::optional<Clock> clock;

 private:
  [[nodiscard]] bool is_troubled(Slot current) const;

  SlotRate rate_;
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
