#include "iec104/link.hpp"

#include "base/codec.hpp"

namespace meridian::iec104 {
namespace {

constexpr std::uint8_t start_byte = 0x68;
constexpr std::size_t control_bytes = 4;
constexpr std::size_t frame_bytes_max = 253;

// The first word of a frame that has no ASDU.
constexpr std::uint16_t supervisory = 0x01;
constexpr std::uint16_t start_asked = 0x07, start_confirmed = 0x0B;
constexpr std::uint16_t test_asked = 0x43, test_confirmed = 0x83;

}  // namespace

Link::Link(LinkOptions options, Duration now) : options_(options), heard_at_(now), start_asked_at_(now) {
  write(start_asked, 0);
}

void Link::write(std::uint16_t first, std::uint16_t second, ByteView asdu) {
  Writer out(output_);
  out(start_byte, static_cast<std::uint8_t>(control_bytes + asdu.size()), first, second);
  out.raw(asdu);
}

void Link::receive(Duration now, ByteView bytes, const std::function<void(const Asdu&)>& deliver) {
  input_.insert(input_.end(), bytes.begin(), bytes.end());
  ByteView rest = input_;
  while (rest.size() >= 2) {
    const std::size_t size = rest[1];
    if (rest[0] != start_byte || size < control_bytes || size > frame_bytes_max)
      throw Malformed("what it sends isn't IEC 60870-5-104");
    if (rest.size() < 2 + size) break;
    take_frame(now, rest.subspan(2, size), deliver);
    rest = rest.subspan(2 + size);
  }
  input_.erase(input_.begin(), input_.end() - std::ssize(rest));
  send_waiting(now);
}

void Link::take_frame(Duration now, ByteView frame, const std::function<void(const Asdu&)>& deliver) {
  heard_at_ = now;
  Reader in(frame);
  const auto first = in.read<std::uint16_t>(), second = in.read<std::uint16_t>();
  if (first % 2 == 0) {
    if (first != received_) throw Malformed("it sent message {} in place of {}", first / 2, received_ / 2);
    received_ += 2;
    if (owed_++ == 0) owed_since_ = now;
    take_acknowledgement(second);
    deliver(parse_asdu(in.rest()));
    if (owed_ >= options_.w) acknowledge();
  } else if (first == supervisory) {
    take_acknowledgement(second);
  } else if (first == start_confirmed) {
    start_asked_at_.reset();
  } else if (first == test_asked) {
    write(test_confirmed, 0);
  } else if (first == test_confirmed) {
    test_asked_at_.reset();
  } else {
    throw Malformed("it sent the control word {:#x}, which nothing asked for", first);
  }
}

void Link::take_acknowledgement(std::uint16_t count) {
  const std::size_t open = static_cast<std::uint16_t>(sent_ - count) / 2;
  if (count % 2 != 0 || open > unacknowledged_.size())
    throw Malformed("it acknowledged a message that was not sent");
  while (unacknowledged_.size() > open) unacknowledged_.pop_front();
}

void Link::acknowledge() {
  write(supervisory, received_);
  owed_ = 0;
}

void Link::send(Duration now, Bytes asdu) {
  waiting_.push_back(std::move(asdu));
  send_waiting(now);
}

void Link::send_waiting(Duration now) {
  for (; has_started() && !waiting_.empty() && std::ssize(unacknowledged_) < options_.k;
       waiting_.pop_front()) {
    write(sent_, received_, waiting_.front());
    sent_ += 2;
    owed_ = 0;
    unacknowledged_.push_back(now);
  }
}

void Link::tick(Duration now) {
  const auto is_overdue = [&](std::optional<Duration> asked_at) {
    return asked_at && now - *asked_at >= options_.t1;
  };
  if (is_overdue(start_asked_at_)) throw Malformed("it didn't confirm STARTDT within t1");
  if (is_overdue(test_asked_at_)) throw Malformed("it didn't answer a test frame within t1");
  if (!unacknowledged_.empty() && is_overdue(unacknowledged_.front()))
    throw Malformed("it didn't acknowledge an interrogation within t1");
  if (owed_ > 0 && now - owed_since_ >= options_.t2) acknowledge();
  if (!test_asked_at_ && now - heard_at_ >= options_.t3) {
    write(test_asked, 0);
    test_asked_at_ = now;
  }
}

}  // namespace meridian::iec104
