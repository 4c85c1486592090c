#include "replica/solve/lessons.hpp"

#include <algorithm>

#include "estimation/memory/quarantine.hpp"

namespace meridian::estimator {
namespace {

// Half a second at 120 frames a second, which reaches back far enough for a prompt correction.
constexpr std::size_t lessons_kept = 60;

}  // namespace

void Lessons::teach(const switching::Setting::Key& key, estimation::Lesson lesson) {
  if (lesson.empty()) return;
  Told told{key.first, key.second, std::move(lesson)};
  tell_(told);
  on_told(std::move(told));
}

void Lessons::on_told(Told told) {
  latest_.push_back(std::move(told));
  if (latest_.size() > lessons_kept) latest_.pop_front();
}

// An older one may be of a reading that the others have cleared since.
std::vector<estimation::Lesson> Lessons::before(const switching::Setting::Key& key, Instant time) const {
  std::vector<estimation::Lesson> lessons;
  for (const auto& [model, layout, lesson] : latest_) {
    if (lesson.time < time && lesson.time >= time - estimation::conviction_memory && model == key.first &&
        layout == key.second)
      lessons.push_back(lesson);
  }
  std::ranges::sort(lessons, {}, &estimation::Lesson::time);
  return lessons;
}

}  // namespace meridian::estimator
