#include <charconv>
#include <csignal>

#include "agent/agent.hpp"
#include "changes/keeper.hpp"
#include "cli/command.hpp"
#include "devices/kept_sockets.hpp"

namespace meridian::cli::agent_command {
namespace {

constexpr const char* sockets_variable = "MERIDIAN_DEVICE_SOCKETS";

std::vector<devices::WantedStation> parse_stations(const std::string& text) {
  std::vector<devices::WantedStation> stations;
  for (const std::string& entry : CLI::detail::split(text, ',')) {
    const auto number_in = [&](std::string_view digits) {
      std::uint16_t number = 0;
      const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number);
      if (error != std::errc{} || end != digits.end())
        throw CLI::ValidationError("STATION",
                                   "'" + entry + "' is neither ID nor ID=PMU, with numbers up to 65535");
      return number;
    };
    const std::size_t sign = entry.find('=');
    stations.push_back({number_in(entry.substr(0, sign))});
    if (sign != std::string::npos) stations.back().pmu_id = number_in(entry.substr(sign + 1));
  }
  return stations;
}

// Runs the agent, and on SIGUSR2 the program that is now at this one's path in its place.
int run(const agent::AgentOptions& options) {
  const std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe");
  std::signal(SIGUSR2,
              SIG_IGN);  // While an agent starts or ends, it is about to run the newest program anyway.
  const char* inherited = std::getenv(sockets_variable);
  const auto left = agent::run_agent(
      options, inherited != nullptr ? devices::adopt_sockets(inherited) : devices::DeviceSockets{});
  if (!left) return 0;
  const std::array descriptors{left->stream.descriptor(), left->datagrams.descriptor()};
  setenv(sockets_variable, devices::describe_sockets(*left).c_str(), 1);
  changes::run_afresh(program, descriptors);
  return 1;
}

const Command agent_command(
    "agent", "Give a plain device the acknowledged link, a spool on disk and a signature",
    [](CLI::App& app) -> Command::Run {
      const auto options = std::make_shared<agent::AgentOptions>();
      app.add_option("SITE", options->site, "The site, or the station's bundle")->required();
      app.add_option_function<std::string>(
             "STATION", [options](const std::string& text) { options->stations = parse_stations(text); },
             "The station's id; or several of one stream, each with its PMU's id if that differs: 12,13=2")
          ->required();
      app.add_option("DEVICE", options->device, "Its address, such as tcp://127.0.0.1:4712")->required();
      app.add_option("--spool", options->spool, "The spool's folder (data/station-N in the site)");
      app.add_option("--spool-size", options->spool_bytes_max,
                     "Beyond this the oldest frames are dropped (1GB)")
          ->transform(CLI::AsSizeValue(false))
          ->check(CLI::Range(1ULL << 20, 8ULL << 30));
      app.add_flag("!--no-datagrams", options->datagrams, "Keep everything on the TLS stream");
      return [options] { return run(*options); };
    });

}  // namespace
}  // namespace meridian::cli::agent_command
