#include "devices/sttp/station_frames.hpp"
#include "sttp/publisher_session.hpp"
#include "sttp/samples.hpp"
#include "support/fuzzing.hpp"

using namespace meridian;

// A sound publisher's messages are bent on their way. Whatever frames come of them fit their configurations.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  Bytes up, down;
  Duration now{};
  const std::array<devices::WantedStation, 3> wanted{{{1}, {2, {}, "pmu1"}, {9, 3}}};
  devices::StationFrames frames(60, [](const devices::StationFrames::Frame& frame) {
    MERIDIAN_CHECK(frames::place(*frame.configuration, frame.bytes, {}));
  });
  sttp::PublisherSession publisher(testing::sample_metadata(2), {},
                                   [&](ByteView bytes) { Writer(down).raw(testing::bend(bytes, input)); });
  sttp::SubscriberSession subscriber(
      {[&](ByteView bytes) { Writer(up).raw(bytes); },
       [&](const sttp::Metadata& metadata) { subscriber.subscribe(frames.bind(metadata, wanted)); },
       [&](const sttp::SignalIndexPtr& index, std::span<const sttp::Value> values) {
         frames.add_packet(now, index, values);
       }});
  up.at(5) &= input.ConsumeIntegral<std::uint8_t>();  // What is compressed.
  testing::may_refuse([&] {
    for (; now < 20s && input.remaining_bytes() > 0; now += 1s) {
      publisher.receive(std::exchange(up, {}));
      if (now == 8s) publisher.set_metadata(testing::sample_metadata(3), {});
      std::vector<sttp::Value> values(input.ConsumeIntegralInRange(0, 12));
      for (sttp::Value& value : values) {
        value = {sttp::Ticks{input.ConsumeIntegral<std::uint8_t>()} << 56,
                 input.ConsumeIntegralInRange(0U, 11U), input.ConsumeIntegral<std::uint8_t>(),
                 std::bit_cast<float>(input.ConsumeIntegral<std::uint32_t>())};
      }
      publisher.publish(values);
      subscriber.receive(std::exchange(down, {}));
    }
  });
  return 0;
}
