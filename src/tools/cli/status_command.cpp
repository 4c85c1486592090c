#include <fmt/core.h>

#include <thread>

#include "cli/command.hpp"
#include "operations/status.hpp"
#include "output/sttp/partners.hpp"
#include "site/folder.hpp"
#include "site/history/change_file.hpp"
#include "site/without_model.hpp"

namespace meridian::cli::status_command {
namespace {

struct Options {
  std::filesystem::path folder;
  bool json = false;
  double wait_s = 0;
  bool all = false;
};

int run(const Options& options) {
  const site::SitePtr site = site::open_site_without_model(options.folder);
  changes::ChangeClient change_client(site, site::user_credential(*site));
  const auto limit = std::chrono::steady_clock::now() + from_seconds(options.wait_s);
  nlohmann::json status = operations::gather_current_status(change_client);
  const auto is_awaited = [](const nlohmann::json& node) {
    return !node["ready"] && !node.value("banned", false);
  };
  const auto is_ready = [&] {
    return status["ready"] && !(options.all && std::ranges::any_of(status["nodes"], is_awaited));
  };
  while (!is_ready() && std::chrono::steady_clock::now() < limit) {
    std::this_thread::sleep_for(250ms);
    status = operations::gather_current_status(change_client);
  }
  site::require_readable_changes(site->folder / site::changes_name, change_client.site()->history->changes);
  const nlohmann::json partners = output::partners_health(*change_client.site(), change_client.tls());
  if (!partners.empty()) status["partners"] = partners;
  fmt::print("{}", options.json ? status.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n"
                                : operations::format_status(status) + output::describe_partners(partners));
  return options.wait_s > 0 && !is_ready() ? 1 : 0;
}

const Command status(
    "status", "Show which nodes are up, and whether estimates flow", [](CLI::App& app) -> Command::Run {
      const auto options = std::make_shared<Options>();
      app.add_option("SITE", options->folder, "A site, or a user's bundle")->required();
      app.add_flag("--json", options->json, "One JSON object");
      app.add_option("--wait", options->wait_s,
                     "Wait up to this many seconds for estimates, and fail if none flow")
          ->check(CLI::Range(0.0, 86'400.0));
      app.add_flag("--all", options->all, "Wait for every node to be ready too")->needs("--wait");
      return [options] { return run(*options); };
    });

}  // namespace
}  // namespace meridian::cli::status_command
