#include "grid/formats/raw_transformers.hpp"

#include <array>
#include <cmath>

#include "grid/controls.hpp"
#include "grid/file_precision.hpp"

namespace meridian::grid {
namespace {

constexpr std::size_t heading = 0;
constexpr std::size_t impedances = 1;
constexpr std::size_t first_winding = 2;
constexpr int table_number_max = 1'000'000;
constexpr double table_ratio_max = 2;  // No tap changer goes so far.

// The other side of a right triangle. Rounded data may leave the given side a little too long.
double other_side(double hypotenuse, double side) {
  return std::sqrt(std::max(0.0, hypotenuse * hypotenuse - side * side));
}

}  // namespace

void RawTransformers::read_units(RawLines& lines) {
  while (const auto first = lines.next_in("transformer")) {
    Unit& unit = units_.emplace_back(1, *first);
    const std::size_t windings = first->number(3) == 0 ? 2 : 3;
    while (unit.size() < first_winding + windings) unit.push_back(lines.next("transformer"));
  }
}

// From version 34 factors are complex, and a table runs on over full lines of six points until a zero one.
void RawTransformers::read_correction_tables(RawLines& lines) {
  const std::size_t stride = version_ >= 34 ? 3 : 2;
  while (auto record = lines.next_in("impedance correction")) {
    std::map<double, Complex>& table = corrections_[record->code(1, "the table", 1, table_number_max, 0)];
    for (std::size_t field = 2, points = 1;; field += stride, ++points) {
      const Complex factor{record->number(field + 1), stride == 3 ? record->number(field + 2) : 0};
      if (factor == Complex{}) break;
      table[record->number(field)] = factor;
      if (stride == 3 && points % 6 == 0 && field + stride > record->size()) {
        record = lines.next("impedance correction");
        field = 1 - stride;
      }
    }
  }
}

double RawTransformers::base_kv_of(const Unit& unit, std::size_t winding) const {
  const Bus& bus = builder_.network().buses[unit[heading].bus(winding + 1)];
  if (bus.base_kv == 0)
    builder_.fail("this transformer is given in kV, and bus {} has no base voltage", bus.number);
  return bus.base_kv;
}

double RawTransformers::nominal_over_base(const Unit& unit, std::size_t winding) const {
  const double nominal_kv = unit[first_winding + winding].number(2);
  return nominal_kv == 0 ? 1 : nominal_kv / base_kv_of(unit, winding);
}

double RawTransformers::rating_over_base(const Unit& unit, std::size_t pair) const {
  const double rating_mva = unit[impedances].number(3 * pair + 3, builder_.network().base_mva);
  if (rating_mva <= 0) builder_.fail("a winding's base power should be positive");
  return rating_mva / builder_.network().base_mva;
}

// In per unit of the bus's base voltage.
double RawTransformers::ratio_of(const Unit& unit, std::size_t winding, std::size_t field) const {
  const int units = unit[heading].code(5, "CW", 1, 3, 1);
  const double written = unit[first_winding + winding].number(field);
  if (written < 0) builder_.fail("a winding's ratio is {}; it should be positive", written);
  // Some writers put 0 where others leave the field empty.
  if (written == 0) return units == 3 ? nominal_over_base(unit, winding) : 1;
  if (units == 2) return written / base_kv_of(unit, winding);
  return units == 3 ? written * nominal_over_base(unit, winding) : written;
}

// On the system's base power, between the windings' ideal transformers. Pairs are 1-2, 2-3 and 3-1.
Complex RawTransformers::impedance_of(const Unit& unit, std::size_t pair) const {
  const int units = unit[heading].code(6, "CZ", 1, 3, 1);
  Complex impedance{unit[impedances].number(3 * pair + 1),
                    unit[impedances].number(3 * pair + 2, std::nullopt)};
  if (units == 1) return impedance;
  if (units == 3) {  // The load loss in watts, and the magnitude.
    const double resistance =
        impedance.real() / 1e6 / builder_.network().base_mva / rating_over_base(unit, pair);
    impedance = {resistance, other_side(impedance.imag(), resistance)};
  }
  return impedance / rating_over_base(unit, pair);
}

Complex RawTransformers::magnetising_of(const Unit& unit) const {
  const Complex written = unit[heading].pair(8);
  if (unit[heading].code(7, "CM", 1, 2, 1) == 1) return written;
  // The no-load loss in watts, and the exciting current, both at the first winding's nominal voltage.
  const double conductance = written.real() / 1e6 / builder_.network().base_mva;
  return Complex{conductance, -other_side(written.imag() * rating_over_base(unit, 0), conductance)} /
         std::pow(nominal_over_base(unit, 0), 2);
}

Complex RawTransformers::correction_of(const Unit& unit, std::size_t winding) const {
  const RawRecord& record = unit[first_winding + winding];
  const int number = record.code(version_ >= 35   ? 24
                                 : version_ == 34 ? 23
                                                  : 14,
                                 "the table", 0, table_number_max, 0);
  if (number == 0) return 1;
  const auto table = corrections_.find(number);
  if (table == corrections_.end() || table->second.empty()) {
    builder_.note(
        "a transformer names an impedance correction table that the file lacks; it is left uncorrected");
    return 1;
  }
  if (unit[heading].number(22) != 0)
    builder_.note("a correction meant for a pair of windings was applied to one");
  const double control = std::abs(record.number(version_ >= 34 ? 16 : 7));
  // A table doesn't say what it goes by, and a phase shifter at a fixed angle has no control mode.
  const bool in_degrees = control == 3 || control == 5 || table->second.begin()->first <= 0 ||
                          table->second.rbegin()->first > table_ratio_max;
  const double at =
      in_degrees ? record.number(3) : ratio_of(unit, winding) / nominal_over_base(unit, winding);
  const auto above = table->second.lower_bound(at);
  if (above == table->second.begin()) return above->second;
  const auto below = std::prev(above);
  if (above == table->second.end()) return below->second;
  return below->second +
         (above->second - below->second) * (at - below->first) / (above->first - below->first);
}

// A winding with no control mode keeps the default range, since dispatchers move such taps by hand.
void RawTransformers::add_range(const Unit& unit, std::size_t winding, Branch& branch) const {
  const RawRecord& record = unit[first_winding + winding];
  const std::size_t mode = version_ >= 34 ? 16 : 7;
  const std::size_t most = mode + (version_ >= 35 ? 3 : 2);
  const double control = std::abs(record.number(mode));
  if (control == 0) return;
  const Range written{record.number(most + 1), record.number(most)};
  // Writers leave 0.9 to 1.1 where they know no range, whatever the unit.
  if (control == 3 || control == 5) {
    const bool is_stated = written.most - written.least > 1;
    branch.shift_range_rad = is_stated ? Range{to_radians(written.least), to_radians(written.most)}
                                       : Range::around(branch.shift_rad, default_shift_reach_rad);
    if (is_stated) return;
  } else if (written.least > 0 && written.least < written.most) {
    const Range ratios{ratio_of(unit, winding, most + 1), ratio_of(unit, winding, most)};
    if (ratios.least > branch.tap / table_ratio_max && ratios.most < branch.tap * table_ratio_max) {
      branch.tap_range = ratios;
      return;
    }
  }
  builder_.note("a regulating transformer's RMA and RMI give no usable range, so it has the default one");
}

// NTP: how many positions the winding's tap changer has.
double RawTransformers::positions_of(const Unit& unit, std::size_t winding) const {
  constexpr double usual = 33;
  const std::size_t field = version_ >= 35 ? 23 : version_ == 34 ? 22 : 13;
  return tables::parse_number(unit[first_winding + winding].text(field)).value_or(usual);
}

Branch RawTransformers::branch_from(const Unit& unit, std::size_t winding, BusIndex to,
                                    Complex impedance_pu) const {
  const RawRecord& record = unit[first_winding + winding];
  Branch branch{.from = unit[heading].bus(winding + 1),
                .to = to,
                .circuit = unit[heading].text(4, "1"),
                .impedance_pu = impedance_pu * correction_of(unit, winding),
                .from_shunt_pu = winding == 0 ? magnetising_of(unit) : Complex{},
                .tap = ratio_of(unit, winding),
                .shift_rad = to_radians(record.number(3)),
                .transformer = true,
                .rating_mva = record.number(4)};
  add_range(unit, winding, branch);
  return branch;
}

void RawTransformers::build_star(const Unit& unit) {
  const int status = unit[heading].code(12, "the status", 0, 4, 1);
  const auto number_of = [&](std::size_t field) {
    return builder_.whole_number(std::abs(unit[heading].number(field)), "a bus number", 0);
  };
  constexpr std::array status_that_opens{4, 2, 3};
  const auto in_service = [&](std::size_t winding) {
    return status != 0 && status != status_that_opens.at(winding);
  };
  std::array<bool, 3> stray{};
  std::int32_t area = 1;
  for (std::size_t winding = stray.size(); winding-- > 0;) {
    stray.at(winding) = !in_service(winding) && unit[heading].is_stray({winding + 1});
    if (!stray.at(winding)) area = builder_.network().buses[unit[heading].bus(winding + 1)].area;
  }
  while (builder_.has_bus(next_star_number_)) ++next_star_number_;
  const BusIndex star = builder_.add_bus(
      {.number = next_star_number_,
       .name = fmt::format("{}{}-{}-{} {}", star_name_prefix, number_of(1), number_of(2), number_of(3),
                           unit[heading].text(4, "1")),
       .type = status == 0 ? BusType::isolated : BusType::load,
       .base_kv = 1,
       .voltage_pu = PolarDegrees{unit[impedances].number(10, 1), unit[impedances].number(11)}.value(),
       .area = area});
  const std::array pairs{impedance_of(unit, 0), impedance_of(unit, 1), impedance_of(unit, 2)};
  for (std::size_t winding = 0; winding < 3; ++winding) {
    if (stray.at(winding)) {
      builder_.pass_over_branch();
      continue;
    }
    const Complex leg = (pairs.at(winding) + pairs.at((winding + 2) % 3) - pairs.at((winding + 1) % 3)) / 2.0;
    Branch branch = branch_from(unit, winding, star, leg);
    branch.in_service = in_service(winding);
    const RawTerminal terminal{'3', unit[heading].number(winding + 1), branch.circuit,
                               unit[heading].number((winding + 1) % 3 + 1),
                               unit[heading].number((winding + 2) % 3 + 1)};
    substations_.add_winding(terminal, winding_label({.name = unit[heading].text(11)}, winding + 1).name,
                             std::move(branch), positions_of(unit, winding));
  }
  builder_.note("a three-winding transformer became three branches to a star bus, numbered from 1000001");
}

void RawTransformers::build() {
  for (const Unit& unit : units_) {
    if (unit.size() == first_winding + 3) {
      build_star(unit);
      continue;
    }
    if (!unit[heading].in_service(12) && unit[heading].is_stray({1, 2})) {
      builder_.pass_over_branch();
      continue;
    }
    // Moving the second winding's ratio to the first side scales the impedance by its square.
    const double second_ratio = ratio_of(unit, 1);
    Branch branch =
        branch_from(unit, 0, unit[heading].bus(2), impedance_of(unit, 0) * second_ratio * second_ratio);
    branch.tap /= second_ratio;
    if (auto& range = branch.tap_range) range = {range->least / second_ratio, range->most / second_ratio};
    branch.in_service = unit[heading].in_service(12);
    substations_.add_branch('2', unit[heading].text(11), std::move(branch), positions_of(unit, 0));
  }
}

}  // namespace meridian::grid
