#include "replica/save/past_lives.hpp"

#include "agreement/timing.hpp"
#include "base/log.hpp"
#include "site/history/history.hpp"

namespace meridian::estimator {
namespace {

using agreement::Key;
using agreement::Seat;
using archive::Cover;
using archive::no_end;

constexpr std::size_t closed_lives_max = 8;
constexpr std::size_t versions_told_max = 8192;
// A ledger also takes in the floors of replicas that start together, and those run ahead of its own claims.
constexpr Duration ledger_slack = 1s;
// Before its horizon: releases 0.3 to 0.5 had synced every vote on a slot that was this old.
constexpr Duration open_ended_cover_lag = agreement::horizon_lead + 3s + archive::versions_made_within;

}  // namespace

void PastLives::begin(CoversFound found, const site::Site& site) {
  rate_ = site.settings.rate;
  const Slot ledger = member_.fence().stored_horizon();
  stop_ = std::move(found.file.stop);
  // Until release 0.3 no stop was noted. A new disk is one that stopped before the first slot.
  if (found.is_missing && ledger <= site::first_slot_under(site, site::Release::v0_3))
    stop_ = {.horizon = ledger, .claimed = ledger};
  if (stop_ && ledger > stop_->claimed + rate_.slots_in(ledger_slack)) stop_.reset();  // A life has followed.
  own_ = Cover(found.file.cover);
  if (found.is_open_ended)
    own_.remove(
        {stop_ ? stop_->horizon : std::max<Slot>(0, ledger - rate_.slots_in(open_ended_cover_lag)), no_end});
  stored_cover_ = own_.spans();
  stored_horizons_ = std::move(found.file.horizons_heard);
  stored_horizons_.resize(agreement::replica_count);
  has_begun_ = true;
}

void PastLives::follow_fence() {
  const agreement::Fence& fence = member_.fence();
  if (std::exchange(boot_, fence.claim().boot) != boot_) {
    outage_ = stop_ ? Outage::undecided : Outage::unknown;
    has_inherited_ = false;
    answers_.clear();
    horizons_at_stores_.clear();
    lacked_ = archive::SlotSet(archive::SlotSpan{0, no_end}).without(own_.shown);
  }
  if (!fence.settled()) return;
  has_settled_ = true;
  own_.remove({fence.first_floor(), no_end});  // The file may be from when the clocks were ahead.
  own_.show({fence.first_floor(), fence.horizon()});
  add_outage(own_);
}

void PastLives::add_outage(Cover& cover) const {
  if (outage_ == Outage::presumed_idle) cover.presume({stop_->horizon, member_.fence().first_floor()});
  if (outage_ == Outage::shown_idle) cover.show({stop_->horizon, member_.fence().first_floor()});
}

void PastLives::review() {
  if (!has_begun_) return;
  decide_outage();
  const std::vector<std::uint64_t> boots = boots_heard();
  bool hears_all = true;
  for (Seat seat = 0; seat < agreement::replica_count; ++seat) hears_all &= member_.peers().hears(seat);
  const bool may_inherit = hears_all && !has_inherited_;
  if (may_inherit) std::erase_if(answers_, [&](const auto& answer) { return answer.second.boots != boots; });
  for (Seat seat = 0; seat < agreement::replica_count; ++seat) {
    if (may_inherit || outage_ == Outage::undecided) ask(seat);
  }
}

void PastLives::ask(Seat seat) {
  if (seat == member_.peers().self() || answers_.contains(seat) || !member_.fence().knows_its_past()) return;
  lacked_.remove({member_.fence().first_floor(), no_end});
  host_.send(member_.seats().peer(seat), AskPast{boot_, lacked_.spans()});
}

std::vector<std::uint64_t> PastLives::boots_heard() const {
  std::vector<std::uint64_t> boots;
  for (const agreement::LivesHeard& lives : member_.fence().lives_heard()) boots.push_back(lives.latest.boot);
  return boots;
}

std::vector<Slot> PastLives::horizons_heard() const {
  std::vector<Slot> horizons = stored_horizons_;
  for (Seat seat = 0; seat < agreement::replica_count; ++seat) {
    const agreement::LivesHeard& lives = member_.fence().lives_heard()[seat];
    if (const Slot heard = std::max(lives.latest.horizon, lives.before.horizon); heard > 0)
      horizons[seat] = heard;
  }
  return horizons;
}

void PastLives::answer(node::Peer from, const AskPast& question, const Unsaved& unsaved) {
  const Seat seat = member_.seats().require(from);
  const agreement::LivesHeard& lives = member_.fence().lives_heard()[seat];
  if (!has_begun_ || lives.latest.boot != question.boot) return;  // It will ask again.
  follow_fence();
  ToldPast told{.boot = question.boot, .boots = boots_heard(), .before = lives.before};
  if (told.before.horizon == 0) told.before.horizon = stored_horizons_[seat];
  if (stop_) told.own_stop = stop_->claimed;

  const archive::SlotSet lacked(question.lacked);
  archive::SlotSet unlisted = unsaved.unlisted;
  for (const Key key : unsaved.versions) {
    if (!lacked.contains(key.slot)) continue;
    if (told.unsaved.size() < versions_told_max) {
      told.unsaved.push_back(key);
    } else {
      unlisted.add({key.slot, key.slot + 1});
    }
  }
  told.cover = cover().spans();
  told.unlisted = unlisted.spans();
  host_.send(from, told);
  if (outage_ == Outage::undecided) ask(seat);  // It may have been too early for the last question.
}

std::vector<Key> PastLives::on_answer(node::Peer from, ToldPast answer) {
  if (!has_begun_ || answer.boot != boot_) return {};
  for (const Key key : answer.unsaved) agreement::check_key(key);
  answers_[member_.seats().require(from)] = std::move(answer);
  decide_outage();
  return inherit();
}

std::vector<Key> PastLives::inherit() {
  const auto is_current = [boots = boots_heard()](const auto& answer) {
    return answer.second.boots == boots;
  };
  if (has_inherited_ || std::ranges::count_if(answers_, is_current) < agreement::replica_count - 1) return {};
  has_inherited_ = true;
  std::vector<Cover> covers;
  archive::SlotSet left_out = archive::SlotSet(archive::SlotSpan{0, no_end}).without(lacked_);
  for (const auto& [seat, answer] : answers_) {
    covers.emplace_back(answer.cover);
    left_out.add(archive::SlotSet(answer.unlisted));
  }
  Cover inherited = Cover::in_at_least(agreement::majority, covers);
  for (const archive::SlotSpan span : left_out.spans()) inherited.remove(span);
  std::set<Key> versions;
  for (const auto& [seat, answer] : answers_) {
    std::ranges::copy_if(answer.unsaved, std::inserter(versions, versions.end()),
                         [&](Key key) { return inherited.whole.contains(key.slot); });
  }
  own_.add(inherited);
  return {versions.begin(), versions.end()};
}

void PastLives::on_accounted(node::Peer store, const archive::Accounted& accounted) {
  if (!has_begun_ || accounted.boot != boot_) return;
  Cover saved(accounted.saved);
  saved.remove({member_.slot_at(0s), no_end});  // Its clock may have been ahead.
  accounted_.add(saved);
  horizons_at_stores_[store] = accounted.earlier_horizon;
  decide_outage();
}

PastLives::Outage PastLives::judge_outage() const {
  const agreement::Fence& fence = member_.fence();
  if (fence.settled() && fence.first_floor() <= stop_->horizon) return Outage::shown_idle;  // There was none.
  int ran_throughout = 0, remember = 0;
  for (const auto& [seat, answer] : answers_) {
    if (answer.before.horizon > stop_->claimed) return Outage::unknown;
    ran_throughout += answer.before.boot != 0 && answer.before.boot == stop_->boot;
    // A new disk can speak only for a new site.
    remember += answer.before.boot != 0 || (answer.own_stop && (*answer.own_stop > 0 || stop_->claimed == 0));
  }
  for (const auto& [store, horizon] : horizons_at_stores_) {
    if (horizon > stop_->claimed) return Outage::unknown;
  }
  constexpr int witnesses = agreement::majority - 1;
  if (ran_throughout >= witnesses) return Outage::shown_idle;
  for (Seat seat = 0; seat < agreement::replica_count; ++seat) {
    if (seat != member_.peers().self() && member_.peers().hears(seat) && !answers_.contains(seat))
      return Outage::undecided;
  }
  const auto has_answered = [this](node::Peer store) { return horizons_at_stores_.contains(store); };
  return remember >= witnesses && fence.are_most_stores(has_answered) ? Outage::presumed_idle
                                                                      : Outage::undecided;
}

void PastLives::decide_outage() {
  follow_fence();
  if (outage_ != Outage::undecided || !member_.fence().knows_its_past()) return;
  outage_ = judge_outage();
  if (outage_ == Outage::unknown && stop_->claimed > 0)
    log::warn("this disk is old: the estimator has run since the stop that it tells of");
  follow_fence();
}

Cover PastLives::cover() const {
  const agreement::Fence& fence = member_.fence();
  Cover cover = own_;
  if (!fence.settled() && fence.knows_its_past()) {
    // It casts no vote while it awaits a station. Its floor may yet move, so none of this is kept.
    cover.remove({fence.first_floor(), no_end});
    cover.show({fence.first_floor(), member_.slot_at(agreement::horizon_lead)});
    add_outage(cover);
  }
  for (const archive::SlotSpan span : lost_.spans()) cover.remove(span);
  cover.add(accounted_);
  return cover;
}

CoversFile PastLives::file(const archive::SlotSet& unsynced) const {
  // A life that never settles casts no vote, so what the last one left still holds after it.
  Cover kept = has_settled_ ? cover() : Cover(stored_cover_);
  if (has_settled_) kept.remove({member_.fence().floor(), no_end});
  for (const archive::SlotSet& uncertain : {unsynced, lost_.without(accounted_.whole)}) {
    for (const archive::SlotSpan span : uncertain.spans()) kept.remove(span);
  }
  return {
      .cover = kept.spans(), .stop = has_settled_ ? std::nullopt : stop_, .horizons_heard = horizons_heard()};
}

CoversFile PastLives::file_at_stop(agreement::LastVotes votes) {
  follow_fence();
  const agreement::Fence& fence = member_.fence();
  if (!fence.settled()) return file({});
  OrderlyStop stop{boot_, fence.horizon(), std::max(fence.horizon(), fence.claim().horizon)};
  if (stop_) stop.votes = stop_->votes;
  if (stop.votes.size() >= closed_lives_max) stop.votes.erase(stop.votes.begin());
  stop.votes.push_back(std::move(votes));
  return {.cover = cover().spans(), .stop = std::move(stop), .horizons_heard = horizons_heard()};
}

std::optional<bool> PastLives::denies(Key key) const {
  if (!has_begun_) return std::nullopt;
  if (!stop_ || key.slot >= member_.fence().own_from()) return false;
  if (key.slot < stop_->horizon)
    return std::ranges::any_of(stop_->votes, [&](const auto& votes) { return votes.rules_out(key); });
  if (outage_ == Outage::undecided) return std::nullopt;
  // Those that stopped a little later may have voted past its horizon.
  const bool is_near_the_stop = key.slot < stop_->horizon + rate_.slots_in(agreement::horizon_lead);
  return outage_ == Outage::shown_idle || (outage_ == Outage::presumed_idle && is_near_the_stop);
}

}  // namespace meridian::estimator
