#pragma once

#include "estimation/layout.hpp"
#include "solver/small_equations.hpp"
#include "solver/solver.hpp"

namespace meridian::estimation {

// One way of being wrong: all the readings of some stations are off by one factor, or else one channel is off
// alone.
struct Fault {
  std::vector<StationIndex> stations;
  ChannelIndex channel = -1;
};

// By least squares. The variance is infinite if nothing would show the fault.
struct FaultSize {
  Complex error{};
  double variance = solver::absent;

  // From hᴴWh, what is left of that once the state has taken up its part, and hᴴWr, for an error along h.
  static FaultSize of(double whole_weight, double weight, Complex misfit) {
    return weight > solver::redundancy_min * whole_weight ? FaultSize{misfit / weight, 1 / weight}
                                                          : FaultSize{};
  }
};

// The rows nearest to some stations. They alone make a true test of those stations, though a blunter one than
// the whole grid's. Its cost doesn't grow with the grid.
class Neighbourhood {
 public:
  struct Reading {
    double variance = solver::absent;
    Complex residual_pu{};
    // Read only for the stations' own rows. Their noise would pass for a test of their common factor.
    Complex fitted_pu{};
  };

  explicit Neighbourhood(const Layout& layout);

  // Takes the rows at the buses that the stations see, as far as there is room. False if their own are too
  // many.
  bool begin(std::span<const StationIndex> stations);
  // To the rows at twice as many buses. False if it is then too large to use, or there are no more.
  bool grow();

  [[nodiscard]] std::span<const RowIndex> rows() const { return rows_; }
  // Those of the stations come first.
  [[nodiscard]] std::size_t own_rows() const { return own_rows_; }
  // `readings` are as rows(). A fault is of one of the stations' channels, or of all the stations.
  [[nodiscard]] std::vector<FaultSize> measure(const std::vector<const Fault*>& faults,
                                               std::span<const Reading> readings,
                                               solver::FlagsView branch_open);

 private:
  void add_node(NodeIndex node);
  void add_row(RowIndex row);
  bool take_rows_up_to(std::size_t nodes);

  const Layout& layout_;
  std::vector<NodeIndex> nodes_;  // Breadth first.
  std::size_t taken_ = 0;         // So many of them have all their rows in.
  std::vector<RowIndex> rows_;
  std::size_t own_rows_ = 0;   // The first so many are the stations' channels.
  std::vector<int> place_of_;  // By node; -1 outside.
  Flags has_row_;
  solver::SmallEquations equations_;
};

}  // namespace meridian::estimation
