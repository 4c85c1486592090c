#include "changes/keeper.hpp"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <random>

#include "base/log.hpp"
#include "changes/messages.hpp"
#include "site/history/rivals.hpp"
#include "site/small_site.hpp"
#include "world/machines/world.hpp"

namespace meridian::changes {
namespace {

using namespace meridian::testing;
using node::Peer;

// Stands in for a role or a user, and notes what it is told.
struct Witness {
  site::SitePtr site;
  site::SitePtr site_at_start;
  std::map<Digest, Outcome> outcomes;
  std::set<Peer> links;
  std::vector<Bytes> messages;
  int leaves = 0;
};

class Recorder final : public node::Node {
 public:
  Recorder(Witness& witness, site::SitePtr site) : witness_(witness) {
    witness_.site = witness_.site_at_start = std::move(site);
  }
  void on_start(Instant /*now*/) override {}
  void on_link_up(Instant /*now*/, Peer peer) override { EXPECT_TRUE(witness_.links.insert(peer).second); }
  void on_link_down(Instant /*now*/, Peer peer) override { witness_.links.erase(peer); }
  void on_message(Instant /*now*/, Peer from, ByteView message) override {
    EXPECT_TRUE(witness_.links.contains(from));
    if (kind_of(message) != Outcome::kind)
      return witness_.messages.push_back({message.begin(), message.end()});
    const auto outcome = decode<Outcome>(message);
    witness_.outcomes[outcome.id] = outcome;
  }
  void on_wake(Instant /*now*/) override {}
  void on_site(Instant /*now*/, site::SitePtr site) override { witness_.site = std::move(site); }
  void on_leave_to_delete(Duration /*until*/) override { ++witness_.leaves; }
  [[nodiscard]] nlohmann::json status(Instant /*now*/) const override { return {{"ready", true}}; }

 private:
  Witness& witness_;
};

class Cluster {
 public:
  explicit Cluster(std::uint64_t seed = 1, site::Site layout = small_site())
      : site(std::make_shared<site::Site>(std::move(layout))), world(seed) {
    log::configure("test", log::Level::silent);
    for (const site::NodeSpec& node : site->nodes) {
      hosts_[node.name] = &world.add({node.role, node.id}, [this, &node](world::SimulatedHost& host) {
        seen[node.name] = {};
        return make_node(host, site, [this, &node](node::Host&, site::SitePtr current) {
          return std::make_unique<Recorder>(seen[node.name], std::move(current));
        });
      });
    }
    hosts_["user"] = &world.add({Role::administrator, 1},
                                [this](auto&) { return std::make_unique<Recorder>(seen["user"], site); });
    for (world::SimulatedHost& host : world.hosts()) host.start();
    world.run_for(1s);
  }

  world::SimulatedHost& operator[](const std::string& name) { return *hosts_.at(name); }

  void send(const std::string& from, const std::string& to, const Bytes& message) {
    world::SimulatedHost& sender = (*this)[from];
    sender.post(
        [&sender, peer = (*this)[to].peer(), message](Instant) { sender.send(peer, ByteView(message)); });
  }

