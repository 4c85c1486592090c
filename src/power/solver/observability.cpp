#include "solver/observability.hpp"

#include <algorithm>
#include <functional>
#include <map>

#include "base/error.hpp"
#include "base/shared_results.hpp"
#include "grid/disjoint_sets.hpp"
#include "solver/memory.hpp"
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
    std::int32_t count : 31 = 0;
    bool is_switched : 1 = false;
  };
  struct Terms {
    std::vector<BusIndex> buses;
    std::vector<modular::Residue> coefficients;
  };
  struct Tables {
    std::vector<Voltage> voltages;
    std::vector<Current> currents;
    std::vector<RowIndex> injections;
    Terms modelled;
    std::vector<std::int32_t> first_on_branch;
    std::vector<RowIndex> rows_on_branch;
    // Zero injections that are of no use even with every row present stay so, until a branch changes in their
    // region: the connected buses that were unobservable then. For a small subset that is most of them.
    Flags dormant;                                    // By row.
    std::vector<std::int32_t> region_of;              // By row; -1 for none.
    std::vector<std::vector<RowIndex>> dormant_rows;  // By region.
  };

  RowsPtr rows;
  // With its weak row, an inner node is known exactly when its bus is, so the two are one unknown.
  NodeIndex Term::* unknown_of;
  std::shared_ptr<Tables> tables = std::make_shared<Tables>();  // Copies share them, and none changes them.
  std::vector<Span> spans;                                      // By row.
  Terms switched;  // Of the rows whose branches have ever been otherwise than in the model.
  Flags counts;    // By row: in the subset, awake, and it says something.
  std::map<std::int32_t, int> changed_rows;  // By region, once for each branch that is not as in the model.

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

  Parts(RowsPtr all_rows, FlagsView subset, WeakRows weak_rows);

  void list_rows(FlagsView subset);
  [[nodiscard]] const Terms& terms_of(Span span) const {
    return span.is_switched ? switched : tables->modelled;
  }
  void make_room(RowIndex row, Terms& list);
  void merge_terms(RowIndex row, Terms& list);
  void find_dormant_rows();
  void switch_branch(BranchIndex branch);

  std::span<const RowIndex> follow_channels();
  bool settles(RowIndex row);
  void answer();
  void find_useful_rows();
};

void Observability::Parts::list_rows(FlagsView subset) {
  std::vector<RowIndex> channels;
  std::vector<std::vector<RowIndex>> on_branch(rows->branch_count());
  for (RowIndex row = 0; row < rows->size(); ++row) {
    if (!subset.empty() && subset[row] == 0) continue;
    const std::span<const Term> terms = rows->terms(row);
    if (row >= rows->channel_count()) {
      tables->injections.push_back(row);
    } else if (terms.size() == 1) {
      tables->voltages.push_back({row, terms[0].bus});
      counts[row] = 1;
    } else {
      tables->currents.push_back({row, terms[0].*unknown_of, terms[1].*unknown_of});
      channels.push_back(row);
    }
  }
  // Rows of one length come together, so that their loops are predicted.
  std::ranges::stable_sort(tables->injections, {}, [&](RowIndex row) { return rows->terms(row).size(); });
  for (const std::vector<RowIndex>* list : {&tables->injections, &channels}) {
    for (const RowIndex row : *list) {
      make_room(row, tables->modelled);
      merge_terms(row, tables->modelled);
      for (const Term& term : rows->terms(row)) {
        if (term.branch >= 0 && term.bus == rows->bus_of(row)) on_branch[term.branch].push_back(row);
      }
    }
  }
  tables->first_on_branch.push_back(0);
  for (const std::vector<RowIndex>& list : on_branch) {
    tables->rows_on_branch.insert(tables->rows_on_branch.end(), list.begin(), list.end());
    tables->first_on_branch.push_back(static_cast<std::int32_t>(tables->rows_on_branch.size()));
  }
  loose.resize(tables->currents.size() + 1);
}

void Observability::Parts::make_room(RowIndex row, Terms& list) {
  spans[row].first = static_cast<std::int32_t>(list.buses.size());
  const std::size_t terms = rows->terms(row).size();
  list.buses.resize(list.buses.size() + (unknown_of == &Term::bus ? terms / 2 + 1 : terms));
  list.coefficients.resize(list.buses.size());
}

