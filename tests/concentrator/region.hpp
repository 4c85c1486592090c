#pragma once

// Real stations' senders, concentrators and stores on simulated machines, with estimators that only take
// notes.

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "base/log.hpp"
#include "concentrator/concentrator.hpp"
#include "frames/predecessor.hpp"
#include "frames/proof.hpp"
#include "frames/sample_site.hpp"
#include "station/sender.hpp"
#include "store/store.hpp"
#include "support/vouchers.hpp"
#include "wire/frame_feed.hpp"
#include "world/machines/world.hpp"

namespace meridian::testing {

constexpr SlotRate rate;

struct QuietNode : node::Node {
  void on_start(Instant now) override { on_wake(now); }
  void on_link_down(Instant, node::Peer) override {}
  void on_wake(Instant) override {}
  void on_site(Instant, site::SitePtr) override {}
  [[nodiscard]] nlohmann::json status(Instant) const override { return {}; }
};

struct NotingEstimator : QuietNode {
  struct Copy {
    NodeId via = 0;
    Instant arrived;
    Bytes frame, proof;
  };

  NotingEstimator(node::Host& own_host, std::uint8_t turns) : host(own_host), wanted{turns} {}

  void on_link_up(Instant, node::Peer peer) override {
    if (peer.role == Role::concentrator) host.send(peer, wanted);
  }
  void on_message(Instant now, node::Peer from, ByteView message) override {
    if (kind_of(message) == wire::FeedConfiguration::kind) {
      const auto configuration = decode<wire::FeedConfiguration>(message);
      const auto parsed = frames::parse_configuration(configuration.station, configuration.frame);
      tags.emplace(from.id, parsed->tag);
      shapes[parsed->tag] = parsed->shape;
    } else if (kind_of(message) == wire::FeedStations::kind) {
      stations[from.id] = decode<wire::FeedStations>(message).stations;
    } else if (wire::is_feed_batch(message)) {
      host.send(from, wanted);
      const auto batch = wire::read_feed_batch(message);
      for (Reader records(batch.records); !records.done();) {
        const wire::FrameRecord record = wire::read_frame_record(records);
        EXPECT_TRUE(tags.contains({from.id, record.config}));
        const bool precedes = frames::slot_after(shapes[record.config], record.frame, rate) == record.slot;
        (precedes ? predecessors : copies)[{record.station, record.slot}].push_back(
            {static_cast<NodeId>(from.id),
             now,
             {record.frame.begin(), record.frame.end()},
             {record.proof.begin(), record.proof.end()}});
      }
      completed[from.id].emplace(batch.complete_through, now);
    }
  }

  node::Host& host;
  wire::FeedWanted wanted;
  std::set<std::pair<NodeId, wire::ConfigTag>> tags;
  std::map<std::pair<StationId, Slot>, std::vector<Copy>> copies, predecessors;
  std::map<wire::ConfigTag, frames::FrameShape> shapes;
  std::map<NodeId, std::vector<wire::FeedStation>> stations;
  std::map<NodeId, std::map<Slot, Instant>> completed;
};

struct TestStation : QuietNode, station::Links {
  TestStation(world::SimulatedHost& own_host, const site::Site& site, station::Route route, bool timed)
      : host(own_host),
        configuration(configuration_of(sample_stream(host.self()))),
        prover(site.models.front().model->stations[host.self() - 1].is_signed()
                   ? site::station_secret(site, host.self())
                   : site::StationSecret{}),
        sender(
            std::move(route), *this, spool,
            {.on_outcome = [this](Instant now, const station::SpooledFrame& frame,
                                  station::Outcome outcome) { outcomes[outcome].emplace(frame.slot, now); }},
            {.clock = timed ? std::function([this] { return read_clock(); }) : nullptr}) {
    sender.set_configuration(*configuration);
  }

  void dial(NodeId to) override { host.dial({Role::concentrator, to}); }
  void hang_up(NodeId to) override { host.disconnect({Role::concentrator, to}); }
  void send(NodeId to, ByteView message) override { host.send({Role::concentrator, to}, message); }
  void send_datagram(NodeId to, ByteView message) override {
    if (!datagrams_blocked) host.send_datagram({Role::concentrator, to}, message);
  }
  std::optional<std::string> store_that_signed(ByteView statement, const wire::Voucher& voucher) override {
    return simulated_store_that_signed(statement, voucher);
  }
  void on_link_up(Instant now, node::Peer peer) override { sender.on_connected(now, peer.id); }
  void on_link_down(Instant now, node::Peer peer) override { sender.on_disconnected(now, peer.id); }
  void on_message(Instant now, node::Peer from, ByteView message) override {
    ++messages;
    if (!deaf) sender.on_message(now, from.id, message);
  }

  void on_wake(Instant now) override {
    if (now >= next_tick) {
      sender.on_tick(now);
      next_tick = now + station::Sender::tick_interval;
    }
    for (next = std::max(next, rate.at_or_before(now - delay)); rate.time_of(next) + delay <= now; ++next) {
      if (!measuring) continue;
      if (before_frame) before_frame(now, next);
      const Bytes frame = frame_of(next, measurement);
      station::Birth birth{read_clock()};
      birth.disputed = sender.dispute(rate.time_of(next) + clock_error, now + machines_error, birth);
      sender.submit(now, next, frame, prover.prove(*configuration, frame), true, birth);
      ++measured;
    }
    host.wake_by(std::min(next_tick, rate.time_of(next) + delay));
  }

