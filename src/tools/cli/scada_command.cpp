#include <dirent.h>
#include <sys/file.h>

#include "base/disk.hpp"
#include "base/log.hpp"
#include "cli/command.hpp"
#include "operations/access/access.hpp"
#include "scada/analog_poster.hpp"
#include "scada/poster.hpp"
#include "scada/server_reader.hpp"
#include "site/history/history.hpp"
#include "site/secrets.hpp"
#include "tables/text.hpp"

namespace meridian::cli::scada_command {
namespace {

struct Options {
  std::filesystem::path site, points;
  std::vector<std::string> servers;
  iec104::LinkOptions link;
  double t1_s = to_seconds(link.t1), t2_s = to_seconds(link.t2), t3_s = to_seconds(link.t3);
  double scan_s = to_seconds(scada::SessionOptions{}.scan_interval);
  double stale_after_s = to_seconds(scada::PosterOptions{}.stale_after);
  double utc_offset_hours = 0, analog_lag_s = 2;
};

// A trial site's HTTP port has no TLS, and so takes no certificate. There all copies of the command share a
// token, which the first makes.
std::string trial_token(const site::Site& site) {
  const std::filesystem::path file = site.folder / "credentials" / "scada.token";
  const std::unique_ptr<DIR, int (*)(DIR*)> folder(::opendir(site.folder.c_str()), ::closedir);
  if (folder) ::flock(::dirfd(folder.get()), LOCK_EX);  // Until it is closed.
  changes::ChangeClient change_client = changes::open_change_client(site.folder);
  std::string token = exists(file) ? read_file(file) : "";
  const std::optional<Identity> user = site::authenticate_token(*change_client.site(), token);
  if (user && site::is_in_force(*change_client.site(), *user, wall_clock() + 24h)) return token;
  operations::grant_token(
      change_client, "trial-scada", Role::viewer, "",
      [&](const std::string& granted) { site::write_secret(file, token = granted); }, true);
  return token;
}

scada::PosterOptions access_to(const site::Site& site) {
  scada::PosterOptions options;
  if (const char* token = std::getenv("MERIDIAN_TOKEN"))
    options.token = tables::trim(tables::printable(token));
  if (!site.trial) {
    options.tls = std::make_shared<net::Tls>(site::user_credential(site));
  } else if (options.token.empty()) {
    options.token = trial_token(site);
  }
  return options;
}

int run(const Options& options) {
  log::configure("scada");
  std::vector<scada::Server> servers;
  std::set<std::string> addresses;
  for (const std::string& text : options.servers)
    addresses.insert(servers.emplace_back(scada::parse_server(text, options.site)).address.text());
  auto rows = scada::read_points(tables::CsvReader(options.points, scada::required_point_columns));
  const site::SitePtr site = changes::open_current_site(options.site);
  find_subjects(rows, switching::Points(site->model_at(site->slot_at(wall_clock()))));
  const auto is_position = [](const scada::PointRow& row) { return row.analog.empty(); };
  const bool has_positions = std::ranges::any_of(rows, is_position),
             has_analogs = !std::ranges::all_of(rows, is_position);
  scada::PointStates states(std::move(rows), from_seconds(options.utc_offset_hours * 3600), wall_clock());
  scada::PosterOptions posting = access_to(*site);
  posting.feeder =
      fmt::format("{}", fmt::join(addresses, " "));  // Copies that read the same servers are one.
  posting.stale_after = from_seconds(options.stale_after_s);
  const iec104::LinkOptions link{options.link.k, options.link.w, from_seconds(options.t1_s),
                                 from_seconds(options.t2_s), from_seconds(options.t3_s)};

  net::Loop loop;
  loop.stop_on_signals();
  std::optional<scada::Poster> poster;
  std::optional<scada::AnalogPoster> analog_poster;
  if (has_positions) poster.emplace(loop, *site, posting, states);
  if (has_analogs)
    analog_poster.emplace(loop, *site, scada::Access{posting.tls, posting.token}, states,
                          from_seconds(options.analog_lag_s));
  const scada::ServerReader reader(loop, servers, {link, from_seconds(options.scan_s), posting.stale_after},
                                   states, [&] {
                                     if (poster) poster->offer(reader.is_current());
                                     if (analog_poster) analog_poster->offer();
                                   });
  loop.run();
  return 0;
}

const Command command(
    "scada", "Follow switches, taps, shunts and analogs from an IEC 60870-5-104 server",
    [](CLI::App& app) -> Command::Run {
      const auto options = std::make_shared<Options>();
      app.add_option("site", options->site, "The site's folder, or a user's bundle")->required();
      app.add_option("servers", options->servers,
                     "iec104://HOST[:PORT][?partner=NAME]. Of several, the next is used when one fails")
          ->required();
      app.add_option("--points", options->points, "points.csv: the equipment of each address")->required();
      const auto add = [&]<class T>(const char* name, T& value, T least, T most, const char* meaning) {
        app.add_option(name, value, meaning)->check(CLI::Range(least, most))->capture_default_str();
      };
      add("--scan", options->scan_s, 1.0, 86'400.0, "Seconds between general interrogations");
      add("--stale-after", options->stale_after_s, 1.0, 86'400.0,
          "Seconds without the server's word after which the site shows the feed as stale");
      add("--utc-offset", options->utc_offset_hours, -14.0, 14.0,
          "Hours by which the server's time tags are ahead of UTC in winter");
      add("--analog-lag", options->analog_lag_s, 0.0, 8.0,
          "Seconds by which the server's analogs may trail the grid");
      add("--t1", options->t1_s, 1.0, 255.0, "Seconds to wait for the server's answer");
      add("--t2", options->t2_s, 0.1, 255.0, "Seconds after which to acknowledge");
      add("--t3", options->t3_s, 1.0, 86'400.0, "Seconds of silence after which to test the link");
      add("-k", options->link.k, 1, 32'767, "The most messages to send without an acknowledgement");
      add("-w", options->link.w, 1, 32'767, "Acknowledge after so many messages; at most the server's k");
      return [options] { return run(*options); };
    });

}  // namespace
}  // namespace meridian::cli::scada_command
