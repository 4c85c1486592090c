#include "analytics/detectors.hpp"

#include "analytics/disturbances.hpp"
#include "analytics/faults.hpp"
#include "analytics/islands.hpp"
#include "analytics/limits.hpp"
#include "analytics/losses.hpp"
#include "analytics/memory_codec.hpp"
#include "analytics/oscillations.hpp"
#include "analytics/trips.hpp"

namespace meridian::analytics {

struct Detectors::Parts {
  [[nodiscard]] Bulletin new_bulletin() const {
    return {last, gap, {equipment, equipment ? &equipment->captions : nullptr}};
  }

  void finish_tick(Bulletin& bulletin) {
    Tick tick = std::move(*builder).finish();
    if (!builders_hz.empty()) tick.measured_hz = std::move(builders_hz);
    history.add(std::move(tick));
    builder.reset();
    const Slot index = history.newest().index;
    if (std::exchange(spotted_second, index / tick_rate.per_second) != index / tick_rate.per_second ||
        history.aged(3 * tick_rate.per_second, 2 * tick_rate.per_second).empty())
      blind_spots = find_blind_spots(history);
    if (index <= judged_tick) return;
    judged_tick = index;
    // The three share no state, and tell in one order however many threads there are.
    std::vector<Bulletin> own(4, new_bulletin());
    const bool may_rejoin = islands.may_rejoin();
    team->run(3, [&](int task) {
      if (task == 0) oscillations.on_tick(history, table.oscillation_least_mw, *team, own[3]);
      if (task == 1) find_steps(may_rejoin, own[0]);
      if (task == 2) watch_islands_and_limits(own[1]);
    });
    trips.tell_new(islands, own[2]);
    for (Bulletin& one : own) {
      for (const Event& event : one.told()) note_named(event);
      bulletin.pass_on(one);
    }
    disturbances.tell_unnamed(history, [this](Instant time) { return may_get_a_name(time); }, bulletin);
  }

  [[nodiscard]] bool may_get_a_name(Instant time) const {
    return losses.holds_back(time) || trips.suspects(time) ||
           std::ranges::any_of(limits, [&](const auto& entry) {
             return entry.second.follows_steps() && entry.second.has_delay_running_from(time);
           });
  }

  // That it can have made a bus take or give. A branch that is only doubted may stand for another near it.
  // A voltage's alarm says nothing of the flows, but for what loads shed as they follow its square.
  [[nodiscard]] double most_mw_of(const Event& event) const {
    if (event.kind == Kind::limit && limits.at(event.limit).limit().quantity == Quantity::voltage) {
      double load_pu = 0;
      for (const BusNumber number : event.buses) {
        if (const BusIndex bus = equipment->topology.find_bus(number); bus >= 0)
          load_pu = std::max(load_pu, std::abs(equipment->network.buses[bus].load_pu.real()));
      }
      return load_pu * std::abs(1 - event.value * event.value) * equipment->network.base_mva;
    }
    const std::optional<grid::BranchEnd> end =
        event.kind == Kind::line_trip ? equipment->find_end(*event.bus, event.branch) : std::nullopt;
    if (event.kind == Kind::limit || (end && history.newest().has(end->branch, branch_flag::doubted)))
      return no_value;
    return event.mw + std::fmax(event.addenda.mw_error, 0);
  }

  void note_named(const Event& event) {
    if (event.kind == Kind::oscillation) return;
    const auto note = [&](Instant time) {
      disturbances.note({time, event.buses, most_mw_of(event), history.newest().first});
    };
    if (event.kind == Kind::limit) {
      const LimitWatch& watch = limits.at(event.limit);
      if (!watch.follows_steps() || event.buses.empty()) return;
      if (event.ended) note(*event.ended - watch.limit().delay);
    }
    if (event.raised == last) note(event.began);
    if (event.caveats.rejoined) note(*event.caveats.rejoined);
    if (event.kind != Kind::line_trip || !event.ended) return;
    // It is ended when its flow steps back, or else once it has been seen closed for a second.
    note(*event.ended - (event.addenda.seems_closed ? 0s : 1s));
  }

  void watch_islands_and_limits(Bulletin& bulletin) {
    islands.on_tick(history, bulletin);
    Gauges gauges(history, islands, word);
    for (auto& [name, limit] : limits) limit.on_tick(gauges, bulletin);
  }

