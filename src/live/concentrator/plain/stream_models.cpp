#include "concentrator/plain/stream_models.hpp"

#include <deque>
#include <limits>
#include <set>

#include "site/history/history.hpp"

namespace meridian::concentrator {
namespace {

// In the site's first model, which is the same on all its machines, for ever.
std::optional<devices::DeviceAddress> first_address_of(StationId id, const site::Site& site) {
  const grid::Model& model = *(site.history ? site.history->origin->models : site.models).front().model;
  const grid::StationIndex index = model.find_station(id);
  if (index < 0 || model.stations[index].address.empty()) return std::nullopt;
  try {
    return devices::parse_address(model.stations[index].address);
  } catch (const Error&) {
    return std::nullopt;
  }
}

std::optional<devices::DeviceAddress> readable_address_of(const grid::Station& station,
                                                          const site::NodeSpec& reader) {
  if (station.address.empty()) return std::nullopt;
  try {
    return full_address_of(station, reader);
  } catch (const Error&) {
    return std::nullopt;
  }
}

// A stream as one model has it.
struct StreamInModel {
  Slot from_slot = 0;
  std::vector<devices::WantedStation> stations;
  std::vector<StationId> ours;  // Those that list the reader.
};

// The stores go on taking a station's frames from its former reader for `grace` slots. Later ones would wait
// in its spool for ever.
std::vector<StreamHistory::Period> periods_of(const std::deque<StreamInModel>& models, Slot grace) {
  std::vector<StreamHistory::Period> periods;
  std::map<StationId, Slot> ours_until;
  for (auto model = models.begin(); model != models.end(); ++model) {
    const auto next = std::next(model);
    const Slot end = next != models.end() ? next->from_slot : std::numeric_limits<Slot>::max() - grace;
    for (const StationId id : model->ours) ours_until[id] = end + grace;
    std::set<Slot> starts{model->from_slot};
    for (const auto& [id, until] : ours_until) {
      if (until > model->from_slot && until < end) starts.insert(until);
    }
    for (const Slot start : starts) {
      StreamHistory::Period period{start};
      for (const devices::WantedStation& wanted : model->stations) {
        if (ours_until[wanted.station] > start) period.stations.push_back(wanted);
      }
      if (periods.empty() ? !period.stations.empty() : period.stations != periods.back().stations)
        periods.push_back(std::move(period));
    }
  }
  return periods;
}

}  // namespace

devices::DeviceAddress full_address_of(const grid::Station& station, const site::NodeSpec& reader) {
  devices::DeviceAddress address = devices::parse_address(station.address);
  address.stream_id = address.stream_id.value_or(station.id);
  if (address.transport == devices::Transport::push && address.data_port == 0)
    address.data_port = reader.c37118_port;
  return address;
}

// Devices may share a stream's id. A station's first has no tag, so that its sightings of any release agree.
devices::WantedStation wanted_at(const devices::DeviceAddress& address, const grid::Station& station,
                                 const site::Site& site) {
  devices::WantedStation wanted{station.id, address.pmu_id, address.acronym};
  if (address.transport == devices::Transport::sttp) {
    wanted.rate = station.rate;
    wanted.usual_rate = site.settings.rate.per_second;
    return wanted;
  }
  const std::optional<devices::DeviceAddress> first = first_address_of(station.id, site);
  if (const std::string device = address.device.text(); !first || first->device.text() != device)
    wanted.device_tag = Reader(sha256(as_bytes(device))).read<std::uint16_t>();
  wanted.first_pmu_id = first ? first->pmu_id.value_or(station.id) : station.id;
  return wanted;
}

std::map<std::string, StreamHistory> read_stream_histories(const site::Site& site,
                                                           const site::NodeSpec& reader,
                                                           std::map<std::string, Slot> first_slots) {
  std::map<std::string, StreamHistory> histories;
  if (!site.history) return histories;
  const Slot grace = site.settings.rate.slots_in(site::models_kept_for);
  const std::vector<site::ActivateModel> activations = site.history->models->activations_from(0);
  std::map<std::string, std::deque<StreamInModel>> models_of;
  for (auto last = activations.rbegin(); last != activations.rend() && !first_slots.empty(); ++last) {
    const grid::ModelPtr model = site.history->models->staged_model(last->hash);
    if (!model) continue;
    for (const auto& [name, slot] : first_slots) models_of[name].push_front({last->from_slot});
    for (const grid::Station& station : model->stations) {
      const std::optional<devices::DeviceAddress> address = readable_address_of(station, reader);
      if (!address) continue;
      const std::string name = devices::name_of_stream(*address);
      if (!first_slots.contains(name)) continue;
      StreamInModel& stream = models_of[name].front();
      stream.stations.push_back(wanted_at(*address, station, site));
      if (std::ranges::count(station.concentrators, reader.name) == 0) continue;
      stream.ours.push_back(station.id);
      histories.try_emplace(name, StreamHistory{*address});
    }
    std::erase_if(first_slots, [&](const auto& entry) {
      return histories.contains(entry.first) && last->from_slot <= entry.second - grace;
    });
  }
  for (auto& [name, history] : histories) history.periods = periods_of(models_of[name], grace);
  return histories;
}

}  // namespace meridian::concentrator
