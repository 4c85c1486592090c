// Random true switching states, against feeds that are right, stale or forged.

#include <numeric>

#include "estimation/selection.hpp"
#include "estimation/switched_grid.hpp"
#include "grid/restructured.hpp"
#include "solver/observability.hpp"

namespace meridian::testing {
namespace {

using estimation::BusState;
using estimation::BusStatus;

enum class Yard : std::uint8_t { both_bars_read, one_bar_read, lines_read, imported_apart };

// The model that an export of the grid in this state would give.
grid::Model imported_with(grid::Model model, const Switches& toggled) {
  const grid::ArrangementPtr arrangement = arranged(model, toggled, true);
  grid::Equipment equipment = *model.network.equipment;
  for (grid::NodeIndex node = 0; node < std::ssize(equipment.nodes); ++node)
    equipment.nodes[node].bus = bus_of_node(model, *arrangement, node);
  model = restructured(model, arrangement->structure);
  std::vector<grid::NodeIndex> places(equipment.nodes.size()), order(places.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_partition(order, [&](grid::NodeIndex node) {
    return model.network.buses[equipment.nodes[node].bus].number == equipment.nodes[node].number;
  });
  const std::vector<grid::Node> nodes = equipment.nodes;
  for (grid::NodeIndex place = 0; place < std::ssize(order); ++place) {
    places[order[place]] = place;
    equipment.nodes[place] = nodes[order[place]];
  }
  const auto renumber = [&](auto& items, auto... members) {
    for (auto& item : items) ((item.*members = item.*members < 0 ? -1 : places[item.*members]), ...);
  };
  renumber(equipment.switches, &grid::Switch::from, &grid::Switch::to);
  renumber(equipment.branches, &grid::BranchNodes::from, &grid::BranchNodes::to);
  renumber(equipment.generators, &grid::GeneratorNode::node);
  renumber(equipment.loads, &grid::Load::node);
  renumber(equipment.shunts, &grid::Shunt::node);
  renumber(model.channels, &grid::Channel::node);
  for (const grid::SwitchIndex index : toggled) equipment.switches[index].closed = false;
  model.network.equipment = std::make_shared<grid::Equipment>(std::move(equipment));
  return model;
}

struct Trial {
  grid::ModelPtr model;
  Switches couplers;  // Open at import, between two buses.
};

Trial trial_for(Yard yard, std::uint64_t seed) {
  grid::Model model = *model_with_substations(250, seed);
  const grid::Equipment& equipment = *model.network.equipment;
  const grid::Topology topology(model.network);
  Switches couplers;
  if (yard == Yard::one_bar_read)
    std::erase_if(model.channels, [](const grid::Channel& channel) { return channel.node >= 0; });
  for (grid::Channel& channel : model.channels) {
    if (yard != Yard::lines_read || channel.branch >= 0) continue;
    const auto ends = topology.ends_at(channel.bus);
    const grid::BranchEnd& end = channel.node < 0 ? ends.front() : ends.back();
    channel.node = equipment.branches[end.branch].at(end.end);
  }
  if (yard == Yard::imported_apart) {
    const simulation::World world =
        world_of(grid::seal(model), "[[event]]\nwhat='bus-split'\nsplits=4", seed);
    couplers = world.at(trial_start).flow->toggled;
    model = imported_with(world.model(), couplers);
    const auto flow = grid::PowerFlow().solve(model.network);
    for (std::size_t bus = 0; bus < flow.voltages_pu.size(); ++bus)
      model.network.buses[bus].voltage_pu = flow.voltages_pu[bus];
  }
  return {grid::seal(std::move(model)), couplers};
}

// Every bus with a value and no bound is determined by the rows that the findings leave.
void expect_no_guess(const grid::Model& model, const grid::Arrangement& arrangement,
                     const estimation::State& state) {
  const estimation::Layout layout(std::make_shared<grid::Model>(restructured(model, arrangement.structure)));
  estimation::Selection said(layout);
  for (const estimation::Finding& finding : state.findings) said.apply(finding);
  solver::Flags rows, open;
  said.mark_in_use(rows);
  for (grid::BranchIndex branch = 0; branch < std::ssize(layout.branches); ++branch)
    open.push_back(said.closed(branch) ? 0 : 1);
  solver::Observability observability(layout.rows);
  const solver::Flags& observable = observability.analyse(rows, open);
  for (std::size_t bus = 0; bus < observable.size(); ++bus) {
    const BusState& own =
        bus < state.buses.size() ? state.buses[bus] : state.sections[bus - state.buses.size()].state;
    EXPECT_TRUE(observable[bus] != 0 || own.status == BusStatus::unobservable || own.bound_pu > 0) << bus;
  }
}

TEST(JoinedBuses, AreSolvedAsOneOnlyOnTheOperatorsWord) {
  const auto [model, couplers] = trial_for(Yard::imported_apart, 1);
  const SwitchedGrid real(simulation::World(model, {}, {}), couplers);
  for (const bool is_signed : {false, true}) {
    std::vector<grid::Position> closed;
    closed.reserve(model->network.equipment->switches.size());
    for (grid::SwitchIndex index = 0; index < std::ssize(model->network.equipment->switches); ++index)
      closed.push_back({grid::Device::switch_, index, 1, {}, is_signed});
    const estimation::Readings readings = real.read(arrange(*model, grid::SwitchingState(closed)));
    const grid::Structure& structure = readings.arrangement->structure;
    EXPECT_EQ((is_signed ? structure.merged : structure.said_joined).size(), 4U);
    const estimation::State state =
        estimation::StateEstimator(model, steady, readings.arrangement).estimate(readings);
    for (const auto& [first, second] : structure.merged)
      EXPECT_EQ(state.buses[first].voltage_pu, state.buses[second].voltage_pu);
    real.for_each_bus(state, [&](std::int32_t number, const BusState& bus, Complex truth_pu) {
      EXPECT_TRUE(std::abs(bus.voltage_pu - truth_pu) < 6 * bus.sigma_pu ||
                  (!is_signed && std::isnan(bus.sigma_pu)))
          << number;
    });
  }
}

class LyingFeeds : public ::testing::TestWithParam<Yard> {};

TEST_P(LyingFeeds, BreakNoBoundAndLeaveNoTrustedValueWrong) {
  // --gtest_repeat goes on to further seeds.
  static std::map<Yard, std::uint64_t> seeds;
  const std::uint64_t seed = ++seeds[GetParam()];
  const auto [model, couplers] = trial_for(GetParam(), seed);
  const std::array worlds{
      simulation::World(model, {}, {.seed = seed}),
      world_of(model, "[[event]]\nwhat='bend'\nstations='all'\nconsistent_with='unsigned'", seed)};
  Switcher switcher(model->network, seed);
  int trusted = 0;
  for (int round = 0; round < 8; ++round) {
    const bool are_readings_forged = round % 4 == 3;
    std::set<grid::SwitchIndex> truth;
    for (std::size_t at = round % 2; at < couplers.size(); at += 2) truth.insert(couplers[at]);
    switcher.add_splits(2, truth);
    std::set<grid::SwitchIndex> forged = round % 2 == 0 ? truth : std::set<grid::SwitchIndex>{};
    switcher.add_muddles(round % 3, truth);
    switcher.add_switches(round, truth);
    switcher.add_splits(3, forged);
    switcher.add_muddles(3, forged);
    switcher.add_switches(round * round, forged);
    std::optional<SwitchedGrid> real;
    try {
      real.emplace(worlds.at(are_readings_forged ? 1 : 0), Switches(truth.begin(), truth.end()));
    } catch (const Error&) {
      continue;  // The grid has collapsed.
    }

    std::vector<estimation::Circle> unfed_circles;
    for (const auto& [feed, said] :
         {std::pair{"stale", std::set<grid::SwitchIndex>{}}, {"right", truth}, {"forged", forged}}) {
      SCOPED_TRACE(fmt::format("seed {}, round {}, {} feed", seed, round, feed));
      const estimation::Readings readings = real->read(arranged(*model, {said.begin(), said.end()}));
      estimation::StateEstimator estimator(model, steady, readings.arrangement);
      const estimation::State state = estimator.estimate(readings);
      const auto circles = std::span(estimator.signed_state().circles).first(state.buses.size());
      if (unfed_circles.empty()) unfed_circles.assign(circles.begin(), circles.end());
      EXPECT_TRUE(std::ranges::equal(circles, unfed_circles, [](const auto& one, const auto& other) {
        return one.centre_pu == other.centre_pu && one.radius_pu == other.radius_pu;
      }));
      real->for_each_bus(state, [&](std::int32_t number, const BusState& bus, Complex truth_pu) {
        const double error_pu = std::abs(bus.voltage_pu - truth_pu);
        const bool is_trusted =
            bus.status <= (are_readings_forged ? BusStatus::anchored : BusStatus::checked);
        trusted += is_trusted ? 1 : 0;
        // Forged readings can hide a switching that no feed reports, and a loose bound takes there to be
        // none.
        const char* fault = error_pu > bus.bound_pu ? "beyond its bound"
                            : error_pu > bus.loose_bound_pu && (!are_readings_forged || said == truth)
                                ? "beyond its loose bound"
                            : is_trusted && error_pu > std::max(0.01, 6 * bus.sigma_pu) ? "wrong"
                                                                                        : nullptr;
        EXPECT_FALSE(fault) << fmt::format("{} bus {} is {}: {:.3f} pu from {:.2f}", to_string(bus.status),
                                           number, fault, error_pu, std::abs(truth_pu));
      });
      expect_no_guess(*model, *readings.arrangement, state);
      expect_same_but_for_moves(state, estimator.recompute(readings, state.findings));
    }
  }
  EXPECT_GT(trusted, 200);
}

INSTANTIATE_TEST_SUITE_P(Yards, LyingFeeds,
                         ::testing::Values(Yard::both_bars_read, Yard::one_bar_read, Yard::lines_read,
                                           Yard::imported_apart));

}  // namespace
}  // namespace meridian::testing
