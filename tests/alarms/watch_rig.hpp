#pragma once

// Three watchers and five real stores on simulated machines. The feed and the archive of estimates are
// played.

#include "alarms/event_json.hpp"
#include "alarms/watcher.hpp"
#include "analytics/ring.hpp"
#include "gateway/delivery.hpp"
#include "logbook/book_file.hpp"
#include "site/history/history.hpp"
#include "store/rig.hpp"

namespace meridian::alarms {

using analytics::Ring;
using world::SimulatedHost;

constexpr SlotRate played_rate{15};

// The ring's estimates from `start` on, as a subscriber gets them.
inline std::vector<Sighting> play_ring(Instant start, Duration length, const Ring::Script& script) {
  const Ring ring;
  const site::Site site = site::make_in_memory(*ring.model, {}, {});
  std::vector<Sighting> sightings;
  for (Slot slot = played_rate.at_or_after(start); played_rate.time_of(slot) < start + length; ++slot) {
    Ring::Moment moment{to_seconds(played_rate.time_of(slot) - start)};
    std::fill(moment.statuses.begin() + 1, moment.statuses.end(), estimation::BusStatus::checked);
    script(moment);
    if (moment.is_skipped) continue;
    client::Estimate estimate =
        gateway::make_delivery(wire::pack_state(ring.state_of(moment)), {}, *ring.model, site);
    estimate.time = played_rate.time_of(slot);
    sightings.push_back({ring.model, std::move(estimate)});
  }
  return sightings;
}

class WatchRig {
 public:
  class Gateway final : public node::Node, Watcher::Host, logbook::Links {
   public:
    Gateway(WatchRig& rig, SimulatedHost& host, int rank)
        : watcher(*this, *this, host.self(), {.rate = played_rate}, Instant{}), rig_(rig), host_(host) {
      watcher.set_rank(rank);
      watcher.set_pace({100ms, 6s});  // It lets not even one estimate go, so events match to the bit.
      watcher.set_limits(StoredLimits{"", rig.limits, 1});
    }

    void on_start(Instant now) override {
      fed_until_ = now;
      watcher.resume(rig_.kept[host_.self()]);
      on_wake(now);
    }
    void on_link_up(Instant /*now*/, node::Peer peer) override {
      if (peer.role != Role::store) return;
      linked_.insert(static_cast<NodeId>(peer.id));
      watcher.on_link_up(static_cast<NodeId>(peer.id));
    }
    void on_link_down(Instant /*now*/, node::Peer peer) override {
      if (peer.role != Role::store) return;
      linked_.erase(static_cast<NodeId>(peer.id));
      watcher.on_link_down(static_cast<NodeId>(peer.id));
    }
    void on_message(Instant now, node::Peer from, ByteView message) override {
      if (from.role == Role::store) watcher.on_message(static_cast<NodeId>(from.id), message);
      if (watcher.work()) host_.wake_by(now + 10ms);
    }
    void on_wake(Instant now) override {
      const Instant from = std::max({std::exchange(fed_until_, now), now - 200ms, unfed_until});
      for (const Sighting& one : rig_.between({from, now})) watcher.on_live(one);
      if (fetching_ && now >= fetching_->first) answer_fetch(now);
      host_.wake_by(now + (watcher.work() ? 10ms : 50ms));
    }
    void on_site(Instant /*now*/, site::SitePtr /*site*/) override {}
    [[nodiscard]] nlohmann::json status(Instant /*now*/) const override { return {{"ready", true}}; }

    Watcher watcher;
    Instant unfed_until;

   private:
    void answer_fetch(Instant now) {
      Fetched fetched{std::exchange(fetching_, std::nullopt).value().second};
      const auto is_there = [this](const SimulatedHost* store) {
        return store->responsive() && linked_.contains(store->self());
      };
      if (std::ranges::count_if(rig_.rig.stores, is_there) >= logbook::copies) {
        const Instant saved_until = now - 300ms;
        const auto found = rig_.between({fetched.span.from, std::min(fetched.span.until, saved_until)});
        fetched.sightings.assign(found.begin(), found.end());
        fetched.is_whole = fetched.span.until <= saved_until;
      }
      watcher.on_fetched(std::move(fetched));
    }

    [[nodiscard]] Duration steady_time() const override { return host_.steady_time(); }
    std::uint64_t random() override { return host_.random(); }
    void fetch(logbook::Span span) override { fetching_.emplace(host_.now() + 50ms, span); }
    void keep(std::vector<logbook::Entry> entries) override { rig_.kept[host_.self()] = std::move(entries); }
    void on_event(const Event& event) override { rig_.first_known.try_emplace(event.id, host_.now()); }

