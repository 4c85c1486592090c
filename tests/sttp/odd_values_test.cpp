// What is wrong with one value, signal or device of a publisher costs no other.

#include <gtest/gtest.h>

#include <random>

#include "sttp/samples.hpp"
#include "sttp/subscriber_session.hpp"

namespace meridian::sttp {
namespace {

// A compact packet in which sound values, which are numbered from 0, mix with ones that can't be placed.
Bytes packet_with_odd_values(std::mt19937& random, std::uint32_t signals, float& sound) {
  constexpr std::uint8_t compact = 0x02, from_base_time = 0x40;
  const std::uint32_t count = 1 + random() % 20;
  Bytes packet{compact};
  put(packet, count);
  for (std::uint32_t place = 0; place < count; ++place) {
    const auto kind = random() % 16;
    const std::array<std::uint32_t, 2> strangers{INT32_MAX, signals + place};
    put(packet, kind == 2 ? from_base_time : std::uint8_t{0});
    put(packet, kind < strangers.size() ? strangers.at(kind) : place % signals);
    put(packet, kind > 2 ? sound++ : -1.0F);
    kind == 2 ? put(packet, std::uint32_t{7}) : put(packet, unix_epoch_ticks);
  }
  return packet;
}

TEST(OddValues, CostNoOtherValue) {
  const Device device = testing::sample_device(1);
  Bytes index{0};
  Writer(index).raw(encode_signal_index(std::array{&device.signals[0], &device.signals[1]}));
  for (unsigned seed = 0; seed < 100; ++seed) {
    std::mt19937 random(seed);
    float sent = 0, received = 0;
    const auto on_values = [&](const SignalIndexPtr&, std::span<const Value> values) {
      for (const Value& value : values) EXPECT_EQ(value.number, received++);
    };
    SubscriberSession subscriber({[](ByteView) {}, [](const Metadata&) {}, on_values});
    const Send send = [&](ByteView bytes) { subscriber.receive(bytes); };
    send_response(send, Response::signal_index, Command::subscribe, index);
    EXPECT_NO_THROW({
      for (int packet = 0; packet < 3; ++packet)
        send_response(send, Response::data, Command::subscribe, packet_with_odd_values(random, 2, sent));
    }) << seed;
    EXPECT_EQ(received, sent) << seed;
  }
}

TEST(OddValues, ANumberPastTheLimitCostsTheIndexOnlyItsOwnSignal) {
  const Device device = testing::sample_device(1);
  Bytes index = encode_signal_index(std::array{&device.signals[0], &device.signals[1]});
  index.at(2 * sizeof(std::uint32_t) + sizeof(Guid)) = 0x7F;
  EXPECT_EQ(decode_signal_index(index), (std::vector{Guid{}, device.signals[1].id}));
}

TEST(OddValues, AnOddRowOfTheMetadataCostsOnlyItsOwnSignalOrDevice) {
  std::string xml = "<DataSet>";
  for (const char* name : {"A", "TWIN", "twin"})
    xml += fmt::format("<DeviceDetail><Acronym>{}</Acronym></DeviceDetail>", name);
  const std::string id = to_string(guid_named("any"));
  for (const auto& [device, signal_id] : {std::pair("A", "none"), {"A", id.c_str()}, {"TWIN", id.c_str()}}) {
    xml += fmt::format(
        "<MeasurementDetail><DeviceAcronym>{0}</DeviceAcronym><SignalID>{1}</SignalID>"
        "<SignalReference>{0}-FQ</SignalReference></MeasurementDetail>",
        device, signal_id);
  }
  xml += "</DataSet>";
  std::vector<std::size_t> counts;
  for (const auto& device : read_metadata({xml.begin(), xml.end()})) counts.push_back(device->signals.size());
  EXPECT_EQ(counts, (std::vector<std::size_t>{1, 0, 0}));
}

}  // namespace
}  // namespace meridian::sttp
