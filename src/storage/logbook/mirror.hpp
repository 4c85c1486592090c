#pragma once

#include "logbook/book_client.hpp"
#include "logbook/keeper_links.hpp"

namespace meridian::logbook {

// A BookClient on real connections.
class Mirror final : public BookClient {
 public:
  Mirror(net::Loop& loop, site::SitePtr site, net::TlsPtr tls, Span span,
         std::function<void(const Entry&)> on_news = {}, Volume volume = {}, std::size_t shard = 0)
      : BookClient(connections_, span, std::move(on_news), volume),
        loop_(loop),
        connections_(loop, std::move(site), std::move(tls), shard, *this) {}

  void set_site(site::SitePtr site) { connections_.set_site(std::move(site)); }

  // For a loop that nothing else runs. False if the time ran out.
  bool run_until(Duration patience, const std::function<bool()>& condition) {
    for (const Duration end = net::steady_clock() + patience; !condition() && net::steady_clock() < end;)
      loop_.run_turn();
    return condition();
  }

 private:
  net::Loop& loop_;
  KeeperLinks connections_;
};

}  // namespace meridian::logbook
