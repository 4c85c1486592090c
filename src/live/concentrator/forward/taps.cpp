#include "concentrator/forward/taps.hpp"

#include <algorithm>

namespace meridian::concentrator {
namespace {

constexpr std::size_t queued_bytes_max = 1 << 20;
constexpr std::size_t queued_bytes_a_station = 4 << 10;  // Besides: all their configurations go out at once.

}  // namespace

// A link with a renewed certificate must be served before the one that it replaces can go without a gap. So
// there are spare places, for users who hold one under another certificate.
bool Taps::has_place_for(node::Peer user) const {
  if (users_.size() < users_max) return true;
  const Identity* asker = host_.identity_of(user);
  return asker != nullptr && users_.size() < 2 * users_max &&
         std::ranges::any_of(
             users_,
             [&](const auto& entry) {
               const Identity* holder = host_.identity_of(entry.first);
               return holder != nullptr && holder->name == asker->name && holder->serial != asker->serial;
             });
}

void Taps::on_request(node::Peer user, const wire::TapRequest& request) {
  if (users_.contains(user)) throw Malformed("a link may ask only once");
  if (!has_place_for(user)) return void(host_.send(user, wire::TapAlive{false}));
  auto& stations = users_[user];
  for (const StationId station : request.stations) stations.try_emplace(station);
}

bool Taps::wants(StationId station) const {
  return std::ranges::any_of(users_, [&](const auto& user) { return user.second.contains(station); });
}

void Taps::add(const frames::StationConfiguration& configuration, const wire::FrameRecord& record) {
  for (auto& [user, stations] : users_) {
    const auto found = stations.find(record.station);
    if (found == stations.end()) continue;
    const bool is_known = std::exchange(found->second, record.config) == record.config;
    record_.clear();
    wire::append(record_, record);
    host_.send(user, wire::TapFrame{is_known ? ByteView{} : ByteView(configuration.frame), record_});
  }
}

void Taps::tick() {
  for (const auto& [user, stations] : users_) {
    host_.send(user, wire::TapAlive{});
    if (host_.queued_bytes(user) <= queued_bytes_max) continue;
    const std::size_t sending =
        std::ranges::count_if(stations, [](const auto& entry) { return entry.second.has_value(); });
    if (host_.queued_bytes(user) > queued_bytes_max + sending * queued_bytes_a_station)
      host_.disconnect(user);
  }
}

}  // namespace meridian::concentrator
