#include "devices/sttp/frame_builder.hpp"

#include <ranges>

#include "c37118/data.hpp"
#include "frames/decoder.hpp"
#include "frames/partial.hpp"
#include "tables/text.hpp"

namespace meridian::devices {
namespace {

constexpr std::size_t drafts_max = 256;
constexpr Duration draft_patience = 5s;  // For the last frame of a device that has fallen silent.
constexpr Duration stragglers_patience = 10s;
constexpr std::size_t parts_max = stragglers_patience / 1s * grid::station_rate_max;
constexpr std::size_t cfg3_name_bytes = 255;
constexpr std::size_t device_signals_max = frames::data_frame_bytes_max / sizeof(float);
// Some of a publisher's adapters cut times to whole milliseconds.
constexpr sttp::Ticks ticks_slack = frames::off_grid_max / 1us * sttp::ticks_a_microsecond;

template <class Drafts>
auto drafts_near(Drafts& drafts, sttp::Ticks ticks) {
  return std::pair(drafts.lower_bound(ticks - std::min(ticks, ticks_slack)),
                   drafts.upper_bound(ticks + std::min(~ticks, ticks_slack)));
}

std::uint16_t status_for_quality(std::uint32_t flags) {
  using namespace sttp::quality;  // NOLINT(google-build-using-namespace)
  constexpr std::uint32_t doubts = bad_data | suspect_data | out_of_range | received_as_bad |
                                   calculation_error | discarded | system_error | measurement_error;
  return ((flags & doubts) != 0 ? c37118::status::device_error : 0) |
         ((flags & (bad_time | suspect_time)) != 0 ? c37118::status::not_synchronised : 0) |
         ((flags & (calculated | up_sampled)) != 0 ? c37118::status::modified : 0);
}

std::optional<std::uint16_t> word_of(const std::optional<sttp::Value>& value) {
  if (value && value->number >= 0 && value->number < 0x1p32F)
    return static_cast<std::uint32_t>(value->number);
  return std::nullopt;
}

// openPDC leaves the device's own word in the low 16 bits, whatever its protocol, and puts its verdicts
// above.
std::uint16_t status_in(float signal, bool has_c37118_word) {
  using namespace c37118::status;  // NOLINT(google-build-using-namespace)
  constexpr std::array<std::uint16_t, 6> from_bit_16{
      device_error, placed_by_arrival, not_synchronised, invalid, 0, modified};
  const auto bits = static_cast<std::uint32_t>(signal);
  std::uint16_t status = has_c37118_word ? static_cast<std::uint16_t>(bits) : 0;
  for (std::uint32_t bit = 1U << 16; const std::uint16_t verdict : from_bit_16)
    status |= (bits & std::exchange(bit, bit << 1)) != 0 ? verdict : 0;
  return status;
}

bool states_its_rate(const sttp::Device& device) {
  return device.frames_per_second >= 1 && device.frames_per_second <= grid::station_rate_max;
}

// The metadata's rate is only a description. It stands if it has a place for each frame at the model's.
int rate_of(const sttp::Device& device, const WantedStation& wanted) {
  if (states_its_rate(device) && (wanted.rate == 0 || device.frames_per_second % wanted.rate == 0))
    return device.frames_per_second;
  // A faster device would put several frames in the place of one.
  if (wanted.rate == 0 && (device.frames_per_second > 0 || wanted.usual_rate == 0))
    throw Error("its FramesPerSecond is {}, and should be from 1 to {}", device.frames_per_second,
                grid::station_rate_max);
  return wanted.rate != 0 ? wanted.rate : wanted.usual_rate;
}

// openPDC leaves it in the top byte of 32 bits, as a C37.118 header has it.
std::uint8_t time_quality_in(const std::optional<sttp::Value>& flags) {
  return word_of(flags) ? static_cast<std::uint32_t>(flags->number) >> 24 : 0;
}

}  // namespace

FrameBuilder::FrameBuilder(const sttp::Device& device, const WantedStation& wanted, int nominal_hz)
    : has_c37118_status_(device.has_c37118_status), source_(wanted.device_tag) {
  using enum sttp::Kind;
  const StationId station = wanted.station;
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
  const auto add_place = [&](sttp::Kind kind, int position = 0, const std::string& name = "") {
    const auto found = offered.find({kind, position});
    signals_.push_back(found == offered.end() ? sttp::Guid{} : found->second->id);
    if (found != offered.end())
      meanings_[signals_.back()] = fmt::format("{} {}", static_cast<int>(kind), name);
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
    const std::string name = fmt::format("{} {} {}", phasor->label, phasor->is_current, phasor->phase);
    add_place(magnitude, position, name);
    add_place(angle, position, name);
  }
  add_place(frequency);
  add_place(rocof);
  time_quality_place_ = signals_.size();
  signals_.emplace_back();
  for (const auto& [key, signal] : offered) {
    if (signal->kind != analog && signal->kind != digital) continue;
    add_place(signal->kind, signal->position,
              signal->kind == analog ? signal->tag : std::to_string(signal->position));
    if (signal->kind == analog) {
      pmu.analogs.push_back({signal->tag.substr(0, cfg3_name_bytes)});
    } else {
      for (int bit = 0; std::string & name : pmu.digitals.emplace_back().names)
        name = fmt::format("DV{}.{}", signal->position, bit++);
    }
  }
  if (std::ranges::count(signals_, sttp::Guid{}) == std::ssize(signals_))
    throw Error("it has no measured signals");
  signals_[time_quality_place_] = device.time_quality;
  configuration_ = sighted({.type = c37118::FrameType::cfg3,
                            .stream_id = station,
                            .pmus = {pmu},
                            .data_rate = static_cast<std::int16_t>(rate_of(device, wanted))});
  progress_.resize(signals_.size());
  expected_.resize(signals_.size());
}

void FrameBuilder::set_nominal_hz(int nominal_hz) {
  c37118::Configuration changed = configuration_->parsed;
  changed.pmus.front().nominal_hz = nominal_hz;
  configuration_ = sighted(changed);
  left_out_.clear();
}

frames::ConfigurationPtr FrameBuilder::sighted(const c37118::Configuration& configuration) const {
  return frames::parse_configuration(
      configuration.stream_id,
      c37118::encode_configuration(configuration, frames::stamp_for_sighted_stream(source_)));
}

bool FrameBuilder::reads_otherwise_than(const FrameBuilder& other) const {
  return std::ranges::any_of(meanings_, [&](const auto& signal) {
    const auto found = other.meanings_.find(signal.first);
    return found != other.meanings_.end() && found->second != signal.second;
  });
}

void FrameBuilder::expect(std::vector<bool> places) {
  expected_ = std::move(places);
  expected_count_ = std::ranges::count(expected_, true);
}

void FrameBuilder::succeed(FrameBuilder& former, const OnFrame& on_frame) {
  while (!former.drafts_.empty()) former.close(former.drafts_.begin(), on_frame);
  former.finish_all_but_the_newest(on_frame);
  has_a_predecessor_ = true;
}

void FrameBuilder::finish_all_but_the_newest(const OnFrame& on_frame) {
  drafts_.erase(newest_);
  while (!drafts_.empty()) close(drafts_.begin(), on_frame);
  for (auto& [ticks, part] : parts_) {
    if (part.count > part.count_sent) send(part, true, on_frame);
  }
}

FrameBuilder::Draft& FrameBuilder::draft_for(Duration now, std::size_t place, sttp::Ticks ticks,
                                             const OnFrame& on_frame) {
  for (Drafts* drafts : {&drafts_, &parts_}) {
    for (auto [near, end] = drafts_near(*drafts, ticks); near != end; ++near) {
      const std::optional<sttp::Value>& taken = near->second.values[place];
      if (taken && taken->ticks != ticks && near->first != ticks) continue;
      if (!taken || near->second.count_sent == 0) return near->second;
      // The stamp has come again, as from a clock that stepped back.
      drafts == &parts_ ? forget(near, on_frame) : close(near, on_frame);
      break;
    }
  }
  if (drafts_.size() == drafts_max) close(drafts_.begin(), on_frame);
  const bool is_behind = ticks <= std::exchange(newest_, ticks);
  return drafts_[ticks] = {++serial_, now, is_behind, Values(signals_.size())};
}

std::int64_t FrameBuilder::frames_between(sttp::Ticks from, sttp::Ticks until) const {
  return std::llround(to_seconds(sttp::time_of(until) - sttp::time_of(from)) *
                      configuration_->shape.data_rate);
}

bool FrameBuilder::lacks_time_quality(sttp::Ticks ticks) const {
  return std::ranges::any_of(std::array{&drafts_, &parts_}, [&](const Drafts* drafts) {
    const auto [first, end] = drafts_near(*drafts, ticks);
    return std::any_of(first, end,
                       [&](const auto& near) { return !near.second.values[time_quality_place_]; });
  });
}

// A time quality begins no frame, as its stream goes on while this device is silent.
void FrameBuilder::add(Duration now, std::size_t place, const sttp::Value& value, const OnFrame& on_frame) {
  std::deque<sttp::Value>& early = early_time_qualities_;
  if (place == time_quality_place_ && !lacks_time_quality(value.ticks)) {
    if (early.size() == drafts_max) early.pop_back();
    return early.push_front(value);
  }
  if (!fill(now, place, value, on_frame)) return;
  const auto own = std::ranges::find_if(early, [&](const sttp::Value& one) {
    return std::max(one.ticks, value.ticks) - std::min(one.ticks, value.ticks) <= ticks_slack;
  });
  if (own == early.end()) return;
  fill(now, time_quality_place_, *own, on_frame);
  early.erase(own);
}

// Whether the value is its frame's first.
bool FrameBuilder::fill(Duration now, std::size_t place, const sttp::Value& value, const OnFrame& on_frame) {
  Draft& draft = draft_for(now, place, value.ticks, on_frame);
  Progress& signal = progress_[place];
  if (signal.first == 0) {
    signal.first = draft.serial;
  } else if (const std::int64_t apart = frames_between(signal.ticks, value.ticks); apart > 0) {
    const std::int64_t gap = draft.serial == signal.filled + 1 ? 1 : apart;  // Unless all signals had it.
    signal.stride = signal.gap > 0 ? std::min(signal.gap, gap) : gap;
    signal.gap = gap;
  }
  signal.filled = draft.serial;
  signal.heard = serial_;
  signal.ticks = value.ticks;
  if (!std::exchange(draft.values[place], value)) ++draft.count;
  if (draft.count == expected_count_ && draft.count > draft.count_sent)
    send(draft, draft.count_sent > 0, on_frame);
  return draft.count == 1;
}

bool FrameBuilder::awaits(const Drafts::value_type& draft, const Progress& signal) const {
  const auto a_second = static_cast<std::uint64_t>(configuration_->shape.data_rate);
  const std::int64_t ahead = frames_between(signal.ticks, draft.first);
  const bool has_gone_on = ahead < 0 && signal.filled > draft.second.serial;
  const bool lags_too_far = signal.heard - signal.filled > a_second;
  const bool has_stopped = serial_ - signal.heard > (signal.stride > 1 ? signal.stride + 1 : a_second);
  const bool has_come_apart =
      ahead == 0 &&
      std::chrono::abs(sttp::time_of(signal.ticks) - sttp::time_of(draft.first)) > frames::off_grid_max;
  return !has_gone_on && !has_come_apart && !lags_too_far && !has_stopped && ahead % signal.stride == 0;
}

void FrameBuilder::finish_overdue(Duration now, const OnFrame& on_frame) {
  for (auto next = drafts_.begin(); next != drafts_.end();) {
    const auto draft = next++;
    const auto is_awaited = [&](std::size_t place) {
      return expected_[place] && !draft->second.values[place] && awaits(*draft, progress_[place]);
    };
    if (draft->second.count_sent > 0 || now - draft->second.begun >= draft_patience ||
        std::ranges::none_of(std::views::iota(std::size_t{0}, signals_.size()), is_awaited))
      close(draft, on_frame);
  }
  while (!parts_.empty() && now - parts_.begin()->second.begun >= stragglers_patience)
    forget(parts_.begin(), on_frame);
}

// Whether it has no phasor, although the device is sending them.
bool FrameBuilder::is_stray(const Draft& draft) const {
  const auto places = std::views::iota(std::size_t{1}, 1 + 2 * configuration_->pmu().phasors.size());
  const auto is_coming = [&](std::size_t place) {
    const Progress& signal = progress_[place];
    return signal.first != 0 && std::cmp_less_equal(serial_ - signal.heard, configuration_->shape.data_rate);
  };
  return std::ranges::none_of(places, [&](std::size_t place) { return draft.values[place].has_value(); }) &&
         std::ranges::any_of(places, is_coming);
}

void FrameBuilder::close(Drafts::iterator draft, const OnFrame& on_frame) {
  auto closed = drafts_.extract(draft);
  Draft& part = closed.mapped();
  if (part.count_sent > 0) return;
  // A subscription may come into force one signal at a time, and another reader has those first frames whole.
  std::size_t unbegun =
      has_a_predecessor_ || std::cmp_greater(serial_, configuration_->shape.data_rate) ? signals_.size() : 0;
  while (unbegun < signals_.size() && (part.values[unbegun] || progress_[unbegun].first == 0 ||
                                       (progress_[unbegun].first <= part.serial && !part.is_behind)))
    ++unbegun;
  if (unbegun <= 2 * configuration_->pmu().phasors.size()) return;  // Its status, or a phasor.
  send(part, part.is_behind || unbegun < signals_.size() || is_stray(part), on_frame);
  parts_.insert(std::move(closed));
  if (parts_.size() > parts_max) forget(parts_.begin(), on_frame);
}

// Stores take two versions of a frame, so one that stays incomplete is enlarged only now.
void FrameBuilder::forget(Drafts::iterator part, const OnFrame& on_frame) {
  if (part->second.count > part->second.count_sent) send(part->second, true, on_frame);
  parts_.erase(part);
}

const frames::ConfigurationPtr& FrameBuilder::configuration_with(
    std::span<const std::optional<sttp::Value>> words) {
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
    reduced_ = sighted(rest);
    left_out_ = std::move(missing);
  }
  return reduced_;
}

