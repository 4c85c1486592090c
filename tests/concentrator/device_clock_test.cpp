// A device's clock is judged by when it made each frame, however and whenever that frame arrives.

#include <ranges>

#include "archive/messages.hpp"
#include "concentrator/region.hpp"
#include "concentrator/timing/verdict.hpp"

namespace meridian::testing {
namespace {

using wire::TimeQuality;

// It keeps the truth about each frame of the first station, and sees what is written to the stores.
struct Trial : Region {
  explicit Trial(bool timed, std::size_t stations = 1, int paths = 2)
      : Region(std::vector(stations, grid::Signing::none), paths, 1, timed) {
    station(1).before_frame = [this](Instant, Slot slot) {
      if (station(1).clock_error != 0s) station(1).measurement.phasors[0] = sample_data().phasors[0] * 1.5;
      const Bytes frame = station(1).frame_of(slot, station(1).measurement);
      (station(1).clock_error != 0s ? wrong : right).insert(frame);
      made_in[frame] = slot;
    };
    world.on_send = [this](const world::SimulatedHost& from, node::Peer to, ByteView message) {
      if (from.peer().role != Role::concentrator || to.role != Role::store ||
          kind_of(message) != archive::Write::kind)
        return;
      for (const archive::Parcel& parcel : decode<archive::Write>(message).parcels) note(parcel);
    };
  }

  void note(const archive::Parcel& parcel) {
    if (parcel.content != archive::Content::packed_frames) return;
    Bytes buffer;
    for (Reader records(wire::unpack_records(parcel.items, wire::Tags::left_out, 1 << 24, buffer));
         !records.done();) {
      const wire::FrameRecord record = wire::read_frame_record(records);
      const wire::FrameTiming timing = wire::timing_in(record.delay_ms);
      const Bytes frame(record.frame.begin(), record.frame.end());
      if (record.station == 1) first_delays_ms.try_emplace(record.slot, timing.delay_ms);
      filed_in[frame].insert(record.slot);
      if (timing.is_moved) moved[frame].insert(record.slot);
      (timing.is_disputed() ? marked : unmarked).insert(frame);
      judged[timing.quality].insert(frame);
      std::uint16_t& code = holding_codes.try_emplace(frame, record.delay_ms).first->second;
      if (wire::standing_of(record.delay_ms) < wire::standing_of(code)) code = record.delay_ms;
    }
  }

  void run_with_clock(Duration error, Duration span) {
    station(1).clock_error = error;
    station(1).measurement = sample_data();
    world.run_for(span);
  }
  void step_clusters_clocks(Duration by) {
    for (const Role role : {Role::estimator, Role::concentrator, Role::store}) {
      for (world::SimulatedHost* host : hosts[role]) host->step_clock(by);
    }
  }
  void cut_uplink() {
    for (const int index : {0, 1, 2}) world.cut(*hosts[Role::station][0], concentrator(index));
  }

  void expect_true_verdicts() {
    expect_all_acknowledged(1);
    const auto count_in = [](const std::set<Bytes>& frames, const std::set<Bytes>& among) {
      return std::ranges::count_if(frames, [&](const Bytes& frame) { return among.contains(frame); });
    };
    std::set<Bytes> used;
    for (const auto& [key, copies] : estimator().copies) {
      for (const NotingEstimator::Copy& copy : copies) used.insert(copy.frame);
    }
    EXPECT_EQ(count_in(wrong, used), 0);
    EXPECT_EQ(count_in(wrong, unmarked), 0);
    EXPECT_EQ(count_in(wrong, marked), std::ssize(wrong));
    EXPECT_EQ(count_in(right, marked), 0);
    EXPECT_EQ(count_in(right, judged[TimeQuality::late]), 0);
    EXPECT_EQ(count_in(right, unmarked), std::ssize(right));
  }

  void expect_kept_and_not_blamed() {
    expect_all_acknowledged(1);
    EXPECT_TRUE(judged[TimeQuality::wrong].empty());
    EXPECT_FALSE(judged[TimeQuality::unconfirmed].empty());
  }

