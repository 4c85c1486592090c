#pragma once

#include <map>

#include "node/node.hpp"
#include "wire/frame_record.hpp"

namespace meridian::store {

// A frame whose stamp is out of reach is filed under the time when it was made, a whole number of seconds
// away. Another concentrator, or the same one later, may choose otherwise for the same frame. This says where
// to look for such a copy, and only the block there shows whether there is one.
class MovedFrames {
 public:
  // It reads and writes its file on `worker`.
  MovedFrames(node::Host& host, node::Worker& worker, SlotRate rate)
      : disk_(host.disk()), worker_(worker), rate_(rate) {}
  void load();  // Only the first call counts. The rest are for when it is loaded.
  [[nodiscard]] bool is_loaded() const { return is_loaded_; }

  // For a frame that has been taken. It passes over one that wasn't moved.
  void note(const wire::FrameRecord& record);
  // A few slots, the likeliest first. They may be out of the archive's reach.
  [[nodiscard]] std::vector<Slot> other_places_of(const wire::FrameRecord& record) const;

 private:
  // The frames of one station that were moved by the same time.
  struct Run {
    StationId station = 0;
    std::int64_t shift_s = 0;
    Slot first = 0, last = 0;  // As filed.
    Slot saved_last = 0;
    bool is_from_file = false;  // It may then have gone on a little further.
    MERIDIAN_FIELDS(station, shift_s, first, last)
  };

  [[nodiscard]] std::optional<std::int64_t> shift_of(const wire::FrameRecord& record) const;
  void save();

  Disk& disk_;
  node::Worker& worker_;
  SlotRate rate_;
  std::map<StationId, std::vector<Run>> runs_;  // The latest last.
  bool was_asked_to_load_ = false;
  bool is_loaded_ = false;
  bool is_saving_ = false;
  bool is_outdated_ = false;
};

}  // namespace meridian::store
