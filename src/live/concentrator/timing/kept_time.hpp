#pragma once

#include <optional>

#include "base/time.hpp"

namespace meridian::concentrator {

constexpr Duration clocks_noise = 5ms;  // By which a frame from next door can seem early on a sound site.

// Most estimators' clocks can err together, by too little for the cluster to refuse their time, and yet by
// enough to get every frame a remark. So the last time that stations bore out is counted on by the unslewed
// clock. If the cluster's time leaves it while the stations' clocks don't, two witnesses stand against one.
//
// Each time is given as its *zero*: what it was when that clock read zero.
class KeptTime {
 public:
  struct Witnesses {
    int count = 0;
    Instant zero;  // Most of them have this one or a later. It is less their frames' time on the way.
  };
  explicit KeptTime(Duration wait) : wait_(wait) {}  // The site's.

  // `is_proven` if `zero` has been compared with the estimators' time, and borne out.
  void review(Instant zero, Duration steady, bool is_proven, Witnesses stations);
  // By how much the cluster's time is shown to be ahead. Negative if it is behind.
  [[nodiscard]] Duration error_of(Instant zero) const;

 private:
  struct Zeros {
    Instant own, stations;
  };

  [[nodiscard]] bool is_contradicted(Instant zero) const;

  Duration wait_, reviewed_at_{};
  Witnesses stations_;
  std::optional<Zeros> kept_;
};

}  // namespace meridian::concentrator
