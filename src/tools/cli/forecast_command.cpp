#include <nlohmann/json.hpp>

#include "changes/change_client.hpp"
#include "cli/command.hpp"
#include "node/status_links.hpp"
#include "site/retention.hpp"

namespace meridian::cli::forecast_command {
namespace {

std::string in_words(double seconds) {
  if (seconds < 2 * 3600) return fmt::format("{:.0f} minutes", seconds / 60);
  return seconds < 2 * 86400 ? fmt::format("{:.1f} hours", seconds / 3600)
                             : fmt::format("{:.1f} days", seconds / 86400);
}

std::string outlook(const site::Site& site, double sealed_bytes, double room_bytes,
                    double growth_bytes_per_second) {
  if (growth_bytes_per_second == 0) return "nothing is sealed yet";
  constexpr double summary_share = 0.06;  // With the spans that events keep.
  const site::RetentionTimes times(site.settings);
  double kept_seconds =
      to_seconds(std::max(times.frames, times.estimates)) + summary_share * to_seconds(times.summaries);
  for (const site::Hold& hold : site.holds)
    kept_seconds += static_cast<double>(hold.until_slot - hold.from_slot) / site.settings.rate.per_second;
  const double needed_bytes = kept_seconds * growth_bytes_per_second;
  if (times.frames > 0s && times.estimates > 0s && needed_bytes < sealed_bytes + room_bytes) {
    if (times.summaries == 0s)
      return "summaries fill it in " +
             in_words((sealed_bytes + room_bytes - needed_bytes) / (summary_share * growth_bytes_per_second));
    return fmt::format("retention keeps it near {:.2f} GB", needed_bytes / 1e9);
  }
  return "full in " + in_words(room_bytes / growth_bytes_per_second);
}

Command::Run define(CLI::App& app) {
  auto folder = std::make_shared<std::filesystem::path>();
  app.add_option("site", *folder, "The site's folder")->required();

  return [folder] {
    const site::SitePtr site = changes::open_current_site(*folder);
    std::vector<site::NodeSpec> stores;
    for (const NodeId id : site->nodes_with(Role::store)) stores.push_back(*site->find_node(id));
    const auto answers =
        node::query_status(*site, stores, std::make_shared<const net::Tls>(site::user_credential(*site)));
    fmt::print("{:<12} {:>9} {:>9} {:>9}  {}\n", "store", "used GB", "room GB", "GB a day", "outlook");
    int exit_code = 0;
    for (std::size_t i = 0; i < stores.size(); ++i) {
      const nlohmann::json& answer = answers[i];
      if (answer.contains("error")) {
        fmt::print("{:<12} {}\n", stores[i].name, answer["error"].get<std::string>());
        exit_code = 1;
        continue;
      }
      const double growth = answer.value("growth_bytes_per_second", 0.0);
      const double room = answer.value("room_bytes", 0.0);
      fmt::print("{:<12} {:>9.2f} {:>9.2f} {:>9.1f}  {}\n", stores[i].name,
                 answer.value("disk_bytes", 0.0) / 1e9, room / 1e9, growth * 86400 / 1e9,
                 outlook(*site, answer.value("sealed_bytes", 0.0), room, growth));
    }
    if (site->trial) fmt::print("These stores share one disk, so they fill it sooner together.\n");
    return exit_code;
  };
}

const Command command("forecast", "Each store's use of its disk, and when it will be full", define);

}  // namespace
}  // namespace meridian::cli::forecast_command
