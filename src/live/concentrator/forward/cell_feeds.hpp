#pragma once

#include "concentrator/forward/feed.hpp"
#include "concentrator/forward/predecessors.hpp"
#include "wire/pressure.hpp"

namespace meridian::concentrator {

// A Feed for each cell, which hears only of the stations that the cell uses.
class CellFeeds {
 public:
  CellFeeds(node::Host& host, site::SitePtr site);

  void on_site(site::SitePtr site);
  void on_link_up(NodeId estimator);
  void on_link_down(NodeId estimator);
  void on_wanted(Instant now, NodeId estimator, wire::FeedWanted wanted);
  void on_recall(NodeId estimator, wire::FeedRecall recall);
  void on_phasors(NodeId estimator, const wire::FeedPhasors& phasors);

  void announce(const frames::ConfigurationPtr& configuration);
  void forget(StationId station);
  void add(Instant now, const wire::FrameRecord& record, bool on_time);
  // For a signed station's frame, after add() unless it lies between two slots. It goes up once more, beside
  // the next frame, which is of no use without it.
  void add_predecessors(Instant now, frames::FrameShape shape, const wire::FrameRecord& record, bool on_grid,
                        bool on_time);
  void set_stations(const std::vector<wire::FeedStation>& stations);
  // The leads of the stations that are heard. See wire::FeedLead.
  void tell_lead(std::vector<Duration> leads);
  void send_due(Instant now, Slot complete_through, Flush flush);
  // Every 50 ms or so. The highest of its cells.
  wire::Pressure review_pressure(Instant now);

  [[nodiscard]] std::size_t replicas_reached(Instant now) const;
  // Whether a majority of some cell's replicas hears this concentrator; or of some cell that uses the
  // station. One is enough, or a lost cell would drive its neighbours' stations from every concentrator.
  [[nodiscard]] bool reaches_a_cell(Instant now) const;
  [[nodiscard]] bool reaches_a_cell_of(StationId station, Instant now) const;

 private:
  Feed& feed_of(CellId cell);
  [[nodiscard]] std::span<Feed* const> feeds_of(StationId station) const {
    return routes_[station < route_of_.size() ? route_of_[station] : 0];
  }

  node::Host& host_;
  site::SitePtr site_;
  std::map<CellId, Feed> feeds_;
  Duration lead_{};
  std::map<NodeId, Feed*> by_estimator_;  // Those that are linked.
  // Each distinct set of cells once, so that a frame's look-up stays in the cache. The first is for a
  // station that no model cuts into cells.
  std::vector<std::vector<Feed*>> routes_;
  std::vector<std::uint16_t> route_of_;  // By station id.
  std::map<StationId, frames::ConfigurationPtr> latest_configurations_;
  std::map<StationId, Predecessors> predecessors_;
  Slot released_through_ = 0;
};

}  // namespace meridian::concentrator
