#pragma once

#include "agreement/member.hpp"
#include "replica/gather/open_slot.hpp"

namespace meridian::estimator {

// Lets a replica correct another's version only with the very frames that it was made from.
class Bases {
 public:
  Bases(node::Host& host, const agreement::Member& member, OpenSlots& slots)
      : host_(host), member_(member), slots_(slots) {}

  // Call it once the solve is under way, so that it takes none of that time and still precedes the proposal.
  void announce(agreement::Key key, const SlotInput& input) const;
  void on_basis(agreement::Seat from, agreement::Basis basis);
  // For a slot that is being read, and whose latest version is another replica's.
  [[nodiscard]] bool has_the_authors_frames(OpenSlot& open) const;

 private:
  node::Host& host_;
  const agreement::Member& member_;
  OpenSlots& slots_;
};

}  // namespace meridian::estimator
