#include "store/coverage/accounts.hpp"

#include "archive/record_file.hpp"
#include "site/history/history.hpp"

namespace meridian::store {
namespace {

using archive::Cover;

const char* const accounts_file = "accounted";
constexpr std::uint8_t accounts_format = 2;
// For the last version to be made, for the next account to name it, and for the one before to run out.
constexpr Duration accounts_lag = archive::versions_made_within + 250ms + archive::DatedAccount::life;

struct AccountsFile {
  struct Cell {
    CellId id = 1;
    Cover::Spans saved;
    Slot closed_until = 0;
    MERIDIAN_FIELDS(id, saved, closed_until)
  };
  struct Seat {
    NodeId id = 0;
    agreement::LivesHeard lives;
    MERIDIAN_FIELDS(id, lives)
  };
  std::vector<Cell> cells;
  std::vector<Seat> seats;
  MERIDIAN_FIELDS(cells, seats)
};

// Format 1 has one slot for each cell. What was unknown before that is recorded as gaps.
AccountsFile read_first_format(Disk& disk, const site::Site& site) {
  struct Entry {
    CellId cell = 1;
    Slot until = 0;
    MERIDIAN_FIELDS(cell, until)
  };
  AccountsFile file;
  const auto stored = archive::read_record_file<std::vector<Entry>>(disk, accounts_file, 1);
  for (const auto [cell, until] : stored.content.value_or(std::vector<Entry>{})) {
    file.cells.push_back({cell, {{{0, until}}, {{0, until}}}, until});
    // It shows that they have run, though not until when.
    for (const NodeId estimator : site.estimators_of(cell))
      file.seats.push_back({estimator, {.latest = {.horizon = 1}}});
  }
  return file;
}

bool is_outside(const archive::Gap& gap, const Cover& cover) {
  return !archive::SlotSet(archive::SlotSpan{gap.range.from, gap.range.until}).without(cover.whole).empty();
}

}  // namespace

// Without the file, history only claims less until the estimators have told what they cover.
void Accounts::load(Disk& disk, const site::Site& site) {
  auto stored = archive::read_record_file<AccountsFile>(disk, accounts_file, accounts_format);
  if (!stored.content && !stored.is_damaged) stored.content = read_first_format(disk, site);
  const AccountsFile file = stored.content.value_or(AccountsFile{});
  const std::scoped_lock lock(mutex_);
  if (std::exchange(is_loaded_, true)) return;
  for (const auto& [id, saved, closed_until] : file.cells) cells_[id] = {Cover(saved), closed_until};
  for (const auto& [id, lives] : file.seats) lives_[id] = lives;
}

void Accounts::save(Disk& disk) {
  std::unique_lock lock(mutex_);
  if (!std::exchange(changed_, false)) return;
  AccountsFile file;
  for (const auto& [id, cell] : cells_) file.cells.push_back({id, cell.saved.spans(), cell.closed_until});
  for (const auto& [id, lives] : lives_) file.seats.push_back({id, lives});
  lock.unlock();
  archive::write_record_file(disk, accounts_file, accounts_format, file);
}

std::optional<archive::Accounted> Accounts::on_account(const site::NodeSpec& estimator,
                                                       archive::DatedAccount account) {
  Linked& link = linked_[estimator.id];
  link.is_answered &= link.account.boot == account.boot;
  link.account = std::move(account);
  const std::scoped_lock lock(mutex_);
  if (!is_loaded_) return std::nullopt;
  agreement::LivesHeard& lives = lives_[estimator.id];
  changed_ |= lives.note({link.account.boot, link.account.horizon});
  const Cover& saved = cells_[estimator.cell].saved;
  if (std::exchange(link.is_answered, true) && Cover(link.account.cover).includes(saved)) return std::nullopt;
  return archive::Accounted{saved.spans(), link.account.boot, lives.before.horizon};
}

Accounts::Current Accounts::current_accounts(const site::Site& site, Instant now) const {
  Current cells;
  for (const site::NodeSpec& node : site.nodes) {
    if (node.role != Role::estimator) continue;
    auto& accounts = cells[node.cell];
    const auto link = linked_.find(node.id);
    if (link != linked_.end() && link->second.account.as_of >= now - archive::DatedAccount::life)
      accounts.push_back(&link->second.account);
  }
  return cells;
}

void Accounts::on_tick(Instant now, const site::Site& site) {
  const Slot all_named_before = site.slot_at(now - accounts_lag);
  for (const auto& [id, accounts] : current_accounts(site, now)) {
    if (accounts.size() < archive::accounts_needed) continue;
    std::vector<Cover> saved;
    for (const archive::DatedAccount* account : accounts) {
      Cover& cover = saved.emplace_back(account->cover);
      for (const archive::Gap& gap : account->overdue) cover.remove({gap.range.from, gap.range.until});
    }
    const std::scoped_lock lock(mutex_);
    if (!is_loaded_) return;
    Cell& cell = cells_[id];
    cell.saved.add(Cover::in_at_least(archive::accounts_needed, saved));
    cell.saved.remove({all_named_before, archive::no_end});  // Also what it took in while clocks were ahead.
    cell.closed_until = all_named_before;
    // What three others have answered for holds nothing up, even if one can't read its own copy.
    for (const archive::DatedAccount* account : accounts) {
      for (const archive::Gap& gap : account->overdue) {
        const auto open = archive::SlotSet(archive::SlotSpan{gap.range.from, gap.range.until});
        for (const archive::SlotSpan span : open.without(cell.saved.whole).spans())
          cell.closed_until = std::min(cell.closed_until, span.from);
      }
    }
    changed_ = true;
  }
}

Accounts::Cell Accounts::record_of(CellId cell) const {
  const std::scoped_lock lock(mutex_);
  const auto known = cells_.find(cell);
  return known != cells_.end() ? known->second : Cell{};
}

std::map<CellId, archive::CellGaps> Accounts::by_cell(const site::Site& site, Instant now) const {
  std::map<CellId, archive::CellGaps> cells;
  for (const auto& [id, accounts] : current_accounts(site, now)) {
    const Cell record = record_of(id);
    archive::CellGaps& cell = cells[id] = {.cell = id, .accounted_until = record.closed_until};
    std::vector<Cover> covers;
    for (const archive::DatedAccount* account : accounts) {
      covers.emplace_back(account->cover);
      std::ranges::copy_if(account->overdue, std::back_inserter(cell.overdue),
                           [&](const archive::Gap& gap) { return is_outside(gap, record.saved); });
    }
    Cover cover = Cover::in_at_least(archive::accounts_needed, covers);
    // Nothing is published ahead of its time.
    if (cover.whole.contains(site.slot_at(now))) cover.show({site.slot_at(now), archive::no_end});
    cover.add(record.saved);
    cover.show({0, site::first_slot_under(site, site::Release::v0_3)});  // Earlier releases gave no accounts.
    cell.cover = cover.spans();
  }
  return cells;
}

bool Accounts::has_closed(const site::Site& site, Slot until) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::all_of(site.nodes, [&](const site::NodeSpec& node) {
    const auto known = cells_.find(node.cell);
    return node.role != Role::estimator || until <= (known != cells_.end() ? known->second.closed_until : 0);
  });
}

}  // namespace meridian::store
