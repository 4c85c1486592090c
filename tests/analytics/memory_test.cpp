#include "analytics/ring.hpp"

namespace meridian::analytics {
namespace {

std::vector<Event> told_in(const Ring& ring) {
  std::vector<Event> events;
  events.reserve(ring.told.size());
  for (const auto& [id, event] : ring.told) events.push_back(event);
  return named(events);
}

// Plays up to `stop_s`, and again from `resume_s` with other detectors that have nothing of the time before
// but the memory, or else the open events. Both ways must satisfy `check`.
void across_a_restart(double stop_s, double resume_s, double until_s, const Ring::Script& script,
                      const std::function<void(const std::vector<Event>&)>& check) {
  for (const bool has_memory : {true, false}) {
    SCOPED_TRACE(has_memory);
    Ring ring;
    Detectors first, second;
    ring.play(first, 0, stop_s, script);
    std::vector<Event> open = told_in(ring);
    std::erase_if(open, [](const Event& event) { return event.ended.has_value(); });
    has_memory ? second.restore(first.memory()) : second.reopen(open, first.last());
    ring.play(second, resume_s, until_s, script);
    check(told_in(ring));
  }
}

TEST(Memory, AnAlarmOutlastsARestartIntoTheDark) {
  const auto script = [](Ring::Moment& moment) {
    if (moment.time_s < 20) moment.vm_pu[1] = 0.88;
    if (moment.time_s > 20 && moment.time_s < 80) moment.statuses[1] = estimation::BusStatus::unobservable;
  };
  across_a_restart(10, 60, 79, script, [](const auto& events) {
    EXPECT_FALSE(only(events).ended);
    EXPECT_EQ(only(events).input, Input::dark);
  });
  across_a_restart(10, 60, 90, script,
                   [](const auto& events) { EXPECT_NEAR(seconds_at(only(events).ended.value()), 85, 0.3); });
}

TEST(Memory, TwoAlarmsThatShareABusBothOutlastARestart) {
  const auto sag_twice = [](Ring::Moment& moment) {
    if (moment.time_s >= 29) return;
    moment.vm_pu[1] = 0.88;
    if (moment.time_s < 8 || moment.time_s > 16) moment.vm_pu[3] = 0.88;
  };
  across_a_restart(25, 26, 40, sag_twice, [](const auto& events) {
    EXPECT_EQ(events.size(), 2U);
    for (const Event& event : events) EXPECT_NEAR(seconds_at(event.ended.value_or(ring_start)), 34, 0.3);
  });
}

TEST(Memory, ABusThatCameBackBeforeARestartKeepsNoAlarmOpen) {
  const auto script = [](Ring::Moment& moment) {
    if (moment.time_s < 30) moment.vm_pu[1] = 0.88;
    if (moment.time_s < 8) moment.vm_pu[3] = 0.88;
    if (moment.time_s > 18) moment.statuses[3] = estimation::BusStatus::unobservable;
  };
  across_a_restart(20, 22, 40, script,
                   [](const auto& events) { EXPECT_NEAR(seconds_at(only(events).ended.value()), 35, 0.3); });
}

TEST(Memory, ATripThatOutlastsItsIslandIsToldAfterARestart) {
  const auto part_and_rejoin = [](Ring::Moment& moment) {
    if (moment.time_s >= 2) moment.findings = {branch_is(1)};
    if (moment.time_s >= 2 && moment.time_s < 12) moment.findings.push_back(branch_is(3));
  };
  across_a_restart(6, 7, 25, part_and_rejoin, [](std::vector<Event> events) {
    std::erase_if(events, [](const Event& event) { return event.kind != Kind::line_trip; });
    const Event trip = only(events);
    EXPECT_EQ(trip.branch, "20-30/1");
    EXPECT_NEAR(seconds_at(trip.began), 2, 0.1);
    EXPECT_NEAR(trip.mw, 200, 2);
  });
}

// Each goes on from 2 s to 30 s.
std::vector<std::pair<Kind, Ring::Script>> lasting_events() {
  const auto lasting = [](const Ring::Script& script) {
    return [script](Ring::Moment& moment) {
      if (moment.time_s >= 2 && moment.time_s < 30) script(moment);
    };
  };
  return {
      {Kind::limit, lasting([](Ring::Moment& moment) { moment.vm_pu[1] = 0.88; })},
      {Kind::line_trip, lasting([](Ring::Moment& moment) { moment.findings = {branch_is(1)}; })},
      {Kind::island, lasting([](Ring::Moment& moment) { moment.findings = {branch_is(1), branch_is(3)}; })},
      {Kind::oscillation, lasting([](Ring::Moment& moment) {
         moment.turns_rad[2] = 0.01 * std::sin(turn_rad * 1.2 * moment.time_s);
       })}};
}

Event told_with_a_gap(Kind kind, const Ring::Script& script, double from_s, double until_s) {
  std::vector<Event> events = events_in(
      until_s + 65,
      [&](Ring::Moment& moment) {
        script(moment);
        moment.is_skipped = moment.time_s > from_s && moment.time_s < until_s;
      },
      "kind\n", 15);
  std::erase_if(events, [&](const Event& event) { return event.kind != kind; });
  return only(events);
}

TEST(Gaps, AnEndThatFallsInOneIsARangeThatHoldsTheTruth) {
  for (const auto& [kind, script] : lasting_events()) {
    SCOPED_TRACE(to_string(kind));
    const Event event = told_with_a_gap(kind, script, 25, 100);
    EXPECT_NEAR(seconds_at(event.caveats.ended_earliest.value()), 25, 0.1);
    EXPECT_GE(seconds_at(event.ended.value()), 30);
    EXPECT_FALSE(told_with_a_gap(kind, script, 20, 22.5).caveats.ended_earliest);
  }
}

TEST(Gaps, SoIsABeginning) {
  for (const auto& [kind, script] : lasting_events()) {
    SCOPED_TRACE(to_string(kind));
    const Event event = told_with_a_gap(kind, script, 1.5, 4);
    EXPECT_LE(seconds_at(event.caveats.began_earliest.value_or(event.began)), 2);
    EXPECT_GE(seconds_at(event.began), 2);
  }
}

TEST(Islands, OneThatRejoinsSaysSoAndKeepsItsFrequency) {
  for (const double until_s : {15, 30}) {
    std::vector<Event> events = events_in(until_s, [](Ring::Moment& moment) {
      // The estimate sees its branches close a little after they have.
      if (moment.time_s >= 2 && moment.time_s < 13) moment.findings = {branch_is(1), branch_is(3)};
      if (moment.time_s >= 2 && moment.time_s < 10)
        moment.turns_rad[2] = moment.turns_rad[3] = turn_rad * 0.3 * (moment.time_s - 2);
    });
    std::erase_if(events, [](const Event& event) { return event.kind != Kind::island; });
    EXPECT_NEAR(only(events).hz, 60.32, 0.02);
    EXPECT_NEAR(seconds_at(only(events).caveats.rejoined.value()), 13, 0.1);
    EXPECT_EQ(only(events).ended.has_value(), until_s > 23);
  }
}

}  // namespace
}  // namespace meridian::analytics
