#include "scan/analogs.hpp"

#include <array>

#include "grid/table_names.hpp"

namespace meridian::scan {
namespace {

constexpr std::array<std::string_view, 3> quantity_names{"mw", "mvar", "kv"};
constexpr std::size_t analogs_max = 20'000'000;

}  // namespace

std::string_view to_string(Quantity quantity) {
  return quantity_names.at(static_cast<std::size_t>(quantity));
}

std::vector<Analog> read_analogs(tables::CsvReader table, const grid::Network& network,
                                 const std::function<void(std::string_view)>& on_unknown) {
  const tables::Column time = table.column("time"), quantity = table.column("quantity"),
                       value = table.column("value"), sigma = table.column("sigma"),
                       quality = table.column("quality");
  const std::array of_branch{table.column("branch"), table.column("to_bus"), table.column("equipment")};
  const grid::PlaceColumns places(table, network);
  std::vector<Analog> analogs;
  while (table.next()) {
    if (analogs.size() == analogs_max) table.fail("this table can have at most {} rows", analogs_max);
    const auto* name = std::ranges::find(quantity_names, table.keyword(quantity));
    if (name == quantity_names.end()) table.fail_cell(quantity, "mw, mvar or kv");
    Analog& analog =
        analogs.emplace_back(table.time(time), static_cast<Quantity>(name - quantity_names.begin()));
    try {
      if (analog.quantity != Quantity::kv &&
          std::ranges::any_of(of_branch, [&](tables::Column column) { return table.has(column); })) {
        const grid::BranchEnd end = places.branch_end();
        analog.branch = end.branch;
        analog.end = end.end;
        analog.bus = bus_at(network.branches[end.branch], end.end);
      } else {
        analog.bus = places.bus();
      }
    } catch (const Error& error) {
      if (!on_unknown) throw;
      on_unknown(error.what());
      analogs.pop_back();
      continue;
    }
    const std::string word = table.has(quality) ? table.keyword(quality) : "good";
    if (word != "good" && word != "doubtful" && word != "invalid")
      table.fail_cell(quality, "good, doubtful or invalid");
    if (word != "good" || !table.has(value)) continue;
    analog.value = table.quantity(value);
    analog.sigma = table.number(sigma);
    if (analog.sigma <= 0) table.fail_cell(sigma, "more than 0");
  }
  if (analogs.empty() && !on_unknown) table.fail("this table has no analogs");
  return analogs;
}

}  // namespace meridian::scan
