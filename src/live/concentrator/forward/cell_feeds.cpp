#include "concentrator/forward/cell_feeds.hpp"

#include <algorithm>

#include "site/roster.hpp"

namespace meridian::concentrator {
namespace {

bool reaches_majority(const Feed& feed, Instant now) {
  return 2 * feed.replicas_reached(now) > site::estimator_count;
}

// In any of the site's models, so that frames flow across a change.
std::map<StationId, std::set<CellId>> cells_by_station(const site::Site& site,
                                                       const std::string& concentrator) {
  std::map<StationId, std::set<CellId>> cells;
  for (const site::ModelVersion& version : site.models) {
    for (const grid::Station& station : version.model->stations) {
      if (std::ranges::count(station.concentrators, concentrator) == 0) continue;
      cells[station.id].insert(station.cells.begin(), station.cells.end());
      if (station.cells.empty()) cells[station.id].insert(1);
    }
  }
  return cells;
}

}  // namespace

CellFeeds::CellFeeds(node::Host& host, site::SitePtr site) : host_(host) { on_site(std::move(site)); }

Feed& CellFeeds::feed_of(CellId cell) {
  return feeds_.try_emplace(cell, host_, site_->settings).first->second;
}

void CellFeeds::on_site(site::SitePtr site) {
  site_ = std::move(site);
  routes_ = {{&feed_of(1)}};
  route_of_.clear();
  const site::NodeSpec* self = site_->find_node(host_.self());
  if (site_->cell_count() == 1 || self == nullptr) return;
  for (const auto& [station, cells] : cells_by_station(*site_, self->name)) {
    std::vector<Feed*> route;
    for (const CellId cell : cells) route.push_back(&feed_of(cell));
    route_of_.resize(station + 1);
    route_of_[station] = std::ranges::find(routes_, route) - routes_.begin();
    if (route_of_[station] == routes_.size()) routes_.push_back(std::move(route));
  }
  for (const auto& [station, configuration] : latest_configurations_) {
    for (Feed* feed : feeds_of(station)) feed->announce(configuration);
  }
}

void CellFeeds::on_link_up(NodeId estimator) {
  if (const site::NodeSpec* node = site_->find_node(estimator))
    (by_estimator_[estimator] = &feed_of(node->cell))->on_link_up(estimator);
}

void CellFeeds::on_link_down(NodeId estimator) {
  if (const auto entry = by_estimator_.extract(estimator)) entry.mapped()->on_link_down(estimator);
}

void CellFeeds::on_wanted(Instant now, NodeId estimator, wire::FeedWanted wanted) {
  if (const auto found = by_estimator_.find(estimator); found != by_estimator_.end())
    found->second->on_wanted(now, estimator, wanted);
}

void CellFeeds::on_recall(NodeId estimator, wire::FeedRecall recall) {
  if (const auto found = by_estimator_.find(estimator); found != by_estimator_.end())
    found->second->on_recall(estimator, recall);
}

void CellFeeds::on_phasors(NodeId estimator, const wire::FeedPhasors& phasors) {
  if (const auto found = by_estimator_.find(estimator); found != by_estimator_.end())
    found->second->on_phasors(phasors);
}

void CellFeeds::announce(const frames::ConfigurationPtr& configuration) {
  latest_configurations_[configuration->station] = configuration;
  for (Feed* feed : feeds_of(configuration->station)) feed->announce(configuration);
}

void CellFeeds::forget(StationId station) {
  latest_configurations_.erase(station);
  predecessors_.erase(station);
  for (auto& [cell, feed] : feeds_) feed.forget(station);
}

void CellFeeds::add(Instant now, const wire::FrameRecord& record, bool on_time) {
  for (Feed* feed : feeds_of(record.station)) feed->add(now, record, on_time);
}

void CellFeeds::add_predecessors(Instant now, frames::FrameShape shape, const wire::FrameRecord& record,
                                 bool on_grid, bool on_time) {
  Predecessors& known = predecessors_.try_emplace(record.station, site_->settings.rate).first->second;
  const auto add_all = [&](const Bytes& records, bool are_on_time) {
    for (Reader reader(records); !reader.done();) {
      wire::FrameRecord due = wire::read_frame_record(reader);
      due.delay_ms = record.delay_ms;  // No estimator reads it, and a repeat takes no bytes.
      add(now, due, are_on_time);
    }
  };
  if (on_grid) add_all(known.release(record.slot), on_time);
  // The later frame has overtaken this one, and its slot may be about to close.
  add_all(known.offer(shape, record), true);
}

void CellFeeds::set_stations(const std::vector<wire::FeedStation>& stations) {
  std::map<const Feed*, std::vector<wire::FeedStation>> heard;
  for (const wire::FeedStation& station : stations) {
    for (const Feed* feed : feeds_of(station.station)) heard[feed].push_back(station);
  }
  for (auto& [cell, feed] : feeds_) {
    feed.may_be_quiet = site_->grouping.keeps_links_apart();
    feed.set_stations(std::move(heard[&feed]));
  }
}

void CellFeeds::tell_lead(std::vector<Duration> leads) {
  const auto middle = leads.begin() + std::ssize(leads) / 2;
  std::ranges::nth_element(leads, middle);
  const bool far = !leads.empty() && abs(*middle) > wire::feed_early_max / 2;
  const Duration lead =
      far ? std::clamp<Duration>(*middle, -wire::FeedLead::most, wire::FeedLead::most) : 0us;
  if (std::exchange(lead_, lead) == 0us && !far) return;
  for (const auto& [estimator, feed] : by_estimator_)
    host_.send({Role::estimator, estimator}, wire::FeedLead{lead});
}

void CellFeeds::send_due(Instant now, Slot complete_through, Flush flush) {
  // A station that moves to another concentrator leaves its next frame's predecessor here.
  const Slot first = std::max(std::exchange(released_through_, complete_through),
                              complete_through - site_->settings.rate.slots_in(wire::feed_late_max)) +
                     1;
  for (Slot slot = first; slot <= complete_through; ++slot) {
    for (auto& [station, known] : predecessors_) {
      const Bytes records = known.release(slot);
      for (Reader reader(records); !reader.done();) add(now, wire::read_frame_record(reader), true);
    }
  }
  for (auto& [cell, feed] : feeds_) feed.send_due(now, complete_through, flush);
}

wire::Pressure CellFeeds::review_pressure(Instant now) {
  wire::Pressure highest = wire::Pressure::calm;
  for (auto& [cell, feed] : feeds_) highest = std::max(highest, feed.review_pressure(now));
  return highest;
}

std::size_t CellFeeds::replicas_reached(Instant now) const {
  std::size_t count = 0;
  for (const auto& [cell, feed] : feeds_) count += feed.replicas_reached(now);
  return count;
}

bool CellFeeds::reaches_a_cell(Instant now) const {
  return std::ranges::any_of(feeds_, [&](const auto& entry) { return reaches_majority(entry.second, now); });
}

bool CellFeeds::reaches_a_cell_of(StationId station, Instant now) const {
  return std::ranges::any_of(feeds_of(station),
                             [&](const Feed* feed) { return reaches_majority(*feed, now); });
}

}  // namespace meridian::concentrator
