#include "estimation/signed/signed_part.hpp"

#include <algorithm>

#include "grid/cell_model.hpp"
#include "solver/observability.hpp"

namespace meridian::estimation {
namespace {

std::vector<std::int32_t> marked(const Flags& flags) {
  std::vector<std::int32_t> indices;
  for (std::int32_t index = 0; index < std::ssize(flags); ++index) {
    if (flags[index] != 0) indices.push_back(index);
  }
  return indices;
}

// A zero injection that is of no use with every signed channel present is of no use with fewer.
Flags signed_rows_of(const Layout& whole, const Flags& joinable) {
  Flags rows(whole.rows->size(), 1);
  for (ChannelIndex channel = 0; channel < whole.channel_count; ++channel)
    rows[channel] = whole.meters[channel].is_signed ? 1 : 0;
  solver::for_each_flag(joinable, 1, [&](BusIndex bus) {
    if (const RowIndex row = whole.rows->zero_injection_row(bus); row >= 0) rows[row] = 0;
  });
  solver::Observability observability(whole.rows);
  observability.analyse(rows, whole.rows->out_of_service());
  std::copy(observability.useful_rows().begin() + whole.channel_count, observability.useful_rows().end(),
            rows.begin() + whole.channel_count);
  return rows;
}

}  // namespace

SignedPart::SignedPart(const Layout& whole, std::span<const std::int32_t> whole_spurs, const Flags& joinable)
    : layout(extract(whole, joinable)), own_rows(whole.rows->size(), -1) {
  for (RowIndex row = 0; row < std::ssize(rows); ++row) own_rows[rows[row]] = row;
  for (const BranchIndex branch : branches)
    spurs.insert(spurs.end(), {whole_spurs[2 * branch], whole_spurs[2 * branch + 1]});
}

std::int32_t SignedPart::find(const std::vector<std::int32_t>& indices, std::int32_t in_whole) {
  const auto found = std::ranges::lower_bound(indices, in_whole);
  return found != indices.end() && *found == in_whole ? static_cast<std::int32_t>(found - indices.begin())
                                                      : -1;
}

Layout SignedPart::extract(const Layout& whole, const Flags& joinable) {
  const grid::Model& model = *whole.model;
  rows = marked(signed_rows_of(whole, joinable));
  Flags has_bus(whole.bus_count);
  Flags has_branch(whole.branches.size());
  has_bus.at(0) = 1;  // A site may have no signed station, but a network needs a bus.
  for (const RowIndex row : rows) {
    for (const solver::Term& term : whole.rows->terms(row)) {
      has_bus[term.bus] = 1;
      if (term.branch >= 0) has_branch[term.branch] = 1;
    }
  }
  buses = marked(has_bus);
  branches = marked(has_branch);

  auto part = std::make_shared<grid::Model>();
  std::vector<Complex> usual_voltages_pu;
  for (const BusIndex bus : buses) {
    if (!whole.usual_voltages_pu.empty()) usual_voltages_pu.push_back(whole.usual_voltages_pu[bus]);
    part->network.buses.push_back(model.network.buses[bus]);
    part->network.buses.back().zero_injection = find(rows, whole.rows->zero_injection_row(bus)) >= 0;
  }
  for (const BranchIndex index : branches) {
    grid::Branch& branch = part->network.branches.emplace_back(model.network.branches[index]);
    branch.from = find(buses, branch.from);
    branch.to = find(buses, branch.to);
  }
  part->tap_changers = grid::tap_changers_on(branches, model.tap_changers);

  std::vector<StationIndex> stations;
  for (StationIndex index = 0; index < std::ssize(model.stations); ++index) {
    if (!whole.is_signed(index)) continue;
    stations.push_back(index);
    part->stations.push_back(model.stations[index]);
    part->stations.back().first_channel = static_cast<ChannelIndex>(part->channels.size());
    const auto [first, last] = whole.channels_of(index);
    for (ChannelIndex original = first; original < last; ++original) {
      grid::Channel& channel = part->channels.emplace_back(model.channels[original]);
      channel.station = static_cast<StationIndex>(stations.size()) - 1;
      channel.bus = find(buses, channel.bus);
      channel.branch = find(branches, channel.branch);
    }
  }
  for (grid::BreakerIndex index = 0; index < std::ssize(model.breakers); ++index) {
    grid::Breaker breaker = model.breakers[index];
    breaker.station = find(stations, breaker.station);
    breaker.branch = find(branches, breaker.branch);
    if (breaker.station < 0 || breaker.branch < 0) continue;
    breakers.push_back(index);
    part->breakers.push_back(std::move(breaker));
  }
  return {std::move(part), std::move(usual_voltages_pu), !whole.controls_move};
}

}  // namespace meridian::estimation
