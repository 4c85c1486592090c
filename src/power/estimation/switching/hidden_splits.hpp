#pragma once

#include "estimation/switching/yards.hpp"
#include "solver/solver.hpp"

namespace meridian::estimation {

// The full solve takes each bus to be as the switching state has it, and that may be stale or forged. This
// finds the buses whose values a split could then have spoilt unseen, and those where one does show.
class HiddenSplits {
 public:
  HiddenSplits(const Layout& layout, double model_error) : layout_(layout), model_error_(model_error) {}

  void find(const Yards& yards, const Selection& selection, std::span<const Complex> values_pu,
            const solver::Solution& solution);

  void append_findings(std::vector<Finding>& findings) const;
  // Once the states have their loose bounds.
  void claim_less(std::span<BusState> states) const;

 private:
  [[nodiscard]] bool is_view(ChannelIndex viewer, const solver::Solution& solution) const;
  [[nodiscard]] bool is_surely_seen(BusIndex bus, const solver::Solution& solution) const;
  bool examine(BusIndex bus, const Yards& yards, const Selection& selection,
               std::span<const Complex> values_pu, const solver::Solution& solution);

  const Layout& layout_;
  double model_error_;
  bool lies_are_widespread_ = false;  // Views that disagree are then likelier to be lies.
  Flags unconfirmed_;                 // By branch end: nothing shows it joined to its bus.
  Flags unread_;                      // By bus: none of its voltage channels is shown to be on it.
  Flags exposed_;                     // By bus: its value rests on such an end.
  std::vector<BusIndex> named_;
  // How far a bus's value is from voltage channels that agree. It may have split by that much.
  std::vector<std::pair<BusIndex, double>> gaps_pu_;
};

}  // namespace meridian::estimation
