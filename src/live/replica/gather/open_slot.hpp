#pragma once

#include <map>

#include "agreement/messages.hpp"
#include "replica/gather/frame_pairs.hpp"
#include "replica/gather/slot_readings.hpp"
#include "wire/frame_feed.hpp"

namespace meridian::estimator {

// Which of a slot's signed frames have been sent for checking.
class ProofsTried {
 public:
  // False for a repeat, and beyond a cap for each concentrator: so a flood from one can't keep out the
  // genuine copy from another.
  bool add(grid::StationIndex station, bool is_predecessor, std::uint64_t fingerprint, NodeId via) {
    const std::size_t place = 2 * station + (is_predecessor ? 1 : 0);
    if (place >= last_by_place_.size()) last_by_place_.resize(place + 1, -1);
    int from_same_path = 0;
    for (std::int32_t copy = last_by_place_[place]; copy >= 0; copy = copies_[copy].previous) {
      if (copies_[copy].fingerprint == fingerprint) return false;
      from_same_path += copies_[copy].via == via;
    }
    if (from_same_path >= wire::feed_copies_max) return false;
    copies_.push_back({fingerprint, via, std::exchange(last_by_place_[place], copies_.size())});
    return true;
  }

  void note_queued(grid::StationIndex station) {
    if (std::cmp_greater_equal(station, queued_.size())) queued_.resize(station + 1);
    if (queued_[station]++ > 0) return;
    ++pending_;
    begun_.push_back(station);
  }
  void note_checked(grid::StationIndex station) {
    if (--queued_[station] == 0 && --pending_ == 0) begun_.clear();
  }
  [[nodiscard]] int pending() const { return pending_; }  // In stations.
  // Forgeries of a frame that is already in hand hold nothing up.
  [[nodiscard]] bool may_add_a_station(const SlotReadings& readings) const {
    return std::any_of(begun_.rbegin(), begun_.rend(), [&](grid::StationIndex station) {
      return queued_[station] > 0 && !readings.has_frame(station);
    });
  }

 private:
  struct Copy {
    std::uint64_t fingerprint;
    NodeId via;
    std::int32_t previous;
  };
  std::vector<std::int32_t> last_by_place_;
  std::vector<Copy> copies_;
  std::vector<std::uint16_t> queued_;      // By station.
  std::vector<grid::StationIndex> begun_;  // Those that have had some queued since none had.
  int pending_ = 0;
};

// The latest decided version of a slot, as far as the next one needs to know.
struct DecidedVersion {
  std::uint32_t version = 0;
  Instant known_at;
  agreement::Seat author = 0;
  std::optional<int> revision;  // If it is ours: of the readings that it was built from.
  std::vector<bool> absent;     // The stations that it had no frame of.
  bool had_rivals = false;      // Some station's copies differed.
};

// How much of a slot has come, counting one copy of each frame, and going by who has attended lately.
enum class Attendance : std::uint8_t { partial, all_signed, all };

// A slot whose frames this replica gathers: from just before its time until corrections end.
struct OpenSlot {
  std::uint64_t number = 0;  // Tells it from an earlier opening of the same slot, before a clock step.
  grid::ModelPtr model;
  // It may change until the first solve, and then only when a version with another is decided.
  switching::SettingPtr setting;

  // Until the timetable says to work on the slot, its frames are only kept.
  // Blocks of (concentrator, its records). They are few and of one size: malloc is slow among thousands of
  // odd ones.
  std::vector<Bytes> unread;
  std::size_t unread_bytes = 0;
  std::vector<int> records_by_concentrator;  // By NodeId.

  // A twin that waits leaves them so until the proposal is nearly overdue, and only watches them come.
  struct Deferral {
    std::optional<Instant> came_at;  // The concentrators had finished.
    std::optional<Instant> read_at;
  };
  std::optional<Deferral> deferral;
  bool is_read_late = false;  // It may then have stations that are too late for first versions.

  std::optional<SlotReadings> readings;
  ProofsTried proofs;
  RecordKeeper keeper;
  FramePairs pairs;

  std::optional<Duration>
      overtime_ends;        // Steady, so that a replica that has stood still first reads what has piled up.
  Duration caught_up_at{};  // Steady too. It has then read what had come by the latest close.
  std::optional<bool> has_grace;        // For a concentrator that was unfinished at the latest close.
  std::optional<Instant> frames_in_at;  // No more frames were awaited.
  std::optional<Instant> closed_at;     // And they were read, and their signatures checked.

  // If it closed with stations absent: the concentrators whose frames of it may have been missed or shed,
  // until they are asked for it again.
  std::vector<NodeId> unheard;
  bool recalled = false;

  bool stands_in = false;  // We began to read it from third place in its line, or later.
  bool absences_noted = false;
  Attendance solved_ahead = Attendance::partial;

  // Our latest solve, running or finished.
  std::uint32_t solved_version = 0;
  int solved_revision = 0;
  std::optional<Instant> solved_at;

  DecidedVersion decided;
  std::map<std::pair<std::uint32_t, agreement::Seat>, agreement::Basis> bases;  // By version and maker.
  bool cutoff_seen = false;    // A prompt correction has been considered since its last frames were due.
  int revision_examined = -1;  // At this revision there was nothing to correct.

  void set(switching::SettingPtr next) {
    if (readings && next != setting) readings->set(next);
    setting = std::move(next);
  }

  // Returns the concentrator's total for this slot.
  int count_records(NodeId via, int count) {
    if (via >= records_by_concentrator.size()) records_by_concentrator.resize(via + 1);
    return records_by_concentrator[via] += count;
  }

  void keep_unread(NodeId via, ByteView records) {
    const std::size_t size = sizeof via + sizeof(std::uint32_t) + records.size();
    if (unread.empty() || unread.back().size() + size > unread.back().capacity())
      unread.emplace_back().reserve(std::max(size, 8 * model->stations.size()));
    Writer{unread.back()}(via, records);
    unread_bytes += size;
  }

  std::shared_ptr<const SlotInput> begin_solve(std::uint32_t version) {
    solved_version = version;
    solved_revision = readings->revision();
    solved_at.reset();
    return readings->snapshot();
  }
};

using OpenSlots = std::map<Slot, OpenSlot>;

}  // namespace meridian::estimator
