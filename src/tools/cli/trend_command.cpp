#include "archive/reader/trend.hpp"
#include "cli/archive_options.hpp"
#include "cli/bus_option.hpp"
#include "operations/roster/cluster_watch.hpp"
#include "site/history/signals.hpp"
#include "tables/csv_writer.hpp"

namespace meridian::cli::trend_command {
namespace {

Command::Run define(CLI::App& app) {
  struct Options : ArchiveOptions {
    std::size_t points = 500;
    std::vector<std::string> buses, signals;
  };
  auto options = std::make_shared<Options>();
  options->add_site(app);
  options->add_span(app);
  options->add_stations(app);
  options->add_channels(app);
  app.add_option("--buses", options->buses,
                 "Estimated buses, by number or name. Readings then come only if they are named too")
      ->delimiter(',')
      ->allow_extra_args(false);
  add_signals_option(app, options->signals);
  app.add_option("--points", options->points, "How many intervals, at most")->capture_default_str();
  // Earlier releases' scripts may give it. A mean can't mark the frames that weren't checked, so all are.
  app.add_flag("--unverified")->group("");

  return [options] {
    const site::SitePtr site = options->reader().site();
    const SlotRate rate = site->settings.rate;
    const Instant now = operations::archive_time(*site, site::user_credential(*site));
    const archive::Query readings = options->query();
    const std::vector<std::int32_t> buses = options->named(readings.range).buses(options->buses);
    const archive::TrendQuery query{readings,
                                    {buses.begin(), buses.end()},
                                    rate.at_or_before(now),
                                    site::signals_named(*site, options->signals)};
    const archive::Trend trend = archive::read_trend(options->reader(), query, options->points);
    tables::CsvWriter table(
        tables::CsvWriter::standard_output(),
        {"time", "station", "channel", "quantity", "minimum", "mean", "maximum", "count", "left_out", "late",
         "unconfirmed", "missing", "bus", "unobservable", "contested", "unchecked", "unlisted", "name"});
    for (const archive::TrendSeries& series : trend.series) {
      const std::string station = series.bus || series.is_signal ? "" : std::to_string(series.station);
      const std::string bus = series.bus ? std::to_string(*series.bus) : "";
      Slot slot = trend.from_slot;
      for (const archive::TrendPoint& point : series.points) {
        table.row(rate.time_of(slot), station, series.channel, to_string(series.quantity),
                  tables::Fixed{point.minimum}, tables::Fixed{point.mean}, tables::Fixed{point.maximum},
                  point.count, point.left_out, point.late, point.unconfirmed, point.missing, bus,
                  point.unobservable, point.contested, point.unchecked, point.unlisted, series.name);
        slot += trend.slots_per_point;
      }
    }
    table.finish();
    return report(trend);
  };
}

const Command command("trend",
                      "Minimum, mean and maximum of archived readings, estimated buses or signals, for plots",
                      define);

}  // namespace
}  // namespace meridian::cli::trend_command
