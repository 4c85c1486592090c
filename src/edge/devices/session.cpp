#include "devices/session.hpp"

#include <bit>

#include "c37118/splitter.hpp"
#include "grid/model.hpp"

namespace meridian::devices {
namespace {

// After a jump, frames wait this long for the configuration, and at most so often. It is their only delay in
// a real event.
constexpr Duration jump_patience = 50ms;
constexpr Duration jump_interval = 1s;
constexpr Duration misfit_interval = 100ms;  // Between requests, while no answer fits the frames.
constexpr Duration silence_max = 3s;
constexpr Duration unanswered_max = 20s;  // While data come. A new connection may get an answer.
// A name, a count or a receiver's position may change at any time, and each configuration takes one of the
// few places in an archive's block. One that reads as the last is adopted only this long after it.
constexpr Duration trifle_interval = 10min;
constexpr Duration ours_within = 500ms;
constexpr Duration archived_after = 100ms;
constexpr Duration live_within = 1s;
constexpr Duration unconfigured_max = 7s;          // Time to ask for each kind twice.
constexpr std::size_t kept_bytes_max = 128 << 20;  // A minute of 1,000 ordinary stations.
constexpr std::size_t held_bytes_least = 16 << 20;
constexpr std::size_t unarchived_bytes_max = held_bytes_least / 4;  // So none is dropped with no copy.

}  // namespace

Session::Session(std::uint16_t stream_id, c37118::FrameType preferred, Handlers handlers)
    : stream_id_(stream_id),
      handlers_(std::move(handlers)),
      conversation_(stream_id, preferred, handlers_.send, handlers_.is_ours_alone),
      signs_(handlers_.send != nullptr),
      sightings_(handlers_.on_sighting) {}

void Session::start(Duration now) {
  progress_at_ = flowed_at_ = now;
  if (std::exchange(goes_on_unbroken_, false)) return;
  let_jump_pass(now);
  hold_ = Sign::change;
  holds_for_a_sign_ = false;
  conversation_.start(now);
}

void Session::leave(Duration now, bool may_stop) {
  commands().leave(may_stop && commands().has_started_the_stream() && data_at_ &&
                   now - *data_at_ < silence_allowed(ours_within));
}

Session::Memory Session::memory(std::size_t held_bytes_max) const {
  return {configuration_ ? c37118::encode_configuration_frames(*configuration_, {}) : Bytes{},
          held_.frames(held_bytes_max), needs_pmu_ids_};
}

void Session::recall(const Memory& memory, bool unbroken) {
  for (const KeptFrame& kept : memory.held) {
    if (!c37118::read_header(kept.frame)) throw Malformed("a frame is damaged");
  }
  needs_pmu_ids_ = memory.needs_pmu_ids;
  c37118::ConfigurationReader reader;
  c37118::Splitter().feed(memory.configuration, [&](const c37118::Header&, ByteView frame) {
    if (const auto configuration = reader.read(frame)) adopt(*configuration);
  });
  // None is archived from here, as its reader may not be ready for that.
  for (const auto& [frame, arrival] : memory.held) {
    held_.push(frame, arrival, SIZE_MAX);
    unarchived_bytes_ += arrival.is_again ? 0 : frame.size();
  }
  if (!configuration_) return;
  // One that takes commands is simply asked.
  goes_on_unbroken_ = unbroken && memory.held.empty() && !handlers_.send;
  conversation_.recall(configuration_->type, goes_on_unbroken_);
  if (goes_on_unbroken_) hold_ = Sign::none;
}

void Session::on_frame(Duration now, const c37118::Header& header, ByteView frame) {
  if (header.type == c37118::FrameType::command) return;
  if (header.stream_id != stream_id_) {
    handlers_.on_trouble(fmt::format("it sends stream {0}, not {1}: put ?id={0} in its address",
                                     header.stream_id, stream_id_));
  } else if (header.type == c37118::FrameType::data) {
    on_data(now, header, frame);
  } else if (c37118::is_configuration(header.type)) {
    on_configuration(now, header, frame);
  }
}

void Session::on_tick(Duration now) {
  if (const auto lesser = conversation_.take_overdue(now)) take_up(now, *lesser);
  if (now - conversation_.asked_at() > jump_patience) let_jump_pass(now);
  sightings_.on_tick(now);
  conversation_.ask_if_due(now, hold_ != Sign::none, period());
}

void Session::confirm(Duration now) {
  sightings_.flush();
  is_confirming_ = true;
  if (is_configured() && hold_ == Sign::none) conversation_.ask(now, false, period());
}

void Session::archive_held_if_due(Duration now) {
  if (unarchived_bytes_ > 0 && now - unarchived_since_ >= archived_after) archive_held();
}

// After a sign, nothing vouches for the last configuration, so the copy is a guess. On a new connection with
// no sign, sightings can judge it without another.
void Session::archive_held() {
  const Fit fitting = holds_for_a_sign_ ? Fit::guess : Fit::unsure;
  for (const KeptFrame& kept : held_.frames(std::exchange(unarchived_bytes_, 0)))
    archive(kept, could_be_of_the_last_configuration(kept) ? fitting : Fit::none);
  held_.mark_all_as_archived();
}

void Session::archive(const KeptFrame& kept, Fit fit) const {
  if (!handlers_.on_held || kept.arrival.is_again) return;
  pass(handlers_.on_held, *c37118::read_header(kept.frame), kept.frame,
       {false, kept.arrival.at, kept.arrival.doubt, true, fit});
}

// Those of a higher rate would crowd its timestamps, and stores take few frames for each.
bool Session::could_be_of_the_last_configuration(const KeptFrame& kept) const {
  if (!configuration_ || kept.frame.size() != data_frame_bytes_) return false;
  const Duration past_second = time_of(c37118::read_header(kept.frame)->stamp).time_since_epoch() % 1s;
  const double rate = std::max(configuration_->frames_per_second(), 1.0);
  return std::abs(std::remainder(to_seconds(past_second), 1 / rate)) <= to_seconds(frames::off_grid_max);
}

// With no time base, the least round number above every fraction keeps a second's frames apart.
Instant Session::time_of(c37118::Stamp stamp) const {
  if (configuration_ && stamp.fraction < configuration_->time_base)
    return c37118::time_of(stamp, configuration_->time_base);
  const std::uint32_t largest = std::max(largest_fraction_, stamp.fraction);
  std::uint32_t power_of_ten = 10;
  while (power_of_ten <= largest) power_of_ten *= 10;
  return c37118::time_of(stamp, std::min(power_of_ten, std::bit_ceil(largest + 1)));
}

void Session::pass(const OnData& handler, const c37118::Header& header, ByteView frame,
                   Arrival arrival) const {
  arrival.stamp = time_of(header.stamp);
  handler(header, frame, arrival);
}

bool Session::is_stuck(Duration now) const {
  if (!handlers_.send) return false;
  if (!is_configured()) return now - progress_at_ > unconfigured_max;
  return is_silent(now) || now - flowed_at_ > silence_allowed(unanswered_max);
}

bool Session::is_silent(Duration now) const { return now - progress_at_ > silence_allowed(silence_max); }

Duration Session::period() const {
  return configuration_ ? from_seconds(1 / std::max(configuration_->frames_per_second(), 1e-5)) : 100ms;
}

void Session::on_configuration(Duration now, const c37118::Header& header, ByteView frame) {
  const bool is_first = !is_configured();
  Conversation::Heard heard;
  try {
    heard = conversation_.on_configuration(now, header, frame, configuration_, held_.size() > 0);
  } catch (const Malformed& error) {
    handlers_.on_trouble(fmt::format("its configuration can't be read: {}", error.what()));
  }
  if (is_first && (heard.configuration || awaits_a_better_kind())) progress_at_ = now;
  if (heard.is_news) {
    hold_ = Sign::change;
    holds_for_a_sign_ = true;
  }
  if (!heard.configuration) return;
  if (is_first || !is_early(*heard.configuration)) return take_up(now, *heard.configuration);
  early_ = std::move(heard.configuration);
  release(now, take_held());
}

bool Session::is_early(const c37118::Configuration& next) const {
  const auto fits = [this](const KeptFrame& kept) { return kept.frame.size() == data_frame_bytes_; };
  return data_at_ && c37118::data_frame_bytes(next) != data_frame_bytes_ &&
         std::ranges::all_of(held_.frames(), fits);
}

void Session::take_up(Duration now, const c37118::Configuration& next) {
  flowed_at_ = now;
  early_.reset();
  const bool changed = !configuration_ || !c37118::mean_the_same(*configuration_, next);
  const std::size_t bytes_before = data_frame_bytes_;
  const bool both_fit = changed && bytes_before == c37118::data_frame_bytes(next);
  const bool is_dated = (holds_for_a_sign_ || signs_.is_announcing()) && !passed_a_jump_;
  std::vector<KeptFrame> undated = both_fit && !is_dated ? recent_.frames() : std::vector<KeptFrame>{};
  std::erase_if(undated,
                [&](const KeptFrame& kept) { return now - kept.arrival.at > frames::sightings_apart_max; });

  // Held frames that may be of either configuration go on under both, and into no estimate.
  std::vector<KeptFrame> held = take_held();
  const std::span doubted = std::span(held).first(
      both_fit && !holds_for_a_sign_ ? held.size() : frames_before_the_last_sign(next, held, changed));
  for (KeptFrame& kept : doubted) kept.arrival.may_be_misread = true;
  if (changed) hand_on_those_that_fit(doubted, both_fit ? Fit::first : Fit::unsure);

  if (configuration_) signs_.note(*configuration_, next);
  const bool is_new = changed || next.data_rate != configuration_->data_rate;
  if (configuration_ && is_new)
    handlers_.on_trouble(
        fmt::format("it has a new configuration, of {} frames a second", next.frames_per_second()));
  if (is_new || next.type != configuration_->type || now - adopted_at_ > trifle_interval) {
    adopted_at_ = now;
    adopt(next);
  }
  if (conversation_.confirms(next.type)) sightings_.on_configuration(now, next);
  if (std::exchange(is_confirming_, false)) sightings_.flush();
  if (changed || conversation_.confirms(next.type)) {
    recent_ = {};
    passed_a_jump_ = false;
  }

  hand_on_those_that_fit(undated, Fit::second);
  hand_on_those_that_fit(doubted, both_fit ? Fit::second : Fit::unsure);
  if (const std::size_t count = undated.size() + doubted.size(); both_fit && count > 0)
    handlers_.on_trouble(fmt::format(
        "nothing shows when its configuration changed, so {} of its frames are archived under both", count));
  archive_misfits(doubted, bytes_before);
  release(now, std::span(held).subspan(doubted.size()));
}

void Session::adopt(const c37118::Configuration& configuration) {
  sightings_.end_configuration();
  configuration_ = configuration;
  needs_pmu_ids_ |= configuration.pmus.size() > 1;
  data_frame_bytes_ = c37118::data_frame_bytes(configuration);
  signs_.adopt(configuration);
  handlers_.on_configuration(configuration);
}

void Session::on_data(Duration now, const c37118::Header& header, ByteView frame) {
  data_at_ = now;
  if (is_configured() || !handlers_.send) progress_at_ = now;
  conversation_.on_data(now);
  sightings_.on_data(now, header, frame);
  if (early_ && frame.size() == c37118::data_frame_bytes(*early_))
    take_up(now, std::exchange(early_, {}).value());
  const bool fits = frame.size() == data_frame_bytes_;
  if (!fits || now - conversation_.asked_at() > jump_patience) let_jump_pass(now);
  if (hold_ == Sign::haste && !signs_.comes_too_soon(header)) release(now, take_held());
  if (hold_ == Sign::none || hold_ == Sign::haste) {
    const Sign sign = signs_.take(header, frame);
    // To hold every jump, or any until a device next describes itself unasked, would hide real events.
    const bool passes =
        sign == Sign::jump && (!handlers_.send || (jump_held_at_ && now - *jump_held_at_ < jump_interval));
    passed_a_jump_ |= passes;
    if (sign == Sign::none || passes) return hand_on(now, header, frame, {true, now});
    if (sign == Sign::jump) jump_held_at_ = now;
    if (!fits) handlers_.on_trouble("its data frames don't have the size that its configuration gives");
    hold_ = sign;
    holds_for_a_sign_ = true;
    conversation_.forget_unanswered();
    if (fits || now - conversation_.asked_at() >= misfit_interval) conversation_.ask(now, true, period());
  }
  hold(frame, {true, now});
}

void Session::hold(ByteView frame, const Arrival& arrival) {
  if (unarchived_bytes_ > unarchived_bytes_max) archive_held();
  if (unarchived_bytes_ == 0) unarchived_since_ = arrival.at;
  unarchived_bytes_ += frame.size();
  largest_fraction_ = std::max(largest_fraction_, c37118::read_header(frame)->stamp.fraction);
  held_.push(frame, arrival, std::max(bytes_to_keep(frame.size()), held_bytes_least));
}

std::vector<KeptFrame> Session::take_held() {
  unarchived_bytes_ = 0;
  return held_.take();
}

void Session::let_jump_pass(Duration now) {
  if (hold_ != Sign::jump) return;
  passed_a_jump_ = true;
  release(now, take_held());
}

// They fit the configuration.
void Session::release(Duration now, std::span<const KeptFrame> frames) {
  const auto let_go = [&](const KeptFrame& kept, bool live) {
    hand_on(now, *c37118::read_header(kept.frame), kept.frame,
            {.live = live,
             .at = kept.arrival.at,
             .doubt = kept.arrival.doubt,
             .is_again = kept.arrival.is_again});
  };
  // One that has only just come goes first, and live.
  const bool last_is_live =
      !frames.empty() && frames.back().arrival.live && now - frames.back().arrival.at < live_within;
  if (last_is_live) let_go(frames.back(), true);
  for (const KeptFrame& kept : frames) {
    signs_.skip(kept.frame);
    if (!last_is_live || &kept != &frames.back()) let_go(kept, false);
  }
  holds_for_a_sign_ = false;
  hold_ = Sign::none;
}

void Session::hand_on(Duration now, const c37118::Header& header, ByteView frame, const Arrival& arrival) {
  flowed_at_ = now;
  pass(handlers_.on_data, header, frame, arrival);
  recent_.push(frame, arrival, bytes_to_keep(frame.size()));
}

void Session::hand_on_those_that_fit(std::span<const KeptFrame> frames, Fit fit) const {
  for (const auto& [frame, arrival] : frames) {
    if (frame.size() != data_frame_bytes_) continue;
    pass(handlers_.on_data, *c37118::read_header(frame), frame,
         {false, arrival.at, arrival.doubt, arrival.may_be_misread, fit,
          arrival.is_again || fit == Fit::second});
  }
}

// Those that fit neither the present configuration nor the other.
void Session::archive_misfits(std::span<const KeptFrame> frames, std::size_t other_frame_bytes) const {
  bool has_any = false;
  for (const KeptFrame& kept : frames) {
    if (kept.frame.size() == data_frame_bytes_ || kept.frame.size() == other_frame_bytes) continue;
    archive(kept, Fit::none);
    has_any = true;
  }
  if (has_any)
    handlers_.on_trouble("some of its frames fit no configuration, and are archived as undecodable");
}

std::size_t Session::bytes_to_keep(std::size_t frame_bytes) const {
  const double rate =
      configuration_ ? std::max(configuration_->frames_per_second(), 1.0) : grid::station_rate_max;
  return std::min(kept_bytes_max,
                  static_cast<std::size_t>(to_seconds(frames::sightings_apart_max) * rate) * frame_bytes);
}

}  // namespace meridian::devices
