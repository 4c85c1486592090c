#pragma once

#include "grid/model.hpp"
#include "wire/estimate_record.hpp"

namespace meridian::client {

// Phasors turn against their stations' nominal frequency, and not against the model's. Many a case file has
// the default of the tool that wrote it.
class NominalFrequency {
 public:
  // The model, or a copy that has the nominal frequency which the areas last showed.
  grid::ModelPtr fit(const grid::ModelPtr& model, std::span<const wire::AreaFrequency> areas);

 private:
  std::optional<double> shown_hz_;
  Digest copied_{};
  grid::ModelPtr copy_;
};

}  // namespace meridian::client
