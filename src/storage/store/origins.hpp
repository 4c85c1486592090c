#pragma once

#include <map>

#include "archive/upkeep_messages.hpp"
#include "node/node.hpp"
#include "store/window_set.hpp"

namespace meridian::store {

// Three of a shard's members have had empty disks at once, so whatever was saved in this span may be gone.
struct Wipe {
  archive::WindowSpan span;
  std::uint64_t id = 0;        // The same whoever notices it.
  std::vector<NodeId> stores;  // Those members. It is made good if one of their former disks comes back.
  bool made_good = false;      // This is never undone.
  MERIDIAN_FIELDS(span, id, stores, made_good)
};

// Between stores: first on every link, and then when there is news. Only from release 0.3. It is also the
// store's file.
struct Origin {
  static constexpr std::uint8_t kind = 0x4C;
  std::uint64_t disk = 0;  // Random.
  bool is_new = false;     // It was empty, and the store hasn't caught up on it yet.
  // The other stores' disks when it did. Those that are still new were so beside it, as on a new site.
  std::vector<std::uint64_t> began_with;
  std::vector<Wipe> wipes;
  MERIDIAN_FIELDS(disk, is_new, began_with, wipes)
};

// Catch-up and reads take the answers of all five for proof, as at most two machines are lost at a time. This
// notices when more were: an empty disk knows that it is new, and a member with an older one that it wasn't
// so from the start. Every store records that, so it outlasts all their disks.
class Origins {
 public:
  Origins(node::Host& host, const site::SitePtr& site);

  // The store leaves its disk alone until this is done, or it couldn't be told to be new.
  [[nodiscard]] bool is_loaded() const { return is_loaded_; }
  void on_tick(Instant now, bool is_caught_up);
  // Three stores have all that this one held at its start, the last of it in that window.
  void on_copied(archive::Window newest_at_start);
  void on_link_up(NodeId store);
  void on_link_down(NodeId store);
  void on_message(Instant now, NodeId store, Origin origin);

  // A new disk that hasn't heard the others may be the third, so its word would mislead a reader.
  [[nodiscard]] bool awaits_others() const;
  [[nodiscard]] WindowSet wiped() const;

 private:
  void load();
  void judge(Instant now);
  void add(const Wipe& wipe);
  void on_news();
  void tell();

  node::Host& host_;
  const site::SitePtr& site_;
  node::Worker& worker_;
  Origin own_;
  std::map<NodeId, Origin> others_;
  std::map<NodeId, bool> told_;  // For each linked store.
  // Its disk was neither new at its start nor knew of these, so it is from before them.
  std::vector<Wipe> outlasted_;
  bool was_new_ = false;
  bool is_loaded_ = false;
  bool is_saved_ = true;
  bool is_busy_ = false;
  Duration started_;
  Duration next_try_at_{};
};

}  // namespace meridian::store
