#include "archive/reader/trend.hpp"

#include <algorithm>

namespace meridian::archive {
namespace {

struct Extent {
  double low = std::numeric_limits<double>::infinity();
  double high = -std::numeric_limits<double>::infinity();

  void widen(Extent other) { *this = {std::min(low, other.low), std::max(high, other.high)}; }
};

// Rises with the angle as that goes from -180 to 180 degrees, for a tenth of an arc tangent's cost.
double angle_rank(Complex direction) { return std::copysign(1 - direction.real(), direction.imag()); }

struct Direction {
  Complex unit;
  double rank = angle_rank(unit);
};

// Of phasors or frequencies. A device may send the latter as a deviation, which has a sign.
struct Sums {
  std::uint32_t count = 0;
  std::uint32_t left_out = 0;
  double magnitudes = 0;
  Extent magnitude;
  Complex directions;
  Direction lowest{{-1, 0.0}};
  Direction highest{{-1, -0.0}};
  std::uint32_t late = 0, unconfirmed = 0;

  void add(Complex value) {
    const double size = std::sqrt(std::norm(value));
    add(size, {size > 0 ? value * (1 / size) : 1});
  }

  void add(double size, Direction direction = {1}) {
    if (!std::isfinite(size)) return;
    merge({1, 0, size, {size, size}, direction.unit, direction, direction});
  }

  [[gnu::always_inline]] void merge(const Sums& other) {
    count += other.count;
    left_out += other.left_out;
    late += other.late;
    unconfirmed += other.unconfirmed;
    magnitudes += other.magnitudes;
    magnitude.widen(other.magnitude);
    directions += other.directions;
    if (other.lowest.rank < lowest.rank) lowest = other.lowest;
    if (other.highest.rank > highest.rank) highest = other.highest;
  }

  [[nodiscard]] TrendPoint point(Quantity quantity) const {
    if (count == 0) return {0, left_out};
    if (quantity != Quantity::angle)
      return {count, left_out, magnitude.low, magnitudes / count, magnitude.high, late, unconfirmed};
    return {count,
            left_out,
            to_degrees(std::arg(lowest.unit)),
            to_degrees(std::arg(directions)),
            to_degrees(std::arg(highest.unit)),
            late,
            unconfirmed};
  }
};

struct Gathered {
  const Query& query;
  Slot slots_per_point = 1;
  std::size_t points = 0;
  std::map<std::pair<StationId, std::string>, std::vector<Sums>> series;

  [[nodiscard]] std::size_t point_of(Slot slot) const { return (slot - query.range.from) / slots_per_point; }
};

class BlockSums final : public Part {
 public:
  explicit BlockSums(Gathered& all) : all_(all) {}

  void add(const StationSlot& slot) override {
    if (model_ == nullptr) {
      station_ = slot.station();
      first_point_ = all_.point_of(slot.slot());
      const Slot last = std::min(slot.block.slot_at(slot.block.size() - 1), all_.query.range.until - 1);
      points_ = all_.point_of(last) - first_point_ + 1;
    }
    if (std::exchange(model_, &slot.model) != &slot.model) choose_channels(slot);
    const std::size_t point = all_.point_of(slot.slot()) - first_point_;
    for (const CheckedFrame& frame : slot.frames) {
      if (frame.copy != 1) continue;
      for (const auto& [channel, sums] : chosen_) {
        const std::uint32_t before = sums[point].count;
        if (frame.copies > 1 || frame.objection()) {
          ++sums[point].left_out;
        } else if (channel < 0) {
          sums[point].add(frame.decoded.frequency_hz);
        } else {
          sums[point].add(frame.values_pu[channel]);
        }
        if (frame.timing.is_late()) sums[point].late += sums[point].count - before;
        if (frame.is_unconfirmed()) sums[point].unconfirmed += sums[point].count - before;
      }
    }
  }

  void finish() override {
    for (const auto& [name, sums] : series_) {
      std::vector<Sums>& whole = all_.series[{station_, name}];
      whole.resize(all_.points);
      for (std::size_t point = 0; point < points_; ++point) whole[first_point_ + point].merge(sums[point]);
    }
  }

 private:
  void choose_channels(const StationSlot& slot) {
    chosen_.clear();
    const auto choose = [&](int channel, const std::string& name) {
      chosen_.emplace_back(channel, series_.try_emplace(name, points_).first->second.data());
    };
    if (all_.query.channels.empty()) choose(-1, "");
    for (int channel = 0; channel < std::ssize(slot.channels); ++channel) {
      if (all_.query.wants(slot.channels[channel])) choose(channel, slot.channels[channel].name);
    }
  }

  Gathered& all_;
  StationId station_ = 0;
  std::size_t first_point_ = 0;
  std::size_t points_ = 0;
  const grid::Model* model_ = nullptr;
  std::map<std::string, std::vector<Sums>> series_;
  std::vector<std::pair<int, Sums*>> chosen_;  // -1 is the frequency.
};

}  // namespace

std::string_view to_string(Quantity quantity) {
  constexpr std::array<std::string_view, 3> names{"magnitude", "angle", "frequency"};
  return names.at(static_cast<std::size_t>(quantity));
}

Trend read_trend(ArchiveReader& reader, const Query& query, std::size_t points) {
  if (points < 1 || points > trend_points_max)
    throw Error("a trend has from 1 to {} points", trend_points_max);
  const auto divide_up = [](Slot total, Slot part) { return (total + part - 1) / part; };
  const Slot slots = std::max<Slot>(query.range.until - query.range.from, 1);
  Gathered all{query, divide_up(slots, static_cast<Slot>(points))};
  all.points = divide_up(slots, all.slots_per_point);

  std::set<std::pair<StationId, std::string>> wanted;
  std::ignore =
      reader.site()->any_model_between(query.range.from, query.range.until, [&](const grid::Model& model) {
        for (const grid::Channel& channel : model.channels) {
          const StationId station = model.stations[channel.station].id;
          if (query.wants(channel) &&
              (query.stations.empty() || std::ranges::count(query.stations, station) > 0))
            wanted.emplace(station, channel.name);
        }
        return false;
      });
  const std::size_t channels = wanted.size();
  if (channels * all.points > trend_cells_max) {
    throw Error("{} channels of {} points are more than {} in all: ask for fewer", channels, all.points,
                trend_cells_max);
  }

  Trend trend{scan(reader, query, ScanOrder::by_block, [&] { return std::make_unique<BlockSums>(all); }),
              query.range.from, all.slots_per_point};
  for (const auto& [key, sums] : all.series) {
    const auto& [station, channel] = key;
    for (const Quantity quantity : {Quantity::magnitude, Quantity::angle, Quantity::frequency}) {
      if (channel.empty() != (quantity == Quantity::frequency)) continue;
      TrendSeries& series = trend.series.emplace_back(TrendSeries{station, channel, quantity});
      for (const Sums& interval : sums) series.points.push_back(interval.point(quantity));
    }
  }
  return trend;
}

}  // namespace meridian::archive
