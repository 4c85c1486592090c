#include "analytics/energy_flow.hpp"

#include <numeric>

#include "analytics/source_place.hpp"

namespace meridian::analytics {
namespace {

constexpr std::size_t sources_max = 5, shape_buses_max = 300;
// The figures behind these are in journal/oscillation-evidence.md.
constexpr float energy_sigmas = 2.5F, excitation_sigmas = 4, phase_error_rad = 0.01F;
constexpr float clean_sigmas = 3, clean_lead = 1.5F, clean_energy_sigmas = 1, steady_energy_sigmas = 0.25F;

std::vector<Swing> shape_of(const Equipment& equipment, const std::vector<Tone>& angles) {
  std::vector<BusIndex> seen;
  for (BusIndex bus = 0; bus < equipment.bus_count(); ++bus) {
    if (angles[bus].is_known()) seen.push_back(bus);
  }
  std::ranges::stable_sort(seen, std::greater(), [&](BusIndex bus) { return std::norm(angles[bus].phasor); });
  std::vector<Swing> shape;
  for (std::size_t at = 0; at < seen.size(); at += 1 + seen.size() / shape_buses_max) {
    const std::complex<float> phasor = angles[seen[at]].phasor;
    shape.push_back({equipment.number_of(seen[at]), static_cast<float>(to_degrees(std::abs(phasor))),
                     static_cast<float>(to_degrees(std::arg(phasor * std::conj(angles[seen[0]].phasor))))});
  }
  return shape;
}

bool is_signed_swing(Ticks ticks, Column Tick::* column, BranchIndex branch, const Tone& tone) {
  if (!(std::abs(tone.phasor) > ticks.back().forgeable_pu(branch))) return false;
  Series flows = series_of(ticks, [&](const Tick& tick) {
    return tick.has(branch, branch_flag::not_signed) ? NAN : (tick.*column)[branch];
  });
  std::erase_if(flows, [](float flow) { return std::isnan(flow); });
  const auto [least, most] = std::ranges::minmax(flows);
  return most - least > 2 * most_forgeable_pu(ticks, branch);
}

bool is_traced(const Equipment& equipment, const GridTones& tones, BranchIndex index) {
  const grid::Branch& branch = equipment.network.branches[index];
  return tones.active_pu[index].is_known() && tones.angles_rad[branch.from].is_known() &&
         tones.angles_rad[branch.to].is_known();
}

// A figure for each place, and its error.
struct Amounts {
  Column values, sigmas;

  [[nodiscard]] float least(BusIndex place, float by_sigmas) const {
    return values[place] - by_sigmas * sigmas[place];
  }
};

// What each place does to the swing.
class Balances {
 public:
  Balances(const Equipment& equipment, const GridTones& tones, const Places& places) {
    std::vector<Sums> sums(equipment.bus_count());
    for (BranchIndex index = 0; index < equipment.branch_count(); ++index) {
      const grid::Branch& branch = equipment.network.branches[index];
      const Tone &active = tones.active_pu[index], &reactive = tones.reactive_pu[index];
      if (places.of(branch.from) == places.of(branch.to) || !is_traced(equipment, tones, index)) continue;
      for (const auto& [bus, sign] : {std::pair(branch.from, 1.0F), {branch.to, -1.0F}}) {
        Sums& own = sums[places.of(bus)];
        own.energy.add(sign, active, tones.angles_rad[branch.from]);
        own.energy.add(sign, reactive, tones.log_magnitudes[branch.from]);
        own.excitation.add(sign, reactive, tones.log_magnitudes[bus]);
        own.active.add(sign, active, {1});
        own.reactive.add(sign, reactive, {1});
      }
    }
    for (const Sums& own : sums) {
      unsure_energy = std::max(unsure_energy, phase_error_rad * std::abs(own.energy.value));
      energy.values.push_back(own.energy.value.imag());
      energy.sigmas.push_back(std::sqrt(own.energy.variance() / 2));
      excitation.values.push_back(own.excitation.value.real());
      excitation.sigmas.push_back(std::sqrt(own.excitation.variance() / 2));
      active_swing.values.push_back(std::abs(own.active.value));
      active_swing.sigmas.push_back(std::sqrt(own.active.variance()));
      swing.values.push_back(std::sqrt(std::norm(own.active.value) + std::norm(own.reactive.value)));
      swing.sigmas.push_back(std::sqrt(own.active.variance() + own.reactive.variance()));
    }
  }

