#pragma once

#include "client/joiner.hpp"
#include "gateway/delivery.hpp"

namespace meridian::gateway {

// Turns archived records into what a subscriber of all buses got: for each timestamp the cells' first
// versions as one record, then as late those of another model, and then each later version.
class Retelling {
 public:
  using Visit = std::function<void(const client::Estimate&, const grid::ModelPtr&)>;
  // The cells that are wanted under a model; none stands for all.
  using CellsUnder = std::function<std::vector<CellId>(const grid::ModelPtr&)>;

  // Without `cells_under`, every cell is wanted.
  Retelling(const site::Site& site, CellsUnder cells_under, Visit visit)
      : site_(site), cells_under_(std::move(cells_under)), visit_(std::move(visit)) {}

  // In order of slot. False if the site doesn't know the record's model. Throws Malformed.
  [[nodiscard]] bool add(ByteView record);
  void finish();

 private:
  CellId cells_at(Slot slot);
  bool wants(CellId cell, const grid::ModelPtr& model);
  client::Estimate join(std::vector<client::Estimate> parts, const grid::ModelPtr& model,
                        const char* why_absent);

  const site::Site& site_;
  CellsUnder cells_under_;
  Visit visit_;
  client::Joiner joiner_;
  grid::ModelPtr model_;
  std::map<Digest, std::vector<CellId>> wanted_;                   // By model.
  std::map<Digest, CellId> cell_counts_;                           // By staged model.
  std::vector<std::pair<client::Estimate, grid::ModelPtr>> held_;  // Of one timestamp.
};

}  // namespace meridian::gateway
