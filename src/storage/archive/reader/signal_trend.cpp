#include "archive/reader/signal_trend.hpp"

namespace meridian::archive {
namespace {

// Buses times timestamps: some tens of seconds' work. An estimate of a small grid costs as much as so many
// buses all the same.
constexpr std::int64_t reread_bus_values_max = 128 << 20, buses_least_counted = 500;

std::uint64_t timestamps_in(const Sums& sums) { return sums.count + sums.left_out; }

// By a bus's subject and no name, or by a SignalKey; then by interval.
class SumsBySubject {
 public:
  explicit SumsBySubject(std::int64_t points) : points_(points) {}

  std::vector<Sums>& of(Subject subject, const std::string& name = "") {
    return sums_.try_emplace({subject, name}, points_).first->second;
  }
  std::vector<Sums>& of(const SignalKey& key) { return of(key.subject, key.name); }

  const OnSummary visit = [this](std::int64_t interval, Subject subject, const Summary& part) {
    for (const SignalSums& signal : part.signals) of(subject, signal.name)[interval].merge(signal.sums);
  };

 private:
  std::int64_t points_;
  std::map<std::pair<Subject, std::string>, std::vector<Sums>> sums_;
};

}  // namespace

SignalTrend::SignalTrend(const site::Site& site, std::span<const grid::Signal> signals, SlotRange range)
    : signals_(signals), homes_(signals.size()), spans_cells_(signals.size()) {
  if (signals.empty()) return;
  std::ignore = site.any_model_between(range.from, range.until, [&](const grid::Model& model) {
    const auto plans = client::plan_signals(signals, model);
    for (std::size_t at = 0; at < plans.size(); ++at) {
      const std::optional<client::SignalPlan>& plan = plans[at];
      if (!plan) continue;
      const std::int32_t home = model.network.buses[plan->home].number;
      homes_[at].insert(home);
      if (plan->cells.size() > 1) spans_cells_[at] = true;
      for (const CellId cell : plan->cells) cells_.try_emplace(cell);
      cells_[model.cells.cell_of_bus(plan->home)].insert(home);
    }
    std::int64_t count = 0;
    for (const auto& [cell, homes] : cells_) count += std::ssize(model.cells.buses_of(cell));
    bus_count_ = std::max(bus_count_, count);
    return false;
  });
}

std::vector<std::vector<Sums>> SignalTrend::read(ArchiveReader& reader, VouchingWait& wait, SlotRange range,
                                                 Intervals intervals, std::int64_t points,
                                                 Completeness& completeness) const {
  SumsBySubject kept(points), reread(points);
  std::set<CellId> cells;
  for (const auto& [cell, homes] : cells_) {
    cells.insert(cell);
    if (!homes.empty())
      completeness.add(read_bus_summaries(reader, wait, range, cell, homes, intervals, kept.visit, signals_));
  }
  const auto estimates_at = [&](std::size_t signal, std::int64_t point) {
    std::uint64_t most = 0;
    for (const std::int32_t home : homes_[signal]) most = std::max(most, timestamps_in(kept.of(home)[point]));
    return most;
  };

  std::vector<std::vector<Sums>> sums;
  std::map<std::int64_t, std::uint64_t> lacking;  // By interval: how many estimates it has.
  for (std::size_t at = 0; at < signals_.size(); ++at) {
    sums.push_back(kept.of(SignalKey(signals_[at])));
    for (std::int64_t point = 0; point < points; ++point) {
      if (const std::uint64_t count = estimates_at(at, point); timestamps_in(sums[at][point]) < count)
        lacking[point] = std::max(lacking[point], count);
    }
  }
  std::uint64_t to_read = 0;
  for (const auto& [point, count] : lacking) to_read += count;
  const std::int64_t readable = reread_bus_values_max / std::max(bus_count_, buses_least_counted);
  const bool is_too_long = std::cmp_greater(to_read, readable);
  for (auto next = lacking.begin(); !is_too_long && next != lacking.end();) {
    const std::int64_t first = next->first;
    std::int64_t end = first;
    for (; next != lacking.end() && next->first == end; ++next) ++end;
    const SlotRange part{std::max(range.from, intervals.start_of(first)),
                         std::min(range.until, intervals.start_of(end))};
    completeness.add(summarize_signals(reader, part, cells, signals_, intervals, reread.visit));
  }

  const SlotRate rate = reader.site()->settings.rate;
  for (std::size_t at = 0; at < signals_.size(); ++at) {
    const std::vector<Sums>& fresh = reread.of(SignalKey(signals_[at]));
    std::optional<Slot> lacks_until;
    for (const auto& [point, count] : lacking) {
      Sums& one = sums[at][point];
      if (timestamps_in(fresh[point]) > timestamps_in(one)) one = fresh[point];
      if (timestamps_in(one) < estimates_at(at, point))
        lacks_until = std::min(range.until, intervals.start_of(point + 1));
    }
    if (!lacks_until) continue;
    completeness.doubts.insert(fmt::format(
        "the signal {} lacks values before {}: no summaries were made of it {}, and {}", signals_[at].name,
        format_time(rate.time_of(*lacks_until)),
        spans_cells_[at] ? "as it spans cells" : "before it was defined as it is now",
        is_too_long ? fmt::format("a trend reads at most {} s of estimates", readable / rate.per_second)
                    : "the estimates are deleted or their model lacks its equipment"));
  }
  return sums;
}

}  // namespace meridian::archive
