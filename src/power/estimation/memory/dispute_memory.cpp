#include "estimation/memory/dispute_memory.hpp"

#include <algorithm>

#include "estimation/state_estimator.hpp"

namespace meridian::estimation {
namespace {

bool is_dispute(const Finding& finding) {
  return finding.verdict == Verdict::flagged &&
         (finding.reason == Reason::contradicts_neighbours || finding.reason == Reason::sole_witness);
}

// See flag_open_disputes().
bool recalls_dispute(const Finding& finding) {
  return finding.verdict == Verdict::flagged && finding.reason == Reason::quarantined;
}

std::vector<bool> named_channels(const grid::Model& model, std::span<const Finding> findings) {
  std::vector<bool> found(model.channels.size());
  for (const Finding& finding : findings) {
    if (concerns_refused_copy(finding)) continue;
    const auto [first, last] = channels_of(model, finding);
    std::fill(found.begin() + first, found.begin() + last, true);
  }
  return found;
}

std::vector<ChannelName> unheard_in(const grid::Model& model, std::span<const Finding> findings) {
  std::vector<ChannelName> names;
  for (const Finding& finding : findings) {
    if (!is_about_delivery(finding) || concerns_refused_copy(finding)) continue;
    const auto [first, last] = channels_of(model, finding);
    if (first == last) continue;
    if (finding.subject == Subject::station) {
      names.emplace_back(model.stations[finding.index].id, std::string());
    } else {
      names.emplace_back(model.stations[model.channels[first].station].id, model.channels[first].name);
    }
  }
  if (!std::ranges::is_sorted(names)) std::ranges::sort(names);
  return names;
}

}  // namespace

void DisputeMemory::learn(const grid::Model& model, Instant time, std::span<const Finding> findings) {
  std::erase_if(entries_, [&](const auto& entry) {
    return entry.second.until < time - disorder_max || entry.second.last_seen > time + disorder_max;
  });
  std::shared_ptr<const std::vector<ChannelName>> unheard;
  for (const Finding& finding : findings) {
    if (!is_dispute(finding) && !recalls_dispute(finding)) continue;
    for (auto [index, last] = channels_of(model, finding); index < last; ++index) {
      const grid::Channel& channel = model.channels[index];
      const grid::Station& station = model.stations[channel.station];
      if (!station.is_signed()) break;
      if (recalls_dispute(finding)) {
        // What this memory has seen end stays ended, or replicas would keep reminding each other.
        entries_.try_emplace({station.id, channel.name}, Entry{time, time});
        continue;
      }
      Entry& entry = entries_.try_emplace({station.id, channel.name}, Entry{time, time}).first->second;
      entry.since = std::min(entry.since, time);
      if (time < entry.last_seen) continue;
      if (!unheard) unheard = std::make_shared<std::vector<ChannelName>>(unheard_in(model, findings));
      entry = {entry.since, time, Instant::max(), unheard};
    }
  }
  std::vector<bool> is_named;
  for (auto& [name, entry] : entries_) {
    if (time <= entry.last_seen || time >= entry.until) continue;
    if (is_named.empty()) is_named = named_channels(model, findings);
    if (const grid::ChannelIndex channel = find_channel(model, name); channel < 0 || !is_named[channel])
      entry.until = time;
  }
}

std::vector<DisputedChannel> DisputeMemory::recall(const grid::Model& model, Instant time) const {
  std::vector<DisputedChannel> channels;
  for (const auto& [name, entry] : entries_) {
    if (time < entry.since || time >= entry.until) continue;
    if (const grid::ChannelIndex channel = find_channel(model, name); channel >= 0)
      channels.push_back({channel, entry.unheard});
  }
  return channels;
}

std::vector<DisputeMemory::Dispute> DisputeMemory::standing() const {
  std::vector<Dispute> disputes;
  std::map<const std::vector<ChannelName>*, std::size_t> places;
  for (const auto& [name, entry] : entries_) {
    if (entry.until != Instant::max()) continue;
    const auto [place, is_new] = places.try_emplace(entry.unheard.get(), disputes.size());
    if (is_new) disputes.push_back({{}, entry.unheard ? *entry.unheard : std::vector<ChannelName>()});
    disputes[place->second].channels.push_back(name);
  }
  return disputes;
}

void DisputeMemory::restore(std::span<const Dispute> disputes) {
  for (const Dispute& dispute : disputes) {
    const auto unheard = std::make_shared<const std::vector<ChannelName>>(dispute.unheard);
    for (const ChannelName& name : dispute.channels)
      entries_.try_emplace(name, Entry{Instant::min(), Instant::min(), Instant::max(), unheard});
  }
}

}  // namespace meridian::estimation
