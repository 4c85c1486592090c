#include "operations/local/demo.hpp"

#include <sched.h>
#include <unistd.h>

#include <algorithm>

#include "base/disk.hpp"
#include "operations/access/access.hpp"
#include "operations/local/local_nodes.hpp"
#include "operations/status.hpp"
#include "operations/temporary_folder.hpp"
#include "site/config_file.hpp"
#include "site/folder.hpp"

namespace meridian::operations {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

constexpr int buses_least = 300;
constexpr int buses_most = 11'000;
constexpr double buses_per_core = 500;  // Simulator included, with room for the slowest timestamps.
constexpr double buses_per_gigabyte = 700;
constexpr double disk_bytes_most = 64e9;
constexpr double saved_bytes_per_frame = 400;  // All its copies together.
constexpr Duration retention_least = 15s;
constexpr Duration retention_most = 1h;
constexpr Duration demo_patience = 90s;  // For the first estimate.
constexpr Duration progress_period = 5s;

// A container's limit, from a control group file that holds "max" or an amount and perhaps its divisor.
double container_limit(const char* name) {
  std::istringstream words(site::read_marker(fs::path("/sys/fs/cgroup") / name));
  double amount = 0;
  double divisor = 1;
  if (!(words >> amount)) return std::numeric_limits<double>::infinity();
  return words >> divisor ? amount / divisor : amount;
}

int buses_for_this_machine() {
  cpu_set_t allowed;
  sched_getaffinity(0, sizeof allowed, &allowed);
  const double cores = std::min<double>(CPU_COUNT(&allowed), container_limit("cpu.max"));
  const double gigabytes =
      std::min(static_cast<double>(sysconf(_SC_PHYS_PAGES)) * getpagesize(), container_limit("memory.max")) /
      1e9;
  const double fitting = std::min((cores - 1.5) * buses_per_core, gigabytes * buses_per_gigabyte);
  const int buses = std::clamp(static_cast<int>(fitting / 100) * 100, buses_least, buses_most);
  fmt::print("With {:.0f} cores and {:.0f} GB, this machine holds {} buses; --buses chooses another size.\n",
             cores, gigabytes, buses);
  return buses;
}

// The cap only stops acknowledgements, so the retention time is set to stay well under it.
void cap_disk_use(site::Site site, std::optional<double> disk_mb) {
  const double budget =
      disk_mb ? *disk_mb * 1e6 : std::min(fs::space(site.folder).available / 2.0, disk_bytes_most);
  const double bytes_per_second =
      saved_bytes_per_frame * site.models.largest().stations.size() * site.settings.rate.per_second;
  site::Settings& settings = site.settings;
  if (settings.disk_cap_bytes == 0) {
    settings.disk_cap_bytes =
        static_cast<std::uint64_t>(budget / 1e6 / site.nodes_with(Role::store).size()) * 1'000'000;
  }
  if (settings.retention == 0s) {
    settings.retention = std::clamp(from_seconds(std::floor(0.7 * budget / bytes_per_second)),
                                    retention_least, retention_most);
  }
  write_file(site.folder / site::config_name, site::format_config(site));
  fmt::print("The stores keep the last {:.0f} s, in at most {} MB each.\n", to_seconds(settings.retention),
             settings.disk_cap_bytes / 1'000'000);
}

site::SitePtr prepare_site(DemoOptions& options) {
  const fs::path& folder = options.site.folder;
  if (!fs::exists(folder / site::config_name)) {
    if (!options.sized) options.site.buses = buses_for_this_machine();
    options.site.substations |= options.site.grid.empty();
    fmt::print("Making the site {} ...\n", folder.string());
    const NewSite made = init_site(options.site);
    for (const std::string& note : made.notes) fmt::print("Note: {}\n", note);
    cap_disk_use(*made.site, options.disk_mb);
  } else if (options.shaped || options.disk_mb) {
    throw Error("{} is already a site: name a new folder, or leave out the options that shape one",
                folder.string());
  }
  site::SitePtr site = site::open_site(folder);
  if (!site->trial)
    throw Error("{} spans several machines, and the demo runs only a trial site", folder.string());
  fmt::print("{}.\n", describe_size(*site));
  return site;
}

// A browser sends no fragment to the server, so the token stays out of logs.
std::string address_for_operator(const site::SitePtr& site, const nlohmann::json& status) {
  std::string address = status.value("console", "");
  try {
    changes::ChangeClient change_client(site, site::user_credential(*site));
    change_client.refresh();
    grant_token(change_client, "demo", Role::operator_, "",
                [&](const std::string& token) { address += "#token=" + token; });
  } catch (const Error& error) {
    fmt::print("The console can only look, as no operator's token could be made: {}\n", error.what());
  }
  return address;
}

void announce(const site::SitePtr& site, const DemoOptions& options, const nlohmann::json& status) {
  std::string grid;
  for (const std::string& word : options.grid_arguments) grid += ' ' + word;
  fmt::print(
      "\nEstimates flow. Ctrl-C stops everything.\n  Console:  {0}\n  Records:  meridian watch {1}\n"
      "  Trouble:  meridian disturb {1} line-trip|bus-split|lost-links|replay|bent-concentrator{2}\n"
      "  Nodes:    meridian status {1}\n  Logs:     {1}/logs\n\n",
      address_for_operator(site, status), site->folder.string(), grid);
}

void report_progress(Clock::duration elapsed, const nlohmann::json& status) {
  const auto up =
      std::ranges::count_if(status["nodes"], [](const nlohmann::json& node) { return node["up"] == true; });
  std::string flow = "waiting for estimates";
  for (const nlohmann::json& node : status["nodes"]) {
    if (node["role"] != "gateway" || node["ready"] != true) continue;
    flow = fmt::format("{} has published {} estimates and skipped {}", node.value("name", ""),
                       node["detail"].value("estimates", 0), node["detail"].value("skips", 0));
    break;
  }
  fmt::print("{:5} s: {} of {} nodes up; {}\n", elapsed / 1s, up, status["nodes"].size(), flow);
}

}  // namespace

