#pragma once

#include "grid/arrangement.hpp"

namespace meridian::switching {

// A cell's model with its switching state: all that a timestamp is solved on, but for its frames.
struct Setting {
  grid::ModelPtr model;
  grid::SwitchingState state{};        // Only what the cell sees, by the whole model's rows.
  grid::ArrangementPtr arrangement{};  // Null if the state is empty.
  Slot from_slot = 0;
  Digest orders{};  // The lineage of the operator's orders that it has.

  using Key = std::pair<Digest, Digest>;
  // One solver serves all the settings of a key.
  [[nodiscard]] Key key() const { return {model->hash, arrangement ? arrangement->key : Digest{}}; }
};

using SettingPtr = std::shared_ptr<const Setting>;

}  // namespace meridian::switching
