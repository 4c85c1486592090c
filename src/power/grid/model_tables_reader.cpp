#include <algorithm>
#include <map>
#include <set>

#include "grid/bus_column.hpp"
#include "grid/file_precision.hpp"
#include "grid/formats/case_builder.hpp"
#include "grid/injection_ranges.hpp"
#include "grid/model_tables.hpp"
#include "grid/star.hpp"
#include "grid/topology.hpp"
#include "tables/text.hpp"

namespace meridian::grid {
namespace {

using tables::Column;
using tables::CsvReader;

std::string name_in(const CsvReader& table, Column column) {
  const std::string_view name = table.text(column);
  if (name.empty() || name.size() > name_bytes_max || tables::printable(name) != name) {
    table.fail_cell(column, fmt::format("one line of UTF-8 text, of up to {} bytes", name_bytes_max));
  }
  return std::string(name);
}

std::vector<std::string> split_list(std::string_view list) {
  std::vector<std::string> items;
  while (!list.empty()) {
    const std::string_view item = list.substr(0, list.find_first_of(" ,;|\t\n"));
    if (!item.empty()) items.emplace_back(item);
    list.remove_prefix(std::min(list.size(), item.size() + 1));
  }
  return items;
}

Signing signing_in(const CsvReader& table, Column column) {
  const std::string word = table.keyword(column);
  if (word == "mac") return Signing::mac;
  return word == "ed25519" || (!word.empty() && table.yes_no(column)) ? Signing::ed25519 : Signing::none;
}

// A column under a name of the user's own would otherwise leave its default in force without a word.
void name_unread_columns(const CsvReader& table) {
  if (const std::string names = table.unread_columns(); !names.empty())
    fmt::print(stderr, "meridian: {}: these columns are unknown, and ignored: {}\n", table.where(), names);
}

std::vector<Station> read_stations(CsvReader table) {
  const Column id = table.column("station"), name = table.column("name"), signing = table.column("signed"),
               address = table.column("address"), rate = table.column("rate"), paths = table.column("paths"),
               concentrators = table.column("concentrators");
  name_unread_columns(table);
  std::vector<Station> stations;
  std::map<StationId, std::int64_t> lines;
  while (table.next()) {
    Station& station = stations.emplace_back();
    station.id = static_cast<StationId>(table.integer(id, 1, station_id_max));
    if (const auto [first, fresh] = lines.emplace(station.id, table.line()); !fresh) {
      table.fail("station {} is already on line {}", station.id, first->second);
    }
    if (table.has(name)) station.name = name_in(table, name);
    station.signing = signing_in(table, signing);
    if (table.has(address)) station.address = name_in(table, address);
    if (table.has(address) && station.address.find("://") == std::string::npos) {
      table.fail_cell(address, "like tcp://host:4712");
    }
    if (table.has(rate)) station.rate = static_cast<int>(table.integer(rate, 1, station_rate_max));
    if (table.has(paths)) station.paths = static_cast<int>(table.integer(paths, 1, station_paths_max));
    station.concentrators = split_list(table.text(concentrators));
    if (std::set(station.concentrators.begin(), station.concentrators.end()).size() <
        station.concentrators.size()) {
      table.fail_cell(concentrators, "a list that names none twice");
    }
  }
  std::ranges::sort(stations, {}, &Station::id);
  return stations;
}

// The columns by which a row of channels or breakers names a station, a bus and a branch end there.
class PlaceColumns {
 public:
  PlaceColumns(const CsvReader& table, const Model& model, const Topology& topology)
      : table_(table), model_(model), topology_(topology) {}

  [[nodiscard]] StationIndex station() const {
    const auto id = static_cast<StationId>(table_.integer(station_, 1, station_id_max));
    const auto found = std::ranges::lower_bound(model_.stations, id, {}, &Station::id);
    if (found == model_.stations.end() || found->id != id) {
      table_.fail("station {} isn't in the table of stations", id);
    }
    return static_cast<StationIndex>(found - model_.stations.begin());
  }

  [[nodiscard]] BusIndex bus() const { return bus_in(table_, bus_, topology_); }

