#include <algorithm>
#include <map>
#include <set>

#include "grid/channel_sums.hpp"
#include "grid/file_precision.hpp"
#include "grid/formats/case_builder.hpp"
#include "grid/injection_ranges.hpp"
#include "grid/model_tables.hpp"
#include "grid/table_names.hpp"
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

std::vector<Station> read_stations(CsvReader table) {
  const Column id = table.column("station"), name = table.column("name"), signing = table.column("signed"),
               address = table.column("address"), rate = table.column("rate"), paths = table.column("paths"),
               concentrators = table.column("concentrators");
  table.warn_of_unread_columns();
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

StationIndex station_in(const CsvReader& table, Column column, const Model& model) {
  const auto id = static_cast<StationId>(table.integer(column, 1, station_id_max));
  const auto found = std::ranges::lower_bound(model.stations, id, {}, &Station::id);
  if (found == model.stations.end() || found->id != id)
    table.fail("station {} isn't in the table of stations", id);
  return static_cast<StationIndex>(found - model.stations.begin());
}

void require_places(const CsvReader& table) {
  if (!table.column("bus") && !table.column("equipment"))
    table.fail("this table needs a column named bus or equipment");
}

// The feeders that channels.csv asks for. They join the network once all its rows are read.
class NewFeeders {
 public:
  void place(Channel& channel, Feeder feeder, const Network& network) {
    const auto [entry, fresh] = rows_.emplace(std::pair(feeder.kind, feeder.index), feeders_.size());
    if (fresh) feeders_.push_back(feeder);
    channel.bus =
        network.equipment ? network.equipment->nodes[node_of(*network.equipment, feeder)].bus : feeder.index;
    channel.branch = static_cast<BranchIndex>(network.branches.size() + entry->second);
  }

  void add_to(Model& model) const {
    if (feeders_.empty()) return;
    for (Channel& channel : model.channels) {
      if (channel.node >= std::ssize(model.network.buses))
        channel.node += static_cast<NodeIndex>(feeders_.size());
    }
    add_feeders(model.network, feeders_);
  }

 private:
  std::vector<Feeder> feeders_;
  std::map<std::pair<EquipmentKind, std::int32_t>, std::size_t> rows_;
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

void read_channels(CsvReader table, Model& model) {
  require_places(table);
  const PlaceColumns place(table, model.network);
  const Column station_id = table.column("station"), name = table.column("channel"),
               kind = table.column("kind"), sigma = table.column("sigma"),
               sigma_rel = table.column("sigma_rel"), ratio = table.column("correction_ratio"),
               angle = table.column("correction_angle"), sum = table.column("sum");
  table.warn_of_unread_columns();
  NameLines names;
  NewFeeders feeders;
  while (table.next()) {
    Channel& channel = model.channels.emplace_back();
    channel.station = station_in(table, station_id, model);
    channel.name = names.claim(table, name, channel.station);
    const std::string word = table.keyword(kind);
    if (word == "v" || word == "voltage") {
      channel.node = place.node();
      channel.bus = place.bus_of(channel.node);
    } else if (word != "i" && word != "current") {
      table.fail_cell(kind, "V or I");
    } else if (const auto feeder = place.feeder()) {
      channel.kind = ChannelKind::current;
      feeders.place(channel, *feeder, model.network);
    } else {
      const BranchEnd end = place.branch_end();
      channel.kind = ChannelKind::current;
      channel.bus = bus_at(model.network.branches[end.branch], end.end);
      channel.branch = end.branch;
      channel.end = end.end;
    }
    if (table.has(sum)) {
      if (channel.kind != ChannelKind::current) table.fail("only a current can be a sum");
      channel.terms = parse_sum(name_in(table, sum));
      if (channel.terms.empty())
        table.fail_cell(
            sum,
            fmt::format("2 to {} different phasors, as in CT1 + CT2, with a blank on each side of a sign",
                        terms_max));
    }

    channel.sigma_rel = table.number_or(sigma_rel, channel.sigma_rel);
    if (channel.sigma_rel < 0 || channel.sigma_rel > 1) table.fail_cell(sigma_rel, "a fraction from 0 to 1");
    channel.sigma_pu = table.number_or(
        sigma, channel.terms.empty() ? channel.sigma_pu : default_sigma_of_sum_pu(model.network, channel));
    if (channel.sigma_pu < 1e-9 || channel.sigma_pu > 1e3) table.fail_cell(sigma, "from 1e-9 to 1000 pu");
    const PolarDegrees correction{table.number_or(ratio, 1), table.number_or(angle, 0)};
    if (correction.magnitude == 0) table.fail_cell(ratio, "a factor other than 0");
    channel.correction = to_file_polar(correction.value()).value();
  }
  feeders.add_to(model);
  std::ranges::stable_sort(model.channels, {}, &Channel::station);
}

void read_breakers(CsvReader table, Model& model) {
  require_places(table);
  const PlaceColumns place(table, model.network);
  const Column station_id = table.column("station"), bit = table.column("bit"),
               closed_when = table.column("closed_when");
  table.warn_of_unread_columns();
  NameLines names;
  while (table.next()) {
    const StationIndex station = station_in(table, station_id, model);
    const BranchEnd end = place.switched_end();
    model.breakers.push_back({station, names.claim(table, bit, station), end.branch, end.end,
                              !table.has(closed_when) || table.integer(closed_when, 0, 1) == 1});
  }
  std::ranges::stable_sort(model.breakers, {}, &Breaker::station);
}

std::vector<InjectionLimit> limits_in(CsvReader table, Network& network) {
  const BusNames buses(table, network);
  const Column bus = table.column("bus"), p_min = table.column("p_min"), p_max = table.column("p_max"),
               q_min = table.column("q_min"), q_max = table.column("q_max");
  if (!p_min && !p_max && !q_min && !q_max)
    table.fail("this table needs a column named p_min, p_max, q_min or q_max");
  table.warn_of_unread_columns();
  const auto limit_in = [&](Column column, double none) {
    if (!table.has(column)) return no_value;
    return table.keyword(column) == "none" ? none : table.quantity(column) + 0.0;  // Never minus zero.
  };
  std::vector<InjectionLimit> limits;
  std::map<BusIndex, std::int64_t> lines;
  while (table.next()) {
    const InjectionLimit none = InjectionLimit::none(buses.bus_in(bus));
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

void read_range_rows(CsvReader table, Network& network) {
  const PlaceColumns place(table, network);
  const RangeColumns tap(table, "tap", 1), shift(table, "shift", to_radians(1)),
      shunt(table, "shunt", 1 / network.base_mva);
  table.warn_of_unread_columns();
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
    const BranchEnd end =
        network.equipment && !place.names_an_end() ? place.named_branch_end() : place.branch_end();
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
  model.stations = read_stations(open(sources.stations, "stations.csv", {"station"}));
  read_channels(open(sources.channels, "channels.csv", {"station", "channel", "kind"}), model);
  if (!sources.breakers.empty()) {
    read_breakers(open(sources.breakers, "breakers.csv", {"station", "bit"}), model);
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
  read_range_rows(CsvReader(file, {"bus"}), network);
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
