#include "devices/change_evidence.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "devices/announcements.hpp"

namespace meridian::devices {
namespace {

// As logarithms of ratios. A voltage can move by less than the first between any two moments.
constexpr double rescaling_least = 0.05;
constexpr double miss_share_max = 1.0 / 3;

bool has_changed_twice(const c37118::Pmu& was, const c37118::Pmu& is) {
  return static_cast<std::uint16_t>(is.change_count - was.change_count) > 1;
}

// For each frame, whether one PMU's phasors jump in it.
std::vector<bool> jumps_of(const c37118::Pmu& pmu, std::size_t offset, std::span<const ByteView> frames) {
  StepDetector steps(c37118::Configuration{.pmus = {pmu}});
  std::vector<bool> jumps;
  for (const ByteView frame : frames)
    jumps.push_back(steps.take(frame.subspan(offset - c37118::header_bytes)) != Step::none);
  return jumps;
}

// `after` may be empty.
bool is_rescaled(const c37118::Configuration& old, const c37118::Configuration& next,
                 std::span<const ByteView> before, std::span<const ByteView> after) {
  const std::vector<std::size_t> offsets = block_offsets_of(old);
  if (before.empty() || old.time_base != next.time_base || offsets != block_offsets_of(next)) return false;
  for (std::size_t index = 0; index < offsets.size(); ++index) {
    const c37118::Pmu &was = old.pmus[index], &is = next.pmus[index];
    if (c37118::reads_like(was, is)) continue;
    if (was.format != is.format || was.phasors.size() != is.phasors.size()) return false;
    const c37118::BlockLayout layout(is);
    const auto shows_it = [&](std::size_t phasor) {
      const double rescaling =
          std::log(std::abs(c37118::phasor_factor(was, phasor) / c37118::phasor_factor(is, phasor)));
      // False for a phasor that is zero or has no value.
      const auto moves_by = [&](ByteView from, ByteView to, double expected) {
        const auto size_in = [&](ByteView frame) {
          return std::abs(c37118::RawBlock(layout, frame.subspan(offsets[index])).unscaled_phasor(phasor));
        };
        return std::abs(std::log(size_in(to) / size_in(from)) - expected) <
               miss_share_max * std::abs(rescaling);
      };
      const auto is_level = [&](std::span<const ByteView> run) {
        return std::ranges::all_of(run, [&](ByteView frame) { return moves_by(run.front(), frame, 0); });
      };
      return std::abs(rescaling) >= rescaling_least && is_level(before) && is_level(after) &&
             (after.empty() || moves_by(before.back(), after.front(), rescaling));
    };
    if (std::ranges::none_of(std::views::iota(std::size_t{0}, is.phasors.size()), shows_it)) return false;
  }
  return true;
}

}  // namespace

PmuIds pmus_changed_twice(const c37118::Configuration& old, const c37118::Configuration& next) {
  PmuIds ids;
  for (const c37118::Pmu& pmu : next.pmus) {
    const auto was = std::ranges::find(old.pmus, pmu.id, &c37118::Pmu::id);
    if (was != old.pmus.end() && has_changed_twice(*was, pmu)) ids.insert(pmu.id);
  }
  return ids;
}

PmuIds pmus_that_differ(const c37118::Configuration& old, const c37118::Configuration& next) {
  PmuIds ids;
  for (std::size_t index = 0; index < next.pmus.size(); ++index) {
    if (!c37118::reads_like(old.pmus[index], next.pmus[index])) ids.insert(next.pmus[index].id);
  }
  return ids;
}

PmuIds pmus_that_jump(const c37118::Configuration& configuration, const PmuIds& among,
                      std::span<const ByteView> frames) {
  const std::vector<std::size_t> offsets = block_offsets_of(configuration);
  PmuIds ids;
  for (std::size_t index = 0; index < offsets.size(); ++index) {
    const c37118::Pmu& pmu = configuration.pmus[index];
    if (among.contains(pmu.id) && std::ranges::count(jumps_of(pmu, offsets[index], frames), true) > 0)
      ids.insert(pmu.id);
  }
  return ids;
}

std::size_t frames_before_any_doubt(const c37118::Configuration& old, const c37118::Configuration& next,
                                    const PmuIds& among, std::span<const ByteView> frames) {
  const std::vector<std::size_t> offsets = block_offsets_of(old);
  std::size_t count = frames.size();
  for (std::size_t index = 0; index < offsets.size(); ++index) {
    const c37118::Pmu& was = old.pmus[index];
    const auto is = std::ranges::find(next.pmus, was.id, &c37118::Pmu::id);
    if (!among.contains(was.id) || is == next.pmus.end()) continue;
    if (static_cast<std::int16_t>(is->change_count - was.change_count) >= 0) return 0;
    const std::vector<bool> jumps = jumps_of(was, offsets[index], frames);
    count = std::min<std::size_t>(count, std::ranges::find(jumps, true) - jumps.begin());
  }
  return count;
}

bool is_rescaled_between(const c37118::Configuration& old, const c37118::Configuration& next,
                         std::span<const ByteView> before, std::span<const ByteView> after) {
  return !after.empty() && is_rescaled(old, next, before, after);
}

bool is_rescaled_after(const c37118::Configuration& old, const c37118::Configuration& next,
                       std::span<const ByteView> frames) {
  return is_rescaled(old, next, frames, {});
}

bool explains_jump(const c37118::Configuration& old, const c37118::Configuration& next, ByteView from,
                   ByteView to, double share_least) {
  if (block_offsets_of(old) != block_offsets_of(next)) return false;
  const c37118::DataFrame last = c37118::decode_data(old, from), misread = c37118::decode_data(old, to),
                          reread = c37118::decode_data(next, to);
  for (std::size_t index = 0; index < old.pmus.size(); ++index) {
    if (c37118::reads_like(old.pmus[index], next.pmus[index])) continue;
    const auto is_undone = [&](std::size_t phasor) {
      const Complex was = last.pmus[index].phasors[phasor];
      const double jump = std::abs(misread.pmus[index].phasors[phasor] - was);
      return jump > share_least * std::abs(was) &&
             std::abs(reread.pmus[index].phasors[phasor] - was) < miss_share_max * jump;
    };
    const std::size_t phasors = std::min(old.pmus[index].phasors.size(), next.pmus[index].phasors.size());
    if (std::ranges::none_of(std::views::iota(std::size_t{0}, phasors), is_undone)) return false;
  }
  return true;
}

std::size_t frames_before_an_undoing(const c37118::Configuration& old, const c37118::Configuration& next,
                                     std::span<const ByteView> frames) {
  const std::vector<std::size_t> offsets = block_offsets_of(next);
  if (offsets != block_offsets_of(old)) return 0;
  std::size_t count = 0;
  for (std::size_t index = 0; index < offsets.size(); ++index) {
    const c37118::Pmu& pmu = next.pmus[index];
    if (!c37118::reads_like(old.pmus[index], pmu)) continue;
    // Either sign alone is too little: the grid jumps too, and a PDC may raise all bits for one PMU.
    const bool is_recounted = has_changed_twice(old.pmus[index], pmu);
    const auto falls_at = [&](std::size_t at) {
      return announces(frames[at - 1], offsets[index]) && !announces(frames[at], offsets[index]);
    };
    if (!is_recounted &&
        std::ranges::none_of(frames, [&](ByteView frame) { return announces(frame, offsets[index]); }))
      continue;
    const std::vector<bool> jumps = jumps_of(pmu, offsets[index], frames);
    for (std::size_t at = 1; at < frames.size(); ++at) {
      if (is_recounted ? jumps[at] || falls_at(at) : jumps[at] && falls_at(at)) count = std::max(count, at);
    }
  }
  return count;
}

}  // namespace meridian::devices
