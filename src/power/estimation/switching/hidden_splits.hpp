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
  [[nodiscard]] bool views_disagree(BusIndex bus, const Selection& selection,
                                    std::span<const Complex> values_pu) const;
  void spread_doubt(std::vector<BusIndex> shaky, const solver::Solution& solution);

  const Layout& layout_;
  double model_error_;
  std::vector<Yards::Shown> shown_;  // By bus, for Yards::buses().
  enum Basis : std::uint8_t { inferred, sure, exposed };
  std::vector<Basis> bases_;  // By bus.
  std::vector<BusIndex> named_;
};

}  // namespace meridian::estimation
