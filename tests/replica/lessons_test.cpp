#include "replica/solve/lessons.hpp"

#include <gtest/gtest.h>

#include "estimation/memory/quarantine.hpp"

namespace meridian::estimator {
namespace {

// A node hands messages of most other kinds to its keeper of the site, which would drop the link.
static_assert(Lessons::Told::kind >= 0x60 && Lessons::Told::kind <= 0x7F);

TEST(Lessons, ReachTheSolversOfTheSameLayoutAtTheNextTimestamps) {
  Lessons hearer([](const Lessons::Told&) { FAIL() << "it passes nothing on"; });
  int messages = 0;
  Lessons teacher([&](const Lessons::Told& told) {
    ++messages;
    hearer.on_told(decode<Lessons::Told>(encode(told)));
  });
  const switching::Setting::Key key{Digest{1}, Digest{2}};
  const Instant now{1'800'000'000s};
  const auto lesson_at = [&](Duration after) {
    return estimation::Lesson{now + after, {{7, estimation::Reason::residual}}};
  };
  teacher.teach(key, {now - 5ms});
  EXPECT_EQ(messages, 0) << "a calm timestamp costs no message";
  for (const Duration after : {-10ms, -20ms, 0ms, 10ms}) teacher.teach(key, lesson_at(after));
  teacher.teach(key, lesson_at(-estimation::conviction_memory - 1ms));
  teacher.teach({key.first, Digest{3}}, lesson_at(-30ms));
  teacher.teach({Digest{3}, key.second}, lesson_at(-30ms));
  for (const Lessons* lessons : {&teacher, &hearer}) {
    const std::vector<estimation::Lesson> heard = lessons->before(key, now);
    ASSERT_EQ(heard.size(), 2U);
    EXPECT_EQ(encode(Lessons::Told{.lesson = heard[0]}), encode(Lessons::Told{.lesson = lesson_at(-20ms)}));
    EXPECT_EQ(heard[1].time, now - 10ms);
  }
}

}  // namespace
}  // namespace meridian::estimator
