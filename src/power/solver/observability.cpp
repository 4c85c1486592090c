#include "solver/observability.hpp"

#include <algorithm>
#include <functional>
#include <map>
#include <utility>

#include "base/error.hpp"
#include "base/shared_results.hpp"
#include "grid/disjoint_sets.hpp"
#include "solver/lists.hpp"
#include "solver/null_space.hpp"

namespace meridian::solver {

// A voltage gives its bus, and so does a current from a bus that has a voltage. Those buses are *in sight*,
// and are most of the grid. The others fall into small *pockets*, which no row joins. A pocket's answer
// depends on its own rows alone, and they are always taken in one order. So only the pockets that a change
// touches are worked out again, and the answer is the same whatever was asked before.
struct Observability::Parts {
  struct View {
    BusIndex near;
    BusIndex far;  // -1 for a voltage.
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
    Stream<View> views;  // By channel.
    Terms modelled;
    Lists rows_at;  // By bus: all but its voltages, whatever the branches' states.
    Lists rows_on;  // By branch.
    // Zero injections that are of no use even with every row present stay so, until a branch changes in their
    // region: the connected buses that were unobservable then. Without them, its pockets are small.
    Flags dormant;                                    // By row.
    std::vector<std::int32_t> region_of;              // By row; -1 for none.
    std::vector<std::vector<RowIndex>> dormant_rows;  // By region.
  };
  struct Sight {
    std::int32_t voltages = 0;
    std::int32_t views = 0;  // Those, and the currents that give it.
  };

  RowsPtr rows;
  // With its weak row, an inner node is known exactly when its bus is, so the two are one unknown.
  NodeIndex Term::* unknown_of;
  std::shared_ptr<Tables> tables = std::make_shared<Tables>();  // Copies share them, and none changes them.
  std::vector<Span> spans;                                      // By row.
  Terms switched;  // Of the rows whose branches have ever been otherwise than in the model.
  Flags counts;    // By row: in the subset, awake, and it says something.
  std::map<std::int32_t, int> changed_rows;  // By region, once for each branch that is not as in the model.

  // The last question, and its answer.
  Flags branch_open;
  Flags active;          // By row: it is present, and counts.
  Stream<Sight> sights;  // By bus.
  Flags in_sight;
  Flags observable;
  Flags useful;
  Flags free;

  // What is to be worked out again.
  Flags now_active;
  std::vector<BusIndex> touched;  // A row there has changed, or whether it is in sight.
  std::vector<BusIndex> reopened;
  Flags is_reopened;  // By bus.
  Flags is_due;       // By row.

  // What no row settles alone: a system of `pending` rows in the `unknown` buses.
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
  [[nodiscard]] std::span<const BusIndex> buses_of(RowIndex row) const {
    const Span span = spans[row];
    return {terms_of(span).buses.data() + span.first, static_cast<std::size_t>(span.count)};
  }
  void make_room(RowIndex row, Terms& list);
  void merge_terms(RowIndex row, Terms& list);
  void find_dormant_rows();
  void switch_branch(BranchIndex branch);

