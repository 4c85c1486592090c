#include "scans/past_snapshots.hpp"

#include "client/derived.hpp"
#include "gateway/retelling.hpp"

namespace meridian::scans {
namespace {

void take_buses(const wire::BusColumns& columns, const wire::Switched& switched, cases::Snapshot& snapshot) {
  for (std::size_t bus = 0; bus < snapshot.buses.size(); ++bus) {
    if (bus < columns.size()) {
      snapshot.buses[bus] = columns.at(bus);
      continue;
    }
    const auto section = std::ranges::find(switched.sections, snapshot.model.network.buses[bus].number,
                                           &wire::BusSection::number);
    if (section != switched.sections.end()) snapshot.buses[bus] = section->state();
  }
  for (grid::BusIndex bus = 0; bus < std::ssize(snapshot.buses); ++bus) {
    if (!snapshot.has_value(snapshot.joined_to[bus]))
      snapshot.buses[snapshot.joined_to[bus]] = snapshot.buses[bus];
  }
}

void take_settings(const client::Estimate& estimate, cases::Snapshot& snapshot) {
  grid::Network& network = snapshot.model.network;
  const grid::SwitchingState switching = estimate.switched.state();
  for (const grid::Position& position : switching.positions()) {
    if (position.quality == grid::Quality::invalid) continue;
    if (position.device == grid::Device::tap) network.branches.at(position.index).tap = position.value;
    if (position.device == grid::Device::shift)
      network.branches.at(position.index).shift_rad = position.value;
    if (position.device == grid::Device::shunt && !snapshot.is_rearranged.at(position.index))
      network.buses[position.index].shunt_pu.imag(position.value);
  }
  for (std::size_t index = 0;
       const wire::TapSetting* setting : estimate.taps.by_branch(network.branches.size())) {
    const grid::Branch& branch = network.branches[index];
    if (setting != nullptr)
      snapshot.tap_moves[index] = setting->phasor() / std::polar(branch.tap, branch.shift_rad);
    ++index;
  }
}

void take_unused_channels(const std::vector<wire::NamedFinding>& findings, cases::Snapshot& snapshot) {
  const grid::Model& model = *snapshot.whole;
  for (const wire::NamedFinding& finding : findings) {
    const grid::StationIndex index = model.find_station(finding.station);
    if (finding.subject > estimation::Subject::channel || index < 0 ||
        finding.verdict == estimation::Verdict::flagged)
      continue;
    const grid::Station& station = model.stations[index];
    for (auto channel = station.first_channel; channel < station.first_channel + station.channel_count;
         ++channel) {
      if (finding.subject == estimation::Subject::station || model.channels[channel].name == finding.name)
        snapshot.is_used[channel] = false;
    }
  }
}

}  // namespace

cases::Snapshot snapshot_of(const grid::ModelPtr& model, const client::Estimate& estimate) {
  const grid::ArrangementPtr arrangement = estimate.switched.arrangement_of(*model);
  cases::Snapshot snapshot =
      cases::blank_snapshot(model, estimate.time, arrangement ? arrangement->structure : grid::Structure{});
  take_buses(client::in_model_order(estimate, *model), estimate.switched, snapshot);
  take_settings(estimate, snapshot);
  take_unused_channels(estimate.findings, snapshot);

  std::vector<bool> closed = client::FlowCalculator(model).branch_states(estimate.findings).closed;
  std::vector<grid::Branch>& branches = snapshot.model.network.branches;
  // Readings may overrule SCADA, but only where they reach.
  for (const auto& [branch, report] : arrangement ? arrangement->reported : grid::Arrangement{}.reported) {
    if (report != grid::Report::unknown &&
        !(snapshot.has_value(branches[branch].from) && snapshot.has_value(branches[branch].to)))
      closed[branch] = report == grid::Report::closed;
  }
  for (std::size_t index = 0; grid::Branch & branch : branches)
    branch.in_service = closed[index++] && snapshot.joined_to[branch.from] != snapshot.joined_to[branch.to];
  return snapshot;
}

std::optional<cases::Snapshot> archived_snapshot(archive::ArchiveReader& reader, Instant time,
                                                 archive::Completeness* completeness) {
  const site::SitePtr site = reader.site();
  const Slot last = site->settings.rate.at_or_before(time + 1us);  // Printed times are rounded.
  std::optional<client::Estimate> best;
  grid::ModelPtr its_model;
  const auto is_whole = [](const client::Estimate& estimate) {
    return std::ranges::count(estimate.cells, 0U, &client::CellOutcome::version) == 0;
  };
  for (const Slot first : {last, site->settings.rate.at_or_before(time - 1s)}) {
    gateway::Retelling retelling(
        *site, {}, [&](const client::Estimate& estimate, const grid::ModelPtr& model) {
          if (estimate.mark != wire::Mark::first || (best && is_whole(*best) && !is_whole(estimate))) return;
          best = estimate;
          its_model = model;
        });
    const archive::Completeness read =
        reader.read_estimates({first, last + 1}, [&](Slot slot, std::uint32_t version, ByteView bytes) {
          if (version > 1 || retelling.add(bytes)) return;
          throw Error("the estimate of {} names a model that this site doesn't know",
                      format_time(site->settings.rate.time_of(slot)));
        });
    retelling.finish();
    // That one was decided, so no other reader can find another.
    if (best && is_whole(*best) && best->slot == last) break;
    if (completeness != nullptr && first != last) completeness->add(read);
  }
  return best ? std::optional(snapshot_of(its_model, *best)) : std::nullopt;
}

}  // namespace meridian::scans
