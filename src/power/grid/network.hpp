#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/codec.hpp"
#include "base/identity.hpp"
#include "base/units.hpp"

namespace meridian::grid {

using BusIndex = std::int32_t;     // Position in Network::buses.
using BranchIndex = std::int32_t;  // Position in Network::branches.
using NodeIndex = std::int32_t;    // Position in Equipment::nodes.

enum class BusType : std::uint8_t { load = 1, generator = 2, reference = 3, isolated = 4 };

// What a setting can be. If the two are equal it doesn't move, and is as the model has it.
struct Range {
  double least = 0;
  double most = 0;

  static Range around(double centre, double reach) { return {centre - reach, centre + reach}; }
  [[nodiscard]] bool is_fixed() const { return least == most; }
  [[nodiscard]] double reach_from(double setting) const { return std::max(most - setting, setting - least); }
  bool operator==(const Range&) const = default;

  MERIDIAN_FIELDS(least, most)
};

struct Bus {
  std::int32_t number = 0;
  std::string name;
  BusType type = BusType::load;
  double base_kv = 0;  // Line to line; 0 if the case doesn't say.
  Complex load_pu;
  Complex shunt_pu;             // Admittance to ground.
  Complex voltage_pu{1, 0};     // As stored in the case, which need not be a solution.
  bool zero_injection = false;  // No load and no generator listed, in service or not.
  std::int32_t area = 1;
  std::int32_t substation = 0;  // From 0, without gaps.
  double latitude_deg = no_value;
  double longitude_deg = no_value;
  CellId cell = 1;  // The one that publishes it. A model's encoding has it in a section of its own.
  // Model format 3. Of the imaginary part of `shunt_pu`; without one, the default of controls.hpp applies.
  std::optional<Range> shunt_range_pu;
  bool zero_injection_confirmed = false;  // Model format 3. The operator's word that nothing is connected.
  // The case has a load here, if only of 0 MW. It isn't stored, so a sealed model has it from its equipment.
  bool lists_load = false;
  // The case has something here that may carry any current, such as a converter. It isn't stored: a model
  // takes it as a limit of `none`.
  bool injects_freely = false;

  // The middle of a three-winding transformer, which cases give a base of 1 kV.
  [[nodiscard]] bool is_star() const { return base_kv == 1 && zero_injection; }

  MERIDIAN_FIELDS(number, name, type, base_kv, load_pu, shunt_pu, voltage_pu, zero_injection, area,
                  substation, latitude_deg, longitude_deg)
};

enum class End : std::uint8_t { from, to };

struct Branch {
  BusIndex from = 0;
  BusIndex to = 0;
  std::string circuit = "1";
  Complex impedance_pu;    // Never zero.
  double charging_pu = 0;  // Total susceptance, half at each end.
  Complex from_shunt_pu;   // At the bus, outside the tap.
  Complex to_shunt_pu;
  double tap = 1;  // On the from side.
  double shift_rad = 0;
  bool transformer = false;
  bool in_service = true;
  double rating_mva = 0;  // 0 if unknown.
  // Model format 3. Of `tap` and `shift_rad`; without one, the default of controls.hpp applies.
  std::optional<Range> tap_range;
  std::optional<Range> shift_range_rad;

  MERIDIAN_FIELDS(from, to, circuit, impedance_pu, charging_pu, from_shunt_pu, to_shunt_pu, tap, shift_rad,
                  transformer, in_service, rating_mva)
};

// Currents into the branch: I_from = ff·V_from + ft·V_to and I_to = tf·V_from + tt·V_to.
struct BranchAdmittance {
  Complex ff, ft, tf, tt;
};

// As if the branch were in service.
inline BranchAdmittance admittance_of(const Branch& branch) {
  const Complex series = 1.0 / branch.impedance_pu;
  const Complex own = series + Complex{0, branch.charging_pu / 2};
  const Complex ratio = std::polar(branch.tap, branch.shift_rad);
  return {own / std::norm(ratio) + branch.from_shunt_pu, -series / std::conj(ratio), -series / ratio,
          own + branch.to_shunt_pu};
}

struct Generator {
  BusIndex bus = 0;
  Complex power_pu;
  double power_max_pu = 0;
  double voltage_setpoint_pu = 1;
  bool in_service = true;

  MERIDIAN_FIELDS(bus, power_pu, power_max_pu, voltage_setpoint_pu, in_service)
};

struct Equipment;

struct Network {
  double base_mva = 100;
  double nominal_hz = 60;
  std::vector<Bus> buses;
  std::vector<Branch> branches;
  std::vector<Generator> generators;
  // For each row of the case's branches that became a shunt, the index of the next branch. It serves only to
  // read tables that name branches by row, and is not stored.
  std::vector<BranchIndex> loops_before;
  // Model format 3. Nodes, switches and mRIDs; null for a case of buses and branches alone.
  std::shared_ptr<const Equipment> equipment;

  MERIDIAN_FIELDS(base_mva, nominal_hz, buses, branches, generators)
};

// Throws Error unless every index is in range and every admittance finite.
void check_network(const Network& network);

}  // namespace meridian::grid
