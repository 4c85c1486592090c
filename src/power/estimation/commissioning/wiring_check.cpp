#include "estimation/commissioning/wiring_check.hpp"

#include <map>
#include <set>

#include "estimation/commissioning/misfit.hpp"
#include "estimation/limits.hpp"
#include "estimation/state_estimator.hpp"

namespace meridian::estimation {
namespace {

constexpr int faults_per_station_max = 6;
constexpr std::size_t fullest_count = 5;
constexpr int hearings_min = 3;  // So that one glitch is outvoted.
constexpr std::size_t timestamps_max = 40;

// By channel: it has a value, which the file doesn't mark or contradict.
Flags heard_in(const Readings& readings) {
  Flags heard(readings.values_pu.size());
  std::ranges::transform(readings.values_pu, heard.begin(),
                         [](Complex value) { return !std::isnan(value.real()); });
  for (const Finding& remark : readings.remarks) {
    if (remark.subject == Subject::channel && remark.verdict == Verdict::excluded) heard[remark.index] = 0;
  }
  return heard;
}

// The live estimator says where to look. Its suspects are left out, and let back in one station at a time, so
// that each is judged against readings that fit.
class Inquiry {
 public:
  Inquiry(const Layout& layout, Misfit& misfit, const Readings& readings, const State& state)
      : layout_(layout), misfit_(misfit) {
    Selection verdicts(layout);
    std::set<StationIndex> suspects;
    for (const Finding& finding : state.findings) {
      if (finding.subject == Subject::zero_injection) {
        for (const ChannelIndex channel : layout.channels_touching[finding.index])
          suspects.insert(layout.meters[channel].station);
      } else if (finding.subject <= Subject::channel) {
        verdicts.apply(finding);
      }
    }
    misfit.values_pu = readings.values_pu;
    usable_.resize(layout.channel_count);
    for (ChannelIndex channel = 0; channel < layout.channel_count; ++channel) {
      const Reason reason = verdicts.reason(channel);
      const bool suspected = verdicts.standing(channel) != Standing::used;
      const bool undelivered =
          suspected && (verdicts.standing(channel) == Standing::missing || reason == Reason::copies_differ ||
                        reason == Reason::marked_in_file);
      usable_[channel] = !undelivered && std::norm(readings.values_pu[channel]) < square(1e9) ? 1 : 0;
      misfit.in_use[channel] = suspected ? 0 : 1;
      if (suspected && usable_[channel] != 0) suspects.insert(layout.meters[channel].station);
    }
    // A station that is only near a doubtful zero injection has nothing left out yet.
    for (const StationIndex station : suspects) {
      const auto [first, last] = layout.channels_of(station);
      const auto rows = std::span(misfit.in_use).subspan(first, last - first);
      if (std::ranges::count(rows, 0) == 0) set_in_use(station, false);
    }
    for (const StationIndex station : suspects) examine(station);
    // The estimator may have put a misfit down to a branch or a tap.
    for (const StationIndex station : misfit.find_misfitting()) examine(station);
    // Power may really flow that way today, so there is no remedy.
    const std::vector<ChannelIndex> mirrored = misfit.find_mirrored();
    for (const ChannelIndex channel : mirrored) faults.push_back({WiringCause::undecided, {channel}, -1});
    for (const ChannelIndex channel : misfit.find_unlike_the_case()) {
      if (std::ranges::count(mirrored, channel) == 0)
        faults.push_back({WiringCause::undecided, {channel}, 0});
    }
  }

  std::vector<WiringFault> faults;

 private:
  void set_in_use(StationIndex station, bool in_use) {
    const auto [first, last] = layout_.channels_of(station);
    for (ChannelIndex channel = first; channel < last; ++channel)
      misfit_.in_use[channel] = in_use ? usable_[channel] : 0;
  }

  void examine(StationIndex station) {
    set_in_use(station, true);
    for (int count = 0; count < faults_per_station_max; ++count) {
      std::vector<WiringFault> found = misfit_.explain_and_mend(station);
      if (found.empty()) return;
      for (WiringFault& fault : found) {
        for (const ChannelIndex channel : fault.channels) usable_[channel] = misfit_.in_use[channel];
        // An exchange that leaves one of its two wrong was only the nearest of the usual mistakes.
        if (count > 0 && faults.back().cause == WiringCause::exchanged &&
            std::ranges::includes(faults.back().channels, fault.channels)) {
          faults.back().cause = WiringCause::undecided;
          continue;
        }
        faults.push_back(std::move(fault));
      }
    }
    set_in_use(station, false);
  }

  const Layout& layout_;
  Misfit& misfit_;
  Flags usable_;
};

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
  std::map<std::tuple<std::vector<ChannelIndex>, WiringCause, BranchIndex>, std::vector<WiringFault>>
      sightings;
  std::map<StationIndex, int> troubled;  // In how many timestamps.
  std::vector<int> hearings(layout.channel_count), checks(layout.channel_count);
  for (const Readings& readings : timestamps) {
    std::ranges::transform(hearings, heard_in(readings), hearings.begin(), std::plus());
    const State state = StateEstimator(model, {.model_error = model_error}).estimate(readings);
    std::set<StationIndex> stations;
    for (WiringFault& fault : Inquiry(layout, misfit, readings, state).faults) {
      stations.insert(layout.meters[fault.channels.front()].station);
      sightings[{fault.channels, fault.cause, fault.branch}].push_back(std::move(fault));
    }
    for (const StationIndex station : stations) ++troubled[station];
    std::ranges::transform(checks, misfit.find_checked(), checks.begin(), std::plus());
  }

  const auto is_majority = [&](std::ptrdiff_t count, const std::vector<ChannelIndex>& channels) {
    return std::ranges::all_of(channels, [&](ChannelIndex channel) { return 2 * count > hearings[channel]; });
  };
  std::vector<WiringFault> faults;
  for (auto& [key, seen] : sightings) {
    if (!is_majority(std::ssize(seen), seen.front().channels)) continue;
    std::ranges::sort(seen, {}, [](const WiringFault& fault) { return std::abs(fault.factor); });
    faults.push_back(seen[seen.size() / 2]);
    troubled.erase(layout.meters[faults.back().channels.front()].station);
  }
  for (const auto& [station, count] : troubled) {
    const std::vector<ChannelIndex> channels =
        misfit.channels_where(station, [](const Meter&) { return true; });
    if (is_majority(count, channels)) faults.push_back({WiringCause::undecided, channels});
  }
  std::ranges::stable_sort(faults, {}, [](const WiringFault& fault) { return fault.channels.front(); });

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
