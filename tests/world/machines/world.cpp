#include "world/machines/world.hpp"

#include <limits>

#include "node/mesh.hpp"

namespace meridian::world {

// One connection. Each end finds out for itself when it is gone.
struct Link {
  // What one end has sent and the other hasn't been handed. Nothing stands for the end of the stream.
  struct Queue {
    std::deque<std::optional<Bytes>> sent;
    std::size_t arrived = 0;  // How many of those would have come by now, but for a cut.
    std::size_t bytes = 0;
    std::deque<double> unsent_bytes;  // Of each message that has yet to leave a throttled link.
    Instant last_arrival;
  };
  struct End {
    SimulatedHost* host = nullptr;
    std::uint64_t life = 0;
    bool announced = false;  // Its Node has been told that the link is up, and not yet that it is down.
    Instant heard_at;
    std::array<Queue, 2> queues;  // By Lane.

    Queue& queue(Lane lane) { return queues.at(static_cast<std::size_t>(lane)); }
  };
  std::array<End, 2> ends;

  [[nodiscard]] int side_of(const SimulatedHost& host) const { return ends[0].host == &host ? 0 : 1; }
};

namespace {

// The same as in a process.
constexpr Duration tend_interval = 250ms;
constexpr Duration silence_max = 1s;
constexpr Duration suspect_max = 9s;
constexpr Duration client_silence_max = 60s;
constexpr std::size_t queued_bytes_max = 32 << 20;

}  // namespace

World::World(std::uint64_t seed) : Scheduler(beginning), random_(seed) {}

SimulatedHost& World::add(node::Peer identity, MakeNode make_node) {
  return hosts_.emplace_back(*this, identity, std::move(make_node));
}

bool World::is_cut(const SimulatedHost& from, const SimulatedHost& to) const {
  return cuts_.contains({&from, &to});
}

Duration World::delay(const SimulatedHost& from, const SimulatedHost& to) {
  const Duration distance = from.zone == to.zone ? network.within_zone
                                                 : network.between_zones + network.remoteness.at(from.zone) +
                                                       network.remoteness.at(to.zone);
  return distance + from.lag + to.lag + random_.between(0us, network.jitter);
}

bool World::connect(SimulatedHost& from, node::Peer to) {
  std::vector<SimulatedHost*> reachable;
  for (SimulatedHost& host : hosts_) {
    if (host.peer() == to && host.responsive() && !is_cut(from, host) && !is_cut(host, from)) {
      reachable.push_back(&host);
    }
  }
  if (reachable.empty()) return false;

  auto link = std::make_shared<Link>();
  link->ends[0].host = &from;
  link->ends[1].host = random_.pick(reachable);
  const auto kept = kept_until_.extract(lives_of(from, *link->ends[1].host));
  const bool shakes_hands = !kept || kept.mapped() < now();
  traffic.handshakes += shakes_hands ? 1 : 0;
  for (const int side : {0, 1}) {
    Link::End& end = link->ends[side];
    const node::Peer other = link->ends[1 - side].host->peer();
    end.life = end.host->life_;
    end.heard_at = now();
    if (const auto old = end.host->links_.find(other); old != end.host->links_.end()) {
      const std::shared_ptr<Link> replaced = old->second;
      hang_up(*end.host, other);
      receive(replaced, replaced->side_of(*end.host), std::nullopt);
    }
    end.host->links_[other] = link;
  }
  for (const int side : {0, 1}) {
    Link::End& end = link->ends[side];
    end.announced = true;
    if (shakes_hands) end.host->charge(&Processor::Costs::handshake);
    end.host->node_->on_link_up(end.host->now(), link->ends[1 - side].host->peer());
  }
  return true;
}

void World::dial(SimulatedHost& from, node::Peer to) {
  from.post_after(random_.between(1ms, 20ms), [this, &from, to](Instant now) {
    if (!connect(from, to)) from.node_->on_link_down(now, to);
  });
}

void World::hang_up(SimulatedHost& host, node::Peer peer) {
  const auto entry = host.links_.extract(peer);
  if (!entry) return;
  const std::shared_ptr<Link>& link = entry.mapped();
  const int side = link->side_of(host);
  enqueue(link, side, std::nullopt, Lane::bulk);
  after(0us, [this, link, side] { receive(link, side, std::nullopt); });
}

void World::break_a_link(SimulatedHost& host) {
  if (host.links_.empty()) return;
  const auto& [peer, link] = *std::next(host.links_.begin(), random_.below(host.links_.size()));
  for (Link::Queue& queue : link->ends[link->side_of(host)].queues) {
    for (std::optional<Bytes>& message : queue.sent) message.reset();
  }
  hang_up(host, peer);
}

void World::count_sending(SimulatedHost& from, node::Peer to, ByteView message) {
  from.charge(&Processor::Costs::sending);
  if (to.role == Role::store && !message.empty() && message.front() >> 4 == 0xC)
    return void(++traffic.of_summaries);
  ++traffic.messages[{from.peer().role, to.role}];
  traffic.bytes[to].first += static_cast<double>(message.size());
  traffic.bytes[from.peer()].second += static_cast<double>(message.size());
}

bool World::send(SimulatedHost& from, node::Peer to, ByteView message, Lane lane) {
  const auto found = from.links_.find(to);
  if (found == from.links_.end()) return false;
  count_sending(from, to, message);
  if (on_send) on_send(from, to, message);
  const std::shared_ptr<Link> link = found->second;
  const int side = link->side_of(from);
  Bytes bytes(message.begin(), message.end());
  if (tamper) tamper(from, to, bytes);
  enqueue(link, side, std::move(bytes), lane);
  if (link->ends[side].queue(lane).bytes > queued_bytes_max) hang_up(from, to);
  return true;
}

bool World::send_datagram(SimulatedHost& from, node::Peer to, ByteView message) {
  const auto found = from.links_.find(to);
  if (found == from.links_.end()) return false;
  const std::shared_ptr<Link> link = found->second;
  count_sending(from, to, message);
  const int side = 1 - link->side_of(from);
  const SimulatedHost& receiver = *link->ends[side].host;
  if (is_cut(from, receiver) || random_.chance(network.datagram_trouble)) return true;
  for (int copies = 1 + random_.chance(network.datagram_trouble); copies > 0; --copies) {
    const Duration extra = random_.chance(network.datagram_trouble) ? random_.between(0ms, 400ms) : 0us;
    after(delay(from, receiver) + extra,
          [this, link, side, bytes = Bytes(message.begin(), message.end())]() mutable {
            receive(link, side, std::move(bytes));
          });
  }
  return true;
}

std::size_t World::queued_bytes(const SimulatedHost& from, node::Peer to) const {
  const auto found = from.links_.find(to);
  if (found == from.links_.end()) return 0;
  const Link::Queue& queue = found->second->ends[found->second->side_of(from)].queue(Lane::bulk);
  return queue.arrived > 0 || !queue.unsent_bytes.empty() ? queue.bytes : 0;
}

double World::share_of_bandwidth(const SimulatedHost& host, bool outward) {
  if (host.bytes_per_second == 0) return std::numeric_limits<double>::infinity();
  int busy = 0;
  for (const auto& [peer, link] : host.links_) {
    for (const Link::Queue& queue : link->ends[link->side_of(host) ^ !outward].queues)
      busy += !queue.unsent_bytes.empty();
  }
  return host.bytes_per_second / std::max(busy, 1);
}

void World::enqueue(const std::shared_ptr<Link>& link, int side, std::optional<Bytes> message, Lane lane) {
  Link::Queue& queue = link->ends[side].queue(lane);
  const std::size_t bytes = message ? message->size() : 0;
  queue.bytes += bytes;
  queue.sent.push_back(std::move(message));
  queue.unsent_bytes.push_back(static_cast<double>(bytes));
  if (queue.unsent_bytes.size() == 1) transmit(link, side, lane);
}

// In short steps, as a link's share changes.
void World::transmit(const std::shared_ptr<Link>& link, int side, Lane lane) {
  constexpr double step_s = 0.02;
  const SimulatedHost& from = *link->ends[side].host;
  const SimulatedHost& to = *link->ends[1 - side].host;
  Link::Queue& queue = link->ends[side].queue(lane);
  const double rate = std::min(share_of_bandwidth(from, true), share_of_bandwidth(to, false));
  for (; !queue.unsent_bytes.empty(); queue.unsent_bytes.pop_front()) {
    if (const double needed_s = queue.unsent_bytes.front() / rate; needed_s > 0) {
      queue.unsent_bytes.front() = std::max(needed_s - step_s, 0.0) * rate;
      return after(from_seconds(std::min(needed_s, step_s)),
                   [this, link, side, lane] { transmit(link, side, lane); });
    }
    const Duration stall = !is_user(link->ends[0].host->peer().role) && random_.chance(network.stall_chance)
                               ? random_.between(10ms, 200ms)
                               : 0us;
    queue.last_arrival = std::max(queue.last_arrival, now() + stall + delay(from, to));
    at(queue.last_arrival, [this, link, side, lane] {
      ++link->ends[side].queue(lane).arrived;
      deliver_arrived(link, side);
    });
  }
}

void World::deliver_arrived(const std::shared_ptr<Link>& link, int side) {
  Link::End& end = link->ends[side];
  for (Link::Queue& queue : end.queues) {
    while (queue.arrived > 0 && !is_cut(*end.host, *link->ends[1 - side].host)) {
      std::optional<Bytes> message = std::move(queue.sent.front());
      queue.sent.pop_front();
      --queue.arrived;
      queue.bytes -= message ? message->size() : 0;
      receive(link, 1 - side, std::move(message));
    }
  }
}

void World::receive(const std::shared_ptr<Link>& link, int side, std::optional<Bytes> message) {
  Link::End& end = link->ends[side];
  SimulatedHost& host = *end.host;
  if (end.life != host.life_ || !end.announced) return;
  if (host.is_held_up()) {
    return host.post(
        [this, link, side, message = std::move(message)](Instant) { receive(link, side, message); });
  }
  const node::Peer from = link->ends[1 - side].host->peer();
  const auto current = host.links_.find(from);
  const bool open = current != host.links_.end() && current->second == link;
  if (!message) {
    if (open) host.links_.erase(current);
    end.announced = false;
    return host.node_->on_link_down(host.now(), from);
  }
  host.charge(&Processor::Costs::receiving);
  try {
    if (open) host.node_->on_message(host.now(), from, *message);
  } catch (const Malformed& error) {
    if (on_malformed) on_malformed(host, from, error);
    hang_up(host, from);
  }
}

void World::excuse_silence(SimulatedHost& host) {
  for (const auto& [peer, link] : host.links_) link->ends[link->side_of(host)].heard_at = now();
}

// Stands for the pings that find dead links and compare clocks, and for redialling.
void World::tend_links(SimulatedHost& host) {
  const Role role = host.peer().role;
  if (role == Role::estimator) {
    host.cluster_clock_.observe_own(host.self(), host.steady(), host.machine_clock(), host.steady());
  }
  for (const auto& [peer, link] : std::map(host.links_)) {
    const int side = link->side_of(host);
    Link::End& end = link->ends[side];
    SimulatedHost& other = *link->ends[1 - side].host;
    deliver_arrived(link, 1 - side);
    const auto back = other.links_.find(host.peer());
    const bool held = back != other.links_.end() && back->second == link;
    if (held && other.responsive() && !is_cut(other, host)) {
      end.heard_at = now();
      if (peer.role == Role::estimator && other.tells_time && !is_cut(host, other)) {
        const Duration out = delay(host, other);
        const Duration in = delay(other, host);
        node::ClusterClock& ours = host.cluster_clock_;
        node::ClusterClock& its = other.cluster_clock_;
        const Duration steady = host.steady();
        if (its.is_tentative() && ours.standing() == node::ClusterClock::Standing::proven) {
          its.inherit(steady - out - in, ours.to_tell(host.machine_clock(), steady) - out, steady,
                      other.machine_clock());
        }
        its.note_machine(host.self(), other.steady() - out - in, host.machine_clock() - out, other.steady());
        ours.observe(other.self(), steady - out - in, its.to_tell(other.machine_clock(), steady) - in, steady,
                     its.standing(), host.machine_clock());
      }
    }
    const bool reset = !held && other.running() && !is_cut(other, host) &&
                       link->ends[1 - side].queue(Lane::bulk).sent.empty();
    if (reset ||
        now() - end.heard_at > (is_node(role) && is_node(peer.role) ? silence_max : client_silence_max)) {
      if (held && other.frozen_ && !is_cut(host, other) && !is_cut(other, host))
        kept_until_[lives_of(host, other)] = now() + suspect_max;
      hang_up(host, peer);
    }
  }
  for (const SimulatedHost& other : hosts_) {
    const node::Peer peer = other.peer();
    const bool dials = is_node(role) && node::dials(role, peer.role) &&
                       (role != peer.role || host.self() < peer.id) && host.admits(peer) &&
                       other.admits(host.peer());
    if (dials && !host.links_.contains(peer)) {
      host.post_after(random_.between(1ms, 20ms), [this, &host, peer](Instant) {
        if (!host.links_.contains(peer)) connect(host, peer);
      });
    }
  }
  host.post_after(tend_interval, [this, &host](Instant) { tend_links(host); });
}

}  // namespace meridian::world
