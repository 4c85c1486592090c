#pragma once

#include <deque>
#include <list>
#include <map>

#include "net/loop.hpp"
#include "net/tls.hpp"

struct bufferevent;
struct evbuffer;
struct evconnlistener;

namespace meridian::net {

// Bounds the descriptors and the time that an HTTP port can cost its process, which libevent doesn't. A
// connection is a stranger's until a request on it has shown a credential.
//
// A few new connections wait here unread, and their addresses take turns. A burst waits behind them in the
// kernel's backlog. A flood would keep everyone else waiting there too, so the backlog is then drained, and
// the address with the most waiting connections loses its oldest.
class HttpDoor {
 public:
  static constexpr std::size_t strangers_max = 256;  // Beyond that the oldest is dropped.
  static constexpr Duration stranger_life = 10s;
  static constexpr std::size_t admitted_max = 2048;  // Beyond that users are treated as strangers.
  static constexpr int entries_per_round = 32;       // Each can cost a TLS handshake.
  static constexpr int arrivals_per_round = 256;     // Each costs a few system calls.
  static constexpr std::size_t waiting_max = 64;
  static constexpr int rounds_of_a_burst_max = 20;
  static constexpr Duration round = 50ms;

  // Within a second, it closes any connection that an authority let in which `tls` no longer has.
  HttpDoor(Loop& loop, TlsPtr tls);

  void guard(evconnlistener* listener) { listener_ = listener; }
  void enter(bufferevent* socket);
  bool admit(bufferevent* socket);
  [[nodiscard]] bufferevent* guest_with(const evbuffer* input) const;  // Null if there is none.
  [[nodiscard]] bool is_from_before_a_standstill(const bufferevent* socket);

 private:
  using Held = std::unique_ptr<bufferevent, int (*)(bufferevent*)>;  // Its descriptor stays open meanwhile.
  struct Guest {
    Held socket;
    Duration entered;
  };
  using Queues = std::map<std::uint32_t, std::deque<Held>>;  // By address, and oldest first. None is empty.

  void queue_arrivals();
  void serve_queues();
  void count_in_round(int& count);
  Held take_oldest(Queues::iterator queue);
  void next_round();
  void note_running();

  Loop& loop_;
  TlsPtr tls_;
  evconnlistener* listener_ = nullptr;
  std::shared_ptr<std::vector<Held>> arrived_ = std::make_shared<std::vector<Held>>();  // In this turn.
  Queues queues_;
  std::size_t waiting_ = 0;
  std::uint32_t last_served_ = 0;
  std::list<Guest> strangers_, admitted_;  // Oldest first.
  int arrivals_ = 0, entries_ = 0;         // In this round.
  int crowded_rounds_ = 0;                 // In a row.
  Timer timer_;
  Duration ran_at_ = steady_clock(), backlog_drained_at_ = Duration::min();
  Timer pulse_{loop_, [this] { note_running(); }};
};

}  // namespace meridian::net
