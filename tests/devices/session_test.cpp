#include "devices/session.hpp"

#include <gtest/gtest.h>

#include "base/error.hpp"
#include "c37118/samples.hpp"
#include "c37118/splitter.hpp"
#include "devices/address.hpp"
#include "devices/station_split.hpp"

namespace meridian::devices {
namespace {

using namespace meridian::testing;
using c37118::Command;
using c37118::FrameType;
using c37118::status::configuration_changing;

struct SessionTest : ::testing::Test {
  void start(bool takes_commands) {
    Session::Handlers handlers{
        .on_configuration = [this](const c37118::Configuration& configuration) { known = configuration; },
        .on_data =
            [this](const c37118::Header&, ByteView frame, const Arrival& arrival) {
              if (arrival.fit == Fit::guess || arrival.fit == Fit::unsure) return void(++guesses);
              read_at.push_back(arrival.at);
              only_for_archive += arrival.may_be_misread ? 1 : 0;
              volts.push_back(std::lround(std::abs(decode_data(known, frame).pmus[0].phasors[0]) / 100));
            },
        .on_trouble = [this](const std::string& cause) { trouble = cause; }};
    handlers.is_ours_alone = ours_alone;
    handlers.on_held = [this](const c37118::Header&, ByteView, const Arrival& arrival) {
      archived.push_back(arrival.fit);
      archived_stamps.push_back(arrival.stamp);
    };
    if (takes_commands)
      handlers.send = [this](ByteView frame) { commands.push_back(c37118::decode_command(frame).value()); };
    session.emplace(7, preferred, handlers);
    if (memory) session->recall(*memory, unbroken);
    session->start(now);
  }
  void receive(const Bytes& frame) {
    session->on_frame(now += 17ms, c37118::read_header(frame).value(), frame);
  }
  void receive_configuration() { receive(encode_configuration(stream)); }
  void receive_data(int count, std::uint16_t status = 0) {
    for (int i = 0; i < count; ++i) receive(sample_frame(stream, noon, sample_data(status)));
  }
  void receive_event(int count) {
    c37118::PmuData sag = sample_data();
    sag.phasors[0] /= 2;
    for (int i = 0; i < count; ++i) receive(sample_frame(stream, noon, sag));
  }
  void receive_both(int count, std::uint16_t first_status, std::uint16_t second_status) {
    Bytes frame;
    encode_data(frame, stream, c37118::stamp_of(noon, stream.time_base),
                std::vector{sample_data(first_status), sample_data(second_status)});
    for (int i = 0; i < count; ++i) receive(frame);
  }
  [[nodiscard]] static std::vector<long> right(std::size_t count) { return std::vector<long>(count, 1320); }

