#include "gateway/station_use.hpp"

#include <nlohmann/json.hpp>
#include <utility>

#include "estimation/disputes.hpp"

namespace meridian::gateway {
namespace {

using estimation::Subject;
using estimation::Verdict;

constexpr Duration unusable_after = 2s;  // Longer than the slowest station's period.
constexpr std::size_t stations_listed_max = 10;

CellId first_cell_of(const grid::Station& station) {
  return station.cells.empty() ? 1 : station.cells.front();
}

const grid::Station* station_of(const grid::Model& model, const estimation::Finding& finding) {
  const auto index = static_cast<std::size_t>(finding.index);
  if (finding.subject == Subject::station && index < model.stations.size()) return &model.stations[index];
  if (finding.subject == Subject::channel && index < model.channels.size())
    return &model.stations[model.channels[index].station];
  return nullptr;
}

// A bus that is past its limits is named as a zero injection too, but is no measurement.
bool doubts_a_measurement(const estimation::Finding& finding) {
  if (finding.subject == Subject::zero_injection) return !estimation::names_a_bus(finding);
  return finding.subject <= Subject::channel && finding.verdict != Verdict::missing;
}

}  // namespace

StationUse::StationUse(node::Host& host)
    : host_(host),
      doubted_(host.metric(node::MetricType::counter, "meridian_gateway_doubted_total",
                           "Findings of first versions that flag or exclude measurements")) {}

void StationUse::add(const grid::Model& model, CellId cell_id, Instant time,
                     std::span<const wire::FindingRecord> findings, bool counts) {
  Cell& cell = cells_[cell_id];
  cell = {cell.estimates + 1, time};
  for (const estimation::Finding& finding : findings) {
    if (counts && doubts_a_measurement(finding)) doubted_ += 1;
    const grid::Station* named = station_of(model, finding);
    if (named == nullptr || first_cell_of(*named) != cell_id || finding.verdict > Verdict::missing) continue;
    if (named->id >= stations_.size()) stations_.resize(named->id + 1);
    Station& station = stations_[named->id];
    if (counts && finding.reason != estimation::Reason::not_due)
      count(station, named->id, finding.verdict, cell.estimates);
    if (finding.verdict == Verdict::flagged) continue;
    cell.readings_disputed += estimation::readings_disputed(model, finding);
    if (std::exchange(station.named_in, cell.estimates) != cell.estimates) station.channels_unused = 0;
    station.channels_unused += finding.subject == Subject::station ? named->channel_count : 1;
    if (station.channels_unused < named->channel_count) continue;
    if (std::exchange(station.unused_in, cell.estimates) + 1 < cell.estimates) station.unused_since = time;
  }
}

void StationUse::count(Station& station, StationId id, Verdict verdict, std::uint64_t estimate) {
  const auto index = static_cast<std::size_t>(verdict);
  if (std::exchange(station.counted_in.at(index), estimate) == estimate) return;
  node::Metric*& counter = station.counters.at(index);
  if (counter == nullptr) {
    counter = &host_.metric(node::MetricType::counter, "meridian_station_named_total",
                            "First versions that gave the station, or one of its channels, this verdict",
                            fmt::format(R"(station="{}",verdict="{}")", id, to_string(verdict)));
  }
  *counter += 1;
}

nlohmann::json StationUse::describe(const grid::Model& model) const {
  std::vector<StationId> unusable;
  for (const grid::Station& station : model.stations) {
    const auto cell = cells_.find(first_cell_of(station));
    if (cell == cells_.end()) unusable.push_back(station.id);
    if (cell == cells_.end() || station.id >= stations_.size()) continue;
    const Station& use = stations_[station.id];
    if (use.unused_in == cell->second.estimates && cell->second.latest - use.unused_since >= unusable_after)
      unusable.push_back(station.id);
  }
  const std::size_t usable = model.stations.size() - unusable.size();
  unusable.resize(std::min(unusable.size(), stations_listed_max));
  double disputed = 0;
  for (const auto& [id, cell] : cells_) disputed += cell.readings_disputed;
  return {{"usable", usable},
          {"of", model.stations.size()},
          {"first_unusable", unusable},
          {"disputed_share", disputed / std::max<double>(model.channels.size(), 1)}};
}

}  // namespace meridian::gateway
