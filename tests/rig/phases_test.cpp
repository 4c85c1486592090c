#include "age/phases.hpp"

#include <gmock/gmock.h>
#include <sys/wait.h>
#include <unistd.h>

namespace meridian::bench {
namespace {

using ::testing::ContainsRegex;
using trace::Step;

TEST(Phases, FollowTheAuthorAndBlameTheLegThatWasLongerThanUsual) {
  bench::Run run{.from = 6000, .receptions = std::vector<Reception>(100)};
  std::vector<trace::Mark> marks;
  for (Slot slot = run.from; slot < run.from + 100; ++slot) {
    const auto add = [&](Step step, Duration after, std::uint16_t node, int value = 0) {
      marks.push_back(
          {.time = run.rate.time_of(slot) + after, .slot = slot, .value = value, .node = node, .step = step});
    };
    const Duration stall = slot == run.from + 60 ? 7ms : 0ms;
    add(Step::left, 19ms, 0);
    add(Step::frames_in, 21ms + stall, 1);
    add(Step::check_began, 22ms + stall, 1);
    add(Step::check_ended, 42ms + stall, 1);
    add(Step::decided, 43ms + stall, 1, 1);
    add(Step::decided, 44ms + stall, 2);
    add(Step::received, 45ms + stall, 0);
    add(Step::check_ended, 90ms, 2);  // The twin's, for nothing.
  }
  ::testing::internal::CaptureStdout();
  print_phases(run, marks);
  const std::string text = ::testing::internal::GetCapturedStdout();
  EXPECT_THAT(text, ContainsRegex("the check +20.0 +20.0 +20.0 +20.0 +42.0\n"));
  EXPECT_THAT(text, ContainsRegex("the author has the frames +2.0 +2.0 +9.0 +9.0 +21.0\n"));
  EXPECT_THAT(text, ContainsRegex("all +45.0 +45.0 +52.0 +52.0\n"));
  EXPECT_THAT(text, ContainsRegex("were last: frames 1\n"));
}

// A Recording lasts for its process, so this one has a process of its own.
TEST(PhasesDeathTest, ARecordingKeepsOtherProcessesMarksUntilItIsFull) {
  const auto is_right = [] {
    const trace::Recording recording(2);
    if (const pid_t child = fork(); child != 0) {
      waitpid(child, nullptr, 0);
    } else {
      trace::join_as(7);
      trace::mark(Step::closed, 5, 3);
      _exit(0);
    }
    trace::note(Step::received, 5);
    trace::note(Step::received, 5);
    const std::vector<trace::Mark> marks = recording.marks(5, 6);
    const auto closed = std::ranges::find(marks, Step::closed, &trace::Mark::step);
    return marks.size() == 2 && closed != marks.end() && closed->node == 7 && closed->value == 3 &&
           closed->clocks.threads == 1 && recording.marks(6, 9).empty();
  };
  EXPECT_EXIT(_exit(is_right() ? 0 : 1), ::testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace meridian::bench
