#include "grid/equipment/feeders.hpp"

#include "analytics/ring.hpp"

namespace meridian::analytics {
namespace {

// Puts the load of the ring's bus 20 behind a metered feeder, whose breaker opens when the load is gone.
struct MeteredLoad {
  explicit MeteredLoad(const Ring& ring) {
    grid::Model draft{
        .network = ring.model->network, .stations = ring.model->stations, .channels = ring.model->channels};
    grid::add_feeders(draft.network, std::array{grid::Feeder{grid::EquipmentKind::load, 1}});
    draft.channels.insert(draft.channels.begin() + 6, {1, "L", grid::ChannelKind::current, 1, Ring::size});
    model = grid::seal(std::move(draft));
  }

  std::vector<Event> add(const grid::ModelPtr&, Instant time, CellId cell, estimation::State state,
                         const wire::Switched&) {
    estimation::BusState load = state.buses[1];
    load.voltage_pu -= model->network.branches.back().impedance_pu * std::conj(4.0 / load.voltage_pu);
    state.buses.push_back(seconds_at(time) < 4 ? load : estimation::BusState{});
    if (seconds_at(time) >= 4) state.findings = {branch_is(Ring::size)};
    return detectors.add(model, time, cell, state);
  }

  grid::ModelPtr model;
  Detectors detectors;
};

TEST(Feeders, AMeteredLoadsTripIsALoadLossAtItsOwnBus) {
  Ring ring;
  MeteredLoad metered(ring);
  ring.play(metered, 0, 8, [](Ring::Moment& moment) {
    if (moment.time_s >= 4) moment.injections_pu = {2.5, 0, 2.5, -4, 3, -4};
  });
  ASSERT_EQ(ring.told.size(), 1U);
  const Event& event = ring.told.begin()->second;
  EXPECT_EQ(event.kind, Kind::load_loss);
  EXPECT_EQ(event.bus, 20);
  EXPECT_NEAR(event.mw, 400, 5);
}

}  // namespace
}  // namespace meridian::analytics
