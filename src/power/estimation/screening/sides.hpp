#pragma once

#include "base/team.hpp"
#include "estimation/gather.hpp"
#include "estimation/memory/usual_steps.hpp"
#include "estimation/screening/views.hpp"
#include "estimation/selection.hpp"
#include "grid/disjoint_sets.hpp"

namespace meridian::estimation {

struct ViewPair {
  ChannelIndex first, second;  // Two views of one bus.
};

// Divides one timestamp's views into sides, each of which tells one story of the grid.
//
// Every way to falsify a voltage, be it a bad sensor, a wrong clock, a replay or a bend, leaves a step
// between the false values and the true ones next to them. So each pair of neighbouring values gets a *fit*:
// the log of how much likelier their difference is if both are on one side than if they are not. Pairs are
// joined from the best fit down, but two views that contradict each other never come onto one side. The
// border between liars and honest stations then runs where the fit is worst, even if no equation fails there.
class Sides {
 public:
  using Index = std::int32_t;
  // All the views of a bus if they agree, and otherwise one. The first are numbered as their buses.
  using Claim = std::int32_t;

  Sides(const Layout& layout, Team& team);

  // Takes the views from a problem, and returns the pairs that contradict each other.
  const std::vector<ViewPair>& compare(const solver::Problem& problem);
  // After compare: this view is on nobody's side.
  void set_aside(ChannelIndex channel) { claims_[claim_of_[channel]] = {}; }

  // After compare: joins whatever agrees, and nothing else.
  void divide_by_agreement();

  // Or these three. `suspected` marks the `suspects`, by row. The first may run beside set_aside().
  void handicap(std::span<const RowIndex> suspects, const Flags& suspected);
  // Returns the steps that are far from what was remembered.
  struct Jump {
    BranchIndex branch;
    Claim from, to;
    bool is_signed;  // Signed stations see both ends.
  };
  // If there is none, it makes the links only if it `must_divide`.
  const std::vector<Jump>& link(const UsualSteps& usual, const Selection& selection, bool must_divide);
  void divide_by_fit(std::span<const ViewPair> conflicts, const Selection& selection);

  [[nodiscard]] const View& view(ChannelIndex channel) const { return views_[channel]; }
  // Another station's view, or another bus's at the same station, agrees closely with this one.
  [[nodiscard]] bool is_confirmed(ChannelIndex channel, bool by_another_station) const;
  // Its error is not much more than that of the voltage that it starts from.
  [[nodiscard]] bool is_sharp(ChannelIndex channel) const { return sharp_[channel] != 0; }
  [[nodiscard]] Index count() const { return count_; }
  [[nodiscard]] Index side_of(ChannelIndex channel) const { return side_of_claim_[claim_of_[channel]]; }
  // The views that exist, and are not on the trusted side.
  void list_outsiders(std::vector<ChannelIndex>& views) const;

  // The rest are for after divide_by_fit. The signed stations are on this side.
  static constexpr Index trusted = 0;
  [[nodiscard]] bool is_trusted(ChannelIndex channel) const { return side_of(channel) == trusted; }
  [[nodiscard]] std::array<Index, 2> sides_of(const Jump& jump) const {
    return {side_of_claim_[jump.from], side_of_claim_[jump.to]};
  }
  // How well a side, or one view, fits what the nearest trusted values lead one to expect. 0 if none is near.
  [[nodiscard]] float fit_of_side(Index side) const { return misses_[side].fit; }
  // By how much it misses them, as a share of the voltage.
  [[nodiscard]] std::complex<float> miss_of_side(Index side) const { return misses_[side].share; }
  // The same, less what tap changers on the way may account for.
  [[nodiscard]] std::complex<float> bend_of_side(Index side) const { return misses_[side].without_taps; }
  [[nodiscard]] float fit_of_view(ChannelIndex channel) const;
  // How well a current's view fits its own station's voltage.
  [[nodiscard]] float fit_of_step(ChannelIndex current) const;
  // By side: the sum of its fits along its border with the trusted one, but for the buses that one station
  // sees. `without` gives that station for each side, or -1 to skip the side.
  [[nodiscard]] std::vector<float> border_fits(std::span<const StationIndex> without) const;

 private:
  static constexpr int ranks = 96;  // One more is for the links that join nothing.

