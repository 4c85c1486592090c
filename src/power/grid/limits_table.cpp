#include "grid/limits_table.hpp"

#include <map>

#include "grid/injection_ranges.hpp"
#include "grid/model_tables.hpp"
#include "grid/table_names.hpp"
#include "tables/csv_writer.hpp"

namespace meridian::grid {

using tables::Column;
using tables::CsvReader;
using tables::CsvWriter;

namespace {

// Its generators have just moved to a feeder, and only a load that the case leaves unsaid could be left.
bool is_vacated(BusIndex bus, const Network& network, BranchIndex first_new_feeder) {
  const Bus& host = network.buses[bus];
  return !network.equipment && host.load_pu == Complex{} && !host.injects_freely &&
         std::ranges::count(network.generators, bus, &Generator::bus) == 0 &&
         std::ranges::count(std::span(network.branches).subspan(first_new_feeder), bus, &Branch::from) > 0;
}

}  // namespace

std::vector<InjectionLimit> limits_in(CsvReader table, Network& network, BranchIndex first_new_feeder) {
  const BusNames buses(table, network);
  const Column bus = table.column("bus"), p_min = table.column("p_min"), p_max = table.column("p_max"),
               q_min = table.column("q_min"), q_max = table.column("q_max");
  if (!p_min && !p_max && !q_min && !q_max)
    table.fail("this table needs a column named p_min, p_max, q_min or q_max");
  const auto limit_in = [&](Column column, double none) {
    if (!table.has(column)) return no_value;
    return table.keyword(column) == "none" ? none : table.quantity(column) + 0.0;  // Never minus zero.
  };
  std::vector<InjectionLimit> limits;
  std::map<BusIndex, std::int64_t> lines;
  while (table.next()) {
    if (buses.is_outdated([&] { return buses.bus_in(bus); })) continue;
    const InjectionLimit none = InjectionLimit::none(buses.bus_in(bus));
    if (const auto [first, fresh] = lines.emplace(none.bus, table.line()); !fresh) {
      table.fail("bus {} is already on line {}", table.text(bus), first->second);
    }
    const InjectionLimit limit{none.bus, limit_in(p_min, none.p_min_mw), limit_in(p_max, none.p_max_mw),
                               limit_in(q_min, none.q_min_mvar), limit_in(q_max, none.q_max_mvar)};
    Bus& limited = network.buses[limit.bus];
    const bool is_zero =
        limit.p_min_mw == 0 && limit.p_max_mw == 0 && limit.q_min_mvar == 0 && limit.q_max_mvar == 0;
    if (is_zero && !(limited.lists_load && buses.is_carried()))
      limited.zero_injection |= is_vacated(limit.bus, network, first_new_feeder);
    if (is_zero && !limited.zero_injection && buses.is_carried()) {
      buses.yield_to_case("a load or generator at this bus");
      continue;
    }
    limited.zero_injection &= is_zero;
    limited.zero_injection_confirmed = limited.zero_injection;
    if (limited.zero_injection) continue;
    if (const auto fault = fault_in(limit, network)) table.fail("{}", *fault);
    limits.push_back(limit);
  }
  std::ranges::sort(limits, {}, &InjectionLimit::bus);
  return limits;
}

void read_limits(const std::filesystem::path& file, Model& model) {
  model.limits = limits_in(CsvReader(file, {"bus"}), model.network,
                           static_cast<BranchIndex>(model.network.branches.size()));
}

std::string format_limits(const Model& model) {
  const std::vector<Bus>& buses = model.network.buses;
  // The case may have given such a row, so it must not hold up a case that lacks its bus.
  const auto is_none = [](const InjectionLimit& limit) {
    return std::isinf(limit.p_min_mw) && std::isinf(limit.p_max_mw) && std::isinf(limit.q_min_mvar) &&
           std::isinf(limit.q_max_mvar);
  };
  const bool carries = std::ranges::any_of(buses, &Bus::zero_injection_confirmed) ||
                       std::ranges::any_of(model.limits, is_none);
  std::vector<std::string_view> header{"bus", "p_min", "p_max", "q_min", "q_max"};
  if (carries) header.emplace_back("carried");
  std::string text;
  CsvWriter table(CsvWriter::append_to(text), header);
  for (const InjectionLimit& limit : model.limits) {
    table.cell(buses[limit.bus].number);
    for (const double value : {limit.p_min_mw, limit.p_max_mw, limit.q_min_mvar, limit.q_max_mvar})
      std::isinf(value) ? table.cell("none") : table.cell(value);
    if (carries) table.cell(is_none(limit) ? "yes" : "");
    table.end_row();
  }
  for (const Bus& bus : buses) {
    if (bus.zero_injection_confirmed) table.row(bus.number, 0, 0, 0, 0, "yes");
  }
  table.finish();
  return text;
}

}  // namespace meridian::grid