  std::set<Bytes> right, wrong, marked, unmarked;
  std::map<TimeQuality, std::set<Bytes>> judged;  // By any copy.
  std::map<Bytes, std::uint16_t> holding_codes;   // Of the copy that an export gives.
  std::map<Bytes, Slot> made_in;
  std::map<Bytes, std::set<Slot>> filed_in, moved;
  std::map<Slot, int> first_delays_ms;
};

TEST(DeviceClock, FramesThatWereAheadStayUnusedOnceTheClockIsRight) {
  for (const bool timed : {true, false}) {
    SCOPED_TRACE(timed);
    Trial trial(timed);
    trial.run_with_clock(18s, 25s);
    trial.run_with_clock(0s, 25s);
    trial.expect_true_verdicts();
  }
}

TEST(DeviceClock, FramesThatWereAheadStayUnusedOnceTheDeviceIsOff) {
  for (const bool timed : {true, false}) {
    SCOPED_TRACE(timed);
    Trial trial(timed);
    trial.run_with_clock(4s, 10s);
    trial.expect_true_verdicts();
  }
}

TEST(DeviceClock, FramesALittleAheadWaitWhereTheyWereSeenToBe) {
  Trial trial(false);
  const auto resent = [&] {
    return trial.concentrator(0).metric_value("meridian_concentrator_frames_total", R"(arrival="resent")");
  };
  trial.run_with_clock(0s, 4s);
  const double before = resent();
  trial.run_with_clock(4s, 10s);
  trial.expect_true_verdicts();
  EXPECT_EQ(resent(), before);
}

// The spare sees nothing wrong with the resent frames, so the one that saw them live must save its verdict.
TEST(DeviceClock, FramesWithNoTimingKeepTheirRemarkWhenTheyAreResentToASpare) {
  for (const auto& [error, stores_stop] :
       {std::pair{4s, false}, {18s, false}, {1s, true}, {-2s, true}, {-18s, true}}) {
    SCOPED_TRACE(to_seconds(error));
    Trial trial(false, 3, 1);
    const auto stopped = stores_stop ? trial.hosts[Role::store] : std::vector<world::SimulatedHost*>{};
    for (world::SimulatedHost* host : stopped) host->kill();
    trial.run_with_clock(0s, 4s);
    trial.run_with_clock(error, 1s);
    trial.station(1).measuring = false;
    trial.world.run_for(50ms);
    trial.cut_uplink();
    for (const int index : {0, 1, 2}) trial.concentrator(index).disconnect({Role::station, 1});
    trial.world.run_for(std::max(error, 3s));
    trial.world.mend_all();
    trial.world.cut(*trial.hosts[Role::station][0], trial.concentrator(0));
    trial.world.cut(trial.concentrator(0), *trial.hosts[Role::station][0]);
    for (world::SimulatedHost* host : stopped) host->start();
    trial.world.run_for(8s);
    trial.expect_all_acknowledged(1);
    std::set<Bytes> remarked;
    for (const auto& [frame, code] : trial.holding_codes) {
      const TimeQuality quality = wire::timing_in(code).quality;
      if (quality != TimeQuality::good && quality != TimeQuality::presumed) remarked.insert(frame);
    }
    EXPECT_TRUE(remarked == trial.wrong) << remarked.size() << " of " << trial.wrong.size();
  }
}

TEST(DeviceClock, OneThatIsWrongOnlyDuringAnOutageIsFound) {
  for (const Duration error : {18s, -3600s}) {
    for (const bool boots : {false, true}) {
      SCOPED_TRACE(fmt::format("{} s, boots {}", to_seconds(error), boots));
      Trial trial(true);
      trial.cut_uplink();
      trial.run_with_clock(0s, 15s);
      trial.run_with_clock(error, 5s);
      trial.run_with_clock(0s, 20s);
      if (boots) {
        ++trial.station(1).boot;
        trial.station(1).steady_clock_lost += trial.station(1).read_clock().time;
      }
      trial.world.mend_all();
      trial.run_with_clock(0s, 20s);
      trial.expect_true_verdicts();
    }
  }
}

TEST(DeviceClock, ABacklogIsNotBlamedForTheMachineThatHeldIt) {
  for (const bool moves : {true, false}) {
    SCOPED_TRACE(moves);
    Trial trial(true);
    TestStation& station = trial.station(1);
    station.machines_error = moves ? 0s : -1s;
    trial.cut_uplink();
    trial.run_with_clock(0s, 15s);
    ++station.boot;
    station.steady_clock_lost += station.read_clock().time - (moves ? 1h : 0h);
    station.machines_error = 0s;
    trial.world.mend_all();
    trial.run_with_clock(0s, 10s);
    trial.expect_true_verdicts();
  }
}

TEST(DeviceClock, ABacklogIsJudgedByATimeThatItsMachineHeardOnlyAfterwards) {
  for (const Duration error : {-1s, 3600s}) {
    SCOPED_TRACE(to_seconds(error));
    Trial trial(true);
    TestStation& station = trial.station(1);
    trial.cut_uplink();
    ++station.boot;
    station.machines_error = error;
    trial.run_with_clock(0s, 30s);
    trial.run_with_clock(-20s, 1s);
    trial.run_with_clock(0s, 30s);
    trial.world.mend_all();
    ASSERT_TRUE(trial.world.run_until([&] { return station.sender.unsettled() < 3500; }, 10s));
    trial.cut_uplink();
    trial.world.run_for(5s);
    ASSERT_GT(station.sender.unsettled(), 3000U);
    ++station.boot;
    station.machines_error = 0s;
    trial.world.mend_all();
    trial.run_with_clock(0s, 10s);
    trial.expect_true_verdicts();
  }
}

TEST(DeviceClock, ABacklogIsNotClearedByAMachineThatSharesItsDevicesError) {
  for (const Duration error : {-3600s, 1s}) {
    SCOPED_TRACE(to_seconds(error));
    Trial trial(true);
    TestStation& station = trial.station(1);
    trial.cut_uplink();
    station.machines_error = error;
    trial.run_with_clock(error, 15s);
    ++station.boot;
    station.machines_error = 0s;
    station.measuring = false;
    trial.world.run_for(5s);
    trial.world.mend_all();
    trial.expect_true_verdicts();
  }
}

TEST(DeviceClock, ABacklogIsNotBlamedForAMachineThatNeverHeardTheTime) {
  Trial trial(true);
  TestStation& station = trial.station(1);
  trial.cut_uplink();
  ++station.boot;
  station.machines_error = -1s;
  trial.run_with_clock(0s, 15s);
  ++station.boot;
  station.machines_error = 0s;
  trial.world.mend_all();
  trial.run_with_clock(0s, 10s);
  trial.expect_kept_and_not_blamed();
}

TEST(DeviceClock, ABacklogIsOnlyPresumedRightByAMachineThatNeverHeardTheTime) {
  Trial trial(true);
  TestStation& station = trial.station(1);
  trial.cut_uplink();
  ++station.boot;
  station.machines_error = -3600s;
  trial.run_with_clock(-3600s, 15s);
  ++station.boot;
  station.machines_error = 0s;
  trial.world.mend_all();
  trial.run_with_clock(0s, 10s);
  trial.expect_all_acknowledged(1);
  for (const Bytes& frame : trial.wrong)
    EXPECT_FALSE(trial.judged[TimeQuality::good].contains(frame)) << trial.made_in[frame];
  EXPECT_TRUE(std::ranges::includes(trial.judged[TimeQuality::good], trial.right));
  EXPECT_FALSE(trial.judged[TimeQuality::presumed].empty());
}

TEST(DeviceClock, ResentFramesWithNoTimingAreOnlyPresumedRight) {
  for (const Duration error : {1s, 18s, -3600s}) {
    SCOPED_TRACE(to_seconds(error));
    Trial trial(false);
    trial.cut_uplink();
    trial.run_with_clock(0s, 15s);
    trial.run_with_clock(error, 5s);
    trial.run_with_clock(0s, 20s);
    trial.world.mend_all();
    trial.run_with_clock(0s, 20s);
    trial.expect_all_acknowledged(1);
    EXPECT_TRUE(std::ranges::includes(trial.judged[TimeQuality::presumed], trial.wrong));
    for (const Bytes& frame : trial.wrong) EXPECT_FALSE(trial.judged[TimeQuality::good].contains(frame));
    for (const Bytes& frame : trial.right) EXPECT_FALSE(trial.marked.contains(frame));
  }
}

TEST(DeviceClock, ResentFramesWithNoTimingAreNotGoodIfTheirClockWasALittleAhead) {
  Trial trial(false);
  trial.cut_uplink();
  trial.run_with_clock(0s, 15s);
  trial.run_with_clock(150ms, 5s);
  trial.run_with_clock(0s, 20s);
  trial.world.mend_all();
  trial.run_with_clock(0s, 20s);
  trial.expect_all_acknowledged(1);
  EXPECT_TRUE(std::ranges::none_of(
      trial.wrong, [&](const Bytes& frame) { return trial.judged[TimeQuality::good].contains(frame); }));
}

TEST(DeviceClock, ALeapSecondDuringAnOutageBlamesNoClock) {
  using namespace std::chrono;  // NOLINT(google-build-using-namespace)
  const Instant midnight{sys_days{2027y / July / 1}.time_since_epoch()};
  const auto quality_at = [](Instant now) {
    return concentrator::judge_time(
               {.delay = 60s,
                .age = {.least = 61s, .most = 61s},
                .may_span_a_leap_second = concentrator::may_have_a_leap_second(now - 60s, now)},
               {.is_confirmed = true, .is_sure = true, .is_proven = true, .is_exact = true}, 80ms)
        .timing.quality;
  };
  EXPECT_EQ(quality_at(midnight + 30s), TimeQuality::presumed);
  EXPECT_EQ(quality_at(midnight + 24h + 30s), TimeQuality::wrong);
}

TEST(DeviceClock, LostDatagramsDoNotComeLikeAClockThatIsSecondsBehind) {
  for (const bool both_ways : {false, true}) {
    SCOPED_TRACE(both_ways);
    Trial trial(true);
    trial.concentrator(2).kill();
    trial.station(1).datagrams_blocked = true;
    trial.station(1).deaf = both_ways;
    trial.world.run_for(2100ms);
    trial.station(1).deaf = false;
    trial.world.run_for(4s);
    trial.expect_true_verdicts();
  }
}

TEST(DeviceClock, AConcentratorThatIsSlightlySlowBlamesNothingBeforeItHasCompared) {
  for (const std::size_t stations : {1, 3}) {
    SCOPED_TRACE(stations);
    Trial trial(true, stations);
    for (world::SimulatedHost* host : trial.hosts[Role::estimator]) host->kill();
    trial.concentrator(0).kill();
    trial.concentrator(0).step_clock(-100ms);
    trial.concentrator(0).start();
    trial.concentrator(2).kill();
    trial.world.run_for(8s);
    trial.concentrator(0).step_clock(100ms);
    for (world::SimulatedHost* host : trial.hosts[Role::estimator]) host->start();
    trial.world.run_for(3s);
    trial.expect_true_verdicts();
  }
}

TEST(DeviceClock, OneThatIsSlightlyAheadIsMarkedThoughNoEstimatorIsInReach) {
  for (const std::size_t stations : {1, 3}) {
    SCOPED_TRACE(stations);
    Trial trial(true, stations);
    for (world::SimulatedHost* host : trial.hosts[Role::estimator]) host->kill();
    trial.world.run_for(3s);
    trial.run_with_clock(100ms, 3s);
    trial.station(1).measuring = false;
    trial.world.run_for(1s);
    for (world::SimulatedHost* host : trial.hosts[Role::estimator]) host->start();
    trial.expect_true_verdicts();
  }
}

TEST(DeviceClock, ABacklogIsNotBlamedForALaterClock) {
  Trial trial(true);
  trial.cut_uplink();
  trial.run_with_clock(0s, 20s);
  trial.world.mend_all();
  trial.run_with_clock(-1h, 15s);
  trial.expect_true_verdicts();
}

TEST(DeviceClock, AStationWhoseSteadyClockStandsStillIsSoonUsedAgain) {
  Trial trial(true);
  trial.station(1).measuring = false;
  trial.world.run_for(3s);
  trial.station(1).steady_clock_lost += 3s;
  trial.station(1).measuring = true;
  trial.world.run_for(4s);
  EXPECT_EQ(trial.count_late(1, trial.run(1s)), 0U);
  trial.expect_true_verdicts();
}

TEST(DeviceClock, NoFrameIsLostOrBlamedWhileTheClustersClockIsWrong) {
  for (const Duration error : {-10s, -300s, 300s}) {
    for (const bool timed : {true, false}) {
      SCOPED_TRACE(fmt::format("{} s, timed {}", to_seconds(error), timed));
      Trial trial(timed, 3);
      trial.step_clusters_clocks(error);
      trial.world.run_for(6s);
      trial.step_clusters_clocks(-error);
      trial.world.run_for(10s);
      trial.expect_true_verdicts();
    }
  }
}

TEST(DeviceClock, NoFrameGetsARemarkWhileTheClustersClockIsSlightlyOff) {
  for (const Duration error : {-30ms, -45ms, -60ms, -200ms, 300ms}) {
    for (const int steps : {1, 100}) {
      SCOPED_TRACE(fmt::format("{} s in {} steps", to_seconds(error), steps));
      Trial trial(true, 3);
      trial.world.run_for(4s);
      for (int step = 0; step < steps; ++step) {
        trial.step_clusters_clocks(error / steps);
        trial.world.run_for(20ms);
      }
      trial.world.run_for(6s);
      trial.run_with_clock(1s, 1s);
      trial.run_with_clock(0s, 2s);
      trial.step_clusters_clocks(-error);
      trial.world.run_for(5s);
      trial.expect_true_verdicts();
    }
  }
}

TEST(DeviceClock, NoFrameIsBlamedWhileTheClustersClockIsSlightlyBehindForMinutes) {
  Trial trial(true, 3);
  trial.world.run_for(4s);
  trial.step_clusters_clocks(-45ms);
  for (const StationId id : {1, 2, 3}) trial.station(id).measuring = false;
  trial.world.run_for(4min);
  for (const StationId id : {1, 2, 3}) trial.station(id).measuring = true;
  trial.world.run_for(10s);
  trial.step_clusters_clocks(45ms);
  trial.world.run_for(5s);
  trial.expect_true_verdicts();
}

TEST(DeviceClock, NoFrameIsBlamedWhileTheClustersClockIsAheadForLong) {
  Trial trial(true, 3);
  trial.step_clusters_clocks(5min);
  trial.world.run_for(70s);
  EXPECT_LT(trial.station(1).sender.unsettled(), 60U);
  trial.run_with_clock(-1h, 2s);
  trial.step_clusters_clocks(-5min);
  trial.run_with_clock(0s, 10s);
  trial.expect_true_verdicts();
}

TEST(DeviceClock, NoFrameIsBlamedByAClusterThatStartsAhead) {
  Trial trial(true, 3);
  for (world::SimulatedHost* host : trial.hosts[Role::concentrator]) host->kill();
  trial.step_clusters_clocks(5min);
  for (world::SimulatedHost* host : trial.hosts[Role::concentrator]) host->start();
  trial.world.run_for(70s);
  trial.step_clusters_clocks(-5min);
  trial.world.run_for(10s);
  trial.expect_kept_and_not_blamed();
}

TEST(DeviceClock, FramesWhoseStampsNoArchiveTakesAreFiledByWhenTheyWereMade) {
  for (const Duration error :
       std::array<Duration, 3>{2h, std::chrono::weeks{1024}, -std::chrono::weeks{1024}}) {
    for (const bool timed : {true, false}) {
      SCOPED_TRACE(fmt::format("{} s, timed {}", to_seconds(error), timed));
      Trial trial(timed, 3);
      trial.run_with_clock(error, 2s);
      trial.cut_uplink();
      trial.world.run_for(3s);
      trial.world.mend_all();
      trial.world.run_for(6s);
      trial.expect_true_verdicts();
      ASSERT_EQ(trial.moved.size(), trial.wrong.size());
      // With no timing, a frame that waited in the link is taken to be new.
      for (const auto& [frame, slots] : trial.moved)
        ASSERT_TRUE(!timed || slots == std::set{trial.made_in[frame]});
    }
  }
}

// The first station's clock is `lead` ahead. Its last receipts are lost, and so it resends after the outage.
void resend_frames_that_were_ahead(Trial& trial, Duration lead, Duration outage, bool others_fall_silent) {
  trial.run_with_clock(lead, 2s);
  for (const int index : {0, 1, 2})
    trial.world.cut(trial.concentrator(index), *trial.hosts[Role::station][0]);
  trial.world.run_for(500ms);
  trial.station(1).measuring = false;
  for (const StationId id : {2, 3}) trial.station(id).measuring = !others_fall_silent;
  trial.cut_uplink();
  for (const int index : {0, 1, 2}) trial.concentrator(index).disconnect({Role::station, 1});
  trial.world.run_for(outage);
  trial.world.mend_all();
  trial.world.run_for(65s);
}

// Or one whose receipt was lost would be archived twice: by its birth, and later by its stamp.
TEST(DeviceClock, AFrameIsFiledInOnePlaceHoweverLateItIsResent) {
  Trial trial(true, 3);
  resend_frames_that_were_ahead(trial, 70s, 20s, false);
  trial.expect_true_verdicts();
  for (const Bytes& frame : trial.wrong) ASSERT_EQ(trial.filed_in[frame], std::set{trial.made_in[frame]});
}

TEST(DeviceClock, AFrameIsFiledInOnePlaceThoughNoStationConfirmsTheClockWhenItIsResent) {
  for (int seed = 0; seed < 6; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    Trial trial(true, 3, 1 + seed % 2);
    // As real estimators do once frames come in time. A spare has heard no station, and knows it from them.
    for (world::SimulatedHost* host : trial.hosts[Role::estimator]) host->note_stations_time({.doubt = 80ms});
    const Duration lead = 1s * static_cast<int>(62 + random() % 15);
    resend_frames_that_were_ahead(trial, lead, 1s * static_cast<int>(20 + random() % 80), true);
    trial.expect_true_verdicts();
    const auto is_misfiled = [&](const Bytes& frame) {
      return trial.filed_in[frame] != std::set{trial.made_in[frame]};
    };
    EXPECT_EQ(std::ranges::count_if(trial.wrong, is_misfiled), 0);
  }
}

// The frames are right, and to file them by a clock that nothing has borne out would misplace them.
TEST(DeviceClock, NoFrameIsMovedByAClusterThatIsMinutesBehind) {
  for (const bool starts_behind : {false, true}) {
    SCOPED_TRACE(starts_behind);
    Trial trial(true);
    const auto restarted =
        starts_behind ? trial.hosts[Role::concentrator] : std::vector<world::SimulatedHost*>{};
    for (world::SimulatedHost* host : restarted) host->kill();
    trial.step_clusters_clocks(-70s);
    for (world::SimulatedHost* host : restarted) host->start();
    trial.world.run_for(2s);
    trial.station(1).measuring = false;
    trial.world.run_for(80s);
    trial.expect_all_acknowledged(1);
    EXPECT_EQ(trial.moved.size(), 0U);
  }
}

TEST(DeviceClock, AFrameWithNoTimingIsFiledInOnePlaceHoweverLateItIsResent) {
  for (const auto& [lead, outage] : {std::pair{70s, 20s}, {70s, 90s}, {7200s, 20s}}) {
    SCOPED_TRACE(fmt::format("{} s ahead, resent after {} s", lead.count(), outage.count()));
    Trial trial(false, 3);
    resend_frames_that_were_ahead(trial, lead, outage, false);
    trial.expect_all_acknowledged(1);
    const auto is_filed_twice = [&](const Bytes& frame) { return trial.filed_in[frame].size() > 1; };
    EXPECT_EQ(std::ranges::count_if(trial.wrong, is_filed_twice), 0);
    const auto is_unmarked = [&](const Bytes& frame) { return trial.unmarked.contains(frame); };
    EXPECT_EQ(std::ranges::count_if(trial.wrong, is_unmarked), 0);
  }
}

// The right frames have the stamps that the moved ones had.
TEST(DeviceClock, ABacklogWithNoTimingIsNotMovedWithEarlierFramesThatWereAhead) {
  Trial trial(false, 3);
  trial.run_with_clock(62s, 2s);
  trial.run_with_clock(0s, 45s);
  trial.cut_uplink();
  trial.world.run_for(20s);
  trial.world.mend_all();
  trial.world.run_for(10s);
  trial.expect_all_acknowledged(1);
  EXPECT_TRUE(std::ranges::equal(std::views::keys(trial.moved), trial.wrong));
}

TEST(DeviceClock, FramesThatAreTooOldWaitUntilMostStationsAgreeWithTheClock) {
  Trial trial(true, 2);
  trial.run_with_clock(-std::chrono::weeks{1024}, 5s);
  trial.run_with_clock(0s, 6s);
  trial.expect_true_verdicts();
  EXPECT_EQ(trial.moved.size(), trial.wrong.size());
}

TEST(DeviceClock, AnOutageDoesNotHideThatOneIsALittleBehind) {
  for (const Duration error : {0ms, -500ms, -1000ms}) {
    SCOPED_TRACE(to_seconds(error));
    Trial trial(true);
    trial.station(1).measuring = false;
    trial.world.run_for(2s);
    trial.first_delays_ms.clear();
    trial.cut_uplink();
    trial.station(1).measuring = true;
    trial.run_with_clock(error, 15s);
    trial.station(1).measuring = false;
    trial.world.run_for(2s);
    trial.world.mend_all();
    trial.expect_all_acknowledged(1);
    ASSERT_GE(trial.first_delays_ms.size(), 900U);
    for (const auto& [slot, delay_ms] : trial.first_delays_ms) {
      ASSERT_TRUE(error == 0s ? delay_ms > 2000 : std::chrono::abs(delay_ms * 1ms + error) < 20ms)
          << delay_ms;
    }
    EXPECT_TRUE(trial.judged[TimeQuality::late] == trial.wrong);
  }
}

TEST(DeviceClock, NoWaitInASpoolIsStoredLikeAClockThatIsSecondsBehind) {
  for (const bool timed : {true, false}) {
    SCOPED_TRACE(timed);
    Trial trial(timed);
    trial.cut_uplink();
    trial.world.run_for(15s);
    trial.station(1).measuring = false;
    trial.world.run_for(timed ? 1s : 11s);
    trial.world.mend_all();
    trial.expect_all_acknowledged(1);
    ASSERT_GE(trial.first_delays_ms.size(), 900U);
    trial.expect_true_verdicts();
  }
}

TEST(DeviceClock, FramesWithNoTimingAreNotBlamedForAStalledLink) {
  Trial trial(false);
  trial.station(1).datagrams_blocked = true;
  trial.world.run_for(5s);
  trial.cut_uplink();
  trial.world.run_for(14s);
  trial.world.mend_all();
  trial.world.run_for(8s);
  trial.judged.erase(TimeQuality::late);  // They did come late, and nothing tells why.
  trial.expect_true_verdicts();
}

TEST(DeviceClock, FramesWithNoTimingAreNotBlamedForALinkThatStallsBeforeItsFirst) {
  Trial trial(false);
  TestStation& station = trial.station(1);
  station.datagrams_blocked = true;
  trial.expect_all_acknowledged(1);
  for (const NodeId id : trial.concentrators({0, 1})) {
    station.hang_up(id);
    station.sender.on_disconnected(trial.world.now(), id);
  }
  trial.world.run_for(3s);
  trial.cut_uplink();
  station.measuring = true;
  trial.world.run_for(14s);
  trial.world.mend_all();
  trial.world.run_for(8s);
  trial.judged.erase(TimeQuality::late);
  trial.expect_true_verdicts();
}

TEST(DeviceClock, FramesWithNoTimingAreNotBlamedForALinkThatStallsAfterASilence) {
  Trial trial(false, 3);
  trial.station(1).datagrams_blocked = true;
  trial.world.run_for(5s);
  trial.station(1).measuring = false;
  trial.world.run_for(20s);
  trial.cut_uplink();
  trial.station(1).measuring = true;
  trial.world.run_for(14s);
  trial.world.mend_all();
  trial.world.run_for(8s);
  trial.expect_all_acknowledged(1);
  EXPECT_EQ(trial.marked.size(), 0U);
}

TEST(DeviceClock, OneWithNoTimingThatStoodStillIsMarked) {
  Trial trial(false);
  trial.station(1).measuring = false;
  trial.world.run_for(15s);
  trial.station(1).measuring = true;
  trial.run_with_clock(-15s, 8s);
  trial.expect_true_verdicts();
}

TEST(DeviceClock, ALoneStationLosesNoFrameToAClusterThatIsBehind) {
  Trial trial(false);
  trial.step_clusters_clocks(-5min);
  trial.world.run_for(6s);
  trial.step_clusters_clocks(5min);
  trial.world.run_for(10s);
  trial.expect_true_verdicts();
}

TEST(DeviceClock, AConcentratorThatStartedAheadBlamesNothingOnceItIsRight) {
  Trial trial(false);
  for (world::SimulatedHost* host : trial.hosts[Role::estimator]) host->kill();
  for (const int index : {0, 1}) {
    trial.concentrator(index).kill();
    trial.concentrator(index).step_clock(1h);
    trial.concentrator(index).start();
  }
  trial.concentrator(2).kill();
  trial.world.run_for(6s);
  for (world::SimulatedHost* host : trial.hosts[Role::estimator]) host->start();
  trial.world.run_for(5s);
  for (world::SimulatedHost* host : trial.hosts[Role::store]) host->kill();
  trial.world.run_for(3s);
  for (world::SimulatedHost* host : trial.hosts[Role::store]) host->start();
  trial.world.run_for(5s);
  trial.expect_true_verdicts();
}

TEST(DeviceClock, OneThatIsBehindIsMarkedWithNoEstimatorInReach) {
  Trial trial(false, 3);
  for (world::SimulatedHost* host : trial.hosts[Role::estimator]) host->kill();
  trial.world.run_for(3s);
  trial.run_with_clock(-1h, 5s);
  for (world::SimulatedHost* host : trial.hosts[Role::estimator]) host->start();
  trial.expect_true_verdicts();
}

TEST(DeviceClock, OneThatIsOffIsBlamedByATimeThatStationsHaveBorneOut) {
  for (const Duration error : {100ms, 5000ms, -20'000ms}) {
    Trial trial(true, 3);
    trial.run_with_clock(error, 4s);
    trial.expect_all_acknowledged(1);
    const TimeQuality remark = error == 100ms ? TimeQuality::unconfirmed : TimeQuality::wrong;
    EXPECT_TRUE(trial.judged[remark] == trial.wrong) << to_seconds(error);
    // A slow second path, which finds nothing wrong, must not clear them.
    for (const Bytes& frame : trial.wrong)
      EXPECT_TRUE(error < 0s || wire::standing_of(trial.holding_codes[frame]) < wire::Standing::prompt);
  }
}

// The cluster's clock steps a little either way at any time, stations fall silent, and uplinks are cut. No
// clock is ever far off.
TEST(DeviceClock, NoVerdictClaimsMoreThanIsShown) {
  for (int seed = 0; seed < 16; ++seed) {
    SCOPED_TRACE(seed);
    Trial trial(seed % 2 == 0 && seed < 8, 3);
    trial.station(1).datagrams_blocked = seed >= 12;
    std::mt19937 random(seed);
    Duration clusters_error{};
    for (int round = 0; round < 6; ++round) {
      const Duration error = seed % 4 < 2 ? -1ms * static_cast<int>(random() % 400) : 0ms;
      trial.step_clusters_clocks(error - std::exchange(clusters_error, error));
      if (random() % 3 == 0) {
        for (const StationId id : {1, 2, 3}) trial.station(id).measuring = false;
        trial.world.run_for(1s * (random() % (seed < 8 ? 8 : 30)));
        for (const StationId id : {1, 2, 3}) trial.station(id).measuring = true;
      }
      if (random() % 3 == 0) {
        trial.cut_uplink();
        trial.run_with_clock(0s, 12s);
      }
      trial.run_with_clock(error == 0s ? 50ms * static_cast<int>(1 + random() % 9) : 0ms, 2s);
      trial.run_with_clock(0s, 1s);
      trial.world.mend_all();
      trial.world.run_for(4s);
    }
    trial.expect_all_acknowledged(1);
    const auto is_blamed = [](const auto& entry) {
      return wire::timing_in(entry.second).quality == TimeQuality::wrong;
    };
    EXPECT_EQ(std::ranges::count_if(trial.holding_codes, is_blamed), 0);
    const auto is_good = [&](const Bytes& frame) {
      return wire::timing_in(trial.holding_codes[frame]).quality == TimeQuality::good;
    };
    EXPECT_EQ(std::ranges::count_if(trial.wrong, is_good), 0);
  }
}

TEST(DeviceClock, EachFrameOfOneThatIsSecondsBehindIsLateHoweverFewThereAre) {
  for (const bool timed : {true, false}) {
    Trial trial(timed, 3);
    for (const Duration span : {17ms, 34ms, 1500ms}) {
      trial.run_with_clock(-2s, span);
      trial.run_with_clock(0s, 1s);
    }
    trial.expect_all_acknowledged(1);
    EXPECT_TRUE(trial.judged[TimeQuality::late] == trial.wrong) << timed;
  }
}

// The other stations' clocks are right, and the first's is a second behind in every other run.
TEST(DeviceClock, NoFaultOfTheSitesMachinesChangesAVerdict) {
  for (int seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    Trial trial(seed % 4 < 2, 3);
    std::mt19937 random(seed);
    trial.station(1).datagrams_blocked = seed % 3 == 0;
    trial.run_with_clock(0s, 4s);
    trial.run_with_clock(seed % 2 * -1s, 3s);
    for (int round = 0; round < 5; ++round) {
      const bool hits_stores = random() % 3 == 0;
      std::vector<world::SimulatedHost*> hit;
      std::ranges::sample(trial.hosts[hits_stores ? Role::store : Role::concentrator],
                          std::back_inserter(hit), hits_stores ? 3 : 2, random);
      const bool freezes = random() % 3 != 0;
      for (world::SimulatedHost* host : hit) freezes ? host->freeze() : host->kill();
      trial.world.run_for(static_cast<int>(200 + random() % 3000) * 1ms);
      for (world::SimulatedHost* host : hit) freezes ? host->thaw() : host->start();
      trial.world.run_for(3s);
    }
    trial.expect_all_acknowledged(1);
    EXPECT_TRUE(trial.marked.empty());
    EXPECT_TRUE(trial.judged[TimeQuality::late] == trial.wrong)
        << trial.judged[TimeQuality::late].size() << " of " << trial.wrong.size();
    EXPECT_EQ(
        std::ranges::count_if(
            trial.wrong, [&](const Bytes& frame) { return trial.judged[TimeQuality::good].contains(frame); }),
        0);
  }
}

TEST(Concentrator, AFrameWhoseConfigurationIsInDoubtIsSavedAndNotPassedOn) {
  Region region({grid::Signing::none}, 2, 1, true);
  TestStation& station = region.station(1);
  station.measuring = false;
  region.world.run_for(200ms);
  const Slot slot = rate.at_or_before(region.world.now());
  station.sender.submit(region.world.now(), slot, station.frame_of(slot), {}, true,
                        station::Birth{.latest = station.read_clock(), .archive_only = true});
  region.world.run_for(1s);
  EXPECT_TRUE((region.estimator().copies[{1, slot}].empty()));
  EXPECT_EQ(station.outcomes[station::Outcome::acknowledged].count(slot), 1U);
}

TEST(DeviceClock, TimeSpentInAStalledLinkNeitherBlamesAClockNorClearsOne) {
  using concentrator::Route;
  const concentrator::OwnClock clock{
      .is_confirmed = true, .is_sure = true, .is_proven = true, .is_exact = true};
  concentrator::AgeGauge gauge;
  gauge.note_clock(100s, 5s);
  // Forty seconds of frames come at three times the live rate, from 40 s after the first was made.
  for (Duration made{}; made < 40s; made += 20ms) {
    const Duration arrives = 40s + made / 3;
    const concentrator::FrameAge age = gauge.age_of(100s + arrives, wire::LinkTiming{5s + made});
    const auto judge = [&](Duration error) {
      const concentrator::TimeVerdict verdict = judge_time({arrives - made - error, age}, clock, 80ms);
      return verdict.route == Route::wait ? std::nullopt : std::optional(verdict.timing.quality);
    };
    ASSERT_EQ(judge(0s), TimeQuality::good);
    ASSERT_EQ(judge(18s).value_or(TimeQuality::wrong), TimeQuality::wrong);
    ASSERT_EQ(judge(-1h), TimeQuality::wrong);
  }
  EXPECT_THROW(gauge.note_clock(200s, Duration::min()), Malformed);
}

}  // namespace
}  // namespace meridian::testing
