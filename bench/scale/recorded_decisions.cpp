// Stands in for a site's estimators, so that its gateways and subscribers can be put under the full load with
// no stations, concentrators or solving. A few timestamps are solved beforehand. The replicas then encode
// those states again and again, and agree on them with the product's own code. docs/scale.md is the
// reference.

#include <nlohmann/json.hpp>

#include "agreement/learner.hpp"
#include "agreement/member.hpp"
#include "changes/keeper.hpp"
#include "cli/world_options.hpp"
#include "estimation/cell_estimators.hpp"
#include "scale/stand_ins.hpp"
#include "simulation/world/snapshot.hpp"
#include "wire/estimate_record.hpp"

namespace meridian::bench {
namespace {

constexpr Duration correction_lag = 100ms;

using Recording = std::vector<std::vector<estimation::State>>;  // By timestamp and cell.

Recording record_states(const site::Site& site, simulation::WorldChoice choice) {
  constexpr int settling = 4, kept = 4;
  const Slot first = site.slot_at(wall_clock());
  choice.start = wall_clock() - 10s;
  const simulation::WorldPtr world = choice.script_for(site, wall_clock()).world();
  const grid::ModelPtr whole = site.models.front().model;
  std::vector<estimation::Readings> readings;
  for (Slot slot = first; slot < first + settling + kept; ++slot)
    readings.push_back(take_snapshot(*world, slot).readings);
  Recording recording(readings.size());
  for (CellId cell = 1; cell <= whole->cells.count(); ++cell) {
    const grid::ModelPtr model = grid::make_cell_model(whole, cell);
    estimation::StateEstimator estimator(model, {});
    for (std::size_t i = 0; i < readings.size(); ++i)
      recording[i].push_back(estimator.estimate(estimation::readings_in(*model, readings[i])));
  }
  recording.erase(recording.begin(), recording.begin() + settling);
  return recording;
}

class PlayedReplica final : public node::Node {
 public:
  PlayedReplica(node::Host& host, site::SitePtr site, const Recording& recording, bool corrects)
      : self_(*site->find_node(host.self())),
        site_(std::move(site)),
        recording_(recording),
        encoder_(site_->models.front().model),
        next_(corrects ? 2 : 1),
        member_(host, *site_, {[](agreement::Key, const agreement::Value&) {}, [](agreement::Key) {}}) {
    host.note_stations_time({node::StationsTime::Is::unopposed});
  }

  void on_start(Instant now) override {
    at(now).start();
    member_.set_concentrators_heard(1);  // Or it would never propose.
    on_wake(now);
  }
  void on_link_up(Instant now, node::Peer peer) override { at(now).on_link_up(peer); }
  void on_link_down(Instant now, node::Peer peer) override { at(now).on_link_down(peer); }
  void on_message(Instant now, node::Peer from, ByteView message) override {
    if (agreement::is_agreement_kind(kind_of(message))) at(now).on_message(from, message);
  }
  void on_site(Instant /*now*/, site::SitePtr /*site*/) override {}
  [[nodiscard]] nlohmann::json status(Instant /*now*/) const override {
    return {{"ready", member_.health().voting}};
  }

  void on_wake(Instant now) override {
    at(now).on_wake();
    for (std::uint32_t version = 1; version <= next_.size(); ++version) {
      Slot& slot = next_[version - 1];
      for (slot = std::max(slot, site_->slot_at(now - site_->settings.deadline)); due({slot, version}) <= now;
           ++slot)
        propose({slot, version});
      member_.wake_by(due({slot, version}));
    }
  }

 private:
  agreement::Member& at(Instant now) {
    member_.advance(now);
    return member_;
  }

  // Cells finish from 3 to 11 ms after W, in a new order each time.
  [[nodiscard]] Instant due(agreement::Key key) const {
    return site_->settings.rate.time_of(key.slot) + site_->settings.wait +
           correction_lag * (key.version - 1) +
           from_seconds(0.003 + 0.008 * simulation::Dice(self_.cell)(key.slot).uniform());
  }

  void propose(agreement::Key key) {
    if (member_.line().place(key.slot) != 0) return;
    const estimation::State& state = recording_[(key.slot + key.version) % recording_.size()][self_.cell - 1];
    const Bytes record = encoder_.encode({.slot = key.slot, .version = key.version, .estimator = self_.name},
                                         state, team_, [] { return wire::Frequencies{}; });
    member_.voter().offer(key, agreement::copy_value(sha256(record), record), 0);
  }

  site::NodeSpec self_;
  site::SitePtr site_;
  const Recording& recording_;
  wire::EstimateEncoder encoder_;
  Team team_{1};
  std::vector<Slot> next_;  // By version.
  agreement::Member member_;
};

}  // namespace
}  // namespace meridian::bench

int main(int argc, char** argv) try {
  using namespace meridian;
  CLI::App app("Gives a site's gateways recorded decisions, as its estimators would.");
  std::string folder;
  simulation::WorldChoice world;
  bool corrects = false;
  app.add_option("SITE", folder, "A trial site")->required();
  app.add_flag("--corrections", corrects, "Every estimate is corrected once, as in the storm");
  cli::add_world_options(app, world);
  CLI11_PARSE(app, argc, argv);
  const site::SitePtr site = site::load_site(folder);
  const bench::Recording recording = bench::record_states(*site, world);
  const auto make_role = [&](node::Host& host, const site::SitePtr& its) {
    return std::make_unique<bench::PlayedReplica>(host, its, recording, corrects);
  };
  bench::run_stand_ins(site, Role::estimator, "", {[&](node::Host& host, site::SitePtr its) {
                         return changes::make_node(host, std::move(its), make_role,
                                                   changes::hooks_of_this_process());
                       }});
} catch (const meridian::Error& error) {
  fmt::print(stderr, "{}: {}\n", argv[0], error.what());
  return 2;
}
