// A signed sensor goes wrong and is contradicted. Then its neighbours fall silent or go wrong themselves, and
// the replicas lose their disks. No bound may break, and mending everything must end the dispute.

#include <random>

#include "estimation/fixtures.hpp"
#include "estimation/layout.hpp"
#include "estimation/memory/memory.hpp"

namespace meridian::estimation {
namespace {

class Disputes : public ::testing::TestWithParam<int> {
 protected:
  struct Replica {
    explicit Replica(const grid::ModelPtr& model) : estimator(model, {}) {}
    StateEstimator estimator;
    Memory memory{15s};
  };
  enum class Trouble : std::uint8_t { none, silent, one_spoilt, one_missing };

  int draw(int least, int most) { return least + static_cast<int>(random_() % (most - least + 1)); }
  [[nodiscard]] auto values_of(grid::StationIndex index, Readings& readings) const {
    const grid::Station& station = model_->stations[index];
    return std::span(readings.values_pu).subspan(station.first_channel, station.channel_count);
  }

  // A voltage or a current is too small, or the clock is wrong.
  void draw_fault() {
    do {
      bad_ = draw(0, static_cast<int>(model_->stations.size()) - 1);
    } while (!model_->stations[bad_].is_signed());
    factors_.assign(model_->stations[bad_].channel_count, 1);
    if (GetParam() % 2 == 0) {
      std::ranges::fill(factors_, std::polar(1.0, draw(3, 20) / 100.0));
    } else {
      factors_.at(draw(0, static_cast<int>(factors_.size()) - 1)) = draw(50, 95) / 100.0;
    }
  }

  void draw_troubles() {
    const int percent = draw(30, 100);
    for (grid::StationIndex station = 0; station < std::ssize(troubles_); ++station) {
      const bool is_signed = model_->stations[station].is_signed();
      const bool is_hit = station == bad_ ? draw(1, 4) == 1 : draw(1, 100) <= percent;
      const auto trouble = is_signed || draw(0, 3) > 0 ? Trouble::silent : static_cast<Trouble>(draw(2, 3));
      troubles_[station] = {is_hit ? trouble : Trouble::none, draw(0, 100)};
    }
  }

  // Returns how many buses are outside their bounds.
  int play(int frames) {
    int outside = 0;
    for (const int end = frame_ + frames; frame_ < end; ++frame_) {
      simulation::Snapshot snapshot = take_snapshot(world_, testing::trial_start + 3 * frame_);
      Readings& readings = snapshot.readings;
      const auto bad_pu = values_of(bad_, readings);
      std::ranges::transform(bad_pu, factors_, bad_pu.begin(), std::multiplies());
      for (grid::StationIndex station = 0; station < std::ssize(troubles_); ++station) {
        const auto [trouble, pick] = troubles_[station];
        const auto values_pu = values_of(station, readings);
        if (trouble == Trouble::silent) readings.stations[station].unusable = Reason::no_frame;
        if (trouble == Trouble::one_spoilt) values_pu[pick % values_pu.size()] *= 9;
        if (trouble == Trouble::one_missing) values_pu[pick % values_pu.size()] = no_value;
      }
      Replica& proposer = *replicas_.at(frame_ % 5);
      proposer.memory.learn(*model_, readings);
      const Remembered remembered = proposer.memory.recall(*model_, readings);
      state_ = *proposer.estimator.conclude(readings, &remembered);
      time_ = readings.time;
      for (auto& replica : replicas_) replica->memory.learn(*model_, time_, state_.findings);
      for (std::size_t bus = 0; bus < state_.buses.size(); ++bus) {
        const BusState& given = state_.buses[bus];
        outside += std::abs(given.voltage_pu - snapshot.voltages_pu[bus]) > given.bound_pu ? 1 : 0;
      }
    }
    return outside;
  }

  // They then know only the last estimate, from the stores.
  void wipe_all() {
    for (auto& replica : replicas_) replica.emplace(model_).memory.learn(*model_, time_, state_.findings);
  }
  [[nodiscard]] bool is_bad_one_named() const {
    return std::ranges::any_of(state_.findings, [&](const Finding& finding) {
      const auto [first, last] = channels_of(*model_, finding);
      return first < last && model_->channels[first].station == bad_;
    });
  }

