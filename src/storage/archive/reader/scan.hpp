#pragma once

// The common ground of all queries for frames: fetch, check, and hand the work to several threads.

#include <string>

#include "archive/reader/frame_checker.hpp"
#include "archive/reader/reader.hpp"
#include "archive/window_set.hpp"

namespace meridian::archive {

struct Query {
  SlotRange range;
  std::vector<StationId> stations;    // None means all.
  std::vector<std::string> channels;  // Names, in any letter case. None means all.
  Proofs proofs = Proofs::all;
  frames::Units units = frames::Units::per_unit;
  // The times that `range` was rounded up from. With them a scan starts and ends exactly for a device faster
  // than the site too; without, its frames go with the slot before them.
  std::optional<std::pair<Instant, Instant>> exactly;
  Role checks_as =
      Role::estimator;  // Whose secret checks a MAC. No concentrator can forge a store's tag either.
  bool asks_for_verdicts = false;    // Stores check the MACs whose secret this machine lacks.
  bool remarks_provisional = false;  // For a stream, which has nowhere else to tell of those frames.

  [[nodiscard]] bool wants(const std::string& name) const;
  [[nodiscard]] bool wants(const grid::Channel& channel) const { return wants(channel.name); }
  [[nodiscard]] bool wants(Instant time) const {
    return !exactly || (exactly->first <= time && time < exactly->second);
  }
  [[nodiscard]] std::string_view unit_of(const grid::Channel& channel) const {
    return units == frames::Units::per_unit ? "pu" : channel.kind == grid::ChannelKind::voltage ? "V" : "A";
  }
};

// Throws Error if the range is backwards, or names a station or channel that neither of its ends has.
void validate(const site::Site& site, const Query& query);

struct Tally {
  std::uint64_t unverified = 0;
  std::uint64_t readings = 0;   // Frames.
  std::uint64_t conflicts = 0;  // Times of one station.
  std::uint64_t bad_signatures = 0;
  std::uint64_t undecodable = 0;
  // The time of the first reading that its device's next configuration has yet to confirm, if there is one.
  Instant provisional_from = Instant::max();
};

struct QueryResult {
  Completeness completeness;
  Tally tally;
  // Read from summaries that a backup gave. The caller must doubt any frame that was due there and is
  // missing.
  WindowSet restored{};
};

// One station's frames for one time, in a slot or between two: nearly always one.
struct StationSlot {
  const Block& block;
  const grid::Model& model;
  std::span<const grid::Channel> channels;  // Of the station; empty if the model doesn't have it.
  std::span<const CheckedFrame> frames;

  [[nodiscard]] StationId station() const { return static_cast<StationId>(block.key().stream); }
  [[nodiscard]] Slot slot() const { return frames.front().item.slot; }
  [[nodiscard]] Instant time() const { return frames.front().time; }
};

// Takes in one part of a scan and is then closed, on any thread. `finish` follows on the caller's thread,
// part by part in order.
class Part {
 public:
  virtual ~Part() = default;
  virtual void add(const StationSlot& frames) = 0;
  virtual void close() {}
  virtual void finish() = 0;
};

enum class ScanOrder : std::uint8_t {
  by_time,   // Then by station.
  by_block,  // Each part is one block: by window, then station, then time.
};

// A scan by time holds a window of the chosen stations, and one by block only a few megabytes.
using MakePart = std::function<std::unique_ptr<Part>()>;
QueryResult scan(ArchiveReader& reader, const Query& query, ScanOrder order, const MakePart& make_part);
QueryResult scan_validated(ArchiveReader& reader, const Query& query, ScanOrder order,
                           const MakePart& make_part);

}  // namespace meridian::archive
