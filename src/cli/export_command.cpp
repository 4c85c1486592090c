#include "archive/export.hpp"
#include "cli/archive_options.hpp"
#include "tables/csv_writer.hpp"

namespace meridian::cli {
namespace {

const std::map<std::string, decltype(&archive::export_readings)> stream_formats{
    {"csv", archive::export_readings},
    {"frames", archive::export_frame_list},
    {"c37118", archive::export_c37118},
    {"binary", archive::export_binary}};

Command::Run define(CLI::App& app) {
  struct Options : ArchiveOptions {
    std::string format = "csv";
    bool unverified = false;
  };
  auto options = std::make_shared<Options>();
  options->add_site(app);
  options->add_span(app);
  options->add_stations(app);
  options->add_channels(app);
  app.add_option("--format", options->format,
                 "csv: readings.csv; frames: every stored frame in hexadecimal; c37118: the original bytes; "
                 "binary: tables of floats")
      ->check(CLI::IsMember({"csv", "frames", "c37118", "binary"}));
  app.add_flag("--unverified", options->unverified,
               "Check signatures only where frames conflict, and mark the rest");

  return [options] {
    archive::Query query = options->query();
    if (options->unverified) query.proofs = archive::Proofs::in_conflicts;
    return report(
        stream_formats.at(options->format)(options->reader(), query, tables::CsvWriter::standard_output()));
  };
}

const Command command("export", "Write archived readings to standard output", define);

}  // namespace
}  // namespace meridian::cli
