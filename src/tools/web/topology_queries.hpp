#pragma once

#include <mutex>

#include "switching/feed.hpp"
#include "web/queries.hpp"

namespace meridian::web {

// Serves /api/v1/topology, from any thread. It dials the stores only once somebody asks.
class TopologyQueries {
 public:
  TopologyQueries(site::SitePtr site, net::TlsPtr tls) : site_(std::move(site)), tls_(std::move(tls)) {}

  void set_site(const site::SitePtr& site);
  void post(const Request& request, Answer& answer);
  void get(const Request& request, Answer& answer);

 private:
  switching::Feed& feed();
  std::shared_ptr<const switching::Points> points_of(const grid::ModelPtr& model);

  std::mutex feed_mutex_, points_mutex_;
  site::SitePtr site_;
  net::TlsPtr tls_;
  std::optional<switching::Feed> feed_;
  std::shared_ptr<const switching::Points> points_;
};

}  // namespace meridian::web
