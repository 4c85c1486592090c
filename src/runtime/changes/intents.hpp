#pragma once

// A judge that is lost just as it takes a change may have the only copy, which nobody can see until it is
// back. So before it takes a change that must be judged in turn, most stores note its id: its intent.
//
// Whoever has the lease later learns of that intent, as two majorities meet. If no node that it hears has the
// change, that was never saved. It then takes no other such change, and calls none saved, until the stranded
// one has been overruled (see site/history/rivals.hpp). An overruling is judged in turn too, so it can be
// overruled if it is stranded itself.

#include "node/node.hpp"

namespace meridian::changes {

// A store's list, on its disk too.
class Intents {
 public:
  using IsSettled = std::function<bool(const Digest&)>;  // Whether this node can tell a change's fate.

  Intents(node::Host& host, node::Worker& disk_worker, IsSettled is_settled)
      : host_(host), disk_worker_(disk_worker), is_settled_(std::move(is_settled)) {}

  void load();
  // Also drops those that are settled. Call it again until `are_saved`.
  void note(const Digest& id);

  [[nodiscard]] const std::vector<Digest>& ids() const { return ids_; }
  [[nodiscard]] bool are_saved() const { return !saving_ && ids_ == saved_; }

 private:
  node::Host& host_;
  node::Worker& disk_worker_;
  IsSettled is_settled_;
  std::vector<Digest> ids_;
  std::vector<Digest> saved_;
  bool is_loaded_ = false;  // The file isn't replaced before.
  bool saving_ = false;
  Duration save_again_at_{};  // Steady time.
};

}  // namespace meridian::changes
