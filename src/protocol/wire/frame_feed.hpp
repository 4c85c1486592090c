#pragma once

// Between a concentrator and an estimator. A concentrator may lie in any of these, and is heard only for the
// stations that list it.

#include <algorithm>

#include "estimation/state.hpp"
#include "wire/packed_records.hpp"
#include "wire/pressure.hpp"

namespace meridian::wire {

constexpr int feed_turns = 5;
// A concentrator sends each replica a FeedBatch at least this often, if only an empty one.
constexpr Duration feed_heartbeat = 50ms;
// On a site of several groups, a feed whose FeedStations are empty is *quiet*: no slot waits for it, and this
// is its heartbeat.
constexpr Duration quiet_feed_heartbeat = 250ms;
// Frames of newly wanted slots are resent this far back: long enough for the last replica in line to ask.
constexpr Duration feed_resend_span_least = 300ms;
constexpr Duration resend_span(Duration wait, Duration hop, Duration deadline) {
  return std::clamp<Duration>(deadline + 50ms, feed_resend_span_least, wait + hop + feed_resend_span_least);
}
// Frames that reach a concentrator this long before the deadline are in a version by then.
constexpr Duration feed_prompt_lead = 80ms;
// Later frames only go to the stores.
constexpr Duration feed_late_max = 10s;
// Frames stamped further ahead go nowhere.
constexpr Duration feed_early_max = 500ms;
// An honest concentrator sends no more different frames for one station and slot than this: two, but many for
// a station with a MAC, as it can't tell which is genuine.
constexpr int feed_copies_max = 2;
constexpr int feed_mac_copies_max = 32;
// A replica must remember this many of a station's latest configurations from each link.
constexpr std::size_t feed_configurations_kept = 4;

// Estimator to concentrator, when the link comes up and on every change. Until then it gets no frames. It is
// repeated about every 160 ms while the estimator hears the concentrator, which so learns when it is cut off.
// A slot that is wanted once its time has come stays so, and no frame of it is sent twice unless it is
// recalled.
struct FeedWanted {
  static constexpr std::uint8_t kind = 0x30;
  // Bit i of the low five: the slots with slot % feed_turns == i. The high three are a Shed, whose slots
  // aren't wanted.
  std::uint8_t turns = 0;
  Pressure pressure = Pressure::calm;
  // A message costs a replica as much as twenty frames. So until a slot is complete, batches are at least
  // this far apart, and this long after its time.
  Duration batch_gap{};
  // Bits as in `turns`. It only keeps those slots' frames, so they need no batch before the slot is complete.
  std::uint8_t unhurried = 0;
  // Slots about the present that are wanted though `turns` leaves them out, or the other way round. So a
  // replica that stands in for one slot, or changes its turns, is sent no slot that it doesn't need.
  std::vector<Slot> exceptions{};
  std::uint32_t number = 0;  // It rises whenever other slots are wanted.
  MERIDIAN_FIELDS(turns, pressure, batch_gap, unhurried, exceptions, number)

