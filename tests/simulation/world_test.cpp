#include <gtest/gtest.h>

#include <numeric>

#include "frames/decoder.hpp"
#include "grid/case_file.hpp"
#include "grid/generator.hpp"
#include "grid/placement.hpp"
#include "grid/power_flow.hpp"
#include "grid/synthetic/substations.hpp"
#include "simulation/stations/framer.hpp"
#include "simulation/world/snapshot.hpp"
#include "solver/solver.hpp"

namespace meridian::simulation {
namespace {

constexpr Slot start = 1'800'000'000LL * 60;
constexpr Slot during = start + 123;  // The shipped scenarios begin at 2 s.

grid::ModelPtr make_model(bool has_substations) {
  grid::Network network = grid::generate_network(1000, 3);
  if (has_substations) add_substations(network);
  grid::Model placed = grid::place_stations(std::move(network));
  assign_concentrators(placed, {"a", "b", "c", "d"}, 3);
  return grid::seal(std::move(placed));
}

const grid::ModelPtr& model() {
  static const grid::ModelPtr made = make_model(false);
  return made;
}

std::filesystem::path scenarios() { return MERIDIAN_SOURCE_DIR "/scenarios"; }

World world_of(const std::string& name, std::uint64_t seed = 5) {
  const Scenario scenario = name.empty() ? Scenario{} : read_scenario(scenarios() / (name + ".toml"));
  const bool splits = std::ranges::count(scenario.events, What::bus_split, &Event::what) > 0;
  return {splits ? make_model(true) : model(), scenario, {.seed = seed, .start = start}};
}

solver::Solution textbook_solution(const Snapshot& snapshot) {
  const auto rows = std::make_shared<solver::Rows>(*model());
  solver::Problem problem(*rows);
  std::ranges::fill(problem.variances, 0);
  for (std::size_t i = 0; i < model()->channels.size(); ++i) {
    problem.values_pu[i] = snapshot.readings.values_pu[i];
    problem.variances[i] = 1e-5;
  }
  Team team(1);
  return solver::Solver(rows, {.exact_zero_injections = true}, team).solve(problem);
}

TEST(World, ATripOnASmallGridMakesNoOtherLoadJump) {
  const grid::ModelPtr small =
      grid::seal(grid::place_stations(grid::read_case(MERIDIAN_SOURCE_DIR "/examples/five-buses/grid.raw")));
  const Scenario trip = parse_scenario("[[event]]\nwhat='line-trip'\nat_s=1\nbus=3\nto_bus=4", "trip");
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    const World world(small, trip, {.seed = seed, .start = start});
    const auto power_pu = [&](Slot slot, grid::BusIndex bus) {
      return grid::injections_at(world.at(slot).flow->network, world.at(slot).voltages_pu())[bus].real();
    };
    for (const grid::BusIndex bus : {1, 2}) {
      EXPECT_NEAR(power_pu(start + 59, bus), power_pu(start + 60, bus),
                  0.15 * small->network.buses[bus].load_pu.real())
          << seed;
    }
  }
}

TEST(World, AGeneratorThatTheSolvedCaseHasOffItsSetpointStaysThere) {
  grid::Model limited = *model();
  grid::Generator& generator = limited.network.generators.back();
  generator.voltage_setpoint_pu += 0.03;
  const grid::BusIndex bus = generator.bus;
  const double stored_pu = std::abs(limited.network.buses[bus].voltage_pu);
  const World world(grid::seal(std::move(limited)), {}, {.start = start});
  EXPECT_NEAR(std::abs(world.at(start).flow->voltages_pu[bus]), stored_pu, 1e-6);
}

TEST(World, EveryShippedScenarioChangesSomethingAndKeepsZeroInjections) {
  const Snapshot quiet = take_snapshot(world_of(""), during);
  for (const auto& file : std::filesystem::directory_iterator(scenarios())) {
    SCOPED_TRACE(file.path());
    const World world = world_of(file.path().stem());
    const Snapshot snapshot = take_snapshot(world, during);
    const What what = world.plots().front()->event.what;
    if (world.model().network.equipment) {
      EXPECT_GT(snapshot.voltages_pu.size(), quiet.voltages_pu.size());
    } else if (what != What::forge_breakers && what != What::bad_signatures && what != What::flap) {
      EXPECT_NE(snapshot.readings.values_pu, quiet.readings.values_pu);
    }
    if (what == What::fault) continue;
    const grid::Network& network = world.at(during).flow->network;
    const std::vector<Complex> injections = injections_at(network, snapshot.voltages_pu);
    for (std::size_t bus = 0; bus < injections.size(); ++bus) {
      ASSERT_TRUE(!network.buses[bus].zero_injection || std::abs(injections[bus]) < 1e-5) << injections[bus];
    }
  }
}

TEST(World, DependsOnlyOnSeedScenarioAndSlot) {
  const World first = world_of("shifted-clocks");
  take_snapshot(first, during + 7);
  const Snapshot snapshot = take_snapshot(first, during);
  EXPECT_EQ(snapshot.readings.values_pu,
            take_snapshot(world_of("shifted-clocks"), during).readings.values_pu);
  EXPECT_NE(snapshot.honesty, take_snapshot(world_of("shifted-clocks", 6), during).honesty);
  EXPECT_EQ(std::ranges::count(snapshot.honesty, Honesty::forged),
            std::lround(0.1 * model()->stations.size()));
}

TEST(World, EventsAddedLaterLeaveThePastAlone) {
  const World before = world_of("tap-moves");
  World after = before;
  after.add(read_scenario(scenarios() / "line-trip.toml").events, during);
  EXPECT_EQ(after.at(during + 119).voltages_pu(), before.at(during + 119).voltages_pu());
  EXPECT_NE(after.at(during + 120).voltages_pu(), before.at(during + 120).voltages_pu());
}

TEST(World, NoiseMatchesTheChannelsSigmas) {
  const World world = world_of("");
  double sum = 0;
  constexpr int slots = 20;
  for (Slot slot = start; slot < start + slots; ++slot) {
    const Snapshot snapshot = take_snapshot(world, slot);
    for (std::size_t i = 0; i < model()->channels.size(); ++i) {
      const grid::Channel& channel = model()->channels[i];
      const Complex truth =
          channel.kind == grid::ChannelKind::voltage
              ? snapshot.voltages_pu[channel.bus]
              : current_into(model()->network.branches[channel.branch], channel.end, snapshot.voltages_pu);
      sum += std::norm((snapshot.readings.values_pu[i] - truth) /
                       std::hypot(channel.sigma_pu, channel.sigma_rel * std::abs(truth)));
    }
  }
  EXPECT_NEAR(sum / slots / model()->channels.size(), 1, 0.02);
}

TEST(World, AHiddenBendMovesBusesAndNoResidual) {
  const solver::Solution honest = textbook_solution(take_snapshot(world_of(""), during));
  const solver::Solution bent = textbook_solution(take_snapshot(world_of("hidden-bend"), during));
  for (std::size_t row = 0; row < honest.residuals_pu.size(); ++row) {
    ASSERT_LT(std::abs(bent.residuals_pu[row] - honest.residuals_pu[row]), 2e-4);
  }
  int moved = 0;
  for (std::size_t bus = 0; bus < honest.voltages_pu.size(); ++bus) {
    moved += std::abs(bent.voltages_pu[bus] - honest.voltages_pu[bus]) > 0.02 ? 1 : 0;
  }
  EXPECT_GT(moved, 20);
}

TEST(World, ForgersNeverTouchASignedStation) {
  const Snapshot snapshot = take_snapshot(world_of("all-unsigned-forged"), during);
  for (std::size_t i = 0; i < snapshot.honesty.size(); ++i) {
    EXPECT_EQ(snapshot.honesty[i] == Honesty::honest, model()->stations[i].is_signed());
  }
}

TEST(World, ABentConcentratorSpoilsOneCopyOfTwo) {
  const World world = world_of("bent-concentrator");
  const NodeId owned = snapshot_id_of(*model(), world.plots().front()->concentrator);
  const estimation::Readings readings = take_snapshot(world, during).readings;
  EXPECT_GT(readings.rivals.size(), 20U);
  for (const estimation::RivalCopy& rival : readings.rivals) {
    EXPECT_NE(rival.via == owned, readings.stations[rival.station].via == owned);
  }
}

TEST(World, LinksAreUnevenAndWithinTheirLimits) {
  const auto delays_of = [](Links links) {
    const World world(model(), {}, {.links = links});
    std::vector<Duration> delays;
    for (grid::StationIndex station = 0; station < std::ssize(model()->stations); ++station) {
      for (Slot slot = 0; slot < 200; ++slot) delays.push_back(world.delay(station, slot % 2, slot));
    }
    std::ranges::sort(delays);
    return delays;
  };
  const std::vector<Duration> lab = delays_of(Links::lab);
  EXPECT_LT(lab.front(), 2ms);
  EXPECT_GT(lab.back(), 18ms);
  EXPECT_LE(lab.back(), 19ms);
  const std::vector<Duration> field = delays_of(Links::field);
  EXPECT_GT(field[field.size() * 99 / 100], 65ms);
  EXPECT_LT(field[field.size() * 999 / 1000], 80ms);
  EXPECT_GT(field.back(), 100ms);
}

TEST(Framer, FramesDecodeToTheReport) {
  const World world = world_of("forged-breakers");
  const estimation::Readings expected = take_snapshot(world, during).readings;
  estimation::Readings decoded(*model());
  for (grid::StationIndex station = 0; station < std::ssize(model()->stations); ++station) {
    const grid::Station& spec = model()->stations[station];
    Framer framer(world, station);
    Report report;
    world.report(world.at(during), station, report);
    const frames::Decoder decoder(frames::parse_configuration(spec.id, framer.configuration().frame),
                                  *model(), {});
    ASSERT_FALSE(decoder
                     .decode({.station = spec.id, .slot = during, .frame = framer.frame(report)},
                             std::span(decoded.values_pu).subspan(spec.first_channel, spec.channel_count),
                             decoded.breakers)
                     .unusable);
  }
  EXPECT_EQ(decoded.breakers, expected.breakers);
  EXPECT_GT(std::ranges::count(decoded.breakers, estimation::BreakerReading::open), 0);
  for (std::size_t i = 0; i < decoded.values_pu.size(); ++i) {
    ASSERT_LT(std::abs(decoded.values_pu[i] - expected.values_pu[i]), 1e-5);
  }
}

}  // namespace
}  // namespace meridian::simulation
