#include "node/session.hpp"

#include <nlohmann/json.hpp>

#include "node/link_messages.hpp"

namespace meridian::node {

bool identifies(const Identity& peer, const site::NodeSpec& node, const site::Site& site) {
  return peer.role == node.role && peer.name == node.name && !site.revoked_serials.contains(peer.serial);
}

Session::Session(const site::Site& site, const site::NodeSpec& node, net::TlsPtr tls)
    : name_(node.name),
      stream_(loop_, {node.host, node.link_port}, std::move(tls),
              {.on_open =
                   [this, node, revoked = site::Site{.revoked_serials = site.revoked_serials}] {
                     if (!identifies(stream_.peer(), node, revoked))
                       failure_ = "it showed the wrong credential";
                   },
               .on_message =
                   [this](ByteView message) {
                     if (!failure_) received_.emplace_back(message.begin(), message.end());
                   },
               .on_close = [this](const std::string& cause) { failure_ = cause; }},
              {}) {}

void Session::send(ByteView message, Duration timeout) {
  wait_until([this] { return stream_.is_open() && !failure_; }, timeout);
  stream_.send(message);
  stream_.flush();
  wait_until([this] { return stream_.queued_bytes() == 0; }, timeout);
}

Bytes Session::receive(Duration timeout) {
  wait_until([this] { return !received_.empty(); }, timeout);
  Bytes message = std::move(received_.front());
  received_.pop_front();
  return message;
}

void Session::wait_until(const std::function<bool()>& condition, Duration timeout) {
  bool expired = false;
  net::Timer timer(loop_, [&] { expired = true; });
  timer.start_in(timeout);
  while (!condition()) {
    if (failure_) throw Error("{}: {}", name_, *failure_);
    if (expired) throw Error("{}: no answer in {} s", name_, to_seconds(timeout));
    loop_.run_turn();
  }
}

std::vector<nlohmann::json> query_status(const site::Site& site, const std::vector<site::NodeSpec>& nodes,
                                         const net::TlsPtr& tls, Duration timeout) {
  net::Loop loop;
  std::vector<nlohmann::json> answers(nodes.size(), nlohmann::json{{"error", "no answer"}});
  std::vector<std::unique_ptr<net::Stream>> streams(nodes.size());
  std::size_t waiting = nodes.size();
  const auto settle = [&](std::size_t i, nlohmann::json answer) {
    answers[i] = answer.is_object() ? std::move(answer) : nlohmann::json{{"error", "unreadable answer"}};
    if (streams[i]->is_open()) answers[i]["serial"] = streams[i]->peer().serial;
    streams[i].reset();
    if (--waiting == 0) loop.stop();
  };
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    net::Stream::Handlers handlers{
        .on_open =
            [&, i] {
              if (identifies(streams[i]->peer(), nodes[i], site))
                return streams[i]->send(encode(StatusRequest{}));
              settle(i, {{"error", "it showed the wrong credential"}});
            },
        .on_message =
            [&, i](ByteView message) {
              if (kind_of(message) != StatusReply::kind) return;
              settle(i, nlohmann::json::parse(decode<StatusReply>(message).json, nullptr, false));
            },
        .on_close = [&, i](const std::string& cause) { settle(i, {{"error", cause}}); }};
    streams[i] =
        std::make_unique<net::Stream>(loop, net::Address{nodes[i].host, nodes[i].link_port}, tls,
                                      std::move(handlers), net::Stream::Limits{.message_bytes = 4 << 20});
  }
  net::Timer timer(loop, [&] { loop.stop(); });
  timer.start_in(timeout);
  if (waiting > 0) loop.run();
  return answers;
}

}  // namespace meridian::node
