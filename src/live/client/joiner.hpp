#pragma once

#include "client/record.hpp"

namespace meridian::client {

// Cells can change over to a new model at different timestamps, and a bus's position means nothing under
// another model. So a record has one: that of its lowest cell. Any other cell is listed as skipped, with this
// reason.
inline constexpr const char* model_changed = "its cells changed their model";

// Makes one record of several cells' estimates for a timestamp, with the buses in the model's order.
class Joiner {
 public:
  // There must be at least one part, each of one cell, by cell. Those of another model than the first are
  // listed as skipped.
  Estimate join(std::vector<Estimate> parts, std::vector<CellOutcome> skipped);

 private:
  void order_rows(const std::vector<Estimate>& parts);
  wire::Taps join_taps(const std::vector<Estimate>& parts);

  // From one timestamp to the next these seldom change. Each link has its own copy of a plan, so they are
  // known by their content too, or every race between two gateways would have them made again.
  std::vector<Numbers> sources_;
  std::shared_ptr<const RowOrder> order_;
  Digest model_{};
  std::vector<std::size_t> tap_counts_;  // By part.
  wire::Transformers transformers_;      // Null once the rows or the model have changed.
};

}  // namespace meridian::client
