#pragma once

// Real stores, replicators and a reader, on simulated machines.

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "archive/block_codec.hpp"
#include "archive/gaps.hpp"
#include "archive/reader/reader.hpp"
#include "archive/receipts/trails.hpp"
#include "archive/sample_frames.hpp"
#include "archive/writer/replicator.hpp"
#include "base/log.hpp"
#include "store/segments/segment_store.hpp"
#include "store/store.hpp"
#include "support/breaks.hpp"
#include "world/machines/world.hpp"

namespace meridian::testing {

using archive::Outcome;
using world::SimulatedHost;

// How many seeds a test of random faults runs.
inline std::uint64_t seed_count(std::uint64_t usual) {
  const char* count = std::getenv("MERIDIAN_SEEDS");
  return count != nullptr ? std::stoull(count) : usual;
}

// Hands every event to a replicator, or else keeps its messages.
class Client final : public node::Node {
 public:
  Client(node::Host& host, const site::SitePtr& site, archive::Replicator::OnReceipts on_receipts)
      : replicator(host, site, std::move(on_receipts)) {}

  void on_start(Instant /*now*/) override {}
  void on_link_up(Instant now, node::Peer peer) override {
    linked.insert(peer);
    replicator.on_link_up(now, peer);
  }
  void on_link_down(Instant now, node::Peer peer) override {
    linked.erase(peer);
    replicator.on_link_down(now, peer);
  }
  void on_message(Instant now, node::Peer from, ByteView message) override {
    if (!replicator.on_message(now, from, message)) inbox[from].emplace_back(message.begin(), message.end());
  }
  void on_wake(Instant now) override { replicator.on_wake(now); }
  void on_site(Instant now, site::SitePtr site) override { replicator.on_site(now, std::move(site)); }
  [[nodiscard]] nlohmann::json status(Instant /*now*/) const override { return {{"ready", true}}; }

  archive::Replicator replicator;
  std::set<node::Peer> linked;
  std::map<node::Peer, std::deque<Bytes>> inbox;
};

class Rig {
 public:
  static constexpr int station_count = 6;
  using Identity = std::tuple<StationId, Slot, Bytes>;

  struct Offered {
    Identity identity;
    Instant at;
    std::optional<Outcome> outcome;
    Duration took{};
  };
  struct Contents {
    std::set<Identity> frames;
    archive::Completeness completeness;
  };

  // With so few frames, summaries would be most of the work.
  enum class Summarizing : std::uint8_t { starved, running };

  explicit Rig(std::uint64_t seed = 1, site::Site initial = sample_site(station_count),
               Summarizing summarizing = Summarizing::starved)
      : site(std::make_shared<const site::Site>(std::move(initial))), world(seed) {
    log::configure("test", log::Level::silent);
    world.on_malformed = [this](auto&, auto, const Malformed& error) {
      malformed.emplace_back(error.what());
    };
    for (StationId id = 1; id <= station_count; ++id) stations.emplace_back(*site, id);
    for (const NodeId id : site->nodes_with(Role::store)) {
      stores.push_back(&world.add({Role::store, id}, [this](SimulatedHost& host) {
        auto node = store::make_node(host, site);
        node->on_leave_to_delete(Duration::max());  // Every store is told of a change at once.
        return node;
      }));
      if (summarizing == Summarizing::starved) stores.back()->starved_worker = "summaries";
    }
    for (const NodeId id : site->nodes_with(Role::concentrator))
      concentrators.push_back(&add_client({Role::concentrator, id}));
    for (const NodeId id : site->nodes_with(Role::estimator))
      estimators.push_back(&add_client({Role::estimator, id}));
    for (SimulatedHost* host : stores) host->start();
    for (SimulatedHost* host : std::span(estimators).last(3)) {
      host->tells_time = false;
      host->start();
    }
    for (SimulatedHost* host : {concentrators[0], concentrators[1]}) host->start();
    EXPECT_TRUE(wait_for("caught_up"));
    first_slot = slot_now();
  }

