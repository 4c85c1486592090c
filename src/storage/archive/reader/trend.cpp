#include "archive/reader/trend.hpp"

#include "archive/reader/dues.hpp"
#include "archive/reader/signal_trend.hpp"
#include "archive/summaries/messages.hpp"
#include "archive/summaries/summary_reader.hpp"
#include "grid/base_values.hpp"
#include "grid/captions.hpp"

namespace meridian::archive {
namespace {

// Buses times timestamps, about 250 MB. A trend of more estimates than that has whole windows for intervals.
constexpr Slot unsummarized_bus_values_max = 64 << 20;

Slot divide_up(Slot total, Slot part) { return (total + part - 1) / part; }

Intervals choose_intervals(const site::Site& site, const TrendQuery& query, Slot points, bool lacks_blocks) {
  const auto [from, until] = query.range;
  const Slot step = divide_up(std::max<Slot>(until - from, 1), points);
  const grid::Model& model = *site.ready_model_at(from);
  const bool needs_summaries =
      lacks_blocks ||
      (query.has_estimates() &&
       (until - from) * std::ssize(model.network.buses) / model.cells.count() > unsummarized_bus_values_max);
  const bool gains_little = until - from < 2 * window_slots || 2 * step < window_slots;
  if (from == until || (gains_little && !needs_summaries)) return {from, step};
  Slot width = window_slots;
  // Rounding up to these then costs a fifth of the points at most.
  for (const Window wider : summary_widths)
    width = 4 * first_slot_of(wider) <= step ? first_slot_of(wider) : width;
  const Slot origin = from - from % width;
  return {origin, width * divide_up(divide_up(until - origin, points), width)};
}

std::set<std::pair<StationId, std::string>> wanted_channels(const site::Site& site, const Query& query) {
  const std::set<StationId> stations(query.stations.begin(), query.stations.end());
  const bool names_frequency = !query.channels.empty() && query.wants(std::string(frequency_name));
  std::set<std::pair<StationId, std::string>> wanted;
  std::ignore = site.any_model_between(query.range.from, query.range.until, [&](const grid::Model& model) {
    for (const grid::Channel& channel : model.channels) {
      const StationId station = model.stations[channel.station].id;
      if (!stations.empty() && !stations.contains(station)) continue;
      if (query.wants(channel)) wanted.emplace(station, channel.name);
      if (names_frequency) wanted.emplace(station, "");
    }
    return false;
  });
  return wanted;
}

// Every cell that has had a bus is asked for it: an estimate may have used a model that wasn't yet in force.
std::map<CellId, std::set<std::int32_t>> buses_by_cell(const site::Site& site, const TrendQuery& query) {
  std::map<CellId, std::set<std::int32_t>> cells;
  if (query.buses.empty()) return cells;
  std::set<std::int32_t> unknown = query.buses;
  const auto look_in = [&](const grid::Model& model) {
    for (grid::BusIndex bus = 0; bus < std::ssize(model.network.buses); ++bus) {
      const std::int32_t number = model.network.buses[bus].number;
      if (!query.buses.contains(number)) continue;
      cells[model.cells.cell_of_bus(bus)].insert(number);
      unknown.erase(number);
    }
    return false;
  };
  std::ignore = site.any_model_between(query.range.from, query.range.until, look_in);
  for (const site::ModelVersion& version : site.models) look_in(*version.model);
  if (!unknown.empty()) throw Error("this site has no bus {}", *unknown.begin());
  return cells;
}

Sums scaled(Sums sums, double factor) {
  for (double* value : {&sums.magnitudes, &sums.magnitude.low, &sums.magnitude.high}) *value *= factor;
  return sums;
}

// What one per unit is at each bus, in the query's units. Estimates' summaries don't record it.
std::map<std::int32_t, double> bus_bases(const site::Site& site, const TrendQuery& query) {
  std::map<std::int32_t, double> bases;
  if (query.units == frames::Units::per_unit || query.buses.empty()) return bases;
  std::ignore = site.any_model_between(
      query.range.from, std::max(query.range.from, query.range.until - 1), [&](const grid::Model& model) {
        for (grid::BusIndex bus = 0; bus < std::ssize(model.network.buses); ++bus) {
          const std::int32_t number = model.network.buses[bus].number;
          if (!query.buses.contains(number)) continue;
          const double base_v = grid::base_values_of(model.network, bus).volts;
          if (bases.try_emplace(number, base_v).first->second != base_v)
            throw Error("the base voltage of bus {} changes within this span: ask for per unit", number);
        }
        return false;
      });
  return bases;
}

void add_names(const site::Site& site, SlotRange range, Trend& trend) {
  std::ignore = site.any_model_between(range.from, range.until, [&](const grid::Model& model) {
    const grid::Captions captions(model.network);
    for (TrendSeries& series : trend.series) {
      if (series.is_signal) continue;
      const grid::StationIndex station = model.find_station(series.station);
      const std::string_view name = series.bus    ? captions.bus_name(*series.bus)
                                    : station < 0 ? std::string_view()
                                                  : model.stations[station].name;
      if (!name.empty()) series.name = name;
    }
    return false;
  });
}

void add_series(Trend& trend, const TrendSeries& label, std::span<const Sums> intervals,
                std::span<const std::int64_t> due) {
  const bool is_estimated = label.bus || label.is_signal;
  const std::vector<Quantity> quantities = label.is_signal ? std::vector{label.quantity}
                                           : !label.bus && label.channel.empty()
                                               ? std::vector{Quantity::frequency}
                                               : std::vector{Quantity::magnitude, Quantity::angle};
  for (const Quantity quantity : quantities) {
    TrendSeries& series = trend.series.emplace_back(label);
    series.quantity = quantity;
    series.points.resize(intervals.size());
    for (std::size_t at = 0; at < intervals.size(); ++at) {
      const Sums& sums = intervals[at];
      TrendPoint& point = series.points[at];
      point.count = sums.count;
      (is_estimated ? std::tie(point.unobservable, point.contested, point.unchecked)
                    : std::tie(point.left_out, point.late, point.unconfirmed)) =
          std::tuple(sums.left_out, sums.marked[0], sums.marked[1]);
      point.unlisted = sums.marked[2];
      point.missing = due[at] - std::min<std::uint64_t>(due[at], sums.count + sums.left_out);
      if (sums.count == 0) continue;
      const bool is_angle = quantity == Quantity::angle;
      point.minimum = is_angle ? sums.angle_deg.low : sums.magnitude.low;
      point.maximum = is_angle ? sums.angle_deg.high : sums.magnitude.high;
      point.mean = is_angle ? to_degrees(std::arg(sums.directions))
                            : sums.magnitudes / static_cast<double>(sums.count);
    }
  }
}

struct TrendRead {
  ArchiveReader& reader;
  VouchingWait& wait;
  const TrendQuery& query;
  Intervals intervals;
  std::int64_t points;
  Slot site_began = first_slot_of_site(reader, query.range);
  Slot due_until = std::min(query.range.until, query.present.value_or(query.range.until));
  SlotRate rate = reader.site()->settings.rate;
  Trend trend{{}, intervals.origin, intervals.step};

