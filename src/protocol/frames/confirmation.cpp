#include "frames/confirmation.hpp"

#include <algorithm>

#include "frames/partial.hpp"

namespace meridian::frames {
namespace {

constexpr Duration sighting_saved_within = 15s;

bool agrees(const Seen& seen, const StationConfiguration& configuration) {
  return seen.configuration->hash == configuration.hash ||
         c37118::mean_the_same(seen.configuration->parsed, configuration.parsed) ||
         are_gathered_consistently(*seen.configuration, configuration);
}

// Frames of one size had this PMU's block in two places, so some may hold another's readings.
bool has_moved(const Sighting& from, const Sighting& until) {
  return from.stream_frame_bytes == until.stream_frame_bytes && from.offset != until.offset;
}

// One change can't have been undone, and some devices count each new position of their receiver.
bool may_hide_a_change(const Sighting& from, const Sighting& until) {
  const auto rise = [&](std::uint16_t Sighting::* count) {
    return static_cast<std::uint16_t>(until.*count - from.*count);
  };
  // Others' changes can shift a block for a while in frames of the size that one of the sightings gives.
  // The first may have counted one that was still to come.
  const int ahead = rise(&Sighting::counts_ahead), behind = rise(&Sighting::counts_behind);
  const bool may_have_shifted = from.stream_frame_bytes == until.stream_frame_bytes
                                    ? ahead > 1 && behind > 1
                                    : ahead > 0 && (ahead + behind > 2 || from.announces);
  // A PDC may count one edit for all its PMUs alike.
  return rise(&Sighting::change_count) > 1 ||
         (may_have_shifted && from.count_pattern != until.count_pattern) ||
         from.ids_ahead != until.ids_ahead || until.follows_two_signs;
}

// A device may give a new configuration first, and go over to it only as bit 10 falls. No announcement is
// that early, so a bit that stays up for good does no lasting harm. `seen` ends with the sighting in
// question.
bool is_in_force(std::span<const Seen> seen, const StationConfiguration& configuration) {
  const Instant last = seen.back().sighting.time;
  for (std::size_t index = seen.size() - 1; agrees(seen[index], configuration); --index) {
    const Sighting& until = seen[index].sighting;
    if (!until.announces || last - until.time >= sightings_apart_max) return true;
    if (index == 0) break;
    const Sighting& from = seen[index - 1].sighting;
    if (has_moved(from, until) || may_hide_a_change(from, until) ||
        until.time - from.time > sightings_apart_max)
      break;
  }
  return false;
}

// Until the device goes over to a new layout, other bytes lie where this PMU's bit 10 should. The layout
// may be new though it looks like the last, if there can have been another between them.
bool may_just_have_moved(std::span<const Seen> seen) {
  const Instant since = seen.back().sighting.time - announcement_time;
  for (std::size_t index = seen.size() - 1; index > 0 && seen[index].sighting.time > since; --index) {
    const Sighting &from = seen[index - 1].sighting, &until = seen[index].sighting;
    if ((has_moved(from, until) || from.ids_ahead != until.ids_ahead ||
         (until.is_uneven && may_hide_a_change(from, until))) &&
        until.time - from.time <= sightings_apart_max)
      return true;
  }
  return false;
}

// `seen` is in order of time.
ConfigurationVerdict judge_at(Instant time, std::span<const Seen> seen,
                              const StationConfiguration& configuration, Instant now) {
  using enum Confirmation;
  const auto next =
      std::ranges::upper_bound(seen, time, {}, [](const Seen& one) { return one.sighting.time; });
  const std::span earlier(seen.begin(), next);
  const bool has_before = !earlier.empty() && time - earlier.back().sighting.time < sightings_apart_max;
  const bool has_after = next != seen.end() && next->sighting.time - time <= sightings_apart_max;
  if ((has_before && !agrees(earlier.back(), configuration)) || (has_after && !agrees(*next, configuration)))
    return {contradicted};
  if (!has_before) return {unconfirmed, has_after && next->sighting.announces};
  const Sighting& from = earlier.back().sighting;
  if (has_after && has_moved(from, next->sighting)) return {contradicted};
  // A reader that missed a configuration may have cut the frames that it held by a later one.
  const auto is_cut_as = [&](const Sighting& one) {
    return cut_of(one.offset, one.stream_frame_bytes) == configuration.cut;
  };
  if (!is_cut_as(from) && !(has_after && is_cut_as(next->sighting)))
    return {has_after ? contradicted : unconfirmed, !has_after};
  if (!is_in_force(earlier, configuration) || may_just_have_moved(earlier)) return {unconfirmed, true};
  if (!has_after)
    return {now - from.time > sightings_apart_max + sighting_saved_within ? unconfirmed : provisional};
  const Sighting& until = next->sighting;
  if (may_hide_a_change(from, until)) return {unconfirmed, true};
  return {until.time - from.time > sightings_apart_max ? unconfirmed : confirmed};
}

}  // namespace

Brackets::Brackets(const StationConfiguration& configuration, std::vector<Seen> seen, Instant now) {
  std::erase_if(seen, [&](const Seen& one) {
    return one.configuration->sighted_stream != configuration.sighted_stream;
  });
  // Of several at one time, those that claim least stand next to the frames that they speak of.
  std::ranges::sort(seen, {}, [](const Seen& one) {
    return std::tuple(one.sighting.time, one.sighting.change_count, !one.sighting.follows_two_signs,
                      one.sighting.announces, one.configuration->tag);
  });
  // The verdict can change only where a sighting lies, comes within reach or passes out of it.
  for (const Seen& one : seen) {
    sightings_.push_back(one.sighting);
    for (const int reach : {-1, 0, 1}) verdicts_[one.sighting.time + reach * sightings_apart_max] = {};
  }
  for (auto& [time, verdict] : verdicts_) verdict = judge_at(time, seen, configuration, now);
}

// A sighting has the stamp of the frame after it, which may be off that frame's due time.
ConfigurationVerdict Brackets::verdict_at(Instant time) const {
  const auto next = verdicts_.upper_bound(time + off_grid_max);
  return next == verdicts_.begin() ? ConfigurationVerdict{} : std::prev(next)->second;
}

bool Brackets::settles(Instant from, Instant until) const {
  const auto next = std::ranges::upper_bound(sightings_, from, {}, &Sighting::time);
  if (next == sightings_.begin()) return false;
  const Sighting& opening = *std::prev(next);
  return !opening.announces && sightings_.front().time <= opening.time - announcement_time &&
         sightings_.back().time > until + off_grid_max;
}

}  // namespace meridian::frames
