#include "base/disk.hpp"
#include "grid/channel_sums.hpp"
#include "grid/equipment/feeders.hpp"
#include "grid/file_precision.hpp"
#include "grid/limits_table.hpp"
#include "grid/model_tables.hpp"
#include "grid/topology.hpp"
#include "tables/csv_writer.hpp"

namespace meridian::grid {
namespace {

using tables::CsvWriter;

void write_branch_end(CsvWriter& table, const Network& network, BranchIndex index, End end) {
  const Branch& branch = network.branches[index];
  table.cell(network.buses[bus_at(branch, end)].number);
  table.cell(network.buses[bus_at(branch, opposite(end))].number);
  table.cell(branch.circuit);
}

// The columns equipment and end, which a new export keeps.
void write_equipment(CsvWriter& table, const Network& network, BranchIndex index, End end) {
  const Branch& branch = network.branches[index];
  table.cell(network.equipment   ? network.equipment->branches[index].label.id
             : is_feeder(branch) ? branch.circuit
                                 : "");
  table.cell(!network.equipment ? "" : end == End::from ? "1" : "2");
}

std::string format_stations(const Model& model) {
  constexpr std::array<std::string_view, 3> signing_words{"no", "yes", "mac"};
  std::string text;
  CsvWriter table(CsvWriter::append_to(text),
                  {"station", "name", "signed", "address", "rate", "paths", "concentrators"});
  for (const Station& station : model.stations) {
    std::string concentrators;
    for (const std::string& name : station.concentrators) {
      concentrators += (concentrators.empty() ? "" : " ") + name;
    }
    table.row(station.id, station.name, signing_words.at(static_cast<std::size_t>(station.signing)),
              station.address, station.rate > 0 ? std::to_string(station.rate) : "", station.paths,
              concentrators);
  }
  table.finish();
  return text;
}

std::string format_channels(const Model& model) {
  std::string text;
  std::vector<std::string_view> header{"station",          "channel",         "kind",  "bus",
                                       "to_bus",           "circuit",         "sigma", "sigma_rel",
                                       "correction_ratio", "correction_angle"};
  const Network& network = model.network;
  const bool is_wide =
      network.equipment || std::ranges::any_of(network.branches, is_feeder) ||
      std::ranges::any_of(model.channels, [](const Channel& channel) { return !channel.terms.empty(); });
  if (is_wide) header.insert(header.end(), {"sum", "equipment", "end"});
  CsvWriter table(CsvWriter::append_to(text), header);
  for (const Channel& channel : model.channels) {
    table.cell(model.stations[channel.station].id);
    table.cell(channel.name);
    table.cell(channel.kind == ChannelKind::voltage ? "V" : "I");
    if (channel.kind == ChannelKind::voltage) {
      table.cell(model.network.buses[channel.bus].number);
      table.cell("");
      table.cell("");
    } else {
      write_branch_end(table, model.network, channel.branch, channel.end);
    }
    const PolarDegrees correction = to_file_polar(channel.correction);
    for (const double value :
         {channel.sigma_pu, channel.sigma_rel, correction.magnitude, correction.angle_deg})
      table.cell(value);
    if (is_wide) {
      table.cell(format_sum(channel.terms));
      if (channel.kind == ChannelKind::current) {
        write_equipment(table, network, channel.branch, channel.end);
      } else {
        table.cell(network.equipment
                       ? network.equipment->nodes[channel.node < 0 ? channel.bus : channel.node].lasting_id()
                       : "");
        table.cell("");
      }
    }
    table.end_row();
  }
  table.finish();
  return text;
}

std::string format_breakers(const Model& model) {
  std::string text;
  std::vector<std::string_view> header{"station", "bit", "bus", "to_bus", "circuit", "closed_when"};
  if (model.network.equipment) header.insert(header.end(), {"equipment", "end"});
  CsvWriter table(CsvWriter::append_to(text), header);
  for (const Breaker& breaker : model.breakers) {
    table.cell(model.stations[breaker.station].id);
    table.cell(breaker.bit_name);
    write_branch_end(table, model.network, breaker.branch, breaker.end);
    table.cell(breaker.closed_when ? 1 : 0);
    if (model.network.equipment) write_equipment(table, model.network, breaker.branch, breaker.end);
    table.end_row();
  }
  table.finish();
  return text;
}

}  // namespace

TableTexts format_tables(const Model& model) {
  return {format_stations(model), format_channels(model), format_breakers(model), format_limits(model)};
}

void write_tables(const Model& model, const TableFiles& files) {
  const TableTexts texts = format_tables(model);
  write_file(files.stations, texts.stations);
  write_file(files.channels, texts.channels);
  if (!files.breakers.empty()) write_file(files.breakers, texts.breakers);
  if (!files.limits.empty()) write_file(files.limits, texts.limits);
}

}  // namespace meridian::grid
