#include "operations/pmu_ids.hpp"

#include <thread>

#include "devices/address.hpp"
#include "node/status_links.hpp"
#include "operations/models/model_changes.hpp"
#include "operations/models/system_edits.hpp"

namespace meridian::operations {

void name_lone_pmus(changes::ChangeClient& change_client, const std::string& note, const Progress& progress) {
  const site::SitePtr site = change_client.site();
  const grid::ModelPtr active = active_model(*site);
  // By station and old address, as a model that waits may give the station another device.
  std::map<std::pair<StationId, std::string>, std::string> addresses;
  for (const nlohmann::json& answer : node::query_status(*site, site->nodes, change_client.tls())) {
    for (const nlohmann::json& lone : answer.value("unnamed_pmus", nlohmann::json::array())) {
      const grid::StationIndex index = active->find_station(lone.at("station").get<StationId>());
      if (index < 0) continue;
      const grid::Station& station = active->stations[index];
      if (station.address.empty() || devices::parse_address(station.address).pmu_id) continue;
      const char separator = station.address.find('?') == std::string::npos ? '?' : '&';
      addresses[{station.id, station.address}] =
          fmt::format("{}{}pmu={}", station.address, separator, lone.at("pmu").get<std::uint16_t>());
    }
  }
  if (addresses.empty()) return;
  const auto apply = [&](grid::Model& model) {
    for (grid::Station& station : model.stations) {
      if (const auto found = addresses.find({station.id, station.address}); found != addresses.end())
        station.address = found->second;
    }
  };
  const ModelEdit edit{naming_pmus, apply};
  edit_models(change_client, edit, {{}, note});
  for (const auto& [old, address] : addresses)
    progress(fmt::format("station {} is read from a PMU with another id, so its address is now {}", old.first,
                         address));
  std::this_thread::sleep_for(edit.notice + 1s);
}

}  // namespace meridian::operations
