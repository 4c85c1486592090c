#include <atomic>

#include "archive/reader/export.hpp"
#include "archive/reader/station_report.hpp"
#include "archive/reader/trend.hpp"
#include "gateway/retelling.hpp"
#include "operations/roster/cluster_watch.hpp"
#include "site/history/signals.hpp"
#include "web/queries.hpp"
#include "web/rendering.hpp"

namespace meridian::web {

archive::SlotRange range_of(const Request& request) {
  const SlotRate rate = request.site->settings.rate;
  if (request.has("time")) {
    if (request.has("from") || request.has("to")) throw Error("give either time, or from and to");
    const Slot slot = rate.nearest(request.time("time"));
    return {slot, slot + 1};
  }
  if (request.time("to") < request.time("from")) throw Error("to is before from");
  return archive::slots_between(rate, request.time("from"), request.time("to"));
}

archive::Query unchecked_query_of(const Request& request) {
  archive::Query query{range_of(request), request.stations(), request.list("channels"), archive::Proofs::all};
  const std::string units = request.text("units", "pu");
  if (units != "pu" && units != "si") throw Error("units takes pu or si");
  if (units == "si") query.units = frames::Units::volts_and_amperes;
  query.remarks_provisional = true;
  return query;
}

archive::Query query_of(const Request& request) {
  archive::Query query = unchecked_query_of(request);
  // Only the frames can tell which signals there are.
  archive::validate(*request.site, request.text("format") == "signals"
                                       ? archive::Query{query.range, query.stations}
                                       : query);
  return query;
}

namespace {

constexpr Slot timestamps_max = 3600;

// The same for every request, and in step with no oscillation.
Slot scattered_offset(Slot slot, Slot every) {
  Bytes seed;
  Writer{seed}(slot);
  return Reader(sha256(seed)).read<std::uint32_t>() % every;
}

void require_complete(bool may_lack, const archive::Completeness& completeness) {
  if (completeness.complete() || may_lack) return;
  throw HttpError(503, "this may be incomplete: " + *completeness.doubts.begin());
}

Json provisional_from(const archive::QueryResult& result) {
  const Instant from = result.tally.provisional_from;
  return from == Instant::max() ? Json() : Json(format_time(from));
}

// A trend is in memory until its client has read it. The large ones share what one of the largest takes.
class TrendShare {
 public:
  TrendShare() = default;
  TrendShare(const TrendShare&) = delete;
  TrendShare& operator=(const TrendShare&) = delete;
  ~TrendShare() { in_use() -= cells_; }

  void take(std::size_t cells) {
    constexpr std::size_t small_cells_max = 50'000;  // So that no console's plot is refused.
    if (cells <= small_cells_max) return;
    cells_ = cells;
    if (in_use().fetch_add(cells) + cells > archive::trend_cells_max)
      throw HttpError(503, "other large trends are under way; ask again later, or for fewer points");
  }

 private:
  static std::atomic<std::size_t>& in_use() {
    static std::atomic<std::size_t> cells = 0;
    return cells;
  }

