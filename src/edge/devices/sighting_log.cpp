#include "devices/sighting_log.hpp"

#include "c37118/data.hpp"
#include "devices/announcements.hpp"

namespace meridian::devices {
namespace {

constexpr Duration next_frame_patience = 1s;
constexpr Duration repeats_within = 900ms;  // Some devices send their configuration with every frame.
constexpr Duration clock_step_least = 10s;
constexpr Duration past_a_frame = 3 * frames::off_grid_max;  // However its stamp was rounded.

}  // namespace

void SightingLog::on_configuration(Duration now, const c37118::Configuration& configuration) {
  const std::vector<std::size_t> offsets = block_offsets_of(configuration);
  const auto bytes = static_cast<std::uint16_t>(c37118::data_frame_bytes(configuration));
  const std::vector<frames::Sighting> before = std::exchange(latest_.pmus, {});
  std::uint16_t counts_ahead = 0, counts_behind = 0, count_pattern = 0;
  for (const c37118::Pmu& pmu : configuration.pmus) {
    counts_behind += pmu.change_count;
    count_pattern = count_pattern * 251 + pmu.change_count - configuration.pmus[0].change_count;
  }
  bits_.resize(offsets.size());
  const bool is_uneven = std::ranges::any_of(configuration.pmus, [&](const c37118::Pmu& pmu) {
    return c37118::block_bytes(pmu) != c37118::block_bytes(configuration.pmus[0]);
  });
  std::uint16_t ids_ahead = 0;
  for (std::size_t index = 0; index < offsets.size(); ++index) {
    // One that is still untold has no frame after it, so this takes its place.
    const bool inherits_signs = awaits_a_frame_ && index < before.size() && before[index].follows_two_signs;
    const std::uint16_t count = configuration.pmus[index].change_count;
    counts_behind -= count;
    latest_.pmus.push_back(
        {.change_count = count,
         .follows_two_signs = std::exchange(bits_[index].falls, 0) > 1 || resizes_ > 1 || inherits_signs,
         .ids_ahead = ids_ahead,
         .offset = static_cast<std::uint16_t>(offsets[index]),
         .stream_frame_bytes = bytes,
         .is_uneven = is_uneven,
         .counts_ahead = counts_ahead,
         .counts_behind = counts_behind,
         .count_pattern = count_pattern});
    counts_ahead += count;
    ids_ahead += configuration.pmus[index].id + 1;
  }
  latest_.at = now;
  time_base_ = configuration.time_base;
  resizes_ = 0;
  awaits_a_frame_ = true;
}

void SightingLog::on_data(Duration now, const c37118::Header& header, ByteView frame) {
  const Reading reading{header.stamp, now};
  follow_signs(frame);
  if (last_frame_) {
    const Duration stride =
        std::chrono::seconds{std::int64_t{header.stamp.second} - last_frame_->stamp.second};
    if (std::min(std::chrono::abs(stride), std::chrono::abs(stride - (now - last_frame_->at))) >
        clock_step_least) {
      const std::optional<Reading> before = std::exchange(last_frame_, {});
      if (!before_a_step_ && !awaits_a_frame_ && now - latest_.at < frames::sightings_apart_max) {
        // Nothing was seen at this time. If the clock comes back, frames that are yet to be made will lie
        // before it, so it may open a bracket but must confirm none that it closes.
        for (frames::Sighting& pmu : latest_.pmus) pmu.follows_two_signs |= stride > 0s;
        tell(time_before(reading));
      }
      if (!before_a_step_) before_a_step_ = before;
    }
  }
  if (awaits_a_frame_) close_frames(time_before(reading), true);
  last_frame_ = reading;
  has_open_frames_ = true;
}

void SightingLog::on_tick(Duration now) {
  if (!is_at_rest() && now - latest_.at >= next_frame_patience) flush();
}

void SightingLog::flush() {
  if (!is_at_rest() && last_frame_ && latest_.at - last_frame_->at < frames::sightings_apart_max)
    close_frames(time_after(*last_frame_), false);
  has_open_frames_ &= !awaits_a_frame_;
}

void SightingLog::end_configuration() {
  flush();
  awaits_a_frame_ = false;
  latest_ = told_ = {};
}

void SightingLog::follow_signs(ByteView frame) {
  const std::size_t bytes_before = std::exchange(frame_bytes_, frame.size());
  if (bytes_before != 0 && bytes_before != frame.size()) resizes_ = std::min(resizes_ + 1, 2);
  for (std::size_t index = 0; index < latest_.pmus.size(); ++index) {
    const frames::Sighting& pmu = latest_.pmus[index];
    if (frame.size() != pmu.stream_frame_bytes || pmu.offset + c37118::checksum_bytes > frame.size()) return;
    Bit& bit = bits_[index];
    if (std::exchange(bit.is_up, announces(frame, pmu.offset)) && !bit.is_up)
      bit.falls = std::min(bit.falls + 1, 2);
  }
}

void SightingLog::close_frames(Instant time, bool may_skip_a_repeat) {
  awaits_a_frame_ = false;
  const bool is_any_up = std::ranges::any_of(bits_, &Bit::is_up);
  for (frames::Sighting& pmu : latest_.pmus)
    pmu.announces = is_any_up || frame_bytes_ != pmu.stream_frame_bytes;
  if (const std::optional<Reading> before = std::exchange(before_a_step_, {})) {
    tell(time_after(*before));
  } else if (may_skip_a_repeat && latest_.at - told_.at < repeats_within &&
             encode(latest_.pmus) == encode(told_.pmus)) {
    return;
  }
  tell(time);
  has_open_frames_ = false;
}

void SightingLog::tell(Instant time) {
  told_ = latest_;
  for (frames::Sighting& pmu : told_.pmus) pmu.time = time;
  if (on_sighting_ && !told_.pmus.empty()) on_sighting_(told_);
}

// The frame may be of an earlier time base.
Instant SightingLog::time_of(const Reading& reading) const {
  return c37118::time_of({reading.stamp.second, std::min(reading.stamp.fraction, time_base_ - 1)},
                         time_base_);
}

Instant SightingLog::time_after(const Reading& frame) const {
  return time_of(frame) + std::max(latest_.at - frame.at, past_a_frame);
}

Instant SightingLog::time_before(const Reading& frame) const {
  const Instant next = time_of(frame);
  if (frame.at - latest_.at < next_frame_patience) return next;
  // This process may have stood still between reading the two, so the frame before bounds it.
  const Instant earliest = last_frame_ ? time_of(*last_frame_) + past_a_frame : Instant{};
  return std::min(std::max(next - (frame.at - latest_.at), earliest), next);
}

}  // namespace meridian::devices
