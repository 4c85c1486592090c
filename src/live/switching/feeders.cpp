#include "switching/feeders.hpp"

#include <nlohmann/json.hpp>

#include "site/history/history.hpp"

namespace meridian::switching {
namespace {

// These ids are stored. Their low bits are the label's, so a user's heartbeats share an entry.
constexpr int label_bits = 20;
// Releases 0.4 and 0.5 kept one heartbeat for all feeders. It stands in until a feeder has its own.
constexpr PointId shared_heartbeat_id = 0;

PointId hash_of_name(std::string_view name) {
  const Digest hash = sha256(as_bytes("feeder " + std::string(name)));
  return Reader(hash).read<PointId>();
}

}  // namespace

PointId heartbeat_id(std::string_view user, std::string_view label) {
  return hash_of_name(user) >> label_bits << label_bits | hash_of_name(label) >> (64 - label_bits);
}

bool are_of_one_user(PointId heartbeat, PointId other) {
  return heartbeat >> label_bits == other >> label_bits;
}

Instant FeedState::heard() const {
  Instant earliest = Instant::max();
  for (const Feeder& feeder : feeders) earliest = std::min(earliest, feeder.heartbeat.time);
  return earliest;
}

std::vector<std::string> FeedState::stale_users(Instant now) const {
  std::vector<std::string> users;
  for (const auto& [user, beat] : feeders) {
    const bool is_stale = beat.quality != grid::Quality::good || to_seconds(now - beat.time) > beat.value;
    if (is_stale && std::ranges::count(users, user) == 0) users.push_back(user);
  }
  return users;
}

nlohmann::json FeedState::describe(Instant now) const {
  if (feeders.empty()) return nullptr;
  const std::vector<std::string> stale = stale_users(now);
  return {{"heard", format_time(heard())}, {"stale", !stale.empty()}, {"stale_feeders", stale}};
}

Feeders::Feeders(const site::Site& site) {
  users_[heartbeat_id("") >> label_bits] = "an operator's certificate";
  if (!site.history) return;
  for (const auto& [user, token] : site.history->tokens) users_[heartbeat_id(user) >> label_bits] = user;
}

const std::string* Feeders::user_of(PointId point) const {
  const auto found = users_.find(point >> label_bits);
  return found != users_.end() ? &found->second : nullptr;
}

FeedState Feeders::state_in(std::span<const Report> reports) const {
  FeedState state;
  bool has_own = false;
  for (const Report& report : reports) {
    const std::string* user = user_of(report.point);
    has_own |= user != nullptr;
    if (user != nullptr && !has_ended(report)) state.feeders.push_back({*user, report});
  }
  if (!has_own && !reports.empty() && reports.front().point == shared_heartbeat_id)
    state.feeders.push_back({"a feeder from before the upgrade", reports.front()});
  return state;
}

}  // namespace meridian::switching
