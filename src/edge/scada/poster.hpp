#pragma once

#include <set>

#include "scada/gateway_caller.hpp"
#include "scada/point_states.hpp"
#include "switching/feeders.hpp"

namespace meridian::scada {

struct PosterOptions {
  net::TlsPtr tls;     // Null for a trial site, whose gateways speak plain HTTP.
  std::string token;   // May be empty if the certificate is an operator's.
  std::string feeder;  // Tells it from its user's other feeders.
  Duration stale_after = switching::usual_stale_after;
};

// Sends unsent reports to POST /api/v1/topology, one request at a time. When a gateway fails or is slow, the
// next one gets them, which is safe since a report that comes twice changes nothing.
class Poster {
 public:
  Poster(net::Loop& loop, const site::Site& site, PosterOptions options, PointStates& states);

  // Call it after news, and a few times a second. While `is_current`, the site is told that the feed lives.
  // Otherwise it is told only that this feeder exists, so that the feed is stale even if it never was
  // current. If the credential is refused before anything is saved, an Error leaves the loop.
  void offer(bool is_current);

 private:
  void post();
  [[nodiscard]] std::string body() const;
  bool take_answer(const std::string& status, const nlohmann::json& answer);
  void note_unknown(const nlohmann::json& answer);

  PosterOptions options_;
  PointStates& states_;
  GatewayCaller caller_;

  PointStates::Batch batch_;
  bool is_whole_ = false, ends_scan_ = false;  // Of the request that is under way.
  bool is_current_ = false;                    // As last offered.
  bool was_asked_for_scan_ = false;

  std::optional<Duration> saved_at_;
  bool has_told_of_saving_ = false;  // Since the last failure.
  std::set<std::size_t> unknown_rows_;
  std::optional<std::string> model_;  // The last that an answer named. Empty if answers have named none.
};

}  // namespace meridian::scada
