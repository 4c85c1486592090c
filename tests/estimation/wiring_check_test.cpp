#include "estimation/commissioning/wiring_check.hpp"

#include <functional>

#include "estimation/fixtures.hpp"

namespace meridian::estimation {
namespace {

using grid::ChannelIndex;

// Spoils one channel or station at a time, all over a grid, and sees whether the remedy undoes it.
class Wiring : public ::testing::Test {
 protected:
  struct Tally {
    int cases = 0, right = 0, undecided = 0, unseen = 0, wrong = 0;
    int passed = 0;  // Unseen, and not listed as unjudged either.
  };
  using Spoil =
      std::function<bool(std::vector<Complex>& values_pu, ChannelIndex channel)>;  // False to pass it over.

  Tally try_everywhere(WiringCause cause, const Spoil& spoil, int stride = 7) {
    Tally tally;
    for (ChannelIndex channel = 0; channel < std::ssize(model_->channels); channel += stride) {
      Readings spoiled = sound_;
      if (std::abs(sound_.values_pu[channel]) < 0.1 || !spoil(spoiled.values_pu, channel)) continue;
      ++tally.cases;
      const auto [faults, unjudged] = check_wiring(model_, {&spoiled, 1}, 0.02);
      const auto is_undecided = [](const WiringFault& fault) {
        return fault.cause >= WiringCause::branch_or_factor;
      };
      if (faults.empty()) {
        ++tally.unseen;
        tally.passed += std::ranges::binary_search(unjudged, channel) ? 0 : 1;
      } else if (std::ranges::all_of(faults, is_undecided)) {
        ++tally.undecided;
      } else {
        const bool right = faults.size() == 1 && faults[0].cause == cause && undoes(faults[0], spoiled);
        ++(right ? tally.right : tally.wrong);
        for (const WiringFault& fault : faults) {
          if (!right)
            std::printf("  for %s: %s\n", model_->channels[channel].name.c_str(),
                        describe(fault, *model_).c_str());
        }
      }
    }
    std::printf("%d cases: %d right, %d undecided, %d unseen, %d wrong\n", tally.cases, tally.right,
                tally.undecided, tally.unseen, tally.wrong);
    return tally;
  }

  void expect_mostly_mended(WiringCause cause, const Spoil& spoil, int stride = 7) {
    const Tally tally = try_everywhere(cause, spoil, stride);
    EXPECT_GT(tally.right, 0.6 * tally.cases);
    EXPECT_LE(tally.wrong, 0.05 * tally.cases);
  }

  [[nodiscard]] bool undoes(const WiringFault& fault, Readings readings) const {
    std::vector<Complex>& values = readings.values_pu;
    if (fault.cause == WiringCause::exchanged)
      std::swap(values[fault.channels[0]], values[fault.channels[1]]);
    for (const ChannelIndex channel : fault.channels)
      values[channel] = fault.has_remedy() ? values[channel] * fault.factor : sound_.values_pu[channel];
    return std::ranges::equal(values, sound_.values_pu, [](Complex a, Complex b) {
      return std::abs(a - b) < 0.01 + 0.05 * std::abs(b);
    });
  }

  static Spoil times(Complex factor) {
    return [factor](std::vector<Complex>& values, ChannelIndex channel) {
      return (values[channel] *= factor), true;
    };
  }

