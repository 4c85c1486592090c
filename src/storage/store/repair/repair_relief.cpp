// The part of Repair that moves copies from stores that lack room to those that have it, so that a missing
// copy finds a place though all that could take it were full.

#include "store/repair/repair.hpp"

namespace meridian::store {
namespace {

constexpr int reliefs_per_pass_max = 16;  // Then it looks whether more is needed.
constexpr std::uint64_t windows_of_room_least = 2;

}  // namespace

void Repair::find_crowded() {
  Pass& pass = *pass_;
  std::set<NodeId> short_anywhere;
  bool is_whole = true;  // This store, wherever it keeps copies. Its own work comes first.
  for (std::size_t shard = 0; shard < standing_.size(); ++shard) {
    std::set<NodeId> short_members;
    bool is_stuck = true;
    for (const NodeId store : site_->shards[shard].stores) {
      const auto roll = pass.present.find(store);
      if (roll == pass.present.end()) continue;
      const std::uint32_t whole_among = roll->second.shards[shard].whole_among;
      if (whole_among == short_of_room) short_members.insert(store);
      is_stuck &= whole_among != 0;
    }
    short_anywhere.insert(short_members.begin(), short_members.end());
    if (is_stuck) pass.crowded.merge(short_members);
    is_whole &= !pass.duties[shard].keeps_copy || standing_[shard].whole_among != 0;
  }
  if (surplus_.put_last(std::move(short_anywhere))) progress_ = {};

  const bool helps =
      !pass.crowded.empty() && !lacks_room_ && is_whole && is_caught_up() &&
      keeper_.room_for_history_bytes() > windows_of_room_least * segment_store_.typical_window_bytes();
  for (Duty& duty : pass.duties) duty.relieves = helps && duty.member;
}

// Only where it has nothing of the shard, and a crowded member is one of just three that have the same.
bool Repair::can_relieve(std::size_t shard, const Summaries& summaries) const {
  std::vector<NodeId> holders;
  std::set<Fingerprint> versions;
  for (const auto& [store, summary] : summaries) {
    if (summary->damaged) return false;
    if (summary->shards[shard] == Fingerprint{}) continue;
    holders.push_back(store);
    versions.insert(summary->shards[shard]);
  }
  return holders.size() == archive::copies && versions.size() == 1 && held_by_three(shard, holders) &&
         std::ranges::count(holders, host_.self()) == 0 &&
         std::ranges::any_of(holders, [&](NodeId store) { return pass_->crowded.contains(store); });
}

void Repair::relieve(Window window, const Summaries& summaries) {
  Difference difference{.window = window, .is_history = true, .relieves = true};
  for (std::size_t shard = 0; shard < standing_.size(); ++shard) {
    if (pass_->duties[shard].relieves && can_relieve(shard, summaries)) difference.shards[shard] = {};
  }
  if (difference.shards.empty()) return;
  leave_unfinished(window);
  if (++pass_->reliefs <= reliefs_per_pass_max) pass_->differences.push_back(std::move(difference));
}

}  // namespace meridian::store
