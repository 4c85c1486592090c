#include <fmt/core.h>

#include "cli/site_options.hpp"

namespace meridian::cli::init_command {
namespace {

const Command init(
    "init", "Make a site: its configuration, model and credentials", [](CLI::App& app) -> Command::Run {
      const auto options = std::make_shared<operations::InitOptions>();
      app.add_option("SITE", options->folder, "The folder to make")->required();
      add_site_options(app, *options);
      auto* stations = app.add_option("--stations", options->stations, "stations.csv");
      auto* channels = app.add_option("--channels", options->channels, "channels.csv")->needs(stations);
      stations->needs(channels)->excludes("--signed-share")->excludes("--station-count");
      app.add_option("--breakers", options->breakers, "breakers.csv")->needs(stations);
      app.add_option("--limits", options->limits, "limits.csv: what buses can inject");
      app.add_option("--ranges", options->ranges, "ranges.csv: how far taps, phase shifters and shunts move");
      app.add_option("--machines", options->machines,
                     "machines.csv; without it the site is for trials, on this machine");
      app.add_option("--data", options->data_root,
                     "Where each machine keeps its nodes' data (data/ in the site)");
      return [options] {
        const auto [site, notes] = operations::init_site(*options);
        for (const std::string& note : notes) fmt::print(stderr, "Note: {}\n", note);
        site::mention_trial(*site);
        const std::string folder = options->folder.string();
        fmt::print("Made {}: {}.\n", folder, operations::describe_size(*site));
        if (site->trial) {
          fmt::print("Next: `meridian up {0}`, and beside it `meridian simulate {0}`.\n", folder);
        } else {
          fmt::print("Machines by zone: {}.\n", operations::describe_zones(*site));
          fmt::print(
              "Next: copy each folder of {0}/bundles/machines to its machine, and run "
              "`meridian up` on it there.\n"
              "Keep {0} itself off those machines: it holds the authority's key.\n",
              folder);
        }
        return 0;
      };
    });

}  // namespace
}  // namespace meridian::cli::init_command
