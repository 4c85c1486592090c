#include "estimator/solver_lane.hpp"

#include <algorithm>

#include "estimator/area_frequencies.hpp"

namespace meridian::estimator {

struct SolverLane::Engine {
  Engine(const grid::ModelPtr& model, estimation::EstimatorOptions options)
      : estimator(model, options), frequencies(*model) {}

  estimation::StateEstimator estimator;
  AreaFrequencies frequencies;
};

SolverLane::SolverLane(node::Worker& worker, const Setup& setup, int threads, OnSolved on_solved)
    : worker_(worker),
      builder_(setup.builder),
      author_(setup.author),
      options_{.model_error = setup.model_error, .threads = threads},
      on_solved_(std::move(on_solved)) {}

void SolverLane::drop_models_except(const std::vector<grid::ModelPtr>& models) {
  for (auto entry = engines_.begin(); entry != engines_.end();) {
    if (std::ranges::any_of(models, [&](const auto& model) { return model->hash == entry->first; })) {
      ++entry;
      continue;
    }
    // Freeing it takes a while, and joins its threads.
    builder_.submit([engine = std::move(entry->second)]() mutable { engine.reset(); }, {});
    entry = engines_.erase(entry);
  }
}

void SolverLane::keep_models(const std::vector<grid::ModelPtr>& models) {
  drop_models_except(models);
  for (const grid::ModelPtr& model : models) {
    if (!engines_.try_emplace(model->hash).second) continue;
    auto built = std::make_shared<EnginePtr>();
    builder_.submit([built, model, options = options_] { *built = std::make_shared<Engine>(model, options); },
                    [this, built, model](Instant) {
                      const auto entry = engines_.find(model->hash);
                      if (entry != engines_.end() && !entry->second) entry->second = std::move(*built);
                    });
  }
}

bool SolverLane::is_ready_for(const grid::Model& model) const {
  const auto entry = engines_.find(model.hash);
  return entry != engines_.end() && entry->second;
}

void SolverLane::start_ahead(node::Worker& worker, const HeadStart& step,
                             std::shared_ptr<const SlotInput> input, bool& running) {
  if (!is_ready_for(*input->model) || std::exchange(running, true)) return;
  EnginePtr engine = engines_[input->model->hash];
  worker.submit([step, engine, input = std::move(input)] { step(engine->estimator, input->readings); },
                [&running](Instant) { running = false; });
}

void SolverLane::solve_ahead(std::shared_ptr<const SlotInput> input) {
  start_ahead(worker_, &estimation::StateEstimator::solve_ahead, std::move(input), ahead_);
}

void SolverLane::solve_signed_ahead(node::Worker& beside, std::shared_ptr<const SlotInput> input) {
  start_ahead(beside, &estimation::StateEstimator::solve_signed_ahead, std::move(input), signed_ahead_);
}

void SolverLane::solve(agreement::Key key, std::shared_ptr<const SlotInput> input) {
  MERIDIAN_CHECK(!std::exchange(busy_, true));
  struct Job {
    std::shared_ptr<const SlotInput> input;
    EnginePtr engine;
    agreement::Value value;
  };
  EnginePtr engine = engines_[input->model->hash];
  auto job = std::make_shared<Job>(Job{std::move(input), std::move(engine), {}});
  worker_.submit(
      [this, job, key] {
        const SlotInput& slot = *job->input;
        if (!job->engine) job->engine = std::make_shared<Engine>(slot.model, options_);
        const estimation::State state = job->engine->estimator.estimate(slot.readings);
        wire::EstimateRecord record;
        std::vector<wire::AreaFrequency> frequencies;
        Team& team = job->engine->estimator.team();
        team.run(2, [&](int task) {
          if (task == 0) record = wire::pack_state(state, team);
          if (task == 1) frequencies = job->engine->frequencies.of(slot, state);
        });
        record.slot = key.slot;
        record.version = key.version;
        record.estimator = author_;
        record.model = slot.model->hash;
        record.frequencies = std::move(frequencies);
        job->value.record = std::make_shared<const Bytes>(encode(record));
        job->value.digest = sha256(*job->value.record);
      },
      [this, job, key](Instant now) {
        busy_ = false;
        EnginePtr& kept = engines_[job->input->model->hash];
        if (!kept) kept = job->engine;
        on_solved_(now, key, job->value);
      });
}

}  // namespace meridian::estimator
