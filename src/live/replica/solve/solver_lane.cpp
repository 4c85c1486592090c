#include "replica/solve/solver_lane.hpp"

#include <algorithm>

#include "base/trace.hpp"
#include "estimation/analysis.hpp"
#include "replica/solve/area_frequencies.hpp"

namespace meridian::estimator {
namespace {

bool have_same_stations(const estimation::Readings& one, const estimation::Readings& other) {
  constexpr auto why_unusable = &estimation::StationReading::unusable;
  return one.time == other.time && one.rivals.size() == other.rivals.size() &&
         std::ranges::equal(one.stations, other.stations, {}, why_unusable, why_unusable);
}

estimation::StatePtr with_unconfirmed_model(estimation::State state) {
  state.findings.push_back(estimation::unconfirmed_model);
  return std::make_shared<const estimation::State>(std::move(state));
}

}  // namespace

// Used only on the lane's worker, but for the head start of the signed solve.
struct SolverLane::Engine {
  Engine(const switching::Setting& setting, estimation::EstimatorOptions options)
      : estimator(setting.model, options, setting.arrangement),
        frequencies(*setting.model, setting.arrangement ? setting.arrangement->structure : grid::Structure{}),
        encoder(setting.model) {}

  // The value of `state`. One that was made ahead serves again, if nothing in it has changed.
  agreement::Value pack(agreement::Key key, wire::EstimateRecord label, estimation::StatePtr state,
                        const SlotInput& input) {
    const auto measured = std::as_bytes(std::span(input.frequencies));
    if (state == packed_state && key == packed_key && std::ranges::equal(measured, packed_frequencies))
      return packed;
    label.slot = key.slot;
    label.version = key.version;
    std::optional<estimation::State> restated;
    if (const grid::ArrangementPtr& arrangement = input.setting->arrangement) {
      label.switched = wire::describe_switched(*input.model, input.setting->state, *arrangement, *state);
      if (wire::needs_restating(*arrangement))
        wire::restate_for_model(*input.model, *arrangement, restated.emplace(*state));
    }
    const estimation::State& published = restated ? *restated : *state;
    packed.record =
        std::make_shared<const Bytes>(encoder.encode(std::move(label), published, estimator.team(), [&] {
          return frequencies.of(input, published, estimator.team());
        }));
    packed.digest = sha256(*packed.record);
    packed_state = std::move(state);
    packed_key = key;
    packed_frequencies.assign(measured.begin(), measured.end());
    return packed;
  }

  estimation::StatePtr conclude(agreement::Key key, const estimation::Readings& readings,
                                const estimation::Remembered& remembered, const std::stop_token& stop) {
    if (key.version > 1 || !trace::is_on()) return estimator.conclude(readings, &remembered, stop);
    const auto so_far_us = [&](std::size_t stage) {
      return static_cast<std::int64_t>(
          1000 * estimator.stage_times().of(static_cast<estimation::Stage>(stage)).count());
    };
    std::array<std::int64_t, estimation::stage_names.size()> before_us{};
    for (std::size_t stage = 0; stage < before_us.size(); ++stage) before_us[stage] = so_far_us(stage);
    trace::mark(trace::Step::check_began, key.slot, 0, estimator.team().helper_ids());
    estimation::StatePtr state = estimator.conclude(readings, &remembered, stop);
    for (std::size_t stage = 0; stage < before_us.size(); ++stage)
      trace::note(trace::Step::stage, key.slot,
                  static_cast<int>((so_far_us(stage) - before_us[stage]) * trace::stages_max + stage));
    trace::mark(trace::Step::check_ended, key.slot, estimator.solves(), estimator.team().helper_ids());
    return state;
  }

  void catch_up(const StepStore& store, std::span<const estimation::Lesson> lessons, Instant time) {
    for (const estimation::Lesson& lesson : lessons) estimator.hear(lesson);
    if (const StepStore::Steps steps = store.newest()) estimator.adopt_steps(*steps, time);
  }

  estimation::StateEstimator estimator;
  AreaFrequencies frequencies;
  wire::EstimateEncoder encoder;

