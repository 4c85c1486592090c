#include "grid/formats/raw_record.hpp"

#include <algorithm>
#include <cmath>

#include "tables/text.hpp"

namespace meridian::grid {
namespace {

constexpr auto npos = std::string_view::npos;

void skip_blanks(std::string_view& line) {
  line.remove_prefix(std::min(line.size(), line.find_first_not_of(" \t")));
}

bool is_blank_or_comment(std::string_view line) {
  return line.empty() || line.starts_with("@!") || line.starts_with('/');
}

// A name may hold its own quotation mark, as in 'O'HARE': the closing one is followed by a separator.
std::size_t closing_quote(std::string_view line) {
  std::size_t at = line.find(line.front(), 1);
  while (at != npos && at + 1 < line.size() && std::string_view(", \t/").find(line[at + 1]) == npos) {
    at = line.find(line.front(), at + 1);
  }
  // In 'JAMES' BAY', or 'JAMES'   ', more of the name follows.
  const std::size_t next = at == npos ? npos : line.find_first_of(std::string{line.front(), ','}, at + 1);
  const bool name_goes_on = next != npos && line[next] != ',' && line.substr(next + 1).starts_with(',');
  return name_goes_on ? next : at;
}

}  // namespace

RawRecord::RawRecord(std::string_view line, int line_number, CaseBuilder& builder)
    : line_number_(line_number), builder_(&builder) {
  builder.set_line(line_number);
  for (skip_blanks(line); !line.empty() && line.front() != '/'; skip_blanks(line)) {
    if (line.front() == '\'' || line.front() == '"') {
      const std::size_t closing = closing_quote(line);
      if (closing == npos) builder.fail("a quotation mark is never closed");
      starts_quoted_ |= fields_.empty();
      fields_.push_back(tables::trim(line.substr(1, closing - 1)));
      line.remove_prefix(closing + 1);
    } else {
      fields_.push_back(line.substr(0, line.find_first_of(", \t/")));
      line.remove_prefix(fields_.back().size());
    }
    skip_blanks(line);
    if (line.starts_with(',')) line.remove_prefix(1);
  }
}

bool RawRecord::starts_with_number() const { return !starts_quoted_ && tables::parse_number(text(1)); }

bool RawRecord::starts_with_word(std::string_view word) const {
  return !starts_quoted_ && tables::lower_case(text(1)) == word;
}

std::string RawRecord::text(std::size_t field, std::string_view if_empty) const {
  builder_->set_line(line_number_);
  return std::string(field <= fields_.size() && !fields_[field - 1].empty() ? fields_[field - 1] : if_empty);
}

double RawRecord::number(std::size_t field, std::optional<double> if_empty) const {
  const std::string written = text(field);
  const std::optional<double> value = written.empty() ? if_empty : tables::parse_number(written);
  if (!value || !std::isfinite(*value)) {
    builder_->fail("field {} is {}; it should be a number", field,
                   written.empty() ? "missing" : tables::excerpt(written));
  }
  return *value;
}

int RawRecord::code(std::size_t field, std::string_view what, int least, int most, int if_empty) const {
  return builder_->whole_number(number(field, if_empty), fmt::format("{} (field {})", what, field), least,
                                most);
}

BusIndex RawRecord::bus(std::size_t field) const {
  return builder_->bus_numbered(std::abs(number(field, std::nullopt)));
}

bool RawRecord::is_stray(std::initializer_list<std::size_t> bus_fields) const {
  const auto is_listed = [&](std::size_t field) {
    return builder_->has_bus(
        builder_->whole_number(std::abs(number(field, std::nullopt)), "a bus number", 0));
  };
  if (std::ranges::all_of(bus_fields, is_listed)) return false;
  builder_->note("equipment that is out of service names a bus that the case lacks, and is left out");
  return true;
}

std::string_view RawLines::take_line() {
  const std::string_view line = rest_.substr(0, rest_.find('\n'));
  rest_.remove_prefix(std::min(rest_.size(), line.size() + 1));
  ++line_number_;
  return tables::trim(line);
}

bool RawLines::at_end() const {
  // DOS ended a file with this character.
  const auto is_filler = [](std::string_view line) { return is_blank_or_comment(line) || line == "\x1A"; };
  for (RawLines ahead = *this; !quit_ && !ahead.rest_.empty();) {
    if (!is_filler(ahead.take_line())) return false;
  }
  return true;
}

void RawLines::skip_title() {
  while (take_line().starts_with("@!")) {
  }
}

RawRecord RawLines::next(std::string_view section) {
  while (!rest_.empty()) {
    const std::string_view line = take_line();
    if (!is_blank_or_comment(line)) return {line, line_number_, *builder_};
  }
  builder_->set_line(line_number_);
  builder_->fail("the file is cut short: it ends in the {} data, without a closing 0 or Q", section);
}

std::optional<RawRecord> RawLines::next_in(std::string_view section) {
  if (quit_) return std::nullopt;
  RawRecord record = next(section);
  quit_ = record.starts_with_word("q");
  if (quit_ || record.starts_with_word("0")) return std::nullopt;
  return record;
}

}  // namespace meridian::grid
