#pragma once

#include <ranges>

#include "site/history/history.hpp"

namespace meridian::site {

// A restart's own drain is in one change with the note of it, which tells it from an operator's.
inline bool is_drained_for_restart(const Site& site, const std::string& name) {
  if (!site.history) return false;
  for (const ChangePtr& change : site.history->changes | std::views::reverse) {
    for (const Action& action : change->actions) {
      const auto* drain = std::get_if<SetDraining>(&action);
      if (drain != nullptr && drain->concentrator == name)
        return drain->draining && std::holds_alternative<NoteRestart>(change->actions.front());
    }
  }
  return false;
}

}  // namespace meridian::site
