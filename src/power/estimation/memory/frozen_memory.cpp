#include "estimation/memory/frozen_memory.hpp"

#include <algorithm>

namespace meridian::estimation {

void FrozenMemory::learn(const grid::Model& model, Instant time, std::span<const Finding> findings) {
  if (entries_.empty() && std::ranges::count(findings, Reason::frozen_value, &Finding::reason) == 0) return;
  std::erase_if(entries_, [&](const auto& entry) {
    return entry.second.until < time - disorder_max || entry.second.last_seen > time + disorder_max;
  });
  // A channel has one finding at most, so any other may hide that it is still frozen.
  std::vector<bool> is_named(model.channels.size());
  for (const Finding& finding : findings) {
    const auto [first, last] = channels_of(model, finding);
    for (grid::ChannelIndex index = first; index < last; ++index) {
      is_named[index] = true;
      if (finding.reason != Reason::frozen_value) continue;
      const grid::Channel& channel = model.channels[index];
      Entry& entry =
          entries_.try_emplace({model.stations[channel.station].id, channel.name}, Entry{time, time})
              .first->second;
      entry.since = std::min(entry.since, time);
      entry.last_seen = std::max(entry.last_seen, time);
      if (time >= entry.until) entry.until = Instant::max();
      entry.is_excluded |= finding.verdict == Verdict::excluded;
    }
  }
  for (auto& [name, entry] : entries_) {
    if (time <= entry.last_seen || time >= entry.until) continue;
    if (const grid::ChannelIndex channel = find_channel(model, name); channel < 0 || !is_named[channel])
      entry.until = time;
  }
}

std::vector<FrozenChannel> FrozenMemory::recall(const grid::Model& model, Instant time) const {
  std::vector<FrozenChannel> channels;
  for (const auto& [name, entry] : entries_) {
    if (time < entry.since || time >= entry.until) continue;
    if (const grid::ChannelIndex channel = find_channel(model, name); channel >= 0)
      channels.push_back({channel, entry.is_excluded, time <= entry.last_seen});
  }
  std::ranges::sort(channels);
  return channels;
}

}  // namespace meridian::estimation
