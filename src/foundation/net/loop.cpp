#include "net/loop.hpp"

#include <event2/event.h>
#include <pthread.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <csignal>
#include <utility>

#include "base/error.hpp"
#include "base/trace.hpp"

namespace meridian::net {
namespace {

// The loop whose callbacks are running on this thread; exceptions mustn't unwind through libevent.
thread_local Loop* running_loop = nullptr;

event_base* make_base() {
  event_config* config = event_config_new();
  event_config_set_flag(config, EVENT_BASE_FLAG_NOLOCK | EVENT_BASE_FLAG_NO_CACHE_TIME);
  event_base* base = event_base_new_with_config(config);
  event_config_free(config);
  if (base == nullptr) throw Error("can't make an event loop: too many open files");
  return base;
}

short flags_of(Event::On on) {
  if (on == Event::On::rung) return EV_READ | EV_ET | EV_PERSIST;
  if (on == Event::On::signal) return EV_SIGNAL | EV_PERSIST;
  return (on == Event::On::readable ? EV_READ : EV_WRITE) | EV_PERSIST;
}

}  // namespace

Event::Event(Loop& loop, On on, int descriptor, std::function<void()> callback)
    : callback_(std::make_shared<std::function<void()>>(std::move(callback))) {
  const auto fire = [](evutil_socket_t, short, void* self) {
    const auto held = static_cast<Event*>(self)->callback_;
    ++running_loop->events_in_turn_;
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

void Event::stop() { event_del(event_); }

Timer::Timer(Loop& loop, std::function<void()> callback)
    : loop_(loop), callback_(std::make_shared<std::function<void()>>(std::move(callback))) {}

void Timer::start_in(Duration delay) {
  stop();
  constexpr Duration delay_max = std::chrono::years{100};
  entry_ = loop_.timers_.emplace(steady_clock() + std::clamp(delay, Duration{0}, delay_max), this);
  started_in_round_ = loop_.timer_round_;
}

void Timer::stop() {
  if (entry_) loop_.timers_.erase(*std::exchange(entry_, std::nullopt));
}

Loop::Loop()
    : base_(make_base(), event_base_free),
      doorbell_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)),
      alarm_(timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC)),
      read_through_(steady_clock()) {
  if (doorbell_ < 0 || alarm_ < 0) {
    close(std::max(doorbell_, alarm_));
    throw Error("can't make an event loop: too many open files");
  }
  doorbell_event_ = std::make_unique<Event>(*this, Event::On::rung, doorbell_, [this] { run_posted(); });
  doorbell_event_->start();
  alarm_event_ = std::make_unique<Event>(*this, Event::On::rung, alarm_, [this] { alarm_at_.reset(); });
  alarm_event_->start();
}

Loop::~Loop() {
  helper_.reset();  // It posts here, and so do these.
  diallers_.clear();
  doorbell_event_.reset();
  alarm_event_.reset();
  close(alarm_);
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
  serve_sockets(!had_work && set_alarm());
  run_timers();
  run_deferred();
}

void Loop::serve_sockets(bool may_wait) {
  // Before the kernel is asked, as the process may stand still at any moment after that.
  turn_began_ = turn_read_through_ = steady_clock();
  events_in_turn_ = 0;
  Loop* outer = std::exchange(running_loop, this);
  event_base_loop(base(), may_wait ? EVLOOP_ONCE : EVLOOP_ONCE | EVLOOP_NONBLOCK);
  running_loop = outer;
  if (failure_) std::rethrow_exception(std::exchange(failure_, nullptr));
  // libevent's list of ready sockets grows only once it has been full, so a record turn may have missed some.
  if (events_in_turn_ > events_in_turn_most_) return void(events_in_turn_most_ = events_in_turn_);
  read_through_ = std::max(read_through_, turn_read_through_);
}

// False if a timer is due already. libevent's own precise timers would cost a system call in every turn.
bool Loop::set_alarm() {
  if (timers_.empty()) return true;
  const Duration due = timers_.begin()->first;
  const Duration delay = due - steady_clock();
  if (delay <= 0us) return false;
  const itimerspec setting{.it_value = {delay / 1s, delay % 1s / 1ns}};
  if (std::exchange(alarm_at_, due) != due) timerfd_settime(alarm_, 0, &setting, nullptr);
  return true;
}

// One that is started meanwhile waits for the next turn, so that sockets are never starved.
void Loop::run_timers() {
  const Duration now = steady_clock();
  ++timer_round_;
  while (!timers_.empty()) {
    const auto [due, timer] = *timers_.begin();
    if (due > now || timer->started_in_round_ == timer_round_) return;
    timer->stop();
    const auto held = timer->callback_;
    (*held)();
  }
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

Loop& Loop::next_dialler() {
  if (diallers_.empty()) return helper();
  std::unique_ptr<LoopThread>& thread = diallers_[dials_++ % diallers_.size()];
  if (!thread) thread = std::make_unique<LoopThread>("dialer", Precedence::connecting);
  return thread->loop();
}

void Loop::run_posted() {
  std::unique_lock lock(posted_mutex_);
  const auto tasks = std::exchange(posted_, {});
  lock.unlock();
  for (const auto& task : tasks) task();
}

void Loop::flush(bool is_awaited) {
  if (outputs_.empty()) return;
  const trace::Spell spell(&trace::Clocks::sending);
  // A system call costs about what encrypting and copying 20 KB does, and waking a thread ten times that.
  constexpr std::size_t call_cost_bytes = 20 << 10;
  std::size_t cost_bytes = 0;
  for (const auto& output : outputs_) cost_bytes += call_cost_bytes + output->unsent_bytes();
  if (is_awaited && in_parallel && cost_bytes > 20 * call_cost_bytes) {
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
