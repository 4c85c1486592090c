#include "web/unheard_doubts.hpp"

#include "estimation/finding_names.hpp"

namespace meridian::web {

using estimation::Reason;
using estimation::Subject;

UnheardDoubts::UnheardDoubts(std::span<const wire::NamedFinding> findings, const grid::Model& model) {
  std::set<std::string_view> doubted;
  for (const wire::NamedFinding& finding : findings) {
    if (finding.subject == Subject::branch && finding.reason == Reason::branch_in_doubt)
      doubted.insert(finding.name);
  }
  if (doubted.empty()) return;
  std::vector<bool> is_silent(model.stations.size());
  for (const wire::NamedFinding& finding : findings) {
    if (finding.subject != Subject::station || finding.verdict != estimation::Verdict::missing) continue;
    if (const grid::StationIndex station = model.find_station(finding.station); station >= 0)
      is_silent[station] = true;
  }
  std::vector<bool> is_unheard(model.network.branches.size()), is_read(is_unheard.size());
  for (const grid::Breaker& breaker : model.breakers) {
    if (is_silent[breaker.station]) is_unheard[breaker.branch] = true;
  }
  for (const grid::Channel& channel : model.channels) {
    if (channel.branch >= 0) (is_silent[channel.station] ? is_unheard : is_read)[channel.branch] = true;
  }
  for (grid::BranchIndex index = 0; index < std::ssize(is_unheard); ++index) {
    if (!is_unheard[index] || is_read[index]) continue;
    std::string name = estimation::name_of(model, {Subject::branch, index}).channel;
    if (!doubted.contains(name)) continue;
    names_.insert(std::move(name));
    for (const grid::BusIndex bus : {model.network.branches[index].from, model.network.branches[index].to})
      names_.insert(estimation::name_of(model, {Subject::zero_injection, bus}).channel);
  }
}

bool UnheardDoubts::has(const wire::NamedFinding& finding) const {
  if (finding.reason == Reason::no_frame)
    return finding.subject == Subject::breaker || finding.subject == Subject::zero_injection;
  // A zero injection that the signed solve still uses has the second reason, whatever took it out.
  return (finding.reason == Reason::branch_in_doubt || finding.reason == Reason::contradicts_neighbours) &&
         finding.station == 0 && names_.contains(finding.name);
}

}  // namespace meridian::web
