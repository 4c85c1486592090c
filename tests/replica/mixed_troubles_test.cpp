// Five replicas take turns on drawn grids while ordinary troubles and forgeries overlap. What they claim of
// each bus, flow and frequency is held against the truth.

#include <gtest/gtest.h>

#include "client/derived.hpp"
#include "estimation/finding_names.hpp"
#include "estimation/memory/memory.hpp"
#include "estimation/switched_grid.hpp"
#include "grid/equipment/feeders.hpp"
#include "replica/signed_devices.hpp"
#include "replica/solve/area_frequencies.hpp"

namespace meridian::estimator {
namespace {

class MixedTroubles : public ::testing::TestWithParam<int> {
 protected:
  using enum estimation::BusStatus;
  static constexpr int frames = 360;

  struct Solver {
    explicit Solver(const grid::ModelPtr& model) : estimator(model, {}) {}
    estimation::StateEstimator estimator;
    estimation::Memory memory{15s};
  };

  // Of some of a station's channels.
  struct Freeze {
    grid::ChannelIndex first, count;
    int from, until;
    std::vector<Complex> held_pu{};

    void apply(int frame, estimation::Readings& readings) {
      const auto values_pu = std::span(readings.values_pu).subspan(first, count);
      if (frame == from) held_pu.assign(values_pu.begin(), values_pu.end());
      if (frame > from && frame < until) std::ranges::copy(held_pu, values_pu.begin());
    }
  };

  int draw(int least, int most) { return least + static_cast<int>(random_() % (most - least + 1)); }
  int any_frame() { return draw(70, frames - 30); }

  grid::ModelPtr draw_model() {
    grid::Network network = grid::generate_network(draw(150, 300), GetParam());
    grid::add_substations(network);
    std::vector<grid::Feeder> feeders;
    for (int load = 0; load < std::ssize(network.equipment->loads); load += draw(10, 30))
      feeders.push_back({grid::EquipmentKind::load, load});
    grid::add_feeders(network, feeders);
    return testing::trial_model(std::move(network), GetParam(),
                                {.signed_share = 0.2, .whole_substations = GetParam() % 3 != 0});
  }

  std::string draw_scenario() {
    constexpr std::array forgeries{"'bend'\nstations='20%'\nnear='any'\ndegrees=10\nwithin_limits=true",
                                   "'bend'\nstations='10%'\nnear='any'", "'scramble'\nstations='5%'",
                                   "'replay'\nregion='any'\nage_s=1", "'own-concentrator'"};
    std::string text;
    for (const char* what :
         {"'tap-move'\nbranches=3\npercent=2.5", "'bus-split'", "'bus-split'\nreported=false", "'line-trip'",
          "'line-trip'\nbranches=2\nreported=false", "'silence'\nstations='10%'\nfor_s=1.5",
          forgeries.at(GetParam() % forgeries.size())})
      text += fmt::format("[[event]]\nwhat={}\nat_s={:.3f}\n", what, any_frame() / 60.0);
    return text;
  }

  // Now and then the drawn switchings leave no power flow.
  simulation::World draw_world(int tries = 3) try {
    return {model_,
            simulation::parse_scenario(draw_scenario(), "mixed"),
            {.seed = random_(), .start = testing::trial_start}};
  } catch (const Error&) {
    if (tries == 1) throw;
    return draw_world(tries - 1);
  }

  std::vector<Freeze> draw_freezes() {
    std::vector<Freeze> freezes;
    for (const grid::Station& station : model_->stations) {
      if (draw(1, station.is_signed() ? 5 : 40) > 1) continue;
      const int from = any_frame(), until = from + draw(5, 200),
                only = draw(-station.channel_count, station.channel_count - 1);
      freezes.push_back(
          {station.first_channel + std::max(only, 0), only < 0 ? station.channel_count : 1, from, until});
    }
    return freezes;
  }

  [[nodiscard]] SlotInput read(const simulation::Moment& moment) const {
    SlotInput input{model_, take_snapshot(world_, moment.slot).readings, {}};
    simulation::Report report;
    for (grid::StationIndex station = 0; station < std::ssize(model_->stations); ++station) {
      world_.report(moment, station, report);
      input.frequencies.push_back({static_cast<float>(report.hz), static_cast<float>(report.hz_per_s)});
      input.readings.stations[station].offset_hz = static_cast<float>(report.hz - 60);
    }
    return input;
  }

  void judge_bus(std::int32_t number, const estimation::BusState& bus, Complex truth_pu) {
    const double error_pu = std::abs(bus.voltage_pu - truth_pu);
    buses_ += bus.status == anchored ? 1 : 0;
    EXPECT_FALSE(
        error_pu > bus.bound_pu || error_pu > bus.loose_bound_pu ||
        (bus.status == checked && error_pu > std::max(0.02, 6 * bus.sigma_pu) && !have_liars_joined_))
        << fmt::format("bus {} is {} and {:.4f} pu off, with bounds {:.4f} and {:.4f}", number,
                       to_string(bus.status), error_pu, bus.bound_pu, bus.loose_bound_pu);
  }

