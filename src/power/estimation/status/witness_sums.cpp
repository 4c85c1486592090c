#include "estimation/status/witness_sums.hpp"

#include <algorithm>

#include "estimation/full/weights.hpp"

namespace meridian::estimation {

bool list_speakers(std::span<const Summand> sum, const Stream<Speaker>& speakers, Speakers& list) {
  for (const Summand& summand : sum) {
    const Speaker speaker = speakers[summand.row];
    if (speaker == the_model || std::ranges::find(list, speaker) != list.end()) continue;
    if (list.size() == speakers_max) return false;
    list.push_back(speaker);
  }
  return true;
}

UsualWitnesses::UsualWitnesses(const Layout& layout, double model_error) : hopeless(layout.bus_count) {
  const solver::Problem problem = usual_problem(layout, model_error);
  variances = problem.variances;
  Stream<Speaker> speakers(variances.size(), the_model);
  views.reserve(layout.channel_count);
  for (RowIndex row = 0; row < layout.rows->size(); ++row) {
    if (layout.is_channel(row)) {
      views.push_back(view_from(layout, problem, row));
      speakers[row] = layout.owners[row];
    }
    if (variances[row] == solver::absent) speakers[row] = unusable;
  }

  WitnessSearch search(layout, speakers, problem.branch_open, views, variances);
  std::vector<Summand> found;
  const auto keep = [&](std::span<const Summand> sum) {
    if (sum.empty()) return false;
    found.insert(found.end(), sum.begin(), sum.end());
    first_summand.push_back(static_cast<std::int32_t>(found.size()));
    return true;
  };
  for (BusIndex bus = 0; bus < layout.bus_count; ++bus) {
    Speakers suspects;
    for (const ChannelIndex viewer : layout.viewers_of[bus]) {
      viewers.push_back({viewer, layout.owners[viewer]});
      const Summand view{viewer, 1};
      if (views[viewer].exists()) list_speakers({&view, 1}, speakers, suspects);
    }
    first_viewer.push_back(static_cast<std::int32_t>(viewers.size()));
    const std::size_t viewing = suspects.size();
    if (viewing == 0) {
      const auto sum = search.derive(bus, nobody);
      hopeless[bus] = keep(sum) && list_speakers(sum, speakers, suspects) ? 0 : 1;
    }
    constexpr std::size_t views_enough = 3;
    for (std::size_t i = 0; i < suspects.size() && viewing <= views_enough && hopeless[bus] == 0; ++i) {
      if (!keep(search.derive(bus, suspects[i])) && viewing <= 1) hopeless[bus] = 1;
    }
    first_sum.push_back(static_cast<std::int32_t>(first_summand.size()) - 1);
  }
  summands.assign(found.begin(), found.end());
}

std::span<const Summand> KeptSearches::derive(WitnessSearch& search, BusIndex bus, Speaker suspect) {
  constexpr std::size_t kept_max = 8;  // Each takes about 300 bytes.
  auto same = std::ranges::find_if(kept_, [&](const Kept& kept) {
    return kept.suspect == suspect && search.holds(kept.premises, suspect);
  });
  if (same == kept_.end()) {
    if (kept_.size() < kept_max) kept_.emplace_back();
    same = kept_.end() - 1;
    const auto sum = search.derive(bus, suspect);
    same->suspect = suspect;
    same->sum.assign(sum.begin(), sum.end());
    same->premises = search.premises();
  }
  std::rotate(kept_.begin(), same, same + 1);
  return kept_.front().sum;
}

}  // namespace meridian::estimation
