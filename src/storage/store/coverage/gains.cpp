#include "store/coverage/gains.hpp"

#include <algorithm>

namespace meridian::store {
namespace {

using archive::Gain;

constexpr std::size_t gains_of_a_disk_max = 16;
constexpr std::size_t gains_max = 100'000;  // Over 1,000 disks in five shards each.

}  // namespace

bool Gains::add(const Gain& gain) {
  if (gain.window >= oldest_since(gain.disk, gain.count) || all.size() == gains_max) return false;
  std::erase_if(all, [&](const Gain& known) {
    return known.disk == gain.disk && known.count <= gain.count && known.window >= gain.window;
  });
  const auto place = [](const Gain& any) { return std::pair(any.disk, any.count); };
  all.insert(std::ranges::upper_bound(all, place(gain), {}, place), gain);
  const auto steps = std::ranges::equal_range(all, gain.disk, {}, &Gain::disk);
  if (steps.size() <= gains_of_a_disk_max) return true;
  // The two that are nearest become one, which covers both.
  auto nearest = steps.begin();
  for (auto step = nearest; step + 1 != steps.end(); ++step) {
    if (step[1].window - step[0].window < nearest[1].window - nearest[0].window) nearest = step;
  }
  nearest[1].window = nearest[0].window;
  all.erase(nearest);
  return true;
}

std::vector<Gain> Gains::of(std::uint64_t disk) const {
  const auto steps = std::ranges::equal_range(all, disk, {}, &Gain::disk);
  return {steps.begin(), steps.end()};
}

archive::Window Gains::oldest_since(std::uint64_t disk, std::uint64_t count) const {
  const auto steps = std::ranges::equal_range(all, disk, {}, &Gain::disk);
  const auto first = std::ranges::lower_bound(steps, count, {}, &Gain::count);
  return first != steps.end() ? first->window : archive::window_end;
}

std::vector<archive::Window> Gains::oldest_by_shard(std::uint64_t disk, std::uint64_t count,
                                                    std::size_t shards) const {
  std::vector<archive::Window> oldest(shards, oldest_since(disk, count));
  for (std::size_t shard = 0; shard < shards; ++shard)
    oldest[shard] = std::min(oldest[shard], oldest_since(part_of(disk, shard), count));
  return oldest;
}

}  // namespace meridian::store
