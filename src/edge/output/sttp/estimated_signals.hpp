#pragma once

#include "client/signal_meter.hpp"
#include "output/sttp/signal_list.hpp"

namespace meridian::output {

// Estimated buses, the flows between them, and named signals, as STTP devices. Every timestamp has all their
// values. One that isn't known, or is below the chosen status, is NaN and marked as bad.
class EstimatedSignals {
 public:
  struct Choice {
    std::vector<std::int32_t> buses;
    bool flows = false;  // Of each branch with both ends among those.
    estimation::BusStatus least_status = estimation::BusStatus::checked;
    std::vector<grid::Signal> signals{};

    [[nodiscard]] bool is_empty() const { return buses.empty() && signals.empty(); }
  };

  // Throws Error for a bus that the model lacks.
  EstimatedSignals(const grid::ModelPtr& model, const Choice& choice, int frames_per_second,
                   SignalList& list);

  void follow(const site::Site& site) { meter_.follow(site); }
  // For flows and signals the estimate must be unfiltered. Without its model nothing is known.
  std::vector<sttp::Value> values_of(const client::Estimate& estimate, const grid::ModelPtr& model);
  [[nodiscard]] std::vector<sttp::Value> unknown_values(Instant time) const;

 private:
  struct Bus {
    std::size_t first_value = 0;
    double base_volts = 0;
  };

  void adopt(const grid::ModelPtr& model);
  std::size_t add(sttp::Device device);
  void fill(std::span<sttp::Value> values, estimation::BusStatus status,
            std::initializer_list<double> numbers) const;

  bool has_flows_;
  estimation::BusStatus least_status_;
  int frames_per_second_;
  SignalList& list_;
  client::SignalMeter meter_;
  std::vector<std::size_t> named_values_;  // By signal.
  Digest model_{};
  std::optional<client::FlowCalculator> calculator_;
  std::unordered_map<std::int32_t, Bus> buses_;  // By number.
  // Where a device's values begin. A branch that a later model lacks keeps its signals, with no values.
  std::map<std::string, std::size_t> first_values_;
  std::vector<std::pair<std::size_t, std::size_t>>
      branches_;  // Each one's place in the model, and first value.
  std::vector<std::uint32_t> handles_;
};

}  // namespace meridian::output
