#include "archive/reader/tables.hpp"

#include <fmt/ranges.h>

namespace meridian::archive {
namespace {

constexpr std::string_view tables_magic = "MRIDNTAB";
constexpr std::uint32_t tables_format = 1;

enum class TablePart : std::uint8_t { rows = 1, end = 2 };

void append_part(Bytes& out, TablePart kind, const auto&... fields) {
  const std::size_t start = out.size();
  Writer{out}(std::uint32_t{0}, kind, fields...);
  const auto size = static_cast<std::uint32_t>(out.size() - start - sizeof(std::uint32_t));
  std::memcpy(&out[start], &size, sizeof size);
}

}  // namespace

Table::Table(SlotRate rate, const std::vector<ColumnName>& numbers, const std::vector<ColumnName>& labels,
             std::vector<std::string> texts)
    : rate_(rate), texts_(std::move(texts)), lasting_texts_(texts_.size()) {
  Writer{heading_}(numbers, labels);
  times_.reserve(window_slots);
  numbers_.reserve(window_slots * numbers.size());
  codes_.reserve(window_slots * labels.size());
}

std::uint8_t Table::code_of(std::string_view text) {
  const auto code = std::min<std::ptrdiff_t>(std::ranges::find(texts_, text) - texts_.begin(), 255);
  if (code == std::ssize(texts_)) texts_.emplace_back(text);
  return static_cast<std::uint8_t>(code);
}

void Table::move_to(Bytes& out) {
  const auto count = static_cast<std::uint32_t>(size());
  if (is_regular_) times_.clear();
  Bytes heading = heading_;
  Writer{heading}(texts_);
  append_part(out, TablePart::rows, first_slot_, count, heading, times_, numbers_, codes_);
  texts_.resize(lasting_texts_);
  is_regular_ = true;
  times_.clear();
  numbers_.clear();
  codes_.clear();
}

void begin_tables(SlotRate rate, SlotRange range, const Sink& sink) {
  Bytes head(tables_magic.begin(), tables_magic.end());
  Writer{head}(tables_format, std::int32_t{rate.per_second}, range.from, range.until);
  sink(as_text(head));
}

void end_tables(const Completeness& completeness, const Sink& sink) {
  Bytes end;
  append_part(end, TablePart::end, std::vector(completeness.doubts.begin(), completeness.doubts.end()));
  sink(as_text(end));
}

std::set<std::size_t> choose_quantities(std::span<const std::string_view> known,
                                        std::span<const std::string> wanted) {
  std::set<std::size_t> chosen;
  for (const std::string& name : wanted) {
    const auto found = std::ranges::find(known, name);
    if (found == known.end()) throw Error("quantities takes any of {}", fmt::join(known, ", "));
    chosen.insert(found - known.begin());
  }
  return chosen;
}

void require_bearable_size(SlotRange range, std::size_t subjects) {
  constexpr Slot values_max = 250'000'000;
  const Slot timestamps = range.until - range.from;
  if (timestamps <= values_max / std::max<Slot>(static_cast<Slot>(subjects), 1)) return;
  throw Error("{} timestamps of {} channels or buses are over {} million values: read the span in pieces",
              timestamps, subjects, values_max / 1'000'000);
}

}  // namespace meridian::archive
