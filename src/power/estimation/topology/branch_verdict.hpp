#pragma once

#include "estimation/selection.hpp"

namespace meridian::estimation {

// How a branch's flow was seen to come to nothing. The case's flow is no reading, and so shows no fall.
enum class Fall : std::uint8_t { unseen, between_live_buses, into_the_dark };

// What is known of a branch that some check takes otherwise than the model has it.
struct BranchEvidence {
  BranchState suspected{};  // By that check.
  // These three are of currents and bits that no test has named.
  bool flows = false;
  bool reads_open = false;
  bool has_open_bit = false;
  int closed_ends = 0;        // By such bits.
  bool had_open_bit = false;  // When its station was last heard.
  bool ends_differ = false;   // By more than a closed branch that carries nothing would let them.
  Fall fall = Fall::unseen;
  bool parts_with_others = false;  // Another has opened near it, and no closed branches join its ends.
};

// The one place that decides which state an estimate gives such a branch. Checks only suspect.
constexpr BranchState verdict_on(const BranchEvidence& branch) {
  using enum BranchState;
  if (branch.suspected == closed) return branch.flows ? closed : in_doubt;
  if (branch.reads_open && branch.ends_differ) return open;
  if (branch.suspected == in_doubt) return in_doubt;
  // Between live buses any event may bring a flow to nothing. But branches open together, as an island parts.
  // That is only a guess, which one closed bit outweighs. A fall into the dark takes one at each end.
  const bool has_tripped =
      (branch.fall == Fall::into_the_dark && branch.closed_ends < 2) ||
      (branch.fall == Fall::between_live_buses && branch.parts_with_others && branch.closed_ends == 0);
  return branch.has_open_bit || (branch.reads_open && (has_tripped || branch.had_open_bit)) ? open : in_doubt;
}

}  // namespace meridian::estimation
