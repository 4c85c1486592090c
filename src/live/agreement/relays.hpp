#pragma once

#include <map>
#include <ranges>
#include <set>

#include "agreement/line.hpp"

namespace meridian::agreement {

// Which gateways this replica passes a proposed value on to. Each gateway has two relays, so one slow machine
// delays none, and the proposer's copies don't grow with their number. A gateway that is left out because
// views differ fetches the value.
//
// The proposer is one of the two for the first few gateways. Its copy comes a crossing before the votes, and
// is passed on to subscribers meanwhile.
//
// Where groups have gateways, one of the whole grid has a single relay: two copies of every cell would fill
// its link. Nor does it get more across a cut, since replicas that are short of cores seem cut off all the
// time. It fetches what it lacks.
class Relays {
 public:
  Relays(const Seats& seats, const Peers& peers, const Line& line)
      : seats_(seats), peers_(peers), line_(line) {}

  void set_site(const site::Site& site) {
    of_the_group_.clear();
    for (const site::NodeSpec& node : site.nodes) {
      zones_[node.id] = node.zone;
      if (node.group != 0) of_the_group_.insert(node.id);
    }
  }

  [[nodiscard]] std::vector<node::Peer> ours_among(const std::set<node::Peer>& gateways, Slot slot,
                                                   Seat proposer) const {
    // Those that the rule would choose may lack the value, or be cut off from the gateway.
    const bool bridges = peers_.bridges_a_cut_from(proposer);
    const std::bitset<replica_count> fit = line_.fit(slot);
    std::vector<node::Peer> served;
    for (std::size_t rank = 0; const node::Peer gateway : gateways) {
      const bool is_near = of_the_group_.empty() || of_the_group_.contains(gateway.id);
      const bool is_direct = is_near && rank++ < direct_max;
      // By way of the gateway's own data centre, a value comes no later than the votes.
      const auto preference = [&](Seat seat) {
        return std::tuple(!peers_.hears(seat), !(is_direct && seat == proposer), !fit[seat],
                          zone_of(seats_.peer(seat)) != zone_of(gateway), seat == proposer,
                          (seat + relays * gateway.id) % replica_count);
      };
      const auto ours = preference(peers_.self());
      std::uint32_t preferred = 0;
      for (Seat seat = 0; seat < replica_count; ++seat) preferred += preference(seat) < ours;
      if (is_near ? bridges || preferred < relays : preferred == 0) served.push_back(gateway);
    }
    return served;
  }
  // For a value that only one replica passes on. Those in the gateway's own data centre take turns.
  [[nodiscard]] bool is_sole_relay(node::Peer gateway, Slot slot) const {
    const std::bitset<replica_count> fit = line_.fit(slot);
    const auto preference = [&](Seat seat) {
      return std::tuple(!fit[seat], zone_of(seats_.peer(seat)) != zone_of(gateway),
                        (seat + slot + gateway.id) % replica_count);
    };
    return std::ranges::min(std::views::iota(0, replica_count), {}, preference) == peers_.self();
  }

 private:
  static constexpr std::uint32_t relays = 2;
  static constexpr std::size_t direct_max = 4;

  [[nodiscard]] std::string_view zone_of(node::Peer peer) const {
    const auto found = zones_.find(peer.id);
    return found == zones_.end() ? std::string_view() : found->second;
  }

  const Seats& seats_;
  const Peers& peers_;
  const Line& line_;
  std::map<std::uint32_t, std::string> zones_;
  std::set<std::uint32_t> of_the_group_;
};

}  // namespace meridian::agreement
