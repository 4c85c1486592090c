#pragma once

#include <map>

#include "station/ledger.hpp"

namespace meridian::station {

using wire::Sequence;

// Of a clock that never steps, and starts anew when its machine boots.
struct ClockReading {
  std::uint32_t boot = 0;
  Duration time{};
  MERIDIAN_FIELDS(boot, time)
};

// When a station got a frame. Concentrators judge the device's clock by that, however late the frame is sent.
struct Birth {
  ClockReading latest;
  std::uint32_t doubt_ms = 0;  // It may have been so much earlier.
  // `latest` as a time of day, kept only if the frame's stamp disagreed with that. See Sender::dispute.
  std::optional<Instant> disputed;
  bool archive_only = false;  // See wire::LinkTiming.
  MERIDIAN_FIELDS(latest, doubt_ms, disputed, archive_only)
};

struct SpooledFrame {
  Slot slot = 0;  // Its stamp's, or 0 if that gives none.
  wire::ConfigTag config = 0;
  Bytes frame;
  Bytes proof;
  std::optional<Birth> birth;
  MERIDIAN_FIELDS(slot, config, frame, proof)  // A spool on disk writes the birth apart.
};

// A thread of many stations finds each one's state gone from the cache, and misses are most of what a frame
// costs. So that state is loaded a few stations ahead, one pointer deeper in each step.
enum class Depth : std::uint8_t { object, parts, details };

// Calls `prefetch` for the stations after the one at `index`, of `count`.
void prefetch_ahead(std::size_t index, std::size_t count, const auto& prefetch) {
  if (index + 3 < count) prefetch(index + 3, Depth::object);
  if (index + 2 < count) prefetch(index + 2, Depth::parts);
  if (index + 1 < count) prefetch(index + 1, Depth::details);
}

// The frames that a station has not let go of, numbered from first() up to but not including end().
//
// Only frames that it still holds count against its limit. Otherwise the live frames that are saved after an
// outage would push out the backlog before them.
class Spool {
 public:
  virtual ~Spool() = default;

  [[nodiscard]] virtual Sequence first() const = 0;
  [[nodiscard]] virtual Sequence end() const = 0;
  virtual void append(Slot slot, wire::ConfigTag config, ByteView frame, ByteView proof,
                      const std::optional<Birth>& birth) = 0;
  // Null if it can't be read back. Valid until the next call on the spool.
  virtual const SpooledFrame* read(Sequence sequence) = 0;
  // After a null: whether a later read may yet succeed.
  [[nodiscard]] virtual bool is_out_of_reach(Sequence /*sequence*/) const { return false; }
  // Lets go of a frame that has older ones before it. At most once for each.
  virtual void release(Sequence sequence) = 0;
  // The first from `sequence` on that an earlier process didn't let go of so. It may give one that it did.
  [[nodiscard]] virtual Sequence next_kept(Sequence sequence) const { return sequence; }
  virtual void release_before(Sequence sequence) = 0;
  // Above first() when the spool is over its limit: the frames before this one must then go.
  [[nodiscard]] virtual Sequence first_that_fits() const = 0;
  [[nodiscard]] virtual bool is_over_half_full() const = 0;

  // Frames appended from now on may refer to it. It is kept for as long as any does.
  virtual void add_configuration(wire::ConfigTag tag, ByteView frame) = 0;
  [[nodiscard]] virtual ByteView configuration(wire::ConfigTag tag) const = 0;
};

class MemorySpool : public Spool {
 public:
  explicit MemorySpool(std::size_t frames_max) : frames_max_(frames_max) {}

  [[nodiscard]] Sequence first() const override { return first_; }
  [[nodiscard]] Sequence end() const override { return end_; }
  void append(Slot slot, wire::ConfigTag config, ByteView frame, ByteView proof,
              const std::optional<Birth>& birth) override;
  const SpooledFrame* read(Sequence sequence) override;
  void release(Sequence sequence) override;
  void release_before(Sequence sequence) override;
  [[nodiscard]] Sequence first_that_fits() const override;
  [[nodiscard]] bool is_over_half_full() const override { return frames_.size() > frames_max_ / 2; }
  void add_configuration(wire::ConfigTag tag, ByteView frame) override;
  [[nodiscard]] ByteView configuration(wire::ConfigTag tag) const override { return configurations_.at(tag); }
  void prefetch(Depth depth) const;  // For the next append.

 private:
  std::size_t frames_max_;
  Sequence first_ = 0, end_ = 0;
  Ledger<std::unique_ptr<SpooledFrame>> frames_;
  std::vector<std::unique_ptr<SpooledFrame>> spares_;  // So that a steady station allocates no buffers.
  std::map<wire::ConfigTag, Bytes> configurations_;
};

}  // namespace meridian::station
