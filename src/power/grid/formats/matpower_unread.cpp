#include "grid/formats/matpower_unread.hpp"

#include <fmt/format.h>

#include <cmath>
#include <ranges>
#include <set>
#include <unordered_map>

#include "grid/formats/unread.hpp"
#include "grid/topology.hpp"
#include "tables/text.hpp"

namespace meridian::grid {
namespace {

// Of MATPOWER, and of the tools that extend its cases.
const std::set<std::string_view> fields_without_current{
    // Descriptions.
    "version", "name", "source_type", "source_version", "per_unit", "time_elapsed", "areas", "gentype",
    "genfuel",
    // Costs and constraints.
    "gencost", "dclinecost", "reserves", "if", "softlims", "A", "l", "u", "N", "fparm", "H", "Cw", "z0", "zl",
    "zu",
    // What a solver leaves.
    "order", "success", "iterations", "et", "f", "x", "mu", "var", "lin", "nle", "nli", "qdc", "nlc", "raw",
    // The inside of a DC grid, and candidates that aren't built.
    "dcpol", "baseMVAac", "baseMVAdc", "branchdc", "ne_branch", "ne_storage", "busdc_ne", "branchdc_ne",
    "convdc_ne"};

// A table such as `gen_data` may give further columns to one that was read. Null if its name says otherwise.
const MatlabValue* main_table_of(const MatlabFields& fields, std::string_view name) {
  const std::size_t cut = name.find('_');
  const auto main = fields.find(name.substr(0, cut));
  return cut != std::string_view::npos && main != fields.end() && main->second.was_read ? &main->second
                                                                                        : nullptr;
}

// From 0. Nothing if the table's layout is unknown.
std::optional<std::vector<std::size_t>> bus_columns_of(std::string_view name, const MatlabValue& table) {
  using Columns = std::vector<std::size_t>;
  constexpr std::size_t dc_columns_without_ac_bus = 8;
  if (name == "storage") return Columns{0};
  if (table.columns < 2) return std::nullopt;
  if (name == "switch") return Columns{0, 1};
  if (name == "convdc") return Columns{1};
  if (name == "busdc") return table.columns > dc_columns_without_ac_bus ? Columns{1} : Columns{};
  return std::nullopt;
}

class BusMentions {
 public:
  explicit BusMentions(const Network& network) : topology_(network) {
    for (BusIndex bus = 0; bus < std::ssize(network.buses); ++bus) {
      if (!network.buses[bus].name.empty()) by_name_.emplace(network.buses[bus].name, bus);
    }
  }

  // As a list of equipment has, whose length may be that of another table by chance.
  [[nodiscard]] bool has_a_column_of_buses(const MatlabValue& table) const {
    return std::ranges::any_of(std::views::iota(std::size_t{0}, table.columns), [&](std::size_t column) {
      return std::ranges::all_of(std::views::iota(std::size_t{0}, table.rows), [&](std::size_t row) {
        const double number = table.numbers[row * table.columns + column];
        return number >= 0 && number <= std::numeric_limits<std::int32_t>::max() &&
               number == std::floor(number) && topology_.find_bus(static_cast<std::int32_t>(number)) >= 0;
      });
    });
  }

  // A column with a fraction in it holds quantities.
  void add_column(const MatlabValue& table, std::size_t column, std::set<BusIndex>& buses) const {
    std::vector<double> numbers;
    for (std::size_t at = column; at < table.numbers.size(); at += table.columns) {
      const std::string_view text = table.texts.empty() ? "" : tables::trim(table.texts[at]);
      for (auto [named, end] = by_name_.equal_range(text); named != end; ++named) buses.insert(named->second);
      const double number = std::abs(tables::parse_number(text).value_or(table.numbers[at]));
      if (number <= std::numeric_limits<std::int32_t>::max()) numbers.push_back(number);
    }
    if (std::ranges::any_of(numbers, [](double number) { return number != std::floor(number); })) return;
    for (const double number : numbers) buses.insert(topology_.find_bus(static_cast<std::int32_t>(number)));
    buses.erase(-1);
  }

 private:
  Topology topology_;
  std::unordered_multimap<std::string_view, BusIndex> by_name_;
};

}  // namespace

void account_for_unread_tables(const MatlabFields& fields, ImportedCase& imported) {
  constexpr std::size_t buses_shown = 8;
  std::optional<BusMentions> mentions;
  for (const auto& [name, table] : fields) {
    const MatlabValue* main = main_table_of(fields, name);
    if (table.was_read || table.numbers.empty() || (main != nullptr && name.ends_with("_name")) ||
        fields_without_current.contains(std::string_view(name).substr(0, name.find('.'))))
      continue;
    if (!mentions) mentions.emplace(imported.network);
    const auto known = bus_columns_of(name, table);
    const bool extends = main != nullptr && main->rows == table.rows &&
                         (name.starts_with("bus_") || !mentions->has_a_column_of_buses(table));
    std::set<BusIndex> buses;
    for (std::size_t column = 0; !extends && column < table.columns; ++column) {
      if (!known || std::ranges::count(*known, column) > 0) mentions->add_column(table, column, buses);
    }
    std::vector<std::int32_t> numbers;
    for (const BusIndex bus : buses) {
      allow_any_current(imported.network.buses[bus]);
      numbers.push_back(imported.network.buses[bus].number);
    }
    std::string& note =
        imported.notes.emplace_back(fmt::format("line {}: mpc.{} isn't read", table.line, name));
    if (numbers.empty()) continue;
    note += fmt::format(
        ", so any current may flow at the buses that it {}: {}{}", known ? "names" : "may name",
        fmt::join(numbers | std::views::take(buses_shown), ", "),
        numbers.size() > buses_shown ? fmt::format(" and {} more", numbers.size() - buses_shown) : "");
    if (!known) note += ". Delete it if it lists no equipment";
  }
}

}  // namespace meridian::grid
