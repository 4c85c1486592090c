#include "archive/summaries/basis.hpp"
#include "archive/summaries/summarize.hpp"
#include "grid/base_values.hpp"

namespace meridian::archive {
namespace {

constexpr std::uint16_t exact_delays_ms = 256;
constexpr std::size_t values_at_once = 1000;  // They stay in the first cache.

// Keeps the histogram of a long backfill small.
std::uint16_t coarsen(std::uint16_t delay_ms) {
  const int dropped_bits = static_cast<int>(std::bit_width(delay_ms)) - 6;
  return static_cast<std::uint16_t>(delay_ms >> dropped_bits << dropped_bits);
}

// It ranks angles without an arc tangent, which would cost ten times all the rest. A rank is the way round a
// diamond: from -2 at -180 degrees to 2 at 180.
double angle_deg_of(double rank) {
  const double across = 1 - std::abs(rank);
  return to_degrees(std::atan2(std::copysign(1 - std::abs(across), rank), across));
}

// Of one column of a table. A column at a time keeps the sums in registers.
Sums sum_column(std::span<const Complex> table, std::size_t column, std::size_t columns, bool is_phasor) {
  Sums sums;
  Extent rank;
  for (std::size_t at = column; at < table.size(); at += columns) {
    const Complex value = table[at];
    const double size = is_phasor ? std::sqrt(std::norm(value)) : value.real();
    if (!std::isfinite(size)) continue;
    ++sums.count;
    sums.magnitudes += size;
    sums.magnitude.widen({size, size});
    if (!is_phasor) continue;
    const Complex ray = size > 0 ? value : 1;
    sums.directions += size > 0 ? value * (1 / size) : 1;
    const double own_rank =
        std::copysign(1 - ray.real() / (std::abs(ray.real()) + std::abs(ray.imag())), ray.imag());
    rank.widen({own_rank, own_rank});
  }
  if (rank.low <= rank.high) sums.angle_deg = {angle_deg_of(rank.low), angle_deg_of(rank.high)};
  return sums;
}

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
      // A figure can't carry a frame's remark, and one misread frame can be its maximum.
      if (frame.copies > 1 || frame.objection() || frame.is_near_an_edit ||
          frame.judgement == Judgement::unverified) {
        for (SignalSums& signal : parts_.back().values.signals) ++signal.sums.left_out;
        continue;
      }
      if (const std::array marks{frame.timing.is_late(), frame.is_unconfirmed(), frame.is_by_unlisted_path};
          marks != marks_ || rows_.size() >= values_at_once) {
        add_up_rows();
        marks_ = marks;
      }
      for (const int channel : channels_)
        rows_.push_back(channel < 0 ? frame.decoded.frequency_hz : frame.values_pu[channel]);
    }
  }

  void close() override {
    if (parts_.empty()) return;
    add_up_rows();
    for (std::uint16_t delay_ms = 0; delay_ms < exact_delays_ms; ++delay_ms) {
      if (const auto count = std::exchange(short_delays_[delay_ms], 0); count > 0)
        parts_.back().frames.arrivals.count_delay(delay_ms, count);
    }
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

  void add_up_rows() {
    for (std::size_t column = 0; column < channels_.size(); ++column) {
      Sums sums = sum_column(rows_, column, channels_.size(), channels_[column] >= 0);
      std::ranges::transform(marks_, sums.marked.begin(), [&](bool has) { return has ? sums.count : 0; });
      parts_.back().values.signals[column].sums.merge(sums);
    }
    rows_.clear();
  }

  void begin_part(const StationSlot& slot) {
    close();
    channels_.clear();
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
      channels_.push_back(-1);
    }
    for (int at = 0; at < std::ssize(slot.channels); ++at) {
      const grid::Channel& channel = slot.channels[at];
      if (!task_.query.wants(channel)) continue;
      part.values.signals.push_back(
          {channel.name, static_cast<float>(grid::base_value_of(model_->network, channel))});
      channels_.push_back(at);
    }
  }

  void count_arrival(const StationSlot& slot) {
    Arrivals& arrivals = parts_.back().frames.arrivals;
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
    // Not one whose own reader says that it may not fit.
    const auto is_forged = [](const CheckedFrame& frame) {
      return frame.judgement == Judgement::bad_signature ||
             (frame.judgement == Judgement::undecodable && frame.doubt != frames::Doubt::guess);
    };
    arrivals.forged += std::ranges::any_of(slot.frames, is_forged) ? 1 : 0;
    const int copies = slot.frames.front().copies;
    if (copies == 0) return;
    ++arrivals.present;
    arrivals.readings += copies;
    arrivals.conflicts += copies > 1 ? 1 : 0;
    arrivals.unusable += is_usable ? 0 : 1;
    delay_ms < exact_delays_ms ? void(++short_delays_[delay_ms]) : arrivals.count_delay(coarsen(delay_ms), 1);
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
  std::vector<int> channels_;    // Of its signals; -1 is the frequency.
  std::vector<Complex> rows_;    // A value of each, for the readings that are yet to be added up.
  std::array<bool, 3> marks_{};  // Of all those, as Sums::marked.
  std::array<std::uint32_t, exact_delays_ms> short_delays_{};  // Counts that are yet to be added.
};

}  // namespace

QueryResult summarize_frames(ArchiveReader& reader, const Query& query, Detail detail, Intervals intervals,
                             const OnSummary& visit) {
  // The span may be only a part of what the caller has validated, and lack some of its names.
  const Query whole_frames{.range = query.range,
                           .stations = query.stations,
                           .proofs = query.proofs,
                           .checks_as = query.checks_as,
                           .asks_for_verdicts = true};
  const FrameSummarizing task{
      query, detail, intervals, visit, reader.site()->settings.rate, models_of(*reader.site())};
  return scan_validated(reader, whole_frames, ScanOrder::by_block,
                        [&] { return std::make_unique<BlockSummaries>(task); });
}

}  // namespace meridian::archive
