#include "archive/reader/station_report.hpp"
#include "cli/archive_options.hpp"
#include "operations/roster/cluster_watch.hpp"
#include "tables/csv_writer.hpp"

namespace meridian::cli::completeness_command {
namespace {

Command::Run define(CLI::App& app) {
  auto options = std::make_shared<ArchiveOptions>();
  options->add_site(app);
  options->add_span(app);
  options->add_stations(app);

  return [options] {
    archive::Query query = options->query();
    const site::Site& site = *options->reader().site();
    const Instant now = operations::archive_time(site, site::user_credential(site));
    archive::VouchingWait wait;
    query = archive::due_by(options->reader(), std::move(query), site.slot_at(now), wait);
    const archive::StationReport result = archive::report_stations(options->reader(), query, wait);
    tables::CsvWriter table(
        tables::CsvWriter::standard_output(),
        {"station", "name", "due", "present", "percent", "longest_gap_s", "unusable", "conflicts", "forged",
         "late", "delay_median_ms", "delay_p99_ms", "delay_max_ms"});
    for (const archive::StationRecord& row : result.stations) {
      // Rounded down, so that 100 means every frame.
      const double percent =
          row.due > 0
              ? std::floor(1e5 * static_cast<double>(row.present) / static_cast<double>(row.due)) / 1e3
              : no_value;
      table.row(row.station, row.name, row.due, row.present, tables::Fixed{percent, 3},
                tables::Fixed{to_seconds(row.longest_gap), 3}, row.unusable, row.conflicts, row.forged,
                row.late, row.delay_median_ms, row.delay_p99_ms, row.delay_max_ms);
    }
    table.finish();
    return report(result.completeness);
  };
}

const Command command("completeness", "For each station: how many frames were archived, and how late",
                      define);

}  // namespace
}  // namespace meridian::cli::completeness_command
