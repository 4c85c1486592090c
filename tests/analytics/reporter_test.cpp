#include "alarms/reporter.hpp"

#include "alarms/standby.hpp"
#include "analytics/ring.hpp"

namespace meridian::analytics {
namespace {

void sag_and_trip(Ring::Moment& moment) {
  if (moment.time_s >= 2 && moment.time_s < 20) moment.vm_pu[1] = 0.88;
  if (moment.time_s >= 4) moment.injections_pu = {6, -4, 6, -4, 0, -4};
}

TEST(Reporter, GatewaysThatSkipDifferentEstimatesLogEachEventOnce) {
  const auto with_skips = [](Ring::Moment& moment) {
    sag_and_trip(moment);
    moment.is_skipped = std::fmod(moment.time_s, 2) < 0.25;
  };
  ASSERT_NE(events_in(10, sag_and_trip).at(0).id, events_in(10, with_skips).at(0).id);
  ASSERT_NE(events_in(10, sag_and_trip).at(1).id, events_in(10, with_skips).at(1).id);
  for (const int skipper : {0, 1}) {
    std::array<alarms::Reporter, 2> gateways{alarms::Reporter(0), alarms::Reporter(1)};
    std::map<std::string, Event> logbook;
    Ring ring;
    for (int step = 0; step < 400; ++step) {
      for (const int own : {0, 1}) {
        ring.play(gateways.at(own), step / 10.0, (step + 1) / 10.0,
                  own == skipper ? Ring::Script(with_skips) : sag_and_trip);
        for (const auto& [id, event] : std::exchange(ring.told, {}))
          gateways.at(1 - own).on_logged(logbook[id] = event);
      }
    }
    EXPECT_EQ(logbook.size(), 2U);
    for (const auto& [id, event] : logbook) EXPECT_TRUE(event.ended) << id;
  }
}

TEST(Reporter, AnAlarmOutlastsARestartIntoTheDark) {
  Ring ring;
  alarms::Reporter first(0), second(0);
  ring.play(first, 0, 10, sag_and_trip);
  const std::string id = ring.told.begin()->first;
  second.on_logged(ring.told.at(id));
  ring.play(second, 60, 80,
            [](Ring::Moment& moment) { moment.statuses[1] = estimation::BusStatus::unobservable; });
  EXPECT_FALSE(ring.told.at(id).ended);
  EXPECT_EQ(ring.told.at(id).input, Input::dark);
  ring.play(second, 80, 90, [](Ring::Moment&) {});
  EXPECT_NEAR(seconds_at(ring.told.at(id).ended.value()), 85, 0.3);
}

TEST(Standby, TakesOverFromBeforeTheOtherGatewayStopped) {
  alarms::Standby standby(1);
  client::Estimate estimate;
  const Instant stop = ring_start + 20s;
  for (estimate.time = ring_start; !standby.is_needed(); estimate.time += 100ms) {
    ASSERT_LT(estimate.time, stop + 6s);
    standby.keep(estimate);
    standby.on_note("first", {ring_start, std::min(estimate.time - 3s, stop)});
  }
  EXPECT_GT(estimate.time, stop + 3s);
  EXPECT_FALSE(standby.is_relieved(estimate.time));
  EXPECT_LT(standby.take().front().time, stop - 3s);
}

}  // namespace
}  // namespace meridian::analytics
