#pragma once

#include <unordered_map>

#include "base/team.hpp"
#include "base/time.hpp"
#include "estimation/readings.hpp"
#include "estimation/selection.hpp"

namespace meridian::estimation {

constexpr double still_reading_max_pu = 0.01;  // A dead circuit may rightly read the same for ever.

// Finds the channels that repeat an old reading. A live phasor has noise and turns, so it doesn't stay the
// same to the bit, unless it is coarsely rounded or was computed.
//
// A frozen signed channel would give a false bound, so it is excluded. Only signed data decides that, so that
// no forger can take a signed reading out. Any other frozen channel is flagged.
//
// A site's signed frames need none of this, as each has been compared with its predecessor. A file's do: they
// may be computed, or of one timestamp.
class FrozenReadings {
 public:
  explicit FrozenReadings(const Layout& layout) : layout_(layout), watches_(layout.channel_count) {}

  // Leaves the memory as it is. `recalled` are those that other estimates have named.
  [[nodiscard]] std::vector<FrozenChannel> find(const Readings& readings, std::span<const Complex> values_pu,
                                                const Selection& delivered,
                                                std::span<const FrozenChannel> recalled, Team& team) const;
  // Only for a timestamp later than all before it.
  void remember(Instant time, std::span<const Complex> values_pu, const Selection& delivered,
                std::span<const FrozenChannel> found);
  void take_over_from(const FrozenReadings& other);

 private:
  struct Watch {
    Complex value_pu{no_value, no_value};
    Instant changed;
    std::uint8_t run = 0;       // For how many readings in a row it had changed by then.
    bool has_repeated = false;  // Since then.
    bool is_coarse = false;     // It has gone on from a repeat without a jump, as a rounded value does.
  };

  void note_change(ChannelIndex channel, Instant time, Complex value_pu);
  [[nodiscard]] bool has_thawed(ChannelIndex channel, Instant time, Complex value_pu) const;

  const Layout& layout_;
  Stream<Watch> watches_;                            // By channel.
  std::unordered_map<ChannelIndex, Instant> named_;  // When this solver last named each.
};

// Before the signed solve.
void exclude_frozen(std::span<const FrozenChannel> frozen, Selection& delivered);
// For the full solve alone.
void flag_frozen(std::span<const FrozenChannel> frozen, Selection& selection);

// A signed channel that only unsigned data shows frozen is still in the signed solve. So this widens every
// bound and loose bound that may rest on it, to reach any voltage.
void widen_bounds_on_frozen(const Layout& layout, const Selection& selection, std::span<BusState> states);

}  // namespace meridian::estimation
