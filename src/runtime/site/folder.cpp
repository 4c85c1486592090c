#include "site/folder.hpp"

#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <sstream>

#include "base/disk.hpp"
#include "base/log.hpp"
#include "grid/case_file.hpp"
#include "grid/case_report.hpp"
#include "grid/cell_table.hpp"
#include "grid/equipment/anchors.hpp"
#include "grid/model_tables.hpp"
#include "site/config_file.hpp"
#include "site/exact_phasors.hpp"
#include "site/history/change_file.hpp"
#include "site/history/history.hpp"
#include "site/retention.hpp"
#include "site/without_model.hpp"
#include "tables/csv_writer.hpp"
#include "trust/hex.hpp"

namespace meridian::site {
namespace {

namespace fs = std::filesystem;

std::vector<StationKey> read_station_keys(const fs::path& file) {
  tables::CsvReader table(file, {"station", "key_id", "public_key"});
  const tables::Column station = table.column("station");
  const tables::Column key_id = table.column("key_id");
  const tables::Column public_key = table.column("public_key");
  std::vector<StationKey> keys;
  while (table.next()) {
    StationKey key{.station = static_cast<StationId>(table.integer(station, 1, 65534)),
                   .key_id = static_cast<std::uint16_t>(table.integer(key_id, 0, 65535))};
    if (table.has(public_key)) {
      const auto bytes = trust::parse_key(table.text(public_key));
      if (!bytes) table.fail("a public key is 64 hexadecimal digits");
      key.public_key.assign(bytes->begin(), bytes->end());
    }
    keys.push_back(std::move(key));
  }
  std::ranges::sort(keys, {}, [](const StationKey& key) { return std::pair{key.station, key.key_id}; });
  return keys;
}

void write_station_keys(const fs::path& file, const std::vector<StationKey>& keys) {
  tables::CsvWriter table(file, {"station", "key_id", "public_key"});
  for (const StationKey& key : keys) table.row(key.station, key.key_id, to_hex(key.public_key));
  table.finish();
}

const NodeSpec* find_spec(const std::string& name, const Site& first, const std::vector<ChangePtr>& changes) {
  if (const NodeSpec* node = first.find_node(name)) return node;
  for (const ChangePtr& change : changes) {
    for (const Action& action : change->actions) {
      const auto* put = std::get_if<PutNode>(&action);
      if (put != nullptr && put->node.name == name) return &put->node;
    }
  }
  return nullptr;
}

void write_station_cells(const fs::path& file, const grid::Model& model) {
  tables::CsvWriter table(file, {"station", "cell"});
  for (const grid::Station& station : model.stations) {
    for (const CellId cell : station.cells) table.row(station.id, cell);
  }
  table.finish();
}

void read_station_cells(const fs::path& file, std::vector<grid::Station>& stations) {
  tables::CsvReader table(file, {"station", "cell"});
  const tables::Column id = table.column("station");
  const tables::Column cell = table.column("cell");
  while (table.next()) {
    const auto found = std::ranges::equal_range(stations, table.integer(id, 1, grid::station_id_max), {},
                                                &grid::Station::id);
    if (found.empty()) table.fail("{} has no station {}", stations_name, table.text(id));
    found.front().cells.push_back(static_cast<CellId>(table.integer(cell, 1, grid::cells_max)));
  }
}

std::vector<std::uint16_t> read_station_shards(const fs::path& file, std::size_t shard_count) {
  tables::CsvReader table(file, {"station", "shard"});
  const tables::Column station = table.column("station");
  const tables::Column shard = table.column("shard");
  std::vector<std::uint16_t> shards;
  while (table.next()) {
    const auto id = static_cast<std::size_t>(table.integer(station, 1, grid::station_id_max));
    shards.resize(std::max(shards.size(), id + 1), ShardMap::unlisted);
    shards[id] =
        static_cast<std::uint16_t>(table.integer(shard, 0, static_cast<std::int64_t>(shard_count) - 1));
  }
  return shards;
}

void write_station_shards(const fs::path& file, const std::vector<std::uint16_t>& shards) {
  tables::CsvWriter table(file, {"station", "shard"});
  for (int id = 0; id < std::ssize(shards); ++id) {
    if (shards[id] != ShardMap::unlisted) table.row(id, shards[id]);
  }
  table.finish();
}

// Meridian wrote the site's case, with this among its first lines. Parsing all of it would delay a start.
double read_nominal_hz(const fs::path& file) {
  constexpr std::string_view start = "mpc.nominal_hz = ";
  const std::string text = fs::exists(file) ? read_file(file) : "";
  double nominal_hz = grid::Network{}.nominal_hz;
  if (const std::size_t at = text.find(start); at != std::string::npos)
    std::from_chars(text.data() + at + start.size(), text.data() + text.size(), nominal_hz);
  return nominal_hz;
}

grid::ModelPtr read_only_stations(const Site& site) {
  std::vector<grid::Station> stations =
      grid::parse_model({}, {read_file(site.folder / stations_name), "station,channel,kind,bus", ""})
          .stations;
  if (site.cell_count() > 1) read_station_cells(site.folder / station_cells_name, stations);
  return only_stations(std::move(stations), read_nominal_hz(site.folder / case_name));
}

grid::ModelPtr read_first_model(const fs::path& folder) {
  grid::Model model = read_model_files(folder);
  restore_exact_phasors(model, folder);
  return grid::seal(std::move(model));
}

SitePtr load(const fs::path& folder, const std::string& for_node, bool needs_model = true) {
  const fs::path config = folder / config_name;
  if (!fs::exists(config)) {
    throw Error("{} is not a site: it has no {}; `meridian init` makes one", folder.string(), config_name);
  }
  Site site = parse_config(read_file(config), config.string());
  site.folder = fs::canonical(folder);
  if (const char* data = std::getenv(data_folder_variable)) site.data_root = fs::absolute(data);
  if (site.cell_count() > 1) {
    site.station_shards = read_station_shards(folder / station_shards_name, site.shards.size());
    if (!fs::exists(folder / cells_name)) throw Error("{} is missing", (folder / cells_name).string());
  }
  const auto changes = read_changes(folder / changes_name);
  if (!needs_model) {
    site.models = {{0, no_model()}};
    return apply_changes(std::make_shared<Site>(std::move(site)), changes, wall_clock());
  }
  const NodeSpec* self = find_spec(for_node, site, changes);
  if (self != nullptr && self->role == Role::store) site.longest_retention = record_retention(site, *self);
  const bool is_concentrator = self != nullptr && self->role == Role::concentrator;
  site.models = {{0, is_concentrator ? read_only_stations(site) : read_first_model(folder)}};
  if (const auto fault = fault_in(*site.models.front().model, site)) {
    throw Error("{}: {}", (folder / stations_name).string(), *fault);
  }
  site.station_keys = read_station_keys(folder / station_keys_name);
  SitePtr current = apply_changes(std::make_shared<Site>(std::move(site)), changes, wall_clock());
  malloc_trim(0);  // Parsing takes several times the memory that the model keeps.
  return current;
}

}  // namespace

std::string read_marker(const fs::path& file) {
  const std::string text = fs::exists(file) ? read_file(file) : "";
  return text.substr(0, text.find_first_of("\r\n"));
}

std::string restore_times(const Site& site) {
  if (const Change* epoch = site.history ? site.history->epoch.get() : nullptr) {
    return fmt::format("{}\n{}\n", format_time(epoch->all<BeginEpoch>().front().backed_up),
                       format_time(epoch->by.issued));
  }
  const std::filesystem::path marker = site.folder / restored_name;
  return !site.folder.empty() && std::filesystem::exists(marker) ? read_file(marker) : "";
}

std::optional<Instant> restored_at(const Site& site) {
  std::istringstream times(restore_times(site));
  std::string backed_up, restored;
  if (!(times >> backed_up)) return std::nullopt;
  times >> restored;
  return parse_time(restored).value_or(Instant{});
}

void replace_file(const fs::path& file, std::string_view content) {
  const fs::path draft = fmt::format("{}.{}.draft", file.string(), gettid());
  write_file(draft, content);
  open_disk(fs::absolute(draft).parent_path())->open(draft.filename())->sync();
  fs::rename(draft, file);
}

grid::Model read_model_files(const fs::path& folder, const char* case_file, const grid::Network& earlier) {
  const auto if_present = [&](const char* name) {
    return fs::exists(folder / name) ? folder / name : fs::path{};
  };
  grid::ImportedCase imported = grid::import_case(folder / case_file);
  const auto is_on_frequency = [](const std::string& note) {
    return note.starts_with(grid::note_on_frequency);
  };
  if (!earlier.buses.empty() && std::erase_if(imported.notes, is_on_frequency) > 0)
    imported.network.nominal_hz = earlier.nominal_hz;
  // A site's own grid.m was remarked on when it was made.
  if (std::string_view(case_file) != case_name) {
    if (const auto note = grid::note_on_mismatch(imported.network)) imported.notes.push_back(*note);
    for (const std::string& note : imported.notes) log::warn("{}: {}", case_file, note);
  }
  grid::Network network = std::move(imported.network);
  grid::keep_anchors(network, earlier);
  if (fs::exists(folder / cells_name)) grid::read_cells(network, folder / cells_name);
  return grid::read_model(std::move(network),
                          {folder / stations_name, folder / channels_name, if_present(breakers_name),
                           if_present(limits_name), if_present("ranges.csv")});
}

void write_model_files(const fs::path& folder, const grid::Model& model) {
  grid::write_case(folder / case_name, model.network);
  grid::write_tables(
      model, {folder / stations_name, folder / channels_name, folder / breakers_name, folder / limits_name});
  if (model.cells.count() > 1) grid::write_cells(folder / cells_name, model.network);
}

void write_site(const Site& site) {
  if (site.cell_count() > 1) {
    write_station_cells(site.folder / station_cells_name, *site.models.front().model);
    write_station_shards(site.folder / station_shards_name, site.station_shards);
  }
  write_model_files(site.folder, *site.models.front().model);
  write_station_keys(site.folder / station_keys_name, site.station_keys);
  write_file(site.folder / config_name, format_config(site));  // Last: it is what makes the folder a site.
}

SitePtr load_site_despite_damage(const fs::path& folder) { return load(folder, ""); }

SitePtr load_site(const fs::path& folder) {
  SitePtr site = load_site_despite_damage(folder);
  require_readable_changes(site->folder / changes_name, site->history->changes);
  return site;
}

void mention_trial(const Site& site) {
  if (!site.trial) return;
  fmt::print(stderr,
             "This site is for trials: its nodes share one machine, and would all be lost with it.\n");
}

SitePtr open_site(const fs::path& folder) {
  SitePtr site = load_site(folder);
  mention_trial(*site);
  return site;
}

SitePtr open_site_despite_damage(const fs::path& folder) { return open_site_for_node(folder, ""); }

SitePtr open_site_for_node(const fs::path& folder, const std::string& name) {
  SitePtr site = load(folder, name);
  mention_trial(*site);
  return site;
}

SitePtr open_site_without_model(const fs::path& folder) {
  SitePtr site = load(folder, "", false);
  mention_trial(*site);
  return site;
}

Credential user_credential(const Site& site) {
  const char* chosen = std::getenv("MERIDIAN_USER");
  const std::string user = chosen != nullptr ? chosen : read_marker(site.folder / default_user_name);
  if (user.empty()) {
    throw Error("{} holds no user's credential: use a user's bundle, or name one in MERIDIAN_USER",
                site.folder.string());
  }
  Credential credential = site.credential_of(user);
  if (user.ends_with(".pem")) credential.holder_file = user;
  if (!fs::exists(credential.holder_file))
    throw Error("{}: there is no such credential", credential.holder_file);
  return credential;
}

}  // namespace meridian::site
