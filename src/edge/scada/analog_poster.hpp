#pragma once

#include "scada/gateway_caller.hpp"
#include "scada/point_states.hpp"

namespace meridian::scada {

// Sends every analog to POST /api/v1/analogs every two seconds, if any has come since. It has requests of its
// own, so that no switch's report waits for a large table.
class AnalogPoster {
 public:
  AnalogPoster(net::Loop& loop, const site::Site& site, Access access, const PointStates& states,
               Duration lag);

  void offer();  // Call it after news, and a few times a second.

 private:
  bool take_answer(const std::string& status, const nlohmann::json& answer);

  const PointStates& states_;
  Duration lag_;
  GatewayCaller caller_;
  std::vector<std::string> unsent_;
  std::uint64_t news_taken_ = 0;
  Duration due_{};
  bool has_told_of_saving_ = false;  // Since the last failure.
  std::set<std::string> warnings_;
};

}  // namespace meridian::scada
