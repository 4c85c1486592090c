#include "solver/solver.hpp"

#include <cstring>
#include <random>

#include "grid/case_file.hpp"
#include "solver/cases.hpp"
#include "solver/equations.hpp"
#include "solver/observability.hpp"
#include "solver/reference.hpp"
#include "support/files.hpp"

namespace meridian::solver::testing {
namespace {

struct Bench {
  grid::Model model;
  RowsPtr rows = std::make_shared<Rows>(model);
  Team team{1};
};

Bench awkward(int buses, Dice& dice) {
  return {with_random_stations(awkward_network(buses, dice), 0.45, dice)};
}

// Checks every voltage and residual, and every `stride`th variance and redundancy.
void expect_as_reference(const grid::Model& model, Problem problem, const Solution& solution,
                         int stride = 1) {
  if (!solution.in_doubt.empty()) {
    EXPECT_EQ(solution.observable,
              Reference(model, problem.values_pu, problem.variances, problem.branch_open).observable());
    for (std::size_t row = 0; row < solution.used.size(); ++row) {
      if (solution.used[row] == 0) problem.variances[row] = absent;
    }
  }
  const Reference reference(model, problem.values_pu, problem.variances, problem.branch_open);
  Flags resolved = solution.observable;
  for (const BusIndex bus : solution.in_doubt) resolved[bus] = 0;
  ASSERT_EQ(resolved, reference.observable());

  for (BusIndex bus = 0; bus < std::ssize(resolved); ++bus) {
    if (resolved[bus] == 0) {
      ASSERT_TRUE(std::isnan(solution.voltages_pu[bus].real()) && solution.variances[bus] == absent) << bus;
      continue;
    }
    const double variance = solution.variances[bus];
    ASSERT_LT(std::abs(solution.voltages_pu[bus] - reference.voltage(bus)), 1e-3 * std::sqrt(variance) + 1e-8)
        << bus;
    if (bus % stride != 0) continue;
    ASSERT_NEAR(variance, reference.covariances_with(bus)[bus].real(), 3e-3 * variance + 1e-14) << bus;
  }
  for (RowIndex row = 0; row < std::ssize(solution.used); ++row) {
    ASSERT_LT(std::abs(solution.residuals_pu[row] - reference.residual(row)),
              1e-3 * std::sqrt(std::min(problem.variances[row], 1.0)) + 1e-7)
        << row;
    if (row % stride != 0 || problem.variances[row] == 0) continue;
    ASSERT_NEAR(solution.redundancies[row], reference.redundancy(row), redundancy_min) << row;
  }
}

template <class T>
bool same_bits(const Stream<T>& a, const Stream<T>& b) {
  return std::ranges::equal(std::as_bytes(std::span(a)), std::as_bytes(std::span(b)));
}

bool same_bits(const Solution& a, const Solution& b) {
  return a.observable == b.observable && a.used == b.used && a.in_doubt == b.in_doubt &&
         same_bits(a.voltages_pu, b.voltages_pu) && same_bits(a.variances, b.variances) &&
         same_bits(a.residuals_pu, b.residuals_pu) && same_bits(a.redundancies, b.redundancies);
}

TEST(Solver, AgreesWithTheReferenceOnAwkwardGrids) {
  int useful_though_unobservable = 0;
  for (int seed = 0; seed < 120; ++seed) {
    SCOPED_TRACE(seed);
    Dice dice(seed);
    Bench bench = awkward(1 + seed % 60, dice);
    const bool exact = seed % 3 == 0;
    Solver solver(bench.rows, {.exact_zero_injections = exact}, bench.team);
    for (const double loss : {0.0, 0.2, 0.5}) {
      const Problem problem =
          random_problem(bench.model, *bench.rows, {loss, loss, 0.05, seed % 6 == 0 ? 0 : 0.02}, dice);
      const Solution& solution = solver.solve(problem);
      expect_as_reference(bench.model, problem, solution);
      for (RowIndex row = 0; row < bench.rows->size(); ++row) {
        if (solution.used[row] != 0 && solution.observable[bench.rows->bus_of(row)] == 0)
          ++useful_though_unobservable;
      }
    }
  }
  EXPECT_GT(useful_though_unobservable, 50);
}

// A search found these grids, in which some exact zero injections follow from the others.
TEST(Solver, GivesRightVariancesBesideConstraintsThatRepeatEachOther) {
  for (const auto& [seed, buses] : {std::pair{3696, 197}, {4542, 43}, {8658, 19}}) {
    SCOPED_TRACE(seed);
    Dice dice(seed);
    Bench bench = awkward(buses, dice);
    Solver solver(bench.rows, {.exact_zero_injections = true}, bench.team);
    for (const double loss : {0.0, 0.2, 0.5}) {
      const Problem problem = random_problem(bench.model, *bench.rows, {loss, loss, 0.05, 0}, dice);
      expect_as_reference(bench.model, problem, solver.solve(problem));
    }
  }
}

TEST(Solver, AgreesWithTheReferenceAcrossTasksAndDenseBlocks) {
  Dice dice(1);
  Bench bench = awkward(900, dice);
  const NormalEquations equations(bench.rows, {}, bench.team);
  const Pattern& pattern = equations.factor().pattern();
  ASSERT_GT(pattern.stage_starts[1], 1);
  ASSERT_GT(pattern.block_quads_max, 4);
  for (const double model_error : {0.0, 0.02}) {
    Solver solver(bench.rows, {.exact_zero_injections = model_error == 0}, bench.team);
    for (const double loss : {0.0, 0.5}) {
      const Problem problem = random_problem(bench.model, *bench.rows, {loss, 0.05, 0.02, model_error}, dice);
      expect_as_reference(bench.model, problem, solver.solve(problem), 17);
    }
  }
}

class PublicGrid : public ::testing::TestWithParam<const char*> {};

TEST_P(PublicGrid, AgreesWithTheReferenceWithUpToHalfTheStationsAbsent) {
  SKIP_WITHOUT_OUTSIDE_DATA();
  Dice dice(2);
  Bench bench{with_random_stations(grid::read_case(meridian::testing::outside_data() / "grids" / GetParam()),
                                   0.6, dice)};
  for (const double model_error : {0.0, 0.02}) {
    Solver solver(bench.rows, {.exact_zero_injections = model_error == 0}, bench.team);
    for (const double loss : {0.05, 0.5}) {
      SCOPED_TRACE(::testing::Message() << "model error " << model_error << ", loss " << loss);
      const Problem problem = random_problem(bench.model, *bench.rows, {loss, 0, 0.001, model_error}, dice);
      const Solution& solution = solver.solve(problem);
      EXPECT_LT(solution.in_doubt.size(), solution.observable.size() / 100);
      expect_as_reference(bench.model, problem, solution, 1499);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Solver, PublicGrid, ::testing::Values("case_ACTIVSg10k.m", "case9241pegase.m"));

TEST(Solver, GivesCovariancesOnAndOffThePattern) {
  Dice dice(3);
  Bench bench{with_random_stations(awkward_network(500, dice), 1, dice)};
  const std::vector<BusIndex> group{3, 499, 250, 77};
  for (const bool exact : {false, true}) {
    Solver plain(bench.rows, {.exact_zero_injections = exact}, bench.team);
    Solver grouped(bench.rows, {.exact_zero_injections = exact, .covariance_groups = {group}}, bench.team);
    const Problem problem = random_problem(bench.model, *bench.rows, {}, dice);
    plain.solve(problem);
    grouped.solve(problem);
    const Reference reference(bench.model, problem.values_pu, problem.variances, problem.branch_open);
    std::vector<Complex> block(group.size() * group.size());
    plain.covariance_block(group, block);
    for (std::size_t b = 0; b < group.size(); ++b) {
      const std::vector<Complex> expected = reference.covariances_with(group[b]);
      const double tolerance = 1e-8 * expected[group[b]].real();
      std::vector<Complex> column(expected.size());
      column[group[b]] = 1;
      plain.multiply_by_covariance(column);
      for (std::size_t bus = 0; bus < column.size(); ++bus)
        ASSERT_LT(std::abs(column[bus] - expected[bus]), tolerance);
      for (std::size_t a = 0; a < group.size(); ++a) {
        EXPECT_LT(std::abs(block[a * group.size() + b] - expected[group[a]]), tolerance);
        EXPECT_LT(std::abs(grouped.covariance(group[a], group[b]) - expected[group[a]]), tolerance);
      }
    }
  }
}

TEST(Solver, GivesTheSameBusesAndCovariancesWithoutResiduals) {
  Dice dice(8);
  Bench bench = awkward(300, dice);
  for (const bool exact : {false, true}) {
    Solver whole(bench.rows, {.exact_zero_injections = exact}, bench.team);
    Solver lean(bench.rows, {.exact_zero_injections = exact}, bench.team);
    const Problem problem = random_problem(bench.model, *bench.rows, {}, dice);
    const Solution& expected = whole.solve(problem);
    const Solution& solution = lean.solve(problem, Want::buses_only);
    EXPECT_TRUE(same_bits(solution.voltages_pu, expected.voltages_pu));
    EXPECT_TRUE(same_bits(solution.variances, expected.variances));
    for (BranchIndex branch = 0; branch < bench.rows->branch_count(); ++branch) {
      const grid::Branch& ends = bench.model.network.branches[branch];
      ASSERT_EQ(lean.covariance_across(branch), whole.covariance(ends.from, ends.to));
    }
  }
}

TEST(Solver, ASubsetNeverReadsTheOtherRows) {
  Dice dice(4);
  Bench bench = awkward(200, dice);
  SolverOptions options{.subset = Flags(bench.rows->size(), 1)};
  Problem problem = random_problem(bench.model, *bench.rows, {}, dice);
  Problem restricted = problem;
  for (RowIndex row = 0; row < bench.rows->channel_count(); ++row) {
    if (bench.model.channels[row].station % 2 == 0) continue;
    options.subset[row] = 0;
    restricted.variances[row] = absent;
    problem.values_pu[row] = 1e9;
  }
  Solver solver(bench.rows, options, bench.team);
  const Solution first = solver.solve(problem);
  expect_as_reference(bench.model, restricted, first);
  EXPECT_TRUE(same_bits(first, solver.solve(restricted)));
}

// With few stations most zero injections are of no use, until a branch near them opens.
TEST(Solver, FollowsBranchesIntoRegionsThatWereUnobservable) {
  int woken = 0;
  for (int seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    Dice dice(seed);
    Bench bench{with_random_stations(awkward_network(80, dice), 0.12, dice)};
    const Observability observability(bench.rows);
    Solver solver(bench.rows, {}, bench.team);
    for (const double switched : {0.0, 0.1, 0.0, 0.02, 0.02, 0.2, 0.0}) {
      const Problem problem = random_problem(bench.model, *bench.rows, {0.1, 0.05, switched}, dice);
      const Solution& solution = solver.solve(problem);
      expect_as_reference(bench.model, problem, solution, 5);
      EXPECT_TRUE(same_bits(solution, Solver(bench.rows, {}, bench.team).solve(problem)));
      for (RowIndex row = 0; row < bench.rows->size(); ++row)
        woken += solution.used[row] & observability.dormant_rows()[row];
    }
  }
  EXPECT_GT(woken, 50);
}

TEST(Observability, AnswersAfterAnyChangesAsItDoesAtFirst) {
  using enum Observability::WeakRows;
  for (int seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    Dice dice(seed);
    const grid::Model model = with_random_stations(awkward_network(120, dice), dice.between(0.05, 0.6), dice);
    std::vector<InnerNode> inner_nodes;
    for (BranchIndex branch = 0; branch < std::ssize(model.network.branches); ++branch) {
      if (model.network.branches[branch].tap != 1) inner_nodes.push_back({branch, 1});
    }
    const auto rows = std::make_shared<const Rows>(model, inner_nodes);
    const auto weak_rows = seed % 2 == 0 ? count : left_out;
    Observability kept(rows, {}, weak_rows);
    Flags present(rows->size(), 1);
    Flags open = rows->out_of_service();
    for (int round = 0; round < 100; ++round) {
      for (int changes = dice.below(round % 10 == 0 ? 200 : 5); changes > 0; --changes)
        present[dice.below(rows->size())] = dice.chance(0.7) ? 1 : 0;
      for (int changes = dice.below(3); changes > 0; --changes)
        open[dice.below(rows->branch_count())] = dice.chance(0.15) ? 1 : 0;
      Observability fresh(rows, {}, weak_rows);
      ASSERT_EQ(kept.analyse(present, open), fresh.analyse(present, open)) << round;
      ASSERT_EQ(kept.useful_rows(), fresh.useful_rows()) << round;
      ASSERT_EQ(kept.free_buses(), fresh.free_buses()) << round;
      if (weak_rows == left_out || round % 10 != 9) continue;
      std::vector<double> variances(present.size());
      std::ranges::transform(present, variances.begin(),
                             [](std::uint8_t is) { return is != 0 ? 1 : absent; });
      ASSERT_EQ(kept.analyse(present, open),
                Reference(model, std::vector<Complex>(present.size()), variances, open).observable());
    }
  }
}

TEST(Solver, GivesTheSameBitsWhateverTheThreadsAndHistory) {
  Dice dice(5);
  Bench bench = awkward(2500, dice);
  const Problem problem = random_problem(bench.model, *bench.rows, {0.1, 0.02, 0.02}, dice);
  const Solution expected = Solver(bench.rows, {}, bench.team).solve(problem);
  for (const int threads : {2, 5}) {
    Team team(threads);
    Solver solver(bench.rows, {}, team);
    for (int round = 0; round < 5; ++round) {
      solver.solve(random_problem(bench.model, *bench.rows, {0.3, 0, 0.1}, dice));
      ASSERT_TRUE(same_bits(expected, solver.solve(problem)));
    }
  }
}

TEST(Solver, GivesTheSameBitsWhenItFactorsOnlyWhatChanged) {
  Dice dice(15);
  Bench bench = awkward(2500, dice);
  std::mt19937 random(1);
  for (const bool exact : {false, true}) {
    const SolverOptions options{.exact_zero_injections = exact};
    Solver afresh(bench.rows, options, bench.team);
    Solver again(bench.rows, options, bench.team);
    Problem problem = random_problem(bench.model, *bench.rows, {0.2, 0.02, 0.02}, dice);
    again.solve(problem);
    for (int round = 0; round < 60; ++round) {
      const auto row = random() % bench.rows->channel_count();
      Flags changed(problem.variances.size());
      changed[row] = 1;
      if (round % 5 == 0) problem.values_pu[row] += 0.01;
      if (round % 5 == 1) problem.variances[row] *= 2;
      if (round % 5 == 2)
        std::fill_n(&problem.variances[row], std::min<std::size_t>(8, problem.variances.size() - row),
                    absent);
      if (round % 5 == 3) problem.branch_open[random() % problem.branch_open.size()] ^= 1;
      if (round % 10 == 4) again.solve(problem, Want::voltages_only);
      if (round % 7 == 0) again.solve_again(problem, changed, Want::factor_only);
      ASSERT_TRUE(same_bits(afresh.solve(problem), again.solve_again(problem, changed))) << round;
    }
  }
}

// With few stations, the other problem's branches also wake dormant rows.
TEST(Solver, TakesBackAResultAndItsCovariancesAfterAnotherProblem) {
  for (int seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    Dice dice(seed);
    Bench bench{with_random_stations(awkward_network(300, dice), seed % 2 == 0 ? 0.12 : 0.5, dice)};
    const Flags all(bench.rows->size(), 1);
    Solver solver(bench.rows, {}, bench.team);
    for (int round = 0; round < 8; ++round) {
      const auto draw = [&] {
        return random_problem(bench.model, *bench.rows, {0.1, 0.05, dice.chance(0.5) ? 0.1 : 0}, dice);
      };
      const Problem problem = draw();
      const Problem other = draw();
      Solver fresh(bench.rows, {}, bench.team);
      solver.solve(problem);
      solver.set_aside();
      ASSERT_TRUE(same_bits(solver.solve_again(other, all), fresh.solve(other)));
      solver.take_back(problem, all);
      ASSERT_TRUE(same_bits(solver.solution(), fresh.solve(problem)));
      for (BranchIndex branch = 0; branch < bench.rows->branch_count(); ++branch)
        ASSERT_EQ(solver.covariance_across(branch), fresh.covariance_across(branch));
      const NodeIndex far = dice.below(300);
      ASSERT_EQ(solver.covariance(0, far), fresh.covariance(0, far));
    }
  }
}

TEST(Solver, GivesTheSameBitsWithEveryVectorWidth) {
  Dice dice(6);
  Bench bench{with_random_stations(awkward_network(800, dice), 0.9, dice)};
  for (const bool exact : {false, true}) {
    const SolverOptions options{.exact_zero_injections = exact};
    const Problem problem = random_problem(bench.model, *bench.rows, {.model_error = exact ? 0 : 0.02}, dice);
    Solver solver(bench.rows, options, bench.team);
    const Solution rough = solver.solve(problem, Want::voltages_only);
    const Solution expected = solver.solve(problem);
    ASSERT_TRUE(expected.in_doubt.empty());
    Observability observability(bench.rows);
    observability.analyse(Flags(bench.rows->size(), 1), problem.branch_open);
    const NormalEquations::Inputs inputs{problem, expected.used, observability.free_buses()};
    for (const VectorWidth width : {VectorWidth::one, VectorWidth::two, VectorWidth::four}) {
      if (width > widest_vectors()) continue;
      SCOPED_TRACE(static_cast<int>(width));
      Solution solution = expected;
      std::ranges::fill(solution.variances, 0);
      NormalEquations equations(bench.rows, options, bench.team, width);
      equations.solve(inputs, solution);
      EXPECT_TRUE(same_bits(expected, solution));
      equations.solve_roughly(inputs, solution.voltages_pu);
      for_each_flag(expected.observable, 1,
                    [&](BusIndex bus) { ASSERT_EQ(solution.voltages_pu[bus], rough.voltages_pu[bus]); });
    }
  }
}

TEST(Solver, VoltagesOnlyComeCloseToTheFullAnswer) {
  Dice dice(7);
  Bench bench = awkward(300, dice);
  const Problem problem = random_problem(bench.model, *bench.rows, {0.2}, dice);
  Solver solver(bench.rows, {}, bench.team);
  const Solution rough = solver.solve(problem, Want::voltages_only);
  const Solution& full = solver.solve(problem);
  for (BusIndex bus = 0; bus < bench.rows->bus_count(); ++bus) {
    ASSERT_EQ(std::isnan(rough.voltages_pu[bus].real()), full.observable[bus] == 0);
    ASSERT_FALSE(std::abs(rough.voltages_pu[bus] - full.voltages_pu[bus]) >
                 0.01 * std::sqrt(full.variances[bus]));
  }
}

TEST(Solver, TakesValuesThatAreNotNumbersAsAbsent) {
  Dice dice(8);
  Bench bench = awkward(100, dice);
  Problem problem = random_problem(bench.model, *bench.rows, {}, dice);
  Problem cleaned = problem;
  problem.values_pu[0] = {1, no_value};
  problem.values_pu[1] = 1e300;
  problem.variances[2] = no_value;
  problem.variances[3] = 0;
  std::fill_n(cleaned.variances.begin(), 4, absent);
  Solver solver(bench.rows, {}, bench.team);
  const Solution expected = solver.solve(cleaned);
  EXPECT_TRUE(same_bits(expected, solver.solve(problem)));
}

// Buses 1 and 2 are tied by a tiny impedance, and to bus 0 by a larger one.
grid::Model stiff_pair(double reactance_pu) {
  grid::Model model;
  model.network.buses.resize(4);
  model.network.branches = {{.from = 0, .to = 1, .impedance_pu = {0, reactance_pu}},
                            {.from = 1, .to = 2, .impedance_pu = {0, 1e-6}},
                            {.from = 0, .to = 3, .impedance_pu = {0, 0.1}}};
  model.channels = {{.bus = 0},
                    {.kind = grid::ChannelKind::current, .bus = 0, .branch = 0},
                    {.kind = grid::ChannelKind::current, .bus = 1, .branch = 1},
                    {.kind = grid::ChannelKind::current, .bus = 0, .branch = 2}};
  return model;
}

TEST(Solver, RefinesWhereRoundingWouldShow) {
  Bench bench{stiff_pair(0.3)};
  Problem problem(*bench.rows);
  problem.values_pu = {{0.7, 0.6}, {0.3, 0.1}, {0.3, 0.1}, 1};
  problem.variances.assign(4, 1.1e-6);
  const Complex expected = problem.values_pu[0] - Complex{0, 0.3} * problem.values_pu[1];
  Solver solver(bench.rows, {}, bench.team);
  EXPECT_GT(std::abs(solver.solve(problem, Want::voltages_only).voltages_pu[1] - expected), 1e-6);
  const Solution refined = solver.solve(problem);
  EXPECT_LT(std::abs(refined.voltages_pu[1] - expected), 1e-7);

  // Whether the solve before was refined makes no difference.
  EXPECT_TRUE(same_bits(refined, solver.solve(problem)));
  problem.variances[2] = 1e3;
  problem.values_pu[3] = 2;
  EXPECT_TRUE(same_bits(Solver(bench.rows, {}, bench.team).solve(problem), solver.solve(problem)));
}

TEST(Solver, NamesTheBusesThatRoundingHidesAndSolvesTheRest) {
  Bench bench{stiff_pair(1e3)};
  Problem problem(*bench.rows);
  problem.values_pu = {1, 0, 0, 1};
  problem.variances.assign(4, 1e-6);
  Solver solver(bench.rows, {}, bench.team);
  const Solution& solution = solver.solve(problem);
  EXPECT_EQ(solution.observable, Flags(4, 1));
  EXPECT_EQ(solution.in_doubt, (std::vector<BusIndex>{1, 2}));
  EXPECT_TRUE(std::isnan(solution.voltages_pu[1].real()));
  EXPECT_LT(std::abs(solution.voltages_pu[3] - Complex{1, -0.1}), 1e-12);

  const Solution expected = solution;
  const Flags none(4);
  EXPECT_TRUE(same_bits(expected, solver.solve_again(problem, none)));
  solver.set_aside();
  solver.solve(Problem(*bench.rows));
  solver.take_back(problem, Flags(4, 1));
  EXPECT_TRUE(same_bits(expected, solver.solution()));
}

}  // namespace
}  // namespace meridian::solver::testing
