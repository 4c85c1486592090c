#include "base/team.hpp"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <bit>
#include <chrono>
#include <latch>
#include <thread>
#include <utility>
#include <vector>

#include "base/crowding.hpp"
#include "base/precedence.hpp"

namespace meridian {
namespace {

// Waking a thread costs tens of microseconds, so one with nothing to do looks for work about that long
// before it sleeps. This bounds what a burst wastes, and the time taken from others on a crowded machine.
constexpr std::chrono::microseconds spin_time{60};
constexpr std::chrono::microseconds standby_time{100};
// Where cores are short, looking for work keeps it from being done. Not looking at all costs more, in
// wake-ups.
constexpr std::chrono::microseconds crowded_time{15};
constexpr int preemption_memory = 2;  // In outermost standbys, which is to say timestamps.

// Calls of run() that can be shared out at once. One more than that runs on its caller alone.
constexpr int jobs_max = 16;

// std::atomic::wait would spin and yield before it sleeps, and yielding on a crowded machine gives away a
// whole time slice.
void sleep_while(std::atomic<int>& word, int value) {
  syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, value, nullptr, nullptr, 0);
}

void wake(std::atomic<int>& word, int threads) {
  syscall(SYS_futex, &word, FUTEX_WAKE_PRIVATE, threads, nullptr, nullptr, 0);
}

// Leaves the core's resources to its other hardware thread.
void relax() {
#ifdef __x86_64__
  __builtin_ia32_pause();
#endif
}

// Where a task stands among the others.
struct alignas(4) Rank {
  std::int16_t depth = 0;  // How many tasks it is inside, itself included.
  bool urgent = false;
};
thread_local Rank own_rank;
thread_local int seat = 0;  // Helpers are numbered from 1.

// No lock guards a job, since a helper that lost its core while holding one would stop everyone. Whoever
// lowers `unstarted` owns a task, and the job can't end or be reused before that task does; only then are
// the plain members read.
struct alignas(64) Job {
  std::atomic<int> unstarted{0};
  std::atomic<int> unfinished{0};
  std::atomic<Rank> task_rank{};
  std::atomic<bool> caller_asleep{false};
  std::atomic<bool> taken{false};
  std::atomic<std::uint64_t> unclaimed{0};  // A bit for each task, if there are `seats`.
  int seats = 0;
  int count = 0;
  const void* task = nullptr;
  void (*call)(const void*, int) = nullptr;

  // From the start of this thread's stretch, and then from the ends of the others'.
  int claim() {
    const auto below = [&](int place) { return (std::uint64_t{1} << (place * count / seats)) - 1; };
    const int own = seat % seats;
    while (true) {
      const std::uint64_t left = unclaimed.load();
      const std::uint64_t ours = left & below(own + 1) & ~below(own);
      const std::uint64_t earlier = left & below(own);
      const int index =
          ours != 0 ? std::countr_zero(ours) : 63 - std::countl_zero(earlier != 0 ? earlier : left);
      const std::uint64_t bit = std::uint64_t{1} << index;
      if ((unclaimed.fetch_and(~bit) & bit) != 0) return index;
    }
  }

  bool run_one() {
    int left = unstarted.load();
    while (left > 0 && !unstarted.compare_exchange_weak(left, left - 1)) {
    }
    if (left == 0) return false;
    const Rank outer_rank = std::exchange(own_rank, task_rank.load());
    call(task, seats > 0 ? claim() : count - left);
    own_rank = outer_rank;
    if (unfinished.fetch_sub(1) == 1 && caller_asleep.load()) wake(unfinished, 1);
    return true;
  }
};

}  // namespace

struct Team::Parts {
  std::array<Job, jobs_max> jobs;
  alignas(64) std::atomic<int> bell{0};  // Changes whenever there is new work.
  std::atomic<int> sleepers{0};
  std::atomic<int> standbys{0};
  std::atomic<bool> stopping{false};
  std::atomic<bool> crowded{false};  // When the outermost standby began.
  std::atomic<int> standbys_since_preemption{preemption_memory};
  std::vector<std::thread> helpers;
  std::vector<pid_t> helper_ids;
  std::latch started;

  explicit Parts(int count) : helper_ids(count), started(count) {}

  // A crowd of lower priority doesn't count: it takes no helper's core, and gains little if they sleep.
  bool cores_are_short() {
    const int cores = cores_of_this_thread();
    if (std::ssize(helpers) >= cores) return true;
    if (standbys_since_preemption.load() >= preemption_memory) return false;
    ++standbys_since_preemption;
    return threads_ready_to_run() > cores;
  }