  std::mt19937_64 random_{static_cast<std::uint64_t>(GetParam())};
  grid::ModelPtr model_ =
      testing::trial_model(grid::generate_network(draw(100, 160), GetParam()), GetParam(),
                           {.signed_share = 0.2, .whole_substations = GetParam() % 3 != 0});
  simulation::World world_{model_, {}, {.seed = random_(), .start = testing::trial_start}};
  std::array<std::optional<Replica>, 5> replicas_;
  grid::StationIndex bad_ = 0;
  std::vector<Complex> factors_;
  std::vector<std::pair<Trouble, int>> troubles_{model_->stations.size()};
  int frame_ = 0;
  State state_;
  Instant time_;
};

TEST_P(Disputes, EndOnlyOnceTheSensorIsMended) {
  // No data shows an error in a channel that nothing checks.
  for (int draws = 0; draws == 0 || play(10) > 0 || !is_bad_one_named(); ++draws) {
    ASSERT_LT(draws, 20);
    state_ = {};
    wipe_all();
    draw_fault();
  }
  int outside = 0;
  for (int round = 0; round < 12; ++round) {
    draw_troubles();
    if (draw(1, 3) == 1) wipe_all();
    outside += play(5);
  }
  EXPECT_EQ(outside, 0);

  std::ranges::fill(factors_, 1);
  std::ranges::fill(troubles_, std::pair(Trouble::none, 0));
  EXPECT_EQ(play(70), 0);
  EXPECT_FALSE(is_bad_one_named());
}

INSTANTIATE_TEST_SUITE_P(Seeds, Disputes, ::testing::Range(0, 60));

// An honest signed channel that only a long loop tests, which no neighbourhood holds.
class FarDispute : public ::testing::Test {
 protected:
  void SetUp() override {
    Slot frame = -600;
    const Layout layout(model_);
    for (const grid::ChannelIndex channel : layout.signed_channels) {
      remembered_ = {};
      dispute(channel_ = channel);
      if (!is_flagged(solve(frame++))) continue;
      estimator_.emplace(model_, testing::steady);
      return;
    }
    FAIL() << "no channel of this grid needs all of it";
  }

  void dispute(grid::ChannelIndex channel) {
    remembered_.disputed.push_back(channel);
    remembered_.on_trial.push_back(channel);
    remembered_.contradicted_at.push_back(SlotRate{60}.time_of(testing::trial_start - 601));
  }
  State solve(Slot frame) {
    readings_ = take_snapshot(world_, testing::trial_start + frame).readings;
    for (grid::StationIndex station = 0; station < std::ssize(model_->stations) && is_alone_; ++station) {
      if (station != model_->channels[channel_].station)
        readings_.stations[station].unusable = Reason::no_frame;
    }
    return *estimator_->conclude(readings_, &remembered_);
  }
  [[nodiscard]] bool is_flagged(const State& state) const {
    return std::ranges::any_of(state.findings, [&](const Finding& finding) {
      const auto [first, last] = channels_of(*model_, finding);
      return finding.reason == Reason::quarantined && first <= channel_ && channel_ < last;
    });
  }

  grid::ModelPtr model_ = testing::trial_model(grid::generate_network(1500, 4), 4);
  simulation::World world_{model_, {}, {.start = testing::trial_start}};
  std::optional<StateEstimator> estimator_{std::in_place, model_, testing::steady};
  Remembered remembered_;
  Readings readings_{*model_};
  grid::ChannelIndex channel_ = 0;
  bool is_alone_ = false;
};

TEST_F(FarDispute, IsTriedAfterItsEstimateAndEndsAtTheNext) {
  for (const Slot frame : {0, 5}) {
    const State state = solve(frame);
    EXPECT_EQ(is_flagged(state), frame == 0);
    StateEstimator reader(model_, testing::steady);
    testing::expect_same_but_for_moves(state, reader.recompute(readings_, state.findings));
  }
}

TEST_F(FarDispute, IsTriedOnlyWhenAllAreDue) {
  const auto other = std::ranges::find_if(model_->stations, [&](const grid::Station& station) {
    return station.is_signed() && &station != &model_->stations[model_->channels[channel_].station];
  });
  dispute(other->first_channel);
  remembered_.on_trial.pop_back();
  for (const Slot frame : {0, 5, 10}) EXPECT_TRUE(is_flagged(solve(frame)));
}

TEST_F(FarDispute, OutlastsATrialThatWasBlunt) {
  is_alone_ = true;
  for (const Slot frame : {0, 5, 10}) EXPECT_TRUE(is_flagged(solve(frame)));
}

TEST_F(FarDispute, OutlastsAPassIfItIsContradictedAgain) {
  solve(0);
  remembered_.contradicted_at = {SlotRate{60}.time_of(testing::trial_start + 2)};
  EXPECT_TRUE(is_flagged(solve(5)));
}

TEST_F(FarDispute, StandsAtTimestampsBeforeItsPass) {
  solve(0);
  is_alone_ = true;
  EXPECT_TRUE(is_flagged(solve(-5)));
  EXPECT_FALSE(is_flagged(solve(5)));
}

}  // namespace
}  // namespace meridian::estimation
