// One machine's share of the subscribers of a site that runs elsewhere. summary.py merges the shares, and
// docs/scale.md is the reference.

#include "base/disk.hpp"
#include "base/log.hpp"
#include "base/trace.hpp"
#include "cli/world_options.hpp"
#include "rig/audience.hpp"

namespace meridian::bench {
namespace {

constexpr Duration settling = 1s;  // For the last timestamp's records, after its deadline.

struct Options {
  std::filesystem::path site, file, claims;
  std::optional<Instant> from;
  double seconds = 60, warm_up_s = 0;
  std::vector<int> part{1, 1};
  simulation::WorldChoice world;
  AudienceOptions audience;
};

// Whether it is usable, how many values break a promise, and the buses left aside. Empty where there is no
// grade.
std::string grade_columns(const std::map<Slot, Grade>& grades, Slot slot, const simulation::WorldPtr& world) {
  const auto found = grades.find(slot);
  if (found == grades.end()) return ",,,,,,,";
  const Grade& grade = found->second;
  const bool data_is_sound = has_only_link_trouble(*world);
  return fmt::format("{},{},{},{},{},{},{:.4f},{}", 1 - grade.unusable_slots, grade.honest_missing,
                     grade.outside_bound, data_is_sound ? grade.beyond_six_sigmas : 0,
                     grade.recomputed_differing, data_is_sound ? grade.wrong_flows : 0, grade.unshown_share(),
                     simulation::unshown_share_max(world->model().network));
}

std::string table_of(Audience& audience, std::optional<Judge>& judge, const simulation::WorldPtr& world,
                     SlotRate rate, Slot from, Slot until) {
  const std::vector<Reception> receptions = audience.receptions(from, until);
  const std::map<Slot, Grade> grades = judge ? judge->grades(from, until) : std::map<Slot, Grade>{};
  std::string text =
      "slot,first_ms,last_ms,expected,estimates,skips,digest,usable,missing,outside_bound,beyond_six_"
      "sigmas,unlike_their_findings,wrong_flows,unshown_share,unshown_share_max,last_of_one_cell_ms,skips_of_"
      "one_cell,at_s,most_skips_of_one,skip_reason\n";
  const std::int64_t most_skips = audience.most_skips(from, until);
  Slot slot = from;
  for (const Reception& reception : receptions) {
    const bool any = reception.estimates > 0;
    std::string digests;
    for (const auto& [cell, digest] : reception.digests)
      digests += fmt::format("{}:{:x} ", cell, static_cast<std::uint32_t>(digest));
    text += fmt::format("{},{:.2f},{:.2f},{},{},{},{},{},{:.2f},{},{:.2f},{},\"{}\"\n", slot,
                        any ? to_milliseconds(reception.best_age) : no_value,
                        any ? to_milliseconds(reception.worst_age) : no_value, reception.expected,
                        reception.estimates, reception.skips, reception.digests_differ ? "differs" : digests,
                        grade_columns(grades, slot, world), to_milliseconds(reception.worst_age_in_one_cell),
                        reception.skips_in_one_cell, static_cast<double>(slot - from) / rate.per_second,
                        most_skips, reception.skip_reason);
    ++slot;
  }
  return text;
}

// Records that a subscriber has yet to read would otherwise be counted as never sent.
void await_stragglers(Audience& audience, Slot from, Slot until) {
  const auto [first, awaited] = audience.span_of_all();
  if (first > from) fmt::print("A subscriber began {} timestamps after --from\n", first - from);
  if (awaited >= until) return;
  fmt::print("A second after the last deadline, a subscriber was {} timestamps behind\n",
             until - std::max(awaited, from));
  for (const Instant give_up = wall_clock() + 30s;
       audience.span_of_all().second < until && wall_clock() < give_up;)
    std::this_thread::sleep_for(200ms);
}

void print_traffic(const client::FeedTraffic& traffic, double seconds) {
  const auto mbit_s = [seconds](std::uint64_t bytes) { return 8e-6 * static_cast<double>(bytes) / seconds; };
  fmt::print(
      "Subscribers took {:.1f} Mbit/s: {:.1f} of first versions, where {:.1f} were needed, and {:.1f} of "
      "corrections. They asked standbys {} times.\n",
      mbit_s(traffic.bytes), mbit_s(traffic.first_bytes), mbit_s(traffic.needed_bytes),
      mbit_s(traffic.correction_bytes), traffic.races);
}

int run(Options options) {
  options.audience.part = options.part[0];
  options.audience.parts = options.part[1];
  if (options.part[0] > std::min(options.part[1], options.audience.subscribers))
    throw Error("--part I/N needs I from 1 to N, and a subscriber for each part");
  if (options.audience.judges > std::min(options.part[1], std::max(options.audience.taking_everything, 1)))
    throw Error("each of the --judges needs a part, and a subscriber who takes everything");
  if (!options.world.scenario.empty() && !options.world.start)
    throw Error("--scenario needs the simulator's --start");
  const site::SitePtr site = site::load_site(options.site);
  std::optional<ClaimsWriter> claims;
  std::optional<Judge> judge;
  simulation::WorldPtr world;
  if (options.audience.part <= options.audience.judges) {
    world = options.world.script_for(*site, wall_clock()).world();
    if (!options.claims.empty()) claims.emplace(options.claims);
    judge.emplace(world, *site, nullptr, claims ? &*claims : nullptr, options.audience.judges);
  }
  Audience audience(site, options.audience, judge ? &*judge : nullptr);
  if (wall_clock() > *options.from) throw Error("--from has passed before the subscribers were made");

  const SlotRate rate = site->settings.rate;
  const Slot from = rate.at_or_after(*options.from);
  const Slot until = from + rate.slots_in(from_seconds(options.seconds));
  std::this_thread::sleep_until(*options.from);
  audience.take_traffic();
  std::this_thread::sleep_until(rate.time_of(until));
  print_traffic(audience.take_traffic(), options.seconds);
  std::this_thread::sleep_until(rate.time_of(until) + site->settings.deadline + settling);
  await_stragglers(audience, from, until);
  write_file(options.file, table_of(audience, judge, world, rate, from, until));
  if (options.warm_up_s > 0) {
    write_file(
        std::filesystem::path(options.file).replace_extension("start"),
        table_of(audience, judge, world, rate, from - rate.slots_in(from_seconds(options.warm_up_s)), from));
  }
  if (claims) claims->flush();
  const std::int64_t differing = judge ? judge->samples_differing() : 0;
  if (audience.out_of_order() == 0 && differing == 0) return 0;
  fmt::print("BROKEN: {} records out of order, {} filtered copies that differ from the whole estimate\n",
             audience.out_of_order(), differing);
  return 1;
}

}  // namespace
}  // namespace meridian::bench

