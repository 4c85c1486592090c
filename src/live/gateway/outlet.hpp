#pragma once

#include "gateway/link_width.hpp"
#include "net/mailbox.hpp"
#include "node/node.hpp"

namespace meridian::gateway {

// The way to one subscriber: a link of the host's, or a mailbox in this process.
class Outlet {
 public:
  Outlet(node::Host& host, node::Peer peer) : host_(&host), peer_(peer) {
    const Identity* identity = host.identity_of(peer);
    may_shed_ = identity == nullptr || identity->role != Role::gateway;
  }
  explicit Outlet(net::LocalLink link) : local_(std::move(link)) {}

  void send(const SharedBytes& message) {
    if (is_muted_) return;
    gathered_.push_back(message);
    gathered_bytes_ += message->size();
    if (!is_gathering_ || gathered_bytes_ >= gathered_bytes_max) send_gathered();
  }
  void send(const Message auto& message) { send(std::make_shared<const Bytes>(encode(message))); }

  // What `sending` sends waits for send_gathered(), or for the next message outside this, to share its write.
  auto gather(const auto& sending) {
    is_gathering_ = true;
    const auto result = sending();
    is_gathering_ = false;
    return result;
  }
  [[nodiscard]] std::size_t gathered_bytes() const { return gathered_bytes_; }
  void send_gathered() {
    for (const SharedBytes& message : gathered_)
      local_ ? local_->to_client->post(message, message->size()) : host_->send_shared(peer_, message);
    gathered_.clear();
    sent_bytes_ += gathered_bytes_;
    gathered_bytes_ = 0;
  }

  void mute() { is_muted_ = true; }  // For good.
  [[nodiscard]] bool is_muted() const { return is_muted_; }

  [[nodiscard]] std::size_t queued_bytes() const {
    return local_ ? local_->to_client->waiting_bytes() : host_->queued_bytes(peer_);
  }

  // On a thin link the kernel holds up to a second's worth, which the host's queue doesn't show.
  [[nodiscard]] std::size_t unsent_bytes() const {
    return local_ ? queued_bytes() : host_->unsent_bytes(peer_);
  }

  // As in LinkWidth. Another gateway, such as a relay, gets everything: all its subscribers would lose what
  // was shed.
  bool admits(Instant timestamp, Instant newest, Duration deadline, std::optional<double> rank) {
    if (width_.is_behind()) has_a_slow_reader();  // Shedding begins just after a read, with the window open.
    return !may_shed_ || width_.admits(timestamp,
                                       {host_->loop_time(), newest, deadline, sent_bytes_ + gathered_bytes_,
                                        [this] { return host_->undelivered_bytes(peer_) + gathered_bytes_; }},
                                       rank);
  }
  // Of a link that sheds. The window opens for a moment at each read, so a closed one is remembered.
  bool has_a_slow_reader() {
    const Instant now = host_->loop_time();
    // Shedding keeps the window open, so the verdict stands for as long as that goes on.
    if ((is_narrow() && abs(now - left_unread_at_) < slow_reader_span) || host_->is_left_unread(peer_))
      left_unread_at_ = now;
    return abs(now - left_unread_at_) < slow_reader_span;
  }
  void suspect_narrowness() { width_.suspect(); }
  [[nodiscard]] bool is_narrow() const { return width_.is_narrow(); }

  void hang_up() const {
    if (!local_) return host_->disconnect(peer_);
    local_->to_server->close();
    local_->to_client->post(nullptr);
  }

 private:
  static constexpr std::size_t gathered_bytes_max = 128
                                                    << 10;  // Past this, a write's cost is all in its bytes.
  static constexpr Duration slow_reader_span = 5s;

  node::Host* host_ = nullptr;
  node::Peer peer_;
  std::optional<net::LocalLink> local_;
  std::vector<SharedBytes> gathered_;
  std::size_t gathered_bytes_ = 0;
  std::uint64_t sent_bytes_ = 0;
  LinkWidth width_;
  Instant left_unread_at_;
  bool may_shed_ = false;
  bool is_gathering_ = false, is_muted_ = false;
};

}  // namespace meridian::gateway
