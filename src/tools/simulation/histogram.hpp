#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <vector>

#include "base/time.hpp"

namespace meridian::simulation {

// Durations, to within 50 µs up to a second and 20 ms up to a minute, in fixed memory. Quantiles err on the
// long side.
class Histogram {
 public:
  void add(Duration value) {
    const std::int64_t bin = value < 1s ? value / fine_width : fine_bins + (value - 1s) / coarse_width;
    ++bins_[std::clamp<std::int64_t>(bin, 0, bin_count - 1)];
    ++count_;
    worst_ = std::max(worst_, value);
  }

  void add(const Histogram& other) {
    std::ranges::transform(bins_, other.bins_, bins_.begin(), std::plus());
    count_ += other.count_;
    worst_ = std::max(worst_, other.worst_);
  }

  [[nodiscard]] std::uint64_t count() const { return count_; }

  // The least value that this share of all are no longer than.
  [[nodiscard]] Duration quantile(double share) const {
    const auto wanted = static_cast<std::uint64_t>(std::ceil(share * static_cast<double>(count_)));
    std::uint64_t seen = 0;
    for (std::int64_t bin = 0; bin + 1 < bin_count; ++bin) {
      seen += bins_[bin];
      if (seen >= wanted) return std::min(start_of(bin + 1), worst_);
    }
    return worst_;
  }

  // "median 1.2, p99 3.4, p99.9 5.6, worst 7.8 ms"
  [[nodiscard]] std::string text() const {
    return fmt::format("median {:.1f}, p99 {:.1f}, p99.9 {:.1f}, worst {:.1f} ms",
                       to_milliseconds(quantile(0.5)), to_milliseconds(quantile(0.99)),
                       to_milliseconds(quantile(0.999)), to_milliseconds(worst_));
  }

 private:
  static constexpr Duration fine_width = 50us, coarse_width = 20ms;
  static constexpr std::int64_t fine_bins = 1s / fine_width;
  static constexpr std::int64_t bin_count = fine_bins + 1min / coarse_width;

  static Duration start_of(std::int64_t bin) {
    return bin < fine_bins ? bin * fine_width : 1s + (bin - fine_bins) * coarse_width;
  }

  std::vector<std::uint64_t> bins_ = std::vector<std::uint64_t>(bin_count);
  std::uint64_t count_ = 0;
  Duration worst_{};
};

}  // namespace meridian::simulation
