#include "sttp/filter.hpp"

#include <fnmatch.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <utility>
#include <variant>

#include "base/error.hpp"
#include "tables/text.hpp"

namespace meridian::sttp {
namespace {

using tables::excerpt;
using tables::lower_case;

// Cuts a filter into words, signs and quoted texts, which keep their quotes.
class Tokens {
 public:
  explicit Tokens(std::string_view text) : rest_(text) { take(); }

  [[nodiscard]] std::string_view peek() const { return next_; }  // Empty at the end.

  std::string_view take() {
    rest_.remove_prefix(std::min(rest_.find_first_not_of(" \t\r\n"), rest_.size()));
    const std::string_view token = rest_.substr(0, rest_.empty() ? 0 : length_of_first());
    if (token.size() > filter_word_bytes_max)
      throw Error("{} is longer than {} bytes", excerpt(token), filter_word_bytes_max);
    rest_.remove_prefix(token.size());
    return std::exchange(next_, token);
  }

  // `word` is in lower case.
  bool accept(std::string_view word) {
    if (next_.size() != word.size() || lower_case(next_) != word) return false;
    take();
    return true;
  }

  void expect(std::string_view word) {
    if (!accept(word))
      throw Error("\"{}\" should come before {}", word, next_.empty() ? "the end" : excerpt(next_));
  }

 private:
  [[nodiscard]] std::size_t length_of_first() const {
    if (const char quote = rest_[0]; quote == '\'' || quote == '"') {
      std::size_t end = 0;
      while (end < rest_.size() && rest_[end] == quote) {  // A doubled quote stands for itself.
        end = rest_.find(quote, end + 1) + 1;
        if (end == 0) throw Error("{} has no closing quote", excerpt(rest_));
      }
      return end;
    }
    const auto is_in_word = [](unsigned char letter) {
      return std::isalnum(letter) != 0 ||
             std::string_view("_-.:{}[]").find(static_cast<char>(letter)) != std::string_view::npos;
    };
    if (is_in_word(rest_[0])) return std::ranges::find_if_not(rest_, is_in_word) - rest_.begin();
    return std::max<std::size_t>(rest_.find_first_not_of("<>=!&|"), 1);
  }

  std::string_view rest_, next_;
};

std::string unquoted(std::string_view token) {
  if (!token.starts_with('\'') && !token.starts_with('"')) return std::string(token);
  std::string text;
  for (std::size_t at = 1; at + 1 < token.size(); at += token[at] == token[0] ? 2 : 1) text += token[at];
  return text;
}

// A comparison with null is neither true nor false. In this order, AND takes the lesser and OR the greater.
enum class Truth : std::uint8_t { no, unknown, yes };
using Truths = std::vector<Truth>;  // By row.

Truth truth_of(bool holds) { return holds ? Truth::yes : Truth::no; }

Truths negated(Truths truths) {
  for (Truth& truth : truths) truth = truth == Truth::unknown ? truth : truth_of(truth == Truth::no);
  return truths;
}

// A cell or a constant in the form in which it is compared. The first is null.
using Comparable = std::variant<std::monostate, double, std::string>;

Comparable comparable(const std::string& text, ColumnType type, bool minds_case = false) {
  if (text.empty()) return {};
  if (type == ColumnType::text) return minds_case ? text : lower_case(text);
  if (type == ColumnType::guid) {
    if (const std::optional<Guid> id = parse_guid(text)) return to_string(*id);
    throw Error("{} is no signal's id", excerpt(text));
  }
  if (type == ColumnType::time) {
    if (const std::optional<Instant> time = parse_time(text)) return format_time(*time);
    throw Error("{} is no time", excerpt(text));
  }
  if (const std::string word = lower_case(text); word == "true" || word == "false")
    return word == "true" ? 1.0 : 0.0;
  if (const std::optional<double> number = tables::parse_number(text); number && !std::isnan(*number))
    return *number;
  throw Error("{} is no number", excerpt(text));
}

// Works each condition out for all rows as it is read, so there is no tree.
class Evaluation {
 public:
  Evaluation(std::string_view filter, std::span<const Table> tables)
      : tokens_(filter), tables_(tables), chosen_(tables.size()) {}

  std::vector<std::optional<Rows>> run() {
    while (!tokens_.peek().empty()) {
      if (tokens_.accept(";")) continue;
      table_ = tables_.data();
      const Rows rows = statement();
      std::optional<std::set<std::size_t>>& all = chosen_[table_ - tables_.data()];
      (all ? *all : all.emplace()).insert(rows.begin(), rows.end());
      if (!tokens_.peek().empty()) tokens_.expect(";");
    }
    std::vector<std::optional<Rows>> result;
    result.reserve(chosen_.size());
    for (const auto& rows : chosen_)
      result.push_back(rows ? std::optional(Rows(rows->begin(), rows->end())) : std::nullopt);
    return result;
  }

