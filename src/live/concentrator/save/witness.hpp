#pragma once

#include <map>
#include <set>

#include "node/node.hpp"
#include "wire/frame_audit.hpp"

namespace meridian::concentrator {

// Asks the stores, for a station, whether they have the frames that another concentrator has acknowledged.
class Witness {
 public:
  explicit Witness(node::Host& host) : host_(host) {}

  void on_audit(const site::Site& site, StationId station,
                const wire::LinkAudit& audit);  // Throws Malformed.
  void on_answer(NodeId store, const wire::StoreAudited& audited);
  void tick();

 private:
  struct Inquiry {
    std::uint64_t salt = 0;
    Duration began{};
    std::set<NodeId> awaited;
    Bytes holders;  // How many, for each entry.
  };

  void answer(StationId station, const Inquiry& inquiry);

  node::Host& host_;
  std::map<StationId, Inquiry> inquiries_;
};

}  // namespace meridian::concentrator
