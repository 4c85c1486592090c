#pragma once

// Lets a store read the archive as any reader does, with blocking calls, over the links that it has.
//
// A task runs on a thread of its own, but only while a worker's job waits for it, and it gives way whenever
// it awaits a reply. To the host it is a series of ordinary jobs, so the seeded simulation runs it too.

#include <semaphore>
#include <thread>

#include "archive/reader/reader.hpp"
#include "node/node.hpp"

namespace meridian::store {

// Any request to read. It is answered as a user's would be.
struct Errand {
  static constexpr std::uint8_t kind = 0xCA;
  std::uint64_t link = 0;
  ByteView message;
  MERIDIAN_FIELDS(link, message)
};

struct ErrandReply : Errand {
  static constexpr std::uint8_t kind = 0xCB;
};

class Errands {
 public:
  // `send` takes an encoded Errand, for this store too. It is false if the store can't be reached.
  using Send = std::function<bool(Instant now, NodeId store, ByteView errand)>;
  Errands(node::Host& host, Send send) : host_(host), send_(std::move(send)) {}
  ~Errands();
  Errands(const Errands&) = delete;
  Errands& operator=(const Errands&) = delete;

  // One at a time. The task may throw Error, which is logged.
  void run(Instant now, node::Worker& worker, std::function<void()> task, std::function<void()> done);
  void on_reply(NodeId store, const ErrandReply& reply);
  void on_link_down(NodeId store);
  void on_tick();
  // Between tasks: whether it has yet to answer a request that was given up on.
  [[nodiscard]] bool is_backed_up(NodeId store) const { return unanswered_.contains(store); }

  // For the task.
  archive::ArchiveReader reader(site::SitePtr site, std::set<NodeId> stores);
  [[nodiscard]] std::uint64_t failures() const { return failures_; }  // Requests that got no proper reply.

 private:
  class Link;
  struct Stopped {};
  struct Request {
    NodeId store = 0;
    std::uint64_t link = 0;
    Bytes message;
  };

  void resume();
  void on_pause(Instant now);

  node::Host& host_;
  Send send_;

  // Only the node's thread uses these.
  node::Worker* worker_ = nullptr;
  std::function<void()> done_;
  std::multimap<std::uint64_t, Bytes> arrived_;  // By link. Empty for a failure.
  std::multimap<NodeId, std::uint64_t> unanswered_;
  std::vector<std::uint64_t> just_asked_;  // The task is woken once for all their replies.
  std::optional<Duration> paused_until_;

  // These belong to the task while it runs.
  std::function<void()> task_;
  Instant steady_zero_;  // The cluster's time when the steady clock read 0, as the task began.
  std::vector<Request> outbox_;
  std::multimap<std::uint64_t, Bytes> inbox_;
  std::uint64_t last_link_ = 0, awaited_link_ = 0, failures_ = 0;
  bool is_stopping_ = false;

  std::binary_semaphore may_run_{0}, has_paused_{0};
  std::thread thread_;
};

}  // namespace meridian::store
