#pragma once

#include <map>

#include "changes/messages.hpp"
#include "node/node.hpp"
#include "site/history/change.hpp"

namespace meridian::changes {

// Such a change may be handed to that concentrator itself.
inline bool only_bans(const site::Change& change, const std::string& concentrator) {
  const auto* ban =
      change.actions.size() == 1 ? std::get_if<site::SetBanned>(change.actions.data()) : nullptr;
  return ban != nullptr && ban->banned && ban->concentrator == concentrator;
}

// Concentrators may be in an attacker's hands, so nobody takes a change, or word of one, from them.
constexpr bool is_source(Role role) {
  return role == Role::store || role == Role::estimator || role == Role::gateway;
}

// Keeps one node's set of changes, on its disk too, and equal to its neighbours'. Nodes tell each other
// what they hold, and each pulls what it lacks, a piece at a time.
//
// A store or estimator is blank from its start on an empty disk until it has saved all that was saved before.
// It may have been a holder of anything, so its word that it lacks a change counts for nothing.
class Exchange {
 public:
  struct Handlers {
    std::function<bool(const site::Change&)> is_authentic;
    std::function<void(site::ChangePtr)> on_received;
    std::function<void(NodeId, const Digest&)> on_saved;  // By this node or a neighbour.
    std::function<void(Instant)> on_progress;             // After work on the disk.
    std::function<bool()> is_current;
  };

  Exchange(node::Host& host, Role role, node::Worker& disk_worker, Handlers handlers);

  // Reads the disk, and returns this site's changes that are on it. It takes `known` on trust.
  std::vector<site::ChangePtr> load(const std::vector<site::ChangePtr>& known, Instant now);
  // Saves it and tells the neighbours, unless it is known.
  void add(const site::ChangePtr& change);
  // Makes on_saved be called again for every holder of this change.
  void recount(const Digest& id);

  // Call it only while this node knows of every saved change. It passes that on to its blank peers, which
  // count from then on: whatever they save later, they still have for as long as their link lasts.
  void vouch();

  void on_link_up(node::Peer peer);
  void on_link_down(node::Peer peer);
  // False if the message is not of a kind that this handles.
  bool on_message(Instant now, node::Peer from, ByteView message);
  void on_wake(Instant now);

  [[nodiscard]] bool has(const Digest& id) const { return held_.contains(id); }
  [[nodiscard]] bool has_saved(const Digest& id) const { return has(id) && !unsaved_.contains(id); }
  // Linked sources whose whole list this has seen: those that count, and the blank ones.
  [[nodiscard]] const std::set<node::Peer>& compared() const { return compared_; }
  [[nodiscard]] const std::set<node::Peer>& blank_peers() const { return blank_peers_; }
  [[nodiscard]] bool is_blank() const { return is_blank_; }
  [[nodiscard]] bool is_fetching() const { return !wanted_.empty() || !unread_.empty(); }
  // Why it can't read a change that is on its disk, and that no other node has given it.
  [[nodiscard]] std::string read_failure() const { return unread_.empty() ? "" : unread_.begin()->second; }
  [[nodiscard]] std::size_t unsaved_count() const { return unsaved_.size(); }
  [[nodiscard]] Digest digest() const;

 private:
  struct Fetch {
    node::Peer from;
    Bytes so_far;
    std::optional<Instant> paused_at;
  };

  void on_holdings(node::Peer from, const Holdings& holdings);
  void on_piece(Instant now, node::Peer from, const Piece& piece);
  void send_list(node::Peer to);
  void send_piece(node::Peer to, const PieceRequest& request);
  void fetch_more();
  [[nodiscard]] node::Peer best_holder(const Digest& id) const;
  void ask(const Digest& id, Fetch& fetch);
  void read_again(Instant now);
  void save_next();
  void end_blankness();
  void mark_as_blank(bool is_blank);

  node::Host& host_;
  bool is_source_;
  bool is_blank_;
  bool needs_unmarking_ = false;
  bool has_all_ = false;  // It has had every saved change in memory.
  node::Worker& disk_worker_;
  Handlers handlers_;
  std::map<Digest, site::ChangePtr> held_;
  // Failures by file name. Every holder may have the same fault, so these count as changes yet to be fetched.
  std::map<std::string, std::string> unread_;
  Duration read_again_at_{};  // By steady time.
  std::set<Digest> unsaved_;
  bool saving_ = false;
  std::optional<Instant> save_again_at_;
  std::set<node::Peer> linked_;
  std::set<node::Peer> compared_;
  std::set<node::Peer> blank_peers_;
  std::set<node::Peer> vouchers_;                  // Their lists had every saved change.
  std::map<Digest, std::set<node::Peer>> wanted_;  // With who has it.
  std::map<Digest, Fetch> fetches_;
};

}  // namespace meridian::changes
