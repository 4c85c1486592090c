#include "concentrator/timing/moved_frames.hpp"

namespace meridian::concentrator {
namespace {

constexpr std::size_t moved_runs_max = 256;  // A clock that is steadily wrong needs one.

}  // namespace

void MovedFrames::note(wire::Sequence sequence, Slot stamped, Slot filed, const TimeVerdict& verdict) {
  if (verdict_on(sequence, stamped)) return;
  const Slot shift = filed - stamped;
  // A run has no gaps, since the clock may have been right in one.
  for (Run& run : runs_) {
    if (sequence == run.last + 1 && stamped >= run.last_stamped && shift == run.shift &&
        verdict.timing.quality == run.verdict.timing.quality) {
      run.last = sequence;
      run.last_stamped = stamped;
      return;
    }
  }
  if (runs_.size() == moved_runs_max) runs_.erase(runs_.begin());
  runs_.push_back({sequence, sequence, stamped, stamped, shift, verdict});
}

std::optional<TimeVerdict> MovedFrames::verdict_on(wire::Sequence sequence, Slot stamped) const {
  for (const Run& run : runs_) {
    if (sequence >= run.first && sequence <= run.last && stamped >= run.first_stamped &&
        stamped <= run.last_stamped)
      return run.verdict;
  }
  return std::nullopt;
}

}  // namespace meridian::concentrator