int run_demo(DemoOptions options) {
  setvbuf(stdout, nullptr, _IOLBF, 0);
  std::optional<TemporaryFolder> temporary;
  Children children;
  if (options.site.folder.empty()) options.site.folder = temporary.emplace("meridian-demo").path;
  const site::SitePtr site = prepare_site(options);
  LocalNodes nodes(site, {.log_to_files = true}, children);
  std::vector<std::string> simulate{"simulate", site->folder};
  if (!options.scenario.empty()) simulate.insert(simulate.end(), {"--scenario", options.scenario});
  if (!options.record.empty()) simulate.insert(simulate.end(), {"--record", options.record});
  std::ranges::copy(options.grid_arguments, std::back_inserter(simulate));
  children.start("simulator", simulate);

  node::StatusLinks links(std::make_shared<net::Tls>(site::user_credential(*site)));
  const Clock::time_point started = Clock::now();
  Clock::time_point next_report = started + progress_period;
  std::optional<Clock::time_point> flowing_since;
  while (!(flowing_since && options.seconds &&
           Clock::now() - *flowing_since >= from_seconds(*options.seconds))) {
    const auto exits = children.wait(250ms);
    if (children.told_to_stop()) break;
    nodes.tend(exits);
    if (const auto ended = std::ranges::find(exits, "simulator", &Children::Exit::name);
        ended != exits.end()) {
      if (ended->clean && flowing_since) break;
      throw Error("the simulator {}", ended->how);
    }
    const bool report_due = Clock::now() >= next_report;
    if (flowing_since && !report_due) continue;
    const nlohmann::json status = gather_status(nodes.site(), links);
    if (!flowing_since && status["ready"] && !status["awaits_a_station"]) {
      announce(site, options, status);
      flowing_since = Clock::now();
    }
    if (!flowing_since && Clock::now() - started > demo_patience) {
      throw Error("no estimate came in {} s\n{}", to_seconds(demo_patience), format_status(status));
    }
    if (report_due) {
      report_progress(Clock::now() - started, status);
      next_report = Clock::now() + progress_period;
    }
  }
  fmt::print("Stopping.\n");
  return 0;
}

}  // namespace meridian::operations
