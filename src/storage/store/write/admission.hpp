#pragma once

#include <tsl/robin_map.h>

#include <random>
#include <unordered_map>

#include "archive/block.hpp"
#include "archive/deadline.hpp"
#include "archive/window_set.hpp"
#include "archive/writer/replicator.hpp"
#include "frames/proof.hpp"
#include "store/write/former_routes.hpp"

namespace meridian::store {

// Bytes that are earned at a steady rate, and can be saved up for a while.
struct Credit {
  double bytes = 0;
  Instant counted;

  void earn(Instant now, double bytes_per_second, Duration saved_for);
};

// Decides which frames a store takes from a concentrator, which may be an attacker's.
//
// Every cap and allowance belongs to one concentrator, so its forgeries use up only its own. An honest
// concentrator can be fed forgeries too, so a frame with a good signature or MAC is taken whatever came
// before it.
class Admission {
 public:
  static constexpr Duration ahead_max = 10s;
  static constexpr Duration backfill_max = std::chrono::days{30};

  // No concentrator may know the `seed`, by which frames are picked to be checked.
  explicit Admission(site::SitePtr site, std::uint64_t seed = 0);
  void on_site(site::SitePtr site);
  void set_former_routes(FormerRoutes routes);
  [[nodiscard]] Slot upgraded_from() const { return upgraded_from_; }  // To release 0.4.

  // The rules for one station's frames from one concentrator.
  struct Route {
    NodeId concentrator = 0;
    bool allowed = false;
    bool is_signed = false;
    std::uint8_t free_frames = 1;  // In a slot, by the rate that the operator stated.
    std::uint32_t frame_allowance_bytes = 0;
    Slot until = 0;  // It serves for earlier slots only.
    Credit credit;
    Credit unproved;                           // For a signed station's frames that fail their check.
    archive::Configuration configuration;      // The last one sent; null bytes if none.
    std::vector<archive::Configuration> kept;  // The latest last.
    std::array<archive::WindowSet, 2> opened;  // Lately, for frames and for sightings.

    void configure(ByteView sent);  // As in a StationConfiguration.
  };
  // Null unless the station may use this concentrator, or once could. It lasts until the site changes.
  Route* find_route(NodeId concentrator, StationId station);

  // Each of these returns `saved` if it has no objection.
  [[nodiscard]] archive::Outcome check_time(Instant now, Slot slot) const;
  // Before a block of the past is opened. While the credit is short, those that have had a turn wait for
  // those that haven't. Otherwise further copies of saved frames could hold up frames that no store has.
  archive::Outcome charge_for_opening(Instant now, Route& route, archive::BlockKey key);
  // For a frame that `block` lacks. `live` is false for backfill.
  archive::Outcome check_new_frame(Instant now, Route& route, const wire::FrameRecord& record,
                                   const archive::Configuration& configuration, const archive::Block* block,
                                   bool live);

 private:
  struct Sender {
    Credit credit;
    archive::Deadline second;
    int signature_checks_left = 0;  // In that second.
    archive::Deadline warned;
  };

  void lay_routes();
  // The route must have a share of its greatest credit left over.
  bool charge(Instant now, Route& route, std::size_t bytes, double share_left = 0);
  bool passes_spot_check(Instant now, Route& route, const wire::FrameRecord& record,
                         const archive::Configuration& configuration, std::size_t cost);
  bool may_check_signature(Instant now, NodeId concentrator);
  [[nodiscard]] bool is_genuine(const wire::FrameRecord& record,
                                const archive::Configuration& configuration) const;

  site::SitePtr site_;
  Slot upgraded_from_ = 0;
  FormerRoutes former_routes_;
  frames::Verifier verifier_;
  // Pointers keep the table small enough for the cache.
  tsl::robin_map<std::uint32_t, std::unique_ptr<Route>, archive::IdHash> routes_;
  std::unordered_map<NodeId, Sender> senders_;
  std::mt19937_64 random_;
};

}  // namespace meridian::store
