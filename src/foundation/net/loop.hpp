#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "base/bytes.hpp"
#include "base/precedence.hpp"
#include "base/time.hpp"

struct event;
struct event_base;

namespace meridian::net {

class Loop;
class LoopThread;

// A callback on a loop: a ready socket or a signal. It may be destroyed from its own callback.
class Event {
 public:
  enum class On { readable, writable, signal, rung };  // The last is for a descriptor that is never read.

  Event(Loop& loop, On on, int descriptor, std::function<void()> callback);
  Event(const Event&) = delete;
  Event& operator=(const Event&) = delete;
  ~Event();

  void start();  // Fires again and again until stopped.
  void stop();

 private:
  std::shared_ptr<std::function<void()>> callback_;
  event* event_;
};

// It too may be destroyed from its own callback.
class Timer {
 public:
  Timer(Loop& loop, std::function<void()> callback);
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { stop(); }

  void start_in(Duration delay);  // Fires once, replacing any earlier request.
  void stop();

 private:
  friend class Loop;
  using Agenda = std::multimap<Duration, Timer*>;  // By the steady clock.

  Loop& loop_;
  std::shared_ptr<std::function<void()>> callback_;
  std::optional<Agenda::iterator> entry_;
  std::uint64_t started_in_round_ = 0;
};

// One thread's event loop. Everything made on a loop belongs to that thread, and must go before the loop
// does. In each turn ready sockets are served before timers. An exception from a callback leaves run().
class Loop {
 public:
  Loop();
  ~Loop();

  void run();                             // Until stop().
  void run_turn();                        // Waits for something to happen, and serves it.
  void stop();                            // From any thread.
  void stop_on_signals();                 // SIGINT and SIGTERM; for one loop of a process.
  void post(std::function<void()> task);  // From any thread.

  // Runs at the end of this turn.
  void defer(std::function<void()> task) { deferred_.push_back(std::move(task)); }

  // What has been written and not yet sent. It waits until flush() or the end of the turn, so that several
  // messages share a system call and several streams can be served side by side.
  class Output {
   public:
    virtual ~Output() = default;
    [[nodiscard]] virtual std::size_t unsent_bytes() const = 0;
    virtual void transmit() = 0;  // Touches nothing but its own state, so any thread may call it.
    virtual void settle() = 0;    // Afterwards, on the loop's thread.
  };
  void add_output(std::shared_ptr<Output> output) { outputs_.push_back(std::move(output)); }
  // What nobody waits for isn't worth waking other threads.
  void flush(bool is_awaited = true);

  // Optional: calls the task with every index below the count, on several threads, and waits for them all.
  std::function<void(int count, const std::function<void(int)>& task)> in_parallel;

  // By the steady clock: all that had reached its sockets by then has been read, and handed to its handlers.
  [[nodiscard]] Duration read_through() const { return read_through_; }
  // For Backlog.
  [[nodiscard]] Duration turn_began() const { return turn_began_; }
  void note_unread(Duration since) { turn_read_through_ = std::min(turn_read_through_, since); }

  // run() sleeps this long after each turn, so that one wake-up serves many sockets.
  std::function<Duration()> nap;

  [[nodiscard]] event_base* base() const { return base_.get(); }
  // For TLS handshakes, which would stall this loop.
  Loop& helper();
  // The helper, unless dials are spread: then each of so many threads in turn. A handshake takes
  // milliseconds.
  Loop& next_dialler();
  void spread_dials_over(std::size_t threads) { diallers_.resize(std::max(diallers_.size(), threads)); }
  // Scratch space for reads; its content lasts until the callback returns.
  static constexpr std::size_t buffer_bytes = 256 << 10;
  Bytes cipher_buffer, plain_buffer;

 private:
  friend class Event;
  friend class Timer;
  bool set_alarm();
  void serve_sockets(bool may_wait);
  void run_timers();
  void run_posted();
  void run_deferred();

  std::unique_ptr<event_base, void (*)(event_base*)> base_;
  int doorbell_, alarm_;
  std::unique_ptr<Event> doorbell_event_, alarm_event_;
  Timer::Agenda timers_;
  std::optional<Duration> alarm_at_;
  std::uint64_t timer_round_ = 0;
  Duration read_through_, turn_began_{}, turn_read_through_{};
  int events_in_turn_ = 0, events_in_turn_most_ = 0;
  std::vector<std::unique_ptr<Event>> signal_events_;
  std::mutex posted_mutex_;
  std::vector<std::function<void()>> posted_;
  std::vector<std::function<void()>> deferred_;
  std::vector<std::shared_ptr<Output>> outputs_;
  std::atomic<bool> stopping_ = false;
  std::exception_ptr failure_;
  std::unique_ptr<LoopThread> helper_;
  std::vector<std::unique_ptr<LoopThread>> diallers_;  // Each is null until its first dial.
  std::size_t dials_ = 0;
};

// A loop with a thread of its own.
class LoopThread {
 public:
  explicit LoopThread(const std::string& name, Precedence precedence = Precedence::ordinary);
  ~LoopThread() { join(); }

  Loop& loop() { return loop_; }
  // Stops the thread. What was made on the loop may then be destroyed from the caller's thread.
  void join();

 private:
  Loop loop_;
  std::thread thread_;
};

// What the calling thread has used.
Duration thread_cpu_time();

// Time that never steps, from an arbitrary start.
inline Duration steady_clock() {
  return std::chrono::floor<Duration>(std::chrono::steady_clock::now().time_since_epoch());
}

}  // namespace meridian::net
