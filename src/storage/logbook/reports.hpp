#pragma once

// What SCADA last said of each of its points. Of two reports of one point everybody keeps the same one, so
// they may come in any order, twice, and through any gateway. The book of them is its own snapshot: its size
// goes by the points, and not by how often they change.

#include <functional>

#include "grid/network.hpp"
#include "grid/switching.hpp"
#include "logbook/entry.hpp"

namespace meridian::logbook {

using PointId = std::uint64_t;  // A hash of the equipment's name, so it outlasts a model.

struct Report {
  PointId point = 0;
  Instant time;  // At its source.
  float value = 0;
  grid::Quality quality{};
  MERIDIAN_FIELDS(point, time, value, quality)

  // By point, and then the one that holds comes last.
  [[nodiscard]] auto rank() const {
    return std::tuple(point, time, quality, std::bit_cast<std::uint32_t>(value));
  }
  bool operator==(const Report& other) const { return rank() == other.rank(); }
};

// Points share an entry by the top bits of their ids, so a change sends about a thousandth of them on.
constexpr int bucket_bits = 10;
constexpr std::size_t bucket_of(PointId point) { return point >> (64 - bucket_bits); }

// Far more than one entry has of this network's points, with those of its earlier versions.
std::size_t bucket_points_max(const grid::Network& network);

std::vector<Entry> entries_of(std::vector<Report> reports);
std::vector<Report> reports_in(const Entry& entry);  // By point, and never none. Throws Malformed.
// Of one key. The result holds from when `other` does: see report_timeline.hpp.
Entry join_reports(const Entry& one, const Entry& other);

// A report that is dated ahead would hold against every true one until that time. This dates those that are
// more than a moment ahead `now`, and returns how many they were. Each still follows the other reports of
// its point, among `reports` and in `held`, which is called only if any is ahead.
int date_no_later_than(Instant now, std::span<Report> reports,
                       const std::function<std::vector<Report>()>& held = {});

}  // namespace meridian::logbook
