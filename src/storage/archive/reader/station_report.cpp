#include "archive/reader/station_report.hpp"

#include <algorithm>

#include "archive/reader/schedule.hpp"
#include "site/history.hpp"
#include "site/model_history.hpp"

namespace meridian::archive {
namespace {

constexpr std::uint16_t live_delay_max_ms = 1000;
constexpr Duration init_ahead_max = 24h;  // Before that, no certificate of the site is valid.

// Keeps the histogram of a long backfill small.
std::uint16_t coarsen(std::uint16_t delay_ms) {
  const int dropped_bits = delay_ms < 256 ? 0 : static_cast<int>(std::bit_width(delay_ms)) - 6;
  return static_cast<std::uint16_t>(delay_ms >> dropped_bits << dropped_bits);
}

struct Progress {
  StationRecord record;
  Schedule schedule;                // By the latest frame's configuration; before the first, by stations.csv.
  std::vector<SlotRange> in_model;  // Nothing is due outside these.
  Slot counted_until = 0;           // At first, where the site began.
  Slot longest_gap = 0;
  std::map<std::uint16_t, std::int64_t> delays;

  void pass_gap_until(Slot slot) {
    for (const auto& [from, until] : in_model) {
      const Slot first_due = schedule.slot_due_from(std::max(from, counted_until));
      longest_gap = std::max(longest_gap, std::min(until, slot) - first_due);
    }
    count_due_until(std::max(slot, counted_until));
  }
  void count_due_until(Slot slot) {
    for (const auto& [from, until] : in_model) {
      const SlotRange part{std::max(from, counted_until), std::min(until, slot)};
      if (part.from < part.until) record.due += schedule.frames_in(part);
    }
    counted_until = slot;
  }

  [[nodiscard]] double delay_at(double share) const {
    auto left = static_cast<std::int64_t>(std::ceil(share * static_cast<double>(record.present)));
    for (const auto& [delay_ms, count] : delays) {
      left -= count;
      if (left <= 0) return delay_ms;
    }
    return no_value;
  }
};

class BlockArrivals final : public Part {
 public:
  BlockArrivals(std::map<StationId, Progress>& stations, const site::Settings& settings)
      : stations_(stations), settings_(settings) {}

  void add(const StationSlot& slot) override {
    station_ = slot.station();
    Arrival& arrival = arrivals_.emplace_back(Arrival{slot.slot(), slot.frames.front().copies});
    for (const CheckedFrame& frame : slot.frames) {
      arrival.forged |=
          frame.judgement == Judgement::bad_signature || frame.judgement == Judgement::undecodable;
      if (!frame.is_reading()) continue;
      arrival.usable |= !frame.objection();
      arrival.data_rate = frame.decoder->configuration().shape.data_rate;
      arrival.delay_ms = std::min(arrival.delay_ms, frame.timing.delay_ms);
    }
  }

  void finish() override {
    const auto found = stations_.find(station_);
    if (found == stations_.end()) return;
    Progress& progress = found->second;
    StationRecord& record = progress.record;
    for (const Arrival& arrival : arrivals_) {
      record.forged += arrival.forged ? 1 : 0;
      if (arrival.copies == 0) continue;
      ++record.present;
      record.conflicts += arrival.copies > 1 ? 1 : 0;
      record.unusable += arrival.usable ? 0 : 1;
      record.late += std::chrono::milliseconds{arrival.delay_ms} > settings_.wait ? 1 : 0;
      ++progress.delays[coarsen(arrival.delay_ms)];
      const Schedule stated =
          arrival.data_rate != 0 ? Schedule(arrival.data_rate, settings_.rate) : progress.schedule;
      if (record.present == 1) {
        progress.schedule = stated;
        // Backfill can be older than the site.
        progress.counted_until = std::min(progress.counted_until, arrival.slot);
      }
      if (arrival.slot < progress.counted_until) continue;  // A faster device's next frame in the same slot.
      progress.pass_gap_until(arrival.slot);
      progress.schedule = stated;
      progress.count_due_until(arrival.slot + 1);
    }
  }

