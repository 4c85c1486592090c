#include "scada/point_states.hpp"

namespace meridian::scada {

PointStates::PointStates(std::vector<PointRow> rows, Duration utc_offset, Instant now)
    : utc_offset_(utc_offset) {
  for (PointRow& one : rows) {
    by_address_[{one.station, one.address}] = points_.size();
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

void PointStates::take(Instant now, const iec104::Asdu& asdu) {
  if (asdu.is_test) return;
  for (const iec104::Reading& reading : asdu.readings) {
    const auto found = by_address_.find({asdu.station, reading.address});
    if (found == by_address_.end()) continue;
    Point& point = points_[found->second];
    const auto before = std::pair(point.value, point.quality);
    interpret(point, reading);
    const bool has_changed = before != std::pair(point.value, point.quality);
    if (std::exchange(point.is_scanned, true) && !has_changed) continue;
    // The site keeps the report with the latest time, but on a link it is the last to come that holds. So a
    // slow clock in a substation must not date a trip before the scan that it follows.
    point.time = std::max(point.time + 1us, reading.time ? std::min(*reading.time - utc_offset_, now) : now);
    enqueue(found->second, has_changed && !before.first.is_null() ? News::change : News::repeat);
  }
}

void PointStates::begin_scan(iec104::CommonAddress station) {
  for (const auto& [key, index] : rows_of(station)) points_[index].is_scanned = false;
}

PointStates::Batch PointStates::end_scan(Instant now, iec104::CommonAddress station) {
  Batch absent;
  for (const auto& [key, index] : rows_of(station)) {
    Point& point = points_[index];
    if (point.is_scanned) continue;
    absent.push_back(index);
    if (point.field == nullptr || point.quality != grid::Quality::good) continue;
    point.quality = grid::Quality::doubtful;
    point.time = std::max(point.time + 1us, now);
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

void PointStates::repeat_all() {
  for (std::size_t index = 0; index < points_.size(); ++index) {
    if (points_[index].field != nullptr) enqueue(index, News::repeat);
  }
}

nlohmann::json PointStates::reports_of(const Batch& batch) const {
  nlohmann::json reports = nlohmann::json::array();
  for (const std::size_t index : batch) {
    const Point& point = points_[index];
    nlohmann::json& report = reports.emplace_back(point.row.equipment);
    report[point.field] = point.value;
    report["time"] = format_time(point.time);
    if (point.quality != grid::Quality::good)
      report["quality"] = point.quality == grid::Quality::invalid ? "invalid" : "doubtful";
  }
  return reports;
}

}  // namespace meridian::scada
