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

}  // namespace

AreaFrequencies::AreaFrequencies(const grid::Model& model) : nominal_hz_(model.network.nominal_hz) {
  for (grid::StationIndex station = 0; station < std::ssize(model.stations); ++station) {
    const grid::Station& spec = model.stations[station];
    channel_counts_.push_back(spec.channel_count);
    if (spec.channel_count == 0) continue;
    const grid::BusIndex bus = model.channels[spec.first_channel].bus;
    areas_[model.network.buses[bus].area].push_back({station, bus, spec.is_signed()});
  }
  if (!model.part) return;
  // The few stations that a halo has of another cell's area must not speak for it.
  const auto is_own = [&](const Member& member) {
    const grid::BusIndex bus = model.part->buses[member.bus];
    return model.part->whole->cells.cell_of_bus(bus) == model.part->cell;
  };
  std::erase_if(areas_, [&](const auto& area) { return std::ranges::none_of(area.second, is_own); });
}

std::vector<wire::AreaFrequency> AreaFrequencies::of(const SlotInput& input,
                                                     const estimation::State& state) const {
  std::vector<std::int32_t> channels_used = channel_counts_;
  for (const estimation::Finding& finding : state.findings) {
    if (finding.verdict == estimation::Verdict::flagged) continue;
    if (finding.subject == estimation::Subject::station) channels_used[finding.index] = 0;
    if (finding.subject == estimation::Subject::channel)
      --channels_used[input.model->channels[finding.index].station];
  }

  std::vector<wire::AreaFrequency> frequencies;
  for (const auto& [area, members] : areas_) {
    const auto counts = [&](const Member& member) {
      const double own_hz = input.frequencies[member.station].hz;
      return channels_used[member.station] > 0 && own_hz >= lowest_hz &&
             own_hz <= highest_of_nominal * nominal_hz_;
    };
    const auto in_doubt = [&](const Member& member) {
      return state.buses[member.bus].status >= BusStatus::contested;
    };
    // Stations at doubtful buses are heard only where there are no others.
    const bool has_sound = std::ranges::any_of(
        members, [&](const Member& member) { return counts(member) && !in_doubt(member); });
    BusStatus worst = BusStatus::anchored;
    Claims all;
    Claims signed_only;
    for (const Member& member : members) {
      if (!counts(member) || (has_sound && in_doubt(member))) continue;
      worst = std::max(worst, state.buses[member.bus].status);
      all.add(input.frequencies[member.station]);
      if (member.is_signed) signed_only.add(input.frequencies[member.station]);
    }
    if (!all.hz.empty()) frequencies.push_back(conclude(area, worst, all, signed_only));
  }
  return frequencies;
}

}  // namespace meridian::estimator
