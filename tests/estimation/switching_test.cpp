// What the estimator makes of the operator's word and of SCADA's.

#include "cells/cut.hpp"
#include "estimation/cell_estimators.hpp"
#include "estimation/switched_grid.hpp"
#include "grid/cell_model.hpp"
#include "simulation/world/scada.hpp"

namespace meridian::testing {
namespace {

using namespace estimation;
using grid::Device;

bool names(const State& state, Subject subject, std::int32_t index, Reason reason) {
  return std::ranges::any_of(state.findings, [&](const Finding& finding) {
    return finding.subject == subject && finding.index == index && finding.reason == reason;
  });
}

State estimate_once(const grid::ModelPtr& model, const Readings& readings) {
  return StateEstimator(model, steady, readings.arrangement).estimate(readings);
}

grid::ArrangementPtr with_position(const grid::Model& model, grid::Position position) {
  return arrange(model, grid::SwitchingState({position}));
}

// Each branch in turn is really in one state, while the model has it in the other.
TEST(OperatorsWord, OnABranchActsAsTheModelsOwn) {
  const grid::ModelPtr whole = trial_model(grid::generate_network(120, 3), 3, {.signed_share = 0.3});
  int anchored = 0, anchored_by_model = 0;
  for (grid::BranchIndex branch = 0; branch < std::ssize(whole->network.branches); branch += 3) {
    grid::Model edited = *whole;
    edited.network.branches[branch].in_service = false;
    if (!grid::PowerFlow().solve(edited.network).converged) continue;
    const grid::ModelPtr opened = grid::seal(std::move(edited));
    for (const auto& [stated, real] : {std::pair(whole, opened), {opened, whole}}) {
      SCOPED_TRACE(fmt::format("branch {} is {}", branch, real == whole ? "closed" : "opened"));
      simulation::Snapshot truth = take_snapshot(simulation::World(real, {}, {}), trial_start);
      const State by_model = estimate_once(real, truth.readings);
      truth.readings.arrangement =
          with_position(*stated, {Device::branch, branch, real == whole ? 1.0 : 0.0, {}, true});
      const State state = estimate_once(stated, truth.readings);
      EXPECT_EQ(has_finding(state, Subject::branch, branch, Verdict::flagged),
                has_finding(by_model, Subject::branch, branch, Verdict::flagged));
      for (std::size_t bus = 0; bus < state.buses.size(); ++bus) {
        const BusState& own = state.buses[bus];
        EXPECT_EQ(own.dead, by_model.buses[bus].dead);
        EXPECT_EQ(std::isnan(own.sigma_pu), std::isnan(by_model.buses[bus].sigma_pu));
        EXPECT_FALSE(std::abs(own.voltage_pu - by_model.buses[bus].voltage_pu) > own.sigma_pu);
        EXPECT_FALSE(std::abs(own.voltage_pu - truth.voltages_pu[bus]) >
                     std::fmin(own.bound_pu, own.loose_bound_pu));
        anchored += own.status == BusStatus::anchored ? 1 : 0;
        anchored_by_model += by_model.buses[bus].status == BusStatus::anchored ? 1 : 0;
      }
    }
  }
  EXPECT_GT(anchored, 0.99 * anchored_by_model);
}

TEST(OperatorsWord, OnATapGivesTheVoltageBehindItAndScadasDoesNot) {
  for (const bool is_fixed : {false, true}) {
    Sketch sketch({1.0, std::polar(0.92, -0.02)});
    sketch.draft.network.branches[sketch.line(0, 1)].transformer = true;
    if (is_fixed) sketch.make_fixed_transformer(0);
    sketch.station();
    sketch.voltage(0);
    sketch.current(0, 0);
    const grid::ModelPtr model = grid::seal(sketch.draft);
    sketch.draft.network.branches[0].tap = 1.08;
    Readings readings = sketch.read(*grid::seal(sketch.draft));
    for (const bool is_signed : {false, true}) {
      readings.arrangement = with_position(*model, {Device::tap, 0, 1.08, {}, is_signed});
      EXPECT_EQ(readings.arrangement->key != Digest{}, is_fixed && is_signed);
      const double error_pu =
          std::abs(estimate_once(model, readings).buses[1].voltage_pu - sketch.voltages_pu[1]);
      EXPECT_NEAR(error_pu, is_signed ? 0 : 0.074, 2e-3);
    }
  }
}

// An idle branch on the far bar has no current, and its ends seem to differ.
TEST(UnreportedSplits, OpenNoBranch) {
  for (const std::uint64_t seed : {101, 102, 103, 104}) {
    const grid::ModelPtr model = model_with_substations(120, seed);
    const simulation::World world(model, {}, {});
    Switcher switcher(model->network, seed);
    for (grid::BusIndex bus = 0; bus < std::ssize(model->network.buses); ++bus) {
      const Switches cut = switcher.split_of(bus);
      if (cut.empty()) continue;
      const State state = estimate_once(model, SwitchedGrid(world, cut).read(arranged(*model, {})));
      EXPECT_EQ(std::ranges::count(state.findings, Reason::branch_open, &Finding::reason), 0)
          << "seed " << seed << ", bus " << model->network.buses[bus].number;
    }
  }
}

class Substations : public ::testing::Test {
 protected:
  [[nodiscard]] Switches switches_at(grid::NodeIndex node) const {
    Switches found;
    for (grid::SwitchIndex index = 0; index < std::ssize(equipment_.switches); ++index) {
      if (equipment_.switches[index].from == node || equipment_.switches[index].to == node)
        found.push_back(index);
    }
    return found;
  }

