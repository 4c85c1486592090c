#pragma once

// A judge has no links to most groups, and must know when each has saved its change. So it begins a *round*,
// which every store passes to the stores that it is linked to. Each counts the holders in its own groups, and
// passes on the growing list of groups that have saved the change. That list states only what has happened,
// so it stays true however late it comes. If it is lost, the change is merely not called saved.

#include "changes/exchange.hpp"
#include "site/rules.hpp"

namespace meridian::changes {

constexpr Duration submission_patience = 5s;

class Canvass {
 public:
  // `self` must outlive it.
  Canvass(node::Host& host, const site::NodeSpec& self, Exchange& exchange)
      : host_(host), self_(self), exchange_(exchange) {}

  std::uint64_t begin(const Digest& id);
  [[nodiscard]] site::Fault shortfall(const site::Site& site, std::optional<std::uint64_t> round) const;

  void on_message(node::Peer from, const GroupsHolding& news);
  void on_saved(NodeId holder, const Digest& id);
  void forget(node::Peer peer);
  void advance(Instant now, const site::Site& site);

 private:
  using Groups = std::set<site::GroupId>;
  struct Round {
    Digest id{};
    Duration ends_at{};  // Steady time, like the next.
    Duration recount_at{};
    std::set<NodeId> holders{};
    Groups groups{};
    std::map<node::Peer, Groups> known_to{};
  };

  Round& join(std::uint64_t number, const Digest& id);
  bool count_own_groups(const site::Site& site, Round& round) const;  // True once all have saved it.
  void tell(std::uint64_t number, Round& round);

  node::Host& host_;
  const site::NodeSpec& self_;
  Exchange& exchange_;
  std::map<std::uint64_t, Round> rounds_;
};

}  // namespace meridian::changes
