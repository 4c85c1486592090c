#pragma once

#include <set>

#include "archive/sighting.hpp"
#include "node/node.hpp"

namespace meridian::archive {

// An estimator's memory of how far each store's disk had come. If all the stores lose theirs, or are put back
// from backups, nobody else knows that there was more. A concentrator's word isn't trusted for this.
// TrailKeeper takes its place once the upgrade to release 0.4 is finished.
class StoreWitness {
 public:
  StoreWitness(node::Host& host, const site::SitePtr& site);

  void on_link_up(NodeId store);
  void on_link_down(NodeId store) { linked_.erase(store); }
  void on_sighting(NodeId store, const Sighting& sighting);

 private:
  void load();
  void tell(NodeId store);

  node::Host& host_;
  const site::SitePtr& site_;
  node::Worker& worker_;
  std::vector<Sighting> sightings_;
  std::set<NodeId> linked_;
  bool is_busy_ = true;
  bool is_loaded_ = false;
  bool has_new_store_ = false;
  Duration next_saving_{};  // By steady time.
};

}  // namespace meridian::archive
