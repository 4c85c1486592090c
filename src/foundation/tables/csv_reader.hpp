#pragma once

#include <filesystem>
#include <istream>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.hpp"
#include "base/time.hpp"

namespace meridian::tables {

// A column of one reader's table. One that the table lacks tests false, and its cells read as empty.
struct Column {
  int index = -1;
  explicit operator bool() const { return index >= 0; }
};

// Streams a UTF-8 table in bounded memory:
//
//   CsvReader table(path, {"station", "magnitude"});
//   const Column station = table.column("station");
//   while (table.next()) use(table.integer(station, 1, 65534));
//
// The header is the first row that names every required column, so titles above it do no harm, and it
// decides the separator: comma, semicolon, tab or bar. Names match whatever their letter case and
// spacing. Empty rows, comments and repeats of the header are passed over. Every Error names the file and
// line.
class CsvReader {
 public:
  CsvReader(const std::filesystem::path& path, const std::vector<std::string_view>& required);
  // `name` stands for the file in errors.
  CsvReader(std::unique_ptr<std::istream> in, std::string name,
            const std::vector<std::string_view>& required);
  static CsvReader from_text(std::string_view text, std::string name,
                             const std::vector<std::string_view>& required);
  CsvReader(CsvReader&&) noexcept;
  CsvReader& operator=(CsvReader&&) noexcept;
  ~CsvReader();

  // `name` is in lower case, with _ between words.
  [[nodiscard]] Column column(std::string_view name) const;

  // Moves to the next row; false at the end. The first call names, on standard error, each column that is
  // neither required nor asked for. One under a name of the user's own would leave its default in force
  // unseen.
  bool next();

  // Without surrounding blanks. Valid until the next row.
  [[nodiscard]] std::string_view text(Column column) const {
    return static_cast<std::size_t>(column.index) < cells_.size() ? cells_[column.index] : std::string_view{};
  }
  [[nodiscard]] bool has(Column column) const { return !text(column).empty(); }
  // In lower case, for comparing with a keyword.
  [[nodiscard]] std::string keyword(Column column) const;

  // These throw if the cell is empty or holds anything else.
  [[nodiscard]] double number(Column column) const;  // Finite.
  // A number that may well be in the thousands. If nothing in the file tells what the point in 1.450 is,
  // `next` throws at its end.
  [[nodiscard]] double quantity(Column column) const;
  [[nodiscard]] std::int64_t integer(Column column, std::int64_t least, std::int64_t most) const;
  [[nodiscard]] Instant time(Column column) const;  // Cheap when it repeats the row before.
  [[nodiscard]] bool yes_no(Column column) const;

  [[nodiscard]] double number_or(Column column, double if_empty) const {
    return has(column) ? number(column) : if_empty;
  }

  [[nodiscard]] std::int64_t line() const;  // Where this row starts, from 1.
  [[nodiscard]] std::string where() const;  // "stations.csv:17"

  template <class... Args>
  [[noreturn]] void fail(fmt::format_string<Args...> cause, Args&&... args) const {
    throw Error("{}: {}", where(), fmt::format(cause, std::forward<Args>(args)...));
  }
  // "kind is "W"; it should be V or I", given "V or I".
  [[noreturn]] void fail_cell(Column column, std::string_view expected) const;

 private:
  void warn_of_unread_columns() const;
  [[nodiscard]] double parse(Column column, bool may_be_large) const;

  struct State;
  std::unique_ptr<State> state_;
  std::vector<std::string_view> cells_;
};

}  // namespace meridian::tables