  [[nodiscard]] station::ClockReading read_clock() const {
    return {boot, host.steady_time() - steady_clock_lost};
  }

  [[nodiscard]] Bytes frame_of(Slot slot, const c37118::PmuData& data = sample_data()) const {
    return sample_frame(configuration->parsed, rate.time_of(slot) + clock_error, data);
  }

  world::SimulatedHost& host;
  frames::ConfigurationPtr configuration;
  frames::Prover prover;
  station::MemorySpool spool{100'000};
  station::Sender sender;

  bool measuring = true;
  bool datagrams_blocked = false;
  bool deaf = false;
  Duration delay = 5ms;
  c37118::PmuData measurement = sample_data();
  Duration clock_error{};
  Duration machines_error{};  // Of the clock that dates its frames.
  std::uint32_t boot = 0;
  Duration steady_clock_lost{};
  std::function<void(Instant now, Slot slot)> before_frame;

  int messages = 0;  // Received.
  Slot next = 0;
  Instant next_tick;
  std::size_t measured = 0;
  std::map<station::Outcome, std::multimap<Slot, Instant>> outcomes;
};

// Every station lists the three concentrators in the same order. The first estimator wants every slot.
struct Region {
  using MakeRole = std::function<std::unique_ptr<node::Node>(node::Host&, site::SitePtr)>;

  explicit Region(const std::vector<grid::Signing>& signings, int paths = 2, std::uint64_t seed = 1,
                  bool timed = false, const MakeRole& make_concentrator = concentrator::make_node,
                  const site::Settings& settings = {})
      : world(seed) {
    log::configure("test", log::Level::silent);
    grid::Model model = sample_model(signings);
    for (grid::Station& station : model.stations) {
      station.paths = paths;
      station.concentrators = {"concentrator-1", "concentrator-2", "concentrator-3"};
    }
    site = std::make_shared<site::Site>(site::make_in_memory(model, settings, {.concentrators = 4}));
    for (const site::NodeSpec& node : site->nodes) {
      if (node.role == Role::gateway) continue;
      hosts[node.role].push_back(&world.add(
          {node.role, node.id},
          [this, node, make_concentrator](world::SimulatedHost& host) -> std::unique_ptr<node::Node> {
            if (node.role == Role::estimator)
              return std::make_unique<NotingEstimator>(host, node.name == "estimator-1" ? 0b11111 : 0b00001);
            return node.role == Role::store
                       ? store::make_node_signing_by(signing_as_store(node.id), host, site)
                       : make_concentrator(host, site);
          }));
      hosts[node.role].back()->start();
    }
    world.run_for(2s);
    for (const grid::Station& station : model.stations) {
      hosts[Role::station].push_back(
          &world.add({Role::station, station.id}, [this, timed](world::SimulatedHost& host) {
            return std::make_unique<TestStation>(host, *site,
                                                 station::route_of(*site, host.self(), Instant{}), timed);
          }));
      hosts[Role::station].back()->start();
    }
    world.run_for(2s);
  }

  NotingEstimator& estimator(int index = 0) {
    return dynamic_cast<NotingEstimator&>(hosts[Role::estimator][index]->node());
  }
  TestStation& station(StationId id) {
    return dynamic_cast<TestStation&>(hosts[Role::station][id - 1]->node());
  }
  world::SimulatedHost& concentrator(int index) { return *hosts[Role::concentrator][index]; }
  std::vector<NodeId> concentrators(const std::vector<int>& indices) {
    std::vector<NodeId> ids;
    ids.reserve(indices.size());
    for (const int index : indices) ids.push_back(concentrator(index).self());
    return ids;
  }

  // Runs for `span` and a second more, and returns the slots of `span`.
  std::vector<Slot> run(Duration span) {
    std::vector<Slot> slots;
    for (Slot slot = rate.at_or_after(world.now()); rate.time_of(slot) < world.now() + span; ++slot)
      slots.push_back(slot);
    world.run_for(span + 1s);
    return slots;
  }

  std::size_t count_late(StationId id, const std::vector<Slot>& slots) {
    return std::ranges::count_if(slots, [&](Slot slot) {
      const auto& copies = estimator().copies[{id, slot}];
      return copies.empty() || copies[0].arrived > rate.time_of(slot) + site->settings.wait;
    });
  }

  void expect_all_acknowledged(StationId id) {
    station(id).measuring = false;
    EXPECT_TRUE(world.run_until([&] { return station(id).sender.unsettled() == 0; }, 30s));
    EXPECT_EQ(station(id).outcomes[station::Outcome::acknowledged].size(), station(id).measured);
  }

  site::SitePtr site;
  world::World world;
  std::map<Role, std::vector<world::SimulatedHost*>> hosts;
};

}  // namespace meridian::testing
