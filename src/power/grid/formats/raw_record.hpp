#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "grid/formats/case_builder.hpp"

namespace meridian::grid {

// One line of a RAW file. Fields count from 1; any may be empty or left off, and then has its default.
// Reading a field makes this the line that the builder's errors name.
class RawRecord {
 public:
  RawRecord(std::string_view line, int line_number, CaseBuilder& builder);

  [[nodiscard]] std::size_t size() const { return fields_.size(); }
  [[nodiscard]] bool starts_with_word(std::string_view word) const;  // In lower case; not in quotation marks.

  [[nodiscard]] bool starts_with_number() const;

  [[nodiscard]] std::string text(std::size_t field, std::string_view if_empty = "") const;
  [[nodiscard]] double number(std::size_t field, std::optional<double> if_empty = 0) const;
  [[nodiscard]] Complex pair(std::size_t field) const { return {number(field), number(field + 1)}; }
  [[nodiscard]] int code(std::size_t field, std::string_view what, int least, int most, int if_empty) const;
  [[nodiscard]] bool in_service(std::size_t field) const { return code(field, "the status", 0, 1, 1) == 1; }
  [[nodiscard]] BusIndex bus(
      std::size_t field) const;  // A minus sign, which marks the metered end, is dropped.
  // For equipment that is out of service: whether a bus in these fields has been deleted. If so, a note says
  // that it is left out.
  [[nodiscard]] bool is_stray(std::initializer_list<std::size_t> bus_fields) const;

 private:
  std::vector<std::string_view> fields_;
  bool starts_quoted_ = false;
  int line_number_;
  CaseBuilder* builder_;
};

class RawLines {
 public:
  RawLines(std::string_view text, CaseBuilder& builder) : rest_(text), builder_(&builder) {}

  [[nodiscard]] bool at_end() const;
  void skip_title();
  // Passes over blank lines and comments. `section` is for the error if the file ends here.
  RawRecord next(std::string_view section);
  // Nothing once the section has ended with 0, or the whole case with Q.
  std::optional<RawRecord> next_in(std::string_view section);

 private:
  std::string_view take_line();

  std::string_view rest_;
  CaseBuilder* builder_;
  int line_number_ = 0;
  bool quit_ = false;
};

}  // namespace meridian::grid
