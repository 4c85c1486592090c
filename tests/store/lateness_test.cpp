// Stores that are late must not be sent more for it: the bytes would make them later still.

#include "archive/messages.hpp"
#include "store/rig.hpp"

namespace meridian::testing {
namespace {

constexpr int wide_channels = 50;

// Of the frames that the concentrators send while they flow, for each copy that is due.
double bytes_for_each_due(Rig& rig, Duration span, const std::function<void()>& every_100_ms) {
  double sent = 0;
  rig.world.on_send = [&](const SimulatedHost&, auto, ByteView message) {
    if (kind_of(message) != archive::Write::kind) return;
    for (const archive::Parcel& parcel : decode<archive::Write>(message).parcels)
      sent += static_cast<double>(parcel.items.size());
  };
  const std::size_t before = rig.offered.size();
  for (; span > 0s; span -= 100ms) {
    every_100_ms();
    rig.flow(100ms);
  }
  rig.world.on_send = nullptr;
  std::set<Rig::Identity> frames;
  for (std::size_t ticket = before; ticket < rig.offered.size(); ++ticket)
    frames.insert(rig.offered[ticket].identity);
  double due = 0;
  for (const auto& [station, slot, frame] : frames) due += 3.0 * static_cast<double>(frame.size());
  return sent / due;
}

using Lateness = std::function<void(world::Random&, SimulatedHost& store)>;  // Drawn anew every 100 ms.

const std::map<std::string, Lateness> latenesses{
    {"slow disks", [](auto& random, auto& store) { store.disk().sync_time = random.between(40ms, 300ms); }},
    {"busy disks", [](auto& random, auto& store) { store.disk().sync_time = random.between(1ms, 120ms); }},
    {"stalls", [](auto& random, auto& store) { random.chance(0.4) ? store.freeze() : store.thaw(); }},
    {"rare stalls", [](auto& random, auto& store) { random.chance(0.1) ? store.freeze() : store.thaw(); }},
    {"queues", [](auto& random, auto& store) { store.lag = random.between(0ms, 100ms); }},
};

TEST(LateStores, AreSentLittleMoreThanPromptOnesAndStillKeepThreeCopies) {
  for (std::uint64_t seed = 1; seed <= seed_count(2); ++seed) {
    for (const auto& [name, lateness] : latenesses) {
      SCOPED_TRACE(fmt::format("{}, seed {}", name, seed));
      Rig rig(seed, sample_site(Rig::station_count, {}, 5, wide_channels));
      rig.concentrators[1]->lag = rig.world.random().between(0ms, 5ms);
      rig.flow(1s);
      const double calm = bytes_for_each_due(rig, 2s, [] {});
      const double late = bytes_for_each_due(rig, 10s, [&, &draw = lateness] {
        for (SimulatedHost* store : rig.stores) draw(rig.world.random(), *store);
      });
      EXPECT_LT(late, 1.2 * calm);
      for (SimulatedHost* store : rig.stores) store->thaw();
      ASSERT_TRUE(rig.wait_all_saved());
      rig.world.run_for(15s);
      rig.expect_exactly_the_saved();
      EXPECT_EQ(rig.count_with_fewer_than_three_copies(), 0U);
    }
  }
}

}  // namespace
}  // namespace meridian::testing
