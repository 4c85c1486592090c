// Usable state age on a running cluster, with every answer checked. docs/benchmarks.md is the reference.

#include "rig/main.hpp"

#include <regex>

#include "base/log.hpp"
#include "cli/world_options.hpp"
#include "report.hpp"

namespace meridian::bench {
namespace {

constexpr Duration settling = 1s;  // For the last timestamp's records, after its deadline.

struct Options {
  double seconds = 60;
  double warm_up_s = 3;
  std::filesystem::path running_site;
  TrialOptions trial;
  AudienceOptions audience;
  bool full_feed = false;
  bool check_archive = false;
  bool require_usable = false;
  std::vector<std::string> kills, freezes;
  std::filesystem::path timestamps_file;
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

// The stations and nodes that are measured: a trial of our own, or a site that others run.
class Subject {
 public:
  explicit Subject(const Options& options) {
    if (options.running_site.empty()) {
      site = trial.emplace(options.trial).site();
    } else {
      site = site::load_site(options.running_site);
      script_ = options.trial.world.script_for(*site, wall_clock());
    }
  }

  [[nodiscard]] const simulation::Script& script() { return trial ? trial->simulation().script() : *script_; }

  void pass_time(Instant until, Judge& judge) {
    do {
      const Duration step = std::clamp<Duration>(until - wall_clock(), 0ms, 100ms);
      if (trial) {
        trial->tend(step);
      } else {
        std::this_thread::sleep_for(step);
        script_->read_disturbances();
      }
      judge.set_world(script().world());
    } while (wall_clock() < until);
  }

  std::optional<Trial> trial;
  site::SitePtr site;

 private:
  std::optional<simulation::Script> script_;
};

Run measure(const Options& options, Subject& subject) {
  const site::Site& site = *subject.site;
  std::optional<Trial>& trial = subject.trial;
  const std::multimap<Duration, Fault> faults = faults_of(options);
  for (const auto& [at, fault] : faults) {
    if (site.find_node(fault.node) == nullptr) throw Error("the site has no node named {}", fault.node);
  }
  Judge judge(subject.script().world(), site, trial ? &trial->ledger() : nullptr);
  Audience audience(subject.site, options.audience, judge);
  audience.wait_until_served([&] { subject.pass_time(wall_clock() + 100ms, judge); });
  subject.pass_time(wall_clock() + from_seconds(options.warm_up_s), judge);

  Run run{.rate = site.settings.rate, .usage_before = take_usage(site)};
  if (trial) trial->simulation().begin_scenario();
  run.from = std::max(subject.script().start().value_or(0), run.rate.at_or_after(wall_clock() + 500ms));
  if (trial) run.from = *subject.script().start();
  const Slot until = run.from + run.rate.slots_in(from_seconds(options.seconds));
  log::info("measuring for {} s from {}", options.seconds, format_time(run.rate.time_of(run.from)));
  subject.pass_time(run.rate.time_of(run.from), judge);
  if (trial) trial->simulation().fleet().take_figures();
  for (const auto& [at, fault] : faults) {
    subject.pass_time(run.rate.time_of(run.from) + at, judge);
    trial->send_signal(*site.find_node(fault.node), fault.signal);
  }
  subject.pass_time(run.rate.time_of(until), judge);
  if (trial) run.fleet = trial->simulation().fleet().take_figures();
  subject.pass_time(run.rate.time_of(until) + site.settings.deadline + settling, judge);

  run.usage_after = take_usage(site);
  run.receptions = audience.receptions(run.from, until);
  run.out_of_order = audience.out_of_order();
  run.grades = judge.grades(run.from, until);
  run.samples_compared = judge.samples_compared();
  run.samples_differing = judge.samples_differing();
  run.data_was_sound = has_only_link_trouble(*subject.script().world());
  run.unshown_share_max = simulation::unshown_share_max(subject.script().world()->model().network);
  return run;
}

int run_benchmark(Options options) {
  std::vector<std::string>& init = options.trial.init_arguments;
  if (options.running_site.empty()) {
    options.trial.keep_every_frame = options.check_archive;
    if (options.trial.world.start)
      throw Error("--start is only for --site: a site of its own starts when it is ready");
  } else if (!init.empty()) {
    throw Error("{} is not an option for a site that already runs", init.front());
  } else if (!options.trial.world.scenario.empty() && !options.trial.world.start) {
    throw Error("--scenario on a running site needs the simulator's --start");
  }
  options.trial.span = from_seconds(options.seconds + options.warm_up_s);
  if (options.full_feed) options.audience.taking_everything = options.audience.subscribers;

  Subject subject(options);
  Run run = measure(options, subject);
  if (subject.trial) {
    if (options.check_archive) {
      subject.trial->simulation().fleet().finish(10s);
      const Slot until = run.from + std::ssize(run.receptions);
      // With a retention time, only what is surely still kept.
      const Duration retention = subject.site->settings.retention;
      const Slot oldest = retention > 0s ? run.rate.nearest(wall_clock() - retention / 2) : 0;
      run.audit = subject.trial->ledger().audit(subject.site, std::clamp(oldest, run.from, until), until);
    }
    run.crashes = subject.trial->crashes();
  }
  if (!options.timestamps_file.empty()) write_timestamps(run, options.timestamps_file);
  const bool all_usable = std::isfinite(usable_ages(run.receptions, run.grades, run.from).quantile_ms(1));
  return print_report(run) && (all_usable || !options.require_usable) ? 0 : 1;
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
  app.add_option("--subscriber-threads", options.audience.threads)->check(CLI::Range(1, 256));
  own(app.add_option("--station-threads", options.trial.fleet.threads)->check(CLI::Range(1, 256)));
  own(app.add_flag("!--no-datagrams", options.trial.fleet.datagrams, "Live frames go over TCP"));
  own(app.add_flag("--plain", options.trial.plain_devices, "Every station is a plain C37.118 device"));
  own(app.add_option("--kill", options.kills, "NODE@SECONDS")->allow_extra_args(false));
  own(app.add_option("--freeze", options.freezes, "NODE@SECONDS, or NODE@SECONDS+SECONDS to wake it")
          ->allow_extra_args(false));
  own(app.add_flag("--restart", options.trial.restart, "A killed node starts again a second later"));
  own(app.add_flag("--check-archive", options.check_archive,
                   "Read every acknowledged frame back afterwards"));
  app.add_flag("--require-usable", options.require_usable, "Fail if any timestamp is skipped or unusable");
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
