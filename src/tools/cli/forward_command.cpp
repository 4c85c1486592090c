#include <fmt/format.h>

#include "base/log.hpp"
#include "changes/change_client.hpp"
#include "cli/bus_option.hpp"
#include "cli/stream_options.hpp"
#include "devices/server.hpp"
#include "devices/sttp/partner_tls.hpp"
#include "output/choices.hpp"
#include "output/joined_stream.hpp"
#include "output/sttp/partners.hpp"
#include "site/history/signals.hpp"
#include "sttp/messages.hpp"
#include "tables/text.hpp"

namespace meridian::cli::forward_command {
namespace {

constexpr Duration reminder_interval = 10s;

struct ForwardOptions : StreamOptions {
  std::string protocol = "c37118";
  std::vector<std::string> stations, buses, signals;
  bool flows = false;
  std::string status = "checked";
  std::string partner;
  std::uint16_t stream_id = 1;
  int wait_ms = 0;
};

output::SttpStream::Contents chosen_contents(const site::Site& site, const ForwardOptions& options) {
  const grid::Model& model = *site.ready_model_at(wall_clock());
  wire::Filter filter;
  choose_buses(site::named_now(site), options.buses, filter);
  if (filter.all_buses)
    std::ranges::transform(model.network.buses, std::back_inserter(filter.buses), &grid::Bus::number);
  std::vector<StationId> ids;
  if (options.stations == std::vector<std::string>{"all"}) {
    std::ranges::transform(model.stations, std::back_inserter(ids), &grid::Station::id);
  } else {
    ids = site::named_now(site).stations(options.stations);
  }
  return {ids,
          output::EstimatedSignals::Choice{filter.buses, options.flows, output::status_named(options.status),
                                           site::signals_named(site, options.signals)},
          options.frames_per_second(site.settings.rate.per_second), options.wait_ms * 1ms};
}

class C37118Forwarder {
 public:
  C37118Forwarder(net::Loop& loop, const site::SitePtr& site, const ForwardOptions& options,
                  const output::SttpStream::Contents& contents)
      : loop_(loop),
        address_(options.address),
        peers_(options.peers()),
        rows_(loop, site, contents.stations, contents.frames_per_second, contents.wait,
              [this](const output::Aligner::Row& row) { send(row); }),
        stream_(*site, contents.stations, options.stream_id, site->settings.rate,
                contents.frames_per_second) {}

 private:
  void listen() {
    const c37118::Configuration& configuration = stream_.configuration();
    if (const std::size_t count = stream_.left_out().size(); count > 0) {
      throw Error(
          "a C37.118 stream has room for the signals of only {} of these stations: give the rest to another "
          "command, or use --protocol sttp",
          configuration.pmus.size() - count);
    }
    stream_.end_announcements();
    server_.emplace(loop_, address_, configuration);
    server_->allow_only(peers_);
    fmt::print("Stream {} with {} stations is at {}:{}\n", configuration.stream_id, configuration.pmus.size(),
               address_.host, server_->port());
    std::fflush(stdout);
  }

  void send(const output::Aligner::Row& row) {
    const bool changed = stream_.adopt(row);
    if (!server_) {
      if (stream_.has_heard_all() || !rows_.is_learning()) listen();
      return;
    }
    if (changed) server_->announce(stream_.configuration());
    server_->send(stream_.frame_for(row));
    if (row.slot % rows_.site()->settings.rate.slots_in(reminder_interval) != 0) return;
    if (const std::vector<StationId> ids = stream_.left_out(); !ids.empty())
      log::warn("the stream's configuration has no room for the signals of stations {}",
                fmt::join(ids, ", "));
  }

  net::Loop& loop_;
  net::Address address_;
  net::AllowedPeers peers_;
  output::MeasuredRows rows_;
  output::JoinedStream stream_;
  std::optional<devices::DeviceServer> server_;
};

int run_ahead_of_others(net::Loop& loop) {
  set_precedence(Precedence::forwarding);
  loop.run();
  return 0;
}

int serve_partner(net::Loop& loop, const site::SitePtr& site, const std::string& name) {
  const std::vector<output::Partner> partners = output::read_partners(*site);
  const auto partner = std::ranges::find(partners, name, &output::Partner::name);
  if (partner == partners.end())
    throw Error("{}: there is no partner {}", (site->folder / "partners.csv").string(), name);
  output::SttpStream::Contents contents = partner->contents;
  contents.estimated.signals = site::signals_named(*site, partner->signals);
  output::SttpStream stream(loop, site, contents,
                            {net::listening_address(partner->address.host, partner->address.port),
                             devices::partner_tls(site->folder, name), net::AllowedPeers()});
  output::HealthPort health(loop, *partner, stream);
  return run_ahead_of_others(loop);
}

int forward(const ForwardOptions& options) {
  const bool is_sttp = options.protocol == "sttp";
  if (!is_sttp && !options.buses.empty())
    throw Error("--buses needs --protocol sttp; `meridian output` serves buses as C37.118");
  if (!is_sttp && !options.signals.empty()) throw Error("--signals needs --protocol sttp");
  if (options.partner.empty() && options.stations.empty() && options.buses.empty() && options.signals.empty())
    throw Error("say what to serve, with --stations{} or --partner", is_sttp ? ", --buses" : "");
  log::configure("forward");
  net::Loop loop;
  loop.stop_on_signals();
  const site::SitePtr site = changes::open_current_site(options.site);
  if (!options.partner.empty()) return serve_partner(loop, site, tables::lower_case(options.partner));
  const output::SttpStream::Contents contents = chosen_contents(*site, options);
  if (is_sttp) {
    output::SttpStream stream(loop, site, contents, {options.address, nullptr, options.peers()});
    return run_ahead_of_others(loop);
  }
  C37118Forwarder forwarder(loop, site, options, contents);
  return run_ahead_of_others(loop);
}

const Command command(
    "forward", "Serve stations' frames as one C37.118 stream, or with estimates over STTP",
    [](CLI::App& app) -> Command::Run {
      const auto options = std::make_shared<ForwardOptions>();
      options->add_to(app);
      app.add_option("--protocol", options->protocol,
                     "c37118 (the default), or sttp, whose usual port is 7165")
          ->check(CLI::IsMember({"c37118", "sttp"}));
      app.add_option("--stations", options->stations, "Stations' ids or names, as in 1,2,3, or all")
          ->delimiter(',')
          ->allow_extra_args(false);
      app.add_option("--id", options->stream_id, "A C37.118 stream's id (default: 1)")
          ->check(CLI::Range(1, grid::station_id_max));
      app.add_option("--wait-ms", options->wait_ms,
                     "How long after its time a frame may come (default: the site's wait + 10)")
          ->check(CLI::Range(1, 10'000));
      app.add_option("--buses", options->buses,
                     "Estimated buses to add to an STTP stream: numbers or names, or all")
          ->delimiter(',')
          ->allow_extra_args(false);
      app.add_flag("--flows", options->flows, "Also the flows of the branches between those buses")
          ->needs("--buses");
      app.add_option("--status", options->status, "Send no estimated value below this (default: checked)");
      add_signals_option(app, options->signals);
      app.add_option("--partner", options->partner, "Serve this row of partners.csv, by STTP over TLS")
          ->excludes("--stations", "--buses", "--signals", "--status", "--listen", "--allow", "--port",
                     "--rate", "--wait-ms", "--id");
      return [options, port = app.get_option("--port")] {
        if (options->protocol == "sttp" && port->empty()) options->address.port = sttp::default_port;
        return forward(*options);
      };
    });

}  // namespace
}  // namespace meridian::cli::forward_command
