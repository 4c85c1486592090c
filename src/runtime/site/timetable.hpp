#pragma once

#include <span>
#include <vector>

#include "base/time.hpp"
#include "grid/model.hpp"

namespace meridian::site {

struct ModelVersion {
  Slot from_slot = 0;
  grid::ModelPtr model;
};

// The models that a site has at hand, by their first slots: the last few, and those to come. The last of them
// may not hold until tomorrow, so there is no way to ask for it: every question names a slot. Before its
// first version, that one stands in.
class Timetable {
 public:
  Timetable() = default;
  Timetable(std::initializer_list<ModelVersion> versions) : versions_(versions) {}
  explicit Timetable(std::vector<ModelVersion> versions) : versions_(std::move(versions)) {}

  [[nodiscard]] bool empty() const { return versions_.empty(); }
  [[nodiscard]] std::size_t size() const { return versions_.size(); }
  [[nodiscard]] auto begin() const { return versions_.begin(); }
  [[nodiscard]] auto end() const { return versions_.end(); }
  [[nodiscard]] const ModelVersion& front() const { return versions_.front(); }

  // The version in force at `slot`, and all that follow it.
  [[nodiscard]] std::span<const ModelVersion> from(Slot slot) const;
  // Those in force at some slot from `first` to `last`.
  [[nodiscard]] std::span<const ModelVersion> between(Slot first, Slot last) const;
  // The highest slot there is, if no change follows.
  [[nodiscard]] Slot next_change_after(Slot slot) const;

  // As the model in force at `slot` has it, or else as the first later one that has it. Null if none has.
  [[nodiscard]] const grid::Station* station_from(StationId id, Slot slot) const;
  // All such, by id.
  [[nodiscard]] std::vector<const grid::Station*> stations_from(Slot slot) const;

  // The one with most channels, for sizing threads and budgets.
  [[nodiscard]] const grid::Model& largest() const;

 private:
  std::vector<ModelVersion> versions_;
};

}  // namespace meridian::site
