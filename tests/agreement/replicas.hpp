#pragma once

#include <nlohmann/json.hpp>

#include "agreement/learner.hpp"
#include "agreement/member.hpp"
#include "agreement/timing.hpp"
#include "base/log.hpp"
#include "site/in_memory.hpp"
#include "world/cluster/clients.hpp"
#include "world/cluster/tiny_grid.hpp"

namespace meridian::agreement {

using Decisions = std::map<Key, std::string>;

class MemberNode final : public world::Client {
 public:
  MemberNode(node::Host& host, const site::Site& site)
      : member(
            host, site,
            {[this](Key key, const Value& value) { decisions[key] = as_text(*value.record); }, [](Key) {}}) {
    host.note_stations_time({node::StationsTime::Is::unopposed});  // It has no stations.
  }

  void on_start(Instant now) override {
    at(now).start();
    member.on_wake();
  }
  void on_link_up(Instant now, node::Peer peer) override { at(now).on_link_up(peer); }
  void on_link_down(Instant now, node::Peer peer) override { at(now).on_link_down(peer); }
  void on_message(Instant now, node::Peer from, ByteView message) override {
    at(now).on_message(from, message);
  }
  void on_wake(Instant now) override { at(now).on_wake(); }

  Member& at(Instant now) {
    member.advance(now);
    return member;
  }

  Decisions decisions;
  Member member;
};

class LearnerNode final : public world::Client {
 public:
  LearnerNode(node::Host& host, const site::SitePtr& site)
      : learner(
            host, site,
            [this](Instant, const Decision& decision) {
              MERIDIAN_CHECK(sha256(*decision.record) == decision.digest);
              MERIDIAN_CHECK(
                  decisions.emplace(Key{decision.slot, decision.version}, as_text(*decision.record)).second);
            },
            {}, [this](Instant, Slot slot, std::uint32_t version) { losses.insert({slot, version}); }) {}

  void on_link_up(Instant now, node::Peer peer) override { learner.on_link_up(now, peer); }
  void on_link_down(Instant now, node::Peer peer) override { learner.on_link_down(now, peer); }
  void on_message(Instant now, node::Peer from, ByteView message) override {
    learner.on_message(now, from, message);
  }
  void on_wake(Instant now) override { learner.on_wake(now); }

  Decisions decisions;
  std::set<Key> losses;
  Learner learner;
};

// Five replicas and a gateway that do nothing but agree on what they are offered.
struct Replicas {
  explicit Replicas(std::uint64_t seed = 1) : world(seed) {
    static const site::SitePtr site =
        std::make_shared<const site::Site>(site::make_in_memory(world::make_ring(4)));
    log::configure("test", log::Level::silent);
    for (Seat seat = 0; seat < replica_count; ++seat) {
      hosts[seat] = &world.add(Seats(*site).peer(seat),
                               [](auto& host) { return std::make_unique<MemberNode>(host, *site); });
    }
    gateway = &world.add({Role::gateway, site->nodes_with(Role::gateway).front()},
                         [](auto& host) { return std::make_unique<LearnerNode>(host, site); });
    for (world::SimulatedHost& host : world.hosts()) host.start();
    world.run_for(horizon_lead + 300ms);  // A new site sits out its first horizon, as any start does.
  }

  MemberNode& replica(Seat seat) { return dynamic_cast<MemberNode&>(hosts[seat]->node()); }
  LearnerNode& learner() { return dynamic_cast<LearnerNode&>(gateway->node()); }
  [[nodiscard]] Slot present() const { return SlotRate{}.at_or_before(world.now()); }
  [[nodiscard]] Key key_of(Seat owner) const { return {present() - (present() - owner) % replica_count, 1}; }

  void offer(Seat seat, Key key, std::string_view text, int rank = 0) {
    replica(seat)
        .at(hosts[seat]->now())
        .voter()
        .offer(key, copy_value(sha256(as_bytes(text)), as_bytes(text)), rank);
  }

  world::World world;
  BySeat<world::SimulatedHost*> hosts{};
  world::SimulatedHost* gateway;
};

}  // namespace meridian::agreement
