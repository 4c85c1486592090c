#pragma once

#include <map>
#include <unordered_map>

#include "frames/station_configuration.hpp"
#include "node/node.hpp"
#include "wire/frame_tap.hpp"

namespace meridian::concentrator {

// The users who forward stations' streams. They are few, and one that falls behind is dropped, so that they
// can't take the estimate's time or the backlog's memory.
class Taps {
 public:
  static constexpr std::size_t users_max = 16;

  explicit Taps(node::Host& host) : host_(host) {}

  void on_request(node::Peer user, const wire::TapRequest& request);
  void on_link_down(node::Peer peer) { users_.erase(peer); }
  [[nodiscard]] bool wants(StationId station) const;
  void add(const frames::StationConfiguration& configuration, const wire::FrameRecord& record);
  void tick();

 private:
  [[nodiscard]] bool has_place_for(node::Peer user) const;

  node::Host& host_;
  // Each one's stations, with the configuration that it was last sent.
  std::map<node::Peer, std::unordered_map<StationId, std::optional<wire::ConfigTag>>> users_;
  Bytes record_;
};

}  // namespace meridian::concentrator
