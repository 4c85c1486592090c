#pragma once

#include "net/mailbox.hpp"
#include "node/node.hpp"

namespace meridian::gateway {

// The way to one subscriber: a link of the host's, or a mailbox in this process.
class Outlet {
 public:
  Outlet(node::Host& host, node::Peer peer) : host_(&host), peer_(peer) {}
  explicit Outlet(net::LocalLink link) : local_(std::move(link)) {}

  void send(const SharedBytes& message) const {
    local_ ? local_->to_client->post(message, message->size()) : host_->send_shared(peer_, message);
  }
  void send(const Message auto& message) const { send(std::make_shared<const Bytes>(encode(message))); }

  [[nodiscard]] std::size_t queued_bytes() const {
    return local_ ? local_->to_client->waiting_bytes() : host_->queued_bytes(peer_);
  }

  // On a thin link the kernel holds up to a second's worth, which the host's queue doesn't show.
  [[nodiscard]] std::size_t unsent_bytes() const {
    return local_ ? queued_bytes() : host_->unsent_bytes(peer_);
  }

  void hang_up() const {
    if (!local_) return host_->disconnect(peer_);
    local_->to_server->close();
    local_->to_client->post(nullptr);
  }

 private:
  node::Host* host_ = nullptr;
  node::Peer peer_;
  std::optional<net::LocalLink> local_;
};

}  // namespace meridian::gateway
