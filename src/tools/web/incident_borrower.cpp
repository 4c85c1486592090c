#include "web/incident_borrower.hpp"

#include "base/log.hpp"
#include "site/identifies.hpp"
#include "web/incident_file.hpp"
#include "wire/incidents.hpp"

namespace meridian::web {
namespace {

constexpr Duration retry_interval = 3s;
constexpr Duration time_to_end = Incidents::quiet_span + IncidentFile::save_interval_max + 1s;
constexpr Duration answer_time_max = 30s;

}  // namespace

Duration IncidentBorrower::lacks_until() const { return missed_at_ + time_to_end; }

void IncidentBorrower::poll(const site::SitePtr& site) {
  if (std::exchange(watched_since_, incidents_.watched_since()) != watched_since_) note_missed();
  for (const site::NodeSpec& node : site->nodes) {
    if (node.role != Role::gateway || node.relay || node.group != 0 || node.name == self_) continue;
    Question& question = questions_[node.name];
    if (question.answered_at < lacks_until() && net::steady_clock() >= question.next_try)
      ask(site, node, question);
  }
}

void IncidentBorrower::ask(const site::SitePtr& site, const site::NodeSpec& node, Question& question) {
  const auto on_message = [this, site, name = node.name, &question](ByteView message) {
    if (!site::identifies(question.stream->peer(), Role::gateway, name, site->revoked_serials))
      return question.stream.reset();
    if (!std::exchange(question.is_sent, true)) question.stream->send(encode(wire::IncidentsRequest{}));
    if (kind_of(message) != wire::IncidentsReply::kind) return;
    try {
      if (const ByteView file = decode<wire::IncidentsReply>(message).file; !file.empty())
        incidents_.adopt(file);
    } catch (const Malformed& error) {
      log::warn("can't read the incidents of {}: {}", name, error.what());
    }
    question.answered_at = net::steady_clock();
    question.next_try = question.answered_at + retry_interval;
    question.stream.reset();
  };
  const auto on_close = [&question](const std::string&) {
    question.next_try = net::steady_clock() + retry_interval;
  };
  question = {
      std::make_unique<net::Stream>(loop_, net::Address{node.host, node.link_port}, tls_,
                                    net::Stream::Handlers{.on_message = on_message, .on_close = on_close},
                                    net::Stream::Limits{}),
      net::steady_clock() + answer_time_max};
}

}  // namespace meridian::web
