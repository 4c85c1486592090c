#pragma once

#include <deque>
#include <functional>

#include "estimation/memory/lesson.hpp"
#include "switching/setting.hpp"

namespace meridian::estimator {

// The latest lessons of the cell's first versions, for all of this replica's solvers. No answer rests on
// them: a solver that misses one takes more solves to find the same culprits.
class Lessons {
 public:
  struct Told {
    static constexpr std::uint8_t kind = 0x7F;
    Digest model{}, layout{};
    estimation::Lesson lesson;
    MERIDIAN_FIELDS(model, layout, lesson)
  };

  using Tell = std::function<void(const Told&)>;  // To the other replicas.
  explicit Lessons(Tell tell) : tell_(std::move(tell)) {}

  void teach(const switching::Setting::Key& key, estimation::Lesson lesson);
  void on_told(Told told);
  // What a solver that had solved every timestamp would still go by at this one, oldest first.
  [[nodiscard]] std::vector<estimation::Lesson> before(const switching::Setting::Key& key,
                                                       Instant time) const;

 private:
  Tell tell_;
  std::deque<Told> latest_;  // As they came.
};

}  // namespace meridian::estimator
