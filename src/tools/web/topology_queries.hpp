#pragma once

#include <mutex>

#include "switching/feed.hpp"
#include "switching/report_lineage.hpp"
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
  std::vector<switching::Report> reports_for(const site::Site& site, const grid::ModelPtr& model, Slot slot);
  switching::ReportLineage& lineage_of(const grid::ModelPtr& model);  // Under its mutex.
  void carry_over(const site::Site& site, const grid::ModelPtr& model, Slot slot,
                  std::vector<switching::Report>& arriving);

  std::mutex feed_mutex_, points_mutex_, lineage_mutex_;
  site::SitePtr site_;
  net::TlsPtr tls_;
  std::optional<switching::Feed> feed_;
  std::shared_ptr<const switching::Points> points_;
  std::map<Digest, switching::ReportLineage> lineages_;  // Only that of the last model that was asked for.
};

}  // namespace meridian::web
