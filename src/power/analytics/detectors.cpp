#include "analytics/detectors.hpp"

#include <span>

#include "analytics/faults.hpp"
#include "analytics/islands.hpp"
#include "analytics/limits.hpp"
#include "analytics/losses.hpp"
#include "analytics/oscillations.hpp"
#include "analytics/trips.hpp"

namespace meridian::analytics {

struct Detectors::Parts {
  void finish_tick(Bulletin& bulletin) {
    Tick tick = std::move(*builder).finish();
    if (!builders_hz.empty()) tick.measured_hz = std::move(builders_hz);
    history.add(std::move(tick));
    builder.reset();
    // The three share no state, and tell in one order however many threads there are.
    std::vector<Bulletin> own(4, Bulletin(last));
    team->run(3, [&](int task) {
      if (task == 0) oscillations.on_tick(history, table.oscillation_least_mw, *team, own[3]);
      if (task == 1) find_steps(own[0]);
      if (task == 2) watch_islands_and_limits(own[1]);
    });
    trips.tell_new(islands, own[2]);
    for (Bulletin& one : own) {
      for (Event& event : one.take()) bulletin.tell(event);
    }
  }

  void watch_islands_and_limits(Bulletin& bulletin) {
    islands.on_tick(history, bulletin);
    Gauges gauges(history, islands);
    held_count = 0;
    for (auto& [name, limit] : limits) {
      limit.on_tick(gauges, bulletin);
      held_count += limit.held_count();
    }
  }

  void find_steps(Bulletin& bulletin) {
    faults.on_tick(history, bulletin);
    trips.on_tick(history, word, bulletin);
    losses.follow_frequency(history, bulletin);
    if (const StepWindow window(history); window.is_filled()) {
      const FlowChanges changes(*equipment, window);
      trips.search_undoubted(changes, word, losses, bulletin);
      losses.search(history, changes,
                    table.loss_least_mw.value_or(std::clamp(equipment->load_mw / 100, 10.0, 100.0)),
                    bulletin);
      trips.search_doubted(changes, word, losses);
    }
  }

  void take_up_others_work(Bulletin& bulletin) {
    // A standby goes over past estimates. A vigil that began after them must not yet replace the one that
    // knows how long their buses had been outside.
    auto begun = to_resume.end();
    while (begun != to_resume.begin() && std::prev(begun)->second.from > last) --begun;
    for (const auto& [all, vigil] : std::span(to_resume.begin(), begun)) {
      holding.clear();
      for (auto& [name, watch] : limits) watch.resume({}, vigil);
      for (const RunningDelays& delays : all) {
        if (const auto watch = limits.find(delays.limit); watch != limits.end())
          watch->second.resume(delays, vigil);
        if (!delays.held.empty()) holding.push_back(delays.limit);
      }
    }
    to_resume.erase(to_resume.begin(), begun);
    for (const std::string& name : holding) {
      const auto watch = limits.find(name);
      if (watch == limits.end()) continue;
      for (const auto& [from, until] : vigils) watch->second.leave_to({from, until});
    }
    std::vector<Event> events = std::exchange(to_adopt, {});
    std::map<std::string, const Event*> newest;
    for (const Event& event : events) newest[event.id] = &event;
    for (Event& event : events) {
      if (newest[event.id] != &event) continue;
      // Whoever told it may be ahead, or have limits that are yet to come here.
      event.updated < last&& event.progress.edition <= table.edition ? adopt(std::move(event), bulletin)
                                                                     : to_adopt.push_back(std::move(event));
    }
  }

  void adopt(Event event, Bulletin& bulletin) {
    switch (event.kind) {
      case Kind::generation_loss:
      case Kind::load_loss:
        return losses.adopt(event);
      case Kind::line_trip:
        return trips.adopt(event);
      case Kind::fault:
        return;
      case Kind::island:
        trips.adopt(event);
        return islands.adopt(event);
      case Kind::oscillation:
        return oscillations.adopt(event);
      case Kind::limit:
        if (const auto watch = limits.find(event.limit); watch != limits.end())
          return watch->second.adopt(event);
        if (!std::exchange(event.ended, last)) bulletin.tell(event);
    }
  }