  // No stretch crosses an interval's end.
  [[nodiscard]] std::vector<std::int64_t> frames_due(Dues dues, std::span<const Stretch> stretches) const {
    if (!stretches.empty()) dues.begin_with(stretches.front(), rate);
    std::vector<std::int64_t> due;
    for (auto stretch = stretches.begin(); std::ssize(due) < points;
         due.push_back(std::exchange(dues.due, 0))) {
      const Slot end = intervals.start_of(std::ssize(due) + 1);
      for (; stretch != stretches.end() && stretch->first < end; ++stretch) dues.pass(*stretch, rate);
      dues.pass_gap_until(std::min(end, due_until));
    }
    return due;
  }

  void add_readings(const std::set<std::pair<StationId, std::string>>& channels) {
    struct Gathered {
      std::map<std::string, std::vector<Sums>> signals;
      std::vector<Stretch> stretches;
      std::map<std::int64_t, std::uint64_t> present;  // By interval.
    };
    std::map<StationId, Gathered> stations;
    const auto visit = [&](std::int64_t interval, Subject subject, const Summary& part) {
      Gathered& station = stations[static_cast<StationId>(subject)];
      std::ranges::copy(part.arrivals.stretches, std::back_inserter(station.stretches));
      station.present[interval] += part.arrivals.present;
      for (const auto& [name, base, per_unit] : part.signals) {
        if (!query.wants(name.empty() ? std::string(frequency_name) : name)) continue;
        station.signals.try_emplace(name, points)
            .first->second[interval]
            .merge(scaled(per_unit, query.units == frames::Units::per_unit ? 1 : base));
      }
    };
    static_cast<QueryResult&>(trend) =
        read_frame_summaries(reader, wait, query, Detail::signals_too, intervals, visit);
    for (const auto& [id, dues] : dues_of(*reader.site(), query, site_began)) {
      Gathered station = std::move(stations[id]);
      const std::vector<std::int64_t> due = frames_due(dues, station.stretches);
      // A silent station has its series too, which tell what is missing.
      if (std::ranges::max(due) > 0) {
        for (auto own = channels.lower_bound({id, ""}); own != channels.end() && own->first == id; ++own)
          station.signals.try_emplace(own->second, points);
        if (query.channels.empty()) station.signals.try_emplace("", points);
      }
      for (const auto& [name, sums] : station.signals) add_series(trend, {id, name}, sums, due);
      for (std::int64_t at = 0; at < points; ++at) {
        if (trend.restored.overlaps(
                {window_of(intervals.start_of(at)), window_of(intervals.start_of(at + 1))}) &&
            std::cmp_less(station.present[at], due[at]))
          trend.completeness.doubts.insert(restored_gap_doubt);
      }
    }
  }

