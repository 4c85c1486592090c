// From the simulated grid's readings, through the estimator, to events.

#include "analytics/ring.hpp"
#include "analytics/scenario_run.hpp"
#include "cells/cut.hpp"
#include "grid/synthetic/substations.hpp"
#include "simulation/script.hpp"

namespace meridian::analytics {
namespace {

struct Grid {
  int buses = 300;
  std::function<void(grid::Network&)> prepare = [](grid::Network&) {};
  std::uint64_t seed = 3;
  int rate = 20;
  Duration lead_in{};
};

struct Played {
  Played(const std::string& scenario, int seconds, int cell_count = 1, const Grid& setup = {}) {
    grid::Network network = grid::generate_network(setup.buses, setup.seed);
    setup.prepare(network);
    if (cell_count > 1) cells::cut_into_cells(network, cell_count);
    const grid::ModelPtr model = meridian::testing::trial_model(std::move(network), setup.seed);
    const SlotRate rate{setup.rate};
    const Slot start = rate.nearest(ring_start);
    const simulation::World world(
        model,
        simulation::parse_scenario(
            scenario.starts_with("[[") ? scenario : simulation::scenario_text(scenario), scenario),
        {.seed = setup.seed, .rate = rate, .start = start});
    const Equipment equipment(model);
    buses = equipment.numbers_of(world.plots().front()->buses);
    for (const BranchIndex index : world.plots().front()->branches) branch = equipment.name_of(index);
    estimation::CellEstimators estimators(model, {});
    Team team(3);
    Detectors detectors({}, usual_model_error, &team);
    for (Slot slot = start - rate.slots_in(setup.lead_in); slot < start + rate.slots_in(1s * seconds);
         ++slot) {
      CellId cell = 0;
      const auto [states, switched] =
          Published(estimators, world, slot,
                    model->network.equipment ? reported_state(world, slot) : grid::SwitchingState{});
      for (const estimation::State& state : states) {
        for (const Event& event : detectors.add(model, rate.time_of(slot), ++cell, state, switched))
          told[event.id] = event;
      }
    }
  }

  [[nodiscard]] std::vector<Event> of(Kind kind, std::size_t buses_least = 0) const {
    std::vector<Event> events;
    for (const auto& [id, event] : told) {
      if (event.kind == kind && event.buses.size() >= buses_least) events.push_back(event);
    }
    return events;
  }

  std::map<std::string, Event> told;
  std::vector<BusNumber> buses;  // These two are the truth.
  std::string branch;
};

TEST(Scenarios, EachKindIsToldInOneCellOrSeveral) {
  for (const int cells : {1, 3}) {
    SCOPED_TRACE(cells);
    const Played generator("generator-trip", 4, cells), line("line-trip", 4, cells), fault("fault", 4, cells),
        island("island", 3, cells);
    EXPECT_EQ(only(generator.of(Kind::generation_loss)).bus, generator.buses.at(0));
    EXPECT_EQ(only(line.of(Kind::line_trip)).branch, line.branch);
    EXPECT_EQ(only(fault.of(Kind::fault)).bus, fault.buses.at(0));
    for (const Played* played : {&generator, &line, &fault}) EXPECT_EQ(played->told.size(), 1U);
    EXPECT_TRUE(std::ranges::includes(island.buses, only(island.of(Kind::island, 36)).buses));
    EXPECT_NEAR(only(Played("honest-swing", 23, cells).of(Kind::oscillation)).hz, 0.3, 0.002);
  }
}

TEST(Scenarios, AnIslandThatRejoinsAndAnHonestSwingRaiseNoLoss) {
  const std::string island =
      "[[event]]\nwhat = 'island'\nat_s = 2\nbus = 287\nbuses = 40\nhz = 0.3\nfor_s = 12\n";
  for (const std::uint64_t seed : {6, 8}) {
    const Played rejoined(island, 19, 1, {.prepare = grid::add_substations, .seed = seed, .rate = 10});
    for (const Kind kind : {Kind::generation_loss, Kind::load_loss, Kind::disturbance})
      EXPECT_EQ(rejoined.of(kind).size(), 0U) << seed << ": " << to_string(kind);
    EXPECT_NEAR(seconds_at(rejoined.of(Kind::island, 40).at(0).caveats.rejoined.value()), 14, 3);
  }
  for (const std::uint64_t seed : {1, 2, 3, 4})
    EXPECT_EQ(Played("honest-swing", 6, 1, {.seed = seed, .rate = 10, .lead_in = 3s}).told.size(), 0U)
        << seed;
}

TEST(Scenarios, LostLinksAndMovingTapsRaiseNothing) {
  for (const char* scenario : {"lost-links", "flapping-links", "silent-and-late", "tap-moves"}) {
    for (const auto& [id, event] : Played(scenario, 28).told) ADD_FAILURE() << scenario << ": " << event.text;
  }
}

TEST(Scenarios, NoReportedSplitOrWrongReportRaisesAnEvent) {
  for (const char* scenario : {"bus-split", "busy-switching"}) {
    for (const auto& [id, event] : Played(scenario, 15, 1, {400, grid::add_substations}).told)
      ADD_FAILURE() << scenario << ": " << event.text;
  }
  // Here one bus really splits, and neither SCADA nor the readings say that it was a coupler that opened.
  const Played wrong("wrong-scada", 15, 1, {400, grid::add_substations});
  for (const auto& [id, event] : wrong.told) {
    EXPECT_TRUE(std::ranges::includes(event.buses, wrong.buses)) << event.text;
    EXPECT_TRUE(event.kind == Kind::disturbance || event.text.find("or bus coupler") != std::string::npos)
        << event.text;
  }
}

TEST(Scenarios, NoAttackRaisesAConfirmedEvent) {
  for (const char* scenario : {"all-unsigned-forged", "bad-signatures", "bent-concentrator", "blame",
                               "cautious-bend", "forged-breakers", "hidden-bend", "replay", "scrambled",
                               "shifted-clocks", "slow-bend", "smooth-bend"}) {
    for (const auto& [id, event] : Played(scenario, 9).told)
      EXPECT_NE(event.evidence, Evidence::confirmed) << scenario << ": " << event.text;
  }
}

}  // namespace
}  // namespace meridian::analytics
