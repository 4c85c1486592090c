#pragma once

#include <fmt/format.h>

#include <deque>
#include <map>
#include <random>

#include "estimation/memory/memory.hpp"
#include "estimation/trial.hpp"
#include "simulation/script.hpp"

// A scenario as a cell meets it. Five solvers take turns, each with its own history, and share a memory that
// hears of an estimate a few timestamps later. Timestamps are skipped or taken over, close without some
// concentrators, or close so late that the slow stations are in.
namespace meridian::testing {

struct StormOptions {
  std::uint64_t seed = 1;
  Slot start = 0;     // By default it is drawn, as loads and lies depend on it.
  double calm_s = 2;  // Each solver needs a second of it to learn the usual voltages.
  double seconds = 10;
  int every = 1;                // One timestamp in so many is solved. No multiple of five.
  double troubled_share = 0.1;  // Of the timestamps, for each of those four troubles.
  double listed_sigmas = 6;     // Values that are over 0.01 pu off are listed from so many sigmas on.
};

struct StormScore {
  static constexpr double wide_sigma_pu = 0.005;

  std::int64_t estimates = 0, values = 0, wide = 0, wrong = 0, outside = 0;
  double worst_sigmas = 0;  // Of the values that are over 0.01 pu off.
  std::vector<std::string> listed;

  void add(const StormScore& other) {
    for (const auto count : {&StormScore::estimates, &StormScore::values, &StormScore::wide,
                             &StormScore::wrong, &StormScore::outside})
      this->*count += other.*count;
    worst_sigmas = std::max(worst_sigmas, other.worst_sigmas);
  }
};

class StormSweep {
 public:
  using Watcher = std::function<void(Slot frame, const simulation::Snapshot&, const estimation::State&)>;

  StormSweep(const grid::ModelPtr& model, const simulation::Scenario& scenario, const StormOptions& options)
      : options_(options),
        random_(options.seed),
        start_(options.start != 0 ? options.start : trial_start + static_cast<Slot>(random_() % day_slots)),
        world_(model, scenario, {.seed = options.seed, .start = start_, .grid = {.ordinary = true}}) {
    while (solvers_.size() < replicas) solvers_.emplace_back(model, estimation::EstimatorOptions{});
  }

  StormScore run(const Watcher& watch = {}) {
    StormScore score;
    for (Slot frame = -std::lround(60 * options_.calm_s); frame < std::lround(60 * options_.seconds);
         frame += options_.every) {
      const bool is_troubled = frame >= 0;
      if (is_troubled && draw(options_.troubled_share)) continue;
      const bool is_taken_over = is_troubled && draw(options_.troubled_share);
      const simulation::Snapshot snapshot = gather(start_ + frame, is_troubled);
      const estimation::StatePtr state =
          conclude(solvers_[(start_ + frame + (is_taken_over ? 1 : 0)) % replicas], snapshot.readings);
      if (frame >= 0) grade(frame, snapshot, *state, score);
      if (watch) watch(frame, snapshot, *state);
    }
    return score;
  }

 private:
  static constexpr std::size_t replicas = 5;
  static constexpr std::size_t undecided = 3;  // Estimates that the memory hasn't heard of yet.
  static constexpr Slot day_slots = 86'400LL * 60;

  // The library's distributions differ between its releases.
  bool draw(double share) { return static_cast<double>(random_() >> 11U) * 0x1p-53 < share; }

  simulation::Snapshot gather(Slot slot, bool is_troubled) {
    const bool is_late = is_troubled && draw(options_.troubled_share);
    const bool is_hurried = is_troubled && draw(options_.troubled_share);
    std::map<NodeId, bool> lags;
    return take_snapshot(world_, slot, is_late ? 100ms : 20ms, [&](grid::StationIndex, NodeId via) {
      return is_hurried && (lags.try_emplace(via, draw(0.15)).first->second || draw(0.05));
    });
  }

  estimation::StatePtr conclude(estimation::StateEstimator& solver, const estimation::Readings& readings) {
    const grid::Model& model = world_.model();
    for (; pending_.size() > undecided; pending_.pop_front())
      memory_.learn(model, pending_.front().first, pending_.front().second->findings);
    memory_.learn(model, readings);
    const estimation::Remembered remembered = memory_.recall(model, readings);
    estimation::StatePtr state = solver.conclude(readings, &remembered);
    solver.remember();
    pending_.emplace_back(readings.time, state);
    return state;
  }

  void grade(Slot frame, const simulation::Snapshot& truth, const estimation::State& state,
             StormScore& score) const {
    ++score.estimates;
    for (std::size_t index = 0; index < state.buses.size(); ++index) {
      const estimation::BusState& bus = state.buses[index];
      if (bus.status == estimation::BusStatus::unobservable) continue;
      ++score.values;
      score.wide += bus.sigma_pu > StormScore::wide_sigma_pu ? 1 : 0;
      const double error_pu = std::abs(bus.voltage_pu - truth.voltages_pu[index]);
      const bool is_outside = error_pu > bus.bound_pu || error_pu > bus.loose_bound_pu;
      const double sigmas = error_pu > Score::wrong_pu ? error_pu / bus.sigma_pu : 0;
      score.outside += is_outside ? 1 : 0;
      score.wrong += sigmas > 6 ? 1 : 0;
      score.worst_sigmas = std::max(score.worst_sigmas, sigmas);
      if (sigmas <= options_.listed_sigmas && !is_outside) continue;
      score.listed.push_back(
          fmt::format("seed {}, frame {}: {} bus {} is {:.4f} pu off, {:.1f} sigmas of {:.4f}{}",
                      options_.seed, frame, to_string(bus.status), index, error_pu, sigmas, bus.sigma_pu,
                      is_outside ? ", and outside its bound" : ""));
    }
  }

  StormOptions options_;
  std::mt19937_64 random_;
  Slot start_;
  simulation::World world_;
  std::deque<estimation::StateEstimator> solvers_;
  estimation::Memory memory_{15s};
  std::deque<std::pair<Instant, estimation::StatePtr>> pending_;
};

}  // namespace meridian::testing
