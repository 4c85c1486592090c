#include "estimation/memory/doubt_memory.hpp"

#include <algorithm>

#include "estimation/memory/named_channels.hpp"

namespace meridian::estimation {
namespace {

// A solver can't judge a zero injection while a reading beside it is out.
std::vector<bool> buses_beside_unused_channels(const grid::Model& model, std::span<const Finding> findings) {
  std::vector<bool> marked(model.network.buses.size());
  for (const Finding& finding : findings) {
    if (finding.verdict == Verdict::flagged) continue;
    const auto [first, last] = channels_of(model, finding);
    for (const grid::Channel& channel : std::span(model.channels).subspan(first, last - first)) {
      if (channel.branch < 0) continue;
      const grid::Branch& branch = model.network.branches[channel.branch];
      marked[branch.from] = marked[branch.to] = true;
    }
  }
  return marked;
}

}  // namespace

DoubtMemory::Name DoubtMemory::name_of(const grid::Network& network, grid::BranchIndex branch) {
  const grid::Branch& one = network.branches[branch];
  const auto [lower, higher] = std::minmax(network.buses[one.from].number, network.buses[one.to].number);
  return {lower, higher, one.circuit};
}

// False if this model has none such.
bool DoubtMemory::find(const grid::Network& network, const Name& name, Entry& entry) {
  if (entry.branch < std::ssize(network.branches) && name_of(network, entry.branch) == name) return true;
  for (entry.branch = 0; entry.branch < std::ssize(network.branches); ++entry.branch) {
    if (name_of(network, entry.branch) == name) return true;
  }
  return false;
}

void DoubtMemory::learn(const grid::Model& model, Instant time, std::span<const Finding> findings) {
  const grid::Network& network = model.network;
  std::erase_if(entries_, [&](const auto& entry) {
    return entry.second.until < time - disorder_max || entry.second.last_seen > time + disorder_max;
  });
  for (const Finding& finding : findings) {
    if (finding.subject != Subject::branch || finding.reason != Reason::branch_in_doubt ||
        static_cast<std::size_t>(finding.index) >= network.branches.size())
      continue;
    Entry& entry =
        entries_.try_emplace(name_of(network, finding.index), Entry{time, time, finding.index}).first->second;
    entry.since = std::min(entry.since, time);
    entry.last_seen = std::max(entry.last_seen, time);
    if (time >= entry.until) entry.until = Instant::max();
  }
  std::vector<bool> is_unjudged;
  for (auto& [name, entry] : entries_) {
    if (time <= entry.last_seen || time >= entry.until) continue;
    if (find(network, name, entry)) {
      if (is_unjudged.empty()) is_unjudged = buses_beside_unused_channels(model, findings);
      const grid::Branch& branch = network.branches[entry.branch];
      if (is_unjudged[branch.from] || is_unjudged[branch.to]) continue;
    }
    entry.until = time;
  }
}

std::vector<grid::BranchIndex> DoubtMemory::recall(const grid::Model& model, Instant time) {
  std::vector<grid::BranchIndex> branches;
  for (auto& [name, entry] : entries_) {
    if (entry.since <= time && time < entry.until && find(model.network, name, entry))
      branches.push_back(entry.branch);
  }
  std::ranges::sort(branches);
  return branches;
}

}  // namespace meridian::estimation