  grid::ModelPtr model_ = testing::trial_model(grid::generate_network(150, 4), 4);
  simulation::Snapshot truth_ = take_snapshot(
      testing::world_of(model_, "[[event]]\nwhat='wrong-impedances'\npercent=2"), testing::trial_start + 1);
  Readings sound_ = truth_.readings;
};

TEST_F(Wiring, SoundChannelsPass) { EXPECT_TRUE(check_wiring(model_, {&sound_, 1}, 0.02).faults.empty()); }
TEST_F(Wiring, ReversedPolarity) { expect_mostly_mended(WiringCause::reversed_polarity, times(-1)); }
TEST_F(Wiring, WrongRatio) { expect_mostly_mended(WiringCause::wrong_ratio, times(5)); }
TEST_F(Wiring, RotatedPhases) {
  expect_mostly_mended(WiringCause::rotated_phases, times(std::polar(1.0, to_radians(120))));
}
TEST_F(Wiring, TwoPhasesSwapped) { expect_mostly_mended(WiringCause::reads_nothing, times(0)); }
TEST_F(Wiring, LineToLine) {
  expect_mostly_mended(WiringCause::thirty_degrees, times(std::polar(std::numbers::sqrt3, to_radians(30))));
}

TEST_F(Wiring, NoReversedChannelIsMissedOrMisnamed) {
  const Tally tally = try_everywhere(WiringCause::reversed_polarity, times(-1), 1);
  EXPECT_EQ(tally.unseen + tally.wrong, 0);
}

TEST_F(Wiring, NoWrongRatioIsMissedOrMisnamed) {
  const Tally tally = try_everywhere(WiringCause::wrong_ratio, times(5));
  EXPECT_EQ(tally.unseen + tally.wrong, 0);
}

TEST_F(Wiring, EachRotationOfPhasesIsNamedOrListedAsUnjudged) {
  const Tally tally = try_everywhere(WiringCause::rotated_phases, times(std::polar(1.0, to_radians(120))), 2);
  EXPECT_EQ(tally.passed + tally.wrong, 0);
  EXPECT_LE(tally.unseen, tally.cases / 50);
}

TEST_F(Wiring, NoLoadedCurrentThatIsReadAtBothEndsIsListedAsUnjudged) {
  const auto unjudged = check_wiring(model_, {&sound_, 1}, 0.02).unjudged;
  EXPECT_LT(unjudged.size(), model_->channels.size() / 5);
  for (const ChannelIndex channel : unjudged) {
    const grid::BranchIndex branch = model_->channels[channel].branch;
    EXPECT_TRUE(std::abs(sound_.values_pu[channel]) < 0.1 + model_->network.branches.at(branch).charging_pu ||
                std::ranges::count(model_->channels, branch, &grid::Channel::branch) == 1)
        << model_->channels[channel].name;
  }
}

TEST_F(Wiring, AWholeStationOffByThirtyDegrees) {
  expect_mostly_mended(
      WiringCause::thirty_degrees,
      [&](std::vector<Complex>& values, ChannelIndex channel) {
        const grid::Station& station = model_->stations[model_->channels[channel].station];
        for (Complex& value : std::span(values).subspan(station.first_channel, station.channel_count))
          value *= std::polar(1.0, to_radians(-30));
        return true;
      },
      11);
}

TEST_F(Wiring, TwoCurrentsExchanged) {
  expect_mostly_mended(
      WiringCause::exchanged,
      [&](std::vector<Complex>& values, ChannelIndex channel) {
        if (channel == 0) return false;
        const grid::Channel& a = model_->channels[channel - 1];
        const grid::Channel& b = model_->channels[channel];
        std::swap(values[channel - 1], values[channel]);
        return a.branch >= 0 && b.branch >= 0 && a.bus == b.bus &&
               std::abs(values[channel - 1] - values[channel]) > 0.2;
      },
      3);
}

// One station's rows are marked in the first half of the file, and two others' in the second.
TEST_F(Wiring, AChannelIsJudgedOnTheTimestampsThatHaveIt) {
  std::vector<Readings> kept;
  for (int step = 0; step < 30; ++step) {
    Readings readings = sound_;
    readings.values_pu[0] *= -1;
    const auto& stations = model_->stations;
    const auto [first, last] =
        step < 15 ? std::pair(0, 1) : std::pair(stations[9].first_channel, stations[11].first_channel);
    for (ChannelIndex channel = first; channel < last; ++channel)
      readings.remarks.push_back({Subject::channel, channel, Verdict::excluded, Reason::marked_in_file});
    keep_telling_timestamps(kept, readings);
  }
  EXPECT_EQ(kept.size(), 8);
  const auto faults = check_wiring(model_, kept, 0.02).faults;
  ASSERT_EQ(faults.size(), 1);
  EXPECT_EQ(std::pair(faults[0].cause, faults[0].channels),
            std::pair(WiringCause::reversed_polarity, std::vector{0}));
}

// What is said of a current that flows to a bus of this voltage, and is tabled on another line; and its
// branch after any remedy.
std::pair<std::string, grid::BranchIndex> judge_misplaced_current(Complex far_pu) {
  testing::Sketch sketch({1, std::polar(0.99, -0.05), far_pu});
  sketch.line(0, 1);
  sketch.line(0, 2);
  sketch.station();
  sketch.voltage(0);
  sketch.current(0, 1);
  for (const int bus : {1, 2}) {
    sketch.station();
    sketch.voltage(bus);
    sketch.current(bus, bus - 1);
  }
  const Readings readings = sketch.read(*grid::seal(sketch.draft));
  sketch.draft.channels[1].branch = 0;
  const auto faults = check_wiring(grid::seal(sketch.draft), {&readings, 1}, 0.02).faults;
  EXPECT_EQ(faults.size(), 1);
  const std::string text = describe(faults.at(0), *grid::seal(sketch.draft));
  apply_remedy(faults[0], sketch.draft);
  return {text, sketch.draft.channels[1].branch};
}

TEST(WiringOnASketch, ACurrentOnTheWrongBranchIsMoved) {
  const auto [text, branch] = judge_misplaced_current(std::polar(0.91, -0.12));
  EXPECT_EQ(text, "station 1, C1: on the wrong branch; it fits to_bus 3, circuit 1");
  EXPECT_EQ(branch, 1);
}

TEST(WiringOnASketch, ACurrentThatAWrongRatioFitsAsWellIsNotMoved) {
  const auto [text, branch] = judge_misplaced_current(std::polar(0.97, -0.12));
  EXPECT_EQ(text,
            "station 1, C1: either its ratio, polarity or phases are wrong, or it is on the wrong branch; it "
            "fits to_bus 3, circuit 1");
  EXPECT_EQ(branch, 0);
}

}  // namespace
}  // namespace meridian::estimation
