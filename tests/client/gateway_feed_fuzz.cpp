// A gateway's messages, bent, through the real subscription and on to JSON. First records stay in order.

#include "base/log.hpp"
#include "client/json.hpp"
#include "client/subscription.hpp"
#include "net/credentials.hpp"
#include "net/stream.hpp"
#include "support/fuzzing.hpp"
#include "wire/compact_feed.hpp"

using namespace meridian;

namespace {

std::vector<Bytes> sound_messages(Slot slot) {
  wire::Delivery first;
  first.slot = slot;
  first.frequencies.resize(1);
  first.findings = {{.station = 3, .name = "V"}};
  first.buses = wire::pack_state({{{}, {estimation::BusStatus::anchored, false, {1, 0}, 0.001, 0.01}}}).buses;
  wire::Delivery correction = first;
  correction.mark = wire::Mark::correction;
  correction.version = 2;
  grid::Model model{.network = {.buses = {{.number = 7}, {.number = 8}}}};
  model.cells = grid::CellMap(model.network);
  Team team(1);
  const Bytes record = wire::EstimateEncoder(std::make_shared<grid::Model>(model))
                           .encode({.slot = slot}, {{{}, first.buses.at(1)}, {{}}}, team,
                                   [&] { return wire::Frequencies{first.frequencies}; });
  const wire::CellPlan cell{1, {7, 8}, {0, 1}, 2, {{1, wire::layout_of(model, 1)->front()}}};
  const wire::CompactRecord compact(record);
  Bytes unchanged(compact.head.begin(), compact.head.end());
  unchanged.resize(unchanged.size() + 3);  // The findings, the chunk and the islands.
  return {encode(wire::Offer{}),
          encode(wire::Offer{wire::Offer::with_terms}),
          encode(wire::PieceAgainst{{{}, sha256(record), unchanged}, false, sha256(record)}),
          encode(wire::Plan{{}, 1, {cell}}),
          encode(wire::Plan{{}, 2, {cell, {2}}}),
          encode(wire::Names{{}, {{}}}),
          encode(wire::Piece{{}, sha256(record), record}),
          encode(wire::CellSkip{2, {slot, slot + 2, "gateway-1", "no majority"}}),
          encode(wire::Progress{slot, 1}),
          encode(wire::Welcome{.frames_per_second = 60, .now = wall_clock()}),
          encode(wire::BusList{{7, 8}}),
          encode(first),
          encode(correction),
          encode(wire::Skip{slot, slot + 2, "gateway-1", "no majority"}),
          encode(wire::GatewayTime{wall_clock()}),
          encode(wire::MissedCorrections{2})};
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const meridian::testing::Credentials credentials;
  static const net::TlsPtr gateway_tls = credentials.tls(Role::gateway, "gateway-1");
  static const net::TlsPtr viewer_tls = credentials.tls(Role::viewer, "viewer");
  log::configure("fuzz", log::Level::silent);

  net::Loop loop;
  std::optional<net::Stream> gateway;
  bool closed = false;
  const net::Listener listener(loop, {"127.0.0.1", 0}, gateway_tls, [&](const net::ConnectionPtr& made) {
    if (gateway) return;
    gateway.emplace(loop, made,
                    net::Stream::Handlers{.on_message = [](ByteView) {},
                                          .on_close = [&](const std::string&) { closed = true; }},
                    net::Stream::Limits{});
  });
  const auto site = std::make_shared<const site::Site>(
      site::Site{.nodes = {{1, "gateway-1", Role::gateway, "", "", "127.0.0.1", listener.port()}}});

  std::optional<Slot> last;
  int records = 0;
  const auto on_first = [&](const auto& record) {
    MERIDIAN_CHECK(!last || record.slot == *last + 1);
    last = record.slot;
    MERIDIAN_CHECK(!client::to_json(record).empty());
    if (++records > 1000) throw Error("a skip may rightly stand for any number of timestamps");
  };
  meridian::testing::may_refuse([&] {
    const client::Subscription subscription(
        loop, site, viewer_tls, {.filter = {.corrections = true}, .differences = true},
        {on_first, on_first, [](const client::Estimate& later) { client::to_json(later); },
         [](std::uint64_t) {}});
    while (!gateway) loop.run_turn();
    FuzzedDataProvider input(data, size);
    const Slot present = site->settings.rate.at_or_before(wall_clock());
    while (input.remaining_bytes() > 0) {
      const std::vector<Bytes> sound = sound_messages(present + input.ConsumeIntegralInRange(0, 3));
      gateway->send(
          meridian::testing::bend(sound[input.ConsumeIntegral<std::uint8_t>() % sound.size()], input));
    }
    gateway->send(ByteView());  // No link survives an empty message.
    gateway->flush();
    while (!closed) loop.run_turn();
  });
  return 0;
}
