#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "estimation/pipeline/stages.hpp"

namespace meridian::bench {

// What each timestamp cost, in ms.
class StageReport {
 public:
  static constexpr std::size_t stages = estimation::stage_names.size();

  struct Sample {
    double at_s = 0;  // In the scenario.
    int solves = 0;
    std::array<double, stages> stage_ms{};
    double encode_ms = 0;
    double wall_ms = 0;  // From the close to the proposal.
    double cpu_ms = 0;   // The same span.
  };

  static std::array<double, stages> so_far(const estimation::StageTimes& times) {
    std::array<double, stages> sums_ms{};
    for (std::size_t stage = 0; stage < stages; ++stage)
      sums_ms.at(stage) = times.of(static_cast<estimation::Stage>(stage)).count();
    return sums_ms;
  }

  void add(const Sample& sample) { samples_.push_back(sample); }

  void print(int threads) {
    if (samples_.empty()) return;
    fmt::print("    {:18} {:>6} {:>6} {:>6} {:>6}\n", "ms", "median", "mean", "p90", "worst");
    for (std::size_t stage = 0; stage < stages; ++stage)
      print_line(estimation::stage_names.at(stage),
                 [&](const Sample& one) { return one.stage_ms.at(stage); });
    print_line("encode", &Sample::encode_ms);
    print_line("close to proposal", &Sample::wall_ms);
    print_line("its processor time", &Sample::cpu_ms);
    // By Amdahl's law. A helper that looks for work counts as working, so the true figure is higher.
    const auto serial_ms = [&](const Sample& one) {
      return (threads * one.wall_ms - one.cpu_ms) / (threads - 1);
    };
    if (threads > 1) print_line("serial, at least", serial_ms);
    std::ranges::sort(samples_, std::greater<>(), &Sample::wall_ms);
    fmt::print("    The slowest: second, solves, wall, cpu, {:>8}\n",
               fmt::join(estimation::stage_names, " "));
    for (const Sample& one : std::span(samples_).first(std::min(samples_.size(), slowest_listed)))
      fmt::print("    {:19.3f} {:7} {:5.1f} {:5.1f} {:8.1f}\n", one.at_s, one.solves, one.wall_ms, one.cpu_ms,
                 fmt::join(one.stage_ms, " "));
  }

 private:
  static constexpr std::size_t slowest_listed = 12;

  template <class Figure>
  void print_line(std::string_view name, const Figure& figure) const {
    std::vector<double> sorted;
    double sum = 0;
    for (const Sample& sample : samples_) sum += sorted.emplace_back(std::invoke(figure, sample));
    std::ranges::sort(sorted);
    fmt::print("    {:18} {:6.2f} {:6.2f} {:6.2f} {:6.2f}\n", name, sorted[sorted.size() / 2],
               sum / static_cast<double>(sorted.size()), sorted[sorted.size() * 9 / 10], sorted.back());
  }

  std::vector<Sample> samples_;
};

}  // namespace meridian::bench
