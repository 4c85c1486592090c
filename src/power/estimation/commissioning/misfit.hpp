#pragma once

#include <set>

#include "estimation/commissioning/wiring_faults.hpp"
#include "estimation/full/weights.hpp"

namespace meridian::estimation {

// Tries explanations for a misfit: that some channels share one unknown factor, or that two have changed
// places.
//
// If the readings change by d, the weighted sum of squared residuals r changes by 2·Re(dᴴWr) + dᴴMd, where
// M = W - W·H·P·Hᴴ·W and P is the covariance. So one solve serves all explanations, and each costs a product
// with P.
class Misfit {
 public:
  Misfit(const Layout& layout, double model_error);

  // The best explanation for the misfit at or beside a station, if there is a misfit. The readings are then
  // mended as it says, or its channels taken out of use. If distant stations explain it as well, each gets an
  // undecided fault.
  std::vector<WiringFault> explain_and_mend(StationIndex station);

  // The stations that have a channel in use that doesn't fit.
  std::set<StationIndex> find_misfitting();

  // The currents in use that nothing can check, and that flow just opposite to the case's.
  std::vector<ChannelIndex> find_mirrored();

  // Likewise those that are many times the case's, or a small part of it. An angle says little, as reactive
  // flows vary.
  std::vector<ChannelIndex> find_unlike_the_case();

  // By channel: it is in use, and the others would show it turned by 30°, which is the least of the usual
  // mistakes.
  Flags find_checked();

  template <class Condition>
  [[nodiscard]] std::vector<ChannelIndex> channels_where(StationIndex station,
                                                         const Condition& condition) const {
    std::vector<ChannelIndex> channels;
    for (auto [channel, last] = layout_.channels_of(station); channel < last; ++channel) {
      if (condition(layout_.meters[channel])) channels.push_back(channel);
    }
    return channels;
  }

  // By channel.
  std::vector<Complex> values_pu;
  Flags in_use;

 private:
  struct Explanation {
    std::vector<ChannelIndex> channels;
    bool exchanged = false;
    double gain = 0;  // The fall in the sum of squares.
    Complex factor;
    double sigma = 0;
  };
  struct Response {
    Complex slope;         // dᴴWr.
    double curvature = 0;  // dᴴMd.
    double weight = 0;     // dᴴWd.
  };

  void solve();
  [[nodiscard]] double score_of(RowIndex row) const;
  [[nodiscard]] Response respond_to(std::span<const ChannelIndex> channels,
                                    std::span<const Complex> changes) const;
  [[nodiscard]] Explanation fit_factor(std::vector<ChannelIndex> channels) const;
  void add_explanations(StationIndex station, std::vector<Explanation>& explanations) const;
  WiringFault mend(Explanation explanation);
  std::vector<WiringFault> mend_unless_rivalled(const Explanation& best,
                                                const std::vector<Explanation>& distant);
  [[nodiscard]] BranchIndex branch_that_fits(ChannelIndex channel, Complex reading);

  const Layout& layout_;
  double model_error_;
  Team team_{1};
  Weights weights_;
  solver::Problem problem_;
  solver::Solver solver_;
  const solver::Solution* solution_ = nullptr;
};

}  // namespace meridian::estimation
