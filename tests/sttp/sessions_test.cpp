#include <gtest/gtest.h>

#include "sttp/publisher_session.hpp"
#include "sttp/samples.hpp"
#include "sttp/subscriber_session.hpp"

namespace meridian::sttp {
namespace {

struct Sessions : ::testing::Test {
  Sessions() { talk(); }

  // A byte at a time.
  void talk() {
    while (!up.empty() || !down.empty()) {
      for (const std::uint8_t byte : std::exchange(up, {})) publisher.receive({&byte, 1});
      for (const std::uint8_t byte : std::exchange(down, {})) subscriber.receive({&byte, 1});
    }
  }

  void ask(Command command, std::string_view text) {
    Bytes payload(command == Command::subscribe ? 1 : 0);
    put(payload, static_cast<std::uint32_t>(text.size()));
    Writer(payload).raw(as_bytes(text));
    send_command([&](ByteView bytes) { Writer(up).raw(bytes); }, command, payload);
    talk();
  }

  // Publishes each handle's own number, and gives those that arrive.
  std::map<Guid, float> publish(Ticks ticks = unix_epoch_ticks) {
    std::vector<Value> values(12);
    for (std::uint32_t handle = 0; handle < values.size(); ++handle)
      values[handle] = {ticks, handle, 0, static_cast<float>(handle)};
    publisher.publish(values);
    talk();
    return std::exchange(received, {});
  }

  Bytes up, down;
  Metadata known;
  std::map<Guid, float> received;
  PublisherSession publisher{
      testing::sample_metadata(2), {}, [this](ByteView bytes) { Writer(down).raw(bytes); }};
  SubscriberSession subscriber{{[this](ByteView bytes) { Writer(up).raw(bytes); },
                                [this](Metadata metadata) { known = std::move(metadata); },
                                [this](const SignalIndexPtr& index, std::span<const Value> values) {
                                  for (const Value& value : values)
                                    received[index->at(value.signal)] = value.number;
                                }}};
};

TEST_F(Sessions, MetadataArrivesAsItWasGiven) {
  Device expected = testing::sample_device(2);
  for (Signal& signal : expected.signals) signal.handle = 0;
  EXPECT_EQ(*known.at(1), expected);
  ask(Command::refresh_metadata,
      "FILTER DeviceDetail WHERE AccessID = 2; FILTER MeasurementDetail WHERE SignalAcronym = 'FREQ'");
  ASSERT_EQ(known.size(), 1U);
  EXPECT_EQ(known[0]->signals, std::vector{expected.signals[3]});
}

TEST_F(Sessions, OnlyWhatIsOfferedAndAskedForIsSent) {
  EXPECT_TRUE(publish().empty());
  subscriber.subscribe({guid_named("PMU2:PA"), guid_named("PMU3:PA")});
  talk();
  EXPECT_EQ(publish(), (std::map<Guid, float>{{guid_named("PMU2:PA"), 6}}));
  subscriber.subscribe({});
  talk();
  EXPECT_TRUE(publish().empty());
}

TEST_F(Sessions, AFilterFollowsNewMetadata) {
  ask(Command::subscribe, "filterExpression={SignalType = 'FREQ'; \"PMU1:SF\"}");
  EXPECT_EQ(publish().size(), 3U);
  publisher.set_metadata(testing::sample_metadata(3), {});
  EXPECT_EQ(publish().at(guid_named("PMU3:FQ")), 11);
  EXPECT_EQ(known.size(), 3U);
}

TEST_F(Sessions, AThrottledSubscriberGetsOneValueInEachInterval) {
  ask(Command::subscribe, "throttled=1;publishInterval=0.5;filterExpression={\"PMU1:FQ\"}");
  std::size_t count = 0;
  for (Slot slot = 0; slot < 120; ++slot) count += publish(ticks_of(SlotRate().time_of(slot))).size();
  EXPECT_EQ(count, 4U);
}

TEST_F(Sessions, ARefusedRequestLeavesTheSubscriptionAsItWas) {
  ask(Command::subscribe, "filterExpression={True}");
  EXPECT_THROW(ask(Command::subscribe, "dataChannel={localport=9};filterExpression={False}"), Malformed);
  EXPECT_NE(publisher.take_refusal().find("UDP"), std::string::npos);
  EXPECT_EQ(publisher.signal_count(), 8U);
}

TEST_F(Sessions, ASubscriberInUtf16IsReadAndAnsweredInIt) {
  for (const std::uint32_t order : {modes::utf16_little_endian, modes::utf16_big_endian}) {
    const auto wide = [&](std::string_view text) {
      std::string units;
      for (const char letter : text)
        units += order == modes::utf16_big_endian ? std::string{'\0', letter} : std::string{letter, '\0'};
      return units;
    };
    Bytes asked;
    put(asked, 2 | order);
    send_command([&](ByteView bytes) { publisher.receive(bytes); }, Command::define_modes, asked);
    EXPECT_TRUE(as_text(down).ends_with(wide("Connected to Meridian.")));
    known.clear();
    ask(Command::refresh_metadata, wide("FILTER DeviceDetail WHERE AccessID = 2"));
    EXPECT_EQ(known.at(0)->name, testing::sample_device(2).name);
    ask(Command::subscribe, wide("filterExpression={SignalType = 'FREQ'}"));
    EXPECT_EQ(publish().size(), 2U);
  }
  EXPECT_THROW(ask(Command::subscribe, "odd"), Malformed);
}

TEST_F(Sessions, AnUnknownVersionEndsTheConnection) {
  EXPECT_THROW(publisher.receive(Bytes{0, 0, 0, 5, 6, 0, 0, 2, 9}), Malformed);
  EXPECT_NE(as_text(down).find("version 9"), std::string::npos);
}

}  // namespace
}  // namespace meridian::sttp
