#include "concentrator/sources/station_link.hpp"

#include "base/prefetch.hpp"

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

void StationLink::prefetch_for_frame() const { prefetch_bytes(configurations_[0].configuration.get(), 1); }

// If its device is off, the concentrators that did see that clock have the first few seconds.
bool StationLink::is_ready_for_backfill() const {
  constexpr Duration live_frame_patience = 5s;
  return has_had_live_frame_ || asked_for_clock || host_.steady_time() - began_ > live_frame_patience;
}

bool StationLink::receive(const wire::LinkFrame& frame) {
  if (frame.proof.size() > std::numeric_limits<std::uint8_t>::max() || frame.way > wire::FrameWay::resent ||
      frame.sequence == std::numeric_limits<wire::Sequence>::max()) {
    throw Malformed("station {} sent a frame outside the link's limits", station_);
  }
  if (frame.way != wire::FrameWay::resent) by_datagram_ = frame.way == wire::FrameWay::live_datagram;
  has_had_live_frame_ |= frame.way != wire::FrameWay::resent;
  return !held_.contains(frame.sequence);
}

void StationLink::acknowledge(wire::Sequence sequence, Instant report_by) {
  ++unreported_;
  report_by_ = std::min(report_by_, report_by);
  answer(saved_, sequence);
}

void StationLink::refuse(wire::Sequence sequence) {
  owes_receipt_ = true;
  answer(refused_, sequence);
}

void StationLink::answer(RangeSet& answers, wire::Sequence sequence) {
  quiet_intervals_ = -1;
  held_.erase(sequence);
  const std::size_t before = answers.range_count();
  answers.insert(sequence);
  // Scattered answers would push each other out of the next receipt before the station has seen them.
  if (answers.range_count() > before && ++new_ranges_ >= wire::link_ranges_max / 2) send_receipt();
}

void StationLink::begin_interval(wire::ConcentratorState state) {
  // While frames are held their answer is on its way, and slow stores mustn't double the receipts.
  const bool is_quiet = ++quiet_intervals_ >= (held_.range_count() > 0 ? 2 : 1);
  if (is_quiet) quiet_intervals_ = 0;
  owes_receipt_ |= is_quiet || state != state_ || (resends.wished && resends.credit > 0);
  state_ = state;
  credit_to_send_ = resends.credit;
}

void StationLink::send_receipt() {
  const int resend_credit = resends.wished ? std::exchange(credit_to_send_, 0) : credit_to_send_;
  owes_receipt_ = false;
  new_ranges_ = 0;
  unreported_ = 0;
  report_by_ = Instant::max();
  saved_.keep_latest(wire::link_ranges_max);
  refused_.keep_latest(wire::link_ranges_max);

  // Thousands are sent a second, so their buffers are reused.
  thread_local wire::LinkReceipt receipt;
  thread_local Bytes message;
  receipt.state = state_;
  receipt.resend_credit = static_cast<std::uint16_t>(resend_credit);
  saved_.copy_to(receipt.saved);
  refused_.copy_to(receipt.refused);
  held_.copy_to(receipt.held);
  receipt.held.resize(std::min(receipt.held.size(), wire::link_ranges_max));
  message.clear();
  Writer{message}(wire::LinkReceipt::kind, receipt);

  const node::Peer peer{Role::station, station_};
  // Credit that was wished for is given once, so it must not be lost.
  by_datagram_&& resend_credit <= 1 ? host_.send_datagram(peer, message)
                                    : host_.send(peer, ByteView(message));
}

}  // namespace meridian::concentrator
