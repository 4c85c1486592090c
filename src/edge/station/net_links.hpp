#pragma once

// A Sender's links over real sockets.

#include <tsl/robin_map.h>

#include <deque>

#include "net/shared_packets.hpp"
#include "station/dial_queue.hpp"
#include "station/sender.hpp"
#include "station/store_signatures.hpp"

namespace meridian::station {

class NetLinks;

// What any number of stations on one loop share: the roster, one UDP socket and one timer. Outlives them.
class Hub {
 public:
  // With `share_packets`, its stations do so with each concentrator that shows that it can.
  Hub(net::Loop& loop, site::SitePtr site, bool share_packets = false);
  ~Hub();

  // For the addresses of later dials.
  void set_site(site::SitePtr site) { site_ = std::move(site); }

  // If set, it gets each datagram in place of the socket, to send it from socket() later.
  std::function<void(ByteView sealed, const net::SharingSocket::Remote& to)> divert;
  [[nodiscard]] net::SharingSocket& socket() { return socket_; }

 private:
  friend class NetLinks;
  struct Connection;

  void preview(std::span<const ByteView> datagrams);
  void on_datagram(ByteView datagram, bool shared);
  void send(Connection& connection, ByteView message, bool shared);
  void end_dial(Connection& connection, bool got_through);
  void send_backfill();
  void deliver(NetLinks& station, NodeId concentrator, ByteView message);
  void tick();

  net::Loop& loop_;
  site::SitePtr site_;
  StoreSignatures store_signatures_;
  bool share_packets_;
  net::SharingSocket socket_;
  net::Timer timer_;
  net::Timer backfill_timer_;
  std::deque<NetLinks*> with_credit_;
  std::vector<NetLinks*> stations_;
  std::map<NodeId, DialQueue<Connection>> dials_;  // By concentrator.
  std::size_t tick_phase_ = 0;
  Duration backfill_pause_{};
  double busy_share_ = 0;
  Duration last_tick_{}, cpu_at_last_tick_{};
  tsl::robin_map<std::uint64_t, Connection*> sessions_;
  std::vector<const Connection*> previewed_;
  Bytes opened_, sealed_;
};

class NetLinks final : public Links {
 public:
  // `tls` holds the station's credential.
  NetLinks(Hub& hub, net::TlsPtr tls);
  ~NetLinks() override;

  // From now on `sender` is told of every event and tick, with this machine's time. Its Links may be a
  // wrapper around these.
  void drive(Sender& sender) {
    sender_ = &sender;
    sender.defer_backfill();
  }

  void dial(NodeId concentrator) override;
  void hang_up(NodeId concentrator) override;
  // Both drop the message if the connection isn't open.
  void send(NodeId concentrator, ByteView message) override;
  void send_datagram(NodeId concentrator, ByteView message) override;
  bool is_unreachable(NodeId concentrator) override;
  std::optional<std::string> store_that_signed(ByteView statement, const wire::Voucher& voucher) override {
    return hub_.store_signatures_.signer_of(*hub_.site_, statement, voucher);
  }

  void prefetch(Depth depth) const;  // For sending.

  // Called when a connection ends or can't be made.
  std::function<void(NodeId concentrator, const std::string& cause)> on_failure;

 private:
  friend class Hub;

  void tick(Instant now);
  Hub::Connection* find(NodeId concentrator);
  void connect(Hub::Connection& connection);
  void on_open(Hub::Connection& connection, const std::string& expected_name);
  void on_close(NodeId concentrator, const std::string& cause);

  Hub& hub_;
  net::TlsPtr tls_;
  net::Tls::Version credential_version_;
  std::size_t ticks_ = 0;
  Sender* sender_ = nullptr;
  std::vector<std::unique_ptr<Hub::Connection>> connections_;
};

}  // namespace meridian::station
