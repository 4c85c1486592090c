#include "analytics/detectors.hpp"

#include "analytics/faults.hpp"
#include "analytics/islands.hpp"
#include "analytics/limits.hpp"
#include "analytics/losses.hpp"
#include "analytics/oscillations.hpp"
#include "analytics/trips.hpp"

namespace meridian::analytics {

struct Detectors::Parts {
  void finish_tick(Bulletin& bulletin) {
    history.add(std::move(*builder).finish());
    builder.reset();
    // The four share no state, and tell in one order however many threads there are.
    std::vector<Bulletin> own(4, Bulletin(last));
    team->run(4, [&](int task) {
      if (task == 0) oscillations.on_tick(history, table.oscillation_least_mw, *team, own[3]);
      if (task == 1) find_steps(own[0]);
      if (task == 2) islands.on_tick(history, own[1]);
      if (task == 3)
        std::ranges::for_each(limits, [&](LimitWatch& limit) { limit.on_tick(history, own[2]); });
    });
    trips.tell_new(islands, own[2]);
    for (Bulletin& one : own) {
      for (Event& event : one.take()) bulletin.tell(event);
    }
  }

  void find_steps(Bulletin& bulletin) {
    faults.on_tick(history, bulletin);
    trips.on_tick(history, word, bulletin);
    losses.follow_frequency(history, bulletin);
    if (const StepWindow window(history); window.is_filled()) {
      const FlowChanges changes(*equipment, window);
      trips.search_unseen(changes, word);
      losses.search(history, changes,
                    table.loss_least_mw.value_or(std::clamp(equipment->load_mw / 100, 10.0, 100.0)),
                    bulletin);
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
        if (const auto watch = std::ranges::find(limits, event.limit, &LimitWatch::name);
            watch != limits.end())
          return watch->adopt(event);
        if (!std::exchange(event.ended, last)) bulletin.tell(event);
    }
  }

  Team alone{1};
  Team* team = &alone;
  std::vector<Event> to_adopt;
  AlarmTable table;
  double model_error = 0;
  std::optional<Digest> table_fitted_to;  // A model.
  EquipmentPtr equipment;
  Instant last;
  std::optional<TickBuilder> builder;
  History history;
  SwitchingWord word;

  FaultDetector faults;
  TripDetector trips;
  IslandDetector islands;
  LossDetector losses;
  std::vector<LimitWatch> limits;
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

void Detectors::adopt(const Event& event) {
  std::erase_if(parts_->to_adopt, [&](const Event& earlier) { return earlier.id == event.id; });
  parts_->to_adopt.push_back(event);
}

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
  for (Event& event : std::exchange(parts.to_adopt, {})) {
    // Whoever told it may be ahead.
    event.updated < time ? parts.adopt(std::move(event), bulletin)
                         : parts.to_adopt.push_back(std::move(event));
  }
  if (!parts.builder) {
    if (!parts.equipment || parts.equipment->model->hash != model->hash) {
      parts.equipment = std::make_shared<Equipment>(model, parts.model_error);
      parts.history.adopt(parts.equipment);
    }
    parts.builder.emplace(parts.equipment, time);
  }
  // A tick has one model.
  if (parts.equipment->model->hash == model->hash) {
    parts.builder->add(time, cell, state, switched);
    parts.word.follow(parts.equipment->model, switched);
  }
  return bulletin.take();
}

}  // namespace meridian::analytics
