#pragma once

#include "rig/audience.hpp"

namespace meridian::bench {

// Ages in milliseconds, some of which may be infinite.
class Ages {
 public:
  explicit Ages(std::vector<double> ages_ms) : sorted_ms_(std::move(ages_ms)) {
    std::ranges::sort(sorted_ms_);
  }

  // The least age that this share of all are no older than.
  [[nodiscard]] double quantile_ms(double share) const {
    if (sorted_ms_.empty()) return no_value;
    return sorted_ms_[static_cast<std::size_t>(std::ceil(share * static_cast<double>(sorted_ms_.size()))) -
                      1];
  }
  [[nodiscard]] std::string text() const {
    return fmt::format("median {:.1f}, p99 {:.1f}, p99.9 {:.1f}, worst {:.1f} ms", quantile_ms(0.5),
                       quantile_ms(0.99), quantile_ms(0.999), quantile_ms(1));
  }

 private:
  std::vector<double> sorted_ms_;
};

// Of the timestamps that reached everybody, usable or not.
inline Ages delivered_ages(std::span<const Reception> receptions, Duration Reception::* age) {
  std::vector<double> ages_ms;
  for (const Reception& reception : receptions) {
    if (reception.complete()) ages_ms.push_back(to_milliseconds(reception.*age));
  }
  return Ages(std::move(ages_ms));
}

// For each timestamp from `from` on: until the worst-served subscriber had decoded a usable estimate.
// One that anybody missed, or that is unusable or ungraded, is infinitely old.
inline Ages usable_ages(std::span<const Reception> receptions, const std::map<Slot, Grade>& grades,
                        Slot from) {
  std::vector<double> ages_ms;
  for (const Reception& reception : receptions) {
    const auto grade = grades.find(from++);
    const bool usable = reception.complete() && grade != grades.end() && grade->second.unusable_slots == 0;
    ages_ms.push_back(usable ? to_milliseconds(reception.worst_age)
                             : std::numeric_limits<double>::infinity());
  }
  return Ages(std::move(ages_ms));
}

}  // namespace meridian::bench
