#include "replica/save/vote_inquiry.hpp"

namespace meridian::estimator {
namespace {

constexpr std::size_t votes_asked_max = 4096;

}  // namespace

void VoteInquiry::ask() const {
  for (agreement::Seat seat = 0; seat < agreement::replica_count; ++seat) {
    if (seat == member_.peers().self() || !member_.peers().hears(seat)) continue;
    agreement::AskVotes question;
    for (const auto& [key, answers] : open_) {
      // Above its floor, a replica may still vote.
      if (key.slot >= member_.peers().health(seat).floor || question.keys.size() == votes_asked_max) break;
      if (!answers.denied[seat] && !answers.not_denied[seat]) question.keys.push_back(key);
    }
    if (!question.keys.empty()) host_.send(member_.seats().peer(seat), question);
  }
}

void VoteInquiry::answer(node::Peer from, const agreement::AskVotes& question) const {
  agreement::DeniedVotes answer;
  for (const agreement::Key key : question.keys) {
    agreement::check_key(key);
    (member_.voter().never_votes_for(key) ? answer.denied : answer.not_denied).push_back(key);
  }
  host_.send(member_.seats().peer(member_.seats().require(from)), answer);
}

std::vector<agreement::Key> VoteInquiry::on_answer(node::Peer from, const agreement::DeniedVotes& answer) {
  const agreement::Seat seat = member_.seats().require(from);
  std::vector<agreement::Key> undecided;
  for (const agreement::Key key : answer.denied) {
    const auto found = open_.find(key);
    if (found == open_.end() || found->second.denied.set(seat).count() < agreement::majority) continue;
    undecided.push_back(key);
    open_.erase(found);
  }
  for (const agreement::Key key : answer.not_denied) {
    const auto found = open_.find(key);
    // With our own vote, these may have been a majority.
    if (found != open_.end() && found->second.not_denied.set(seat).count() + 1 >= agreement::majority)
      open_.erase(found);
  }
  return undecided;
}

}  // namespace meridian::estimator
