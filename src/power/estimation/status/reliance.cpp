#include "estimation/status/reliance.hpp"

#include <algorithm>

namespace meridian::estimation {
namespace {

constexpr int withheld_hops = 3;

}  // namespace

Reliance::Reliance(const Analysis& analysis)
    : layout_(analysis.layout),
      has_taps_(!layout_.rows->inner_nodes().empty()),
      unflagged_(analysis.series_rows),
      sharp_(analysis.series_rows, {}, solver::Observability::WeakRows::left_out),
      sharp_unflagged_(analysis.series_rows, {}, solver::Observability::WeakRows::left_out),
      tap_floors_(layout_),
      present_(layout_.rows->size()) {}

void Reliance::follow_solve(const solver::Problem& problem, const solver::Solution& full) {
  std::ranges::transform(std::span(problem.variances).first(present_.size()), present_.begin(),
                         [](double variance) { return variance != solver::absent; });
  if (!has_taps_) return;
  is_sharp_ = sharp_.analyse(present_, problem.branch_open);
  tap_floors_.find(problem, full, is_sharp_);
}

void Reliance::follow_flags(const solver::Problem& problem, const Selection& selection, Team& team) {
  keeps_signed_value_.assign(layout_.bus_count, 0);
  Flags unflagged = present_;
  std::vector<BusIndex> unfinished;
  bool any_flagged = false;
  selection.for_each_demoted([&](RowIndex row) {
    unflagged[row] = 0;
    const Standing standing = selection.standing(row);
    any_flagged |= standing == Standing::flagged;
    const bool is_unfinished = selection.reason(row) == Reason::checks_unfinished;
    if (standing != Standing::disputed && (standing != Standing::flagged || !is_unfinished)) return;
    for (const solver::Term& term : layout_.rows->terms(row)) {
      if (is_unfinished) unfinished.push_back(term.bus);
      if (standing == Standing::disputed) keeps_signed_value_[term.bus] = 1;
    }
  });
  mark_around(layout_, unfinished, withheld_hops, withheld_);

  rests_on_flagged_.assign(layout_.bus_count, 0);
  if (!any_flagged) return;
  std::array<solver::FlagsView, 2> known;
  team.run(has_taps_ ? 2 : 1, [&](int task) {
    known.at(task) = (task == 0 ? unflagged_ : sharp_unflagged_).analyse(unflagged, problem.branch_open);
  });
  const auto [observable, sharp_unflagged] = known;
  const std::span<std::uint8_t> rests = rests_on_flagged_;
  const solver::FlagsView sharp = is_sharp_;
  for (std::size_t bus = 0; bus < rests.size(); ++bus) rests[bus] = observable[bus] == 0 ? 1 : 0;
  if (!has_taps_) return;
  for (std::size_t bus = 0; bus < rests.size(); ++bus)
    rests[bus] |= sharp[bus] > sharp_unflagged[bus] ? 1 : 0;
}

}  // namespace meridian::estimation
