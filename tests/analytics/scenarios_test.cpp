// From the simulated grid's readings, through the estimator, to events.

#include "analytics/ring.hpp"
#include "cells/cut.hpp"
#include "estimation/cell_estimators.hpp"
#include "estimation/trial.hpp"
#include "simulation/script.hpp"

namespace meridian::analytics {
namespace {

struct Played {
  Played(const std::string& scenario, int seconds, int cell_count = 1) {
    grid::Network network = grid::generate_network(300, 3);
    if (cell_count > 1) cells::cut_into_cells(network, cell_count);
    const grid::ModelPtr model = meridian::testing::trial_model(std::move(network), 3);
    const SlotRate rate{20};
    const Slot start = rate.nearest(ring_start);
    const simulation::World world(model,
                                  simulation::parse_scenario(simulation::scenario_text(scenario), scenario),
                                  {.seed = 3, .rate = rate, .start = start});
    const Equipment equipment(model);
    buses = equipment.numbers_of(world.plots().front()->buses);
    for (const BranchIndex index : world.plots().front()->branches) branch = equipment.name_of(index);
    estimation::CellEstimators estimators(model, {});
    Team team(3);
    Detectors detectors({}, usual_model_error, &team);
    for (Slot slot = start; slot < start + rate.slots_in(1s * seconds); ++slot) {
      CellId cell = 0;
      for (const estimation::State& state : estimators.estimate_each(take_snapshot(world, slot).readings)) {
        for (const Event& event : detectors.add(model, rate.time_of(slot), ++cell, state))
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

TEST(Scenarios, LostLinksAndMovingTapsRaiseNothing) {
  for (const char* scenario : {"lost-links", "flapping-links", "silent-and-late", "tap-moves"}) {
    for (const auto& [id, event] : Played(scenario, 28).told) ADD_FAILURE() << scenario << ": " << event.text;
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
