#include "estimation/memory/dispute_memory.hpp"

#include <algorithm>
#include <utility>

namespace meridian::estimation {
namespace {

// Until then, another replica's solver may not have heard of a dispute.
constexpr Duration spreading_time = 100ms;

// A dispute that has outlasted its first trials seldom ends soon. So where estimates come quickly, only one
// in eight tries it again. A fixed period could miss a slow witness for ever.
constexpr Duration quick_interval_max = 90ms;
constexpr Duration pace_memory = 1s;
bool is_drawn_for_retrials(Instant time) {
  return static_cast<std::uint64_t>(time.time_since_epoch().count()) * 0x9E37'79B9'7F4A'7C15ULL >> 61 == 0;
}

bool is_of_other_station(const Finding& finding, const std::vector<bool>& stations) {
  const auto index = static_cast<std::size_t>(finding.index);
  return finding.subject == Subject::station && index < stations.size() && !stations[index];
}

// It passes over findings on whole stations that aren't among `stations`.
std::vector<bool> named_channels(const grid::Model& model, const std::vector<bool>& stations,
                                 std::span<const Finding> findings) {
  std::vector<bool> found(model.channels.size());
  for (const Finding& finding : findings) {
    if (concerns_refused_copy(finding) || is_of_other_station(finding, stations)) continue;
    const auto [first, last] = channels_of(model, finding);
    std::fill(found.begin() + first, found.begin() + last, true);
  }
  return found;
}

}  // namespace

void DisputeMemory::turn_to(const grid::Model& model) {
  if (std::exchange(model_, model.hash) == model.hash && is_signed_.size() == model.channels.size()) return;
  is_signed_.clear();
  for (const grid::Channel& channel : model.channels)
    is_signed_.push_back(model.stations[channel.station].is_signed());
  stations_.clear();
  for (const grid::Station& station : model.stations) stations_.push_back(station.is_signed());
  for (auto& [name, entry] : entries_) {
    entry.channel.reset();
    if (const grid::StationIndex station = model.find_station(name.station); station >= 0)
      stations_[station] = true;
  }
}

void DisputeMemory::learn(const grid::Model& model, Instant time, std::span<const Finding> findings) {
  turn_to(model);
  // Corrections come in between, and say nothing of how quickly the timestamps do.
  if (time > latest_ || time < latest_ - pace_memory) interval_ = abs(time - std::exchange(latest_, time));
  const auto is_past = [&](const auto& entry) {
    return entry.second.until < time - disorder_max || entry.second.last_seen > time + disorder_max;
  };
  entries_.erase(std::remove_if(entries_.begin(), entries_.end(), is_past), entries_.end());
  for (const Finding& finding : findings) {
    if (!begins_dispute(finding.reason) && finding.reason != Reason::quarantined) continue;
    if (is_of_other_station(finding, stations_)) continue;  // Its row in the model is in no cache.
    for (auto [index, last] = channels_of(model, finding); index < last && is_signed_[index]; ++index) {
      const grid::Channel& channel = model.channels[index];
      const grid::Station& station = model.stations[channel.station];
      Entry& entry = entries_.try_emplace({station.id, channel.name}, Entry{time, time}).first->second;
      // What this memory has seen end stays ended, or replicas would keep reminding each other.
      if (finding.reason == Reason::quarantined) continue;
      entry.since = std::min(entry.since, time);
      if (time >= entry.last_seen) entry = {entry.since, time};
    }
  }
  if (entries_.empty() && !vouched_) return;
  const std::vector<bool> is_named = named_channels(model, stations_, findings);
  for (auto& [name, entry] : entries_) {
    if (time <= entry.last_seen || time < entry.since + spreading_time || time >= entry.until) continue;
    if (!entry.channel) entry.channel = find_channel(model, name);
    if (*entry.channel < 0 || !is_named[*entry.channel]) entry.until = time;
  }
  if (!vouched_) return;
  for (const grid::Station& station : model.stations) {
    const auto first = is_named.begin() + station.first_channel;
    if (station.is_signed() && std::count(first, first + station.channel_count, true) == 0)
      vouched_->insert(station.id);
  }
}

void DisputeMemory::recall(const grid::Model& model, Instant time, Remembered& remembered) const {
  const bool is_quick = interval_ <= quick_interval_max && abs(time - latest_) <= pace_memory;
  const bool retries = !is_quick || is_drawn_for_retrials(time);
  for (const auto& [name, entry] : entries_) {
    if (time < entry.since || time >= entry.until) continue;
    const grid::ChannelIndex channel = find_channel(model, name);
    if (channel < 0 || !model.stations[model.channels[channel].station].is_signed()) continue;
    remembered.disputed.push_back(channel);
    remembered.contradicted_at.push_back(entry.last_seen);
    if (retries || time <= entry.last_seen + spreading_time + quick_interval_max)
      remembered.on_trial.push_back(channel);
  }
  for (grid::StationIndex index = 0; vouched_ && index < std::ssize(model.stations); ++index) {
    if (model.stations[index].is_signed() && !vouched_->contains(model.stations[index].id))
      remembered.unvouched.push_back(index);
  }
}

std::vector<ChannelName> DisputeMemory::standing() const {
  std::vector<ChannelName> channels;
  for (const auto& [name, entry] : entries_) {
    if (entry.until == Instant::max()) channels.push_back(name);
  }
  return channels;
}

void DisputeMemory::restore(std::span<const ChannelName> channels) {
  model_.reset();
  for (const ChannelName& name : channels) entries_.try_emplace(name, Entry{Instant::min(), Instant::min()});
}

}  // namespace meridian::estimation
