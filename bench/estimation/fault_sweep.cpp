// Tries every single fault of each kind in turn, none of them reported, and counts what the estimator gets
// wrong.

#include <fmt/format.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

#include "estimation/finding_names.hpp"
#include "estimation/state_estimator.hpp"
#include "estimation/trial.hpp"
#include "grid/case_file.hpp"
#include "grid/power_flow.hpp"

namespace meridian::bench {
namespace {

using namespace estimation;
using simulation::Snapshot;

struct Options {
  std::filesystem::path grid;
  int buses = 1000;
  std::uint64_t seed = 1;
  std::string only;
  bool verbose = false;
};

class Sweep {
 public:
  Sweep(const grid::ModelPtr& model, const Options& options)
      : model_(model),
        options_(options),
        estimator_(model, {}),
        quiet_(model, {}, {.seed = options.seed, .start = testing::trial_start}) {}

  void run() {
    fmt::print("{:30} {:>6} {:>8} | {:>17} {:>8} | {:>13} | {:>10}\n", "fault", "cases", "named",
               "anchored outside", "unseen", "checked wrong", "honest out");
    sweep("line or transformer trips", [&] { change_branches(simulation::What::line_trip, 0); });
    for (const double percent : {1.25, 2.5, 5.0}) {
      sweep(fmt::format("tap moves {}%", percent),
            [&] { change_branches(simulation::What::tap_move, percent); });
    }
    for (const bool is_signed : {true, false}) {
      const std::string kind = is_signed ? "signed" : "unsigned";
      for (const double degrees : {0.3, 0.5, 1.0, 3.0}) {
        sweep(fmt::format("{} clock {} degrees", kind, degrees), [&] { turn_stations(is_signed, degrees); });
      }
      sweep(kind + " channel reversed", [&] { scale_channels(is_signed, -1); });
      sweep(kind + " channel 5% high", [&] { scale_channels(is_signed, 1.05); });
    }
  }

 private:
  struct Tally {
    int cases = 0, named = 0, outside = 0, outside_unseen = 0, checked_wrong = 0, honest_out = 0;
  };

  template <class Cases>
  void sweep(const std::string& name, const Cases& cases) {
    if (name.find(options_.only) == std::string::npos) return;
    tally_ = {};
    cases();
    fmt::print("{:30} {:6} {:8} | {:17} {:8} | {:13} | {:10.2f}\n", name, tally_.cases, tally_.named,
               tally_.outside, tally_.outside_unseen, tally_.checked_wrong,
               static_cast<double>(tally_.honest_out) / std::max(tally_.cases, 1));
    std::fflush(stdout);
  }

  // Far apart, so that history plays no part.
  Snapshot snapshot_of(const simulation::World& world) {
    Snapshot snapshot = take_snapshot(world, testing::trial_start + 1 + tally_.cases % 30);
    snapshot.readings.time = time_ += 10s;
    return snapshot;
  }

  void change_branches(simulation::What what, double percent) {
    const grid::Network& network = model_->network;
    for (grid::BranchIndex index = 0; index < std::ssize(network.branches); ++index) {
      const grid::Branch& branch = network.branches[index];
      if (!branch.in_service || (what == simulation::What::tap_move && !branch.transformer)) continue;
      simulation::World world = quiet_;
      try {
        world.add({{.what = what,
                    .bus = network.buses[branch.from].number,
                    .to_bus = network.buses[branch.to].number,
                    .circuit = branch.circuit,
                    .percent = percent,
                    .reported = false}},
                  testing::trial_start - 600);
        judge(snapshot_of(world), {Subject::branch, index});
      } catch (const Error&) {
        continue;  // The grid doesn't survive this one.
      }
    }
  }

