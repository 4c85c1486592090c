#include "replica/solve/area_frequencies.hpp"

#include <algorithm>
#include <cmath>

#include "grid/cell_model.hpp"

namespace meridian::estimator {
namespace {

using estimation::BusStatus;

// Protection has taken every generator off well before these. The lowest suits 50 Hz whatever the model says,
// as a MATPOWER case that states no frequency is taken to be of 60.
constexpr double lowest_hz = 45;
constexpr double highest_of_nominal = 1.1;
constexpr double rocof_max_hz_s = 100;
constexpr double live_pu = 0.1;

// One value twice, if their count is odd.
struct Middle {
  float low = no_value, high = no_value;
  [[nodiscard]] float median() const { return (low + high) / 2; }
};

Middle middle_of(std::vector<float>& values) {
  if (values.empty()) return {};
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::nth_element(values.begin(), middle, values.end());
  return {values.size() % 2 == 1 ? *middle : *std::max_element(values.begin(), middle), *middle};
}

// What some stations say.
struct Claims {
  std::vector<float> hz, hz_per_s;

  void add(const StationFrequency& frequency) {
    hz.push_back(frequency.hz);
    if (std::abs(frequency.hz_per_s) <= rocof_max_hz_s) hz_per_s.push_back(frequency.hz_per_s);
  }
};

// `status` is the worst of their buses'. The tests of a station's phasors say nothing of its frequency, so
// that status is earned only as far as the stations' number and signatures go.
wire::AreaFrequency conclude(std::int32_t area, BusStatus status, Claims& all, Claims& signed_only) {
  const Middle hz = middle_of(all.hz);
  const Middle hz_per_s = middle_of(all.hz_per_s);
  wire::AreaFrequency frequency{area, status, hz.median(), hz_per_s.median()};
  // If the two middle values disagree, half of the stations contradict the other half.
  bool is_split =
      wire::disagree({area, status, hz.low, hz_per_s.low}, {area, status, hz.high, hz_per_s.high});
  if (signed_only.hz.empty()) {
    frequency.status = std::max(status, all.hz.size() == 1 ? BusStatus::unchecked : BusStatus::checked);
  } else {
    const wire::AreaFrequency as_signed{area, status, middle_of(signed_only.hz).median(),
                                        middle_of(signed_only.hz_per_s).median()};
    is_split = is_split || wire::disagree(as_signed, frequency);
    if (status == BusStatus::anchored) frequency = as_signed;
  }
  if (is_split) frequency.status = std::max(frequency.status, BusStatus::contested);
  return frequency;
}

// Stations at doubtful buses are heard only where there are no others.
wire::AreaFrequency measure(std::int32_t area, std::span<const AreaFrequencies::Member> heard,
                            const SlotInput& input, const estimation::State& state) {
  const auto in_doubt = [&](const AreaFrequencies::Member& member) {
    return state.buses[member.bus].status >= BusStatus::contested;
  };
  const bool has_sound = !std::ranges::all_of(heard, in_doubt);
  BusStatus worst = BusStatus::anchored;
  Claims all;
  Claims signed_only;
  for (const AreaFrequencies::Member& member : heard) {
    if (has_sound && in_doubt(member)) continue;
    worst = std::max(worst, state.buses[member.bus].status);
    all.add(input.frequencies[member.station]);
    if (member.is_signed) signed_only.add(input.frequencies[member.station]);
  }
  return conclude(area, worst, all, signed_only);
}

std::vector<bool> used_channels(const grid::Model& model, const estimation::State& state) {
  std::vector used(model.channels.size(), true);
  for (const estimation::Finding& finding : state.findings) {
    if (finding.verdict == estimation::Verdict::flagged) continue;
    if (finding.subject == estimation::Subject::channel) used[finding.index] = false;
    if (finding.subject != estimation::Subject::station) continue;
    const grid::Station& station = model.stations[finding.index];
    std::fill_n(used.begin() + station.first_channel, station.channel_count, false);
  }
  return used;
}

}  // namespace

AreaFrequencies::AreaFrequencies(const grid::Model& model) : model_(model), islands_(model) {
  for (grid::StationIndex station = 0; station < std::ssize(model.stations); ++station) {
    const grid::Station& spec = model.stations[station];
    channel_counts_.push_back(spec.channel_count);
    if (spec.channel_count == 0) continue;
    const grid::BusIndex bus = model.channels[spec.first_channel].bus;
    areas_[model.network.buses[bus].area].members.push_back({station, bus, spec.is_signed()});
  }
  const auto is_own = [&](grid::BusIndex bus) {
    return !model.part || model.part->whole->cells.cell_of_bus(model.part->buses[bus]) == model.part->cell;
  };
  for (grid::BusIndex bus = 0; bus < std::ssize(model.network.buses); ++bus) {
    if (is_own(bus)) areas_[model.network.buses[bus].area].buses.push_back(bus);
  }
  // The few stations that a halo has of another cell's area must not speak for it.
  std::erase_if(areas_, [&](const auto& area) {
    return std::ranges::none_of(area.second.members, is_own, &Member::bus);
  });
}

wire::Frequencies AreaFrequencies::of(const SlotInput& input, const estimation::State& state) {
  std::vector<std::int32_t> channels_used = channel_counts_;
  for (const estimation::Finding& finding : state.findings) {
    if (finding.verdict == estimation::Verdict::flagged) continue;
    if (finding.subject == estimation::Subject::station) channels_used[finding.index] = 0;
    if (finding.subject == estimation::Subject::channel)
      --channels_used[model_.channels[finding.index].station];
  }
  const auto counts = [&](const Member& member) {
    const double own_hz = input.frequencies[member.station].hz;
    return channels_used[member.station] > 0 && own_hz >= lowest_hz &&
           own_hz <= highest_of_nominal * model_.network.nominal_hz;
  };

  wire::Frequencies frequencies;
  bool has_dissent = false;
  for (auto& [number, area] : areas_) {
    area.heard.clear();
    std::ranges::copy_if(area.members, std::back_inserter(area.heard), counts);
    if (area.heard.empty()) continue;
    const float hz = frequencies.areas.emplace_back(measure(number, area.heard, input, state)).hz;
    has_dissent = has_dissent || std::ranges::any_of(area.heard, [&](const Member& member) {
                    return wire::disagree({.hz = hz}, {.hz = input.frequencies[member.station].hz});
                  });
  }
  if (!has_dissent) {
    split(islands_.by_switching(state), input, state, frequencies);
    return frequencies;
  }
  std::vector<SynchronousIslands::Measured> measured;
  for (const auto& [number, area] : areas_) {
    for (const Member& member : area.heard)
      measured.push_back({member.bus, input.frequencies[member.station].hz});
  }
  split(islands_.by_frequency(state, used_channels(model_, state), measured), input, state, frequencies);
  return frequencies;
}

// The rest of a split area is the part that has most of its stations.
void AreaFrequencies::split(const SynchronousIslands::Labels& labels, const SlotInput& input,
                            const estimation::State& state, wire::Frequencies& frequencies) const {
  // A device at a dead bus goes on reporting some frequency.
  const auto is_live = [&](grid::BusIndex bus) {
    return state.buses[bus].status != BusStatus::unobservable &&
           !(std::norm(state.buses[bus].voltage_pu) < live_pu * live_pu);
  };
  if (labels.empty() || std::ranges::max(labels) == 0) return;
  std::map<std::int32_t, std::vector<Member>> by_island;
  for (const auto& [number, area] : areas_) {
    for (const Member& member : area.heard) {
      if (is_live(member.bus)) by_island[labels[member.bus]].push_back(member);
    }
  }
  if (by_island.size() < 2) return;

  for (wire::AreaFrequency& whole : frequencies.areas) {
    const Area& area = areas_.at(whole.area);
    std::map<std::int32_t, std::vector<Member>> own;
    for (const Member& member : area.heard) {
      if (is_live(member.bus)) own[labels[member.bus]].push_back(member);
    }
    if (own.empty()) continue;
    const auto rest =
        std::ranges::max_element(own, {}, [](const auto& entry) { return entry.second.size(); });
    std::map<std::int32_t, std::vector<std::int32_t>> apart;
    for (const grid::BusIndex bus : area.buses) {
      if (labels[bus] != rest->first && by_island.contains(labels[bus]))
        apart[labels[bus]].push_back(model_.network.buses[bus].number);
    }
    if (apart.empty()) continue;
    whole = measure(whole.area, rest->second, input, state);
    frequencies.islands.push_back({whole});
    for (auto& [island, buses] : apart) {
      frequencies.islands.push_back({measure(whole.area, by_island[island], input, state), std::move(buses)});
      whole.hold_against(frequencies.islands.back());
    }
  }
}

}  // namespace meridian::estimator