  [[nodiscard]] BranchEnd branch_end() const {
    if (!table_.has(branch_)) return end_by_far_bus();
    const std::vector<Branch>& branches = model_.network.branches;
    const std::vector<BranchIndex>& loops = model_.network.loops_before;
    const std::int64_t row = table_.integer(branch_, 1, std::ssize(branches) + std::ssize(loops));
    auto index = static_cast<BranchIndex>(row - 1);
    for (const BranchIndex next : loops) {
      if (index == next) table_.fail("branch {} joins a bus to itself, or to one that the case lacks", row);
      if (index < next) break;
      --index;
    }
    const Branch& branch = branches[index];
    const End end = branch.from == bus() ? End::from : End::to;
    const BusIndex far_bus = bus_at(branch, opposite(end));
    if (bus_at(branch, end) != bus() || (table_.has(to_bus_) && to_bus() != far_bus) ||
        (table_.has(to_bus_) && table_.has(circuit_) && end_by_far_bus().branch != index)) {
      table_.fail("branch {} is circuit {} from bus {} to bus {}, which doesn't fit the rest of this row",
                  row, branch.circuit, model_.network.buses[branch.from].number,
                  model_.network.buses[branch.to].number);
    }
    return {index, end, far_bus};
  }

 private:
  // A star's name outlasts edits of the case, which its number doesn't.
  [[nodiscard]] BusIndex to_bus() const {
    if (!table_.keyword(to_bus_).starts_with("star ")) return bus_in(table_, to_bus_, topology_);
    const std::string name =
        std::string(star_name_prefix) + table_.keyword(to_bus_).substr(star_name_prefix.size());
    const std::string unit = tables::lower_case(unit_of({.number = first_star_number, .name = name}));
    for (const BranchEnd& end : topology_.ends_at(bus())) {
      if (tables::lower_case(unit_of(model_.network.buses[end.far_bus])) == unit) return end.far_bus;
    }
    table_.fail_cell(
        to_bus_, fmt::format("a bus number, or a star beside bus {} as in Star 1-2-3 1", table_.text(bus_)));
  }

  [[nodiscard]] BranchEnd end_by_far_bus() const {
    if (!table_.has(to_bus_)) table_.fail("name the branch, by to_bus and circuit or by its row in branch");
    const BusIndex far_bus = to_bus();
    std::string_view circuit = table_.text(circuit_);
    if (circuit.ends_with(".0")) circuit.remove_suffix(2);
    if (const auto end = topology_.find_end(bus(), far_bus, circuit)) return *end;

    std::string circuits;
    for (const BranchEnd& end : topology_.ends_at(bus())) {
      if (end.far_bus == far_bus) circuits += ", " + model_.network.branches[end.branch].circuit;
    }
    if (circuits.empty()) {
      table_.fail("no branch joins bus {} to bus {}", table_.text(bus_), table_.text(to_bus_));
    }
    table_.fail("circuit should name a branch from bus {} to bus {}: one of {}", table_.text(bus_),
                table_.text(to_bus_), circuits.substr(2));
  }

  const CsvReader& table_;
  const Model& model_;
  const Topology& topology_;
  Column station_ = table_.column("station");
  Column bus_ = table_.column("bus");
  Column to_bus_ = table_.column("to_bus");
  Column circuit_ = table_.column("circuit");
  Column branch_ = table_.column("branch");
};

// Remembers on which line each station first used a name.
class NameLines {
 public:
  std::string claim(const CsvReader& table, Column column, StationIndex station) {
    std::string name = name_in(table, column);
    if (const auto [first, fresh] = lines_.emplace(std::pair(station, name), table.line()); !fresh) {
      table.fail("this station already has {}, on line {}", tables::excerpt(name), first->second);
    }
    return name;
  }

