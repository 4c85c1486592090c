// Both ends of the acknowledged link, and the feed: hostile messages among the real ones of a running region.

#include "concentrator/region.hpp"

using namespace meridian;
using namespace meridian::testing;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  // Starting a region takes far longer than an input does, so one serves for many.
  static std::optional<Region> region;
  static int inputs = 0;
  if (inputs++ % 500 == 0)
    region.emplace(std::vector{grid::Signing::ed25519, grid::Signing::mac, grid::Signing::none});
  const node::Peer concentrator{Role::concentrator, region->concentrator(0).self()};

  for (ByteView rest(data, size); rest.size() >= 2; region->world.run_for(3ms)) {
    const std::uint8_t how = rest[0];
    const ByteView piece = rest.subspan(2, std::min<std::size_t>(rest[1], rest.size() - 2));
    rest = rest.subspan(2 + piece.size());
    TestStation& station = region->station(1 + how / 8 % 3);
    const Instant now = region->world.now();
    const Slot slot =
        rate.nearest(now) + (piece.empty() ? 0 : static_cast<std::int8_t>(piece[0]) * (how >> 5));
    const auto mutated = [&](Bytes bytes) {
      for (std::size_t i = 1; i + 1 < piece.size(); i += 2) bytes[piece[i] % bytes.size()] = piece[i + 1];
      return bytes;
    };
    if (how % 8 == 0) station.host.send(concentrator, piece);
    if (how % 8 == 1) region->estimator().host.send(concentrator, piece);
    if (how % 8 == 2) station.sender.on_message(now, concentrator.id, piece);
    if (how % 8 == 3) {
      const wire::SequenceRange spooled{station.spool.first(), station.spool.end()};
      station.sender.on_message(now, concentrator.id,
                                mutated(encode(wire::LinkReceipt{{}, 5, {spooled}, {spooled}, {spooled}})));
    }
    if (how % 8 == 4) {
      const wire::LinkFrame frame{how, {}, station.configuration->tag, station.configuration->frame};
      station.host.send(concentrator, ByteView(mutated(encode(frame))));
    }
    if (how % 8 == 5) {
      Bytes frame = mutated(station.frame_of(slot));
      frame.resize(frame.size() - c37118::checksum_bytes);
      c37118::finish_frame(frame);
      station.sender.submit(now, slot, frame, piece);
    }
    if (how % 8 == 6) {
      Bytes frame = mutated(station.configuration->frame);
      frame.resize(frame.size() - c37118::checksum_bytes);
      c37118::finish_frame(frame);
      station.host.send(concentrator, wire::LinkConfiguration{frame});
    }
    if (how % 8 == 7) {
      c37118::Configuration stream = station.configuration->parsed;
      stream.data_rate = static_cast<std::int16_t>(static_cast<std::uint16_t>(how * slot));
      station.sender.set_configuration(*configuration_of(stream));
    }
  }
  return 0;
}
