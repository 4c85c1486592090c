#include "archive/analog_blocks.hpp"
#include "archive/messages.hpp"
#include "store/read/users_reads.hpp"
#include "store/rig.hpp"

namespace meridian::testing {
namespace {

// How many stores acknowledge it.
int offer_analogs(Rig& rig, Slot slot, const Bytes& body) {
  int acknowledged = 0;
  rig.world.on_send = [&](const SimulatedHost&, auto, ByteView message) {
    if (kind_of(message) != archive::Written::kind) return;
    for (const archive::ParcelAnswer& answer : decode<archive::Written>(message).answers)
      acknowledged += answer.answer == archive::Answer::synced && answer.refusals.empty() ? 1 : 0;
  };
  const Bytes item = encode(archive::Item{.slot = slot, .body = body});
  const archive::Write write{{{.id = 1, .content = archive::Content::analogs, .items = item}}};
  std::vector<std::unique_ptr<archive::StoreLink>> links;
  for (const NodeId store : rig.site->shards.front().stores)
    links.emplace_back(rig.dial(Role::operator_)(*rig.site->find_node(store)))->send(encode(write), 1s);
  rig.world.run_for(50ms);
  rig.world.on_send = nullptr;
  return acknowledged;
}

// Nothing if the read is in doubt.
std::optional<std::set<Bytes>> analogs_of(Rig& rig, Slot slot) {
  std::set<Bytes> bodies;
  archive::ArchiveReader reader = rig.reader();
  const archive::Completeness completeness = archive::read_analog_items(
      reader, {&slot, 1},
      [&](const archive::Item& item) { bodies.emplace(item.body.begin(), item.body.end()); });
  return completeness.complete() ? std::optional(bodies) : std::nullopt;
}

TEST(StoredAnalogs, ASecondThatWasReadAsCompleteNeverChanges) {
  for (std::uint64_t seed = 1; seed <= seed_count(8); ++seed) {
    SCOPED_TRACE(seed);
    Rig rig(seed);
    world::Random& random = rig.world.random();
    const Slot slot = archive::analog_slot(rig.site->settings.rate, rig.world.now());
    std::optional<std::set<Bytes>> first;
    std::set<Bytes> acknowledged;
    for (std::uint8_t step = 0; step < 30; ++step) {
      if (offer_analogs(rig, slot, {step}) >= 3) acknowledged.insert({step});
      const auto read = analogs_of(rig, slot);
      ASSERT_TRUE(!read || !first || read == first) << "it has changed";
      if (read && !first) {
        first = read;
        for (SimulatedHost* store : rig.stores) {
          if (seed % 2 == 0) continue;
          store->shut_down();
          store->start();
        }
      }
      rig.world.run_for(random.between(10ms, 300ms));
    }
    EXPECT_FALSE(acknowledged.empty());
    EXPECT_EQ(first, acknowledged);
    ASSERT_TRUE(rig.wait_for("caught_up"));
    EXPECT_EQ(analogs_of(rig, slot), first);
  }
}

TEST(StoredAnalogs, AStoreThatNobodyAskedTakesNoneOnceScansAreDue) {
  Rig rig;
  const Slot slot = archive::analog_slot(rig.site->settings.rate, rig.world.now());
  rig.world.run_for(2s);
  EXPECT_EQ(offer_analogs(rig, slot, {1}), 0);
}

TEST(StoredAnalogs, AReaderCannotCloseASecondThatHasNotEnded) {
  Rig rig;
  const Slot slot = archive::analog_slot(rig.site->settings.rate, rig.world.now() + 2s);
  EXPECT_EQ(analogs_of(rig, slot), std::nullopt);
  rig.world.run_for(rig.site->settings.rate.time_of(slot) - rig.world.now());
  EXPECT_EQ(offer_analogs(rig, slot, {1}), 5);
}

TEST(StoredAnalogs, AreCalledSoInTheRecordOfAccess) {
  const site::Site site = sample_site(Rig::station_count);
  const auto called = [&](archive::Stream stream) {
    return store::read_asked_by(encode(archive::FetchBlocks{.keys = {{1, stream}}}), site)->what;
  };
  EXPECT_EQ(called(archive::analog_stream(512)), "analogs");
  EXPECT_EQ(called(archive::estimate_stream(512)), "estimates");
  EXPECT_EQ(called(1), "frames");
}

}  // namespace
}  // namespace meridian::testing