  [[nodiscard]] Shed shed() const { return {static_cast<std::uint8_t>(turns >> feed_turns)}; }
  [[nodiscard]] bool has_turn(Slot slot) const { return (turns >> slot % feed_turns & 1) != 0; }
  [[nodiscard]] bool wants_by_turn(Slot slot) const { return has_turn(slot) && !shed().includes(slot); }
  [[nodiscard]] bool wants(Slot slot) const {
    return wants_by_turn(slot) == (std::ranges::find(exceptions, slot) == exceptions.end());
  }
  [[nodiscard]] bool is_hurried(Slot slot) const { return (unhurried >> slot % feed_turns & 1) == 0; }
  bool operator==(const FeedWanted&) const = default;
};

// Estimator to concentrator, from release 0.3: it made an estimate of this slot while it didn't hear the
// concentrator. The slot's frames are sent again, as late ones, if it is no older than feed_late_max.
struct FeedRecall {
  static constexpr std::uint8_t kind = 0x35;
  Slot slot = 0;
  MERIDIAN_FIELDS(slot)
};

// Comes on each link before the first frame that needs it. See frames::parse_configuration.
struct FeedConfiguration {
  static constexpr std::uint8_t kind = 0x31;
  StationId station = 0;
  ByteView frame;
  MERIDIAN_FIELDS(station, frame)
};

struct FeedBatch {
  static constexpr std::uint8_t kind = 0x32;
  // For every wanted slot up to this one, the concentrator waits for nothing more: it has sent the frame of
  // each station that is usually on time, or t + W has passed. A slot can close once all live concentrators
  // say so. It counts this batch's records. A FeedWanted that adds past slots is answered at once, and their
  // frames come no later than the first batch with its number.
  Slot complete_through = 0;
  std::uint32_t acted_on = 0;  // The number of that FeedWanted: complete_through says nothing of other slots.
  // FrameRecords end to end, of any wanted slots, in any order. Repeats can occur. A signed frame's
  // predecessor (frames/predecessor.hpp) is among them, under that frame's slot.
  ByteView records;
  MERIDIAN_FIELDS(complete_through, acted_on, records)
};

// A FeedBatch whose records are packed has this kind in place of its own.
constexpr std::uint8_t packed_feed_batch_kind = 0x3F;
constexpr std::size_t feed_batch_bytes_max = 4 << 20;

inline bool is_feed_batch(ByteView message) {
  return kind_of(message) == FeedBatch::kind || kind_of(message) == packed_feed_batch_kind;
}

inline void write_feed_batch(FeedBatch batch, Bytes& message) {
  thread_local Bytes records;
  records.clear();
  pack_records(batch.records, Tags::kept, records);
  batch.records = records;
  message.clear();
  Writer{message}(packed_feed_batch_kind, batch);
}

// Of either kind. Its records are plain, and last until this thread's next call.
inline FeedBatch read_feed_batch(ByteView message) {
  if (kind_of(message) != packed_feed_batch_kind) return decode<FeedBatch>(message);
  thread_local Bytes records;
  Reader reader(message.subspan(1));
  auto batch = reader.read<FeedBatch>();
  if (!reader.done()) throw Malformed("a batch has bytes left over");
  batch.records = unpack_records(batch.records, Tags::kept, feed_batch_bytes_max, records);
  return batch;
}

struct FeedStation {
  StationId station = 0;
  bool awaited = false;  // Its frames usually come by t + W, so complete_through waits for them.
  // Anything but no_frame: it sends, but its frames can't be passed on, for this reason (stamp_far_from_now,
  // stamp_off_grid, undecodable_frame or unknown_configuration). Name it so, if no other path has its frame.
  estimation::Reason trouble = estimation::Reason::no_frame;
  MERIDIAN_FIELDS(station, awaited, trouble)

  bool operator==(const FeedStation&) const = default;
};

// Every station that now streams to this concentrator. Sent when the link comes up and after changes, and
// replaces the last.
struct FeedStations {
  static constexpr std::uint8_t kind = 0x33;
  std::vector<FeedStation> stations;
  MERIDIAN_FIELDS(stations)
};

// From release 0.3: the stations' stamps less the concentrator's time, in the median. It comes while they are
// far apart, and once more with 0.
struct FeedLead {
  static constexpr std::uint8_t kind = 0x36;
  static constexpr Duration most = std::chrono::years{200};
  Duration lead{};
  MERIDIAN_FIELDS(lead)
};

// Estimator to concentrator, after changes: the plain devices that it should read in place of others, as too
// few of the concentrators before it on their lists deliver them. See frames::DeviceFailover. A device that
// it should read even if that takes only one client is listed twice. A draining concentrator is told
// the devices that have a successor, but none that delivers them yet.
struct FeedStandIn {
  static constexpr std::uint8_t kind = 0x34;
  std::vector<StationId> stations;  // In increasing order.
  MERIDIAN_FIELDS(stations)
};

}  // namespace meridian::wire
