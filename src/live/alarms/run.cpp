#include "alarms/run.hpp"

#include <numeric>

#include "alarms/packing.hpp"
#include "analytics/memory_codec.hpp"

namespace meridian::alarms {
namespace {

constexpr std::uint8_t head_format = 2;
constexpr Duration warm_up = 1s;
constexpr int angles_rate_least = 3;  // For them to give a frequency by themselves.
// A span lasts at least so long before a change of its blind spots ends it: if they come or go, and
// otherwise.
constexpr Duration spot_lasts = 5s, same_spots_last = 1min;

analytics::Column measured_hz_in(const client::Estimate& estimate, const grid::Network& network) {
  analytics::Column hz;
  hz.reserve(network.buses.size());
  for (const grid::Bus& bus : network.buses) {
    const wire::AreaFrequency* measured = estimate.frequency_at(bus.number, bus.area);
    hz.push_back(measured != nullptr ? measured->hz : NAN);
  }
  return hz;
}

bool is_all_dark(const client::Estimate& estimate) {
  return estimate.counts[static_cast<int>(estimation::BusStatus::unobservable)] ==
         std::reduce(estimate.counts.begin(), estimate.counts.end());
}

}  // namespace

Run::Run(Options options, std::vector<Event> open, Instant last)
    : options_(options), detectors_({}, options.model_error, options.team) {
  for (const Event& event : open) open_.insert(event.id);
  detectors_.reopen(std::move(open), last);
}

Run::Run(Options options, std::string_view head)
    : options_(options), detectors_({}, options.model_error, options.team) {
  const Bytes bytes = unpack(head, head_format);
  Reader in(bytes);
  analytics::recall(in, *this);
  for (const logbook::Entry& entry : in.read<std::vector<logbook::Entry>>()) news_.merge(entry);
  detectors_.restore(in.rest());
}

std::string Run::head() {
  flush_watched();
  Bytes bytes;
  Writer out(bytes);
  analytics::remember(out, *this);
  analytics::remember(out, news_.by_place() | std::views::values);
  out.raw(detectors_.memory());
  return pack(bytes, head_format);
}

void Run::set_limits(const StoredLimits& limits) {
  detectors_.set_table(limits.read());
  edition_ = limits.edition;
}

bool Run::look_at(const Sighting& sighting) {
  const auto& [model, estimate] = sighting;
  if (!model) return false;
  const bool is_new = estimate.time > last();
  if (!states_ || states_->model()->hash != model->hash) states_.emplace(model);
  const grid::ModelPtr fitted = nominal_.fit(model, estimate.frequencies);
  if (options_.rate.per_second < angles_rate_least)
    detectors_.set_measured_hz(measured_hz_in(estimate, model->network));
  CellId cells = 0;
  std::map<std::string, Event>
      told;  // Versions of one timestamp can't be told apart, so only the last counts.
  const auto add = [&](CellId cell, const estimation::State& state) {
    ++cells;
    for (Event& event :
         detectors_.add(fitted, sighting.estimate.time, cell, state, sighting.estimate.switched))
      told[event.id] = std::move(event);
  };
  states_->for_each(estimate, add, options_.team);
  for (const auto& [id, event] : told) {
    news_.merge(entry_of(event));
    if (event.ended) {
      open_.erase(id);
    } else {
      open_.insert(id);
    }
  }
  const bool has_new_past = std::exchange(compares_since_, detectors_.compares_since()) != compares_since_;
  if (is_new && has_new_past) {
    flush_watched();
    watched_.span = {.until = {}};
  }
  if (!is_new || cells < model->cells.count() || is_all_dark(estimate)) return false;
  note_watched(estimate.time);
  return true;
}

void Run::note_watched(Instant time) {
  std::vector<analytics::BlindSpot> spots;
  for (const analytics::BlindSpot& spot : detectors_.blind_spots()) {
    if (spot.is_dark()) {
      note_dark(time, spot);
    } else {
      spots.push_back(spot);
    }
  }
  logbook::Span& span = watched_.span;
  const bool is_broken = time - span.until > step_max(options_.rate);
  const Duration lasts = spots.empty() == watched_.blind_spots.empty() ? same_spots_last : spot_lasts;
  if (is_broken || (time - span.from > lasts && spots != watched_.blind_spots)) {
    flush_watched();
    watched_ = {{is_broken ? time + warm_up : span.until - judged_after}};
  }
  span.until = time;
  if (spots != watched_.blind_spots) analytics::widen(watched_.blind_spots, spots);
}

// The detectors look for dark buses once a second, in the last two.
void Run::note_dark(Instant time, const analytics::BlindSpot& spot) {
  logbook::Span& span = darkness_.span;
  std::vector<analytics::BlindSpot>& all = darkness_.blind_spots;
  if (time - span.until < 1s && std::ranges::includes(all.front().buses, spot.buses)) return;
  const bool is_old = time - span.from > same_spots_last;
  if (all.empty() || (is_old && (time - span.until > spot_lasts || spot != all.front())))
    darkness_ = {{time - 2s}};
  span.until = time;
  analytics::widen(all, std::span(&spot, 1));
  news_.merge(darkness_entry(darkness_));
}

void Run::flush_watched() {
  if (watched_.span.until > watched_.span.from) news_.merge(entry_of(watched_));
}

void Run::end_stray(Event event) { news_.merge(entry_of(ended_unseen(std::move(event), last()))); }

}  // namespace meridian::alarms
