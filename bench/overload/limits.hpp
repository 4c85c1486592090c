#pragma once

#include <fmt/format.h>

#include <string>
#include <vector>

namespace meridian::bench {

// Measured figures beside their limits. A figure that is not a number misses its limit.
class Limits {
 public:
  void begin_line(std::string heading) { lines_.push_back({std::move(heading)}); }
  void at_most(std::string_view name, double value, double limit) {
    add(name, value, "<=", limit, value <= limit);
  }
  void at_least(std::string_view name, double value, double limit) {
    add(name, value, ">=", limit, value >= limit);
  }
  void miss(std::string_view what) {
    lines_.back().figures.push_back(fmt::format("MISSED: {}", what));
    ++missed_;
  }
  void note(std::string_view name, double value) {
    lines_.back().figures.push_back(fmt::format("{} {}", name, rounded(value)));
  }

  // False if any was missed.
  [[nodiscard]] bool print(std::string_view title) const {
    fmt::print("\n");
    for (const Line& line : lines_) fmt::print("{}: {}\n", line.heading, fmt::join(line.figures, "; "));
    fmt::print("{}: {} limits missed\n", title, missed_);
    return missed_ == 0;
  }

 private:
  struct Line {
    std::string heading;
    std::vector<std::string> figures{};
  };

  static std::string rounded(double value) {
    return value >= 100 ? fmt::format("{:.0f}", value) : fmt::format("{:.3g}", value);
  }
  void add(std::string_view name, double value, std::string_view relation, double limit, bool is_met) {
    note(name, value);
    lines_.back().figures.back() +=
        fmt::format(" ({}{} {})", is_met ? "" : "MISSED ", relation, rounded(limit));
    missed_ += is_met ? 0 : 1;
  }

  std::vector<Line> lines_;
  int missed_ = 0;
};

}  // namespace meridian::bench
