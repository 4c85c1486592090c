#include "replica/solve/area_frequencies.hpp"

#include <algorithm>
#include <atomic>
#include <cmath>
#include <set>

#include "estimation/gather.hpp"
#include "grid/cell_model.hpp"

namespace meridian::estimator {
namespace {

using estimation::BusStatus;
using Voice = AreaFrequencies::Voice;

// Machines run down to the one, and a turbine that has lost its load runs away to the other. The lowest suits
// 50 Hz whatever the model says, as a MATPOWER case that states no frequency is taken to be of 60.
constexpr double lowest_hz = 25;
constexpr double highest_of_nominal = 2;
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
    if (!std::isnan(frequency.hz_per_s)) hz_per_s.push_back(frequency.hz_per_s);
  }
};

// What unsigned stations earn for a median of theirs. It takes two speakers to check it, however many
// stations one of them speaks for. `quantity` picks the one that is compared.
BusStatus backing_of(const wire::AreaFrequency& median, std::span<const Voice> voices, const auto& quantity) {
  const auto agrees = [&](const Voice& voice) { return !wire::disagree(quantity(voice.says), median); };
  const auto first = std::ranges::find_if(voices, agrees);
  if (first == voices.end()) return BusStatus::contested;
  BusStatus status = BusStatus::unchecked;
  for (const Voice& voice : voices) {
    if (voice.speaker == first->speaker) continue;
    if (agrees(voice)) return BusStatus::checked;
    status = BusStatus::contested;
  }
  return status;
}

wire::AreaFrequency only_hz(StationFrequency own) { return {.hz = own.hz, .hz_per_s = no_value}; }
wire::AreaFrequency only_rate(StationFrequency own) { return {.hz = no_value, .hz_per_s = own.hz_per_s}; }

// Doubtful stations are heard only where there are no others. The tests of a station's phasors say nothing of
// its frequency, so its bus's status is earned only as far as the stations' number and signatures go.
wire::AreaFrequency measure(std::int32_t area, std::vector<Voice> voices) {
  const auto in_doubt = [](const Voice& voice) { return voice.status >= BusStatus::contested; };
  if (!std::ranges::all_of(voices, in_doubt)) std::erase_if(voices, in_doubt);
  const BusStatus status = std::ranges::max(voices, {}, &Voice::status).status;
  Claims all;
  Claims signed_only;
  for (const Voice& voice : voices) {
    all.add(voice.says);
    if (voice.is_signed) signed_only.add(voice.says);
  }
  const Middle hz = middle_of(all.hz);
  const Middle hz_per_s = middle_of(all.hz_per_s);
  wire::AreaFrequency frequency{area, status, hz.median(), hz_per_s.median()};
  // If the two middle values disagree, half of the stations contradict the other half.
  bool is_split =
      wire::disagree({area, status, hz.low, hz_per_s.low}, {area, status, hz.high, hz_per_s.high});
  if (signed_only.hz.empty()) {
    frequency.status =
        std::max({status, backing_of(frequency, voices, only_hz), backing_of(frequency, voices, only_rate)});
  } else {
    const wire::AreaFrequency as_signed{area, status, middle_of(signed_only.hz).median(),
                                        middle_of(signed_only.hz_per_s).median()};
    is_split = is_split || wire::disagree(as_signed, frequency);
    if (status == BusStatus::anchored) frequency = as_signed;
  }
  if (is_split) frequency.status = std::max(frequency.status, BusStatus::contested);
  return frequency;
}

bool is_live(Complex voltage_pu) { return !(std::norm(voltage_pu) < live_pu * live_pu); }
bool is_live(const estimation::BusState& bus) {
  return bus.status != BusStatus::unobservable && is_live(bus.voltage_pu);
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

std::vector<bool> frozen_stations(const grid::Model& model, const estimation::State& state) {
  std::vector<bool> frozen(model.stations.size());
  for (const estimation::Finding& finding : state.findings) {
    if (finding.reason != estimation::Reason::frozen_value) continue;
    if (finding.subject == estimation::Subject::station) frozen[finding.index] = true;
    if (finding.subject == estimation::Subject::channel) frozen[model.channels[finding.index].station] = true;
  }
  return frozen;
}

std::set<std::int32_t> areas_of_other_cells(const grid::Model& model) {
  std::set<std::int32_t> areas;
  if (!model.part) return areas;
  const grid::Model& whole = *model.part->whole;
  for (grid::BusIndex bus = 0; bus < std::ssize(whole.network.buses); ++bus) {
    if (whole.cells.cell_of_bus(bus) != model.part->cell) areas.insert(whole.network.buses[bus].area);
  }
  return areas;
}

}  // namespace

