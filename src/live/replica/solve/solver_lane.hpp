#pragma once

#include <map>

#include "agreement/messages.hpp"
#include "estimation/state_estimator.hpp"
#include "node/node.hpp"
#include "replica/gather/slot_readings.hpp"
#include "replica/solve/head_start_record.hpp"
#include "replica/solve/lessons.hpp"
#include "replica/solve/recollection.hpp"
#include "replica/solve/step_store.hpp"
#include "wire/estimate_record.hpp"

namespace meridian::estimator {

// One solve at a time on a worker of its own, with a StateEstimator for each layout of buses in use.
class SolverLane {
 public:
  using OnSolved = std::function<void(Instant now, agreement::Key, const agreement::Value&)>;

  struct Setup {
    node::Worker& builder;   // Analyses models ahead of need.
    node::Worker& analyser;  // Takes the long part of that for a split, and gives way to live work.
    std::string author;      // This replica's name.
    std::uint32_t epoch;     // The site's.
    double model_error;
    Recollection& recollection;
    StepStore& steps;
    Lessons& lessons;
    std::function<bool(Slot, const switching::Setting&)> is_confirmed;  // As the site's for that slot.
    node::Metric& checks;
  };

  // `setup` must outlive it.
  SolverLane(node::Worker& worker, const Setup& setup, int threads, OnSolved on_solved);

  // Keeps StateEstimators for exactly these settings, and starts building those that it lacks.
  void keep_solvers(const std::vector<switching::SettingPtr>& settings);
  void drop_models_except(const std::vector<grid::ModelPtr>& models);  // Of those, it keeps the last used.

  [[nodiscard]] bool is_ready_for(const switching::Setting& setting) const;
  [[nodiscard]] bool busy() const { return busy_; }
  // Builds the StateEstimator first if it isn't ready. The lane must not be busy.
  void solve(agreement::Key key, std::shared_ptr<const SlotInput> input);
  // Stops that solve at its next stage, if it is running. It may then end with an empty value.
  void abandon(agreement::Key key) {
    if (busy_ && key == solving_) stop_solve_.request_stop();
  }
  // Head starts on a solve that is still to be asked for. They change no result, and are left out if the
  // last one is still running. A solve of other frames cuts the first kind short.
  void solve_ahead(Slot slot, const std::shared_ptr<const SlotInput>& input);
  // False for a while after several of the first kind in a row were of no use, and held up their solves.
  [[nodiscard]] bool head_starts_pay() const { return record_.pays(); }
  void solve_signed_ahead(node::Worker& beside, Slot slot, const std::shared_ptr<const SlotInput>& input);

 private:
  struct Engine;
  using EnginePtr = std::shared_ptr<Engine>;
  using EngineKey = switching::Setting::Key;

  estimation::Remembered recall_for(const SlotInput& input) {
    return recollection_.recall(*input.model, input.readings);
  }
  [[nodiscard]] std::vector<estimation::Lesson> lessons_for(const SlotInput& input) const {
    return setup_.lessons.before(input.setting->key(), input.readings.time);
  }
  [[nodiscard]] wire::EstimateRecord label() const {
    return {.estimator = setup_.author, .epoch = setup_.epoch};
  }
  [[nodiscard]] estimation::EstimatorOptions options() const;
  void drop_unless(const std::function<bool(const EngineKey&)>& is_wanted);
  void build(const switching::SettingPtr& setting, std::shared_ptr<const void> analysis);
  void change_over_to(const EngineKey& key);
  void start_ahead(node::Worker& worker, const switching::Setting& setting, bool& running,
                   std::function<void(Engine&)> step);

  node::Worker& worker_;
  node::Worker& builder_;
  Recollection& recollection_;
  const Setup& setup_;
  int threads_;
  OnSolved on_solved_;
  std::map<EngineKey, EnginePtr> engines_;  // Null while being built.
  EngineKey last_used_;
  std::shared_ptr<const SlotInput> last_input_;
  EnginePtr last_engine_;  // Kept until the next one has taken its history over.
  bool busy_ = false;
  bool ahead_ = false;
  std::shared_ptr<const SlotInput> ahead_input_;  // Of that head start.
  estimation::Remembered ahead_remembered_;
  agreement::Key solving_;
  std::stop_source stop_ahead_, stop_solve_;
  HeadStartRecord record_;
  bool signed_ahead_ = false;
};

}  // namespace meridian::estimator
