#pragma once

#include <functional>

#include "estimation/layout.hpp"
#include "estimation/state.hpp"

namespace meridian::estimation {

// A row's standing only ever gets worse within one timestamp.
enum class Standing : std::uint8_t {
  used,
  flagged,
  disputed,  // Signed, and contradicted only by unsigned data: in the signed solve, but not in the full one.
  excluded,
  missing
};

constexpr Verdict verdict_of(Standing standing) {
  if (standing == Standing::missing) return Verdict::missing;
  return standing == Standing::excluded ? Verdict::excluded : Verdict::flagged;
}

// Nothing is assumed of a branch in doubt, so the zero injections at its ends say nothing either.
enum class BranchState : std::uint8_t { closed, open, in_doubt };

// What the sides make of the stations that are in quarantine for their injections. No retrial can fail those,
// so a bend is only seen to have ended if it stood apart from the trusted side, and no longer does.
enum class HeldBends : std::uint8_t { unseen, apart, ended };

// What a timestamp's tests found at fault, or what is held against a later one for that.
struct Culprits {
  std::vector<RowIndex> rows;          // Never a signed channel.
  std::vector<RowIndex> cleared_rows;  // In quarantine, and seen to be right.
  std::vector<RowIndex> fitting_rows;  // In quarantine, and on the trusted side with no other test to be had.
  std::vector<BranchIndex> open_branches;
  std::vector<BranchIndex> doubtful_branches;
  std::vector<Reason> grounds;  // As `rows`, if those are held: what each was last convicted for.
  HeldBends bends = HeldBends::unseen;
};

// What a solve may use. Every check speaks by changing one of these, and the findings are read off it.
class Selection {
 public:
  // Everything used, and the branches *as modelled*: as the model and the operator have them. `words` must
  // outlive it.
  Selection(const Layout& layout, const BranchWords& words);
  explicit Selection(const Layout& layout) : Selection(layout, layout.words) {}

  [[nodiscard]] Standing standing(RowIndex row) const { return standings_[row]; }
  [[nodiscard]] Reason reason(RowIndex row) const { return reasons_[row]; }
  [[nodiscard]] bool in_use(RowIndex row) const { return standings_[row] <= Standing::flagged; }
  void mark_in_use(Flags& rows) const;
  // It has a plausible value of this timestamp, whatever the tests made of it.
  [[nodiscard]] bool was_delivered(RowIndex row) const;
  // It is taken for a lie: other stations contradict it, or history does.
  [[nodiscard]] bool is_accused(RowIndex row) const;
  // Those with such a channel. It may stop counting once there are `enough`.
  [[nodiscard]] int accused_stations(int enough = std::numeric_limits<int>::max()) const;
  [[nodiscard]] bool are_lies_widespread() const;
  [[nodiscard]] BranchState branch(BranchIndex branch) const { return branches_[branch]; }
  [[nodiscard]] bool closed(BranchIndex branch) const { return branches_[branch] == BranchState::closed; }
  [[nodiscard]] bool as_modelled(BranchIndex branch) const { return branches_[branch] == modelled(branch); }
  [[nodiscard]] const BranchWords& words() const { return *words_; }
  // By anybody, so that it is no surprise.
  [[nodiscard]] bool is_said_open(BranchIndex branch) const {
    return (words_->open[branch] | words_->said_open[branch]) != 0;
  }
  // Grows with every change to what a solve would use.
  [[nodiscard]] int changes() const { return changes_; }

  bool operator==(const Selection&) const = default;

  // In increasing order: the rows that are not plainly used, and the branches that are not as modelled.
  template <class Visit>
  void for_each_demoted(const Visit& visit) const {
    solver::for_each_set(std::as_bytes(std::span(standings_)), visit);
  }
  template <class Visit>
  void for_each_switched(const Visit& visit) const {
    static_assert(static_cast<int>(BranchState::closed) == 0 && static_cast<int>(BranchState::open) == 1);
    solver::for_each_difference({reinterpret_cast<const std::uint8_t*>(branches_.data()), branches_.size()},
                                words_->open, visit);
  }

  // These do nothing to a row that already stands as badly.
  void demote(RowIndex row, Standing standing, Reason reason);
  void demote_station(StationIndex station, Standing standing, Reason reason);
  // Flags a row in use that still fails a test, whatever else it was flagged for.
  void mark_unfinished(RowIndex row);
  // Doubt is final, but for settle_as_open. That changes no solve, as the zero injections stay out.
  void set_branch(BranchIndex branch, BranchState state);
  void settle_as_open(BranchIndex in_doubt) { branches_[in_doubt] = BranchState::open; }

  // Does what a finding says. It may come from outside, so one that is out of range is passed over.
  void apply(const Finding& finding);
  // Everything that was not plainly used: one entry for a station whose channels all stand alike.
  // A zero injection that only the signed solve uses is excluded, with a reason that says so.
  void append_findings(const std::function<bool(RowIndex)>& in_signed_solve,
                       std::vector<Finding>& findings) const;

 private:
  [[nodiscard]] BranchState modelled(BranchIndex branch) const {
    return words_->open[branch] != 0 ? BranchState::open : BranchState::closed;
  }
  void append_station(StationIndex station, std::vector<Finding>& findings) const;

  const Layout* layout_;
  const BranchWords* words_;
  std::vector<Standing> standings_;
  std::vector<Reason> reasons_;
  std::vector<BranchState> branches_;
  int changes_ = 0;
};

inline bool Selection::was_delivered(RowIndex row) const {
  if (standings_[row] != Standing::excluded) return standings_[row] != Standing::missing;
  const Reason reason = reasons_[row];
  return reason > Reason::copies_differ && reason != Reason::implausible_value &&
         reason != Reason::marked_in_file && !may_be_old(reason) && reason != Reason::disconnected;
}

inline bool Selection::is_accused(RowIndex row) const {
  using enum Reason;
  constexpr auto bit = [](Reason reason) { return std::uint64_t{1} << (static_cast<unsigned>(reason) % 64); };
  constexpr std::uint64_t accusations = bit(contradicts_neighbours) | bit(contradicts_signed) |
                                        bit(quarantined) | bit(recently_excluded) | bit(sudden_change) |
                                        bit(unexplained_drift) | bit(impossible_injection);
  return standings_[row] != Standing::used && (accusations & bit(reasons_[row])) != 0;
}

// The unsigned stations in use whose rows are nearest to a bus, up to a few branches away.
std::vector<StationIndex> unsigned_stations_near(const Layout& layout, const Selection& selection,
                                                 BusIndex bus);

}  // namespace meridian::estimation
