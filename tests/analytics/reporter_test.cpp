#include "alarms/reporter.hpp"

#include "alarms/entries.hpp"
#include "alarms/event_json.hpp"
#include "alarms/standby.hpp"
#include "analytics/ring.hpp"
#include "site/history/history.hpp"
#include "site/small_site.hpp"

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

TEST(Reporter, OneThatStoodStillEndsNothingByWhatItSawBefore) {
  const auto trip = [](Ring::Moment& moment) {
    if (moment.time_s >= 8) moment.findings = {branch_is(1)};
  };
  Ring ring;
  alarms::Reporter first(0), second(1);
  ring.play(first, 0, 5, trip);
  ring.play(second, 0, 15, trip);
  std::erase_if(ring.told, [](const auto& entry) { return entry.second.kind != Kind::line_trip; });
  ASSERT_EQ(ring.told.size(), 1U);
  first.on_logged(ring.told.begin()->second);
  ring.play(first, 15, 20, trip);
  EXPECT_EQ(ring.told.size(), 1U);
  EXPECT_FALSE(ring.told.begin()->second.ended);
}

TEST(Reporter, OfTwoIdsFromAnOutageOfTheStoresOneGoesOnAndBothEnd) {
  for (const int skipper : {0, 1}) {
    std::array<alarms::Reporter, 2> gateways{alarms::Reporter(0), alarms::Reporter(1)};
    std::array<Ring, 2> rings;
    std::map<std::string, Event> logbook;
    const auto count_open = [&] {
      return std::ranges::count_if(logbook, [](const auto& entry) { return !entry.second.ended; });
    };
    for (int step = 0; step < 400; ++step) {
      for (int own = 0; own < (step < 150 ? 2 : 1); ++own) {
        rings.at(own).play(gateways.at(own), step / 10.0, (step + 1) / 10.0, [&](Ring::Moment& moment) {
          sag_and_trip(moment);
          moment.is_skipped = own == skipper && std::fmod(moment.time_s, 2) < 0.25;
        });
        if (step < 100) continue;
        for (const auto& [id, event] : std::exchange(rings.at(own).told, {})) {
          if (!logbook[id].ended) gateways.at(1 - own).on_logged(logbook[id] = event);
        }
      }
      ASSERT_TRUE(step != 190 || count_open() == 2) << count_open();
    }
    EXPECT_EQ(logbook.size(), 4U);
    EXPECT_EQ(count_open(), 0);
    for (const auto& [id, event] : logbook) {
      auto history = std::make_shared<site::History>();
      history->acknowledged_incidents[alarms::acknowledgement_of(id).incident] = meridian::testing::change_by(
          Role::operator_, 1, {alarms::acknowledgement_of(id)}, meridian::testing::test_time);
      site::Site site;
      site.history = history;
      for (const auto& [other_id, other] : logbook)
        EXPECT_EQ(alarms::describe(other, site).contains("acknowledged"), other.kind == event.kind);
    }
  }
}

void short_sag(Ring::Moment& moment) {
  if (moment.time_s >= 2 && moment.time_s < 12) moment.vm_pu[1] = 0.88;
}

// Gives the version that then stands.
Event save(logbook::Book& book, const Event& event) {
  book.merge(alarms::entry_of(event));
  return alarms::event_in(*book.find({logbook::Topic::event, event.id})).value();
}

TEST(Reporter, EachCorrectionOfAnEndedEventStandsAndHasALaterUpdated) {
  Ring late;
  alarms::Reporter first(0);
  late.play(first, 5, 20, short_sag);
  logbook::Book book;
  Event stands = save(book, late.told.begin()->second);
  ASSERT_TRUE(stands.ended);
  for (const double from_s : {4.0, 3.0}) {
    Ring ring;
    alarms::Reporter standby(1);
    standby.on_logged(stands);
    ring.play(standby, from_s, 20, short_sag);
    const Event before = std::exchange(stands, save(book, ring.told.at(stands.id)));
    EXPECT_NEAR(seconds_at(stands.began), from_s, 0.3);
    EXPECT_GT(stands.updated, before.updated);
    EXPECT_EQ(stands.ended, before.ended);
    EXPECT_FALSE(book.merge(alarms::entry_of(before)));
  }
}

TEST(Reporter, AnEndThatReplacesAnotherGetsALaterUpdated) {
  for (const Duration sooner : {0s, 2s}) {
    Ring ring;
    alarms::Reporter gateway(0);
    ring.play(gateway, 0, 20, short_sag);
    logbook::Book book;
    const Event own = save(book, std::exchange(ring.told, {}).begin()->second);
    Event other = own;
    other.updated -= sooner;
    other.ended = own.ended.value() - sooner;
    other.text.back() = '?';  // It wins a tie.
    gateway.on_logged(save(book, other));
    ring.play(gateway, 20, 21, short_sag);
    ASSERT_EQ(ring.told.size(), 1U);
    const Event stands = save(book, ring.told.at(own.id));
    EXPECT_GT(stands.updated, own.updated);
    EXPECT_EQ(stands.ended, other.ended);
    EXPECT_EQ(stands.text, other.text);

    ring.told.clear();
    gateway.on_logged(stands);
    ring.play(gateway, 21, 22, short_sag);
    EXPECT_TRUE(ring.told.empty());
  }
}

