#include "grid/signals.hpp"

#include <map>

#include "grid/captions.hpp"
#include "grid/equipment/feeders.hpp"
#include "grid/table_names.hpp"
#include "tables/csv_writer.hpp"
#include "tables/text.hpp"

namespace meridian::grid {
namespace {

constexpr std::array<std::string_view, 4> signal_kinds{"angle", "interface", "injection", "interchange"};
constexpr std::size_t signal_name_bytes_max = 100;

std::optional<NumberedPlace> term_now(SignalKind kind, const MeantPlace& place, const Network& network) {
  if (!network.equipment || place.id.empty()) return place.term;
  return kind == SignalKind::interface ? end_by_mrid(network, place) : node_by_mrid(network, place);
}

class SignalRows {
 public:
  SignalRows(std::string_view text, const std::string& name, const Network& network)
      : table(tables::CsvReader::from_text(text, name, {"name", "kind"})), network_(network) {}

  // With this row's places alone.
  [[nodiscard]] Signal signal() const {
    const auto* kind = std::ranges::find(signal_kinds, table.keyword(kind_));
    if (kind == signal_kinds.end()) table.fail_cell(kind_, "angle, interface, injection or interchange");
    Signal signal{std::string(table.text(name_)), static_cast<SignalKind>(kind - signal_kinds.begin())};
    const bool has_place = table.has(bus_) || table.has(equipment_);
    if (table.has(area_) != (signal.kind == SignalKind::interchange) || has_place == table.has(area_))
      table.fail("an interchange needs only an area, and any other signal a bus and no area");
    if (signal.kind == SignalKind::interchange) {
      signal.area = static_cast<std::int32_t>(table.integer(area_, 0, INT32_MAX));
    } else if (signal.kind == SignalKind::interface) {
      signal.places = {meant_end(network_, places_.branch_end())};
    } else {
      if (table.has(to_bus_) != (signal.kind == SignalKind::angle))
        table.fail("an angle needs a to_bus, and an injection takes none");
      signal.places = {meant_node(network_, places_.node())};
      if (table.has(to_bus_)) signal.places.push_back(meant_node(network_, places_.node_in(to_bus_)));
    }
    return signal;
  }

  tables::CsvReader table;

