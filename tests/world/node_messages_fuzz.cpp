// Every kind of message in a running cluster, bent and sent again: between its own two ends, or over any
// other link. That covers site changes, writes and their answers, repair, votes and subscriptions. No node
// may crash or hang.

#include "base/log.hpp"
#include "support/fuzzing.hpp"
#include "world/cluster/cluster.hpp"

using namespace meridian;

namespace {

struct Sample {
  node::Peer from, to;
  Bytes message;
};

struct Rig {
  Rig() {
    log::configure("fuzz", log::Level::silent);
    cluster.world.on_malformed = [](const auto&, node::Peer, const Malformed&) {};
    cluster.world.on_send = [this](const world::SimulatedHost& from, node::Peer to, ByteView message) {
      if (is_node(to.role) && !is_bending)
        latest[{message[0], to.role}] = {from.peer(), to, {message.begin(), message.end()}};
    };
    MERIDIAN_CHECK(cluster.await_ready(10s));
    // A change, and a store that has to catch up, bring out the rarer messages.
    world::SimulatedHost& store = *cluster.with(Role::store).back();
    store.kill();
    cluster.change_site(*cluster.with(Role::estimator).front(), site::AcknowledgeIncident{"link:1:"});
    cluster.world.run_for(1s);
    store.start();
    MERIDIAN_CHECK(cluster.await_ready(30s));
    // They would walk through every slot of a skip, which a bent subscription makes years long.
    for (world::SimulatedHost* subscriber : cluster.with(Role::viewer)) subscriber->freeze();
  }

  bool is_bending = false;
  world::Cluster cluster{1, {}};
  std::map<std::pair<std::uint8_t, Role>, Sample> latest;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  // Starting a cluster takes far longer than an input does, so one serves for many.
  static std::optional<Rig> rig;
  static int uses = 0;
  if (uses++ % 500 == 0) rig.emplace();

  FuzzedDataProvider input(data, size);
  const std::vector<world::SimulatedHost*> nodes = rig->cluster.nodes();
  auto& hosts = rig->cluster.world.hosts();
  const auto any_of = [&](auto& range) {
    return std::next(range.begin(), input.ConsumeIntegral<std::uint8_t>() % range.size());
  };
  rig->is_bending = true;
  for (int step = 0; step < 8 && input.remaining_bytes() > 0; ++step) {
    Sample sample = any_of(rig->latest)->second;
    const int detour = input.ConsumeIntegralInRange(0, 7);
    if (detour >= 6) sample.to = (*any_of(nodes))->peer();
    if (detour % 2 == 1 && detour > 4) sample.from = any_of(hosts)->peer();
    const Bytes message = meridian::testing::bend(sample.message, input);
    std::ranges::find(hosts, sample.from, &world::SimulatedHost::peer)->send(sample.to, ByteView(message));
  }
  rig->is_bending = false;
  rig->cluster.world.run_for(20ms);
  return 0;
}
