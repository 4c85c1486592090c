#include "concentrator/plain/coming_publishers.hpp"

#include "base/log.hpp"
#include "concentrator/plain/stream_models.hpp"
#include "site/history/history.hpp"

namespace meridian::concentrator {

int rank_on_list(const site::Site& site, NodeId self, const grid::Station& station) {
  int better = 0;
  for (const std::string& concentrator : station.concentrators) {
    const site::NodeSpec* node = site.find_node(concentrator);
    if (node != nullptr && node->id == self) break;
    if (node != nullptr && !node->banned && !node->draining) ++better;
  }
  return better;
}

wire::ModelPrepared ComingPublishers::prepare(const site::SitePtr& site, const std::string& name) {
  const std::vector<site::StageModel>& staged = site->history->models->staged();
  const auto found = std::ranges::find(staged, name, &site::StageModel::name);
  // Its staging may still be on its way here.
  if (found == staged.end()) return {};
  const Digest hash = found->hash;
  expiry_.start_in(2 * wire::PrepareModel::patience);
  if (model_ != hash && !is_unpacking_) {
    model_ = hash;
    is_unpacking_ = true;
    const auto stations = std::make_shared<std::vector<grid::Station>>();
    unpacking_.submit(
        [site, hash, stations] {
          try {
            *stations = site->history->models->staged_model(hash)->stations;
          } catch (const Error& error) {
            log::warn("a staged model can't be read: {}", error.what());
          }
        },
        [this, site, stations](Instant) {
          is_unpacking_ = false;
          subscribe(*site, *stations);
        });
  }
  if (is_unpacking_) return {};
  wire::ModelPrepared answer{.is_done = true};
  for (const auto& [stream, stations] : listed_) {
    const auto coming = readers_.find(stream);
    const devices::Source* present = find_present_(stream).reader;
    const bool is_coming = coming != readers_.end();
    const bool is_ready =
        (is_coming && coming->second->is_connected()) || (present != nullptr && present->is_connected());
    answer.is_done &= !is_coming || coming->second->is_connected() || !coming->second->trouble().empty();
    for (const devices::WantedStation& wanted : stations) {
      if (is_ready) answer.ready.push_back(wanted.station);
    }
  }
  return answer;
}

void ComingPublishers::subscribe(const site::Site& site, const std::vector<grid::Station>& stations) {
  readers_.clear();
  listed_.clear();
  const site::NodeSpec* self = site.find_node(host_.self());
  if (self == nullptr || self->draining || self->banned) return;
  std::map<std::string, std::vector<devices::WantedStation>> wanted;
  for (const grid::Station& station : stations) {
    if (std::ranges::count(station.concentrators, self->name) == 0) continue;
    const std::optional<devices::DeviceAddress> address = devices::publisher_at(station.address);
    if (!address) continue;
    const std::string stream = devices::name_of_stream(*address);
    listed_[stream].push_back({station.id});
    if (rank_on_list(site, self->id, station) >= station.paths || find_present_(stream).stays) continue;
    wanted[stream].push_back(wanted_at(*address, station, site));
    if (readers_.contains(stream)) continue;
    readers_[stream] = std::make_unique<devices::SttpReader>(
        *host_.loop(), devices::PublisherLink::Settings{*address, site.folder},
        devices::SttpReader::Handlers{[](const auto&) {}, [](const auto&) {}});
  }
  for (const auto& [stream, reader] : readers_) reader->want(wanted[stream]);
}

std::unique_ptr<devices::SttpReader> ComingPublishers::take(const std::string& stream) {
  auto entry = readers_.extract(stream);
  if (!entry) return nullptr;
  model_.reset();  // It may be rolled back, and prepared again.
  return std::move(entry.mapped());
}

}  // namespace meridian::concentrator
