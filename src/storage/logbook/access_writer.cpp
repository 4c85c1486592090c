#include "logbook/access_writer.hpp"

#include <nlohmann/json.hpp>

#include "logbook/access_entries.hpp"
#include "logbook/book_client.hpp"
#include "site/cell_view.hpp"

namespace meridian::logbook {
namespace {

// The first shard to all of whose stores the node has links. A store follows its peers for its own copy.
std::vector<NodeId> access_keepers(const site::Site& site, const site::NodeSpec& self) {
  for (const site::Shard& shard : site.shards) {
    const auto is_linked = [&](NodeId store) {
      return store == self.id || site::have_business(site, self, *site.find_node(store));
    };
    const bool is_foreign = self.role == Role::store && std::ranges::count(shard.stores, self.id) == 0;
    if (!is_foreign && std::ranges::all_of(shard.stores, is_linked)) return shard.stores;
  }
  return site.shards.front().stores;
}

class AccessWriter final : public node::Node, Links {
 public:
  AccessWriter(node::Host& host, std::unique_ptr<node::Node> inner) : host_(host), inner_(std::move(inner)) {}

  void on_access(const site::Site& site, std::vector<node::AccessLine> lines) override {
    const site::NodeSpec* self = site.find_node(host_.self());
    if (self == nullptr) return;
    const std::vector<NodeId> before = std::exchange(keepers_, access_keepers(site, *self));
    for (const NodeId store : linked_) {
      const bool was_keeper = std::ranges::count(before, store) > 0;
      if (was_keeper != is_keeper(store))
        was_keeper ? client_.on_link_down(store) : client_.on_link_up(store);
    }
    std::vector<Entry> entries;
    entries.reserve(lines.size());
    for (node::AccessLine& line : lines) entries.push_back(entry_of({self->name, std::move(line)}));
    client_.put_all(std::move(entries));
  }

  void on_link_up(Instant now, node::Peer peer) override {
    if (peer.role == Role::store) linked_.insert(peer.id);
    if (peer.role == Role::store && is_keeper(peer.id)) client_.on_link_up(peer.id);
    inner_->on_link_up(now, peer);
  }

  void on_link_down(Instant now, node::Peer peer) override {
    if (peer.role == Role::store && linked_.erase(peer.id) > 0) client_.on_link_down(peer.id);
    inner_->on_link_down(now, peer);
  }

  void on_message(Instant now, node::Peer from, ByteView message) override {
    if (from.role == Role::store && kind_of(message) == AccessSynced::kind)
      return client_.on_message(from.id, message);
    inner_->on_message(now, from, message);
  }

  [[nodiscard]] nlohmann::json status(Instant now) const override {
    nlohmann::json answer = inner_->status(now);
    answer["unsaved_accesses"] = client_.unsaved();
    return answer;
  }

  void on_start(Instant now) override { inner_->on_start(now); }
  void on_stop() override { inner_->on_stop(); }
  void expect(std::span<const node::Peer> senders) override { inner_->expect(senders); }
  void on_wake(Instant now) override { inner_->on_wake(now); }
  void on_site(Instant now, site::SitePtr site) override { inner_->on_site(now, std::move(site)); }

 private:
  [[nodiscard]] bool is_keeper(NodeId store) const { return std::ranges::count(keepers_, store) > 0; }
  [[nodiscard]] std::vector<NodeId> keepers() const override { return keepers_; }
  void send(NodeId store, ByteView message) override { host_.send({Role::store, store}, message); }
  void renew() override {}  // Only readers ask for that.

  node::Host& host_;
  std::unique_ptr<node::Node> inner_;
  std::vector<NodeId> keepers_;
  std::set<NodeId> linked_;
  BookClient client_{*this, nothing_span, {}, Volume::access};
};

}  // namespace

std::unique_ptr<node::Node> with_access_writer(node::Host& host, std::unique_ptr<node::Node> inner) {
  return std::make_unique<AccessWriter>(host, std::move(inner));
}

}  // namespace meridian::logbook
