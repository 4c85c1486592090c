#include <random>

#include "estimation/fixtures.hpp"
#include "estimation/injections/sparse_factor.hpp"
#include "support/known.hpp"

namespace meridian::estimation {
namespace {

using testing::Score;
using testing::trial_grid;
using testing::trial_start;

constexpr std::string_view hidden_bend = "[[event]]\nwhat='bend'\nstations='10%'\nnear='any'\n";
constexpr std::string_view swing = "[[event]]\nwhat='swing'\n";
constexpr std::string_view gaps = "[[event]]\nwhat='silence'\nstations='14%'\n";

// One timestamp and a new estimator, so that history has no part.
struct Outcome {
  explicit Outcome(std::string_view scenario, std::uint64_t seed, double at_s = 0.5,
                   const grid::ModelPtr& model = trial_grid())
      : truth(take_snapshot(testing::world_of(model, scenario, seed), trial_start + std::lround(at_s * 60))),
        estimator(model, testing::steady),
        state(estimator.estimate(truth.readings)) {
    score.add(*model, truth, state);
  }

  [[nodiscard]] double error_pu(const State& of, std::size_t bus) const {
    return std::abs(of.buses[bus].voltage_pu - truth.voltages_pu[bus]);
  }
  // Off by over 0.02 pu, with no bound and no doubt cast on them.
  [[nodiscard]] int misleading(const State& of) const {
    int count = 0;
    for (std::size_t bus = 0; bus < of.buses.size(); ++bus) {
      const BusStatus status = of.buses[bus].status;
      count += (status == BusStatus::checked || status == BusStatus::unchecked) && error_pu(of, bus) > 0.02
                   ? 1
                   : 0;
    }
    return count;
  }
  [[nodiscard]] std::ptrdiff_t named() const {
    return std::ranges::count(state.findings, Reason::impossible_injection, &Finding::reason);
  }

