#pragma once

#include <map>

#include "logbook/links.hpp"
#include "logbook/messages.hpp"
#include "net/stream.hpp"

namespace meridian::logbook {

// Real connections to the stores of one shard, which it dials again whenever they fail or fall silent.
class KeeperLinks final : public Links {
 public:
  // `listener` hears nothing until the loop's next turn.
  KeeperLinks(net::Loop& loop, site::SitePtr site, net::TlsPtr tls, std::size_t shard,
              LinkListener& listener);

  void set_site(site::SitePtr site) { site_ = std::move(site); }
  [[nodiscard]] std::vector<NodeId> keepers() const override { return site_->shards.at(shard_).stores; }
  void send(NodeId store, ByteView message) override;
  void renew() override;

 private:
  struct Link {
    std::unique_ptr<net::Stream> stream;
    Duration next_dial{};
    bool is_open = false;
  };

  void tend();
  void dial(NodeId store);
  void drop(NodeId store);

  net::Loop& loop_;
  site::SitePtr site_;
  net::TlsPtr tls_;
  std::size_t shard_;
  LinkListener& listener_;
  std::map<NodeId, Link> links_;
  bool is_renewing_ = false;
  net::Timer timer_{loop_, [this] { tend(); }};
};

}  // namespace meridian::logbook
