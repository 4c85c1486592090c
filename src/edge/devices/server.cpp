#include "devices/server.hpp"

#include <netinet/tcp.h>
#include <sys/socket.h>

#include "base/error.hpp"
#include "base/log.hpp"
#include "c37118/data.hpp"

namespace meridian::devices {
namespace {

constexpr std::size_t backlog_bytes_free = 1 << 20;
// Frames that have waited behind a silent station's, or for this process, go out all at once.
constexpr Duration backlog_span_max = 20s;

}  // namespace

Bytes answer_command(const c37118::Configuration& configuration, ByteView frame, Instant now,
                     bool& streaming) {
  using c37118::Command;
  using c37118::FrameType;
  const auto command = c37118::decode_command(frame);
  if (!command || c37118::read_header(frame)->stream_id != configuration.stream_id) return {};
  const c37118::Stamp stamp = c37118::stamp_of(now, configuration.time_base);
  const auto describe_as = [&](FrameType type) {
    c37118::Configuration typed = configuration;
    typed.type = type;
    // What a CFG-2's analog unit means is up to its user, but a client would multiply by a CFG-3's.
    for (c37118::Pmu& pmu : typed.pmus) {
      if (type != FrameType::cfg3 || pmu.is_from_cfg3) continue;
      for (c37118::AnalogChannel& analog : pmu.analogs) analog.scale = 1;
    }
    try {
      return c37118::encode_configuration_frames(typed, stamp);
    } catch (const Error&) {
      return Bytes{};  // It doesn't fit this type, and the protocol has no way to say so.
    }
  };
  switch (*command) {
    case Command::stop:
    case Command::start:
      streaming = *command == Command::start;
      return {};
    case Command::send_header:
      return c37118::encode_frame({FrameType::header, configuration.stream_id, stamp}, as_bytes("Meridian"));
    case Command::send_cfg1:
      return describe_as(FrameType::cfg1);
    case Command::send_cfg2:
      return describe_as(FrameType::cfg2);
    case Command::send_cfg3:
      return describe_as(FrameType::cfg3);
  }
  return {};
}

DeviceServer::DeviceServer(net::Loop& loop, const net::Address& address, c37118::Configuration configuration,
                           std::size_t clients_max)
    : loop_(loop),
      configuration_(std::move(configuration)),
      clients_max_(clients_max),
      socket_(net::Socket::listen_tcp(address)),
      readable_(loop, net::Event::On::readable, socket_.descriptor(), [this] { accept_client(); }) {
  readable_.start();
}

// Not a net::Listener, which has a thread of its own: one process may stand for thousands of devices.
void DeviceServer::accept_client() {
  const int descriptor = accept4(socket_.descriptor(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
  if (descriptor < 0) return;
  const auto connection = std::make_shared<net::Connection>(net::Connection{net::Socket(descriptor)});
  if (clients_.size() >= clients_max_ || (allowed_ && !allowed_->contains(connection->socket.remote())))
    return;
  connection->socket.set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  // One that vanishes while it gets no data would keep its place for ever. This frees it in 15 s.
  connection->socket.set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  connection->socket.set_option(IPPROTO_TCP, TCP_KEEPIDLE, 5);
  connection->socket.set_option(IPPROTO_TCP, TCP_KEEPINTVL, 2);
  connection->socket.set_option(IPPROTO_TCP, TCP_KEEPCNT, 5);
  const auto client = clients_.emplace(clients_.end());
  const auto on_bytes = [this, client](ByteView bytes) {
    client->splitter.feed(bytes, [&](const c37118::Header&, ByteView frame) {
      write(*client, answer_command(configuration_, frame, wall_clock(), client->streaming));
    });
  };
  client->stream.emplace(
      loop_, connection,
      net::Stream::Handlers{.on_bytes = on_bytes,
                            .on_close = [this, client](const std::string&) { clients_.erase(client); }},
      net::Stream::Limits{.queued_bytes = SIZE_MAX});
}

void DeviceServer::write(Client& client, ByteView bytes) const {
  net::Stream& stream = *client.stream;
  stream.write(bytes);
  if (!stream.is_open() || stream.queued_bytes() <= backlog_bytes_free) return;
  const std::size_t frames = stream.queued_bytes() / c37118::data_frame_bytes(configuration_);
  if (static_cast<double>(frames) <= to_seconds(backlog_span_max) * configuration_.frames_per_second())
    return;
  log::warn("client {} is dropped, as it reads too slowly", net::address_of(stream.remote()).text());
  stream.close("it reads too slowly");
}

void DeviceServer::announce(c37118::Configuration configuration) {
  set_configuration(std::move(configuration));
  for (Client& client : clients_) client.is_owed_the_configuration = true;
}

void DeviceServer::send(ByteView frame) {
  for (Client& client : clients_) {
    if (!client.streaming) continue;
    if (std::exchange(client.is_owed_the_configuration, false))
      write(client, c37118::encode_configuration(configuration_));
    write(client, frame);
  }
}

}  // namespace meridian::devices
