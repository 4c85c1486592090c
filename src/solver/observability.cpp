#include "solver/observability.hpp"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/error.hpp"
#include "grid/disjoint_sets.hpp"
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
  };
  // A row's buses as the branches stand now, each once, with coefficients that are not 0.
  struct Span {
    std::int32_t first = 0;
    std::int32_t count = 0;
  };

  RowsPtr rows;
  std::vector<Voltage> voltages;
  std::vector<Current> currents;
  std::vector<RowIndex> injections;
  std::vector<Span> spans;  // By row.
  std::vector<BusIndex> buses;
  std::vector<modular::Residue> coefficients;
  std::vector<std::vector<RowIndex>> rows_on_branch;
  Flags counts;  // By row: in the subset, and it says something.

  // Zero injections that are of no use even with every row present stay so, until a branch changes in their
  // region: the connected buses that were unobservable then. For a small subset that is most of them.
  Flags dormant;                        // By row.
  std::vector<std::int32_t> region_of;  // By bus; -1 for none.
  std::vector<RowIndex> awake;

  // The last question. Many timestamps repeat it.
  Flags present;
  Flags branch_open;
  bool useful_known = false;

  Flags observable;
  Flags useful;
  Flags free;

  // What no row settles at sight: a system of `pending` rows in the `unknown` buses.
  std::vector<RowIndex> loose;
  std::vector<RowIndex> pending;
  std::vector<BusIndex> unknown;
  std::vector<std::int32_t> column_of;  // By bus; -1 if it is not in the system.
  std::vector<NullSpace::Entry> entries;
  std::vector<NullSpace::Entry> selection;
  NullSpace null_space;

  void list_rows(FlagsView subset);
  void merge_terms(RowIndex row);
  void find_dormant_rows();
  void follow_branches(FlagsView now_open);
  void wake_regions();

  std::span<const RowIndex> follow_channels();
  bool settles(RowIndex row);
  void answer();
  void find_useful_rows();
};

void Observability::Parts::list_rows(FlagsView subset) {
  std::vector<RowIndex> channels;
  for (RowIndex row = 0; row < rows->size(); ++row) {
    if (!subset.empty() && subset[row] == 0) continue;
    const std::span<const Term> terms = rows->terms(row);
    if (row >= rows->channel_count()) {
      injections.push_back(row);
    } else if (terms.size() == 1) {
      voltages.push_back({row, terms[0].bus});
      counts[row] = 1;
    } else {
      currents.push_back({row, terms[0].bus, terms[1].bus});
      channels.push_back(row);
    }
  }
  // Rows of one length come together, so that their loops are predicted.
  std::ranges::stable_sort(injections, {}, [&](RowIndex row) { return rows->terms(row).size(); });
  for (const std::vector<RowIndex>* list : {&injections, &channels}) {
    for (const RowIndex row : *list) {
      spans[row].first = static_cast<std::int32_t>(buses.size());
      buses.resize(buses.size() + rows->terms(row).size() / 2 + 1);
      coefficients.resize(buses.size());
      merge_terms(row);
      for (const Term& term : rows->terms(row)) {
        if (term.branch >= 0 && term.bus == rows->bus_of(row)) rows_on_branch[term.branch].push_back(row);
      }
    }
  }
  awake = injections;
  loose.resize(currents.size() + 1);
}

void Observability::Parts::merge_terms(RowIndex row) {
  const std::span<const Term> terms = rows->terms(row);
  Span& span = spans[row];
  span.count = 0;
  for (std::size_t t = 0; t < terms.size(); ++t) {
    if (!terms[t].applies(branch_open)) continue;
    int at = span.first;
    while (at < span.first + span.count && buses[at] != terms[t].bus) ++at;
    if (at == span.first + span.count) {
      ++span.count;
      buses[at] = terms[t].bus;
      coefficients[at] = 0;
    }
    coefficients[at] = modular::add(coefficients[at], rows->exact_coefficients(row)[t]);
    if (coefficients[at] != 0) continue;
    --span.count;
    buses[at] = buses[span.first + span.count];
    coefficients[at] = coefficients[span.first + span.count];
  }
  counts[row] = span.count > 0 ? 1 : 0;
}

void Observability::Parts::find_dormant_rows() {
  present.assign(rows->size(), 1);
  answer();
  find_useful_rows();
  for (const RowIndex row : injections) dormant[row] = useful[row] == 0 ? 1 : 0;

  grid::DisjointSets regions(rows->bus_count());
  const auto join = [&](RowIndex row) {
    BusIndex last = -1;
    for (const Term& term : rows->terms(row)) {
      if (observable[term.bus] != 0) continue;
      if (last >= 0) regions.join(last, term.bus);
      last = term.bus;
    }
  };
  for (const Current current : currents) join(current.row);
  for (const RowIndex row : injections) join(row);
  for (BusIndex bus = 0; bus < rows->bus_count(); ++bus)
    region_of[bus] = observable[bus] != 0 ? -1 : regions.find(bus);
  wake_regions();
}

void Observability::Parts::follow_branches(FlagsView now_open) {
  const Flags before = std::exchange(branch_open, Flags(now_open.begin(), now_open.end()));
  for_each_difference(before, branch_open, [&](BranchIndex branch) {
    for (const RowIndex row : rows_on_branch[branch]) merge_terms(row);
  });
  wake_regions();
}

