#pragma once

#include "replica/save/past_lives.hpp"

namespace meridian::estimator {

// Finds out which votes with no known outcome were never decided. A decision takes three votes of five, so
// there was none if three replicas deny theirs.
//
// A replica asks about its own. One that is cut off may record its votes at the stores and stop before it can
// ask, so the others look there for the votes of any that has been away.
class VoteInquiry {
 public:
  VoteInquiry(node::Host& host, const agreement::Member& member, const PastLives& past_lives, CellId cell)
      : host_(host), member_(member), past_lives_(past_lives), cell_(cell) {}

  void add(agreement::Key key) { open_.try_emplace(key); }
  void on_decided(agreement::Key key) { open_.erase(key); }
  void ask(const site::Site& site);  // Call it a few times a second.
  void on_listing(node::Peer store, const archive::EstimateListing& listing);

  void answer(node::Peer from, const agreement::AskVotes& question) const;
  // Returns those that are now known never to have been decided.
  std::vector<agreement::Key> on_answer(node::Peer from, const agreement::DeniedVotes& answer);

 private:
  struct Answers {
    std::bitset<agreement::replica_count> denied, not_denied;
  };

  struct Absence {
    Slot since = 0;
    bool searched = false;
  };
  struct Search {
    archive::SlotRange range;
    std::vector<NodeId> unanswered;  // Stores.
    Duration ask_at{};
  };

  [[nodiscard]] std::optional<bool> denies(agreement::Key key) const;  // Nothing if it is too soon to say.
  void follow_absences(const site::Site& site);
  void ask_stores();
  void ask_replicas();

  node::Host& host_;
  const agreement::Member& member_;
  const PastLives& past_lives_;
  CellId cell_;
  std::map<agreement::Key, Answers> open_;
  agreement::BySeat<std::optional<Absence>> absences_;
  std::map<std::uint64_t, Search> searches_;  // By request id.
  std::uint64_t next_id_ = 1ULL << 62;        // Clear of StoreInquiry's, which gets the refusals.
};

}  // namespace meridian::estimator