AreaFrequencies::AreaFrequencies(const grid::Model& model, const grid::Structure& structure)
    : model_(model), voltages_(model.stations.size()), islands_(model, structure) {
  const std::vector<grid::Bus>& buses = model.network.buses;
  const auto is_own = [&](grid::BusIndex bus) {
    return !model.part || model.part->whole->cells.cell_of_bus(model.part->buses[bus]) == model.part->cell;
  };
  std::map<grid::ChannelIndex, grid::BusIndex> moved;
  for (const grid::Structure::Move& move : structure.moves) {
    if (move.item == grid::Structure::Item::voltage_channel) moved[move.index] = move.to;
  }
  for (grid::ChannelIndex index = 0; index < std::ssize(model.channels); ++index) {
    const grid::Channel& channel = model.channels[index];
    if (channel.kind != grid::ChannelKind::voltage) continue;
    voltages_[channel.station].push_back({index, moved.contains(index) ? moved[index] : channel.bus});
    // The few stations that a halo has of another cell's area must not speak for it.
    if (is_own(channel.bus)) areas_.try_emplace(buses[channel.bus].area);
  }
  const std::set<std::int32_t> shared = areas_of_other_cells(model);
  const auto add_bus = [&](std::int32_t number, grid::BusIndex in_model) {
    const auto area = areas_.find(buses[in_model].area);
    if (area != areas_.end() && is_own(in_model))
      area->second.buses.push_back(static_cast<grid::BusIndex>(numbers_.size()));
    if (area != areas_.end() && shared.contains(area->first))
      area->second.shared.push_back(static_cast<grid::BusIndex>(numbers_.size()));
    numbers_.push_back(number);
    bus_areas_.push_back(buses[in_model].area);
  };
  for (grid::BusIndex bus = 0; bus < std::ssize(buses); ++bus) add_bus(buses[bus].number, bus);
  for (const grid::Structure::Section& section : structure.sections) add_bus(section.number, section.bus);
}

// A device with no voltage goes on reporting some frequency. Nothing tells which of its voltages that comes
// from, so it is in doubt unless all are live, and on one island.
std::vector<Voice> AreaFrequencies::hear(const SlotInput& input, const estimation::State& state,
                                         const std::vector<bool>& used,
                                         const std::vector<std::int32_t>& labels, Team& team) const {
  const auto is_sound = [&](const Sensor& sensor) {
    return used[sensor.channel] && is_live(input.readings.values_pu[sensor.channel]) &&
           is_live(state_at(state, sensor.bus));
  };
  const std::vector<bool> frozen = frozen_stations(model_, state);
  std::vector<Voice> voices;
  const auto listen = [&](grid::StationIndex station, std::vector<Voice>& heard) {
    StationFrequency says = input.frequencies[station];
    // The model's nominal frequency may be wrong, and the station's own right.
    const double nominal_hz =
        std::fmax(model_.network.nominal_hz, says.hz - input.readings.stations[station].offset_hz);
    const bool is_possible = says.hz >= lowest_hz && says.hz <= highest_of_nominal * nominal_hz;
    const auto first = std::ranges::find_if(voltages_[station], is_sound);
    if (!is_possible || first == voltages_[station].end()) return;
    if (std::abs(says.hz_per_s) > rocof_max_hz_s) says.hz_per_s = no_value;
    const bool is_clear = !frozen[station] && std::ranges::all_of(voltages_[station], [&](const Sensor& one) {
      return is_sound(one) && labels[one.bus] == labels[first->bus];
    });
    const std::int32_t via = state.sole_paths.empty() ? 0 : state.sole_paths[station];
    heard.push_back({first->bus, is_clear ? state_at(state, first->bus).status : BusStatus::contested, says,
                     model_.stations[station].is_signed(), via != 0 ? -via : station});
  };
  estimation::gather(team, static_cast<int>(voltages_.size()), 256, voices, listen);
  return voices;
}

