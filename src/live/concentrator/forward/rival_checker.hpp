#pragma once

#include <deque>
#include <map>

#include "concentrator/station.hpp"
#include "frames/proof.hpp"
#include "node/node.hpp"

namespace meridian::concentrator {

// Finds the genuine frame among the copies that come for a signed station's slot after the first. Forgeries
// must not use up the places for a slot's copies, so only a genuine one is passed on. This only spares the
// estimators, which check everything themselves.
//
// A forgery displaces nothing unless it comes first, so the newest is checked first. Stations take turns, a
// few signatures at a time, so that one's flood doesn't hold up another.
class RivalChecker {
 public:
  struct Rival {
    Origin origin;
    Slot slot = 0;
    frames::ConfigurationPtr configuration;
    Bytes bytes;

    [[nodiscard]] wire::FrameRecord record() const;
  };
  // Once a slot has its genuine frame, its other rivals count as forged unchecked.
  using OnVerdict = std::function<void(Instant now, const Rival& rival, bool genuine)>;

  RivalChecker(node::Host& host, const site::SitePtr& site, OnVerdict on_verdict);

  void on_site(const site::SitePtr& site) {
    verifier_ = std::make_shared<frames::Verifier>(site, site::mac_secrets(*site, Role::concentrator),
                                                   Role::concentrator);
  }
  [[nodiscard]] const frames::Verifier& verifier() const { return *verifier_; }
  // False if the station's oldest rival had to be dropped with no verdict.
  bool add(Origin origin, const frames::ConfigurationPtr& configuration, const wire::FrameRecord& record);
  // Call it once the sockets have been read.
  void start_checks();

 private:
  struct Queue {
    std::deque<Rival> waiting;
    bool in_check = false;
  };

  void start_check(StationId station, Queue& queue);

  node::Worker& worker_;
  std::shared_ptr<const frames::Verifier> verifier_;
  OnVerdict on_verdict_;
  std::map<StationId, Queue> queues_;
  std::size_t waiting_bytes_ = 0;
};

}  // namespace meridian::concentrator
