// Usable state age on a running cluster, with every answer checked. docs/develop/benchmarks.md is the
// reference.

#include "rig/main.hpp"

#include <regex>

#include "age/measurement.hpp"
#include "age/phases.hpp"
#include "cli/world_options.hpp"

namespace meridian::bench {
namespace {

struct Options : MeasurementOptions {
  double seconds = 60;
  bool full_feed = false;
  bool require_usable = false;
  std::vector<std::string> kills, freezes;
  bool phases = false;
  std::filesystem::path timestamps_file, marks_file;
};

struct Fault {
  std::string node;
  int signal = 0;
};

// NODE@SECONDS, and for a freeze optionally +SECONDS.
std::multimap<Duration, Fault> faults_of(const Options& options) {
  std::multimap<Duration, Fault> faults;
  const auto add = [&](const std::string& text, int signal) {
    std::smatch parts;
    if (!std::regex_match(text, parts, std::regex(R"((.+)@(\d+\.?\d*)(\+(\d+\.?\d*))?)")) ||
        (signal == SIGKILL && parts[4].matched)) {
      throw Error("{}: write --kill estimator-2@10, or --freeze store-1@10+5", text);
    }
    const Duration at = from_seconds(std::stod(parts[2]));
    faults.insert({at, {parts[1], signal}});
    if (parts[4].matched) faults.insert({at + from_seconds(std::stod(parts[4])), {parts[1], SIGCONT}});
  };
  for (const std::string& text : options.kills) add(text, SIGKILL);
  for (const std::string& text : options.freezes) add(text, SIGSTOP);
  return faults;
}

Run measure(const Options& options) {
  const std::multimap<Duration, Fault> faults = faults_of(options);
  Measurement measurement(options);
  const site::Site& site = *measurement.site();
  for (const auto& [at, fault] : faults) {
    if (site.find_node(fault.node) == nullptr) throw Error("the site has no node named {}", fault.node);
  }
  const Slot from = measurement.begin();
  for (const auto& [at, fault] : faults) {
    measurement.pass_time(site.settings.rate.time_of(from) + at);
    measurement.trial().send_signal(*site.find_node(fault.node), fault.signal);
  }
  return measurement.finish(from + site.settings.rate.slots_in(from_seconds(options.seconds)));
}

int run_benchmark(Options options) {
  std::vector<std::string>& init = options.trial.init_arguments;
  if (options.running_site.empty()) {
    if (options.trial.world.start)
      throw Error("--start is only for --site: a site of its own starts when it is ready");
  } else if (!init.empty()) {
    throw Error("{} is not an option for a site that already runs", init.front());
  } else if (!options.trial.world.scenario.empty() && !options.trial.world.start) {
    throw Error("--scenario on a running site needs the simulator's --start");
  }
  options.trial.span = from_seconds(options.seconds + options.warm_up_s);
  if (options.full_feed) options.audience.taking_everything = options.audience.subscribers;

  std::optional<trace::Recording> recording;
  if (options.phases || !options.marks_file.empty())
    recording.emplace(marks_to_expect(options.trial.span, options.audience.subscribers));

  const Run run = measure(options);
  if (recording) {
    const auto marks = recording->marks(run.from, run.from + std::ssize(run.receptions));
    if (!options.marks_file.empty()) write_marks(run, marks, options.marks_file);
    if (options.phases) print_phases(run, marks);
  }
  if (!options.timestamps_file.empty()) write_timestamps(run, options.timestamps_file);
  const bool all_usable = std::isfinite(usable_ages(run.receptions, run.grades, run.from).quantile_ms(1));
  return print_report(run).empty() && (all_usable || !options.require_usable) ? 0 : 1;
}

void define_options(CLI::App& app, Options& options) {
  auto* running =
      app.add_option("--site", options.running_site, "Only subscribe to this site, which already runs");
  const auto own = [&](CLI::Option* option) { return option->excludes(running); };
  app.add_option("--seconds", options.seconds, "Measured")
      ->check(CLI::Range(1.0, 7200.0))
      ->capture_default_str();
  app.add_option("--warm-up", options.warm_up_s, "Seconds before that")
      ->check(CLI::Range(0.0, 600.0))
      ->capture_default_str();
  cli::add_world_options(app, options.trial.world);
  app.add_option("--subscribers", options.audience.subscribers)
      ->check(CLI::Range(1, 5000))
      ->capture_default_str();
  app.add_option("--taking-everything", options.audience.taking_everything, "The rest filter")
      ->capture_default_str();
  app.add_flag("--full-feed", options.full_feed, "Every subscriber takes everything");
  app.add_option("--differences", options.audience.differences,
                 "true or false, in place of the library's choice");
  app.add_option("--subscriber-threads", options.audience.threads)->check(CLI::Range(1, 256));
  own(app.add_option("--station-threads", options.trial.fleet.threads)->check(CLI::Range(1, 256)));
  own(app.add_flag("--share-packets", options.trial.fleet.share_packets, "Stations share packets"));
  own(app.add_flag("!--no-datagrams", options.trial.fleet.datagrams, "Live frames go over TCP"));
  own(app.add_flag("--plain", options.trial.plain_devices, "Every station is a plain C37.118 device"));
  own(app.add_option("--kill", options.kills, "NODE@SECONDS")->allow_extra_args(false));
  own(app.add_option("--freeze", options.freezes, "NODE@SECONDS, or NODE@SECONDS+SECONDS to wake it")
          ->allow_extra_args(false));
  own(app.add_flag("--restart", options.trial.restart, "A killed node starts again a second later"));
  own(app.add_flag("--check-archive", options.trial.keep_every_frame,
                   "Read every acknowledged frame back afterwards"));
  app.add_flag("--require-usable", options.require_usable, "Fail if any timestamp is skipped or unusable");
  own(app.add_flag("--phases", options.phases, "Show where each timestamp's time goes"));
  own(app.add_option("--marks", options.marks_file, "Write a CSV row for each mark that --phases reads"));
  app.add_option("--timestamps", options.timestamps_file, "Write a CSV row for each timestamp to this file");
}

}  // namespace
}  // namespace meridian::bench

int main(int argc, char** argv) {
  using namespace meridian;
  CLI::App app("Measures usable state age on a running cluster, and checks every answer.");
  bench::Options options;
  bench::define_options(app, options);
  return bench::run_main(app, options.trial, argc, argv, [&] { return bench::run_benchmark(options); });
}
