#include "estimation/files/readings_file.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "grid/base_values.hpp"
#include "grid/file_precision.hpp"
#include "tables/text.hpp"

namespace meridian::estimation {
namespace {

constexpr Duration same_timestamp = 1ms;
constexpr double same_correction = 1e-6;

// NaN and the infinities are what a device sent, not a fault of the file.
double measured_number(const tables::CsvReader& table, tables::Column column, bool may_be_large) {
  if (!table.has(column)) return no_value;
  const std::optional<double> plain = tables::parse_number(table.text(column));
  if (plain && !std::isfinite(*plain)) return *plain;
  return may_be_large ? table.quantity(column) : table.number(column);
}

}  // namespace

const std::vector<std::string_view> ReadingsFile::required_columns{"time", "station", "channel", "angle"};

tables::CsvReader ReadingsFile::open(const std::filesystem::path& path) { return {path, required_columns}; }

ReadingsFile::ReadingsFile(grid::ModelPtr model, tables::CsvReader table, Units units, Order order,
                           Corrections corrections, std::vector<bool> rewired)
    : model_(std::move(model)),
      table_(std::move(table)),
      time_(table_.column("time")),
      station_(table_.column("station")),
      channel_(table_.column("channel")),
      magnitude_(table_.column("magnitude")),
      angle_(table_.column("angle")),
      quality_(table_.column("quality")),
      corrected_(table_.column("corrected")),
      ratio_(table_.column("correction_ratio")),
      turn_(table_.column("correction_angle")),
      units_(units),
      corrections_(corrections),
      rewired_(std::move(rewired)),
      first_applied_(model_->channels.size()),
      followed_by_(model_->channels.size() + model_->breakers.size()) {
  rewired_.resize(model_->channels.size());
  std::ignore = table_.column("unit");  // Exports have it, for people.
  if (!magnitude_) {
    magnitude_ = table_.column("rms");
    if (!magnitude_) table_.fail("there is no column named magnitude");
    if (units_ == Units::per_unit) table_.fail("the column rms holds volts and amperes, not per unit");
    units_ = Units::si;
  }
  for (grid::ChannelIndex index = 0; index < first_bit(); ++index) {
    by_name_.emplace(
        std::pair{model_->channels[index].station, tables::lower_case(model_->channels[index].name)}, index);
    followed_by_[index] = (index + 1) % first_bit();
  }
  for (grid::BreakerIndex index = 0; index < std::ssize(model_->breakers); ++index) {
    const grid::Breaker& breaker = model_->breakers[index];
    by_name_.emplace(std::pair{breaker.station, tables::lower_case(breaker.bit_name)}, first_bit() + index);
  }
  if (order == Order::any) {
    sorter_.emplace();
    while (const auto row = parse_row()) sorter_->add(*row);
  }
  ahead_ = next_row();
  if (!ahead_) table_.fail("there are no readings");
}

grid::ChannelIndex ReadingsFile::find_channel() {
  const auto id = static_cast<StationId>(table_.integer(station_, 0, std::numeric_limits<StationId>::max()));
  const grid::StationIndex station = model_->find_station(id);
  if (station < 0) table_.fail("station {} is not in the table of stations", id);
  const std::string_view name = table_.text(channel_);
  const auto is_it = [&](const grid::Channel& channel) {
    return channel.station == station && channel.name == name;
  };
  const auto is_its_bit = [&](const grid::Breaker& breaker) {
    return breaker.station == station && breaker.bit_name == name;
  };
  if (!followed_by_.empty()) {
    const grid::ChannelIndex guess = followed_by_[last_channel_];
    if (guess < first_bit() ? is_it(model_->channels[guess])
                            : is_its_bit(model_->breakers[guess - first_bit()]))
      return last_channel_ = guess;
  }

  const auto found = by_name_.find({station, tables::lower_case(name)});
  if (found == by_name_.end())
    table_.fail("station {} has no channel {} in the table of channels", id, tables::excerpt(name));
  if (found->second >= first_bit()) return last_channel_ = followed_by_[last_channel_] = found->second;
  // Two of a station's names may differ only in letter case.
  const auto rest = std::span(model_->channels)
                        .subspan(found->second, model_->stations[station].first_channel +
                                                    model_->stations[station].channel_count - found->second);
  const auto exact = std::ranges::find_if(rest, is_it);
  const auto index =
      static_cast<grid::ChannelIndex>(found->second + (exact == rest.end() ? 0 : exact - rest.begin()));
  followed_by_[last_channel_] = index;
  return last_channel_ = index;
}

Complex ReadingsFile::correction_to_apply(grid::ChannelIndex channel) {
  const Complex wanted = model_->channels[channel].correction;
  if (!table_.has(corrected_) || !table_.yes_no(corrected_)) return wanted;
  const bool may_keep = corrections_ == Corrections::of_the_row_if_changed;
  if (may_keep && (rewired_[channel] || !table_.has(ratio_))) return 1;
  if (!table_.has(ratio_)) {
    table_.fail("this row has had a correction, and no correction_ratio says which; export the span again");
  }
  const grid::PolarDegrees applied{table_.number(ratio_), table_.number_or(turn_, 0)};
  if (applied.magnitude == 0) table_.fail_cell(ratio_, "a factor other than 0");
  Complex& first = first_applied_[channel];
  if (first == 0.0) first = applied.value();
  if (first != applied.value()) {
    rewired_[channel] = true;
    if (may_keep && std::abs(wanted / first - 1.0) > same_correction)
      throw CorrectionChanged(
          "{}: this channel's correction changes here, and a pipe can't be read again to allow for that",
          table_.where());
    if (may_keep) return 1;
  }
  return wanted / applied.value();
}

std::vector<bool> ReadingsFile::find_rewired() {
  while (ahead_) ahead_ = parse_row();
  return rewired_;
}

std::optional<ReadingRow> ReadingsFile::parse_row() {
  if (!table_.next()) return std::nullopt;
  const Instant time = table_.time(time_);
  const grid::ChannelIndex channel = find_channel();
  const double magnitude = measured_number(table_, magnitude_, units_ != Units::per_unit);
  const bool marked = table_.has(quality_) && table_.keyword(quality_) != "good" &&
                      table_.keyword(quality_) != "ok" && table_.text(quality_) != "0";
  if (channel >= first_bit()) {
    if (magnitude != 0 && magnitude != 1 && !std::isnan(magnitude))
      table_.fail("{} is a breaker bit, so its magnitude must be 0 or 1",
                  tables::excerpt(table_.text(channel_)));
    return ReadingRow{time, channel, marked, magnitude};
  }
  const double angle = to_radians(measured_number(table_, angle_, false));
  const Complex value = magnitude * Complex{std::cos(angle), std::sin(angle)};
  return ReadingRow{time, channel, marked, value * correction_to_apply(channel)};
}

void ReadingsFile::convert_units(Readings& readings) {
  const auto& channels = model_->channels;
  if (units_ == Units::detect) {
    int votes_for_si = 0;
    for (std::size_t index = 0; index < channels.size(); ++index) {
      if (channels[index].kind != grid::ChannelKind::voltage) continue;
      const double magnitude = std::abs(readings.values_pu[index]);
      const auto is_near = [&](double nominal) { return magnitude > nominal / 2 && magnitude < nominal * 2; };
      votes_for_si += is_near(1)                                                       ? -1
                      : is_near(grid::base_value_of(model_->network, channels[index])) ? 1
                                                                                       : 0;
    }
    if (votes_for_si != 0) units_ = votes_for_si > 0 ? Units::si : Units::per_unit;
  }
  if (units_ != Units::si) return;
  for (std::size_t index = 0; index < channels.size(); ++index) {
    const grid::Bus& bus = model_->network.buses[channels[index].bus];
    if (bus.base_kv <= 0 && !std::isnan(readings.values_pu[index].real())) {
      throw Error(
          "the readings are in volts and amperes, but bus {}'s baseKV is 0: put its base voltage in the case",
          bus.number);
    }
    readings.values_pu[index] /= grid::base_value_of(model_->network, channels[index]);
  }
}

void ReadingsFile::take_bit(const ReadingRow& row, Readings& readings,
                            std::map<grid::BreakerIndex, Reason>& unfit) const {
  if (std::isnan(row.value.real())) return;
  const grid::BreakerIndex index = row.channel - first_bit();
  const grid::Breaker& breaker = model_->breakers[index];
  readings.stations[breaker.station].unusable.reset();
  const BreakerReading bit =
      (row.value == 1.0) == breaker.closed_when ? BreakerReading::closed : BreakerReading::open;
  const BreakerReading earlier = std::exchange(readings.breakers[index], bit);
  if (earlier != BreakerReading::unknown && earlier != bit) unfit[index] = Reason::copies_differ;
  if (row.marked) unfit.emplace(index, Reason::marked_in_file);
}

std::optional<Readings> ReadingsFile::next() {
  if (!ahead_) return std::nullopt;
  Readings readings(*model_, ahead_->time);
  Instant latest = readings.time;
  std::map<grid::ChannelIndex, Reason> excluded;
  std::map<grid::BreakerIndex, Reason> unfit_bits;
  for (; ahead_ && ahead_->time <= readings.time + same_timestamp; ahead_ = next_row()) {
    if (ahead_->time < latest - same_timestamp) {
      throw OutOfOrder("{}: the rows are not in order of time, and a pipe can't be read again to sort them",
                       table_.where());
    }
    readings.time = std::min(readings.time, ahead_->time);
    latest = std::max(latest, ahead_->time);
    if (ahead_->channel >= first_bit()) {
      take_bit(*ahead_, readings, unfit_bits);
      continue;
    }
    readings.stations[model_->channels[ahead_->channel].station].unusable.reset();
    Complex& value = readings.values_pu[ahead_->channel];
    if (std::isnan(value.real())) {
      value = ahead_->value;
    } else if (value != ahead_->value && !std::isnan(ahead_->value.real())) {
      excluded[ahead_->channel] = Reason::copies_differ;
    }
    if (ahead_->marked) excluded.emplace(ahead_->channel, Reason::marked_in_file);
  }
  for (const auto& [channel, reason] : excluded)
    readings.remarks.push_back({Subject::channel, channel, Verdict::excluded, reason});
  for (const auto& [breaker, reason] : unfit_bits) {
    readings.breakers[breaker] = BreakerReading::unknown;
    readings.remarks.push_back({Subject::breaker, breaker, Verdict::excluded, reason});
  }
  convert_units(readings);
  return readings;
}

void with_readings_file(const grid::ModelPtr& model, const std::filesystem::path& path, Units units,
                        Corrections corrections, const std::function<void(ReadingsFile&)>& work) {
  auto order = ReadingsFile::Order::by_time;
  std::vector<bool> rewired;
  // Neither fault comes back once it is allowed for, unless the file is being changed.
  for (int retries = std::filesystem::is_regular_file(path) ? 2 : 0;; --retries) {
    try {
      ReadingsFile file(model, ReadingsFile::open(path), units, order, corrections, rewired);
      return work(file);
    } catch (const OutOfOrder&) {
      if (retries == 0) throw;
      order = ReadingsFile::Order::any;
    } catch (const CorrectionChanged&) {
      if (retries == 0) throw;
      rewired = ReadingsFile(model, ReadingsFile::open(path), units, ReadingsFile::Order::by_time,
                             Corrections::of_the_model)
                    .find_rewired();
    }
  }
}

}  // namespace meridian::estimation
