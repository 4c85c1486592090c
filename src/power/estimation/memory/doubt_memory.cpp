#include "estimation/memory/doubt_memory.hpp"

#include <algorithm>

#include "estimation/memory/named_channels.hpp"

namespace meridian::estimation {
namespace {

constexpr Duration beginning = 1s;  // A trip is named within this time of the doubts that it causes.

bool is_beside_an_open_branch(const grid::Network& network, const grid::Branch& branch,
                              std::span<const Finding> findings) {
  return std::ranges::any_of(findings, [&](const Finding& finding) {
    if (finding.subject != Subject::branch || finding.reason != Reason::branch_open ||
        static_cast<std::size_t>(finding.index) >= network.branches.size())
      return false;
    const grid::Branch& open = network.branches[finding.index];
    return open.from == branch.from || open.from == branch.to || open.to == branch.from ||
           open.to == branch.to;
  });
}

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
    if (time >= entry.until) entry = {entry.since, entry.last_seen, finding.index, Instant::max(), time};
    if (entry.is_alone && abs(time - entry.began) < beginning)
      entry.is_alone = !is_beside_an_open_branch(network, network.branches[finding.index], findings);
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

void DoubtMemory::recall(const grid::Model& model, Instant time, Remembered& remembered) {
  for (auto& [name, entry] : entries_) {
    if (time < entry.since || time >= entry.until || !find(model.network, name, entry)) continue;
    remembered.doubted.push_back(entry.branch);
    if (entry.is_alone) remembered.doubted_alone.push_back(entry.branch);
  }
  std::ranges::sort(remembered.doubted);
  std::ranges::sort(remembered.doubted_alone);
}

}  // namespace meridian::estimation
