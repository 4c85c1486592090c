#include "alarms/ballot.hpp"

namespace meridian::alarms {

using logbook::Proposal;

void Ballot::open(Duration now, logbook::Term term, std::string head, Instant reached) {
  proposal_ = {++number_, term, std::move(head), false, reached};
  opened_at_ = now;
  ayes_.clear();
  latest_term_ = {};
  latest_head_.clear();
  for (const NodeId store : std::set(idle_)) offer(store);
}

void Ballot::offer(NodeId store) {
  idle_.insert(store);
  if (!proposal_ || ayes_.contains(store) ||
      (proposal_->term != logbook::Term{} && latest_term_ > proposal_->term))
    return;
  idle_.erase(store);
  const std::string& head = proposal_->head;
  for (std::size_t at = 0; at == 0 || at < head.size(); at += Proposal::piece_bytes)
    links_.send(store, encode(Proposal{number_, proposal_->term, head.substr(at, Proposal::piece_bytes),
                                       at + Proposal::piece_bytes < head.size(), proposal_->reached}));
}

void Ballot::on_link_up(NodeId store) {
  ayes_.erase(store);
  offer(store);
}

// It may come back with another disk.
void Ballot::on_link_down(NodeId store) {
  ayes_.erase(store);
  idle_.erase(store);
}

void Ballot::on_message(NodeId store, ByteView message) {
  if (kind_of(message) != logbook::Standing::kind) return;
  auto standing = decode<logbook::Standing>(message);
  if (proposal_ && standing.number == number_) {
    if (proposal_->term == logbook::Term{} || standing.term == proposal_->term) ayes_.insert(store);
    latest_term_ = std::max(latest_term_, standing.term);
    if (standing.head > latest_head_) latest_head_ = std::move(standing.head);
  }
  offer(store);
}

bool Ballot::is_carried() const {
  const std::vector<NodeId> keepers = links_.keepers();
  const auto ayes = std::ranges::count_if(keepers, [this](NodeId store) { return ayes_.contains(store); });
  return ayes >= logbook::copies && 2 * ayes > std::ssize(keepers);
}

}  // namespace meridian::alarms
