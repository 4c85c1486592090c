#include "store/retention/retention_clock.hpp"

#include "archive/record_file.hpp"

namespace meridian::store {
namespace {

const char* const clock_file = "clock";
constexpr std::uint8_t first_format = 1;
constexpr std::uint8_t clock_format = 2;

struct FirstState {
  Duration running{};
  std::vector<RetentionClock::Offset> offsets;
  MERIDIAN_FIELDS(running, offsets)
};

// A longer gap between ticks is a step or a stall. Counting too little only keeps frames longer.
constexpr Duration tick_gap_max = 250ms;
constexpr Duration between_offsets = 500ms;
constexpr std::size_t offsets_max = 256;

// Whole seconds, so that jitter makes no new entries, and early by more than one step adds to the running
// time.
Duration offset_of(Instant stamp, Duration running) {
  return std::chrono::floor<std::chrono::seconds>(stamp.time_since_epoch() - running - tick_gap_max);
}

bool is_known(const RetentionClock::Offset& offset) { return offset.stamp_less_running > Duration{0}; }

}  // namespace

std::optional<RetentionClock::State> RetentionClock::load(Disk& disk) {
  auto [state, is_damaged, read_failure] = archive::read_record_file<State>(disk, clock_file, clock_format);
  if (is_damaged) return std::nullopt;  // It then starts from the newest window, as without the file.
  archive::Stored<FirstState> earlier;
  if (!state) earlier = archive::read_record_file<FirstState>(disk, clock_file, first_format);
  if (auto& first = earlier.content) state = State{first->running, std::move(first->offsets)};
  return state && !state->offsets.empty() ? std::move(state) : std::nullopt;
}

void RetentionClock::save(Disk& disk, const State& state) {
  archive::write_record_file(disk, clock_file, clock_format, state);
}

void RetentionClock::start_from(Instant time) {
  Offset& first = state_.offsets.front();
  if (!is_known(first)) first.stamp_less_running = offset_of(time, state_.running);
}

void RetentionClock::on_tick(Instant now) {
  // Gaps count with their sign, so that a clock that flaps gains nothing.
  state_.running += std::clamp(now - last_tick_.value_or(now), -tick_gap_max, tick_gap_max);
  last_tick_ = now;
  if (const auto elsewhere = std::exchange(oldest_elsewhere_, std::nullopt)) on_live_frame(*elsewhere);
  if (const auto oldest = std::exchange(oldest_live_, std::nullopt))
    note(offset_of(rate_.time_of(*oldest), state_.running), state_.slowest);
  if (state_.running - noted_at_ < between_offsets) return;
  noted_at_ = state_.running;
  if (const auto stamp = take_typical_stamp()) {
    state_.offsets.back().until = state_.running;
    note(offset_of(rate_.time_of(*stamp), state_.running), state_.offsets);
  }
}

// The median station's newest, which neither backfill nor a few wrong clocks move. Estimates have the
// cluster's time, and count only where there is nothing else.
std::optional<Slot> RetentionClock::take_typical_stamp() {
  const Slot estimate = std::exchange(newest_estimate_, 0);
  std::vector<Slot> newest;
  newest.reserve(heard_.size());
  for (const archive::Stream station : heard_)
    newest.push_back(std::exchange(newest_by_station_[station], 0));
  heard_.clear();
  if (newest.empty()) return estimate > 0 ? std::optional(estimate) : std::nullopt;
  const auto median = newest.begin() + (std::ssize(newest) - 1) / 2;
  std::ranges::nth_element(newest, median);
  return *median;
}

void RetentionClock::note(Duration offset, std::vector<Offset>& offsets) {
  has_fallen_ |= !offsets.empty() && offset + 1s < offsets.back().stamp_less_running;
  // One that is both older and higher can never be the least.
  while (!offsets.empty() && offsets.back().stamp_less_running >= offset) offsets.pop_back();
  offsets.push_back({offset, state_.running});
  if (offsets.size() <= offsets_max) return;
  const auto rise_after = [&](std::size_t at) {
    return offsets[at + 1].stamp_less_running - offsets[at].stamp_less_running;
  };
  std::size_t closest = 0;
  for (std::size_t at = 1; at + 1 < offsets.size(); ++at) {
    if (rise_after(at) < rise_after(closest)) closest = at;
  }
  Offset& later = offsets[closest + 1];
  later.stamp_less_running = std::min(later.stamp_less_running, offsets[closest].stamp_less_running);
  offsets.erase(offsets.begin() + static_cast<std::ptrdiff_t>(closest));
}

std::optional<Instant> RetentionClock::earliest(Duration span, std::span<const Offset> offsets) const {
  if (offsets.empty()) return std::nullopt;
  Offset least = offsets.back();
  for (const Offset& offset : offsets) {
    if (offset.until >= state_.running - span && offset.stamp_less_running < least.stamp_less_running)
      least = offset;
  }
  return is_known(least) ? std::optional(Instant{state_.running + least.stamp_less_running}) : std::nullopt;
}

std::optional<Instant> RetentionClock::trusted(Duration span) const { return earliest(span, state_.offsets); }

std::optional<Instant> RetentionClock::trusted_since_known(Duration span) const {
  return earliest(span, std::span(state_.offsets).subspan(is_known(state_.offsets.front()) ? 0 : 1));
}

std::optional<Instant> RetentionClock::slowest(Duration span) const {
  // They rise, so the first that is in force is the least.
  for (const Offset& offset : state_.slowest) {
    if (offset.until >= state_.running - span) return Instant{state_.running + offset.stamp_less_running};
  }
  return std::nullopt;
}

}  // namespace meridian::store
