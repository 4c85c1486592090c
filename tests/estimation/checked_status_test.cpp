// Tries to move every bus by 0.02 pu from every one station, through the whole estimator.

#include <random>

#include "estimation/fixtures.hpp"
#include "estimation/full/weights.hpp"
#include "grid/case_file.hpp"
#include "support/files.hpp"

namespace meridian::estimation {
namespace {

class BruteForce {
 public:
  explicit BruteForce(const grid::ModelPtr& model)
      : layout_(model),
        estimator_(model, {}),
        solver_(layout_.rows, {}, team_),
        problem_(*layout_.rows),
        readings_(
            take_snapshot(simulation::World(model, {}, {.start = testing::trial_start}), testing::trial_start)
                .readings),
        honest_(estimator_.estimate(readings_)),
        movable_(layout_.bus_count) {
    const Selection everything(layout_);
    Weights weights(layout_, {.flow = 0.02});
    weights.measure_flows(everything, readings_.values_pu);
    weights.fill(everything, readings_.values_pu, problem_);
    for (StationIndex station = 0; station < std::ssize(model->stations); ++station) attack_from(station);
  }

  int checked = 0;
  int deserving = 0;

  void count() {
    for (BusIndex bus = 0; bus < layout_.bus_count; ++bus) {
      if (!is_target(bus)) continue;
      const bool is_checked = honest_.buses[bus].status == BusStatus::checked;
      EXPECT_FALSE(is_checked && movable_[bus] != 0) << "bus " << bus;
      checked += is_checked ? 1 : 0;
      deserving += 1 - movable_[bus];
    }
  }

 private:
  static constexpr double shift_pu = 0.0201;

  [[nodiscard]] bool is_target(BusIndex bus) const {
    return honest_.buses[bus].status == BusStatus::checked ||
           honest_.buses[bus].status == BusStatus::unchecked;
  }

  // The forgery that moves a bus most for the residuals that it leaves is what the station would read if the
  // state moved by that bus's column of the covariance without the station. Variants of it cover tests of
  // other shapes.
  void attack_from(StationIndex station) {
    const auto [first, last] = layout_.channels_of(station);
    solver::Problem without = problem_;
    for (ChannelIndex channel = first; channel < last; ++channel) without.variances[channel] *= 1e5;
    const Stream<double> variances = solver_.solve(without).variances;
    std::vector<std::pair<BusIndex, std::vector<Complex>>> columns;
    for (BusIndex bus = 0; bus < layout_.bus_count; ++bus) {
      const double sigma = honest_.buses[bus].sigma_pu;
      // Any less, and the residuals would add up to forty sigmas.
      if (!is_target(bus) || variances[bus] - sigma * sigma < std::pow(shift_pu / 40, 2)) continue;
      columns.emplace_back(bus, layout_.rows->node_count()).second[bus] = 1;
      solver_.multiply_by_covariance(columns.back().second);
    }
    solver_.solve(problem_);
    for (const auto& [bus, column] : columns) {
      for (int variant = 0; variant < 12 && movable_[bus] == 0; ++variant) {
        std::vector<Complex> lie;
        for (ChannelIndex channel = first; channel < last; ++channel) {
          const double spread = variant < 4 ? 0 : std::normal_distribution(0.0, 0.1)(random_);
          lie.push_back(layout_.rows->evaluate_at_nodes(channel, column, problem_.branch_open) *
                        (1 + spread));
        }
        try_lie(first, lie, bus, std::polar(shift_pu, variant * std::numbers::pi / 2));
      }
    }
  }

  void try_lie(ChannelIndex first, const std::vector<Complex>& lie, BusIndex target, Complex wanted_shift) {
    std::vector<Complex> shifts(layout_.rows->node_count());
    for (ChannelIndex i = 0; i < std::ssize(lie); ++i) {
      for (const solver::Term& term : layout_.rows->terms(first + i)) {
        shifts[term.node] += std::conj(term.coefficient) * lie[i] / problem_.variances[first + i];
      }
    }
    solver_.multiply_by_covariance(shifts);
    // A forged current changes its own weight, so the first try may fall short.
    for (const double scale : {1.0, 1.2}) {
      Readings forged = readings_;
      forged.time -= 10s;  // The status counts on no memory of the injections.
      for (ChannelIndex i = 0; i < std::ssize(lie); ++i)
        forged.values_pu[first + i] += lie[i] * scale * wanted_shift / shifts[target];
      const State state = estimator_.estimate(forged);
      if (state.findings != honest_.findings) return;
      for (BusIndex bus = 0; bus < layout_.bus_count; ++bus) {
        if (std::abs(state.buses[bus].voltage_pu - honest_.buses[bus].voltage_pu) >= 0.02) movable_[bus] = 1;
      }
      if (movable_[target] != 0) return;
    }
  }

