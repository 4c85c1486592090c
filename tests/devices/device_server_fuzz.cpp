// Any commands from a client of `meridian output`. Every answer is made of sound frames.

#include "devices/server.hpp"
#include "frames/sample_site.hpp"
#include "support/fuzzing.hpp"

using namespace meridian;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const c37118::Configuration configuration = meridian::testing::sample_stream(1);
  FuzzedDataProvider input(data, size);
  c37118::Splitter commands, answers;
  bool streaming = false;
  while (input.remaining_bytes() > 0) {
    const c37118::Header header{static_cast<c37118::FrameType>(input.ConsumeIntegralInRange(0, 5)),
                                input.ConsumeIntegralInRange<std::uint16_t>(0, 1)};
    const Bytes sound = c37118::encode_frame(header, meridian::testing::take_bytes(input, 8));
    commands.feed(meridian::testing::bend(sound, input), [&](const c37118::Header&, ByteView frame) {
      answers.feed(devices::answer_command(configuration, frame, wall_clock(), streaming), [](auto&&...) {});
    });
  }
  MERIDIAN_CHECK(answers.skipped_bytes() == 0);
  return 0;
}
