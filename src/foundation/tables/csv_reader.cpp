#include "tables/csv_reader.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <cstring>
#include <fstream>
#include <set>
#include <sstream>

#include "tables/row_scanner.hpp"
#include "tables/text.hpp"

namespace meridian::tables {
namespace {

constexpr int title_lines_max = 100;
constexpr std::string_view separators = ",;\t|";
constexpr int warnings_max = 10;
// By key_of. In any table, no cell of these starts with #.
constexpr std::array<std::string_view, 7> columns_without_text{"station", "bus",  "tobus", "branch",
                                                               "cell",    "kind", "time"};

// "To Bus", "to_bus" and "ToBus" are one name.
std::string key_of(std::string_view name) {
  std::string key = lower_case(name);
  std::erase_if(key, [](char c) { return c == ' ' || c == '_' || c == '-'; });
  return key;
}

std::unique_ptr<std::istream> open_file(const std::filesystem::path& path) {
  auto file = std::make_unique<std::ifstream>(path, std::ios::binary);
  if (!*file) throw Error("{}: {}", path.string(), std::strerror(errno));
  return file;
}

// 1,234 or 12.000: either a decimal or a whole number with its thousands marked.
bool may_mark_thousands(std::string_view text, char mark) {
  if (text.starts_with('-') || text.starts_with('+')) text.remove_prefix(1);
  const std::size_t at = text.find(mark);
  return at >= 1 && at <= 3 && text.size() == at + 4 && text.front() != '0' &&
         text.find_first_of("eE") == std::string_view::npos;
}

// What a failed formula leaves, in any language: #N/A, #VALUE!, #NV, #Н/Д. A row that is commented out starts
// with a number or a kind, and prose has blanks and small letters.
bool may_be_formula_error(std::string_view cell) {
  const auto is_letter = [](unsigned char c) { return std::isalpha(c) != 0 || c >= 0x80; };
  return cell.size() > 2 && is_letter(cell[1]) &&
         (cell.find(' ') == std::string_view::npos ||
          std::ranges::none_of(cell, [](unsigned char c) { return std::islower(c) != 0; }));
}

bool is_formula_error(std::string_view cell) {
  return may_be_formula_error(cell) && cell.find(' ') == std::string_view::npos &&
         (cell.ends_with('!') || cell.ends_with('?') ||
          (cell.size() <= 6 && cell.find('/') != std::string_view::npos));
}

}  // namespace

struct CsvReader::State {
  State(std::unique_ptr<std::istream> in, std::string name) : scanner(std::move(in), std::move(name)) {}

  void find_header(const std::vector<std::string_view>& required);
  bool is_filler(const std::vector<std::string_view>& cells);
  bool is_comment(const std::vector<std::string_view>& cells);
  void say_taken_for(std::string_view cell, std::string_view what);

