// Bytes from a device, through the splitter and the codec. Checksums are mended so that the fuzzer gets past
// them.

#include "base/codec.hpp"
#include "c37118/data.hpp"
#include "c37118/splitter.hpp"

using namespace meridian;
using namespace meridian::c37118;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  ConfigurationReader reader;
  std::optional<Configuration> configuration;
  Splitter splitter;
  const auto on_frame = [&](const Header& header, ByteView frame) {
    try {
      decode_command(frame);
      in_leap_second(header.stamp);
      describe_time_quality(header.stamp.quality);
      if (is_configuration(header.type)) configuration = reader.read(frame);
      if (!configuration) return;
      splitter.expect_data_bytes(data_frame_bytes(*configuration));
      const Bytes again = encode_configuration(*configuration);
      MERIDIAN_CHECK(data_frame_bytes(decode_configuration(again)) == data_frame_bytes(*configuration));
      Bytes body(frame.begin(), frame.end());
      body.resize(data_frame_bytes(*configuration) - frame_bytes_min);
      const DataFrame values =
          decode_data(*configuration, encode_frame({FrameType::data, configuration->stream_id}, body));
      for (const PmuData& pmu : values.pmus) describe_status(pmu.status);
      encode_data(body, *configuration, header.stamp, values.pmus);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): a refusal is a right answer.
    }
  };
  for (ByteView rest(data, size); rest.size() >= 2;) {
    const std::uint8_t how = rest[0];
    const ByteView piece =
        rest.subspan(2, std::min<std::size_t>(rest[1] + 256 * (how >> 6), rest.size() - 2));
    rest = rest.subspan(2 + piece.size());
    splitter.feed((how & 7) > 5 ? piece : ByteView(encode_frame({static_cast<FrameType>(how & 7), 7}, piece)),
                  on_frame);
  }
  static_cast<void>(splitter.foreign_protocol());
  return 0;
}
