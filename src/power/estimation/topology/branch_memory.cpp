#include "estimation/topology/branch_memory.hpp"

#include <algorithm>
#include <set>

#include "estimation/state_estimator.hpp"

namespace meridian::estimation {
namespace {

using grid::BranchIndex;
using Name = BranchMemory::Name;

// No correction is this much older than the newest estimate, unless a clock has stepped.
constexpr Duration disorder_max = 15s;
// For this long after a memory has ended, solvers that haven't heard so may still repeat it.
constexpr Duration echo_max = 1s;

Name name_of_branch(const grid::Network& network, BranchIndex index) {
  const grid::Branch& branch = network.branches[index];
  return {network.buses[branch.from].number, network.buses[branch.to].number, branch.circuit,
          branch.in_service};
}

bool is_of_branch(const Name& name, const grid::Network& network, BranchIndex index) {
  if (index >= std::ssize(network.branches)) return false;
  const grid::Branch& branch = network.branches[index];
  return network.buses[branch.from].number == name.from && network.buses[branch.to].number == name.to &&
         branch.circuit == name.circuit;
}

}  // namespace

// What one estimate says. Its findings may come from outside, so one that is out of range is passed over.
class BranchMemory::Report {
 public:
  Report(const grid::Model& model, std::span<const Finding> findings) : model_(model) {
    std::vector<BranchIndex> with_bits;
    for (const Finding& finding : findings) {
      const auto within = [&](const auto& table) {
        return static_cast<std::size_t>(finding.index) < table.size();
      };
      const bool unheard = is_about_delivery(finding) || finding.reason == Reason::copies_differ;
      if (finding.subject == Subject::station && unheard) unheard_stations_.push_back(finding.index);
      if (finding.subject == Subject::channel && unheard) unheard_channels_.push_back(finding.index);
      if (finding.subject == Subject::breaker && within(model.breakers) &&
          finding.reason != Reason::channel_not_in_frame) {
        with_bits.push_back(model.breakers[finding.index].branch);
        if (finding.reason != Reason::no_frame) breakers.insert(finding.index);
      }
      if (finding.subject == Subject::branch && within(model.network.branches) &&
          finding.reason != Reason::model_mismatch)
        branches.insert(finding.index);
    }
    // The bit that accounts for a branch's state will also say when that is over.
    for (const BranchIndex branch : with_bits) branches.erase(branch);
    std::ranges::sort(unheard_stations_);
    std::ranges::sort(unheard_channels_);
  }

  [[nodiscard]] bool heard_station(grid::StationIndex station) const {
    return !std::ranges::binary_search(unheard_stations_, station);
  }
  [[nodiscard]] bool heard_channel(grid::ChannelIndex channel) const {
    return heard_station(model_.channels[channel].station) &&
           !std::ranges::binary_search(unheard_channels_, channel);
  }

  // Those that it takes otherwise than the model has them.
  std::set<grid::BreakerIndex> breakers;
  std::set<BranchIndex> branches;

 private:
  const grid::Model& model_;
  std::vector<std::int32_t> unheard_stations_, unheard_channels_;
};

// The breaker's or the branch's index; -1 if this model has none such.
std::int32_t BranchMemory::find(const grid::Model& model, const Name& name, Entry& entry) {
  const grid::Network& network = model.network;
  if (!is_of_branch(name, network, entry.branch)) {
    BranchIndex branch = 0;
    while (branch < std::ssize(network.branches) && !is_of_branch(name, network, branch)) ++branch;
    if (branch == std::ssize(network.branches)) return -1;
    entry.branch = branch;
  }
  if (network.branches[entry.branch].in_service != name.in_service) return -1;
  if (name.station == 0) return entry.branch;
  for (const grid::BreakerIndex breaker : model.breakers_of(model.find_station(name.station))) {
    if (model.breakers[breaker].branch == entry.branch && model.breakers[breaker].end == name.end)
      return breaker;
  }
  return -1;
}

void BranchMemory::list_meters(const grid::Model& model) {
  if (std::exchange(listed_, model.hash) == model.hash && !first_meter_.empty()) return;
  first_meter_.assign(model.network.branches.size(), -1);
  next_meter_.resize(model.channels.size());
  for (grid::ChannelIndex channel = 0; channel < std::ssize(model.channels); ++channel) {
    if (const BranchIndex branch = model.channels[channel].branch; branch >= 0)
      next_meter_[channel] = std::exchange(first_meter_[branch], channel);
  }
}

// What wasn't heard is only another solver's memory.
void BranchMemory::note(const Name& name, BranchIndex branch, Instant time, bool heard) {
  Entry& entry = entries_.try_emplace(name, Entry{time, time, Instant::max(), branch}).first->second;
  entry.since = std::min(entry.since, time);
  if (!heard && time - echo_max < entry.until) return;
  entry.last_seen = std::max(entry.last_seen, time);
  if (time >= entry.until) entry.until = Instant::max();
}

void BranchMemory::learn(const grid::Model& model, Instant time, std::span<const Finding> findings) {
  const auto may_tell = [](const Finding& finding) {
    return finding.subject == Subject::breaker || finding.subject == Subject::branch;
  };
  if (entries_.empty() && std::ranges::none_of(findings, may_tell)) return;
  list_meters(model);
  const Report report(model, findings);
  const auto heard_meter = [&](BranchIndex branch) {
    grid::ChannelIndex meter = first_meter_[branch];
    while (meter >= 0 && !report.heard_channel(meter)) meter = next_meter_[meter];
    return meter >= 0;
  };

  std::erase_if(entries_, [&](const auto& entry) { return entry.second.until < time - disorder_max; });
  for (auto& [name, entry] : entries_) {
    if (entry.last_seen > time + disorder_max) entry.since = entry.last_seen = Instant::min();
    if (time <= entry.last_seen || time >= entry.until) continue;
    const std::int32_t index = find(model, name, entry);
    const auto is_over = [&] {
      if (name.station != 0)
        return report.heard_station(model.breakers[index].station) && !report.breakers.contains(index);
      return first_meter_[index] < 0 || (heard_meter(index) && !report.branches.contains(index));
    };
    if (index < 0 || is_over()) entry.until = time;
  }
  for (const grid::BreakerIndex index : report.breakers) {
    const grid::Breaker& breaker = model.breakers[index];
    Name name = name_of_branch(model.network, breaker.branch);
    name.station = model.stations[breaker.station].id;
    name.end = breaker.end;
    note(name, breaker.branch, time, report.heard_station(breaker.station));
  }
  for (const BranchIndex branch : report.branches) {
    if (first_meter_[branch] >= 0)
      note(name_of_branch(model.network, branch), branch, time, heard_meter(branch));
  }
}

Remembered BranchMemory::recall(const grid::Model& model, Instant time) {
  Remembered remembered;
  for (auto& [name, entry] : entries_) {
    const bool still_to_come = time < entry.since && entry.since < time + disorder_max;
    if (still_to_come || time > entry.until) continue;
    if (const std::int32_t index = find(model, name, entry); index >= 0)
      (name.station != 0 ? remembered.breakers : remembered.branches).push_back(index);
  }
  std::ranges::sort(remembered.breakers);
  std::ranges::sort(remembered.branches);
  return remembered;
}

std::vector<Name> BranchMemory::standing() const {
  std::vector<Name> names;
  for (const auto& [name, entry] : entries_) {
    if (entry.until == Instant::max()) names.push_back(name);
  }
  return names;
}

void BranchMemory::restore(std::span<const Name> names) {
  for (const Name& name : names) entries_.try_emplace(name);
}

}  // namespace meridian::estimation
