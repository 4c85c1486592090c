#pragma once

#include "client/joiner.hpp"
#include "gateway/delivery.hpp"

namespace meridian::gateway {

// Turns archived records into what a subscriber of all buses got: for each timestamp the cells' first
// versions as one record, and then each later version.
class Retelling {
 public:
  using Visit = std::function<void(const client::Estimate&, const grid::ModelPtr&)>;

  // If `cells` has any, the others' records are passed over.
  Retelling(const site::Site& site, std::vector<CellId> cells, Visit visit)
      : site_(site), cells_(std::move(cells)), visit_(std::move(visit)) {}

  // In order of slot. False if the site doesn't know the record's model. Throws Malformed.
  [[nodiscard]] bool add(ByteView record);
  void finish();

 private:
  CellId cells_at(Slot slot);

  const site::Site& site_;
  std::vector<CellId> cells_;
  Visit visit_;
  client::Joiner joiner_;
  grid::ModelPtr model_;
  std::map<Digest, CellId> cell_counts_;                           // By staged model.
  std::vector<std::pair<client::Estimate, grid::ModelPtr>> held_;  // Of one timestamp.
};

}  // namespace meridian::gateway
