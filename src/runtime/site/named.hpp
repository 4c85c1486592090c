#pragma once

// Turns the names and mRIDs that users give into the numbers that records have.

#include "site/history/actions.hpp"
#include "site/site.hpp"

namespace meridian::site {

// A name may be that of any model in force from `first` to `last`, or failing that of today's or a later one.
// So a bus that has been renamed is found by either name. All of these throw Error unless each name has one
// meaning. A number passes unchecked, and costs no look at a model.
struct Named {
  const Site& site;
  Slot first = 0, last = first;

  [[nodiscard]] std::vector<std::int32_t> buses(std::span<const std::string> words) const;
  [[nodiscard]] std::int32_t bus(const std::string& word) const { return buses({&word, 1}).front(); }
  [[nodiscard]] std::vector<StationId> stations(std::span<const std::string> words) const;
  [[nodiscard]] BranchName branch(std::string_view word) const;  // In the model of `first`.
};

// As describe(action, rate), but with the name of a branch in place of numbers made from mRIDs.
std::string describe(const Action& action, const Site& site);

inline Named named_now(const Site& site) { return {site, site.slot_at(wall_clock())}; }

}  // namespace meridian::site