  // The integral of dP·dθ + dQ·d(ln V) that it gives out. Lines and machines only store or dissipate that,
  // so it flows outward from whatever drives the oscillation.
  Amounts energy;
  // A driven exciter may make no such energy. But its machine's Mvar rise with its voltage, where every
  // other's fall.
  Amounts excitation;
  // Of its injection. The first also has the Mvar that branches use which end there.
  Amounts swing, active_swing;
  // A slight error of phase makes this much out of the energy that only passes to and fro.
  float unsure_energy = 0;

 private:
  // A sum of tones, each times another's conjugate.
  struct Product {
    void add(float sign, const Tone& one, const Tone& other) {
      value += sign * one.phasor * std::conj(other.phasor);
      for (std::size_t side = 0; side < Tone::beside_count; ++side) {
        errors.at(2 * side) += sign * one.beside.at(side) * std::conj(other.phasor);
        errors.at(2 * side + 1) += sign * one.phasor * std::conj(other.beside.at(side));
      }
    }
    [[nodiscard]] float variance() const {
      float sum = 0;
      for (const std::complex<float> error : errors) sum += std::norm(error);
      return sum / Tone::beside_count;
    }

    std::complex<float> value;
    std::array<std::complex<float>, 2UL * Tone::beside_count> errors;
  };
  struct Sums {
    Product energy, excitation, active, reactive;
  };
};

// By place: how hard it surely drives the swing. It is zero unless that counts beside what others take in.
Column proven_drives(const Equipment& equipment, const GridTones& tones, const Places& places,
                     const Balances& balances) {
  // A load that follows the square of its voltage seems to make energy. One in the dark is taken to see the
  // mean of its place.
  struct Members {
    bool has_generator = false, has_load = false;
    float seeming = 0, dark_load_pu = 0, loops = 0, seen = 0;
  };
  std::vector<Members> members(equipment.bus_count());
  for (BusIndex bus = 0; bus < equipment.bus_count(); ++bus) {
    Members& own = members[places.of(bus)];
    own.has_generator |= equipment.has_generator[bus];
    own.has_load |= !equipment.network.buses[bus].zero_injection;
    const auto load_pu = static_cast<float>(equipment.network.buses[bus].load_pu.real());
    const float loop =
        -2 * (tones.log_magnitudes[bus].phasor * std::conj(tones.angles_rad[bus].phasor)).imag();
    if (std::isnan(loop)) {
      own.dark_load_pu += load_pu;
    } else {
      own.seeming += std::max(load_pu * loop, 0.0F);
      own.loops += loop;
      ++own.seen;
    }
  }
  const float counts_from =
      0.05F * std::abs(std::ranges::max(balances.energy.values, {}, [](float one) { return std::abs(one); }));
  Column drives(members.size());
  for (BusIndex place = 0; place < equipment.bus_count(); ++place) {
    const Members& own = members[place];
    const float made = balances.energy.least(place, energy_sigmas) - own.seeming -
                       std::fmax(own.dark_load_pu * own.loops / own.seen, 0.0F);
    const float excited = balances.excitation.least(place, excitation_sigmas);
    const float drive = own.has_generator ? std::max(made, excited / 2) : own.has_load ? made / 2 : 0;
    if (drive > std::max(counts_from, balances.unsure_energy)) drives[place] = drive;
  }
  return drives;
}

// A load doesn't resonate. So one that swings by far more than its voltage explains is driven, as both ends
// of an HVDC link can be.
Column restless_loads(const Equipment& equipment, const GridTones& tones, const Places& places,
                      const Balances& balances) {
  Column loads_pu(equipment.bus_count()), voltage_swings = loads_pu, drives = loads_pu;
  for (BusIndex bus = 0; bus < equipment.bus_count(); ++bus) {
    const BusIndex place = places.of(bus);
    loads_pu[place] += equipment.has_generator[bus]
                           ? NAN
                           : static_cast<float>(std::abs(equipment.network.buses[bus].load_pu));
    voltage_swings[place] = std::fmax(voltage_swings[place], std::abs(tones.log_magnitudes[bus].phasor));
  }
  const float counts_from = std::ranges::max(balances.swing.values) / 4;
  for (BusIndex place = 0; place < equipment.bus_count(); ++place) {
    const float own =
        balances.active_swing.least(place, clean_sigmas) - 3 * loads_pu[place] * voltage_swings[place];
    if (loads_pu[place] > 0 && own > counts_from && balances.energy.least(place, -energy_sigmas) > 0)
      drives[place] = own;
  }
  return drives;
}

// Slow swings' energy drowns in the wander of the whole grid's frequency. But other machines pass that wander
// on in their injections, and the source's alone swings cleanly. A machine that resonates swings cleanly too,
// but takes energy in.
Column cleanest_swing(const Balances& balances, float energy_by_sigmas) {
  Column clean(balances.swing.values.size()), drives = clean;
  for (BusIndex place = 0; place < std::ssize(clean); ++place)
    clean[place] = std::fmax(balances.swing.least(place, clean_sigmas), 0.0F);
  const auto best = static_cast<BusIndex>(std::ranges::max_element(clean) - clean.begin());
  const float most = std::exchange(clean[best], 0);
  if (most > clean_lead * std::ranges::max(clean) && balances.energy.least(best, energy_by_sigmas) > 0 &&
      balances.energy.values[best] > balances.unsure_energy)
    drives[best] = most;
  return drives;
}

void find_sources(const Equipment& equipment, const Tick& now, const GridTones& tones, Drive drive,
                  Motion& motion) {
  const Places places(equipment, [&](BranchIndex branch) {
    return now.state_of(branch) == branch_flag::open || is_traced(equipment, tones, branch);
  });
  const Balances balances(equipment, tones, places);
  Column drives = restless_loads(equipment, tones, places, balances);
  if (std::ranges::max(drives) == 0) drives = proven_drives(equipment, tones, places, balances);
  if (std::ranges::max(drives) == 0)
    drives = cleanest_swing(balances, drive == Drive::steady ? steady_energy_sigmas : clean_energy_sigmas);
  const float total = std::reduce(drives.begin(), drives.end());
  std::vector<BusIndex> rivals;
  while (motion.sources.size() < sources_max && std::ranges::max(drives) > 0) {
    const auto place = static_cast<BusIndex>(std::ranges::max_element(drives) - drives.begin());
    const SourcePlace found = place_source(equipment, tones, places, place, balances.swing.values[place]);
    motion.sources.push_back({equipment.number_of(equipment.host_of(found.bus)),
                              std::exchange(drives[place], 0) / total, found.has_rivals});
    rivals.insert(rivals.end(), found.rivals.begin(), found.rivals.end());
  }
  for (const BusIndex rival : rivals) {
    const BusNumber bus = equipment.number_of(equipment.host_of(rival));
    if (motion.sources.size() < sources_max && std::ranges::count(motion.sources, bus, &Source::bus) == 0)
      motion.sources.push_back({bus, 0, true});
  }
}

}  // namespace

Motion trace_motion(const Equipment& equipment, Ticks ticks, double hz, double beat_hz, Drive drive) {
  const GridTones tones(ticks, hz, beat_hz);
  Motion motion{.shape = shape_of(equipment, tones.angles_rad)};
  for (BranchIndex branch = 0; branch < equipment.branch_count() && !motion.is_confirmed; ++branch) {
    motion.is_confirmed = ticks.back().state_of(branch) != branch_flag::open &&
                          (is_signed_swing(ticks, &Tick::p_from_pu, branch, tones.active_pu[branch]) ||
                           is_signed_swing(ticks, &Tick::q_from_pu, branch, tones.reactive_pu[branch]));
  }
  if (drive != Drive::none) find_sources(equipment, ticks.back(), tones, drive, motion);
  return motion;
}

}  // namespace meridian::analytics
