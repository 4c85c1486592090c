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

TEST(SolverLane, TheSolverOfANewLayoutKeepsTheQuarantine) {
  using estimator::SolverLane;
  World world(1);
  SimulatedHost& host = world.add({Role::estimator, 1}, [](auto&) { return std::make_unique<Bystander>(); });
  host.start();
  const SlotRate rate{60};
  estimator::Recollection recollection(host, rate);
  estimator::StepStore steps(host);
  node::Worker& worker = host.make_worker("solve", 1, node::Priority::live);
  node::Metric checks;
  const SolverLane::Setup setup{
      worker, worker,       "one", 0,
      0.02,   recollection, steps, [](Slot, const switching::Setting&) { return true; },
      checks};
  std::vector<wire::FindingRecord> findings;
  SolverLane lane(worker, setup, 1, [&](Instant, agreement::Key, const agreement::Value& value) {
    findings = wire::decode_without_buses(*value.record).findings;
  });

  const grid::ModelPtr model = grid::seal(make_ring(8));
  Slot slot = rate.nearest(world.now());
  const auto setting_of = [&](const grid::SwitchingState& state) {
    return std::make_shared<const switching::Setting>(
        switching::Setting{model, state, arrange(*model, state)});
  };
  const auto quarantined_with = [&](const grid::SwitchingState& state) {
    estimator::SlotInput input{model,
                               estimation::Readings{*model, rate.time_of(++slot)},
                               {model->stations.size(), estimator::StationFrequency{}},
                               setting_of(state)};
    input.readings.arrangement = input.setting->arrangement;
    for (estimation::StationReading& station : input.readings.stations) station.unusable.reset();
    std::vector<Complex> voltages_pu(model->network.buses.size());
    for (grid::BusIndex bus = 0; Complex & voltage_pu : voltages_pu) voltage_pu = true_voltage(bus++, slot);
    std::ranges::transform(model->channels, input.readings.values_pu.begin(), [&](const grid::Channel& one) {
      return one.branch < 0 ? voltages_pu[one.bus]
                            : current_into(model->network.branches[one.branch], one.end, voltages_pu);
    });
    input.readings.values_pu[model->stations[4].first_channel + 1] *= 2;
    lane.solve({slot, 1}, std::make_shared<estimator::SlotInput>(std::move(input)));
    world.run_for(17ms);
    return std::ranges::count(findings, estimation::Reason::quarantined, &wire::FindingRecord::reason);
  };
  for (int count = 0; count < 20; ++count) quarantined_with({});
  ASSERT_GT(quarantined_with({}), 0);
  const grid::SwitchingState with_shunt({{grid::Device::shunt, 2, 0.1, {}, true}});
  ASSERT_NE(arrange(*model, with_shunt)->key, Digest{});
  EXPECT_GT(quarantined_with(with_shunt), 0) << "built on demand";
  lane.keep_solvers({setting_of(with_shunt)});
  lane.keep_solvers({setting_of(with_shunt), setting_of({})});
  world.run_for(17ms);
  EXPECT_GT(quarantined_with({}), 0) << "built ahead";
  host.kill();
}

}  // namespace
}  // namespace meridian::world
