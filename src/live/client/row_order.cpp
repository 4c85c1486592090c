#include "client/row_order.hpp"

#include <numeric>
#include <queue>

namespace meridian::client {

// A copy of a fixed length takes no call and no branch. What it takes too much, the next run overwrites.
// A part may lack a whole column, as those of protocol 1 do.
template <class T>
std::vector<T> RowOrder::join_column(const auto& column_of, T missing) const {
  std::vector<std::span<const T>> columns;
  columns.reserve(sizes_.size());
  for (std::size_t part = 0; part < sizes_.size(); ++part) columns.emplace_back(column_of(part));
  std::vector<T> joined(std::reduce(sizes_.begin(), sizes_.end()) + Run::rows_max);
  T* next = joined.data();
  const std::span<const T>* sources = columns.data();
  for (const auto [part, first, count] : runs_) {
    const std::span<const T> rows = sources[part];
    if (first + Run::rows_max <= rows.size()) [[likely]] {
      std::memcpy(next, &rows[first], Run::rows_max * sizeof(T));
    } else {
      rows.empty() ? std::fill_n(next, count, missing) : std::copy_n(&rows[first], count, next);
    }
    next += count;
  }
  joined.resize(joined.size() - Run::rows_max);
  return joined;
}

RowOrder::RowOrder(std::span<const Part> parts) {
  using Head = std::tuple<std::int32_t, std::uint32_t, std::uint32_t>;  // A position, its part and its row.
  std::priority_queue<Head, std::vector<Head>, std::greater<>> heads;
  for (const Part& part : parts) {
    if (!part.positions.empty()) heads.emplace(part.positions.front(), sizes_.size(), 0);
    sizes_.push_back(part.positions.size());
  }
  while (!heads.empty()) {
    const auto [position, part, first] = heads.top();
    heads.pop();
    const std::span positions = parts[part].positions;
    const std::int32_t limit = heads.empty() ? INT32_MAX : std::get<0>(heads.top());
    std::uint32_t end = first + 1;
    while (end < positions.size() && end - first < Run::rows_max && positions[end] < limit) ++end;
    runs_.push_back({part, first, end - first});
    if (end < positions.size()) heads.emplace(positions[end], part, end);
  }
  numbers_ = join_column([&](std::size_t part) { return parts[part].numbers; }, 0);
  positions_ = join_column([&](std::size_t part) { return parts[part].positions; }, 0);
}

bool RowOrder::fits(std::span<const Part> parts) const {
  if (!std::ranges::equal(sizes_, parts, {}, {}, [](const Part& part) { return part.positions.size(); }))
    return false;
  std::size_t row = 0;
  return std::ranges::all_of(runs_, [&](const Run& run) {
    const auto is_same = [&, at = std::exchange(row, row + run.count)](auto own, const auto& joined) {
      return std::ranges::equal(own.subspan(run.first, run.count), std::span(joined).subspan(at, run.count));
    };
    return is_same(parts[run.part].numbers, numbers_) && is_same(parts[run.part].positions, positions_);
  });
}

wire::BusColumns RowOrder::join(std::span<const wire::BusColumns* const> parts) const {
  using wire::BusColumns;
  const auto all = [&]<class T>(std::vector<T> BusColumns::* column, std::type_identity_t<T> missing = {}) {
    return join_column([&](std::size_t part) { return std::span(parts[part]->*column); }, missing);
  };
  return {all(&BusColumns::status),
          all(&BusColumns::magnitude_pu),
          all(&BusColumns::angle_deg),
          all(&BusColumns::sigma_pu),
          all(&BusColumns::bound_pu),
          all(&BusColumns::loose_bound_pu, BusColumns::no_claim),
          all(&BusColumns::magnitude_rest_pu),
          all(&BusColumns::angle_rest_deg),
          all(&BusColumns::needs_rests)};
}

std::optional<std::size_t> RowOrder::part_of(std::int32_t bus_number) const {
  std::call_once(indexed_, [this] {
    part_by_number_.reserve(numbers_.size());
    auto number = numbers_.begin();
    for (const Run& run : runs_) {
      for (std::uint32_t row = 0; row < run.count; ++row) part_by_number_.emplace(*number++, run.part);
    }
  });
  const auto found = part_by_number_.find(bus_number);
  return found != part_by_number_.end() ? std::optional<std::size_t>(found->second) : std::nullopt;
}

}  // namespace meridian::client
