#pragma once

#include "estimation/readings.hpp"
#include "estimation/selection.hpp"

namespace meridian::estimation {

enum class Flow : std::uint8_t {
  unmeasured,
  like_open,  // Nothing, or only the charging current of a line that is open at its far end.
  flowing
};

// What the currents in use say of a branch.
Flow flow_on(const Layout& layout, const Selection& selection, std::span<const Complex> values_pu,
             BranchIndex branch);

// How far a current is from what the channel at the branch's other end implies, as a score. This doesn't
// depend on the series impedance or the tap, so it tells a bad sensor from a bad model. `power` is the score
// that an error of 100% would get. Both are 0 if there is nothing to compare with.
struct EndsComparison {
  double score = 0;
  double power = 0;
};
EndsComparison compare_ends(const Layout& layout, const Selection& selection, std::span<const Complex> values_pu,
                            ChannelIndex current);

// Reads branch states from the breaker bits and currents of either the signed stations or all of them.
//
// A remembered state would be a guess, and a forgotten one would bring the model's back. So what is
// remembered is doubt: a breaker that last differed from the model leaves its branch in doubt while its
// station is silent, unless a current settles it.
class BranchReader {
 public:
  enum class Scope : std::uint8_t { signed_stations, all_stations };

  explicit BranchReader(const Layout& layout);

  // Findings on the breakers that are silent now, and last differed from the model.
  [[nodiscard]] std::vector<Finding> silent_breakers(const Readings& readings) const;
  void remember(const Readings& readings);

  // `findings` includes those of silent_breakers. With all stations, it keeps what the signed ones decided.
  void read(const Readings& readings, std::span<const Finding> findings, std::span<const Complex> values_pu,
            Scope scope, Selection& selection) const;

  // Whether signed bits say so of both ends.
  [[nodiscard]] bool shown_closed(const Readings& readings, BranchIndex branch) const;

 private:
  struct Bits {
    bool open = false;
    std::array<bool, 2> closed{};  // By end.
  };
  [[nodiscard]] Bits bits_of(const Readings& readings, BranchIndex branch, Scope scope) const;
  [[nodiscard]] BreakerReading reading_of(const Readings& readings, grid::BreakerIndex breaker) const;
  [[nodiscard]] bool differs(grid::BreakerIndex breaker, BreakerReading reading) const;

  const Layout& layout_;
  Lists breakers_on_;  // By branch.
  std::vector<BranchIndex> out_of_service_;
  Flags last_differed_;  // By breaker.
};

}  // namespace meridian::estimation
