// Grades a run on separate machines again, by when its frames really left the stations. summary.py sums it
// up, and docs/scale.md is the reference.

#include <fmt/ranges.h>

#include <deque>
#include <future>

#include "base/disk.hpp"
#include "base/log.hpp"
#include "cli/world_options.hpp"
#include "rig/claims.hpp"
#include "rig/departures.hpp"
#include "rig/grade.hpp"

namespace meridian::bench {
namespace {

// No record says how long a frame is on its way, so an unusable estimate is tried with each of these.
constexpr std::array<Duration, 3> allowances{1ms, 2ms, 5ms};

struct Options {
  std::filesystem::path site, claims, file;
  std::vector<std::filesystem::path> records, arrivals, sure_arrivals;
  std::optional<Instant> from;
  double seconds = 60;
  int share_of = 0;
  std::vector<std::tuple<std::string, double, double>> struck;
  simulation::WorldChoice world;
};

void strike_concentrators(const site::Site& site, const Options& options, Departures& departures) {
  for (const auto& [name, from_s, until_s] : options.struck) {
    bool found = false;
    for (const NodeId id : site.nodes_with(Role::concentrator)) {
      if (site.find_node(id)->name != name && site.find_node(id)->machine != name) continue;
      departures.strike(id, *options.from + from_seconds(from_s), *options.from + from_seconds(until_s));
      found = true;
    }
    if (!found) throw Error("--struck: {} is neither a concentrator nor a machine with one", name);
  }
}

struct Row {
  bool usable = false;
  std::string text;
};

Row row_of(const Claims& claims, const simulation::World& world, const Departures& departures,
           Grader& grader) {
  if (claims.statuses.size() != world.model().network.buses.size())
    throw Error("the claims are of another site");
  const Answer answer(claims.without_values(), world.model());
  const auto grade_with = [&](Duration transit) {
    return grader.grade(world, claims.slot, answer, departures.on_time(claims.slot, transit));
  };
  const Grade grade = grade_with(0ms);
  const std::size_t lacked = grader.stations_lacked().size();
  const Departures::Origin origin = departures.origin_of(claims.slot, grader.stations_lacked());
  std::vector<std::string_view> fails;
  if (grade.lacks_measurements())
    fails.emplace_back(grade.honest_missing >= grade.honest_excluded ? "missing" : "excluded");
  if (grade.lacks_buses()) fails.emplace_back("buses");
  if (grade.contests_too_much()) fails.emplace_back("contested");
  double needed_ms = 0;
  if (!fails.empty()) {
    const auto* enough = std::ranges::find(
        allowances, 0, [&](Duration transit) { return grade_with(transit).unusable_slots; });
    needed_ms =
        enough == allowances.end() ? std::numeric_limits<double>::infinity() : to_milliseconds(*enough);
  }
  return {fails.empty(),
          fmt::format("{},{},{},{},{},{},{},{},{},{},{},{},{},{},{},{},{:.2f},{:.4f},{}\n", claims.slot,
                      fmt::join(fails, "+"), needed_ms, grade.frames_due, grade.frames_tardy, grade.honest,
                      grade.honest_missing, grade.honest_excluded, grade.determined, grade.lost,
                      grade.needlessly_contested, lacked, origin.record, origin.record_stations,
                      origin.machine, origin.machine_stations, to_milliseconds(origin.median),
                      grade.unshown_share(), simulation::unshown_share_max(world.model().network))};
}

void run(const Options& options) {
  if (!options.world.scenario.empty() && !options.world.start)
    throw Error("--scenario needs the simulator's --start");
  if (options.arrivals.size() != options.sure_arrivals.size() ||
      (!options.arrivals.empty() && options.arrivals.size() != options.records.size()))
    throw Error("--arrivals and --sure-arrivals each need a file for each record");
  const site::SitePtr site = site::load_site(options.site);
  const simulation::WorldPtr world = options.world.script_for(*site, *options.from).world();
  const Slot from = site->settings.rate.at_or_after(*options.from);
  const Slot until = from + site->settings.rate.slots_in(from_seconds(options.seconds));
  std::vector<Claims> all = read_claims(options.claims);
  std::erase_if(all, [&](const Claims& claims) { return claims.slot < from || claims.slot >= until; });
  if (all.empty()) throw Error("{}: it has no estimate of that time", options.claims.string());

  // Each owes no more than the one before.
  std::deque<std::pair<std::string_view, Departures>> bases;
  const auto add_basis = [&](std::string_view name, const std::vector<std::filesystem::path>& records) {
    const int share_of = std::max(options.share_of, 1);
    Departures& departures = bases
                                 .emplace_back(std::piecewise_construct, std::tuple(name),
                                               std::tie(*site, world, from, until, share_of))
                                 .second;
    strike_concentrators(*site, options, departures);
    for (const std::filesystem::path& record : records) departures.read(record, options.share_of > 0);
    // A share has only what was in time. Frames that it lacks count as tardy, and too many void the run.
    if (options.share_of == 0) departures.require_every_station();
  };
  add_basis("sent", options.records);
  if (!options.arrivals.empty()) {
    add_basis("arrived", options.arrivals);
    add_basis("surely arrived", options.sure_arrivals);
  }

  std::vector<std::string> rows(all.size());
  std::atomic<std::size_t> next = 0;
  std::vector<std::future<void>> workers(std::max(std::thread::hardware_concurrency(), 1U));
  for (std::future<void>& worker : workers) {
    worker = std::async(std::launch::async, [&] {
      Grader grader(world->model(), site->settings.wait, nullptr);
      for (std::size_t i = next++; i < all.size(); i = next++) {
        Row row;
        for (const auto& [basis, departures] : bases) {
          if (!row.usable) row = row_of(all[i], *world, departures, grader);
          rows[i] += fmt::format("{},{}", basis, row.text);
        }
      }
    });
  }
  for (std::future<void>& worker : workers) worker.get();
  write_file(options.file,
             fmt::format("basis,slot,fails,transit_needed_ms,frames_due,frames_tardy,honest,missing,excluded,"
                         "determined,buses_"
                         "lost,"
                         "contested,stations_lacked,record,record_stations,machine,machine_stations,median_"
                         "ms,unshown_share,unshown_share_max\n{}",
                         fmt::join(rows, "")));
}

}  // namespace
}  // namespace meridian::bench

