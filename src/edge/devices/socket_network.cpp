#include "devices/socket_network.hpp"

#include "base/error.hpp"
#include "net/lookup.hpp"

namespace meridian::devices {
namespace {

class LoopAlarm final : public Alarm {
 public:
  LoopAlarm(net::Loop& loop, std::function<void()> callback) : timer_(loop, std::move(callback)) {}
  void start_in(Duration delay) override { timer_.start_in(delay); }
  void stop() override { timer_.stop(); }

 private:
  net::Timer timer_;
};

net::Address target_of(const DeviceAddress& address, const DeviceSockets& inherited) {
  const bool goes_on = inherited.stream.descriptor() >= 0 || inherited.datagrams.descriptor() >= 0;
  if (!goes_on || inherited.host.empty()) return address.device;
  return {inherited.host, address.device.port};
}

class SocketLine final : public Line {
 public:
  SocketLine(net::Loop& loop, DataPorts& ports, DeviceAddress address, Handlers handlers,
             DeviceSockets& inherited)
      : loop_(loop),
        ports_(ports),
        address_(std::move(address)),
        handlers_(std::move(handlers)),
        inherited_(inherited),
        lookup_(loop, target_of(address_, inherited),
                [this](const std::optional<net::Endpoint>& device, const std::string& failure) {
                  device ? on_resolved(*device) : fail(failure);
                }) {}

  void send(ByteView command) override {
    if (stream_) {
      stream_->stream().write(command);
      return stream_->stream().flush();  // Or it could leave in one write with the next.
    }
    datagrams_->send(command);
    if (answers_ && c37118::decode_command(command) != c37118::Command::start) answers_->send(command);
  }

  [[nodiscard]] bool has_found_its_host() const override { return stream_ || datagrams_; }
  [[nodiscard]] bool has_datagrams_alone() const override {
    return datagrams_ && address_.group.empty() && !datagrams_->is_shared() &&
           !(stream_ && stream_->is_shared());
  }
  void join_group_again() override {
    if (datagrams_) datagrams_->join_group();
  }
  void distrust() override {
    if (stream_) stream_->distrust();
  }
  [[nodiscard]] int descriptor() const override {
    return is_connected() ? stream_->stream().socket().descriptor() : -1;
  }
  void copy_sockets_to(DeviceSockets& sockets) const override {
    if (is_connected()) sockets.stream = stream_->stream().socket().duplicate();
    if (datagrams_) sockets.datagrams = datagrams_->socket().duplicate();
  }

 private:
  [[nodiscard]] bool is_connected() const { return stream_ && stream_->stream().is_open(); }

  // By a copy of the handler, which may destroy this line.
  void fail(const std::string& cause) const { std::function(handlers_.on_failure)(cause); }

  void on_resolved(const net::Endpoint& device) {
    inherited_.host = net::address_of(device).host;
    try {
      if (address_.transport != Transport::tcp) listen_to(device);
    } catch (const Error& error) {
      return fail(error.what());
    }
    if (address_.transport == Transport::udp || address_.transport == Transport::push)
      return handlers_.on_open();
    stream_.emplace(
        loop_, ports_.lines, device, *address_.stream_id,
        net::Stream::Handlers{
            .on_open = handlers_.on_open, .on_bytes = handlers_.on_bytes, .on_close = handlers_.on_hang_up},
        std::move(inherited_.stream));
    if (is_connected()) handlers_.on_open();
  }

  void listen_to(const net::Endpoint& device) {
    const net::Address local = address_.group.empty()
                                   ? net::listening_address(inherited_.host, address_.data_port)
                                   : net::Address{address_.group, address_.data_port};
    datagrams_.emplace(ports_, local, device, *address_.stream_id, handlers_.on_datagram,
                       std::move(inherited_.datagrams));
    if (address_.transport == Transport::udp && !address_.group.empty())
      answers_.emplace(ports_, net::listening_address(inherited_.host, 0), device, *address_.stream_id,
                       handlers_.on_datagram);
  }

  net::Loop& loop_;
  DataPorts& ports_;
  DeviceAddress address_;
  Handlers handlers_;
  DeviceSockets& inherited_;
  net::Lookup lookup_;
  std::optional<SharedStream> stream_;
  // A socket that is bound to a group hears no answer to itself, so those come by another.
  std::optional<DataPorts::Subscription> datagrams_, answers_;
};

}  // namespace

std::unique_ptr<Alarm> SocketNetwork::make_alarm(std::function<void()> callback) {
  return std::make_unique<LoopAlarm>(loop_, std::move(callback));
}

std::unique_ptr<Line> SocketNetwork::open(const DeviceAddress& address, Line::Handlers handlers,
                                          DeviceSockets& inherited) {
  // Later, the resolver may know better than the last connection.
  if (hosts_.insert(address.device.host).second) net::Lookup::remember(address.device.host, inherited.host);
  return std::make_unique<SocketLine>(loop_, ports, address, std::move(handlers), inherited);
}

void await_last_answers(net::Loop& loop, const std::function<bool()>& have_answers) {
  const Duration limit = net::steady_clock() + 500ms;
  net::Timer pause(loop, [&loop] { loop.stop(); });
  while (!have_answers() && net::steady_clock() < limit) {
    pause.start_in(2ms);
    loop.run();
  }
}

}  // namespace meridian::devices
