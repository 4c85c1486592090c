#pragma once

#include <optional>

#include "base/time.hpp"

namespace meridian::concentrator {

// Decides when a concentrator leaves a plain device to another. A frame that nobody reads is lost, so that
// takes evidence that another wants the device. Silence from the site is none.
class Tenure {
 public:
  struct View {
    bool is_read = false;  // The device has a reader here,
    bool is_connected = false;
    int evictions = 0;      // and that says so many.
    bool is_first = false;  // On the device's list.
    // The device sends datagrams to whoever asked last, so another reader ends the stream without a word.
    bool is_redirected = false;
    bool hears_estimators = true;  // Any of them, who would tell whether another delivers the device.
    // The device may be turning others away, this reader's frames reach no estimate, and either a store says
    // that a stand-in waits or there is no room to keep them.
    bool is_in_the_way = false;
  };

  enum class Step : std::uint8_t {
    none,
    step_aside,  // Hang up for `aside_time`.
    give_way,    // While `gives_way`, read only if the estimators say that no better one delivers the device.
    yield,       // Stop reading while `yields`.
  };

  // A stand-in dials ten times a second, and may be far from the device.
  static constexpr Duration aside_time = 600ms;

  void note_frame() { has_had_frames_ = true; }
  // Every 50 ms or so, with the steady clock.
  Step review(Duration now, const View& view);
  [[nodiscard]] bool gives_way() const { return giving_way_.is_on; }
  // The length of the present spell of that, or zero. A later process goes on with it.
  [[nodiscard]] Duration gives_way_for() const { return gives_way() ? giving_way_.length : 0s; }
  void go_on_giving_way(Duration now, Duration length) { giving_way_ = {length > 0s, now + length, length}; }
  [[nodiscard]] bool yields() const { return yielding_.is_on; }

 private:
  // It lasts eight times as long each time that it begins again within a minute of its end.
  struct Absence {
    bool is_on = false;
    Duration until{}, length{};

    [[nodiscard]] bool has_just_ended(Duration now) const;
    void begin(Duration now);
  };

  bool must_step_aside(Duration now, const View& view);
  void count_losses(Duration now, const View& view);

  Absence giving_way_, yielding_;
  bool has_had_frames_ = false;  // On this connection.
  int losses_ = 0;               // Of a redirected stream, in quick succession.
  Duration lost_at_{};
  std::optional<Duration> in_the_way_since_;
  Duration patience_{};
  Duration in_the_way_at_{};  // The last time that it was.
};

}  // namespace meridian::concentrator