  SimulatedHost& add_client(node::Peer identity) {
    return world.add(identity, [this](SimulatedHost& host) {
      return std::make_unique<Client>(
          host, site, [this](Instant, std::span<const archive::Receipt> receipts) {
            for (const auto& [ticket, outcome, frame, its_configuration] : receipts) {
              EXPECT_FALSE(offered.at(ticket).outcome) << "a second receipt";
              offered[ticket].outcome = outcome;
              offered[ticket].took = world.now() - offered[ticket].at;
            }
          });
    });
  }
  // It names nothing as overdue, and counts for as long as its link lasts.
  static archive::DatedAccount lasting_account() {
    archive::Cover all;
    all.show({0, archive::no_end});
    return {.cover = all.spans(), .as_of = Instant::max()};
  }
  // Enough of them for history to be whole. They say that they have nothing overdue.
  void start_estimators() {
    const auto started = std::span(estimators).first(archive::accounts_needed);
    for (SimulatedHost* host : started) host->start();
    world.run_for(1s);
    for (SimulatedHost* host : started) {
      for (const SimulatedHost* store : stores) host->send(store->peer(), lasting_account());
    }
  }
  static Client& client(SimulatedHost& host) { return dynamic_cast<Client&>(host.node()); }

  [[nodiscard]] Slot slot_now() const { return site->settings.rate.at_or_before(world.now()); }
  [[nodiscard]] const SampleStation& station(StationId id) const { return stations[id - 1]; }

  archive::Ticket offer(int concentrator, const SampleFrame& frame,
                        archive::Urgency urgency = archive::Urgency::live) {
    SimulatedHost& host = *concentrators[concentrator];
    const archive::Ticket ticket = offered.size();
    offered.push_back({{frame.station, frame.slot, frame.frame}, world.now()});
    EXPECT_TRUE(
        client(host).replicator.add_frame(host.now(), frame.record(), frame.configuration, urgency, ticket));
    return ticket;
  }

  std::optional<Outcome> save(int concentrator, const SampleFrame& frame) {
    const archive::Ticket ticket = offer(concentrator, frame);
    world.run_until([&] { return offered[ticket].outcome.has_value(); }, 5s);
    return offered[ticket].outcome;
  }

  // Every station sends in every `every`th slot, by both paths if it may.
  void flow(Duration span, Slot every = 1) {
    const Slot until = slot_now() + site->settings.rate.slots_in(span);
    for (Slot slot = slot_now() + 1; slot <= until; slot += every) {
      world.run_for(site->settings.rate.time_of(slot) + 5ms - world.now());
      for (StationId id = 1; id <= station_count; ++id) {
        const SampleFrame frame = station(id).frame(slot);
        offer(0, frame);
        if (id != station_count) offer(1, frame);
      }
    }
  }

  [[nodiscard]] std::set<Identity> saved() const {
    std::set<Identity> frames;
    for (const Offered& frame : offered) {
      if (frame.outcome == Outcome::saved) frames.insert(frame.identity);
    }
    return frames;
  }
  bool wait_all_saved(Duration patience = 10s) {
    return wait_until(
        [&] {
          return std::ranges::all_of(offered,
                                     [](const Offered& frame) { return frame.outcome == Outcome::saved; });
        },
        patience);
  }

  template <class Condition>
  bool wait_until(const Condition& condition, Duration patience) {
    for (Duration waited{0}; !condition(); waited += 50ms) {
      if (waited >= patience) return false;
      world.run_for(50ms);
    }
    return true;
  }
  static nlohmann::json status(const SimulatedHost* store) { return store->node().status(store->now()); }
  [[nodiscard]] std::string describe_stores() const {
    std::string text;
    for (const SimulatedHost* store : stores)
      text += "\n" + (store->running() ? status(store).dump() : "down");
    return text;
  }
  // Until every running store says so.
  bool wait_for(const char* claim, Duration patience = 60s) {
    const auto says_so = [&](const SimulatedHost* store) {
      return !store->running() || status(store)[claim] == true;
    };
    return wait_until([&] { return std::ranges::all_of(stores, says_so); }, patience);
  }

  void change_site(const std::function<void(site::Site&)>& change) {
    auto changed = std::make_shared<site::Site>(*site);
    change(*changed);
    site = changed;
    for (SimulatedHost& host : world.hosts())
      host.post([&host, changed](Instant now) { host.node().on_site(now, changed); });
  }

