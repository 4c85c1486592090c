#include "devices/sttp/sttp_reader.hpp"

namespace meridian::devices {
namespace {

constexpr std::size_t waiting_bytes_max = 256 << 20;
constexpr int handed_on_in_turn_max = 1000;  // About a millisecond's work.

std::size_t bytes_taken_by(const StationFrames::Frame& frame) { return sizeof frame + frame.bytes.size(); }

}  // namespace

SttpReader::SttpReader(net::Loop& loop, const PublisherLink::Settings& settings, Handlers handlers)
    : handlers_(std::move(handlers)),
      timer_(loop, [this] { hand_on_some(); }),
      thread_("sttp", std::min(own_precedence().value_or(Precedence::ordinary), Precedence::solving)) {
  reports_->open(loop, [this](const std::shared_ptr<Report>& report) { take(*report); });
  const auto add = [this](StationFrames::Frame frame) {
    waiting_bytes_ += bytes_taken_by(frame);
    unsent_.frames.push_back(std::move(frame));
  };
  const PublisherLink::Handlers on_its_thread{
      .on_frame = add,
      .on_sighting = add,
      .on_state =
          [this](bool is_connected, const std::string& trouble) {
            unsent_.state = {is_connected, trouble};
            unsent_.read_through = thread_.loop().read_through();
            reports_->post(std::make_shared<Report>(std::exchange(unsent_, {})));
          },
      .has_room = [this] { return waiting_bytes_ < waiting_bytes_max; }};
  thread_.loop().post(
      [this, settings, on_its_thread] { link_.emplace(thread_.loop(), settings, on_its_thread); });
}

SttpReader::~SttpReader() {
  reports_->close();
  thread_.join();
}

void SttpReader::want(const std::vector<WantedStation>& stations) {
  thread_.loop().post([this, stations] { link_->want(stations); });
}

void SttpReader::set_nominal_hz(int nominal_hz) {
  thread_.loop().post([this, nominal_hz] { link_->set_nominal_hz(nominal_hz); });
}

void SttpReader::confirm() {
  ++confirmations_awaited_;
  thread_.loop().post([this] {
    unsent_.confirms = true;
    link_->sight_last_frames();
  });
}

void SttpReader::pass_to(Handlers handlers) {
  handlers_ = std::move(handlers);
  if (!trouble().empty()) handlers_.on_trouble(trouble());
}

void SttpReader::take(Report& report) {
  confirmations_awaited_ -= report.confirms ? 1 : 0;
  const State before = std::exchange(state_, report.state);
  if (!trouble().empty() && trouble() != before.second) handlers_.on_trouble(trouble());
  std::ranges::move(report.frames, std::back_inserter(frames_));
  marks_.emplace_back(handed_on_ + frames_.size(), report.read_through);
  timer_.start_in(0ms);
}

void SttpReader::hand_on_some() {
  for (int count = 0; count < handed_on_in_turn_max && !frames_.empty(); ++count, frames_.pop_front()) {
    waiting_bytes_ -= bytes_taken_by(frames_.front());
    handlers_.on_frame(frames_.front());
    ++handed_on_;
  }
  for (; !marks_.empty() && marks_.front().first <= handed_on_; marks_.pop_front())
    read_through_ = marks_.front().second;
  if (!frames_.empty()) timer_.start_in(0ms);
}

}  // namespace meridian::devices
