#include "alarms/event_json.hpp"
#include "analytics/alarm_table.hpp"
#include "analytics/event_table.hpp"
#include "changes/change_client.hpp"
#include "cli/archive_options.hpp"
#include "site/history/signals.hpp"
#include "tables/text.hpp"

namespace meridian::cli::events_command {
namespace {

struct Options {
  std::string site, from = "-24h", to = "now", acknowledge, note;
  alarms::Search search;
  std::vector<std::string> buses;
  bool json = false, csv = false;
};

int acknowledge(const Options& options) {
  changes::ChangeClient change_client = changes::open_change_client(options.site);
  const alarms::Found all =
      alarms::read_events(change_client.site(), site::user_credential(*change_client.site()),
                          {.with_withdrawn = true}, Instant{});
  if (std::ranges::count(all.events, options.acknowledge, &analytics::Event::id) == 0)
    throw Error("no store that answers has the event {}", tables::excerpt(options.acknowledge));
  change_client.commit({{alarms::acknowledgement_of(options.acknowledge)}, options.note});
  fmt::print("Saved: {} is acknowledged.\n", options.acknowledge);
  return 0;
}

int list(Options& options) {
  const Instant now = wall_clock();
  options.search.span = {parse_time_option("--from", options.from, now),
                         parse_time_option("--to", options.to, now)};
  const site::SitePtr site = changes::open_current_site(options.site);
  const auto [from, until] = options.search.span;
  options.search.buses = site::Named{*site, site->slot_at(from), site->slot_at(until)}.buses(options.buses);
  const alarms::Found found = alarms::read_events(site, site::user_credential(*site), options.search, now);
  if (options.csv) {
    fmt::print("{}", analytics::event_table(found.events));
  } else {
    for (const analytics::Event& event : found.events)
      fmt::print("{}\n", alarms::to_line(event, *site, options.json));
  }
  constexpr std::size_t gaps_shown = 10;
  for (const logbook::Span& gap :
       std::span(found.unwatched).last(std::min(found.unwatched.size(), gaps_shown)))
    fmt::print(stderr, "There is no record that a gateway watched the whole grid from {} to {}.\n",
               format_time(gap.from), format_time(gap.until));
  if (found.unwatched.size() > gaps_shown)
    fmt::print(stderr, "Nor in {} earlier spans.\n", found.unwatched.size() - gaps_shown);
  for (const auto& [span, spot] : found.blind_spots)
    fmt::print(stderr, "From {} {}: {}\n", format_time(span.from),
               span.until == Instant::max() ? "on" : "to " + format_time(span.until),
               alarms::describe(spot, span.from, *site));
  return report(archive::Completeness{{found.doubts.begin(), found.doubts.end()}});
}

const Command events(
    "events", "List the grid's events and alarms, or acknowledge one", [](CLI::App& app) -> Command::Run {
      const auto options = std::make_shared<Options>();
      app.add_option("site", options->site, "A site, or a user's bundle")->required();
      app.add_option("--from", options->from, "A UTC time, or a time before now such as -10m")
          ->capture_default_str();
      app.add_option("--to", options->to)->capture_default_str();
      app.add_option("--kinds", options->search.kinds, "Such as generation-loss,island")
          ->delimiter(',')
          ->allow_extra_args(false);
      app.add_option("--buses", options->buses, "Only events that concern one of these, by number or name")
          ->delimiter(',')
          ->allow_extra_args(false);
      CLI::Option* json = app.add_flag("--json", options->json, "One JSON record a line");
      app.add_flag("--csv", options->csv, "As events.csv")->excludes(json);
      CLI::Option* id = app.add_option("--acknowledge", options->acknowledge, "An event's id");
      app.add_option("--note", options->note, "Kept with the acknowledgement")->needs(id);
      return [options, id] { return id->count() > 0 ? acknowledge(*options) : list(*options); };
    });

int show_limits(const std::string& folder) {
  const changes::ChangeClient change_client = changes::open_change_client(folder);
  const site::Site& site = *change_client.site();
  net::Loop loop;
  logbook::Mirror mirror(loop, change_client.site(), change_client.tls(), {Instant::max() - 1us});
  if (!site.history->limits && !mirror.run_until(10s, [&] { return mirror.is_whole(); }))
    throw Error("fewer than three of the logbook's stores have answered and caught up");
  const std::optional<alarms::StoredLimits> limits =
      site.history->limits ? alarms::limits_in(site) : alarms::limits_in(mirror.book());
  if (limits) fmt::print("{}", limits->table);
  fmt::print(
      stderr, "{}\n",
      limits ? fmt::format("Set by {}.", tables::excerpt(limits->author)) : "Only the default limits apply.");
  return 0;
}

int set_limits(const std::string& folder, const std::filesystem::path& file) {
  changes::ChangeClient change_client = changes::open_change_client(folder);
  const site::SitePtr site = change_client.site();
  if (change_client.identity().role == Role::viewer) throw Error("a viewer can't change anything");
  const site::SetLimits limits{{read_file(file)}};
  if (limits.table.size() > site::SetLimits::bytes_max)
    throw Error("{}: it may have {} KB", file.string(), site::SetLimits::bytes_max >> 10);
  const grid::ModelPtr model = site->model_at(site->settings.rate.nearest(wall_clock()));
  analytics::AlarmTable table(limits.table, file.string(), &model->network, site::signals_of(*site));
  table.take_names_from(model->network);
  for (const site::ModelVersion& waiting : site->models.from(site->slot_at(wall_clock())).subspan(1)) {
    if (const auto astray = table.find_names_in(waiting.model->network); !astray.empty())
      fmt::print(stderr, "Note: the limit {} loses its equipment with the model of {}.\n",
                 tables::excerpt(*astray.begin()),
                 format_time(site->settings.rate.time_of(waiting.from_slot)));
  }
  change_client.commit({{limits}});
  fmt::print("Saved: {} limits apply, with any defaults.\n", table.limits.size());
  return 0;
}

const Command limits("alarms", "Show or set the limits that raise alarms", [](CLI::App& app) -> Command::Run {
  const auto site = std::make_shared<std::string>();
  const auto file = std::make_shared<std::filesystem::path>();
  app.add_option("site", *site, "A site, or a user's bundle")->required();
  app.add_option("file", *file, "alarms.csv, in place of the table before");
  return [site, file] { return file->empty() ? show_limits(*site) : set_limits(*site, *file); };
});

}  // namespace
}  // namespace meridian::cli::events_command
