#include "station/net_links.hpp"

#include <algorithm>
#include <utility>

namespace meridian::station {
namespace {

// Stations take turns, so that thousands never tick at once.
constexpr std::size_t tick_phases = 5;
constexpr std::size_t ticks_a_credential_check = 2s / Sender::tick_interval;
constexpr Duration unreachable_after = 500ms;
constexpr double busy_share_max = 0.8;
// A live frame waits for one portion of backfill at most, which takes a few tenths of a millisecond.
constexpr int backfill_portion = 100;
constexpr Duration backfill_pause_least = 500us;
constexpr Duration backfill_pause_max = 10ms;

constexpr net::Stream::Limits stream_limits{.message_bytes = 4 << 10, .queued_bytes = 4 << 20};

}  // namespace

struct Hub::Connection {
  NetLinks& owner;
  NodeId concentrator = 0;
  std::optional<net::Stream> stream;
  std::optional<net::DatagramSeal> seal;  // Once the stream is open.
  net::Endpoint remote{};
  bool shares = false;   // An answer has come in a shared packet since the last probe.
  bool dialling = true;  // Or waiting to.
  Instant steady_zero = wall_clock() - net::steady_clock();  // As it began.

  void begin() { owner.connect(*this); }
  void note_progress() const { owner.sender_->on_dial_queued(concentrator); }
};

Hub::Hub(net::Loop& loop, site::SitePtr site, bool share_packets)
    : loop_(loop),
      site_(std::move(site)),
      share_packets_(share_packets),
      socket_(
          loop, {site_->trial ? "127.0.0.1" : "0.0.0.0", 0},
          [this](ByteView datagram, const net::SharingSocket::Remote& from) {
            on_datagram(datagram, from.shares);
          },
          [this](std::span<const ByteView> datagrams) { preview(datagrams); }),
      timer_(loop, [this] { tick(); }),
      backfill_timer_(loop, [this] { send_backfill(); }) {
  timer_.start_in(0ms);
}

Hub::~Hub() = default;

void Hub::preview(std::span<const ByteView> datagrams) {
  previewed_.clear();
  for (const ByteView datagram : datagrams) {
    const auto found = sessions_.find(net::DatagramSeal::session_of(datagram).value_or(0));
    if (found != sessions_.end()) prefetch_object(*previewed_.emplace_back(found->second));
  }
  for (const Connection* connection : previewed_) prefetch_object(connection->owner);
  for (const Depth depth : {Depth::object, Depth::parts, Depth::details}) {
    for (const Connection* connection : previewed_) connection->owner.sender_->prefetch(depth);
  }
}

void Hub::on_datagram(ByteView datagram, bool shared) {
  const auto session = net::DatagramSeal::session_of(datagram);
  const auto found = session ? sessions_.find(*session) : sessions_.end();
  if (found == sessions_.end()) return;
  Connection& connection = *found->second;
  if (const auto message = connection.seal->open(datagram, opened_)) {
    connection.shares |= shared && share_packets_;
    deliver(connection.owner, connection.concentrator, *message);
  }
}

void Hub::send(Connection& connection, ByteView message, bool shared) {
  const ByteView sealed = connection.seal->seal(message, sealed_);
  divert ? divert(sealed, {connection.remote, shared}) : socket_.send(sealed, {connection.remote, shared});
}

void Hub::deliver(NetLinks& station, NodeId concentrator, ByteView message) {
  const bool waits = station.sender_->has_backfill_credit();
  station.sender_->on_message(wall_clock(), concentrator, message);
  if (waits || !station.sender_->has_backfill_credit()) return;
  if (with_credit_.empty()) backfill_timer_.start_in(backfill_pause_);
  with_credit_.push_back(&station);
}

void Hub::end_dial(Connection& connection, bool got_through) {
  if (std::exchange(connection.dialling, false))
    dials_[connection.concentrator].remove(connection, got_through);
}

void Hub::send_backfill() {
  for (int sent = 0; sent < backfill_portion && !with_credit_.empty(); with_credit_.pop_front())
    sent += with_credit_.front()->sender_->send_backfill(wall_clock());
  if (!with_credit_.empty()) backfill_timer_.start_in(backfill_pause_);
}

void Hub::tick() {
  // Backfill gets only this thread's spare time. Each concentrator's credit knows nothing of the others', nor
  // of how many stations share the thread.
  const Duration span = net::steady_clock() - last_tick_;
  const Duration worked = net::thread_cpu_time() - cpu_at_last_tick_;
  last_tick_ += span;
  cpu_at_last_tick_ += worked;
  busy_share_ += (to_seconds(worked) / to_seconds(span + 1us) - busy_share_) / 4;
  backfill_pause_ =
      std::clamp(busy_share_ > busy_share_max ? backfill_pause_ * 4 / 3 : backfill_pause_ * 15 / 16,
                 backfill_pause_least, backfill_pause_max);

  timer_.start_in(Sender::tick_interval / tick_phases);
  tick_phase_ = (tick_phase_ + 1) % tick_phases;
  const Instant now = wall_clock();
  for (std::size_t i = tick_phase_; i < stations_.size(); i += tick_phases) {
    prefetch_ahead(0, (stations_.size() - i) / tick_phases, [&](std::size_t ahead, Depth depth) {
      if (const Sender* sender = stations_[i + ahead * tick_phases]->sender_;
          sender != nullptr && depth < Depth::details)
        sender->prefetch(depth);
    });
    if (stations_[i]->sender_ != nullptr) stations_[i]->tick(now);
  }
}

NetLinks::NetLinks(Hub& hub, net::TlsPtr tls)
    : hub_(hub),
      tls_(std::move(tls)),
      credential_version_(tls_->version()),
      ticks_(hub.stations_.size() / tick_phases) {
  hub_.stations_.push_back(this);
}

NetLinks::~NetLinks() {
  while (!connections_.empty()) hang_up(connections_.back()->concentrator);
  std::erase(hub_.stations_, this);
  std::erase(hub_.with_credit_, this);
}

void NetLinks::prefetch(Depth depth) const {
  if (depth == Depth::object) prefetch_bytes(connections_.data(), connections_.size() * sizeof(void*));
  if (depth != Depth::parts) return;
  for (const auto& connection : connections_) prefetch_object(*connection);
}

void NetLinks::tick(Instant now) {
  if (++ticks_ % ticks_a_credential_check == 0) {
    const auto version = tls_->version();
    if (std::exchange(credential_version_, version) != version)
      sender_->renew_connections(renewal_spread(*hub_.site_));
    // By both clocks, so that a step of this machine's doesn't cut its stations off.
    const auto expired = std::ranges::find_if(connections_, [&](const auto& connection) {
      return connection->seal && connection->stream->is_open() &&
             net::has_expired(connection->stream->session(),
                              std::min(now, connection->steady_zero + net::steady_clock()));
    });
    if (expired != connections_.end()) on_close((*expired)->concentrator, "its certificate has expired");
  }
  sender_->on_tick(now);
}

Hub::Connection* NetLinks::find(NodeId concentrator) {
  const auto found = std::ranges::find(connections_, concentrator, &Hub::Connection::concentrator);
  return found == connections_.end() ? nullptr : found->get();
}

void NetLinks::dial(NodeId concentrator) {
  hang_up(concentrator);
  hub_.dials_[concentrator].add(*connections_.emplace_back(new Hub::Connection{*this, concentrator}));
}

void NetLinks::connect(Hub::Connection& connection) {
  const NodeId concentrator = connection.concentrator;
  const site::NodeSpec* node = hub_.site_->find_node(concentrator);
  if (node == nullptr) return;  // The Sender's dial times out.
  net::Stream::Handlers handlers{
      .on_open = [this, &connection, name = node->name] { on_open(connection, name); },
      .on_message = [this, concentrator](ByteView message) { hub_.deliver(*this, concentrator, message); },
      .on_close = [this, concentrator](const std::string& cause) { on_close(concentrator, cause); }};
  connection.stream.emplace(hub_.loop_, net::Address{node->host, node->link_port}, tls_, std::move(handlers),
                            stream_limits);
}

void NetLinks::on_open(Hub::Connection& connection, const std::string& expected_name) {
  hub_.end_dial(connection, true);
  const Identity& peer = connection.stream->peer();
  if (peer.role != Role::concentrator || peer.name != expected_name ||
      hub_.site_->revoked_serials.contains(peer.serial)) {
    on_close(connection.concentrator, "it showed a revoked certificate, or another node's");
    return;
  }
  connection.remote = connection.stream->remote();
  connection.seal.emplace(*connection.stream, net::DatagramSeal::Side::dialer);
  hub_.sessions_[connection.seal->session()] = &connection;
  sender_->on_connected(wall_clock(), connection.concentrator);
}

void NetLinks::on_close(NodeId concentrator, const std::string& cause) {
  if (on_failure) on_failure(concentrator, cause);
  hang_up(concentrator);
  sender_->on_disconnected(wall_clock(), concentrator);
}

void NetLinks::hang_up(NodeId concentrator) {
  Hub::Connection* connection = find(concentrator);
  if (connection == nullptr) return;
  hub_.end_dial(*connection, false);
  if (connection->seal) hub_.sessions_.erase(connection->seal->session());
  std::erase_if(connections_, [&](const auto& entry) { return entry.get() == connection; });
}

void NetLinks::send(NodeId concentrator, ByteView message) {
  Hub::Connection* connection = find(concentrator);
  if (connection != nullptr && connection->seal) connection->stream->send(message);
}

bool NetLinks::is_unreachable(NodeId concentrator) {
  const Hub::Connection* connection = find(concentrator);
  return connection == nullptr || !connection->seal ||
         connection->stream->socket().is_unanswered_for(unreachable_after);
}

void NetLinks::send_datagram(NodeId concentrator, ByteView message) {
  Hub::Connection* connection = find(concentrator);
  if (connection == nullptr || !connection->seal) return;
  // A probe goes both ways. A concentrator of release 0.3 or before answers only the plain one.
  if (hub_.share_packets_ && kind_of(message) == wire::LinkProbe::kind) {
    connection->shares = false;
    hub_.send(*connection, message, true);
  }
  hub_.send(*connection, message, connection->shares);
}

}  // namespace meridian::station