 private:
  const Network& network_;
  PlaceColumns places_{table, network_};
  tables::Column name_ = table.column("name"), kind_ = table.column("kind"), bus_ = table.column("bus"),
                 to_bus_ = table.column("to_bus"), equipment_ = table.column("equipment"),
                 area_ = table.column("area");
  [[maybe_unused]] tables::Column note_ = table.column("note");
};

}  // namespace

std::string_view to_string(SignalKind kind) { return signal_kinds.at(static_cast<std::size_t>(kind)); }

std::string tag_of(std::string_view name) {
  std::string tag;
  for (const unsigned char byte : name) {
    if (byte >= 0x80) {
      tag += fmt::format("{:02X}", byte);
    } else {
      tag += std::isalnum(byte) != 0 ? static_cast<char>(std::toupper(byte)) : '_';
    }
  }
  return tag;
}

const Signal* find_signal(std::span<const Signal> signals, std::string_view name) {
  const auto found =
      std::ranges::find(signals, tag_of(name), [](const Signal& one) { return tag_of(one.name); });
  return found != signals.end() ? &*found : nullptr;
}

void check_signal(const Signal& signal) {
  const std::string& name = signal.name;
  if (name.empty() || name.size() > signal_name_bytes_max || tables::printable(name) != name ||
      name.find_first_of(",\"\\") != std::string::npos || tag_of(name) == "ALL")
    throw Error(
        "a signal's name has 1 to {} bytes, with no comma, quotation mark or backslash, and isn't all",
        signal_name_bytes_max);
  const std::size_t count = signal.places.size();
  const bool fits = signal.kind == SignalKind::angle       ? count == 2
                    : signal.kind == SignalKind::interface ? count > 0
                    : signal.kind == SignalKind::injection
                        ? count == 1
                        : signal.kind == SignalKind::interchange && count == 0;
  if (!fits) throw Error("the signal {} has the wrong number of places for its kind", name);
  if (signal.kind == SignalKind::angle && signal.places[0].term == signal.places[1].term)
    throw Error("an angle needs two different buses");
}

std::optional<SignalInputs> inputs_of(const Signal& signal, const Network& network,
                                      const Topology& topology) {
  SignalInputs inputs;
  for (const MeantPlace& place : signal.places) {
    const std::optional<NumberedPlace> term = term_now(signal.kind, place, network);
    const BusIndex bus = term ? topology.find_bus(term->bus) : -1;
    if (!term || bus < 0) return std::nullopt;
    if (signal.kind != SignalKind::interface) {
      inputs.buses.push_back(bus);
      continue;
    }
    const std::optional<BranchEnd> end =
        topology.find_end(bus, topology.find_bus(term->to_bus), term->circuit);
    if (!end) return std::nullopt;
    inputs.ends.push_back(*end);
  }
  if (signal.kind == SignalKind::angle) return inputs;
  if (signal.kind == SignalKind::injection) {
    for (const BranchEnd& end : topology.ends_at(inputs.buses.front())) {
      if (end.end == End::from && is_feeder(network.branches[end.branch]))
        inputs.buses.push_back(end.far_bus);
    }
    std::ranges::sort(inputs.buses);
  }
  for (BusIndex bus = 0; signal.kind == SignalKind::interchange && bus < std::ssize(network.buses); ++bus) {
    if (network.buses[bus].area == signal.area) inputs.buses.push_back(bus);
  }
  for (const BusIndex bus : inputs.buses) {
    for (const BranchEnd& end : topology.ends_at(bus)) {
      if (!std::ranges::binary_search(inputs.buses, end.far_bus)) inputs.ends.push_back(end);
    }
  }
  if (signal.kind == SignalKind::interchange && inputs.ends.empty()) return std::nullopt;
  return inputs;
}

std::optional<std::int32_t> renumbered_area(std::int32_t area, const Network& network, const Network& next) {
  const Topology topology(next);
  std::map<std::int32_t, int> counts{{area, 0}};
  for (const Bus& bus : network.buses) {
    if (const BusIndex row = topology.find_bus(bus.number); bus.area == area && row >= 0)
      ++counts[next.buses[row].area];
  }
  const auto [most_in, count] =
      *std::ranges::max_element(counts, {}, [](auto entry) { return entry.second; });
  return count > counts[area] ? std::optional(most_in) : std::nullopt;
}

std::vector<Signal> read_signals(std::string_view text, const std::string& name, const Network& network) {
  const Topology topology(network);
  std::vector<Signal> signals;
  std::map<std::string, std::size_t> by_tag;
  for (SignalRows rows(text, name, network); rows.table.next();) {
    Signal signal = rows.signal();
    try {
      check_signal(signal);
    } catch (const Error& error) {
      rows.table.fail("{}", error.what());
    }
    if (!inputs_of(signal, network, topology))
      rows.table.fail("{}", signal.kind == SignalKind::interchange
                                ? fmt::format("no branch joins area {} to another", signal.area)
                                : "the model has no mRID of its own for this equipment");
    const auto [entry, is_new] = by_tag.try_emplace(tag_of(signal.name), signals.size());
    if (is_new) {
      if (signals.size() == signals_max) rows.table.fail("a site may have {} signals", signals_max);
      signals.push_back(std::move(signal));
      continue;
    }
    Signal& first = signals[entry->second];
    if (first.kind != SignalKind::interface || signal.kind != SignalKind::interface)
      rows.table.fail("\"{}\" is named twice, and only an interface has several rows", signal.name);
    if (std::ranges::count(first.places, signal.places.front()) > 0)
      rows.table.fail("\"{}\" has this branch already", signal.name);
    first.places.push_back(std::move(signal.places.front()));
  }
  return signals;
}

std::string write_signals(std::span<const Signal> signals, const Network& network) {
  const Captions captions(network);
  std::string text;
  tables::CsvWriter table(tables::CsvWriter::append_to(text),
                          {"name", "kind", "bus", "to_bus", "circuit", "area", "note"});
  for (const auto& [name, kind, places, area] : signals) {
    std::vector<NumberedPlace> terms;
    terms.reserve(places.size());
    for (const MeantPlace& place : places)
      terms.push_back(term_now(kind, place, network).value_or(place.term));
    if (kind == SignalKind::interface) {
      for (const auto& [bus, to_bus, circuit] : terms)
        table.row(name, to_string(kind), bus, to_bus, circuit, "",
                  fmt::format("{} to {}", captions.bus(bus), captions.bus(to_bus)));
    } else if (kind == SignalKind::angle) {
      table.row(name, to_string(kind), terms[0].bus, terms[1].bus, "", "",
                fmt::format("{} less {}", captions.bus(terms[0].bus), captions.bus(terms[1].bus)));
    } else if (kind == SignalKind::injection) {
      table.row(name, to_string(kind), terms[0].bus, "", "", "", captions.bus(terms[0].bus));
    } else {
      table.row(name, to_string(kind), "", "", "", area, "");
    }
  }
  table.finish();
  return text;
}

}  // namespace meridian::grid
