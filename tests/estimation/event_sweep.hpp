#pragma once

#include <fmt/format.h>

#include "estimation/grid_events.hpp"
#include "estimation/trial.hpp"

// One event at a time comes to an estimator that has watched the calm grid, and lasts for five seconds.
namespace meridian::testing {

enum class Trouble : std::uint8_t { trip, tap, short_circuit, sensor, clock };

constexpr std::array trouble_names{"trip", "tap", "short-circuit", "sensor", "clock"};

struct SweepOptions {
  Trouble trouble{};
  std::uint64_t seed = 1;
  int events_max = 100;
  double absent_share = 0;  // Of the stations, drawn anew for each event.
  bool whole_substations = true;
  bool at_signed_stations = false;  // For sensors and clocks. No bound allows for one that nothing checks.
};

struct SweepScore {
  int events = 0;
  int wrong_at_once = 0, wrong_later = 0;  // Off by 0.01 pu and six sigmas, whatever the status.
  int outside = 0;                         // Of a bound or a loose bound.
  std::vector<std::string> misses;         // The first of each event.

  void add(const SweepScore& other) {
    events += other.events;
    wrong_at_once += other.wrong_at_once;
    wrong_later += other.wrong_later;
    outside += other.outside;
    misses.insert(misses.end(), other.misses.begin(), other.misses.end());
  }
};

class EventSweep {
 public:
  EventSweep(grid::Network network, const SweepOptions& options)
      : options_(options),
        model_(trial_model(
            options.trouble == Trouble::tap ? with_no_tap_fixed(std::move(network)) : std::move(network),
            options.seed, {.whole_substations = options.whole_substations})),
        grid_(model_->network, [] { return 0.25; }),
        calm_(grid_.after({})),
        random_(options.seed) {}

  SweepScore run() {
    const estimation::StateEstimator keeps_analysis(model_, {});
    std::vector<Event> events = list_events();
    std::ranges::shuffle(events, random_);
    events.resize(std::min<std::size_t>(events.size(), options_.events_max));
    SweepScore score;
    for (const Event& event : events) score.add(follow(event));
    return score;
  }

 private:
  static constexpr Duration calm_gap = 250ms, first_gap = 83ms, later_gap = 500ms, length = 5s;
  static constexpr int calm_count = 8;

  struct Event {
    GridEvent in_grid;
    grid::ChannelIndex first_channel = 0, channel_count = 0;  // These read `factor` times the truth,
    Complex factor = 1;
    double drift_rad_s = 0;  // and turn away from it.
  };

  static grid::Network with_no_tap_fixed(grid::Network network) {
    for (grid::Branch& branch : network.branches) {
      if (branch.tap_range && branch.tap_range->is_fixed()) branch.tap_range.reset();
    }
    return network;
  }

  void add_events_of(grid::BranchIndex index, std::vector<Event>& events) const {
    const grid::Branch& branch = model_->network.branches[index];
    if (options_.trouble == Trouble::trip)
      events.push_back({{fmt::format("branch {} trips", index), {index}}});
    if (options_.trouble == Trouble::tap && branch.transformer) {
      const grid::Range range = branch.tap_range.value_or(grid::Range::around(branch.tap, 0.15 * branch.tap));
      for (const double position : {0.0, 0.3, 0.6, 1.0}) {
        const double tap = std::lerp(range.least, range.most, position);
        events.push_back({{.name = fmt::format("tap of branch {} goes to {:.3f}", index, tap),
                           .tapped = index,
                           .tap = tap}});
      }
    }
    if (options_.trouble != Trouble::short_circuit || branch.transformer) return;
    for (const double resistance_pu : {0.002, 0.05, 0.3}) {
      for (const double along : {0.1, 0.5, 0.9}) {
        events.push_back({{.name = fmt::format("line {} at {} through {} pu", index, along, resistance_pu),
                           .faulted_line = index,
                           .along = along,
                           .resistance_pu = resistance_pu}});
      }
    }
  }

