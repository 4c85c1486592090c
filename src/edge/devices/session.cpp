#include "devices/session.hpp"

#include <set>

#include "c37118/data.hpp"
#include "c37118/splitter.hpp"
#include "grid/model.hpp"

namespace meridian::devices {
namespace {

using c37118::FrameType;

constexpr Duration answer_patience = 1s;
constexpr Duration refresh_interval = 5s;  // Some devices change without announcing it.
// After a jump, frames wait this long for the configuration, and at most so often. It is their only delay in
// a real event.
constexpr Duration jump_patience = 50ms;
constexpr Duration jump_interval = 1s;
constexpr Duration silence_max = 3s;
constexpr Duration unanswered_max = 20s;  // While data come. A new connection may get an answer.
// A name, a count or a receiver's position may change at any time, and each configuration takes one of the
// few places in an archive's block. One that reads as the last is adopted only this long after it.
constexpr Duration trifle_interval = 10min;
// Unanswered requests. Until then the device is more likely busy, and a longer pause would only cost frames.
constexpr std::size_t short_pauses_max = 10;
constexpr Duration ours_within = 500ms;
constexpr Duration unconfigured_max = 7s;  // Time to ask for each type twice.
// Then a routine request is worth a stop, while the frames that its answer may put in doubt are still kept.
constexpr Duration unconfirmed_max = 60s;
// A device that takes no commands repeats its configuration once a minute. That may be lost once, or be of a
// kind that must come twice.
constexpr double kept_seconds = 130;
// Of a phasor. Only the frames at the edges of bit 10 are looked at, so it can be far less than a jump.
constexpr double announced_move_least = 0.002;
constexpr std::size_t kept_bytes_max = 128 << 20;  // A minute of 1,000 ordinary stations.
constexpr std::size_t held_bytes_least = 16 << 20;

template <class Frames>
std::vector<ByteView> frames_of(const Frames& frames) {
  std::vector<ByteView> views;
  views.reserve(frames.size());
  for (const Session::Kept& kept : frames) views.emplace_back(kept.frame);
  return views;
}

}  // namespace

Session::Session(std::uint16_t stream_id, FrameType preferred, Handlers handlers)
    : stream_id_(stream_id),
      handlers_(std::move(handlers)),
      commands_(stream_id, handlers_.send),
      kinds_(preferred) {}

void Session::start(Duration now) {
  progress_at_ = flowed_at_ = now;
  reader_ = {};
  commands_.on_new_connection();
  asks_ = 0;
  data_since_ask_ = false;
  if (std::exchange(goes_on_unbroken_, false)) return;
  let_jump_pass(now);
  is_configured_ = false;
  if (handlers_.send) lesser_.reset();
  held_before_dial_ = held_.size();
  passed_a_step_ |= hold_ == Hold::announcement;
  hold_ = handlers_.send ? Hold::change : Hold::gap;
  ask(now);
  ask_for_better(now, kinds_.to_try(0));
}

void Session::leave(Duration now, bool may_stop) const {
  commands_.leave(may_stop && commands_.has_started_the_stream() && data_at_ &&
                  now - *data_at_ < silence_allowed(ours_within));
}

Session::Memory Session::memory() const {
  return {configuration_ ? c37118::encode_configuration_frames(*configuration_, {}) : Bytes{},
          unconfirmed(),
          {held_.begin(), held_.end()},
          passed_a_step_,
          has_had_several_};
}

void Session::recall(const Memory& memory, bool unbroken) {
  for (const auto* frames : {&memory.unconfirmed, &memory.held}) {
    if (!std::ranges::all_of(*frames,
                             [](const Kept& kept) { return c37118::read_header(kept.frame).has_value(); }))
      throw Malformed("a frame is damaged");
  }
  has_had_several_ = memory.has_had_several;
  c37118::Splitter().feed(memory.configuration, [&](const c37118::Header&, ByteView frame) {
    if (auto configuration = reader_.read(frame)) adopt(std::move(*configuration));
  });
  for (const Kept& kept : memory.unconfirmed) {
    if (kept.frame.size() != data_frame_bytes_) continue;
    unconfirmed_.insert(unconfirmed_.end(), kept.frame.begin(), kept.frame.end());
    unconfirmed_at_.push_back(kept.arrival);
    announcements_.take(kept.frame);
    steps_.take(kept.frame);
  }
  for (const Kept& kept : memory.held) hold(kept);
  passed_a_step_ = memory.passed_a_step;
  // One that takes commands is simply asked.
  goes_on_unbroken_ = is_configured_ = unbroken && configuration_ && held_.empty() && !handlers_.send;
  if (goes_on_unbroken_) hold_ = Hold::none;
}

void Session::on_frame(Duration now, const c37118::Header& header, ByteView frame) {
  if (header.type == FrameType::command) return;
  if (header.stream_id != stream_id_) {
    handlers_.on_trouble(fmt::format("it sends stream {0}, not {1}: put ?id={0} in its address",
                                     header.stream_id, stream_id_));
  } else if (header.type == FrameType::data) {
    on_data(now, header, frame);
  } else if (c37118::is_configuration(header.type)) {
    on_configuration(now, header, frame);
  }
}

void Session::on_tick(Duration now) {
  if (lesser_ && now - lesser_at_ >= answer_patience) take_up(now, std::move(*lesser_));
  if (now - asked_at_ > jump_patience) let_jump_pass(now);
  if (now - asked_at_ >= (hold_ != Hold::none ? answer_patience : refresh_interval)) ask(now);
  // No lost request or answer may settle the kind for good.
  if (is_configured_ && now - asked_for_better_at_ >= refresh_interval)
    ask_for_better(now, configuration_->type);
}

void Session::confirm(Duration now) {
  if (is_configured_ && hold_ == Hold::none) ask(now);
}

void Session::give_up_held() {
  const std::vector<Kept> frames(held_.begin(), held_.end());
  held_.clear();
  held_bytes_ = held_before_dial_ = 0;
  doubt(frames, Fit::guess);
  report_dropped(std::ranges::count_if(
      frames, [&](const Kept& kept) { return kept.frame.size() != data_frame_bytes_; }));
}

void Session::report_dropped(std::size_t frames) {
  if (const std::size_t dropped = frames + std::exchange(overflowed_, 0); dropped > 0)
    handlers_.on_trouble(
        fmt::format("{} of its frames are dropped, as their configuration never came", dropped));
}

bool Session::is_stuck(Duration now) const {
  if (!handlers_.send) return false;
  if (!is_configured_) return now - progress_at_ > unconfigured_max;
  return now - progress_at_ > silence_allowed(silence_max) ||
         now - flowed_at_ > silence_allowed(unanswered_max);
}

bool Session::is_silent(Duration now) const { return now - progress_at_ > silence_allowed(silence_max); }

Duration Session::silence_allowed(Duration least) const { return least + 2 * period(); }

Duration Session::period() const {
  return configuration_ ? from_seconds(1 / std::max(configuration_->frames_per_second(), 1e-5)) : 0s;
}

void Session::on_configuration(Duration now, const c37118::Header& header, ByteView frame) {
  const bool is_lesser = is_configured_ && kinds_.rank_of(header.type) > kinds_.rank_of(configuration_->type);
  if (is_lesser && handlers_.send) return;
  std::optional<c37118::Configuration> configuration;
  try {
    configuration = reader_.read(frame);
  } catch (const Malformed& error) {
    handlers_.on_trouble(fmt::format("its configuration can't be read: {}", error.what()));
  }
  if (!configuration || (is_lesser && !takes_over(now, *configuration))) return;
  kinds_.on_answer(header.type);
  commands_.on_answer(now);
  // One that can't be asked may send several kinds in a row, and the held frames get only one chance. One
  // that can may have been out of reach while the better kinds were asked for.
  const std::size_t rank_hoped = configuration_ ? kinds_.rank_of(configuration_->type) : 0;
  if (!is_configured_ && (handlers_.send || !held_.empty()) && kinds_.rank_of(header.type) > rank_hoped) {
    if (!lesser_) {
      lesser_at_ = asked_at_ = progress_at_ = now;
      ask_for_better(now, header.type);
      commands_.start(now);
    }
    if (!lesser_ || kinds_.rank_of(header.type) <= kinds_.rank_of(lesser_->type))
      lesser_ = std::move(configuration);
    return;
  }
  take_up(now, std::move(*configuration));
}

bool Session::takes_over(Duration now, const c37118::Configuration& lesser) {
  const LesserKinds::Verdict verdict = lesser_kinds_.take(now, lesser, *configuration_, taken_up_at_);
  if (verdict != LesserKinds::Verdict::nothing_new && hold_ == Hold::none) hold_ = Hold::announcement;
  return verdict == LesserKinds::Verdict::takes_over;
}

void Session::take_up(Duration now, c37118::Configuration next) {
  taken_up_at_ = now;
  lesser_kinds_.on_kind_in_use();
  lesser_.reset();
  asks_ = 0;
  flowed_at_ = now;
  if (!std::exchange(is_configured_, true)) {
    progress_at_ = now;
    commands_.start(now);
  }

  const bool changed = !configuration_ || !read_alike(*configuration_, next);
  const std::size_t bytes_before = data_frame_bytes_;
  const bool both_fit = bytes_before == c37118::data_frame_bytes(next);
  std::vector<Kept> before = changed ? unconfirmed() : std::vector<Kept>{};
  const std::vector<ByteView> fitting = both_fit ? last_held_of_size(bytes_before) : std::vector<ByteView>{};
  // Another reader may have seen that change, and its good frames shouldn't get rivals from here.
  const bool is_in_gap = changed && hold_ == Hold::gap && both_fit && fitting.size() == held_.size() &&
                         is_rescaled_between(*configuration_, next, frames_of(before), fitting);
  const bool came_with_hold = both_fit && !before.empty() && has_come_with_hold(next, before);
  const std::size_t spared = came_with_hold ? frames_before_a_change_at_a_rise(next, before) : before.size();
  std::size_t undone = both_fit ? frames_before_an_undoing(*configuration_, next, fitting) : 0;
  std::size_t first = std::max(first_held_under(next, changed, is_in_gap),
                               undone > 0 ? held_.size() - fitting.size() + undone : 0);
  if (first == 0 && fitting.size() == held_.size() && may_follow_all_held(next, changed)) {
    first = held_.size();
    if (!changed) undone = first;
  }
  if (changed) changed_at_ = now;
  // The held frames before those were made under the old configuration, the new one, or one in between.
  std::vector<Kept> doubted(held_.begin(), held_.begin() + static_cast<std::ptrdiff_t>(first));
  for (Kept& kept : doubted) kept.arrival.may_be_misread = true;
  // Two copies show no doubt of a PMU that reads the same under both.
  const bool go_under_both = changed && undone == 0;
  if (go_under_both) both_fit ? hand_on_again(doubted, Fit::first) : doubt(doubted, Fit::guess);
  // No second copy will show these to be misread.
  if (configuration_ && passed_a_step_ && !(changed && both_fit)) {
    if (const PmuIds recounted = pmus_changed_twice(*configuration_, next); !recounted.empty()) {
      const std::vector<Kept> frames = unconfirmed();
      const PmuIds jumped = pmus_that_jump(*configuration_, recounted, frames_of(frames));
      retract(jumped, frames_before_any_doubt(*configuration_, next, jumped, frames_of(frames)));
    }
  }
  const bool has_gone_over = came_with_hold && !held_.empty() && fitting.size() == held_.size() &&
                             explains_jump(*configuration_, next, before.back().frame, fitting.front());
  if (changed) former_ = both_fit && !has_gone_over ? configuration_ : std::nullopt;
  if (configuration_) announcements_.note(*configuration_, next);
  if (changed || next.type != configuration_->type || next.data_rate != configuration_->data_rate ||
      now - adopted_at_ > trifle_interval) {
    adopted_at_ = now;
    if (!configuration_ || next.type != configuration_->type) kind_since_ = now;
    if (configuration_ && (changed || next.data_rate != configuration_->data_rate))
      handlers_.on_trouble(
          fmt::format("it has a new configuration, of {} frames a second", next.frames_per_second()));
    adopt(std::move(next));
  } else {
    for (std::size_t index = 0; index < next.pmus.size(); ++index)
      configuration_->pmus[index].change_count = next.pmus[index].change_count;
  }

  // The change came with a held frame, or is announced and may be still to come, unless the data stepped
  // before: a device may announce a change long after it has made it.
  const bool is_placed = came_with_hold || (hold_ == Hold::gap && first < held_.size());
  const bool stepped = std::exchange(passed_a_step_, false);
  if (!both_fit || is_in_gap) {
    before.clear();
  } else if (is_placed && !stepped) {
    before.erase(before.begin(), before.begin() + static_cast<std::ptrdiff_t>(spared));
  }
  if (const std::size_t forgotten = std::exchange(forgotten_, 0); forgotten > 0 && !before.empty())
    handlers_.on_trouble(
        fmt::format("{} of its frames may be misread, and are too old to be marked", forgotten));
  if (changed)
    announced_ = hold_ == Hold::none && announcements_.count() > 0 && !stepped ? std::exchange(before, {})
                                                                               : std::vector<Kept>{};
  if (go_under_both && both_fit) {
    before.insert(before.end(), doubted.begin(), doubted.end());
  } else {
    doubt(doubted, Fit::guess);
  }
  doubt(before, Fit::second);

  report_dropped(std::ranges::count_if(doubted, [&](const Kept& kept) {
    return kept.frame.size() != bytes_before && kept.frame.size() != data_frame_bytes_;
  }));
  if (changed) clear_unconfirmed();
  release_held(now, first);
  if (announcements_.count() == 0 || to_seconds(now - adopted_at_) > kept_seconds) former_.reset();
  // The better kind may be slow to come, and read differently.
  const bool awaits_better = handlers_.send && kinds_.rank_of(configuration_->type) > 0 &&
                             to_seconds(now - kind_since_) < kept_seconds;
  if (!former_ && !awaits_better) clear_unconfirmed();
}

void Session::clear_unconfirmed() {
  unconfirmed_.clear();
  unconfirmed_at_.clear();
}

void Session::retract(PmuIds pmus, std::size_t first) {
  if (pmus.empty()) return;
  handlers_.on_trouble(fmt::format("{} of its frames may be misread for {} of its PMUs, and are marked",
                                   unconfirmed_at_.size() - first, pmus.size()));
  const std::vector<Kept> frames = unconfirmed();
  hand_on_again(std::span(frames).subspan(first), Fit::retraction,
                std::make_shared<const PmuIds>(std::move(pmus)));
}

// The data show whether the device has only now gone over to the configuration that it gave earlier.
void Session::note_announcements_end(ByteView frame) {
  if (!former_ || unconfirmed_at_.empty()) return;
  const Bytes last(unconfirmed_.end() - std::ssize(frame), unconfirmed_.end());
  if (explains_jump(*former_, *configuration_, last, frame)) {
    retract(pmus_that_differ(*former_, *configuration_));
    clear_unconfirmed();  // The stores take no third copy.
  } else if (announcements_.count() > 0) {
    return;
  }
  former_.reset();
}

// A hang-up or a jump may have another cause, and follow a change that gave no sign.
bool Session::has_come_with_hold(const c37118::Configuration& next, std::span<const Kept> before) const {
  if (hold_ == Hold::jump)
    return explains_jump(*configuration_, next, before.back().frame, held_.front().frame);
  return hold_ == Hold::change && (holds_for_a_sign_ || announcements_.count() > 0 ||
                                   is_rescaled_after(*configuration_, next, frames_of(before)));
}

// A device that can't be asked is held only when bit 10 falls, but may have changed as it rose. All of them,
// unless the data show that.
std::size_t Session::frames_before_a_change_at_a_rise(const c37118::Configuration& next,
                                                      std::span<const Kept> before) const {
  if (handlers_.send || held_.empty() || held_.front().frame.size() != data_frame_bytes_)
    return before.size();
  const auto shows_it = [&](const Kept& from, const Kept& to) {
    return explains_jump(*configuration_, next, from.frame, to.frame, announced_move_least);
  };
  if (shows_it(before.back(), held_.front())) return before.size();
  for (std::size_t at = 1; at < before.size(); ++at) {
    if (announcements_.count_in(before[at].frame) > announcements_.count_in(before[at - 1].frame) &&
        shows_it(before[at - 1], before[at]))
      return at;
  }
  return before.size();
}

// A device may send a configuration before any frame of it, and the sign that began the hold may be of the
// edit before. The held frames must all fit.
bool Session::may_follow_all_held(const c37118::Configuration& next, bool changed) const {
  if (hold_ != Hold::change || !holds_for_a_sign_ || held_.empty() || unconfirmed_at_.empty()) return false;
  const std::vector<Kept> before = unconfirmed();
  std::vector<ByteView> frames = frames_of(before);
  for (const Kept& kept : held_) frames.emplace_back(kept.frame);
  if (!changed) return !pmus_that_jump(next, pmus_changed_twice(*configuration_, next), frames).empty();
  // Level data alone are too little: the correction of a wrong scale leaves the counts as they were.
  return changed_at_ && to_seconds(held_.front().arrival.at - *changed_at_) < kept_seconds &&
         is_rescaled_after(*configuration_, next, frames);
}

std::vector<ByteView> Session::last_held_of_size(std::size_t bytes) const {
  auto first = held_.end();
  while (first != held_.begin() && std::prev(first)->frame.size() == bytes) --first;
  return frames_of(std::ranges::subrange(first, held_.end()));
}

// Only the frames since the last sign of a change are surely of a new configuration.
std::size_t Session::first_held_under(const c37118::Configuration& configuration, bool changed,
                                      bool is_in_gap) const {
  const std::size_t bytes = c37118::data_frame_bytes(configuration);
  const std::size_t first = held_.size() - last_held_of_size(bytes).size();
  if (!changed) return first;

  // Under both configurations only the PMUs that have changed are marked, so any sign raises a doubt. A guess
  // marks them all, and somewhere in a PDC's stream the grid often jumps, so that takes more.
  const bool both_fit = bytes == data_frame_bytes_;
  const bool any_jump_counts =
      both_fit || configuration.pmus.size() == 1 ||
      (configuration_ && !pmus_changed_twice(*configuration_, configuration).empty());
  const std::vector<std::size_t> offsets = block_offsets_of(configuration);
  StepDetector steps(configuration);
  // An announcement that stood as the frames took their new size was of that change, however long it lasts.
  std::set<std::size_t> explained;
  if (configuration_ && !both_fit && hold_ == Hold::change && first < held_.size()) {
    std::ranges::copy_if(offsets, std::inserter(explained, explained.end()),
                         [&](std::size_t offset) { return announces(held_[first].frame, offset); });
  }
  std::optional<std::size_t> last_sign;
  for (std::size_t i = first; i < held_.size(); ++i) {
    const Step step = steps.take(held_[i].frame);
    const auto falls = [&](std::size_t offset) {
      return announces(held_[i - 1].frame, offset) && !announces(held_[i].frame, offset) &&
             (explained.erase(offset) == 0 || step == Step::jump);
    };
    const auto rises = [&](std::size_t offset) {
      return !announces(held_[i - 1].frame, offset) && announces(held_[i].frame, offset);
    };
    if (i == first) continue;
    if (std::ranges::any_of(offsets, falls) || step == Step::exchange ||
        (step == Step::jump && (any_jump_counts || std::ranges::any_of(offsets, rises))) ||
        (both_fit && handlers_.send && i == held_before_dial_))
      last_sign = i;
  }
  const bool unplaced =
      (hold_ == Hold::gap && !is_in_gap) || (handlers_.send && held_before_dial_ == held_.size());
  if (both_fit && unplaced && (!last_sign || handlers_.send)) return held_.size();
  return last_sign.value_or(first);
}

void Session::doubt(std::span<const Kept> frames, Fit fit) {
  const auto count =
      std::ranges::count_if(frames, [&](const Kept& kept) { return kept.frame.size() == data_frame_bytes_; });
  if (count == 0) return;
  handlers_.on_trouble(
      fmt::format("nothing shows when its configuration changed, so {} of its frames are archived {}", count,
                  fit == Fit::second ? "under both" : "as in doubt"));
  hand_on_again(frames, fit);
}

// Those that fit the present configuration.
void Session::hand_on_again(std::span<const Kept> frames, Fit fit,
                            const std::shared_ptr<const PmuIds>& retracted) {
  for (const auto& [frame, arrival] : frames) {
    if (frame.size() == data_frame_bytes_)
      handlers_.on_data(*c37118::read_header(frame), frame,
                        {false, arrival.at, arrival.doubt, arrival.may_be_misread, fit, retracted});
  }
}

std::vector<Session::Kept> Session::unconfirmed() const {
  std::vector<Kept> frames;
  auto begin = unconfirmed_.begin();
  for (const Arrival& arrival : unconfirmed_at_) {
    const auto end = begin + static_cast<std::ptrdiff_t>(data_frame_bytes_);
    frames.push_back({{std::exchange(begin, end), end}, arrival});
  }
  return frames;
}

void Session::adopt(c37118::Configuration configuration) {
  if (c37118::data_frame_bytes(configuration) != data_frame_bytes_) clear_unconfirmed();
  configuration_ = std::move(configuration);
  has_had_several_ |= configuration_->pmus.size() > 1;
  announcements_.adopt(*configuration_);
  data_frame_bytes_ = c37118::data_frame_bytes(*configuration_);
  steps_ = StepDetector(*configuration_);
  handlers_.on_configuration(*configuration_);
}

// Those from `first` on fit the configuration.
void Session::release_held(Duration now, std::size_t first) {
  const auto release = [&](const Kept& kept, bool live) {
    hand_on(now, *c37118::read_header(kept.frame), kept.frame, {live, kept.arrival.at, kept.arrival.doubt});
  };
  // One that has only just come goes first, and live.
  const bool last_is_live =
      first < held_.size() && held_.back().arrival.live && now - held_.back().arrival.at < answer_patience;
  if (last_is_live) release(held_.back(), true);
  for (std::size_t i = first; i < held_.size(); ++i) {
    announcements_.take(held_[i].frame);
    steps_.take(held_[i].frame);
    if (!last_is_live || i + 1 < held_.size()) release(held_[i], false);
  }
  held_.clear();
  held_bytes_ = held_before_dial_ = 0;
  holds_for_a_sign_ = false;
  hold_ = Hold::none;
}

void Session::let_jump_pass(Duration now) {
  if (hold_ != Hold::jump) return;
  passed_a_step_ = true;
  release_held(now, 0);
}

void Session::hand_on(Duration now, const c37118::Header& header, ByteView frame, const Arrival& arrival) {
  flowed_at_ = now;
  handlers_.on_data(header, frame, arrival);
  unconfirmed_at_.push_back(arrival);
  unconfirmed_.insert(unconfirmed_.end(), frame.begin(), frame.end());
  if (unconfirmed_.size() > bytes_to_keep(frame.size())) {
    unconfirmed_.erase(unconfirmed_.begin(), unconfirmed_.begin() + std::ssize(frame));
    unconfirmed_at_.pop_front();
    ++forgotten_;
  }
}

// Under the old rate, its frames would crowd the site's timestamps and put the good ones in conflict. One
// short gap may be a clock that is set, and a device that never keeps its stated rate gives no sign at all.
bool Session::has_quickened(const c37118::Header& header) {
  const Instant stamp = time_of(header);
  const double periods =
      to_seconds(stamp - std::exchange(last_stamp_, stamp)) * configuration_->frames_per_second();
  const double slack =
      0.05 + to_seconds(1ms) * configuration_->frames_per_second();  // Stamps may be cut to that.
  if (std::abs(periods - 1) <= slack) short_gaps_ = 0;
  if (periods <= 0 || periods >= 1 - slack || !short_gaps_ || ++*short_gaps_ < 2) return false;
  short_gaps_.reset();
  return true;
}

Session::Hold Session::reason_to_hold(Duration now, const c37118::Header& header, ByteView frame, Step step) {
  if (frame.size() != data_frame_bytes_) {
    announcements_.clear();
    handlers_.on_trouble("its data frames don't have the size that its configuration gives");
    return Hold::change;
  }
  const Announcements::Edges edges = announcements_.take(frame);
  if (edges.fall) note_announcements_end(frame);
  // The standard sets the bit before a change and clears it at the change; some devices set it at the change
  // or after. So either edge is a reason to ask. One that can't be asked must be waited for, unless it has
  // sent the new configuration already.
  if (edges.fall && (handlers_.send || !edges.is_explained)) return Hold::change;
  if (step == Step::exchange) return Hold::change;
  if (has_quickened(header)) return Hold::announcement;
  if (!handlers_.send) return Hold::none;
  if (edges.rise) return step == Step::jump ? Hold::change : Hold::announcement;
  if (step == Step::none || (jump_held_at_ && now - *jump_held_at_ < jump_interval)) return Hold::none;
  jump_held_at_ = now;
  return Hold::jump;
}

void Session::on_data(Duration now, const c37118::Header& header, ByteView frame) {
  data_at_ = now;
  data_since_ask_ = true;
  commands_.on_data(now);
  if (is_configured_ || !handlers_.send) progress_at_ = now;
  const bool fits = frame.size() == data_frame_bytes_;
  // Some devices send the new configuration just before they switch and clear the bit. Others set the bit as
  // they switch.
  if (const std::vector<Kept> frames = std::exchange(announced_, {});
      !frames.empty() && fits && announcements_.count_in(frame) >= announcements_.count())
    doubt(frames, Fit::second);
  if (!fits || now - asked_at_ > jump_patience) let_jump_pass(now);
  if (hold_ == Hold::none) {
    const Step step = fits ? steps_.take(frame) : Step::none;
    hold_ = reason_to_hold(now, header, frame, step);
    passed_a_step_ |= hold_ == Hold::none && step != Step::none;
    if (hold_ == Hold::none) return hand_on(now, header, frame, {true, now});
    holds_for_a_sign_ = true;
    asks_ = 0;
    if (fits || now - asked_at_ >= answer_patience / 10) ask(now);
  }
  hold({{frame.begin(), frame.end()}, {true, now}});
}

std::size_t Session::bytes_to_keep(std::size_t frame_bytes) const {
  const double rate =
      configuration_ ? std::max(configuration_->frames_per_second(), 1.0) : grid::station_rate_max;
  return std::min(kept_bytes_max, static_cast<std::size_t>(kept_seconds * rate) * frame_bytes);
}

void Session::hold(Kept kept) {
  const std::size_t held_bytes_max = std::max(bytes_to_keep(kept.frame.size()), held_bytes_least);
  for (held_bytes_ += held_.emplace_back(std::move(kept)).frame.size(); held_bytes_ > held_bytes_max;
       held_.pop_front()) {
    held_bytes_ -= held_.front().frame.size();
    held_before_dial_ -= held_before_dial_ > 0 ? 1 : 0;
    if (overflowed_++ == 0)
      handlers_.on_trouble("its configuration doesn't come, so its oldest frames are dropped");
  }
}

void Session::ask(Duration now) {
  // Some devices describe themselves only while they are stopped. A routine request is seldom a reason to
  // risk a frame.
  const bool is_needed = hold_ != Hold::none || now - taken_up_at_ > unconfirmed_max;
  const FrameType kind = is_configured_ ? configuration_->type : kinds_.to_try(asks_);
  if (handlers_.send && handlers_.is_ours_alone && is_needed && asks_ > 0 && data_since_ask_) {
    if (asks_ > (is_configured_ ? short_pauses_max : 1)) commands_.lengthen_pauses();
    commands_.request_in_a_pause(now, kind, configuration_ ? period() : 100ms);
  } else {
    commands_.request(now, kind);
  }
  asked_at_ = now;
  data_since_ask_ = false;
  ++asks_;
}

void Session::ask_for_better(Duration now, FrameType than) {
  asked_for_better_at_ = now;
  for (const FrameType kind : kinds_.take_better(now, than)) commands_.request(now, kind);
}

}  // namespace meridian::devices
