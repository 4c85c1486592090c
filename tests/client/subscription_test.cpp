#include "client/subscription.hpp"

#include <gtest/gtest.h>

#include <list>
#include <thread>

#include "client/grace.hpp"
#include "client/patience.hpp"
#include "client/roster.hpp"
#include "client/usual_age.hpp"
#include "net/credentials.hpp"
#include "net/stream.hpp"
#include "wire/compact_feed.hpp"

namespace meridian::client {
namespace {

// After a cut, a gateway sends its backlog while new timestamps are still undecided.
TEST(Subscription, AStreamOfCorrectionsAndOldSkipsDoesNotPutOffItsOwnSkip) {
  const testing::Credentials credentials;
  net::Loop loop;
  std::optional<net::Stream> gateway;
  const net::Listener listener(loop, {"127.0.0.1", 0}, credentials.tls(Role::gateway, "gateway-1"),
                               [&](const net::ConnectionPtr& made) {
                                 gateway.emplace(loop, made,
                                                 net::Stream::Handlers{.on_message = [](ByteView) {}},
                                                 net::Stream::Limits{});
                               });
  const auto site = std::make_shared<const site::Site>(
      site::Site{.nodes = {{1, "gateway-1", Role::gateway, "", "", "127.0.0.1", listener.port()}}});
  std::vector<Skipped> skips;
  int corrections = 0;
  const Subscription subscription(loop, site, credentials.tls(Role::viewer, "viewer"),
                                  {.filter = {.corrections = true}},
                                  {.on_skip = [&](const Skipped& skip) { skips.push_back(skip); },
                                   .on_correction = [&](const Estimate&) { ++corrections; }});
  while (!gateway) loop.run_turn();

  wire::Delivery delivery;
  delivery.slot = site->settings.rate.at_or_before(wall_clock());
  gateway->send(encode(wire::Welcome{.now = wall_clock()}));
  gateway->send(encode(wire::BusList{}));
  gateway->send(encode(delivery));
  for (const Duration end = net::steady_clock() + 5s; skips.empty();) {
    ++delivery.version;
    gateway->send(encode(delivery));
    gateway->send(encode(wire::Skip{delivery.slot - 1, delivery.slot, "gateway-1", "old"}));
    gateway->flush();
    loop.run_turn();
    ASSERT_LT(net::steady_clock(), end);
  }
  EXPECT_GT(corrections, 0);
  EXPECT_EQ(skips.front().slot, delivery.slot + 1);
  EXPECT_EQ(skips.front().by, "client");
}

// Says "skipped" of every timestamp, or gives an estimate for each.
class MockGateway {
 public:
  MockGateway(net::Loop& loop, const testing::Credentials& credentials, const std::string& name, bool working)
      : listener_(loop, {"127.0.0.1", 0}, credentials.tls(Role::gateway, name),
                  [this, &loop](const net::ConnectionPtr& made) {
                    link_.emplace(loop, made, net::Stream::Handlers{.on_message = [](ByteView) {}},
                                  net::Stream::Limits{});
                    serials.push_back(link_->peer().serial);
                    link_->send(encode(wire::Welcome{.now = wall_clock() + ahead}));
                    link_->send(encode(wire::BusList{}));
                    link_->send(encode(wire::Offer{}));
                  }),
        timer_(loop, [this, name, working] {
          timer_.start_in(10ms);
          if (!link_) return;
          link_->send(encode(wire::GatewayTime{wall_clock() + ahead}));
          const Slot slot = SlotRate{}.at_or_before(wall_clock() + ahead);
          link_->send(working ? encode(wire::Delivery{{.slot = slot}})
                              : encode(wire::Skip{slot - 20, slot - 12, name, "no majority"}));
        }) {
    timer_.start_in(0ms);
  }

  [[nodiscard]] std::uint16_t port() const { return listener_.port(); }
  Duration ahead{};
  std::vector<std::string> serials;  // Of the certificate of each link.

 private:
  std::optional<net::Stream> link_;
  net::Listener listener_;
  net::Timer timer_;
};

struct MockSite {
  void add(bool working) {
    const std::string name = fmt::format("gateway-{}", gateways.size() + 1);
    const std::uint16_t port = gateways.emplace_back(loop, credentials, name, working).port();
    site->nodes.push_back({NodeId(gateways.size()), name, Role::gateway, "", "", "127.0.0.1", port});
  }

