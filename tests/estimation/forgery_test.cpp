#include <random>
#include <thread>

#include "estimation/fixtures.hpp"
#include "support/known.hpp"

namespace meridian::estimation {
namespace {

// Does something different to the unsigned stations each time, from the subtle to the absurd.
class Forger {
 public:
  explicit Forger(const grid::Model& model) : model_(model) {}

  void forge(Readings& readings) {
    const double share = pick({0.01, 0.1, 0.5, 1});
    const Complex common_turn = std::polar(1.0, to_radians(pick({0.2, 0.5, 1, 3, 180})));
    const auto manner = random_() % 8;
    for (grid::StationIndex index = 0; index < std::ssize(model_.stations); ++index) {
      const grid::Station& station = model_.stations[index];
      if (station.is_signed() || !chance(share)) continue;
      const auto values = std::span(readings.values_pu).subspan(station.first_channel, station.channel_count);
      const auto own_manner = manner == 7 ? random_() % 7 : manner;
      if (own_manner == 5) readings.stations[index].unusable = Reason::no_frame;
      if (own_manner == 6) {
        readings.rivals.push_back(
            {index, static_cast<NodeId>(1 + random_() % 3), {values.begin(), values.end()}});
      }
      for (Complex& value : values) value = forged(value, own_manner, common_turn);
    }
    for (std::size_t breaker = 0; breaker < model_.breakers.size(); ++breaker) {
      if (!model_.stations[model_.breakers[breaker].station].is_signed() && chance(share / 2))
        readings.breakers[breaker] = BreakerReading::open;
    }
  }

 private:
  Complex forged(Complex value, std::uint64_t manner, Complex common_turn) {
    constexpr double infinity = std::numeric_limits<double>::infinity();
    switch (manner) {
      case 1:
        return chance(0.3) ? Complex{pick({no_value, infinity, -infinity, 1e30, 1e300, 9000, 2.9, 1e-300}),
                                     pick({0, 0, no_value})}
                           : value;
      case 2:
        return chance(0.5) ? 0 : value;
      case 3:
        return value * std::polar(pick({0.98, 1, 1.01, 1.1}), pick({0, 0.01, -0.02}));
      case 4:
        return value * 1.02;
      default:
        return value * common_turn;
    }
  }
  bool chance(double probability) { return static_cast<double>(random_() % 10'000) < probability * 10'000; }
  double pick(std::initializer_list<double> choices) {
    return std::data(choices)[random_() % choices.size()];
  }

  const grid::Model& model_;
  std::mt19937_64 random_{11};
};

class Forgeries : public ::testing::Test {
 protected:
  explicit Forgeries(const grid::PlacementOptions& options = {})
      : model_(testing::trial_model(grid::generate_network(600, 3), 3, options)) {}

  // Calls check(honest readings, forged snapshot) on a grid whose impedances and sensors are a little off.
  template <class Check>
  void for_many(int count, const Check& check) {
    const simulation::World world = testing::world_of(model_,
                                                      "[[event]]\nwhat='wrong-impedances'\npercent=2\n"
                                                      "[[event]]\nwhat='bias'\nstations='all'\npercent=0.2");
    Forger forger(*model_);
    for (int trial = 0; trial < count && !HasFailure(); ++trial) {
      SCOPED_TRACE(trial);
      simulation::Snapshot snapshot = take_snapshot(world, testing::trial_start + trial);
      const Readings honest = snapshot.readings;
      forger.forge(snapshot.readings);
      check(honest, snapshot);
    }
  }

  void expect_true_bounds(int bounded_min) {
    for_many(300, [&](const Readings&, const simulation::Snapshot& snapshot) {
      const State state = estimator_.estimate(snapshot.readings);
      int bounded = 0;
      for (std::size_t index = 0; index < state.buses.size(); ++index) {
        const BusState& bus = state.buses[index];
        ASSERT_EQ(std::isfinite(std::abs(bus.voltage_pu) + bus.sigma_pu),
                  bus.status != BusStatus::unobservable);
        ASSERT_FALSE(bus.status == BusStatus::anchored && std::isnan(bus.bound_pu));
        ASSERT_FALSE(std::abs(bus.voltage_pu - snapshot.voltages_pu[index]) > bus.bound_pu)
            << "bus " << index;
        bounded += bus.bound_pu > 0 ? 1 : 0;
      }
      EXPECT_GT(bounded, bounded_min);
    });
  }

