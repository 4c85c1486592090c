#pragma once

#include "store/repair/exchange.hpp"

namespace meridian::store {

// Gives up the copies that repair made while another store was away, and those of a shard that this store has
// handed over, all of whose members stand ahead of it.
//
// A store drops a block only when three members that stand ahead of it, on three machines, have just read
// that very block from their disks. The order is the shard's, but with stores that lack room last. Then:
//
//   - Any number of stores may drop at once, even if they disagree on the order. A store that is giving
//     up a block is no witness for it, from before it asks its own. So the last to begin has three witnesses
//     that keep theirs. Witnesses refuse unless they have the same lists in force.
//   - A witness may lose the block before the drop. That is the loss of one of three copies, which the
//     witness makes good when it catches up, unless it counts this store's copy. To count it, it must first
//     ask this store to serve a catch-up, and that voids every drop that rests on earlier answers.
//   - That witness may instead count the copy of a store that then relies on this one, which the first
//     rule excludes.
//   - A read's listings are taken at different moments, and might miss a block both before it was copied and
//     after it was dropped. So a drop waits for longer than a reader allows between its listings.
//
// models/catch_up.pml checks the first three.
class Surplus {
 public:
  Surplus(node::Host& host, const site::SitePtr& site, Keeper& keeper, ReadService& own_reads);

  // The first three stores ahead of this one in the shard that are such, on three machines; otherwise none.
  [[nodiscard]] std::vector<NodeId> three_ahead(std::size_t shard,
                                                const std::function<bool(NodeId)>& is_such) const;
  bool put_last(std::set<NodeId> stores);  // True if that changes the order.
  // The window may have surplus blocks. It is examined again only when `holdings` is new. False if it
  // must be raised again later.
  bool suspect(Window window, Fingerprint holdings);
  // On any news that a witness may have lost something, or that the shards have changed.
  void void_evidence();

  [[nodiscard]] bool is_giving_up(Window window,
                                  std::span<const Stream> streams) const;  // Any of their shards.

  void on_tick(Instant now);
  Exchange& exchange() { return exchange_; }

 private:
  using Listings = std::map<NodeId, std::vector<archive::BlockInfo>>;
  struct Drop {
    Window window = 0;
    std::vector<archive::BlockInfo> blocks;
    Duration due{};  // In running time.
  };

  [[nodiscard]] bool may_give_up(const site::Shard& shard) const;
  void examine_next(Instant now);
  void ask(Instant now, const std::map<NodeId, std::vector<Stream>>& checks,
           std::function<void(Instant, Listings&)> then);
  [[nodiscard]] std::vector<NodeId> witnesses_of(const archive::BlockInfo& block, Listings& listings) const;
  [[nodiscard]] std::vector<archive::BlockInfo> surplus_among(Listings& listings) const;
  void drop_next();

  node::Host& host_;
  const site::SitePtr& site_;
  Keeper& keeper_;
  Exchange exchange_;

  std::set<NodeId> last_;
  WindowSet suspects_;
  std::map<Window, Fingerprint> suspected_;
  std::optional<Window> examining_;
  std::deque<Drop> drops_;
  std::map<Window, std::set<std::size_t>>
      giving_up_;  // Shards, from the asking of witnesses until the drop ends.
  std::size_t blocks_waiting_ = 0;
  bool dropping_ = false;
  DropPermit permit_ = std::make_shared<std::atomic<bool>>(true);
  node::Metric& dropped_bytes_;
};

}  // namespace meridian::store
