#include <gtest/gtest.h>

#include "client/joiner.hpp"
#include "grid/cell_model.hpp"
#include "replica/solve/area_frequencies.hpp"

namespace meridian::estimator {
namespace {

// One area in a ring. Each bus has a station that reads its voltage and the current to the next.
class IslandFrequencies : public ::testing::Test {
 protected:
  static constexpr int size = 40;

  IslandFrequencies() {
    for (int bus = 0; bus < size; ++bus) {
      ring.network.buses.push_back({.number = bus + 1});
      ring.network.branches.push_back({.from = bus, .to = (bus + 1) % size, .impedance_pu = {0, 0.1}});
      ring.stations.push_back({.id = static_cast<StationId>(bus + 1)});
      ring.channels.push_back({bus, "V", grid::ChannelKind::voltage, bus});
      ring.channels.push_back({bus, "I", grid::ChannelKind::current, bus, bus});
    }
  }

  void open(int branch) {
    findings.push_back({estimation::Subject::branch, branch, {}, estimation::Reason::branch_open});
  }
  void leave_unread(int branch) { findings.push_back({estimation::Subject::channel, 2 * branch + 1}); }

  // The stations of the first `count` buses read `hz`, and the others 60.
  wire::Summary measure(int count, float hz, CellId cell = 1) {
    const grid::ModelPtr model = grid::make_cell_model(grid::seal(ring), cell);
    SlotInput input = *SlotReadings(model, 6000, {}).snapshot();
    std::ranges::fill(input.frequencies, StationFrequency{60, 0});
    std::fill_n(input.frequencies.begin(), count, StationFrequency{hz, 0});
    auto [areas, islands] = AreaFrequencies(*model).of(
        input,
        {std::vector<estimation::BusState>(model->network.buses.size(), {estimation::BusStatus::checked}),
         findings});
    return {.frequencies = areas, .islands = islands};
  }

  // The branch after bus `cut` is open, and the stations beyond it read `hz`.
  client::Estimate part_of(const grid::ModelPtr& whole, CellId cell, int cut, float hz) {
    const grid::ModelPtr model = grid::make_cell_model(whole, cell);
    SlotInput input = *SlotReadings(model, 6000, {}).snapshot();
    for (std::size_t station = 0; station < model->stations.size(); ++station)
      input.frequencies[station] = {model->stations[station].id > cut ? hz : 60, 0};
    findings.clear();
    if (const int branch = grid::position_in(model->part->branches, cut - 1); branch >= 0) open(branch);
    const std::vector<estimation::BusState> buses(model->network.buses.size(),
                                                  {estimation::BusStatus::checked});
    auto [areas, islands] = AreaFrequencies(*model).of(input, {buses, findings});
    const wire::Summary summary{.frequencies = areas, .islands = islands};
    std::vector<std::int32_t> numbers, positions;
    for (grid::BusIndex bus = 0; bus < size; ++bus) {
      if (whole->cells.cell_of_bus(bus) != cell) continue;
      numbers.push_back(bus + 1);
      positions.push_back(bus);
    }
    client::Estimate part{{summary}, {}, client::share(numbers), client::share(positions)};
    part.buses.resize(numbers.size());
    return part;
  }

  static auto at(const auto& estimate, int bus) {
    return std::pair(estimate.frequency_at(bus, 1)->hz, to_string(estimate.frequency_at(bus, 1)->status));
  }
  static auto checked(float hz) { return std::pair(hz, std::string_view("checked")); }

