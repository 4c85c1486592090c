#include "devices/session.hpp"

#include "c37118/big_endian.hpp"
#include "c37118/data.hpp"

namespace meridian::devices {
namespace {

using c37118::Command;
using c37118::FrameType;

constexpr Duration answer_patience = 1s;
constexpr Duration refresh_interval = 5s;  // Some devices change without announcing it.
// After a jump, frames wait this long for the configuration, and at most so often. It is their only delay in
// a real event.
constexpr Duration jump_patience = 50ms;
constexpr Duration jump_interval = 1s;
constexpr Duration silence_max = 3s;
constexpr Duration unconfigured_max = 7s;  // Time to ask for each type twice.
// A device that takes no commands repeats its configuration once a minute. This holds a minute of a stream of
// 40 ordinary stations.
constexpr std::size_t held_bytes_max = 16 << 20;
constexpr double unconfirmed_seconds_max = 65;

Command request_for(FrameType type) {
  return type == FrameType::cfg1   ? Command::send_cfg1
         : type == FrameType::cfg2 ? Command::send_cfg2
                                   : Command::send_cfg3;
}

bool read_alike(const c37118::Configuration& left, const c37118::Configuration& right) {
  return left.time_base == right.time_base && std::ranges::equal(left.pmus, right.pmus, c37118::reads_like);
}

}  // namespace

Session::Session(std::uint16_t stream_id, FrameType preferred, Handlers handlers)
    : stream_id_(stream_id), types_{preferred}, handlers_(std::move(handlers)) {
  // CFG-1 comes last, as it tells what a device could send, which need not be what it does.
  for (const FrameType type : {FrameType::cfg2, FrameType::cfg3, FrameType::cfg1}) {
    if (type != preferred) types_.push_back(type);
  }
}

void Session::start(Duration now) {
  progress_at_ = now;
  ask(now);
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
  if (now - asked_at_ > jump_patience) let_jump_pass(now);
  if (now - asked_at_ >= (hold_ != Hold::none ? answer_patience : refresh_interval)) ask(now);
}

bool Session::is_stuck(Duration now) const {
  if (!handlers_.send) return false;
  if (!configuration_) return now - progress_at_ > unconfigured_max;
  return now - progress_at_ > silence_max + std::chrono::seconds{std::max(-2 * configuration_->data_rate, 0)};
}

void Session::on_configuration(Duration now, const c37118::Header& header, ByteView frame) {
  if (configuration_ && rank_of(header.type) > rank_of(configuration_->type)) return;
  std::optional<c37118::Configuration> configuration;
  try {
    configuration = reader_.read(frame);
  } catch (const Malformed& error) {
    handlers_.on_trouble(fmt::format("its configuration can't be read: {}", error.what()));
  }
  if (!configuration) return;

  const bool is_first = !configuration_;
  const bool changed = is_first || !read_alike(*configuration_, *configuration);
  const std::size_t bytes_before = data_frame_bytes_;
  const ByteView body = c37118::body_of(frame);
  // The last fragment of a CFG-3 says nothing of the others.
  if (changed || !std::ranges::equal(body, configuration_frame_)) {
    changed_while_announced_ = !is_first && changes_announced_ > 0;
    configuration_frame_.assign(body.begin(), body.end());
    adopt(std::move(*configuration));
  }
  asks_ = 0;
  if (is_first) {
    progress_at_ = now;
    command(Command::start);
  }

  // The change came with the first held frame, or is announced and still to come, unless the data stepped
  // before: a device may announce a change long after it has made it.
  const bool is_placed = hold_ == Hold::none ? changes_announced_ > 0 : hold_ != Hold::announcement;
  const bool time_of_change_is_known = !std::exchange(passed_a_step_, false) && is_placed;
  if (changed && !time_of_change_is_known && data_frame_bytes_ == bytes_before && !unconfirmed_.empty()) {
    handlers_.on_trouble(
        fmt::format("it changed its configuration unannounced, so its last {} frames are archived under both",
                    unconfirmed_.size() / data_frame_bytes_));
    const Bytes frames(unconfirmed_.begin(), unconfirmed_.end());
    Reader rest(frames);
    for (const Duration at : unconfirmed_at_) {
      const ByteView doubted = rest.raw(data_frame_bytes_);
      handlers_.on_data(*c37118::read_header(doubted), doubted, {false, at});
    }
  }
  release_held(now, changed);
  unconfirmed_.clear();
  unconfirmed_at_.clear();
}

void Session::adopt(c37118::Configuration configuration) {
  configuration_ = std::move(configuration);
  status_offsets_.clear();
  std::size_t offset = c37118::header_bytes;
  for (const c37118::Pmu& pmu : configuration_->pmus) {
    status_offsets_.push_back(std::exchange(offset, offset + c37118::block_bytes(pmu)));
  }
  data_frame_bytes_ = c37118::data_frame_bytes(*configuration_);
  steps_ = StepDetector(*configuration_);
  handlers_.on_configuration(*configuration_);
}

void Session::release_held(Duration now, bool changed) {
  // Only the frames since the last sign of a change are surely of a new configuration.
  auto first = held_.end();
  for (; first != held_.begin() && std::prev(first)->frame.size() == data_frame_bytes_; --first) {
    if (changed && first != held_.end() &&
        changes_announced_in(std::prev(first)->frame) > changes_announced_in(first->frame))
      break;
  }
  const auto release = [&](const Kept& kept, bool live) {
    hand_on(now, *c37118::read_header(kept.frame), kept.frame, {live, kept.at});
  };
  // One that has only just come goes first, and live.
  const bool last_is_live = first != held_.end() && now - held_.back().at < answer_patience;
  if (last_is_live) release(held_.back(), true);
  for (; first != held_.end(); ++first) {
    changes_announced_ = changes_announced_in(first->frame);
    steps_.take(first->frame);
    if (!last_is_live || &*first != &held_.back()) release(*first, false);
  }
  held_.clear();
  held_bytes_ = 0;
  hold_ = Hold::none;
}

void Session::let_jump_pass(Duration now) {
  if (hold_ != Hold::jump) return;
  passed_a_step_ = true;
  release_held(now, false);
}

void Session::hand_on(Duration now, const c37118::Header& header, ByteView frame, Arrival arrival) {
  progress_at_ = now;
  handlers_.on_data(header, frame, arrival);
  unconfirmed_at_.push_back(arrival.at);
  unconfirmed_.insert(unconfirmed_.end(), frame.begin(), frame.end());
  const double frames_max = unconfirmed_seconds_max * std::max(configuration_->frames_per_second(), 1.0);
  if (unconfirmed_.size() > std::min(held_bytes_max, static_cast<std::size_t>(frames_max) * frame.size())) {
    unconfirmed_.erase(unconfirmed_.begin(), unconfirmed_.begin() + std::ssize(frame));
    unconfirmed_at_.pop_front();
  }
}

Session::Hold Session::reason_to_hold(Duration now, ByteView frame, Step step) {
  if (frame.size() != data_frame_bytes_) {
    changes_announced_ = 0;
    handlers_.on_trouble("its data frames don't have the size that its configuration gives");
    return Hold::change;
  }
  const std::size_t announced = changes_announced_in(frame);
  const std::size_t before = std::exchange(changes_announced_, announced);
  const bool has_new_configuration = announced != before && std::exchange(changed_while_announced_, false);
  // The standard sets the bit before a change and clears it at the change; some devices set it at the change
  // or after. So either edge is a reason to ask. One that can't be asked must be waited for, unless it has
  // sent the new configuration already.
  if (announced < before && (handlers_.send || !has_new_configuration)) return Hold::change;
  if (step == Step::exchange) return Hold::change;
  if (!handlers_.send) return Hold::none;
  if (announced > before) return step == Step::jump ? Hold::change : Hold::announcement;
  if (step == Step::none || (jump_held_at_ && now - *jump_held_at_ < jump_interval)) return Hold::none;
  jump_held_at_ = now;
  return Hold::jump;
}

void Session::on_data(Duration now, const c37118::Header& header, ByteView frame) {
  const bool fits = frame.size() == data_frame_bytes_;
  if (!fits || now - asked_at_ > jump_patience) let_jump_pass(now);
  if (hold_ == Hold::none) {
    const Step step = fits ? steps_.take(frame) : Step::none;
    hold_ = reason_to_hold(now, frame, step);
    passed_a_step_ |= hold_ == Hold::none && step != Step::none;
    if (hold_ == Hold::none) return hand_on(now, header, frame, {true, now});
    if (fits || now - asked_at_ >= answer_patience / 10) ask(now);
  }
  held_.push_back({{frame.begin(), frame.end()}, now});
  for (held_bytes_ += frame.size(); held_bytes_ > held_bytes_max; held_.pop_front())
    held_bytes_ -= held_.front().frame.size();
}

void Session::ask(Duration now) {
  asked_at_ = now;
  // Each type gets two tries, so that one lost datagram doesn't give two concentrators different
  // configurations.
  command(request_for(configuration_ ? configuration_->type : types_[asks_++ / 2 % types_.size()]));
}

void Session::command(Command what) const {
  if (handlers_.send) handlers_.send(c37118::encode_command(stream_id_, what));
}

std::size_t Session::rank_of(FrameType type) const {
  return std::ranges::find(types_, type) - types_.begin();
}

std::size_t Session::changes_announced_in(ByteView frame) const {
  return std::ranges::count_if(status_offsets_, [&](std::size_t offset) {
    return (c37118::load<std::uint16_t>(&frame[offset]) & c37118::status::configuration_changing) != 0;
  });
}

}  // namespace meridian::devices
