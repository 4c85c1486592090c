#pragma once

// An estimator that is cut off can't know of a change of the model, and must go on. So it has the stores
// confirm its model a little ahead, and an estimate past that says `model unconfirmed`.
//
// It names the lineage that it has for a slot `confirmation_life` ahead, which stands for every step and
// order up to there. A store agrees if it has the same, and is sure to have forgotten no change (see
// recall.hpp). All but two machines' stores include a holder of each change that was saved before the asking.
// One that is saved later names a later slot, as commands give `notice_least`.
//
// A change that isn't due yet alters no lineage, so fetching or building a large one holds nothing up.

#include <map>

#include "changes/messages.hpp"
#include "node/node.hpp"

namespace meridian::changes {

bool agrees_with(const site::Site& site, const ModelCheck& check);

class Confirmation {
 public:
  explicit Confirmation(node::Host& host) : host_(host) {}

  // Asks the stores among those peers, if that is due.
  void ask(Instant now, const site::Site& site, const std::set<node::Peer>& compared);
  void on_agreement(const site::Site& site, node::Peer store, const ModelCheck& check);

  [[nodiscard]] Slot last_slot() const { return last_slot_; }

 private:
  node::Host& host_;
  Duration next_check_{};
  std::map<node::Peer, Slot> agreed_;
  Slot last_slot_ = 0;
};

}  // namespace meridian::changes
