#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "grid/case_file.hpp"
#include "grid/file_precision.hpp"
#include "grid/formats/equipment_tables.hpp"

namespace meridian::grid {
namespace {

class MatpowerWriter : TableWriter {
 public:
  explicit MatpowerWriter(const Network& network) : network_(network) {}

  std::string write() {
    text = fmt::format(
        "function mpc = grid\n% Written by Meridian.\nmpc.version = '2';\nmpc.baseMVA = {};\nmpc.nominal_hz "
        "= {};\n",
        network_.base_mva, network_.nominal_hz);
    write_buses();
    write_generators();
    write_branches();
    text +=
        "\n% What MATPOWER has no column for. Rows go by bus number, and need not list every bus or branch.\n"
        "mpc.details_version = 1;\n";
    write_bus_details();
    write_branch_details();
    write_ranges();
    if (network_.equipment) write_equipment_tables(network_, *this);
    return std::move(text);
  }

 private:
  [[nodiscard]] double mega(double power_pu) const { return to_file_precision(power_pu * network_.base_mva); }
  [[nodiscard]] std::int32_t number(BusIndex bus) const { return network_.buses[bus].number; }

  void write_buses() {
    text += "\n% bus type Pd Qd Gs Bs area Vm Va baseKV zone Vmax Vmin\nmpc.bus = [\n";
    for (const Bus& bus : network_.buses) {
      const PolarDegrees voltage = to_file_polar(bus.voltage_pu);
      row(bus.number, static_cast<int>(bus.type), mega(bus.load_pu.real()), mega(bus.load_pu.imag()),
          mega(bus.shunt_pu.real()), mega(bus.shunt_pu.imag()), bus.area, voltage.magnitude,
          voltage.angle_deg, bus.base_kv, 1, 1.1, 0.9);
    }
    text += "];\n";
  }

  void write_generators() {
    text += "\n% bus Pg Qg Qmax Qmin Vg mBase status Pmax Pmin\nmpc.gen = [\n";
    for (const Generator& generator : network_.generators) {
      row(number(generator.bus), mega(generator.power_pu.real()), mega(generator.power_pu.imag()), 9999,
          -9999, generator.voltage_setpoint_pu, network_.base_mva, generator.in_service ? 1 : 0,
          mega(generator.power_max_pu), 0);
    }
    text += "];\n";
  }

  void write_branches() {
    text += "\n% from to r x b rateA rateB rateC ratio angle status angmin angmax\nmpc.branch = [\n";
    for (const Branch& branch : network_.branches) {
      row(number(branch.from), number(branch.to), branch.impedance_pu.real(), branch.impedance_pu.imag(),
          branch.charging_pu, branch.rating_mva, 0, 0, branch.transformer || branch.tap != 1 ? branch.tap : 0,
          to_file_precision(to_degrees(branch.shift_rad)), branch.in_service ? 1 : 0, -360, 360);
    }
    text += "];\n";
  }

  void write_bus_details() {
    std::vector<bool> plainly_injects(network_.buses.size());
    for (const Generator& generator : network_.generators) plainly_injects[generator.bus] = true;
    text +=
        "\n% bus name substation latitude longitude may_inject_though_listed_without_load\nmpc.bus_details = "
        "{\n";
    for (std::size_t index = 0; index < network_.buses.size(); ++index) {
      const Bus& bus = network_.buses[index];
      const bool hidden =
          !bus.zero_injection && (bus.lists_load || !plainly_injects[index]) && bus.load_pu == Complex{};
      row(bus.number, matlab_text(bus.name), bus.substation, bus.latitude_deg, bus.longitude_deg,
          hidden ? 1 : 0);
    }
    text += "};\n";
  }

  void write_branch_details() {
    text +=
        "\n% from to count_among_parallel circuit from_g from_b to_g to_b own_x "
        "of_parallel\nmpc.branch_details = {\n";
    std::map<std::pair<BusIndex, BusIndex>, std::vector<double>> reactances;
    for (const Branch& branch : network_.branches)
      reactances[std::minmax(branch.from, branch.to)].push_back(branch.impedance_pu.imag());
    std::map<std::pair<BusIndex, BusIndex>, int> counts;
    for (const Branch& branch : network_.branches) {
      const int count = ++counts[std::minmax(branch.from, branch.to)];
      const Complex from = branch.from_shunt_pu;
      const Complex to = branch.to_shunt_pu;
      if (branch.circuit == std::to_string(count) && from == Complex{} && to == Complex{}) continue;
      const std::vector<double>& parallel = reactances[std::minmax(branch.from, branch.to)];
      const double x = branch.impedance_pu.imag();
      row(number(branch.from), number(branch.to), count, matlab_text(branch.circuit), from.real(),
          from.imag(), to.real(), to.imag(), std::ranges::count(parallel, x) == 1 ? x : 0, parallel.size());
    }
    text += "};\n";
  }

  void write_ranges() {
    const auto degrees = [](double radians) { return to_file_precision(to_degrees(radians)); };
    const auto branch_row = [&](const Branch& branch, double least, double most) {
      row(number(branch.from), number(branch.to), matlab_text(branch.circuit), least, most);
    };
    table("tap_ranges", "from to circuit least most", network_.branches, [&](const Branch& branch) {
      if (const auto& range = branch.tap_range) branch_row(branch, range->least, range->most);
    });
    table("shift_ranges", "from to circuit least_deg most_deg", network_.branches, [&](const Branch& branch) {
      if (const auto& range = branch.shift_range_rad)
        branch_row(branch, degrees(range->least), degrees(range->most));
    });
    table("shunt_ranges", "bus least_Bs most_Bs", network_.buses, [&](const Bus& bus) {
      if (const auto& range = bus.shunt_range_pu) row(bus.number, mega(range->least), mega(range->most));
    });
    table("confirmed_zero_injections", "bus", network_.buses, [&](const Bus& bus) {
      if (bus.zero_injection_confirmed) row(bus.number);
    });
    table("free_injections", "bus", network_.buses, [&](const Bus& bus) {
      if (bus.injects_freely) row(bus.number);
    });
  }

  const Network& network_;
};

}  // namespace

std::string format_case(const Network& network) { return MatpowerWriter(network).write(); }

}  // namespace meridian::grid
