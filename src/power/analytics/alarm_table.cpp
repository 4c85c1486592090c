#include "analytics/alarm_table.hpp"

#include <array>

#include "grid/equipment/equipment.hpp"
#include "grid/finder.hpp"
#include "grid/table_names.hpp"
#include "tables/text.hpp"

namespace meridian::analytics {
namespace {

struct QuantityTraits {
  std::string_view name, unit;
  double deadband;
};
constexpr std::array<QuantityTraits, 5> quantities{{{"voltage", "pu", 0.005},
                                                    {"angle", "degrees", 0.5},
                                                    {"flow", "MW", 5},
                                                    {"frequency", "Hz", 0.01},
                                                    {"rocof", "Hz/s", 0.02}}};

class AlarmRows {
 public:
  AlarmRows(std::string_view text, const std::string& name, const grid::Network* network,
            std::span<const grid::Signal> signals)
      : table(tables::CsvReader::from_text(text, name, {"kind"})), network_(network), signals_(signals) {
    if (network == nullptr) return;
    topology_.emplace(*network);
    places_.emplace(table, *network);
  }

  [[nodiscard]] std::string kind() const { return table.keyword(kind_); }

  [[nodiscard]] bool is_of_signal() const { return kind() == "signal"; }
  [[nodiscard]] std::string_view signal_name() const { return table.text(signal_); }

  [[nodiscard]] bool is_threshold() const { return kind() == "loss" || kind() == "oscillation"; }

  [[nodiscard]] double threshold_mw() const {
    if (table.has(bus_) || table.has(equipment_))
      table.fail("a threshold of {} holds for the whole grid, and takes no bus", kind());
    if (!table.has(high_) || table.quantity(high_) <= 0)
      table.fail("high should be the least size to tell of, in MW");
    return table.quantity(high_);
  }

  [[nodiscard]] bool has_settings() const {
    return std::ranges::any_of(std::array{low_, high_, deadband_, delay_, severity_},
                               [&](auto column) { return table.has(column); });
  }

  [[nodiscard]] bool has_names() const {
    return table.has(equipment_) || table.has(branch_) ||
           std::ranges::any_of(std::array{bus_, to_bus_}, [&](auto column) {
             return table.has(column) && !grid::as_number(table.text(column));
           });
  }

