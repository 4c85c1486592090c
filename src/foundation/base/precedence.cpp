#include "base/precedence.hpp"

#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdint>
#include <fstream>
#include <map>
#include <mutex>
#include <thread>
#include <tuple>
#include <utility>

#include "base/saturation.hpp"

namespace meridian {
namespace {

// From ioprio_set(2). Some kernels' <linux/ioprio.h> isn't valid C++.
constexpr int ioprio_of_thread = 1;
constexpr int ioprio_best_effort = 2;
constexpr int ioprio_class_shift = 13;
constexpr int ioprio_last_level = 7;

// The first version of the kernel's sched_attr, which this C library doesn't declare.
struct Scheduling {
  std::uint32_t size = sizeof(Scheduling), policy = SCHED_OTHER;
  std::uint64_t flags = 0;
  std::int32_t niceness = 0;
  std::uint32_t priority = 0;
  std::uint64_t slice_ns = 0, deadline_ns = 0, period_ns = 0;

  [[nodiscard]] bool apply(pid_t thread) const { return syscall(SYS_sched_setattr, thread, this, 0) == 0; }
};

struct Level {
  std::uint32_t real_time_priority;  // Or 0.
  // Failing that: niceness, counted from what the program began with, and a short time slice. With that a
  // thread runs as soon as it wakes, rather than after another's slice of 3 ms. Kernels before 6.12 ignore
  // it.
  std::int32_t niceness;
  std::uint64_t slice_us;
  // On a machine that a whole site shares. Each step is a quarter more of a core that is short: at -18 the
  // estimators took nine cores of 16, mostly to make up for frames that the starved concentrators sent late.
  std::int32_t shared_niceness;
};

// A real-time thread that wakes takes its last core from any lower one, even while other cores idle. A
// solver's thread that is moved so loses its cache and holds up its team, so nothing that wakes often is
// above it. See journal/where-the-time-goes.md.
constexpr std::array<Level, 9> levels{{{0, 10, 0, 10},
                                       {0, 5, 0, 5},
                                       {0, 0, 0, 0},
                                       {0, 0, 0, -15},
                                       {4, -18, 400, -13},
                                       {2, -18, 1000, -13},
                                       {3, -18, 0, -13},
                                       {4, -18, 400, -13},
                                       {4, -5, 400, -15}}};

// How the program began.
const int starting_niceness = getpriority(PRIO_PROCESS, 0);
const bool operator_chose_policy = sched_getscheduler(0) != SCHED_OTHER;
cpu_set_t own_cores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  return cores;
}
const cpu_set_t starting_cores = own_cores();

// Real-time threads stay off an eighth of the cores, so that no flood or overload can starve the rest: disks,
// handshakes and the operator's shell. A full-size site can fill a smaller machine than this.
constexpr int real_time_cores_min = 24;

cpu_set_t real_time_cores(cpu_set_t cores) {
  for (int core = 0, spared = std::max(CPU_COUNT(&cores) / 8, 1); spared > 0; ++core) {
    spared -= CPU_ISSET(core, &cores) ? 1 : 0;
    CPU_CLR(core, &cores);
  }
  return cores;
}

class RationedThread {
 public:
  explicit RationedThread(pid_t thread)
      : stat_(open(("/proc/self/task/" + std::to_string(thread) + "/stat").c_str(), O_RDONLY | O_CLOEXEC)) {}
  RationedThread(const RationedThread&) = delete;
  RationedThread& operator=(const RationedThread&) = delete;
  ~RationedThread() { close(stat_); }

  // The state follows the thread's id and its name, which is in brackets.
  [[nodiscard]] bool is_asleep() const {
    std::array<char, 40> start{};
    const ssize_t size = pread(stat_, start.data(), start.size(), 0);
    return size > 0 && std::string_view(start.data(), size).find(") S") != std::string_view::npos;
  }

  bool is_idle = false;

 private:
  int stat_;
};

// Every thread that has a precedence. Never destroyed, as threads outlive `main`.
struct Threads {
  std::mutex mutex;
  std::map<pid_t, Precedence> precedences;
  std::map<pid_t, RationedThread> rationed;
  std::map<pid_t, const std::atomic<int>*> jobs;
  cpu_set_t allowed = starting_cores;
  bool machine_is_shared = false;
  bool real_time = false;
  bool has_background = false;
  bool solving_yields = false;

  [[nodiscard]] bool has_no_job(pid_t thread) const {
    const auto count = jobs.find(thread);
    return count != jobs.end() && *count->second == 0;
  }

  [[nodiscard]] bool raise(pid_t thread, Precedence precedence) const {
    const std::uint32_t priority = precedence == Precedence::solving && solving_yields
                                       ? 1
                                       : levels.at(static_cast<std::size_t>(precedence)).real_time_priority;
    return priority > 0 && real_time && Scheduling{.policy = SCHED_RR, .priority = priority}.apply(thread);
  }

  void apply(pid_t thread, Precedence precedence) {
    rationed.erase(thread);
    const Level& level = levels.at(static_cast<std::size_t>(precedence));
    const bool raised = raise(thread, precedence);
    const cpu_set_t cores = raised ? real_time_cores(allowed) : allowed;
    sched_setaffinity(thread, sizeof cores, &cores);
    if (raised) return;
    const int niceness = machine_is_shared ? level.shared_niceness : level.niceness;
    Scheduling fair{.niceness = starting_niceness + niceness, .slice_ns = 1000 * level.slice_us};
    if (fair.apply(thread)) return;
    fair.niceness = getpriority(PRIO_PROCESS, thread);
    std::ignore = fair.apply(thread);
  }
};
Threads& threads = *new Threads;

struct Entry {
  std::optional<Precedence> precedence;

