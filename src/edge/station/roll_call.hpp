#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/time.hpp"

namespace meridian::station {

// Decides when a station whose paths have all fallen quiet turns to its spare. Their machines may have
// failed, or the whole site may be overloaded, which a move would make worse. So it calls them all and the
// spare, and moves only if the spare alone answers, twice in a row. One answer could have slipped through
// just before a stall that they all share.
class RollCall {
 public:
  enum class Step : std::uint8_t { call_all, call_the_spare, move };

  // A live path has shown that it passes frames on.
  void note_heard(Duration now) {
    // Receipts come further apart under load, and the calls must not add to that.
    const Duration gap = now - std::exchange(heard_at_, now).value_or(now);
    if (gap >= longest_gap_ || now - longest_gap_at_ > gap_remembered) {
      longest_gap_ = gap;
      longest_gap_at_ = now;
    }
    called_at_.reset();
    expect(Step::call_all, now + std::clamp(longest_gap_ * 3 / 2, quiet_least, quiet_max));
  }

  void note_spares_answer(Duration now) {
    const std::optional<Duration> called_at = std::exchange(called_at_, {});
    if (!called_at || now - *called_at > answer_time_max) return;
    last_ == Step::call_all ? expect(Step::call_the_spare, now + between_calls)
                            : expect(Step::move, now + head_start);
  }

  [[nodiscard]] bool is_due(Duration now) const { return now >= due_; }

  // When it is due.
  Step take_step(Duration now) {
    last_ = next_;
    called_at_ = last_ == Step::move ? std::nullopt : std::optional(now);
    expect(Step::call_all, now + call_interval);
    return last_;
  }

 private:
  static constexpr Duration quiet_least = 75ms;  // A receipt is overdue by half of their interval.
  static constexpr Duration quiet_max = 400ms;
  static constexpr Duration gap_remembered = 2s;
  static constexpr Duration answer_time_max = 250ms;
  static constexpr Duration head_start = 10ms;  // For the others, after its last answer.
  // Too long for both answers to slip through before the same stall. Steps are taken only as frames leave, so
  // a longer wait often costs a whole timestamp.
  static constexpr Duration between_calls = 3ms;
  static constexpr Duration call_interval = 1s;

  void expect(Step step, Duration due) {
    next_ = step;
    due_ = due;
  }

  Duration due_ = Duration::max();
  Step next_{}, last_{};
  std::optional<Duration> heard_at_, called_at_;
  Duration longest_gap_{}, longest_gap_at_{};
};

}  // namespace meridian::station