  Layout layout_;
  StateEstimator estimator_;
  Team team_{1};
  solver::Solver solver_;
  solver::Problem problem_;
  Readings readings_;
  State honest_;
  Flags movable_;
  std::mt19937_64 random_{5};
};

void expect_sound_and_nearly_complete(const std::vector<grid::Network>& networks) {
  int checked = 0;
  int deserving = 0;
  for (std::size_t index = 0; index < networks.size(); ++index) {
    // The status counts on no limits.
    BruteForce force(testing::without_limits(*testing::trial_model(networks[index], index + 1)));
    force.count();
    std::printf("%zu buses: %d checked, of %d that deserve it\n", networks[index].buses.size(), force.checked,
                force.deserving);
    checked += force.checked;
    deserving += force.deserving;
  }
  EXPECT_GE(checked, 0.9 * deserving);
}

TEST(CheckedStatus, OnGeneratedGrids) {
  expect_sound_and_nearly_complete(
      {grid::generate_network(120, 1), grid::generate_network(200, 2), grid::generate_network(300, 3)});
}

// The simulator's instruments are better than the default says, and the residuals show that.
TEST(CheckedStatus, AtTheDefaultSigmas) {
  std::vector<grid::Network> networks{grid::generate_network(200, 2), grid::generate_network(300, 6)};
  if (const auto file = testing::outside_data() / "grids/case118.m"; exists(file))
    networks.push_back(grid::read_case(file));
  for (grid::Network& network : networks) {
    const grid::ModelPtr model = testing::trial_model(std::move(network), 2);
    BruteForce force(testing::without_limits(*testing::with_default_sigmas(*model)));
    force.count();
    EXPECT_GE(force.checked, 0.8 * force.deserving);
  }
}

// For pairs of unsigned neighbours in turn: every station near them is absent, and so is a share of the rest.
// The first `liars` of the pair turn their readings, as a replay does.
testing::Score score_of_isolated_pairs(int liars, double absent_share) {
  const grid::ModelPtr& model = testing::trial_grid();
  const Layout layout(model);
  const simulation::Snapshot truth =
      take_snapshot(simulation::World(model, {}, {.start = testing::trial_start}), testing::trial_start);
  StateEstimator estimator(model, {.is_steady = true});
  estimator.estimate(truth.readings);
  std::mt19937_64 random(1);
  testing::Score score;
  for (std::size_t at = 0; at < layout.line_end_pairs.size(); at += 20) {
    const std::array pair{layout.owners[layout.line_end_pairs[at].first],
                          layout.owners[layout.line_end_pairs[at].second]};
    if (pair[0] == pair[1] || layout.is_signed(pair[0]) || layout.is_signed(pair[1])) continue;
    std::vector<BusIndex> seen;
    for (const Meter& meter : layout.meters) {
      if (std::ranges::count(pair, meter.station) > 0) seen.push_back(meter.seen_bus);
    }
    Flags near;
    mark_around(layout, seen, 2, near);
    Readings readings = truth.readings;
    for (StationReading& station : readings.stations) {
      if (std::bernoulli_distribution(absent_share)(random)) station = {};
    }
    for (const Meter& meter : layout.meters) {
      if (near[meter.seen_bus] != 0) readings.stations[meter.station] = {};
    }
    for (const StationIndex station : pair) readings.stations[station] = truth.readings.stations[station];
    for (const StationIndex station : std::span(pair).first(liars)) {
      for (auto [channel, last] = layout.channels_of(station); channel < last; ++channel)
        readings.values_pu[channel] *= std::polar(1.0, 0.1);
    }
    score.add(*model, truth, estimator.estimate(readings));
  }
  return score;
}

// Two that no reading ties to the rest read just as they would if their buses had really turned.
TEST(CheckedStatus, BehindGapsItTakesATieToASignedStation) {
  EXPECT_EQ(score_of_isolated_pairs(1, 0).far_checked, 0);
  EXPECT_EQ(score_of_isolated_pairs(2, 0).far_checked, 0);
}

TEST(CheckedStatus, OnAThinTimestampItTakesATieToASignedStation) {
  const testing::Score score = score_of_isolated_pairs(2, 0.45);
  EXPECT_EQ(score.far_checked, 0);
  EXPECT_GT(score.count(BusStatus::checked), 100 * score.timestamps);
}

TEST(CheckedStatus, OnPublicGrids) {
  SKIP_WITHOUT_OUTSIDE_DATA();
  std::vector<grid::Network> networks;
  for (const char* name : {"case_ieee30.m", "case57.m", "case118.m", "case300.m"})
    networks.push_back(grid::read_case(testing::outside_data() / "grids" / name));
  expect_sound_and_nearly_complete(networks);
}

}  // namespace
}  // namespace meridian::estimation