  grid::Model ring;
  std::vector<estimation::Finding> findings;
};

TEST_F(IslandFrequencies, AreTheirOwnAndContestTheAreasOnlyIfTheyDisagree) {
  open(size - 1);
  EXPECT_TRUE(measure(0, 60).islands.empty());
  open(5);
  for (const float hz : {60.02F, 60.28F}) {
    const wire::Summary estimate = measure(6, hz);
    EXPECT_EQ(estimate.islands.at(1).buses, (std::vector{1, 2, 3, 4, 5, 6}));
    EXPECT_EQ(at(estimate, 6), checked(hz));
    EXPECT_EQ(at(estimate, 7), checked(60));
    EXPECT_EQ(to_string(estimate.frequencies.at(0).status), hz > 60.1 ? "contested" : "checked");
  }
}

TEST_F(IslandFrequencies, ShowASplitWhoseBranchesNobodyReads) {
  leave_unread(size - 1);
  leave_unread(5);
  EXPECT_TRUE(measure(6, 60.02F).islands.empty());
  EXPECT_EQ(at(measure(6, 60.28F), 6), checked(60.28F));
  EXPECT_EQ(at(measure(6, 60.28F), 7), checked(60));
}

TEST_F(IslandFrequencies, AreTheirOwnFarFromTheNominalOne) {
  leave_unread(size - 1);
  leave_unread(5);
  for (const float hz : {30.0F, 44.0F, 68.0F, 110.0F}) {
    EXPECT_EQ(at(measure(6, hz), 6), checked(hz));
    EXPECT_EQ(at(measure(6, hz), 7), checked(60));
  }
}

TEST_F(IslandFrequencies, AreNotMadeByOneStationOrAgainstACurrentThatIsRead) {
  EXPECT_TRUE(measure(6, 61).islands.empty());
  leave_unread(size - 1);
  leave_unread(0);
  const wire::Summary estimate = measure(1, 61);
  EXPECT_EQ(at(estimate, 1).second, "unobservable");
  EXPECT_EQ(estimate.islands.at(1).buses, std::vector{1});
  EXPECT_EQ(at(estimate, 2), checked(60));
  EXPECT_EQ(estimate.frequencies.at(0).status, estimation::BusStatus::checked);
}

TEST_F(IslandFrequencies, AreNotMadeByACellWhosePiecesMeetOnlyOutsideIt) {
  for (int bus = 0; bus < size; ++bus) ring.network.buses[bus].cell = bus % 20 < 2 ? 1 : 2;
  EXPECT_TRUE(measure(0, 60).islands.empty());
}

TEST_F(IslandFrequencies, AreNotHiddenByAnotherCellOfTheArea) {
  client::Estimate calm{{measure(0, 60)}, {}, client::share({}), client::share({})};
  calm.frequencies.at(0).status = estimation::BusStatus::anchored;
  open(size - 1);
  open(5);
  const client::Estimate joined =
      client::Joiner().join({calm, {{measure(6, 60.28F)}, {}, calm.bus_numbers, calm.bus_positions}}, {});
  EXPECT_EQ(joined.frequencies.at(0).status, estimation::BusStatus::contested);
  EXPECT_EQ(at(joined, 6), checked(60.28F));
  EXPECT_EQ(at(joined, 7).second, "anchored");
}

TEST_F(IslandFrequencies, StayWithTheirBusesWhereverTwoCellsDivideTheArea) {
  for (int bus = 0; bus < size; ++bus) ring.network.buses[bus].cell = bus < size / 2 ? 1 : 2;
  ring.network.branches.back().in_service = false;
  const grid::ModelPtr whole = grid::seal(ring);
  for (int cut = 2; cut < size - 1; ++cut) {
    for (const float hz : {60.09F, 60.5F}) {
      const client::Estimate joined =
          client::Joiner().join({part_of(whole, 1, cut, hz), part_of(whole, 2, cut, hz)}, {});
      for (int bus = 1; bus <= size; ++bus)
        ASSERT_EQ(at(joined, bus), checked(bus > cut ? hz : 60)) << "bus " << bus << ", cut after " << cut;
    }
  }
}

TEST_F(IslandFrequencies, AreNotSharedByCellsThatSeeNothingOfTheSplit) {
  for (int bus = 0; bus < size; ++bus) {
    ring.network.buses[bus].substation = bus;
    ring.network.buses[bus].cell = bus < 5 ? 1 : bus < size - 5 ? 2 : 3;
  }
  ring.network.branches.back().in_service = false;
  const grid::ModelPtr whole = grid::seal(ring);
  const auto expect_apart = [&](const client::Estimate& joined) {
    EXPECT_TRUE(at(joined, 1).first != at(joined, size).first || at(joined, size).second == "contested")
        << "both have " << at(joined, size).first << " Hz as " << at(joined, size).second;
  };
  expect_apart(client::Joiner().join({part_of(whole, 1, 20, 60.09F), part_of(whole, 3, 20, 60.09F)}, {}));
  const float hz = 60.015F;
  expect_apart(client::Joiner().join(
      {part_of(whole, 1, 20, hz), part_of(whole, 2, 20, hz), part_of(whole, 3, 20, hz)}, {}));
}

TEST_F(IslandFrequencies, AreNotTrustedAcrossCellsThatSeeNothingOfTheSplit) {
  for (int bus = 0; bus < size; ++bus) {
    ring.network.buses[bus].substation = bus;
    ring.network.buses[bus].cell = bus < 5 ? 1 : bus < size - 5 ? 2 : 3;
  }
  ring.network.branches.back().in_service = false;
  const grid::ModelPtr whole = grid::seal(ring);
  for (const float hz : {60.0F, 60.09F}) {
    const client::Estimate joined = client::Joiner().join(
        {part_of(whole, 1, 20, hz), part_of(whole, 2, 20, hz), part_of(whole, 3, 20, hz)}, {});
    EXPECT_EQ(at(joined, 20), checked(60));
    EXPECT_EQ(at(joined, 21), checked(hz));
    EXPECT_EQ(at(joined, 1), checked(60));
    EXPECT_EQ(at(joined, size), checked(hz));
    // JSON and protocol 1 have only one value for both.
    EXPECT_EQ(at(static_cast<const wire::Summary&>(joined), size).second, "contested");
  }
}

}  // namespace
}  // namespace meridian::estimator
