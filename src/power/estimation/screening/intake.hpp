#pragma once

#include <set>

#include "estimation/full/weights.hpp"
#include "estimation/readings.hpp"

namespace meridian::estimation {

// One timestamp's readings, reduced to one plausible value for each channel that has any.
class Intake {
 public:
  // Without a model error it passes over rival copies. Those never concern a signed station.
  Intake(const Layout& layout, Team& team, std::optional<double> model_error);

  // Marks what is missing or unfit in `selection`, and chooses among copies that differ.
  void take(const Readings& readings, Selection& selection);

  // If `readings` differ from those last taken only in the paths that they came by, follows that and says so.
  bool take_paths_only(const Readings& readings);
  // Takes it that second copies are still to come, from all stations but those that had none in `usual`.
  void expect_second_copies(const std::vector<NodeId>& usual);

  // Takes back a frame or channel that a finding says was never there to use, its breaker bits too.
  void withdraw(const Finding& finding, Selection& selection);

  [[nodiscard]] std::span<const Complex> values_pu() const { return values_pu_; }
  [[nodiscard]] std::span<const float> squares() const { return squares_; }  // Of their sizes.
  // In increasing order. Every other current is over twice as large as an open line's could be.
  [[nodiscard]] std::span<const ChannelIndex> small_currents() const { return small_currents_; }
  [[nodiscard]] std::span<const BreakerReading> bits() const { return bits_; }
  // By station: the concentrator that alone vouches for its values, or 0 if none could have changed them
  // alone.
  [[nodiscard]] const std::vector<NodeId>& sole_paths() const { return sole_paths_; }
  [[nodiscard]] std::vector<LoneCopies> lone_copies() const;  // The same, as the record has it.
  // Findings that the selection doesn't hold: alarms on concentrators, and remarks that bear on no value.
  [[nodiscard]] const std::vector<Finding>& notes() const { return notes_; }

 private:
  struct Dispute;

  void note_delivery(const Readings& readings, Selection& selection);
  void apply_or_note(const Finding& finding, Selection& selection);
  void note_paths(const Readings& readings);
  void measure(ChannelIndex begin, ChannelIndex end);
  void screen(const Readings& readings, Selection& selection);
  [[nodiscard]] std::vector<Dispute> list_disputes(const Readings& readings) const;
  [[nodiscard]] static std::set<NodeId> find_suspects(const std::vector<Dispute>& disputes);
  void settle(std::vector<Dispute>& disputes, const std::set<NodeId>& suspects, const Readings& readings,
              Selection& selection);
  void name_concentrators(const std::vector<Dispute>& disputes, const std::set<NodeId>& suspects);
  void ask_neighbours(std::vector<Dispute>& disputes, const Readings& readings, const Selection& selection);

  const Layout& layout_;
  Team& team_;
  std::optional<double> model_error_;
  Stream<float> limits_squared_;    // By channel.
  Lists breakers_of_;               // By station.
  std::optional<Weights> weights_;  // These two are made when neighbours are first asked.
  std::optional<solver::Problem> problem_;

  Stream<Complex> values_pu_;
  Stream<float> squares_;
  enum Size : std::uint8_t { ordinary, small, unfit };
  std::vector<Size> sizes_;
  std::vector<ChannelIndex> small_currents_;
  std::vector<BreakerReading> bits_;
  std::vector<NodeId> sole_paths_;
  std::vector<Finding> notes_;

  // The readings last taken. Their values are values_pu_, unless there were rivals.
  struct Taken {
    Instant time;
    bool had_rivals = false;
    std::vector<StationReading> stations;
    std::vector<BreakerReading> breakers;
    std::vector<Finding> remarks;
  } taken_;
};

}  // namespace meridian::estimation
