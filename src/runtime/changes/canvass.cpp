#include "changes/canvass.hpp"

#include <algorithm>

#include "changes/quorum.hpp"
#include "site/groups.hpp"

namespace meridian::changes {
namespace {

// A round usually outruns its change, and then hears of every holder unasked.
constexpr Duration between_recounts = 500ms;

}  // namespace

Canvass::Round& Canvass::join(std::uint64_t number, const Digest& id) {
  const Duration steady = host_.steady_time();
  return rounds_.try_emplace(number, Round{id, steady + submission_patience + 1s, steady + between_recounts})
      .first->second;
}

std::uint64_t Canvass::begin(const Digest& id) {
  const std::uint64_t number = host_.random();
  join(number, id);
  return number;
}

site::Fault Canvass::shortfall(const site::Site& site, std::optional<std::uint64_t> round) const {
  const auto found = round ? rounds_.find(*round) : rounds_.end();
  for (site::GroupId group = 1; group <= static_cast<site::GroupId>(site.grouping.groups.size()); ++group) {
    if (found == rounds_.end() || !found->second.groups.contains(group))
      return fmt::format("too few of group {}'s stores and estimators have saved it", group);
  }
  return {};
}

void Canvass::on_message(node::Peer from, const GroupsHolding& news) {
  Round& round = join(news.round, news.id);
  round.groups.insert(news.groups.begin(), news.groups.end());
  round.known_to[from].insert(news.groups.begin(), news.groups.end());
}

void Canvass::on_saved(NodeId holder, const Digest& id) {
  for (auto& [number, round] : rounds_) {
    if (round.id == id) round.holders.insert(holder);
  }
}

void Canvass::forget(node::Peer peer) {
  for (auto& [number, round] : rounds_) round.known_to.erase(peer);
}

void Canvass::advance(Instant now, const site::Site& site) {
  if (rounds_.empty()) return;
  const Duration steady = host_.steady_time();
  std::erase_if(rounds_, [&](const auto& entry) { return entry.second.ends_at <= steady; });
  for (auto& [number, round] : rounds_) {
    if (!count_own_groups(site, round)) {
      if (steady >= round.recount_at) {
        round.recount_at = steady + between_recounts;
        if (exchange_.has(round.id)) exchange_.recount(round.id);
      }
      host_.wake_by(now + (round.recount_at - steady));
    }
    tell(number, round);
  }
}

bool Canvass::count_own_groups(const site::Site& site, Round& round) const {
  bool have_all = true;
  for (site::GroupId group = 1; group <= static_cast<site::GroupId>(site.grouping.groups.size()); ++group) {
    if (round.groups.contains(group) || std::ranges::count(site::stores_of(site, group), self_.id) == 0)
      continue;
    if (shortfall_of(site, round.holders, exchange_.compared(), group)) {
      have_all = false;
    } else {
      round.groups.insert(group);
    }
  }
  return have_all;
}

// A gateway hears of a round only if it began it.
void Canvass::tell(std::uint64_t number, Round& round) {
  for (const node::Peer peer : exchange_.compared()) {
    const auto known = round.known_to.find(peer);
    if (known == round.known_to.end() ? peer.role != Role::store
                                      : known->second.size() == round.groups.size())
      continue;
    round.known_to[peer] = round.groups;
    host_.send(peer, GroupsHolding{number, round.id, {round.groups.begin(), round.groups.end()}});
  }
}

}  // namespace meridian::changes
