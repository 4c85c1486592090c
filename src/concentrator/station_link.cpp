#include "concentrator/station_link.hpp"

namespace meridian::concentrator {

void StationLink::add_configuration(ByteView frame) {
  frames::ConfigurationPtr configuration = frames::parse_configuration(station_, frame);
  std::shift_right(configurations_.begin(), configurations_.end(), 1);
  configurations_[0] = {configuration->tag, configuration};
}

const frames::ConfigurationPtr* StationLink::find_configuration(wire::ConfigTag tag) const {
  const auto* found = std::ranges::find(configurations_, tag, &Known::tag);
  return found == configurations_.end() || !found->configuration ? nullptr : &found->configuration;
}

void StationLink::prefetch() const {
  __builtin_prefetch(configurations_[0].configuration.get());
  __builtin_prefetch(held_.ranges().data());
}

bool StationLink::receive(const wire::LinkFrame& frame) {
  if (frame.proof.size() > std::numeric_limits<std::uint8_t>::max() || frame.way > wire::FrameWay::resent ||
      frame.sequence == std::numeric_limits<wire::Sequence>::max()) {
    throw Malformed("station {} sent a frame outside the link's limits", station_);
  }
  if (frame.way != wire::FrameWay::resent) by_datagram_ = frame.way == wire::FrameWay::live_datagram;
  return !held_.contains(frame.sequence);
}

void StationLink::answer(RangeSet& answers, wire::Sequence sequence) {
  held_.erase(sequence);
  const std::size_t before = answers.ranges().size();
  answers.insert(sequence);
  // Scattered answers would push each other out of the next receipt before the station has seen them.
  if (answers.ranges().size() > before && ++new_ranges_ >= wire::link_ranges_max / 2) send_receipt(state_, 0);
}

void StationLink::send_receipt(wire::ConcentratorState state, int resend_credit) {
  state_ = state;
  new_ranges_ = 0;
  saved_.keep_latest(wire::link_ranges_max);
  refused_.keep_latest(wire::link_ranges_max);

  // Thousands are sent a second, so their buffers are reused.
  thread_local wire::LinkReceipt receipt;
  thread_local Bytes message;
  receipt.state = state;
  receipt.resend_credit = static_cast<std::uint16_t>(resend_credit);
  receipt.saved = saved_.ranges();
  receipt.refused = refused_.ranges();
  receipt.held = held_.ranges();
  receipt.held.resize(std::min(receipt.held.size(), wire::link_ranges_max));
  message.clear();
  Writer{message}(wire::LinkReceipt::kind, receipt);

  const node::Peer peer{Role::station, station_};
  // Credit that was wished for is given once, so it must not be lost.
  by_datagram_&& resend_credit <= 1 ? host_.send_datagram(peer, message)
                                    : host_.send(peer, ByteView(message));
}

}  // namespace meridian::concentrator
