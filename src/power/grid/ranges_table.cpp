#include <fmt/format.h>

#include <map>

#include "grid/file_precision.hpp"
#include "grid/formats/case_builder.hpp"
#include "grid/model_tables.hpp"
#include "grid/star.hpp"
#include "grid/table_names.hpp"
#include "tables/csv_writer.hpp"

namespace meridian::grid {
namespace {

using tables::Column;
using tables::CsvReader;

// Two columns, for the least and the most of one setting.
class RangeColumns {
 public:
  RangeColumns(const CsvReader& table, const std::string& setting, double unit)
      : table_(table),
        least_(table.column(setting + "_min")),
        most_(table.column(setting + "_max")),
        unit_(unit) {}

  [[nodiscard]] bool is_given() const { return table_.has(least_) || table_.has(most_); }

  // `sane` is in the table's unit, and `words` say it.
  [[nodiscard]] Range around(double modelled, Range sane, std::string_view words) const {
    if (table_.keyword(least_) == "fixed" && (!table_.has(most_) || table_.keyword(most_) == "fixed"))
      return {modelled, modelled};
    const auto value_in = [&](Column column) {
      const double value = sane.most > 1000 ? table_.quantity(column) : table_.number(column);
      if (value < sane.least || value > sane.most) table_.fail_cell(column, words);
      return value * unit_;
    };
    const Range range{value_in(least_), value_in(most_)};
    if (range.least > range.most) table_.fail_cell(most_, fmt::format("at least {}", table_.text(least_)));
    if (range.is_fixed() && std::abs(range.least - modelled) > 1e-4)
      table_.fail_cell(least_,
                       fmt::format("the case's {:g}, as this setting doesn't move", modelled / unit_));
    return range;
  }

 private:
  const CsvReader& table_;
  Column least_, most_;
  double unit_;
};

bool says_more(const std::optional<Range>& stated, const std::optional<Range>& implied) {
  constexpr double rounding = 1e-7;
  return stated &&
         (!implied || std::hypot(stated->least - implied->least, stated->most - implied->most) > rounding);
}

void read_range_rows(CsvReader table, Network& network) {
  const PlaceColumns place(table, network);
  const RangeColumns tap(table, "tap", 1), shift(table, "shift", to_radians(1)),
      shunt(table, "shunt", 1 / network.base_mva);
  std::map<const void*, std::int64_t> lines;
  const auto set = [&](std::optional<Range>& setting, Range range) {
    if (const auto [first, fresh] = lines.emplace(&setting, table.line()); !fresh)
      table.fail("this range is already on line {}", first->second);
    if (!setting || !place.is_carried()) {
      setting = range;
    } else if (!setting->is_fixed() || !range.is_fixed()) {
      setting = {std::min(setting->least, range.least), std::max(setting->most, range.most)};
      if (says_more(setting, range)) place.yield_to_case("a wider range");
    }
  };
  const auto named_end = [&] {
    return network.equipment && !place.names_an_end() ? place.named_branch_end() : place.branch_end();
  };
  while (table.next()) {
    const bool names_a_branch = tap.is_given() || shift.is_given();
    if (place.is_outdated([&] { return names_a_branch ? named_end().branch : place.bus(); })) continue;
    if (shunt.is_given()) {
      Bus& bus = network.buses[place.bus()];
      set(bus.shunt_range_pu, shunt.around(bus.shunt_pu.imag(), {-1e5, 1e5}, "in Mvar"));
    }
    if (!names_a_branch) {
      if (shunt.is_given()) continue;
      table.fail("this row needs tap_min and tap_max, shift_min and shift_max, or shunt_min and shunt_max");
    }
    const BranchEnd end = named_end();
    Branch& branch = network.branches[end.branch];
    if (end.end != End::from)
      table.fail("the case has this branch's tap at bus {}, so give that as bus",
                 network.buses[branch.from].number);
    if (tap.is_given()) {
      const Range own = branch.tap_range.value_or(Range::around(branch.tap, 0));
      const Range sane{std::min(own.least, branch.tap / 2), std::max(own.most, branch.tap * 2)};
      set(branch.tap_range,
          tap.around(branch.tap, sane, fmt::format("a ratio like the case's {:g}, or fixed", branch.tap)));
    }
    if (shift.is_given())
      set(branch.shift_range_rad, shift.around(branch.shift_rad, {-360, 360}, "in degrees"));
  }
  round_ranges_to_file_precision(network);
}

// The ranges that a node-breaker export states by itself. Its successor will again, for its own equipment.
Network with_ranges_of_equipment(Network network) {
  for (Bus& bus : network.buses) bus.shunt_range_pu.reset();
  for (Branch& branch : network.branches) branch.tap_range = branch.shift_range_rad = std::nullopt;
  if (!network.equipment) return network;
  for (const Tap& tap : network.equipment->taps) widen_ranges(network.branches[tap.branch], tap);
  for (const Shunt& shunt : network.equipment->shunts)
    widen_range(network.buses[network.equipment->nodes[shunt.node].bus], shunt);
  return network;
}

}  // namespace

void read_ranges(Network& network, const std::filesystem::path& file) {
  read_range_rows(CsvReader(file, {"bus"}), network);
}

void write_ranges(const Network& network, const std::filesystem::path& file) {
  tables::CsvWriter table(file, {"bus", "to_bus", "circuit", "equipment", "tap_min", "tap_max", "shift_min",
                                 "shift_max", "shunt_min", "shunt_max", "carried"});
  const auto cells_of = [](Range range, const auto& in_unit) -> std::array<std::string, 2> {
    if (range.is_fixed()) return {"fixed", ""};
    return {fmt::to_string(in_unit(range.least)), fmt::to_string(in_unit(range.most))};
  };
  const Network implied = with_ranges_of_equipment(network);
  for (std::size_t index = 0; index < network.branches.size(); ++index) {
    const Branch& branch = network.branches[index];
    const auto add = [&](const auto&... cells) {
      const Bus& to = network.buses[branch.to];
      table.row(network.buses[branch.from].number, unit_of(to).empty() ? std::to_string(to.number) : to.name,
                branch.circuit, network.equipment ? network.equipment->branches[index].label.id : "",
                cells..., "", "", "yes");
    };
    if (says_more(branch.tap_range, implied.branches[index].tap_range)) {
      const auto [least, most] = cells_of(branch.tap_range.value(), std::identity());
      add(least, most, "", "");
    }
    if (says_more(branch.shift_range_rad, implied.branches[index].shift_range_rad)) {
      const auto [least, most] = cells_of(branch.shift_range_rad.value(), [](double radians) {
        return to_file_precision(to_degrees(radians));
      });
      add("", "", least, most);
    }
  }
  for (std::size_t index = 0; index < network.buses.size(); ++index) {
    const Bus& bus = network.buses[index];
    if (!says_more(bus.shunt_range_pu, implied.buses[index].shunt_range_pu)) continue;
    const auto [least, most] = cells_of(bus.shunt_range_pu.value(),
                                        [&](double pu) { return to_file_precision(pu * network.base_mva); });
    table.row(bus.number, "", "", "", "", "", "", "", least, most, "yes");
  }
  table.finish();
}

}  // namespace meridian::grid
