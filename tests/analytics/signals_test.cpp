#include "analytics/ring.hpp"
#include "client/signal_meter.hpp"
#include "grid/equipment/feeders.hpp"

namespace meridian::analytics {
namespace {

using estimation::BusStatus;

enum class CouplerIs : std::uint8_t { open, closed_unreported, closed_by_scada, closed_by_operator };

// The ring, with a coupler between two of its generators' buses. Those have one voltage unless it is open.
struct CoupledRing {
  explicit CoupledRing(std::uint32_t seed) : random(seed) {
    one = 2 * draw(3);
    other = (one + 2 + 2 * draw(2)) % Ring::size;
    coupler = static_cast<CouplerIs>(draw(4));
    grid::Model draft{
        .network = ring.model->network, .stations = ring.model->stations, .channels = ring.model->channels};
    grid::Equipment equipment{.substations = {{"S"}}, .switches = {{{"C"}, one, other, {}, false}}};
    const BusIndex first = draw(Ring::size), count = 1 + draw(Ring::size - 1);
    for (BusIndex bus = 0; bus < Ring::size; ++bus) {
      draft.network.buses[bus].area = (bus + Ring::size - first) % Ring::size < count ? 2 : 1;
      equipment.nodes.push_back({{fmt::format("N{}", bus)}, 10 * (bus + 1), bus});
      equipment.branches.push_back({{fmt::format("L{}", bus)}, bus, (bus + 1) % Ring::size});
      if (bus % 2 == 0) equipment.generators.push_back({{fmt::format("G{}", bus)}, bus});
      if (bus % 2 == 1) equipment.loads.push_back({{fmt::format("D{}", bus)}, bus, 4});
    }
    draft.network.equipment = std::make_shared<const grid::Equipment>(std::move(equipment));
    ring.model = grid::seal(std::move(draft));
  }

  int draw(int count) { return static_cast<int>(random() % count); }

  void script(Ring::Moment& moment) const {
    if (coupler == CouplerIs::open) moment.vm_pu.at(one) = 1.05;
    if (coupler < CouplerIs::closed_by_scada) return;
    const bool is_signed = coupler == CouplerIs::closed_by_operator;
    moment.switched.code = grid::SwitchingState({{grid::Device::switch_, 0, 1, {}, is_signed}}).code();
  }

  std::mt19937 random;
  Ring ring;
  BusIndex one = 0, other = 0;
  CouplerIs coupler{};
};

client::SignalValue signal_in(const grid::ModelPtr& model, const std::vector<grid::Signal>& signals,
                              const estimation::State& state, const wire::Switched& switched = {}) {
  client::Estimate estimate;
  estimate.model = model->hash;
  estimate.buses = wire::pack_state(state).buses;
  estimate.switched = switched;
  return client::SignalMeter(signals).read(estimate, model).front();
}

// Any value passes it, so its alarm shows the value.
AlarmTable limit_on(const grid::Model& model, const std::vector<grid::Signal>& signals) {
  return {"kind,signal,high\nsignal,X,-5000\n", "alarms.csv", &model.network, signals};
}

TEST(Signals, NeitherOneNorItsLimitTrustsASumThatACouplerMayBypass) {
  for (std::uint32_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    CoupledRing grid(seed);
    const grid::ModelPtr model = grid.ring.model;
    const bool is_interchange = grid.draw(3) > 0;
    const BusIndex place = grid.draw(Ring::size);
    const auto is_inside = [&](BusIndex bus) {
      return is_interchange ? model->network.buses[bus].area == 2 : bus == place;
    };
    const std::string row =
        is_interchange ? "interchange,,2" : fmt::format("injection,{},", 10 * (place + 1));
    const auto signals = grid::read_signals("name,kind,bus,area\nX," + row, "signals.csv", model->network);

    Ring::Moment moment;
    grid.script(moment);
    const auto [status, mw] = signal_in(model, signals, grid.ring.state_of(moment), moment.switched);
    Detectors detectors(limit_on(*model, signals));
    grid.ring.play(detectors, 0, 7, [&](Ring::Moment& one) { grid.script(one); }, 15);
    std::vector<Event> events;
    events.reserve(grid.ring.told.size());
    for (const auto& [id, event] : grid.ring.told) events.push_back(event);
    const Event event = only(events);

    if (grid.coupler == CouplerIs::open || is_inside(grid.one) == is_inside(grid.other)) {
      double net_mw = 0;
      for (BusIndex bus = 0; bus < Ring::size; ++bus)
        net_mw += is_inside(bus) ? 100 * moment.injections_pu.at(bus) : 0;
      EXPECT_LT(status, BusStatus::contested);
      EXPECT_NEAR(mw, net_mw, 35);
      EXPECT_EQ(event.input, Input::good);
      EXPECT_NEAR(event.value, net_mw, 35);
    } else if (grid.coupler == CouplerIs::closed_unreported) {
      EXPECT_EQ(status, BusStatus::contested);
      EXPECT_EQ(event.input, Input::contested);
    } else {
      EXPECT_EQ(status, BusStatus::unobservable);
      EXPECT_EQ(event.input, Input::dark);
      EXPECT_TRUE(std::isnan(event.value)) << event.text;
    }
  }
}

TEST(Signals, AnInjectionKeepsALoadThatGetsAMeteredFeeder) {
  Ring ring;
  const auto signals = grid::read_signals("name,kind,bus\nX,injection,20\n", "", ring.model->network);
  grid::Model draft{
      .network = ring.model->network, .stations = ring.model->stations, .channels = ring.model->channels};
  grid::add_feeders(draft.network, std::array{grid::Feeder{grid::EquipmentKind::load, 1}});
  draft.channels.insert(draft.channels.begin() + 6, {1, "L", grid::ChannelKind::current, 1, Ring::size});
  const grid::ModelPtr model = grid::seal(std::move(draft));

  Detectors detectors(limit_on(*model, signals));
  std::vector<Event> events;
  for (int tick = 0; tick < 20; ++tick) {
    estimation::State state = ring.state_of({tick / 15.0});
    estimation::BusState load = state.buses[1];
    load.voltage_pu -= model->network.branches.back().impedance_pu * std::conj(4.0 / load.voltage_pu);
    state.buses.push_back(load);
    EXPECT_NEAR(signal_in(model, signals, state).value, -400, 15);
    std::ranges::copy(detectors.add(model, ring_start + from_seconds(tick / 15.0), 1, state),
                      std::back_inserter(events));
  }
  EXPECT_NEAR(only(events).value, -400, 15);
}

}  // namespace
}  // namespace meridian::analytics
