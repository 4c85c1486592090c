#pragma once

#include <deque>
#include <map>

#include "base/error.hpp"
#include "net/loop.hpp"

namespace meridian::node {

// Serves users' requests on a node's own thread, without letting any of them hold up its real work.
//
// All users together get a short slice of each turn of the loop, and each credential a share of the thread's
// time, whatever it asks for. A request that can't be served at once waits, in its credential's order.
class UserTurns {
 public:
  using LinkId = std::uint32_t;

  static constexpr Duration slice = 2ms;
  static constexpr Duration burst = 250ms;  // What a credential may use ahead of its share.
  static constexpr std::size_t waiting_per_link_max = 1024;
  static constexpr std::size_t waiting_bytes_max = 64 << 20;  // Of one credential.

  // The share is one in `share_divisor`. `serve` must not throw Malformed.
  UserTurns(net::Loop& loop, int share_divisor, std::function<void(LinkId, ByteView request)> serve,
            std::function<Duration()> cost_clock = net::thread_cpu_time);

  // Throws Malformed if too many wait.
  void take(LinkId link, const std::string& serial, ByteView request);
  void forget(LinkId link);  // What it asked is not served.

 private:
  struct Waiting {
    LinkId link = 0;
    Bytes request;
  };
  struct Account {
    Duration paid_up_at{};  // On the steady clock: when its share has covered all that it has used.
    std::deque<Waiting> waiting;
    std::size_t waiting_bytes = 0;
  };

  [[nodiscard]] Duration due_at(const Account& account) const {
    return account.paid_up_at - share_divisor_ * burst;
  }
  void serve(Account& account, LinkId link, ByteView request);
  void begin_turn();

  int share_divisor_;
  std::function<void(LinkId, ByteView)> serve_;
  std::function<Duration()> cost_clock_;
  std::map<std::string, Account> accounts_;
  std::map<LinkId, std::size_t> waiting_counts_;
  Duration used_in_turn_{};
  bool has_asked_for_turn_ = false;  // Starting a timer again puts it off, even one that is due.
  net::Timer next_turn_;
};

}  // namespace meridian::node
