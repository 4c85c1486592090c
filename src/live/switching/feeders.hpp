#pragma once

// A feeder is one program's link to one source of reports. It goes by its token's user, and by a label of its
// own choice. Each has a heartbeat, which is saved as a report is: its time is when the feeder last vouched
// for its points, and its value for how many seconds. The feed is fresh only while every feeder is.

#include <map>
#include <nlohmann/json_fwd.hpp>

#include "logbook/reports.hpp"
#include "site/site.hpp"

namespace meridian::switching {

using logbook::PointId;
using logbook::Report;

constexpr Duration usual_stale_after = 60s;
constexpr std::size_t feeders_of_a_user_max = 100;

// All who report with a certificate count as one user, whose name is empty.
PointId heartbeat_id(std::string_view user, std::string_view label = {});
bool are_of_one_user(PointId heartbeat, PointId other);

// A `stale_after` of zero says that the feeder has ended for good.
inline Report heartbeat(PointId id, Instant now, Duration stale_after = usual_stale_after) {
  return {id, now, static_cast<float>(to_seconds(stale_after))};
}
inline bool has_ended(const Report& heartbeat) { return heartbeat.value == 0; }

struct FeedState {
  struct Feeder {
    std::string user;
    Report heartbeat;
  };

  [[nodiscard]] Instant heard() const;  // From the feeder that has been silent longest.
  [[nodiscard]] std::vector<std::string> stale_users(Instant now) const;
  [[nodiscard]] nlohmann::json describe(Instant now) const;  // Null if there are no feeders.

  std::vector<Feeder> feeders;  // That haven't ended.
};

// Tells heartbeats among reports. Those of a user who has been removed no longer count.
class Feeders {
 public:
  Feeders() = default;
  explicit Feeders(const site::Site& site);

  [[nodiscard]] bool has_heartbeat(PointId point) const { return user_of(point) != nullptr; }
  [[nodiscard]] FeedState state_in(std::span<const Report> reports) const;

 private:
  [[nodiscard]] const std::string* user_of(PointId point) const;

  std::map<PointId, std::string> users_;  // By their heartbeats' common bits.
};

}  // namespace meridian::switching