 private:
  Rows statement() {
    const std::string first = unquoted(tokens_.peek());
    if (parse_guid(first)) return rows_named_in("signalid");
    if (tokens_.peek().starts_with('"')) return rows_named_in("pointtag");
    if (first == tokens_.peek() && first.find(':') != std::string::npos) return rows_named_in("id");
    if (!tokens_.accept("filter")) return rows_where(any_of(0));

    const std::optional<double> top = tokens_.accept("top") ? tables::parse_number(tokens_.take()) : -1;
    if (!top) throw Error("TOP needs a number");
    const std::string_view name = tokens_.take();
    const auto named = std::ranges::find(tables_, lower_case(name),
                                         [](const Table& table) { return lower_case(table.name); });
    if (named == tables_.end())
      throw Error("there is no table {} here; try {}", excerpt(name), tables_[0].name);
    table_ = &*named;
    tokens_.expect("where");
    Rows rows = rows_where(any_of(0));
    if (tokens_.accept("order")) sort(rows);
    if (*top >= 0 && *top < static_cast<double>(rows.size())) rows.resize(static_cast<std::size_t>(*top));
    return rows;
  }

  // A subscriber may list every signal, so these are looked up.
  Rows rows_named_in(std::string_view column_name) {
    const Column& column = column_called(column_name);
    const auto [index, is_new] = indexes_.try_emplace(&column);
    for (std::size_t row = 0; is_new && row < table_->row_count; ++row)
      index->second.emplace(comparable(column.cell(row), column.type), row);
    const auto found = index->second.find(comparable(unquoted(tokens_.take()), column.type));
    return found == index->second.end() ? Rows{} : Rows{found->second};
  }

  static Rows rows_where(const Truths& truths) {
    Rows rows;
    for (std::size_t row = 0; row < truths.size(); ++row) {
      if (truths[row] == Truth::yes) rows.push_back(row);
    }
    return rows;
  }

  void sort(Rows& rows) {
    tokens_.expect("by");
    std::vector<std::tuple<const Column*, bool, bool>> terms;
    for (bool more = true; more; more = tokens_.accept(",")) {
      const bool minds_case = accept_exactness();
      const Column& column = column_called(tokens_.take());
      terms.emplace_back(&column, minds_case, !tokens_.accept("asc") && tokens_.accept("desc"));
      charge();
    }
    for (; !terms.empty(); terms.pop_back()) {
      const auto [column, minds_case, descends] = terms.back();
      std::vector<Comparable> keys(table_->row_count);
      for (const std::size_t row : rows) keys[row] = comparable(column->cell(row), column->type, minds_case);
      std::ranges::stable_sort(rows, [&, down = descends](std::size_t one, std::size_t other) {
        return down ? keys[other] < keys[one] : keys[one] < keys[other];
      });
    }
  }

  Truths any_of(int depth) {
    Truths truths = all_of(depth);
    while (tokens_.accept("or") || tokens_.accept("||"))
      std::ranges::transform(truths, all_of(depth), truths.begin(), std::ranges::max);
    return truths;
  }

  Truths all_of(int depth) {
    Truths truths = term(depth);
    while (tokens_.accept("and") || tokens_.accept("&&"))
      std::ranges::transform(truths, term(depth), truths.begin(), std::ranges::min);
    return truths;
  }

  Truths term(int depth) {
    if (depth > filter_depth_max) throw Error("it is nested more than {} deep", filter_depth_max);
    if (accept_not()) return negated(term(depth + 1));
    if (tokens_.accept("(")) {
      Truths truths = any_of(depth + 1);
      tokens_.expect(")");
      return truths;
    }
    const Column left = operand();
    if (tokens_.accept("is")) {
      const bool wants_null = !accept_not();
      tokens_.expect("null");
      return for_rows([&](std::size_t row) { return truth_of(left.cell(row).empty() == wants_null); });
    }
    const bool is_negated = accept_not();
    const Truths truths = tokens_.accept("like") ? like(left)
                          : tokens_.accept("in") ? among(left)
                                                 : compared(left);
    return is_negated ? negated(truths) : truths;
  }

