#pragma once

#include "base/log.hpp"
#include "client/subscription.hpp"

namespace meridian::gateway {

// A subscription inside a node. A program of its own ends when a gateway refuses it; a node must not, since
// that gateway may merely be a moment behind on a change of model.
class NodeSubscription : public client::Subscription {
 public:
  NodeSubscription(net::Loop& loop, site::SitePtr site, net::TlsPtr tls, client::Options options,
                   client::Handlers handlers)
      : Subscription(loop, std::move(site), std::move(tls), std::move(options),
                     outlasting_refusals(std::move(handlers))) {}

 private:
  static client::Handlers outlasting_refusals(client::Handlers handlers) {
    handlers.on_refusal = [](const std::string& cause) { log::warn("a feed was refused by {}", cause); };
    return handlers;
  }
};

}  // namespace meridian::gateway
