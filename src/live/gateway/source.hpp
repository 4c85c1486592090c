#pragma once

#include "agreement/learner.hpp"
#include "gateway/node_subscription.hpp"

namespace meridian::gateway {

// Where a gateway gets one cell's decisions: from its estimators, or as a relay from other gateways.
class Source {
 public:
  Source(node::Host& host, const site::Site& site, CellId cell, agreement::Learner::OnDecision on_decision,
         agreement::Learner::OnDecision on_proposal, agreement::Learner::OnLoss on_loss);

  // Null in a relay.
  [[nodiscard]] agreement::Learner* learner() { return learner_ ? &*learner_ : nullptr; }
  [[nodiscard]] bool majority_reachable(Instant now) const;
  [[nodiscard]] bool is_taken_in() const { return learner_ || upstream_; }

  // A relay takes in a cell only while somebody wants it. It then begins at `from_slot`, or with 0 at the
  // next. If it can't, it says why in the log and tries again at the next call.
  void take_in(const site::SitePtr& site, Slot from_slot);
  void on_site(const site::SitePtr& site) {
    if (upstream_) upstream_->set_site(site);
  }
  // Never from one of its own decisions, which come from inside what this destroys.
  void let_go() { upstream_.reset(); }

 private:
  void on_estimate(const client::Estimate& estimate);

  node::Host& host_;
  CellId cell_;
  agreement::Learner::OnDecision on_decision_;
  agreement::Learner::OnLoss on_loss_;
  std::optional<agreement::Learner> learner_;
  std::optional<NodeSubscription> upstream_;
  bool upstream_has_majority_ = true;
  std::string trouble_;  // Why it could not be taken in, as last logged.
};

}  // namespace meridian::gateway