TEST(Reporter, TwoAlarmsThatShareABusBothOutlastARestart) {
  const auto sag_twice = [](Ring::Moment& moment) {
    moment.vm_pu[1] = 0.88;
    if (moment.time_s < 8 || moment.time_s > 16) moment.vm_pu[3] = 0.88;
  };
  Ring ring;
  alarms::Reporter first(0), second(0);
  ring.play(first, 0, 25, sag_twice);
  for (const auto& [id, event] : ring.told) second.on_logged(event);
  ring.play(second, 26, 29, sag_twice);
  ring.play(second, 29, 40, [](Ring::Moment&) {});
  EXPECT_EQ(ring.told.size(), 2U);
  for (const auto& [id, event] : ring.told)
    EXPECT_NEAR(seconds_at(event.ended.value_or(ring_start)), 34, 0.3);
}

TEST(Reporter, ABusThatCameBackBeforeARestartKeepsNoAlarmOpen) {
  const auto script = [](Ring::Moment& moment) {
    if (moment.time_s < 30) moment.vm_pu[1] = 0.88;
    if (moment.time_s < 8) moment.vm_pu[3] = 0.88;
    if (moment.time_s > 18) moment.statuses[3] = estimation::BusStatus::unobservable;
  };
  Ring ring;
  alarms::Reporter first(0), second(0);
  ring.play(first, 0, 20, script);
  second.on_logged(*alarms::event_in(alarms::entry_of(ring.told.begin()->second)));
  ring.play(second, 22, 40, script);
  ASSERT_EQ(ring.told.size(), 1U);
  EXPECT_NEAR(seconds_at(ring.told.begin()->second.ended.value_or(ring_start)), 35, 0.3);
}

TEST(Reporter, AGatewayThatLacksTheNewestLimitsEndsNoneOfTheirAlarms) {
  AlarmTable table("name,kind,bus,low\nLow,voltage,20,0.95\n", "", nullptr);
  table.edition = 1;
  const auto sag = [](Ring::Moment& moment) { moment.vm_pu[1] = moment.time_s < 12 ? 0.94 : 1; };
  Ring ring;
  alarms::Reporter first(0), second(0);
  first.detectors().set_table(table);
  ring.play(first, 0, 4, sag);
  second.on_logged(*alarms::event_in(alarms::entry_of(ring.told.begin()->second)));
  ring.play(second, 5, 8, sag);
  second.detectors().set_table(table);
  ring.play(second, 8, 15, sag);
  ASSERT_EQ(ring.told.size(), 1U);
  EXPECT_NEAR(seconds_at(ring.told.begin()->second.ended.value_or(ring_start)), 13, 0.3);
}

TEST(Reporter, AnIslandKeepsItsFrequencyWhenItRejoins) {
  std::vector<Event> events = events_in(30, [](Ring::Moment& moment) {
    // The estimate sees its branches close a little after they have.
    if (moment.time_s >= 2 && moment.time_s < 13) moment.findings = {branch_is(1), branch_is(3)};
    if (moment.time_s >= 2 && moment.time_s < 10)
      moment.turns_rad[2] = moment.turns_rad[3] = turn_rad * 0.3 * (moment.time_s - 2);
  });
  std::erase_if(events, [](const Event& event) { return event.kind != Kind::island; });
  EXPECT_NEAR(only(events).hz, 60.32, 0.02);
}

TEST(Reporter, AnAlarmCostsNoMoreInAFloodOfThem) {
  const auto cost_of_each = [](std::size_t count) {
    std::string table = "name,kind,bus,high\n";
    for (std::size_t row = 0; row < count; ++row) table += fmt::format("{},voltage,20,0.5\n", row);
    Ring ring;
    alarms::Reporter first(0), second(1);
    first.detectors().set_table({table, "", nullptr});
    const std::clock_t start = std::clock();
    ring.play(first, 0, 1.5, [](Ring::Moment&) {}, 15);
    for (const auto& [id, event] : ring.told) second.on_logged(event);
    EXPECT_EQ(ring.told.size(), count);
    return static_cast<double>(std::clock() - start) / static_cast<double>(count);
  };
  EXPECT_LT(cost_of_each(AlarmTable::rows_max), 10 * cost_of_each(200));
}

TEST(Reporter, ATripThatOutlastsItsIslandIsToldAfterATakeover) {
  const auto part_and_rejoin = [](Ring::Moment& moment) {
    if (moment.time_s >= 2) moment.findings = {branch_is(1)};
    if (moment.time_s >= 2 && moment.time_s < 12) moment.findings.push_back(branch_is(3));
  };
  Ring before, after;
  alarms::Reporter first(0), second(1);
  before.play(first, 0, 6, part_and_rejoin);
  for (const auto& [id, event] : before.told) second.on_logged(*alarms::event_in(alarms::entry_of(event)));
  after.play(second, 7, 25, part_and_rejoin);
  std::erase_if(after.told, [](const auto& entry) { return entry.second.kind != Kind::line_trip; });
  ASSERT_EQ(after.told.size(), 1U);
  const Event& trip = after.told.begin()->second;
  EXPECT_EQ(trip.branch, "20-30/1");
  EXPECT_NEAR(seconds_at(trip.began), 2, 0.1);
  EXPECT_NEAR(trip.mw, 200, 2);
}

TEST(Entries, AnEventWithAnUnknownSeverityIsPassedOver) {
  logbook::Entry entry = alarms::entry_of(Event{.severity = Severity::alarm});
  EXPECT_TRUE(alarms::event_in(entry));
  const std::string other = alarms::entry_of(Event{.severity = Severity::info}).body;
  ++*std::ranges::mismatch(entry.body, other).in1;
  EXPECT_FALSE(alarms::event_in(entry));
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