  bool run_until(const std::function<bool()>& done) {
    for (const Duration end = net::steady_clock() + 20s; !done() && net::steady_clock() < end;)
      loop.run_turn();
    return done();
  }

  testing::Credentials credentials;
  net::Loop loop;
  std::list<MockGateway> gateways;
  std::shared_ptr<site::Site> site = std::make_shared<site::Site>();
};

TEST(Subscription, WithAHandlerARefusalCostsOnlyThatGatewaysLink) {
  MockSite mock;
  std::list<net::Stream> links;
  const net::Listener refusing(mock.loop, {"127.0.0.1", 0}, mock.credentials.tls(Role::gateway, "behind"),
                               [&](const net::ConnectionPtr& made) {
                                 links
                                     .emplace_back(mock.loop, made,
                                                   net::Stream::Handlers{.on_message = [](ByteView) {}},
                                                   net::Stream::Limits{})
                                     .send(encode(wire::Refusal{"the model has no cell 2"}));
                               });
  mock.add(true);
  mock.site->nodes.push_back({2, "behind", Role::gateway, "", "", "127.0.0.1", refusing.port()});
  std::string cause;
  bool served = false;
  const Subscription subscription(mock.loop, mock.site, mock.credentials.tls(Role::viewer, "viewer"),
                                  {.first_gateway = "behind"},
                                  {.on_estimate = [&](const Estimate&) { served = !cause.empty(); },
                                   .on_refusal = [&](const std::string& said) { cause = said; }});
  EXPECT_TRUE(mock.run_until([&] { return served; }));
  EXPECT_EQ(cause, "behind: the model has no cell 2");
}

TEST(Subscription, FindsTheOneGatewayOfSixThatHasEstimates) {
  MockSite mock;
  for (int number = 1; number <= 6; ++number) mock.add(number == 6);
  bool served = false;
  const Subscription subscription(mock.loop, mock.site, mock.credentials.tls(Role::viewer, "viewer"),
                                  {.first_gateway = "gateway-1"},
                                  {.on_estimate = [&](const Estimate&) { served = true; }});
  EXPECT_TRUE(mock.run_until([&] { return served; }));
}

TEST(Subscription, DialsNoMoreGatewaysWhileItsFirstTwoAreSlowToAnswer) {
  MockSite mock;
  std::list<net::Listener> listeners;
  std::vector<net::ConnectionPtr> links;
  for (const NodeId id : {1, 2, 3}) {
    const std::string name = fmt::format("gateway-{}", id);
    listeners.emplace_back(mock.loop, net::Address{"127.0.0.1", 0}, mock.credentials.tls(Role::gateway, name),
                           [&](const net::ConnectionPtr& made) { links.push_back(made); });
    mock.site->nodes.push_back({id, name, Role::gateway, "", "", "127.0.0.1", listeners.back().port()});
  }
  const Duration began = net::steady_clock();
  const Subscription subscription(mock.loop, mock.site, mock.credentials.tls(Role::viewer, "viewer"), {}, {});
  ASSERT_TRUE(mock.run_until([&] { return links.size() >= 3; }));
  EXPECT_GT(net::steady_clock() - began, 1500ms);
}

TEST(Subscription, ComesBackToThePresentWhenAClockThatWasAheadIsPutRight) {
  MockSite mock;
  mock.add(true);
  mock.gateways.front().ahead = 1h;
  std::optional<Instant> last;
  const Subscription subscription(mock.loop, mock.site, mock.credentials.tls(Role::viewer, "viewer"), {},
                                  {.on_estimate = [&](const Estimate& estimate) { last = estimate.time; }});
  ASSERT_TRUE(mock.run_until([&] { return last.has_value(); }));
  mock.gateways.front().ahead = {};
  EXPECT_TRUE(mock.run_until([&] { return last <= wall_clock(); }));
}

TEST(Subscription, OneLinkTakesUpARenewedCertificateBeforeTheOldIsRetired) {
  MockSite mock;
  mock.add(true);
  mock.add(true);
  const Subscription subscription(mock.loop, mock.site, mock.credentials.tls(Role::viewer, "viewer"), {}, {});
  const auto serials = [&] {
    std::set<std::string> all;
    for (const MockGateway& gateway : mock.gateways)
      all.insert(gateway.serials.begin(), gateway.serials.end());
    return all;
  };
  ASSERT_TRUE(mock.run_until([&] {
    return std::ranges::none_of(mock.gateways, [](const MockGateway& one) { return one.serials.empty(); });
  }));
  std::ignore = mock.credentials.issue(Role::viewer, "viewer");
  EXPECT_TRUE(mock.run_until([&] { return serials().size() == 2; }));
}

TEST(Subscription, WaitsOutASmallStepBack) {
  MockSite mock;
  mock.add(true);
  mock.gateways.front().ahead = 8s;
  std::vector<Slot> slots;
  const Subscription subscription(mock.loop, mock.site, mock.credentials.tls(Role::viewer, "viewer"), {},
                                  {.on_estimate = [&](const Estimate& one) { slots.push_back(one.slot); }});
  ASSERT_TRUE(mock.run_until([&] { return !slots.empty(); }));
  mock.gateways.front().ahead = {};
  const Duration end = net::steady_clock() + 3s;  // Longer than it remembers a gateway's clock.
  mock.run_until([&] { return net::steady_clock() > end; });
  EXPECT_EQ(std::ranges::adjacent_find(slots, std::greater_equal{}), slots.end());
}

TEST(Subscription, NeverGoesBackBecauseItsGatewaysMessagesComeLate) {
  MockSite mock;
  mock.add(true);
  mock.add(true);
  std::vector<Slot> slots;
  const Subscription subscription(
      mock.loop, mock.site, mock.credentials.tls(Role::viewer, "viewer"), {},
      {.on_estimate = [&](const Estimate& estimate) { slots.push_back(estimate.slot); },
       .on_skip = [&](const Skipped& skip) { slots.push_back(skip.slot); }});
  ASSERT_TRUE(mock.run_until([&] { return slots.size() > 10; }));
  for (MockGateway& gateway : mock.gateways) gateway.ahead = -30s;
  const Duration end = net::steady_clock() + 3s;  // Longer than it remembers a gateway's clock.
  mock.run_until([&] { return net::steady_clock() > end; });
  EXPECT_EQ(std::ranges::adjacent_find(slots, std::greater_equal{}), slots.end());
}

// The first gateway answers nothing, and no timer would ask a standby of protocol 2.
TEST(Subscription, AsksAStandbyThatHasWhatItsOwnGatewayHasNotSent) {
  MockSite mock;
  const Slot slot = SlotRate{}.at_or_before(wall_clock() + 1s);
  std::map<NodeId, net::Stream> streams;
  std::list<net::Listener> listeners;
  std::vector<std::pair<NodeId, Slot>> starts;
  for (const NodeId id : {1, 2}) {
    const std::string name = fmt::format("gateway-{}", id);
    const auto accept = [&, id](const net::ConnectionPtr& made) {
      const auto answer = [&, id](ByteView message) {
        if (kind_of(message) != wire::Start::kind) return;
        starts.emplace_back(id, decode<wire::Start>(message).from_slot);
        if (id == 2) streams.at(2).send(encode(wire::Delivery{{.slot = starts.back().second}}));
      };
      net::Stream& stream = streams
                                .try_emplace(id, mock.loop, made, net::Stream::Handlers{.on_message = answer},
                                             net::Stream::Limits{})
                                .first->second;
      stream.send(encode(wire::Welcome{.now = wall_clock()}));
      stream.send(encode(wire::BusList{}));
      if (id == 1) stream.send(encode(wire::Offer{}));
    };
    listeners.emplace_back(mock.loop, net::Address{"127.0.0.1", 0}, mock.credentials.tls(Role::gateway, name),
                           accept);
    mock.site->nodes.push_back({id, name, Role::gateway, "", "", "127.0.0.1", listeners.back().port()});
  }
  mock.site->settings.deadline = 10s;
  std::optional<Slot> served;
  const Subscription subscription(
      mock.loop, mock.site, mock.credentials.tls(Role::viewer, "viewer"),
      {.first_gateway = "gateway-1", .from_slot = slot},
      {.on_estimate = [&](const Estimate& estimate) { served = served.value_or(estimate.slot); }});
  ASSERT_TRUE(mock.run_until([&] { return streams.size() == 2 && !starts.empty(); }));
  streams.at(2).send(encode(wire::Offer{}));
  streams.at(2).send(encode(wire::Progress{slot, 1}));
  streams.at(2).flush();
  ASSERT_TRUE(mock.run_until([&] { return served.has_value(); }));
  EXPECT_EQ(served, slot);
}

// The first gateway answers nothing, and the second says nothing unless it is asked.
TEST(Subscription, AlertsAQuietStandbyWhenARecordIsLate) {
  MockSite mock;
  const Slot slot = SlotRate{}.at_or_before(wall_clock() + 1s);
  std::map<NodeId, net::Stream> streams;
  std::list<net::Listener> listeners;
  for (const NodeId id : {1, 2}) {
    const std::string name = fmt::format("gateway-{}", id);
    const auto accept = [&, id](const net::ConnectionPtr& made) {
      const auto answer = [&, id](ByteView message) {
        if (id == 1 && kind_of(message) == wire::Start::kind && streams.contains(2))
          streams.at(2).send(encode(wire::Offer{wire::Offer::with_terms}));
        if (id == 2 && kind_of(message) == wire::Attend::kind)
          streams.at(2).send(encode(wire::Progress{slot, 1}));
        if (id == 2 && kind_of(message) == wire::Start::kind)
          streams.at(2).send(encode(wire::Delivery{{.slot = slot}}));
      };
      net::Stream& stream = streams
                                .try_emplace(id, mock.loop, made, net::Stream::Handlers{.on_message = answer},
                                             net::Stream::Limits{})
                                .first->second;
      stream.send(encode(wire::Welcome{.now = wall_clock()}));
      stream.send(encode(wire::BusList{}));
      if (streams.size() == 2) streams.at(1).send(encode(wire::Offer{}));
    };
    listeners.emplace_back(mock.loop, net::Address{"127.0.0.1", 0}, mock.credentials.tls(Role::gateway, name),
                           accept);
    mock.site->nodes.push_back({id, name, Role::gateway, "", "", "127.0.0.1", listeners.back().port()});
  }
  mock.site->settings.deadline = 10s;
  std::optional<Slot> served;
  const Subscription subscription(
      mock.loop, mock.site, mock.credentials.tls(Role::viewer, "viewer"),
      {.first_gateway = "gateway-1", .from_slot = slot},
      {.on_estimate = [&](const Estimate& estimate) { served = served.value_or(estimate.slot); }});
  ASSERT_TRUE(mock.run_until([&] { return served.has_value(); }));
  EXPECT_EQ(served, slot);
}

TEST(UsualAge, OneRecordInFiftyIsLaterAndASpikeMovesItByOneStep) {
  UsualAge usual(60ms);
  std::minstd_rand random(1);  // NOLINT(*-msc*)
  int later = 0;
  for (int record = 0; record < 6000; ++record) {
    const Duration age = 30ms + Duration(random() % 8000);
    later += record >= 1000 && age > usual.value() ? 1 : 0;
    usual.note(age);
  }
  EXPECT_NEAR(later, 100, 5);
  usual.note(240ms);
  EXPECT_LT(usual.value(), 40ms);
}

// The next estimate comes while a handler is at work, and another correction has been read before it.
TEST(Subscription, ASlowHandlerOfCorrectionsCostsNoEstimate) {
  MockSite mock;
  std::optional<net::Stream> stream;
  const Slot slot = SlotRate{}.at_or_before(wall_clock());
  const net::Listener listener(
      mock.loop, {"127.0.0.1", 0}, mock.credentials.tls(Role::gateway, "gateway-1"),
      [&](const net::ConnectionPtr& made) {
        stream.emplace(mock.loop, made, net::Stream::Handlers{.on_message = [](ByteView) {}},
                       net::Stream::Limits{});
        stream->send(encode(wire::Welcome{.now = wall_clock()}));
        stream->send(encode(wire::BusList{}));
        for (const std::uint32_t version : {1, 2, 3})
          stream->send(encode(wire::Delivery{{.slot = slot + 60, .version = version}}));
      });
  mock.site->nodes.push_back({1, "gateway-1", Role::gateway, "", "", "127.0.0.1", listener.port()});
  std::vector<bool> are_estimates;
  const auto on_correction = [&](const Estimate& correction) {
    if (correction.version != 2) return;
    stream->send(encode(wire::Delivery{{.slot = slot + 61}}));
    stream->flush();
    std::this_thread::sleep_for(1600ms);
  };
  const Subscription subscription(mock.loop, mock.site, mock.credentials.tls(Role::viewer, "viewer"),
                                  {.filter = {.corrections = true}},
                                  {.on_estimate = [&](const Estimate&) { are_estimates.push_back(true); },
                                   .on_skip = [&](const Skipped&) { are_estimates.push_back(false); },
                                   .on_correction = on_correction});
  ASSERT_TRUE(mock.run_until([&] { return are_estimates.size() > 1; }));
  EXPECT_TRUE(are_estimates[1]);
}

// The gateway takes a round trip of 80 ms to answer.
TEST(Subscription, OneThatBeginsASecondBackWaitsForItsBacklog) {
  MockSite mock;
  std::optional<net::Stream> stream;
  Slot asked = 0;
  net::Timer answer(mock.loop, [&] { stream->send(encode(wire::Delivery{{.slot = asked}})); });
  const auto on_message = [&](ByteView message) {
    if (kind_of(message) != wire::Start::kind) return;
    asked = decode<wire::Start>(message).from_slot;
    answer.start_in(80ms);
  };
  const net::Listener listener(mock.loop, {"127.0.0.1", 0}, mock.credentials.tls(Role::gateway, "gateway-1"),
                               [&](const net::ConnectionPtr& made) {
                                 stream.emplace(mock.loop, made,
                                                net::Stream::Handlers{.on_message = on_message},
                                                net::Stream::Limits{});
                                 stream->send(encode(wire::Welcome{.now = wall_clock()}));
                                 stream->send(encode(wire::BusList{}));
                                 stream->send(encode(wire::Offer{}));
                               });
  mock.site->nodes.push_back({1, "gateway-1", Role::gateway, "", "", "127.0.0.1", listener.port()});
  std::optional<bool> is_estimate;
  const Subscription subscription(
      mock.loop, mock.site, mock.credentials.tls(Role::viewer, "viewer"),
      {.from_slot = SlotRate{}.at_or_before(wall_clock() - 1s)},
      {.on_estimate = [&](const Estimate&) { is_estimate = is_estimate.value_or(true); },
       .on_skip = [&](const Skipped&) { is_estimate = is_estimate.value_or(false); }});
  ASSERT_TRUE(mock.run_until([&] { return is_estimate.has_value(); }));
  EXPECT_TRUE(*is_estimate);
}

TEST(Subscription, ALateRecordThatNeverComesIsSkippedThoughLaterOnesDo) {
  MockSite mock;
  mock.add(true);
  const Slot from = SlotRate{}.at_or_before(wall_clock() - 1s);
  bool served = false;
  const Subscription subscription(mock.loop, mock.site, mock.credentials.tls(Role::viewer, "viewer"),
                                  {.from_slot = from},
                                  {.on_estimate = [&](const Estimate&) { served = true; }});
  EXPECT_TRUE(mock.run_until([&] { return served; }));
}

// The program has other work on the subscription's loop, which takes 30 ms of every turn.
struct OnABusyLoop : ::testing::Test {
  OnABusyLoop() { work.start_in(0ms); }

