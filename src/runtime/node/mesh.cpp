#include "node/mesh.hpp"

#include <algorithm>
#include <charconv>

#include "base/log.hpp"
#include "base/prefetch.hpp"
#include "base/time_limits.hpp"
#include "base/version.hpp"
#include "site/cell_view.hpp"

namespace meridian::node {
namespace {

constexpr Duration tick_interval = 250ms;
constexpr Duration node_silence_max = 1s;
constexpr Duration suspect_max = 9s;
// If its own thread is this late, new connections get only a ration for a while.
constexpr Duration lateness_max = 50ms;
constexpr Duration rationed_for = 1s;
constexpr Duration station_silence_max = 60s;

net::Stream::Limits limits_for(Role self, Role peer) {
  // An estimator reads a message in one go, so no concentrator may make that take long. And it reads little
  // from each in a turn: behind a backlog on forty links, heartbeats would wait until it seemed dead.
  if (self == Role::estimator && peer == Role::concentrator) return {4 << 20, message_bytes_max, 24 << 10};
  if (peer == Role::station) return {station_message_bytes_max, 256 << 10};
  if (peer == Role::viewer) return {1 << 20, 2 * message_bytes_max};
  return {message_bytes_max, 2 * message_bytes_max};
}

// On these, waiting the kernel's usual time to resend a lost packet would skip timestamps.
bool carries_first_versions(Role self, Role peer) {
  if (is_user(peer)) return self == Role::gateway;
  return (self == Role::estimator || peer == Role::estimator) && self != Role::store && peer != Role::store;
}

// Those who dial an estimator and count its votes.
bool carries_votes(Role from, Role to) {
  return to == Role::estimator && (from == Role::estimator || from == Role::gateway);
}

static_assert(Join::current_protocol == static_cast<std::uint32_t>(site::Release::current));

// Not one that is merely unknown, as this node may be the one that has missed a change.
bool is_dismissed(const site::Site& site, const Identity& identity) {
  const site::NodeSpec* node = site.find_node(identity.name);
  return identity.role == Role::concentrator &&
         (site.revoked_serials.contains(identity.serial) || (node != nullptr && node->banned));
}

Digest name_of(const net::Stream& stream) { return stream.export_key("meridian control"); }

}  // namespace

Mesh::Mesh(net::Loop& loop, site::SitePtr site, site::NodeSpec self, net::TlsPtr tls,
           std::function<std::string()> status, NoteAccess note_access)
    : loop_(loop),
      site_(std::move(site)),
      self_(std::move(self)),
      tls_(std::move(tls)),
      status_(std::move(status)),
      note_access_(std::move(note_access)),
      clock_(self_.role),
      // Serving users is a gateway's real work.
      user_turns_(loop, self_.role == Role::gateway ? 1 : 5,
                  [this](LinkId id, ByteView request) { serve_user(id, request); }),
      tick_timer_(loop, [this] { tick(); }),
      listener_(loop, net::listening_address(self_.host, self_.link_port), tls_,
                [this](const net::ConnectionPtr& connection) { on_accepted(connection); }) {
  if (self_.role == Role::concentrator) {
    datagrams_.emplace(
        loop, net::listening_address(self_.host, self_.link_port),
        [this](ByteView datagram, const net::SharingSocket::Remote& from) { on_datagram(datagram, from); },
        [this](std::span<const ByteView> datagrams) { preview(datagrams); });
  }
}

void Mesh::start(Node& node) {
  node_ = &node;
  adopt_site(site_);
  tick_timer_.start_in(0ms);
}

std::vector<std::string> Mesh::linked_nodes() const {
  std::vector<std::string> names;
  for (const auto& [peer, link] : up_) {
    if (is_node(peer.role) && !link->suspect_since) names.push_back(link->stream->peer().name);
  }
  std::ranges::sort(names);
  return names;
}

Mesh::Link* Mesh::find(Peer peer) const {
  const auto found = up_.find(peer);
  return found != up_.end() && !found->second->closing && !found->second->suspect_since ? found->second
                                                                                        : nullptr;
}

bool Mesh::send(Peer to, ByteView message) {
  Link* link = find(to);
  if (link != nullptr) link->send(message);
  return link != nullptr;
}

bool Mesh::send_shared(Peer to, const SharedBytes& message) {
  Link* link = find(to);
  if (link != nullptr) link->send(message);
  return link != nullptr;
}

bool Mesh::send_control(Peer to, ByteView message) {
  Link* link = find(to);
  if (link != nullptr) (link->partner != nullptr && link->partner->up ? link->partner : link)->send(message);
  return link != nullptr;
}

bool Mesh::send_datagram(Peer to, ByteView message) {
  Link* link = find(to);
  if (link == nullptr || !link->datagram_source || message.size() > net::DatagramSeal::message_bytes_max) {
    return send(to, message);
  }
  datagrams_->send(link->seal->seal(message, sealed_), *link->datagram_source);
  return true;
}

std::size_t Mesh::queued_bytes(Peer to) const {
  const Link* link = find(to);
  return link != nullptr ? link->stream->queued_bytes() : 0;
}

std::size_t Mesh::unsent_bytes(Peer to) const {
  const Link* link = find(to);
  if (link == nullptr || !link->stream->is_open()) return 0;
  return link->stream->queued_bytes() + link->stream->socket().unsent_bytes();
}

std::size_t Mesh::undelivered_bytes(Peer to) const {
  const Link* link = find(to);
  if (link == nullptr || !link->stream->is_open()) return 0;
  return link->stream->queued_bytes() + link->stream->socket().unacknowledged_bytes();
}

bool Mesh::is_left_unread(Peer by) const {
  const Link* link = find(by);
  return link != nullptr && link->stream->is_open() && link->stream->socket().is_left_unread();
}

const Identity* Mesh::identity_of(Peer peer) const {
  const auto found = up_.find(peer);
  return found != up_.end() && !found->second->suspect_since ? &found->second->stream->peer() : nullptr;
}

// A gateway records for whom it reads.
void Mesh::note_read(Peer user, Access read) {
  const Link* link = find(user);
  if (link == nullptr || !link->stream->is_open() || !is_user(link->stream->peer().role)) return;
  read.user = link->stream->peer().name;
  read.address = net::address_of(link->stream->socket().remote()).host;
  read.occasion = link->id;
  note_access_(std::move(read));
}

void Mesh::disconnect(Peer peer) {
  if (Link* link = find(peer)) link->close("closed from this end");
}

void Mesh::adopt_site(site::SitePtr site) {
  site_ = std::move(site);
  to_dial_.clear();
  for (const site::NodeSpec& node : site_->nodes) {
    if (should_dial(node)) to_dial_.push_back(node.id);
  }
  close_links_no_longer_admitted();
}

void Mesh::close_links_no_longer_admitted() {
  for (auto& [id, link] : links_) {
    if (link.stream->is_open() && !still_admitted(link)) link.close("no longer admitted");
  }
}

bool Mesh::should_dial(const site::NodeSpec& node) const {
  return dials(self_.role, node.role) && (self_.role != node.role || self_.id < node.id) &&
         site::have_business(*site_, self_, node);
}

// A relay has no link to an estimator, so the stores pass the cluster's time on to it.
bool Mesh::takes_time_from(Role role) const { return role == (self_.relay ? Role::store : Role::estimator); }

// Where a node hears several cells, it asks their estimators in turn once its time is settled: each once a
// second.
bool Mesh::is_due_to_tell_time(const Link& link) const {
  constexpr std::uint64_t turns = 4;
  const bool takes_turns =
      site_->grouping.keeps_links_apart() && self_.role != Role::estimator && !clock_.is_tentative();
  return takes_time_from(link.peer.role) && (!takes_turns || (ticks_ + link.peer.id) % turns == 0);
}

bool Mesh::asks_all_for_time() const { return self_.role == Role::estimator && clock_.is_tentative(); }

void Mesh::answer_ping(Link& link, const Ping& ping) {
  // The peer may know the time better, and would forget it on hearing ours.
  if (asks_all_for_time() && link.peer.role != Role::estimator && is_node(link.peer.role) && !link.told_time)
    return;
  const Pong pong{ping.sent, clock_.to_tell(wall_clock(), unslewed_.now())};
  link.send(is_node(link.peer.role)
                ? encode(GradedPong{pong, static_cast<std::uint8_t>(clock_.standing()), wall_clock()})
                : encode(pong));
}

void Mesh::on_pong(Link& link, const Pong& pong, ClusterClock::Standing standing) {
  if (standing > ClusterClock::Standing::proven) throw Malformed("a time has an unknown standing");
  check_plausible(pong.ping_sent, pong.clock);
  const Duration answered = unslewed_.now();
  if (pong.ping_sent > answered) throw Malformed("an answer came before its ping");
  link.told_time = true;
  if (standing == ClusterClock::Standing::proven && clock_.may_inherit())
    clock_.inherit(pong.ping_sent, pong.clock, answered, wall_clock());
  if (takes_time_from(link.peer.role))
    clock_.observe(link.peer.id, pong.ping_sent, pong.clock, answered, standing, wall_clock());
}

// A concentrator decides for itself which stations are its own.
std::optional<Peer> Mesh::admit(const Identity& identity, LinkId id) const {
  if (site_->revoked_serials.contains(identity.serial)) return std::nullopt;
  if (is_user(identity.role)) return Peer{identity.role, id};
  if (identity.role == Role::station) {
    StationId station = 0;
    const auto parsed =
        std::from_chars(identity.name.data(), identity.name.data() + identity.name.size(), station);
    if (self_.role != Role::concentrator || parsed.ec != std::errc{}) return std::nullopt;
    return Peer{Role::station, station};
  }
  const site::NodeSpec* node = site_->find_node(identity.name);
  if (node == nullptr || node->role != identity.role || node->banned ||
      !site::have_business(*site_, self_, *node))
    return std::nullopt;
  // Gateways have no links of their own to each other, so this is one's HTTP interface, subscribing or
  // asking.
  if (node->role == Role::gateway && self_.role == Role::gateway) return Peer{Role::viewer, id};
  return Peer{node->role, node->id};
}

bool Mesh::still_admitted(const Link& link) const {
  const auto peer = admit(link.stream->peer(), link.id);
  return peer && (!is_node(link.peer.role) || *peer == link.peer) &&
         tls_->still_trusts(link.stream->session());
}

bool Mesh::has_room_for(Role role, const Identity& identity) const {
  if (users_ < users_per_credential_max) return true;
  const std::size_t own = std::ranges::count_if(
      up_, [&](const auto& entry) { return entry.second->stream->peer().serial == identity.serial; });
  return own < users_per_credential_max &&
         users_ < users_max - (role == Role::viewer ? kept_for_operators : 0);
}

Mesh::Link& Mesh::add_link() {
  const LinkId id = ++last_link_id_;
  return links_[id] = {.id = id, .last_heard = net::steady_clock()};
}

net::Stream::Handlers Mesh::handlers_for(Link& link) {
  return {.on_open =
              [this, &link] {
                if (!still_admitted(link)) return drop(link.id, "it showed the wrong credential");
                if (link.is_control && !link.partner->stream->is_open()) return;  // Both are about to go.
                link.last_heard = net::steady_clock();
                link.stream->send(link.is_control ? encode(JoinControl{name_of(*link.partner->stream)})
                                                  : encode(Join{}));
              },
          .on_message =
              [this, &link](ByteView message) {
                link.up ? on_message(link, message) : on_first_message(link, message);
              },
          .on_close = [this, &link](const std::string& cause) { drop(link.id, cause); }};
}

Mesh::Link& Mesh::dial(const site::NodeSpec& node) {
  Link& link = add_link();
  link.peer = {node.role, node.id};
  link.dialled = true;
  link.stream = std::make_unique<net::Stream>(loop_, net::Address{node.host, node.link_port}, tls_,
                                              handlers_for(link), limits_for(self_.role, node.role));
  return link;
}

void Mesh::dial_control(Link& link) {
  Link& control = dial(*site_->find_node(static_cast<NodeId>(link.peer.id)));
  control.is_control = true;
  control.partner = &link;
  link.partner = &control;
}

void Mesh::join_control(Link& control, const JoinControl& join) {
  Link* link = find(control.peer);
  if (link == nullptr || !carries_votes(control.peer.role, self_.role) || !link->stream->is_open() ||
      name_of(*link->stream) != join.link) {
    return control.close("its link is gone");
  }
  if (link->partner != nullptr) throw Malformed("a link has two control connections");
  control.is_control = true;
  control.partner = link;
  link->partner = &control;
  control.stream->send(encode(Join{}));
  bring_up(control);
}

void Mesh::on_accepted(const net::ConnectionPtr& connection) {
  const auto peer = admit(connection->peer, last_link_id_ + 1);
  const auto note = [&](Access::Kind kind, const std::string& what) {
    note_access_({kind, connection->peer.name, net::address_of(connection->socket.remote()).host, what});
  };
  if (!peer || !tls_->still_trusts(connection->session.get())) {
    note(Access::Kind::refusal, fmt::format("a link as {}, which its certificate doesn't allow now",
                                            to_string(connection->peer.role)));
    if (!peer && is_dismissed(*site_, connection->peer))
      net::Stream(loop_, connection, {}, {}).send(encode(Dismissal{}));
    return;
  }
  if (is_user(peer->role) && !has_room_for(peer->role, connection->peer))
    return note(Access::Kind::refusal, "too many links");
  if (is_user(connection->peer.role))
    note(Access::Kind::sign_in, fmt::format("a link as {}", to_string(peer->role)));
  if (is_user(peer->role) && self_.role == Role::gateway) connection->socket.hold_little_unsent();
  Link& link = add_link();
  link.peer = *peer;
  link.stream = std::make_unique<net::Stream>(loop_, connection, handlers_for(link),
                                              limits_for(self_.role, peer->role));
  if (!is_node(peer->role)) bring_up(link);
}

void Mesh::on_first_message(Link& link, ByteView message) {
  if (kind_of(message) == Dismissal::kind && link.dialled && self_.role == Role::concentrator)
    return pass_on(link, message);
  if (kind_of(message) == JoinControl::kind && !link.dialled)
    return join_control(link, decode<JoinControl>(message));
  if (kind_of(message) != Join::kind && link.peer.role == Role::gateway && !link.dialled) {
    // A gateway's query, made for a user whom it has already checked.
    link.peer = {Role::viewer, link.id};
    bring_up(link);
    return on_message(link, message);
  }
  on_join(link, decode<Join>(message));
}

void Mesh::on_join(Link& link, const Join& join) {
  if (!link.dialled && !dials(link.peer.role, self_.role)) throw Malformed("its role has no business here");
  if (!link.dialled) link.stream->send(encode(Join{}));  // Also to another release, so that it can say why.
  if (join.protocol != Join::current_protocol) {
    if (refused_.insert(link.peer.id).second) {
      log::warn("refused {}: it runs {} release than {}. See `meridian upgrade`", link.stream->peer().name,
                join.protocol < Join::current_protocol ? "an older" : "a later", version());
    }
    link.stream->flush();
    return link.close("it runs another release");
  }
  refused_.erase(link.peer.id);
  link.stream->send(encode(Ping{unslewed_.now()}));
  bring_up(link);
}

// Whatever a peer's message runs into ends that link, and not the node. A failing disk is not the peer's
// doing, and neither is any exception that isn't an Error: those are our own bugs.
void Mesh::pass_on(const Link& link, ByteView message) {
  try {
    node_->on_message(now(), link.peer, message);
  } catch (const DiskError&) {
    throw;
  } catch (const Error& error) {
    throw Malformed("{}", error.what());
  }
}

void Mesh::on_message(Link& link, ByteView message) {
  link.last_heard = net::steady_clock();
  if (!is_user(link.peer.role)) return serve(link, message);
  user_turns_.take(link.id, link.stream->peer().serial, message);
}

void Mesh::serve_user(LinkId id, ByteView request) {
  Link& link = links_.at(id);
  if (link.closing || !link.stream->is_open()) return;
  try {
    serve(link, request);
  } catch (const Malformed& error) {
    log::warn("dropped a link to {}: {}", link.stream->peer().name, error.what());
    link.close(error.what());
  }
}

void Mesh::serve(Link& link, ByteView message) {
  const std::uint8_t kind = kind_of(message);
  if (kind > link_kind_max) {
    if (link.life_heard != link.main().life) return;
    pass_on(link, message);
    // Votes and deliveries can't wait while the turn's other sockets are read.
    if (link.peer.role == Role::estimator) loop_.flush();
  } else if (kind == Relink::kind && is_node(link.peer.role)) {
    on_relink(link, decode<Relink>(message));
  } else if (kind == Ping::kind) {
    answer_ping(link, decode<Ping>(message));
  } else if (kind == Pong::kind && is_node(link.peer.role)) {
    on_pong(link, decode<Pong>(message), ClusterClock::Standing::unopposed);
  } else if (kind == GradedPong::kind && is_node(link.peer.role)) {
    const auto graded = decode<GradedPong>(message);
    on_pong(link, graded.pong, static_cast<ClusterClock::Standing>(graded.standing));
    check_plausible(graded.machine_clock);
    clock_.note_machine(static_cast<NodeId>(link.peer.id), graded.pong.ping_sent, graded.machine_clock,
                        unslewed_.now());
  } else if (kind == StatusRequest::kind && is_user(link.peer.role)) {
    link.stream->send(encode(StatusReply{status_()}));
  }
}

// Each datagram is another station's, whose state has left the cache. Short loops wait for all at once.
void Mesh::preview(std::span<const ByteView> datagrams) {
  previewed_.clear();
  for (const ByteView datagram : datagrams) {
    const auto found = by_session_.find(net::DatagramSeal::session_of(datagram).value_or(0));
    if (found == by_session_.end()) continue;
    prefetch_object(*found->second);
    previewed_.push_back(found->second);
  }
  expected_.clear();
  for (const Link* link : previewed_) expected_.push_back(link->peer);
  node_->expect(expected_);
}

void Mesh::on_datagram(ByteView datagram, const net::SharingSocket::Remote& from) {
  const auto found = by_session_.find(net::DatagramSeal::session_of(datagram).value_or(0));
  if (found == by_session_.end() || found->second->closing) return;
  Link& link = *found->second;
  const auto message = link.seal->open(datagram, opened_);
  if (!message) return;
  link.datagram_source = from;
  try {
    on_message(link, *message);
  } catch (const Malformed& error) {
    drop(link.id, error.what());
  }
}

void Mesh::bring_up(Link& link) {
  if (carries_first_versions(self_.role, link.peer.role)) link.stream->socket().resend_promptly();
  if (link.is_control && link.main().life > 0) link.send(encode(Relink{link.main().life}));
  if (link.is_control) return void(link.up = true);
  // What the kernel holds can't be dropped when it goes stale.
  if (self_.role != Role::store && link.peer.role != Role::store && is_node(link.peer.role))
    link.stream->socket().hold_little_unsent();
  // The newer link wins: the older one is from before a restart or a cut.
  if (const auto old = up_.find(link.peer); old != up_.end()) drop(old->second->id, "replaced by a new link");
  link.up = true;
  up_[link.peer] = &link;
  users_ += is_user(link.peer.role) ? 1 : 0;
  if (link.peer.role == Role::station) {
    by_session_[link.seal.emplace(*link.stream, net::DatagramSeal::Side::listener).session()] = &link;
  }
  node_->on_link_up(now(), link.peer);
}

// A peer whose machine still takes our bytes is only slow or stopped, and a handshake would add to its work.
// A connection that loses them is given up, as TCP would try again ever more seldom.
void Mesh::on_silence(Link& connection, Duration steady) {
  Link& link = connection.main();
  if (!link.up || !connection.up ||
      connection.stream->socket().is_unanswered_for(node_silence_max - tick_interval) ||
      steady - link.suspect_since.value_or(steady) > suspect_max) {
    connection.close("silent for too long");
  } else if (!link.suspect_since && !link.closing) {
    log::info("lost {}: silent for too long", link.stream->peer().name);
    suspend(link);
  }
}

void Mesh::suspend(Link& link) {
  link.suspect_since = net::steady_clock();
  const Bytes word = encode(Relink{++link.life});
  link.send(word);
  if (link.partner != nullptr && link.partner->up) link.partner->send(word);
  node_->on_link_down(now(), link.peer);
}

void Mesh::on_relink(Link& connection, const Relink& relink) {
  Link& link = connection.main();
  if (relink.life < connection.life_heard) throw Malformed("a link has gone back to a former life");
  connection.life_heard = relink.life;
  if (link.closing || relink.life < link.life) return;
  if (relink.life > link.life) {
    if (relink.life != link.life + 1 || link.suspect_since) throw Malformed("a link has skipped a life");
    suspend(link);
  }
  if (!std::exchange(link.suspect_since, std::nullopt)) return;
  // The other connection may be read a moment later.
  link.last_heard = connection.last_heard;
  if (link.partner != nullptr) link.partner->last_heard = connection.last_heard;
  node_->on_link_up(now(), link.peer);
}

void Mesh::drop(LinkId id, const std::string& cause) {
  const auto entry = links_.extract(id);
  if (entry.empty()) return;
  const Link& link = entry.mapped();
  if (link.partner != nullptr) {
    link.partner->partner = nullptr;
    // A control connection that never came up has lost nothing, and is dialled again.
    if (!link.is_control || link.up) drop(link.partner->id, cause);
  }
  if (link.is_control) return;
  user_turns_.forget(id);
  if (link.dialled) dialled_.erase(link.peer.id);
  if (link.seal) by_session_.erase(link.seal->session());
  if (!link.up) return;
  up_.erase(link.peer);
  if (link.suspect_since) return;
  if (is_node(link.peer.role)) log::info("lost {}: {}", link.stream->peer().name, cause);
  users_ -= is_user(link.peer.role) ? 1 : 0;
  node_->on_link_down(now(), link.peer);
}

void Mesh::tick() {
  const Duration steady = net::steady_clock();
  if (last_tick_ != 0us && steady - last_tick_ > tick_interval + lateness_max)
    listener_.ration_for(rationed_for);
  // After a pause of our own, the silence says nothing about the others.
  const bool paused = steady - std::exchange(last_tick_, steady) > 2 * tick_interval;
  unslewed_.compare(UnslewedClock::raw(), net::steady_clock());
  if (self_.role == Role::estimator) {
    const Duration before = unslewed_.now();
    const Instant machine_clock = wall_clock();
    clock_.observe_own(self_.id, before, machine_clock, unslewed_.now());
  }
  // The bundle may have lost an authority. This thread reads no file.
  loop_.helper().post([tls = tls_] { tls->refresh(); });
  if (const auto loaded = tls_->loaded_version(); std::exchange(judged_by_, loaded) != loaded)
    close_links_no_longer_admitted();
  const Instant by_both_clocks = std::min(now(), wall_clock());
  for (auto& [id, link] : links_) {
    if (!link.stream->is_open()) continue;
    if (!link.expiry) link.expiry = net::expiry_of(link.stream->session());
    // By every clock, so that no step of the machines' clocks can cut the site apart.
    if (std::min(by_both_clocks, link.steady_zero + steady) >= *link.expiry) {
      link.close("its certificate has expired");
      continue;
    }
    if (is_user(link.peer.role)) continue;
    if (paused) link.last_heard = steady;
    const bool to_node = is_node(link.peer.role);
    if (!to_node && steady - link.last_heard > station_silence_max) link.close("silent for too long");
    if (to_node && (link.suspect_since || steady - link.last_heard > node_silence_max))
      on_silence(link, steady);
    if (to_node && link.up &&
        (!std::exchange(link.written, false) || is_due_to_tell_time(link) || asks_all_for_time())) {
      // Any message shows that we are alive, but only an answer tells the time.
      link.stream->send(encode(Ping{unslewed_.now()}));
    }
  }
  for (const NodeId id : to_dial_) {
    if (!dialled_.contains(id)) dialled_[id] = dial(*site_->find_node(id)).id;
  }
  for (const auto& [id, link_id] : dialled_) {
    Link& link = links_.at(link_id);
    if (link.up && !link.closing && link.partner == nullptr && carries_votes(self_.role, link.peer.role))
      dial_control(link);
  }
  ++ticks_;
  tick_timer_.start_in(tick_interval);
}

}  // namespace meridian::node
