#include "operations/access/station_lives.hpp"

#include <ranges>

#include "operations/access/credentials.hpp"

namespace meridian::operations {

std::vector<Identity> stations_removed_by(const site::Site& site, const Digest& change) {
  std::vector<Identity> removed;
  const auto found = std::ranges::find(site.history->changes, change, &site::Change::id);
  if (found == site.history->changes.end() || (*found)->has_any<site::NoteCertificate>()) return removed;
  for (const auto& [holder] : (*found)->all<site::RevokeCertificate>()) {
    if (holder.role == Role::station) removed.push_back(holder);
  }
  return removed;
}

std::set<std::string> serials_of_current_stations(const site::Site& site) {
  // A station goes by the serial number of its first certificate.
  std::map<std::string, std::string> firsts;  // By serial number.
  std::map<std::string, std::string> latest;  // By holder.
  for (const trust::CertificateFacts& facts : read_first_certificates(site)) {
    latest[holder_name(facts.identity)] = firsts[facts.identity.serial] = facts.identity.serial;
  }
  for (const site::ChangePtr& change : site.history->changes) {
    if (site.history->void_changes.contains(change->id)) continue;
    std::map<std::string, std::string> returning;
    for (const auto& undoing : change->all<site::EndModelChange>()) {
      for (const Identity& old : stations_removed_by(site, undoing.change)) returning[old.name] = old.serial;
    }
    for (const auto& [holder, expires] : change->all<site::NoteCertificate>()) {
      if (holder.role != Role::station) continue;
      std::string& station = latest[holder_name(holder)];
      if (returning.contains(holder.name)) {
        station = firsts[returning.at(holder.name)];
      } else if (change->has_any<site::StageModel, site::ActivateModel>()) {
        station = holder.serial;
      }
      firsts[holder.serial] = station;
    }
  }
  const auto stations = std::views::values(latest);
  const std::set<std::string> current(stations.begin(), stations.end());
  std::set<std::string> serials;
  for (const auto& [serial, first] : firsts) {
    if (current.contains(first)) serials.insert(serial);
  }
  return serials;
}

}  // namespace meridian::operations
