#include <algorithm>
#include <map>
#include <set>

#include "grid/channel_sums.hpp"
#include "grid/file_precision.hpp"
#include "grid/injection_ranges.hpp"
#include "grid/limits_table.hpp"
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
  NameLines names;
  while (table.next()) {
    const StationIndex station = station_in(table, station_id, model);
    const BranchEnd end = place.switched_end();
    model.breakers.push_back({station, names.claim(table, bit, station), end.branch, end.end,
                              !table.has(closed_when) || table.integer(closed_when, 0, 1) == 1});
  }
  std::ranges::stable_sort(model.breakers, {}, &Breaker::station);
}

// `Sources` is TableFiles or TableTexts.
template <class Sources, class Open>
Model assemble_model(Network network, const Sources& sources, Open open) {
  const auto first_new_feeder = static_cast<BranchIndex>(network.branches.size());
  Model model{.network = std::move(network)};
  model.stations = read_stations(open(sources.stations, "stations.csv", {"station"}));
  read_channels(open(sources.channels, "channels.csv", {"station", "channel", "kind"}), model);
  if (!sources.breakers.empty()) {
    read_breakers(open(sources.breakers, "breakers.csv", {"station", "bit"}), model);
  }
  if (!sources.limits.empty())
    model.limits = limits_in(open(sources.limits, "limits.csv", {"bus"}), model.network, first_new_feeder);
  lift_limits_of_free_buses(model);
  if (!model.limits.empty()) share_limits_with_feeders(model, first_new_feeder);
  return model;
}

}  // namespace

Model read_model(Network network, const TableFiles& files) {
  Model model =
      assemble_model(std::move(network), files,
                     [](const std::filesystem::path& path, const char* /*name*/,
                        const std::vector<std::string_view>& required) { return CsvReader(path, required); });
  if (!files.ranges.empty()) read_ranges(model.network, files.ranges);
  return model;
}

Model parse_model(Network network, const TableTexts& texts) {
  return assemble_model(std::move(network), texts, &CsvReader::from_text);
}

}  // namespace meridian::grid