 private:
  struct Arrival {
    Slot slot = 0;
    int copies = 0;
    std::uint16_t delay_ms = std::numeric_limits<std::uint16_t>::max();
    std::int16_t data_rate = 0;
    bool usable = false;
    bool forged = false;
  };

  std::map<StationId, Progress>& stations_;
  const site::Settings& settings_;
  StationId station_ = 0;
  std::vector<Arrival> arrivals_;
};

// The range, cut wherever another model may come into force.
std::vector<SlotRange> spans_of_models(const site::Site& site, SlotRange range) {
  std::set<Slot> cuts;
  for (const site::ModelVersion& version : site.models) cuts.insert(version.from_slot);
  if (site.history) {
    for (const site::ActivateModel& activation : site.history->models->activations_from(range.from))
      cuts.insert(activation.from_slot);
  }
  std::vector<SlotRange> spans{range};
  for (auto cut = cuts.upper_bound(range.from); cut != cuts.end() && *cut < range.until; ++cut)
    spans.push_back({*cut, std::exchange(spans.back().until, *cut)});
  return spans;
}

// The first slot in the range for which any station's frame reached a concentrator promptly, or else the
// range's end. Backfill doesn't count, as it can be older than the site.
Slot first_live_slot(ArchiveReader& reader, SlotRange range) {
  struct Found {};
  const StoredTiming timing(*reader.site());
  Slot first = range.until;
  try {
    reader.read_frames(range, {}, [&](std::span<const Block> blocks) {
      for (const Block& block : blocks) {
        for (std::size_t index = 0; index < block.size() && block.slot_at(index) < first; ++index) {
          if (timing.of(block, index).delay_ms <= live_delay_max_ms) first = block.slot_at(index);
        }
      }
      if (first < range.until) throw Found{};
    });
  } catch (const Found&) {
    return first;
  }
  return range.until;
}

// Where the site began, if that is within the range. It is made together with its first authority, but that
// one's date is by the clock of `init`, which may have been ahead.
Slot first_slot_of_site(ArchiveReader& reader, SlotRange range) {
  const site::Site& site = *reader.site();
  if (site.folder.empty()) return 0;
  const Slot made = site.slot_at(site::read_authorities(site.folder).first_made());
  if (made <= range.from) return made;
  return first_live_slot(reader,
                         {made - site.settings.rate.slots_in(init_ahead_max), std::min(made, range.until)});
}

}  // namespace

Query due_by(Query query, Slot present) {
  query.range.until = std::max(query.range.from, std::min(query.range.until, present));
  return query;
}

StationReport report_stations(ArchiveReader& reader, const Query& query) {
  const site::Site& site = *reader.site();
  const SlotRate rate = site.settings.rate;
  const Slot began = first_slot_of_site(reader, query.range);
  std::map<StationId, Progress> stations;
  for (const SlotRange span : spans_of_models(site, query.range)) {
    std::ignore = site.any_model_between(span.from, span.from, [&](const grid::Model& model) {
      for (const grid::Station& station : model.stations) {
        if (!query.stations.empty() && std::ranges::count(query.stations, station.id) == 0) continue;
        const Schedule schedule(station.rate != 0 ? station.rate : rate.per_second, rate);
        Progress& progress =
            stations.try_emplace(station.id, Progress{{station.id}, schedule, {}, began}).first->second;
        progress.record.name = station.name;
        progress.schedule = schedule;
        if (progress.in_model.empty() || progress.in_model.back().until < span.from)
          progress.in_model.push_back(span);
        progress.in_model.back().until = span.until;
      }
      return false;
    });
  }
  StationReport report{scan(reader, query, ScanOrder::by_block,
                            [&] { return std::make_unique<BlockArrivals>(stations, site.settings); })};
  for (auto& [id, progress] : stations) {
    progress.pass_gap_until(query.range.until);
    StationRecord& record = report.stations.emplace_back(progress.record);
    record.longest_gap = rate.time_of(progress.longest_gap).time_since_epoch();
    record.delay_median_ms = progress.delay_at(0.5);
    record.delay_p99_ms = progress.delay_at(0.99);
    record.delay_max_ms = progress.delay_at(1);
  }
  return report;
}

}  // namespace meridian::archive
