// A holder of each role's credential says anything on a real link to a node: joins, pings, clock answers,
// status requests and sealed datagrams. The node hears only what is for it, and only while the link is up.

#include <list>
#include <nlohmann/json.hpp>

#include "base/log.hpp"
#include "net/credentials.hpp"
#include "node/link_messages.hpp"
#include "node/mesh.hpp"
#include "support/fuzzing.hpp"

using namespace meridian;

namespace {

class Listener final : public node::Node {
 public:
  void on_start(Instant) override {}
  void on_link_up(Instant, node::Peer peer) override { MERIDIAN_CHECK(linked_.insert(peer).second); }
  void on_link_down(Instant, node::Peer peer) override { MERIDIAN_CHECK(linked_.erase(peer) == 1); }
  void on_message(Instant, node::Peer from, ByteView message) override {
    MERIDIAN_CHECK(linked_.contains(from) && kind_of(message) > node::link_kind_max);
    if (kind_of(message) == 0xFF) throw Malformed("the role refuses it");
  }
  void on_wake(Instant) override {}
  void on_site(Instant, site::SitePtr) override {}
  [[nodiscard]] nlohmann::json status(Instant) const override { return {}; }

 private:
  std::set<node::Peer> linked_;
};

// The roster's other estimators have lower ids than the one under test, so they dial it and it dials nobody.
// The concentrator has a roster of its own, for the same reason.
struct Rig {
  Rig() {
    log::configure("fuzz", log::Level::silent);
    site::Site site;
    for (const Role role : {Role::estimator, Role::estimator, Role::estimator, Role::concentrator,
                            Role::store, Role::gateway}) {
      const auto id = static_cast<NodeId>(site.nodes.size() + 1);
      site.nodes.push_back(
          {id, fmt::format("node-{}", id), role, "", "", "127.0.0.1", unserved.local_port()});
      callers.push_back(credentials.tls(role, site.nodes.back().name));
    }
    for (const Role role : {Role::station, Role::viewer, Role::administrator})
      callers.push_back(credentials.tls(role, "7"));
    serve(site, Role::estimator);
    serve({}, Role::concentrator);
  }

  void serve(const site::Site& site, Role role) {
    ports.push_back(net::Socket::listen_tcp({"127.0.0.1", 0}).local_port());
    meshes
        .emplace_back(
            loop, std::make_shared<site::Site>(site),
            site::NodeSpec{99, "self", role, "", "", "127.0.0.1", ports.back()},
            credentials.tls(role, "self"), [] { return "{}"; }, [](const node::Access&) {})
        .start(listeners.emplace_back());
  }

  meridian::testing::Credentials credentials;
  net::Loop loop;
  net::Socket unserved = net::Socket::listen_tcp({"127.0.0.1", 0});
  net::DatagramSocket datagrams{loop, {"127.0.0.1", 0}, [](ByteView, const net::Endpoint&) {}};
  std::vector<net::TlsPtr> callers;
  std::vector<std::uint16_t> ports;
  std::list<Listener> listeners;
  std::list<node::Mesh> meshes;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static Rig rig;
  FuzzedDataProvider input(data, size);
  const bool to_concentrator = input.ConsumeBool();
  const net::Address address{"127.0.0.1", rig.ports[to_concentrator ? 1 : 0]};
  bool closed = false;
  net::Stream link(rig.loop, address, rig.callers[input.ConsumeIntegral<std::uint8_t>() % rig.callers.size()],
                   {.on_message = [](ByteView) {}, .on_close = [&](const std::string&) { closed = true; }},
                   {});
  while (!link.is_open() && !closed) rig.loop.run_turn();
  if (closed) return 0;

  net::DatagramSeal seal(link, net::DatagramSeal::Side::dialer);
  const std::array sound{encode(node::Join{}), encode(node::Ping{}), encode(node::StatusRequest{}),
                         encode(node::Pong{net::steady_clock(), wall_clock()}), Bytes{0x20, 1, 2}};
  Bytes sealed;
  while (input.remaining_bytes() > 0) {
    const Bytes message =
        meridian::testing::bend(sound[input.ConsumeIntegral<std::uint8_t>() % sound.size()], input);
    if (to_concentrator && input.ConsumeBool()) {
      rig.datagrams.send(meridian::testing::bend(seal.seal(message, sealed), input), net::resolve(address));
    } else {
      link.send(message);
    }
    link.flush();
    rig.loop.post([] {});
    rig.loop.run_turn();
  }
  link.send(ByteView());  // No link survives an empty message.
  link.flush();
  while (!closed) rig.loop.run_turn();
  for (const node::Mesh& mesh : rig.meshes) static_cast<void>(mesh.now());
  return 0;
}
