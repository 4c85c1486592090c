#include <algorithm>
#include <numeric>

#include "estimation/state_estimator.hpp"
#include "estimation/trial.hpp"
#include "grid/case_file.hpp"
#include "grid/generator.hpp"
#include "grid/model_tables.hpp"
#include "grid/placement.hpp"
#include "planning/report.hpp"
#include "support/files.hpp"

namespace meridian::planning {
namespace {

grid::Network chain(int buses) {
  grid::Network network;
  for (int bus = 0; bus < buses; ++bus) {
    network.buses.push_back({.number = bus + 1, .substation = bus});
    if (bus > 0) network.branches.push_back({.from = bus - 1, .to = bus, .impedance_pu = {0.01, 0.1}});
  }
  return network;
}

TEST(Plan, AChainNeedsEveryThirdBusOrFewerWithZeroInjections) {
  grid::Network network = chain(12);
  EXPECT_EQ(make_plan({.network = network}, {}).model->stations.size(), 4U);
  for (const int bus : {2, 3, 4, 5, 6, 7}) network.buses[bus].zero_injection = true;
  EXPECT_EQ(make_plan({.network = network}, {}).model->stations.size(), 2U);
  EXPECT_EQ(make_plan({.network = network}, {.zero_injections = false}).model->stations.size(), 4U);
}

// Buses 4 and 5 hang from the zero injections 2 and 3 by equal branches, so the two equations give only their
// sum.
TEST(Plan, AddsAStationWhereTheValuesCancel) {
  grid::Network network = chain(5);
  network.branches.clear();
  for (const auto& [from, to] : {std::pair(0, 1), {0, 2}, {1, 3}, {1, 4}, {2, 3}, {2, 4}}) {
    network.branches.push_back({.from = from, .to = to, .impedance_pu = {0, 0.1}});
  }
  network.buses[1].zero_injection = network.buses[2].zero_injection = true;
  const grid::ModelPtr model = grid::seal(grid::equip_stations(network, {{0}, {3}}));
  EXPECT_EQ(fewest_stations(*model, {0}, {3, 4}, 60s).added, std::vector<StationIndex>{1});
}

TEST(Plan, KeepsExistingStationsAndAddsWhatIsMissing) {
  grid::Model existing = grid::equip_stations(chain(9), {{0}, {7}});
  existing.stations[1].id = grid::station_id_max;
  const Plan plan = make_plan(existing, {});
  EXPECT_EQ(plan.observable_before, 5U);
  EXPECT_EQ(plan.is_new, (Flags{0, 1, 1, 0}));
  for (const BusExposure& bus : plan.exposure.buses) EXPECT_TRUE(bus.observable);
}

// A station at each bus. The only plant is at the first, so each line leads down into a spur.
grid::Model feeder(int buses) {
  grid::Network network = chain(buses);
  network.buses[0].type = grid::BusType::reference;
  network.generators = {{.bus = 0, .power_max_pu = 5}};
  std::vector<std::vector<BusIndex>> groups;
  for (BusIndex bus = 0; bus < buses; ++bus) {
    network.buses[bus].load_pu = 0.1;
    groups.push_back({bus});
  }
  return grid::equip_stations(network, groups);
}

// Stations 2 and 3 determine all four, but only see bus 1 from below, where a short circuit could hide.
TEST(Plan, AnchorsStrategicBusesWithStationsThatBackEachOther) {
  const Plan plan = make_plan(feeder(7), {.strategic = {1, 2, 3, 4}});
  EXPECT_EQ(signed_stations(*plan.model), (std::vector<StationIndex>{1, 2, 3}));
  EXPECT_EQ(plan.anchored, (Flags{0, 1, 1, 1, 1, 0, 0}));
  EXPECT_THROW(make_plan(*plan.model, {.budget = 1}), Error);
  EXPECT_EQ(signed_stations(*make_plan(*plan.model, {.budget = 1, .sign_afresh = true}).model).size(), 1U);
}

TEST(Plan, SignsNoPlainDevice) {
  grid::Model fleet = feeder(7);
  for (const int station : {0, 1, 2, 3, 4}) fleet.stations[station].address = "tcp://192.0.2.1:4712";
  fleet.stations[2].signing = grid::Signing::ed25519;
  const Plan plan = make_plan(fleet, {.strategic = {1, 2}, .budget = 3});
  EXPECT_EQ(signed_stations(*plan.model), (std::vector<StationIndex>{5, 6}));
  EXPECT_EQ(plan.budgets.back().stations, 2U);
}

TEST(Plan, CountsTheBusesThatTheEstimatorAnchors) {
  const Plan plan = make_plan(grid::place_stations(grid::generate_network(600, 2)), {.sign_afresh = true});
  const simulation::World world(plan.model, {}, {.start = testing::trial_start});
  const estimation::State state = estimation::StateEstimator(plan.model, testing::steady)
                                      .estimate(take_snapshot(world, testing::trial_start).readings);
  const auto live =
      std::ranges::count(state.buses, estimation::BusStatus::anchored, &estimation::BusState::status);
  EXPECT_GT(live, 100);
  EXPECT_NEAR(std::ranges::find(plan.budgets, plan.budget, &BudgetStep::stations)->anchored, live, 3);
  EXPECT_NEAR(count_protections(plan).front(), live, 3);
}

TEST(Exposure, AgreesWithTryingEverySmallSetOfStations) {
  const grid::ModelPtr model = grid::seal(grid::place_stations(grid::generate_network(100, 3)));
  const Exposure exposure = assess_exposure(*model, 600s);
  Observer observer(*model);
  const auto hidden_by = [&](const std::vector<StationIndex>& attack) {
    Flags left = observer.every_station();
    for (const StationIndex station : attack) left[station] = model->stations[station].is_signed() ? 1 : 0;
    return observer.determined_by(left);
  };
  std::vector<std::size_t> fewest(100, 4);  // 4 stands for more than 3.
  for (StationIndex a = 0; a < std::ssize(model->stations); ++a) {
    for (StationIndex b = 0; b <= a; ++b) {
      for (StationIndex c = 0; c <= b; ++c) {
        const Flags determined = hidden_by({a, b, c});
        const std::size_t size = 1 + (a != b ? 1 : 0) + (b != c ? 1 : 0);
        for (BusIndex bus = 0; bus < 100; ++bus)
          fewest[bus] = std::min(fewest[bus], determined[bus] != 0 ? 4 : size);
      }
    }
  }
  int open = 0;
  for (BusIndex bus = 0; bus < 100; ++bus) {
    const BusExposure& found = exposure.buses[bus];
    if (found.needs_signed) {
      EXPECT_EQ(fewest[bus], 4U);
      continue;
    }
    ++open;
    EXPECT_EQ(hidden_by(found.attack)[bus], 0) << bus;
    EXPECT_LE(std::min<std::size_t>(found.attack_least, 4), fewest[bus]) << bus;
    EXPECT_EQ(found.attack.size() == 1, fewest[bus] == 1) << bus;
  }
  EXPECT_GT(open, 30);
}

TEST(Signing, ForLooseBoundsLeavesThemNarrowerThanSigningTheBackbone) {
  const grid::Model fleet = grid::place_stations(grid::generate_network(600, 1));
  const auto sum_pu = [&](bool shrink) {
    const Plan plan = make_plan(fleet, {.budget = 18, .sign_afresh = true, .shrink_loose_bounds = shrink});
    EXPECT_EQ(std::ranges::count_if(plan.model->stations, &grid::Station::is_signed), 18);
    return std::reduce(plan.loose_bounds_pu.begin(), plan.loose_bounds_pu.end());
  };
  EXPECT_LT(sum_pu(true), 0.8 * sum_pu(false));
}

TEST(Report, ItsTablesMakeThePlannedModel) {
  const Plan plan = make_plan({.network = grid::generate_network(120, 1)}, {});
  const testing::ScratchFolder scratch;
  const std::filesystem::path folder = scratch.path() / "plan";
  write_report(plan, folder);
  for (const std::string_view name : report_files) EXPECT_GT(std::filesystem::file_size(folder / name), 0U);
  EXPECT_EQ(
      grid::seal(grid::read_model(plan.model->network, {folder / "stations.csv", folder / "channels.csv"}))
          ->hash,
      plan.model->hash);
}

TEST(PublicCases, NeedTheKnownFewestStations) {
  SKIP_WITHOUT_OUTSIDE_DATA();
  for (const auto& [name, without, with, lit] : {std::tuple("case14.m", 4U, 3U, 3U),
                                                 {"case_ieee30.m", 10, 7, 10},
                                                 {"case57.m", 17, 11, 15},
                                                 {"case118.m", 32, 28, 32},
                                                 {"case300.m", 87, 68, 87}}) {
    const grid::Model bare{.network = grid::read_case(testing::outside_data() / "grids" / name)};
    EXPECT_EQ(make_plan(bare, {.station_per_bus = true, .zero_injections = false}).model->stations.size(),
              without);
    // The published counts leave some buses too roughly known for a value, so the plan then adds to them.
    const Plan plan = make_plan(bare, {.station_per_bus = true});
    EXPECT_EQ(plan.placement.by_pattern, with);
    EXPECT_EQ(plan.placement.least_by_pattern, with);
    EXPECT_EQ(plan.model->stations.size(), lit);
    EXPECT_TRUE(plan.dark.empty());
  }
}

}  // namespace
}  // namespace meridian::planning
