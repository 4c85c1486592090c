#include "archive/summaries/basis.hpp"
#include "archive/summaries/summarize.hpp"
#include "grid/base_values.hpp"

namespace meridian::archive {
namespace {

// Keeps the histogram of a long backfill small.
std::uint16_t coarsen(std::uint16_t delay_ms) {
  const int dropped_bits = delay_ms < 256 ? 0 : static_cast<int>(std::bit_width(delay_ms)) - 6;
  return static_cast<std::uint16_t>(delay_ms >> dropped_bits << dropped_bits);
}

// It ranks angles without an arc tangent, which would cost ten times all the rest.
struct RunningSums : Sums {
  Extent rank;  // The way round a diamond: from -2 at -180 degrees to 2 at 180.

  void add(double value) {
    if (!std::isfinite(value)) return;
    ++count;
    magnitudes += value;
    magnitude.widen({value, value});
  }

  void add(Complex value) {
    const double size = std::sqrt(std::norm(value));
    if (!std::isfinite(size)) return;
    add(size);
    const Complex unit = size > 0 ? value * (1 / size) : 1;
    directions += unit;
    const double across = unit.real() / (std::abs(unit.real()) + std::abs(unit.imag()));
    const double own_rank = std::copysign(1 - across, unit.imag());
    rank.widen({own_rank, own_rank});
  }

  [[nodiscard]] Sums with_angles() const {
    Sums sums = static_cast<const Sums&>(*this);
    const auto angle_of = [](double of_rank) {
      const double across = 1 - std::abs(of_rank);
      return to_degrees(std::atan2(std::copysign(1 - std::abs(across), of_rank), across));
    };
    if (rank.low <= rank.high) sums.angle_deg = {angle_of(rank.low), angle_of(rank.high)};
    return sums;
  }
};

struct FrameSummarizing {
  const Query& query;
  Detail detail;
  Intervals intervals;
  const OnSummary& visit;
  SlotRate rate;
  std::map<Slot, Digest> models;
};

class BlockSummaries final : public Part {
 public:
  explicit BlockSummaries(const FrameSummarizing& task) : task_(task) {}

  void add(const StationSlot& slot) override {
    if (slot.slot() >= until_ || &slot.model != model_) begin_part(slot);
    count_arrival(slot);
    for (const CheckedFrame& frame : slot.frames) {
      if (frame.copy != 1) continue;
      const bool is_left_out = frame.copies > 1 || frame.objection();
      const bool is_late = frame.timing.is_late(), is_unconfirmed = frame.is_unconfirmed();
      for (auto& [channel, sums] : running_) {
        const std::uint64_t before = sums.count;
        if (is_left_out) {
          ++sums.left_out;
        } else if (channel < 0) {
          sums.add(frame.decoded.frequency_hz);
        } else {
          sums.add(frame.values_pu[channel]);
        }
        if (is_late) sums.marked[0] += sums.count - before;
        if (is_unconfirmed) sums.marked[1] += sums.count - before;
      }
    }
  }

  void close() override {
    for (std::size_t at = 0; at < running_.size(); ++at)
      parts_.back().values.signals[at].sums = running_[at].second.with_angles();
    running_.clear();
  }

  void finish() override {
    for (const IntervalPart& part : parts_) {
      if (!part.values.signals.empty()) task_.visit(part.interval, station_, part.values);
      task_.visit(part.interval, arrivals_of(station_), part.frames);
    }
  }

 private:
  struct IntervalPart {
    std::int64_t interval = 0;
    Summary values, frames;
  };

  void begin_part(const StationSlot& slot) {
    close();
    IntervalPart& part = parts_.emplace_back(IntervalPart{task_.intervals.at(slot.slot())});
    station_ = slot.station();
    model_ = &slot.model;
    const auto next_model = task_.models.upper_bound(slot.slot());
    model_from_ = std::prev(next_model)->first;
    until_ = task_.intervals.start_of(part.interval + 1);
    if (next_model != task_.models.end()) until_ = std::min(until_, next_model->first);
    const grid::StationIndex index = model_->find_station(station_);
    if (index < 0) return;
    listed_rate_ = model_->stations[index].rate != 0 ? model_->stations[index].rate : task_.rate.per_second;
    if (task_.detail == Detail::arrivals) return;
    if (task_.query.wants(std::string(frequency_name))) {
      part.values.signals.emplace_back();
      running_.emplace_back(-1, RunningSums{});
    }
    for (int at = 0; at < std::ssize(slot.channels); ++at) {
      const grid::Channel& channel = slot.channels[at];
      if (!task_.query.wants(channel)) continue;
      part.values.signals.push_back(
          {channel.name, static_cast<float>(grid::base_value_of(model_->network, channel))});
      running_.emplace_back(at, RunningSums{});
    }
  }

  void count_arrival(const StationSlot& slot) {
    Arrivals& arrivals = parts_.back().frames.arrivals;
    const std::uint64_t refused_before = arrivals.bad_signatures + arrivals.undecodable;
    std::uint16_t delay_ms = std::numeric_limits<std::uint16_t>::max();
    int data_rate = 0;
    bool is_usable = false;
    for (const CheckedFrame& frame : slot.frames) {
      arrivals.bad_signatures += frame.judgement == Judgement::bad_signature ? 1 : 0;
      arrivals.undecodable += frame.judgement == Judgement::undecodable ? 1 : 0;
      arrivals.unverified += frame.judgement == Judgement::unverified ? 1 : 0;
      if (!frame.is_reading()) continue;
      is_usable |= !frame.objection();
      data_rate = frame.decoder->configuration().shape.data_rate;
      delay_ms = std::min(delay_ms, frame.timing.delay_ms);
    }
    arrivals.forged += arrivals.bad_signatures + arrivals.undecodable > refused_before ? 1 : 0;
    const int copies = slot.frames.front().copies;
    if (copies == 0) return;
    ++arrivals.present;
    arrivals.readings += copies;
    arrivals.conflicts += copies > 1 ? 1 : 0;
    arrivals.unusable += is_usable ? 0 : 1;
    arrivals.count_delay(coarsen(delay_ms), 1);
    // A faster device has several frames in a slot.
    if (arrivals.stretches.empty() || arrivals.stretches.back().last < slot.slot())
      arrivals.append({model_from_, data_rate != 0 ? data_rate : listed_rate_, slot.slot(), slot.slot()},
                      task_.rate);
  }

  const FrameSummarizing& task_;
  StationId station_ = 0;
  std::vector<IntervalPart> parts_;
  // Of the last part:
  Slot until_ = 0, model_from_ = 0;
  const grid::Model* model_ = nullptr;
  int listed_rate_ = 0;
  std::vector<std::pair<int, RunningSums>> running_;  // By channel; -1 is the frequency.
};

}  // namespace

QueryResult summarize_frames(ArchiveReader& reader, const Query& query, Detail detail, Intervals intervals,
                             const OnSummary& visit) {
  // The span may be only a part of what the caller has validated, and lack some of its names.
  const Query whole_frames{
      .range = query.range, .stations = query.stations, .proofs = query.proofs, .checks_as = query.checks_as};
  const FrameSummarizing task{
      query, detail, intervals, visit, reader.site()->settings.rate, models_of(*reader.site())};
  return scan_validated(reader, whole_frames, ScanOrder::by_block,
                        [&] { return std::make_unique<BlockSummaries>(task); });
}

}  // namespace meridian::archive
