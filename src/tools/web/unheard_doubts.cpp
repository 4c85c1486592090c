#include "web/unheard_doubts.hpp"

#include "estimation/finding_names.hpp"

namespace meridian::web {

using estimation::Reason;
using estimation::Subject;

std::vector<int> UnheardDoubts::count_readers(const grid::Model& model) {
  std::vector<int> readers(model.network.branches.size());
  for (const grid::Channel& channel : model.channels) {
    if (channel.branch >= 0) ++readers[channel.branch];
  }
  return readers;
}

UnheardDoubts::UnheardDoubts(std::span<const wire::NamedFinding> findings, const grid::Model& model,
                             std::vector<int> readers) {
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
  std::vector<bool> is_unheard(model.network.branches.size());
  for (const grid::Breaker& breaker : model.breakers) {
    if (is_silent[breaker.station]) is_unheard[breaker.branch] = true;
  }
  for (std::size_t station = 0; station < is_silent.size(); ++station) {
    if (!is_silent[station]) continue;
    const grid::Station& silent = model.stations[station];
    for (const grid::Channel& channel :
         std::span(model.channels).subspan(silent.first_channel, silent.channel_count)) {
      if (channel.branch < 0) continue;
      is_unheard[channel.branch] = true;
      --readers[channel.branch];
    }
  }
  for (grid::BranchIndex index = 0; index < std::ssize(is_unheard); ++index) {
    if (!is_unheard[index] || readers[index] > 0) continue;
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