  void for_each_split(const std::function<void(grid::BusIndex, const Switches&)>& visit) {
    for (grid::BusIndex bus = 0; bus < std::ssize(model_->network.buses); ++bus) {
      SCOPED_TRACE(fmt::format("bus {}", model_->network.buses[bus].number));
      if (const Switches cut = switcher_.split_of(bus); !cut.empty()) visit(bus, cut);
    }
  }

  [[nodiscard]] bool is_read_signed(grid::BusIndex bus) const {
    return std::ranges::any_of(model_->channels, [&](const grid::Channel& channel) {
      return channel.bus == bus && model_->stations[channel.station].is_signed();
    });
  }

  const grid::ModelPtr model_ = model_with_substations(200, 2);
  const grid::Equipment& equipment_ = *model_->network.equipment;
  const simulation::World world_{model_, {}, {}};
  Switcher switcher_{model_->network, 1};
};

TEST_F(Substations, OpeningABranchsEndIsOnlyAFlagEvenInASplitBus) {
  for_each_split([&](grid::BusIndex bus, const Switches& cut) {
    const grid::Topology topology(model_->network);
    for (const auto& [branch, end, far_bus] : topology.ends_at(bus)) {
      for (const Switches& before : {Switches{}, cut}) {
        // In a split breaker and a half, opening one branch may cut off the one beside it.
        if (!before.empty() && switches_at(equipment_.branches[branch].at(end)).size() > 1) continue;
        Switches after;
        std::ranges::set_union(before, switches_at(equipment_.branches[branch].at(end)),
                               std::back_inserter(after));
        const grid::ArrangementPtr opened = arranged(*model_, after);
        // A section of only two branches ends with either.
        if (!before.empty() && opened->reported.size() == 2 && opened->key == Digest{}) continue;
        EXPECT_EQ(opened->reported, (std::vector{std::pair(branch, grid::Report::open)}));
        EXPECT_EQ(opened->key, arranged(*model_, before)->key);
      }
    }
  });
}

TEST_F(Substations, ABusKeepsItsNumberAndItsValueWhileItsMainBarIsOut) {
  for_each_split([&](grid::BusIndex bus, const Switches&) {
    Switches toggled = switches_at(bus);
    std::erase_if(toggled, [&](grid::SwitchIndex index) { return !equipment_.switches[index].closed; });
    for (const grid::SwitchIndex index : Switches(toggled)) {
      if (equipment_.switches[index].kind == grid::SwitchKind::disconnector) toggled.push_back(index + 1);
    }
    const grid::ArrangementPtr arrangement = arranged(*model_, toggled);
    EXPECT_EQ(arrangement->key, Digest{});
    EXPECT_EQ(bus_of_node(*model_, *arrangement, bus), -1);
    const State state = estimate_once(model_, SwitchedGrid(world_, toggled).read(arrangement));
    EXPECT_LE(state.buses[bus].status, BusStatus::unchecked);
    EXPECT_LT(std::abs(state.buses[bus].voltage_pu - world_.at(trial_start).voltage_pu(bus)), 0.01);
  });
}

TEST_F(Substations, ASplitIsNamedUntilItIsReportedAndSignedReadingsStayAnchored) {
  int wide = 0, named = 0, accused = 0;
  for_each_split([&](grid::BusIndex bus, const Switches& cut) {
    const SwitchedGrid real(world_, cut);
    const State reported = estimate_once(model_, real.read(arranged(*model_, cut)));
    const State unreported = estimate_once(model_, real.read({}));
    ASSERT_EQ(reported.sections.size(), 1U);
    EXPECT_EQ(reported.sections[0].bus, bus);
    EXPECT_FALSE(names(reported, Subject::zero_injection, bus, Reason::switches_disagree));
    real.for_each_bus(reported, [](std::int32_t number, const BusState& state, Complex truth_pu) {
      EXPECT_FALSE(std::abs(state.voltage_pu - truth_pu) > 6 * state.sigma_pu) << number;
    });
    const double gap_pu = std::abs(reported.buses[bus].voltage_pu - reported.sections[0].state.voltage_pu);
    if (is_read_signed(bus)) {
      EXPECT_EQ(reported.buses[bus].status, BusStatus::anchored);
      EXPECT_EQ(reported.sections[0].state.status, BusStatus::anchored);
      // A split too small for the voltages to show can get the station flagged, and its bus contested.
      EXPECT_LT(unreported.buses[bus].bound_pu, 0.05);
      EXPECT_TRUE(unreported.buses[bus].status == BusStatus::anchored || gap_pu < 0.016);
    }
    if (!(gap_pu > 0.025)) return;
    ++wide;
    named += names(unreported, Subject::zero_injection, bus, Reason::switches_disagree) ? 1 : 0;
    accused += std::ranges::count(unreported.findings, Subject::station, &Finding::subject) > 0 ? 1 : 0;
  });
  EXPECT_GE(wide, 5);
  EXPECT_EQ(named, wide);
  EXPECT_EQ(accused, 0);
}

TEST_F(Substations, AFalseSplitCostsNoAnchorAndIsNamedIfPowerPassesBetweenTheBars) {
  const SwitchedGrid real(world_, {});
  const State unfed = estimate_once(model_, real.read({}));
  int splits = 0, named = 0;
  for_each_split([&](grid::BusIndex bus, const Switches& cut) {
    const State state = estimate_once(model_, real.read(arranged(*model_, cut)));
    real.for_each_bus(state, [](std::int32_t number, const BusState& own, Complex truth_pu) {
      EXPECT_FALSE(std::abs(own.voltage_pu - truth_pu) > 6 * own.sigma_pu) << number;
    });
    EXPECT_EQ(std::ranges::count(state.buses, BusStatus::anchored, &BusState::status),
              std::ranges::count(unfed.buses, BusStatus::anchored, &BusState::status));
    ++splits;
    named += names(state, Subject::zero_injection, bus, Reason::switches_disagree) ? 1 : 0;
  });
  EXPECT_GT(named, 0.6 * splits);
}

TEST_F(Substations, ACurrentOverrulesAReportThatItsBranchIsOpen) {
  Readings readings = SwitchedGrid(world_, {}).read({});
  const State unfed = estimate_once(model_, readings);
  const auto largest =
      std::ranges::max_element(readings.values_pu, {}, [](Complex value) { return std::abs(value); });
  const grid::BranchIndex branch = model_->channels[largest - readings.values_pu.begin()].branch;
  readings.arrangement = with_position(*model_, {Device::branch, branch, 0});
  const State state = estimate_once(model_, readings);
  EXPECT_TRUE(names(state, Subject::branch, branch, Reason::model_mismatch));
  EXPECT_EQ(state.findings.size(), unfed.findings.size() + 1);
  for (std::size_t bus = 0; bus < state.buses.size(); ++bus) {
    EXPECT_TRUE(same_bits(state.buses[bus].voltage_pu, unfed.buses[bus].voltage_pu));
    EXPECT_FALSE(state.buses[bus].loose_bound_pu < unfed.buses[bus].loose_bound_pu);
  }
}

TEST_F(Substations, SwitchesThatTheOperatorHoldsClosedCarryAnchors) {
  std::vector<grid::Position> held;
  held.reserve(equipment_.switches.size());
  for (grid::SwitchIndex index = 0; index < std::ssize(equipment_.switches); ++index)
    held.push_back({Device::switch_, index, 1});
  const auto count_anchored = [&] {
    const Readings readings = SwitchedGrid(world_, {}).read(arrange(*model_, grid::SwitchingState(held)));
    return std::ranges::count(estimate_once(model_, readings).buses, BusStatus::anchored, &BusState::status);
  };
  const auto on_scadas_word = count_anchored();
  for (grid::Position& position : held) position.is_signed = true;
  EXPECT_GT(count_anchored(), on_scadas_word);
}

TEST_F(Substations, ThreadsAndHeadStartsChangeNoBitAndHistoryOutlastsASplit) {
  const simulation::World world =
      world_of(model_,
               "[[event]]\nwhat='switching'\n[[event]]\nwhat='bus-split'\nat_s=0.3\n"
               "[[event]]\nwhat='wrong-scada'\nat_s=0.5\n"
               "[[event]]\nwhat='bias'\nstations=8\nchannels=1\namong='unsigned'\npercent=25");
  StateEstimator plain(model_, {}), hasty(model_, {.threads = 3});
  for (Slot slot = trial_start; slot < trial_start + 110; slot += 5) {
    const Readings readings = take_snapshot(world, slot).readings;
    plain.rearrange(readings.arrangement);
    hasty.rearrange(readings.arrangement);
    hasty.solve_signed_ahead(readings);
    hasty.solve_ahead(readings);
    const State state = plain.estimate(readings);
    expect_same_buses(state, hasty.estimate(readings));
    EXPECT_TRUE(slot < trial_start + 15 ||
                std::ranges::count(state.findings, Reason::quarantined, &Finding::reason) > 0);
    EXPECT_TRUE(slot < trial_start + 90 || state.sections.size() >= 2);
  }
}

TEST(UnreportedSplits, LeaveNoTrustedFlowWildHoweverMany) {
  int lost = 0;
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    const grid::ModelPtr model = model_with_substations(400, seed, 0.1);
    const simulation::World world =
        world_of(model, "[[event]]\nwhat='bus-split'\nsplits=8\nreported=false", seed);
    StateEstimator estimator(model, steady);
    for (Slot slot = trial_start; slot < trial_start + 8; ++slot) {
      const Readings readings = take_snapshot(world, slot).readings;
      const State state = estimator.estimate(readings);
      std::vector<Complex> voltages_pu(state.buses.size());
      std::ranges::transform(state.buses, voltages_pu.begin(), &BusState::voltage_pu);
      lost += static_cast<int>(std::ranges::count(state.buses, BusStatus::unobservable, &BusState::status));
      for (std::size_t at = 0; at < model->channels.size(); ++at) {
        const grid::Channel& channel = model->channels[at];
        if (channel.branch < 0 || has_finding(state, Subject::branch, channel.branch, Verdict::flagged) ||
            has_finding(state, Subject::channel, static_cast<int>(at), Verdict::flagged) ||
            has_finding(state, Subject::channel, static_cast<int>(at), Verdict::excluded) ||
            has_finding(state, Subject::station, channel.station, Verdict::flagged) ||
            has_finding(state, Subject::station, channel.station, Verdict::excluded) ||
            std::ranges::count(model->tap_changers, channel.branch, &grid::TapChanger::branch) > 0)
          continue;
        const grid::Branch& branch = model->network.branches[channel.branch];
        if (std::max(state.buses[branch.from].status, state.buses[branch.to].status) > BusStatus::checked)
          continue;
        EXPECT_LT(std::abs(current_into(branch, channel.end, voltages_pu) - readings.values_pu[at]),
                  0.1 + 0.15 * std::abs(readings.values_pu[at]))
            << "seed " << seed << ", " << channel.name;
      }
    }
  }
  EXPECT_LT(lost / 48, 30);  // For each timestamp.
}

// The signed solve doubts such a line, and an unsigned meter then shows that it is open.
TEST(Recomputing, GivesThePublishedSigmasBesideATripThatOnlyUnsignedReadingsSettle) {
  for (const std::uint64_t seed : {52, 158, 245, 251, 286}) {
    SCOPED_TRACE(seed);
    const grid::ModelPtr model = model_with_substations(200, seed);
    const simulation::World world =
        world_of(model, "[[event]]\nwhat='line-trip'\nat_s=0.05\nbranches=4", seed);
    StateEstimator estimator(model, steady), again(model, steady);
    for (Slot slot = trial_start; slot < trial_start + 10; ++slot) {
      Readings readings = take_snapshot(world, slot).readings;
      readings.arrangement = nullptr;
      for (std::size_t silent = slot % 5; silent < readings.stations.size(); silent += 5)
        readings.stations[silent].unusable = Reason::no_frame;
      const State state = estimator.estimate(readings);
      testing::expect_same_but_for_moves(state, again.recompute(readings, state.findings));
    }
  }
}

TEST(CellsOfSubstations, OnlyThoseThatSeeASplitFollowIt) {
  grid::Model draft = *model_with_substations(1200, 4);
  cells::cut_into_cells(draft.network, 4);
  const grid::ModelPtr whole = grid::seal(std::move(draft));
  const simulation::World world = world_of(whole, "[[event]]\nwhat='bus-split'");
  const simulation::Snapshot truth = take_snapshot(world, trial_start + 60);
  int following = 0;
  for (CellId cell = 1; cell <= 4; ++cell) {
    const grid::ModelPtr model = make_cell_model(whole, cell);
    Readings readings = readings_in(*model, truth.readings);
    readings.arrangement = arrange(*model, reported_state(world, trial_start + 60));
    const bool sees_it = grid::position_in(model->part->buses, world.plots()[0]->buses[0]) >= 0;
    ASSERT_EQ(readings.arrangement->key != Digest{}, sees_it);
    following += sees_it ? 1 : 0;
    const State state = estimate_once(model, readings);
    if (whole->cells.cell_of_bus(world.plots()[0]->buses[0]) != cell) continue;
    EXPECT_LT(std::abs(state.sections.at(0).state.voltage_pu - truth.voltages_pu.back()), 0.005);
  }
  EXPECT_LT(following, 4);
}

}  // namespace
}  // namespace meridian::testing