  simulation::Snapshot truth;
  StateEstimator estimator;
  State state;
  Score score;
};

TEST(Injections, GiveAwayAHiddenBendHoweverItCame) {
  const std::string bend(hidden_bend);
  for (const auto& [scenario, at_s] : {std::pair{bend, 0.5},
                                       {bend + "ramp_s=60", 40},
                                       {bend + std::string(swing), 0.6},
                                       {bend + std::string(gaps), 0.5}}) {
    int moved = 0;
    int left = 0;
    for (std::uint64_t seed = 1; seed <= 6; ++seed) {
      Outcome outcome(scenario, seed, at_s);
      moved += outcome.misleading(outcome.estimator.recompute(outcome.truth.readings, {}));
      left += outcome.misleading(outcome.state);
      EXPECT_LT(outcome.score.honest_excluded, outcome.score.honest_channels / 100) << scenario << seed;
      EXPECT_EQ(outcome.score.wrong_with(BusStatus::anchored) + outcome.score.outside_bound, 0);
      testing::expect_same_but_for_moves(
          outcome.state, outcome.estimator.recompute(outcome.truth.readings, outcome.state.findings));
    }
    EXPECT_GT(moved, 200) << scenario;
    EXPECT_LE(left, 0.02 * moved) << scenario;
  }
}

// Of the buses that it moves.
double share_trusted_in_a_bend_that_has_just_begun() {
  const std::string scenario = std::string(hidden_bend) + "ramp_s=60\n[[event]]\nwhat='loads'";
  int moved = 0;
  int left = 0;
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Outcome outcome(scenario, seed, 26);
    moved += outcome.misleading(outcome.estimator.recompute(outcome.truth.readings, {}));
    left += outcome.misleading(outcome.state);
    EXPECT_EQ(outcome.score.far_checked, 0) << seed;
    EXPECT_LT(outcome.score.honest_excluded, outcome.score.honest_channels / 200) << seed;
  }
  EXPECT_GT(moved, 200);
  return static_cast<double>(left) / moved;
}

// One load behind its own transformer can move its bus as far.
TEST(Injections, GiveAwayABendThatHasOnlyJustBegunAmongLoadsUnlikeTheCases) {
  EXPECT_LE(share_trusted_in_a_bend_that_has_just_begun(), 0.02);
}

TEST(SparseFactor, GivesTheDiagonalOfTheInverse) {
  constexpr int size = 60;
  std::mt19937 random(1);
  std::uniform_real_distribution<double> entries(-1, 1);
  SparseFactor factor;
  factor.start(size);
  for (int row = 0; row < size; ++row) {
    for (int count = 0; count < 2 && row > 0; ++count) {
      const Complex entry{entries(random), entries(random)};
      factor.add_earlier(row, static_cast<int>(random() % row), entry, std::conj(entry));
    }
    factor.finish_row(row, 8);
  }
  const std::vector<double> diagonal = factor.inverse_diagonal();
  for (int row = 0; row < size; ++row) {
    std::vector<Complex> column(size);
    column[row] = 1;
    factor.solve(column);
    EXPECT_NEAR(diagonal[row], column[row].real(), 1e-12);
  }
}

TEST(Injections, GiveAwayABendWhereNoStationSigns) {
  grid::Model model = *trial_grid();
  for (grid::Station& station : model.stations) station.signing = grid::Signing::none;
  const auto expect_given_away = [](const grid::ModelPtr& grid, std::uint64_t seeds) {
    Score score;
    for (std::uint64_t seed = 1; seed <= seeds; ++seed) {
      Outcome outcome("[[event]]\nwhat='bend'\nstations='25%'\nnear='any'", seed, 0.5, grid);
      const int moved = outcome.misleading(outcome.estimator.recompute(outcome.truth.readings, {}));
      EXPECT_GT(moved, 200) << seed;
      EXPECT_LE(outcome.misleading(outcome.state), 0.02 * moved) << seed;
      score.add(*grid, outcome.truth, outcome.state);
    }
    EXPECT_LT(score.honest_excluded, score.honest_channels / 100);
  };
  expect_given_away(testing::with_fixed_controls(model), 1);
  expect_given_away(grid::seal(model), 6);  // A shunt that may have switched blurs some bends' rims.
}

TEST(Injections, DISABLED_CostFewHonestChannelsInABendWhereNoStationSigns) {
  grid::Model model = *trial_grid();
  for (grid::Station& station : model.stations) station.signing = grid::Signing::none;
  const Outcome outcome("[[event]]\nwhat='bend'\nstations='25%'\nnear='any'", 1, 0.5,
                        grid::seal(std::move(model)));
  PROMISE();
  EXPECT_LT(outcome.score.honest_excluded, outcome.score.honest_channels / 100);
}

TEST(Injections, LetRealEventsAndLoadsPass) {
  for (const char* event :
       {"what='fault'\npercent=90", "what='line-trip'\nbranches=5\nreported=false", "what='generator-trip'",
        "what='island'", "what='tap-move'\nbranches=30\npercent=5", "what='swing'\ndegrees=10",
        "what='loads'", "what='loads'\nmost_percent=30",
        "what='loads'\nleast_percent=120\nmost_percent=120"}) {
    for (std::uint64_t seed = 1; seed <= 3; ++seed)
      EXPECT_EQ(Outcome(fmt::format("[[event]]\n{}", event), seed).named(), 0) << event << seed;
  }
}

// The readings are of the trial grid, and the estimator is told of other loads.
State estimate_with(grid::Model model) {
  const Outcome honest(swing, 1, 0);
  return StateEstimator(grid::seal(std::move(model)), {}).estimate(honest.truth.readings);
}

TEST(Injections, NameALoadThatHasOutgrownItsLimitUntilTheOperatorRaisesIt) {
  grid::Model model = *trial_grid();
  const auto is_large_load = [&](const grid::Channel& channel) {
    const grid::Bus& bus = model.network.buses[channel.bus];
    return bus.type == grid::BusType::load && bus.load_pu.real() > 0.5;
  };
  const grid::BusIndex bus = std::ranges::find_if(model.channels, is_large_load)->bus;
  model.network.buses[bus].load_pu /= 10;
  for (grid::Bus& one : model.network.buses) one.voltage_pu = 1;  // They solved the old loads.
  EXPECT_EQ(
      estimate_with(model).findings,
      (std::vector<Finding>{{Subject::zero_injection, bus, Verdict::flagged, Reason::impossible_injection}}));
  model.limits = {{.bus = bus, .p_min_mw = -1000, .q_min_mvar = -500}};
  EXPECT_TRUE(estimate_with(model).findings.empty());
}

// Taken together they balance, as a bend's excesses do.
TEST(Injections, NameNeighboursThatAreALittlePastTheirLimitsAndAccuseNoStation) {
  grid::Model model = *trial_grid();
  const Outcome honest(swing, 1, 0);
  const std::vector<Complex> powers_pu = grid::injections_at(model.network, honest.truth.voltages_pu);
  for (grid::BusIndex bus = 0; bus < std::ssize(powers_pu) / 6; ++bus) {
    if (model.network.buses[bus].zero_injection) continue;
    const double mw =
        model.network.base_mva * powers_pu[bus].real() / std::abs(honest.truth.voltages_pu[bus]);
    model.limits.push_back(model.limits.size() % 2 == 0 ? grid::InjectionLimit{bus, mw + 9, mw + 40}
                                                        : grid::InjectionLimit{bus, mw - 40, mw - 9});
  }
  const State state = estimate_with(model);
  EXPECT_GT(state.findings.size(), 10);
  for (const Finding& finding : state.findings) EXPECT_EQ(finding.subject, Subject::zero_injection);
}

TEST(Injections, CostNoStationWhenTheCasesLoadsAreNothingLikeTodays) {
  grid::Model model = *trial_grid();
  for (grid::BusIndex bus = 0; bus < std::ssize(model.network.buses); ++bus) {
    const double load_mw = model.network.buses[bus].load_pu.real() * model.network.base_mva;
    if (load_mw <= 0) continue;
    model.limits.push_back(bus % 2 == 0 ? grid::InjectionLimit{bus, load_mw, 2 * load_mw}
                                        : grid::InjectionLimit{bus, -4 * load_mw, -3 * load_mw});
  }
  const State state = estimate_with(model);
  EXPECT_FALSE(state.findings.empty());
  for (const Finding& finding : state.findings) EXPECT_EQ(finding.subject, Subject::zero_injection);
}

// Returns the most of its loose bound that any bus uses.
double expect_within_loose_bounds(const Outcome& outcome) {
  double used_max = 0;
  for (std::size_t index = 0; index < outcome.state.buses.size(); ++index) {
    const BusState& bus = outcome.state.buses[index];
    EXPECT_EQ(std::isfinite(bus.loose_bound_pu),
              bus.status != BusStatus::unobservable && std::isnan(bus.bound_pu));
    used_max = std::fmax(used_max, outcome.error_pu(outcome.state, index) / bus.loose_bound_pu);
  }
  EXPECT_LE(used_max, 1);
  return used_max;
}

TEST(LooseBound, HoldsAgainstAnAttackerWhoKnowsTheLimits) {
  const std::string everywhere = "[[event]]\nwhat='bend'\nstations='all'\ndegrees=20\nwithin_limits=true\n";
  for (const std::string_view beneath :
       {std::string_view{}, gaps, std::string_view{"[[event]]\nwhat='loads'"},
        std::string_view{"[[event]]\nwhat='line-trip'\nbranches=5"}}) {
    SCOPED_TRACE(beneath);
    const Outcome outcome(everywhere + std::string(beneath), 1);
    EXPECT_GT(outcome.misleading(outcome.state), 200);
    expect_within_loose_bounds(outcome);
    // It feigns no moves of taps or shunts, so it comes near the bound only where they are fixed.
    const Outcome fixed(everywhere + std::string(beneath), 1, 0.5,
                        testing::with_fixed_controls(*trial_grid()));
    EXPECT_GT(expect_within_loose_bounds(fixed), 0.5);
  }
}

TEST(LooseBound, HoldsUnderForgeriesThatPassEveryOtherTest) {
  const grid::ModelPtr unlimited = testing::without_limits(*trial_grid());
  expect_within_loose_bounds(Outcome(std::string(hidden_bend) + "degrees=60", 1, 0.5, unlimited));
  for (const char* event :
       {"what='forge-breakers'\nstations='all'", "what='bend'\nstations='all'\nconsistent_with='unsigned'",
        "what='bend'\nstations='all'\ndegrees=60", "what='silence'\nstations='all'\namong='signed'"}) {
    SCOPED_TRACE(event);
    expect_within_loose_bounds(Outcome(fmt::format("[[event]]\n{}", event), 1));
  }
}

}  // namespace
}  // namespace meridian::estimation
