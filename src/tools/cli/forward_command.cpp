#include <fmt/format.h>

#include "base/log.hpp"
#include "changes/change_client.hpp"
#include "cli/stream_options.hpp"
#include "devices/server.hpp"
#include "output/joined_stream.hpp"
#include "output/site_follower.hpp"
#include "output/tap_links.hpp"

namespace meridian::cli::forward_command {
namespace {

constexpr Duration tending_interval = 250ms;
constexpr Duration report_interval = 10s;
// It listens once it knows every station's signals, or after this long, so that few clients see them change.
constexpr Duration learning_time = 3s;
constexpr Duration hop_allowance = 10ms;
constexpr Duration pause_least = 50ms;
constexpr Duration catching_up_time = 20ms;

struct ForwardOptions : StreamOptions {
  std::vector<StationId> stations;
  std::uint16_t stream_id = 1;
  int wait_ms = 0;
};

class Forwarder {
 public:
  Forwarder(net::Loop& loop, const site::SitePtr& site, const ForwardOptions& options)
      : loop_(loop),
        address_(options.address),
        peers_(options.peers()),
        aligner_(site, options.stations,
                 site->settings.rate.per_second / options.frames_per_second(site->settings.rate.per_second),
                 options.wait_ms > 0 ? options.wait_ms * 1ms : site->settings.wait + hop_allowance),
        stream_(*site, options.stations, options.stream_id, site->settings.rate,
                options.frames_per_second(site->settings.rate.per_second)),
        follower_(loop, site, [this] { return links_.reached(); }),
        links_(loop, std::make_shared<net::Tls>(site::user_credential(*site)), options.stations,
               [this](NodeId via, const frames::ConfigurationPtr& configuration,
                      const wire::FrameRecord& record) {
                 aligner_.add(wall_clock(), via, configuration, record);
                 send_timer_.start_in(0ms);  // Once the sockets have been read.
               }) {
    tend();
    send_ready();
  }

 private:
  // After a pause of its own, what has come in time is still in the sockets, and no link has been silent.
  bool is_catching_up() {
    const Duration steady = net::steady_clock();
    // Once between two sendings, or a process that is always late would never send.
    if (send_due_ && steady - *send_due_ > pause_least) {
      send_due_.reset();
      caught_up_at_ = steady + catching_up_time;
    }
    return steady < caught_up_at_;
  }

  void tend() {
    tending_timer_.start_in(tending_interval);
    aligner_.set_site(follower_.site());
    if (!is_catching_up()) links_.tend(*follower_.site());
    if (!server_ && (stream_.has_heard_all() || net::steady_clock() - started_ > learning_time)) listen();
    if (++tendings_ % (report_interval / tending_interval) != 0) return;
    if (const std::vector<StationId> ids = stream_.left_out(); !ids.empty())
      log::warn("the stream's configuration has no room for the signals of stations {}",
                fmt::join(ids, ", "));
    if (const auto [late, forged, disputed] = aligner_.take_dropped(); late + forged + disputed > 0) {
      log::warn(
          "not forwarded: {} copies that came after --wait-ms, {} with a bad signature, and {} frames whose "
          "copies differ",
          late, forged, disputed);
    }
  }

  void listen() {
    const c37118::Configuration& configuration = stream_.configuration();
    if (const std::size_t count = stream_.left_out().size(); count > 0) {
      throw Error(
          "a C37.118 stream has room for the signals of only {} of these stations: give the rest to another "
          "command",
          configuration.pmus.size() - count);
    }
    stream_.end_announcements();
    server_.emplace(loop_, address_, configuration);
    server_->allow_only(peers_);
    fmt::print("Stream {} with {} stations is at {}:{}\n", configuration.stream_id, configuration.pmus.size(),
               address_.host, server_->port());
    std::fflush(stdout);
  }

  void send_ready() {
    if (is_catching_up()) return send_timer_.start_in(catching_up_time / 4);
    if (aligner_.awaits_a_key()) {
      follower_.hurry([this] {
        aligner_.set_site(follower_.site());
        send_timer_.start_in(0ms);
      });
    }
    while (const auto row = aligner_.take(wall_clock())) {
      const bool changed = stream_.adopt(*row);
      if (!server_) continue;
      if (changed) {
        server_->set_configuration(stream_.configuration());
        server_->send(c37118::encode_configuration(stream_.configuration()));
      }
      server_->send(stream_.frame_for(*row));
    }
    const auto rest = std::clamp<Duration>(aligner_.next_deadline() - wall_clock(), 0ms, tending_interval);
    send_due_ = net::steady_clock() + rest;
    send_timer_.start_in(rest);
  }

  net::Loop& loop_;
  net::Address address_;
  net::AllowedPeers peers_;
  output::Aligner aligner_;
  output::JoinedStream stream_;
  output::SiteFollower follower_;
  output::TapLinks links_;
  std::optional<devices::DeviceServer> server_;
  Duration started_ = net::steady_clock();
  std::optional<Duration> send_due_;
  Duration caught_up_at_{};
  std::int64_t tendings_ = 0;
  net::Timer tending_timer_{loop_, [this] { tend(); }};
  net::Timer send_timer_{loop_, [this] { send_ready(); }};
};

const Command command("forward", "Serve stations' measured frames as one aligned C37.118 stream",
                      [](CLI::App& app) -> Command::Run {
                        const auto options = std::make_shared<ForwardOptions>();
                        options->add_to(app);
                        app.add_option("--stations", options->stations, "Station ids, as in 1,2,3")
                            ->required()
                            ->delimiter(',')
                            ->allow_extra_args(false);
                        app.add_option("--id", options->stream_id, "The stream's id (default: 1)")
                            ->check(CLI::Range(1, grid::station_id_max));
                        app.add_option(
                               "--wait-ms", options->wait_ms,
                               "How long after its time a frame may come (default: the site's wait + 10)")
                            ->check(CLI::Range(1, 10'000));
                        return [options] {
                          log::configure("forward");
                          net::Loop loop;
                          loop.stop_on_signals();
                          Forwarder forwarder(loop, changes::open_current_site(options->site), *options);
                          set_precedence(Precedence::forwarding);
                          loop.run();
                          return 0;
                        };
                      });

}  // namespace
}  // namespace meridian::cli::forward_command
