#include "node/session.hpp"

#include "site/identifies.hpp"
#include "trust/certificates.hpp"

namespace meridian::node {

Session::Session(const site::Site& site, const site::NodeSpec& node, net::TlsPtr tls)
    : name_(node.name),
      stream_(loop_, {node.host, node.link_port}, std::move(tls),
              {.on_open =
                   [this, node, revoked = site.revoked_serials] {
                     const Identity& peer = stream_.peer();
                     if (site::identifies(peer, node.role, node.name, revoked)) return;
                     failure_ = "it showed the wrong credential";
                     is_from_before_restore_ = site::identifies(peer, node.role, node.name, {}) &&
                                               trust::epoch_of_node(peer.serial) < revoked.epoch;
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
    if (is_from_before_restore_)
      throw FromBeforeRestore("{}: its certificate is from before the restore", name_);
    if (failure_) throw Error("{}: {}", name_, *failure_);
    if (expired) throw Error("{}: no answer in {} s", name_, to_seconds(timeout));
    loop_.run_turn();
  }
}

}  // namespace meridian::node