void FrameBuilder::send(Draft& draft, bool archive_only, const OnFrame& on_frame) {
  draft.count_sent = draft.count;
  const sttp::Ticks ticks =
      std::ranges::find_if(draft.values, [](const auto& value) { return value.has_value(); })->value().ticks;
  using c37118::put;
  const c37118::Pmu& pmu = configuration_->pmu();
  // A stamp that C37.118 can't hold must not wrap round to a likely one.
  const Instant time = std::clamp(sttp::time_of(ticks), Instant{}, Instant(UINT32_MAX * 1s));
  c37118::Stamp stamp = c37118::stamp_of(time, configuration_->shape.time_base);
  // An added leap second has the stamps of the second before it.
  if ((ticks & (sttp::leap_second_bit | sttp::leap_deleted_bit)) == sttp::leap_second_bit)
    stamp.quality = c37118::leap_occurred;
  const auto words = std::span(draft.values).last(pmu.digitals.size());

  c37118::begin_frame(frame_, {c37118::FrameType::data, configuration_->station, stamp});
  auto next = draft.values.begin();
  const std::optional<sttp::Value>& flags = *next++;
  std::uint16_t status = expected_[0] ? frames::status_of_absent_word : 0;
  if (word_of(flags)) status = status_in(flags->number, has_c37118_status_);
  // The verdict goes into the status and not the header. A reader that lacks this signal then makes the same
  // frame, or a part of it.
  const std::optional<sttp::Value>& time_quality = draft.values[time_quality_place_];
  if (frames::objection_to(status, time_quality_in(time_quality)) != frames::objection_to(status, 0))
    status |= c37118::status::not_synchronised;
  for (const std::optional<sttp::Value>& value : draft.values) {
    // A frame has one status for all its values, and one that is absent says nothing against the others.
    if (value && &value != &time_quality && !std::isnan(value->number))
      status |= status_for_quality(value->quality);
  }
  put(frame_, status);
  const auto put_next = [&](double factor) {
    const float sent = (next++)->value_or(sttp::Value{.number = NAN}).number;
    put(frame_, std::isnan(sent) ? NAN : static_cast<float>(sent * factor));
  };
  for (std::size_t i = 0; i < pmu.phasors.size(); ++i) {
    put_next(1);
    put_next(to_radians(1));
  }
  while (&*next != &time_quality) put_next(1);
  ++next;
  for (std::size_t i = 0; i < pmu.analogs.size(); ++i) put_next(1);
  for (const std::optional<sttp::Value>& word : words) {
    if (const auto bits = word_of(word)) put(frame_, *bits);
  }
  c37118::finish_frame(frame_);
  on_frame(configuration_with(words), time, frame_,
           {.live = !archive_only, .at = draft.begun, .may_be_misread = archive_only});
}

}  // namespace meridian::devices
