#pragma once

#include <map>

#include "devices/shared_stream.hpp"
#include "net/datagrams.hpp"

namespace meridian::devices {

// The UDP ports that devices send data to. Several devices may share one: they are told apart by their host
// and stream id, and datagrams from any other host are ignored. Outlives its subscriptions.
class DataPorts {
  struct Port;
  using Source = std::pair<std::uint32_t, std::uint16_t>;

 public:
  using Handler = std::function<void(ByteView datagram)>;

  // Receives until it is destroyed, which must not be from its handler.
  class Subscription {
   public:
    // Port 0 takes a port of its own. Throws Error if the port can't be had, or has another device's stream
    // of this host and id. One device may have several readers, as while a model respells its address. A port
    // that is opened for this takes `bound`, if that is a socket.
    Subscription(DataPorts& ports, const net::Address& local, const net::Endpoint& device,
                 std::uint16_t stream_id, Handler handler, net::Socket bound = {});
    Subscription(const Subscription&) = delete;
    Subscription& operator=(const Subscription&) = delete;
    ~Subscription();

    // Again, if its port is a group's. Throws Error.
    void join_group() const;
    [[nodiscard]] bool is_shared() const;
    void send(ByteView datagram) const;
    [[nodiscard]] const net::Socket& socket() const;

   private:
    friend Port;

    std::shared_ptr<Port> port_;
    net::Endpoint device_;
    std::optional<net::Endpoint> group_;
    Source source_;
    Handler handler_;
  };

  explicit DataPorts(net::Loop& loop) : loop_(loop) {}

  SharedStream::Lines lines;  // The same readers' TCP connections.

 private:
  net::Loop& loop_;
  std::map<std::string, std::weak_ptr<Port>> ports_;
};

}  // namespace meridian::devices