  // Returns as soon as the answer comes, so that a test can strike at the worst moment.
  std::optional<Result> submit(const std::string& node, const site::ChangePtr& change) {
    return submit(node, change, encode(Submit{change->record}));
  }
  std::optional<Result> submit(const std::string& node, const site::ChangePtr& change, const Bytes& message) {
    if (!seen["user"].links.contains((*this)[node].peer())) (*this)["user"].dial((*this)[node].peer());
    world.run_for(20ms);
    send("user", node, message);
    auto& outcomes = seen["user"].outcomes;
    outcomes.erase(change->id);
    for (int waited = 0; waited < 7'000 && !outcomes.contains(change->id); ++waited) world.run_for(1ms);
    return outcomes.contains(change->id) ? std::optional(outcomes[change->id].result) : std::nullopt;
  }

  site::ChangePtr next_change(Role role, const site::Action& action) {
    return change_by(role, ++sequence_, {action}, world.now());
  }
  site::ChangePtr next_switching() {
    return next_change(Role::operator_,
                       site::SetSwitch{site::default_effective_slot(*site, world.now() + 3s),
                                       name_of_branch(*site, static_cast<int>(sequence_)), false});
  }

  void isolate(const std::string& name) {
    for (const site::NodeSpec& node : site->nodes) {
      world.cut((*this)[name], (*this)[node.name]);
      world.cut((*this)[node.name], (*this)[name]);
    }
  }

  const site::SitePtr site;
  std::map<std::string, Witness> seen;
  world::World world;

 private:
  std::map<std::string, world::SimulatedHost*> hosts_;
  std::uint64_t sequence_ = 0;
};

bool has(const site::SitePtr& site, const site::ChangePtr& change) {
  return site && std::ranges::count(site->history->changes, change->id, &site::Change::id) == 1;
}

TEST(Keeper, SpreadsALargeChangeToEveryNode) {
  Cluster cluster;
  std::vector<site::Action> actions;
  actions.reserve(2'000);
  for (int i = 0; i < 2'000; ++i) actions.emplace_back(site::AcknowledgeIncident{fmt::format("{:200}", i)});
  const site::ChangePtr change = change_by(Role::operator_, 1, actions);
  ASSERT_GT(change->record.size(), 5 * piece_bytes_max);
  EXPECT_EQ(cluster.submit("gateway-1", change), Result::saved);
  EXPECT_EQ(cluster.submit("store-2", change), Result::saved);
  cluster.world.run_for(100ms);
  for (const site::NodeSpec& node : cluster.site->nodes)
    EXPECT_TRUE(has(cluster.seen[node.name].site, change)) << node.name;
}

TEST(Keeper, ANodeThatStartedWithItsClockAheadGetsTodaysModelBack) {
  Cluster cluster;
  const Slot later = cluster.site->slot_at(cluster.world.now() + 30min);
  const auto change =
      cluster.next_change(Role::operator_, site::SetSwitch{later, name_of_branch(*cluster.site, 0), false});
  ASSERT_EQ(cluster.submit("store-1", change), Result::saved);
  cluster.world.run_for(1s);
  world::SimulatedHost& host = cluster["estimator-1"];
  host.cut_power();
  host.step_clock(1h);
  host.start();
  cluster.world.run_for(3s);
  host.step_clock(-1h);
  cluster.world.run_for(3s);
  EXPECT_EQ(cluster.seen["estimator-1"].site->ready_model_at(cluster.world.now())->hash,
            cluster.site->models.front().model->hash);
}

TEST(Keeper, SaysSavedOnlyWithThreeStoresAndThreeEstimators) {
  for (const std::string role : {"store-", "estimator-"}) {
    Cluster cluster;
    for (const char* number : {"3", "4", "5"}) cluster[role + number].disk().full = true;
    const site::ChangePtr change = cluster.next_switching();
    EXPECT_EQ(cluster.submit("store-1", change), Result::unconfirmed);
    EXPECT_TRUE(has(cluster.seen[role + "5"].site, change)) << "a full disk doesn't keep a change from force";
    cluster[role + "3"].disk().full = false;
    EXPECT_EQ(cluster.submit("store-1", change), Result::saved);
  }
}

TEST(Keeper, CountsHoldersThatGotTheChangeWhileTheirLinkWasDown) {
  Cluster cluster;
  for (const char* name : {"store-3", "store-4", "store-5"}) {
    cluster.world.cut(cluster["store-1"], cluster[name]);
    cluster.world.cut(cluster[name], cluster["store-1"]);
  }
  cluster.world.run_for(2s);
  const site::ChangePtr change = cluster.next_switching();
  cluster["user"].dial(cluster["store-1"].peer());
  cluster.world.run_for(20ms);
  cluster.send("user", "store-1", encode(Submit{change->record}));
  cluster.world.run_for(1s);
  EXPECT_TRUE(cluster.seen["user"].outcomes.empty());
  cluster.world.mend_all();
  cluster.world.run_for(5s);
  EXPECT_EQ(cluster.seen["user"].outcomes.at(change->id).result, Result::saved);
}

TEST(Keeper, AnEstimatorNeverStartsWithoutASavedChange) {
  for (std::uint64_t seed = 1; seed <= 25; ++seed) {
    Cluster cluster(seed);
    world::Random& random = cluster.world.random();
    std::vector<site::ChangePtr> saved;
    for (int round = 0; round < 3; ++round) {
      const std::string victim = fmt::format("estimator-{}", (seed + round) % 5 + 1);
      const auto old_disk = round == 1 ? world::SimulatedDisk::Image{} : cluster[victim].disk().image();
      for (world::SimulatedHost& host : cluster.world.hosts())
        host.disk().sync_time = random.between(1ms, 300ms);
      saved.push_back(cluster.next_switching());
      ASSERT_EQ(cluster.submit(fmt::format("store-{}", seed % 5 + 1), saved.back()), Result::saved) << seed;

      for (const site::NodeSpec& node : cluster.site->nodes) cluster[node.name].cut_power();
      cluster[victim].disk().restore(old_disk);
      for (const site::NodeSpec& node : cluster.site->nodes) {
        cluster.world.run_for(random.between(0ms, 700ms));
        cluster[node.name].start();
      }
      cluster.world.run_for(4s);
      for (const NodeId id : cluster.site->nodes_with(Role::estimator)) {
        for (const site::ChangePtr& change : saved) {
          ASSERT_TRUE(has(cluster.seen[cluster.site->find_node(id)->name].site_at_start, change)) << seed;
        }
      }
    }
  }
}

TEST(Keeper, AWaitingEstimatorGetsItsMessagesOnceItStarts) {
  Cluster cluster;
  for (const char* name : {"estimator-1", "estimator-2", "estimator-3", "store-1", "store-2", "store-3"})
    cluster[name].kill();
  cluster["estimator-1"].start();
  cluster.world.run_for(3s);
  const Bytes message{0x33, 1, 2};
  cluster.send("concentrator-1", "estimator-1", message);
  cluster.world.run_for(1s);
  EXPECT_FALSE(cluster["estimator-1"].node().status(cluster.world.now())["ready"]);
  cluster["estimator-2"].start();
  cluster.world.run_for(2s);
  EXPECT_EQ(cluster.seen["estimator-1"].messages, std::vector<Bytes>{message});
}

TEST(Keeper, ANodeThatMissedARevocationTakesNothingFromTheRevoked) {
  Cluster cluster;
  cluster.isolate("store-5");
  cluster.world.run_for(2s);
  const site::RevokeCertificate revocation{{Role::operator_, "operator", "SERIAL-operator"}};
  ASSERT_EQ(cluster.submit("store-1", cluster.next_change(Role::administrator, revocation)), Result::saved);
  const site::ChangePtr ban = cluster.next_change(Role::operator_, site::SetBanned{"concentrator-1"});
  EXPECT_EQ(cluster.submit("store-5", ban), Result::unavailable);
  cluster.world.mend_all();
  EXPECT_EQ(cluster.submit("store-5", ban), Result::refused);
  for (const site::NodeSpec& node : cluster.site->nodes) EXPECT_FALSE(has(cluster.seen[node.name].site, ban));
}

TEST(Keeper, ANodeThatHasJustBeenCutOffTakesNothingFromTheRevoked) {
  Cluster cluster;
  cluster["user"].dial(cluster["store-5"].peer());
  cluster.world.run_for(20ms);
  cluster.isolate("store-5");
  const site::RevokeCertificate revocation{{Role::operator_, "operator", "SERIAL-operator"}};
  ASSERT_EQ(cluster.submit("store-1", cluster.next_change(Role::administrator, revocation)), Result::saved);
  const site::ChangePtr ban = cluster.next_change(Role::operator_, site::SetBanned{"concentrator-1"});
  EXPECT_EQ(cluster.submit("store-5", ban), Result::unavailable);
  cluster.world.mend_all();
  cluster.world.run_for(3s);
  for (const site::NodeSpec& node : cluster.site->nodes) EXPECT_FALSE(has(cluster.seen[node.name].site, ban));
}

TEST(Keeper, TwoNodesThatAreCutOffTogetherServeOnlyAdministratorsAndOnlyIfTheirMachinesSaySo) {
  Cluster cluster;
  world::SimulatedHost& viewer = cluster.world.add({Role::viewer, 2}, [&](auto&) {
    return std::make_unique<Recorder>(cluster.seen["viewer"], cluster.site);
  });
  viewer.start();
  const auto is_served = [&](world::SimulatedHost& user, const std::string& node) {
    user.dial(cluster[node].peer());
    cluster.world.run_for(50ms);
    cluster.seen[node].messages.clear();
    user.post([&](Instant) { user.send(cluster[node].peer(), ByteView(Bytes{0x60})); });
    cluster.world.run_for(50ms);
    return !cluster.seen[node].messages.empty();
  };
  for (const site::NodeSpec& node : cluster.site->nodes) {
    if (node.name == "store-4" || node.name == "store-5") continue;
    for (const char* inside : {"store-4", "store-5"}) {
      cluster.world.cut(cluster[inside], cluster[node.name]);
      cluster.world.cut(cluster[node.name], cluster[inside]);
    }
  }
  cluster.world.run_for(5s);
  EXPECT_TRUE(is_served(viewer, "store-5"));
  cluster.world.run_for(10s);
  EXPECT_TRUE(cluster.seen["viewer"].links.empty());
  EXPECT_FALSE(is_served(viewer, "store-4"));
  EXPECT_FALSE(is_served(cluster["user"], "store-4"));
  cluster["store-4"].disk().create("serve-alone");
  EXPECT_FALSE(is_served(viewer, "store-4"));
  EXPECT_TRUE(is_served(cluster["user"], "store-4"));
  for (const char* outside : {"store-1", "concentrator-1"})
    EXPECT_TRUE(is_served(viewer, outside)) << outside;
}

TEST(Keeper, JudgesTheUserForWhomAGatewaySigns) {
  Cluster cluster;
  const auto administer = [&](const site::Action& action) {
    ASSERT_EQ(cluster.submit("store-1", cluster.next_change(Role::administrator, action)), Result::saved);
  };
  const auto result_for = [&](const Identity& user) {
    const site::ChangePtr change = site::make_change(
        {100, cluster.world.now(), {Role::gateway, "gateway-1", "SERIAL-gateway"}, user.name, user.role},
        {site::AcknowledgeIncident{"incident"}}, nullptr);
    cluster.send("user", "store-1", encode(SubmitInFull{change->record, user.serial}));
    cluster.world.run_for(1s);
    return cluster.seen["user"].outcomes.at(change->id).result;
  };
  administer(site::GrantToken{"wall", Role::operator_, sha256(as_bytes("first"))});
  const Identity by_token =
      site::authenticate_token(*cluster.seen["store-1"].site, "first").value_or(Identity{});
  const Identity by_certificate{Role::operator_, "operator", "SERIAL-operator"};
  EXPECT_EQ(result_for(by_token), Result::saved);
  EXPECT_EQ(result_for(by_certificate), Result::saved);
  administer(site::GrantToken{"wall", Role::operator_, sha256(as_bytes("second"))});
  administer(site::RevokeCertificate{by_certificate});
  EXPECT_EQ(result_for(by_token), Result::refused);
  EXPECT_EQ(result_for(by_certificate), Result::refused);
}

TEST(Keeper, OfTwoRivalsAtDifferentNodesOneIsSavedAndTheOtherIsNowhere) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Cluster cluster(seed);
    if (seed % 2 == 0) cluster["store-5"].kill();
    const std::array<std::string, 2> judges{"store-1", seed % 4 < 2 ? "store-2" : "estimator-3"};
    for (const std::string& judge : judges) cluster["user"].dial(cluster[judge].peer());
    cluster.world.run_for(2s);
    const site::ActivateModel activation{cluster.site->slot_at(cluster.world.now() + 1min),
                                         cluster.site->models.front().model->hash};
    // The second is numbered higher, as when its author has seen some switching that the first one's hasn't.
    const std::array rivals{cluster.next_change(Role::operator_, activation),
                            cluster.next_change(Role::operator_, activation)};
    for (const int i : {0, 1}) cluster.send("user", judges.at(i), encode(SubmitInFull{rivals.at(i)->record}));
    const site::ChangePtr switching = cluster.next_switching();
    EXPECT_EQ(cluster.submit("store-3", switching), Result::saved);
    cluster.world.run_for(6s);
    std::multiset<Result> results;
    for (const site::ChangePtr& rival : rivals) {
      const Result result = cluster.seen["user"].outcomes.at(rival->id).result;
      results.insert(result);
      EXPECT_EQ(has(cluster.seen["gateway-1"].site, rival), result == Result::saved) << seed;
    }
    EXPECT_EQ(results, (std::multiset{Result::saved, Result::overtaken})) << seed;
  }
}

class StrandedChanges : public ::testing::Test {
 protected:
  site::ChangePtr add_gateway(const std::string& name) {
    const site::NodeSpec node{100, name, Role::gateway, name, "main", "127.0.0.1", 3000, 4000};
    return change_by(Role::administrator, 1, {site::PutNode{node}}, cluster.world.now());
  }
  site::ChangePtr overruling_of(const site::ChangePtr& change) {
    return change_by(Role::operator_, 1, {site::overruling(to_hex(change->id))}, cluster.world.now());
  }
  void strand(const std::string& judge, const site::ChangePtr& change) {
    cluster["user"].dial(cluster[judge].peer());
    cluster.world.run_for(1s);
    cluster.send("user", judge, encode(SubmitInFull{change->record}));
    for (int step = 0; step < 300'000 && !has(cluster.seen[judge].site, change); ++step)
      cluster.world.run_for(10us);
    ASSERT_TRUE(has(cluster.seen[judge].site, change));
    cluster.isolate(judge);
    cluster.world.run_for(7s);
    ASSERT_FALSE(has(cluster.seen["gateway-1"].site, change));
  }
  std::optional<Result> offer(const site::ChangePtr& change, const std::vector<Digest>& basis = {}) {
    return cluster.submit("store-3", change, encode(SubmitInFull{change->record, "", basis}));
  }
  void expect_everywhere(const std::string& gateway) {
    cluster.world.mend_all();
    cluster.world.run_for(5s);
    for (const site::NodeSpec& node : cluster.site->nodes)
      EXPECT_EQ(site::name_of_node(*cluster.seen[node.name].site, 100), gateway) << node.name;
  }

  Cluster cluster;
  const site::ChangePtr stranded = add_gateway("one");
};

TEST_F(StrandedChanges, OneUndoesNoSavedOneEvenAfterAPowerCut) {
  strand("store-1", stranded);
  for (const site::NodeSpec& node : cluster.site->nodes) cluster[node.name].cut_power();
  for (const site::NodeSpec& node : cluster.site->nodes) cluster[node.name].start();
  cluster.world.run_for(3s);
  const site::ChangePtr other = add_gateway("other");
  EXPECT_EQ(cluster.submit("store-3", other), Result::refused) << "an older program can't overrule it";
  EXPECT_EQ(cluster.submit("store-3", cluster.next_switching()), Result::saved);
  ASSERT_EQ(offer(other), Result::in_doubt);
  EXPECT_EQ(cluster.seen["user"].outcomes.at(other->id).reason, to_hex(stranded->id));
  ASSERT_EQ(offer(overruling_of(stranded)), Result::saved);
  EXPECT_EQ(offer(other, {stranded->id}), Result::overtaken);
  ASSERT_EQ(offer(other), Result::saved);
  expect_everywhere("other");
  EXPECT_EQ(offer(stranded), Result::refused);
}

TEST_F(StrandedChanges, AnOverrulingThatIsStrandedUndoesNoSavedOneEither) {
  strand("store-1", stranded);
  const site::ChangePtr overruling = overruling_of(stranded);
  strand("store-2", overruling);
  cluster.world.mend_all();
  cluster.isolate("store-2");
  cluster.world.run_for(3s);
  ASSERT_EQ(offer(stranded), Result::in_doubt);
  ASSERT_EQ(offer(overruling_of(overruling)), Result::saved);
  ASSERT_EQ(offer(stranded), Result::saved);
  expect_everywhere("one");
}

TEST_F(StrandedChanges, NoOtherCanBeOverruled) {
  ASSERT_EQ(offer(stranded), Result::saved);
  EXPECT_EQ(offer(overruling_of(stranded)), Result::refused);
  const site::ChangePtr disguised = change_by(
      Role::operator_, 2, {site::overruling(to_hex(stranded->id)), site::AcknowledgeIncident{"incident"}});
  EXPECT_EQ(offer(disguised), Result::saved);
  expect_everywhere("one");
}

TEST(Keeper, ANewSiteStartsWithOneMachineDown) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Cluster cluster(seed);
    for (const site::NodeSpec& node : cluster.site->nodes) {
      cluster[node.name].kill();
      cluster[node.name].disk().restore({});
    }
    std::vector<site::NodeSpec> nodes = cluster.site->nodes;
    std::erase_if(nodes, [](const site::NodeSpec& node) { return node.name.ends_with("-5"); });
    std::ranges::shuffle(nodes, std::mt19937(seed));
    for (const site::NodeSpec& node : nodes) {
      cluster[node.name].start();
      cluster.world.run_for(cluster.world.random().between(0ms, 300ms));
    }
    cluster.world.run_for(2s);
    for (const site::NodeSpec& node : nodes) {
      const auto status = cluster[node.name].node().status(cluster.world.now());
      EXPECT_TRUE(status["ready"] && status["site"]["current"]) << seed << node.name;
    }
  }
}

TEST(Keeper, TheDiskOfAnOlderReleaseIsNotBlank) {
  Cluster cluster;
  for (const site::NodeSpec& node : cluster.site->nodes) {
    world::SimulatedHost& host = cluster[node.name];
    host.kill();
    if (node.name.ends_with("-1") || node.name.ends_with("-2")) {
      host.disk().restore({});
      host.disk().replace_whole(node.role == Role::store ? "000000000001-a7b97a7fb68a56a0.log" : "ledger",
                                {});
    }
    if (!node.name.ends_with("-5")) host.start();
  }
  cluster.world.run_for(3s);
  EXPECT_EQ(cluster.submit("store-4", cluster.next_switching()), Result::saved);
}

TEST(Keeper, NodesWithEmptyDisksWaitForTheLastHolderOfAChange) {
  Cluster cluster;
  const auto on_machines = [&](std::string_view numbers, const auto& act) {
    for (const site::NodeSpec& node : cluster.site->nodes) {
      const bool counts = node.role == Role::store || node.role == Role::estimator;
      if (counts && numbers.find(node.name.back()) != std::string_view::npos) act(cluster[node.name]);
    }
  };
  for (const NodeId id : cluster.site->nodes_with(Role::gateway))
    cluster[cluster.site->find_node(id)->name].kill();
  on_machines("45", [](auto& host) { host.kill(); });
  const site::ChangePtr saved = cluster.next_switching();
  ASSERT_EQ(cluster.submit("store-1", saved), Result::saved);
  on_machines("123", [](auto& host) { host.kill(); });
  on_machines("12", [](auto& host) {
    host.disk().restore({});
    host.disk().replace_whole("lost+found", {});
  });
  for (int life = 0; life < 2; ++life) {
    on_machines("1245", [](auto& host) { host.start(); });
    cluster.world.run_for(3s);
    EXPECT_EQ(cluster.submit("store-4", cluster.next_switching()), Result::unavailable);
    EXPECT_FALSE(cluster.seen["estimator-4"].site);
    on_machines("1245", [](auto& host) { host.kill(); });
  }
  on_machines("12345", [](auto& host) { host.start(); });
  cluster.world.run_for(3s);
  for (int number = 1; number <= 5; ++number)
    EXPECT_TRUE(has(cluster.seen[fmt::format("estimator-{}", number)].site_at_start, saved));
}

TEST(Keeper, ASwitchOrRevocationIsNeverStale) {
  Cluster cluster;
  const Slot later = cluster.site->slot_at(cluster.world.now() + 1min);
  const auto result_of = [&](const site::Action& action) {
    return cluster.submit("store-1", change_by(Role::administrator, 1, {action}, cluster.world.now()));
  };
  const site::ActivateModel activation{later, cluster.site->models.front().model->hash};
  EXPECT_EQ(result_of(activation), Result::saved);
  EXPECT_EQ(result_of(activation), Result::refused);
  EXPECT_EQ(result_of(site::SetSwitch{later, name_of_branch(*cluster.site, 0), false}), Result::saved);
  EXPECT_EQ(result_of(site::RevokeCertificate{{Role::viewer, "viewer", "SERIAL"}}), Result::saved);
}

TEST(Keeper, GoesOnWithoutTwoMachinesThatHadThreeStores) {
  site::Site layout = small_site({.stores = 6});
  layout.settings.retention = 1h;
  for (site::NodeSpec& node : layout.nodes) {
    if (node.name == "store-6") node.machine = layout.find_node("store-1")->machine;
  }
  Cluster cluster(1, layout);
  for (const char* name : {"store-1", "store-6", "store-5", "estimator-1", "estimator-5"})
    cluster[name].kill();
  cluster["estimator-2"].kill();
  cluster["estimator-2"].start();
  cluster.world.run_for(5s);
  EXPECT_NE(cluster.seen["estimator-2"].site, nullptr);
  const int leaves = cluster.seen["store-2"].leaves;
  const site::ActivateModel activation{cluster.site->slot_at(cluster.world.now() + 1min),
                                       cluster.site->models.front().model->hash};
  EXPECT_EQ(cluster.submit("store-3", cluster.next_change(Role::operator_, activation)), Result::saved);
  cluster.world.run_for(2s);
  EXPECT_GT(cluster.seen["store-2"].leaves, leaves);
}

TEST(Keeper, IssuesNoCertificateOverARevocationThatItsAuthorDidntSee) {
  Cluster cluster;
  const auto revocation =
      cluster.next_change(Role::administrator, site::RevokeCertificate{{Role::viewer, "ana", "OLD"}});
  ASSERT_EQ(cluster.submit("store-1", revocation), Result::saved);
  const auto issue = [&](const std::string& name, std::vector<Digest> basis) {
    const auto change = cluster.next_change(
        Role::administrator, site::NoteCertificate{{Role::viewer, name, "NEW"}, cluster.world.now() + 1h});
    return cluster.submit("store-2", change, encode(SubmitInFull{change->record, "", std::move(basis)}));
  };
  EXPECT_EQ(issue("ana", {}), Result::overtaken);
  EXPECT_EQ(issue("bob", {}), Result::saved);
  EXPECT_EQ(issue("ana", {revocation->id}), Result::saved);
}

TEST(Keeper, ARenewalAtAnotherNodeUndoesNoRemoval) {
  for (Duration lead{0}; lead < 400ms && !HasFailure(); lead += 20ms) {
    Cluster cluster;
    cluster["user"].dial(cluster["store-2"].peer());
    cluster["store-2"].lag = 30ms;
    cluster["store-2"].disk().sync_time = 200ms;
    cluster.world.run_for(1s);
    const auto renewal = cluster.next_change(
        Role::administrator, site::NoteCertificate{{Role::viewer, "ana", "NEW"}, cluster.world.now() + 1h});
    const auto removal = cluster.next_change(Role::administrator, site::RemoveHolder{"ana"});
    cluster.send("user", "store-2", encode(SubmitInFull{renewal->record, "", {}}));
    cluster.world.run_for(lead);
    ASSERT_EQ(cluster.submit("store-1", removal), Result::saved);
    cluster.world.run_for(5s);
    ASSERT_TRUE(cluster.seen["user"].outcomes.contains(renewal->id));
    const site::SitePtr after = cluster.seen["store-1"].site;
    EXPECT_TRUE(!has(after, renewal) || after->revoked_serials.contains("NEW"))
        << "the renewal began " << to_seconds(lead) << " s earlier";
  }
}

TEST(Keeper, ANodeThatHasLostAllOthersGivesUsersNoData) {
  for (const char* name : {"concentrator-1", "store-1"}) {
    Cluster cluster;
    const auto is_served = [&] {
      if (!cluster.seen["user"].links.contains(cluster[name].peer()))
        cluster["user"].dial(cluster[name].peer());
      cluster.world.run_for(20ms);
      cluster.send("user", name, {0x33});
      cluster.world.run_for(20ms);
      return !std::exchange(cluster.seen[name].messages, {}).empty();
    };
    EXPECT_TRUE(is_served());
    cluster.isolate(name);
    EXPECT_TRUE(cluster.world.run_until([&] { return cluster.seen["user"].links.empty(); }, 2500ms));
    EXPECT_FALSE(is_served());
    cluster.world.mend_all();
    cluster.world.run_for(2s);
    EXPECT_TRUE(is_served());
  }
}

// The user is an administrator, whom the others could have removed at any time since the cut.
TEST(Keeper, NodesThatAreCutOffTogetherServeNobodyForLongOrAfterARestart) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    Cluster cluster(seed);
    std::mt19937_64 random(seed);
    const std::string name = random() % 2 == 0 ? "concentrator-1" : "store-1";
    std::set<std::string> apart{name, "store-2"};
    for (const char* other : {"estimator-1", "estimator-2", "gateway-1"}) {
      if (random() % 2 == 0) apart.insert(other);
    }
    const auto is_served = [&] {
      if (!cluster.seen["user"].links.contains(cluster[name].peer()))
        cluster["user"].dial(cluster[name].peer());
      cluster.world.run_for(20ms);
      cluster.send("user", name, {0x33});
      cluster.world.run_for(500ms);
      return !std::exchange(cluster.seen[name].messages, {}).empty();
    };
    ASSERT_TRUE(is_served());
    for (const site::NodeSpec& other : cluster.site->nodes) {
      if (apart.contains(other.name)) continue;
      for (const std::string& one : apart) {
        cluster.world.cut(cluster[one], cluster[other.name]);
        cluster.world.cut(cluster[other.name], cluster[one]);
      }
    }
    const bool restarts = random() % 2 == 0;
    if (restarts) {
      cluster[name].kill();
      cluster[name].start();
    }
    cluster.world.run_for(restarts ? 1ms * (random() % 3000) : 12s);
    EXPECT_FALSE(is_served());
    cluster.world.mend_all();
    cluster.world.run_for(3s);
    EXPECT_TRUE(is_served());
  }
}

TEST(Keeper, TakesNoWordFromAConcentrator) {
  Cluster cluster;
  const site::ChangePtr ban = cluster.next_change(Role::administrator, site::SetBanned{"concentrator-2"});
  int dropped = 0;
  cluster.world.on_malformed = [&](auto&, Peer, const Malformed&) { ++dropped; };
  for (const Bytes& message :
       {encode(Submit{ban->record}), encode(Holdings{.saved = {ban->id}}), encode(Summary{}),
        encode(Piece{ban->id, 0, true, ban->record}), encode(RestartRequest{})}) {
    cluster.send("concentrator-1", "store-1", message);
    cluster.world.run_for(1s);
  }
  EXPECT_EQ(dropped, 5);
  EXPECT_FALSE(has(cluster.seen["store-1"].site, ban));
}

}  // namespace
}  // namespace meridian::changes
