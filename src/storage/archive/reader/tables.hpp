#pragma once

// The form in which readings and estimates go into data frames. docs/reference/http.md has the layout.

#include "archive/reader/export.hpp"

namespace meridian::archive {

struct ColumnName {
  std::string quantity;
  std::string subject;  // "7" is a bus or a station, "12/V7" a channel, and "7-9/1" a branch.
  std::string unit;
  MERIDIAN_FIELDS(quantity, subject, unit)
};

// Some rows of some columns. A row is a time, a float for each of `numbers`, and a text for each of `labels`.
class Table {
 public:
  Table(SlotRate rate, const std::vector<ColumnName>& numbers, const std::vector<ColumnName>& labels,
        std::vector<std::string> texts = {""});

  [[nodiscard]] std::size_t size() const { return times_.size(); }
  // Its floats and codes follow, in the order of the columns.
  void begin_row(Slot slot, Instant time) {
    if (times_.empty()) first_slot_ = slot;
    is_regular_ &= slot == first_slot_ + std::ssize(times_) && time == rate_.time_of(slot);
    times_.push_back(time);
  }
  void add(float number) { numbers_.push_back(number); }
  void add_code(std::uint8_t code) { codes_.push_back(code); }
  // A text's place in the table's list. Only a flood of frames for one time fills that, and the rest of
  // them then share the last text, which also says that they conflict.
  std::uint8_t code_of(std::string_view text);
  // All rows of one time must go into one table, even so.
  [[nodiscard]] bool is_full() const {
    return texts_.size() > 128 || std::cmp_greater_equal(size(), window_slots);
  }

  void move_to(Bytes& out);  // It keeps its columns, for more rows.

 private:
  SlotRate rate_;
  Bytes heading_;
  std::vector<std::string> texts_;
  std::size_t lasting_texts_;
  Slot first_slot_ = 0;
  bool is_regular_ = true;  // One row for each slot from the first.
  std::vector<Instant> times_;
  std::vector<float> numbers_;
  Bytes codes_;
};

void begin_tables(SlotRate rate, SlotRange range, const Sink& sink);
void end_tables(const Completeness& completeness, const Sink& sink);

// The places of `wanted` in `known`. Throws Error for one that isn't there.
std::set<std::size_t> choose_quantities(std::span<const std::string_view> known,
                                        std::span<const std::string> wanted);

// So that nobody asks for more than memory holds. Throws Error.
void require_bearable_size(SlotRange range, std::size_t subjects);

// `quantities` are of magnitude, angle, mw, mvar, hz and hz_per_s.
QueryResult export_tables(ArchiveReader& reader, const Query& query, std::span<const std::string> quantities,
                          const Sink& sink);

}  // namespace meridian::archive
