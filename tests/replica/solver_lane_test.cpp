#include "replica/solve/solver_lane.hpp"

#include <gtest/gtest.h>

#include "grid/power_flow.hpp"
#include "world/cluster/clients.hpp"

namespace meridian::world {
namespace {

class Bystander final : public Client {
  void on_link_up(Instant /*now*/, node::Peer /*peer*/) override {}
  void on_link_down(Instant /*now*/, node::Peer /*peer*/) override {}
  void on_message(Instant /*now*/, node::Peer /*from*/, ByteView /*message*/) override {}
  void on_wake(Instant /*now*/) override {}
};

// A lane on a ring of buses, one of whose currents reads wrong.
class SolverLaneTest : public ::testing::Test {
 protected:
  using SolverLane = estimator::SolverLane;

  ~SolverLaneTest() override { host_.kill(); }

  SimulatedHost& start_host() {
    SimulatedHost& host =
        world_.add({Role::estimator, 1}, [](auto&) { return std::make_unique<Bystander>(); });
    host.start();
    return host;
  }
  [[nodiscard]] switching::SettingPtr setting_of(const grid::SwitchingState& state) const {
    return std::make_shared<const switching::Setting>(
        switching::Setting{model_, state, arrange(*model_, state)});
  }
  // Solves the next slot.
  std::ptrdiff_t quarantined_with(const grid::SwitchingState& state, std::uint32_t version = 1) {
    estimator::SlotInput input{model_,
                               estimation::Readings{*model_, rate_.time_of(++slot_)},
                               {model_->stations.size(), estimator::StationFrequency{}},
                               setting_of(state)};
    input.readings.arrangement = input.setting->arrangement;
    for (estimation::StationReading& station : input.readings.stations) station.unusable.reset();
    std::vector<Complex> voltages_pu(model_->network.buses.size());
    for (grid::BusIndex bus = 0; Complex & voltage_pu : voltages_pu) voltage_pu = true_voltage(bus++, slot_);
    std::ranges::transform(model_->channels, input.readings.values_pu.begin(), [&](const grid::Channel& one) {
      return one.branch < 0 ? voltages_pu[one.bus]
                            : current_into(model_->network.branches[one.branch], one.end, voltages_pu);
    });
    input.readings.values_pu[model_->stations[4].first_channel + 1] *= error_factor_;
    lane_.solve({slot_, version}, std::make_shared<estimator::SlotInput>(std::move(input)));
    world_.run_for(17ms);
    return std::ranges::count(findings_, estimation::Reason::quarantined, &wire::FindingRecord::reason);
  }

  World world_{1};
  SimulatedHost& host_ = start_host();
  SlotRate rate_{60};
  estimator::Recollection recollection_{host_, rate_};
  estimator::StepStore steps_{host_};
  std::vector<estimator::Lessons::Told> told_;
  estimator::Lessons lessons_{[this](const estimator::Lessons::Told& told) { told_.push_back(told); }};
  node::Worker& worker_ = host_.make_worker("solve", 1, node::Priority::live);
  node::Metric checks_;
  SolverLane::Setup setup_{worker_, worker_,  "one",
                           0,       0.02,     recollection_,
                           steps_,  lessons_, [](Slot, const switching::Setting&) { return true; },
                           checks_};
  std::vector<wire::FindingRecord> findings_;
  SolverLane lane_{worker_, setup_, 1, [this](Instant, agreement::Key, const agreement::Value& value) {
                     findings_ = wire::decode_without_buses(*value.record).findings;
                   }};
  grid::ModelPtr model_ = grid::seal(make_ring(8));
  double error_factor_ = 2;
  Slot slot_ = rate_.nearest(world_.now());
};

TEST_F(SolverLaneTest, TheSolverOfANewLayoutKeepsTheQuarantine) {
  for (int count = 0; count < 20; ++count) quarantined_with({});
  ASSERT_GT(quarantined_with({}), 0);
  const grid::SwitchingState with_shunt({{grid::Device::shunt, 2, 0.1, {}, true}});
  ASSERT_NE(arrange(*model_, with_shunt)->key, Digest{});
  EXPECT_GT(quarantined_with(with_shunt), 0) << "built on demand";
  lane_.keep_solvers({setting_of(with_shunt)});
  lane_.keep_solvers({setting_of(with_shunt), setting_of({})});
  world_.run_for(17ms);
  EXPECT_GT(quarantined_with({}), 0) << "built ahead";
}

TEST_F(SolverLaneTest, TellsWhatItsFirstVersionsFind) {
  // The sides find a large error before any solve, and so teach nothing.
  for (error_factor_ = 1; told_.empty() && error_factor_ < 2;) {
    error_factor_ += 0.02;
    quarantined_with({});
  }
  ASSERT_EQ(told_.size(), 1U);
  EXPECT_EQ(told_.front().lesson.time, rate_.time_of(slot_));
  quarantined_with({}, 2);
  EXPECT_EQ(told_.size(), 1U);
}

TEST_F(SolverLaneTest, HoldsAtItsFirstTurnWhatTheOthersHaveFoundTwice) {
  const auto [model, layout] = setting_of({})->key();
  const grid::ChannelIndex wrong = model_->stations[4].first_channel + 1;
  for (const Slot slot : {slot_ - 1, slot_})
    lessons_.on_told({model, layout, {rate_.time_of(slot), {{wrong, estimation::Reason::residual}}}});
  EXPECT_GT(quarantined_with({}), 0);
}

}  // namespace
}  // namespace meridian::world