  void turn_stations(bool is_signed, double degrees) {
    for (grid::StationIndex index = 0; index < std::ssize(model_->stations); ++index) {
      const grid::Station& station = model_->stations[index];
      if (station.is_signed() != is_signed) continue;
      Snapshot snapshot = snapshot_of(quiet_);
      for (Complex& value :
           std::span(snapshot.readings.values_pu).subspan(station.first_channel, station.channel_count)) {
        value *= std::polar(1.0, to_radians(degrees));
      }
      snapshot.honesty[index] = simulation::Honesty::forged;
      judge(snapshot, {Subject::station, index});
    }
  }

  void scale_channels(bool is_signed, double factor) {
    for (grid::ChannelIndex index = 0; index < std::ssize(model_->channels); ++index) {
      if (model_->stations[model_->channels[index].station].is_signed() != is_signed) continue;
      Snapshot snapshot = snapshot_of(quiet_);
      snapshot.readings.values_pu[index] *= factor;
      snapshot.shift_sigmas[index] = 100;
      judge(snapshot, {Subject::channel, index});
    }
  }

  [[nodiscard]] std::string describe(const Finding& finding) const {
    const FindingName name = name_of(*model_, finding);
    if (name.station < 0) return name.channel;
    const grid::Station& station = model_->stations[name.station];
    return fmt::format("{}{} {}", station.id, station.is_signed() ? "*" : "", name.channel);
  }

  void judge(const Snapshot& snapshot, const Finding& culprit) {
    const State state = estimator_.estimate(snapshot.readings);
    testing::Score score;
    score.add(*model_, snapshot, state);
    const FindingName culprit_name = name_of(*model_, culprit);
    ++tally_.cases;
    tally_.named += std::ranges::any_of(state.findings, [&](const Finding& finding) {
      return (finding.subject == culprit.subject && finding.index == culprit.index) ||
             (finding.subject == Subject::station && finding.index == culprit_name.station);
    });
    tally_.outside += score.outside_bound > 0 ? 1 : 0;
    tally_.outside_unseen += score.outside_bound > 0 && state.findings.empty() ? 1 : 0;
    tally_.checked_wrong += score.far_checked > 0 ? 1 : 0;
    tally_.honest_out += score.honest_excluded;
    if (!options_.verbose || score.outside_bound + score.far_checked == 0) return;

    fmt::print("  {}:", describe(culprit));
    for (std::size_t bus = 0; bus < state.buses.size(); ++bus) {
      const BusState& value = state.buses[bus];
      const double error = std::abs(value.voltage_pu - snapshot.voltages_pu[bus]);
      if (value.status > BusStatus::checked ||
          !(error > (value.status == BusStatus::anchored ? value.bound_pu : 0.02)))
        continue;
      fmt::print(" bus {} off {:.4f} (bound {:.4f});", model_->network.buses[bus].number, error,
                 value.bound_pu);
    }
    for (const Finding& finding : state.findings)
      fmt::print(" [{} {}: {}]", describe(finding), to_string(finding.verdict), to_string(finding.reason));
    fmt::print("\n");
  }

  grid::ModelPtr model_;
  const Options& options_;
  StateEstimator estimator_;
  simulation::World quiet_;
  Instant time_;
  Tally tally_;
};

}  // namespace
}  // namespace meridian::bench

int main(int argc, char** argv) {
  using namespace meridian;
  bench::Options options;
  CLI::App app(
      "Tries every single unreported fault in turn. Counts are of cases; unseen ones left no finding at all");
  app.add_option("--grid", options.grid, "A case, in place of a generated grid");
  app.add_option("--buses", options.buses);
  app.add_option("--seed", options.seed);
  app.add_option("--only", options.only, "Part of a fault's name");
  app.add_flag("--verbose", options.verbose, "Describe each case that went wrong");
  CLI11_PARSE(app, argc, argv);
  try {
    grid::Network network = options.grid.empty() ? grid::generate_network(options.buses, options.seed)
                                                 : grid::read_case(options.grid);
    bench::Sweep(testing::trial_model(std::move(network), options.seed), options).run();
  } catch (const Error& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
