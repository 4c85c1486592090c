#pragma once

#include <list>

#include "c37118/configuration.hpp"
#include "c37118/splitter.hpp"
#include "net/allowed_peers.hpp"
#include "net/stream.hpp"

namespace meridian::devices {

// The device's side of C37.118 over TCP: answers commands, and streams to the clients that have asked.
class DeviceServer {
 public:
  // A client beyond `clients_max` is turned away, and one that falls behind by both 1 MB and 20 s is dropped.
  // Port 0 takes any. Throws Error.
  DeviceServer(net::Loop& loop, const net::Address& address, c37118::Configuration configuration,
               std::size_t clients_max = 8);

  [[nodiscard]] std::uint16_t port() const { return socket_.local_port(); }
  [[nodiscard]] const c37118::Configuration& configuration() const { return configuration_; }
  void set_configuration(c37118::Configuration configuration) { configuration_ = std::move(configuration); }
  // The same, and each present client is sent it before its next frame, however long its data stays off.
  void announce(c37118::Configuration configuration);

  void allow_only(net::AllowedPeers peers) { allowed_ = std::move(peers); }

  void send(ByteView frame);

 private:
  struct Client {
    std::optional<net::Stream> stream;
    c37118::Splitter splitter;
    bool streaming = false;
    bool is_owed_the_configuration = false;
  };

  void accept_client();
  void write(Client& client, ByteView bytes) const;

  net::Loop& loop_;
  c37118::Configuration configuration_;
  std::size_t clients_max_;
  std::optional<net::AllowedPeers> allowed_;
  net::Socket socket_;
  net::Event readable_;
  std::list<Client> clients_;
};

// What a device sends back for a frame from a client, which is nothing for most. Sets `streaming` on start
// and stop.
Bytes answer_command(const c37118::Configuration& configuration, ByteView frame, Instant now,
                     bool& streaming);

}  // namespace meridian::devices