  void answer(FlagsView present);
  void count_view(BusIndex bus, int change);
  void flip(RowIndex row);
  void reopen_pockets();
  bool settles(RowIndex row);
  void find_observable_buses();
  void find_useful_rows();
};

void Observability::Parts::list_rows(FlagsView subset) {
  std::vector<std::vector<RowIndex>> on_branch(rows->branch_count());
  std::vector<std::vector<RowIndex>> at_bus(observable.size());
  tables->views.resize(rows->channel_count());
  for (RowIndex row = 0; row < rows->size(); ++row) {
    if (!subset.empty() && subset[row] == 0) continue;
    const std::span<const Term> terms = rows->terms(row);
    if (row < rows->channel_count()) {
      tables->views[row] = {terms.front().*unknown_of, terms.size() == 1 ? -1 : terms.back().*unknown_of};
      counts[row] = 1;
      if (terms.size() == 1) continue;
    }
    make_room(row, tables->modelled);
    merge_terms(row, tables->modelled);
    for (const Term& term : terms) {
      if (term.branch >= 0 && term.bus == rows->bus_of(row)) on_branch[term.branch].push_back(row);
      std::vector<RowIndex>& listed = at_bus[term.*unknown_of];
      if (listed.empty() || listed.back() != row) listed.push_back(row);
    }
  }
  tables->rows_on = Lists(on_branch);
  tables->rows_at = Lists(at_bus);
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
  const Flags all(rows->size(), 1);
  answer(all);

  grid::DisjointSets connected(observable.size());
  std::vector<BusIndex> unobservable_bus(rows->size(), -1);
  for (const RowIndex row : tables->rows_on.between(0, rows->branch_count())) {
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
  answer(all);
}

void Observability::Parts::switch_branch(BranchIndex branch) {
  branch_open[branch] ^= 1;
  const int change = branch_open[branch] != rows->out_of_service()[branch] ? 1 : -1;
  for (const RowIndex row : tables->rows_on[branch]) {
    if (active[row] != 0) flip(row);  // It comes back with its new terms.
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

void Observability::Parts::count_view(BusIndex bus, int change) {
  const int views = sights[bus].views += change;
  if (views == 0 || views == change) touched.push_back(bus);
}

void Observability::Parts::flip(RowIndex row) {
  useful[row] = active[row] ^= 1;  // Unless it turns out to be in a pocket.
  const int change = active[row] != 0 ? 1 : -1;
  if (row >= rows->channel_count()) {
    for (const BusIndex bus : buses_of(row)) touched.push_back(bus);
    return;
  }
  const auto [near, far] = tables->views[row];
  if (far >= 0) {
    if (sights[near].voltages > 0) return count_view(far, change);
    touched.push_back(near);
    touched.push_back(far);
    return;
  }
  const int voltages = sights[near].voltages += change;
  count_view(near, change);
  if (voltages != 0 && voltages != change) return;
  for (const RowIndex other : tables->rows_at[near]) {
    if (other < rows->channel_count() && active[other] != 0 && tables->views[other].near == near)
      count_view(tables->views[other].far, change);
  }
}

// Forgets the answer in each pocket that has a touched bus, or had one that is now in sight.
void Observability::Parts::reopen_pockets() {
  reopened.clear();
  const auto reopen = [&](BusIndex bus) {
    if (std::exchange(is_reopened[bus], 1) == 0) reopened.push_back(bus);
  };
  for (const BusIndex bus : touched) {
    const std::uint8_t is_in_sight = sights[bus].views > 0 ? 1 : 0;
    if ((std::exchange(in_sight[bus], is_in_sight) & is_in_sight) == 0) reopen(bus);
  }
  touched.clear();
  for (std::size_t next = 0; next < reopened.size(); ++next) {
    for (const RowIndex row : tables->rows_at[reopened[next]]) {
      if (active[row] <= is_due[row]) continue;
      is_due[row] = 1;
      for (const BusIndex bus : buses_of(row)) {
        if (in_sight[bus] == 0) reopen(bus);
      }
    }
  }
  for (const BusIndex bus : reopened) {
    is_reopened[bus] = 0;
    observable[bus] = in_sight[bus];
  }
}

// A row with one unknown bus gives that bus. False if it has more.
bool Observability::Parts::settles(RowIndex row) {
  int unknowns = 0;
  BusIndex sum = 0;
  for (const BusIndex bus : buses_of(row)) {
    const int is_unknown = observable[bus] ^ 1;
    unknowns += is_unknown;
    sum ^= bus & -is_unknown;
  }
  if (unknowns == 1) observable[sum] = 1;
  return unknowns <= 1;
}

void Observability::Parts::find_observable_buses() {
  pending.clear();
  for_each_set(std::as_bytes(std::span(is_due)), [&](RowIndex row) {
    is_due[row] = 0;
    useful[row] = 1;
    if (!settles(row)) pending.push_back(row);
  });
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
  for (const BusIndex bus : reopened) free[bus] = observable[bus] ^ 1;
  for (const NullSpace::Entry& entry : selection)
    free[unknown[entry.column]] = null_space.free(entry.column) ? 1 : 0;
}

void Observability::Parts::answer(FlagsView present) {
  std::transform(present.data(), present.data() + present.size(), counts.data(), now_active.data(),
                 std::bit_and{});
  for_each_difference(now_active, active, [&](RowIndex row) { flip(row); });
  reopen_pockets();
  if (reopened.empty()) return;
  find_observable_buses();
  find_useful_rows();
}

Observability::Parts::Parts(RowsPtr all_rows, FlagsView subset, WeakRows weak_rows)
    : rows(std::move(all_rows)),
      unknown_of(weak_rows == WeakRows::left_out ? &Term::node : &Term::bus),
      spans(rows->size()),
      counts(rows->size()),
      branch_open(rows->out_of_service()),
      active(rows->size()),
      sights(weak_rows == WeakRows::left_out ? rows->node_count() : rows->bus_count()),
      in_sight(sights.size()),
      observable(sights.size()),
      useful(rows->size()),
      free(sights.size(), 1),
      now_active(rows->size()),
      is_reopened(sights.size()),
      is_due(rows->size()),
      column_of(sights.size(), -1) {
  tables->dormant.resize(rows->size());
  tables->region_of.assign(rows->size(), -1);
  list_rows(subset);
  find_dormant_rows();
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
  for_each_difference(branch_open, parts.branch_open,
                      [&](BranchIndex branch) { parts.switch_branch(branch); });
  parts.answer(present);
  return parts.observable;
}

const Flags& Observability::useful_rows() const { return parts_->useful; }

const Flags& Observability::free_buses() const { return parts_->free; }

const Flags& Observability::dormant_rows() const { return parts_->tables->dormant; }

}  // namespace meridian::solver
