#include "changes/change_client.hpp"
#include "cli/stream_options.hpp"
#include "client/nominal_frequency.hpp"
#include "client/subscription.hpp"
#include "devices/server.hpp"
#include "output/choices.hpp"
#include "output/site_follower.hpp"
#include "output/virtual_stations.hpp"
#include "site/named.hpp"

namespace meridian::cli::output_command {
namespace {

using estimation::BusStatus;

struct OutputArguments : StreamOptions {
  std::vector<std::string> buses;
  std::string status = "checked";
  std::string frequency_status;
};

struct OutputStream {
  OutputStream(net::Loop& loop, const net::Address& address, output::VirtualStations made)
      : stations(std::move(made)), server(loop, address, stations.configuration()) {}

  void send(ByteView frame) {
    if (stations.configuration().pmus.front().change_count !=
        server.configuration().pmus.front().change_count)
      server.announce(stations.configuration());
    server.send(frame);
  }

  output::VirtualStations stations;
  devices::DeviceServer server;
};

int serve(const OutputArguments& arguments) {
  const net::AllowedPeers peers = arguments.peers();
  const site::SitePtr site = changes::open_current_site(arguments.site);
  const int site_rate = site->settings.rate.per_second;
  const int rate = arguments.frames_per_second(site_rate);
  const grid::ModelPtr model = site->model_at(site->settings.rate.nearest(wall_clock()));

  const std::vector<std::int32_t> numbers = site::named_now(*site).buses(arguments.buses);
  if (numbers.size() > 65'000) throw Error("C37.118 has ids for at most 65,000 buses");
  output::require_base_voltages(*site, *model, numbers);

  const BusStatus status = output::status_named(arguments.status);
  const output::VirtualStations::LeastStatus least_status{
      status, arguments.frequency_status.empty() ? BusStatus::unchecked
                                                 : output::status_named(arguments.frequency_status)};

  net::Loop loop;
  loop.stop_on_signals();
  std::list<OutputStream> streams;
  const std::span<const std::int32_t> buses = numbers;
  for (std::size_t first = 0; first < buses.size(); first += output::VirtualStations::buses_max) {
    const auto part =
        buses.subspan(first, std::min(output::VirtualStations::buses_max, buses.size() - first));
    net::Address address = arguments.address;
    if (address.port != 0) address.port += streams.size();
    streams.emplace_back(loop, address, output::VirtualStations(*model, part, first + 1, rate, least_status));
    streams.back().server.allow_only(peers);
    fmt::print("Stream {} with {} buses is at {}:{}\n", first + 1, part.size(), address.host,
               streams.back().server.port());
  }
  std::fflush(stdout);

  output::SiteFollower follower(loop, site);
  const auto pass_on = [&](const auto&... record) {
    for (OutputStream& stream : streams) stream.send(stream.stations.frame_for(record...));
  };
  client::NominalFrequency nominal;
  const auto on_estimate = [&](const client::Estimate& estimate) {
    const grid::ModelPtr its_model = follower.site()->find_model(estimate.model, estimate.slot);
    pass_on(estimate, its_model ? nominal.fit(its_model, estimate.frequencies) : nullptr);
  };
  const wire::Filter filter{.all_buses = false,
                            .buses = numbers,
                            .every = static_cast<std::uint32_t>(site_rate / rate),
                            .findings = false};
  const client::Subscription subscription(
      loop, site, std::make_shared<net::Tls>(site::user_credential(*site)),
      {.filter = filter, .hold_two_gateways = true}, {on_estimate, pass_on});
  set_precedence(Precedence::forwarding);
  loop.run();
  return 0;
}

const Command command(
    "output", "Serve estimated buses as C37.118 stations", [](CLI::App& app) -> Command::Run {
      const auto arguments = std::make_shared<OutputArguments>();
      arguments->add_to(app);
      app.add_option("--buses", arguments->buses,
                     "Buses' numbers or names, as in 1,2,3; each 700 make a stream")
          ->required()
          ->delimiter(',')
          ->allow_extra_args(false);
      app.add_option("--status", arguments->status, "Mark anything below this invalid (default: checked)");
      app.add_option("--frequency-status", arguments->frequency_status,
                     "Leave out an area's frequency if it is below this (default: unchecked)");
      return [arguments] { return serve(*arguments); };
    });

}  // namespace
}  // namespace meridian::cli::output_command
