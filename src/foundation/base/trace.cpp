#include "base/trace.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdlib>
#include <cstring>
#include <map>
#include <utility>

#include "base/disk.hpp"
#include "base/error.hpp"

namespace meridian::trace {
namespace {

constexpr const char* recording_variable = "MERIDIAN_TRACE";

struct Place {
  Mark mark;
  std::atomic<bool> is_written;
};

// The first place holds only the count. The mapping lasts as long as the process, as threads outlive `main`.
std::span<Place> places;
std::uint16_t own_node = 0;
thread_local Clocks own_spells;

std::atomic_ref<std::int64_t> places_taken() { return std::atomic_ref(places.front().mark.slot); }

bool map_places(int descriptor) {
  struct stat status{};
  if (descriptor < 0) return false;
  void* start = fstat(descriptor, &status) == 0 && std::cmp_greater(status.st_size, sizeof(Place))
                    ? mmap(nullptr, status.st_size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0)
                    : MAP_FAILED;
  close(descriptor);
  if (start != MAP_FAILED) places = {static_cast<Place*>(start), status.st_size / sizeof(Place)};
  return start != MAP_FAILED;
}

// The kernel's account of one thread of this process.
class ThreadAccount {
 public:
  explicit ThreadAccount(pid_t thread)
      : schedstat_(open(fmt::format("/proc/self/task/{}/schedstat", thread).c_str(), O_RDONLY | O_CLOEXEC)),
        // As pthread_getcpuclockid makes it. The file's own running time is only as new as the last tick.
        clock_(static_cast<clockid_t>(~static_cast<unsigned>(thread) << 3 | 6)) {}
  ~ThreadAccount() { close(schedstat_); }
  ThreadAccount(const ThreadAccount&) = delete;
  ThreadAccount& operator=(const ThreadAccount&) = delete;

  void add_to(Clocks& clocks) const {
    timespec ran{};
    clock_gettime(clock_, &ran);
    clocks.running += std::chrono::floor<Duration>(1s * ran.tv_sec + 1ns * ran.tv_nsec);
    ++clocks.threads;
    std::array<char, 80> text{};  // Nanoseconds of running, and then of waiting for a core.
    if (pread(schedstat_, text.data(), text.size() - 1, 0) <= 0) return;
    char* rest = nullptr;
    std::ignore = std::strtoll(text.data(), &rest, 10);
    clocks.queued += Duration{std::strtoll(rest, nullptr, 10) / 1000};
  }

 private:
  int schedstat_;
  clockid_t clock_;
};

pid_t own_thread() {
  thread_local const pid_t thread = gettid();
  return thread;
}

void append(const Mark& mark) {
  const auto place = static_cast<std::size_t>(++places_taken());
  if (place >= places.size()) return;
  places[place].mark = mark;
  places[place].is_written.store(true, std::memory_order_release);
}

}  // namespace

bool is_on() { return !places.empty(); }

void join_as(std::uint16_t node) {
  own_node = node;
  // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing sets the environment in a node.
  if (const char* name = std::getenv(recording_variable); name != nullptr && !is_on())
    map_places(shm_open(name, O_RDWR, 0));
}

void mark(Step step, Slot slot, int value, std::span<const pid_t> helpers) {
  if (!is_on()) return;
  thread_local std::map<pid_t, ThreadAccount> accounts;
  Mark mark{wall_clock(), slot, own_spells, value, own_thread(), own_node, step};
  accounts.try_emplace(own_thread(), own_thread()).first->second.add_to(mark.clocks);
  for (const pid_t helper : helpers) accounts.try_emplace(helper, helper).first->second.add_to(mark.clocks);
  rusage usage{};
  getrusage(helpers.empty() ? RUSAGE_THREAD : RUSAGE_SELF, &usage);
  mark.clocks.page_faults = usage.ru_minflt + usage.ru_majflt;
  append(mark);
}

void note(Step step, Slot slot, int value, std::optional<Instant> time) {
  if (is_on()) append({time ? *time : wall_clock(), slot, {}, value, own_thread(), own_node, step});
}

Spell::Spell(Duration Clocks::* clock) : clock_(clock) {
  if (is_on()) start_ = std::chrono::steady_clock::now();
}

Spell::~Spell() {
  if (is_on()) own_spells.*clock_ += std::chrono::round<Duration>(std::chrono::steady_clock::now() - start_);
}

Recording::Recording(std::size_t capacity) : name_(fmt::format("/meridian-trace-{}", getpid())) {
  MERIDIAN_CHECK(!is_on());
  const int descriptor = shm_open(name_.c_str(), O_RDWR | O_CREAT | O_TRUNC, 0600);
  // At once, as a mark must neither wait for memory nor find that there is none.
  const bool has_room =
      descriptor >= 0 &&
      posix_fallocate(descriptor, 0, static_cast<off_t>((capacity + 1) * sizeof(Place))) == 0;
  if (!map_places(descriptor) || !has_room) {
    places = {};
    shm_unlink(name_.c_str());
    throw Error("/dev/shm has no room for {} MB of marks", capacity * sizeof(Place) / 1'000'000);
  }
  for (Place& place : places) place.is_written.store(false, std::memory_order_relaxed);
  setenv(recording_variable, name_.c_str(), 1);  // NOLINT(concurrency-mt-unsafe): there is no thread yet.
}

Recording::~Recording() { shm_unlink(name_.c_str()); }

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): only a Recording's maker may read.
std::vector<Mark> Recording::marks(Slot from, Slot until) const {
  std::vector<Mark> marks;
  for (const Place& place : places.subspan(1)) {
    if (place.is_written.load(std::memory_order_acquire) && place.mark.slot >= from &&
        place.mark.slot < until)
      marks.push_back(place.mark);
  }
  std::ranges::stable_sort(marks, {}, &Mark::time);
  return marks;
}

void read_marks(const std::filesystem::path& file, Slot from, Slot until, std::vector<Mark>& marks) {
  const std::string content = read_file(file);
  for (std::size_t at = sizeof(Place); at + sizeof(Place) <= content.size(); at += sizeof(Place)) {
    Mark mark;
    std::memcpy(&mark, &content[at], sizeof mark);
    if (content[at + sizeof mark] != 0 && mark.step < Step::count && mark.slot >= from && mark.slot < until)
      marks.push_back(mark);
  }
}

}  // namespace meridian::trace
