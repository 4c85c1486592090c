#include "archive/reader/trend.hpp"
#include "cli/archive_options.hpp"
#include "tables/csv_writer.hpp"

namespace meridian::cli::trend_command {
namespace {

Command::Run define(CLI::App& app) {
  struct Options : ArchiveOptions {
    std::size_t points = 500;
  };
  auto options = std::make_shared<Options>();
  options->add_site(app);
  options->add_span(app);
  options->add_stations(app);
  options->add_channels(app);
  app.add_option("--points", options->points, "How many intervals, at most")->capture_default_str();
  // Earlier releases' scripts may give it. A mean can't mark the frames that weren't checked, so all are.
  app.add_flag("--unverified")->group("");

  return [options] {
    const archive::Trend trend = archive::read_trend(options->reader(), options->query(), options->points);
    const SlotRate rate = options->reader().site()->settings.rate;
    tables::CsvWriter table(tables::CsvWriter::standard_output(),
                            {"time", "station", "channel", "quantity", "minimum", "mean", "maximum", "count",
                             "left_out", "late", "unconfirmed"});
    for (const archive::TrendSeries& series : trend.series) {
      Slot slot = trend.from_slot;
      for (const archive::TrendPoint& point : series.points) {
        table.row(rate.time_of(slot), series.station, series.channel, to_string(series.quantity),
                  tables::Fixed{point.minimum}, tables::Fixed{point.mean}, tables::Fixed{point.maximum},
                  point.count, point.left_out, point.late, point.unconfirmed);
        slot += trend.slots_per_point;
      }
    }
    table.finish();
    return report(trend);
  };
}

const Command command("trend", "Minimum, mean and maximum of archived readings, for plots", define);

}  // namespace
}  // namespace meridian::cli::trend_command