  static void destroy(SimulatedHost* store) {
    store->cut_power();
    store->disk().restore({});
  }

  static std::vector<std::string> segments_of(SimulatedHost* store) {
    std::vector<std::string> names = store->disk().list();
    std::erase_if(names, [](const std::string& name) { return !name.ends_with(".segment"); });
    return names;
  }
  [[nodiscard]] double total_of(const std::string& metric) const {
    double total = 0;
    for (const SimulatedHost* store : stores) total += store->running() ? store->metric_value(metric) : 0;
    return total;
  }

  // Gives the stores a past, as if they had been stopped: a frame of each station in each of these windows,
  // on its shard's first three.
  void shelve_past(archive::Window count, archive::Window step = 1) {
    const archive::Window newest = archive::window_of(slot_now()) - 20;
    for (SimulatedHost* store : stores) store->shut_down();
    std::map<NodeId, std::map<archive::Window, std::vector<store::Addition>>> additions;
    for (archive::Window window = newest; window > newest - count * step; window -= step) {
      for (StationId id = 1; id <= station_count; ++id) {
        const SampleFrame frame = station(id).frame(archive::first_slot_of(window));
        auto block = std::make_shared<archive::Block>(archive::BlockKey{window, id});
        block->add_configuration({frame.record().config, frame.configuration});
        block->insert(frame.item());
        offered.push_back({{id, frame.slot, frame.frame}, world.now(), Outcome::saved});
        const store::Addition addition{id, nullptr, block->fingerprint(), archive::encode_block(*block)};
        for (const NodeId store : std::span(site->shards[site->shard_of(id)].stores).first(3))
          additions[store][window].push_back(addition);
      }
    }
    for (SimulatedHost* store : stores) {
      for (auto& [window, blocks] : additions[store->self()]) {
        world::SimulatedDisk disk(world, world.random());
        store::SegmentStore(disk, site->shard_map()).add(window, std::move(blocks));
        for (const auto& [name, content] : disk.image()) {
          if (!store->disk().open(name)) store->disk().create(name)->write_at(0, content);
        }
      }
      store->disk().sync_all();
      world.run_for(store->disk().take_time_spent());
    }
    for (SimulatedHost* store : stores) store->start();
    EXPECT_TRUE(wait_for("caught_up"));
    // As a store would that had been sent them.
    const archive::LateWrite write{{1, world.now()}, {newest - count * step, newest + 1}};
    for (const SimulatedHost* store : stores)
      estimators.back()->send(store->peer(), archive::Trails{{{.late = {write}}}});
    world.run_for(10ms);
    EXPECT_TRUE(wait_for("receipts_done"));
    EXPECT_TRUE(wait_for("three_copies"));
  }

  // Stops the stores, and leaves the disks as release 0.3 did: with no receipts and no trails.
  void stop_as_release_0_3() {
    for (SimulatedHost* store : stores) {
      store->shut_down();
      auto files = store->disk().image();
      std::erase_if(files, [](const auto& file) {
        return file.first == "coverage" || file.first.starts_with("receipts");
      });
      store->disk().restore(files);
    }
    for (SimulatedHost* estimator : estimators) destroy(estimator);
    for (SimulatedHost* estimator : std::span(estimators).last(3)) estimator->start();
  }

  // Its calls run the world while they wait.
  archive::ArchiveReader reader(Role role = Role::viewer) { return {site, dial(role)}; }
  archive::Dial dial(Role role = Role::viewer) {
    return [this, role](const site::NodeSpec& store) { return std::make_unique<Link>(*this, role, store); };
  }

  Contents read_all() {
    Contents contents;
    contents.completeness =
        reader().read_frames({0, slot_now() + 10'000}, {}, [&](std::span<const archive::Block> blocks) {
          for (const archive::Block& block : blocks) {
            for (std::size_t index = 0; index < block.size(); ++index) {
              const wire::FrameRecord record = block.frame(index);
              EXPECT_NE(block.find_configuration(record.config), nullptr);
              EXPECT_TRUE(
                  contents.frames
                      .emplace(record.station, record.slot, Bytes(record.frame.begin(), record.frame.end()))
                      .second);
            }
          }
        });
    return contents;
  }

