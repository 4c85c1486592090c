#include "store/coverage/accounts.hpp"

#include <set>

#include "archive/record_file.hpp"

namespace meridian::store {
namespace {

const char* const accounts_file = "accounted";
constexpr std::uint8_t accounts_format = 1;
// For the last version to be made, for the next account to name it, and for the one before to run out.
constexpr Duration accounts_lag = archive::versions_made_within + 250ms + archive::DatedAccount::life;
// After this store has stood still, its links may be dead, or have news waiting.
constexpr Duration stall_least = 1s;
constexpr Duration links_tested_within = 3s;

struct Entry {
  CellId cell = 1;
  Slot until = 0;
  MERIDIAN_FIELDS(cell, until)
};

}  // namespace

void Accounts::load(Disk& disk) {
  const auto entries =
      archive::read_record_file<std::vector<Entry>>(disk, accounts_file, accounts_format).content;
  if (!entries) return;  // History then only claims less.
  const std::scoped_lock lock(mutex_);
  for (const auto& [cell, until] : *entries) accounted_until_[cell] = until;
}

void Accounts::save(Disk& disk) {
  std::unique_lock lock(mutex_);
  if (!std::exchange(changed_, false)) return;
  std::vector<Entry> entries;
  entries.reserve(accounted_until_.size());
  for (const auto& [cell, until] : accounted_until_) entries.push_back({cell, until});
  lock.unlock();
  archive::write_record_file(disk, accounts_file, accounts_format, entries);
}

void Accounts::on_tick(Instant now, const site::Site& site) {
  if (now - std::exchange(last_tick_, now).value_or(now) > stall_least)
    links_tested_ = {now, links_tested_within};
  if (!links_tested_.passed(now)) return;
  for (const auto& [id, cell] : by_cell(site, 0, now)) {
    if (cell.accounted_by.size() < archive::accounts_needed) continue;
    if (lost_until(site, id) > cell.accounted_until) continue;  // Until an estimator has made a gap of it.
    Slot until = std::numeric_limits<Slot>::max();
    std::vector<Slot> unbroken;
    for (const NodeId node : cell.accounted_by) {
      Slot own = site.slot_at(now - accounts_lag);
      for (const archive::Gap& gap : linked.at(node).overdue) own = std::min(own, gap.range.from);
      until = std::min(until, own);
      if (linked.at(node).known_from <= cell.accounted_until) unbroken.push_back(own);
    }
    // Any three will do, just as if the others were down. So a file that one can't read holds nothing up.
    std::ranges::sort(unbroken, std::greater{});
    if (unbroken.size() >= archive::accounts_needed) until = unbroken[archive::accounts_needed - 1];
    const std::scoped_lock lock(mutex_);
    accounted_until_[id] = until;
    changed_ = true;
  }
}

std::map<CellId, archive::CellGaps> Accounts::by_cell(const site::Site& site, Slot from, Instant now) const {
  const std::scoped_lock lock(mutex_);
  std::map<CellId, archive::CellGaps> cells;
  std::set<CellId> with_absentee;
  for (const site::NodeSpec& node : site.nodes) {
    if (node.role != Role::estimator) continue;
    archive::CellGaps& cell = cells[node.cell];
    cell.cell = node.cell;
    if (const auto known = accounted_until_.find(node.cell); known != accounted_until_.end())
      cell.accounted_until = known->second;
    const auto account = linked.find(node.id);
    if (account == linked.end() || account->second.as_of < now - archive::DatedAccount::life) {
      with_absentee.insert(node.cell);
      continue;
    }
    cell.accounted_by.push_back(node.id);
    std::ranges::copy_if(account->second.overdue, std::back_inserter(cell.overdue),
                         [&](const archive::Gap& gap) { return gap.range.until > cell.accounted_until; });
  }
  // What went with one estimator's disk may still wait on an absent one's.
  for (const CellId id : with_absentee) {
    const Slot needed = std::max(from, cells[id].accounted_until);
    std::erase_if(cells[id].accounted_by, [&](NodeId node) { return linked.at(node).known_from > needed; });
  }
  for (auto& [id, cell] : cells) {
    if (const Slot until = lost_until(site, id); until > cell.accounted_until)
      cell.overdue.push_back({{cell.accounted_until, until}});
  }
  return cells;
}

Slot Accounts::lost_until(const site::Site& site, CellId cell) const {
  std::vector<Slot> losses;
  for (const auto& [id, account] : linked) {
    const site::NodeSpec* node = account.has_lost_disk ? site.find_node(id) : nullptr;
    if (node != nullptr && node->cell == cell) losses.push_back(account.known_from);
  }
  std::ranges::sort(losses, std::greater{});
  return losses.size() < archive::accounts_needed ? 0 : losses[archive::accounts_needed - 1];
}

std::optional<archive::SlotRange> Accounts::lost_span(const site::Site& site, const site::NodeSpec& estimator,
                                                      const archive::DatedAccount& account,
                                                      Instant now) const {
  const Slot until = account.known_from;
  if (!account.has_lost_disk) return std::nullopt;
  if (lost_until(site, estimator.cell) >= until)
    return {{std::min(accounted_until(estimator.cell), until), until}};
  // Two others had each estimate too, so any three include one. This needn't wait for the last corrections,
  // and so disks can be replaced in quick turn.
  const auto has_saved_all = [&](const auto& entry) {
    const auto& [id, other] = entry;
    const site::NodeSpec* node = site.find_node(id);
    return node != nullptr && node->cell == estimator.cell && id != estimator.id && !other.has_lost_disk &&
           other.as_of >= now - archive::DatedAccount::life && site.slot_at(other.as_of) >= until &&
           std::ranges::none_of(other.overdue,
                                [&](const archive::Gap& gap) { return gap.range.from < until; });
  };
  if (std::cmp_less(std::ranges::count_if(linked, has_saved_all), archive::accounts_needed))
    return std::nullopt;
  return {{until, until}};
}

Slot Accounts::accounted_until(CellId cell) const {
  const std::scoped_lock lock(mutex_);
  const auto known = accounted_until_.find(cell);
  return known != accounted_until_.end() ? known->second : 0;
}

bool Accounts::has_closed(const site::Site& site, Slot until) const {
  return std::ranges::all_of(site.nodes, [&](const site::NodeSpec& node) {
    return node.role != Role::estimator || until <= accounted_until(node.cell);
  });
}

}  // namespace meridian::store
