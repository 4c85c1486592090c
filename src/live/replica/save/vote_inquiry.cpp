#include "replica/save/vote_inquiry.hpp"

namespace meridian::estimator {
namespace {

constexpr std::size_t votes_asked_max = 4096;
constexpr Duration absence_least = 1s;
constexpr Duration search_retry = 2s;
constexpr std::size_t searches_max = 32;

}  // namespace

void VoteInquiry::ask(const site::Site& site) {
  follow_absences(site);
  ask_stores();
  ask_replicas();
}

// Once voting has closed on what it left, in case it never returns, and again when it does.
void VoteInquiry::follow_absences(const site::Site& site) {
  const agreement::Peers& peers = member_.peers();
  const Slot present = member_.slot_at(0s);
  const Slot window = site.settings.rate.slots_in(agreement::voting_window + 2 * absence_least);
  for (agreement::Seat seat = 0; seat < agreement::replica_count && member_.health().voting; ++seat) {
    const bool is_away = peers.silence_of(seat) > absence_least || peers.health(seat).floor > present;
    std::optional<Absence>& absence = absences_[seat];
    if (is_away && !absence) absence = {present};
    if (!absence || (is_away && (absence->searched || present < absence->since + window))) continue;
    searches_[next_id_++] = {{absence->since - window, absence->since + window},
                             site.nodes_with(Role::store)};
    if (searches_.size() > searches_max) searches_.erase(searches_.begin());
    absence->searched = true;
    if (!is_away) absence.reset();
  }
}

void VoteInquiry::ask_stores() {
  for (auto& [id, search] : searches_) {
    if (member_.watch().steady() < search.ask_at) continue;
    search.ask_at = member_.watch().steady() + search_retry;
    for (const NodeId store : search.unanswered)
      host_.send({Role::store, store}, archive::ListEstimates{id, search.range});
  }
}

void VoteInquiry::on_listing(node::Peer store, const archive::EstimateListing& listing) {
  for (const archive::CellGaps& gaps : listing.cells) {
    if (gaps.cell != cell_) continue;
    for (const archive::Gap& gap : gaps.recorded) {
      const archive::Gap withdrawal{{gap.range.from, gap.range.from}, gap.version};
      if (gap.version == 0 || std::ranges::count(gaps.recorded, withdrawal) > 0) continue;
      agreement::check_key({gap.range.from, gap.version});
      add({gap.range.from, gap.version});
    }
  }
  const auto found = searches_.find(listing.listing.id);
  if (found == searches_.end()) return;
  std::erase(found->second.unanswered, store.id);
  // What was saved is on three.
  if (found->second.unanswered.size() < agreement::majority) searches_.erase(found);
}

std::optional<bool> VoteInquiry::denies(agreement::Key key) const {
  return member_.voter().never_votes_for(key) ? true : past_lives_.denies(key);
}

void VoteInquiry::ask_replicas() {
  const agreement::Peers& peers = member_.peers();
  const Slot own_floor = member_.fence().floor();
  for (auto& [key, answers] : open_) {
    if (const std::optional<bool> is_denied = key.slot < own_floor ? denies(key) : std::nullopt)
      (*is_denied ? answers.denied : answers.not_denied).set(peers.self());
  }
  for (agreement::Seat seat = 0; seat < agreement::replica_count; ++seat) {
    if (seat == peers.self() || !peers.hears(seat)) continue;
    agreement::AskVotes question;
    for (const auto& [key, answers] : open_) {
      // Above its floor, a replica may still vote.
      if (key.slot >= std::min(own_floor, peers.health(seat).floor) ||
          question.keys.size() == votes_asked_max)
        break;
      if (!answers.denied[seat] && !answers.not_denied[seat]) question.keys.push_back(key);
    }
    if (!question.keys.empty()) host_.send(member_.seats().peer(seat), question);
  }
}

void VoteInquiry::answer(node::Peer from, const agreement::AskVotes& question) const {
  agreement::DeniedVotes answer;
  for (const agreement::Key key : question.keys) {
    agreement::check_key(key);
    if (const std::optional<bool> is_denied = denies(key))
      (*is_denied ? answer.denied : answer.not_denied).push_back(key);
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
    // These may have been a majority.
    if (found != open_.end() && found->second.not_denied.set(seat).count() >= agreement::majority)
      open_.erase(found);
  }
  return undecided;
}

}  // namespace meridian::estimator
