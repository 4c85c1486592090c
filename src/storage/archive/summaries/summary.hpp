#pragma once

// What is kept of a span of time in place of its frames or estimates. Those of spans that follow each other
// add up to that of the whole, so a long span is read from a few wide ones.

#include <map>

#include "archive/block.hpp"

namespace meridian::archive {

struct Extent {
  double low = std::numeric_limits<double>::infinity();
  double high = -std::numeric_limits<double>::infinity();

  void widen(Extent other) { *this = {std::min(low, other.low), std::max(high, other.high)}; }
};

// Of one phasor, or of a frequency, which has no angle and may have a sign.
struct Sums {
  std::uint64_t count = 0;
  std::uint64_t left_out =
      0;  // Readings that are unusable or in conflict; times when a bus was unobservable.
  // Of those counted: readings that are late, unconfirmed, and by an unlisted path; a bus's contested values,
  // and unchecked ones.
  std::array<std::uint64_t, 3> marked{};
  double magnitudes = 0;
  Extent magnitude;
  Complex directions;  // The sum of unit vectors.
  Extent angle_deg;

  void merge(const Sums& other);
};

struct SignalSums {
  std::string name;  // Of a channel. Empty for a station's frequency, and for a bus.
  float base =
      1;  // Volts or amperes in one per unit. A channel has a SignalSums for each base that it has had.
  Sums sums;
};

// Readings at one rate and under one model, from the first to the last.
struct Stretch {
  Slot model_from = 0;
  int data_rate = 0;
  Slot first = 0, last = 0;
  Slot longest_gap = 0;  // From a slot that was due until the next reading.
};

// How one station's frames came in. Its counts are of frames' times, unless they say otherwise.
struct Arrivals {
  std::uint64_t present = 0, unusable = 0, conflicts = 0, forged = 0;
  std::uint64_t readings = 0, unverified = 0, bad_signatures = 0, undecodable = 0;  // Frames.
  std::vector<std::pair<std::uint16_t, std::uint64_t>> delays_ms;  // Increasing, with counts.
  std::vector<Stretch> stretches;
  std::uint64_t blocks_print = 0;  // In one window's summary: of the blocks that it was made from.

  void count_delay(std::uint16_t delay_ms, std::uint64_t count);
  void append(const Stretch& later, SlotRate rate);
};

// A bus's number or a station's id, for its signals; `arrivals_of` a station; or one of the site's named
// signals, from `first_named` on.
using Subject = std::uint32_t;
constexpr Subject first_arrivals = Subject{1} << 31;
constexpr Subject first_named = Subject{3} << 30;
constexpr Subject arrivals_of(StationId station) { return first_arrivals + station; }

struct Summary {
  std::vector<SignalSums> signals;
  Arrivals arrivals;

  Sums& sums_of(std::string_view name, float base);
  void append(const Summary& later, SlotRate rate);
  [[nodiscard]] std::uint64_t items() const;  // It only rises as frames or estimates are added.
};
using Sheet = std::map<Subject, Summary>;

// Values are kept as floats, to seven digits.
Bytes encode_summary(Subject subject, const Summary& summary);
Summary decode_summary(Subject subject, ByteView bytes);  // Throws Malformed.

// Seven bits a byte, the lowest first.
void write_varint(Bytes& out, std::uint64_t value);
std::uint64_t read_varint(Reader& in);

}  // namespace meridian::archive