  MockSite mock;
  net::Timer work{mock.loop, [this] {
                    work.start_in(0ms);
                    std::this_thread::sleep_for(30ms);
                  }};
};

TEST_F(OnABusyLoop, ALateRecordThatNeverComesIsSkipped) {
  mock.add(true);
  bool served = false;
  const Subscription subscription(mock.loop, mock.site, mock.credentials.tls(Role::viewer, "viewer"),
                                  {.from_slot = SlotRate{}.at_or_before(wall_clock() - 1s)},
                                  {.on_estimate = [&](const Estimate&) { served = true; }});
  EXPECT_TRUE(mock.run_until([&] { return served; }));
}

TEST_F(OnABusyLoop, ASilentGatewayIsDialledAgainAndItsTimestampsAreSkipped) {
  std::list<net::Stream> links;
  const net::Listener silent(mock.loop, {"127.0.0.1", 0}, mock.credentials.tls(Role::gateway, "gateway-1"),
                             [&](const net::ConnectionPtr& made) {
                               links
                                   .emplace_back(mock.loop, made,
                                                 net::Stream::Handlers{.on_message = [](ByteView) {}},
                                                 net::Stream::Limits{})
                                   .send(encode(wire::Welcome{.now = wall_clock()}));
                             });
  mock.site->nodes.push_back({1, "gateway-1", Role::gateway, "", "", "127.0.0.1", silent.port()});
  bool skipped = false;
  const Subscription subscription(mock.loop, mock.site, mock.credentials.tls(Role::viewer, "viewer"), {},
                                  {.on_skip = [&](const Skipped&) { skipped = true; }});
  EXPECT_TRUE(mock.run_until([&] { return skipped; }));
  EXPECT_TRUE(mock.run_until([&] { return links.size() > 1; }));
}

// Its word of each timestamp comes at once, and its estimates some timestamps after they were sent.
class QueueingGateway {
 public:
  QueueingGateway(MockSite& mock, NodeId id)
      : name_(fmt::format("gateway-{}", id)),
        listener_(mock.loop, {"127.0.0.1", 0}, mock.credentials.tls(Role::gateway, name_),
                  [this, &mock](const net::ConnectionPtr& made) {
                    const auto on_message = [this](ByteView message) {
                      next_ =
                          kind_of(message) == wire::Start::kind ? decode<wire::Start>(message).from_slot : 0;
                    };
                    link_.emplace(mock.loop, made, net::Stream::Handlers{.on_message = on_message},
                                  net::Stream::Limits{});
                    link_->send(encode(wire::Welcome{.now = wall_clock()}));
                    link_->send(encode(wire::BusList{}));
                    link_->send(encode(wire::Offer{}));
                  }) {
    mock.site->nodes.push_back({id, name_, Role::gateway, "", "", "127.0.0.1", listener_.port()});
  }

