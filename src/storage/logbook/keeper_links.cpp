#include "logbook/keeper_links.hpp"

#include "site/identifies.hpp"

namespace meridian::logbook {
namespace {

constexpr Duration redial_interval = 1s, keeper_silence_max = 4 * Ask::heartbeat;

}  // namespace

KeeperLinks::KeeperLinks(net::Loop& loop, site::SitePtr site, net::TlsPtr tls, std::size_t shard,
                         LinkListener& listener)
    : loop_(loop), site_(std::move(site)), tls_(std::move(tls)), shard_(shard), listener_(listener) {
  timer_.start_in(0ms);
}

void KeeperLinks::send(NodeId store, ByteView message) {
  if (const auto link = links_.find(store); link != links_.end() && link->second.is_open)
    link->second.stream->send(message);
}

void KeeperLinks::renew() {
  is_renewing_ = true;
  timer_.start_in(0ms);
}

void KeeperLinks::tend() {
  timer_.start_in(redial_interval);
  if (std::exchange(is_renewing_, false)) links_.clear();
  const std::vector<NodeId> wanted = keepers();
  std::erase_if(links_, [&](const auto& entry) {
    const bool has_left = std::ranges::count(wanted, entry.first) == 0;
    if (has_left) listener_.on_link_down(entry.first);
    return has_left;
  });
  for (const NodeId store : wanted) {
    if (net::steady_clock() >= links_[store].next_dial) dial(store);
  }
}

void KeeperLinks::dial(NodeId store) {
  Link& link = links_[store];
  if (link.stream) drop(store);
  const site::NodeSpec& node = *site_->find_node(store);
  const auto on_open = [this, &link, store, name = node.name] {
    if (!site::identifies(link.stream->peer(), Role::store, name, site_->revoked_serials)) return drop(store);
    link.is_open = true;
    listener_.on_link_up(store);
  };
  const auto on_message = [this, &link, store](ByteView message) {
    link.next_dial = net::steady_clock() + keeper_silence_max;
    listener_.on_message(store, message);
  };
  link.next_dial = net::steady_clock() + keeper_silence_max;
  link.stream = std::make_unique<net::Stream>(
      loop_, net::Address{node.host, node.link_port}, tls_,
      net::Stream::Handlers{.on_open = on_open,
                            .on_message = on_message,
                            .on_close = [this, store](const std::string&) { drop(store); }},
      net::Stream::Limits{});
}

void KeeperLinks::drop(NodeId store) {
  links_.at(store) = {};
  listener_.on_link_down(store);
}

}  // namespace meridian::logbook
