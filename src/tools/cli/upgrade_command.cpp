#include "cli/change_options.hpp"
#include "operations/upgrade/upgrade.hpp"

namespace meridian::cli::upgrade_command {
namespace {

const Command upgrade("upgrade", "Take a site over to the release that is installed",
                      [](CLI::App& app) -> Command::Run {
                        const auto options = std::make_shared<ChangeOptions>();
                        options->add_site_and_note(app);
                        return [options] {
                          changes::ChangeClient change_client = changes::open_change_client(options->folder);
                          operations::upgrade(change_client, options->note, print_line);
                          print_line("The upgrade is finished.");
                          return 0;
                        };
                      });

}  // namespace
}  // namespace meridian::cli::upgrade_command
