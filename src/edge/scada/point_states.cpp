#include "scada/point_states.hpp"

#include "tables/csv_writer.hpp"

namespace meridian::scada {

PointStates::PointStates(std::vector<PointRow> rows, Duration utc_offset, Instant now)
    : utc_offset_(utc_offset) {
  for (PointRow& one : rows) {
    by_address_[{one.station, one.address}] = points_.size();
    by_subject_[one.subject].push_back(points_.size());
    points_.push_back({std::move(one), now});
  }
}

std::vector<iec104::CommonAddress> PointStates::stations() const {
  std::vector<iec104::CommonAddress> all;
  for (const auto& [key, index] : by_address_) {
    if (all.empty() || all.back() != key.first) all.push_back(key.first);
  }
  return all;
}

std::ptrdiff_t PointStates::points_at(iec104::CommonAddress station) const {
  return std::ranges::distance(rows_of(station));
}

// A value that no equipment could have is invalid, since a gateway would refuse its whole batch.
void PointStates::interpret(Point& point, const iec104::Reading& reading) {
  const double number = reading.value * point.row.scale + point.row.offset;
  bool is_possible = true;
  if (reading.form <= iec104::Form::double_) {
    point.field = "closed";
    point.value = (reading.value != 0) != point.row.inverted;
  } else if (point.row.equipment.contains("id")) {
    is_possible = std::abs(number) <= 10'000;
    point.field = "position";
    point.value = is_possible ? std::lround(number) : 0;
  } else {
    is_possible = number >= 0.5 && number <= 2;
    point.field = "ratio";
    point.value = is_possible ? number : 1;
  }
  point.quality = reading.is_invalid || !is_possible ? grid::Quality::invalid
                  : reading.is_doubtful              ? grid::Quality::doubtful
                                                     : grid::Quality::good;
}

// The site keeps the report with the latest time, but on a link it is the last to come that holds. So a slow
// clock in a substation must not date a trip before the scan that it follows.
void PointStates::date(Point& point, Instant tag, Instant now) {
  for (const std::size_t index : by_subject_.at(point.row.subject))
    tag = std::max(tag, points_[index].time + 1us);
  point.time = tag;
  point.arrived = now;
}

void PointStates::take(Instant now, const iec104::Asdu& asdu) {
  if (asdu.is_test) return;
  for (const iec104::Reading& reading : asdu.readings) {
    const auto found = by_address_.find({asdu.station, reading.address});
    if (found == by_address_.end()) continue;
    Point& point = points_[found->second];
    if (!point.row.analog.empty()) {
      take_analog(now, point, reading);
      continue;
    }
    const auto before = std::pair(point.value, point.quality);
    interpret(point, reading);
    const bool has_changed = before != std::pair(point.value, point.quality);
    if (std::exchange(point.is_scanned, true) && !has_changed) continue;
    date(point, reading.time ? std::min(*reading.time - utc_offset_, now) : now, now);
    enqueue(found->second, has_changed && !before.first.is_null() ? News::change : News::repeat);
  }
}

void PointStates::take_analog(Instant now, Point& point, const iec104::Reading& reading) {
  const double value = reading.value * point.row.scale + point.row.offset;
  const bool is_valid =
      !reading.is_invalid && reading.form >= iec104::Form::normalised && std::isfinite(value);
  point.analog = is_valid ? value : 0;
  point.quality = !is_valid             ? grid::Quality::invalid
                  : reading.is_doubtful ? grid::Quality::doubtful
                                        : grid::Quality::good;
  point.is_scanned = true;
  analogs_heard_at_[point.row.station] = now;
  ++analog_news_;
}

void PointStates::forget_analogs() {
  for (Point& point : points_) point.analog.reset();
}

std::vector<std::string> PointStates::analog_tables(Duration lag) const {
  constexpr int rows_max = 50'000;
  constexpr std::array<std::string_view, 3> qualities{"good", "doubtful", "invalid"};
  std::vector<std::string_view> header{"time", "value", "quality"};
  header.insert(header.end(), analog_columns.begin(), analog_columns.end());
  const auto has_value = [](const Point& point) { return point.analog.has_value(); };
  std::vector<std::string> parts;
  for (auto point = std::ranges::find_if(points_, has_value); point != points_.end();) {
    tables::CsvWriter table(tables::CsvWriter::append_to(parts.emplace_back()), header);
    for (int rows = 0; rows < rows_max && point != points_.end();
         ++rows, point = std::find_if(point + 1, points_.end(), has_value)) {
      table.cell(analogs_heard_at_.at(point->row.station) - lag);
      table.cell(tables::Fixed{*point->analog, 4});
      table.cell(qualities.at(static_cast<std::size_t>(point->quality)));
      for (const std::string& cell : point->row.analog) table.cell(cell);
      table.end_row();
    }
    table.finish();
  }
  return parts;
}

void PointStates::begin_scan(iec104::CommonAddress station) {
  for (const auto& [key, index] : rows_of(station)) points_[index].is_scanned = false;
  if (const auto owed = owed_scans_.find(station); owed != owed_scans_.end()) owed->second = true;
}

PointStates::Batch PointStates::end_scan(Instant now, iec104::CommonAddress station) {
  if (const auto owed = owed_scans_.find(station); owed != owed_scans_.end() && owed->second)
    owed_scans_.erase(owed);
  Batch absent;
  for (const auto& [key, index] : rows_of(station)) {
    Point& point = points_[index];
    if (point.is_scanned) continue;
    absent.push_back(index);
    if (point.analog) point.quality = grid::Quality::doubtful;
    if (point.field.empty() || point.quality != grid::Quality::good) continue;
    point.quality = grid::Quality::doubtful;
    date(point, now, now);
    enqueue(index, News::repeat);
  }
  return absent;
}

void PointStates::enqueue(std::size_t index, News news) {
  Turn& turn = points_[index].turn;
  if (unsent_.contains(turn) && turn.first <= news) return;
  unsent_.erase(turn);
  turn = {news, ++last_turn_};
  unsent_[turn] = index;
}

PointStates::Batch PointStates::take_unsent(std::size_t most) {
  Batch batch;
  while (has_unsent() && batch.size() < most) batch.push_back(unsent_.extract(unsent_.begin()).mapped());
  return batch;
}

void PointStates::put_back(const Batch& batch) {
  for (const std::size_t index : batch) enqueue(index, points_[index].turn.first);
}

void PointStates::want_all_scanned() {
  for (const iec104::CommonAddress station : stations()) {
    to_scan_.insert(station);
    owed_scans_[station] = false;
  }
}

void PointStates::note_overruled(std::size_t index) {
  if (const Point& point = points_[index]; point.time < point.arrived) to_scan_.insert(point.row.station);
}

// Several points of one thing, such as a line's breakers, make one report. Nothing shows whether breakers are
// in series or side by side, so where they differ, or one is unheard, the position is unknown.
nlohmann::json PointStates::report_of(const Point& point) const {
  nlohmann::json report = point.row.equipment;
  nlohmann::json value = point.value;
  grid::Quality quality = point.quality;
  Instant time = point.time;
  for (const std::size_t index : by_subject_.at(point.row.subject)) {
    const Point& other = points_[index];
    if (other.field.empty() && point.field == "closed") quality = grid::Quality::invalid;
    if (other.field != point.field) continue;
    quality = std::max(quality, other.value == point.value ? other.quality : grid::Quality::invalid);
    value = std::min(value, other.value);
    time = std::max(time, other.time);
  }
  report[point.field] = value;
  report["time"] = format_time(time);
  if (quality != grid::Quality::good)
    report["quality"] = quality == grid::Quality::invalid ? "invalid" : "doubtful";
  return report;
}

nlohmann::json PointStates::reports_of(const Batch& batch) const {
  nlohmann::json reports = nlohmann::json::array();
  for (const std::size_t index : batch) reports.push_back(report_of(points_[index]));
  return reports;
}

}  // namespace meridian::scada