  ~Entry() {
    const std::scoped_lock lock(threads.mutex);
    threads.precedences.erase(gettid());
    threads.rationed.erase(gettid());
    threads.jobs.erase(gettid());
  }
};
thread_local Entry own_entry;

// Signals are for the program's own threads.
void block_signals() {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

// Real-time threads that want more cores than there are leave the last of them none at all. Its frames are
// then late, resent and dialled elsewhere, which is more work for all, and the site never recovers.
// Nothing of ours moves this thread, so its cores are those that the operator or a container allows just now.
void watch_saturation() {
  using namespace std::chrono;
  using Look = duration<std::int64_t, std::ratio<1, 20>>;
  name_thread("saturation");
  block_signals();
  if (!Scheduling{.policy = SCHED_RR, .priority = levels.back().real_time_priority + 1}.apply(0)) return;
  cpu_set_t allowed = starting_cores;
  seconds sampled{};
  for (Saturation saturation(real_time_cores(allowed));;) {
    std::this_thread::sleep_until(ceil<Look>(steady_clock::now()));
    const cpu_set_t before = std::exchange(allowed, own_cores());
    const bool has_moved = !CPU_EQUAL(&before, &allowed);
    if (has_moved) saturation = Saturation(real_time_cores(allowed));
    if (const auto now = floor<seconds>(steady_clock::now().time_since_epoch());
        std::exchange(sampled, now) != now) {
      std::ifstream stat("/proc/stat");
      saturation.sample(stat);
    }
    const bool has_room = CPU_COUNT(&allowed) >= real_time_cores_min && !saturation.is_saturated();
    const std::scoped_lock lock(threads.mutex);
    threads.allowed = allowed;
    if (std::exchange(threads.real_time, has_room) == has_room && !has_moved) continue;
    for (const auto& [thread, precedence] : threads.precedences) threads.apply(thread, precedence);
  }
}

// It takes a privilege to lift a thread out of SCHED_IDLE. Without it, background threads only have their
// niceness.
void ration_background() {
  constexpr std::chrono::milliseconds lifted_for{5};
  constexpr std::chrono::milliseconds idle_for{95};
  name_thread("ration");
  block_signals();
  const int live_niceness = levels[static_cast<std::size_t>(Precedence::saving)].shared_niceness;
  const Scheduling lifted{.policy = SCHED_BATCH, .niceness = starting_niceness + live_niceness};
  const Scheduling idle{.policy = SCHED_IDLE};
  if (!Scheduling{.niceness = lifted.niceness}.apply(0)) return;
  while (true) {
    for (const bool lifts : {false, true}) {
      bool has_lifted = false;
      {
        const std::scoped_lock lock(threads.mutex);
        for (const auto& [thread, precedence] : threads.precedences) {
          if (precedence != Precedence::background) continue;
          RationedThread& rationed = threads.rationed.try_emplace(thread, thread).first->second;
          // Most of them wait for work, and one that is starved doesn't sleep.
          if (rationed.is_idle != lifts || (lifts && (threads.has_no_job(thread) || rationed.is_asleep())))
            continue;
          has_lifted = lifts;
          rationed.is_idle = !lifts;
          std::ignore = (lifts ? lifted : idle).apply(thread);
          // An idle thread keeps its last niceness, by which Saturation tells work that yields.
          if (!lifts) setpriority(PRIO_PROCESS, thread, levels.front().niceness);
        }
      }
      if (!lifts || has_lifted) std::this_thread::sleep_for(lifts ? lifted_for : idle_for);
    }
  }
}

}  // namespace

void share_machine_with_site() {
  const std::scoped_lock lock(threads.mutex);
  if (operator_chose_policy || std::exchange(threads.machine_is_shared, true)) return;
  threads.real_time = usable_cores() >= real_time_cores_min;
  if (threads.real_time) std::thread(watch_saturation).detach();
}

void let_solving_yield(bool yields) {
  const std::scoped_lock lock(threads.mutex);
  threads.solving_yields = yields;
  for (const auto& [thread, precedence] : threads.precedences) {
    if (precedence == Precedence::solving) std::ignore = threads.raise(thread, precedence);
  }
}

int usable_cores() { return CPU_COUNT(&starting_cores); }

void name_thread(const std::string& name) {
  constexpr std::size_t name_bytes_max = 15;
  pthread_setname_np(pthread_self(), name.substr(0, name_bytes_max).c_str());
}

void set_precedence(Precedence precedence) {
  if (operator_chose_policy) return;
  own_entry.precedence = precedence;
  const std::scoped_lock lock(threads.mutex);
  threads.precedences[gettid()] = precedence;
  if (precedence == Precedence::background) {
    // The disk's idle class has no floor.
    syscall(SYS_ioprio_set, ioprio_of_thread, 0,
            ioprio_best_effort << ioprio_class_shift | ioprio_last_level);
    if (!std::exchange(threads.has_background, true)) std::thread(ration_background).detach();
  }
  threads.apply(gettid(), precedence);
}

void rest_without(const std::atomic<int>& jobs) {
  if (!own_entry.precedence) return;
  const std::scoped_lock lock(threads.mutex);
  threads.jobs[gettid()] = &jobs;
}

std::optional<Precedence> own_precedence() { return own_entry.precedence; }

}  // namespace meridian
