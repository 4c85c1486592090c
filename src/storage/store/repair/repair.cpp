#include "store/repair/repair.hpp"

#include "base/log.hpp"
#include "site/retention.hpp"

namespace meridian::store {
namespace {

using archive::Witness;

constexpr Duration between_passes_when_behind = 300ms;
constexpr Duration roll_patience = 3s;
constexpr Duration grace = 15s;  // A store that is away for less than this is waited for, not replaced.
constexpr Duration links_return_within = 2s;    // After a start.
constexpr Duration writers_notice_within = 2s;  // That a store has gone.
constexpr Duration verdict_within = 3s;         // Whether damage is a loss.
constexpr Duration between_sealings_least = 250ms;
constexpr Duration between_sealings_max = 30s;
constexpr int rest_when_short_of_room = 10;           // Times as long as the pass took.
constexpr std::size_t shelving_bytes_max = 64 << 20;  // Passed by one batch at most.
constexpr std::uint64_t shelving_batches_max = 4;     // They are written even if the pass is abandoned.

}  // namespace

Repair::Repair(node::Host& host, const site::SitePtr& site, SegmentStore& segment_store, OpenBlocks& open,
               Keeper& keeper, ReadService& own_reads, Surplus& surplus, Standing& standing)
    : host_(host),
      site_(site),
      segment_store_(segment_store),
      open_(open),
      keeper_(keeper),
      surplus_(surplus),
      standing_(standing),
      exchange_(host, own_reads, Exchange::Use::repair),
      lookout_(host, own_reads, Exchange::Use::lookout),
      absorbed_(segment_store),
      copied_bytes_(host.metric(node::MetricType::counter, "meridian_store_repair_bytes_total",
                                "Bytes copied from other stores")) {}

void Repair::on_tick(Instant now, wire::Pressure pressure) {
  for (auto& [store, lost] : lost_at_) lost = std::min(lost, now);  // The clock may have stepped back.
  if (expected_back_.empty()) {
    starting_ = {now, grace};
    for (const NodeId store : site_->nodes_with(Role::store)) expected_back_[store] = {now, grace};
  }
  exchange_.on_tick(now);
  lookout_.on_tick(now);
  look_out(now);
  pressure_ = pressure;
  earn_credit(now);
  if (const std::uint64_t count = segment_store_.damage_count();
      std::exchange(damage_noticed_, count) != count)
    next_pass_ = {};
  if (!pass_ && shelving_bytes_ == 0 && keeper_.is_open() && next_pass_.passed(now)) call_roll(now);
}

// A pass that began without a store takes all that it holds for lost, and would go on to copy it.
void Repair::look_out(Instant now) {
  if (!pass_ || pass_->present.empty() || lookout_.is_waiting()) return;
  bool asked = false;
  for (const NodeId store : linked_) {
    if (pass_->present.contains(store) || pass_->left_out.contains(store) || exchange_.is_backed_up(store))
      continue;
    lookout_.ask(now, store, archive::Survey{});
    asked = true;
  }
  if (!asked) return;
  lookout_.await(
      now, roll_patience, [this, same = std::weak_ptr(pass_)](Instant, const std::vector<Bytes>& replies) {
        const auto is_back = [&](const Bytes& reply) {
          return !reply.empty() && decode<archive::SurveyReply>(reply).shards.size() == standing_.size();
        };
        if (pass_ && same.lock() == pass_ && std::ranges::any_of(replies, is_back)) abandon_pass();
      });
}

void Repair::on_link_up(Instant now, NodeId store) {
  on_link_down(now, store);
  linked_.insert(store);
  // With this one, the others may not be worth waiting for.
  if (std::exchange(longer_roll_, {}) > Duration{0} && pass_ && pass_->present.empty()) abandon_pass();
  next_pass_ = {};
}

// What it said in this pass may not hold for the disk that it comes back with.
void Repair::on_link_down(Instant now, NodeId store) {
  if (linked_.erase(store) == 0) return;
  three_copies_ = false;
  for (std::size_t shard = 0; shard < standing_.size(); ++shard) {
    if (archive::is_member(site_->shards[shard], store)) standing_[shard].whole_among = 0;
  }
  lost_at_[store] = now;
  unable_to_seal_.clear();
  progress_ = {};
  if (pass_ && pass_->present.contains(store)) abandon_pass();
}

void Repair::on_site(const site::Site& before) {
  for (std::size_t shard = 0; shard < standing_.size(); ++shard) {
    const site::Shard& was = before.shards[shard];
    const site::Shard& is = site_->shards[shard];
    if (was.stores == is.stores && was.handover == is.handover) continue;
    // Several changes may come at once, so that it has left and come back.
    const bool takes_over = is.handover && is.handover != was.handover && is.handover->to == host_.self();
    standing_[shard] = {standing_[shard].caught_up && archive::is_member(is, host_.self()) && !takes_over};
    three_copies_ = false;
    settled_.clear();
    progress_ = {};
    abandon_pass();
  }
}

bool Repair::is_caught_up() const {
  for (std::size_t shard = 0; shard < standing_.size(); ++shard) {
    if (!standing_[shard].caught_up && archive::is_member(site_->shards[shard], host_.self())) return false;
  }
  return true;
}

void Repair::abandon_pass() {
  exchange_.cancel();
  pass_.reset();
}

void Repair::call_roll(Instant now) {
  pass_ = std::make_shared<Pass>();
  pass_->called_at = now;
  if (!gathering_) gathering_ = {now, links_return_within};
  next_pass_ = {now, between_passes_when_behind};
  std::vector<NodeId> asked(linked_.begin(), linked_.end());
  pass_->left_out = unable_to_seal_;
  std::erase_if(asked, [&](NodeId store) { return unable_to_seal_.contains(store); });
  asked.push_back(host_.self());
  for (const NodeId store : asked) exchange_.ask(now, store, archive::Survey{});
  exchange_.await(
      now, roll_patience + longer_roll_,
      [this, asked](Instant when, const std::vector<Bytes>& replies) { on_roll(when, asked, replies); });
}

// The first three machines among the members that take writes or did lately; then among those that are full.
std::vector<NodeId> Repair::keepers_of(Instant now, const site::Shard& shard) const {
  archive::MachineCount machines(*site_);
  std::vector<NodeId> keepers;
  for (const bool even_full : {false, true}) {
    for (const NodeId store : shard.stores) {
      const auto expected = expected_back_.find(store);
      const bool counts = even_full ? pass_->present.contains(store)
                                    : expected != expected_back_.end() && !expected->second.passed(now);
      if (counts && !machines.enough() && machines.add(store)) keepers.push_back(store);
    }
  }
  return keepers;
}

Witness Repair::witness_of(NodeId store, std::size_t shard, const std::set<NodeId>& damaged) const {
  const auto reply = pass_->present.find(store);
  if (reply == pass_->present.end()) return Witness::silent;
  if (damaged.contains(store)) return Witness::damaged;
  return reply->second.shards[shard].caught_up ? Witness::sure : Witness::unsure;
}

bool Repair::covers(std::size_t shard, const std::set<NodeId>& damaged) const {
  return archive::covers_all_saved(site_->shards[shard],
                                   [&](NodeId store) { return witness_of(store, shard, damaged); });
}

// A store that hasn't heard that it has left still takes writes, which its successor's catch-up would miss.
bool Repair::awaits_handover(std::size_t shard) const {
  const std::optional<site::Handover>& handover = site_->shards[shard].handover;
  return handover && handover->to == host_.self() && witness_of(handover->from, shard, {}) == Witness::sure;
}

// Where three members have damage, something may be lost for good. Their own damage keeps reads of that
// window incomplete, and this store can learn no more by waiting once it has heard them all.
bool Repair::may_catch_up(std::size_t shard, const std::set<NodeId>& damaged) const {
  return covers(shard, damaged) || has_heard_all(shard, damaged);
}

bool Repair::has_heard_all(std::size_t shard, const std::set<NodeId>& damaged) const {
  return archive::has_heard_all(site_->shards[shard],
                                [&](NodeId store) { return witness_of(store, shard, damaged); });
}

// Unless three sure members vouch for it, a damaged copy may have been the last. Once caught up, this store
// would vouch for the window, so it gives the damaged one time to tell of a loss.
void Repair::expect_verdict(Instant now, Window window, std::size_t shard, const std::set<NodeId>& damaged) {
  const auto if_sure = [&](NodeId store) {
    return witness_of(store, shard, damaged) == Witness::sure ? Witness::sure : Witness::silent;
  };
  if (pass_->duties[shard].catching_up && !damaged.empty() &&
      !archive::covers_all_saved(site_->shards[shard], if_sure))
    verdicts_due_.try_emplace(window, now, verdict_within);
}

bool Repair::awaits_verdict(Instant now) const {
  return std::ranges::any_of(verdicts_due_, [&](const auto& due) {
    return !due.second.passed(now) && !segment_store_.losses().contains(due.first);
  });
}

void Repair::allow_for_losses(std::size_t shard, Duty& duty) const {
  for (const NodeId store : archive::possible_holders(site_->shards[shard])) {
    const auto lost = lost_at_.find(store);
    const auto back = pass_->present.find(store);
    if (lost == lost_at_.end() || (back != pass_->present.end() && back->second.shards[shard].caught_up))
      continue;
    const Instant counted_until = lost->second + writers_notice_within;
    const Window window = archive::window_of(site_->settings.rate.nearest(counted_until));
    const bool sealed = std::ranges::all_of(pass_->present, [&](const auto& roll) {
      return pass_->called_at - counted_until > roll.second.unsealed_for;
    });
    duty.awaits_sealing |= !sealed;
    if (sealed) duty.compares_through = std::max(duty.compares_through, window);
  }
}

void Repair::on_roll(Instant now, const std::vector<NodeId>& asked, const std::vector<Bytes>& replies) {
  Pass& pass = *pass_;
  for (std::size_t i = 0; i < asked.size(); ++i) {
    if (replies[i].empty()) continue;
    auto reply = decode<archive::SurveyReply>(replies[i]);
    if (reply.shards.size() != standing_.size()) continue;
    if (reply.accepting) expected_back_[asked[i]] = {now, grace};
    pass.present[asked[i]] = std::move(reply);
  }
  // Stores that are short of processor time answer late. A catch-up that needs them has nothing to lose by
  // waiting. Nor has a store whose own answer is late, and asking again would only lengthen the queues.
  bool is_held_up = !pass.present.contains(host_.self());
  for (std::size_t shard = 0; shard < standing_.size(); ++shard) {
    is_held_up |= archive::is_member(site_->shards[shard], host_.self()) && !standing_[shard].caught_up &&
                  !covers(shard, {});
  }
  if (is_held_up && now - pass.called_at >= roll_patience + longer_roll_)
    longer_roll_ = std::min(2 * longer_roll_ + roll_patience, patience);
  if (is_caught_up() && !is_held_up) longer_roll_ /= 2;
  if (!pass.present.contains(host_.self())) return abandon_pass();

  had_damage_ = segment_store_.damage_standing() > 0;
  // A repair pass in its place would take as long as the catch-up, and count for nothing.
  for (std::size_t shard = 0; shard < standing_.size() && !next_sealing_.passed(now); ++shard) {
    if (archive::is_member(site_->shards[shard], host_.self()) && !standing_[shard].caught_up &&
        covers(shard, {})) {
      three_copies_ = false;
      return abandon_pass();
    }
  }

  three_copies_ = true;
  for (std::size_t shard = 0; shard < standing_.size(); ++shard) {
    const site::Shard& members = site_->shards[shard];
    Duty& duty = pass.duties.emplace_back(Duty{.member = archive::is_member(members, host_.self())});
    if (!duty.member) continue;
    for (std::size_t place = 0; place < members.stores.size(); ++place) {
      if (pass.present.contains(members.stores[place])) duty.members_present |= 1U << place;
    }
    const std::vector<NodeId> keepers = keepers_of(now, members);
    // Without one of the three holders, it would have to copy the whole shard.
    const bool gathered = std::cmp_equal(std::popcount(duty.members_present), members.stores.size()) ||
                          gathering_.value_or(archive::Deadline{}).passed(now);
    duty.is_covered = covers(shard, {});
    duty.catching_up = !standing_[shard].caught_up && gathered && duty.is_covered && !awaits_handover(shard);
    // Stores that restart together would otherwise begin a long repair, and catch up only after it.
    const bool awaits_peers = !standing_[shard].caught_up && !duty.catching_up && !starting_.passed(now);
    const auto has_no_room = [&](NodeId store) {
      return pass.present.contains(store) && pass.present[store].shards[shard].whole_among == short_of_room;
    };
    duty.keeps_copy =
        (std::ranges::count(keepers, host_.self()) > 0 || std::ranges::any_of(keepers, has_no_room)) &&
        !awaits_peers;
    duty.others_caught_up = std::ranges::all_of(members.stores, [&](NodeId store) {
      return store == host_.self() ||
             (pass.present.contains(store) && pass.present[store].shards[shard].caught_up);
    });
    duty.rehearses = duty.others_caught_up && duty.keeps_copy && standing_[shard].caught_up;
    pass.seals_first |= duty.catching_up;
    allow_for_losses(shard, duty);
    three_copies_ &= duty.is_covered && !duty.awaits_sealing && keepers.size() == archive::copies &&
                     std::ranges::all_of(keepers, [&](NodeId store) {
                       return pass.present.contains(store) &&
                              pass.present[store].shards[shard].whole_among == duty.members_present;
                     });
  }
  find_crowded();
  pass.damage_count = segment_store_.damage_count();
  if (pass.damage_count != damage_checked_) settled_.clear();
  pass.seals_first |= could_write_off_ && segment_store_.damage_standing() > 0 && next_sealing_.passed(now);
  if (pass.seals_first) {
    between_sealings_ = std::clamp(2 * between_sealings_, between_sealings_least, between_sealings_max);
    next_sealing_ = {now, between_sealings_};
  } else if (is_caught_up() && segment_store_.damage_standing() == 0) {
    between_sealings_ = {};
  }
  pass.seals_first ? ask_to_seal(now) : outline(now);
}

// A store with a full or hung disk can't show all that it has acknowledged, so it is no better than one that
// is away. It must be no worse either.
void Repair::ask_to_seal(Instant now) {
  for (const auto& [store, roll] : pass_->present)
    exchange_.ask(now, store, archive::Survey{.seal_first = true});
  exchange_.await(now, patience, [this](Instant when, const std::vector<Bytes>& replies) {
    std::set<NodeId> unable;
    auto reply = replies.begin();
    for (const auto& [store, roll] : pass_->present) {
      if (reply++->empty()) unable.insert(store);
    }
    if (unable.empty()) return outline(when);
    for (const NodeId store : unable) pass_->present.erase(store);
    for (std::size_t shard = 0; shard < standing_.size() && !unable.contains(host_.self()); ++shard) {
      const Duty& duty = pass_->duties[shard];
      if ((duty.catching_up || (duty.member && could_write_off_)) && covers(shard, {}))
        unable_to_seal_.insert(unable.begin(), unable.end());
    }
    abandon_pass();
  });
}

void Repair::next_difference(Instant now) {
  pass_over_what_lacks_room();
  const bool all_fetched = pass_->differences.empty() && pass_->to_survey.empty();
  pass_->awaits_shelf = all_fetched ? shelving_bytes_ > 0
                                    : shelving_bytes_ > shelving_bytes_max ||
                                          pass_->batches - pass_->batches_shelved >= shelving_batches_max;
  if (pass_->awaits_shelf) return;
  if (all_fetched) return finish_pass(now);
  if (!pass_->to_fetch.empty()) return fetch_round(now);
  if (pass_->differences.empty()) return survey_next(now);
  Difference& difference = pass_->differences.front();
  difference.losses = absorbed_.losses();
  ++difference.listings;
  const Window window = difference.window;
  const archive::ListBlocks request{
      0, {archive::first_slot_of(window), archive::first_slot_of(window + 1)}, true, true, true};
  ask_present<archive::Listing>(now, request, [this](Instant when, auto& replies) {
    check_regaining(pass_->differences.front(), replies);
    std::map<NodeId, RepairListing> listings;
    for (auto& [store, reply] : replies) {
      if (!reply.windows.empty()) listings.emplace(store, std::move(reply.windows.front()));
    }
    plan_fetches(when, listings);
    const bool may_miss_a_kind = site::RetentionTimes(site_->settings).summaries_outlast_any();
    may_miss_a_kind && !pass_->differences.front().evidence.listings.empty()
        ? ask_if_deleted(when, Kind::frames)
        : fetch_round(when);
  });
}

// A store that has been away deletes later than the others. That they lack its damaged block is then no loss.
void Repair::ask_if_deleted(Instant now, Kind kind) {
  const Slot first = archive::first_slot_of(pass_->differences.front().window);
  const archive::ListBlocks request{
      0, {first, first + 1}, kind == Kind::frames, kind == Kind::estimates, true};
  ask_present<archive::Listing>(now, request, [this, kind](Instant when, auto& replies) {
    pass_->differences.front().evidence.is_deleted[kind] =
        std::ranges::any_of(replies, [](const auto& reply) { return reply.second.expired; });
    kind == Kind::frames ? ask_if_deleted(when, Kind::estimates) : fetch_round(when);
  });
}

void Repair::finish_pass(Instant now) {
  const bool was_caught_up = is_caught_up();
  bool changed = false;
  for (std::size_t shard = 0; shard < standing_.size(); ++shard) {
    const Duty& duty = pass_->duties[shard];
    if (duty.catching_up && !duty.left_work && !awaits_verdict(now)) standing_[shard].caught_up = true;
    const bool is_whole = duty.keeps_copy && duty.is_covered && !duty.left_work && !duty.awaits_sealing;
    const std::uint32_t whole_among = is_whole ? duty.members_present : duty.lacks_room ? short_of_room : 0;
    changed |= std::exchange(standing_[shard].whole_among, whole_among) != whole_among;
  }
  if (!was_caught_up && is_caught_up()) log::info("caught up with the other stores");
  damage_checked_ = pass_->damage_count;
  if (pass_->seals_first || !could_write_off_) unable_to_seal_.clear();
  settled_.erase(settled_.begin(), settled_.lower_bound({segment_store_.oldest(), 0}));
  rehearsed_.erase(rehearsed_.begin(), rehearsed_.lower_bound({segment_store_.oldest(), 0}));
  if (is_caught_up()) {
    absorbed_.clear();
    verdicts_due_.clear();
  }
  progress_ = std::move(pass_->progress);
  could_write_off_ = pass_->could_write_off;
  const bool lacks_room = std::ranges::any_of(pass_->duties, &Duty::lacks_room);
  if (lacks_room && !lacks_room_)
    log::warn("repair has stopped for lack of room; it leaves the last tenth of the disk to live frames");
  lacks_room_ = lacks_room;
  const bool hurry = !is_caught_up() ||
                     (pressure_ == wire::Pressure::calm && (changed || !three_copies_ || could_write_off_));
  next_pass_ = {now, hurry ? between_passes_when_behind : between_passes};
  // Such a pass goes through all the pages that wait for room.
  if (lacks_room_ && is_caught_up())
    next_pass_ = {now,
                  std::clamp(rest_when_short_of_room * (now - pass_->called_at), between_passes, patience)};
  pass_.reset();
}

}  // namespace meridian::store
