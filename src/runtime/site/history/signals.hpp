#pragma once

#include "grid/signals.hpp"
#include "site/history/history.hpp"

namespace meridian::site {

// It names only what it changes, so that two consoles which each add a signal both get theirs.
struct SignalEdit {
  std::vector<grid::Signal> put;  // Each takes the place of the one with its name, if there is one.
  std::vector<std::string> removed;
  MERIDIAN_FIELDS(put, removed)

  static SignalEdit of(const EditSignals& action);  // Throws Error unless it is sound.
  [[nodiscard]] EditSignals action() const { return {{std::string(as_text(encode(*this)))}}; }
  void apply_to(std::vector<grid::Signal>& signals) const;
};

std::vector<grid::Signal> signals_of(const Site& site);

// Those with these names, or with the one word `all` every one. Throws Error for a name that the site lacks.
std::vector<grid::Signal> signals_named(const Site& site, std::span<const std::string> names);

// What turns the site's signals into these. One that has the same inputs in that network as before keeps its
// definition, and so its summaries.
SignalEdit edit_towards(const Site& site, std::vector<grid::Signal> wanted, const grid::Network& network);

// The names of those whose equipment the network lacks.
std::set<std::string> orphaned_signals(const Site& site, const grid::Network& network);

}  // namespace meridian::site
