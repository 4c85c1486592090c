// Signed channels freeze at any frame and the grid steps at any other, among gaps and restarts. Five replicas
// take turns, so none reads two timestamps in a row.

#include <gtest/gtest.h>

#include <random>

#include "estimation/memory/memory.hpp"
#include "estimation/trial.hpp"
#include "replica/signed_devices.hpp"

namespace meridian::estimator {
namespace {

class FrozenPhasors : public ::testing::TestWithParam<int> {
 protected:
  static constexpr int frames = 300;

  struct Replica {
    explicit Replica(const grid::ModelPtr& model) : estimator(model, {}) {}
    estimation::StateEstimator estimator;
    estimation::Memory memory{15s};
  };

  // The device goes on with what it last measured. Its frames may be lost for a while before, and it may
  // freeze among those.
  struct Hang {
    grid::StationIndex station;
    std::uint64_t channels;  // A bit for each.
    int gap_from, from, gap_until, until;
    std::vector<Complex> held_pu{};
  };

  int draw(int least, int most) { return least + static_cast<int>(random_() % (most - least + 1)); }

  grid::ModelPtr draw_model() {
    grid::Model model = *testing::trial_model(grid::generate_network(draw(100, 160), GetParam()), GetParam(),
                                              {.signed_share = 0.3});
    for (grid::Station& station : model.stations) {
      if (station.is_signed() && draw(1, 5) == 1) station.rate = 60 / draw(2, 6);
    }
    return grid::seal(std::move(model));
  }

  std::vector<Hang> draw_hangs() {
    std::vector<Hang> hangs;
    const int together = draw(1, 3) == 1 ? draw(0, frames - 60) : -1;
    for (grid::StationIndex station = 0; station < std::ssize(model_->stations); ++station) {
      if (!model_->stations[station].is_signed() || (together < 0 && draw(1, 2) == 1)) continue;
      const int from = together < 0 ? draw(0, frames - 60) : together;
      const int gap = draw(1, 3) == 1 ? draw(1, 30) : 0;
      hangs.push_back({station, together >= 0 || draw(1, 2) == 1 ? ~0ULL : random_(), from - gap, from,
                       from + gap, from + gap + draw(1, 90)});
    }
    return hangs;
  }

  void apply(Hang& hang, int frame, estimation::Readings& readings) const {
    const grid::Station& station = model_->stations[hang.station];
    std::optional<estimation::Reason>& unusable = readings.stations[hang.station].unusable;
    if (unusable || frame >= hang.until) return;
    const auto values_pu =
        std::span(readings.values_pu).subspan(station.first_channel, station.channel_count);
    if (frame <= hang.from || hang.held_pu.empty()) hang.held_pu.assign(values_pu.begin(), values_pu.end());
    for (std::size_t at = 0; at < values_pu.size(); ++at) {
      if ((hang.channels >> at % 64 & 1) != 0) values_pu[at] = hang.held_pu[at];
    }
    if (frame >= hang.gap_from && frame < hang.gap_until) unusable = estimation::Reason::no_frame;
  }

  void play(std::vector<Hang> hangs);

  std::mt19937_64 random_{static_cast<std::uint64_t>(GetParam())};
  grid::ModelPtr model_ = draw_model();
  simulation::World world_{model_, {}, {.seed = random_(), .start = testing::trial_start}};
};

void FrozenPhasors::play(std::vector<Hang> hangs) {
  testing::SignedDevices devices(world_, [&](StationId) { return draw(1, 3) == 1; });
  std::array<std::optional<Replica>, 5> replicas;
  const int all_restart = draw(0, frames - 1);
  // The network is linear, so any state times a number is another.
  Complex step = 1;
  int outside = 0, wrong = 0, anchored = 0;
  for (int frame = 0; frame < frames; ++frame) {
    if (draw(1, 100) == 1) replicas.at(draw(0, 4)).reset();
    for (std::optional<Replica>& replica : replicas) {
      if (!replica || frame == all_restart) replica.emplace(model_);
    }
    if (draw(1, 10) == 1) step = std::polar(draw(96, 104) / 100.0, std::arg(step) + draw(-20, 20) / 100.0);
    const Slot slot = testing::trial_start + frame;
    simulation::Snapshot snapshot = take_snapshot(world_, slot);
    estimation::Readings& readings = snapshot.readings;
    for (Complex& value_pu : readings.values_pu) value_pu *= step;
    for (Hang& hang : hangs) apply(hang, frame, readings);
    devices.pass(slot, readings);

    Replica& proposer = *replicas.at(frame % 5);
    proposer.memory.learn(*model_, readings);
    const estimation::Remembered remembered = proposer.memory.recall(*model_, readings);
    const estimation::State state = *proposer.estimator.conclude(readings, &remembered);
    for (std::optional<Replica>& replica : replicas)
      replica->memory.learn(*model_, readings.time, state.findings);
    for (std::size_t index = 0; index < state.buses.size(); ++index) {
      const estimation::BusState& bus = state.buses[index];
      const double error_pu = std::abs(bus.voltage_pu - step * snapshot.voltages_pu[index]);
      outside += error_pu > std::fmin(bus.bound_pu, bus.loose_bound_pu) ? 1 : 0;
      wrong += bus.status <= estimation::BusStatus::unchecked && error_pu > std::max(0.01, 6 * bus.sigma_pu);
      anchored += bus.status == estimation::BusStatus::anchored ? 1 : 0;
    }
  }
  EXPECT_EQ(outside, 0);
  EXPECT_EQ(wrong, 0);
  EXPECT_GT(anchored, 2 * frames);
}

TEST_P(FrozenPhasors, BreakNoBoundAndLeaveNoTrustedValueWrong) { play(draw_hangs()); }

// The two agree with each other. What only the unsigned one shows is then any one liar's word.
TEST_P(FrozenPhasors, AreNoWitnessForAnUnsignedNeighbourThatReturnsFrozenToo) {
  const auto owner = [&](const grid::Channel& one) -> const grid::Station& {
    return model_->stations[one.station];
  };
  for (const grid::Channel& own : model_->channels) {
    const auto other = std::ranges::find_if(model_->channels, [&](const grid::Channel& one) {
      return one.branch >= 0 && one.branch == own.branch && !owner(one).is_signed();
    });
    if (!owner(own).is_signed() || other == model_->channels.end()) continue;
    return play({{own.station, ~0ULL, 100, 130, 200, 240}, {other->station, ~0ULL, 100, 130, 200, 240}});
  }
  FAIL() << "no signed station has an unsigned neighbour";
}

// Integers that repeat by chance are left out. That must not cost much.
TEST_P(FrozenPhasors, AreSeldomSuspectedOfSoundIntegers) {
  std::array<int, 2> anchored{};
  for (const bool integers : {false, true}) {
    testing::SignedDevices devices(world_, [&](StationId) { return integers; });
    estimation::StateEstimator estimator(model_, testing::steady);
    for (Slot slot = testing::trial_start; slot < testing::trial_start + 60; ++slot) {
      estimation::Readings readings = take_snapshot(world_, slot).readings;
      devices.pass(slot, readings);
      for (const estimation::BusState& bus : estimator.estimate(readings).buses)
        anchored.at(integers ? 1 : 0) += bus.status == estimation::BusStatus::anchored ? 1 : 0;
    }
  }
  EXPECT_GT(anchored[1], 0.95 * anchored[0]);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FrozenPhasors, ::testing::Range(0, 40));

}  // namespace
}  // namespace meridian::estimator