void Observability::Parts::merge_terms(RowIndex row, Terms& list) {
  auto& [buses, coefficients] = list;
  const std::span<const Term> terms = rows->terms(row);
  Span& span = spans[row];
  span.count = 0;
  for (std::size_t t = 0; t < terms.size(); ++t) {
    if (!terms[t].applies(branch_open)) continue;
    int at = span.first;
    while (at < span.first + span.count && buses[at] != terms[t].*unknown_of) ++at;
    if (at == span.first + span.count) {
      ++span.count;
      buses[at] = terms[t].*unknown_of;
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

  grid::DisjointSets connected(observable.size());
  std::vector<BusIndex> unobservable_bus(rows->size(), -1);
  for (const RowIndex row : tables->rows_on_branch) {
    for (const Term& term : rows->terms(row)) {
      const BusIndex bus = term.*unknown_of;
      if (observable[bus] != 0) continue;
      if (unobservable_bus[row] >= 0) connected.join(unobservable_bus[row], bus);
      unobservable_bus[row] = bus;
    }
  }
  const std::vector<std::int32_t> labels = connected.labels();
  tables->dormant_rows.resize(observable.size());
  for (RowIndex row = 0; row < rows->size(); ++row) {
    if (unobservable_bus[row] < 0) continue;
    tables->region_of[row] = labels[unobservable_bus[row]];
    if (row < rows->channel_count() || useful[row] != 0) continue;
    tables->dormant_rows[tables->region_of[row]].push_back(row);
    tables->dormant[row] = 1;
    counts[row] = 0;
  }
  std::ranges::stable_sort(tables->injections, {}, [&](RowIndex row) {
    return tables->dormant[row] != 0 ? tables->region_of[row] : -1;
  });
}

void Observability::Parts::switch_branch(BranchIndex branch) {
  branch_open[branch] ^= 1;
  const int change = branch_open[branch] != rows->out_of_service()[branch] ? 1 : -1;
  for (int at = tables->first_on_branch[branch]; at < tables->first_on_branch[branch + 1]; ++at) {
    const RowIndex row = tables->rows_on_branch[at];
    if (!spans[row].is_switched) make_room(row, switched);
    spans[row].is_switched = true;
    merge_terms(row, switched);
    if (tables->region_of[row] < 0) continue;
    const int changed = changed_rows[tables->region_of[row]] += change;
    if (changed > 1) continue;
    for (const RowIndex other : tables->dormant_rows[tables->region_of[row]])
      counts[other] = changed > 0 && spans[other].count > 0;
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
  for (const Voltage& voltage : tables->voltages) {
    fetch_ahead(&voltage, 1);
    known[voltage.bus] |= usable[voltage.row];
  }

  RowIndex* next = loose.data();
  for (const Current& listed : tables->currents) {
    fetch_ahead(&listed, 1);
    const Current current = listed;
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
  const std::vector<BusIndex>& buses = terms_of(span).buses;
  prefetch(buses.data() + span.first, 256);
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
  prefetch(spans.data(), rows->channel_count(), rows->size() - rows->channel_count());
  for (const RowIndex row : tables->injections) {
    if (useful[row] != 0 && !settles(row)) pending.push_back(row);
  }
  std::erase_if(pending, [&](RowIndex row) { return settles(row); });

  for (const RowIndex row : pending) prefetch(terms_of(spans[row]).coefficients.data(), spans[row].first);
  for (const BusIndex bus : unknown) column_of[bus] = -1;
  unknown.clear();
  entries.clear();
  for (int index = 0; index < std::ssize(pending); ++index) {
    const Span span = spans[pending[index]];
    const auto& [buses, coefficients] = terms_of(span);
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

Observability::Parts::Parts(RowsPtr all_rows, FlagsView subset, WeakRows weak_rows)
    : rows(std::move(all_rows)),
      unknown_of(weak_rows == WeakRows::left_out ? &Term::node : &Term::bus),
      spans(rows->size()),
      counts(rows->size()),
      branch_open(rows->out_of_service()),
      observable(weak_rows == WeakRows::left_out ? rows->node_count() : rows->bus_count()),
      free(observable.size()),
      column_of(observable.size(), -1) {
  tables->dormant.resize(rows->size());
  tables->region_of.assign(rows->size(), -1);
  list_rows(subset);
  find_dormant_rows();
  answer();
}

// An original keeps its rows alive, so their address can't be another model's while it lasts.
Observability::Observability(RowsPtr rows, FlagsView subset, WeakRows weak_rows) {
  MERIDIAN_CHECK(subset.empty() || std::ssize(subset) == rows->size());
  static SharedResults<std::tuple<const Rows*, Flags, WeakRows>, Parts> originals;
  original_ = originals.get({rows.get(), Flags(subset.begin(), subset.end()), weak_rows}, [&] {
    return std::make_shared<const Parts>(std::move(rows), subset, weak_rows);
  });
  parts_ = std::make_unique<Parts>(*original_);
}

Observability::~Observability() = default;

const Flags& Observability::analyse(FlagsView present, FlagsView branch_open) {
  Parts& parts = *parts_;
  MERIDIAN_CHECK(std::ssize(present) == parts.rows->size() &&
                 std::ssize(branch_open) == parts.rows->branch_count());
  if (same_flags(branch_open, parts.branch_open) && same_flags(present, parts.present))
    return parts.observable;
  for_each_difference(branch_open, parts.branch_open,
                      [&](BranchIndex branch) { parts.switch_branch(branch); });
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

const Flags& Observability::dormant_rows() const { return parts_->tables->dormant; }

}  // namespace meridian::solver