  [[nodiscard]] std::vector<std::int64_t> estimates_due() const {
    std::vector<std::int64_t> due(points);
    for (std::int64_t at = 0; at < points; ++at) {
      const Slot from = std::max({intervals.start_of(at), query.range.from, site_began});
      due[at] = std::max<Slot>(std::min(intervals.start_of(at + 1), due_until) - from, 0);
    }
    return due;
  }

  void add_signals(const SignalTrend& signals) {
    const auto sums = signals.read(reader, wait, query.range, intervals, points, trend.completeness);
    const std::vector<std::int64_t> due = estimates_due();
    for (std::size_t at = 0; at < sums.size(); ++at) {
      const grid::Signal& signal = query.signals[at];
      const Quantity quantity = signal.kind == grid::SignalKind::angle ? Quantity::angle : Quantity::power;
      add_series(trend, {.quantity = quantity, .name = signal.name, .is_signal = true}, sums[at], due);
    }
  }

  void add_buses(const std::map<CellId, std::set<std::int32_t>>& cells) {
    std::map<Subject, std::vector<Sums>> buses;
    const auto sums_of = [&](Subject bus) -> auto& { return buses.try_emplace(bus, points).first->second; };
    const auto visit = [&](std::int64_t interval, Subject bus, const Summary& part) {
      for (const SignalSums& signal : part.signals) sums_of(bus)[interval].merge(signal.sums);
    };
    for (const auto& [cell, own] : cells)
      trend.completeness.add(read_bus_summaries(reader, wait, query.range, cell, own, intervals, visit));
    const std::vector<std::int64_t> due = estimates_due();
    for (const auto& [bus, base] : bus_bases(*reader.site(), query)) {
      for (Sums& sums : sums_of(bus)) sums = scaled(sums, base);
    }
    for (const std::int32_t bus : query.buses)
      add_series(trend, {.bus = bus}, std::exchange(sums_of(bus), std::vector<Sums>()), due);
  }
};

}  // namespace

std::string_view to_string(Quantity quantity) {
  constexpr std::array<std::string_view, 4> names{"magnitude", "angle", "frequency", "power"};
  return names.at(static_cast<std::size_t>(quantity));
}

Trend read_trend(ArchiveReader& reader, TrendQuery query, std::size_t points,
                 const std::function<void(std::size_t cells)>& admit) {
  if (points < 1 || points > trend_points_max)
    throw Error("a trend has from 1 to {} points", trend_points_max);
  const site::Site& site = *reader.site();
  Query of_phasors{query.range, query.stations, query.channels};
  std::erase_if(of_phasors.channels, [frequency = Query{.channels = {std::string(frequency_name)}}](
                                         const std::string& name) { return frequency.wants(name); });
  validate(site, of_phasors);
  const auto cells = buses_by_cell(site, query);
  const SignalTrend signals(site, query.signals, query.range);

  const bool has_readings = !query.has_estimates() || !query.stations.empty() || !query.channels.empty();
  const Intervals finest = choose_intervals(site, query, static_cast<Slot>(points), false);
  const WindowSet cut = finest.origin % window_slots == 0 && finest.step % window_slots == 0
                            ? windows_cut_by(query.range)
                            : WindowSet(WindowSpan{window_of(query.range.from),
                                                   window_of(query.range.until + window_slots - 1)});
  VouchingWait wait;
  WindowSet deleted = has_readings ? only_summarized(reader, wait, query, cut) : WindowSet{};
  for (const auto& [cell, buses] : cells) deleted.add(only_summarized(reader, wait, cell, cut));
  for (const auto& [cell, buses] : signals.cells()) deleted.add(only_summarized(reader, wait, cell, cut));
  query.range = with_whole(deleted, query.range);
  const Intervals intervals = choose_intervals(site, query, static_cast<Slot>(points), !deleted.empty());
  const Slot count = divide_up(std::max<Slot>(query.range.until - intervals.origin, 1), intervals.step);
  const auto channels =
      has_readings ? wanted_channels(site, query) : decltype(wanted_channels(site, query)){};
  const std::size_t series = channels.size() + query.buses.size() + query.signals.size();
  if (series * count > trend_cells_max) {
    throw Error("{} {} of {} points are more than {} in all: ask for fewer", series,
                query.has_estimates() ? "channels and buses" : "channels", count, trend_cells_max);
  }
  if (admit) admit(series * count);

  if (query.stations.empty() && !query.channels.empty()) {
    for (const auto& [station, name] : channels) query.stations.push_back(station);
  }
  TrendRead read{reader, wait, query, intervals, count};
  if (has_readings) read.add_readings(channels);
  read.add_buses(cells);
  if (!query.signals.empty()) read.add_signals(signals);
  add_names(site, query.range, read.trend);
  return std::move(read.trend);
}

}  // namespace meridian::archive
