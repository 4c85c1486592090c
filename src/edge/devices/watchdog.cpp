#include "devices/watchdog.hpp"

#include <unistd.h>

#include <csignal>

#include "base/error.hpp"
#include "net/socket.hpp"

namespace meridian::devices {
namespace {

constexpr Duration last_words_time_max = 200ms;

void say_last_words(int /*signal*/, siginfo_t* cause, void* /*context*/) {
  if (cause->si_code != SI_TIMER) return;
  (*static_cast<std::function<void()>*>(cause->si_value.sival_ptr))();
  kill(getpid(), SIGKILL);
}

}  // namespace

Watchdog::Watchdog(net::Loop& loop, Duration limit, std::function<void()> last_words)
    : limit_(limit), last_words_(std::move(last_words)), loop_timer_(loop, [this] { postpone(); }) {
  struct sigaction action{};
  action.sa_sigaction = say_last_words;
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  sigaction(SIGRTMIN, &action, nullptr);
  add_timer(SIGRTMIN, limit);
  add_timer(SIGCONT, limit + 1ms);  // A stopped thread then wakes in the handler.
  add_timer(SIGKILL, limit + last_words_time_max);
  postpone();
}

Watchdog::~Watchdog() {
  for (const auto& [timer, delay] : kernel_timers_) timer_delete(timer);
}

void Watchdog::add_timer(int signal, Duration delay) {
  sigevent expiry{};
  expiry.sigev_notify = SIGEV_THREAD_ID;
  expiry._sigev_un._tid = gettid();  // The C library has no other name for it.
  expiry.sigev_signo = signal;
  expiry.sigev_value.sival_ptr = &last_words_;
  timer_t timer{};
  if (timer_create(CLOCK_MONOTONIC, &expiry, &timer) != 0)
    throw Error("no watchdog timer can be had: {}", net::describe_errno(errno));
  kernel_timers_.emplace_back(timer, delay);
}

void Watchdog::postpone() {
  for (const auto& [timer, delay] : kernel_timers_) {
    const itimerspec expiry{.it_value = {delay / 1s, std::chrono::nanoseconds(delay % 1s).count()}};
    timer_settime(timer, 0, &expiry, nullptr);
  }
  loop_timer_.start_in(limit_ / 10);
}

}  // namespace meridian::devices
