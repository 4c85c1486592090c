#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <string_view>

namespace meridian::estimation {

// The stages of a check, in their order.
enum class Stage : std::uint8_t { channels, anchor, solve, test, enclose, survey, grade, publish, remember };

constexpr std::array<std::string_view, 9> stage_names{"channels", "anchor", "solve",   "test",    "enclose",
                                                      "survey",   "grade",  "publish", "remember"};

// The time that each stage has taken so far. No result depends on it. On several threads stages overlap.
class StageTimes {
 public:
  // Counts its own life.
  class Timer {
   public:
    Timer(StageTimes& times, Stage stage) : sum_ns_(times.sums_ns_.at(static_cast<std::size_t>(stage))) {}
    ~Timer() { sum_ns_ += std::chrono::nanoseconds(std::chrono::steady_clock::now() - start_).count(); }
    Timer(const Timer&) = delete;
    Timer& operator=(const Timer&) = delete;

   private:
    std::atomic<std::int64_t>& sum_ns_;
    std::chrono::steady_clock::time_point start_ = std::chrono::steady_clock::now();
  };

  [[nodiscard]] std::chrono::duration<double, std::milli> of(Stage stage) const {
    return std::chrono::nanoseconds(sums_ns_.at(static_cast<std::size_t>(stage)).load());
  }

 private:
  std::array<std::atomic<std::int64_t>, stage_names.size()> sums_ns_{};
};

}  // namespace meridian::estimation
