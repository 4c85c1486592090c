#pragma once

#include "client/feed_traffic.hpp"
#include "client/record.hpp"
#include "net/loop.hpp"
#include "net/tls.hpp"
#include "site/site.hpp"

namespace meridian::client {

// A live feed that fails over between the site's gateways, and says "skipped" itself when none answers.
// On a site with groups of cells it takes each group's cells from that group's gateways.
// Gateways tell it of others that are added, moved or removed.
// Handlers run on the loop. If the gateways refuse the filter and there is no handler for that, Loop::run
// throws Error.
class Subscription {
 public:
  Subscription(net::Loop& loop, site::SitePtr site, net::TlsPtr tls, Options options, Handlers handlers);
  ~Subscription();

  // This machine's clock, unless the gateways' contradict it.
  [[nodiscard]] Instant now() const;
  [[nodiscard]] FeedTraffic take_traffic();  // Since the last call.
  // For a program that follows the site's changes itself, and so may know of gateways that no link tells of.
  void set_site(site::SitePtr site);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace meridian::client
