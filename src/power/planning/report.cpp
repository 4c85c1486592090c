#include "planning/report.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/disk.hpp"
#include "grid/model_tables.hpp"
#include "tables/csv_writer.hpp"

namespace meridian::planning {
namespace {

constexpr std::size_t listed_max = 20;
constexpr std::size_t links_shown = 10;

std::vector<int> ids_of(const Plan& plan, std::span<const StationIndex> stations) {
  std::vector<int> ids;
  for (const StationIndex station : stations) ids.push_back(plan.model->stations[station].id);
  return ids;
}

std::vector<int> numbers_of(const Plan& plan, std::span<const BusIndex> buses) {
  std::vector<int> numbers;
  for (const BusIndex bus : buses) numbers.push_back(plan.model->network.buses[bus].number);
  return numbers;
}

std::string list_of(std::span<const int> values, std::size_t most = listed_max) {
  std::string text = fmt::format("{}", fmt::join(values.first(std::min(most, values.size())), " "));
  return values.size() > most ? fmt::format("{} and {} more", text, values.size() - most) : text;
}

std::string share_of(std::size_t part, std::size_t whole) {
  const std::size_t nearest = whole == 0 ? 0 : (part * 100 + whole / 2) / whole;
  return fmt::format("{} ({:>3}%)", part, part < whole ? std::min<std::size_t>(nearest, 99) : nearest);
}

std::string how_few(const Selection& selection) {
  const std::size_t count = selection.added.size();
  if (count == selection.least_by_pattern) return "the fewest possible";
  if (selection.by_pattern == 0) return "not proved the fewest: the search ran out of time";
  std::string text = fmt::format("no fewer than {} will do", selection.least_by_pattern);
  if (count != selection.by_pattern) {
    text +=
        fmt::format("; {} fit the pattern of the equations, but failed the exact test", selection.by_pattern);
  }
  return text;
}

std::string describe_placement(const Plan& plan) {
  const grid::Model& model = *plan.model;
  std::string text = fmt::format(
      "Placement ({} buses, {} zero injections, a new station measures one {})\n", model.network.buses.size(),
      plan.options.zero_injections ? "with" : "without", plan.options.station_per_bus ? "bus" : "substation");
  if (plan.existing_stations > 0) {
    text += fmt::format("  The {} existing stations observe {} buses.\n", plan.existing_stations,
                        plan.observable_before);
  }
  if (plan.placement.added.empty()) return text + "  No new station is needed.\n";
  std::vector<BusIndex> places;
  for (std::size_t station = 0; station < model.stations.size(); ++station) {
    if (plan.is_new[station] != 0)
      places.push_back(model.channels[model.stations[station].first_channel].bus);
  }
  return text + fmt::format("  New stations: {} ({}).\n  At buses {}.\n", places.size(),
                            how_few(plan.placement), list_of(numbers_of(plan, places)));
}

std::string describe_signing(const Plan& plan) {
  const std::size_t strategic = plan.options.strategic.size();
  std::string text = fmt::format("Signing {} of {} stations\n", plan.budget, plan.model->stations.size());
  if (plan.budget > 0)
    text += fmt::format("  In order: {}.\n",
                        list_of(ids_of(plan, std::span(plan.signing_order).first(plan.budget))));
  if (const std::size_t plain = plan.model->stations.size() - plan.signable; plain > 0)
    text += fmt::format(
        "  {} are plain devices, which can't sign. To have an agent sign for one, empty its address.\n",
        plain);
  if (strategic > 0) {
    text += fmt::format("  The {} strategic buses need {} more signed: {}\n", strategic,
                        plan.strategic_signing.size(), list_of(ids_of(plan, plan.strategic_signing)));
    std::vector<BusIndex> left = plan.options.strategic;
    std::erase_if(left, [&](BusIndex bus) { return plan.anchored[bus] != 0; });
    if (!left.empty())
      text += fmt::format("  Left without an anchor: buses {}.\n", list_of(numbers_of(plan, left)));
  }
  constexpr std::string_view columns = "  {:>14} {:>16} {:>18} {:>18} {:>20}{:>16}{}\n";
  text += fmt::format(columns, "signed", "buses anchored", fmt::format("at {} kV and up", plan.backbone_kv),
                      "backed by another", "bounds: half, 90%", strategic > 0 ? "strategic" : "", "");
  for (const BudgetStep& step : plan.budgets) {
    text += fmt::format(columns, share_of(step.stations, plan.model->stations.size()),
                        share_of(step.anchored, plan.model->network.buses.size()),
                        share_of(step.backbone_anchored, plan.backbone_buses),
                        share_of(step.backed, step.stations),
                        fmt::format("{:.3f}, {:.3f} pu", step.bound_median_pu, step.bound_90_pu),
                        strategic > 0 ? share_of(step.strategic_anchored, strategic) : "",
                        step.stations == plan.budget ? "  <- this plan" : "");
  }
  return text;
}

std::string describe_exposure(const Plan& plan) {
  std::string text = "Buses, by the unsigned stations an attacker needs to move one and leave no residual\n";
  const auto counts = count_protections(plan);
  for (std::size_t kind = 0; kind < counts.size(); ++kind) {
    text += fmt::format("  {:>14}  {}\n", share_of(counts.at(kind), plan.exposure.buses.size()),
                        protection_labels.at(kind));
  }
  if (plan.exposure.out_of_time)
    text += "  The search for attacks by two or more ran out of time; raise --seconds.\n";
  text += "\nLinks whose loss would hide the most\n";
  const std::vector<StationIndex> links = weakest_links(plan, links_shown);
  for (const StationIndex index : links) {
    const grid::Station& station = plan.model->stations[index];
    text += fmt::format("  station {:<6} {:<28} {:>4} buses\n", station.id, station.name,
                        plan.exposure.hidden_without[index].size());
  }
  return links.empty() ? text + "  None hides any bus.\n" : text;
}

void write_buses(const Plan& plan, const std::filesystem::path& path) {
  tables::CsvWriter table(path, {"bus", "name", "base_kv", "status", "attack_at_least", "attack_found",
                                 "attack_stations", "loose_bound"});
  const auto count_or_empty = [](std::size_t count) { return count > 0 ? std::to_string(count) : ""; };
  for (std::size_t index = 0; index < plan.exposure.buses.size(); ++index) {
    const grid::Bus& bus = plan.model->network.buses[index];
    const BusExposure& exposure = plan.exposure.buses[index];
    table.row(bus.number, bus.name, bus.base_kv,
              plan.anchored[index] != 0 ? "anchored"
              : exposure.observable     ? "observable"
                                        : "unobservable",
              count_or_empty(exposure.attack_least), count_or_empty(exposure.attack.size()),
              list_of(ids_of(plan, exposure.attack), exposure.attack.size()),
              tables::Fixed{plan.anchored[index] != 0 ? no_value : plan.loose_bounds_pu[index], 4});
  }
  table.finish();
}

void write_links(const Plan& plan, const std::filesystem::path& path) {
  tables::CsvWriter table(path, {"station", "name", "new", "signing_rank", "hides", "hidden_buses"});
  for (std::size_t rank = 0; rank < plan.signing_order.size(); ++rank) {
    const StationIndex index = plan.signing_order[rank];
    const std::vector<BusIndex>& hidden = plan.exposure.hidden_without[index];
    table.row(plan.model->stations[index].id, plan.model->stations[index].name,
              plan.is_new[index] != 0 ? "yes" : "no", rank + 1, hidden.size(),
              list_of(numbers_of(plan, hidden), hidden.size()));
  }
  table.finish();
}

void write_budgets(const Plan& plan, const std::filesystem::path& path) {
  tables::CsvWriter table(path, {"signed", "anchored", "backbone_anchored", "strategic_anchored", "backed",
                                 "bound_median", "bound_90"});
  for (const BudgetStep& step : plan.budgets) {
    table.row(step.stations, step.anchored, step.backbone_anchored, step.strategic_anchored, step.backed,
              tables::Fixed{step.bound_median_pu, 4}, tables::Fixed{step.bound_90_pu, 4});
  }
  table.finish();
}

}  // namespace

Protection protection_of(const Plan& plan, std::size_t index) {
  const BusExposure& bus = plan.exposure.buses[index];
  if (!bus.observable) return Protection::unobservable;
  if (plan.anchored[index] != 0) return Protection::anchored;
  if (bus.needs_signed) return Protection::needs_signed;
  if (bus.attack.size() == 1) return Protection::needs_one;
  return bus.attack.size() == 2 ? Protection::needs_two : Protection::needs_several;
}

std::array<std::size_t, protection_labels.size()> count_protections(const Plan& plan) {
  std::array<std::size_t, protection_labels.size()> counts{};
  for (std::size_t bus = 0; bus < plan.anchored.size(); ++bus)
    ++counts.at(static_cast<std::size_t>(protection_of(plan, bus)));
  return counts;
}

std::vector<StationIndex> weakest_links(const Plan& plan, std::size_t count) {
  const auto hides = [&](StationIndex station) { return plan.exposure.hidden_without[station].size(); };
  std::vector<StationIndex> stations = plan.signing_order;
  std::erase_if(stations, [&](StationIndex station) { return hides(station) == 0; });
  std::ranges::stable_sort(stations, std::greater(), hides);
  stations.resize(std::min(count, stations.size()));
  return stations;
}

std::string format_report(const Plan& plan) {
  return describe_placement(plan) + '\n' + describe_signing(plan) + '\n' + describe_exposure(plan);
}

void write_report(const Plan& plan, const std::filesystem::path& folder) {
  std::error_code error;
  std::filesystem::create_directories(folder, error);
  if (error) throw Error("{}: {}", folder.string(), error.message());
  const auto [report, picture, buses, links, budgets, stations, channels, breakers] = report_files;
  write_file(folder / report, format_report(plan));
  write_file(folder / picture, draw_plan(plan));
  write_buses(plan, folder / buses);
  write_links(plan, folder / links);
  write_budgets(plan, folder / budgets);
  grid::write_tables(*plan.model, {folder / stations, folder / channels, folder / breakers});
}

}  // namespace meridian::planning
