#pragma once

#include "estimation/selection.hpp"
#include "solver/solver.hpp"

// A voltage reading is *lone* if the rest of the full solve can't bear it out. A signature shows only who
// sent it.
namespace meridian::estimation {

// By bus: a signed reading of its voltage is in the solve, and isn't lone.
void mark_borne_out(const Layout& layout, const solver::Solution& full, const Selection& selection,
                    Flags& buses);

// A wrong voltage spoils the views across its branches just as a wrong branch or current does. Where the
// tests have blamed one of those, and so left a signed voltage lone, this flags it too. It changes no solve.
void flag_lone_suspects(const Layout& layout, std::span<const Complex> values_pu,
                        const solver::Solution& full, Selection& selection);

inline bool is_lone_suspect(const Layout& layout, const Selection& selection, ChannelIndex channel) {
  return !layout.meters[channel].is_current() && layout.meters[channel].is_signed &&
         selection.standing(channel) == Standing::flagged &&
         selection.reason(channel) == Reason::branch_in_doubt;
}

}  // namespace meridian::estimation
