#include "estimation/commissioning/wiring_check.hpp"

#include <map>
#include <set>

#include "estimation/commissioning/inquiry.hpp"
#include "estimation/limits.hpp"

namespace meridian::estimation {
namespace {

constexpr std::size_t fullest_count = 5;
constexpr int hearings_min = 3;  // So that one glitch is outvoted.
constexpr std::size_t timestamps_max = 40;

// By channel: it has a value, which the file doesn't mark or contradict.
Flags heard_in(const Readings& readings) {
  Flags heard(readings.values_pu.size());
  std::ranges::transform(readings.values_pu, heard.begin(),
                         [](Complex value) { return std::norm(value) < square(1e9); });
  for (const Finding& remark : readings.remarks) {
    if (remark.subject == Subject::channel && remark.verdict == Verdict::excluded) heard[remark.index] = 0;
  }
  return heard;
}

// Suspects that the timestamps named together, and the timestamps that named any.
struct Trouble {
  WiringFault suspects{WiringCause::undecided};
  std::set<std::size_t> timestamps;
};

void add_trouble(std::vector<Trouble>& troubles, const WiringFault& fault, std::size_t timestamp) {
  Trouble joined{.timestamps = {timestamp}};
  joined.suspects.add_suspects_of(fault);
  std::erase_if(troubles, [&](const Trouble& other) {
    if (!other.suspects.shares_a_suspect_with(fault)) return false;
    joined.suspects.add_suspects_of(other.suspects);
    joined.timestamps.insert(other.timestamps.begin(), other.timestamps.end());
    return true;
  });
  troubles.push_back(std::move(joined));
}

}  // namespace

void keep_telling_timestamps(std::vector<Readings>& kept, Readings next) {
  const auto fullness = [](const Readings& readings) { return std::ranges::count(heard_in(readings), 1); };
  std::vector<int> hearings(next.values_pu.size());
  const auto place = std::ranges::upper_bound(kept, fullness(next), std::greater(), fullness);
  kept.insert(place, std::move(next));
  for (Readings& readings : std::exchange(kept, {})) {
    const Flags heard = heard_in(readings);
    bool is_telling = kept.size() < fullest_count;
    for (std::size_t channel = 0; channel < heard.size(); ++channel)
      is_telling = is_telling || (heard[channel] != 0 && hearings[channel] < hearings_min);
    if (!is_telling || kept.size() == timestamps_max) continue;
    std::ranges::transform(hearings, heard, hearings.begin(), std::plus());
    kept.push_back(std::move(readings));
  }
}

WiringReport check_wiring(const grid::ModelPtr& model, std::span<const Readings> timestamps,
                          double model_error) {
  const Layout layout(model);
  Misfit misfit(layout, model_error);
  std::vector<std::pair<WiringFault, std::size_t>> seen;  // With its timestamp.
  std::vector<int> hearings(layout.channel_count), checks(layout.channel_count);
  for (std::size_t at = 0; at < timestamps.size(); ++at) {
    misfit.values_pu.assign(timestamps[at].values_pu.begin(), timestamps[at].values_pu.end());
    misfit.in_use = heard_in(timestamps[at]);
    for (ChannelIndex channel = 0; channel < layout.channel_count; ++channel) {
      if (timestamps[at].stations[layout.meters[channel].station].unusable) misfit.in_use[channel] = 0;
      hearings[channel] += misfit.in_use[channel];
    }
    for (WiringFault& fault : inquire(misfit)) seen.emplace_back(std::move(fault), at);
    std::ranges::transform(checks, misfit.find_checked(), checks.begin(), std::plus());
  }

  const auto is_majority = [&](std::ptrdiff_t count, const std::vector<ChannelIndex>& channels) {
    return std::ranges::all_of(channels, [&](ChannelIndex channel) { return 2 * count > hearings[channel]; });
  };
  std::map<std::tuple<std::vector<ChannelIndex>, WiringCause, BranchIndex>, std::vector<WiringFault>>
      verdicts;
  for (const auto& [fault, at] : seen) {
    if (fault.cause != WiringCause::undecided || fault.factor != 1.0)
      verdicts[{fault.channels, fault.cause, fault.branch}].push_back(fault);
  }
  std::vector<WiringFault> faults;
  for (auto& [key, alike] : verdicts) {
    if (!is_majority(std::ssize(alike), alike.front().channels)) continue;
    std::ranges::sort(alike, {}, [](const WiringFault& fault) { return std::abs(fault.factor); });
    faults.push_back(alike[alike.size() / 2]);
  }
  // The rest may differ from one timestamp to the next, and is reported with all the suspects that it had.
  std::vector<Trouble> troubles;
  for (const auto& [fault, at] : seen) {
    if (std::ranges::none_of(faults,
                             [&](const WiringFault& other) { return other.shares_a_suspect_with(fault); }))
      add_trouble(troubles, fault, at);
  }
  for (const auto& [suspects, when] : troubles) {
    std::size_t chances = std::min(timestamps.size(), fullest_count);
    for (const ChannelIndex channel : suspects.channels)
      chances = std::min<std::size_t>(chances, hearings[channel]);
    if (2 * when.size() > chances) faults.push_back(suspects);
  }
  std::ranges::stable_sort(faults, {}, [&](const WiringFault& fault) {
    return fault.channels.empty() ? layout.channel_count : fault.channels.front();
  });

  std::set<ChannelIndex> unjudged;
  for (ChannelIndex channel = 0; channel < layout.channel_count; ++channel) {
    if (!is_majority(checks[channel], {channel})) unjudged.insert(channel);
  }
  for (const WiringFault& fault : faults) {
    for (const ChannelIndex channel : fault.channels) unjudged.erase(channel);
  }
  return {std::move(faults), {unjudged.begin(), unjudged.end()}};
}

}  // namespace meridian::estimation
