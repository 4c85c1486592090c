#pragma once

#include "archive/reader/scan.hpp"

namespace meridian::archive {

// Over the usable, undisputed readings of one interval. NaN where there are none.
struct TrendPoint {
  std::uint32_t count = 0;
  std::uint32_t left_out = 0;  // In conflict, or marked unusable by their station.
  double minimum = no_value;
  double mean = no_value;
  double maximum = no_value;
  std::uint32_t late = 0;         // Of those counted. Their clock may have been behind.
  std::uint32_t unconfirmed = 0;  // Of those counted. They may have been made under another configuration.
};

enum class Quantity : std::uint8_t { magnitude, angle, frequency };  // Per unit, degrees, hertz.
std::string_view to_string(Quantity quantity);

// An angle's mean is taken around the circle; its extremes are of values from -180 to 180.
struct TrendSeries {
  StationId station = 0;
  std::string channel;  // Empty for the station's frequency.
  Quantity quantity{};
  std::vector<TrendPoint> points;
};

struct Trend : QueryResult {
  Slot from_slot = 0;  // Point i starts at from_slot + i * slots_per_point.
  Slot slots_per_point = 1;
  std::vector<TrendSeries> series;  // By station, channel name and quantity; none for what has no frames.
};

constexpr std::size_t trend_points_max = 100'000;
constexpr std::size_t trend_cells_max = 2'000'000;  // Points times channels.

// At most `points` intervals of equal length. Throws Error past the limits above.
Trend read_trend(ArchiveReader& reader, const Query& query, std::size_t points);

}  // namespace meridian::archive
