#include <set>

#include "analytics/ring.hpp"

namespace meridian::analytics {
namespace {

using enum estimation::BusStatus;
using Moment = Ring::Moment;

// Bus 30 is driven, and the other generators damp it: their power falls as their frequency rises.
void oscillate(Moment& moment, double hz, double damping, double at_s = 3) {
  if (moment.time_s < at_s) return;
  const double phase = turn_rad * hz * (moment.time_s - at_s), size = std::exp(-damping * phase);
  for (const int place : {0, 2, 4})
    moment.injections_pu.at(place) += (place == 2 ? 1 : -0.5) * size * std::sin(phase);
  moment.turns_rad.fill(0.01 * (1 - size * std::cos(phase)));
}

Event told_despite_gaps(double hz, int rate) {
  std::mt19937 random(1);
  return only(events_in(
      33,
      [&](Moment& moment) {
        oscillate(moment, hz, 0);
        moment.is_skipped = random() % 20 == 0 || (moment.time_s > 9 && moment.time_s < 9.3);
      },
      "kind\n", rate));
}

TEST(Oscillations, AFastOneHasItsSizeDespiteGaps) {
  const Event event = told_despite_gaps(2.9, 25);
  EXPECT_NEAR(event.mw, 100, 12);
}

TEST(Oscillations, HaveTheirFrequencySizeAndSourceDespiteGaps) {
  for (const auto& [hz, rate] :
       {std::pair(0.1, 60), {0.27, 30}, {0.82, 50}, {1.4, 10}, {2.9, 25}, {5.0, 60}}) {
    SCOPED_TRACE(hz);
    const Event event = told_despite_gaps(hz, rate);
    EXPECT_NEAR(event.hz, hz, 0.005);
    EXPECT_NEAR(event.damping, 0, 0.005);
    EXPECT_NEAR(event.mw, 100, 15);
    EXPECT_EQ(event.bus, 30);
    EXPECT_EQ(event.shape.size(), 6U);
    EXPECT_FALSE(event.ended);
  }
}

TEST(Oscillations, ASmallOneIsToldBesideALargerAndNoneIsMadeUp) {
  const char* wanted = std::getenv("MERIDIAN_SEEDS");
  for (int seed = 0; seed < (wanted != nullptr ? std::stoi(wanted) : 16); ++seed) {
    std::mt19937_64 random(seed);
    const auto draw = [&](double least, double most) {
      return std::uniform_real_distribution(least, most)(random);
    };
    const double large_hz = draw(0.4, 1.5), small_hz = large_hz + (seed % 2 == 0 ? 1 : -1) * draw(0.05, 0.15);
    const double large_pu = draw(1, 4), small_pu = seed % 4 == 3 ? 0 : draw(0.25, 0.5),
                 small_at_s = draw(1, 10);
    const double damping = draw(-0.001, 0.002);
    SCOPED_TRACE(fmt::format("seed {}: {:.2f} pu at {:.3f} Hz, and {:.2f} at {:.3f}", seed, large_pu,
                             large_hz, small_pu, small_hz));
    const auto script = [&](Moment& moment) {
      const double phase = turn_rad * large_hz * std::max(moment.time_s - 3, 0.0);
      const double large = large_pu * std::exp(-damping * phase) * std::sin(phase),
                   small =
                       small_pu * std::sin(turn_rad * small_hz * std::max(moment.time_s - small_at_s, 0.0));
      moment.injections_pu = {4 - large - small, -4 + small, 4 + large, -4, 4, -4};
    };
    const std::vector<Event> events = named(events_in(42, script, "kind\n", 15));
    const auto count_at = [&](double hz) {
      return std::ranges::count_if(events, [&](const Event& one) { return std::abs(one.hz - hz) < 0.01; });
    };
    EXPECT_EQ(count_at(large_hz), 1);
    EXPECT_EQ(count_at(small_hz), small_pu > 0 ? 1 : 0);
    EXPECT_EQ(events.size(), small_pu > 0 ? 2U : 1U);
  }
}

TEST(Oscillations, TwoThatBeginTogetherOnOneBranchHaveTwoIds) {
  Event one{.kind = Kind::oscillation, .branch = "10-20/1", .hz = 0.5}, other = one;
  other.hz += one_oscillation_within_hz;
  Bulletin bulletin(ring_start, {});
  bulletin.tell(one);
  bulletin.tell(other);
  EXPECT_NE(one.id, other.id);
}

TEST(Oscillations, HarmonicsArePartOfTheirFundamental) {
  const Event event = only(named(events_in(
      40,
      [](Moment& moment) {
        oscillate(moment, 0.3, 0);
        if (moment.time_s < 3) return;
        const double third_pu = std::sin(turn_rad * 0.9 * (moment.time_s - 3)) / 3;
        for (const int place : {0, 2, 4})
          moment.injections_pu.at(place) += place == 2 ? third_pu : -third_pu / 2;
      },
      "kind\n", 15)));
  EXPECT_NEAR(event.hz, 0.3, 0.005);
  EXPECT_TRUE(event.text.ends_with("It has harmonics at 0.90 Hz.")) << event.text;
}

TEST(Oscillations, ASmallSteadyOneIsToldThoughTheFlowsMoveFarMoreAtOtherFrequencies) {
  const auto told_of = [](double amplitude_pu) {
    std::mt19937 random(1);
    double wander_pu = 0;
    return events_in(
        33,
        [&](Moment& moment) {
          wander_pu = 0.99 * wander_pu + std::normal_distribution(0.0, 0.05)(random);
          const double swing_pu =
              moment.time_s < 3 ? 0 : amplitude_pu * std::sin(turn_rad * 1.4 * moment.time_s);
          const double slow_pu = 2.5 * std::sin(turn_rad * 0.37 * moment.time_s);
          for (const int place : {0, 2, 4})
            moment.injections_pu.at(place) += (place == 2 ? 1 : -0.5) * (wander_pu + swing_pu + slow_pu);
        },
        "kind,high\nloss,1000\n", 15);
  };
  EXPECT_NEAR(only(told_of(0)).hz, 0.37, 0.01);
  const std::vector<Event> both = told_of(0.3);
  EXPECT_EQ(both.size(), 2U);
  EXPECT_NEAR(std::ranges::max(both, {}, &Event::hz).hz, 1.4, 0.01);
}

TEST(Oscillations, NeitherOfTwoThatAreCloseGetsTheOthersSource) {
  std::mt19937 random(1);
  int sourced = 0;
  for (int draw = 0; draw < 60; ++draw) {
    const auto uniform = [&](double least, double most) {
      return std::uniform_real_distribution(least, most)(random);
    };
    const double hz = uniform(0.4, 1.5), other_hz = hz + uniform(0.03, 0.12), other_pu = uniform(0.2, 1);
    const auto script = [&](Moment& moment) {
      oscillate(moment, hz, 0);
      const double phase = turn_rad * other_hz * std::max(moment.time_s - 3, 0.0);
      for (const int place : {0, 2, 4})
        moment.injections_pu.at(place) += (place == 4 ? 1 : -0.5) * other_pu * std::sin(phase);
      for (double& turn : moment.turns_rad) turn += 0.01 * other_pu * (1 - std::cos(phase));
    };
    for (const Event& event : named(events_in(45, script, "kind,high\nloss,1000\n", 15))) {
      if (!event.bus) continue;
      ++sourced;
      EXPECT_EQ(event.bus, std::abs(event.hz - hz) < std::abs(event.hz - other_hz) ? 30 : 50)
          << hz << " and " << other_hz << " Hz, " << other_pu << ": " << event.text;
    }
  }
  EXPECT_GE(sourced, 50);
}

TEST(Oscillations, TwoThatBeatAreBothToldAndEachKeepsItsOwnSource) {
  const char* wanted = std::getenv("MERIDIAN_SEEDS");
  for (int seed = 0; seed < (wanted != nullptr ? std::stoi(wanted) : 6); ++seed) {
    std::mt19937_64 random(seed);
    const auto draw = [&](double least, double most) {
      return std::uniform_real_distribution(least, most)(random);
    };
    const double hz = draw(0.3, 1.5), other_hz = hz + draw(0.012, 0.04), other_pu = draw(0.5, 1),
                 lead_rad = draw(0, turn_rad);
    SCOPED_TRACE(fmt::format("seed {}: {:.3f} Hz, and {:.2f} pu at {:.3f}", seed, hz, other_pu, other_hz));
    const auto script = [&](Moment& moment) {
      oscillate(moment, hz, 0);
      if (moment.time_s < 3) return;
      const double phase = turn_rad * other_hz * (moment.time_s - 3) + lead_rad;
      for (const int place : {0, 2, 4})
        moment.injections_pu.at(place) += (place == 4 ? 1 : -0.5) * other_pu * std::sin(phase);
      for (double& turn : moment.turns_rad) turn += 0.01 * other_pu * (std::cos(lead_rad) - std::cos(phase));
    };
    Ring ring;
    Detectors detectors({"kind,high\nloss,1000\n", "alarms.csv", &ring.model->network});
    ring.play(detectors, 0, 30, script, 15);
    std::string texts;
    for (int second = 30; second < 60; ++second) {
      ring.play(detectors, second, second + 1, script, 15);
      for (const auto& [id, event] : ring.told) {
        if (event.kind != Kind::oscillation) continue;
        const BusNumber own = std::abs(event.hz - hz) < std::abs(event.hz - other_hz) ? 30 : 50;
        EXPECT_EQ(event.bus.value_or(own), own) << second << " s: " << event.text;
        texts += event.text;
      }
    }
    EXPECT_TRUE(texts.find("at bus 30") != std::string::npos && texts.find("at bus 50") != std::string::npos)
        << texts.substr(0, 400);
  }
}

TEST(Oscillations, NoGapOrDarkBusEndsOne) {
  for (const double gap_s : {2.9, 9.0, 40.0}) {
    for (const unsigned dark : {0U, 0b010101U, 0b101010U}) {
      SCOPED_TRACE(fmt::format("{} s, {:b}", gap_s, dark));
      const Event event = only(events_in(
          70 + gap_s,
          [&](Moment& moment) {
            oscillate(moment, 0.82, 0);
            if (moment.time_s < 40 || moment.time_s > 40 + gap_s) return;
            moment.is_skipped = dark == 0;
            for (int place = 0; place < Ring::size; ++place) {
              if ((dark >> place & 1) != 0) moment.statuses.at(place) = unobservable;
            }
          },
          "kind\n", 15));
      EXPECT_FALSE(event.ended);
    }
  }
}

TEST(Oscillations, ARingdownIsToldOnlyIfItIsPoorlyDamped) {
  const Event event = only(events_in(50, [](Moment& moment) { oscillate(moment, 0.65, 0.034); }));
  EXPECT_NEAR(event.hz, 0.65, 0.002);
  EXPECT_NEAR(event.damping, 0.034, 0.003);
  EXPECT_TRUE(event.ended);
  EXPECT_TRUE(events_in(40, [](Moment& moment) { oscillate(moment, 0.65, 0.08); }).empty());
}

TEST(Oscillations, ASlowOneEndsWhenItStops) {
  const Event event = only(events_in(
      65,
      [](Moment& moment) {
        if (moment.time_s < 33) oscillate(moment, 0.3, 0);
      },
      "kind\n", 15));
  EXPECT_NEAR(seconds_at(event.ended.value()), 33, 2.5);
}

TEST(Oscillations, OneThatStopsSoonAfterAGapIsEndedThen) {
  const Event event = only(events_in(
      80,
      [](Moment& moment) {
        if (moment.time_s < 43) oscillate(moment, 0.8, 0);
        moment.is_skipped = moment.time_s > 30 && moment.time_s < 39;
      },
      "kind\n", 15));
  EXPECT_NEAR(seconds_at(event.ended.value()), 43, 2);
}

TEST(Oscillations, ANaturalSwingThatRandomPushesKeepGoingHasNoFalseDampingOrSource) {
  constexpr double damping = 0.03;
  int count = 0;
  for (const double hz : {0.4, 0.65, 0.9, 1.3}) {
    const Complex pole = std::exp(Complex(-damping, 1) * turn_rad * hz / 15.0);
    std::mt19937 random(std::lround(100 * hz));
    Complex swing_pu;
    const auto script = [&](Moment& moment) {
      swing_pu = pole * swing_pu + std::normal_distribution(0.0, 0.1)(random);
      for (const int place : {0, 2, 4})
        moment.injections_pu.at(place) += (place == 2 ? 1 : -0.5) * swing_pu.imag();
    };
    Ring ring;
    Detectors detectors;
    for (int second = 0; second < 150; ++second) {
      ring.play(detectors, second, second + 1, script, 15);
      for (const auto& [id, event] : std::exchange(ring.told, {})) {
        ++count;
        EXPECT_FALSE(event.bus || std::abs(event.damping - damping) > 0.02) << event.text;
      }
    }
  }
  EXPECT_GT(count, 0);
}

TEST(Oscillations, OneWhoseDriveWaversIsStillToldWithItsSource) {
  const Event event = only(events_in(
      33,
      [](Moment& moment) {
        const double phase = turn_rad * 0.7 * moment.time_s + 0.3 * std::sin(0.4 * moment.time_s);
        const double size = std::min(moment.time_s / 6, 1.0) * (1 + 0.2 * std::sin(0.55 * moment.time_s));
        for (const int place : {0, 2, 4})
          moment.injections_pu.at(place) += (place == 2 ? 1 : -0.5) * size * std::sin(phase);
        moment.turns_rad.fill(-0.01 * size * std::cos(phase));
      },
      "kind\n", 15));
  EXPECT_EQ(event.bus, 30);
  EXPECT_EQ(event.severity, Severity::alarm);
}

TEST(Oscillations, ALoadThatDrivesOneIsToldFromADarkPlantBesideIt) {
  for (const int source : {1, 2}) {
    const Event event = only(events_in(
        20,
        [=](Moment& moment) {
          oscillate(moment, 0.8, 0);
          moment.injections_pu.at(source) += std::exchange(moment.injections_pu[2], 4) - 4;
          moment.statuses[2] = unobservable;
        },
        "kind\n", 15));
    EXPECT_EQ(event.bus, 10 * (source + 1));
  }
}

TEST(Oscillations, NoBusIsGivenIfTheStationsCannotTellItFromOthers) {
  const Event event = only(events_in(
      20,
      [](Moment& moment) {
        oscillate(moment, 0.8, 0);
        moment.injections_pu[3] += (moment.injections_pu[2] - 4) / 2;
        moment.injections_pu[2] = (moment.injections_pu[2] + 4) / 2;
        moment.statuses[2] = moment.statuses[3] = unobservable;
      },
      "kind\n", 15));
  EXPECT_FALSE(event.bus) << event.text;
  std::set<BusNumber> listed;
  for (const Source& source : event.sources) listed.insert(source.bus);
  EXPECT_TRUE(listed.contains(30) && listed.size() > 1) << ::testing::PrintToString(listed);
}

TEST(Oscillations, BothEndsOfALinkThatDrivesOneAreItsSourcesAndItsEdgesAreNoLosses) {
  std::vector<Event> events = named(events_in(
      33,
      [](Moment& moment) {
        if (moment.time_s < 3) return;
        const double sent_pu = std::fmod(moment.time_s - 3, 4) < 2 ? 1 : -1;
        moment.injections_pu[1] -= sent_pu;
        moment.injections_pu[3] += sent_pu;
      },
      "kind\n", 15));
  // Its first cycle can't be told from losses.
  std::erase_if(events, [](const Event& one) {
    return one.ended || (one.kind == Kind::load_loss && seconds_at(one.began) < 6);
  });
  const Event event = only(events);
  ASSERT_EQ(event.sources.size(), 2U);
  EXPECT_EQ(std::set({event.sources[0].bus, event.sources[1].bus}), std::set({20, 40}));
}

TEST(Oscillations, AnExciterIsFoundAmidLargerSwingsOfMegawattsUnlessALoadMakesThose) {
  const auto source_if = [](int swinging) {
    return only(events_in(
                    20,
                    [=](Moment& moment) {
                      const double wave = std::sin(turn_rad * 0.8 * std::max(moment.time_s - 3, 0.0));
                      moment.vm_pu[2] += 0.005 * wave;
                      moment.injections_pu[0] += wave;
                      moment.injections_pu.at(swinging) -= wave;
                    },
                    "kind\n", 15))
        .bus;
  };
  EXPECT_EQ(source_if(4), 30);
  EXPECT_EQ(source_if(5), 60);
}

}  // namespace
}  // namespace meridian::analytics
