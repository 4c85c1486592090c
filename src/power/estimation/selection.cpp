#include "estimation/selection.hpp"

#include <algorithm>

#include "estimation/limits.hpp"

namespace meridian::estimation {
namespace {

Standing standing_of(const Finding& finding, bool is_signed) {
  if (finding.verdict == Verdict::missing) return Standing::missing;
  if (finding.verdict == Verdict::excluded) return Standing::excluded;
  if (finding.subject == Subject::zero_injection && finding.reason == Reason::contradicts_neighbours)
    return Standing::excluded;  // Earlier releases flagged one that only the signed solve used.
  return is_signed && finding.reason == Reason::contradicts_neighbours ? Standing::disputed
                                                                       : Standing::flagged;
}

}  // namespace

Selection::Selection(const Layout& layout, const BranchWords& words)
    : layout_(&layout), words_(&words), standings_(layout.rows->size()), reasons_(layout.rows->size()) {
  for (BranchIndex branch = 0; branch < layout.rows->branch_count(); ++branch)
    branches_.push_back(modelled(branch));
}

void Selection::mark_in_use(Flags& rows) const {
  rows.resize(standings_.size());
  std::ranges::transform(standings_, rows.begin(),
                         [](Standing standing) { return standing <= Standing::flagged; });
}

bool Selection::are_lies_widespread() const {
  const int enough = widespread_liars(layout_->model->stations.size());
  return accused_stations(enough) >= enough;
}

int Selection::accused_stations(int enough) const {
  constexpr RowIndex stretch = 512;
  int count = 0;
  const std::vector<ChannelIndex>& firsts = layout_->first_channels;
  auto next_station = firsts.begin();  // A station's channels are consecutive.
  for (RowIndex first = 0; first < layout_->channel_count && count < enough; first += stretch) {
    const auto some = std::span(standings_).subspan(first, std::min(stretch, layout_->channel_count - first));
    solver::for_each_set(std::as_bytes(some), [&](RowIndex place) {
      const RowIndex row = first + place;
      if (row < *next_station || standings_[row] == Standing::missing || !is_accused(row)) return;
      while (*next_station <= row) ++next_station;
      ++count;
    });
  }
  return count;
}

void Selection::demote(RowIndex row, Standing standing, Reason reason) {
  if (standing <= standings_[row]) return;
  if (in_use(row) && standing > Standing::flagged) ++changes_;
  standings_[row] = standing;
  reasons_[row] = reason;
}

void Selection::demote_station(StationIndex station, Standing standing, Reason reason) {
  const auto [first, last] = layout_->channels_of(station);
  for (ChannelIndex channel = first; channel < last; ++channel) demote(channel, standing, reason);
}

void Selection::mark_unfinished(RowIndex row) {
  if (!in_use(row)) return;
  standings_[row] = Standing::flagged;
  reasons_[row] = Reason::checks_unfinished;
}

void Selection::set_branch(BranchIndex branch, BranchState state) {
  if (branches_[branch] == state || branches_[branch] == BranchState::in_doubt) return;
  branches_[branch] = state;
  ++changes_;
  if (state != BranchState::in_doubt) return;
  for (const BusIndex bus : {layout_->branches[branch].from, layout_->branches[branch].to}) {
    const RowIndex row = layout_->rows->zero_injection_row(bus);
    if (row >= 0) demote(row, Standing::excluded, Reason::branch_in_doubt);
  }
}

void Selection::apply(const Finding& finding) {
  if (only_doubts_age(finding)) return;
  const auto within = [&](std::size_t count) { return static_cast<std::size_t>(finding.index) < count; };
  const std::int32_t index = finding.index;
  if (finding.subject == Subject::station && within(layout_->model->stations.size())) {
    demote_station(index, standing_of(finding, layout_->is_signed(index)), finding.reason);
  } else if (finding.subject == Subject::channel && within(layout_->meters.size())) {
    demote(index, standing_of(finding, layout_->meters[index].is_signed), finding.reason);
  } else if (finding.subject == Subject::zero_injection && within(layout_->bus_count)) {
    const RowIndex row = layout_->rows->zero_injection_row(index);
    if (row >= 0 && !names_a_bus(finding)) demote(row, standing_of(finding, false), finding.reason);
  } else if (finding.subject == Subject::branch && within(branches_.size()) &&
             finding.reason != Reason::model_mismatch) {
    set_branch(index, finding.reason == Reason::branch_open     ? BranchState::open
                      : finding.reason == Reason::branch_closed ? BranchState::closed
                                                                : BranchState::in_doubt);
  }
}

void Selection::append_station(StationIndex station, std::vector<Finding>& findings) const {
  const auto [first, last] = layout_->channels_of(station);
  bool alike = first < last && standings_[first] != Standing::used;
  for (ChannelIndex channel = first + 1; alike && channel < last; ++channel) {
    alike = standings_[channel] == standings_[first] && reasons_[channel] == reasons_[first];
  }
  if (alike) {
    findings.push_back({Subject::station, station, verdict_of(standings_[first]), reasons_[first]});
    return;
  }
  for (ChannelIndex channel = first; channel < last; ++channel) {
    if (standings_[channel] == Standing::used) continue;
    findings.push_back({Subject::channel, channel, verdict_of(standings_[channel]), reasons_[channel]});
  }
}

void Selection::append_findings(const std::function<bool(RowIndex)>& in_signed_solve,
                                std::vector<Finding>& findings) const {
  ChannelIndex listed_end = 0;
  for_each_demoted([&](RowIndex row) {
    if (row < listed_end) return;
    if (layout_->is_channel(row)) {
      const StationIndex station = layout_->meters[row].station;
      listed_end = layout_->channels_of(station).second;
      return append_station(station, findings);
    }
    // Unsigned data can't take a zero injection from the signed solve, whose values and bounds are published.
    const bool still_used = !in_use(row) && in_signed_solve(row);
    findings.push_back({Subject::zero_injection, layout_->rows->bus_of(row), verdict_of(standings_[row]),
                        still_used ? Reason::contradicts_neighbours : reasons_[row]});
  });
  // A current that bears out the model's open branch is used for that, and isn't named.
  for_each_switched([&](BranchIndex branch) {
    if (closed(branch))
      return findings.push_back({Subject::branch, branch, Verdict::flagged, Reason::branch_closed});
    const Reason reason =
        branches_[branch] == BranchState::open ? Reason::branch_open : Reason::branch_in_doubt;
    findings.push_back({Subject::branch, branch, Verdict::flagged, reason});
    for (const ChannelIndex channel : layout_->currents_on[branch]) {
      if (standings_[channel] != Standing::used) continue;
      // An open branch's currents are used, as they show it open. Unsigned data may have put a branch in
      // doubt, and then the signed solve still has a signed current.
      const bool is_used = layout_->meters[channel].is_signed || reason == Reason::branch_open;
      const Verdict verdict = is_used ? Verdict::flagged : Verdict::excluded;
      findings.push_back({Subject::channel, channel, verdict, reason});
    }
  });
}

std::vector<StationIndex> unsigned_stations_near(const Layout& layout, const Selection& selection,
                                                 BusIndex bus) {
  constexpr std::size_t buses_max = 64;
  std::vector<StationIndex> stations;
  std::vector<BusIndex> reached{bus};
  for (std::size_t next = 0; stations.empty() && next < reached.size();) {
    for (const std::size_t ring_end = reached.size(); next < ring_end; ++next) {
      for (const ChannelIndex channel : layout.channels_touching[reached[next]]) {
        const Meter& meter = layout.meters[channel];
        if (!meter.is_signed && selection.in_use(channel)) stations.push_back(meter.station);
      }
      for (const BusIndex neighbour : layout.neighbours_of[reached[next]]) {
        if (reached.size() < buses_max && std::ranges::find(reached, neighbour) == reached.end())
          reached.push_back(neighbour);
      }
    }
  }
  stations.erase(std::unique(stations.begin(), stations.end()), stations.end());
  return stations;
}

}  // namespace meridian::estimation