  void expect_exactly_the_saved() {
    const Contents contents = read_all();
    EXPECT_EQ(contents.completeness.doubts, std::set<std::string>{});
    EXPECT_EQ(contents.frames.size(), saved().size());
    EXPECT_TRUE(contents.frames == saved());
  }

  void expect_exactly_the_saved_after_a_break() {
    const Contents contents = read_all();
    archive::ArchiveReader archive = reader();
    EXPECT_EQ(but_for_breaks(archive, contents.completeness.doubts), std::set<std::string>{});
    EXPECT_EQ(contents.frames.size(), saved().size());
    EXPECT_TRUE(contents.frames == saved());
  }

  // Counted from the running stores' segments, whatever they claim.
  std::map<Identity, int> sealed_copies() {
    std::map<Identity, int> copies;
    for (SimulatedHost* host : stores) {
      if (!host->running()) continue;
      world::SimulatedDisk disk(world, world.random());
      disk.restore(host->disk().image());
      store::SegmentStore segment_store(disk, site->shard_map());
      segment_store.open();
      for (const archive::Window window : segment_store.windows(0, archive::window_end, 100'000)) {
        for (const archive::BlockInfo& info : segment_store.list(window).blocks) {
          const archive::Block block = segment_store.load({window, info.stream});
          for (std::size_t index = 0; index < block.size(); ++index) {
            ++copies[{info.stream, block[index].slot,
                      Bytes(block[index].body.begin(), block[index].body.end())}];
          }
        }
      }
    }
    return copies;
  }
  // Within the retention time, or held.
  [[nodiscard]] bool must_keep(Slot slot) const {
    const Duration retention = site->settings.retention;
    const auto holds_it = [&](const site::Hold& hold) {
      return hold.from_slot <= slot && slot < hold.until_slot;
    };
    return retention == Duration{0} || site->settings.rate.time_of(slot) > world.now() - retention ||
           std::ranges::any_of(site->holds, holds_it);
  }
  // Of the saved frames that must be kept, and whose stamps are at least that old.
  std::size_t count_with_fewer_than_three_copies(std::optional<Duration> age = {}) {
    std::map<Identity, int> copies = sealed_copies();
    return std::ranges::count_if(saved(), [&](const Identity& frame) {
      return copies[frame] < 3 && must_keep(std::get<Slot>(frame)) &&
             (!age || site->settings.rate.time_of(std::get<Slot>(frame)) <= world.now() - *age);
    });
  }

  site::SitePtr site;
  std::vector<SampleStation> stations;
  std::deque<Offered> offered;  // By ticket.
  std::vector<std::string> malformed;
  world::World world;
  std::vector<SimulatedHost*> stores;
  std::vector<SimulatedHost*> concentrators;
  std::vector<SimulatedHost*> estimators;  // The last three are started, and keep only the trails.
  Slot first_slot = 0;

 private:
  class Link final : public archive::StoreLink {
   public:
    Link(Rig& rig, Role role, const site::NodeSpec& store)
        : rig_(rig), host_(rig.add_client({role, ++rig.last_user_})), store_{Role::store, store.id} {
      host_.start();
      host_.dial(store_);
    }
    ~Link() override { host_.kill(); }
    Link(const Link&) = delete;
    Link& operator=(const Link&) = delete;

    void send(ByteView message, Duration patience) override {
      rig_.world.run_until([&] { return client(host_).linked.contains(store_); }, patience);
      if (!std::exchange(has_greeted_, true)) host_.send(store_, archive::ReaderGreeting{});
      if (!host_.send(store_, message)) throw Error("store {} can't be reached", store_.id);
    }
    Bytes receive(Duration patience) override {
      std::deque<Bytes>& inbox = client(host_).inbox[store_];
      if (!rig_.world.run_until([&] { return !inbox.empty(); }, patience))
        throw Error("store {} is silent", store_.id);
      Bytes message = std::move(inbox.front());
      inbox.pop_front();
      return message;
    }

   private:
    Rig& rig_;
    SimulatedHost& host_;
    node::Peer store_;
    bool has_greeted_ = false;
  };

  std::uint32_t last_user_ = 1000;
};

}  // namespace meridian::testing