int main(int argc, char** argv) {
  using namespace meridian;
  CLI::App app("Grades a run's estimates by the simulators' records of when each frame left.");
  bench::Options options;
  app.add_option("SITE", options.site, "A user's bundle")->required();
  app.add_option("CLAIMS", options.claims, "From audience_bench --claims")->required();
  app.add_option("FILE", options.file, "Gets a CSV row for each estimate")->required();
  app.add_option("RECORD", options.records, "From every part's simulate --record")->required();
  cli::add_time_option(app, "--from", options.from, "As for audience_bench")->required();
  app.add_option("--seconds", options.seconds)->check(CLI::Range(1.0, 7200.0))->capture_default_str();
  app.add_option("--share-of", options.share_of,
                 "The records are one of so many judges', from sendings_bench")
      ->check(CLI::PositiveNumber);
  app.add_option("--struck", options.struck,
                 "A concentrator or machine, and from and until when it didn't work, in seconds after --from")
      ->allow_extra_args(false);
  app.add_option("--arrivals", options.arrivals, "The same records, from sendings_bench deal --transits");
  app.add_option("--sure-arrivals", options.sure_arrivals, "And with --latest");
  cli::add_world_options(app, options.world);
  CLI11_PARSE(app, argc, argv);
  log::configure("bench");
  try {
    bench::run(options);
  } catch (const Error& error) {
    fmt::print(stderr, "{}: {}\n", argv[0], error.what());
    return 2;
  }
}
