// A late timestamp must not make the next ones late. So while every replica works, however slowly, the cell
// does little more for a timestamp than in calm: one solve, and two readings of its frames.

#include <gtest/gtest.h>

#include "base/log.hpp"
#include "world/cluster/cluster.hpp"

namespace meridian::world {
namespace {

// For each timestamp, by all replicas.
struct Effort {
  double solves = 0;
  double readings = 0;
  double frames = 0;
  Duration median_age{};
};

class SlowState : public ::testing::TestWithParam<int> {
 protected:
  // The parameter is the longest solve in ms. The shortest takes half of that.
  void start(std::uint64_t seed) {
    log::configure("test", log::Level::silent);
    cluster_.reset();
    cluster_.emplace(seed, Layout{.frames_per_second = 60});
    ASSERT_TRUE(cluster_->await_ready(10s));
    cluster_->world.run_for(2s);
    usual_frames_ = effort_in(500ms).frames;
    for (SimulatedHost* replica : replicas()) replica->job_times["solve"] = GetParam() * 1ms;
    cluster_->world.run_for(2s);
  }

  [[nodiscard]] const std::vector<SimulatedHost*>& replicas() const {
    return cluster_->with(Role::estimator);
  }

  [[nodiscard]] double total(const std::string& name, const std::string& labels = {}) const {
    double sum = 0;
    for (const SimulatedHost* replica : replicas())
      sum += replica->metric_value("meridian_estimator_" + name + "_total", labels);
    return sum;
  }

  [[nodiscard]] Effort effort_so_far() const {
    return {total("solves"), total("slots_read"),
            total("frames", R"(fate="taken")") + total("frames", R"(fate="slot_not_open")")};
  }

  Effort effort_of(const std::function<void()>& run) {
    const Effort before = effort_so_far();
    const Slot from = cluster_->present();
    run();
    const Effort after = effort_so_far();
    const Slot until = cluster_->present();
    cluster_->world.run_for(300ms);
    EXPECT_EQ(cluster_->audit.violations, std::vector<std::string>{});
    std::vector<Duration> ages;
    for (Slot slot = from; slot < until; ++slot) {
      const auto& record = cluster_->watcher(0).first_records.at(slot);
      EXPECT_EQ(record.skip_reason, std::nullopt) << slot - from;
      ages.push_back(record.age);
    }
    std::ranges::sort(ages);
    const auto slots = static_cast<double>(until - from);
    return {(after.solves - before.solves) / slots, (after.readings - before.readings) / slots,
            (after.frames - before.frames) / slots, ages[ages.size() / 2]};
  }

  Effort effort_in(Duration span) {
    return effort_of([&] { cluster_->world.run_for(span); });
  }

  void expect_little_more_than_in_calm(const Effort& effort) const {
    EXPECT_LT(effort.solves, 1.3);
    EXPECT_LT(effort.readings, 2.15);
    EXPECT_LT(effort.frames, 1.3 * usual_frames_);
  }

  std::optional<Cluster> cluster_;
  double usual_frames_ = 0;
};

TEST_P(SlowState, SlowSolvesAreNotMadeTwice) {
  for (std::uint64_t seed = 1; seed <= 2; ++seed) {
    SCOPED_TRACE(seed);
    start(seed);
    expect_little_more_than_in_calm(effort_in(4s));
  }
}

// Twice a second, one replica's solves or every concentrator's frames are held up for a moment.
TEST_P(SlowState, LateTimestampsAddLittleWork) {
  for (std::uint64_t seed = 1; seed <= 2; ++seed) {
    SCOPED_TRACE(seed);
    start(seed);
    World& world = cluster_->world;
    const Effort effort = effort_of([&] {
      for (int hiccup = 0; hiccup < 12; ++hiccup) {
        SimulatedHost* replica = world.random().pick(replicas());
        const bool of_frames = world.random().chance(0.5);
        const auto hold_up = [&](Duration delay) {
          if (!of_frames) replica->job_times["solve"] = GetParam() * 1ms + delay;
          for (SimulatedHost* host : cluster_->with(Role::concentrator)) host->lag = of_frames ? delay : 0ms;
        };
        hold_up(40ms);
        world.run_for(83ms);
        hold_up(0ms);
        world.run_for(417ms);
      }
    });
    expect_little_more_than_in_calm(effort);
  }
}

// On shared cores any needless work slows the rest. They are a third more than the cell needs in calm.
TEST_P(SlowState, EndsWithItsCauseOnSharedCores) {
  for (std::uint64_t seed = 1; seed <= 2; ++seed) {
    SCOPED_TRACE(seed);
    start(seed);
    World& world = cluster_->world;
    Processor processor(world);
    for (SimulatedHost* replica : replicas()) replica->processor = &processor;
    world.run_for(1s);
    const double cores = processor.used_s() * 4 / 3;
    const Effort calm = effort_in(1s);
    processor.set_cores(cores / 2);
    world.run_for(500ms);
    processor.set_cores(cores);
    world.run_for(2s);
    const Effort after = effort_in(3s);
    expect_little_more_than_in_calm(after);
    EXPECT_LT(after.median_age, calm.median_age * 5 / 4);
  }
}

INSTANTIATE_TEST_SUITE_P(LongestSolveMs, SlowState, ::testing::Values(20, 40, 55, 70, 80),
                         ::testing::PrintToStringParamName());

}  // namespace
}  // namespace meridian::world
