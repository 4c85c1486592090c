#include <gtest/gtest.h>

#include <Eigen/QR>

#include "solver/cases.hpp"

namespace meridian::solver::testing {
namespace {

void expect_as_dense_solve(const Rows& rows, const Problem& problem, const Solution& solution) {
  Eigen::MatrixXcd matrix = Eigen::MatrixXcd::Zero(rows.size_with_weak_rows(), rows.node_count());
  Eigen::VectorXcd values = Eigen::VectorXcd::Zero(matrix.rows());
  for (RowIndex row = 0; row < matrix.rows(); ++row) {
    const double weight = 1 / std::sqrt(problem.variances[row]);
    values[row] = weight * problem.values_pu[row];
    for (const Term& term : rows.terms(row)) {
      if (term.applies(problem.branch_open)) matrix(row, term.node) += weight * term.coefficient;
    }
  }
  const Eigen::MatrixXcd inverse = matrix.completeOrthogonalDecomposition().pseudoInverse();
  const Eigen::VectorXcd voltages = inverse * values;
  for (NodeIndex node = 0; node < rows.node_count(); ++node) {
    const double variance = solution.variances[node];
    ASSERT_TRUE(solution.observable[rows.bus_at(node)] != 0 || variance == absent) << node;
    if (variance > 1) continue;
    ASSERT_LT(std::abs(solution.voltages_pu[node] - voltages[node]), 1e-3 * std::sqrt(variance)) << node;
    ASSERT_NEAR(variance, inverse.row(node).squaredNorm(), 3e-3 * variance) << node;
  }
}

TEST(InnerNodes, AgreeWithADenseSolveAlsoAfterAWeakRowChanges) {
  for (int seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    Dice dice(seed);
    const grid::Model model = with_random_stations(awkward_network(5 + seed, dice), 0.6, dice);
    std::vector<InnerNode> inner_nodes;
    for (BranchIndex branch = 0; branch < std::ssize(model.network.branches); branch += 1 + dice.below(4))
      inner_nodes.push_back({branch, 1e-3});
    const auto rows = std::make_shared<Rows>(model, inner_nodes);
    Team team(1);
    Solver solver(rows, {}, team);
    const Problem problem = random_problem(model, *rows, {0.2, 0.1, 0.05}, dice);
    expect_as_dense_solve(*rows, problem, solver.solve(problem));

    Problem held = problem;
    held.values_pu[rows->weak_row(0)] = 0.05;
    held.variances[rows->weak_row(0)] = 1e-6;
    Flags changed(rows->size_with_weak_rows());
    changed[rows->weak_row(0)] = 1;
    expect_as_dense_solve(*rows, held, solver.solve_again(held, changed));
  }
}

}  // namespace
}  // namespace meridian::solver::testing
