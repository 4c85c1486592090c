#include "devices/data_ports.hpp"

#include "c37118/big_endian.hpp"
#include "c37118/frame.hpp"
#include "devices/address.hpp"

namespace meridian::devices {

struct DataPorts::Port {
  Port(net::Loop& loop, net::Socket bound)
      : socket(loop, std::move(bound),
               [this](ByteView datagram, const net::Endpoint& from) { deliver(datagram, from); }) {}

  void deliver(ByteView datagram, const net::Endpoint& from) {
    const std::uint32_t host = from.sin_addr.s_addr;
    const bool has_header = datagram.size() >= c37118::header_bytes && datagram[0] == c37118::sync_byte;
    auto found = has_header ? readers.find({host, c37118::load<std::uint16_t>(&datagram[4])}) : readers.end();
    if (found == readers.end()) {
      // The rest of a long frame, or a stream with an unexpected id: both only make sense for a host's only
      // stream.
      found = readers.lower_bound({host, 0});
      if (found == readers.end() || std::next(found) != readers.upper_bound({host, 0xFFFF})) return;
    }
    for (const Subscription* reader : found->second) reader->handler_(datagram);
  }

  std::map<Source, std::vector<const Subscription*>> readers;  // None is empty.
  net::DatagramSocket socket;
};

DataPorts::Subscription::Subscription(DataPorts& ports, const net::Address& local,
                                      const net::Endpoint& device, std::uint16_t stream_id, Handler handler,
                                      net::Socket bound)
    : device_(device), source_(device.sin_addr.s_addr, stream_id), handler_(std::move(handler)) {
  if (local.port != 0) port_ = ports.ports_[local.text()].lock();
  if (!port_)
    port_ = std::make_shared<Port>(ports.loop_,
                                   bound.descriptor() >= 0 ? std::move(bound) : net::Socket::bind_udp(local));
  if (local.port != 0) ports.ports_[local.text()] = port_;
  if (is_multicast_group(local.host)) group_ = net::resolve(local);
  join_group();
  std::vector<const Subscription*>& readers = port_->readers[source_];
  if (!readers.empty() && readers.front()->device_.sin_port != device.sin_port) {
    throw Error("another address already takes stream {} of that host on port {}", stream_id, local.port);
  }
  readers.push_back(this);
}

DataPorts::Subscription::~Subscription() {
  is_shared() ? std::erase(port_->readers.at(source_), this) : port_->readers.erase(source_);
}

bool DataPorts::Subscription::is_shared() const { return port_->readers.at(source_).size() > 1; }

void DataPorts::Subscription::join_group() const {
  if (group_) port_->socket.join_group(*group_, device_);
}

void DataPorts::Subscription::send(ByteView datagram) const { port_->socket.send(datagram, device_); }

const net::Socket& DataPorts::Subscription::socket() const { return port_->socket.socket(); }

}  // namespace meridian::devices