 private:
  std::map<std::pair<StationIndex, std::string>, std::int64_t> lines_;
};

void read_channels(CsvReader table, Model& model, const Topology& topology) {
  const PlaceColumns place(table, model, topology);
  const Column name = table.column("channel"), kind = table.column("kind"), sigma = table.column("sigma"),
               sigma_rel = table.column("sigma_rel"), ratio = table.column("correction_ratio"),
               angle = table.column("correction_angle");
  name_unread_columns(table);
  NameLines names;
  while (table.next()) {
    Channel& channel = model.channels.emplace_back();
    channel.station = place.station();
    channel.name = names.claim(table, name, channel.station);
    channel.bus = place.bus();
    const std::string word = table.keyword(kind);
    if (word == "i" || word == "current") {
      const BranchEnd end = place.branch_end();
      channel.kind = ChannelKind::current;
      channel.branch = end.branch;
      channel.end = end.end;
    } else if (word != "v" && word != "voltage") {
      table.fail_cell(kind, "V or I");
    }
    channel.sigma_pu = table.number_or(sigma, channel.sigma_pu);
    if (channel.sigma_pu < 1e-9 || channel.sigma_pu > 1e3) table.fail_cell(sigma, "from 1e-9 to 1000 pu");
    channel.sigma_rel = table.number_or(sigma_rel, channel.sigma_rel);
    if (channel.sigma_rel < 0 || channel.sigma_rel > 1) table.fail_cell(sigma_rel, "a fraction from 0 to 1");
    const PolarDegrees correction{table.number_or(ratio, 1), table.number_or(angle, 0)};
    if (correction.magnitude == 0) table.fail_cell(ratio, "a factor other than 0");
    channel.correction = to_file_polar(correction.value()).value();
  }
  std::ranges::stable_sort(model.channels, {}, &Channel::station);
}

void read_breakers(CsvReader table, Model& model, const Topology& topology) {
  const PlaceColumns place(table, model, topology);
  const Column bit = table.column("bit"), closed_when = table.column("closed_when");
  name_unread_columns(table);
  NameLines names;
  while (table.next()) {
    const StationIndex station = place.station();
    const BranchEnd end = place.branch_end();
    model.breakers.push_back({station, names.claim(table, bit, station), end.branch, end.end,
                              !table.has(closed_when) || table.integer(closed_when, 0, 1) == 1});
  }
  std::ranges::stable_sort(model.breakers, {}, &Breaker::station);
}

std::vector<InjectionLimit> limits_in(CsvReader table, Network& network) {
  const Topology topology(network);
  const Column bus = table.column("bus"), p_min = table.column("p_min"), p_max = table.column("p_max"),
               q_min = table.column("q_min"), q_max = table.column("q_max");
  if (!p_min && !p_max && !q_min && !q_max)
    table.fail("this table needs a column named p_min, p_max, q_min or q_max");
  name_unread_columns(table);
  const auto limit_in = [&](Column column, double none) {
    if (!table.has(column)) return no_value;
    return table.keyword(column) == "none" ? none : table.quantity(column) + 0.0;  // Never minus zero.
  };
  std::vector<InjectionLimit> limits;
  std::map<BusIndex, std::int64_t> lines;
  while (table.next()) {
    const InjectionLimit none = InjectionLimit::none(bus_in(table, bus, topology));
    if (const auto [first, fresh] = lines.emplace(none.bus, table.line()); !fresh) {
      table.fail("bus {} is already on line {}", table.text(bus), first->second);
    }
    const InjectionLimit limit{none.bus, limit_in(p_min, none.p_min_mw), limit_in(p_max, none.p_max_mw),
                               limit_in(q_min, none.q_min_mvar), limit_in(q_max, none.q_max_mvar)};
    Bus& limited = network.buses[limit.bus];
    limited.zero_injection &=
        limit.p_min_mw == 0 && limit.p_max_mw == 0 && limit.q_min_mvar == 0 && limit.q_max_mvar == 0;
    limited.zero_injection_confirmed = limited.zero_injection;
    if (limited.zero_injection) continue;
    if (const auto fault = fault_in(limit, network)) table.fail("{}", *fault);
    limits.push_back(limit);
  }
  std::ranges::sort(limits, {}, &InjectionLimit::bus);
  return limits;
}

// Two columns, for the least and the most of one setting.
class RangeColumns {
 public:
  RangeColumns(const CsvReader& table, const std::string& setting, double unit)
      : table_(table),
        least_(table.column(setting + "_min")),
        most_(table.column(setting + "_max")),
        unit_(unit) {}

  [[nodiscard]] bool is_given() const { return table_.has(least_) || table_.has(most_); }

