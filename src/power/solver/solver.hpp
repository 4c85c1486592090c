#pragma once

#include <limits>
#include <memory>
#include <span>
#include <vector>

#include "base/team.hpp"
#include "solver/memory.hpp"
#include "solver/rows.hpp"

namespace meridian::solver {

constexpr double absent = std::numeric_limits<double>::infinity();  // As a variance.

// One timestamp. Variances are mean squares of the complex error.
struct Problem {
  Stream<Complex> values_pu;  // By row; 0 for a zero injection. Not read where the row is absent.
  Stream<double> variances;   // By row. Positive, or `absent`; see SolverOptions for 0.
  Flags branch_open;          // By branch.

  // Every row absent but the weak ones, which must stay, and the branches as the model has them.
  explicit Problem(const Rows& rows)
      : values_pu(rows.size_with_weak_rows()),
        variances(rows.size(), absent),
        branch_open(rows.out_of_service()) {
    for (const InnerNode& inner : rows.inner_nodes()) variances.push_back(inner.variance);
  }
};

struct SolverOptions {
  // By row: those that this solver may ever use; empty for all. The others count as absent, and are never
  // read.
  Flags subset;
  // Keeps zero injections as constraints, which is slower but right for any variance, 0 included. Otherwise
  // they are weighted rows, and a variance below zero_injection_variance_min is raised to it.
  bool exact_zero_injections = false;
  // Sets of nodes among which covariance() must be quick, beyond those that share a row. They cost time in
  // every solve; covariance_block() serves rare questions without them.
  std::vector<std::vector<NodeIndex>> covariance_groups;
};

constexpr double zero_injection_variance_min = 1e-6;

// A row whose redundancy is below this can't be tested: its residual is rounding error.
constexpr double redundancy_min = 1e-3;

struct Solution {
  Flags observable;  // By bus. Exactly, however large its variance.

  // By node.
  Stream<Complex> voltages_pu;  // NaN if unobservable or in doubt.
  Stream<double> variances;     // Infinite if unobservable or in doubt.

  // By row. A row is unused if it is absent, is a current on an open branch, or says nothing of any
  // observable bus. An unused row has residual 0 and redundancy 0.
  Flags used;
  Stream<Complex> residuals_pu;  // Value minus estimate.
  Stream<double> redundancies;   // 1 - leverage, from 0 to 1. Times the row's variance, it is the residual's.

  // Observable buses that double precision could not resolve. The rest were solved without their rows.
  std::vector<BusIndex> in_doubt;
};

enum class Want : std::uint8_t {
  everything,
  buses_only,  // No residuals or redundancies.
  // Only `observable`, `used` and the voltages, in under half the time. They are neither refined nor checked
  // for rounding trouble, so they serve as a first guess, such as for the size of each flow.
  voltages_only,
  factor_only,  // Only `observable` and `used`: a head start for solve_again().
};

// Weighted least squares on a fixed pattern. The same problem gives the same bits, whatever the team's size
// and whatever was solved before. One caller at a time, but the const members may be called from many
// threads.
class Solver {
 public:
  // Orders and analyses, which is too slow for the estimate's path. `team` must outlive the solver; two
  // solvers may share one, and run as two of its tasks.
  Solver(RowsPtr rows, const SolverOptions& options, Team& team);
  ~Solver();

  // The result, and what the members below say, last until the next call.
  const Solution& solve(const Problem& problem, Want want = Want::everything);
  // The same, where `changed` marks the rows whose numbers may differ from the last call's. It finds those
  // that have come or gone by itself. Only the parts of the elimination tree that have a row that differs,
  // and those above them, are assembled and factored again.
  const Solution& solve_again(const Problem& problem, FlagsView changed, Want want = Want::everything);

  [[nodiscard]] const Solution& solution() const;

  // For trying another problem. The first keeps the last solve's result, and leaves none until the next.
  // The second is solve_again() for the very problem of that result, and only has to mend the factor.
  void set_aside();
  void take_back(const Problem& problem, FlagsView changed);

  // E[error_a · conj(error_b)]: a look-up for nodes that share a used row or a covariance group.
  // Unobservable buses have finite entries, which cancel wherever only used rows are combined.
  [[nodiscard]] Complex covariance(NodeIndex a, NodeIndex b) const;

  // The same for a branch's Rows::from_node and `to` bus, without a search.
  [[nodiscard]] Complex covariance_across(BranchIndex branch) const;

  // The same for any nodes, row by row into nodes.size()² entries. Costs tens of microseconds a node.
  void covariance_block(std::span<const NodeIndex> nodes, std::span<Complex> block) const;

  // gᴴ·C·g, for the covariance matrix C and a vector g that has these entries. A node may come twice. It
  // costs about as much as one node in covariance_block().
  [[nodiscard]] double covariance_along(std::span<const std::pair<NodeIndex, Complex>> entries) const;

  // Replaces a vector, by node, with the covariance matrix times it. For a vector Hᴴ·W·d over used rows, that
  // is how far the estimate moves when the values move by d.
  void multiply_by_covariance(std::span<Complex> by_node) const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace meridian::solver
