#include "archive/messages.hpp"
#include "archive/reader/reader.hpp"
#include "base/log.hpp"
#include "support/breaks.hpp"
#include "world/cluster/cluster.hpp"

namespace meridian::world {
namespace {

// A user's one connection, which blocks by letting the world run.
class Mailbox final : public Client {
 public:
  void on_link_up(Instant /*now*/, node::Peer /*peer*/) override { up = true; }
  void on_link_down(Instant /*now*/, node::Peer /*peer*/) override { broken = true; }
  void on_message(Instant /*now*/, node::Peer /*from*/, ByteView message) override {
    inbox.emplace_back(message.begin(), message.end());
  }
  void on_wake(Instant /*now*/) override {}

  bool up = false;
  bool broken = false;
  std::deque<Bytes> inbox;
};

class SimulatedStoreLink final : public archive::StoreLink {
 public:
  SimulatedStoreLink(World& world, NodeId store, Role role = Role::viewer)
      : world_(world),
        store_{Role::store, store},
        host_(world.add({role, static_cast<std::uint32_t>(1000 + world.hosts().size())},
                        [](SimulatedHost&) { return std::make_unique<Mailbox>(); })) {
    host_.start();
    host_.dial(store_);
    await([this] { return mailbox().up; }, 1s);
  }
  ~SimulatedStoreLink() override { host_.kill(); }

  void send(ByteView message, Duration /*patience*/) override { host_.send(store_, message); }

  Bytes receive(Duration patience) override {
    await([this] { return !mailbox().inbox.empty(); }, patience);
    Bytes message = std::move(mailbox().inbox.front());
    mailbox().inbox.pop_front();
    return message;
  }

 private:
  Mailbox& mailbox() { return static_cast<Mailbox&>(host_.node()); }

  template <class Done>
  void await(Done done, Duration patience) {
    world_.run_until([&] { return done() || mailbox().broken; }, patience);
    if (!done()) throw Error("the store doesn't answer");
  }

  World& world_;
  node::Peer store_;
  SimulatedHost& host_;
};

}  // namespace

Bytes Cluster::ask(const SimulatedHost& store, ByteView message) {
  SimulatedStoreLink link(world, store.self(), Role::administrator);
  link.send(message, {});
  return link.receive(20s);
}

std::optional<changes::Result> Cluster::commit_all(SimulatedHost& store,
                                                   const std::vector<site::Action>& actions) {
  try {
    const auto outcome = decode<changes::Outcome>(ask(store, submission_of(actions)));
    if (outcome.result != changes::Result::saved) log::info("a change isn't saved: {}", outcome.reason);
    return outcome.result;
  } catch (const Error&) {
    return std::nullopt;
  }
}

archive::ArchiveReader Cluster::reader() {
  return {
      site,
      [this](const site::NodeSpec& store) {
        auto link = std::make_unique<SimulatedStoreLink>(world, store.id);
        // Only readers greet. A store that is out of touch hangs up on those, but not on one who brings a
        // change.
        link->send(encode(archive::ReaderGreeting{}), {});
        return link;
      },
      1,
      {.wall = [this] { return world.now(); }, .steady = [this] { return world.now() - World::beginning; }}};
}

void Cluster::expect_archive_whole(Slot estimates_from, bool may_have_had_a_break) {
  const std::set<Audit::FrameKey> acknowledged = audit.acknowledged;
  const Slot estimates_until = site->settings.rate.nearest(world.now() - 1s);
  std::set<agreement::Key> unread;
  for (const auto& [key, estimate] : audit.estimates) {
    const bool had_time = site->settings.rate.time_of(key.slot) + estimate.age < world.now() - 1s;
    if (key.slot < estimates_until && had_time) unread.insert(key);
  }

  archive::ArchiveReader reader = this->reader();
  const archive::SlotRange range{site->settings.rate.nearest(World::beginning), present() + 1};
  std::map<Audit::FrameKey, int> copies;
  const archive::Completeness frames =
      reader.read_frames(range, {}, [&](std::span<const archive::Block> blocks) {
        for (const archive::Block& block : blocks) {
          for (std::size_t i = 0; i < block.size(); ++i) {
            const wire::FrameRecord record = block.frame(i);
            const auto sent = audit.sent.find({record.station, record.slot});
            if (sent != audit.sent.end() && std::ranges::equal(sent->second, record.frame)) {
              ++copies[sent->first];
            } else if (!station(record.station - 1).forges_first) {
              audit.violation("P2: station {} never sent the archive's {}", record.station,
                              audit.name_of(record.slot));
            }
          }
        }
      });
  for (const Audit::FrameKey& key : acknowledged) {
    if (copies[key] == 1) continue;
    audit.violation("P2: the archive has station {}'s acknowledged frame of {} {} times", key.first,
                    audit.name_of(key.second), copies[key]);
    break;
  }
  for (const std::string& doubt :
       may_have_had_a_break ? testing::but_for_breaks(reader, frames.doubts) : frames.doubts)
    audit.violation("progress: a read is in doubt: {}", doubt);

  std::map<agreement::Key, int> cells_read;
  reader.read_estimates(range, [&](Slot slot, std::uint32_t version, ByteView record) {
    if (layout.cells > 1) {
      if (++cells_read[{slot, version}] == layout.cells) unread.erase({slot, version});
      return audit.on_archived_cell(record);
    }
    unread.erase({slot, version});
    const auto delivered = audit.estimates.find({slot, version});
    if (delivered != audit.estimates.end() && delivered->second.digest != sha256(record)) {
      audit.violation("P1: the archive has another {} v{}", audit.name_of(slot), version);
    }
  });
  std::erase_if(unread, [&](agreement::Key key) {
    return key.slot < estimates_from &&
           !reader.read_estimates({key.slot, key.slot + 1}, [](Slot, std::uint32_t, ByteView) {}).complete();
  });
  if (!unread.empty()) {
    audit.violation("the archive lacks {} estimates, from {} v{}", unread.size(),
                    audit.name_of(unread.begin()->slot), unread.begin()->version);
  }
}

}  // namespace meridian::world