  Team alone{1};
  Team* team = &alone;
  std::vector<Event> to_adopt;
  std::vector<std::pair<std::vector<RunningDelays>, Vigil>> to_resume;
  std::vector<std::string> holding;   // The limits of which the last of those had an alarm held back.
  std::map<Instant, Instant> vigils;  // The recent ones, each from and until.
  std::size_t held_count = 0;
  AlarmTable table;
  double model_error = 0;
  std::optional<Digest> table_fitted_to;  // A model.
  EquipmentPtr equipment;
  Instant last;
  std::optional<TickBuilder> builder;
  Column next_hz, builders_hz;
  History history;
  SwitchingWord word;

  FaultDetector faults;
  TripDetector trips;
  IslandDetector islands;
  LossDetector losses;
  LimitWatches limits;
  OscillationDetector oscillations;
};

Detectors::Detectors(AlarmTable table, double model_error, Team* team) : parts_(std::make_unique<Parts>()) {
  if (team != nullptr) parts_->team = team;
  parts_->model_error = model_error;
  set_table(std::move(table));
}
Detectors::~Detectors() = default;

void Detectors::set_table(AlarmTable table) {
  parts_->table = std::move(table);
  parts_->table_fitted_to.reset();
}

void Detectors::adopt(const Event& event) { parts_->to_adopt.push_back(event); }

std::vector<RunningDelays> Detectors::running_delays() const {
  std::vector<RunningDelays> all;
  for (const auto& [name, limit] : parts_->limits) {
    if (RunningDelays delays = limit.running_delays();
        !delays.starts.empty() || !delays.returns.empty() || !delays.held.empty())
      all.push_back(std::move(delays));
  }
  return all;
}

void Detectors::resume(std::vector<RunningDelays> delays, Vigil vigil) {
  parts_->to_resume.emplace_back(std::move(delays), vigil);
}

std::size_t Detectors::held_count() const { return parts_->held_count; }

void Detectors::leave_to(Vigil vigil) {
  std::erase_if(parts_->vigils, [&](const auto& one) { return one.second < parts_->last - 2min; });
  Instant& until = parts_->vigils[vigil.from];
  until = std::max(until, vigil.until);
}

void Detectors::set_measured_hz(Column hz) { parts_->next_hz = std::move(hz); }

Instant Detectors::compares_since() const { return parts_->history.began(); }

std::vector<Event> Detectors::add(const grid::ModelPtr& model, Instant time, CellId cell,
                                  const estimation::State& state, const wire::Switched& switched) {
  Parts& parts = *parts_;
  if (time < parts.last) return {};
  parts.last = time;
  Bulletin bulletin(time);
  if (std::exchange(parts.table_fitted_to, model->hash) != model->hash) {
    parts.table.find_names_in(model->network);
    fit_watches(parts.limits, parts.table, time, bulletin);
  }
  // After a gap that tick is old, and must not judge the events that others have told since.
  if (parts.builder && parts.builder->index() != tick_of(time)) parts.finish_tick(bulletin);
  parts.take_up_others_work(bulletin);
  if (!parts.builder) {
    if (!parts.equipment || parts.equipment->model->hash != model->hash) {
      parts.equipment = std::make_shared<Equipment>(model, parts.model_error);
      parts.history.adopt(parts.equipment);
    }
    parts.builder.emplace(parts.equipment, time, parts.history.newest_if_any());
    parts.builders_hz = std::exchange(parts.next_hz, {});
  }
  // A tick has one model.
  if (parts.equipment->model->hash == model->hash) {
    parts.builder->add(time, cell, state, switched);
    parts.word.follow(parts.equipment->model, switched);
  }
  std::vector<Event> events = bulletin.take();
  for (Event& event : events) {
    if (event.kind == Kind::limit) event.progress.edition = parts.table.edition;
  }
  return events;
}

}  // namespace meridian::analytics
