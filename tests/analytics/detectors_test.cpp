#include "analytics/ring.hpp"

namespace meridian::analytics {
namespace {

using enum estimation::BusStatus;
using Moment = Ring::Moment;

// The other two generators take it up, and the frequency dips by 0.1 Hz after 5 s.
void trip_generator(Moment& moment, int place, double at_s = 4) {
  if (moment.time_s < at_s) return;
  for (const int other : {0, 2, 4}) moment.injections_pu.at(other) = other == place ? 0 : 6;
  const double since_s = std::min(moment.time_s - at_s, 10.0);
  moment.turns_rad.fill(-2 * (1 - std::cos(turn_rad * since_s / 20)));
}

TEST(Losses, HaveTheirPlaceSizeAndNadirAtAnyRate) {
  for (const int rate : {10, 25, 30, 50, 60, 120}) {
    const Event event =
        only(events_in(36, [](Moment& moment) { trip_generator(moment, 0); }, "kind\n", rate));
    EXPECT_EQ(event.kind, Kind::generation_loss);
    EXPECT_EQ(event.bus, 10);
    EXPECT_NEAR(event.mw, 400, 5);
    EXPECT_NEAR(event.hz, 59.92, 0.005);
    EXPECT_NEAR(seconds_at(event.began), 4, 0.07);
    EXPECT_LT(seconds_at(event.raised), 5.3);
    EXPECT_EQ(event.evidence, Evidence::confirmed);
    EXPECT_TRUE(event.ended);
  }
}

TEST(Losses, AreFoundAtABusThatGoesDark) {
  const Event event = only(events_in(8, [](Moment& moment) {
    trip_generator(moment, 2);
    if (moment.time_s >= 4) moment.statuses[2] = unobservable;
  }));
  EXPECT_EQ(event.bus, 30);
  EXPECT_NEAR(event.mw, 400, 5);
}

TEST(Losses, AForgedOneIsNotConfirmedAndMayBeContradicted) {
  for (const bool is_disputed : {false, true}) {
    // No flow changes at bus 10.
    const Event event = only(events_in(8, [&](Moment& moment) {
      if (moment.time_s < 4) return;
      moment.injections_pu = {4, -4, 2, 0, 2, -4};
      if (is_disputed)
        moment.findings = {{estimation::Subject::channel, 6, estimation::Verdict::excluded,
                            estimation::Reason::contradicts_signed}};
    }));
    EXPECT_EQ(event.kind, Kind::load_loss);
    EXPECT_EQ(event.bus, 40);
    EXPECT_EQ(event.evidence, is_disputed ? Evidence::contradicted : Evidence::unconfirmed);
  }
}

TEST(Losses, NeedMoreToBeConfirmedUnderAWideModelError) {
  Detectors detectors({}, 0.3);
  Ring ring;
  ring.play(detectors, 0, 6, [](Moment& moment) { trip_generator(moment, 0); });
  ASSERT_EQ(ring.told.size(), 1U);
  EXPECT_EQ(ring.told.begin()->second.evidence, Evidence::unconfirmed);
}

TEST(Losses, OneBesideAMachineThatSwingsIsToldButNotThatMachinesAnswer) {
  const auto told_if = [](double leap_rad) {
    return events_in(6, [=](Moment& moment) {
      if (moment.time_s < 4) return;
      const double lost_pu = 2 - 1.2 * std::cos(turn_rad * 1.2 * (moment.time_s - 4));
      for (const int place : {0, 2, 4}) moment.injections_pu.at(place) += place == 0 ? -lost_pu : lost_pu / 2;
      moment.turns_rad.fill(leap_rad);
    });
  };
  EXPECT_EQ(only(told_if(-0.05)).kind, Kind::generation_loss);
  EXPECT_EQ(only(told_if(-0.05)).bus, 10);
  EXPECT_TRUE(told_if(0.05).empty());
}

TEST(Losses, ARampIsNone) {
  EXPECT_TRUE(events_in(12, [](Moment& moment) {
                const double moved = std::clamp(moment.time_s - 4, 0.0, 2.0) * 2;
                moment.injections_pu[0] -= moved;
                moment.injections_pu[2] += moved;
              }).empty());
}

TEST(Losses, AreFoundAcrossAModelWithOtherRows) {
  Detectors detectors;
  Ring before, after(2);
  const auto script = [](Moment& moment) { trip_generator(moment, 4); };
  before.play(detectors, 0, 4.4, script);
  after.play(detectors, 4.4, 8, script);
  ASSERT_EQ(after.told.size(), 1U);
  EXPECT_EQ(after.told.begin()->first, only(events_in(8, script)).id);
}

TEST(Faults, ADipThatClearsIsOneAndALoneReadingIsNot) {
  const auto dip = [](std::array<double, Ring::size> vm_pu) {
    return events_in(5, [=](Moment& moment) {
      if (moment.time_s >= 2.03 && moment.time_s < 2.09) moment.vm_pu = vm_pu;
    });
  };
  const Event event = only(dip({0.9, 0.7, 0.3, 0.7, 0.9, 0.95}));
  EXPECT_EQ(event.kind, Kind::fault);
  EXPECT_EQ(event.bus, 30);
  EXPECT_NEAR(event.value, 0.3, 0.001);
  EXPECT_EQ(event.evidence, Evidence::confirmed);
  EXPECT_EQ(only(dip({1, 0.7, 0.3, 0.7, 1, 1})).evidence, Evidence::unconfirmed);
  EXPECT_TRUE(dip({1, 1, 0.3, 1, 1, 1}).empty());
}

TEST(Faults, AreToldAtABusThatTheyLeaveDarkAwayFromPlants) {
  Ring ring;
  grid::Model draft{
      .network = ring.model->network, .stations = ring.model->stations, .channels = ring.model->channels};
  draft.network.generators.resize(1);
  ring.model = grid::seal(std::move(draft));
  Detectors detectors;
  ring.play(detectors, 0, 5, [](Moment& moment) {
    if (moment.time_s < 2.03 || moment.time_s >= 2.09) return;
    moment.vm_pu = {0.75, 0.5, 0.25, 0, 0.25, 0.5};
    moment.statuses[3] = unobservable;
  });
  ASSERT_EQ(ring.told.size(), 1U);
  EXPECT_EQ(ring.told.begin()->second.bus, 40);
}

TEST(Trips, LastUntilTheBranchIsSeenClosed) {
  const std::vector<Event> events = events_in(
      12,
      [](Moment& moment) {
        if (moment.time_s >= 2 && moment.time_s < 5) moment.findings = {branch_is(2)};
        if (moment.time_s >= 5 && moment.time_s < 9) moment.statuses[2] = unobservable;
      },
      "kind,high\nloss,1000\n");
  EXPECT_EQ(only(events).branch, "30-40/1");
  EXPECT_NEAR(only(events).mw, 200, 2);
  EXPECT_NEAR(seconds_at(only(events).ended.value()), 9, 0.1);
}

TEST(Trips, OneThatNoEstimateDoubtsShowsByItsEndsInjectionsUntilTheyStepBack) {
  const auto told_if = [](double sent_pu, double seconds) {
    return events_in(seconds, [=](Moment& moment) {
      for (const int channel : {7, 11})
        moment.findings.push_back({estimation::Subject::channel, channel, estimation::Verdict::missing,
                                   estimation::Reason::channel_not_in_frame});
      if (moment.time_s < 4 || moment.time_s >= 12) return;
      moment.injections_pu[2] += sent_pu;
      moment.injections_pu[3] -= sent_pu;
    });
  };
  // With 12 pu between its ends, the branch seems to carry just that.
  const Event open = only(told_if(12, 11));
  EXPECT_EQ(open.branch, "30-40/1");
  EXPECT_NEAR(open.mw, 200, 2);
  EXPECT_FALSE(open.ended);
  EXPECT_NEAR(seconds_at(only(told_if(12, 15)).ended.value()), 12, 0.1);
  EXPECT_EQ(std::ranges::count(told_if(2, 11), Kind::line_trip, &Event::kind), 0);
}

TEST(Trips, SilenceEndsNone) {
  const auto told_in = [](double seconds) {
    return only(events_in(
        seconds,
        [](Moment& moment) {
          if (moment.time_s >= 2 && moment.time_s < 5) moment.findings = {branch_is(2)};
          if (moment.time_s < 5 || moment.time_s >= 9) return;
          for (const int station : {2, 3})
            moment.findings.push_back({estimation::Subject::station, station, estimation::Verdict::missing,
                                       estimation::Reason::no_frame});
        },
        "kind,high\nloss,1000\n"));
  };
  EXPECT_EQ(told_in(8).input, Input::dark);
  EXPECT_NEAR(seconds_at(told_in(12).ended.value()), 10, 0.1);
}

TEST(Trips, AnOrderForestallsOrEndsOneAndScadasWordDoesNeither) {
  const auto told_if = [](bool is_signed, double said_at_s) {
    const grid::SwitchingState opened({{.index = 2, .is_signed = is_signed}});
    return events_in(
        8,
        [&](Moment& moment) {
          if (moment.time_s >= 2) moment.findings = {branch_is(2)};
          if (moment.time_s >= said_at_s) moment.switched.code = opened.code();
        },
        "kind,high\nloss,1000\n");
  };
  EXPECT_TRUE(told_if(true, 2).empty());
  EXPECT_NEAR(seconds_at(only(told_if(true, 5)).ended.value()), 5, 0.1);
  EXPECT_FALSE(only(told_if(false, 1)).ended);
}

TEST(Islands, OneWithAnUnseenBorderShowsByItsFrequency) {
  const std::vector<Event> events = events_in(8, [](Moment& moment) {
    moment.statuses[2] = moment.statuses[5] = unobservable;
    moment.turns_rad[3] = moment.turns_rad[4] = turn_rad * 0.15 * std::max(moment.time_s - 4, 0.0);
  });
  EXPECT_EQ(only(events).kind, Kind::island);
  EXPECT_EQ(only(events).bus, 50);
  EXPECT_NEAR(only(events).hz, 60.17, 0.01);
}

TEST(Islands, SpeakForTheirBordersTripsUntilTheyEnd) {
  const auto told_in = [](double seconds) {
    return events_in(
        seconds,
        [](Moment& moment) {
          if (moment.time_s >= 2) moment.findings = {branch_is(1)};
          if (moment.time_s >= 2 && moment.time_s < 6) moment.findings.push_back(branch_is(3));
        },
        "kind,high\nloss,1000\n");
  };
  EXPECT_TRUE(only(told_in(5)).text.ends_with("Open around it: 20-30/1, 40-50/1."));
  std::vector<Event> later = told_in(18);
  std::erase_if(later, [](const Event& event) { return event.kind == Kind::island && event.ended; });
  EXPECT_EQ(only(later).branch, "20-30/1");
}

TEST(Islands, OneThatRejoinsWithinATickLeavesNoTrips) {
  const Event event = only(events_in(
      18,
      [](Moment& moment) {
        if (moment.time_s >= 2 && moment.time_s < 4.03) moment.findings = {branch_is(1), branch_is(3)};
        moment.turns_rad[2] = moment.turns_rad[3] =
            turn_rad * 0.1 * std::clamp(moment.time_s - 3.6, 0.0, 0.43);
      },
      "kind,high\nloss,100000\n"));
  EXPECT_TRUE(event.kind == Kind::island && event.ended);
}

TEST(Islands, OneGoesOnWhileTheRestOfTheGridIsDark) {
  const Event event = only(events_in(30, [](Moment& moment) {
    moment.statuses[2] = moment.statuses[5] = unobservable;
    if (moment.time_s > 10) moment.statuses[0] = moment.statuses[1] = unobservable;
    moment.turns_rad[3] = moment.turns_rad[4] = turn_rad * 0.15 * std::max(moment.time_s - 4, 0.0);
  }));
  EXPECT_FALSE(event.ended);
  EXPECT_EQ(event.input, Input::dark);
}

TEST(Islands, OneWhoseVoltageCollapsesIsNoShortCircuit) {
  const std::vector<Event> events = events_in(4, [](Moment& moment) {
    if (moment.time_s < 2) return;
    moment.findings = {branch_is(1), branch_is(3)};
    moment.vm_pu = {1, 1, 0.45, 0.3, 1, 1};
  });
  EXPECT_EQ(std::ranges::count(events, Kind::line_trip, &Event::kind), 2);
  EXPECT_EQ(std::ranges::count(events, Kind::fault, &Event::kind), 0);
}

TEST(LostStep, RaisesNoFaultOrLossButACleanStepIsStillTold) {
  const auto count_of = [](Kind kind, double slip_hz, double heave_pu) {
    const std::vector<Event> events = events_in(4, [=](Moment& moment) {
      // Bus 50 runs away, beyond two dark buses.
      moment.statuses[3] = moment.statuses[5] = unobservable;
      moment.turns_rad[4] = turn_rad * slip_hz * moment.time_s;
      if (moment.time_s < 2) return;
      if (kind == Kind::fault && moment.time_s < 2.06) moment.vm_pu = {0.7, 0.3, 0.7, 1, 1, 1};
      if (kind == Kind::fault) return;
      const double lost_pu = 4 + heave_pu * std::sin(turn_rad * 5 * moment.time_s);
      for (const int place : {0, 1, 2}) moment.injections_pu.at(place) += place == 1 ? lost_pu : -lost_pu / 2;
    });
    return std::ranges::count(events, kind, &Event::kind);
  };
  EXPECT_EQ(count_of(Kind::fault, 0, 0), 1);
  EXPECT_EQ(count_of(Kind::fault, 1, 0), 0);
  EXPECT_EQ(count_of(Kind::load_loss, 0, 0.8), 1);
  EXPECT_EQ(count_of(Kind::load_loss, 1, 0.8), 0);
  EXPECT_EQ(count_of(Kind::load_loss, 1, 0), 1);
}

// As bus 20 loses load, the plant at bus 50 starts to feed bus 60 more, which has no name.
TEST(Disturbances, OneIsToldBesideANamedEventThatCannotHaveMadeIt) {
  const auto script = [](Ring::Moment& moment) {
    if (moment.time_s >= 3) moment.injections_pu = {1, -1, 4, -4, 6.5, -6.5};
  };
  std::vector<Event> events = events_in(8, script);
  EXPECT_EQ(std::erase_if(events, [](const Event& one) { return one.kind == Kind::load_loss; }), 1U);
  EXPECT_EQ(only(events).kind, Kind::disturbance);
  EXPECT_EQ(only(events).branch, "50-60/1");
}

}  // namespace
}  // namespace meridian::analytics
