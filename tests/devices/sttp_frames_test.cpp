#include <gtest/gtest.h>

#include <random>

#include "c37118/data.hpp"
#include "devices/address.hpp"
#include "devices/sttp/station_frames.hpp"
#include "frames/confirmation.hpp"
#include "frames/partial.hpp"
#include "sttp/samples.hpp"

namespace meridian::devices {
namespace {

using Values = std::vector<sttp::Value>;

constexpr Slot first_sttp_slot = 1'800'000'000LL * 60;

// Of PMU1: its status, magnitude, angle and frequency.
Values values_at(int frame) {
  const sttp::Ticks ticks = sttp::ticks_of(SlotRate().time_of(first_sttp_slot + frame));
  return {{ticks, 0, 0, 0},
          {ticks, 1, 0, static_cast<float>(1000 + frame)},
          {ticks, 2, 0, 30},
          {ticks, 3, 0, 59.5}};
}

// Reads PMU1 as station 7.
struct SttpFrames : ::testing::Test {
  SttpFrames() { connect(); }

  void connect() {
    frames.bind({}, {});
    made.clear();
    index = std::make_shared<std::vector<sttp::Guid>>(frames.bind(*testing::sample_metadata(2), wanted));
  }
  void give(std::span<const sttp::Value> values, Duration now = 0s) { frames.add_packet(now, index, values); }
  c37118::PmuData block(int frame) { return decode_data(configuration->parsed, made.at(frame)).pmus.at(0); }