  void find_steps(bool may_rejoin, Bulletin& bulletin) {
    faults.on_tick(history, bulletin);
    trips.on_tick(history, word, bulletin);
    losses.follow_frequency(history, bulletin);
    if (const StepWindow window(history); window.is_filled()) {
      const FlowChanges changes(*equipment, window);
      trips.search_undoubted(changes, word, losses, bulletin);
      const double least_mw = table.loss_least_mw.value_or(std::clamp(equipment->load_mw / 100, 10.0, 100.0));
      losses.search(history, changes, least_mw, may_rejoin, bulletin);
      disturbances.search(changes, least_mw);
      trips.search_doubted(changes, word, losses);
    }
  }

  void reopen(Event event, Bulletin& bulletin) {
    if (event.kind == Kind::generation_loss || event.kind == Kind::load_loss) return losses.reopen(event);
    if (event.kind == Kind::line_trip) return trips.reopen(event);
    if (event.kind == Kind::oscillation) return oscillations.reopen(event, last);
    if (event.kind == Kind::island) {
      trips.reopen(event);
      return islands.reopen(event, last);
    }
    if (const auto watch = limits.find(event.limit); watch != limits.end())
      return watch->second.reopen(event);
    bulletin.end(event, last);
  }

  void note_time(Instant time) {
    if (last != Instant{} && time - last > Gap::length_least)
      gap = {last - gap.until < looks_back ? gap.from : last, time};
    last = time;
  }

  Team alone{1};
  Team* team = &alone;
  AlarmTable table;
  double model_error = 0;
  std::optional<Digest> table_fitted_to;  // A model.
  EquipmentPtr equipment;
  Instant added;  // The time of the previous estimate.
  std::optional<TickBuilder> builder;
  Column next_hz, builders_hz;
  History history;
  SwitchingWord word;
  std::vector<BlindSpot> blind_spots;
  Slot spotted_second = 0;

  Instant last;
  Slot judged_tick = 0;
  Gap gap;  // The latest, with those shortly before it.
  std::vector<Event> to_reopen;
  FaultDetector faults;
  TripDetector trips;
  IslandDetector islands;
  LossDetector losses;
  LimitWatches limits;
  OscillationDetector oscillations;
  DisturbanceDetector disturbances;
  // With the limits that aren't idle, this is the memory.
  MERIDIAN_FIELDS(last, judged_tick, gap, to_reopen, faults, trips, islands, losses, oscillations,
                  disturbances)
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

Bytes Detectors::memory() const {
  Bytes bytes;
  Writer out(bytes);
  remember(out, *parts_);
  for (const auto& [name, watch] : parts_->limits) {
    if (!watch.is_idle()) remember(out, watch);
  }
  return bytes;
}

void Detectors::restore(ByteView memory) {
  Reader in(memory);
  recall(in, *parts_);
  while (!in.done()) {
    LimitWatch watch{{}};
    recall(in, watch);
    parts_->limits.emplace(watch.limit().name, watch);
  }
}

void Detectors::reopen(std::vector<Event> open, Instant last) {
  std::ranges::stable_sort(open, {}, &Event::began);
  parts_->to_reopen = std::move(open);
  parts_->last = last;
  parts_->judged_tick = tick_of(last) - 1;
}

Instant Detectors::last() const { return parts_->last; }

const std::vector<BlindSpot>& Detectors::blind_spots() const { return parts_->blind_spots; }

void Detectors::set_measured_hz(Column hz) { parts_->next_hz = std::move(hz); }

Instant Detectors::compares_since() const { return parts_->history.began(); }

std::vector<Event> Detectors::add(const grid::ModelPtr& model, Instant time, CellId cell,
                                  const estimation::State& state, const wire::Switched& switched) {
  Parts& parts = *parts_;
  if (time < parts.added) return {};
  parts.added = time;
  const bool is_new = time > parts.last;
  if (is_new) parts.note_time(time);
  Bulletin bulletin = parts.new_bulletin();
  if (is_new && std::exchange(parts.table_fitted_to, model->hash) != model->hash) {
    parts.table.find_names_in(model->network);
    fit_watches(parts.limits, parts.table, time, bulletin);
    for (Event& event : std::exchange(parts.to_reopen, {})) parts.reopen(std::move(event), bulletin);
  }
  if (parts.builder && parts.builder->index() != tick_of(time)) parts.finish_tick(bulletin);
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
  return bulletin.take();
}

}  // namespace meridian::analytics
