#pragma once

#include <bitset>
#include <map>

#include "agreement/member.hpp"
#include "switching/setting.hpp"

namespace meridian::estimator {

// Once an estimate has a new layout of buses, no replica goes back to the old one, and one that lacks the new
// solver loses its turns. So replicas tell each other when theirs is built, and change over together.
class PeerSolvers {
 public:
  struct Built {
    static constexpr std::uint8_t kind = 0xBF;  // Only a site of release 0.4 has a second layout.
    Digest model{}, layout{};
    MERIDIAN_FIELDS(model, layout)
  };

  PeerSolvers(node::Host& host, const agreement::Member& member) : host_(host), member_(member) {}

  // For a solver that is built here, and doesn't serve yet. To be asked at every tick while that is so.
  bool may_serve(const switching::Setting::Key& key);
  void on_built(agreement::Seat from, const Built& built);
  void end_tick();

 private:
  struct Layout {
    std::bitset<agreement::replica_count> built;
    Duration news_at{};  // Of the last replica to build it.
    bool was_asked_for = false, is_released = false;
  };

  node::Host& host_;
  const agreement::Member& member_;
  std::map<switching::Setting::Key, Layout> layouts_;
};

}  // namespace meridian::estimator