  void publish(Slot slot) {
    if (!link_ || is_frozen) return;
    if (next_ == 0) link_->send(encode(wire::Progress{slot, 1}));
    for (; next_ > 0 && next_ <= slot; ++next_, ++sent) queue_.emplace(slot + lag, next_);
    for (; !queue_.empty() && queue_.begin()->first <= slot; queue_.erase(queue_.begin()))
      link_->send(encode(wire::Delivery{{.slot = queue_.begin()->second}}));
  }
  [[nodiscard]] bool is_serving() const { return next_ > 0; }

  Slot lag = 8;
  int sent = 0;
  bool is_frozen = false;

 private:
  std::string name_;
  Slot next_ = 0;
  std::multimap<Slot, Slot> queue_;
  std::optional<net::Stream> link_;
  net::Listener listener_;
};

struct BehindAQueue : ::testing::Test {
  BehindAQueue() {
    mock.site->settings.deadline = 10s;
    subscription.emplace(mock.loop, mock.site, mock.credentials.tls(Role::viewer, "viewer"),
                         Options{.first_gateway = "gateway-1", .from_slot = next},
                         Handlers{.on_estimate = [this](const Estimate&) { ++estimates; },
                                  .on_skip = [](const Skipped& skip) { ADD_FAILURE() << skip.reason; }});
    timer.start_in(0ms);
  }
  bool take(int count) {
    return mock.run_until([this, until = estimates + count] { return estimates >= until; });
  }

