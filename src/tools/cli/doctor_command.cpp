#include "changes/change_client.hpp"
#include "cli/command.hpp"
#include "operations/doctor.hpp"

namespace meridian::cli::doctor_command {
namespace {

struct Options {
  std::filesystem::path folder;
  bool json = false;
};

int run(const Options& options) {
  const site::SitePtr site = changes::open_current_site(options.folder);
  bool failed = false;
  for (const auto& [check, severity, finding] :
       operations::diagnose(*site, operations::examine(*site, site::user_credential(*site)))) {
    const char* verdict = std::array{"ok", "warning", "failure"}.at(static_cast<std::size_t>(severity));
    failed = failed || severity == operations::Severity::failure;
    if (options.json) {
      fmt::print("{}\n", nlohmann::json{{"check", check}, {"verdict", verdict}, {"finding", finding}}.dump(
                             -1, ' ', false, nlohmann::json::error_handler_t::replace));
    } else {
      fmt::print("{:<8} {:<14} {}\n", verdict, check, finding);
    }
  }
  return failed ? 1 : 0;
}

const Command doctor("doctor", "Check clocks, links, certificates, disks and the separation of copies",
                     [](CLI::App& app) -> Command::Run {
                       const auto options = std::make_shared<Options>();
                       app.add_option("SITE", options->folder, "A site, or a user's bundle")->required();
                       app.add_flag("--json", options->json, "One JSON object a line");
                       return [options] { return run(*options); };
                     });

}  // namespace
}  // namespace meridian::cli::doctor_command
