#include "client/gateway_link.hpp"

#include "base/error.hpp"

namespace meridian::client {

GatewayLink::GatewayLink(net::Loop& loop, const net::Address& address, net::TlsPtr tls,
                         net::Stream::Handlers handlers)
    : stream_(std::in_place, loop, address, std::move(tls), std::move(handlers), net::Stream::Limits{}) {}

GatewayLink::GatewayLink(net::Loop& loop, net::LocalDoor& door, net::Stream::Handlers handlers)
    : local_(net::LocalLink{}) {
  local_->to_client->open(loop, [handlers = std::move(handlers)](const SharedBytes& message) {
    try {
      message ? handlers.on_message(*message) : handlers.on_close("closed by the other end");
    } catch (const Malformed& error) {
      handlers.on_close(error.what());
    }
  });
  if (!door.post(*local_)) local_->to_client->post(nullptr);
}

GatewayLink::~GatewayLink() {
  if (!local_) return;
  local_->to_client->close();
  local_->to_server->post(nullptr);
}

bool GatewayLink::is_on_this_machine() const { return local_ || stream_->socket().ends_on_this_machine(); }

void GatewayLink::send(Bytes message) {
  if (stream_) return stream_->send(message);
  local_->to_server->post(std::make_shared<const Bytes>(std::move(message)));
}

}  // namespace meridian::client
