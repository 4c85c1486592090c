#include "store/write/moved_frames.hpp"

#include <ranges>

#include "archive/record_file.hpp"
#include "base/log.hpp"
#include "c37118/frame.hpp"
#include "store/jobs.hpp"
#include "wire/frame_timing.hpp"

namespace meridian::store {
namespace {

constexpr const char* moves_file = "moves";
constexpr std::uint8_t moves_format = 1;
constexpr std::size_t runs_a_station_max = 256;  // A clock that is steadily wrong needs one.
constexpr std::size_t other_places_max = 4;      // Each may cost the reading of a block.
// A run that grows is saved again after half of this, so a crash leaves no more of it unknown.
constexpr Duration unsaved_run_max = 2min;

}  // namespace

void MovedFrames::load() {
  if (std::exchange(was_asked_to_load_, true)) return;
  run_job(
      worker_,
      [&disk = disk_] {
        return archive::read_record_file<std::vector<Run>>(disk, moves_file, moves_format)
            .content.value_or(std::vector<Run>{});
      },
      [this](Instant, Result<std::vector<Run>>& stored) {
        is_loaded_ = true;
        if (!stored.value) return log::warn("its list of moved frames can't be read: {}", stored.error);
        for (const Run& run : *stored.value)
          runs_[run.station].push_back({run.station, run.shift_s, run.first, run.last, run.last, true});
      });
}

std::optional<std::int64_t> MovedFrames::shift_of(const wire::FrameRecord& record) const {
  const std::optional<c37118::Header> header = c37118::read_header(record.frame);
  return header ? std::optional(record.slot / rate_.per_second - header->stamp.second) : std::nullopt;
}

void MovedFrames::note(const wire::FrameRecord& record) {
  const auto shift_s = wire::timing_in(record.delay_ms).is_moved ? shift_of(record) : std::nullopt;
  if (!shift_s) return;
  std::vector<Run>& runs = runs_[record.station];
  const auto known = std::ranges::find(runs, *shift_s, &Run::shift_s);
  if (known == runs.end()) {
    if (runs.size() >= runs_a_station_max) runs.erase(runs.begin());
    runs.push_back({record.station, *shift_s, record.slot, record.slot});
    return save();
  }
  std::rotate(known, known + 1, runs.end());
  Run& run = runs.back();
  const bool goes_back = record.slot < run.first;
  run.first = std::min(run.first, record.slot);
  run.last = std::max(run.last, record.slot);
  if (goes_back || run.last > run.saved_last + rate_.slots_in(unsaved_run_max / 2)) save();
}

std::vector<Slot> MovedFrames::other_places_of(const wire::FrameRecord& record) const {
  const bool is_moved = wire::timing_in(record.delay_ms).is_moved;
  const auto found = runs_.find(record.station);
  const auto shift_s = is_moved || found != runs_.end() ? shift_of(record) : std::nullopt;
  if (!shift_s) return {};
  const auto place_at = [&](std::int64_t other_s) {
    return record.slot + (other_s - *shift_s) * rate_.per_second;
  };
  std::vector<Slot> places;
  const auto add = [&](Slot slot) {
    if (slot != record.slot && places.size() < other_places_max && std::ranges::count(places, slot) == 0)
      places.push_back(slot);
  };
  if (is_moved) add(place_at(0));
  // A stamp at the very end of its second is in the next one's first slot.
  if (is_moved && record.slot % rate_.per_second == 0) add(place_at(1));
  if (found == runs_.end()) return places;
  for (const Slot slack : {Slot{0}, rate_.slots_in(unsaved_run_max)}) {
    for (const Run& run : found->second | std::views::reverse) {
      const Slot slot = place_at(run.shift_s);
      if (slot >= run.first && slot <= run.last + (run.is_from_file ? slack : 0)) add(slot);
    }
  }
  return places;
}

void MovedFrames::save() {
  is_outdated_ = is_saving_;
  if (std::exchange(is_saving_, true)) return;
  std::vector<Run> all;
  for (auto& [station, runs] : runs_) {
    for (Run& run : runs) run.saved_last = run.last;
    all.insert(all.end(), runs.begin(), runs.end());
  }
  run_job(
      worker_,
      [&disk = disk_, all = std::move(all)] {
        archive::write_record_file(disk, moves_file, moves_format, all);
        return true;
      },
      [this](Instant, const Result<bool>& written) {
        if (!written.value) log::warn("its list of moved frames can't be saved: {}", written.error);
        is_saving_ = false;
        if (is_outdated_) save();
      });
}

}  // namespace meridian::store
