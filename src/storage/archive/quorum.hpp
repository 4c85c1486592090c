#pragma once

// The counting that the archive's promises rest on. A saved item is on three of its shard's five
// machines, so any three of them include one that has it, unless that one has lost it since.

#include <algorithm>

#include "site/roster.hpp"

namespace meridian::archive {

constexpr std::size_t copies = site::copies;

// A reader's listings of the stores are no further apart than this. Surplus copies outlast it.
constexpr Duration listing_spread_max = 8s;

// Counts machines, not stores: two stores on one machine are lost together.
class MachineCount {
 public:
  explicit MachineCount(const site::Site& site) : site_(&site) {}

  // False, and not counted, if the store has left the site or shares a machine with one already here.
  bool add(NodeId store) {
    if (!would_count(store)) return false;
    machines_.push_back(site_->find_node(store)->machine);
    return true;
  }
  [[nodiscard]] bool would_count(NodeId store) const {
    const site::NodeSpec* spec = site_->find_node(store);
    return spec != nullptr && std::ranges::count(machines_, spec->machine) == 0;
  }
  [[nodiscard]] std::size_t count() const { return machines_.size(); }
  [[nodiscard]] bool enough() const { return machines_.size() >= copies; }

 private:
  const site::Site* site_;
  std::vector<std::string_view> machines_;
};

inline bool is_member(const site::Shard& shard, NodeId store) {
  return std::ranges::count(shard.stores, store) > 0;
}

inline bool has_handed_over(const site::Shard& shard, NodeId store) {
  return shard.handover && shard.handover->from == store;
}

// The members, and the store that one of them has taken over from.
inline std::vector<NodeId> possible_holders(const site::Shard& shard) {
  std::vector<NodeId> stores = shard.stores;
  if (shard.handover) stores.push_back(shard.handover->from);
  return stores;
}

// What one store's answer about one window of one shard is worth.
enum class Witness : std::uint8_t {
  silent,
  damaged,  // It knows that it has lost something here.
  unsure,   // It hasn't caught up since it started, so its disk may be old.
  sure,     // It holds every item that it ever acknowledged, or has seen three others hold it.
};

// The stores among which every saved item had three copies. `witness_of(NodeId)` is a Witness. A newcomer
// stands for the store before it only once it has caught up: until then its empty disk shows nothing.
template <class WitnessOf>
std::vector<NodeId> witnesses_of(const site::Shard& shard, const WitnessOf& witness_of) {
  return shard.handover && witness_of(shard.handover->to) != Witness::sure ? possible_holders(shard)
                                                                           : shard.stores;
}

template <class WitnessOf>
bool has_heard_all(const site::Shard& shard, const WitnessOf& witness_of) {
  return std::ranges::count(witnesses_of(shard, witness_of), Witness::silent, witness_of) == 0;
}

// Whether the answers, taken together, include every saved item. Sure answers do if fewer than three members
// remain who could have been the only holders. That holds during a handover too: three sure members are
// either three of the former five, or include the newcomer. Failing that, the answers of all do, because at
// most two machines are lost at a time.
template <class WitnessOf>
bool covers_all_saved(const site::Shard& shard, const WitnessOf& witness_of) {
  const auto count = [&](const std::vector<NodeId>& stores, Witness witness) {
    return static_cast<std::size_t>(std::ranges::count(stores, witness, witness_of));
  };
  const std::size_t sure = count(shard.stores, Witness::sure);
  if (shard.stores.size() - sure < copies && sure > 0) return true;
  return has_heard_all(shard, witness_of) &&
         count(witnesses_of(shard, witness_of), Witness::damaged) < copies;
}

}  // namespace meridian::archive
