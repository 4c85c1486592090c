#pragma once

#include <map>

#include "archive/store_state.hpp"
#include "base/log.hpp"
#include "store/keeper.hpp"

namespace meridian::store {

// Keeps the linked concentrators and estimators told of this store's state.
class Writers {
 public:
  Writers(node::Host& host, const SegmentStore& segment_store, const Keeper& keeper)
      : host_(host), segment_store_(segment_store), keeper_(keeper) {}

  static bool includes(node::Peer peer) {
    return peer.role == Role::concentrator || peer.role == Role::estimator;
  }

  // A link begins with round 0.
  void on_round(node::Peer writer, std::uint64_t round) { tell(writer, told_[writer] = {.round = round}); }
  void on_link_down(node::Peer writer) { told_.erase(writer); }

  // Before the catch-up is served, so that the news goes ahead of the answer for any item that it misses.
  void on_catch_up() {
    ++catch_ups_;
    for (auto& [writer, state] : told_) tell(writer, state);
  }

  void on_tick() {
    const auto problem = keeper_.why_not_accepting();
    const bool accepting = !problem;
    if (std::exchange(problem_, problem) != problem)
      problem ? log::info("takes no writes: {}", *problem) : log::info("takes writes");
    for (auto& [writer, state] : told_) {
      if (state.accepting != accepting) tell(writer, state);
    }
  }

 private:
  void tell(node::Peer writer, archive::StoreState& state) {
    state = {state.round, catch_ups_, segment_store_.damage_count(), !keeper_.why_not_accepting()};
    host_.send(writer, state);
  }

  node::Host& host_;
  const SegmentStore& segment_store_;
  const Keeper& keeper_;
  std::map<node::Peer, archive::StoreState> told_;
  std::uint64_t catch_ups_ = 0;
  std::optional<std::string_view> problem_ = keeper_.why_not_accepting();  // As last logged.
};

}  // namespace meridian::store