  template <class Condition>
  bool spin_until(const Condition& condition) const {
    if (condition()) return true;
    const auto start = std::chrono::steady_clock::now();
    const auto patience = [&] {
      return crowded.load() ? crowded_time : standbys.load() > 0 ? standby_time : spin_time;
    };
    while (std::chrono::steady_clock::now() - start < patience()) {
      if (condition()) return true;
      relax();
    }
    return false;
  }

  // A job with tasks to start, nested deeper than `floor` and no less urgent.
  Job* find_work(Rank floor) {
    Job* found = nullptr;
    for (Job& job : jobs) {
      if (job.unstarted.load() == 0) continue;
      const Rank rank = job.task_rank.load();
      if (rank.depth <= floor.depth) continue;
      if (rank.urgent) return &job;
      if (found == nullptr && !floor.urgent) found = &job;
    }
    return found;
  }

  // Each woken helper wakes more while there is work for them, so the caller pays for one wake-up only.
  void wake_helpers(int count) {
    if (count > 0 && sleepers.load() > 0) wake(bell, count);
  }

  void help() {
    while (true) {
      const int heard = bell.load();
      if (stopping.load()) return;
      if (Job* job = find_work({})) {
        wake_helpers(std::min(job->unstarted.load() - 1, 2));
        while (job->run_one() && bell.load() == heard) {
        }
      } else if (!spin_until([&] { return bell.load() != heard; })) {
        if (was_preempted()) standbys_since_preemption = 0;
        ++sleepers;
        sleep_while(bell, heard);
        --sleepers;
        // Only news is passed on, or helpers that are slow to wake would keep waking each other.
        if (standbys.load() > 0 && !crowded.load() && bell.load() != heard) wake_helpers(2);
      }
    }
  }

  // Meanwhile it helps with inner jobs only: an outer task could outlast what it is waiting for.
  void wait_for(Job& job) {
    const Rank floor = job.task_rank.load();
    while (spin_until([&] { return job.unfinished.load() == 0 || find_work(floor) != nullptr; })) {
      if (job.unfinished.load() == 0) return;
      if (Job* inner = find_work(floor)) inner->run_one();
    }
    job.caller_asleep = true;
    for (int left = job.unfinished.load(); left != 0; left = job.unfinished.load())
      sleep_while(job.unfinished, left);
    job.caller_asleep = false;
  }
};

Team::Team(int threads) : parts_(std::make_unique<Parts>(std::max(threads - 1, 0))) {
  for (int helper = 1; helper < threads; ++helper) {
    parts_->helpers.emplace_back([this, helper, precedence = own_precedence()] {
      if (precedence) set_precedence(*precedence);
      seat = helper;
      parts_->helper_ids[helper - 1] = gettid();
      parts_->started.count_down();
      parts_->help();
    });
  }
}

Team::~Team() {
  parts_->stopping = true;
  ++parts_->bell;
  wake(parts_->bell, threads());
  for (std::thread& helper : parts_->helpers) helper.join();
}

int Team::threads() const { return static_cast<int>(parts_->helpers.size()) + 1; }

std::span<const pid_t> Team::helper_ids() const {
  parts_->started.wait();
  return parts_->helper_ids;
}

Team::Standby::Standby(Team& team) : team_(team) {
  Parts& parts = *team_.parts_;
  if (parts.standbys++ == 0 && !parts.helpers.empty()) parts.crowded = parts.cores_are_short();
  if (parts.crowded.load()) return;
  ++parts.bell;
  parts.wake_helpers(1);
}

Team::Standby::~Standby() { --team_.parts_->standbys; }

Team::Urgency::Urgency(bool urgent) : before_(std::exchange(own_rank.urgent, urgent)) {}

Team::Urgency::~Urgency() { own_rank.urgent = before_; }

void Team::run_erased(Order order, int count, const void* task, void (*call)(const void*, int)) {
  auto& jobs = parts_->jobs;
  const auto job =
      count <= 1 || parts_->helpers.empty()
          ? jobs.end()
          : std::ranges::find_if(jobs, [](Job& j) { return !j.taken.load() && !j.taken.exchange(true); });
  if (job == jobs.end()) {
    for (int index = 0; index < count; ++index) call(task, index);
    return;
  }
  job->count = count;
  job->seats = order == Order::own_first && count < 64 ? threads() : 0;
  if (job->seats > 0) job->unclaimed.store((std::uint64_t{1} << count) - 1, std::memory_order_relaxed);
  job->task = task;
  job->call = call;
  job->task_rank = {static_cast<std::int16_t>(own_rank.depth + 1), own_rank.urgent};
  job->unfinished = count;
  job->unstarted = count;
  ++parts_->bell;
  parts_->wake_helpers(1);
  while (job->run_one()) {
  }
  parts_->wait_for(*job);
  job->taken = false;
}

}  // namespace meridian
