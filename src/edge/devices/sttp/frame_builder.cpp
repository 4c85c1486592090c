#include "devices/sttp/frame_builder.hpp"

#include <map>

#include "c37118/data.hpp"
#include "tables/text.hpp"

namespace meridian::devices {
namespace {

constexpr std::size_t drafts_max = 256;
constexpr Duration draft_patience = 5s;  // For the last frame of a device that has fallen silent.
constexpr std::size_t cfg3_name_bytes = 255;
constexpr std::size_t device_signals_max = frames::data_frame_bytes_max / sizeof(float);

std::uint16_t status_for_quality(std::uint32_t flags) {
  using namespace sttp::quality;  // NOLINT(google-build-using-namespace)
  constexpr std::uint32_t doubts = bad_data | suspect_data | out_of_range | received_as_bad |
                                   calculation_error | discarded | system_error | measurement_error;
  return ((flags & doubts) != 0 ? c37118::status::device_error : 0) |
         ((flags & (bad_time | suspect_time)) != 0 ? c37118::status::not_synchronised : 0) |
         ((flags & (calculated | up_sampled)) != 0 ? c37118::status::modified : 0);
}

// openPDC keeps flags of its own above the 16 bits of a status word.
std::optional<std::uint16_t> word_of(std::optional<float> number) {
  if (number && *number >= 0 && *number < 0x1p32F) return static_cast<std::uint32_t>(*number);
  return std::nullopt;
}

}  // namespace

FrameBuilder::FrameBuilder(const sttp::Device& device, StationId station, int nominal_hz) {
  using enum sttp::Kind;
  if (device.frames_per_second < 1 || device.frames_per_second > grid::station_rate_max)
    throw Error("its FramesPerSecond is {}, and should be from 1 to {}", device.frames_per_second,
                grid::station_rate_max);
  if (std::max(device.signals.size(), device.phasors.size()) > device_signals_max)
    throw Error("it has more than {} signals", device_signals_max);
  // Sorted, as the order of a table's rows may differ from one answer to the next.
  std::map<std::pair<sttp::Kind, int>, const sttp::Signal*> offered;
  std::map<int, const sttp::Phasor*> phasors;
  for (const sttp::Signal& signal : device.signals) {
    if (signal.kind != calculated &&
        !offered.emplace(std::pair(signal.kind, signal.position), &signal).second)
      throw Error("its signal {} has the SignalReference of another", tables::excerpt(signal.tag));
    if (const sttp::Phasor* phasor = device.phasor_of(signal)) phasors[phasor->position] = phasor;
  }
  const auto add_place = [&](sttp::Kind kind, int position = 0) {
    const auto found = offered.find({kind, position});
    signals_.push_back(found == offered.end() ? sttp::Guid{} : found->second->id);
  };

  c37118::Pmu pmu{.name = device.acronym.substr(0, cfg3_name_bytes),
                  .id = station,
                  .format = {.polar = true},
                  .nominal_hz = nominal_hz};
  add_place(status);
  for (const auto& [position, phasor] : phasors) {
    const auto* const phase = std::ranges::find(sttp::phase_names, phasor->phase);
    pmu.phasors.push_back(
        {.name = phasor->label.substr(0, cfg3_name_bytes), .is_current = phasor->is_current});
    if (phase != sttp::phase_names.end())
      pmu.phasors.back().component = static_cast<c37118::Component>(phase - sttp::phase_names.begin());
    add_place(magnitude, position);
    add_place(angle, position);
  }
  add_place(frequency);
  add_place(rocof);
  for (const auto& [key, signal] : offered) {
    if (signal->kind != analog && signal->kind != digital) continue;
    add_place(signal->kind, signal->position);
    if (signal->kind == analog) {
      pmu.analogs.push_back({signal->tag.substr(0, cfg3_name_bytes)});
    } else {
      for (int bit = 0; std::string & name : pmu.digitals.emplace_back().names)
        name = fmt::format("DV{}.{}", signal->position, bit++);
    }
  }
  if (std::ranges::count(signals_, sttp::Guid{}) == std::ssize(signals_))
    throw Error("it has no measured signals");
  configuration_ = frames::parse_configuration(
      station,
      c37118::encode_configuration({.type = c37118::FrameType::cfg3,
                                    .stream_id = station,
                                    .pmus = {pmu},
                                    .data_rate = static_cast<std::int16_t>(device.frames_per_second)}));
  progress_.resize(signals_.size());
  expected_.resize(signals_.size());
}

void FrameBuilder::expect(std::vector<bool> places) {
  expected_ = std::move(places);
  expected_count_ = std::ranges::count(expected_, true);
}

void FrameBuilder::succeed(FrameBuilder& former, const OnFrame& on_frame) {
  for (const Draft& draft : std::exchange(former.drafts_, {})) former.finish(draft, on_frame);
  has_a_predecessor_ = true;
}

void FrameBuilder::finish_all_but_the_newest(const OnFrame& on_frame) {
  for (; drafts_.size() > 1; drafts_.pop_front()) finish(drafts_.front(), on_frame);
}

void FrameBuilder::add(Duration now, std::size_t place, const sttp::Value& value, const OnFrame& on_frame) {
  auto draft = std::ranges::find(drafts_, value.ticks, &Draft::ticks);
  if (draft == drafts_.end()) {
    if (drafts_.size() == drafts_max) {
      finish(drafts_.front(), on_frame);
      drafts_.pop_front();
    }
    draft = drafts_.insert(drafts_.end(),
                           {value.ticks, ++serial_, now, std::vector<std::optional<float>>(signals_.size())});
  }
  Progress& signal = progress_[place];
  signal = {signal.first > 0 ? signal.first : draft->serial, draft->serial, serial_};
  if (!std::exchange(draft->numbers[place], value.number)) ++draft->count;
  // A frame has one status for all its values, and one that is absent says nothing against the others.
  if (!std::isnan(value.number)) draft->status |= status_for_quality(value.quality);
  if (draft->count < expected_count_) return;
  finish(*draft, on_frame);
  drafts_.erase(draft);
}

void FrameBuilder::finish_overdue(Duration now, const OnFrame& on_frame) {
  const auto frames_a_second = static_cast<std::uint64_t>(configuration_->shape.data_rate);
  for (; !drafts_.empty(); drafts_.pop_front()) {
    const Draft& draft = drafts_.front();
    bool precedes_a_signal = false;
    for (std::size_t place = 0; place < signals_.size(); ++place) {
      if (draft.numbers[place] || !expected_[place]) continue;
      const Progress& signal = progress_[place];
      precedes_a_signal |= signal.first > draft.serial;
      if (signal.filled <= draft.serial && serial_ - signal.heard <= frames_a_second &&
          now - draft.begun < draft_patience)
        return;
    }
    // A subscription may come into force one signal at a time, and another reader has those first frames
    // whole.
    const bool is_of_the_start = precedes_a_signal && !has_a_predecessor_ && serial_ <= frames_a_second;
    if (!is_of_the_start) finish(draft, on_frame);
  }
}

const frames::ConfigurationPtr& FrameBuilder::configuration_with(
    std::span<const std::optional<float>> words) {
  std::vector<std::size_t> missing;
  for (std::size_t index = words.size(); index-- > 0;) {
    if (!word_of(words[index])) missing.push_back(index);
  }
  if (missing.empty()) return configuration_;
  if (missing != left_out_) {
    c37118::Configuration rest = configuration_->parsed;
    std::vector<c37118::DigitalWord>& digitals = rest.pmus.front().digitals;
    for (const std::size_t index : missing)
      digitals.erase(digitals.begin() + static_cast<std::ptrdiff_t>(index));
    reduced_ = frames::parse_configuration(configuration_->station, c37118::encode_configuration(rest));
    left_out_ = std::move(missing);
  }
  return reduced_;
}

void FrameBuilder::finish(const Draft& draft, const OnFrame& on_frame) {
  using c37118::put;
  const c37118::Pmu& pmu = configuration_->pmu();
  // A stamp that C37.118 can't hold must not wrap round to a likely one.
  const Instant time = std::clamp(sttp::time_of(draft.ticks), Instant{}, Instant(UINT32_MAX * 1s));
  c37118::Stamp stamp = c37118::stamp_of(time, configuration_->shape.time_base);
  // An added leap second has the stamps of the second before it.
  if ((draft.ticks & (sttp::leap_second_bit | sttp::leap_deleted_bit)) == sttp::leap_second_bit)
    stamp.quality = c37118::leap_occurred;
  const auto words = std::span(draft.numbers).last(pmu.digitals.size());

  c37118::begin_frame(frame_, {c37118::FrameType::data, configuration_->station, stamp});
  auto number = draft.numbers.begin();
  put<std::uint16_t>(frame_, word_of(*number++).value_or(0) | draft.status);
  const auto put_next = [&](double factor) {
    const float sent = (number++)->value_or(NAN);
    put(frame_, std::isnan(sent) ? NAN : static_cast<float>(sent * factor));
  };
  for (std::size_t i = 0; i < pmu.phasors.size(); ++i) {
    put_next(1);
    put_next(to_radians(1));
  }
  for (std::size_t i = 0; i < 2 + pmu.analogs.size(); ++i) put_next(1);
  for (const std::optional<float> word : words) {
    if (const auto bits = word_of(word)) put(frame_, *bits);
  }
  c37118::finish_frame(frame_);
  on_frame(configuration_with(words), time, frame_);
}

}  // namespace meridian::devices
