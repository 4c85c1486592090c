#pragma once

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "analytics/detectors.hpp"

namespace meridian::analytics {

constexpr double turn_rad = 2 * std::numbers::pi;
constexpr Instant ring_start{1'800'000'000s};

// Six buses, numbered from 10 by tens, in a ring of lossless lines. Each has a station that reads all its
// currents, and bus 10's signs. Buses 10, 30 and 50 have generators, and the others loads.
struct Ring {
  static constexpr int size = 6;
  static constexpr double reactance_pu = 0.02;

  // What a test makes of one timestamp. Arrays go by the order in the ring.
  struct Moment {
    double time_s = 0;
    std::array<double, size> injections_pu{4, -4, 4, -4, 4, -4}, vm_pu{1, 1, 1, 1, 1, 1}, turns_rad{};
    std::array<estimation::BusStatus, size> statuses{};
    std::vector<estimation::Finding> findings;
    wire::Switched switched;
    bool is_skipped = false;
  };
  using Script = std::function<void(Moment&)>;

  // Its rows begin `shift` places round the ring.
  explicit Ring(int rows_shift = 0) : shift(rows_shift) {
    grid::Model draft;
    for (int row = 0; row < size; ++row) {
      const int place = (row + shift) % size;
      draft.network.buses.push_back({.number = 10 * (place + 1), .base_kv = 230, .load_pu = place % 2 * 4.0});
      draft.network.branches.push_back(
          {.from = row, .to = (row + 1) % size, .impedance_pu = {0, reactance_pu}});
      if (place % 2 == 0) draft.network.generators.push_back({.bus = row, .power_pu = 4, .power_max_pu = 8});
      draft.stations.push_back({.id = static_cast<StationId>(row + 1),
                                .signing = place == 0 ? grid::Signing::ed25519 : grid::Signing::none});
      draft.channels.push_back({row, "V", grid::ChannelKind::voltage, row});
      draft.channels.push_back({row, "A", grid::ChannelKind::current, row, row});
      draft.channels.push_back(
          {row, "B", grid::ChannelKind::current, row, (row + size - 1) % size, grid::End::to});
    }
    model = grid::seal(std::move(draft));
  }

  // By a direct-current power flow, with a little noise.
  [[nodiscard]] estimation::State state_of(const Moment& moment) const {
    std::array<double, size> flows{};
    std::partial_sum(moment.injections_pu.begin(), moment.injections_pu.end(), flows.begin());
    const double circling = std::reduce(flows.begin(), flows.end()) / size;
    std::mt19937 random(std::lround(moment.time_s * 1e3));
    estimation::State state{.buses = std::vector<estimation::BusState>(size), .findings = moment.findings};
    double angle = turn_rad * 0.02 * moment.time_s;
    for (int place = 0; place < size; angle -= (flows.at(place++) - circling) * reactance_pu) {
      const estimation::BusStatus status = moment.statuses.at(place);
      if (status == estimation::BusStatus::unobservable) continue;
      const double noise = std::normal_distribution(0.0, 2e-4)(random);
      state.buses[(place + size - shift) % size] = {
          status, false, std::polar(moment.vm_pu.at(place), angle + moment.turns_rad.at(place) + noise),
          0.001, status == estimation::BusStatus::anchored ? 0.005 : no_value};
    }
    return state;
  }

  // Shows the estimates to anything that takes them as Detectors does, and keeps each event's last version.
  void play(auto& detectors, double from_s, double until_s, const Script& script, int rate = 60) {
    for (auto slot = std::lround(from_s * rate); slot < std::lround(until_s * rate); ++slot) {
      Moment moment{static_cast<double>(slot) / rate};
      std::fill(moment.statuses.begin() + 1, moment.statuses.end(), estimation::BusStatus::checked);
      script(moment);
      if (moment.is_skipped) continue;
      for (const Event& event : detectors.add(model, ring_start + from_seconds(moment.time_s), 1,
                                              state_of(moment), moment.switched))
        told[event.id] = event;
    }
  }

  int shift;
  grid::ModelPtr model;
  std::map<std::string, Event> told;
};

inline double seconds_at(Instant time) { return to_seconds(time - ring_start); }

inline std::vector<Event> events_in(double seconds, const Ring::Script& script,
                                    std::string_view alarms = "kind\n", int rate = 60) {
  Ring ring;
  Detectors detectors({alarms, "alarms.csv", &ring.model->network});
  ring.play(detectors, 0, seconds, script, rate);
  std::vector<Event> events;
  events.reserve(ring.told.size());
  for (const auto& [id, event] : ring.told) events.push_back(event);
  return events;
}

// For a script whose flows step as a side effect, as they do when one bus's voltage is simply set.
inline std::vector<Event> named(std::vector<Event> events) {
  std::erase_if(events, [](const Event& event) { return event.kind == Kind::disturbance; });
  return events;
}

inline Event only(const std::vector<Event>& events) {
  std::string texts;
  for (const Event& event : events) texts += event.text + "\n";
  EXPECT_EQ(events.size(), 1U) << texts;
  return events.at(0);
}

inline estimation::Finding branch_is(grid::BranchIndex branch,
                                     estimation::Reason reason = estimation::Reason::branch_open) {
  return {estimation::Subject::branch, branch, estimation::Verdict::flagged, reason};
}

}  // namespace meridian::analytics
