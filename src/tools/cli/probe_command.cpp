#include <fmt/core.h>

#include "agent/probe.hpp"
#include "cli/command.hpp"

namespace meridian::cli::probe_command {
namespace {

const Command probe(
    "probe", "Show a plain device's configuration, values, rate and delay, and draft its table rows",
    [](CLI::App& app) -> Command::Run {
      struct Options {
        std::string address;
        double seconds = 3;
        double patience = 0;
      };
      const auto options = std::make_shared<Options>();
      app.add_option("ADDRESS", options->address,
                     "Such as tcp://host:4712?id=7; also udp://, tcp+udp:// and push://")
          ->required();
      app.add_option("--seconds", options->seconds, "How long to listen (3)")->check(CLI::Range(0.1, 3600.0));
      app.add_option("--timeout", options->patience, "Seconds to wait for the first data (8; 70 for push://)")
          ->check(CLI::Range(0.1, 3600.0));
      return [options] {
        const auto patience =
            options->patience > 0 ? std::optional(from_seconds(options->patience)) : std::nullopt;
        const agent::ProbeResult result =
            agent::probe(options->address, from_seconds(options->seconds), patience);
        const agent::DraftTables drafts = agent::draft_tables(result);
        fmt::print(
            "{}\nFor stations.csv:\n{}\nFor channels.csv (fill in the buses, and drop any row that is not of "
            "the "
            "positive sequence):\n{}",
            agent::describe(result), drafts.stations, drafts.channels);
        return 0;
      };
    });

}  // namespace
}  // namespace meridian::cli::probe_command
