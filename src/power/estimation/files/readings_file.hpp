#pragma once

#include <filesystem>
#include <functional>
#include <map>

#include "estimation/files/row_sorter.hpp"
#include "estimation/readings.hpp"
#include "tables/csv_reader.hpp"

namespace meridian::estimation {

enum class Units : std::uint8_t {
  detect,  // From the first voltages, which differ by a factor of hundreds at least.
  per_unit,
  si  // Phase-to-neutral volts, and amperes.
};

// Whose correction a row gets that says which one it has had.
enum class Corrections : std::uint8_t {
  // The model's, unless the file has several for that channel: it then spans a rewiring, and each row keeps
  // its own.
  of_the_row_if_changed,
  of_the_model
};

// The file must be read again, now that it is known to span a change of a channel's correction.
class CorrectionChanged : public Error {
 public:
  using Error::Error;
};

// A row is earlier than the timestamp before it. Reading again with Order::any copes with that.
class OutOfOrder : public Error {
 public:
  using Error::Error;
};

// Reads readings.csv one timestamp at a time, in bounded memory. Errors name the file, line and cause.
//
// Stamps within a millisecond are one timestamp, as devices round differently. A repeated row is passed over;
// rows that give one channel two values at one time get it excluded, as does any remark but 'good' or 'ok' in
// a quality column. Each channel's correction replaces any that its row says it has had.
// A row that names a breaker bit has the bit as its magnitude.
class ReadingsFile {
 public:
  enum class Order : std::uint8_t { by_time, any };

  ReadingsFile(grid::ModelPtr model, tables::CsvReader table, Units units, Order order,
               Corrections corrections = Corrections::of_the_row_if_changed, std::vector<bool> rewired = {});
  static tables::CsvReader open(const std::filesystem::path& path);
  static const std::vector<std::string_view> required_columns;

  std::optional<Readings> next();
  // Reads all the rest. By channel: whether its rows have had different corrections.
  std::vector<bool> find_rewired();
  [[nodiscard]] Units units() const { return units_; }

 private:
  std::optional<ReadingRow> parse_row();
  std::optional<ReadingRow> next_row() { return sorter_ ? sorter_->next() : parse_row(); }
  grid::ChannelIndex find_channel();
  Complex correction_to_apply(grid::ChannelIndex channel);
  // In a ReadingRow, the breaker bits are numbered after the channels.
  [[nodiscard]] grid::ChannelIndex first_bit() const {
    return static_cast<grid::ChannelIndex>(model_->channels.size());
  }
  void take_bit(const ReadingRow& row, Readings& readings, std::map<grid::BreakerIndex, Reason>& unfit) const;
  void convert_units(Readings& readings);

  grid::ModelPtr model_;
  tables::CsvReader table_;
  tables::Column time_, station_, channel_, magnitude_, angle_, quality_, corrected_, ratio_, turn_;
  Units units_;
  Corrections corrections_;
  std::vector<bool> rewired_;           // By channel.
  std::vector<Complex> first_applied_;  // By channel; 0 until a row tells.
  std::map<std::pair<grid::StationIndex, std::string>, grid::ChannelIndex> by_name_;
  std::vector<grid::ChannelIndex> followed_by_;  // By channel or bit: whose row came next the last time.
  grid::ChannelIndex last_channel_ = 0;
  std::optional<RowSorter> sorter_;
  std::optional<ReadingRow> ahead_;
};

// Calls `work` with the file. If its rows turn out not to be in order of time, calls it afresh with them
// sorted.
void with_readings_file(const grid::ModelPtr& model, const std::filesystem::path& path, Units units,
                        Corrections corrections, const std::function<void(ReadingsFile&)>& work);

}  // namespace meridian::estimation
