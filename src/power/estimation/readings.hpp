#pragma once

#include <cstring>
#include <memory>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "base/time.hpp"
#include "estimation/state.hpp"
#include "grid/arrangement.hpp"

namespace meridian::estimation {

// Unlike ==, it holds between two NaNs.
inline bool same_bits(std::span<const Complex> one, std::span<const Complex> other) {
  return one.size() == other.size() &&
         (one.empty() || std::memcmp(one.data(), other.data(), one.size_bytes()) == 0);
}

enum class BreakerReading : std::uint8_t { unknown, open, closed };

struct StationReading {
  // Why none of its channels can be used, or nothing if a frame is here. A signed station's frame is
  // here only once its signature has been verified.
  std::optional<Reason> unusable = Reason::no_frame;
  // The concentrators that delivered this very frame. Only `via` is set for a lone copy; neither is
  // when paths are left out of account.
  NodeId via = 0;
  NodeId also_via = 0;
  bool sends_integers = false;  // Then a phasor may well stay the same for a few frames.
  float offset_hz = NAN;        // Of its frequency from the nominal one.
  // With its predecessor, so that whatever isn't excluded is known to be new: see frames/predecessor.hpp.
  bool was_compared = false;
};

// An unsigned station's frame that differs from the one in Readings.
struct RivalCopy {
  grid::StationIndex station = 0;
  NodeId via = 0;
  std::vector<Complex> values_pu;  // One for each of the station's channels; all NaN if it can't be used.
  std::vector<std::pair<grid::BreakerIndex, BreakerReading>> breakers;  // Those that differ.
};

// What a channel read at other timestamps.
struct Nearby {
  static constexpr Complex unknown_pu{INFINITY, 0};  // Not NaN, which would differ from itself.

  Complex value_pu = unknown_pu;  // At the nearest. Unknown until it has been watched for a second.
  float least_pu = INFINITY;      // Its sizes within a second, which is as long as any meter's filter rings.
  float most_pu = 0;

  bool operator==(const Nearby&) const = default;
};

struct FrozenChannel {
  grid::ChannelIndex channel = 0;
  bool is_excluded = false;  // It is signed, and signed data alone showed it frozen.
  bool is_settled = false;   // It is known to be frozen at this very timestamp, so a new value is no thaw.

  auto operator<=>(const FrozenChannel&) const = default;
};

// It outlasts a model, and is stored.
struct ChannelName {
  StationId station = 0;
  std::string channel;
  MERIDIAN_FIELDS(station, channel)

  auto operator<=>(const ChannelName&) const = default;
};

// What earlier estimates took otherwise than the model has it, and nothing has put right since.
struct Remembered {
  std::vector<grid::BreakerIndex> breakers;  // All these lists are in increasing order.
  std::vector<grid::BranchIndex> branches;
  std::vector<grid::BranchIndex> opened;  // Those of them that were shown open, and not only doubted.
  bool may_lack_some = false;             // Then any silent breaker may be among them.
  // Silent now, and perhaps last heard at a timestamp whose estimate isn't known here yet.
  std::vector<grid::StationIndex> unread;
  std::vector<FrozenChannel> frozen;
  // For each signed channel, in order. Empty if the grid is declared steady.
  std::vector<Nearby> nearby;
  // Signed channels that other stations contradicted, and that no estimate has cleared since. In no order.
  std::vector<grid::ChannelIndex> disputed;
  std::vector<Instant> contradicted_at;       // As those: the last time for each.
  std::vector<grid::ChannelIndex> on_trial;   // Those that are worth a test now. The rest stay in dispute.
  std::vector<grid::StationIndex> unvouched;  // Signed stations whose disputes the memory may lack.

  // Disputes change no solve. Under attack they differ with every estimate, which must not void a head start.
  [[nodiscard]] bool solves_like(const Remembered& other) const {
    const auto parts = [](const Remembered& one) {
      return std::tie(one.breakers, one.branches, one.opened, one.may_lack_some, one.unread, one.frozen,
                      one.nearby);
    };
    return parts(*this) == parts(other);
  }
};

// All that is known of one timestamp, in the order of the model's tables.
struct Readings {
  Instant time;
  std::vector<StationReading> stations;
  std::vector<Complex> values_pu;  // By channel. NaN where a frame has no value.
  std::vector<BreakerReading> breakers;
  std::vector<RivalCopy> rivals;
  std::vector<Finding> remarks;      // Flags raised on the way in, to be passed on with the state.
  grid::ArrangementPtr arrangement;  // Of the switching state. Null if all is as the model has it.

  [[nodiscard]] std::span<const grid::BranchIndex> switched() const {
    return arrangement ? arrangement->switched : std::span<const grid::BranchIndex>{};
  }

  explicit Readings(const grid::Model& model, Instant at = {})
      : time(at),
        stations(model.stations.size()),
        values_pu(model.channels.size(), Complex{no_value, no_value}),
        breakers(model.breakers.size()) {}
};

}  // namespace meridian::estimation
