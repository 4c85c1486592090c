#pragma once

#include <map>

#include "agreement/member.hpp"
#include "archive/writer/replicator.hpp"
#include "replica/save/spool.hpp"
#include "replica/save/vote_inquiry.hpp"

namespace meridian::estimator {

// Gets every decided estimate into the stores. The replica whose turn it was saves it and says so; if that
// word doesn't come, the others step in one after another. Until then each keeps it in its spool.
//
// A published estimate had three votes. A voter that lives on either learns the decision, or records that
// version as a gap, which it withdraws if three others deny having voted. For one that doesn't live on, see
// PastLives.
class Saver {
 public:
  Saver(node::Host& host, site::SitePtr site, agreement::Member& member);

  void start() { spool_.start(); }
  void stop();  // Blocks.
  void on_site(Instant now, site::SitePtr site);
  void on_link_up(Instant now, node::Peer peer);
  void on_link_down(Instant now, node::Peer peer);
  // False if it is no concern of the saver's.
  bool on_message(Instant now, node::Peer from, ByteView message);
  void on_wake(Instant now) { replicator_.on_wake(now); }
  void on_tick();

  void on_decided(agreement::Key key, const SharedBytes& record, bool ours);
  void on_saved_elsewhere(agreement::Key key);
  void on_vote_expired(agreement::Key key);

  [[nodiscard]] bool can_save() const { return replicator_.can_save(); }
  [[nodiscard]] bool has_saved_all_before(Slot slot) const;  // And will have no more.

 private:
  struct Waiting {
    SharedBytes record;
    double model_error = 0;
    Spool::SheetPtr sheet;
    archive::Offer offer{};
    Duration due_at{};
    Duration overdue_at{};  // By Host::steady_time, as a reader's time runs on while we stand still.
    bool handed_over = false;
  };
  using Queue = std::map<Subject, Waiting>;

  [[nodiscard]] bool is_from_before_the_groups(const Subject& subject) const;
  void add_gap(const archive::Gap& gap);
  void keep_gap(const Subject& subject);
  void on_loaded(const Spool::SheetPtr& sheet, const std::vector<Spool::Entry>& entries);
  Queue::iterator forget(Queue::iterator waiting);
  void make_room();
  void load_if_room();
  void hand_over(const Subject& subject, Waiting& waiting);
  void on_receipts(std::span<const archive::Receipt> receipts);
  [[nodiscard]] Duration turn_to_step_in(Slot slot) const;

  void look_back();
  void inherit(const std::vector<agreement::Key>& versions);
  void on_released(const agreement::Fetched& released);
  void note_undecided_votes();
  [[nodiscard]] PastLives::Unsaved unsaved() const;
  void note_covers();
  void give_account();

  node::Host& host_;
  site::SitePtr site_;
  agreement::Member& member_;
  archive::Replicator replicator_;
  Spool spool_;
  PastLives past_lives_;
  VoteInquiry inquiry_;
  Queue waiting_;
  std::size_t waiting_bytes_ = 0;
  std::map<archive::Ticket, Subject> handed_over_;
  archive::Ticket last_ticket_ = 0;

  Duration hears_gateways_until_{};
  std::set<node::Peer> gateways_;
  std::map<agreement::Key, bool> undecided_;  // At the last review, and whether it has its gap.
  Duration reviewed_at_{};                    // By Host::steady_time.
  Duration next_review_at_{}, next_inquiry_at_{};
  archive::Cover::Spans past_cover_;  // Before this life, in the last account.
  bool has_unforeseen_ = false;       // Something is overdue that it doesn't name.
  Instant account_dated_;
  Duration account_counts_until_{};  // By Host::steady_time.
  Bytes account_;                    // As it was last sent.
  std::set<node::Peer> stores_;

  node::Metric& saved_;
  node::Metric& abandoned_;
};

}  // namespace meridian::estimator
