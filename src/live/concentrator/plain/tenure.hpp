#pragma once

#include <optional>

#include "base/time.hpp"

namespace meridian::concentrator {

// Decides when a concentrator leaves a plain device to another. No device says who else wants it, so each
// such choice is a guess. None stands: it is tried again, and ever more rarely, as each try can cost frames.
class Tenure {
 public:
  struct View {
    bool is_read = false;  // The device has a reader here,
    bool is_connected = false;
    int evictions = 0;          // and that says so many.
    bool is_first = false;      // On the device's list.
    bool is_only_path = false;  // Over TCP, so the device may turn others away.
    // The device sends datagrams to whoever asked last, so another reader ends the stream without a word.
    bool is_redirected = false;
    bool reaches_estimators = true;
    bool is_cut_off = false;     // It reaches no estimator, and too few stores.
    bool may_be_awaited = true;  // Unless the stores would tell of a stand-in that waits, and don't.
  };

  enum class Step : std::uint8_t {
    none,
    step_aside,  // Hang up for `aside_time`, in case a stand-in is being turned away.
    give_way,    // Stop reading, and read as if the device had one path while `gives_way`.
    yield,       // Stop reading while `yields`.
  };

  // A reader of a one-path device dials every 0.4 s at least.
  static constexpr Duration aside_time = 600ms;

  void note_frame() { has_had_frames_ = true; }
  // Every 50 ms or so, with the steady clock.
  Step review(Duration now, const View& view);
  [[nodiscard]] bool gives_way() const { return giving_way_.is_on; }
  [[nodiscard]] bool yields() const { return yielding_.is_on; }

 private:
  // It lasts eight times as long each time that it begins again within a minute of its end.
  struct Absence {
    bool is_on = false;
    Duration until{}, length{};

    void begin(Duration now, Duration least);
  };

  bool must_step_aside(Duration now, const View& view);
  void count_losses(Duration now, const View& view);

  Absence giving_way_, yielding_;
  bool has_had_frames_ = false;  // On this connection.
  int losses_ = 0;               // Of a redirected stream, in quick succession.
  Duration lost_at_{};
  std::optional<Duration> useless_since_;  // It has held the device since then, and reached no estimators.
  Duration patience_{};
  Duration connected_at_{};  // The last time that it was.
};

}  // namespace meridian::concentrator
