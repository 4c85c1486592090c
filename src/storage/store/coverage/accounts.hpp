#pragma once

#include <map>
#include <mutex>

#include "agreement/messages.hpp"
#include "archive/gaps.hpp"
#include "base/disk.hpp"
#include "site/site.hpp"

namespace meridian::store {

// A published estimate had three votes of five. So history is whole just where three seats answer for their
// votes. What they have answered for is kept on the disk, for when too few are left to ask.
class Accounts {
 public:
  // These two on a worker, and the rest on the node's thread.
  void load(Disk& disk, const site::Site& site);
  void save(Disk& disk);

  // Returns the reply, if one is due.
  std::optional<archive::Accounted> on_account(const site::NodeSpec& estimator,
                                               archive::DatedAccount account);
  void on_link_down(NodeId estimator) { linked_.erase(estimator); }
  void on_tick(Instant now, const site::Site& site);

  [[nodiscard]] std::map<CellId, archive::CellGaps> by_cell(const site::Site& site, Instant now) const;
  // Whether the estimators have said that no earlier estimate waits, so that none can come any more.
  [[nodiscard]] bool has_closed(const site::Site& site, Slot until) const;

 private:
  struct Linked {
    archive::DatedAccount account;
    bool is_answered = false;
  };
  struct Cell {
    archive::Cover saved;  // Every estimate of these slots is saved, or lies in a gap.
    Slot closed_until = 0;
  };
  using Current = std::map<CellId, std::vector<const archive::DatedAccount*>>;

  [[nodiscard]] Current current_accounts(const site::Site& site, Instant now) const;
  [[nodiscard]] Cell record_of(CellId cell) const;

  std::map<NodeId, Linked> linked_;

  mutable std::mutex mutex_;
  std::map<CellId, Cell> cells_;
  std::map<NodeId, agreement::LivesHeard> lives_;
  bool is_loaded_ = false;
  bool changed_ = false;
};

}  // namespace meridian::store
