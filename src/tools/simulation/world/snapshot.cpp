#include "simulation/world/snapshot.hpp"

#include <set>

#include "simulation/world/scada.hpp"

namespace meridian::simulation {
namespace {

using estimation::Reason;
using grid::StationIndex;
using Names = std::vector<std::string_view>;

Names concentrator_names(const grid::Model& model) {
  std::set<std::string_view> names;
  for (const grid::Station& station : model.stations) {
    names.insert(station.concentrators.begin(), station.concentrators.end());
  }
  return {names.begin(), names.end()};
}

NodeId id_among(const Names& names, std::string_view name) {
  return static_cast<NodeId>(std::ranges::lower_bound(names, name) - names.begin() + 1);
}

struct Copy {
  NodeId via = 0;
  Report report;
};

std::vector<Copy> arriving_copies(const World& world, const Moment& moment, StationIndex station,
                                  Duration wait, const Names& names) {
  if (!world.reports(station, moment.slot)) return {};
  Report report;
  world.report(moment, station, report);
  if (report.stamp != moment.slot) return {};

  const grid::Station& spec = world.model().stations[station];
  const Plot* owned = world.find(What::own_concentrator, station, moment.slot);
  std::vector<Copy> copies;
  for (int path = 0; path < spec.paths; ++path) {
    if (!world.link_up(station, path, moment.slot) || world.delay(station, path, moment.slot) > wait)
      continue;
    const bool named = path < std::ssize(spec.concentrators);
    Copy copy{named ? id_among(names, spec.concentrators[path]) : NodeId{0}, report};
    if (owned != nullptr && named && spec.concentrators[path] == owned->concentrator) {
      const Treachery& does = owned->event.treachery;
      if (spec.is_signed() && does.withhold_signed) continue;
      if (does.bend || does.equivocate) world.bend(*owned, moment, station, 1, copy.report);
      copy.report.forged |= copy.report.values_pu != report.values_pu;
    }
    copies.push_back(std::move(copy));
  }
  return copies;
}

void take_copies(const World& world, StationIndex station, const std::vector<Copy>& copies,
                 estimation::Readings& readings) {
  const Report& first = copies.front().report;
  readings.stations[station] = {.unusable = std::nullopt, .via = copies.front().via};
  std::ranges::copy(first.values_pu,
                    readings.values_pu.begin() + world.model().stations[station].first_channel);
  for (std::size_t i = 0; i < first.closed.size(); ++i) {
    readings.breakers[world.breakers_of(station)[i]] =
        first.closed[i] ? estimation::BreakerReading::closed : estimation::BreakerReading::open;
  }
  for (const Copy& other : std::span(copies).subspan(1)) {
    if (other.report.values_pu == first.values_pu) {
      readings.stations[station].also_via = other.via;
    } else {
      readings.rivals.push_back({station, other.via, other.report.values_pu});
    }
  }
}

void grade_copy(const World& world, const Moment& moment, StationIndex station, const Report& report,
                Snapshot& snapshot) {
  if (!report.forged && !report.faulty) return;
  snapshot.honesty[station] =
      std::max(snapshot.honesty[station], report.forged ? Honesty::forged : Honesty::faulty);
  Report sound;
  world.measure(moment, station, sound);
  const grid::ChannelIndex first = world.model().stations[station].first_channel;
  for (std::size_t i = 0; i < sound.values_pu.size(); ++i) {
    double& shift = snapshot.shift_sigmas[first + i];
    shift = std::max(
        shift, shift_sigmas(world.model().channels[first + i], report.values_pu[i], sound.values_pu[i]));
  }
}

}  // namespace

NodeId snapshot_id_of(const grid::Model& model, std::string_view concentrator) {
  return id_among(concentrator_names(model), concentrator);
}

Snapshot take_snapshot(const World& world, Slot slot, Duration wait, const IsLost& is_lost) {
  const grid::Model& model = world.model();
  const Moment moment = world.at(slot);
  const Names names = concentrator_names(model);
  Snapshot snapshot{estimation::Readings(model, world.rate().time_of(slot)), moment.voltages_pu(),
                    std::vector<Honesty>(model.stations.size()), std::vector<double>(model.channels.size())};
  for (StationIndex station = 0; station < std::ssize(model.stations); ++station) {
    std::vector<Copy> copies = arriving_copies(world, moment, station, wait, names);
    if (is_lost) std::erase_if(copies, [&](const Copy& copy) { return is_lost(station, copy.via); });
    if (copies.empty()) continue;
    const Plot* spoiler = world.find(What::bad_signatures, station, slot);
    if (spoiler != nullptr && !spoiler->event.genuine_follows) {
      snapshot.readings.stations[station].unusable =
          spoiler->event.trick == SignatureTrick::strip ? Reason::missing_signature : Reason::bad_signature;
      snapshot.honesty[station] = Honesty::forged;
      continue;
    }
    take_copies(world, station, copies, snapshot.readings);
    for (const Copy& copy : copies) grade_copy(world, moment, station, copy.report, snapshot);
  }
  if (model.network.equipment)
    snapshot.readings.arrangement = grid::arrange(model, reported_state(world, slot));
  return snapshot;
}

}  // namespace meridian::simulation