  std::vector<WantedStation> wanted{{7, {}, "pmu1"}};
  StationFrames frames{
      60, [this](const StationFrames::Frame& frame) {
        configuration = frame.configuration;
        arrival = frame.arrival;
        EXPECT_TRUE(made.emplace(SlotRate().nearest(frame.stamp) - first_sttp_slot, frame.bytes).second);
      }};
  sttp::SignalIndexPtr index;
  frames::ConfigurationPtr configuration;
  Arrival arrival;
  std::map<Slot, Bytes> made;
};

TEST_F(SttpFrames, AFrameGoesOnWithItsLastValue) {
  give(values_at(0));
  EXPECT_EQ(configuration->station, 7);
  EXPECT_EQ(configuration->pmu().phasors.at(0).name, "V");
  EXPECT_EQ(block(0).status, 0);
  EXPECT_LT(std::abs(block(0).phasors.at(0) - std::polar(1000.0, to_radians(30))), 1e-4);
  EXPECT_EQ(block(0).frequency_hz, 59.5);
}

TEST_F(SttpFrames, TwoReadersMakeTheSameFramesWhateverTheOrderAndThePackets) {
  constexpr int count = 40;
  for (int frame = 0; frame < count; ++frame) give(values_at(frame));
  const std::map<Slot, Bytes> expected = made;
  std::mt19937 random(1);
  for (int trial = 0; trial < 50; ++trial) {
    connect();
    Values packet;
    for (std::array<int, 4> next{}; std::ranges::min(next) < count;) {
      const std::size_t signal = random() % 4;
      if (next[signal] < count) packet.push_back(values_at(next[signal]++)[signal]);
      if (random() % 5 == 0) give(std::exchange(packet, {}));
    }
    give(packet);
    ASSERT_EQ(made, expected);
  }
}

TEST_F(SttpFrames, FramesFromBeforeTheWholeSubscriptionHeldAreLeftOut) {
  give({{values_at(0)[3]}});
  give({{values_at(1)[1], values_at(1)[3]}});
  give(values_at(2));
  EXPECT_EQ(made.size(), 1U);
}

TEST_F(SttpFrames, ALateFrameMayComeInPieces) {
  give(values_at(1));
  for (const sttp::Value& value : values_at(0)) give({&value, 1});
  EXPECT_EQ(block(0).frequency_hz, 59.5);
}

TEST_F(SttpFrames, ASignalThatStopsHoldsFramesUpOnlyOnce) {
  give(values_at(0));
  for (int frame = 1; frame < 70; ++frame) {
    Values values = values_at(frame);
    values.pop_back();
    give(values);
  }
  EXPECT_EQ(made.size(), 70U);
  EXPECT_TRUE(std::isnan(block(69).frequency_hz));
  EXPECT_EQ(block(69).status, 0);
  give(values_at(70));
  EXPECT_EQ(block(70).frequency_hz, 59.5);
}

TEST_F(SttpFrames, ASlowSignalIsAwaitedOnlyWhereItIsDue) {
  for (int frame = 0; frame < 200; ++frame) {
    const Values values = values_at(frame);
    give(std::span(values).first(3));
    if (frame % 30 == 0) give(std::span(values).last(1));
    ASSERT_TRUE(frame < 30 || made.contains(frame)) << frame;
  }
  EXPECT_EQ(block(180).frequency_hz, 59.5);
}

TEST(SttpStrays, AFrameDoesNotWaitForAValueThatHasComeWithATimeOfItsOwn) {
  int live = 0;
  StationFrames frames(60, [&](const StationFrames::Frame& frame) { live += frame.arrival.live ? 1 : 0; });
  const std::vector<WantedStation> wanted{{7, {}, "pmu1"}};
  const auto index =
      std::make_shared<std::vector<sttp::Guid>>(frames.bind(*testing::sample_metadata(2), wanted));
  for (int frame = 0; frame < 10; ++frame) {
    Values values = values_at(frame);
    values.back().ticks += 7000 * sttp::ticks_a_microsecond;
    frames.add_packet(0s, index, values);
    ASSERT_EQ(live, frame);  // The first is from before the whole subscription held.
  }
}

TEST_F(SttpFrames, AStampThatComesAgainIsANewFrameThoughTheFirstWasIncomplete) {
  const auto give_three = [&](const Values& values) { give(std::span(values).first(3)); };
  for (int frame = 0; frame < 100; ++frame) give_three(values_at(frame));
  made.clear();
  for (int frame = 90; frame < 100; ++frame) give_three(values_at(frame));
  EXPECT_EQ(made.size(), 10U);
}

TEST_F(SttpFrames, FramesThatTheWholeDeviceMissesMakeNoSignalSlow) {
  for (const int frame : {0, 2, 4, 5}) {
    for (const sttp::Value& value : values_at(frame)) give({&value, 1});
  }
  EXPECT_TRUE(arrival.live);
}

TEST_F(SttpFrames, TimesThatWereCutToMillisecondsSplitNoFrame) {
  Values values = values_at(1);
  values[3].ticks -= values[3].ticks % 10'000;
  give(values);
  EXPECT_EQ(block(1).frequency_hz, 59.5);
}

TEST_F(SttpFrames, AFrameIsDatedByItsFirstValue) {
  const Values values = values_at(0);
  give(std::span(values).first(3), 10ms);
  give(std::span(values).last(1), 900ms);
  EXPECT_EQ(arrival.at, 10ms);
}

TEST_F(SttpFrames, ASilentDevicesLastValuesGoOnInTheEnd) {
  give({{values_at(0)[3]}});
  give({}, 6s);
  EXPECT_EQ(block(0).frequency_hz, 59.5);
}

TEST_F(SttpFrames, QualityFlagsReachTheStatusWord) {
  const auto status_with = [&](int frame, std::uint32_t quality, float number) {
    Values values = values_at(frame);
    values[1].quality = quality;
    values[1].number = number;
    give(values);
    return block(frame).status;
  };
  EXPECT_EQ(status_with(0, sttp::quality::bad_data, 1), c37118::status::device_error);
  EXPECT_EQ(status_with(1, sttp::quality::bad_time, 1), c37118::status::not_synchronised);
  EXPECT_EQ(status_with(2, sttp::quality::bad_data, NAN), 0);
}

TEST_F(SttpFrames, AnotherProtocolsStatusGoesByThePublishersVerdicts) {
  const std::string xml =
      "<DataSet><DeviceDetail><ProtocolName>SEL Fast Message</ProtocolName></DeviceDetail></DataSet>";
  sttp::Device device = testing::sample_device(1);
  device.has_c37118_status = sttp::read_metadata({xml.begin(), xml.end()}).at(0)->has_c37118_status;
  const auto status_with = [&](int frame, float word) {
    Values values = values_at(frame);
    values[0].number = word;
    give(values);
    return block(frame).status;
  };
  EXPECT_EQ(status_with(0, 0x2003), 0x2003);
  frames.bind({std::make_shared<sttp::Device>(device)}, wanted);
  EXPECT_EQ(status_with(1, 0x2003), 0);
  EXPECT_EQ(status_with(2, 1 << 18 | 2), c37118::status::not_synchronised);
  EXPECT_EQ(status_with(3, 1 << 19 | 1), c37118::status::invalid);
}

// The subscription's first second too, however many devices it has.
TEST(SttpFleet, EveryFrameFromTheFirstOnIsMade) {
  constexpr int devices = 3200, count = 70;
  int live = 0;
  StationFrames frames(60, [&](const StationFrames::Frame& frame) { live += frame.arrival.live ? 1 : 0; });
  std::vector<WantedStation> wanted;
  for (StationId id = 1; id <= devices; ++id) wanted.push_back({id});
  const auto index =
      std::make_shared<std::vector<sttp::Guid>>(frames.bind(*testing::sample_metadata(devices), wanted));
  for (int frame = 0; frame < count; ++frame) {
    for (Values values = values_at(frame); values[0].signal < 4 * devices;) {
      frames.add_packet(0s, index, values);
      for (sttp::Value& value : values) value.signal += 4;
    }
  }
  EXPECT_EQ(live, devices * count);
}

TEST_F(SttpFrames, NewMetadataDisturbsOnlyTheDevicesThatChanged) {
  const Values values = values_at(0);
  give(std::span(values).first(2));
  sttp::Device device = testing::sample_device(1);
  std::ranges::reverse(device.signals);
  frames.bind({std::make_shared<sttp::Device>(device)}, wanted);
  give(std::span(values).last(2));
  EXPECT_NEAR(std::abs(block(0).phasors.at(0)), 1000, 1e-3);

  device.phasors[0].label = "Renamed";
  frames.bind({std::make_shared<sttp::Device>(device)}, wanted);
  give(values_at(1));
  EXPECT_EQ(configuration->pmu().phasors.at(0).name, "Renamed");

  EXPECT_TRUE(frames.bind({}, wanted).empty());
  EXPECT_EQ(frames.trouble(), "station 7: the publisher has no device \"pmu1\"");
}

TEST_F(SttpFrames, NoFrameIsLostOrHeldUpWhenASignalGoesOrComes) {
  const auto give_three = [&](int frame) {
    const Values values = values_at(frame);
    give(std::span(values).first(3));
  };
  sttp::Device device = testing::sample_device(1);
  give(values_at(0));
  give_three(1);  // The metadata comes later than the change.
  device.signals.pop_back();
  index = std::make_shared<std::vector<sttp::Guid>>(
      frames.bind({std::make_shared<sttp::Device>(device)}, wanted));
  give_three(2);
  frames.bind(*testing::sample_metadata(1), wanted);
  give_three(3);  // And the subscription later than the metadata.
  EXPECT_EQ(made.size(), 4U);
}

TEST_F(SttpFrames, AMissingDigitalWordIsNotTakenForZeros) {
  sttp::Device device = testing::sample_device(1);
  device.signals.back().kind = sttp::Kind::digital;
  frames.bind({std::make_shared<sttp::Device>(device)}, wanted);
  for (const int frame : {0, 1, 2}) {
    Values values = values_at(frame);
    values.back().number = frame == 1 ? NAN : 5;
    give(values);
    EXPECT_EQ(block(frame).status, 0);
    EXPECT_EQ(block(frame).digitals, std::vector<std::uint16_t>(frame == 1 ? 0 : 1, 5));
  }
}

TEST_F(SttpFrames, ATimeQualityJudgesItsOwnFrameInAnyOrderAndMakesNoneAlone) {
  sttp::Device device = testing::sample_device(1);
  device.time_quality = sttp::guid_named("QF");
  index = std::make_shared<std::vector<sttp::Guid>>(
      frames.bind({std::make_shared<sttp::Device>(device)}, wanted));
  const auto quality_at = [](int frame, float code) {
    return Values{{values_at(frame)[0].ticks, 4, 0, code * 0x1p24F}};
  };
  for (int frame = 0; frame < 32; ++frame) {
    const int code = frame / 2;
    if (frame % 2 == 0) give(values_at(frame));
    give(quality_at(frame, static_cast<float>(code)));
    if (frame % 2 == 1) give(values_at(frame));
    EXPECT_EQ(block(frame).status, code > 5 ? c37118::status::not_synchronised : 0) << frame;
    EXPECT_TRUE(arrival.live);
  }
  for (int frame = 32; frame <= 500; ++frame) give(quality_at(frame, 15));
  EXPECT_EQ(made.size(), 32U);
  // A PMU that states its own time error goes by that.
  Values vouched = values_at(500);
  vouched[0].number = 1 << 6;
  give(vouched);
  EXPECT_EQ(block(500).status, 1 << 6);
  // One that stops loses no frame.
  for (int frame = 501; frame <= 600; ++frame) give(values_at(frame));
  EXPECT_EQ(made.size(), 133U);
  EXPECT_EQ(block(600).status, 0);
  EXPECT_TRUE(arrival.live);
}

TEST(SttpMetadata, ADeviceWithNoTimeQualityOfItsOwnHasItsParents) {
  std::string xml = "<DataSet>";
  for (const char* name : {"A", "B"})
    xml += fmt::format("<DeviceDetail><Acronym>{}</Acronym><ParentAcronym>PDC</ParentAcronym></DeviceDetail>",
                       name);
  for (const char* name : {"PDC", "B"}) {
    xml += fmt::format(
        "<MeasurementDetail><DeviceAcronym>{0}</DeviceAcronym><SignalID>{1}</SignalID>"
        "<SignalReference>{0}-QF</SignalReference></MeasurementDetail>",
        name, sttp::to_string(sttp::guid_named(name)));
  }
  xml += "</DataSet>";
  const sttp::Metadata metadata = sttp::read_metadata({xml.begin(), xml.end()});
  EXPECT_EQ(metadata.at(0)->time_quality, sttp::guid_named("PDC"));
  EXPECT_EQ(metadata.at(1)->time_quality, sttp::guid_named("B"));
}

TEST_F(SttpFrames, ANewNominalFrequencySplitsNoFrameAndMakesNoRivalCopy) {
  give(values_at(0));
  const frames::ConfigurationPtr before = configuration;
  const Values values = values_at(1);
  give(std::span(values).first(2));
  frames.set_nominal_hz(50);
  frames.bind(*testing::sample_metadata(2), wanted);
  give(std::span(values).subspan(2));
  EXPECT_NEAR(std::abs(block(1).phasors.at(0)), 1001, 1e-3);
  EXPECT_EQ(block(1).frequency_hz, 59.5);
  EXPECT_EQ(configuration->pmu().nominal_hz, 50);
  EXPECT_TRUE(frames::are_gathered_alike(*before, *configuration));
}

// A reader may die at any time, and a notice may be late. Each round is a second.
TEST(SttpSightings, NoFrameThatAnEditHasMadeWrongIsEverConfirmed) {
  for (unsigned seed = 1; seed <= 200; ++seed) {
    std::mt19937 random(seed);
    const auto below = [&](unsigned limit) { return static_cast<int>(random() % limit); };
    const std::vector<WantedStation> wanted{{7, {}, "pmu1"}};
    const auto metadata_with = [&](bool is_edited) {
      auto device = std::make_shared<sttp::Device>(device_of(*testing::sample_metadata(2), wanted[0]));
      device->phasors.at(0).label = is_edited ? "NEW" : "OLD";
      return sttp::Metadata{device};
    };
    const int edit_at = 20 + below(20), notice_at = edit_at + below(5);
    const int metadata_at = notice_at + 1 + below(20), restart_at = 10 + below(50);
    std::vector<StationFrames::Frame> made;
    std::vector<frames::Seen> seen;
    std::optional<StationFrames> reader;
    sttp::SignalIndexPtr index;
    bool is_outdated = false;
    for (int second = 0; second < 80; ++second) {
      if (second == 0 || second == restart_at) {
        reader.emplace(
            60, [&](StationFrames::Frame frame) { made.push_back(std::move(frame)); },
            [&](const StationFrames::Frame& one) {
              seen.push_back({frames::decode_sighting(one.bytes).value(), one.configuration});
            });
      }
      is_outdated |= second == notice_at;
      if (second == 0 || second == restart_at || second == metadata_at) {
        index =
            std::make_shared<std::vector<sttp::Guid>>(reader->bind(metadata_with(second >= edit_at), wanted));
        is_outdated = false;
      }
      reader->note_metadata(is_outdated);
      reader->add_packet(second * 1s, index, values_at(60 * second));
    }
    ASSERT_EQ(made.size(), 80U);
    for (int second = 0; second < 68; ++second) {
      const frames::StationConfiguration& configuration = *made[second].configuration;
      const bool is_wrong = second >= edit_at && configuration.pmu().phasors.at(0).name == "OLD";
      const bool is_confirmed =
          frames::Brackets(configuration, seen, made.back().stamp).at(made[second].stamp) ==
          frames::Confirmation::confirmed;
      if (is_wrong || second < edit_at - 11 || second > metadata_at) {
        ASSERT_EQ(is_confirmed, !is_wrong) << "seed " << seed << ", second " << second;
      }
    }
  }
}

TEST(SttpAddress, StationsOfOnePublisherShareAConnection) {
  EXPECT_EQ(name_of_stream(parse_address("sttp://pdc?device=Shelby")), "sttp://pdc:7165");
  EXPECT_EQ(name_of_stream(parse_address("sttp://pdc:9?pmu=2&partner=North")), "sttp://pdc:9?partner=north");
  for (const char* wrong : {"sttp://pdc?id=1", "sttp://pdc?partner=../own", "tcp://pdc?device=a"})
    EXPECT_THROW(parse_address(wrong), Error) << wrong;
}

}  // namespace
}  // namespace meridian::devices
