#pragma once

#include "archive/block.hpp"
#include "base/disk.hpp"
#include "site/site.hpp"

namespace meridian::store {

// Between stores: the sender has just taken a live frame with this stamp, well behind the time. Only from
// release 0.3.
struct SlowFrame {
  static constexpr std::uint8_t kind = 0x4D;
  Slot slot = 0;
  MERIDIAN_FIELDS(slot)
};

// A time that no step of any clock can push ahead, for judging what is old enough to delete.
//
// The store counts how long it has run, over all its starts, from its ticks. Twice a second it notes how far
// the stamps of arriving frames are from that running time. `trusted(span)` is the running time plus the
// least such offset of the last `span`. So a frame that came live less than `span` ago has a stamp above
// `trusted(span) - span`, whatever any clock has said since: a step forward, of the stations too, counts only
// once the store has run for `span` with it. Time spent switched off looks like such a step.
//
// That goes by the median station, and says what is too old to be taken. Deletion also waits for the oldest
// stamp of any live frame that a store took. A station whose clock is behind can thus double the retention
// time, but no more, as frames that are further behind are refused.
class RetentionClock {
 public:
  // In force until `until` of running time. The last one stays so until there is another.
  struct Offset {
    Duration stamp_less_running{};  // Zero if unknown, which is earlier than any stamp.
    Duration until{};
    MERIDIAN_FIELDS(stamp_less_running, until)
  };
  struct State {
    Duration running{};
    std::vector<Offset> offsets{Offset{}};
    std::vector<Offset> slowest{};  // Of the oldest live stamps. Each ends at its `until`.
    MERIDIAN_FIELDS(running, offsets, slowest)
  };

  // These two block. A state that is old, as after a power cut or from a backup, keeps things longer.
  static std::optional<State> load(Disk& disk);
  static void save(Disk& disk, const State& state);

  explicit RetentionClock(SlotRate rate) : rate_(rate) {}

  void resume(State state) { state_ = std::move(state); }
  // For a store that has no record of its own. Once it knows a time, this does nothing.
  void start_from(Instant time);
  [[nodiscard]] const State& state() const { return state_; }

  // Whether stamps have stepped back since this was last asked. The state should then be saved at once.
  bool take_fall() { return std::exchange(has_fallen_, false); }

  void on_tick(Instant now);
  void on_item(archive::Stream stream, Slot slot) {
    if (archive::holds_sightings(stream) || archive::holds_analogs(stream)) return;
    Slot& newest = archive::holds_estimates(stream) ? newest_estimate_ : newest_by_station_[stream];
    if (newest == 0 && slot > 0 && !archive::holds_estimates(stream)) heard_.push_back(stream);
    newest = std::max(newest, slot);
  }

  void on_live_frame(Slot slot) { oldest_live_ = std::min(slot, oldest_live_.value_or(slot)); }
  // Another store took it. This one may have to stand in for that one, so it keeps the window as long.
  void on_frame_elsewhere(Slot slot) { oldest_elsewhere_ = std::min(slot, oldest_elsewhere_.value_or(slot)); }
  [[nodiscard]] std::optional<Slot> oldest_live() const { return oldest_live_; }  // Since the last tick.

  [[nodiscard]] Duration running() const { return state_.running; }
  // Nothing if the store knew no time at some moment of that span.
  [[nodiscard]] std::optional<Instant> trusted(Duration span) const;
  // The same from the moments at which it knew one. Nothing if there were none.
  [[nodiscard]] std::optional<Instant> trusted_since_known(Duration span) const;
  // As `trusted`, for every frame that came live in that span, up to the last tick. Nothing if none did.
  [[nodiscard]] std::optional<Instant> slowest(Duration span) const;

 private:
  std::optional<Slot> take_typical_stamp();
  void note(Duration offset, std::vector<Offset>& offsets);
  [[nodiscard]] std::optional<Instant> earliest(Duration span, std::span<const Offset> offsets) const;

  SlotRate rate_;
  State state_;
  std::optional<Instant> last_tick_;
  Duration noted_at_{};
  bool has_fallen_ = false;
  std::optional<Slot> oldest_live_;  // Both since the last tick.
  std::optional<Slot> oldest_elsewhere_;
  // Since the last offset was noted:
  std::vector<Slot> newest_by_station_ = std::vector<Slot>(archive::estimate_streams);
  std::vector<archive::Stream> heard_;
  Slot newest_estimate_ = 0;
};

}  // namespace meridian::store