  agreement::Value packed;
  agreement::Key packed_key;
  estimation::StatePtr packed_state;
  std::vector<std::byte> packed_frequencies;
};

SolverLane::SolverLane(node::Worker& worker, const Setup& setup, int threads, OnSolved on_solved)
    : worker_(worker),
      builder_(setup.builder),
      recollection_(setup.recollection),
      setup_(setup),
      threads_(threads),
      on_solved_(std::move(on_solved)) {}

estimation::EstimatorOptions SolverLane::options() const { return {setup_.model_error, threads_}; }

void SolverLane::drop_unless(const std::function<bool(const EngineKey&)>& is_wanted) {
  for (auto entry = engines_.begin(); entry != engines_.end();) {
    if (is_wanted(entry->first)) {
      ++entry;
      continue;
    }
    if (entry->second == last_engine_ && std::ranges::count(engines_, last_used_.first, [](const auto& one) {
                                           return one.first.first;
                                         }) == 1) {
      last_engine_ = nullptr;
      last_input_ = nullptr;
    }
    // Freeing it takes a while, and joins its threads.
    builder_.submit([engine = std::move(entry->second)]() mutable { engine.reset(); }, {});
    entry = engines_.erase(entry);
  }
}

void SolverLane::drop_models_except(const std::vector<grid::ModelPtr>& models) {
  drop_unless([&](const EngineKey& key) {
    return std::ranges::count(models, key.first, &grid::Model::hash) > 0 &&
           (key.first != last_used_.first || key == last_used_);
  });
}

void SolverLane::keep_solvers(const std::vector<switching::SettingPtr>& settings) {
  drop_unless(
      [&](const EngineKey& key) { return std::ranges::count(settings, key, &switching::Setting::key) > 0; });
  for (const switching::SettingPtr& setting : settings) {
    const EngineKey key = setting->key();
    if (!engines_.try_emplace(key).second) continue;
    if (std::ranges::none_of(engines_,
                             [&](const auto& one) { return one.first.first == key.first && one.second; })) {
      build(setting, nullptr);
      continue;
    }
    // The builder finds the analysis that is in use.
    const auto analysis = std::make_shared<std::shared_ptr<const estimation::Analysis>>();
    setup_.analyser.submit(
        [analysis, setting, options = options()] {
          *analysis = estimation::analysis_of(
              setting->model, options.model_error,
              setting->arrangement ? setting->arrangement->structure : grid::Structure{});
        },
        [this, analysis, setting](Instant) { build(setting, std::move(*analysis)); });
  }
}

void SolverLane::build(const switching::SettingPtr& setting, std::shared_ptr<const void> analysis) {
  const auto built = std::make_shared<EnginePtr>();
  // A solver's threads take the priority of the one that builds it.
  node::Worker& worker = analysis && threads_ == 1 ? setup_.analyser : builder_;
  // Its first solve would take milliseconds longer than the rest. A head start leaves no trace.
  const auto sample = analysis && last_input_ && last_input_->model == setting->model ? last_input_ : nullptr;
  worker.submit(
      [built, setting, sample, remembered = sample ? recall_for(*sample) : estimation::Remembered{},
       analysis = std::move(analysis), options = options()] {
        *built = std::make_shared<Engine>(*setting, options);
        if (!sample) return;
        estimation::Readings readings = sample->readings;
        readings.arrangement = setting->arrangement;
        (*built)->estimator.solve_ahead(readings, &remembered);
      },
      [this, built, key = setting->key()](Instant) {
        const auto entry = engines_.find(key);
        if (entry != engines_.end() && !entry->second) std::swap(entry->second, *built);
        if (*built) builder_.submit([built] { built->reset(); }, {});
      });
}

// A split loses nothing that the solver before has learnt.
void SolverLane::change_over_to(const EngineKey& key) {
  const auto entry = engines_.find(key);
  const EnginePtr next = entry != engines_.end() ? entry->second : nullptr;
  const bool is_same_model = std::exchange(last_used_, key).first == key.first;
  if (next == last_engine_) return;
  const auto former = std::make_shared<EnginePtr>(std::exchange(last_engine_, next));
  if (!*former) return;
  worker_.submit(
      [former, heir = is_same_model ? next : nullptr] {
        if (heir) heir->estimator.take_over_from((*former)->estimator);
      },
      [this, former](Instant) { setup_.analyser.submit([former] { former->reset(); }, {}); });
}

bool SolverLane::is_ready_for(const switching::Setting& setting) const {
  const auto entry = engines_.find(setting.key());
  return entry != engines_.end() && entry->second;
}

void SolverLane::start_ahead(node::Worker& worker, const switching::Setting& setting, bool& running,
                             std::function<void(Engine&)> step) {
  if (!is_ready_for(setting) || std::exchange(running, true)) return;
  worker.submit([step = std::move(step), engine = engines_[setting.key()]] { step(*engine); },
                [&running](Instant) { running = false; });
}

void SolverLane::solve_ahead(Slot slot, const std::shared_ptr<const SlotInput>& input) {
  if (ahead_ || !is_ready_for(*input->setting)) return;
  ahead_input_ = input;
  ahead_remembered_ = recall_for(*input);
  change_over_to(input->setting->key());
  stop_ahead_ = {};
  start_ahead(worker_, *input->setting, ahead_,
              [this, slot, input, remembered = ahead_remembered_, lessons = lessons_for(*input),
               stop = stop_ahead_.get_token()](Engine& engine) {
                trace::mark(trace::Step::ahead_began, slot);
                engine.catch_up(setup_.steps, lessons, input->readings.time);
                const estimation::StatePtr state =
                    engine.estimator.solve_ahead(input->readings, &remembered, stop);
                if (!stop.stop_requested()) engine.pack({slot, 1}, label(), state, *input);
                trace::mark(trace::Step::ahead_ended, slot);
              });
}

void SolverLane::solve_signed_ahead(node::Worker& beside, Slot slot,
                                    const std::shared_ptr<const SlotInput>& input) {
  start_ahead(beside, *input->setting, signed_ahead_,
              [slot, input, remembered = recall_for(*input)](Engine& engine) {
                trace::mark(trace::Step::signed_began, slot);
                engine.estimator.solve_signed_ahead(input->readings, &remembered);
                trace::mark(trace::Step::signed_ended, slot);
              });
}

void SolverLane::solve(agreement::Key key, std::shared_ptr<const SlotInput> input) {
  MERIDIAN_CHECK(!std::exchange(busy_, true));
  setup_.checks += 1;
  solving_ = key;
  stop_solve_ = {};
  const auto guess = std::exchange(ahead_input_, nullptr);
  using enum HeadStartRecord::Outcome;
  estimation::Remembered recalled = recall_for(*input);
  const bool stands = guess && have_same_stations(guess->readings, input->readings) &&
                      recalled.solves_like(ahead_remembered_);
  const bool hinders = guess && !stands && ahead_;
  if (hinders) stop_ahead_.request_stop();
  record_.note(stands ? stood : hinders ? hindered : none);
  // A head start has heard its own, and a later one would only void it.
  std::vector<estimation::Lesson> news = stands ? std::vector<estimation::Lesson>() : lessons_for(*input);
  struct Job {
    std::shared_ptr<const SlotInput> input;
    EnginePtr engine, former;
    agreement::Value value;
    estimation::StatePtr state;
    estimation::Lesson lesson;
  };
  EnginePtr former =
      !is_ready_for(*input->setting) && last_used_.first == input->model->hash ? last_engine_ : nullptr;
  change_over_to(input->setting->key());
  last_input_ = input;
  EnginePtr engine = engines_[last_used_];
  auto job = std::make_shared<Job>(Job{std::move(input), std::move(engine), std::move(former), {}, {}, {}});
  worker_.submit_with_epilogue(
      [this, job, key, stop = stop_solve_.get_token(), remembered = std::move(recalled),
       lessons = std::move(news), is_confirmed = setup_.is_confirmed(key.slot, *job->input->setting)] {
        const SlotInput& slot = *job->input;
        if (!job->engine) job->engine = std::make_shared<Engine>(*slot.setting, options());
        if (const EnginePtr before = std::move(job->former))
          job->engine->estimator.take_over_from(before->estimator);
        job->engine->catch_up(setup_.steps, lessons, slot.readings.time);
        job->state = job->engine->conclude(key, slot.readings, remembered, stop);
        if (!job->state) return;
        if (key.version == 1) job->lesson = job->engine->estimator.lesson();
        job->value = job->engine->pack(key, label(),
                                       is_confirmed ? job->state : with_unconfirmed_model(*job->state), slot);
        if (key.version == 1) trace::mark(trace::Step::packed, key.slot);
      },
      [this, job, key](Instant now) {
        busy_ = false;
        EnginePtr& kept = engines_[job->input->setting->key()];
        if (!kept) kept = job->engine;
        if (!last_engine_) last_engine_ = job->engine;
        if (job->state)
          recollection_.on_solved(*job->input->model, job->input->readings.time, job->state->findings,
                                  job->input->readings.switched());
        on_solved_(now, key, job->value);
        setup_.lessons.teach(job->input->setting->key(), std::move(job->lesson));
        setup_.steps.save_if_due();
      },
      [job, key, &steps = setup_.steps] {
        job->engine->estimator.remember();
        if (key.version == 1 && steps.wants_newer(job->input->readings.time))
          steps.keep(job->engine->estimator.learnt_steps());
        if (key.version == 1) trace::mark(trace::Step::remembered, key.slot);
      });
}

}  // namespace meridian::estimator
