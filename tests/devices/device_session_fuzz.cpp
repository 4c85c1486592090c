// A device's address, and then any sequence of frames through a session, the split and the decoder.

#include "devices/address.hpp"
#include "devices/session.hpp"
#include "devices/station_split.hpp"
#include "frames/decoder.hpp"
#include "frames/proof.hpp"
#include "frames/sample_site.hpp"

using namespace meridian;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const auto site = std::make_shared<const site::Site>(
      site::make_in_memory(testing::sample_model({grid::Signing::mac, grid::Signing::none})));
  static const frames::Verifier verifier(site, site::estimators_secret(*site));
  try {
    devices::parse_address(as_text({data, size}));
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): a refusal is a right answer.
  }

  ByteView piece;
  const auto decode = [&](const frames::ConfigurationPtr& configuration, ByteView frame) {
    const auto placement = frames::place(*configuration, frame, {});
    const wire::FrameRecord record{
        configuration->station, placement ? placement->slot : 0, 0, 0, frame, piece};
    std::array<Complex, 2> values;
    std::array<estimation::BreakerReading, 2> breakers{};
    frames::Decoder(configuration, *site->model_at(0), {}).decode(record, values, breakers);
    MERIDIAN_CHECK(verifier.verify(*configuration, record).has_value());
  };
  const auto ignore = [](const auto&) {};
  const std::vector<devices::WantedStation> wanted{{1}, {2}};
  std::optional<devices::StationSplit> split(wanted);
  devices::Session session(
      1, c37118::FrameType::cfg2,
      {size % 2 == 0 ? std::function<void(ByteView)>(ignore) : nullptr,
       [&](const c37118::Configuration& stream) { split.emplace(stream, wanted, ignore); },
       [&](const c37118::Header& header, ByteView frame, const devices::Arrival& arrival) {
         split.value().split(header, frame, arrival, decode);
       },
       ignore,
       [&](const devices::StreamSighting& sighting) {
         split.value().split(sighting, [](const frames::ConfigurationPtr&, ByteView frame) {
           MERIDIAN_CHECK(frames::decode_sighting(frame).has_value());
         });
       },
       false,
       [&](const c37118::Header& header, ByteView frame, const devices::Arrival& arrival) {
         split.value().split(header, frame, arrival, decode);
       }});
  Duration now{};
  for (ByteView rest(data, size); rest.size() >= 2; session.on_tick(now += 300ms)) {
    const std::uint8_t how = rest[0];
    piece = rest.subspan(2, std::min<std::size_t>(rest[1], rest.size() - 2));
    rest = rest.subspan(2 + piece.size());
    const c37118::Header header{
        static_cast<c37118::FrameType>(how % 8 % 6), 1, {how * 0x0101'0101U, how * 1000U, how}};
    // Starting from a sound configuration, or from a frame of the right size, gets it deep at once.
    Bytes body(piece.begin(), piece.end());
    if (how >= 128 && header.type == c37118::FrameType::data) {
      body.resize(std::clamp(session.data_frame_bytes(), c37118::frame_bytes_min, c37118::frame_bytes_max) -
                  c37118::frame_bytes_min);
    } else if (how >= 128) {
      c37118::Configuration stream = testing::sample_stream(1);
      stream.type = header.type;
      stream.pmus.resize(1 + how / 192, testing::sample_pmu(2));
      const Bytes sound = c37118::encode_configuration(stream);
      body.assign(c37118::body_of(sound).begin(), c37118::body_of(sound).end());
      for (std::size_t i = 0; i + 2 < piece.size(); i += 3)
        body[(piece[i] << 8 | piece[i + 1]) % body.size()] = piece[i + 2];
    }
    session.archive_held_if_due(now);
    session.on_frame(now, header, c37118::encode_frame(header, body));
  }
  return 0;
}
