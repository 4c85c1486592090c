#pragma once

#include <tsl/robin_map.h>

#include <map>
#include <memory_resource>

#include "net/shared_packets.hpp"
#include "node/cluster_clock.hpp"
#include "node/link_messages.hpp"
#include "node/node.hpp"
#include "node/unslewed_clock.hpp"
#include "node/user_turns.hpp"

namespace meridian::node {

// Whether a node of the first role dials one of the second. Between equals, the lower id dials.
constexpr bool dials(Role from, Role to) {
  if (from == Role::store) return to == Role::store;
  return is_node(from) && (to == Role::estimator || to == Role::store);
}

// One node's real links: dials, admits, keeps alive and drops them, and tells the Node.
class Mesh {
 public:
  // Links. No one credential can take them all, nor viewers the operators' way in.
  static constexpr std::size_t users_max = 4096;
  static constexpr std::size_t users_per_credential_max = users_max / 2;
  static constexpr std::size_t kept_for_operators = 64;

  // `status` answers a status request, as JSON.
  Mesh(net::Loop& loop, site::SitePtr site, site::NodeSpec self, net::TlsPtr tls,
       std::function<std::string()> status, NoteAccess note_access);

  void start(Node& node);  // Before the loop runs.

  [[nodiscard]] Instant now() const { return clock_.now(wall_clock(), unslewed_.now()); }
  [[nodiscard]] const site::Site& site() const { return *site_; }
  [[nodiscard]] std::vector<std::string> linked_nodes() const;

  // As in Host.
  bool send(Peer to, ByteView message);
  bool send_shared(Peer to, const SharedBytes& message);
  bool send_control(Peer to, ByteView message);
  bool send_datagram(Peer to, ByteView message);
  [[nodiscard]] std::size_t queued_bytes(Peer to) const;
  [[nodiscard]] std::size_t unsent_bytes(Peer to) const;
  [[nodiscard]] std::size_t undelivered_bytes(Peer to) const;
  [[nodiscard]] bool is_left_unread(Peer by) const;
  void note_stations_time(StationsTime time) { clock_.note(time); }
  [[nodiscard]] bool time_has_witness() const { return clock_.has_witness(); }
  [[nodiscard]] bool time_is_proven() const { return clock_.is_proven(); }
  [[nodiscard]] bool time_is_tentative() const { return clock_.is_tentative(); }
  [[nodiscard]] Duration unslewed_time() const { return unslewed_.now(); }
  [[nodiscard]] bool time_is_in_doubt() const { return clock_.is_in_doubt(unslewed_.now()); }
  [[nodiscard]] const Identity* identity_of(Peer peer) const;
  void note_read(Peer user, Access read);
  void disconnect(Peer peer);
  void adopt_site(site::SitePtr site);

 private:
  using LinkId = std::uint32_t;

  struct Link {
    LinkId id = 0;
    Peer peer;
    bool dialled = false;
    bool up = false;
    bool written = false;  // Since the last tick.
    bool closing =
        false;  // Until the stream reports it. Asking the stream would cost a frame two cache misses.
    bool is_control = false;
    bool told_time = false;
    Link* partner = nullptr;  // A link's control connection, and the other way round.
    Duration last_heard{};
    std::optional<Instant> expiry;  // Of its certificate. To read that at every tick takes microseconds.
    std::uint32_t life = 0;         // See Relink. A control connection goes by its link's.
    std::uint32_t life_heard = 0;   // Of what arrives on this connection now.
    std::optional<Duration> suspect_since;  // The Node takes it to be down.
    std::optional<net::SharingSocket::Remote> datagram_source;
    std::optional<net::DatagramSeal> seal;
    std::unique_ptr<net::Stream> stream;
    Instant steady_zero = wall_clock() - net::steady_clock();  // As it began.

    template <class AnyBytes>
    void send(const AnyBytes& message) {
      written = true;
      stream->send(message);
    }

    Link& main() { return is_control && partner != nullptr ? *partner : *this; }

    void close(const std::string& cause) {
      closing = true;
      stream->close(cause);
    }
  };

  struct PeerHash {
    std::size_t operator()(Peer peer) const {
      return (peer.id * 8 + static_cast<unsigned>(peer.role)) * 0x9E3779B9ULL >> 8;
    }
  };

  [[nodiscard]] bool should_dial(const site::NodeSpec& node) const;
  [[nodiscard]] bool takes_time_from(Role role) const;
  [[nodiscard]] bool is_due_to_tell_time(const Link& link) const;
  [[nodiscard]] bool asks_all_for_time() const;
  void answer_ping(Link& link, const Ping& ping);
  void on_pong(Link& link, const Pong& pong, ClusterClock::Standing standing);
  [[nodiscard]] std::optional<Peer> admit(const Identity& identity, LinkId id) const;
  [[nodiscard]] bool still_admitted(const Link& link) const;
  [[nodiscard]] Link* find(Peer peer) const;
  [[nodiscard]] bool has_room_for(Role role, const Identity& identity) const;
  Link& add_link();
  net::Stream::Handlers handlers_for(Link& link);
  Link& dial(const site::NodeSpec& node);
  void dial_control(Link& link);
  void join_control(Link& control, const JoinControl& join);
  void on_accepted(const net::ConnectionPtr& connection);
  void on_first_message(Link& link, ByteView message);
  void on_join(Link& link, const Join& join);
  void on_message(Link& link, ByteView message);
  void serve(Link& link, ByteView message);
  void serve_user(LinkId id, ByteView request);
  void pass_on(const Link& link, ByteView message);
  void preview(std::span<const ByteView> datagrams);
  void on_datagram(ByteView datagram, const net::SharingSocket::Remote& from);
  void bring_up(Link& link);
  void on_silence(Link& connection, Duration steady);
  void suspend(Link& link);
  void on_relink(Link& connection, const Relink& relink);
  void drop(LinkId id, const std::string& cause);
  void close_links_no_longer_admitted();
  void tick();

  net::Loop& loop_;
  site::SitePtr site_;
  site::NodeSpec self_;
  net::TlsPtr tls_;
  Node* node_ = nullptr;
  std::function<std::string()> status_;
  NoteAccess note_access_;
  ClusterClock clock_;
  UnslewedClock unslewed_;  // Its steady clock.
  LinkId last_link_id_ = 0;
  std::pmr::unsynchronized_pool_resource link_memory_;  // Keeps them on a few pages, not among TLS buffers.
  std::pmr::map<LinkId, Link> links_{&link_memory_};
  tsl::robin_map<Peer, Link*, PeerHash> up_;
  std::size_t users_ = 0;
  tsl::robin_map<std::uint64_t, Link*> by_session_;
  std::vector<NodeId> to_dial_;
  std::map<NodeId, LinkId> dialled_;
  std::set<NodeId> refused_;  // For their release. Each is logged once.
  Duration last_tick_{};
  std::uint64_t ticks_ = 0;
  net::Tls::Version judged_by_{};  // The credential that the open links were last checked against.
  Bytes opened_, sealed_;
  std::vector<const Link*> previewed_;  // Reused, like the next.
  std::vector<Peer> expected_;
  UserTurns user_turns_;
  net::Timer tick_timer_;
  std::optional<net::SharingSocket> datagrams_;
  net::Listener listener_;
};

}  // namespace meridian::node
