#include "simulation/world/world.hpp"

#include <utility>

#include "simulation/world/casting.hpp"

namespace meridian::simulation {
namespace {

using grid::StationIndex;

// Most links are quick and a few are slow. The slowest frame leaves at 19 ms, which keeps 1 ms of the lab's
// W = 20 ms for the real network.
double lab_delay_ms(Dice link, Dice frame) {
  const double distance = link.uniform();
  return 1 + 16 * distance * distance + 2 * frame.uniform();
}

// A P-class device takes some 15 ms to measure, and the links up to 55 ms more. Queues add a little to every
// frame; one frame in 2,000 is held up for long enough to miss W = 80 ms.
double field_delay_ms(Dice link, Dice frame) {
  const double distance = link.uniform();
  const double queue_ms = std::min(-2 * std::log(frame.uniform()), 9.0);
  const double stall_ms = frame(1).uniform() < 0.0005 ? frame(2).between(20, 120) : 0;
  return 15 + 55 * distance * distance + queue_ms + stall_ms;
}

bool on_path(const Event& event, int path) { return event.path == 0 || event.path == path + 1; }

// An event that touches only some of a station's channels takes neighbours, from a random one on.
bool touches(const Plot& plot, StationIndex station, std::size_t channel, std::size_t channel_count) {
  const std::size_t offset = plot.dice(station).bits() % channel_count;
  return plot.event.channels == 0 || std::cmp_less((channel + offset) % channel_count, plot.event.channels);
}

}  // namespace

World::World(grid::ModelPtr model, const Scenario& scenario, const WorldOptions& options)
    : model_(std::move(model)),
      rate_(options.rate),
      links_(scenario.links.value_or(options.links)),
      dice_(options.seed),
      grid_(model_, options.grid, rate_, dice_(Dice::grid)),
      plots_of_(model_->stations.size()),
      breakers_(model_->stations.size()) {
  for (grid::BreakerIndex i = 0; i < std::ssize(model_->breakers); ++i) {
    breakers_[model_->breakers[i].station].push_back(i);
  }
  add(scenario.events, options.start);
}

void World::add(const std::vector<Event>& events, Slot start) {
  std::vector<std::shared_ptr<Plot>> added;
  for (const Event& event : events) {
    const Slot from = start + std::llround(event.at_s * rate_.per_second);
    const Slot until = from + std::max(1LL, std::llround(event.for_s * rate_.per_second));
    const auto& plot =
        added.emplace_back(std::make_shared<Plot>(Plot{event, dice_(Dice::events, event.salt), from, until}));
    cast(*plot, *model_, grid_.undisturbed().network, grid_.undisturbed().voltages_pu);
    if (changes_grid(event.what)) grid_.add(plot);
  }
  for (const auto& plot : added) {
    if (needs_bend(plot->event.what)) {
      const FlowPtr flow = grid_.flow_at(plot->from);
      design_bend(*plot, *model_, flow->network, flow->voltages_pu);
    }
    for (const StationIndex station : plot->stations) plots_of_[station].push_back(plot.get());
    plots_.push_back(plot);
  }
}

void World::prepare(Slot slot) const {
  for (const Slot end = slot + rate_.slots_in(2s); slot < end; ++slot) {
    std::ignore = grid_.flow_at(slot);
    for (const auto& plot : plots_) {
      if (plot->event.what == What::replay && plot->active(slot))
        std::ignore = grid_.flow_at(replayed_slot(*plot, slot));
    }
  }
}

Slot World::replayed_slot(const Plot& plot, Slot slot) const {
  return slot - std::max(1LL, std::llround(plot.event.age_s * rate_.per_second));
}

const Plot* World::find(What what, StationIndex station, Slot slot) const {
  for (const Plot* plot : plots_of_[station]) {
    if (plot->event.what == what && plot->active(slot)) return plot;
  }
  return nullptr;
}

double World::seconds_into(const Plot& plot, Slot slot) const {
  return static_cast<double>(slot - plot.from) / rate_.per_second;
}

bool World::reports(StationIndex station, Slot slot) const {
  const int rate = model_->stations[station].rate;
  const bool due = rate == 0 || slot * rate % rate_.per_second == 0;
  return due && find(What::silence, station, slot) == nullptr;
}

void World::measure(const Moment& moment, StationIndex station, Report& report) const {
  const grid::Station& spec = model_->stations[station];
  const Dice dice = dice_(Dice::noise, spec.id, moment.slot);
  report.stamp = moment.slot;
  report.forged = report.faulty = false;
  report.values_pu.resize(spec.channel_count);
  for (std::int32_t i = 0; i < spec.channel_count; ++i) {
    const Flow::Signal& signal = moment.flow->channels[spec.first_channel + i];
    const Complex truth = moment.value_of(signal);
    const double variance = signal.variance + signal.relative_variance * std::norm(truth);
    report.values_pu[i] = truth + std::sqrt(variance) * dice(i).normal();
  }
  report.closed.clear();
  for (const grid::BreakerIndex breaker : breakers_[station]) {
    report.closed.push_back(moment.flow->breakers_closed[breaker]);
  }
  const Moment::Spin& spin =
      spec.channel_count > 0 ? moment.spin_at(spec.first_channel) : moment.spins.front();
  const Complex noise = dice(-1).normal();
  report.hz = spin.hz + 0.0005 * noise.real();
  report.hz_per_s = spin.hz_per_s + 0.01 * noise.imag();
}

void World::sense(const Moment& moment, StationIndex station, Report& report) const {
  measure(moment, station, report);
  for (const Plot* plot : plots_of_[station]) {
    if (!spoils_sensor(plot->event.what) || !plot->active(moment.slot)) continue;
    distort(*plot, moment, station, report);
    report.faulty = true;
  }
}

void World::report(const Moment& moment, StationIndex station, Report& report) const {
  sense(moment, station, report);
  for (const Plot* plot : plots_of_[station]) {
    const What what = plot->event.what;
    // The last two happen beyond the station.
    if (!is_attack(what) || !plot->active(moment.slot) || what == What::bad_signatures ||
        what == What::own_concentrator || (what == What::forge_breakers && report.closed.empty())) {
      continue;
    }
    distort(*plot, moment, station, report);
    report.forged = true;
  }
}

void World::distort(const Plot& plot, const Moment& moment, StationIndex station, Report& report) const {
  const Event& event = plot.event;
  const auto change_channels = [&](const auto& changed) {
    for (std::size_t i = 0; i < report.values_pu.size(); ++i) {
      if (touches(plot, station, i, report.values_pu.size()))
        report.values_pu[i] = changed(report.values_pu[i], i);
    }
  };
  const double share = event.percent / 100;
  switch (event.what) {
    case What::bias:
      // One sensor is off by exactly that much; a whole fleet by up to that much.
      change_channels([&](Complex value, std::size_t i) {
        const double size = event.channels > 0 ? share : share * plot.dice(station, i, 0).uniform();
        return value * (1.0 + size * plot.dice(station, i).direction());
      });
      break;
    case What::reverse:
      change_channels([](Complex value, std::size_t) { return -value; });
      break;
    case What::freeze: {
      Report last;
      measure(at(plot.from - 1), station, last);
      change_channels([&](Complex, std::size_t i) { return last.values_pu[i]; });
      break;
    }
    case What::clock_drift:
    case What::shift_clock: {
      const double error_s = (event.shift_us + event.drift_us_per_s * seconds_into(plot, moment.slot)) * 1e-6;
      const Complex turn = std::polar(1.0, 2 * std::numbers::pi * model_->network.nominal_hz * error_s);
      change_channels([&](Complex value, std::size_t) { return value * turn; });
      break;
    }
    case What::replay:
      sense(at(replayed_slot(plot, moment.slot)), station, report);
      if (event.fresh_stamps) report.stamp = moment.slot;
      break;
    case What::scramble:
      change_channels([&](Complex value, std::size_t i) {
        return value +
               share * std::max(std::abs(value), 1.0) * plot.dice(station, i, moment.slot).direction();
      });
      break;
    case What::forge_breakers:
      report.closed.flip();
      break;
    default:
      bend(plot, moment, station, 1, report);
  }
}

void World::bend(const Plot& plot, const Moment& moment, StationIndex station, double scale,
                 Report& report) const {
  if (plot.event.ramp_s > 0) scale *= std::min(1.0, seconds_into(plot, moment.slot) / plot.event.ramp_s);
  const grid::ChannelIndex first = model_->stations[station].first_channel;
  for (std::size_t i = 0; i < report.values_pu.size(); ++i) {
    const Complex rotation = moment.spin_at(first + i).rotation;
    report.values_pu[i] += scale * plot.bend_pu[first + i] * rotation;
  }
}

Duration World::delay(StationIndex station, int path, Slot slot) const {
  const Dice link = dice_(Dice::links, model_->stations[station].id, path);
  double delay_ms = links_ == Links::lab ? lab_delay_ms(link, link(slot)) : field_delay_ms(link, link(slot));
  for (const Plot* plot : plots_of_[station]) {
    if (plot->event.what == What::delay && plot->active(slot) && on_path(plot->event, path)) {
      delay_ms += plot->event.delay_ms;
    }
  }
  return from_seconds(delay_ms / 1000);
}

bool World::link_up(StationIndex station, int path, Slot slot) const {
  return std::ranges::none_of(plots_of_[station], [&](const Plot* plot) {
    const Event& event = plot->event;
    if (!plot->active(slot) || !on_path(event, path)) return false;
    if (event.what != What::flap) return event.what == What::outage;
    const double phase_s = plot->dice(station).between(0, event.period_s);
    return std::fmod(seconds_into(*plot, slot) + phase_s, event.period_s) < event.down_s;
  });
}

}  // namespace meridian::simulation