    [[nodiscard]] std::vector<NodeId> keepers() const override { return rig_.rig.site->shards[0].stores; }
    void send(NodeId store, ByteView message) override { host_.send({Role::store, store}, message); }
    void renew() override {
      for (const NodeId store : keepers()) host_.disconnect({Role::store, store});
    }

    WatchRig& rig_;
    SimulatedHost& host_;
    std::set<NodeId> linked_;
    Instant fed_until_;
    std::optional<std::pair<Instant, logbook::Span>> fetching_;
  };

  WatchRig(std::uint64_t seed, Duration length, const Ring::Script& script, std::string table = "kind\n")
      : limits(std::move(table)),
        rig(seed, site::make_in_memory(*testing::sample_site(testing::Rig::station_count).model_at(0), {},
                                       {.stores = 5, .gateways = 3})) {
    EXPECT_TRUE(rig.wait_for("logbook_caught_up"));
    start = std::chrono::ceil<std::chrono::seconds>(rig.world.now()) + 1s;
    sightings = play_ring(start, length, script);
    for (const NodeId id : rig.site->nodes_with(Role::gateway)) {
      const int rank = static_cast<int>(gateways.size());
      gateways.push_back(&rig.world.add({Role::gateway, id}, [this, rank](SimulatedHost& host) {
        return std::make_unique<Gateway>(*this, host, rank);
      }));
      gateways.back()->start();
    }
    rig.world.on_send = [this](const SimulatedHost& from, node::Peer, ByteView message) {
      if (from.peer().role != Role::gateway || kind_of(message) != logbook::Put::kind) return;
      if (const auto put = decode<logbook::Put>(message); put.entry.topic == logbook::Topic::event)
        published.insert(put.entry.body);
    };
  }

  static Gateway& node_of(SimulatedHost* host) { return dynamic_cast<Gateway&>(host->node()); }
  void run_to(double seconds) { rig.world.run_for(start + from_seconds(seconds) - rig.world.now()); }

  [[nodiscard]] std::span<const Sighting> between(logbook::Span span) const {
    const auto at = [this](Instant time) {
      return std::ranges::lower_bound(sightings, time, {},
                                      [](const Sighting& one) { return one.estimate.time; });
    };
    return {at(span.from), at(std::max(span.from, span.until))};
  }

  // What the stores' disks have between them.
  logbook::Book saved_book() {
    logbook::Book book;
    for (SimulatedHost* store : rig.stores) {
      world::SimulatedDisk disk(rig.world, rig.world.random());
      disk.restore(store->disk().image());
      for (const logbook::Entry& entry : logbook::read_book(disk).entries) book.merge(entry);
    }
    return book;
  }
  // Those that a reader is given, by id.
  std::map<std::string, Event> saved_events() {
    const logbook::Book book = saved_book();
    std::map<std::string, Event> events;
    for (const auto& [place, entry] : book.by_place()) {
      if (const auto event = standing_event(book, entry); event && !event->caveats.is_withdrawn)
        events[event->id] = *event;
    }
    return events;
  }

  // The logbook must be what one watcher would have written who missed nothing, and no other version may ever
  // have left a gateway.
  void expect_one_unbroken_run() {
    analytics::Detectors detectors({limits, "", nullptr});
    const CellStates states(sightings.front().model);
    std::set<std::string> versions;
    std::map<std::string, Event> last_versions;
    for (const Sighting& one : sightings) {
      states.for_each(one.estimate, [&](CellId cell, const estimation::State& state) {
        for (const Event& event : detectors.add(one.model, one.estimate.time, cell, state))
          versions.insert(entry_of(last_versions[event.id] = event).body);
      });
    }
    ASSERT_FALSE(last_versions.empty());
    site::Site site;
    site.history = std::make_shared<site::History>();
    std::map<std::string, Event> saved = saved_events();
    for (const auto& [id, event] : last_versions) {
      EXPECT_TRUE(entry_of(saved[id]).body == entry_of(event).body)
          << describe(saved[id], site) << "\nin place of\n"
          << describe(event, site);
      saved.erase(id);
    }
    for (const auto& [id, event] : saved) ADD_FAILURE() << id << " is too many: " << event.text;
    EXPECT_TRUE(std::ranges::includes(versions, published));
    EXPECT_EQ(rig.malformed, std::vector<std::string>{});
  }

  std::string limits;
  testing::Rig rig;
  Instant start;
  std::vector<Sighting> sightings;
  std::vector<SimulatedHost*> gateways;
  std::map<NodeId, std::vector<logbook::Entry>> kept;  // On the gateways' disks.
  std::set<std::string> published;                     // The bodies of the events that any gateway has sent.
  std::map<std::string, Instant> first_known;          // By id: when some gateway could first tell its users.
};

}  // namespace meridian::alarms
