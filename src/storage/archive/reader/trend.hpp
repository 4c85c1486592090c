#pragma once

#include "archive/reader/scan.hpp"
#include "grid/signals.hpp"

namespace meridian::archive {

// Over the usable, undisputed readings of one interval. NaN where there are none.
struct TrendPoint {
  std::uint64_t count = 0;
  std::uint64_t left_out = 0;  // In conflict, or marked unusable by their station.
  double minimum = no_value;
  double mean = no_value;
  double maximum = no_value;
  std::uint64_t late = 0;         // Of those counted. Their clock may have been behind.
  std::uint64_t unconfirmed = 0;  // Of those counted. They may have been made under another configuration.
  std::uint64_t missing = 0;      // Due, and neither counted nor left out.
  // A bus has these in place of `left_out`, `late` and `unconfirmed`.
  std::uint64_t unobservable = 0, contested = 0, unchecked = 0;
  std::uint64_t unlisted = 0;  // Of the readings counted. They came only by an unlisted path.
};

enum class Quantity : std::uint8_t { magnitude, angle, frequency, power };  // Per unit, degrees, hertz, MW.
std::string_view to_string(Quantity quantity);

// An angle's mean is taken around the circle; its extremes are of values from -180 to 180.
struct TrendSeries {
  StationId station = 0;
  std::string channel;  // Empty for the station's frequency.
  Quantity quantity{};
  std::vector<TrendPoint> points;
  std::optional<std::int32_t> bus{};  // In place of a station and channel.
  std::string name{};                 // The station's or bus's, in the span's last model that has it.
  bool is_signal = false;             // Then it has only a name, and counts as a bus has them.
};

struct Trend : QueryResult {
  Slot from_slot = 0;  // Point i starts at from_slot + i * slots_per_point, which may be before the span.
  Slot slots_per_point = 1;
  std::vector<TrendSeries> series;  // By station, channel and quantity; then by bus; then the signals.
};

constexpr std::size_t trend_points_max = 100'000;
constexpr std::size_t trend_cells_max = 2'000'000;  // Points times channels and buses.

struct TrendQuery : Query {
  std::set<std::int32_t> buses{};       // With any, it has readings only if it names stations or channels.
  std::optional<Slot> present{};        // Nothing is missing from here on.
  std::vector<grid::Signal> signals{};  // The same goes for these as for buses.

  [[nodiscard]] bool has_estimates() const { return !buses.empty() || !signals.empty(); }
};

// At most `points` intervals of equal length, of which the first and last are cut to the span. Long ones are
// whole summaries. Throws Error past the limits above. `admit` is told its size before any is read, and may
// throw.
Trend read_trend(ArchiveReader& reader, TrendQuery query, std::size_t points,
                 const std::function<void(std::size_t cells)>& admit = {});

}  // namespace meridian::archive
