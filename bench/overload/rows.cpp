#include "overload/rows.hpp"

#include "base/log.hpp"
#include "grid/placement.hpp"
#include "overload/consoles.hpp"
#include "overload/failures.hpp"
#include "overload/squeeze.hpp"
#include "overload/switching.hpp"
#include "site/folder.hpp"

namespace meridian::bench {
namespace {

constexpr Duration aftermath = 7s;

struct Shortage {
  SlotRange range;
  std::string heading;
  std::map<std::string, double> sends;  // Against calm.
  double backlog_s = 0;                 // At its end.
};

// What the nodes need is what they took in calm.
Shortage run_short_of_cores(Drill& drill, double share, Duration span, std::optional<int> given) {
  const Usage first = drill.measurement().usage();
  drill.measure_calm();
  const Usage before = drill.measurement().usage();
  const double needed = node_cores(first, before);
  const int cores = given.value_or(
      std::max(1, static_cast<int>(std::min(std::round(share * needed), (share + 0.1) * needed))));
  if (!given && cores > (share + 0.1) * needed)
    throw Error("the nodes need only {:.1f} cores, so {} would be too mild a shortage: use more buses",
                needed, cores);
  log::info("the shortage begins");
  const Slot from = drill.present();
  {
    Squeeze squeeze(before, cores);
    drill.pass(span, [&] { squeeze.renew(); });
  }
  const Slot until = drill.present();
  const Usage after = drill.measurement().usage();
  fmt::print("In calm:\n");
  fmt::print("{}\nIn the shortage:\n", print_usage(first, before));
  fmt::print("{}\nIn all:\n", print_usage(before, after));
  return {{from, until},
          fmt::format("on {} of {:.1f} cores", cores, needed),
          drill.sends_against_calm(before, after),
          drill.backlog_s()};
}

Limits half_cores(DrillOptions options) {
  Drill drill(options);
  const Shortage shortage = run_short_of_cores(drill, 0.5, options.length(10s), options.cores);
  drill.pass(aftermath);

  Limits limits = drill.finish();
  drill.print_course(shortage.range.from);
  limits.begin_line(shortage.heading);
  limits.at_least("% usable and on time", drill.percent_usable_on_time(shortage.range), 53);
  limits.at_most("unusable", drill.unusable(shortage.range), 0);
  const auto is_late = [&](const Reception& one) { return one.last_record > drill.site().settings.deadline; };
  limits.at_most("past the deadline", std::ranges::count_if(drill.receptions(shortage.range), is_late), 0);
  // Timestamps that were already due would be lost whatever it did, so this counts from the first loss.
  const auto records = drill.receptions(shortage.range);
  const auto first_skip = std::ranges::find(records, false, &Reception::complete);
  const auto first_shed = std::ranges::find(records, client::overloaded, &Reception::skip_reason);
  limits.at_most("s from the first skip until one says why",
                 static_cast<double>(first_shed - first_skip) / drill.rate().per_second, 0.2);
  limits.note("s until the first skip",
              static_cast<double>(first_skip - records.begin()) / drill.rate().per_second);
  limits.note("s of backlog at its end", shortage.backlog_s);
  limits.begin_line("sends against calm");
  for (const auto& [role, ratio] : shortage.sends) limits.at_most(role, ratio, 1.1);
  limits.begin_line("from 1 s after");
  limits.at_most("skipped", drill.skipped({shortage.range.until + drill.rate().slots_in(1s), drill.end()}),
                 0);
  limits.begin_line("from 2 s after");
  drill.expect_as_in_calm(limits, {shortage.range.until + drill.rate().slots_in(2s), drill.end()});
  return limits;
}

Limits two_thirds(DrillOptions options) {
  Drill drill(options);
  const Shortage shortage = run_short_of_cores(drill, 2.0 / 3, options.length(120s), options.cores);

  Limits limits = drill.finish();
  drill.print_course(shortage.range.from);
  limits.begin_line(shortage.heading);
  limits.at_least("% usable and on time", drill.percent_usable_on_time(shortage.range), 50);
  limits.note("skipped", drill.skipped(shortage.range));
  limits.note("unusable", drill.unusable(shortage.range));
  // One that grows would overflow the stations' spools in a longer shortage.
  limits.at_most("s of backlog at its end", shortage.backlog_s, 5);
  return limits;
}

Limits stores_pause(DrillOptions options) {
  Drill drill(options);
  const auto signal_stores = [&](int signal) {
    for (const NodeId store : drill.site().nodes_with(Role::store))
      drill.trial().send_signal(*drill.site().find_node(store), signal);
  };
  const Slot from = drill.measure_calm();
  signal_stores(SIGSTOP);
  drill.pass(options.length(3s));
  signal_stores(SIGCONT);
  const Usage woken = drill.measurement().usage();
  drill.pass(aftermath);
  const auto sends = drill.sends_against_calm(woken, drill.measurement().usage());

  Limits limits = drill.finish();
  limits.begin_line("from the pause on");
  drill.expect_as_in_calm(limits, {from, drill.end()});
  limits.at_most("median ms", drill.age_ms({from, drill.end()}, 0.5), drill.age_ms(drill.calm(), 0.5) + 2);
  limits.begin_line("sends after it against calm");
  for (const auto& [role, ratio] : sends) limits.note(role, ratio);
  return limits;
}

Limits stations_return(DrillOptions options) {
  const Duration away = options.length(60s);
  options.scenario = fmt::format(R"(event = [{{what = "outage", stations = "all", at_s = {}, for_s = {}}}])",
                                 options.calm_s, to_seconds(away));
  Drill drill(options);
  drill.measure_calm();
  const Slot back = drill.trial().simulation().script().world()->plots().front()->until;
  drill.measurement().pass_time(drill.rate().time_of(back));
  const double backlog_s = drill.backlog_s();
  drill.drain();
  const Duration draining = wall_clock() - drill.rate().time_of(back);
  const double drained_s = backlog_s - drill.backlog_s();
  drill.pass(aftermath - draining);

  const SlotRange dialling{back, back + drill.rate().slots_in(5s)};
  Limits limits = drill.finish(dialling);
  const SlotRange settled{dialling.until, drill.end()};
  limits.begin_line("after their return");
  limits.at_least("backlog drained, in live rates", drained_s / to_seconds(draining), 2);
  limits.begin_line("from 5 s after");
  // An estimate owes nothing to a station that is still dialling.
  limits.at_most("% of frames not sent live",
                 100 * drill.total({settled.from, settled.from + drill.rate().per_second}).tardy_share(), 1);
  limits.at_most("skipped", drill.skipped(settled), 0);
  limits.at_most("unusable", drill.unusable(settled), 0);
  limits.note("p99.9 ms", drill.age_ms(settled, 0.999));
  return limits;
}

// Regions with near numbers lie near each other, so cutting them anew in that order keeps them compact. The
// first is five times the size of the last.
void make_regions_uneven(grid::Model& model, const site::Site& site) {
  std::vector<std::string> names;
  for (const NodeId id : site.nodes_with(Role::concentrator)) names.push_back(site.find_node(id)->name);
  std::vector<grid::Station*> stations;
  stations.reserve(model.stations.size());
  for (grid::Station& station : model.stations) stations.push_back(&station);
  std::ranges::stable_sort(stations, {}, [&](const grid::Station* station) {
    return std::ranges::find(names, station->concentrators.front());
  });
  const auto regions = static_cast<double>(names.size());
  double share = 0;
  for (std::size_t region = 0, next = 0; region < names.size(); ++region) {
    share += (5 - 4 * static_cast<double>(region) / (regions - 1)) / (3 * regions);
    for (; std::cmp_less(next, std::lround(share * static_cast<double>(stations.size()))); ++next)
      stations[next]->concentrators = {names[region]};
  }
  grid::assign_concentrators(model, names, site.settings.seed);
}

// By name, the stations that have a path to each concentrator.
std::map<std::string, std::vector<grid::StationIndex>> streams_of(const grid::Model& model) {
  std::map<std::string, std::vector<grid::StationIndex>> streams;
  for (grid::StationIndex index = 0; const grid::Station& station : model.stations) {
    for (const std::string& name : std::span(station.concentrators).first(station.paths))
      streams[name].push_back(index);
    ++index;
  }
  return streams;
}

Limits concentrator_dies(DrillOptions options) {
  options.measurement.trial.edit_model = make_regions_uneven;
  Drill drill(options);
  const auto streams = streams_of(*drill.site().models.front().model);
  const auto& busiest =
      *std::ranges::max_element(streams, {}, [](const auto& one) { return one.second.size(); });
  const Slot from = drill.measure_calm();
  const Slot killed = drill.present();
  drill.trial().send_signal(*drill.site().find_node(busiest.first), SIGKILL);
  drill.pass(options.length(10s));

  Limits limits = drill.finish();
  double mended_s = 0;
  for (const grid::StationIndex station : busiest.second) {
    Slot slot = killed + 1;
    while (slot < drill.end() && (drill.trial().ledger().marks(station, slot) & Ledger::sent_twice) == 0)
      ++slot;
    const double took_s = static_cast<double>(slot - killed) / drill.rate().per_second;
    mended_s = std::max(mended_s, slot < drill.end() ? took_s : std::numeric_limits<double>::infinity());
  }
  limits.begin_line(fmt::format("without {} and its {} streams", busiest.first, busiest.second.size()));
  limits.at_most("unusable", drill.unusable({from, drill.end()}), 0);
  limits.at_most("skipped", drill.skipped({from, drill.end()}), 0);
  limits.at_most("s until all have two paths", mended_s, 5);
  limits.note("p99.9 ms", drill.age_ms({from, drill.end()}, 0.999));
  return limits;
}

Limits background(DrillOptions options) {
  constexpr int exports = 4;
  constexpr Duration between_queries = 3s;
  options.measurement.trial.restart = true;
  options.measurement.warm_up_s = 2 * options.calm_s;  // For an archive to copy and export.
  Drill drill(options);
  const Slot from = drill.measure_calm();
  const site::NodeSpec& store = *drill.site().find_node(drill.site().nodes_with(Role::store).front());
  drill.trial().send_signal(store, SIGKILL);
  while (drill.trial().runs(store.name)) drill.trial().tend();
  std::filesystem::remove_all(drill.site().data_folder(store));

  Consoles consoles(drill.measurement().site(), options.crowd.value_or(150));
  node::StatusLinks links(std::make_shared<net::Tls>(site::user_credential(drill.site())));
  const Instant began = wall_clock();
  Instant next_query = began;
  int exports_done = -exports;
  bool is_rebuilt = false;
  const auto keep_busy = [&] {
    for (int number = 0; number < exports; ++number) {
      const std::string name = fmt::format("export-{}", number);
      if (drill.trial().runs(name)) continue;
      ++exports_done;
      drill.trial().start_command(
          name, {"export", drill.site().folder, "--from=-1h", "--to=now", "--format=binary", "--threads=2"},
          "/dev/null");
    }
    if (wall_clock() >= next_query) {
      next_query += between_queries;
      consoles.query();
      is_rebuilt = links.ask(drill.site(), {store}, 1s).front().value("three_copies", false);
    }
    return is_rebuilt;
  };
  const double rebuilt_s = drill.seconds_until(keep_busy, 120s);
  drill.pass(began + options.length(20s) - wall_clock(), keep_busy);
  const Consoles::Figures queries = consoles.figures();
  const SlotRange busy{from, drill.present()};

  Limits limits = drill.finish();
  limits.begin_line("meanwhile");
  drill.expect_as_in_calm(limits, busy);
  limits.begin_line("the work");
  limits.note("queries", queries.answered);
  limits.at_most("failed", queries.failed, 0);
  limits.at_most("slowest s", queries.slowest_s, 1);
  limits.at_most("s to rebuild", rebuilt_s, 120);
  limits.note("whole exports", exports_done);
  return limits;
}

// A fault, which is cleared, then twelve lines that trip one after another, and an island, while the grid
// swings.
std::string grid_trouble_scenario(double from_s, double span_s) {
  std::string events = fmt::format(
      R"({{what = "fault", at_s = {0}, for_s = 0.1, percent = 70}},
         {{what = "swing", at_s = {0}, degrees = 8, hz = 0.3}},
         {{what = "island", at_s = {1}, buses = 40, hz = 0.3}})",
      from_s, from_s + 0.8 * span_s);
  // In three bursts, so that most of the time is over a second after any event.
  for (int trip = 0; trip < 12; ++trip) {
    const int burst = trip / 4;
    events += fmt::format(R"(, {{what = "line-trip", at_s = {}, for_s = {}}})",
                          from_s + 0.2 * span_s * burst + 0.1 * (1 + trip % 4), 0.2 * span_s);
  }
  return fmt::format("event = [{}]", events);
}

// The operator enters each trip and reclosing as it happens, so the model follows some seconds late.
std::multimap<Slot, std::vector<std::string>> switching_commands(const site::Site& site,
                                                                 const simulation::World& world) {
  std::multimap<Slot, std::vector<std::string>> commands;
  const grid::Network& network = world.model().network;
  for (const auto& plot : world.plots()) {
    if (plot->event.what != simulation::What::line_trip) continue;
    const grid::Branch& branch = network.branches[plot->branches.front()];
    for (const auto& [slot, state] : {std::pair(plot->from, "open"), std::pair(plot->until, "closed")}) {
      commands.insert({slot,
                       {"switch", site.folder, std::to_string(network.buses[branch.from].number),
                        std::to_string(network.buses[branch.to].number), state,
                        fmt::format("--circuit={}", branch.circuit), "--at=now"}});
    }
  }
  return commands;
}

Limits grid_trouble(DrillOptions options) {
  const Duration span = options.length(25s);
  options.scenario = grid_trouble_scenario(options.calm_s, to_seconds(span));
  Drill drill(options);
  const Slot from = drill.measure_calm();
  const simulation::WorldPtr world = drill.trial().simulation().script().world();
  auto commands = switching_commands(drill.site(), *world);
  drill.pass(span, [&] {
    for (; !commands.empty() && commands.begin()->first <= drill.present(); commands.erase(commands.begin()))
      drill.trial().start_command("switch", commands.begin()->second,
                                  drill.site().folder / "logs/switch.log");
  });

  Limits limits = drill.finish();
  const SlotRange trouble{from, drill.end()};
  int unusable = 0;
  for (Slot slot = from; slot < drill.end(); ++slot) {
    const auto is_fresh = [&](Slot event) { return slot >= event && slot - event < drill.rate().per_second; };
    if (std::ranges::none_of(world->plots(),
                             [&](const auto& plot) { return is_fresh(plot->from) || is_fresh(plot->until); }))
      unusable += drill.unusable({slot, slot + 1});
  }
  limits.begin_line("in the trouble");
  limits.at_most("skipped", drill.skipped(trouble), 0);
  limits.at_most("p99.9 ms", drill.age_ms(trouble, 0.999), drill.age_ms(drill.calm(), 0.999) + 20);
  limits.at_most("unusable over 1 s after an event", unusable, 0);
  // Noise alone names a channel now and then.
  const auto named = [&](SlotRange range) {
    return static_cast<double>(drill.total(range).distant_named) /
           static_cast<double>(range.until - range.from);
  };
  limits.at_most("honest channels accused a timestamp", named(trouble), named(drill.calm()) + 0.1);
  return limits;
}

Limits reconnect(DrillOptions options) {
  Drill drill(options);
  const AudienceOptions many{
      .subscribers = options.crowd.value_or(1000), .taking_everything = 0, .few_buses = true, .threads = 6};
  std::optional<Audience> crowd;
  const auto connect = [&] {
    crowd.reset();
    const Instant began = wall_clock();
    crowd.emplace(drill.measurement().site(), many, nullptr);
    const double dialling_s = to_seconds(wall_clock() - began);
    return dialling_s + drill.seconds_until([&] { return crowd->is_served(); }, 30s);
  };
  connect();
  drill.pass(3s);
  const Slot from = drill.measure_calm();
  const double served_s = connect();
  drill.pass(options.length(5s));

  Limits limits = drill.finish();
  limits.begin_line(fmt::format("the {} who reconnect", many.subscribers));
  limits.at_most("s until all are served", served_s, 3);
  limits.at_most("records out of order", static_cast<double>(crowd->out_of_order()), 0);
  limits.begin_line("the others");
  drill.expect_as_in_calm(limits, {from, drill.end()});
  return limits;
}

}  // namespace

const std::map<std::string, Limits (*)(DrillOptions)>& rows() {
  static const std::map<std::string, Limits (*)(DrillOptions)> all{{"half-cores", half_cores},
                                                                   {"two-thirds", two_thirds},
                                                                   {"stores-pause", stores_pause},
                                                                   {"stations-return", stations_return},
                                                                   {"concentrator-dies", concentrator_dies},
                                                                   {"background", background},
                                                                   {"grid-trouble", grid_trouble},
                                                                   {"switching", busy_switching},
                                                                   {"reconnect", reconnect},
                                                                   {"all-stall", all_stall},
                                                                   {"two-machines", two_machines},
                                                                   {"zone-after-flap", zone_after_flap},
                                                                   {"disk-and-zone", disk_and_zone},
                                                                   {"all-disks", all_disks},
                                                                   {"model-in-storm", model_in_storm}};
  return all;
}

}  // namespace meridian::bench
