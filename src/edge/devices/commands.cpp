#include "devices/commands.hpp"

#include <algorithm>
#include <utility>

namespace meridian::devices {
namespace {

using c37118::Command;

constexpr Duration command_gap = 20ms;  // A device may look at its socket only once for each frame.
constexpr Duration pause_gap_max = 250ms;
constexpr int pause_gap_growth = 4;
constexpr Duration start_patience = 1s;
// With three periods, after a pause. Each moment of it costs frames if the start was lost.
constexpr Duration resumption_patience = 50ms;
constexpr Duration round_trip_max = 1s;

Command request_for(c37118::FrameType kind) {
  return kind == c37118::FrameType::cfg1   ? Command::send_cfg1
         : kind == c37118::FrameType::cfg2 ? Command::send_cfg2
                                           : Command::send_cfg3;
}

}  // namespace

void Commands::on_new_connection() {
  waiting_.clear();
  watch_.reset();
  free_at_ = {};
  awaits_an_answer_ = false;
}

void Commands::request(Duration now, c37118::FrameType kind) { add(now, {request_for(kind)}); }

void Commands::start(Duration now) { add(now, {Command::start}); }

void Commands::request_in_a_pause(Duration now, c37118::FrameType kind, Duration period) {
  if (!waiting_.empty()) return request(now, kind);
  period_ = period;
  free_at_ = now + std::min(2 * period, pause_gap_max);
  waiting_ = {{Command::stop, true}, {request_for(kind), true}, {Command::start, true}};
}

void Commands::lengthen_pauses() { pause_gap_ = std::min(pause_gap_growth * pause_gap_, pause_gap_max); }

void Commands::leave(bool stops) const {
  const bool is_paused =
      (!waiting_.empty() && waiting_.front().is_of_a_pause) || (watch_ && watch_->follows_a_pause);
  if (send_ && (stops || is_paused))
    send_(c37118::encode_command(stream_id_, stops ? Command::stop : Command::start));
}

void Commands::on_data(Duration now) {
  has_started_the_stream_ = has_started_the_stream_.value_or(has_sent_a_start_);
  if (watch_) watch_->heard_at = now;
  if (watch_ && now >= watch_->sure_from) watch_.reset();
  if (!waiting_.empty() && waiting_.front().command == Command::stop) send_due(free_at_ = now);
}

// The device has read the request, so the next command can't join it.
void Commands::on_answer(Duration now) {
  if (std::exchange(awaits_an_answer_, false)) send_due(free_at_ = now);
}

void Commands::add(Duration now, Step step) {
  if (!send_) return;
  if (std::ranges::count(waiting_, step) == 0) waiting_.push_back(step);
  send_due(now);
}

std::optional<Duration> Commands::next_due() const {
  if (!waiting_.empty()) return free_at_;
  if (watch_) return std::max(free_at_, watch_->heard_at + watch_->patience);
  return std::nullopt;
}

void Commands::send_due(Duration now) {
  if (now < next_due().value_or(Duration::max())) return;
  Step step{Command::start};
  if (!waiting_.empty()) {
    step = waiting_.front();
    waiting_.pop_front();
    if (step.command == Command::start) {
      watch_ = step.is_of_a_pause ? Watch{resumption_patience + 3 * period_, now, now + round_trip_max, true}
                                  : Watch{start_patience, now, now};
    }
  } else if (watch_) {
    if (std::exchange(watch_->follows_a_pause, false)) lengthen_pauses();
    watch_->patience *= 2;
    watch_->heard_at = now;
  }
  free_at_ = now + (step.is_of_a_pause && step.command != Command::start ? pause_gap_
                                                                         : std::max(pause_gap_, command_gap));
  awaits_an_answer_ = step.command != Command::stop && step.command != Command::start;
  has_sent_a_start_ |= step.command == Command::start;
  send_(c37118::encode_command(stream_id_, step.command));
}

}  // namespace meridian::devices
