#pragma once

#include <sys/types.h>

#include <filesystem>
#include <span>
#include <vector>

#include "base/time.hpp"

// Marks along a timestamp's way, from every process of a trial site, for `age_bench --phases`. Unless a
// Recording was made before the process started, a mark costs one comparison. No decision depends on one.
namespace meridian::trace {

// In the order of a first version's life, each with the meaning of its value.
enum class Step : std::uint8_t {
  left,          // A thread of the simulator has sent its last punctual frame.
  gathered,      // A concentrator waits for no more frames.
  batch,         // A replica has read a concentrator's last batch: that concentrator.
  signed_began,  // The head start of the signed solve
  signed_ended,  //
  ahead_began,   // The head start of the whole check
  ahead_ended,   //
  frames_in,     // A replica waits for no more frames: how many concentrators are unfinished.
  closed,        // Their signatures are checked: how many stations are absent.
  submitted,     // It has asked for the check: its place in the line.
  check_began,   //
  stage,         // The length of a stage of that check: microseconds * stages_max + the stage.
  check_ended,   // How many solves it took.
  packed,        //
  proposed,      // Or offered, if others are ahead.
  remembered,    // The solver is free again.
  decided,       // A replica knows the decision: 1 if the value is its own.
  previewed,     // A gateway has the proposal.
  released,      // A gateway has the decision.
  served,        // It has sent that to all its subscribers.
  received,      // A subscriber has decoded the estimate.
  count
};
constexpr int stages_max = 32;

// What some threads have done with their time since they began. The rest was spent waiting for others.
struct Clocks {
  Duration running{};
  Duration sending{};  // A part of `running`, as a rule.
  Duration on_disk{};
  Duration queued{};  // For a core.
  std::int64_t page_faults = 0;
  std::int32_t threads = 0;
};

struct Mark {
  Instant time;
  Slot slot = 0;
  Clocks clocks;
  std::int32_t value = 0;
  pid_t thread = 0;
  std::uint16_t node = 0;  // 0 in a process that is no node.
  Step step{};
};

[[nodiscard]] bool is_on();
// A node calls this before it starts threads.
void join_as(std::uint16_t node);

// With the clocks of the calling thread and of `helpers`, which take some microseconds each to read.
void mark(Step step, Slot slot, int value = 0, std::span<const pid_t> helpers = {});
// Without clocks.
void note(Step step, Slot slot, int value = 0, std::optional<Instant> time = {});

// Adds its life to one of the calling thread's clocks.
class Spell {
 public:
  explicit Spell(Duration Clocks::* clock);
  ~Spell();
  Spell(const Spell&) = delete;
  Spell& operator=(const Spell&) = delete;

 private:
  Duration Clocks::* clock_;
  std::chrono::steady_clock::time_point start_;
};

// Collects the marks of this process, and of those that it starts afterwards, in shared memory. Make it
// before any thread, and only one. Marks beyond `capacity` are dropped. Throws Error.
class Recording {
 public:
  explicit Recording(std::size_t capacity);
  ~Recording();
  Recording(const Recording&) = delete;
  Recording& operator=(const Recording&) = delete;

  // In order of time. Ask only for slots that are over.
  [[nodiscard]] std::vector<Mark> marks(Slot from, Slot until) const;

 private:
  std::string name_;
};

// On separate machines, each has a shared memory object of zeros that $MERIDIAN_TRACE names. This appends the
// marks in a copy of one.
void read_marks(const std::filesystem::path& file, Slot from, Slot until, std::vector<Mark>& marks);

}  // namespace meridian::trace
