#pragma once

#include "estimation/screening/sides.hpp"

namespace meridian::estimation {

// Fits are logs of likelihood ratios. The first is enough to settle a quarrel. The second is enough with no
// quarrel, where others are known to lie.
constexpr float doubtful_fit = -2;
constexpr float false_fit = -4;

// No station, one, or several.
struct Stations {
  StationIndex first = -1;
  bool several = false;

  void add(StationIndex station) {
    several = several || (first >= 0 && first != station);
    if (first < 0) first = station;
  }
  [[nodiscard]] bool any() const { return first >= 0; }
};

// Decides which sides are wrong. A contradiction shows that somebody is; the fits show who, and how far the
// lie reaches.
class SideVerdicts {
 public:
  struct Side {
    std::int32_t voltages = 0;
    std::int32_t stations = 0;  // That have a voltage in it.
    std::int32_t tellers = 0;   // Stations that have any view in it.
    StationIndex last_station = -1, last_teller = -1;

    Stations accusers;  // On the trusted side.
    bool contradicted = false;
    bool only_rotated = true;  // It differs from its opponents in angle, as a wrong clock would make it.
    bool only_taps = true;     // It differs only across transformers, as a moved tap would make it.
    bool disturbed = false;    // It reaches to where a real event has changed the steps.

    bool lost = false;
    bool flagged = false;  // It won a quarrel in which nothing trusted had a say.
    bool jumped = false;   // It contradicts nobody, but has left its neighbours at a stroke.

    [[nodiscard]] bool is_behind_a_tap() const { return contradicted && only_taps; }
  };

  // It goes by what these two hold at each call.
  SideVerdicts(const Layout& layout, const Sides& sides, const std::vector<ViewPair>& conflicts);

  // This comes first. It needs no sides, so it may run beside their division.
  void examine_conflicts();
  // After Sides::divide_by_agreement: the side with more stations outvotes the other.
  void vote();
  // After Sides::divide_by_fit. `suspected` goes by channel. `disturbed` goes by bus, and is widened to the
  // sides that reach into it.
  void judge(std::span<const Sides::Jump> jumps, const Flags& suspected, Flags& disturbed);

  [[nodiscard]] const Side& of(ChannelIndex view) const { return verdicts_[sides_.side_of(view)]; }
  // The views that are not on the trusted side.
  [[nodiscard]] const std::vector<ChannelIndex>& outsiders() const { return outsiders_; }
  // After judge: a side can take in honest stations at its rim. This view is where it was expected, and
  // contradicts nothing trusted.
  [[nodiscard]] bool is_bystander(ChannelIndex view) const;
  // After judge, by bus: near a side of several stations that lost, and no real event.
  [[nodiscard]] const Flags& near_plots() const { return near_plots_; }

  // Calls visit(own view, opposing view) both ways round, for each conflict between two sides.
  template <class Visit>
  void for_each_conflict(const Visit& visit) const {
    for (const auto [first, second] : between_sides_) {
      visit(first, second);
      visit(second, first);
    }
  }

 private:
  // A view that is not on the trusted side, and one on another side that contradicts it.
  struct Charge {
    ChannelIndex own, other;
    Sides::Index side, other_side;
  };
  static constexpr std::uint8_t none_near = 255;  // In place of a count of hops.

  void describe();
  void list_charges();
  void hear_accusers();
  void judge_by_accusers(const Flags& suspected);
  void judge_the_rest();
  void find_groups_nearby(bool Side::* fate);
  [[nodiscard]] bool may_be_a_fault(ChannelIndex view) const;
  void share_with_pockets(bool Side::* fate);
  void judge_lone_misfits();
  void find_jumps(std::span<const Sides::Jump> jumps);

  Side& side_of(ChannelIndex view) { return verdicts_[sides_.side_of(view)]; }
  [[nodiscard]] float fit_of_side(ChannelIndex view) const {
    return sides_.fit_of_side(sides_.side_of(view));
  }
  [[nodiscard]] StationIndex station_of(ChannelIndex view) const { return layout_.owners[view]; }

  const Layout& layout_;
  const Sides& sides_;
  const std::vector<ViewPair>& conflicts_;
  struct Likeness {
    bool is_rotation, is_tap_move;
  };
  std::vector<Likeness> likenesses_;  // As the conflicts.
  std::vector<ViewPair> between_sides_;
  std::vector<Side> verdicts_;  // By side.
  std::vector<ChannelIndex> outsiders_;
  std::vector<ChannelIndex> undecided_;   // Those of them that lost no quarrel.
  Flags accused_;                         // By channel: a trusted view contradicts its view.
  Flags guilty_;                          // By station: so plainly that its word counts against nobody.
  Sieve<Charge> accusations_, quarrels_;  // By a trusted view, and by another.
  // By bus: how far the nearest side of several stations with some fate is, and which.
  std::vector<std::uint8_t> hops_;
  std::vector<Sides::Index> groups_;
  std::vector<BusIndex> queue_;
  Flags near_plots_;
  bool is_disturbed_ = false;  // Anywhere.
};

}  // namespace meridian::estimation
