#pragma once

#include <map>
#include <ranges>
#include <set>

#include "grid/switching.hpp"
#include "scada/point_table.hpp"

namespace meridian::scada {

// What the server last said of each point, and which of that the site has yet to save. Only a point's last
// report is kept, so no outage makes this grow.
class PointStates {
 public:
  using Batch = std::vector<std::size_t>;  // Of rows.

  // `utc_offset` is that of the server's clock in winter.
  PointStates(std::vector<PointRow> rows, Duration utc_offset, Instant now);

  [[nodiscard]] std::vector<iec104::CommonAddress> stations() const;
  [[nodiscard]] std::ptrdiff_t points_at(iec104::CommonAddress station) const;
  [[nodiscard]] const PointRow& row(std::size_t index) const { return points_[index].row; }

  void take(Instant now, const iec104::Asdu& asdu);
  void begin_scan(iec104::CommonAddress station);
  // The points that haven't come since it began are returned, and their last values become doubtful.
  Batch end_scan(Instant now, iec104::CommonAddress station);

  // An analog that stays within its dead band isn't sent again. So its last value holds for as long as its
  // station goes on sending analogs on the same link, and is dated `lag` before the last of those.
  void forget_analogs();
  [[nodiscard]] std::uint64_t analog_news() const { return analog_news_; }   // It rises with each.
  [[nodiscard]] std::vector<std::string> analog_tables(Duration lag) const;  // As analogs.csv, in parts.

  [[nodiscard]] bool has_any_value() const { return last_turn_ > 0; }
  [[nodiscard]] bool has_unsent() const { return !unsent_.empty(); }
  Batch take_unsent(std::size_t most);  // Changes go before what a scan only repeats, and the oldest first.
  void put_back(const Batch& batch);    // Behind the others of their kind, so that every row has its turn.
  // Only the server can show that a position still holds, as a link may be late or silent. So these ask for
  // scans. The first is for a new model. The second is for a row whose report a later one has overruled,
  // perhaps only because the server's time tags are slow.
  void want_all_scanned();
  // Whether each station has begun and ended a scan since that call.
  [[nodiscard]] bool has_scanned_all() const { return owed_scans_.empty(); }
  void note_overruled(std::size_t index);
  bool take_wish_to_scan(iec104::CommonAddress station) { return to_scan_.erase(station) > 0; }
  [[nodiscard]] nlohmann::json reports_of(const Batch& batch) const;

 private:
  enum class News : std::uint8_t { change, repeat };
  using Turn = std::pair<News, std::uint64_t>;
  struct Point {
    PointRow row;
    Instant time;
    std::string_view field{};  // "closed", "position" or "ratio". Empty until the first report.
    nlohmann::json value;
    grid::Quality quality{};
    bool is_scanned = false;
    Turn turn{};  // Its last in `unsent_`.
    Instant arrived{};
    std::optional<double> analog{};
  };
  using Key = std::pair<iec104::CommonAddress, iec104::ObjectAddress>;

  [[nodiscard]] auto rows_of(iec104::CommonAddress station) const {
    return std::ranges::subrange(by_address_.lower_bound({station, 0}),
                                 by_address_.upper_bound({station, iec104::object_address_max}));
  }
  static void interpret(Point& point, const iec104::Reading& reading);
  void take_analog(Instant now, Point& point, const iec104::Reading& reading);
  [[nodiscard]] nlohmann::json report_of(const Point& point) const;
  void date(Point& point, Instant tag, Instant now);
  void enqueue(std::size_t index, News news);

  std::vector<Point> points_;
  std::map<Key, std::size_t> by_address_;
  std::map<std::string, Batch> by_subject_;
  std::set<iec104::CommonAddress> to_scan_;
  std::map<iec104::CommonAddress, bool> owed_scans_;  // True once it has begun.
  std::map<Turn, std::size_t> unsent_;
  std::uint64_t last_turn_ = 0, analog_news_ = 0;
  std::map<iec104::CommonAddress, Instant> analogs_heard_at_;
  Duration utc_offset_;
};

}  // namespace meridian::scada