  c37118::Configuration stream = sample_stream(7, {.float_phasors = false});
  c37118::Configuration known;
  std::optional<Session> session;
  Duration now{};
  std::vector<Command> commands;
  int only_for_archive = 0;
  int guesses = 0;  // They are only for the archive, and noted nowhere else here.
  FrameType preferred = FrameType::cfg2;
  bool ours_alone = true, unbroken = false;
  std::optional<Session::Memory> memory;
  std::vector<Duration> read_at;
  std::vector<long> volts;  // In hundreds.
  std::string trouble;
  std::vector<Fit> archived;  // The copies of held frames.
  std::vector<Instant> archived_stamps;
};

TEST_F(SessionTest, AHeldFrameKeepsTheTimeAtWhichItWasRead) {
  start(false);
  receive_data(2);
  now += 1min;
  receive_configuration();
  EXPECT_EQ(read_at, (std::vector<Duration>{17ms, 34ms}));
}

TEST_F(SessionTest, DataMayComeBeforeTheConfiguration) {
  start(true);
  receive_data(2);
  EXPECT_TRUE(volts.empty());
  receive_configuration();
  receive_data(1);
  EXPECT_EQ(volts, right(3));
  EXPECT_EQ(commands, (std::vector{Command::send_cfg2, Command::start}));
}

TEST_F(SessionTest, AChangeOfScaleMisreadsAndLosesNoFrame) {
  // The standard announces a change beforehand; some devices only afterwards.
  for (const bool changes_first : {false, true}) {
    volts.clear();
    start(true);
    receive_configuration();
    receive_data(3);
    if (changes_first) stream.pmus[0].phasors[0].scale *= 2;
    receive_data(2, configuration_changing);
    EXPECT_EQ(commands.back(), Command::send_cfg2);
    receive_configuration();
    receive_data(100, configuration_changing);
    if (!changes_first) stream.pmus[0].phasors[0].scale *= 2;
    receive_data(2);
    receive_configuration();
    receive_data(3);
    EXPECT_EQ(volts, right(110));
  }
}

TEST_F(SessionTest, AnUnannouncedChangeOfSizeIsFollowed) {
  start(true);
  receive_configuration();
  receive_data(10);
  stream.pmus[0].format.float_phasors = true;
  receive_data(2);
  EXPECT_EQ(commands.back(), Command::send_cfg2);
  receive_configuration();
  EXPECT_EQ(volts, right(12));
}

TEST_F(SessionTest, ADeviceThatSendsUnaskedLosesNothingWhileItsConfigurationIsAwaited) {
  start(false);
  receive_data(3000);
  EXPECT_FALSE(session->is_stuck(now));
  receive_configuration();
  receive_data(100, configuration_changing);
  stream.pmus[0].phasors[0].scale *= 2;
  receive_data(50);
  receive_configuration();
  EXPECT_EQ(volts, right(3150));
}

TEST_F(SessionTest, ARoutineConfigurationJustBeforeAChangeIsNotTakenForTheNewOne) {
  start(false);
  receive_configuration();
  receive_data(5, configuration_changing);
  receive_configuration();
  stream.pmus[0].phasors[0].scale *= 2;
  receive_data(5);
  receive_configuration();
  receive_data(5, configuration_changing);
  stream.pmus[0].phasors[0].scale *= 2;
  receive_configuration();
  receive_data(5);
  EXPECT_EQ(volts, right(20));
}

TEST_F(SessionTest, HeldFramesFromBeforeAChangeAreNeverReadWithTheNewScale) {
  start(false);
  receive_data(5, configuration_changing);
  stream.pmus[0].phasors[0].scale *= 2;
  receive_data(4);
  receive_configuration();
  EXPECT_EQ(volts, right(4));
}

TEST_F(SessionTest, HeldFramesWithNoEarlierConfigurationAreKept) {
  start(false);
  receive_data(5, configuration_changing);
  receive_data(4);
  receive_configuration();
  EXPECT_EQ(volts, right(4));
  EXPECT_EQ(guesses, 5);
}

TEST_F(SessionTest, AChangeOfSizeThatIsAnnouncedAsItIsMadeLosesNoFrame) {
  start(false);
  receive_configuration();
  stream.pmus[0].format.float_phasors = true;
  receive_data(5, configuration_changing);
  receive_data(2);
  receive_configuration();
  EXPECT_EQ(std::exchange(volts, {}), right(2));
  EXPECT_EQ(std::exchange(guesses, 0), 5);

  stream.pmus[0].format.float_phasors = false;
  for (int change = 0; change < 2; ++change) {
    receive_data(5, configuration_changing);
    receive_data(2);
  }
  receive_configuration();
  EXPECT_EQ(volts, right(2));
  EXPECT_EQ(guesses, 12) << "a second announcement may be of a second change";
}

TEST_F(SessionTest, AConfigurationOfAnotherSizeThatComesEarlyCostsNoFrame) {
  for (const bool takes_commands : {false, true}) {
    start(takes_commands);
    receive_configuration();
    c37118::Configuration next = stream;
    next.pmus[0].format.float_phasors = !stream.pmus[0].format.float_phasors;
    receive_data(2, configuration_changing);
    receive(encode_configuration(next));
    receive_data(5, configuration_changing);
    stream = next;
    receive_data(3);
    receive_configuration();
    EXPECT_EQ(std::exchange(volts, {}), right(10));
  }
}

TEST_F(SessionTest, AnOutageDoesNotChooseTheKindOfConfiguration) {
  c37118::Configuration capability = sample_stream(7);
  capability.type = FrameType::cfg1;
  const auto run = [&](Duration span, bool hears_cfg1, bool hears_cfg2) {
    for (const Duration end = now + span; now < end; now += 500ms) {
      session->is_stuck(now) ? session->start(now) : session->on_tick(now);
      session->commands().send_due(now + 250ms);
      for (const Command command : std::exchange(commands, {})) {
        if (command == Command::send_cfg1 && hears_cfg1) receive(encode_configuration(capability));
        if (command == Command::send_cfg2 && hears_cfg2) receive_configuration();
      }
      if (hears_cfg1) receive_data(1);
    }
  };
  for (Duration outage{}; outage < 9s; outage += 500ms) {
    start(true);
    run(outage, false, false);
    run(8s, true, true);
    ASSERT_EQ(known.type, FrameType::cfg2) << to_seconds(outage);
  }
  start(true);
  run(8s, true, false);
  ASSERT_EQ(known.type, FrameType::cfg1);
  run(8s, true, true);
  EXPECT_EQ(known.type, FrameType::cfg2) << "though every request for it was lost at first";
}

TEST_F(SessionTest, APushingDeviceMayGoOverToALesserKind) {
  start(false);
  receive_configuration();
  receive_data(100);
  stream.type = FrameType::cfg3;
  stream.pmus[0].phasors[0].scale *= 2;
  for (int minute = 0; minute < 2; ++minute) {
    volts.clear();
    receive_configuration();
    if (minute == 0) receive_data(100);
    EXPECT_EQ(std::ranges::count(volts, 1320), minute * 100);
    EXPECT_EQ(std::ranges::count(volts, 660), 0);
  }
  EXPECT_EQ(known.type, FrameType::cfg3);
}

TEST_F(SessionTest, APushingDevicesLesserKindIsPassedOverWhileItSendsBoth) {
  c37118::Configuration lesser = stream;
  lesser.type = FrameType::cfg3;
  lesser.pmus[0].phasors[0].scale *= 2;
  start(false);
  for (int minute = 0; minute < 6; ++minute) {
    if (minute != 3) receive_configuration();  // One is lost.
    receive_data(100);
    for (int copy = 0; copy < 3; ++copy) receive(encode_configuration(lesser));
    receive_data(100);
  }
  EXPECT_EQ(volts, right(1200));
}

TEST_F(SessionTest, FillerDoesNotHideThatAChangeCameBeforeItsAnnouncementEnded) {
  stream = sample_stream(7);
  start(false);
  receive_configuration();
  receive_data(50);
  c37118::PmuData data = sample_data(c37118::status::invalid);
  std::ranges::fill(data.phasors, Complex{no_value, no_value});
  receive(sample_frame(stream, noon, data));
  stream.pmus[0].phasors[1].name = "OTHER";
  data = sample_data(configuration_changing);
  data.phasors[1] *= 3;
  for (int count = 0; count < 21; ++count) {
    if (count == 20) data.status = 0;
    receive(sample_frame(stream, noon, data));
  }
  volts.clear();
  receive_configuration();
  EXPECT_EQ(volts.size(), 72U) << "all since the configuration before go on again, and the held one";
}

TEST_F(SessionTest, ALargeStreamKeepsAMinuteOfFramesToo) {
  stream = sample_stream(7);
  stream.pmus.resize(180, stream.pmus[0]);
  start(false);
  receive_configuration();
  Bytes frame;
  encode_data(frame, stream, c37118::stamp_of(noon, stream.time_base), std::vector(180, sample_data()));
  ASSERT_GT(frame.size() * 3600, 16U << 20);
  for (int count = 0; count < 3600; ++count) receive(frame);
  stream.pmus[1].phasors[0].name = "OTHER";
  receive_configuration();
  EXPECT_EQ(volts.size(), 2 * 3600U);
  start(false);
  for (int count = 0; count < 3600; ++count) receive(frame);
  EXPECT_EQ(session->frames_held(), 3600U);
}

TEST_F(SessionTest, FramesThatBeginToComeFasterWaitForTheirConfiguration) {
  Instant stamp = noon;
  const auto receive_every = [&](Duration gap, int count) {
    for (int i = 0; i < count; ++i) receive(sample_frame(stream, stamp += gap));
  };
  stream.data_rate = 10;
  start(false);
  receive_configuration();
  receive_every(50ms, 5);  // It has never kept its rate.
  receive_every(100ms, 5);
  receive_every(60ms, 1);  // Its clock is set.
  receive_every(100ms, 5);
  EXPECT_EQ(session->frames_held(), 0U);
  receive_every(20ms, 10);
  EXPECT_EQ(session->frames_held(), 10U);
  stream.data_rate = 50;
  receive_configuration();
  receive_every(20ms, 4);
  EXPECT_EQ(volts, right(30));
}

TEST_F(SessionTest, AJumpWaitsForTheConfigurationButNotForLong) {
  start(true);
  receive_configuration();
  receive_data(5);
  stream.pmus[0].phasors[0].scale *= 2;
  receive_data(2);
  EXPECT_EQ(commands.back(), Command::send_cfg2);
  EXPECT_EQ(volts, right(5));
  receive_configuration();
  receive_data(100);
  EXPECT_EQ(volts, right(107));

  c37118::PmuData fault = sample_data();
  fault.phasors[1] *= 3;
  for (int i = 0; i < 4; ++i) receive(sample_frame(stream, noon, fault));
  EXPECT_EQ(volts, right(111)) << "though no answer came";
}

TEST_F(SessionTest, PhasorsThatChangePlacesUnannouncedAreNeverMisread) {
  stream.pmus[0].format.float_phasors = true;
  start(false);
  receive_configuration();
  receive_data(5);
  std::swap(stream.pmus[0].phasors[0], stream.pmus[0].phasors[1]);
  c37118::PmuData swapped = sample_data();
  std::swap(swapped.phasors[0], swapped.phasors[1]);
  for (int i = 0; i < 100; ++i) receive(sample_frame(stream, noon, swapped));
  EXPECT_EQ(volts, right(5));
  receive_configuration();
  EXPECT_EQ(volts.size(), 105U);
  EXPECT_EQ(known.pmus[0].phasors[0].name, "I");
}

TEST_F(SessionTest, FramesOfUnknownConfigurationAreHandedOnUnderBoth) {
  for (const bool takes_commands : {false, true}) {
    start(takes_commands);
    receive_configuration();
    receive_data(5);
    ++stream.pmus[0].change_count;
    receive_configuration();
    volts.clear();
    receive_data(2);
    stream.pmus[0].phasors[0].scale *= 1.01;
    receive_data(1);
    receive_configuration();
    receive_data(1);
    EXPECT_EQ(volts, (std::vector<long>{1320, 1320, 1307, 1333, 1333, 1320, 1320}));
  }
}

TEST_F(SessionTest, AnAnnouncementThatEndsAfterTheChangeVouchesForNothing) {
  start(false);
  receive_configuration();
  receive_data(2);
  stream.pmus[0].phasors[0].scale *= 2;
  receive_data(1);
  receive_data(1, configuration_changing);
  receive_data(1);
  EXPECT_EQ(std::exchange(volts, {}), (std::vector<long>{1320, 1320, 660, 660}));
  receive_configuration();
  EXPECT_EQ(volts, (std::vector<long>{2640, 2640, 1320, 1320, 1320}));
}

TEST_F(SessionTest, FramesThatWereHeldAtAHangUpAreKept) {
  for (const bool changes : {false, true}) {
    start(true);
    receive_configuration();
    volts.clear();
    if (changes) stream.pmus[0].phasors[0].scale *= 2;
    receive_data(2, configuration_changing);
    session->start(now);
    receive_configuration();
    EXPECT_EQ(commands.back(), Command::start);
    EXPECT_EQ(volts, changes ? (std::vector<long>{660, 660, 1320, 1320}) : right(2));
  }
}

TEST_F(SessionTest, TwoChangesBeforeOneConfigurationLoseNoFrame) {
  start(false);
  receive_configuration();
  receive_data(1, configuration_changing);
  receive_data(2);
  receive_data(1, configuration_changing);
  stream.pmus[0].phasors[0].scale *= 2;
  receive_data(1);
  receive_configuration();
  EXPECT_EQ(volts, (std::vector<long>{1320, 1320, 1320, 1320, 2640, 2640, 2640, 1320}));
  EXPECT_EQ(only_for_archive, 6);
}

TEST_F(SessionTest, FramesThatNoConfigurationFitsAreArchivedWhole) {
  start(false);
  receive_data(3);
  stream.pmus[0].format.float_phasors = true;
  receive_configuration();
  EXPECT_EQ(archived, std::vector(3, Fit::none));
}

TEST_F(SessionTest, ASuccessorReleasesWhatItsPredecessorHeld) {
  start(false);
  receive_data(4);
  memory = session->memory();
  start(false);
  receive_data(1);
  receive_configuration();
  EXPECT_EQ(volts, right(5));
}

TEST_F(SessionTest, StopsOnlyItsOwnStreamToGetAnAnswer) {
  for (const bool ours : {true, false}) {
    ours_alone = ours;
    start(true);
    receive_data(70);
    commands.clear();
    session->on_tick(now);
    for (int step = 0; step < 3; ++step) session->commands().send_due(now += 200ms);
    EXPECT_EQ(commands, ours ? (std::vector{Command::stop, Command::send_cfg2, Command::start})
                             : std::vector{Command::send_cfg2});
  }
}

TEST_F(SessionTest, HeldFramesAreNoSilence) {
  start(true);
  receive_configuration();
  receive_data(300, configuration_changing);
  EXPECT_FALSE(session->is_stuck(now));
}

TEST_F(SessionTest, ANewPositionIsSeldomANewConfiguration) {
  stream.type = FrameType::cfg3;
  stream.pmus[0].elevation_m = 10;
  start(false);
  receive_configuration();
  stream.pmus[0].elevation_m = 11;
  receive_configuration();
  EXPECT_EQ(known.pmus[0].elevation_m, 10);
  now += 11min;
  receive_configuration();
  EXPECT_EQ(known.pmus[0].elevation_m, 11);
  stream.data_rate = 30;
  receive_configuration();
  EXPECT_EQ(trouble, "it has a new configuration, of 30 frames a second");
}

TEST_F(SessionTest, OnePmusNewConfigurationExplainsNoOthersAnnouncement) {
  stream.pmus.resize(2, stream.pmus[0]);
  stream.pmus[1].id = 8;
  start(false);
  receive_configuration();
  receive_both(5, configuration_changing, configuration_changing);
  stream.pmus[1].phasors[0].scale *= 2;
  receive_both(5, configuration_changing, 0);
  receive_configuration();
  receive_both(5, configuration_changing, 0);
  stream.pmus[0].phasors[0].scale *= 2;
  receive_both(5, 0, configuration_changing);  // Nor does a rise hide a fall.
  EXPECT_EQ(session->frames_held(), 5U);
  receive_configuration();
  EXPECT_EQ(volts, right(20));

  receive_both(5, configuration_changing, configuration_changing);
  stream.pmus[0].phasors[0].scale *= 2;
  receive_configuration();
  receive_both(5, 0, 0);
  EXPECT_EQ(volts, right(30)) << "a PDC may announce one PMU's change in all";
}

TEST_F(SessionTest, AHangUpDatesNoChange) {
  start(true);
  receive_configuration();
  stream.pmus[0].phasors[0].scale *= 1.01;
  receive_data(5);
  session->start(now);
  receive_data(1);
  receive_configuration();
  EXPECT_EQ(std::ranges::count(volts, 1320), 6);
}

TEST_F(SessionTest, ASuccessorThatMayHaveMissedFramesWaitsForAPushedConfiguration) {
  start(false);
  receive_configuration();
  memory = session->memory();
  for (const bool reloads : {true, false}) {
    unbroken = reloads;
    start(false);
    receive_data(1);
    EXPECT_EQ(session->frames_held(), reloads ? 0U : 1U);
  }
}

TEST_F(SessionTest, FramesHeldBetweenAChangeOfScaleAndOneOfSizeAreMarked) {
  start(false);
  receive_configuration();
  receive_data(3, configuration_changing);
  stream.pmus[0].phasors[0].scale *= 2;
  receive_data(5);
  stream.pmus[0].format.float_phasors = true;
  receive_data(2);
  receive_configuration();
  EXPECT_EQ(volts, right(5));
  EXPECT_EQ(guesses, 5);
}

TEST_F(SessionTest, AJumpAmongFramesThatNoEarlierConfigurationFitsMarksThoseBeforeIt) {
  const c37118::Configuration lone = stream;
  for (const std::string_view sign : {"lone device", "bit 10", "none"}) {
    SCOPED_TRACE(sign);
    stream = lone;
    if (sign != "lone device") stream.pmus.push_back(sample_pmu(8));
    const auto receive_five = [&](std::uint16_t status) {
      sign == "lone device" ? receive_data(5) : receive_both(5, status, 0);
    };
    start(false);
    guesses = 0;
    receive_five(0);
    if (sign != "none") stream.pmus[0].phasors[0].scale *= 2;
    receive_five(sign == "bit 10" ? configuration_changing : 0);
    receive_configuration();
    EXPECT_EQ(guesses, sign == "none" ? 0 : 5);
  }
}

// Even a count that moved by 1 may have started again in between.
TEST_F(SessionTest, AJumpAmongAResizedDevicesHeldFramesMarksThoseBeforeIt) {
  for (const int changes : {0, 1, 2}) {
    start(false);
    receive_configuration();
    receive_data(3);
    stream.pmus[0].format.float_phasors = !stream.pmus[0].format.float_phasors;
    stream.pmus[0].change_count += changes;
    receive_data(5);
    receive_event(2);
    receive_configuration();
    EXPECT_EQ(std::exchange(guesses, 0), 5) << changes;
  }
}

TEST_F(SessionTest, ALesserKindConfirmsNoFrameWhileTheBetterMayStillCome) {
  c37118::Configuration lesser = stream;
  stream.type = preferred = FrameType::cfg3;
  start(true);
  lesser.pmus[0].phasors[0].scale *= 2;
  receive(encode_configuration(lesser));
  session->on_tick(now += 1s);
  receive_data(5);
  receive(encode_configuration(lesser));
  EXPECT_EQ(std::exchange(volts, {}), std::vector<long>(5, 2640));
  receive_configuration();
  EXPECT_EQ(volts, right(5));
}

TEST_F(SessionTest, HeldFramesGoToTheArchiveOnceAsGuessesOrWhole) {
  start(true);
  receive_configuration();
  receive_data(3, configuration_changing);
  stream.pmus[0].format.float_phasors = true;
  receive_data(2);
  session->archive_held_if_due(now);
  EXPECT_TRUE(archived.empty()) << "the answer may still come in time";
  session->archive_held_if_due(now += 50ms);
  session->archive_held();
  EXPECT_EQ(archived, (std::vector{Fit::guess, Fit::guess, Fit::guess, Fit::none, Fit::none}));
}

TEST_F(SessionTest, NoFrameLeavesALongHoldWithoutACopy) {
  stream.pmus.resize(1500, stream.pmus[0]);
  start(false);
  receive_data(1);
  const Bytes frame = sample_frame(stream, noon);
  for (int count = 1; count < 5000; ++count) receive(frame);
  session->archive_held();
  EXPECT_LT(session->frames_held(), 5000U);
  EXPECT_EQ(archived.size(), 5000U);
}

// Stores take eight such frames for each of 60 timestamps a second.
TEST_F(SessionTest, FramesOfAnUnknownTimeBaseAreSpreadOverTheirSecond) {
  for (const std::uint32_t time_base : {60, 1000, 720'000, 1'000'000, 1 << 20, (1 << 24) - 1}) {
    stream.time_base = time_base;
    start(false);
    for (Slot slot = 0; slot < 120; ++slot) {
      receive(sample_frame(stream, SlotRate{}.time_of(SlotRate{}.nearest(noon) + slot)));
      session->archive_held_if_due(now);
    }
    std::map<Slot, int> counts;
    for (const Instant stamp : std::exchange(archived_stamps, {}))
      EXPECT_LE(++counts[SlotRate{}.nearest(stamp)], 8);
  }
}

TEST(WholeFrames, ALargeFrameIsSharedOutAmongItsStations) {
  c37118::Configuration stream = sample_stream(7);
  stream.pmus.resize(1500, stream.pmus[0]);
  const Bytes frame = sample_frame(stream, noon);
  std::vector<WantedStation> stations;
  while (stations.size() < 20) stations.push_back({static_cast<StationId>(stations.size() + 1)});
  Bytes joined;
  WholeFrames(stations).wrap(frame, noon, [&](const frames::ConfigurationPtr& configuration, ByteView piece) {
    EXPECT_EQ(frames::place_frame_or_sighting(*configuration, piece, {}).value().slot,
              SlotRate{}.nearest(noon));
    const ByteView body = c37118::body_of(piece);
    EXPECT_EQ(body[0] << 8 | body[1], joined.size());
    Writer(joined).raw(body.subspan(2));
  });
  EXPECT_GT(frame.size(), frames::data_frame_bytes_max);
  EXPECT_EQ(joined, frame);
}

TEST_F(SessionTest, AnUnannouncedChangeIsMarkedThoughAConfigurationIsLost) {
  start(false);
  receive_configuration();
  stream.pmus[0].phasors[0].scale *= 2;
  receive_data(2 * 3600);
  receive_configuration();
  EXPECT_EQ(std::ranges::count(volts, 1320), 2 * 3600);
}

TEST_F(SessionTest, ADeviceThatAnswersNoRoutineRequestIsStoppedOnceAMinute) {
  start(true);
  receive_configuration();
  const auto stops_in = [&](Duration span) {
    commands.clear();
    for (const Duration end = now + span; now < end; session->on_tick(now)) {
      receive_data(30);
      if (std::ranges::count(commands, Command::stop) > 0) return true;
    }
    return false;
  };
  EXPECT_FALSE(stops_in(55s));
  EXPECT_TRUE(stops_in(15s));
}

TEST_F(SessionTest, ASuccessorKnowsThatTheStreamWasAPdcs) {
  memory = Session::Memory{.needs_pmu_ids = false};
  start(false);
  for (const std::size_t count : {2, 1}) {
    stream.pmus.resize(count, sample_pmu(8));
    receive_configuration();
  }
  memory = session->memory();
  start(false);
  EXPECT_TRUE(session->needs_pmu_ids());
}

TEST(StationSplit, APdcsLastPmuIsNotTakenForTheStationThatHasTheStreamsId) {
  c37118::Configuration stream = sample_stream(1);
  stream.pmus = {sample_pmu(4)};
  const auto has_it = [&](const std::vector<WantedStation>& wanted, bool needs_pmu_ids) {
    return StationSplit(stream, wanted, [](const std::string&) {}, {}, needs_pmu_ids).has(1);
  };
  EXPECT_TRUE(has_it({{1}}, false));
  EXPECT_FALSE(has_it({{1}}, true));
  EXPECT_TRUE(has_it({{1, 4}}, true));
  EXPECT_FALSE(has_it({{1}, {4}}, false));
}

TEST(Splitter, ADamagedSizeHoldsBackNoSoundFrame) {
  const Bytes frame = sample_frame(sample_stream(7), noon);
  Bytes damaged = frame;
  damaged[2] ^= 0x80;
  c37118::Splitter splitter;
  splitter.expect_data_bytes(frame.size());
  int found = 0;
  for (const Bytes& piece : {frame, damaged, frame, frame})
    splitter.feed(piece, [&](const c37118::Header&, ByteView) { ++found; });
  EXPECT_EQ(found, 3);
}

TEST_F(SessionTest, FallsBackOnOtherConfigurationsAndThenGivesUp) {
  start(true);
  for (; !session->is_stuck(now); now += 500ms) session->on_tick(now);
  commands.resize(6);
  EXPECT_EQ(commands, (std::vector{Command::send_cfg2, Command::send_cfg2, Command::send_cfg3,
                                   Command::send_cfg3, Command::send_cfg1, Command::send_cfg1}));
}

TEST_F(SessionTest, WhatADeviceCouldSendNeverReplacesWhatItSends) {
  start(false);
  receive_configuration();
  c37118::Configuration capability = sample_stream(7);
  capability.type = FrameType::cfg1;
  receive(encode_configuration(capability));
  receive_data(1);
  EXPECT_EQ(volts, right(1));
}

TEST_F(SessionTest, HeldFramesWaitAMomentForABetterKindOfConfiguration) {
  for (const bool better_follows : {true, false}) {
    volts.clear();
    start(false);
    receive_data(2);
    c37118::Configuration capability = better_follows ? sample_stream(7) : stream;
    capability.type = FrameType::cfg1;
    receive(encode_configuration(capability));
    if (better_follows) receive_configuration();
    session->on_tick(now + 1s);
    EXPECT_EQ(volts, right(2));
  }
}

TEST_F(SessionTest, NamesAnUnexpectedStream) {
  start(false);
  receive(encode_configuration(sample_stream(60)));
  EXPECT_EQ(trouble, "it sends stream 60, not 7: put ?id=60 in its address");
}

TEST(StationSplit, GivesEachStationFramesOfItsOwn) {
  c37118::Configuration stream = sample_stream(60);
  stream.pmus = {sample_pmu(61), sample_pmu(62, {true, false, false, false}), sample_pmu(63)};
  std::vector<std::string> troubles;
  const std::vector<WantedStation> wanted{{63}, {62}, {64}};
  StationSplit split(stream, wanted, [&](const std::string& cause) { troubles.push_back(cause); });
  EXPECT_EQ(troubles,
            std::vector<std::string>{
                "its stream has 0 PMUs with the id 64; if it goes by another, put pmu=N in its address"});
  const Bytes frame = sample_frame(stream, noon);
  std::vector<StationId> seen;
  split.split(c37118::read_header(frame).value(), frame, {},
              [&](const frames::ConfigurationPtr& configuration, ByteView own) {
                seen.push_back(configuration->station);
                EXPECT_EQ(to_hex(own), to_hex(sample_frame(
                                           sample_stream(seen.back(), configuration->pmu().format), noon)));
              });
  EXPECT_EQ(seen, (std::vector<StationId>{63, 62}));
}

TEST(StationSplit, AStationThatOnlyOneConfigurationHasIsMarkedAsInDoubt) {
  using enum frames::Doubt;
  c37118::Configuration before = sample_stream(60), after = before;
  before.pmus = {sample_pmu(14), sample_pmu(15)};
  after.pmus = {sample_pmu(14), sample_pmu(16)};
  StationSplit split(after, std::vector<WantedStation>{{14}, {15}, {16}}, [](const std::string&) {}, before);
  using Doubts = std::map<StationId, frames::Doubt>;
  const auto doubts = [&](Fit fit) {
    const Bytes frame = sample_frame(after, noon);
    Doubts seen;
    split.split(c37118::read_header(frame).value(), frame, {.fit = fit},
                [&](const frames::ConfigurationPtr& configuration, ByteView) {
                  seen[configuration->station] = configuration->doubt;
                });
    return seen;
  };
  EXPECT_EQ(doubts(Fit::second), (Doubts{{14, none}, {15, retraction}, {16, guess}}));
  EXPECT_EQ(doubts(Fit::guess), (Doubts{{14, guess}, {16, guess}}));
  EXPECT_EQ(doubts(Fit::unsure), (Doubts{{14, none}, {16, none}}));
  EXPECT_EQ(doubts(Fit::first), (Doubts{{14, none}, {16, none}}));
}

TEST(StationSplit, AStationMayHaveAnotherNumberThanItsDevice) {
  const c37118::Configuration stream = sample_stream(1);
  const std::vector<WantedStation> wanted{{14, 1}};
  const Bytes frame = sample_frame(stream, noon);
  std::optional<frames::Placement> placement;
  StationSplit(stream, wanted, [](const std::string& cause) { FAIL() << cause; })
      .split(c37118::read_header(frame).value(), frame, {},
             [&](const frames::ConfigurationPtr& configuration, ByteView own) {
               EXPECT_EQ(configuration->station, 14);
               placement = frames::place(*configuration, own, {});
             });
  EXPECT_TRUE(placement);
  EXPECT_EQ(name_of_stream(parse_address("TCP://h?pmu=3&cfg=3&id=1")), "tcp://h:4712?id=1&cfg=3");
}

TEST(Address, ReadsEveryFormAndSaysWhatIsWrong) {
  EXPECT_EQ(parse_address("TCP://Host/").device.text(), "host:4712");
  EXPECT_EQ(parse_address("udp://10.0.0.1").device.port, 4713);
  for (const int id : {0, 65'535}) EXPECT_EQ(parse_address(fmt::format("tcp://h?id={}", id)).stream_id, id);
  const DeviceAddress mixed = parse_address("tcp+udp://h:5?id=60&data_port=9&cfg=3");
  EXPECT_TRUE(mixed.stream_id == 60 && mixed.data_port == 9 && mixed.configuration == FrameType::cfg3);
  for (const char* wrong : {"h:4712", "http://h", "tcp://", "tcp://h:0", "tcp://h:70000", "tcp://h?id=x",
                            "tcp://h?cfg=4", "tcp://h?data_port=1", "tcp+udp://h", "push://h:4713"}) {
    EXPECT_THROW(parse_address(wrong), Error) << wrong;
  }
}

}  // namespace
}  // namespace meridian::devices
