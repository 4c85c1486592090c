#pragma once

#include <optional>

#include "devices/arrival.hpp"

namespace meridian::devices {

// Says when to record that a publisher's metadata held for one device (frames/sighting.hpp). A publisher
// isn't asked again and again: it gives its metadata once, and then a notice of any change. So a while with
// no notice is a sighting, and none is made between a notice and the metadata that follows it.
class MetadataSightings {
 public:
  // A notice may come this much later than its edit.
  static constexpr Duration notice_delay_max = 5s;

  struct Moment {
    Instant stamp;  // By the device's clock,
    Duration at{};  // and by the steady one.
  };

  // For each live frame while the metadata is current. Gives a sighting that must come before it.
  std::optional<Moment> note_frame(Moment frame) {
    const bool opens = !sighted_ || std::chrono::abs(frame.stamp - *sighted_) > reach;
    if (opens) *this = {};
    newest_ = frame;
    if (!awaiting_) awaiting_ = frame;
    if (!opens) return std::nullopt;
    sighted_ = frame.stamp;
    return frame;
  }
  // About once a second.
  std::optional<Moment> take_due(Duration now) {
    if (!awaiting_ || now - awaiting_->at < notice_delay_max) return std::nullopt;
    const Moment frame = *std::exchange(awaiting_, newest_->at > awaiting_->at ? newest_ : std::nullopt);
    // A stamp that strays ahead would vouch for frames that are yet to be made.
    return frame.stamp <= newest_->stamp ? std::optional(after(frame)) : std::nullopt;
  }
  // As its reader leaves, and can wait for no notice.
  std::optional<Moment> take_last() {
    return std::exchange(awaiting_, {}) ? std::optional(after(*newest_)) : std::nullopt;
  }

 private:
  static constexpr Duration reach = 1min;  // Well within what two sightings can span.

  Moment after(Moment frame) {
    sighted_ = frame.stamp;
    return {frame.stamp + 3ms, frame.at};  // However its stamp was rounded.
  }

  std::optional<Instant> sighted_;
  std::optional<Moment> newest_, awaiting_;
};

}  // namespace meridian::devices
