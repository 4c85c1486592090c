#include <fmt/core.h>

#include "agent/probe.hpp"
#include "cli/command.hpp"
#include "devices/address.hpp"
#include "grid/case_file.hpp"

namespace meridian::cli::probe_command {
namespace {

void print(const std::string& description, const agent::DraftTables& drafts, bool has_places) {
  fmt::print(
      "{}\nFor stations.csv:\n{}\nFor channels.csv ({}, and drop any row that is not of "
      "the positive sequence):\n{}",
      description, drafts.stations, has_places ? "check each row that has a doubt" : "fill in the buses",
      drafts.channels);
}

const Command probe(
    "probe", "Show a plain device's configuration, values, rate and delay, and draft its table rows",
    [](CLI::App& app) -> Command::Run {
      struct Options {
        std::string address;
        std::string site = ".";
        std::filesystem::path grid;
        double seconds = 3;
        double patience = 0;
      };
      const auto options = std::make_shared<Options>();
      app.add_option("ADDRESS", options->address,
                     "Such as tcp://host:4712?id=7; also udp://, tcp+udp://, push:// and sttp://")
          ->required();
      app.add_option("--site", options->site,
                     "The folder whose partners/ has the certificates for ?partner=NAME");
      app.add_option("--grid", options->grid, "A case, from which to propose what each channel reads")
          ->type_name("CASE");
      app.add_option("--seconds", options->seconds, "How long to listen (3)")->check(CLI::Range(0.1, 3600.0));
      app.add_option("--timeout", options->patience, "Seconds to wait for the first data (8; 70 for push://)")
          ->check(CLI::Range(0.1, 3600.0));
      return [options] {
        const auto patience =
            options->patience > 0 ? std::optional(from_seconds(options->patience)) : std::nullopt;
        const auto network =
            options->grid.empty() ? nullptr : std::make_unique<grid::Network>(grid::read_case(options->grid));
        const Duration span = from_seconds(options->seconds);
        if (devices::parse_address(options->address).transport == devices::Transport::sttp) {
          const agent::PublisherProbe result =
              agent::probe_publisher(options->address, options->site, span, patience);
          print(agent::describe(result), agent::draft_tables(result.devices, network.get()),
                network != nullptr);
        } else {
          const agent::ProbeResult result = agent::probe(options->address, span, patience);
          print(agent::describe(result), agent::draft_tables({&result, 1}, network.get()),
                network != nullptr);
        }
        return 0;
      };
    });

}  // namespace
}  // namespace meridian::cli::probe_command