  std::size_t cells_ = 0;
};

}  // namespace

void get_estimates(const Request& request, Answer& answer) {
  request.allow_only({"time", "from", "to", "buses", "areas", "cells", "every", "measurements", "flows",
                      "angles", "signals", "format", "allow_incomplete", "scatter"});
  const bool may_lack = request.flag("allow_incomplete");
  const bool scatter = request.flag("scatter");
  const site::Site& site = *request.site;
  Rendering rendering(request);
  const auto [from, until] = range_of(request);
  const Slot every = rendering.filter().every;
  if ((until - from) / every > timestamps_max)
    throw Error("at most {} timestamps a request: raise every", timestamps_max);

  const auto write = [&](const std::string& bytes) { answer.write(rendering.content_type(), bytes); };
  write(rendering.preamble(site.settings));
  Digest listed{};
  gateway::Retelling retelling(
      site, [&](const grid::ModelPtr& model) { return rendering.cells_under(model); },
      [&](const client::Estimate& estimate, const grid::ModelPtr& model) {
        if (std::exchange(listed, model->hash) != model->hash) write(rendering.bus_list(model));
        write(rendering.render(estimate, model));
      });
  const auto visit = [&](Slot, std::uint32_t, ByteView bytes) {
    if (!retelling.add(bytes)) throw HttpError(503, "this gateway doesn't have an estimate's model");
  };
  const Slot span = every == 1 ? until - from : 1;
  for (Slot slot = (from + every - 1) / every * every; slot < until; slot += std::max(span, every)) {
    const Slot first = slot + (scatter ? scattered_offset(slot, every) : 0);
    if (first >= until) break;
    require_complete(may_lack, answer.archive().read_estimates({first, first + span}, visit));
    retelling.finish();
  }
}

void get_readings(const Request& request, Answer& answer) {
  request.allow_only({"from", "to", "stations", "channels", "units", "format", "allow_incomplete"});
  const bool may_lack = request.flag("allow_incomplete");
  archive::Query query = query_of(request);
  query.exactly = {request.time("from"), request.time("to")};
  const std::map<std::string, std::pair<decltype(&archive::export_readings), std::string>> formats{
      {"csv", {archive::export_readings, "text/csv; charset=utf-8"}},
      {"signals", {archive::export_signals, "text/csv; charset=utf-8"}},
      {"frames", {archive::export_frame_list, "text/csv; charset=utf-8"}},
      {"c37118", {archive::export_c37118, "application/octet-stream"}},
      {"binary", {archive::export_binary, "application/octet-stream"}}};
  const auto format = formats.find(request.text("format", "csv"));
  if (format == formats.end()) throw Error("format takes csv, signals, frames, c37118, binary or tables");
  const bool is_whole_frames = format->first != "csv" && format->first != "signals";
  for (const char* name : {"channels", "units"}) {
    if (is_whole_frames && request.has(name))
      throw Error("format={} gives whole frames, and takes no {}", format->first, name);
  }
  if (format->first == "signals" && request.text("units") == "pu")
    throw Error("format=signals gives only volts and amperes");
  const archive::Sink sink = [&](std::string_view bytes) { answer.write(format->second.second, bytes); };
  sink("");
  require_complete(may_lack, format->second.first(answer.archive(), query, sink).completeness);
}

Slot present_slot(const Request& request, Answer& answer) {
  return request.site->slot_at(
      request.asked_at ? *request.asked_at : operations::archive_time(*request.site, answer.credential()));
}

void get_trend(const Request& request, Answer& answer) {
  request.allow_only({"from", "to", "stations", "channels", "buses", "signals", "units", "points"});
  const std::vector<std::int32_t> buses = request.buses();
  const archive::TrendQuery query{unchecked_query_of(request),
                                  {buses.begin(), buses.end()},
                                  present_slot(request, answer),
                                  site::signals_named(*request.site, request.list("signals"))};
  const std::size_t points = request.number("points", 600, 1, archive::trend_points_max);
  TrendShare share;
  const archive::Trend trend =
      archive::read_trend(answer.archive(), query, points, [&](std::size_t cells) { share.take(cells); });
  const SlotRate rate = request.site->settings.rate;
  // One series at a time, as a tree of them all takes several times the trend's own memory.
  const auto write = [&](std::string_view text) { answer.write("application/json", text); };
  std::string head = to_text({{"from", format_time(rate.time_of(trend.from_slot))},
                              {"step_s", static_cast<double>(trend.slots_per_point) / rate.per_second},
                              {"provisional_from", provisional_from(trend)},
                              {"doubts", trend.completeness.doubts},
                              {"assumptions", trend.completeness.assumptions}});
  head.pop_back();
  write(head + R"(,"series":[)");
  for (const archive::TrendSeries& series : trend.series) {
    using Point = archive::TrendPoint;
    Json entry = series.is_signal ? Json{{"signal", series.name}}
                 : series.bus     ? Json{{"bus", *series.bus}}
                                  : Json{{"station", series.station}, {"channel", series.channel}};
    if (!series.name.empty()) entry["name"] = series.name;
    entry["quantity"] = to_string(series.quantity);
    const auto add = [&](const char* name, auto Point::* field) {
      Json& column = entry[name];
      for (const Point& point : series.points) column.push_back(point.*field);
    };
    add("minimum", &Point::minimum);
    add("mean", &Point::mean);
    add("maximum", &Point::maximum);
    add("count", &Point::count);
    add("missing", &Point::missing);
    if (series.bus || series.is_signal) {
      add("unobservable", &Point::unobservable);
      add("contested", &Point::contested);
      add("unchecked", &Point::unchecked);
    } else {
      add("left_out", &Point::left_out);
      add("late", &Point::late);
      add("unconfirmed", &Point::unconfirmed);
      add("unlisted", &Point::unlisted);
    }
    write((&series == trend.series.data() ? "" : ",") + to_text(entry));
  }
  write("]}\n");
}

void get_completeness(const Request& request, Answer& answer) {
  request.allow_only({"from", "to", "stations"});
  archive::VouchingWait wait;
  const archive::Query query =
      archive::due_by(answer.archive(), query_of(request), present_slot(request, answer), wait);
  const archive::StationReport report = archive::report_stations(answer.archive(), query, wait);
  Json list = Json::array();
  for (const archive::StationRecord& one : report.stations) {
    list.push_back({{"station", one.station},
                    {"due", one.due},
                    {"present", one.present},
                    {"unusable", one.unusable},
                    {"conflicts", one.conflicts},
                    {"late", one.late},
                    {"longest_gap_s", to_seconds(one.longest_gap)},
                    {"delay_median_ms", one.delay_median_ms},
                    {"delay_p99_ms", one.delay_p99_ms}});
  }
  answer.write({{"stations", std::move(list)},
                {"provisional_from", provisional_from(report)},
                {"doubts", report.completeness.doubts},
                {"assumptions", report.completeness.assumptions}});
}

}  // namespace meridian::web
