#include "node/http_port.hpp"

#include "net/run_on.hpp"
#include "site/history/history.hpp"

namespace meridian::node {

HttpPort::HttpPort(site::SitePtr site, const site::NodeSpec& self, const net::TlsPtr& tls, Metrics& metrics,
                   NoteAccess note_access, const MakeFrontend& make_frontend)
    : site_(std::move(site)), metrics_(metrics), note_access_(std::move(note_access)) {
  net::run_on(thread_.loop(), [&] {
    const auto may_send_scans = [this](std::string_view token, const std::optional<Identity>& peer) {
      const std::optional<Identity> user = token.empty() ? peer : site::authenticate_token(*site_, token);
      return frontend_ && user && may_report(*site_, *user) && is_in_force(*site_, *user, wall_clock());
    };
    server_.emplace(
        thread_.loop(), net::listening_address(self.host, self.http_port), site_->trial ? nullptr : tls,
        [this](const auto& exchange) { serve(exchange); }, may_send_scans);
    if (make_frontend) frontend_ = make_frontend(thread_.loop(), site_, self, tls);
    if (frontend_) frontend_->start(metrics_, note_access_);
  }).get();
}

HttpPort::~HttpPort() {
  net::run_on(thread_.loop(), [this] {
    frontend_.reset();
    server_.reset();
  }).wait();
  thread_.join();
}

void HttpPort::adopt_site(site::SitePtr site) {
  thread_.loop().post([this, site = std::move(site)] {
    site_ = site;
    if (frontend_) frontend_->on_site(site);
  });
}

void HttpPort::note_cut_off(bool is_cut_off) {
  thread_.loop().post([this, is_cut_off] {
    if (frontend_) frontend_->on_cut_off(is_cut_off);
  });
}

void HttpPort::note_machine_lead(Duration lead) {
  if (!frontend_ || (told_lead_ && abs(lead - *told_lead_) < 5ms)) return;
  told_lead_ = lead;
  thread_.loop().post([this, lead] {
    if (frontend_) frontend_->on_machine_lead(lead);
  });
}

void HttpPort::serve(const std::shared_ptr<net::HttpExchange>& exchange) {
  const auto& peer = exchange->peer;
  const bool allowed = site_->trial
                           ? exchange->names_loopback()
                           : peer && is_user(peer->role) && !site_->revoked_serials.contains(peer->serial);
  const std::string user = peer ? peer->name : allowed ? "trial" : "";
  if (exchange->path == "/metrics" && allowed) {
    note_access_({Access::Kind::sign_in, user, exchange->address, "metrics"});
    return exchange->respond(200, {{"Content-Type", "text/plain; version=0.0.4"}}, metrics_.render());
  }
  if (frontend_) return frontend_->on_request(exchange);
  if (!allowed) note_access_({Access::Kind::refusal, user, exchange->address, "HTTP: no user's certificate"});
  exchange->respond(allowed ? 404 : 403, {{"Content-Type", "text/plain"}},
                    "This node serves only /metrics, to holders of a user's certificate.\n");
}

}  // namespace meridian::node