  void add_events_of(const grid::Station& station, std::vector<Event>& events) const {
    if (options_.trouble == Trouble::clock) {
      for (const double degrees_s : {-4.0, -0.2, 0.4, 1.0}) {
        events.push_back({{fmt::format("clock of station {} drifts {} degrees/s", station.id, degrees_s)},
                          station.first_channel,
                          station.channel_count,
                          1,
                          to_radians(degrees_s)});
      }
    }
    for (int at = 0; at < station.channel_count && options_.trouble == Trouble::sensor; ++at) {
      const grid::ChannelIndex channel = station.first_channel + at;
      for (const Complex factor :
           {Complex{-1}, {0}, {0.5}, {0.9}, {1.03}, {1.2}, {2}, std::polar(1.0, to_radians(120))}) {
        events.push_back({{fmt::format("channel {} reads {:.2f}{:+.2f}j times the truth", channel,
                                       factor.real(), factor.imag())},
                          channel,
                          1,
                          factor});
      }
    }
  }

  [[nodiscard]] std::vector<Event> list_events() const {
    std::vector<Event> events;
    for (grid::BranchIndex index = 0; index < std::ssize(model_->network.branches); ++index) {
      if (model_->network.branches[index].in_service) add_events_of(index, events);
    }
    for (const grid::Station& station : model_->stations) {
      if (station.is_signed() == options_.at_signed_stations) add_events_of(station, events);
    }
    return events;
  }

  SweepScore follow(const Event& event) {
    std::vector<std::size_t> absent;
    for (std::size_t station = 0; station < model_->stations.size(); ++station) {
      if (std::bernoulli_distribution(options_.absent_share)(random_)) absent.push_back(station);
    }
    const auto read = [&](const EventGrid::Truth& truth, Duration since_event) {
      estimation::Readings readings = read_truth(*model_, truth, random_);
      readings.time += 1h + since_event;
      for (const std::size_t station : absent) readings.stations[station] = {};
      return readings;
    };
    estimation::StateEstimator estimator(model_, {});
    for (int left = calm_count - 1; left >= 0; --left)
      estimator.estimate(read(calm_, -first_gap - left * calm_gap));

    const EventGrid::Truth truth = grid_.after(event.in_grid);
    SweepScore score{.events = 1};
    for (Duration since{}; since <= length; since += later_gap) {
      estimation::Readings readings = read(truth, since);
      for (Complex& value_pu :
           std::span(readings.values_pu).subspan(event.first_channel, event.channel_count))
        value_pu *= event.factor * std::polar(1.0, event.drift_rad_s * to_seconds(since));
      grade(event, since, truth, estimator.estimate(readings), score);
    }
    return score;
  }

  void grade(const Event& event, Duration since, const EventGrid::Truth& truth,
             const estimation::State& state, SweepScore& score) const {
    for (std::size_t index = 0; index < state.buses.size(); ++index) {
      const estimation::BusState& bus = state.buses[index];
      const double error_pu = std::abs(bus.voltage_pu - truth.voltages_pu[index]);
      const bool is_wrong = error_pu > Score::wrong_pu && error_pu > 6 * bus.sigma_pu;
      const bool is_outside = error_pu > bus.bound_pu || error_pu > bus.loose_bound_pu;
      (since == Duration{} ? score.wrong_at_once : score.wrong_later) += is_wrong ? 1 : 0;
      score.outside += is_outside ? 1 : 0;
      if (!(is_wrong || is_outside) || !score.misses.empty()) continue;
      score.misses.push_back(
          fmt::format("seed {}, {}: after {} s, {} bus {} is {:.3f} pu off, with sigma {:.4f}, bound {:.3f} "
                      "and loose bound {:.3f}",
                      options_.seed, event.in_grid.name, to_seconds(since), to_string(bus.status), index,
                      error_pu, bus.sigma_pu, bus.bound_pu, bus.loose_bound_pu));
    }
  }

  SweepOptions options_;
  grid::ModelPtr model_;
  EventGrid grid_;
  EventGrid::Truth calm_;
  std::mt19937_64 random_;
};

}  // namespace meridian::testing