  [[nodiscard]] static int rank_of(float fit);
  struct Link {
    Claim first, second;
    float fit;
  };
  using Pair = grid::DisjointSets::Pair;
  struct Ranked {
    Pair pair;
    std::int32_t rank;  // Its turn to be joined.
  };
  // Two claims that may be linked.
  struct Candidate {
    Claim first, second;
    BranchIndex branch;  // -1 within a bus.
    float bonus;
  };
  // The links across some branches, or within some split buses. One thread makes them.
  struct alignas(solver::cache_line) Batch {
    Sieve<Candidate> candidates;
    Sieve<Pair> sure;
    Sieve<Link> weak;
    Sieve<Ranked> joining;  // Those of the weak ones that may join their claims.
    Sieve<Jump> jumps;
    std::array<std::int32_t, ranks> counts;  // Of those that join, by rank.
  };
  struct Current {
    ChannelIndex channel, voltage;
    BranchIndex branch;
  };
  struct Range {
    Claim first = 0, last = 0;

    [[nodiscard]] std::size_t size() const { return last - first; }
    [[nodiscard]] bool has(Claim claim) const { return static_cast<std::uint32_t>(claim - first) < size(); }
  };
  struct Miss {
    std::complex<float> share, without_taps;
    float fit = 0;
  };
  struct Feud {
    Claim rival;
    std::int32_t next;
  };
  struct Feuds {
    std::int32_t first = -1, last = -1, count = 0;
  };

  void prefetch(ChannelIndex channel) const;
  void weigh_bus(BusIndex bus);
  [[nodiscard]] float turn_score(ChannelIndex across_tap, const View& other) const;
  void split_turned_buses(std::span<const ChannelIndex> across_ratios);
  [[nodiscard]] bool contradict(ChannelIndex first, ChannelIndex second) const;
  void split_claims();
  template <class Visit>
  void for_each_pair_at(BusIndex bus, const Visit& visit) const;
  [[nodiscard]] bool vouches(ChannelIndex channel) const;
  void weigh_links(Batch& batch) const;
  void pair_across(BranchIndex begin, BranchIndex end, const Selection& selection, Batch& batch) const;
  [[nodiscard]] bool may_have_jumped(const UsualSteps& usual, const Selection& selection) const;
  void pair_within(BusIndex bus, Batch& batch) const;
  [[nodiscard]] bool agree_closely(ChannelIndex first, ChannelIndex second) const;
  void start_feuds(std::span<const ViewPair> conflicts);
  void join_unless_feuding(Claim first, Claim second);
  void join_sure_links();
  void sort_weak_links();
  void join_in_order_of_fit();
  void carry_expectations(const Selection& selection);
  void join_those_that_fit();
  void number_sides();

  const Layout& layout_;
  Team& team_;
  const UsualSteps* usual_ = nullptr;
  Stream<View> views_;             // By channel.
  Flags signed_channels_, sharp_;  // By channel.
  Stream<BusIndex> weighing_order_;
  Lists across_ratios_;       // By batch of buses: the currents whose views a tap can scale, but not turn.
  Stream<Current> currents_;  // In order of their branches.
  std::vector<std::int32_t> first_current_{0};  // By batch of branches, and one more.
  Flags signed_claims_, doubted_claims_;
  Stream<Claim> claim_of_;       // By channel.
  std::vector<View> claims_;     // By claim.
  std::vector<BusIndex> split_;  // The buses whose views don't all agree.
  Flags is_split_;
  std::vector<Range> claims_at_;  // By bus. Some may not exist.
  std::vector<BusIndex> bus_of_claim_;
  std::vector<ViewPair> conflicts_;

  std::vector<Jump> jumps_;
  std::vector<Batch> batches_;
  std::vector<Pair> sure_links_, sorted_links_;
  grid::DisjointSets sets_{0};
  Claim root_ = 0;            // Stands for the signed stations.
  std::vector<Feuds> feuds_;  // By set.
  std::vector<Feud> feud_lists_;
  std::vector<View> expected_;  // By bus.
  Flags known_;                 // By bus: that is final.
  Sieve<Claim> strays_;
  std::vector<std::pair<Miss, Claim>> set_misses_;

  Index count_ = 0;
  std::vector<Index> side_of_claim_;
  std::vector<Miss> misses_;  // By side.
};

}  // namespace meridian::estimation
