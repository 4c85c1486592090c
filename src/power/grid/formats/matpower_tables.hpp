#pragma once

// Reading and writing the rows of a MATPOWER case's tables.

#include <fmt/format.h>

#include <cmath>

#include "grid/formats/case_builder.hpp"
#include "grid/formats/matlab_script.hpp"
#include "tables/text.hpp"

namespace meridian::grid {

// Columns count from 1, as in MATPOWER's manual.
class Row {
 public:
  Row(const MatlabValue& table, std::size_t row, const CaseBuilder& builder)
      : table_(table), row_(row), builder_(builder) {}

  [[nodiscard]] std::size_t index() const { return row_; }
  [[nodiscard]] std::size_t size() const { return table_.columns; }
  [[nodiscard]] double unchecked(std::size_t column) const { return table_.numbers[offset(column)]; }
  double operator[](std::size_t column) const {
    if (!std::isfinite(unchecked(column))) builder_.fail("column {} should be a finite number", column);
    return unchecked(column);
  }
  [[nodiscard]] Complex pair(std::size_t column) const { return {(*this)[column], (*this)[column + 1]}; }
  [[nodiscard]] double limit(std::size_t column) const {
    return std::isfinite(unchecked(column)) ? unchecked(column) : 0;
  }
  [[nodiscard]] std::string text(std::size_t column) const {
    return table_.texts.empty() ? "" : table_.texts[offset(column)];
  }

 private:
  [[nodiscard]] std::size_t offset(std::size_t column) const { return row_ * table_.columns + column - 1; }

  const MatlabValue& table_;
  std::size_t row_;
  const CaseBuilder& builder_;
};

void visit_rows(const MatlabFields& fields, CaseBuilder& builder, std::string_view field,
                std::size_t columns_min, const auto& visit) {
  const auto found = fields.find(field);
  if (found == fields.end()) return;
  const MatlabValue& table = found->second;
  table.was_read = true;
  for (std::size_t row = 0; row < table.rows; ++row) {
    builder.set_line(table.line_of(row));
    if (table.columns < columns_min) {
      builder.fail("mpc.{} has {} columns; it needs at least {}", field, table.columns, columns_min);
    }
    visit(Row(table, row, builder));
  }
}

inline std::string matlab_text(std::string_view text) {
  std::string quoted = "'";
  for (const char c : tables::printable(text)) quoted.append(c == '\'' ? 2 : 1, c);
  return quoted + '\'';
}

struct TableWriter {
  template <class... Values>
  void row(const Values&... values) {
    (fmt::format_to(std::back_inserter(text), "\t{}", values), ...);
    text += ";\n";
  }

  // A table with no rows is left out.
  void table(std::string_view field, std::string_view columns, const auto& items, const auto& write_row) {
    const std::size_t start = text.size();
    for (const auto& item : items) write_row(item);
    if (text.size() > start)
      text.insert(start, fmt::format("\n% {}\nmpc.{} = {{\n", columns, field)) += "};\n";
  }

  std::string text;
};

}  // namespace meridian::grid
