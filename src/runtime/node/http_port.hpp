#pragma once

#include "net/http_server.hpp"
#include "node/access.hpp"
#include "node/metrics.hpp"

namespace meridian::node {

// What a role serves beside its links. It is made, called and destroyed on the HTTP port's loop.
class Frontend {
 public:
  virtual ~Frontend() = default;
  virtual void start(Metrics& /*metrics*/, const NoteAccess& /*note_access*/) {}  // Before any other call.
  // Every request except one for /metrics that the port has already allowed.
  virtual void on_request(const std::shared_ptr<net::HttpExchange>& exchange) = 0;
  virtual void on_site(site::SitePtr site) = 0;
  virtual void on_cut_off(bool /*is_cut_off*/) {}  // See Host::note_cut_off.
  // This machine's clock over the cluster's time. The first call comes once three other nodes back that time.
  virtual void on_machine_lead(Duration /*lead*/) {}
};

using MakeFrontend =
    std::function<std::unique_ptr<Frontend>(net::Loop&, site::SitePtr, const site::NodeSpec&, net::TlsPtr)>;

// A node's HTTP port, on a thread of its own so that no request can delay the node. It is plain on a trial
// site; elsewhere it has TLS, and /metrics needs a user's certificate.
class HttpPort {
 public:
  // `make_frontend` may be empty.
  HttpPort(site::SitePtr site, const site::NodeSpec& self, const net::TlsPtr& tls, Metrics& metrics,
           NoteAccess note_access, const MakeFrontend& make_frontend);
  ~HttpPort();

  void adopt_site(site::SitePtr site);
  void note_cut_off(bool is_cut_off);
  void note_machine_lead(Duration lead);

 private:
  void serve(const std::shared_ptr<net::HttpExchange>& exchange);

  site::SitePtr site_;
  Metrics& metrics_;
  NoteAccess note_access_;
  net::LoopThread thread_{"http", Precedence::low};
  std::optional<net::HttpServer> server_;
  std::unique_ptr<Frontend> frontend_;
  std::optional<Duration> told_lead_;  // Only the node's thread uses it.
};

}  // namespace meridian::node
