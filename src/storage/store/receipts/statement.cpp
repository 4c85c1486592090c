#include "store/receipts/statement.hpp"

#include "archive/quorum.hpp"

namespace meridian::store {

Duration time_before(Duration heard_at, Duration ago) {
  constexpr Duration run_max = std::chrono::years{10};
  return heard_at - std::clamp(ago, Duration{0}, run_max);
}

void Statements::set(NodeId store, Statement statement, Duration heard_at) {
  const Duration start = time_before(heard_at, statement.breaks.run_so_far);
  started_at_[store] = all_.contains(store) ? std::min(started_at_[store], start) : start;
  damage_told_[store].add(WindowSet(statement.damaged));
  all_[store] = std::move(statement);
}

WindowSet Statements::owed_by(const Statement& statement, std::size_t shard) const {
  WindowSet owed(statement.shards[shard].owed);
  owed.add(own().trails.news_for(statement.trails));
  return owed;
}

WindowSet Statements::to_take_from(NodeId store, std::size_t shard) const {
  if (!archive::is_member(site_->shards[shard], self_) || !archive::is_member(site_->shards[shard], store))
    return {};
  return WindowSet(own().shards[shard].owed).without(owed_by(all_.at(store), shard));
}

std::vector<NodeId> Statements::sure_members_of(std::size_t shard) const {
  std::vector<NodeId> members = site_->shards[shard].stores;
  std::erase_if(members,
                [&](NodeId store) { return !all_.contains(store) || !all_.at(store).shards[shard].is_sure; });
  return members;
}

// A backup copies the stores' lists before the summaries, so it has the last summary of all that they name.
void Statements::on_expired(WindowSet windows) {
  expired_ = std::move(windows);
  if (own().is_restored) spared_ = expired_;
}

std::vector<NodeId> Statements::witnesses_in(std::size_t shard) const {
  const std::vector<NodeId> sure = sure_members_of(shard);
  return archive::witnesses_of(site_->shards[shard], [&](NodeId store) {
    return std::ranges::count(sure, store) > 0 ? archive::Witness::sure : archive::Witness::unsure;
  });
}

WindowSet Statements::owed_by_all_heard(std::size_t shard) const {
  WindowSet owed(own().shards[shard].owed);
  for (const NodeId store : site_->shards[shard].stores) {
    if (all_.contains(store)) owed = owed.shared_with(owed_by(all_.at(store), shard));
  }
  return owed;
}

bool Statements::has_heard_all_of(std::size_t shard) const {
  return std::ranges::all_of(site_->shards[shard].stores,
                             [this](NodeId store) { return all_.contains(store); });
}

// A saved item is on three of its shard's stores. So once all but two have started, one that has it has run
// ever since. And if all but two ran throughout or stopped in good order, one has each earlier item too.
std::optional<Break> Statements::present_break(std::size_t shard) const {
  if (own().shards[shard].is_sure || sure_members_of(shard).size() >= archive::copies) return std::nullopt;
  const std::vector<NodeId> witnesses = witnesses_in(shard);
  std::vector<Duration> starts;
  archive::MachineCount unvouched(*site_);
  for (const NodeId store : witnesses) {
    const DiskState disk = disk_of(store, shard);
    if (all_.contains(store)) starts.push_back(started_at_.at(store));
    if (!all_.contains(store) || disk == DiskState::lost ||
        !(all_.at(store).shards[shard].is_sure || all_.at(store).breaks.is_orderly))
      unvouched.add(store);
  }
  std::ranges::sort(starts);
  Break found{starts[std::min(witnesses.size() - (archive::copies - 1), starts.size()) - 1]};
  if (!unvouched.enough()) return found;
  for (const auto [from, until] : owed_by_all_heard(shard).without(expired_).spans())
    found.at_stake.add({archive::first_slot_of(from), archive::first_slot_of(until)});
  return found;
}

WindowSet Statements::at_stake_in(std::size_t shard) const {
  WindowSet owed_by_all = owed_by_all_heard(shard);
  archive::Window until = 0;
  for (const NodeId store : site_->shards[shard].stores) {
    if (all_.contains(store)) until = std::max(until, all_.at(store).began_before);
  }
  owed_by_all.remove({until, archive::window_end});
  // Those that were sure sooner may have settled some since.
  for (const auto& [store, statement] : all_) owed_by_all.add(WindowSet(statement.shards[shard].at_risk));
  return owed_by_all;
}

bool Statements::is_behind(NodeId store) const { return !all_.at(store).is_intact || lacks_a_mark(store); }

bool Statements::lacks_a_mark(NodeId store) const {
  const Statement& statement = all_.at(store);
  return statement.trails.of(store).first_lacked(own().trails.of(store), statement.run).has_value();
}

// A newcomer stands for the disk of the store before it, once that has left the site.
bool Statements::is_blank(NodeId store, std::size_t shard) const {
  const std::optional<site::Handover>& handover = site_->shards[shard].handover;
  const bool is_in_use = std::ranges::any_of(
      all_, [&](const auto& other) { return other.second.shards[shard].owed != ShardStatement{}.owed; });
  return is_in_use && !all_.at(store).shards[shard].was_sure &&
         archive::is_member(site_->shards[shard], store) && !(handover && handover->to == store);
}

bool Statements::is_known_old(NodeId store, std::size_t shard) const {
  return disk_of(store, shard) == DiskState::lost &&
         (all_.at(store).is_known_old || lacks_a_mark(store) || is_blank(store, shard));
}

std::set<NodeId> Statements::with_old_disks() const {
  std::set<NodeId> stores;
  for (std::size_t shard = 0; shard < site_->shards.size(); ++shard) {
    for (const NodeId store : archive::possible_holders(site_->shards[shard])) {
      if (is_known_old(store, shard)) stores.insert(store);
    }
  }
  return stores;
}

bool Statements::has_three_old_disks(std::size_t shard) const {
  archive::MachineCount machines(*site_);
  for (const NodeId store : archive::possible_holders(site_->shards[shard])) {
    if (is_known_old(store, shard)) machines.add(store);
  }
  return machines.enough() || !doubts_in_hindsight(shard).value_or(WindowSet{}).empty();
}

archive::Window Statements::wiped_until() const {
  archive::Window until = own().wiped_until;
  for (std::size_t shard = 0; shard < site_->shards.size(); ++shard) {
    for (const NodeId store : site_->shards[shard].stores) {
      if (is_known_old(store, shard) && has_three_old_disks(shard))
        until = std::max(until, all_.at(store).began_before);
    }
  }
  return until;
}

std::optional<WindowSet> Statements::doubts_in_hindsight(std::size_t shard) const {
  const std::vector<archive::WindowSpan>& at_risk = own().shards[shard].at_risk;
  if (!own().was_mistaken || at_risk.empty()) return WindowSet{};
  archive::MachineCount lost(*site_);
  archive::MachineCount perhaps_lost(*site_);
  for (const NodeId store : site_->shards[shard].stores) {
    const DiskState disk = disk_of(store, shard);
    const bool was_lost =
        disk == DiskState::lost ||
        (all_.contains(store) && (is_behind(store) || all_.at(store).lost_before > at_risk.front().from));
    if (was_lost) lost.add(store);
    if (was_lost || disk == DiskState::unknown) perhaps_lost.add(store);
  }
  if (lost.enough()) return WindowSet(at_risk);
  return perhaps_lost.enough() ? std::nullopt : std::optional(WindowSet{});
}

Statements::DiskState Statements::disk_of(NodeId store, std::size_t shard) const {
  if (!all_.contains(store)) return DiskState::unknown;
  const Statement& statement = all_.at(store);
  if (statement.shards[shard].is_sure) return DiskState::intact;
  if (is_behind(store) || is_blank(store, shard)) return DiskState::lost;
  return statement.has_heard_estimators ? DiskState::intact : DiskState::unknown;
}

std::optional<WindowSet> Statements::doubts_of(std::size_t shard) const {
  const std::vector<NodeId> sure = sure_members_of(shard);
  archive::MachineCount lost(*site_);
  archive::MachineCount perhaps_lost(*site_);
  bool are_all_known = true;
  WindowSet owed_by_all = WindowSet(own().shards[shard].owed).without(spared_);
  archive::Window until = 0;
  std::vector<WindowSet> damaged;
  for (const NodeId store : witnesses_in(shard)) {
    const DiskState disk = disk_of(store, shard);
    if (disk != DiskState::intact) perhaps_lost.add(store);
    if (disk == DiskState::unknown) {
      are_all_known = false;
      continue;
    }
    owed_by_all = owed_by_all.shared_with(owed_by(all_.at(store), shard));
    if (disk == DiskState::intact) {
      damaged.emplace_back(all_.at(store).damaged);
      if (is_own_disk_lost(shard) && damage_told_.contains(store)) damaged.back().add(damage_told_.at(store));
      continue;
    }
    lost.add(store);
    until = std::max(until, all_.at(store).began_before);
  }
  owed_by_all.remove({until, archive::window_end});
  const std::optional<WindowSet> in_hindsight = doubts_in_hindsight(shard);
  if (!in_hindsight) return std::nullopt;
  WindowSet doubts(own().shards[shard].doubted);
  doubts.add(*in_hindsight);
  // A sure store may not know that three others have gone. But a reader asks three, and so one of those.
  if ((own().shards[shard].is_sure ? lost : perhaps_lost).enough()) {
    // With every disk old, only the estimators know which old windows have been written to since.
    if (!are_all_known || (sure.empty() && !own().has_heard_estimators)) return std::nullopt;
    doubts.add(owed_by_all);
  }
  const auto with_three_faults = [&](const archive::MachineCount& disks) {
    return disks.enough()
               ? WindowSet{}
               : WindowSet::in_at_least(archive::copies - disks.count(), damaged).shared_with(owed_by_all);
  };
  doubts.add(with_three_faults(lost));
  // Once this store is sure, nobody counts its disk as lost. So it waits for one that may be the third fault.
  if (is_own_disk_lost(shard) && !with_three_faults(perhaps_lost).without(doubts).empty())
    return std::nullopt;
  return doubts;
}

}  // namespace meridian::store
