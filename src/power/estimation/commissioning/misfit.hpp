#pragma once

#include <algorithm>

#include "estimation/commissioning/wiring_faults.hpp"
#include "estimation/full/weights.hpp"

namespace meridian::estimation {

// Any vaguer than this share, and 30 degrees couldn't be told from none.
constexpr double factor_sigma_max = 0.1;

struct RowChange {
  RowIndex row = 0;
  Complex by_pu;
};

// One timestamp's readings against the model, with some of either left out.
//
// If the rows' values change by d, the weighted sum of squared residuals r changes by 2·Re(dᴴWr) + dᴴMd,
// where M = W - W·H·P·Hᴴ·W and P is the covariance. So one solve serves all that might explain a misfit, and
// each costs a product with P.
class Misfit {
 public:
  struct Response {
    Complex slope;                   // dᴴWr.
    double curvature = 0;            // dᴴMd.
    double weight = 0;               // dᴴWd.
    std::vector<RowChange> changes;  // d, in the rows that are used.
    std::vector<Complex> pull;       // By node: HᴴWd.
    std::vector<Complex> shift_pu;   // By node: how the estimate moves with d.

    // Whether any multiple of d would show in the residuals.
    [[nodiscard]] bool shows() const {
      return curvature > solver::redundancy_min * solver::redundancy_min * weight;
    }
    // The multiple that fits best, its sigma, and how far it lowers the sum.
    [[nodiscard]] Complex multiple() const { return -slope / curvature; }
    [[nodiscard]] double sigma() const { return 1 / std::sqrt(curvature); }
    [[nodiscard]] double gain() const { return shows() ? std::norm(slope) / curvature : 0; }
    // With the best multiples of both this and a change of other rows.
    [[nodiscard]] double gain_beside(const Response& other) const;
  };

  // The row that fits worst.
  struct Worst {
    RowIndex row = 0;
    double score = 0;
    Response response;  // To a change of that row.
  };

  Misfit(const Layout& layout, double model_error);

  // What follows is as of the last solve, but for the functions that solve themselves.
  void solve();
  [[nodiscard]] const Layout& layout() const { return layout_; }
  [[nodiscard]] Complex voltage_pu(NodeIndex node) const { return solution_->voltages_pu[node]; }
  [[nodiscard]] bool is_closed(BranchIndex branch) const { return problem_.branch_open[branch] == 0; }
  [[nodiscard]] bool has_a_voltage(std::span<const ChannelIndex> channels) const {
    return std::ranges::any_of(channels, [&](ChannelIndex one) { return !layout_.meters[one].is_current(); });
  }
  [[nodiscard]] Response respond_to(std::span<const RowChange> changes) const;
  [[nodiscard]] Complex overlap(const Response& one, const Response& other) const;  // dᴴMe.
  [[nodiscard]] double score_of(RowIndex row) const;
  [[nodiscard]] Worst find_worst() const;
  // Whether the misfit along these changes is that one, in good part. It needs no product with P.
  [[nodiscard]] bool goes_with(const Worst& worst, std::span<const RowChange> changes) const;

  // Where else a reading may have been taken, by the rest of the readings. For a current, these are other
  // branches at its bus. For a voltage, they are the branches that lead to those buses.
  struct OtherPlaces {
    std::vector<BranchIndex> fitting;
    bool has_vague = false;  // The rest say too little of some place to rule it out.
  };
  [[nodiscard]] OtherPlaces find_other_places(ChannelIndex channel, Complex reading);

  // The currents in use that nothing can check, and that flow just opposite to the case's.
  std::vector<ChannelIndex> find_mirrored();

  // Likewise those that are many times the case's, or a small part of it. An angle says little, as reactive
  // flows vary.
  std::vector<ChannelIndex> find_unlike_the_case();

  // By channel: it is in use, and the others would show it turned by 30°, which is the least of the usual
  // mistakes.
  Flags find_checked();

  void set_doubted(const WiringFault& suspects, bool doubted);

  // By channel.
  std::vector<Complex> values_pu;
  Flags in_use;
  Flags doubted_branches;                    // By branch: it may carry any current.
  Flags doubted_buses;                       // By bus: it is no zero injection.
  std::vector<ChannelIndex> presumed_sound;  // No explanation may blame these.

 private:
  const Layout& layout_;
  double model_error_;
  Team team_{1};
  Weights weights_;
  solver::Problem problem_;
  solver::Solver solver_;
  const solver::Solution* solution_ = nullptr;
};

}  // namespace meridian::estimation
