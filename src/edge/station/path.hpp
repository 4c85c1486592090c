#pragma once

// What a Sender knows of one concentrator, and how it judges it. Times are on the Sender's own clock.

#include <array>
#include <optional>

#include "station/sender.hpp"
#include "wire/station_link.hpp"

namespace meridian::station {

// From best to worst. Live frames go to the best paths there are, however bad: when the stores are away no
// concentrator acknowledges, and estimates must go on.
enum class Health : std::uint8_t { good, not_saving, not_forwarding, silent, closed };

struct Path {
  // A path that stands by has a connection, which costs neither end any work until it is greeted again.
  enum class Phase : std::uint8_t { idle, dialling, greeting, open, standing_by };

  struct InFlight {
    wire::Sequence sequence = 0;
    Duration sent{};
    std::uint64_t order = 0;
    bool as_datagram = false;
    bool live = false;
  };

  // The stream costs more than datagrams do, so a concentrator that is merely overloaded must not be sent
  // back to it. After each such silence a few frames take the stream, to see whether that is answered.
  static constexpr Duration datagram_silence_max = 2s;
  static constexpr Duration stream_trial = 200ms;  // Longer than receipts are apart.
  static constexpr Duration silence_max = 500ms;
  static constexpr Duration unanswered_max = 1500ms;
  static constexpr Duration unanswered_forgiven = 10s;
  static constexpr Duration slow_after = 90ms;

  NodeId concentrator = 0;  // 0 while this place is free.
  Place place;
  // Outlasts its connections.
  struct Record {
    std::optional<Duration> last_failed;
    Duration shunned_until{};  // Until then it is last on the list.
    int times_shunned = 0;
  } record;
  Phase phase = Phase::idle;
  Duration phase_since{};
  int failures = 0;      // In a row.
  bool refused = false;  // The last failure came at once, so the next dial will soon be decided too.
  Duration redial_at{};
  bool live = false;
  std::optional<Duration> surplus_since;
  bool outdated = false;  // The connection was made with a credential that has since been replaced.
  std::optional<Duration> leaving_since;  // It is outdated, and its frames are being moved to a spare.

  std::optional<Duration> asked_to_stand_by;  // And it has yet to answer.
  bool is_outrun =
      false;  // The spare has answered a call that this one has not, and it has been silent since.

  Duration round_trip{};
  Duration last_heard{};
  Duration heard_since{};  // With no silence.
  Duration last_good{};
  Duration last_bad{};
  wire::ConcentratorState state{};
  std::optional<Duration> unanswered_since;

  Duration quickest_answer = 1s;
  double slow_share = 0;  // Of its last 500 or so live frames: lost, or answered far later than that.

  std::vector<InFlight> in_flight;
  std::uint64_t frames_sent = 0;
  std::array<std::uint64_t, 2> latest_mentioned{};  // The order of a frame: on the stream, and as a datagram.
  wire::Sequence resend_cursor = 0;                 // Nothing before it needs resending here.
  int wished = 0;                                   // Credit that it has asked for and not yet had.
  int credit = 0;                                   // That it has had and not yet used.
  Duration wish_expires{};
  std::array<std::optional<wire::ConfigTag>, wire::link_configurations_kept> configurations;  // Latest first.
  Duration may_reconfigure_at{};                                                              // For a resend.

  bool takes_timing = false;
  bool datagrams_work = false;  // A probe has come back.
  Duration probe_at{};
  Duration stream_until{};  // No datagrams before then.
  Duration stream_penalty = 500ms;
  int datagrams_lost = 0;  // In a row.

  [[nodiscard]] Health health(Duration clock) const {
    using wire::ConcentratorState;
    if (phase != Phase::open) return Health::closed;
    if (is_outrun || clock - last_heard > silence_max + round_trip) return Health::silent;
    if (state > ConcentratorState::not_saving) return Health::not_forwarding;
    if (leaving_since || clock < record.shunned_until) return Health::not_saving;
    const bool unanswered = unanswered_since && clock - *unanswered_since > unanswered_max + round_trip;
    return unanswered || state == ConcentratorState::not_saving ? Health::not_saving : Health::good;
  }

  // Good, and not merely the last to notice a trouble that all share.
  [[nodiscard]] bool is_thriving(Duration clock) const {
    return health(clock) == Health::good && clock - last_heard < silence_max / 2 &&
           clock - unanswered_since.value_or(clock) < unanswered_max / 3;
  }

  // For a frame that receipts don't mention. Resending what is only delayed would feed the overload that
  // delays it, so it takes a later frame's arrival, or a long time.
  [[nodiscard]] bool is_lost(const InFlight& frame, Duration clock) const {
    // Once datagrams are given up, none may wait out the long time: all would come equally late, as from a
    // clock that is whole seconds behind.
    const bool overtaken = latest_mentioned[frame.as_datagram ? 1 : 0] > frame.order ||
                           (!datagrams_work && latest_mentioned[0] > frame.order);
    return clock - frame.sent > (overtaken ? 50ms : 2s + round_trip);
  }

  // `took` is nothing for a frame that was lost.
  void note_live_answer(std::optional<Duration> took) {
    // It creeps up, in case the route has become longer.
    if (took) quickest_answer = std::min<Duration>(quickest_answer + 20us, *took);
    slow_share += ((!took || *took > quickest_answer + slow_after ? 1 : 0) - slow_share) / 512;
  }

  void fall_back_on_stream(Duration clock) {
    // A link that keeps losing datagrams stays on the stream for longer each time.
    stream_penalty = clock - probe_at > 1min ? 1s : std::min<Duration>(2 * stream_penalty, 30s);
    probe_at = clock + stream_penalty;
    datagrams_work = false;
    datagrams_lost = 0;
  }
};

}  // namespace meridian::station
