#include "net/loop.hpp"

#include <event2/event.h>
#include <pthread.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <csignal>
#include <utility>

#include "base/error.hpp"

namespace meridian::net {
namespace {

// The loop whose callbacks are running on this thread; exceptions mustn't unwind through libevent.
thread_local Loop* running_loop = nullptr;

event_base* make_base() {
  event_config* config = event_config_new();
  event_config_set_flag(
      config, EVENT_BASE_FLAG_NOLOCK | EVENT_BASE_FLAG_PRECISE_TIMER | EVENT_BASE_FLAG_NO_CACHE_TIME);
  event_base* base = event_base_new_with_config(config);
  event_config_free(config);
  if (base == nullptr) throw Error("can't make an event loop: too many open files");
  return base;
}

short flags_of(Event::On on) {
  if (on == Event::On::timer) return 0;
  if (on == Event::On::signal) return EV_SIGNAL | EV_PERSIST;
  return (on == Event::On::readable ? EV_READ : EV_WRITE) | EV_PERSIST;
}

}  // namespace

Event::Event(Loop& loop, On on, int descriptor, std::function<void()> callback)
    : callback_(std::make_shared<std::function<void()>>(std::move(callback))) {
  const auto fire = [](evutil_socket_t, short, void* self) {
    const auto held = static_cast<Event*>(self)->callback_;
    try {
      (*held)();
    } catch (...) {
      running_loop->failure_ = std::current_exception();
      event_base_loopbreak(running_loop->base());
    }
  };
  event_ = event_new(loop.base(), descriptor, flags_of(on), fire, this);
}

Event::~Event() { event_free(event_); }

void Event::start() { event_add(event_, nullptr); }

void Event::start_in(Duration delay) {
  const auto microseconds = std::max(delay, Duration{0}).count();
  const timeval timeout{microseconds / 1'000'000, microseconds % 1'000'000};
  event_add(event_, &timeout);
}

void Event::stop() { event_del(event_); }

Loop::Loop() : base_(make_base(), event_base_free), doorbell_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
  if (doorbell_ < 0) throw Error("can't make an event loop: too many open files");
  doorbell_event_ = std::make_unique<Event>(*this, Event::On::readable, doorbell_, [this] { run_posted(); });
  doorbell_event_->start();
}

Loop::~Loop() {
  helper_.reset();  // It posts here.
  doorbell_event_.reset();
  close(doorbell_);
}

void Loop::run() {
  while (!stopping_.exchange(false)) {
    run_turn();
    if (nap) std::this_thread::sleep_for(nap());
  }
}

void Loop::run_turn() {
  const bool had_work = !deferred_.empty() || !outputs_.empty();
  run_deferred();
  Loop* outer = std::exchange(running_loop, this);
  event_base_loop(base(), had_work ? EVLOOP_ONCE | EVLOOP_NONBLOCK : EVLOOP_ONCE);
  running_loop = outer;
  if (failure_) std::rethrow_exception(std::exchange(failure_, nullptr));
  run_deferred();
}

void Loop::stop() {
  stopping_ = true;
  post([] {});
}

void Loop::stop_on_signals() {
  for (const int signal : {SIGINT, SIGTERM}) {
    signal_events_.push_back(std::make_unique<Event>(*this, Event::On::signal, signal, [this] { stop(); }));
    signal_events_.back()->start();
  }
}

void Loop::post(std::function<void()> task) {
  std::unique_lock lock(posted_mutex_);
  posted_.push_back(std::move(task));
  const bool first = posted_.size() == 1;
  lock.unlock();
  if (first) eventfd_write(doorbell_, 1);
}

Loop& Loop::helper() {
  if (!helper_) helper_ = std::make_unique<LoopThread>("dialer", Precedence::connecting);
  return helper_->loop();
}

void Loop::run_posted() {
  eventfd_t rings = 0;
  eventfd_read(doorbell_, &rings);
  std::unique_lock lock(posted_mutex_);
  const auto tasks = std::exchange(posted_, {});
  lock.unlock();
  for (const auto& task : tasks) task();
}

void Loop::flush() {
  // A system call costs about what encrypting and copying 20 KB does, and waking a thread ten times that.
  constexpr std::size_t call_cost_bytes = 20 << 10;
  std::size_t cost_bytes = 0;
  for (const auto& output : outputs_) cost_bytes += call_cost_bytes + output->unsent_bytes();
  if (in_parallel && cost_bytes > 20 * call_cost_bytes) {
    in_parallel(static_cast<int>(outputs_.size()), [this](int index) { outputs_[index]->transmit(); });
  } else {
    for (const auto& output : outputs_) output->transmit();
  }
  for (const auto& output : outputs_) output->settle();
  outputs_.clear();
}

void Loop::run_deferred() {
  for (flush(); !deferred_.empty(); flush()) {
    for (const auto& task : std::exchange(deferred_, {})) task();
  }
}

LoopThread::LoopThread(const std::string& name, Precedence precedence)
    : thread_([this, name, precedence] {
        name_thread(name);
        set_precedence(precedence);
        // A TLS handshake writes to its socket without MSG_NOSIGNAL, and the program may be a subscriber's
        // own.
        sigset_t broken_pipe;
        sigemptyset(&broken_pipe);
        sigaddset(&broken_pipe, SIGPIPE);
        pthread_sigmask(SIG_BLOCK, &broken_pipe, nullptr);
        loop_.run();
      }) {}

void LoopThread::join() {
  if (!thread_.joinable()) return;
  loop_.stop();
  thread_.join();
}

Duration thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec / 1000};
}

}  // namespace meridian::net
