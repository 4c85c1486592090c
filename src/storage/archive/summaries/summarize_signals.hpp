#pragma once

// A named signal's summaries are kept among those of its cell's buses, and made from the same read. So they
// are as current and as safe as those. They go by what the signal is, and not by its name or its time: no
// change of signals.csv can make a summary wrong, or have one made again.

#include "archive/summaries/summarize.hpp"
#include "client/joiner.hpp"
#include "client/signal_meter.hpp"

namespace meridian::archive {

struct SignalKey {
  explicit SignalKey(const grid::Signal& signal);

  Subject subject = 0;
  std::string name;  // Of its SignalSums, since two signals may share a subject.
};

// Adds a phasor, or a signal as if it were one's magnitude and angle.
inline void count_value(Sums& sums, estimation::BusStatus status, double magnitude, double angle_deg) {
  using enum estimation::BusStatus;
  ++(status == unobservable ? sums.left_out : sums.count);
  if (status == unobservable) return;
  if (status == contested || status == unchecked) ++sums.marked[status == contested ? 0 : 1];
  sums.magnitudes += magnitude;
  sums.magnitude.widen({magnitude, magnitude});
  sums.directions += std::polar(1.0F, static_cast<float>(to_radians(angle_deg)));
  sums.angle_deg.widen({angle_deg, angle_deg});
}

class SignalSummaries {
 public:
  // With `only_cell`, it passes over the signals that need another cell.
  SignalSummaries(const site::Site& site, std::span<const grid::Signal> signals,
                  std::optional<CellId> only_cell, Intervals intervals, const OnSummary& visit);

  // The last version of one cell's estimate, whole, in order of slot. False if the site lacks its model.
  // Throws Malformed.
  [[nodiscard]] bool add(const Item& item);
  void finish();

 private:
  void count_held();
  void hand_over();

  const site::Site& site_;
  std::optional<CellId> only_cell_;
  Intervals intervals_;
  const OnSummary& visit_;
  client::SignalMeter meter_;
  client::Joiner joiner_;
  grid::ModelPtr model_;
  std::vector<std::pair<client::Estimate, grid::ModelPtr>> held_;  // Of one timestamp.
  std::int64_t interval_ = 0;
  std::vector<Sums> sums_;  // By signal.
};

// From the estimates of all these cells.
Completeness summarize_signals(ArchiveReader& reader, SlotRange range, const std::set<CellId>& cells,
                               std::span<const grid::Signal> signals, Intervals intervals,
                               const OnSummary& visit);

// Those that lie within the cell under some model of that time.
std::vector<grid::Signal> signals_within(CellId cell, std::span<const grid::Signal> signals,
                                         const site::Site& site, SlotRange range);

}  // namespace meridian::archive
