#include <fmt/core.h>

#include <cstdio>
#include <thread>

#include "alarms/event_json.hpp"
#include "changes/change_client.hpp"
#include "cli/bus_option.hpp"
#include "cli/scan_output.hpp"
#include "client/json.hpp"
#include "client/signal_meter.hpp"
#include "client/subscription.hpp"
#include "gateway/delivery.hpp"
#include "output/site_follower.hpp"
#include "site/history/signals.hpp"
#include "site/without_model.hpp"
#include "tables/text.hpp"

namespace meridian::cli::watch_command {
namespace {

struct WatchArguments {
  std::string site;
  bool json = false, events = false, scans = false;
  std::vector<std::string> buses, signals;
  double seconds = 0;
  client::Options options;
};

std::string to_text(const client::Estimate& estimate, const client::ModelNames& names) {
  const auto& counts = estimate.counts;
  std::string text = fmt::format(
      "{} v{}{}  {} anchored, {} checked, {} unchecked, {} contested, {} unobservable; {} named; {:.0f} ms "
      "old",
      format_time(estimate.time), estimate.version, estimate.mark == wire::Mark::late ? " (late)" : "",
      counts[0], counts[1], counts[2], counts[3], counts[4], estimate.findings.size(),
      to_milliseconds(wall_clock() - estimate.time));
  for (const client::CellOutcome& cell : estimate.cells) {
    if (cell.version == 0)
      text += fmt::format("; cell {} skipped by {}: {}", cell.cell, cell.by, cell.skip_reason);
    if (estimate.mark != wire::Mark::first) text += fmt::format("; of cell {}", cell.cell);
  }
  std::vector<std::string> buses;
  std::size_t width = 7;
  for (std::size_t row = 0; row < estimate.buses.size(); ++row) {
    buses.push_back(tables::printable(names.caption((*estimate.bus_numbers)[row])));
    width = std::max(width, buses.back().size());
  }
  for (std::size_t row = 0; row < estimate.buses.size(); ++row) {
    const estimation::BusState bus = estimate.buses.at(row);
    text +=
        fmt::format("\n  bus {:<{}} {:<12}", buses[row], width, bus.dead ? "dead" : to_string(bus.status));
    if (bus.status == estimation::BusStatus::unobservable) continue;
    text += fmt::format(" {:.4f} pu {:8.2f}°  sigma {:.4f}", estimate.buses.magnitude_pu[row],
                        estimate.buses.angle_deg[row], bus.sigma_pu);
    if (!std::isnan(bus.bound_pu)) text += fmt::format("  bound {:.4f}", bus.bound_pu);
    if (!std::isnan(bus.loose_bound_pu)) text += fmt::format("  loose bound {:.4f}", bus.loose_bound_pu);
  }
  return text;
}

std::string to_text(client::SignalMeter& meter, const client::Estimate& estimate,
                    const grid::ModelPtr& model) {
  const std::vector<client::SignalValue> values = meter.read(estimate, model);
  std::size_t width = 0;
  for (const grid::Signal& signal : meter.signals()) width = std::max(width, signal.name.size());
  std::string text;
  for (std::size_t at = 0; at < values.size(); ++at) {
    const grid::Signal& signal = meter.signals()[at];
    if (!meter.is_told_by(estimate, model, at)) continue;
    text += fmt::format("\n  {:<{}} {:<12}", signal.name, width, to_string(values[at].status));
    if (!std::isnan(values[at].value))
      text += fmt::format(" {:9.2f} {}", values[at].value, unit_of(signal.kind));
  }
  return text;
}

std::string to_text(const client::Skipped& skipped) {
  return fmt::format("{} skipped by {}: {}", format_time(skipped.time), skipped.by, skipped.reason);
}

// `on_site` is called on that thread.
std::jthread follow_site(const site::SitePtr& site, std::function<void(const site::SitePtr&)> on_site) {
  const auto client = std::make_shared<changes::ChangeClient>(site, site::user_credential(*site));
  return std::jthread([client, on_site = std::move(on_site)](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(1s)) {
      const std::size_t known = client->site()->history->changes.size();
      client->try_refresh();
      if (client->site()->history->changes.size() != known) on_site(client->site());
    }
  });
}

int watch(WatchArguments& arguments) {
  wire::Filter& filter = arguments.options.filter;
  const bool has_signals = !arguments.signals.empty();
  if (has_signals && arguments.buses.empty()) arguments.buses = {"none"};
  const bool shows_buses =
      !filter.areas.empty() ||
      (arguments.buses.empty() ? arguments.json : arguments.buses != std::vector<std::string>{"none"});
  // Only names need the model, which takes seconds to read on a large grid.
  site::SitePtr site = arguments.events || shows_buses || has_signals
                           ? changes::open_current_site(arguments.site)
                           : changes::brought_up_to_date(site::open_site_without_model(arguments.site));
  filter.all_buses = false;
  if (shows_buses) choose_buses(site::named_now(*site), arguments.buses, filter);
  filter.all_buses |= arguments.json && arguments.buses.empty() && filter.areas.empty();
  // Signals need whole estimates, of which the chosen buses are then picked here.
  client::SignalMeter meter(site::signals_named(*site, arguments.signals));
  const wire::Filter shown = filter;
  if (has_signals) {
    const std::string unknown = gateway::select_buses(shown, *site->ready_model_at(wall_clock())).unknown;
    if (!unknown.empty()) throw Error("{}", unknown);
    filter = {.every = shown.every, .corrections = shown.corrections};
  }
  net::Loop loop;
  loop.stop_on_signals();
  const auto print_line = [&](const std::string& line) {
    // A reader that has gone, such as `head`, ends the watch.
    if (std::puts(line.c_str()) == EOF || std::fflush(stdout) != 0) loop.stop();
  };
  const auto print = [&](const auto& record) {
    print_line(arguments.json ? to_json(record) : to_text(record));
  };
  std::optional<output::SiteFollower> models;
  if (!arguments.events && (filter.all_buses || !filter.buses.empty() || !filter.areas.empty()))
    models.emplace(loop, site);
  client::ModelNames names;
  const auto print_missed = [&](std::uint64_t count) {
    print_line(arguments.json ? client::to_json(wire::MissedCorrections{count})
                              : fmt::format("{} corrections missed", count));
  };
  const auto print_estimate = [&](const client::Estimate& estimate) {
    if (models && !names.is_of(estimate.model)) names.of(models->site()->find_model(estimate.model));
    if (!has_signals) return print_line(arguments.json ? to_json(estimate, names) : to_text(estimate, names));
    const site::Site& present = *models->site();
    const grid::ModelPtr model = present.find_model(estimate.model, estimate.slot);
    if (!model)
      return estimate.mark == wire::Mark::first
                 ? print(client::Skipped{estimate.slot, estimate.time, "client",
                                         "the estimate's model isn't here yet"})
                 : print_missed(1);
    meter.follow(present);
    const client::Estimate part = gateway::narrow(estimate, gateway::select_buses(shown, *model), *model);
    if (!arguments.json) return print_line(to_text(part, names) + to_text(meter, estimate, model));
    std::string line = to_json(part, names);
    line.pop_back();
    print_line(fmt::format(R"({},"signals":{}}})", line, meter.describe(estimate, model)));
  };
  std::map<std::string, std::string> last_lines;  // By id.
  std::optional<logbook::Mirror> logbook;
  const auto print_event = [&](const std::string& id) {
    const auto event = alarms::event_named(logbook->book(), id);
    if (!event) return;
    const std::string line = alarms::to_line(*event, *site, arguments.json);
    if (std::exchange(last_lines[event->id], line) != line) print_line(line);
  };
  const auto tls = std::make_shared<net::Tls>(site::user_credential(*site));
  std::optional<client::Subscription> subscription;
  if (arguments.events) {
    logbook.emplace(loop, site, tls, logbook::Span{wall_clock() - alarms::watch_noted_within},
                    [&](const logbook::Entry& entry) { print_event(entry.name); });
  } else {
    subscription.emplace(loop, site, tls, arguments.options,
                         client::Handlers{print_estimate, print, print_estimate, print_missed});
  }
  // An acknowledgement is a change of the site, and so is a new store.
  const auto adopt = [&](const site::SitePtr& newer) {
    logbook->set_site(site = newer);
    for (const auto& [id, line] : last_lines) print_event(id);
  };
  std::jthread follower;
  if (logbook)
    follower =
        follow_site(site, [&](const site::SitePtr& newer) { loop.post([&, newer] { adopt(newer); }); });
  // Silence must not pass for a calm grid.
  bool is_watched = true;
  net::Timer check(loop, [&] {
    if (const bool now = alarms::is_being_watched(*logbook, wall_clock());
        std::exchange(is_watched, now) != now)
      fmt::print(stderr, "{}\n",
                 now ? "The grid is watched again."
                     : "No gateway is known to watch the whole grid, so events may be missed.");
    check.start_in(1s);
  });
  if (logbook) check.start_in(3s);
  net::Timer end(loop, [&] { loop.stop(); });
  if (arguments.seconds > 0) end.start_in(from_seconds(arguments.seconds));
  set_precedence(Precedence::forwarding);
  loop.run();
  return 0;
}

const Command command(
    "watch", "Print the live estimates, failing over between gateways", [](CLI::App& app) -> Command::Run {
      const auto arguments = std::make_shared<WatchArguments>();
      wire::Filter& filter = arguments->options.filter;
      app.add_option("site", arguments->site, "The site's folder")->required();
      app.add_flag("--json", arguments->json, "One JSON record a line");
      app.add_flag("--events", arguments->events,
                   "The grid's events in place of estimates, as each begins, changes and ends");
      app.add_option("--buses", arguments->buses,
                     "all, none, or numbers and names (default: all with --json, otherwise none)")
          ->delimiter(',')
          ->allow_extra_args(false);
      add_signals_option(app, arguments->signals);
      app.add_option("--areas", filter.areas, "Also every bus of these areas")
          ->delimiter(',')
          ->allow_extra_args(false);
      app.add_option("--cells", arguments->options.cells, "Only these cells, and only their buses")
          ->delimiter(',')
          ->allow_extra_args(false);
      app.add_option("--every", filter.every, "Only every Nth timestamp")->check(CLI::Range(1, 1'000'000));
      app.add_flag("--corrections", filter.corrections,
                   "Also later versions, and estimates that missed the deadline");
      app.add_option("--gateway", arguments->options.first_gateway, "The gateway to try first");
      app.add_option(
          "--differences", arguments->options.differences,
          "true takes under half the bytes, for more work. It is the default from another machine");
      app.add_flag("--two-gateways", arguments->options.hold_two_gateways,
                   "Take each record from two, using the first copy");
      app.add_option("--seconds", arguments->seconds, "Stop after this long");
      CLI::Option* scans =
          app.add_flag("--scans", arguments->scans, "A scan state every 4 s, in place of estimates");
      for (const char* name : {"--events", "--signals", "--areas", "--cells", "--every", "--corrections",
                               "--gateway", "--two-gateways"})
        scans->excludes(name);
      for (const char* name : {"--buses", "--signals", "--areas", "--cells", "--every", "--corrections",
                               "--gateway", "--two-gateways", "--differences"})
        app.get_option("--events")->excludes(name);
      return [arguments] {
        return arguments->scans
                   ? watch_scans(arguments->site, arguments->buses, arguments->json, arguments->seconds)
                   : watch(*arguments);
      };
    });

}  // namespace
}  // namespace meridian::cli::watch_command
