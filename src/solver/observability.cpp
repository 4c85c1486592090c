#include "solver/observability.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "solver/null_space.hpp"

namespace meridian::solver {

struct Observability::Parts {
  struct Voltage {
    RowIndex row;
    BusIndex bus;
  };
  struct Current {
    RowIndex row;
    BusIndex near;
    BusIndex far;
    BranchIndex branch;
  };

  RowsPtr rows;
  std::vector<Voltage> voltages;
  std::vector<Current> currents;

  // The last question. Most timestamps repeat it.
  Flags present;
  Flags branch_open;
  bool answered = false;
  bool useful_known = false;

  Flags observable;
  Flags useful;
  Flags free;

  // What the channels don't settle at sight: a system of `pending` rows in the `unknown` buses.
  std::vector<RowIndex> pending;
  std::vector<BusIndex> unknown;
  std::vector<std::int32_t> column_of;  // By bus; -1 if it is not in the system.
  std::vector<NullSpace::Entry> entries;
  std::vector<NullSpace::Entry> selection;
  NullSpace null_space;

  void follow_channels();
  void add_to_system(RowIndex row);
  void solve_system();
  void find_useful_rows();
};

// A voltage gives its bus, and a current from a known bus gives the far one. That is most of the grid, so
// these loops have no branches to mispredict.
void Observability::Parts::follow_channels() {
  std::ranges::fill(observable, 0);
  useful = present;
  std::uint8_t* const known = observable.data();
  std::uint8_t* const usable = useful.data();
  const std::uint8_t* const open = branch_open.data();
  for (const Voltage voltage : voltages) known[voltage.bus] |= usable[voltage.row];

  pending.resize(currents.size() + 1);
  RowIndex* next = pending.data();
  for (const Current current : currents) {
    const int flows = usable[current.row] & (open[current.branch] ^ 1);
    const int from_known = known[current.near];
    usable[current.row] = flows;
    known[current.far] |= flows & from_known;
    *next = current.row;
    next += flows & (from_known ^ 1);
  }
  pending.resize(next - pending.data());
}

// Adds the row's unknown part to the system, unless there is none or the row settles it alone.
void Observability::Parts::add_to_system(RowIndex row) {
  const std::span<const Term> terms = rows->terms(row);
  const auto index = static_cast<std::int32_t>(pending.size());
  const auto first = std::ssize(entries);
  bool says_something = false;
  for (std::size_t t = 0; t < terms.size(); ++t) {
    const Term& term = terms[t];
    if (!term.applies(branch_open)) continue;
    says_something |= term.coefficient != 0.0;
    if (observable[term.bus] != 0) continue;
    if (column_of[term.bus] < 0) {
      column_of[term.bus] = static_cast<std::int32_t>(unknown.size());
      unknown.push_back(term.bus);
    }
    const modular::Residue value = rows->exact_coefficients(row)[t];
    const auto same = std::ranges::find(entries.begin() + first, entries.end(), column_of[term.bus],
                                        &NullSpace::Entry::column);
    if (same == entries.end()) {
      entries.push_back({index, column_of[term.bus], value});
    } else {
      same->value = modular::add(same->value, value);
    }
  }
  useful[row] = says_something ? 1 : 0;
  entries.erase(
      std::remove_if(entries.begin() + first, entries.end(), [](const auto& e) { return e.value == 0; }),
      entries.end());
  if (std::ssize(entries) == first + 1) {
    observable[unknown[entries.back().column]] = 1;
    entries.pop_back();
  }
  if (std::ssize(entries) > first) pending.push_back(row);
}

void Observability::Parts::solve_system() {
  for (const BusIndex bus : unknown) column_of[bus] = -1;
  unknown.clear();
  entries.clear();
  const std::vector<RowIndex> loose_currents = pending;
  pending.clear();
  for (const RowIndex row : loose_currents) add_to_system(row);
  for (RowIndex row = rows->channel_count(); row < rows->size(); ++row) {
    if (present[row] != 0) add_to_system(row);
  }

  const auto drop_known = [&] {
    std::erase_if(entries, [&](const auto& entry) { return observable[unknown[entry.column]] != 0; });
  };
  drop_known();
  null_space.analyse(entries, static_cast<int>(pending.size()), static_cast<int>(unknown.size()));
  for (int column = 0; column < std::ssize(unknown); ++column) {
    if (!null_space.undetermined(column)) observable[unknown[column]] = 1;
  }
  drop_known();
}

// `entries` now holds the unobservable buses only. They cancel in a combination of rows exactly when its
// factors solve the transposed system.
void Observability::Parts::find_useful_rows() {
  if (useful_known) return;
  useful_known = true;
  const auto row_count = static_cast<int>(pending.size());
  const auto column_count = static_cast<int>(unknown.size());
  selection.clear();
  for (const NullSpace::Entry& entry : entries) selection.push_back({entry.column, entry.row, entry.value});
  null_space.analyse(selection, column_count, row_count);
  for (int index = 0; index < row_count; ++index)
    useful[pending[index]] = null_space.undetermined(index) ? 1 : 0;

  selection.clear();
  for (const NullSpace::Entry& entry : entries) {
    if (useful[pending[entry.row]] != 0) selection.push_back(entry);
  }
  null_space.analyse(selection, row_count, column_count);
  std::ranges::transform(observable, free.begin(), [](std::uint8_t known) { return known ^ 1; });
  for (const NullSpace::Entry& entry : selection)
    free[unknown[entry.column]] = null_space.free(entry.column) ? 1 : 0;
}

Observability::Observability(RowsPtr rows) : parts_(std::make_unique<Parts>()) {
  for (RowIndex row = 0; row < rows->channel_count(); ++row) {
    const std::span<const Term> terms = rows->terms(row);
    if (terms.size() == 1) {
      parts_->voltages.push_back({row, terms[0].bus});
    } else {
      parts_->currents.push_back({row, terms[0].bus, terms[1].bus, terms[0].branch});
    }
  }
  parts_->observable.resize(rows->bus_count());
  parts_->free.resize(rows->bus_count());
  parts_->column_of.assign(rows->bus_count(), -1);
  parts_->rows = std::move(rows);
}

Observability::~Observability() = default;

const Flags& Observability::analyse(FlagsView present, FlagsView branch_open) {
  Parts& parts = *parts_;
  MERIDIAN_CHECK(std::ssize(present) == parts.rows->size() &&
                 std::ssize(branch_open) == parts.rows->branch_count());
  const auto same = [](FlagsView a, const Flags& b) {
    return std::equal(b.data(), b.data() + b.size(), a.data());
  };
  if (parts.answered && same(present, parts.present) && same(branch_open, parts.branch_open))
    return parts.observable;
  parts.present.assign(present.begin(), present.end());
  parts.branch_open.assign(branch_open.begin(), branch_open.end());
  parts.answered = true;
  parts.useful_known = false;
  parts.follow_channels();
  parts.solve_system();
  return parts.observable;
}

const Flags& Observability::useful_rows() const {
  parts_->find_useful_rows();
  return parts_->useful;
}

const Flags& Observability::free_buses() const {
  parts_->find_useful_rows();
  return parts_->free;
}

}  // namespace meridian::solver
