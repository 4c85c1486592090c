// The part of Repair that passes on, and takes back, the word that retention has deleted a window.
//
// A store that lists a window as expired is no witness for it, and a read that meets such a store says that
// the span is deleted. Three members that have caught up and don't list it include a holder of every saved
// item, so they prove their shard whole there.

#include "site/groups.hpp"
#include "store/repair/repair.hpp"

namespace meridian::store {
namespace {

constexpr int regained_per_pass_max = 64;

}  // namespace

bool Repair::are_whole_by(const std::function<bool(NodeId store, std::size_t shard)>& is_witness) const {
  const std::vector<NodeId> fellows = site::fellows_of(*site_, host_.self(), Role::store);
  const auto is_fellow = [&](NodeId store) { return std::ranges::count(fellows, store) > 0; };
  for (std::size_t shard = 0; shard < standing_.size(); ++shard) {
    // It is no witness for other groups' shards, whatever it lists.
    if (!std::ranges::all_of(site_->shards[shard].stores, is_fellow)) continue;
    std::vector<NodeId> witnesses;
    for (const auto& [store, roll] : pass_->present) {
      if (roll.shards[shard].caught_up && is_witness(store, shard)) witnesses.push_back(store);
    }
    if (!held_by_three(shard, witnesses)) return false;
  }
  return true;
}

void Repair::weigh_expired(const std::map<NodeId, archive::Outline>& outlines) {
  std::map<NodeId, WindowSet> lists;
  WindowSet anywhere;
  std::set<Window> edges;  // Between two of these, every window is on the same lists.
  for (const auto& [store, outline] : outlines) {
    anywhere.add(lists[store] = WindowSet(outline.expired));
    for (const archive::WindowSpan span : outline.expired) edges.insert({span.from, span.until});
  }
  WindowSet whole;
  Window from = 0;
  for (const Window until : edges) {
    if (are_whole_by([&](NodeId store, std::size_t) { return !lists[store].contains(from); }))
      whole.add({from, until});
    from = until;
  }
  // Its disk may be new, and it will count as a witness for whatever it doesn't list.
  if (std::ranges::any_of(pass_->duties, &Duty::catching_up))
    segment_store_.expired().add(anywhere.without(whole));
  keeper_.retention().on_expired_elsewhere(std::move(anywhere));

  if (!is_caught_up()) return;
  WindowSet regained = lists[host_.self()].shared_with(whole).without(keeper_.retention().unkept());
  for (int count = 0; count < regained_per_pass_max && !regained.empty(); ++count) {
    Difference difference{.window = regained.take_first(), .is_history = true, .regains = true};
    for (std::size_t shard = 0; shard < standing_.size(); ++shard) {
      if (pass_->duties[shard].member) difference.shards[shard] = {};
    }
    pass_->differences.push_back(std::move(difference));
  }
}

void Repair::check_regaining(Difference& difference,
                             const std::map<NodeId, archive::Listing>& listings) const {
  const auto is_witness = [&](NodeId store, std::size_t shard) {
    const archive::Listing& listing = listings.at(store);
    const bool copies = difference.shards.contains(shard) || !pass_->duties[shard].member;
    return copies && !listing.expired &&
           std::ranges::none_of(listing.windows, &archive::WindowListing::damaged);
  };
  difference.regains = difference.regains && are_whole_by(is_witness);
}

}  // namespace meridian::store