  RowScanner scanner;
  char separator = ',';
  std::vector<std::string> header;
  std::set<int> columns_read;
  std::int64_t header_line = 0;
  char decimal_mark = 0;       // As first seen.
  std::string point_in_doubt;  // The error, should no number show that points are decimal.
  int warnings = 0;
  bool has_begun = false;
  std::string last_time_text;
  Instant last_time;
};

void CsvReader::State::find_header(const std::vector<std::string_view>& required) {
  std::vector<std::string_view> fewest_missing = required;
  std::int64_t closest_line = 1;
  std::vector<std::string_view> cells;
  std::string_view line;
  while (scanner.row_line() < title_lines_max && scanner.next_line(line)) {
    for (const char candidate : separators) {
      if (!scanner.split(line, candidate, cells)) continue;
      std::vector<std::string_view> missing = required;
      for (const std::string_view cell : cells) {
        std::erase_if(missing, [key = key_of(cell)](std::string_view name) { return key_of(name) == key; });
      }
      if (missing.empty() && cells.size() > header.size() && !trim(line).empty()) {
        header.assign(cells.begin(), cells.end());
        separator = candidate;
      } else if (missing.size() < fewest_missing.size()) {
        fewest_missing = missing;
        closest_line = scanner.row_line();
      }
    }
    if (header.empty()) continue;
    header_line = scanner.row_line();
    return;
  }
  throw Error("{}:{}: there is no column named {}; the header row needs {}", scanner.name(), closest_line,
              fmt::join(fewest_missing, " or "), fmt::join(required, ", "));
}

void CsvReader::State::say_taken_for(std::string_view cell, std::string_view what) {
  if (++warnings > warnings_max) return;
  fmt::print(stderr, "meridian: {}:{}: {} is taken for {}{}\n", scanner.name(), scanner.row_line(),
             excerpt(cell), what, warnings == warnings_max ? " (no more such rows are named)" : "");
}

// For a row that starts with #. A name may do that too, as in "#2 unit", and so does a spreadsheet's error.
bool CsvReader::State::is_comment(const std::vector<std::string_view>& cells) {
  constexpr std::string_view left_out = "a comment, and its row is left out";
  const std::string_view first = cells.front();
  const bool is_alone =
      std::all_of(cells.begin() + 1, cells.end(), [](std::string_view cell) { return cell.empty(); });
  if (is_alone || std::ranges::count(columns_without_text, key_of(header.front())) > 0) {
    if (cells.size() == 1 && header.size() > 1) return true;
    if (is_formula_error(first)) {
      throw Error(
          "{}:{}: {} is a spreadsheet's error; mend its formula, or put a blank after the # to leave the row "
          "out",
          scanner.name(), scanner.row_line(), excerpt(first));
    }
    const bool overflows =
        !is_alone && first.size() > 2 && first.find_first_not_of('#') == std::string_view::npos;
    if (overflows || may_be_formula_error(first)) say_taken_for(first, left_out);
    return true;
  }
  const bool comment = first == "#" || first.starts_with("# ") || first.starts_with("##");
  say_taken_for(first, comment ? left_out : "text; for a comment, put a blank after the #");
  return comment;
}

bool CsvReader::State::is_filler(const std::vector<std::string_view>& cells) {
  if (cells.front().starts_with('#') && is_comment(cells)) return true;
  return std::ranges::all_of(cells, &std::string_view::empty) || std::ranges::equal(cells, header);
}

CsvReader::CsvReader(const std::filesystem::path& path, const std::vector<std::string_view>& required)
    : CsvReader(open_file(path), path.string(), required) {}

CsvReader::CsvReader(std::unique_ptr<std::istream> in, std::string name,
                     const std::vector<std::string_view>& required)
    : state_(std::make_unique<State>(std::move(in), std::move(name))) {
  state_->find_header(required);
  for (const std::string_view one : required) std::ignore = column(one);
}

CsvReader CsvReader::from_text(std::string_view text, std::string name,
                               const std::vector<std::string_view>& required) {
  return {std::make_unique<std::istringstream>(std::string(text)), std::move(name), required};
}

CsvReader::CsvReader(CsvReader&&) noexcept = default;
CsvReader& CsvReader::operator=(CsvReader&&) noexcept = default;
CsvReader::~CsvReader() = default;

Column CsvReader::column(std::string_view name) const {
  Column found;
  for (int i = 0; i < std::ssize(state_->header); ++i) {
    if (key_of(state_->header[i]) != key_of(name)) continue;
    if (found) {
      throw Error("{}:{}: two columns are named {}", state_->scanner.name(), state_->header_line, name);
    }
    found.index = i;
    state_->columns_read.insert(i);
  }
  return found;
}

void CsvReader::warn_of_unread_columns() const {
  std::vector<std::string> names;
  for (int i = 0; i < std::ssize(state_->header); ++i) {
    if (!state_->columns_read.contains(i) && !state_->header[i].empty())
      names.push_back(excerpt(state_->header[i]));
  }
  if (names.empty()) return;
  fmt::print(stderr, "meridian: {}: these columns are unknown, and ignored: {}\n", where(),
             fmt::join(names, ", "));
}

bool CsvReader::next() {
  if (!std::exchange(state_->has_begun, true)) warn_of_unread_columns();
  do {
    if (!state_->scanner.next_row(state_->separator, cells_)) {
      if (state_->decimal_mark != '.' && !state_->point_in_doubt.empty())
        throw Error("{}", state_->point_in_doubt);
      return false;
    }
  } while (state_->is_filler(cells_));
  for (std::size_t i = state_->header.size(); i < cells_.size(); ++i) {
    if (cells_[i].empty()) continue;
    fail("this row has {} cells and the header {}; put quotation marks around a cell that holds a separator",
         cells_.size(), state_->header.size());
  }
  return true;
}

std::string CsvReader::keyword(Column column) const { return lower_case(text(column)); }

void CsvReader::fail_cell(Column column, std::string_view expected) const {
  if (!column) fail("a column that should hold {} is missing", expected);
  const std::string name = printable(state_->header[column.index]);
  if (!has(column)) fail("{} is empty; it should be {}", name, expected);
  fail("{} is {}; it should be {}", name, excerpt(text(column)), expected);
}

double CsvReader::number(Column column) const { return parse(column, false); }

double CsvReader::quantity(Column column) const { return parse(column, true); }

double CsvReader::parse(Column column, bool may_be_large) const {
  const std::string_view cell = text(column);
  std::optional<double> value = parse_number(cell);
  char mark = '.';
  if (!value) {
    std::string plain(cell);
    constexpr std::string_view minus_sign = "\xE2\x88\x92";
    if (plain.starts_with(minus_sign)) plain.replace(0, minus_sign.size(), "-");
    if (const std::size_t comma = plain.find(','); comma != std::string::npos) {
      mark = ',';
      // Semicolons are what spreadsheets separate with where the decimal mark is a comma.
      if (state_->separator != ';' && state_->decimal_mark != ',' && may_mark_thousands(plain, ',')) {
        fail_cell(column, "a number with a decimal point and no mark for thousands");
      }
      plain[comma] = '.';
    }
    value = parse_number(plain);
  }
  if (!value || !std::isfinite(*value)) fail_cell(column, "a number");
  // Where commas separate the cells, they aren't the decimal mark.
  if (may_be_large && state_->decimal_mark == 0 && state_->separator != ',' &&
      may_mark_thousands(cell.substr(cell.find_first_of("0123456789.")), '.')) {
    if (state_->point_in_doubt.empty())
      state_->point_in_doubt =
          fmt::format("{}: {} is {}, and its point may be decimal or mark thousands; write {:g} or {:.4f}",
                      where(), printable(state_->header[column.index]), excerpt(cell), *value * 1000, *value);
    return *value;
  }
  if (mark != state_->decimal_mark && cell.find(mark) != std::string_view::npos) {
    if (state_->decimal_mark != 0) {
      fail_cell(column, fmt::format("a number with the decimal mark \"{}\", like those before it",
                                    state_->decimal_mark));
    }
    state_->decimal_mark = mark;
  }
  return *value;
}

std::int64_t CsvReader::integer(Column column, std::int64_t least, std::int64_t most) const {
  const std::string_view cell = text(column);
  std::int64_t value = 0;
  const auto [end, error] = std::from_chars(cell.data(), cell.data() + cell.size(), value);
  bool whole = error == std::errc{} && end == cell.data() + cell.size();
  if (!whole && !may_mark_thousands(cell, '.') && !may_mark_thousands(cell, ',')) {
    // Other tools write 12.0 in a column with gaps, or 1.2E+01.
    std::string plain(cell);
    std::ranges::replace(plain, ',', '.');
    const double written = parse_number(plain).value_or(0.5);
    whole = written == std::floor(written) && std::abs(written) < 1e15;
    if (whole) value = static_cast<std::int64_t>(written);
  }
  if (!whole || value < least || value > most) {
    fail_cell(column, fmt::format("a whole number from {} to {}", least, most));
  }
  return value;
}

Instant CsvReader::time(Column column) const {
  const std::string_view cell = text(column);
  if (cell.empty() || cell != state_->last_time_text) {
    const std::optional<Instant> time = parse_time(cell);
    if (!time) fail_cell(column, "a time with the year first, such as 2027-01-05T12:00:00.016667Z");
    state_->last_time = *time;
    state_->last_time_text = cell;
  }
  return state_->last_time;
}

bool CsvReader::yes_no(Column column) const {
  const std::string word = keyword(column);
  if (word == "yes" || word == "y" || word == "true" || word == "1") return true;
  if (word == "no" || word == "n" || word == "false" || word == "0") return false;
  fail_cell(column, "yes or no");
}

std::int64_t CsvReader::line() const { return state_->scanner.row_line(); }

std::string CsvReader::where() const { return fmt::format("{}:{}", state_->scanner.name(), line()); }

}  // namespace meridian::tables
