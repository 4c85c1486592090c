#pragma once

#include "agreement/member.hpp"

namespace meridian::estimator {

// Finds out which of this replica's votes with no known outcome were never decided. A decision takes three
// votes of five, so there was none if three replicas deny theirs.
class VoteInquiry {
 public:
  VoteInquiry(node::Host& host, const agreement::Member& member) : host_(host), member_(member) {}

  void add(agreement::Key key) { open_.try_emplace(key); }
  void on_decided(agreement::Key key) { open_.erase(key); }
  void ask() const;

  void answer(node::Peer from, const agreement::AskVotes& question) const;
  // Returns those that are now known never to have been decided.
  std::vector<agreement::Key> on_answer(node::Peer from, const agreement::DeniedVotes& answer);

 private:
  struct Answers {
    std::bitset<agreement::replica_count> denied, not_denied;
  };

  node::Host& host_;
  const agreement::Member& member_;
  std::map<agreement::Key, Answers> open_;
};

}  // namespace meridian::estimator