int main(int argc, char** argv) {
  using namespace meridian;
  CLI::App app("Plays one share of a site's subscribers, and writes when each timestamp reached them.");
  bench::Options options;
  app.add_option("SITE", options.site, "A user's bundle")->required();
  app.add_option("FILE", options.file, "Gets a CSV row for each timestamp")->required();
  cli::add_time_option(app, "--from", options.from, "The first timestamp; the same for every part")
      ->required();
  app.add_option("--seconds", options.seconds)->check(CLI::Range(1.0, 7200.0))->capture_default_str();
  app.add_option("--part", options.part, "I/N. Part 1 also holds the estimates against the truth")
      ->delimiter('/')
      ->expected(2)
      ->allow_extra_args(false)
      ->check(CLI::PositiveNumber);
  app.add_option("--judges", options.audience.judges, "So many parts take turns with that")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--warm-up", options.warm_up_s, "Rows for so many seconds before go to FILE, as .start");
  app.add_option("--claims", options.claims, "A judge writes what grade_bench needs of each estimate here");
  app.add_option("--subscribers", options.audience.subscribers, "In all parts")
      ->check(CLI::Range(1, 100'000))
      ->capture_default_str();
  app.add_option("--taking-everything", options.audience.taking_everything, "The rest filter")
      ->capture_default_str();
  app.add_option("--differences", options.audience.differences,
                 "true or false, in place of the library's choice");
  app.add_flag("--two-gateways", options.audience.two_gateways, "Each takes every record from two");
  app.add_option("--threads", options.audience.threads)->check(CLI::Range(1, 256));
  cli::add_world_options(app, options.world);
  CLI11_PARSE(app, argc, argv);
  log::configure("bench");
  trace::join_as(0);
  try {
    return bench::run(options);
  } catch (const Error& error) {
    fmt::print(stderr, "{}: {}\n", argv[0], error.what());
    return 2;
  }
}
