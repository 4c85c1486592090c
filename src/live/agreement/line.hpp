#pragma once

#include <bitset>

#include "agreement/peers.hpp"

namespace meridian::agreement {

// Those who come after `first`, while all are well. Its twin is the replica whose own turn was two slots
// before and comes again three after, so that neither job delays the other.
constexpr Seat in_line(Seat first, int step) { return (first + 3 * step) % replica_count; }

// The order in which the replicas try each slot: its proposer, its twin, and then the rest.
//
// The line only orders. Every replica that can vote on a slot has a place in its line, and from that a time
// at which it proposes unless the slot is taken (replica/turns/first_versions.hpp). So a wrong view, or views
// that differ, cost time and never an estimate.
class Line {
 public:
  static constexpr int no_place = replica_count;

  Line(const Peers& peers, SlotRate rate) : peers_(peers), rate_(rate) {}

  // Ours: 0 for the proposer, 1 for the twin, and no_place if we can't propose this slot.
  [[nodiscard]] int place(Slot slot) const { return places(slot)[peers_.self()]; }
  // How many proposals a value of ours waits for: those of the replicas ahead, but for any that has fallen
  // silent while most others are prompt.
  [[nodiscard]] int awaited_ahead(Slot slot) const;
  [[nodiscard]] int length(Slot slot) const {
    return replica_count - static_cast<int>(std::ranges::count(standings(slot), Standing::out));
  }
  // Those that are able to propose, and not demoted.
  [[nodiscard]] std::bitset<replica_count> fit(Slot slot) const { return fit_of(standings(slot)); }

  // Our value has won the slot. Says who, of those ahead of us, has now been late too often.
  [[nodiscard]] std::vector<Demotion> note_win(Slot slot, Slot present);
  void apply(const Demotion& demotion);  // Throws Malformed.

 private:
  enum class Standing : std::uint8_t { fit, demoted, lacking, out };

  void put_back_the_unsure(BySeat<Standing>& standings) const;
  [[nodiscard]] BySeat<Standing> standings(Slot slot) const;
  [[nodiscard]] static std::bitset<replica_count> fit_of(const BySeat<Standing>& standings);
  [[nodiscard]] BySeat<int> places(Slot slot) const;

  const Peers& peers_;
  SlotRate rate_;
  BySeat<Demotion> demotions_;  // The latest.
  BySeat<Slot> last_lost_{};    // To us.
};

}  // namespace meridian::agreement
