#pragma once

#include <mutex>
#include <unordered_map>

#include "wire/bus_columns.hpp"

namespace meridian::client {

// Where the rows of several cells' estimates stand in one record, which has them in the model's order. A
// cell's buses mostly follow each other there, so rows go in runs.
class RowOrder {
 public:
  struct Part {
    std::span<const std::int32_t> numbers, positions;  // Of its buses, by rising position.
  };

  explicit RowOrder(std::span<const Part> parts);

  [[nodiscard]] const std::vector<std::int32_t>& numbers() const { return numbers_; }
  [[nodiscard]] const std::vector<std::int32_t>& positions() const { return positions_; }
  [[nodiscard]] bool fits(std::span<const Part> parts) const;
  [[nodiscard]] wire::BusColumns join(std::span<const wire::BusColumns* const> parts) const;
  // Any thread may ask. The first time takes milliseconds on a large grid.
  [[nodiscard]] std::optional<std::size_t> part_of(std::int32_t bus_number) const;

 private:
  struct Run {
    static constexpr std::uint32_t rows_max = 16;
    std::uint32_t part = 0, first = 0, count = 0;  // Of that part's rows.
  };

  template <class T>
  std::vector<T> join_column(const auto& column_of, T missing) const;

  std::vector<Run> runs_;
  std::vector<std::size_t> sizes_;
  std::vector<std::int32_t> numbers_, positions_;
  mutable std::once_flag indexed_;
  mutable std::unordered_map<std::int32_t, std::uint32_t> part_by_number_;
};

}  // namespace meridian::client
