#include <fstream>

#include "archive/reader/comtrade.hpp"
#include "archive/reader/export.hpp"
#include "cli/archive_options.hpp"
#include "tables/csv_writer.hpp"

namespace meridian::cli::export_command {
namespace {

archive::FileSink files_in(const std::filesystem::path& folder) {
  std::error_code ignored;  // The first file names the cause.
  std::filesystem::create_directories(folder, ignored);
  return [folder, begun = std::set<std::string>{}](const std::string& name, std::string_view bytes) mutable {
    std::ofstream file(folder / name,
                       std::ios::binary | (begun.insert(name).second ? std::ios::trunc : std::ios::app));
    if (!(file << bytes).flush()) throw Error("{}: {}", (folder / name).string(), std::strerror(errno));
  };
}

Command::Run define(CLI::App& app) {
  struct Options : ArchiveOptions {
    std::string format = "csv";
    std::filesystem::path out;
    bool unverified = false;
  };
  auto options = std::make_shared<Options>();
  options->add_site(app);
  options->add_span(app);
  options->add_stations(app);
  options->add_channels(app);
  app.add_option("--format", options->format,
                 "csv: readings.csv; signals: all that the frames hold, in volts and amperes; frames: every "
                 "stored frame in hexadecimal; c37118: the original bytes; "
                 "binary: tables of floats; comtrade: two files for each station, in --out")
      ->check(CLI::IsMember({"csv", "signals", "frames", "c37118", "binary", "comtrade"}));
  app.add_option("--out", options->out, "The folder for COMTRADE files");
  app.add_flag("--unverified", options->unverified,
               "Check signatures only where frames conflict, and mark the rest");

  return [options] {
    const std::string& format = options->format;
    if (options->out.empty() == (format == "comtrade"))
      throw Error("--out and --format comtrade go together; the rest go to standard output");
    archive::Query query = options->exact_query();
    if (options->unverified) query.proofs = archive::Proofs::in_conflicts;
    if (format == "comtrade")
      return report(archive::export_comtrade(options->reader(), query, files_in(options->out)));
    const auto write = format == "csv"       ? archive::export_readings
                       : format == "signals" ? archive::export_signals
                       : format == "frames"  ? archive::export_frame_list
                       : format == "c37118"  ? archive::export_c37118
                                             : archive::export_binary;
    return report(write(options->reader(), query, tables::CsvWriter::standard_output()));
  };
}

const Command command("export", "Write archived readings to standard output", define);

}  // namespace
}  // namespace meridian::cli::export_command
