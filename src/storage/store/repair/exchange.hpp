#pragma once

#include "store/read/read_service.hpp"

namespace meridian::store {

// Sends read requests to several stores, this one included, and waits for all the replies.
//
// A store that still owes replies which were given up on is asked only once those have come. Otherwise
// impatience would lengthen the very queue that made it late.
class Exchange {
 public:
  // In the order of the requests; empty where a store was unable, was cut off or took too long.
  using Then = std::function<void(Instant now, std::vector<Bytes> replies)>;

  // A store has one for each. They share its links, so each numbers its requests in a range of its own.
  enum class Use : std::uint8_t { repair, lookout, surplus, audit, inventory };

  Exchange(node::Host& host, ReadService& own_reads, Use use)
      : host_(host), own_reads_(own_reads), last_id_(static_cast<std::uint64_t>(use) << 56) {}

  template <Message Request>
  void ask(Instant now, NodeId store, Request request) {
    request.id = ++last_id_;
    send(now, store, request.id, encode(request));
  }
  // `then` is never called from inside this call.
  void await(Instant now, Duration patience, Then then);
  void cancel();
  [[nodiscard]] bool is_waiting() const { return then_ != nullptr; }
  [[nodiscard]] bool is_backed_up(NodeId store) const { return given_up_.contains(store); }

  void on_reply(Instant now, NodeId store, ByteView reply);
  void on_link_down(NodeId store);
  void on_tick(Instant now);

 private:
  struct Call {
    NodeId store = 0;
    std::uint64_t id = 0;
    Bytes unsent;
    std::optional<Bytes> reply{};
  };

  void send(Instant now, NodeId store, std::uint64_t id, const Bytes& request);
  void send_unsent(Instant now, NodeId store);

  node::Host& host_;
  ReadService& own_reads_;
  std::uint64_t last_id_;
  ReadService::Asker asker_;
  std::vector<Call> calls_;
  std::multimap<NodeId, std::uint64_t> given_up_;  // The requests' ids.
  archive::Deadline patience_;
  Then then_;
};

}  // namespace meridian::store
