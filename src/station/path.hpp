#pragma once

// What a Sender knows of one concentrator, and how it judges it. Times are on the Sender's own clock.

#include <deque>
#include <optional>

#include "wire/station_link.hpp"

namespace meridian::station {

// From best to worst. Live frames go to the best paths there are, however bad: when the stores are away no
// concentrator acknowledges, and estimates must go on.
enum class Health : std::uint8_t { good, not_saving, not_forwarding, silent, closed };

struct Path {
  enum class Phase : std::uint8_t { idle, dialling, greeting, open };

  struct InFlight {
    wire::Sequence sequence = 0;
    Duration sent{};
    bool as_datagram = false;
  };

  // Datagrams that don't get through leave time to fall back on the stream before the path counts as silent.
  static constexpr Duration datagram_silence_max = 250ms;
  static constexpr Duration silence_max = 500ms;
  static constexpr Duration unanswered_max = 1500ms;
  static constexpr Duration unanswered_forgiven = 10s;

  NodeId concentrator = 0;  // 0 while this place is free.
  Phase phase = Phase::idle;
  Duration phase_since{};
  int failures = 0;  // In a row.
  Duration redial_at{};
  bool live = false;
  std::optional<Duration> surplus_since;

  Duration round_trip{};
  Duration last_heard{};
  wire::ConcentratorState state{};
  std::optional<Duration> unanswered_since;

  std::deque<InFlight> in_flight;
  wire::Sequence resend_cursor = 0;  // Nothing before it needs resending here.
  std::deque<wire::ConfigTag> configurations;

  Duration stream_until{};  // No datagrams before then.
  Duration stream_penalty = 1s;
  int datagrams_lost = 0;  // In a row.

  [[nodiscard]] Health health(Duration clock) const {
    using wire::ConcentratorState;
    if (phase != Phase::open) return Health::closed;
    if (clock - last_heard > silence_max + round_trip) return Health::silent;
    if (state > ConcentratorState::not_saving) return Health::not_forwarding;
    const bool unanswered = unanswered_since && clock - *unanswered_since > unanswered_max + round_trip;
    return unanswered || state == ConcentratorState::not_saving ? Health::not_saving : Health::good;
  }

  // A frame that a receipt doesn't mention after this long is lost.
  [[nodiscard]] Duration resend_after() const { return 100ms + 2 * round_trip; }

  void fall_back_on_stream(Duration clock) {
    stream_until = clock + stream_penalty;
    stream_penalty = std::min<Duration>(2 * stream_penalty, 5min);
    datagrams_lost = 0;
  }
};

}  // namespace meridian::station
