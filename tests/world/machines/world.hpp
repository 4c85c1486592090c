#pragma once

// Machines and the network between them, all driven by one seed. A test of any Node can use it:
//
//   World world(seed);
//   SimulatedHost& store = world.add({Role::store, 6}, [&](auto& host) { return store::make_node(host, site);
//   }); store.start(); world.run_for(2s); store.cut_power();

#include <set>

#include "world/machines/simulated_host.hpp"

namespace meridian::world {

struct NetworkConditions {
  Duration within_zone = 100us;  // One way.
  Duration between_zones = 100us;
  std::array<Duration, 3> remoteness{};  // By zone: added to each crossing to or from it.
  Duration jitter = 100us;
  double stall_chance = 0;      // A lost packet holds up its stream for 10 to 200 ms. Users are spared.
  double datagram_trouble = 0;  // The chance each of being lost, doubled, or held up.
};

struct Traffic {
  std::map<std::pair<Role, Role>, double> messages;       // From and to. Datagrams too.
  std::map<node::Peer, std::pair<double, double>> bytes;  // In and out.
  double of_summaries = 0;  // Messages that are counted apart, so that they hide no rise in repair.
  double handshakes = 0;
};

// The two connections of a link. Each keeps its own order.
enum class Lane : std::uint8_t { bulk, control };

class World : public Scheduler {
 public:
  static constexpr Instant beginning{1'800'000'000s};

  explicit World(std::uint64_t seed);

  // Not yet started. Two hosts may share an identity, as a frozen machine and its replacement do.
  SimulatedHost& add(node::Peer identity, MakeNode make_node);

  // Loses all that goes one way. Links stall, and break after a second.
  void cut(const SimulatedHost& from, const SimulatedHost& to) { cuts_.emplace(&from, &to); }
  void mend(const SimulatedHost& from, const SimulatedHost& to) { cuts_.erase({&from, &to}); }
  void mend_all() { cuts_.clear(); }
  // Resets one of its links, losing what was on its way.
  void break_a_link(SimulatedHost& host);

  [[nodiscard]] Random& random() { return random_; }
  [[nodiscard]] std::deque<SimulatedHost>& hosts() { return hosts_; }

  NetworkConditions network;
  Traffic traffic;  // Since a test last cleared it.
  // Sees every message that enters a link.
  std::function<void(const SimulatedHost& from, node::Peer to, ByteView message)> on_send;
  // May then change it, as a node that lies would.
  std::function<void(const SimulatedHost& from, node::Peer to, Bytes& message)> tamper;
  // A Node threw Malformed, and its link was dropped.
  std::function<void(const SimulatedHost& host, node::Peer from, const Malformed& error)> on_malformed;

 private:
  friend class SimulatedHost;

  bool send(SimulatedHost& from, node::Peer to, ByteView message, Lane lane);
  bool send_datagram(SimulatedHost& from, node::Peer to, ByteView message);
  [[nodiscard]] std::size_t queued_bytes(const SimulatedHost& from, node::Peer to) const;
  void dial(SimulatedHost& from, node::Peer to);
  void hang_up(SimulatedHost& host, node::Peer peer);
  void tend_links(SimulatedHost& host);
  void excuse_silence(SimulatedHost& host);

  void count_sending(SimulatedHost& from, node::Peer to, ByteView message);
  bool connect(SimulatedHost& from, node::Peer to);
  void enqueue(const std::shared_ptr<Link>& link, int side, std::optional<Bytes> message, Lane lane);
  void transmit(const std::shared_ptr<Link>& link, int side, Lane lane);
  [[nodiscard]] static double share_of_bandwidth(const SimulatedHost& host, bool outward);  // Bytes a second.
  void deliver_arrived(const std::shared_ptr<Link>& link, int side);
  void receive(const std::shared_ptr<Link>& link, int side, std::optional<Bytes> message);
  [[nodiscard]] bool is_cut(const SimulatedHost& from, const SimulatedHost& to) const;
  Duration delay(const SimulatedHost& from, const SimulatedHost& to);

  using Lives = std::set<std::pair<const SimulatedHost*, std::uint64_t>>;
  static Lives lives_of(const SimulatedHost& one, const SimulatedHost& other) {
    return {{&one, one.life_}, {&other, other.life_}};
  }

  Random random_;
  // The connection to a node that only stands still outlasts its link, which comes back with no handshake.
  std::map<Lives, Instant> kept_until_;
  std::set<std::pair<const SimulatedHost*, const SimulatedHost*>> cuts_;
  std::deque<SimulatedHost> hosts_;
};

}  // namespace meridian::world
