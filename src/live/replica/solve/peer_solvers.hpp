#pragma once

#include <limits>
#include <set>

#include "agreement/member.hpp"
#include "switching/setting.hpp"

namespace meridian::estimator {

// Replicas take turns, so a new layout of buses must begin at one slot for all, even if its solver is late.
// Each tells the others from which slot it can serve a layout, and all take the third earliest. One that has
// no solver by then loses its turns. Each also passes on the slot that it has found so, since a replica that
// comes back may vote with only one that knows it.
class PeerSolvers {
 public:
  static constexpr Slot no_slot = std::numeric_limits<Slot>::max();

  struct Offer {
    Digest model{}, layout{};
    Slot from_slot = 0;
    Slot majority_from = no_slot;  // By the offers that the sender has heard itself.
    MERIDIAN_FIELDS(model, layout, from_slot, majority_from)

    [[nodiscard]] switching::Setting::Key key() const { return {model, layout}; }
  };
  struct Built {
    static constexpr std::uint8_t kind = 0xBF;
    std::vector<Offer> offers;  // All that the sender has.
    MERIDIAN_FIELDS(offers)
  };

  PeerSolvers(node::Host& host, const agreement::Member& member) : host_(host), member_(member) {}

  void set_own(const std::set<switching::Setting::Key>& built);
  void on_built(agreement::Seat from, Built built) { offers_.at(from) = std::move(built.offers); }
  void on_link(node::Peer peer, bool is_up);

  [[nodiscard]] std::optional<Slot> first_slot_of(const switching::Setting::Key& key) const;

 private:
  [[nodiscard]] const Offer* offer_of(agreement::Seat seat, const switching::Setting::Key& key) const;
  [[nodiscard]] Slot third_earliest(const switching::Setting::Key& key) const;
  void tell(agreement::Seat seat);

  node::Host& host_;
  const agreement::Member& member_;
  agreement::BySeat<std::vector<Offer>> offers_;
};

}  // namespace meridian::estimator