  MockSite mock;
  QueueingGateway first{mock, 1}, second{mock, 2};
  Slot next = SlotRate{}.at_or_after(wall_clock() + 200ms);
  int estimates = 0;
  net::Timer timer{mock.loop, [this] {
                     timer.start_in(5ms);
                     for (; SlotRate{}.time_of(next) < wall_clock(); ++next) {
                       first.publish(next);
                       second.publish(next);
                     }
                   }};
  std::optional<Subscription> subscription;
};

TEST_F(BehindAQueue, ASubscriberStopsAskingForSecondCopiesAndStillLeavesAFrozenGateway) {
  ASSERT_TRUE(take(30));
  first.sent = second.sent = estimates = 0;
  ASSERT_TRUE(take(60));
  EXPECT_LT(first.sent + second.sent, 1.5 * estimates);
  (first.is_serving() ? first : second).is_frozen = true;
  EXPECT_TRUE(take(20));
  EXPECT_GE(subscription->take_traffic().races, 2);
}

TEST_F(BehindAQueue, ASubscriberReturnsToTheGatewayThatItChose) {
  first.lag = second.lag = 0;
  first.is_frozen = true;
  ASSERT_TRUE(mock.run_until([&] { return estimates > 0 && !first.is_serving(); }));
  first.is_frozen = false;
  EXPECT_TRUE(mock.run_until([&] { return first.is_serving() && !second.is_serving(); }));
}

TEST(Grace, SecondCopiesSettleAtASmallShareHoweverLongTheQueue) {
  constexpr Duration interval = 16ms;
  for (const Duration lag : {30ms, 60ms, 200ms, 2000ms}) {
    Grace grace(interval);
    Duration copies{};
    for (Duration steady = 100s; steady < 700s; steady += interval) {
      grace.note_lag(lag);
      if (grace.at(steady) >= lag) continue;
      grace.note_copies(lag, steady);
      copies += lag;
    }
    EXPECT_NEAR(to_seconds(copies) / 600, lag < Grace::usual_most ? 0 : Grace::copies_share, 0.005);
  }
}

TEST(Grace, AllowsForTheUsualLagAndIsNoLongerAfterOneFailure) {
  Grace grace(16ms);
  grace.note_copies(20ms, 100s);
  EXPECT_EQ(grace.at(100s), Grace::least);
  for (int record = 0; record < 30; ++record) grace.note_lag(5ms);
  EXPECT_NEAR(to_seconds(grace.at(100s)), 0.010, 0.0005);  // It nears twice the lag from below.
}

TEST(Patience, SearchesLaterAfterEachNeedlessSearchUntilItHasBeenCalm) {
  Patience patience;
  EXPECT_EQ(patience.search_delay(100s), Patience::search_delay_least);
  for (const Duration steady : {100s, 101s, 102s}) patience.note_needless_search(steady);
  EXPECT_EQ(patience.search_delay(103s), Patience::search_delay_most);
  EXPECT_EQ(patience.search_delay(103s + Patience::calm_span), Patience::search_delay_least);
}

TEST(Patience, TriesEachGatewayQuicklyAndThenBacksOffUntilItHasBeenCalm) {
  Patience patience;
  const auto hang_ups_between = [&](Duration from, Duration until) {
    int count = 0;
    for (Duration steady = from; steady < until; steady += 10ms) {
      if (!patience.allows_hanging_up(steady)) continue;
      patience.note_hanging_up(steady, 8);
      ++count;
    }
    return count;
  };
  EXPECT_EQ(hang_ups_between(100s, 104s), 8);
  EXPECT_LE(hang_ups_between(104s, 120s), 7);
  const int in_a_minute = hang_ups_between(120s, 180s);
  EXPECT_TRUE(in_a_minute >= 7 && in_a_minute <= 15) << in_a_minute;
  EXPECT_EQ(hang_ups_between(210s, 214s), 8);
}

TEST(Roster, SpreadsLinksOverDataCentresAndRestsAGatewayThatFailed) {
  const auto site = std::make_shared<site::Site>();
  for (const char* name : {"a1", "a2", "a3", "b1"})
    site->nodes.push_back({1, name, Role::gateway, "", {name[0]}});
  Roster roster(site, "a2");
  EXPECT_EQ(roster.take_next({}, 1s)->name, "a2");
  const std::vector<std::string> linked{"a2"};
  EXPECT_EQ(roster.take_next(linked, 1s)->name, "b1");
  roster.note_failure("b1", 1s);
  EXPECT_NE(roster.take_next(linked, 1s)->name, "b1");
  EXPECT_EQ(roster.take_next(linked, 1s + Roster::rest_least)->name, "b1");
}

TEST(Roster, OnlyBesideGroupsDoesARelaysSubscriberTakeOtherRelays) {
  const auto site = std::make_shared<site::Site>();
  for (const std::string name : {"direct", "relay-1", "relay-2"})
    site->nodes.emplace_back(site::NodeSpec{1, name, Role::gateway}).relay = name != "direct";
  for (const auto& [first, alone, beside_groups] : {std::tuple("direct", 1, 1), {"relay-1", 2, 3}}) {
    Roster roster(site, first);
    roster.need({0});
    EXPECT_EQ(roster.size(), alone);
    roster.learn(site::list_gateways(*site), {.gateways = {{{"of a group", "", 0, {1}}}}});
    EXPECT_EQ(roster.size(), beside_groups);
  }
}

TEST(Roster, WithNoLinkLeftAGatewayThatWasServingGetsOneTryAtOnce) {
  const auto site = std::make_shared<site::Site>();
  site->nodes.push_back({1, "a", Role::gateway});
  Roster roster(site, "");
  roster.note_service("a");
  roster.note_failure("a", 1s);
  EXPECT_TRUE(roster.take_next({}, 1s));
  roster.note_failure("a", 1s);
  EXPECT_FALSE(roster.take_next({}, 1s));
}

}  // namespace
}  // namespace meridian::client
