#pragma once

#include <deque>
#include <functional>
#include <utility>

#include "iec104/asdu.hpp"

namespace meridian::iec104 {

constexpr std::uint16_t usual_port = 2404;
constexpr std::uint16_t usual_tls_port = 19998;  // IEC 62351-3.

// With the standard's names and defaults.
struct LinkOptions {
  int k = 12;         // The most messages that may be sent and not yet acknowledged.
  int w = 8;          // Acknowledge after so many.
  Duration t1 = 15s;  // Give up when an answer is this late.
  Duration t2 = 10s;  // Acknowledge at the latest after this.
  Duration t3 = 20s;  // Test a link that has been silent for this long.
};

// The client's end of one connection: framing, sequence numbers and timers. It does no I/O. Times are by a
// steady clock. Once a call has thrown Malformed, the connection must be closed.
class Link {
 public:
  Link(LinkOptions options, Duration now);  // Asks the server to start sending.

  void receive(Duration now, ByteView bytes, const std::function<void(const Asdu&)>& deliver);
  void tick(Duration now);
  void send(Duration now, Bytes asdu);  // It waits until the link has started, and has room.

  [[nodiscard]] bool has_started() const { return !start_asked_at_; }
  [[nodiscard]] bool is_under_test() const { return test_asked_at_.has_value(); }
  Bytes take_output() { return std::exchange(output_, {}); }

 private:
  void take_frame(Duration now, ByteView frame, const std::function<void(const Asdu&)>& deliver);
  void take_acknowledgement(std::uint16_t count);
  void send_waiting(Duration now);
  void acknowledge();
  void write(std::uint16_t first, std::uint16_t second, ByteView asdu = {});

  LinkOptions options_;
  Bytes input_, output_;
  // As on the wire: counts modulo 32,768, shifted left by one.
  std::uint16_t sent_ = 0, received_ = 0;
  std::deque<Duration> unacknowledged_;  // When each was sent.
  std::deque<Bytes> waiting_;
  int owed_ = 0;  // Received, and not yet acknowledged.
  Duration owed_since_{}, heard_at_;
  std::optional<Duration> start_asked_at_, test_asked_at_;
};

}  // namespace meridian::iec104
