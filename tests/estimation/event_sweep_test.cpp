#include "estimation/event_sweep.hpp"

#include "estimation/fixtures.hpp"
#include "grid/case_file.hpp"
#include "support/files.hpp"

namespace meridian::estimation {
namespace {

using testing::Trouble;

// bench/estimation/event_sweep.cpp does the same with any grids and seeds.
class EventSweeps : public ::testing::TestWithParam<Trouble> {
 protected:
  static void expect_no_miss(const grid::Network& network, std::uint64_t seed, int events) {
    for (const bool whole_substations : {true, false}) {
      for (const double absent_share : {0.0, 0.14}) {
        const testing::SweepScore score =
            testing::EventSweep(network, {GetParam(), seed, events, absent_share, whole_substations}).run();
        EXPECT_EQ(score.events, events);
        EXPECT_EQ(score.misses, std::vector<std::string>{})
            << "whole substations: " << whole_substations << ", absent: " << absent_share;
      }
    }
  }
};

TEST_P(EventSweeps, LeaveNoValueWrongOrOutsideABoundOnGeneratedGrids) {
  for (const std::uint64_t seed : {1, 2}) expect_no_miss(grid::generate_network(100, seed), seed, 30);
}

TEST_P(EventSweeps, LeaveNoValueWrongOrOutsideABoundOnPublishedGrids) {
  SKIP_WITHOUT_OUTSIDE_DATA();
  for (const char* name : {"case118.m", "case300.m"})
    expect_no_miss(grid::read_case(testing::outside_data() / "grids" / name), 1, 20);
}

// A bound takes signed readings to be right where nothing checks them. A sigma doesn't.
TEST(EventSweepsAtSignedStations, LeaveNoValueWrong) {
  for (const std::uint64_t seed : {3, 5, 8}) {
    for (const bool whole_substations : {true, false}) {
      for (const Trouble trouble : {Trouble::sensor, Trouble::clock}) {
        const testing::SweepScore score =
            testing::EventSweep(grid::generate_network(100, seed),
                                {trouble, seed, 100, 0, whole_substations, true})
                .run();
        EXPECT_GT(score.events, 0);
        EXPECT_EQ(score.wrong_at_once + score.wrong_later, 0) << seed << " " << whole_substations;
      }
    }
  }
}

// A signed voltage here has one line to bear it out. A fault spoils the views across that line from both
// ends, as a wrong impedance would.
TEST(EventSweepsAtSignedStations, BreakNoBoundByBlamingALineForALoneVoltage) {
  const testing::SweepScore score =
      testing::EventSweep(grid::generate_network(100, 3), {Trouble::sensor, 3, 100, 0, true, true}).run();
  EXPECT_EQ(score.misses, std::vector<std::string>{});
}

// A series capacitor can resonate with a short circuit, and take a bus to twice what any other is assumed to
// have.
TEST(ContestedBus, CoversItsOwnSensorThoughThatReadsMoreThanAnyBusShouldHave) {
  for (const double reading_pu : {-2.9, -3.5}) {
    testing::Sketch sketch({1, 1});
    const grid::BranchIndex line = sketch.line(0, 1);
    sketch.station(grid::Signing::ed25519);
    sketch.voltage(0);
    sketch.current(0, line);
    sketch.station();
    sketch.voltage(1);
    const grid::ModelPtr model = testing::without_limits(sketch.draft);
    Readings readings = sketch.read(*model);
    readings.values_pu.back() = reading_pu;
    const BusState bus = StateEstimator(model, testing::steady).estimate(readings).buses[1];
    ASSERT_EQ(bus.status, BusStatus::contested) << reading_pu;
    const double error_pu = std::abs(bus.voltage_pu - reading_pu);
    EXPECT_LT(error_pu, 6 * bus.sigma_pu);
    EXPECT_LE(error_pu, std::fmin(bus.bound_pu, bus.loose_bound_pu));
  }
}

INSTANTIATE_TEST_SUITE_P(, EventSweeps,
                         ::testing::Values(Trouble::trip, Trouble::tap, Trouble::short_circuit,
                                           Trouble::sensor, Trouble::clock),
                         [](const auto& one) {
                           std::string name = testing::trouble_names.at(static_cast<std::size_t>(one.param));
                           std::ranges::replace(name, '-', '_');
                           return name;
                         });

}  // namespace
}  // namespace meridian::estimation