void Observability::Parts::wake_regions() {
  Flags changed_rows(rows->size());
  Flags changed_regions(rows->bus_count());
  bool any_region = false;
  for_each_difference(rows->out_of_service(), branch_open, [&](BranchIndex branch) {
    for (const RowIndex row : rows_on_branch[branch]) {
      changed_rows[row] = 1;
      for (const Term& term : rows->terms(row)) {
        if (region_of[term.bus] < 0) continue;
        changed_regions[region_of[term.bus]] = 1;
        any_region = true;
      }
    }
  });
  awake.clear();
  for (const RowIndex row : injections) {
    bool is_awake = dormant[row] == 0 || changed_rows[row] != 0;
    for (int at = spans[row].first; any_region && !is_awake && at < spans[row].first + spans[row].count;
         ++at) {
      is_awake = region_of[buses[at]] >= 0 && changed_regions[region_of[buses[at]]] != 0;
    }
    counts[row] = is_awake && spans[row].count > 0 ? 1 : 0;
    if (is_awake) awake.push_back(row);
  }
}

// A voltage gives its bus, and a current from a known bus gives the far one. That is most of the grid, so
// these loops have no branches to mispredict.
std::span<const RowIndex> Observability::Parts::follow_channels() {
  std::ranges::fill(observable, 0);
  useful.resize(present.size());
  std::transform(present.data(), present.data() + present.size(), counts.data(), useful.data(),
                 std::bit_and{});
  std::uint8_t* const known = observable.data();
  const std::uint8_t* const usable = useful.data();
  for (const Voltage voltage : voltages) known[voltage.bus] |= usable[voltage.row];

  RowIndex* next = loose.data();
  for (const Current current : currents) {
    const int flows = usable[current.row];
    const int from_known = known[current.near];
    known[current.far] |= flows & from_known;
    *next = current.row;
    next += flows & (from_known ^ 1);
  }
  return {loose.data(), next};
}

// A row with one unknown bus gives that bus. False if it has more.
bool Observability::Parts::settles(RowIndex row) {
  const Span span = spans[row];
  int unknowns = 0;
  BusIndex sum = 0;
  for (const BusIndex bus : std::span(buses).subspan(span.first, span.count)) {
    const int is_unknown = observable[bus] ^ 1;
    unknowns += is_unknown;
    sum ^= bus & -is_unknown;
  }
  if (unknowns == 1) observable[sum] = 1;
  return unknowns <= 1;
}

void Observability::Parts::answer() {
  useful_known = false;
  pending.clear();
  for (const RowIndex row : follow_channels()) {
    if (!settles(row)) pending.push_back(row);
  }
  for (const RowIndex row : awake) {
    if (useful[row] != 0 && !settles(row)) pending.push_back(row);
  }
  std::erase_if(pending, [&](RowIndex row) { return settles(row); });

  for (const BusIndex bus : unknown) column_of[bus] = -1;
  unknown.clear();
  entries.clear();
  for (int index = 0; index < std::ssize(pending); ++index) {
    const Span span = spans[pending[index]];
    for (int at = span.first; at < span.first + span.count; ++at) {
      const BusIndex bus = buses[at];
      if (observable[bus] != 0) continue;
      if (column_of[bus] < 0) {
        column_of[bus] = static_cast<std::int32_t>(unknown.size());
        unknown.push_back(bus);
      }
      entries.push_back({index, column_of[bus], coefficients[at]});
    }
  }
  null_space.analyse(entries, static_cast<int>(pending.size()), static_cast<int>(unknown.size()));
  for (int column = 0; column < std::ssize(unknown); ++column) {
    observable[unknown[column]] = null_space.undetermined(column) ? 0 : 1;
  }
}

// The unobservable buses cancel in a combination of rows exactly when its factors solve their transposed
// system.
void Observability::Parts::find_useful_rows() {
  if (useful_known) return;
  useful_known = true;
  std::erase_if(entries, [&](const auto& entry) { return observable[unknown[entry.column]] != 0; });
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

Observability::Observability(RowsPtr rows, FlagsView subset) : parts_(std::make_unique<Parts>()) {
  MERIDIAN_CHECK(subset.empty() || std::ssize(subset) == rows->size());
  Parts& parts = *parts_;
  parts.spans.resize(rows->size());
  parts.counts.resize(rows->size());
  parts.dormant.resize(rows->size());
  parts.rows_on_branch.resize(rows->branch_count());
  parts.branch_open = rows->out_of_service();
  parts.observable.resize(rows->bus_count());
  parts.free.resize(rows->bus_count());
  parts.region_of.resize(rows->bus_count());
  parts.column_of.assign(rows->bus_count(), -1);
  parts.rows = std::move(rows);
  parts.list_rows(subset);
  parts.find_dormant_rows();
  parts.answer();
}

Observability::~Observability() = default;

const Flags& Observability::analyse(FlagsView present, FlagsView branch_open) {
  Parts& parts = *parts_;
  MERIDIAN_CHECK(std::ssize(present) == parts.rows->size() &&
                 std::ssize(branch_open) == parts.rows->branch_count());
  const bool same_branches = same_flags(branch_open, parts.branch_open);
  if (same_branches && same_flags(present, parts.present)) return parts.observable;
  if (!same_branches) parts.follow_branches(branch_open);
  parts.present.assign(present.begin(), present.end());
  parts.answer();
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

const Flags& Observability::dormant_rows() const { return parts_->dormant; }

}  // namespace meridian::solver