  grid::ModelPtr model_;
  StateEstimator estimator_{model_, testing::steady};
  StateEstimator other_{model_, {.threads = 3, .is_steady = true}};
};

TEST_F(Forgeries, NoBusLeavesItsBoundAndNoValueIsNonsense) { expect_true_bounds(75); }

TEST_F(Forgeries, DISABLED_ATenthOfTheStationsBoundAQuarterOfTheBuses) {
  PROMISE();
  expect_true_bounds(150);
}

class ForgeriesWithMoreSigned : public Forgeries {
 protected:
  ForgeriesWithMoreSigned() : Forgeries({.signed_share = 0.12}) {}
};

TEST_F(ForgeriesWithMoreSigned, AQuarterOfTheBusesKeepTrueBounds) { expect_true_bounds(150); }

TEST_F(Forgeries, TheSignedSolveIsTheSameToTheBitAndNoSignedReadingIsExcluded) {
  for_many(100, [&](const Readings& honest, const simulation::Snapshot& snapshot) {
    other_.estimate(honest);
    for (const Finding& finding : estimator_.estimate(snapshot.readings).findings) {
      if (finding.verdict != Verdict::excluded || finding.subject > Subject::channel) continue;
      const auto station =
          finding.subject == Subject::station ? finding.index : model_->channels[finding.index].station;
      ASSERT_FALSE(model_->stations[station].is_signed()) << to_string(finding.reason);
    }
    const SignedState& a = estimator_.signed_state();
    const SignedState& b = other_.signed_state();
    ASSERT_TRUE(std::ranges::equal(a.voltages_pu, b.voltages_pu, testing::same_bits<Complex>));
    ASSERT_EQ(a.variances, b.variances);
  });
}

TEST_F(Forgeries, ThreadsChangeNothing) {
  for_many(60, [&](const Readings&, const simulation::Snapshot& snapshot) {
    const State state = estimator_.estimate(snapshot.readings);
    const State threaded = other_.estimate(snapshot.readings);
    EXPECT_EQ(state.findings, threaded.findings);
    testing::expect_same_buses(state, threaded);
  });
}

TEST_F(Forgeries, HeadStartsChangeNothingWhateverTheyWereGiven) {
  StateEstimator without(model_, {});
  StateEstimator with(model_, {.threads = 3});
  int trial = 0;
  for_many(72, [&](const Readings& honest, const simulation::Snapshot& snapshot) {
    const Readings& last = trial < 24 ? honest : snapshot.readings;
    Readings one_path = last;
    for (StationReading& station : one_path.stations) station = {station.unusable, 1, 0};
    Readings fewer = last;
    for (std::size_t station = 0; station < fewer.stations.size(); station += 5) fewer.stations[station] = {};
    Readings later = last;
    later.time += 2s;
    const std::array<const Readings*, 6> guesses{&last,  &one_path, &fewer,
                                                 &later, &honest,   &snapshot.readings};

    const std::jthread beside([&, guess = guesses.at(trial / 6 % 6)] { with.solve_signed_ahead(*guess); });
    with.solve_ahead(*guesses.at(trial++ % 6));
    const State ahead = with.estimate(last);
    const State plain = without.estimate(last);
    EXPECT_EQ(plain.findings, ahead.findings);
    testing::expect_same_buses(plain, ahead);
  });
}

TEST_F(Forgeries, AHeadStartThatIsCutShortChangesNothing) {
  int trial = 0;
  for_many(60, [&](const Readings& honest, const simulation::Snapshot& snapshot) {
    const Readings& last = trial < 30 ? honest : snapshot.readings;
    std::stop_source stop;
    const std::jthread beside([&stop, wait = trial % 15 * 60us] {
      std::this_thread::sleep_for(wait);
      stop.request_stop();
    });
    other_.solve_ahead(trial++ % 2 == 0 ? honest : snapshot.readings, nullptr, stop.get_token());
    const State after = other_.estimate(last);
    const State plain = estimator_.estimate(last);
    EXPECT_EQ(plain.findings, after.findings);
    testing::expect_same_buses(plain, after);
  });
}

TEST_F(Forgeries, AStateMadeAheadStandsIfOnlyTheUsualSecondCopiesFollow) {
  for_many(3, [&](const Readings& honest, const simulation::Snapshot&) {
    Readings both_paths = honest;
    for (StationReading& station : both_paths.stations) station = {station.unusable, 1, 2};
    Readings one_path = honest;
    for (StationReading& station : one_path.stations) station = {station.unusable, 1, 0};

    const StatePtr ahead = other_.solve_ahead(one_path);
    EXPECT_EQ(ahead, other_.conclude(both_paths));
    testing::expect_same_buses(estimator_.estimate(both_paths), *ahead);
  });
}

TEST_F(Forgeries, WitnessesFoundRoundEarlierGapsChangeNoStatus) {
  std::mt19937 random(1);
  std::vector<bool> is_silent(model_->stations.size());
  for_many(25, [&](Readings readings, const simulation::Snapshot&) {
    for (std::size_t station = 0; station < is_silent.size(); ++station) {
      if (random() % 4 == 0) is_silent[station] = random() % 6 == 0;
      if (is_silent[station]) readings.stations[station] = {};
    }
    const State state = estimator_.estimate(readings);
    testing::expect_same_but_for_moves(
        state, StateEstimator(model_, testing::steady).recompute(readings, state.findings));
  });
}

TEST_F(Forgeries, TheFindingsAreEnoughToRecomputeTheState) {
  for_many(150, [&](const Readings&, const simulation::Snapshot& snapshot) {
    const State state = estimator_.estimate(snapshot.readings);
    testing::expect_same_but_for_moves(state, other_.recompute(snapshot.readings, state.findings));
  });
}

TEST_F(Forgeries, RecomputingLeavesOutFramesThatCameAfterTheEstimate) {
  for_many(5, [&](const Readings& whole, const simulation::Snapshot&) {
    Readings early = whole;
    for (std::size_t station = 0; station < early.stations.size(); station += 7) early.stations[station] = {};
    const State state = estimator_.estimate(early);
    testing::expect_same_but_for_moves(state, other_.recompute(whole, state.findings));
  });
}

}  // namespace
}  // namespace meridian::estimation
