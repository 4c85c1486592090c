#pragma once

#include <nlohmann/json.hpp>
#include <set>

#include "net/stream.hpp"
#include "site/site.hpp"

namespace meridian::scada {

struct Access {
  net::TlsPtr tls;    // Null for a trial site, whose gateways speak plain HTTP.
  std::string token;  // May be empty if the certificate is an operator's.
};

// Posts to one route, one request at a time. When a gateway fails or is slow, the next one gets its turn.
// If the credential is refused before anything is taken, an Error leaves the loop.
class GatewayCaller {
 public:
  struct Route {
    std::string path, content_type;
    std::string cargo;  // For the log: "reports".
    Duration patience{};
  };
  struct Handlers {
    std::function<std::string()> body;  // Called once the connection is open.
    // False if it is a failure.
    std::function<bool(const std::string& status, const nlohmann::json& answer)> on_answer;
    std::function<void()> on_failure, on_idle;
  };

  GatewayCaller(net::Loop& loop, const site::Site& site, Access access, Route route, Handlers handlers);

  void post();
  [[nodiscard]] bool is_busy() const { return is_busy_; }  // With a request, or the pause after it.
  [[nodiscard]] const std::string& gateway() const { return gateways_.front().name; }

 private:
  void take_answer(const std::string& cause_of_end);
  void try_another(const std::string& cause);
  void end_request(Duration pause);

  net::Loop& loop_;
  Access access_;
  Route route_;
  Handlers handlers_;
  std::vector<site::NodeSpec> gateways_;  // The one in use comes first.
  std::unique_ptr<net::Stream> stream_;
  std::string answer_;
  net::Timer deadline_, pause_;
  bool is_busy_ = false, was_admitted_ = false;
  std::size_t failures_ = 0;  // In a row.
  std::set<std::string> failures_told_;
};

}  // namespace meridian::scada