  // Of the lines whose ends are where the model has them. An anchored one may miss its signed current
  // by 0.05 pu and 10%, and that has its own error.
  void judge_flows(const estimation::State& state, const simulation::Moment& moment) {
    std::vector<wire::NamedFinding> findings;
    for (const estimation::Finding& finding : state.findings) {
      const auto [owner, name] = name_of(*model_, finding);
      findings.push_back({finding.subject, finding.verdict, finding.reason,
                          owner < 0 ? StationId{0} : model_->stations[owner].id, name});
    }
    const auto states = calculator_.branch_states(findings);
    const std::vector<Complex> truth_pu = moment.voltages_pu();
    for (grid::BranchIndex index = 0; index < std::ssize(model_->network.branches); ++index) {
      const grid::Branch& line = model_->network.branches[index];
      const grid::Branch& now = moment.flow->network.branches[index];
      if (line.transformer) continue;
      client::FlowColumns flow;
      calculator_.add_flow(index, states, state.buses[line.from], state.buses[line.to], nullptr, flow);
      if ((flow.status[0] & ~client::FlowColumns::open_bit) != static_cast<int>(anchored)) continue;
      ++flows_;
      const Complex real_pu =
          now.in_service ? truth_pu[now.from] * std::conj(current_into(now, grid::End::from, truth_pu)) : 0;
      const Complex given_pu =
          states.closed[index] ? Complex(flow.mw[0], flow.mvar[0]) / model_->network.base_mva : 0;
      EXPECT_LT(std::abs(given_pu - real_pu), 0.055 + 0.11 * std::abs(real_pu))
          << "flow " << index << " " << given_pu << real_pu;
    }
  }

  void judge(const SlotInput& input, estimation::State state, const simulation::Moment& moment) {
    for (grid::StationIndex station = 0; station < std::ssize(model_->stations); ++station) {
      for (const auto what : {simulation::What::bend, simulation::What::replay})
        have_liars_joined_ |= world_.find(what, station, moment.slot) != nullptr;
    }
    const grid::ArrangementPtr& arrangement = input.readings.arrangement;
    for (const wire::AreaFrequency& area :
         AreaFrequencies(*model_, arrangement ? arrangement->structure : grid::Structure{})
             .of(input, state)
             .areas) {
      const auto is_near = [&](const auto& spin) { return std::abs(spin.hz - area.hz) < 0.02; };
      frequencies_ += area.status < contested ? 1 : 0;
      EXPECT_TRUE(area.status >= contested || std::ranges::any_of(moment.spins, is_near))
          << "area " << area.area;
    }
    for (grid::BusIndex bus = 0; bus < std::ssize(state.buses); ++bus) {
      judge_bus(model_->network.buses[bus].number, state.buses[bus], moment.voltage_pu(bus));
    }
    for (const estimation::SectionState& section : state.sections)
      judge_bus(section.number, section.state, moment.voltage_at_node(model_->network, section.number));
    if (arrangement) wire::restate_for_model(*model_, *arrangement, state);
    judge_flows(state, moment);
  }

  std::mt19937_64 random_{static_cast<std::uint64_t>(GetParam())};
  grid::ModelPtr model_ = draw_model();
  simulation::World world_ = draw_world();
  client::FlowCalculator calculator_{model_};
  int buses_ = 0, flows_ = 0, frequencies_ = 0;  // The claims that were tried.
  bool have_liars_joined_ = false;               // `checked` is a promise about one liar.
};

TEST_P(MixedTroubles, BreakNoClaim) {
  std::array<std::optional<Solver>, 5> solvers;
  const int one_restarts = any_frame(), all_restart = any_frame();
  std::vector<Freeze> freezes = draw_freezes();
  testing::SignedDevices devices(world_, [](StationId) { return false; });
  for (int frame = 0; frame < frames && !HasFailure(); ++frame) {
    SCOPED_TRACE(fmt::format("frame {}", frame));
    if (frame == one_restarts) solvers[0].reset();
    for (std::optional<Solver>& solver : solvers) {
      if (!solver || frame == all_restart) solver.emplace(model_);
    }
    const simulation::Moment moment = world_.at(testing::trial_start + frame);
    SlotInput input = read(moment);
    estimation::Readings& readings = input.readings;
    for (Freeze& freeze : freezes) freeze.apply(frame, readings);
    devices.pass(moment.slot, readings);

    Solver& proposer = *solvers.at(frame % 5);
    proposer.estimator.rearrange(readings.arrangement);
    proposer.memory.learn(*model_, readings);
    const estimation::Remembered remembered = proposer.memory.recall(*model_, readings);
    const estimation::State state = *proposer.estimator.conclude(readings, &remembered);
    for (std::optional<Solver>& solver : solvers)
      solver->memory.learn(*model_, readings.time, state.findings, readings.switched());
    judge(input, state, moment);
  }
  EXPECT_TRUE(HasFailure() || std::min({buses_ / 5, 2 * flows_, 2 * frequencies_}) > frames)
      << buses_ << " " << flows_ << " " << frequencies_;
}

INSTANTIATE_TEST_SUITE_P(Seeds, MixedTroubles, ::testing::Range(0, 60));
INSTANTIATE_TEST_SUITE_P(MovedWindings, MixedTroubles, ::testing::Values(177, 192));

}  // namespace
}  // namespace meridian::estimator