  // `sane` is in the table's unit, and `words` say it.
  [[nodiscard]] Range around(double modelled, Range sane, std::string_view words) const {
    if (table_.keyword(least_) == "fixed" && (!table_.has(most_) || table_.keyword(most_) == "fixed"))
      return {modelled, modelled};
    const auto value_in = [&](Column column) {
      const double value = sane.most > 1000 ? table_.quantity(column) : table_.number(column);
      if (value < sane.least || value > sane.most) table_.fail_cell(column, words);
      return value * unit_;
    };
    const Range range{value_in(least_), value_in(most_)};
    if (range.least > range.most) table_.fail_cell(most_, fmt::format("at least {}", table_.text(least_)));
    if (range.is_fixed() && std::abs(range.least - modelled) > 1e-4)
      table_.fail_cell(least_,
                       fmt::format("the case's {:g}, as this setting doesn't move", modelled / unit_));
    return range;
  }

 private:
  const CsvReader& table_;
  Column least_, most_;
  double unit_;
};

void read_range_rows(CsvReader table, Model& model) {
  Network& network = model.network;
  const Topology topology(network);
  const PlaceColumns place(table, model, topology);
  const RangeColumns tap(table, "tap", 1), shift(table, "shift", to_radians(1)),
      shunt(table, "shunt", 1 / network.base_mva);
  name_unread_columns(table);
  std::map<const void*, std::int64_t> lines;
  const auto set = [&](std::optional<Range>& setting, Range range) {
    if (const auto [first, fresh] = lines.emplace(&setting, table.line()); !fresh)
      table.fail("this range is already on line {}", first->second);
    setting = range;
  };
  while (table.next()) {
    if (shunt.is_given()) {
      Bus& bus = network.buses[place.bus()];
      set(bus.shunt_range_pu, shunt.around(bus.shunt_pu.imag(), {-1e5, 1e5}, "in Mvar"));
    }
    if (!tap.is_given() && !shift.is_given()) {
      if (shunt.is_given()) continue;
      table.fail("this row needs tap_min and tap_max, shift_min and shift_max, or shunt_min and shunt_max");
    }
    const BranchEnd end = place.branch_end();
    Branch& branch = network.branches[end.branch];
    if (end.end != End::from)
      table.fail("the case has this branch's tap at bus {}, so give that as bus",
                 network.buses[branch.from].number);
    if (tap.is_given()) {
      set(branch.tap_range, tap.around(branch.tap, {branch.tap / 2, branch.tap * 2},
                                       fmt::format("a ratio like the case's {:g}, or fixed", branch.tap)));
    }
    if (shift.is_given())
      set(branch.shift_range_rad, shift.around(branch.shift_rad, {-360, 360}, "in degrees"));
  }
  round_ranges_to_file_precision(network);
}

// `Sources` is TableFiles or TableTexts.
template <class Sources, class Open>
Model assemble_model(Network network, const Sources& sources, Open open) {
  Model model{.network = std::move(network)};
  const Topology topology(model.network);
  model.stations = read_stations(open(sources.stations, "stations.csv", {"station"}));
  read_channels(open(sources.channels, "channels.csv", {"station", "channel", "kind", "bus"}), model,
                topology);
  if (!sources.breakers.empty()) {
    read_breakers(open(sources.breakers, "breakers.csv", {"station", "bit", "bus"}), model, topology);
  }
  if (!sources.limits.empty())
    model.limits = limits_in(open(sources.limits, "limits.csv", {"bus"}), model.network);
  return model;
}

}  // namespace

void read_limits(const std::filesystem::path& file, Model& model) {
  model.limits = limits_in(CsvReader(file, {"bus"}), model.network);
}

void read_ranges(Network& network, const std::filesystem::path& file) {
  Model bare{.network = std::move(network)};
  read_range_rows(CsvReader(file, {"bus"}), bare);
  network = std::move(bare.network);
}

Model read_model(Network network, const TableFiles& files) {
  if (!files.ranges.empty()) read_ranges(network, files.ranges);
  return assemble_model(
      std::move(network), files,
      [](const std::filesystem::path& path, const char* /*name*/,
         const std::vector<std::string_view>& required) { return CsvReader(path, required); });
}

Model parse_model(Network network, const TableTexts& texts) {
  return assemble_model(std::move(network), texts, &CsvReader::from_text);
}

}  // namespace meridian::grid
