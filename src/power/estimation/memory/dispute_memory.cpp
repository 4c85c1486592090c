#include "estimation/memory/dispute_memory.hpp"

#include <algorithm>

#include "estimation/state_estimator.hpp"

namespace meridian::estimation {
namespace {

// An unsigned station that lied and was then switched off must not cost an anchor for good.
constexpr Duration silence_max = 60s;

bool is_dispute(const Finding& finding) {
  return finding.verdict == Verdict::flagged &&
         (finding.reason == Reason::contradicts_neighbours || finding.reason == Reason::sole_witness);
}

std::vector<bool> channels_with(const grid::Model& model, std::span<const Finding> findings,
                                const auto& is_wanted) {
  std::vector<bool> found(model.channels.size());
  for (const Finding& finding : findings) {
    if (!is_wanted(finding) || concerns_refused_copy(finding)) continue;
    const auto [first, last] = channels_of(model, finding);
    std::fill(found.begin() + first, found.begin() + last, true);
  }
  return found;
}

}  // namespace

void DisputeMemory::learn(const grid::Model& model, Instant time, std::span<const Finding> findings) {
  std::erase_if(entries_, [&](const auto& entry) {
    return entry.second.until < time - disorder_max || entry.second.last_seen > time + disorder_max;
  });
  std::shared_ptr<const std::vector<bool>> unheard;
  for (const Finding& finding : findings) {
    if (!is_dispute(finding)) continue;
    for (auto [index, last] = channels_of(model, finding); index < last; ++index) {
      const grid::Channel& channel = model.channels[index];
      const grid::Station& station = model.stations[channel.station];
      if (!station.is_signed()) break;
      Entry& entry = entries_.try_emplace({station.id, channel.name}, Entry{time, time}).first->second;
      entry.since = std::min(entry.since, time);
      if (time < entry.last_seen) continue;
      if (!unheard)
        unheard = std::make_shared<std::vector<bool>>(channels_with(model, findings, is_about_delivery));
      entry = {entry.since, time, time + silence_max, model.hash, unheard};
    }
  }
  std::vector<bool> is_named;
  for (auto& [name, entry] : entries_) {
    if (time <= entry.last_seen || time >= entry.until) continue;
    if (is_named.empty()) is_named = channels_with(model, findings, [](const Finding&) { return true; });
    if (const grid::ChannelIndex channel = find_channel(model, name); channel < 0 || !is_named[channel])
      entry.until = time;
  }
}

std::vector<DisputedChannel> DisputeMemory::recall(const grid::Model& model, Instant time) const {
  std::vector<DisputedChannel> channels;
  for (const auto& [name, entry] : entries_) {
    if (time < entry.since || time >= entry.until) continue;
    if (const grid::ChannelIndex channel = find_channel(model, name); channel >= 0)
      channels.push_back({channel, entry.model == model.hash ? entry.unheard : nullptr});
  }
  return channels;
}

}  // namespace meridian::estimation
