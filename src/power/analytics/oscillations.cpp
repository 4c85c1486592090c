#include "analytics/oscillations.hpp"

#include <fmt/format.h>

#include "analytics/energy_flow.hpp"

namespace meridian::analytics {
namespace {

constexpr double poor_damping = 0.05, alarming_damping = 0.03, driven_damping = 0.015;
constexpr int looks_least = 3;
constexpr Duration retold_every = 5s, gone_after = 5s, bridged_gap_max = 3s;
constexpr Duration history_span = History::ticks_max * 1s / tick_rate.per_second;

// For how long the flow of an oscillation's branch has been unknown: now, and at most in the history.
struct Blindness {
  Duration present{}, longest{};
};

Blindness blindness_to(const History& history, const Event& event) {
  const Equipment& equipment = history.equipment();
  const std::optional<grid::BranchEnd> end = equipment.find_end(event.buses.front(), event.branch);
  if (!end) return {};
  Blindness blind;
  Instant known = tick_rate.time_of(history.newest().index - History::ticks_max);
  for (const Tick& tick : history.aged(History::ticks_max)) {
    blind.longest = std::max(blind.longest, tick.first - known);
    if (!std::isnan(tick.p_from_pu[end->branch]) && !tick.has(end->branch, branch_flag::unread))
      known = tick.first;
  }
  const Tick& now = history.newest();
  const grid::Branch& branch = equipment.network.branches[end->branch];
  blind.present = now.first - known;
  const bool is_off = now.state_of(end->branch) == branch_flag::open || !branch.in_service ||
                      ((now.bus_flags[branch.from] | now.bus_flags[branch.to]) & bus_flag::dead) != 0;
  return is_off ? Blindness{} : blind;
}

// From when the event's branch shows under a third of its swing, going by the last few cycles. Nothing if it
// shows more, or wasn't read.
std::optional<Instant> calm_since(const History& history, const Event& event) {
  const Equipment& equipment = history.equipment();
  const std::optional<grid::BranchEnd> end = equipment.find_end(event.buses.front(), event.branch);
  const Slot length = std::lround(tick_rate.per_second * std::max(2.0, std::ceil(2 * event.hz)) / event.hz);
  const Ticks ticks = history.aged(length);
  if (!end || event.hz > traced_highest_hz) return std::nullopt;
  const double rad = 2 * std::numbers::pi * event.hz / tick_rate.per_second;
  for (Column Tick::* column : {&Tick::p_from_pu, &Tick::q_from_pu}) {
    Complex sum;
    int count = 0;
    for (std::size_t at = 1; at < ticks.size(); ++at) {
      const double step = (ticks[at].*column)[end->branch] - (ticks[at - 1].*column)[end->branch];
      if (std::isnan(step)) continue;
      sum += step * std::polar(1.0, rad * static_cast<double>(ticks[at].index - ticks.front().index));
      ++count;
    }
    const double mw = 2 * std::abs(sum) / count / std::sin(rad / 2) * equipment.network.base_mva;
    if (2L * count < length || mw > event.mw / 3) return std::nullopt;
  }
  return ticks.front().first;
}

// A tone is traced over a span of T, into which another leaks by up to 1 / (π Δf T) of its size. With much of
// that, the flows of energy would lead to the other's source.
bool is_overshadowed(const Oscillation& one, std::span<const Oscillation> all) {
  constexpr double leak_share_max = 0.4;
  const double span_s = to_seconds(one.ticks.back().first - one.ticks.front().first);
  return std::ranges::any_of(all, [&](const Oscillation& other) {
    const double apart_hz = std::abs(other.hz - one.hz);
    return apart_hz >= one_oscillation_within_hz &&
           other.last_amplitude_pu > leak_share_max * one.amplitude_pu * std::numbers::pi * apart_hz * span_s;
  });
}

std::string place_of(const Equipment& equipment, const Source& source) {
  return fmt::format("{} bus {}", source.has_rivals ? "at or near" : "at",
                     equipment.captions.bus(source.bus));
}

constexpr std::string_view beat_lead = " It beats with another";

std::string describe_beat(const Equipment& equipment, const Oscillation& found) {
  const std::vector<Source> sources =
      trace_motion(equipment, found.ticks, found.beat_hz, found.hz, Drive::steady).sources;
  return fmt::format(
      "{} of {:.3f} Hz and {:.0f} {}{}.", beat_lead, found.beat_hz,
      2 * found.beat_amplitude_pu * equipment.network.base_mva, found.is_reactive ? "Mvar" : "MW",
      sources.empty() ? "" : ", whose likeliest source is " + place_of(equipment, sources.front()));
}

void describe_oscillation(const History& history, const Oscillation& found, bool is_overshadowed,
                          Event& event) {
  const Equipment& equipment = history.equipment();
  const bool is_measured = found.shows_damping();
  const Drive drive = found.is_steady || (is_measured && found.damping < driven_damping) ? Drive::steady
                      : is_measured                                                      ? Drive::none
                                                                                         : Drive::unknown;
  const bool is_traced = found.hz <= traced_highest_hz;
  Motion motion =
      trace_motion(equipment, found.ticks, found.seeming_hz, found.beat_hz, is_traced ? drive : Drive::none);
  if (!is_traced) motion.shape.clear();
  if (is_overshadowed) motion.sources.clear();
  // A natural swing can be steady by chance, but then it has no source.
  event.damping = is_measured || (found.is_steady && !motion.sources.empty()) ? found.damping : no_value;
  const bool is_alarming = event.damping < alarming_damping || !motion.sources.empty();
  event.severity = std::max(event.severity, is_alarming ? Severity::alarm : Severity::warning);
  const BusIndex seen_at = equipment.network.branches[found.branch].from;
  if (event.evidence != Evidence::confirmed)
    event.evidence = weigh_evidence(motion.is_confirmed, equipment, history.aged(15), {seen_at});
  // A source that has shown stands until another does, unless it may have been that of a second swing.
  if (!motion.sources.empty() || !std::isnan(found.beat_hz)) {
    event.sources = std::move(motion.sources);
    const bool is_placed = !event.sources.empty() && !event.sources.front().has_rivals;
    event.bus = is_placed ? std::optional(event.sources.front().bus) : std::nullopt;
  }
  event.branch = equipment.name_of(found.branch);
  event.buses = {equipment.number_of(seen_at)};
  // A fast one's size is of its last seconds alone.
  event.mw = std::fmax(2 * found.amplitude_pu * equipment.network.base_mva, is_traced ? 0 : event.mw);
  event.shape = std::move(motion.shape);
  event.hz = found.hz;
  const bool has_damping = !std::isnan(event.damping);
  event.text = fmt::format(
      "An oscillation of {:.2f} Hz{} swings branch {} by {:.0f} {} peak to peak.", event.hz,
      has_damping ? fmt::format(" with {:.1f}% damping", std::round(1000 * event.damping) / 10 + 0.0) : "",
      equipment.captions.branch(found.branch), event.mw, found.is_reactive ? "Mvar" : "MW");
  if (is_measured)
    event.text += fmt::format(" The damping's standard error is {:.1f} points.",
                              std::ceil(1000 * found.damping_error) / 10);
  if (!event.sources.empty()) {
    event.text += fmt::format(" Its likeliest source is {}.", place_of(equipment, event.sources.front()));
  } else if (!has_damping) {
    event.text += " The readings show neither its damping nor a source, so it may be a natural swing.";
  } else if (drive == Drive::steady) {
    event.text += " The readings don't show its source.";
  }
  if (!std::isnan(found.beat_hz)) event.text += describe_beat(equipment, found);
}

bool is_harmonic(double hz, double of_hz) {
  const double times = std::round(hz / of_hz);
  return times >= 2 && times <= 11 && std::abs(hz - times * of_hz) < 0.003 * (times + 1);
}

// Two plants may swing at frequencies that happen to be in such a ratio.
bool may_be_one(const Event& fundamental, const Event& harmonic) {
  return harmonic.sources.empty() || harmonic.mw < fundamental.mw / 2 ||
         (!fundamental.sources.empty() &&
          std::ranges::count(harmonic.sources, fundamental.sources.front().bus, &Source::bus) > 0);
}

}  // namespace

// A fast swing's image stays in the history after the single estimates that gave it away have left. A swing
// that is slow enough to be traced is found without its images.
std::vector<Oscillation> OscillationDetector::without_images(std::vector<Oscillation> found, Instant now) {
  std::erase_if(images_, [&](const auto& image) { return now - image.first > history_span; });
  std::erase_if(found, [&](const Oscillation& one) {
    if (one.seeming_hz == one.hz)
      return std::ranges::any_of(images_, [&](const auto& image) {
        return std::abs(image.second - one.hz) < one_oscillation_within_hz;
      });
    images_.emplace_back(now, one.seeming_hz);
    return one.hz <= traced_highest_hz;
  });
  return found;
}

OscillationDetector::Watched* OscillationDetector::fundamental_of(double hz) {
  const auto found = std::ranges::find_if(
      watched_, [&](const Watched& one) { return !one.event.id.empty() && is_harmonic(hz, one.hz); });
  return found != watched_.end() ? &*found : nullptr;
}

// A harmonic shows sooner than its fundamental, which then takes over its event.
void OscillationDetector::tell(Watched& one, Bulletin& bulletin) {
  Event& event = one.event;
  for (Watched& other : watched_) {
    if (other.event.id.empty() || !is_harmonic(other.hz, one.hz) || !may_be_one(event, other.event)) continue;
    one.harmonics_hz.push_back(other.hz);
    if (event.id.empty()) {
      event.id = other.event.id;
      event.began = other.event.began;
      event.raised = other.event.raised;
    } else {
      other.event.ended = one.last_seen;
      other.event.text += fmt::format(" It goes on as a harmonic of {}.", event.id);
      bulletin.tell(other.event);
    }
    other.event = {.kind = Kind::oscillation, .began = one.last_seen};
  }
  std::ranges::sort(one.harmonics_hz);
  const auto repeats =
      std::ranges::unique(one.harmonics_hz, {}, [&](double hz) { return std::lround(hz / one.hz); });
  one.harmonics_hz.erase(repeats.begin(), repeats.end());
  if (!one.harmonics_hz.empty())
    event.text += fmt::format(" It has harmonics at {:.2f} Hz.", fmt::join(one.harmonics_hz, ", "));
  bulletin.tell(event);
}

void OscillationDetector::on_tick(const History& history, double least_mw, Team& team, Bulletin& bulletin) {
  const Slot second = history.newest().index / tick_rate.per_second;
  if (std::exchange(looked_at_second_, second) == second) return;
  const Equipment& equipment = history.equipment();
  const Instant now = history.newest().first;
  const double least_pu = least_mw / 2 / equipment.network.base_mva;
  const std::vector<Oscillation> all = without_images(find_oscillations(history, least_pu / 2, team), now);

  // One that has been told lasts until it is down to half the threshold, or has all but died away.
  for (const Oscillation& found : all) {
    if (const Watched* fundamental = fundamental_of(found.hz);
        fundamental != nullptr && std::ranges::any_of(fundamental->harmonics_hz, [&](double hz) {
          return std::abs(hz - found.hz) < one_oscillation_within_hz;
        }))
      continue;
    auto known = std::ranges::find_if(watched_, [&](const Watched& one) {
      return std::abs(one.hz - found.hz) < one_oscillation_within_hz;
    });
    if (known == watched_.end())
      known = watched_.insert(
          known, {{.kind = Kind::oscillation, .began = std::max(found.began, last_end_ + 100ms)}});
    if (known->last_seen == now) continue;
    Event& event = known->event;
    const bool agrees = std::abs(std::exchange(known->hz, found.hz) - found.hz) < 0.005;
    const bool is_steady =
        std::abs(std::exchange(known->damping, found.damping) - found.damping) < 0.005 && agrees;
    const bool is_new = event.id.empty();
    if (found.damping > poor_damping || (is_new && found.amplitude_pu < least_pu) ||
        found.last_amplitude_pu < least_pu / 8)
      continue;
    known->looks = is_steady || found.is_steady ? known->looks + 1 : 1;
    known->last_seen = known->upheld = now;
    // It is told as it was at its worst, so one that dies away keeps its size and its source.
    const bool is_no_smaller = 2 * found.last_amplitude_pu * equipment.network.base_mva > 0.8 * event.mw;
    // At some phases of a beat, the two can't be parted.
    const bool beats = !std::isnan(found.beat_hz),
               has_beaten = event.text.find(beat_lead) != std::string::npos;
    const Duration pause = has_beaten && !beats ? history_span : retold_every;
    const bool is_news = is_new || (is_no_smaller && now - event.updated >= pause) ||
                         (std::isnan(event.damping) && found.shows_damping()) || (beats && !has_beaten);
    if (known->looks < looks_least || !is_news) continue;
    describe_oscillation(history, found, is_overshadowed(found, all), event);
    Watched* fundamental = is_new ? fundamental_of(found.hz) : nullptr;
    if (fundamental != nullptr && may_be_one(fundamental->event, event)) {
      fundamental->harmonics_hz.push_back(found.hz);
    } else {
      tell(*known, bulletin);
    }
  }

  std::erase_if(watched_, [&](const Watched& one) { return one.event.id.empty() && one.last_seen != now; });
  for (Watched& one : watched_) {
    if (one.event.id.empty()) continue;
    const Blindness blind = blindness_to(history, one.event);
    const bool is_dark = blind.present > 1s;
    // None is found across a gap, or soon after a start. Then only its calm branch can end it.
    if (is_dark || blind.longest > bridged_gap_max) one.upheld = now;
    if (const auto calm = is_dark ? std::nullopt : calm_since(history, one.event); !calm || !one.calm_since)
      one.calm_since = calm;
    if (one.calm_since) one.upheld = std::max(one.last_seen, std::min(one.upheld, *one.calm_since));
    if (now - one.upheld > gone_after) {
      // It can be found for as long as the history reaches back to it.
      const bool has_lingered = one.calm_since && one.upheld - *one.calm_since < history_span;
      last_end_ = one.upheld;
      one.event.ended =
          has_lingered ? std::min(std::max(*one.calm_since, one.event.raised), last_end_) : last_end_;
    }
    const Input input = is_dark ? Input::dark : Input::good;
    const bool is_news = std::exchange(one.event.input, input) != input;
    if (const std::optional<Instant> ended = one.event.ended) {
      bulletin.end(one.event, *ended, std::max(*ended - one.last_seen, Duration{}));
    } else if (is_news) {
      bulletin.tell(one.event);
    }
  }
  std::erase_if(watched_, [](const Watched& one) { return one.event.ended.has_value(); });
}

}  // namespace meridian::analytics