  // Without its terms.
  [[nodiscard]] Limit limit() const {
    const auto* traits = std::ranges::find(quantities, quantity_name(), &QuantityTraits::name);
    if (traits == quantities.end())
      table.fail_cell(kind_, "voltage, angle, flow, frequency, rocof, signal, loss or oscillation");
    Limit limit{std::string(table.text(name_)), static_cast<Quantity>(traits - quantities.begin())};
    const auto amount = [&](tables::Column column, double otherwise) {
      return limit.quantity == Quantity::flow && table.has(column) ? table.quantity(column)
                                                                   : table.number_or(column, otherwise);
    };
    limit.low = amount(low_, limit.low);
    limit.high = amount(high_, limit.high);
    if (limit.low >= limit.high) table.fail("low should be less than high");
    check_units(limit);
    limit.deadband = amount(deadband_, std::min(traits->deadband, (limit.high - limit.low) / 4));
    if (limit.deadband < 0 || 2 * limit.deadband >= limit.high - limit.low)
      table.fail_cell(deadband_, "from 0 to under half the range, or the alarm could never clear");
    const double delay_s = table.number_or(delay_, 1);
    if (delay_s < 0 || delay_s > 86'400) table.fail_cell(delay_, "from 0 to 86400");
    limit.delay = from_seconds(delay_s);
    if (table.has(severity_)) limit.severity = severity();
    if (is_of_signal() && signal() != nullptr && signal()->kind == grid::SignalKind::interchange)
      limit.area = signal()->area;
    if (limit.name.size() > grid::name_bytes_max)
      table.fail("a name may have {} bytes", grid::name_bytes_max);
    if (!limit.name.empty()) return limit;
    limit.name = traits->name;
    for (const tables::Column column : {signal_, equipment_, end_, bus_, to_bus_, circuit_, branch_}) {
      if (table.has(column)) limit.name += fmt::format(" {}", table.text(column));
    }
    limit.name += fmt::format(" {}", to_string(limit.severity));
    return limit;
  }

  [[nodiscard]] std::vector<Term> terms(Quantity quantity) const {
    if (is_of_signal()) return signal_terms();
    if (table.has(signal_)) table.fail_cell(kind_, "signal, as the row names one");
    const bool has_place = table.has(bus_) || table.has(equipment_);
    const bool is_flow = quantity == Quantity::flow;
    if (quantity != Quantity::angle && !is_flow) {
      if (table.has(to_bus_)) table.fail("a limit of {} takes no to_bus", kind());
      if (!has_place) return {};
    } else if (!has_place ||
               !(table.has(to_bus_) || (is_flow && (table.has(equipment_) || table.has(branch_))))) {
      table.fail("a limit of {} needs a bus and a to_bus", kind());
    }
    if (!has_names()) return {numbered_term(is_flow)};
    if (!places_) return {{Term::unknown, Term::unknown}};
    const auto number_of = [&](BusIndex bus) { return network_->buses[bus].number; };
    if (!is_flow)
      return {{number_of(places_->bus()), table.has(to_bus_) ? number_of(places_->bus_in(to_bus_)) : 0}};
    const grid::BranchEnd end = places_->branch_end();
    return {term_of(*network_, end.branch, end.end)};
  }

  // Nothing if the network lacks its place.
  [[nodiscard]] std::optional<std::vector<Term>> terms_if_found(Quantity quantity) const {
    try {
      return terms(quantity);
    } catch (const Error&) {
      return std::nullopt;
    }
  }

  // Another model's rows may be other branches.
  [[nodiscard]] bool goes_by_row() const { return table.has(branch_) && !table.has(equipment_); }

  [[nodiscard]] grid::MeantPlace meant(Quantity quantity, Term term) const {
    if (!network_->equipment) return {std::move(term)};
    if (quantity == Quantity::flow) return grid::meant_end(*network_, places_->branch_end());
    return {std::move(term), grid::meant_node(*network_, places_->node()).id};
  }

  // By its mRID if it has one that the network has, and otherwise by its numbers.
  [[nodiscard]] std::optional<Term> find(Quantity quantity, const grid::MeantPlace& meant) const {
    Term term = (quantity == Quantity::flow ? grid::end_by_mrid : grid::node_by_mrid)(*network_, meant)
                    .value_or(meant.term);
    const BusIndex bus = topology_->find_bus(term.bus), to_bus = topology_->find_bus(term.to_bus);
    const bool has_two = quantity == Quantity::flow || quantity == Quantity::angle;
    if (bus < 0 || (has_two && to_bus < 0)) return std::nullopt;
    if (quantity == Quantity::flow && !topology_->find_end(bus, to_bus, term.circuit)) return std::nullopt;
    return term;
  }

  tables::CsvReader table;

 private:
  [[nodiscard]] const grid::Signal* signal() const { return find_signal(signals_, signal_name()); }

  [[nodiscard]] std::string quantity_name() const {
    if (!is_of_signal()) return kind();
    return signal() != nullptr && signal()->kind == grid::SignalKind::angle ? "angle" : "flow";
  }

  [[nodiscard]] std::vector<Term> signal_terms() const {
    if (!table.has(signal_) || table.has(bus_) || table.has(to_bus_) || has_names())
      table.fail("a limit on a signal needs that signal's name, and no bus");
    if (!topology_) return {{Term::unknown, Term::unknown}};
    const grid::Signal* named = signal();
    if (named == nullptr) table.fail_cell(signal_, "one of the site's signals");
    const std::optional<grid::SignalInputs> inputs = inputs_of(*named, *network_, *topology_);
    if (!inputs) table.fail("the model lacks the equipment of that signal");
    const auto number_at = [&](std::size_t at) { return network_->buses[inputs->buses[at]].number; };
    if (named->kind == grid::SignalKind::angle) return {{number_at(0), number_at(1)}};
    std::vector<Term> terms;
    for (std::size_t at = 0; named->kind == grid::SignalKind::injection && at < inputs->buses.size(); ++at)
      terms.push_back({number_at(at), number_at(at)});
    for (const grid::BranchEnd& end : inputs->ends) terms.push_back(term_of(*network_, end.branch, end.end));
    return terms;
  }

  [[nodiscard]] Severity severity() const {
    for (const Severity one : {Severity::info, Severity::warning, Severity::alarm}) {
      if (table.keyword(severity_) == to_string(one)) return one;
    }
    table.fail_cell(severity_, "info, warning or alarm");
  }

  void check_units(const Limit& limit) const {
    for (const auto& [column, value] : {std::pair(low_, limit.low), {high_, limit.high}}) {
      if (!table.has(column)) continue;
      if (limit.quantity == Quantity::voltage && (value < 0 || value > 3))
        table.fail_cell(column, "in per unit");
      if (limit.quantity == Quantity::frequency && (value < 10 || value > 100))
        table.fail_cell(column, "a whole frequency in Hz, such as 59.9");
    }
  }

  [[nodiscard]] BusNumber bus_in(tables::Column column) const {
    const auto number =
        static_cast<BusNumber>(table.integer(column, 0, std::numeric_limits<BusNumber>::max()));
    if (topology_ && topology_->find_bus(number) < 0) table.fail("the model has no bus {}", number);
    return number;
  }

  [[nodiscard]] Term numbered_term(bool is_flow) const {
    Term term{bus_in(bus_), table.has(to_bus_) ? bus_in(to_bus_) : 0, std::string(table.text(circuit_))};
    if (is_flow && topology_ &&
        !topology_->find_end(topology_->find_bus(term.bus), topology_->find_bus(term.to_bus), term.circuit))
      table.fail("no one branch joins buses {} and {} with circuit \"{}\"", term.bus, term.to_bus,
                 term.circuit);
    return term;
  }

  std::optional<grid::Topology> topology_;
  const grid::Network* network_;
  std::span<const grid::Signal> signals_;
  std::optional<grid::PlaceColumns> places_;
  tables::Column equipment_ = table.column("equipment"), end_ = table.column("end"),
                 branch_ = table.column("branch"), signal_ = table.column("signal");
  tables::Column name_ = table.column("name"), kind_ = table.column("kind"), bus_ = table.column("bus"),
                 to_bus_ = table.column("to_bus"), circuit_ = table.column("circuit"),
                 low_ = table.column("low"), high_ = table.column("high"),
                 deadband_ = table.column("deadband"), delay_ = table.column("delay_s"),
                 severity_ = table.column("severity");
};

}  // namespace

std::string_view to_string(Quantity quantity) {
  return quantities.at(static_cast<std::size_t>(quantity)).name;
}
std::string_view unit_of(Quantity quantity) { return quantities.at(static_cast<std::size_t>(quantity)).unit; }

// The default for frequency is an offset from the model's nominal one.
AlarmTable::AlarmTable()
    : limits{{"default voltage", Quantity::voltage, {}, 0.9, 1.15, 0.01, 5s, Severity::warning, true},
             {"default frequency", Quantity::frequency, {}, -0.2, 0.2, 0.02, 2s, Severity::alarm, true}} {}

AlarmTable::AlarmTable(std::string_view text, const std::string& name, const grid::Network* network,
                       std::vector<grid::Signal> signals)
    : text_(text), signals_(std::move(signals)) {
  AlarmRows rows(text, name, network, signals_);
  std::map<std::string, std::size_t> by_name;
  for (std::size_t count = 0; rows.table.next(); ++count) {
    if (count == rows_max) rows.table.fail("the table may have {} rows", rows_max);
    if (rows.is_threshold()) {
      (rows.kind() == "loss" ? loss_least_mw.emplace() : oscillation_least_mw) = rows.threshold_mw();
      continue;
    }
    Limit limit = rows.limit();
    limit.terms = rows.terms(limit.quantity);
    const auto [entry, is_new] = by_name.try_emplace(limit.name, limits.size());
    if (rows.is_of_signal()) signal_of_limit[limit.name] = rows.signal_name();
    if (is_new) {
      if (std::isinf(limit.low) && std::isinf(limit.high)) rows.table.fail("a limit needs a low or a high");
      limits.push_back(std::move(limit));
      continue;
    }
    Limit& group = limits[entry->second];
    if (group.quantity != Quantity::flow || limit.quantity != Quantity::flow ||
        signal_of_limit.contains(limit.name))
      rows.table.fail("\"{}\" is named twice, and only flows can be summed: give each its own name",
                      limit.name);
    const Term term = std::exchange(limit.terms, group.terms).front();
    if (rows.has_settings() && limit != group)
      rows.table.fail("the settings differ from the first row's of \"{}\"", limit.name);
    if (term.bus != Term::unknown && std::ranges::count(group.terms, term) > 0)
      rows.table.fail("\"{}\" has this branch already", limit.name);
    group.terms.push_back(term);
  }
  for (const Limit& fallback : AlarmTable().limits) {
    const auto replaces = [&](const Limit& limit) {
      return limit.name == fallback.name || (limit.quantity == fallback.quantity && limit.terms.empty());
    };
    if (std::ranges::none_of(limits, replaces)) limits.push_back(fallback);
  }
}

void AlarmTable::take_names_from(const grid::Network& network) {
  meant_.clear();
  if (text_.empty()) return;
  for (AlarmRows rows(text_, "", &network, signals_); rows.table.next();) {
    if (rows.is_threshold() || !rows.has_names()) continue;
    const Quantity quantity = rows.limit().quantity;
    if (const auto terms = rows.terms_if_found(quantity))
      meant_[rows.table.line()] = rows.meant(quantity, terms->front());
  }
}

std::set<std::string> AlarmTable::find_names_in(const grid::Network& network) {
  if (text_.empty()) return {};
  std::map<std::string, std::vector<Term>> found;
  std::set<std::string> astray;
  for (AlarmRows rows(text_, "", &network, signals_); rows.table.next();) {
    if (rows.is_threshold()) continue;
    const Limit limit = rows.limit();
    auto terms = rows.terms_if_found(limit.quantity);
    // A signal has no value without its equipment, so neither has its limit.
    if (rows.is_of_signal() && !terms) found[limit.name] = {{Term::unknown, Term::unknown}};
    if (const auto meant = meant_.find(rows.table.line()); meant != meant_.end()) {
      if (rows.goes_by_row()) terms.reset();
      const std::optional<Term> followed = rows.find(limit.quantity, meant->second);
      if (followed && !terms) terms = {*followed};
      if (followed && terms->front() != followed) astray.insert(limit.name);
    }
    if (!terms) astray.insert(limit.name);
    if (terms) std::ranges::copy(*terms, std::back_inserter(found[limit.name]));
  }
  for (Limit& limit : limits) {
    if (found[limit.name].size() == limit.terms.size() || signal_of_limit.contains(limit.name))
      limit.terms = found[limit.name];
  }
  return astray;
}

}  // namespace meridian::analytics
