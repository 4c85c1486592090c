// A query of deleted time waits once for stores that can't vouch for its summaries, however many steps it
// has.

#include <gtest/gtest.h>

#include <thread>

#include "archive/reader/trend.hpp"
#include "archive/sample_frames.hpp"
#include "archive/summaries/messages.hpp"

namespace meridian::testing {
namespace {

// It has deleted everything, and has yet to fetch the others' summaries. `on_wait` is told the reader's
// patience.
class StartingStore final : public archive::StoreLink {
 public:
  explicit StartingStore(std::function<void(Duration)> on_wait) : on_wait_(std::move(on_wait)) {}

  void send(ByteView message, Duration /*patience*/) override {
    if (kind_of(message) != archive::AskSummaryStates::kind) throw Error("it is starting");
    states_.expired = decode<archive::AskSummaryStates>(message).spans;
  }
  Bytes receive(Duration patience) override {
    if (on_wait_) on_wait_(patience);
    return encode(states_);
  }

 private:
  std::function<void(Duration)> on_wait_;
  archive::SummaryStates states_;
};

// Two long waits of 6 s use up the query's 10 s. A slow machine can only make them fewer.
TEST(VouchingWait, ATrendOfStationsAndBusesWaitsLongForAHungStoreAtMostTwice) {
  const auto site = std::make_shared<const site::Site>(sample_site(4));
  int long_waits = 0;
  const std::function<void(Duration)> hang = [&](Duration patience) {
    if (patience > 2s && ++long_waits <= 2) std::this_thread::sleep_for(patience);
    throw Error("it is silent");
  };
  archive::ArchiveReader reader(site, [&](const site::NodeSpec& store) {
    return std::make_unique<StartingStore>(store.id == site->shards[0].stores[0] ? hang : nullptr);
  });
  const archive::SlotRange range{archive::first_slot_of(1'000'000) + 1,
                                 archive::first_slot_of(1'000'010) + 1};
  EXPECT_FALSE(archive::read_trend(reader, {{range, {3}, {"V2"}}, {1}}, 3).completeness.complete());
  EXPECT_GE(long_waits, 1);
  EXPECT_LE(long_waits, 2);
}

}  // namespace
}  // namespace meridian::testing