  Truths like(const Column& left) {
    const int flags = accept_exactness() ? 0 : FNM_CASEFOLD;
    std::string pattern;
    for (const char letter : constant_text()) {
      if (letter == '?' || letter == '[' || letter == '\\') pattern += '\\';
      pattern += letter == '%' ? '*' : letter;
    }
    return for_cells(
        left, [&](const std::string& text) { return fnmatch(pattern.c_str(), text.c_str(), flags) == 0; });
  }

  Truths among(const Column& left) {
    const bool minds_case = accept_exactness();
    tokens_.expect("(");
    std::set<Comparable> listed;
    for (bool more = true; more; more = tokens_.accept(","))
      listed.insert(comparable(constant_text(), left.type, minds_case));
    tokens_.expect(")");
    return for_cells(left, [&](const std::string& text) {
      return listed.contains(comparable(text, left.type, minds_case));
    });
  }

  Truths compared(const Column& left) {
    constexpr std::array<std::string_view, 10> signs{
        "=", "==", "===", "<>", "!=", "!==", "<", "<=", ">", ">="};
    if (std::ranges::count(signs, tokens_.peek()) == 0) {
      return for_cells(left, [](const std::string& text) {
        return comparable(text, ColumnType::boolean) != Comparable(0.0);
      });
    }
    const std::string_view sign = tokens_.take();
    const bool minds_case = sign.size() == 3;
    const bool differs = sign == "<>" || sign[0] == '!';
    const Column right = operand();
    const ColumnType type = left.type == ColumnType::text ? right.type : left.type;
    return for_rows([&](std::size_t row) {
      const Comparable one = comparable(left.cell(row), type, minds_case);
      const Comparable other = comparable(right.cell(row), type, minds_case);
      if (type != ColumnType::text && (one == Comparable() || other == Comparable())) return Truth::unknown;
      if (one == other) return truth_of(!differs && sign.ends_with('='));
      return truth_of(differs || sign[0] == (one < other ? '<' : '>'));
    });
  }

  // A constant is text, and takes the type of what it is compared with.
  Column operand() {
    if (!is_at_constant()) {
      const std::string_view name = tokens_.take();
      if (tokens_.peek() == "(") throw Error("functions such as {} are not supported", excerpt(name));
      return column_called(name);
    }
    return {"", ColumnType::text, [text = constant_text()](std::size_t) { return text; }};
  }

  [[nodiscard]] bool is_at_constant() const {
    const std::string word = lower_case(tokens_.peek());
    return word.starts_with('\'') || word == "true" || word == "false" || tables::parse_number(word) ||
           parse_guid(word);
  }

  std::string constant_text() {
    if (!is_at_constant())
      throw Error("{} should be a number, or text in single quotes", excerpt(tokens_.peek()));
    return unquoted(tokens_.take());
  }

  [[nodiscard]] const Column& column_called(std::string_view name) const {
    if (name.starts_with('[') && name.ends_with(']')) name = name.substr(1, name.size() - 2);
    const auto found = std::ranges::find(table_->columns, lower_case(name),
                                         [](const Column& column) { return lower_case(column.name); });
    if (found == table_->columns.end()) throw Error("{} has no column {}", table_->name, excerpt(name));
    return *found;
  }

  bool accept_not() { return tokens_.accept("not") || tokens_.accept("!"); }
  bool accept_exactness() { return tokens_.accept("binary") || tokens_.accept("==="); }

  void charge() {
    cells_read_ += table_->row_count;
    if (cells_read_ > filter_cells_max)
      throw Error("it has more than {} conditions; a list after IN counts as one",
                  filter_cells_max / table_->row_count);
  }

  Truths for_rows(const std::function<Truth(std::size_t row)>& test) {
    charge();
    Truths truths(table_->row_count);
    for (std::size_t row = 0; row < truths.size(); ++row) truths[row] = test(row);
    return truths;
  }

  Truths for_cells(const Column& column, const std::function<bool(const std::string&)>& test) {
    return for_rows([&](std::size_t row) {
      const std::string text = column.cell(row);
      return text.empty() && column.type != ColumnType::text ? Truth::unknown : truth_of(test(text));
    });
  }

  Tokens tokens_;
  std::span<const Table> tables_;
  const Table* table_ = nullptr;  // That of the present statement.
  std::vector<std::optional<std::set<std::size_t>>> chosen_;
  std::map<const Column*, std::map<Comparable, std::size_t>> indexes_;
  std::size_t cells_read_ = 0;
};

}  // namespace

std::vector<std::optional<Rows>> apply_filter(std::string_view filter, std::span<const Table> tables) {
  try {
    return Evaluation(filter, tables).run();
  } catch (const Error& error) {
    throw Error("the filter can't be used: {}", error.what());
  }
}

}  // namespace meridian::sttp
