#include "operations/setup/init.hpp"

#include <algorithm>

#include "base/file_system_sync.hpp"
#include "cells/cut.hpp"
#include "frames/signal_names.hpp"
#include "grid/case_report.hpp"
#include "grid/generator.hpp"
#include "grid/model_tables.hpp"
#include "grid/placement.hpp"
#include "grid/synthetic/substations.hpp"
#include "operations/access/bundles.hpp"
#include "operations/access/credentials.hpp"
#include "operations/models/base_voltages.hpp"
#include "operations/models/channel_checks.hpp"
#include "operations/models/plain_devices.hpp"
#include "operations/setup/cell_layout.hpp"
#include "operations/setup/free_ports.hpp"
#include "operations/setup/machines.hpp"
#include "site/config_file.hpp"
#include "site/exact_phasors.hpp"
#include "site/folder.hpp"
#include "site/rules.hpp"
#include "site/secrets.hpp"
#include "store/coverage/markers.hpp"

namespace meridian::operations {
namespace {

namespace fs = std::filesystem;

constexpr Duration hop_between_zones = 10ms;
constexpr std::array site_entries{site::config_name,
                                  site::case_name,
                                  site::stations_name,
                                  site::channels_name,
                                  site::breakers_name,
                                  site::limits_name,
                                  site::cells_name,
                                  site::station_cells_name,
                                  site::station_shards_name,
                                  site::station_keys_name,
                                  site::certificates_name,
                                  site::credentials_name,
                                  site::changes_name,
                                  "bundles",
                                  "data"};
const std::array first_users{Applicant{Role::administrator, "admin", ""},
                             Applicant{Role::operator_, "operator", ""},
                             Applicant{Role::viewer, "viewer", ""}};

int cell_count(const InitOptions& options, const grid::Model& model) {
  return options.cells.value_or(cells::usual_cell_count(model.network.buses.size()));
}

grid::Model make_model(const InitOptions& options, std::vector<std::string>& notes) {
  grid::Network network;
  if (options.grid.empty()) {
    network = grid::generate_network(options.buses, options.settings.seed);
  } else {
    grid::ImportedCase imported = grid::import_case(options.grid);
    network = std::move(imported.network);
    notes = std::move(imported.notes);
    if (const auto note = grid::note_on_mismatch(network)) notes.push_back(*note);
  }
  if (!options.ranges.empty() && (options.stations.empty() || options.substations))
    grid::read_ranges(network, options.ranges);
  if (options.substations) grid::add_substations(network);
  grid::Model model =
      options.stations.empty()
          ? grid::place_stations(std::move(network), {.stations = options.station_count,
                                                      .signed_share = options.signed_share,
                                                      .seed = options.settings.seed})
          : grid::read_model(std::move(network), {options.stations, options.channels, options.breakers,
                                                  options.limits, options.ranges});
  if (options.three_phase && !options.stations.empty())
    throw Error("--three-phase is for placed stations: in your own table, name a channel as VA + VB + VC");
  for (grid::Channel& channel : model.channels) {
    if (options.three_phase)
      channel.name = fmt::format("{0}A{1}{0}B{1}{0}C", channel.name, frames::phase_separator);
  }
  require_no_sums(model);
  if (!options.limits.empty() && options.stations.empty()) grid::read_limits(options.limits, model);
  cells::cut_into_cells(model.network, cell_count(options, model));
  const bool has_agents = !options.machines.empty() && !options.stations.empty();
  require_base_voltages(model,
                        [&](const grid::Station& station) { return has_agents || !station.address.empty(); });
  for (grid::Station& station : model.stations) {
    require_able_to_sign(station);
    station.paths = options.paths.value_or(station.paths);
    if (options.mac && station.is_signed()) station.signing = grid::Signing::mac;
  }
  return model;
}

void lay_out(site::Site& site, const grid::Model& model, const std::vector<Machine>& machines,
             const InitOptions& options) {
  site::NodeCounts counts = site::counts_for(model.network.buses.size(), model.stations.size());
  counts.cells = cell_count(options, model);
  int groups = options.groups.value_or(usual_group_count(counts.cells));
  if (groups > counts.cells)
    throw Error("{} groups need as many cells, and there are {}", groups, counts.cells);
  if (groups > 1) {
    counts.concentrators = std::max(counts.concentrators, counts.cells * concentrators_per_cell_least);
    counts.stores = std::max(counts.stores / groups, site::stores_per_shard) * groups;
    counts.gateways = groups * gateways_per_group + gateways_for_whole_grid;
  }
  counts.concentrators = options.concentrators.value_or(counts.concentrators);
  counts.stores = options.stores.value_or(counts.stores);
  if (!site.trial) counts.gateways = std::max(counts.gateways, gateways_to_outlive_two);
  counts.gateways = options.gateways.value_or(counts.gateways + options.relays);
  try {
    site.nodes = site.trial ? site::make_nodes(counts) : place_nodes(machines, counts);
    for (auto left = std::ssize(site.nodes_with(Role::gateway)); site::NodeSpec & node : site.nodes)
      node.relay = node.role == Role::gateway && left-- <= options.relays;
    site.shards = site::make_shards(site.nodes);
    if (counts.cells > 1) {
      if (!options.groups)
        groups = std::min(groups, static_cast<int>(site.shards.size()) / site::stores_per_shard);
      site.grouping.groups = group_cells(model.network, groups);
      deal_stores(site);
      for (const auto& [id, group] : deal_gateways(site, groups))
        std::ranges::find(site.nodes, id, &site::NodeSpec::id)->group = group;
    }
    if (const auto fault = site::fault_in_layout(site)) throw Error("{}", *fault);
  } catch (const Error& error) {
    if (site.trial) throw;
    throw Error("{}: {}", options.machines.string(), error.what());
  }
  if (site.trial) assign_free_ports(site.nodes);
}

site::Settings choose_settings(const InitOptions& options, const site::Site& site,
                               const grid::Network& network) {
  site::Settings settings = options.settings;
  const bool one_zone = std::ranges::all_of(
      site.nodes, [&](const site::NodeSpec& node) { return node.zone == site.nodes.front().zone; });
  settings.hop = options.hop.value_or(one_zone ? settings.hop : hop_between_zones);
  settings.rate.per_second = options.rate.value_or(static_cast<int>(network.nominal_hz));
  for (const std::string& assignment : options.assignments) site::assign_setting(settings, assignment);
  if (const auto fault = site::fault_in(settings)) throw Error("{}", *fault);
  return settings;
}

// The folder is not yet a site, so nothing reads these while they are written. They are synced together.
void write_credentials(site::Site& site) {
  create_authority(site.folder);
  const site::MacSecrets estimators{{trust::random_secret()}};
  site::write_mac_secrets(site.folder, estimators);
  std::vector<Applicant> applicants(first_users.begin(), first_users.end());
  for (const site::NodeSpec& node : site.nodes) applicants.push_back(applicant_for(node));
  for (const grid::Station& station : site.models.front().model->stations) {
    applicants.push_back(applicant_for(station.id));
    if (!station.is_signed()) continue;
    const auto secret =
        site::make_station_secret(station.id, station.signing, 1, estimators, trust::random_secret());
    write_file(site::station_secret_file(site.folder, station.id), site::format_station_secret(secret), true);
    site.station_keys.push_back(site::public_part(station.id, secret));
  }
  const auto credentials = issue_credentials(site, applicants);
  for (const auto& [facts, pem] : credentials)
    write_file(site.credential_of(holder_name(facts.identity)).holder_file, pem, true);
  write_first_certificates(site, credentials);
  write_file(site.folder / site::default_user_name, first_users.front().name + "\n");
}

void write_bundles(const site::Site& site) {
  refresh_bundles(site);
  for (const Applicant& user : first_users) bundle_user(site, user.name);
}

}  // namespace

NewSite init_site(const InitOptions& options) {
  for (const char* entry : site_entries) {
    if (!fs::exists(options.folder / entry)) continue;
    throw Error("{} already holds {}; a site needs a new folder", options.folder.string(), entry);
  }
  site::Site site{
      .data_root = options.data_root, .trial = options.machines.empty(), .settings = options.settings};
  const std::vector<Machine> machines = site.trial ? std::vector<Machine>{} : read_machines(options.machines);
  NewSite made;
  grid::Model model = make_model(options, made.notes);
  lay_out(site, model, machines, options);
  site.settings = choose_settings(options, site, model.network);
  assign_paths(model, site);
  site.models = {{0, grid::seal(std::move(model))}};
  if (const auto fault = site::fault_in(*site.models.front().model, site)) {
    throw Error("{}: {}", options.stations.empty() ? "the layout" : options.stations.string(), *fault);
  }
  if (site.cell_count() > 1) site.station_shards = shards_by_region(*site.models.front().model, site);
  std::ranges::copy(layout_warnings(site), std::back_inserter(made.notes));

  fs::create_directories(options.folder);
  site.folder = fs::canonical(options.folder);
  try {
    const FileSystemSync file_system(site.folder);
    write_credentials(site);
    site::write_site(site);
    made.site = site::load_site(site.folder);
    site::record_exact_phasors(*made.site);
    if (!site.trial) {
      write_bundles(*made.site);
      file_system.sync();  // The authority's key can't be made again.
    }
    // Any other site's folder is copied to its machines, perhaps a second time after they have lost their
    // data.
    if (site.trial) store::mark_stores_as_new(site);
  } catch (const std::exception&) {
    for (const char* entry : site_entries) fs::remove_all(site.folder / entry);
    throw;
  }
  return made;
}

std::string describe_zones(const site::Site& site) {
  std::map<std::string, std::set<std::string>> machines;
  for (const site::NodeSpec& node : site.nodes) machines[node.zone].insert(node.machine);
  std::string text;
  for (const auto& [zone, names] : machines)
    text += fmt::format("{}{} in {}", text.empty() ? "" : ", ", names.size(), zone);
  return text;
}

std::string describe_size(const site::Site& site) {
  const grid::Model& model = *site.models.front().model;
  std::string text =
      fmt::format("{} buses, {} stations ({} signed)", model.network.buses.size(), model.stations.size(),
                  std::ranges::count_if(model.stations, &grid::Station::is_signed));
  if (site.cell_count() > 1) text += fmt::format(", {} cells", site.cell_count());
  if (const auto groups = site.grouping.groups.size(); groups > 1)
    text += fmt::format(" in {} groups", groups);
  for (const Role role : {Role::concentrator, Role::store, Role::estimator, Role::gateway}) {
    text += fmt::format(", {} {}s", site.nodes_with(role).size(), to_string(role));
  }
  return text;
}

}  // namespace meridian::operations
