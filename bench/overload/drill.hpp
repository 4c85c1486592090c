#pragma once

#include "age/measurement.hpp"
#include "archive/block.hpp"
#include "overload/limits.hpp"

namespace meridian::bench {

using archive::SlotRange;

struct DrillOptions {
  MeasurementOptions measurement;
  double calm_s = 10;  // Long enough for the stores to seal a window.
  std::optional<double> seconds;
  std::optional<int> crowd;
  std::optional<int> cores;  // In a shortage, in place of its share of those needed.
  std::string scenario;      // Its text. Its times count from the start of the calm.

  [[nodiscard]] Duration length(Duration usual) const { return seconds ? from_seconds(*seconds) : usual; }
};

// A site of its own that is measured in calm, and then through some trouble.
class Drill {
 public:
  explicit Drill(const DrillOptions& options);

  [[nodiscard]] Measurement& measurement() { return measurement_; }
  [[nodiscard]] Trial& trial() { return measurement_.trial(); }
  [[nodiscard]] const site::Site& site() const { return *measurement_.site(); }
  [[nodiscard]] SlotRate rate() const { return site().settings.rate; }
  [[nodiscard]] Slot present() const { return rate().at_or_after(wall_clock()); }

  // Returns the first slot that trouble can strike, if it begins now.
  Slot measure_calm();
  // These call `step` ten times a second. The second returns how long it took for that to return true, in
  // seconds, or infinity.
  void pass(Duration span, const std::function<void()>& step = [] {});
  double seconds_until(const std::function<bool()>& step, Duration patience);
  [[nodiscard]] double backlog_s();  // The frames that the stations still hold, in seconds of their output.
  double drain();                    // As seconds_until, for that to be gone.
  // How many times as often as in calm each role, and the stations, sent something between these two.
  [[nodiscard]] std::map<std::string, double> sends_against_calm(const Usage& before,
                                                                 const Usage& after) const;

  // Lets the backlog drain, reads the archive back and prints the report. The result has the limits that hold
  // under any trouble. The calls below come after this one. Frames that stations didn't send in time while
  // `dialling` don't void the run.
  Limits finish(SlotRange dialling = {});

  [[nodiscard]] Slot end() const { return run_.from + std::ssize(run_.receptions); }
  [[nodiscard]] SlotRange calm() const { return calm_; }
  [[nodiscard]] std::span<const Reception> receptions(SlotRange range) const;
  [[nodiscard]] Grade total(SlotRange range) const;
  [[nodiscard]] int skipped(SlotRange range) const;  // For any subscriber.
  [[nodiscard]] int unusable(SlotRange range) const { return static_cast<int>(total(range).unusable_slots); }
  [[nodiscard]] double percent_usable_on_time(SlotRange range) const;
  // A line for each second from `from` on that wasn't perfect, with a letter for each timestamp.
  void print_course(Slot from) const;
  // No skip, no unusable estimate, and p99.9 within 10 ms of calm.
  void expect_as_in_calm(Limits& limits, SlotRange range) const;
  // Of the estimates that reached everybody, as skipped and unusable ones are counted apart.
  [[nodiscard]] double age_ms(SlotRange range, double quantile) const;

 private:
  Duration calm_span_;
  Measurement measurement_;
  SlotRange calm_;
  std::map<std::string, double> calm_sends_;
  double frames_per_second_ = 0;
  Run run_;
};

}  // namespace meridian::bench
