#include "concentrator/forward/feed.hpp"

#include <gtest/gtest.h>

#include "node/links_only_host.hpp"

namespace meridian::concentrator {
namespace {

bool resends_after(Duration age, const site::Settings& settings) {
  node::LinksOnlyHost host;
  Feed feed(host, settings);
  const Instant time = settings.rate.time_of(6000);
  feed.add(time, {1, 6000}, true);
  feed.on_link_up(1);
  feed.on_wanted(time + age, 1, {.turns = 0x1F});
  return !wire::read_feed_batch(host.sent.back()).records.empty();
}

TEST(Feed, ResendsForAsLongAsTheLastReplicaInLineMayAsk) {
  EXPECT_TRUE(resends_after(400ms, {.wait = 180ms, .hop = 60ms, .deadline = 1s}));
  EXPECT_FALSE(resends_after(400ms, {}));
}

TEST(Feed, SendsALateFrameByTheCutoffOfItsPromptCorrection) {
  node::LinksOnlyHost host;
  Feed feed(host, {});
  const Instant time = SlotRate{}.time_of(6000);
  feed.on_link_up(1);
  feed.on_wanted(time, 1, {.turns = 1});
  feed.send_due(time + 160ms, 6005, Flush::none);
  feed.add(time + 165ms, {1, 6000}, false);
  EXPECT_EQ(host.wake, time + 170ms);
  feed.send_due(time + 170ms, 6005, Flush::none);
  EXPECT_FALSE(wire::read_feed_batch(host.sent.back()).records.empty());
}

}  // namespace
}  // namespace meridian::concentrator