wire::Frequencies AreaFrequencies::of(const SlotInput& input, const estimation::State& state, Team& team) {
  const std::vector<bool> used = used_channels(model_, state);
  const SynchronousIslands::Partition& switched = islands_.by_switching(state);
  const std::vector<Voice> voices = hear(input, state, used, switched.labels, team);
  for (auto& [number, area] : areas_) area.heard.clear();
  for (const Voice& voice : voices) {
    if (const auto area = areas_.find(bus_areas_[voice.bus]); area != areas_.end())
      area->second.heard.push_back(voice);
  }

  std::vector<const std::pair<const std::int32_t, Area>*> heard;
  for (const auto& entry : areas_) {
    if (!entry.second.heard.empty()) heard.push_back(&entry);
  }
  wire::Frequencies frequencies;
  frequencies.areas.resize(heard.size());
  std::atomic<bool> has_dissent = false;
  team.run(static_cast<int>(heard.size()), [&](int at) {
    const auto& [number, area] = *heard[at];
    const wire::AreaFrequency& whole = frequencies.areas[at] = measure(number, area.heard);
    const auto dissents = [&](const Voice& voice) { return wire::disagree(whole, only_hz(voice.says)); };
    if (std::ranges::any_of(area.heard, dissents)) has_dissent = true;
  });
  if (!has_dissent) {
    split(switched, voices, state, frequencies);
    return frequencies;
  }
  std::vector<SynchronousIslands::Measured> measured;
  measured.reserve(voices.size());
  for (const Voice& voice : voices) measured.push_back({voice.bus, voice.says.hz});
  split(islands_.by_frequency(state, used, measured), voices, state, frequencies);
  return frequencies;
}

// The rest of a split area is the part that has most of its stations. Readers give an unlisted bus that
// part's frequency, so the live buses whose frequency is unknown are listed too, as a part with no value.
// Readers also take all cells' rests for one island, and a cell can't know that its own is that one. So a
// cell that sees a shared area split lists all its live buses, and leaves the rest's value to the other
// cells.
void AreaFrequencies::split(const SynchronousIslands::Partition& partition, std::span<const Voice> voices,
                            const estimation::State& state, wire::Frequencies& frequencies) const {
  const std::vector<std::int32_t>& labels = partition.labels;
  if (labels.empty() || (std::ranges::max(labels) == 0 && partition.lone_hz.empty())) return;
  const auto by_island = [&](std::span<const Voice> some) {
    std::map<std::int32_t, std::vector<Voice>> sorted;
    for (const Voice& voice : some) sorted[labels[voice.bus]].push_back(voice);
    return sorted;
  };
  const auto heard = by_island(voices);

  for (wire::AreaFrequency& whole : frequencies.areas) {
    const Area& area = areas_.at(whole.area);
    const auto own = by_island(area.heard);
    const auto rest =
        std::ranges::max_element(own, {}, [](const auto& entry) { return entry.second.size(); });
    if (own.size() > 1) whole = measure(whole.area, rest->second);
    const bool lists_all = std::ranges::any_of(area.shared, [&](grid::BusIndex bus) {
      return labels[bus] != rest->first && is_live(state_at(state, bus));
    });
    std::map<std::int32_t, wire::IslandFrequency> apart;
    const wire::AreaFrequency none{whole.area, BusStatus::unobservable, no_value, no_value};
    wire::IslandFrequency unknown{none};
    bool has_unheard_island = false;
    for (const grid::BusIndex bus : area.buses) {
      const auto island = heard.find(labels[bus]);
      if (island == heard.end()) {
        if (!is_live(state_at(state, bus))) continue;
        has_unheard_island = true;
        unknown.buses.push_back(numbers_[bus]);
        continue;
      }
      const bool is_apart = lists_all || island->first != rest->first;
      if (is_apart && !apart.contains(island->first))
        apart[island->first] = {measure(whole.area, island->second)};
      const wire::AreaFrequency& given = is_apart ? apart[island->first] : whole;
      if (!partition.lone_hz.empty() && given.status < BusStatus::contested &&
          wire::disagree(given, only_hz({partition.lone_hz[bus]}))) {
        unknown.buses.push_back(numbers_[bus]);
      } else if (is_apart) {
        apart[island->first].buses.push_back(numbers_[bus]);
      }
    }
    std::erase_if(apart, [](const auto& part) { return part.second.buses.empty(); });
    if (apart.empty() && unknown.buses.empty()) continue;
    frequencies.islands.push_back({lists_all ? none : whole});
    for (auto& [island, part] : apart) whole.hold_against(frequencies.islands.emplace_back(std::move(part)));
    if (!unknown.buses.empty()) frequencies.islands.push_back(std::move(unknown));
    if (has_unheard_island) whole.status = std::max(whole.status, BusStatus::contested);
  }
}

}  // namespace meridian::estimator
