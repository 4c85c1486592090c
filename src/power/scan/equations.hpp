#pragma once

#include "cases/snapshot.hpp"
#include "solver/observability.hpp"
#include "solver/solver.hpp"

namespace meridian::scan {

using solver::RowIndex;

// What one row of the solver is told. Its variance is that of the complex error, without the model's.
struct Reading {
  enum class Kind : std::uint8_t {
    none,
    phasor,     // A voltage or current.
    power,      // It gives a current once its bus has an angle.
    magnitude,  // Of a voltage.
  };
  Kind kind{};
  Complex value_pu;
  double variance = 0;
  // It keeps its place with next to no weight, so that it can still be compared with the rest.
  bool is_suspect = false;
};

// How a reading's two real parts fit: the one that bears on angles (MW), then on magnitudes (Mvar or kV).
struct Misfit {
  // The square of its distance from what the other readings imply, in sigmas of that distance.
  std::array<double, 2> scores{};
  bool is_testable = false;  // The others give it nearly as well as it gives itself.

  [[nodiscard]] double score() const { return std::max(scores[0], scores[1]); }
};

// Least squares on phasors, powers and magnitudes, by the estimate's linear solver.
//
// That solver's unknowns and rows are complex, but a kV reading and a tap's ratio bear on magnitudes alone.
// So each step solves twice. The first solve has no kV and holds the ratios, and gives the angles. The second
// has the kV and frees the ratios, and gives the magnitudes. Both have the resistances, so they are coupled
// only by the angle across a branch, and a few steps settle them. See journal/scan-states.md.
class Equations {
 public:
  // It serves any snapshot with the same network but for which branches are in service.
  Equations(const cases::Snapshot& snapshot, double model_error);

  // A channel's row is its index. Every place that SCADA can read has one after those.
  [[nodiscard]] RowIndex size() const { return rows_->size(); }
  [[nodiscard]] RowIndex voltage_row(grid::BusIndex bus) const { return first_voltage_ + bus; }
  [[nodiscard]] RowIndex flow_row(grid::BranchIndex branch, grid::End end) const {
    return first_voltage_ + rows_->bus_count() + 2 * branch + static_cast<int>(end);
  }
  [[nodiscard]] RowIndex injection_row(grid::BusIndex bus) const { return rows_->zero_injection_row(bus); }
  [[nodiscard]] grid::BusIndex bus_of(RowIndex row) const { return rows_->bus_of(row); }
  void for_each_bus(RowIndex row, const auto& visit) const {
    for (const solver::Term& term : rows_->terms(row)) {
      if (term.applies(angles_.problem.branch_open)) visit(term.bus);
    }
  }

  void start_from(const cases::Snapshot& snapshot);
  // Call it whenever readings have come or gone.
  void observe(std::span<const Reading> readings);
  // Returns the most that a bus has moved.
  double step(std::span<const Reading> readings, solver::Want want);

  [[nodiscard]] bool has_value(grid::BusIndex bus) const { return has_value_[bus] != 0; }
  [[nodiscard]] Complex voltage_pu(grid::BusIndex bus) const { return sizes_pu_[bus] * turns_[bus]; }
  [[nodiscard]] Complex tap_move(grid::BranchIndex branch) const;
  // After a step that wanted them. The first takes in that step's move, so it covers a bus that hasn't
  // settled.
  [[nodiscard]] double variance(grid::BusIndex bus) const;
  [[nodiscard]] Misfit misfit(RowIndex row, const Reading& reading) const;

 private:
  struct Half {
    Half(const solver::RowsPtr& rows, Team& team) : problem(*rows), solver(rows, {}, team) {}
    solver::Problem problem;
    solver::Solver solver;
  };

  void weigh(std::span<const Reading> readings);
  const solver::Solution& solve(Half& half, std::span<const Reading> readings, solver::Want want);

  double model_error_;
  RowIndex first_voltage_;
  std::vector<grid::TapChanger> changers_;
  Team team_{1};
  solver::RowsPtr rows_;
  Half angles_, magnitudes_;
  // Without shunts or ratios. With them, powers alone would seem to give an island's angle.
  solver::Observability observability_;

  solver::Flags observable_, has_value_;  // By bus.
  std::vector<double> sizes_pu_;          // By node.
  std::vector<Complex> turns_;            // By node, of size 1.
  std::vector<double> moves_pu_;          // By bus, in the last step.
  std::vector<double> shunt_variances_;   // By bus.
  bool has_flows_ = false;
};

}  // namespace meridian::scan
