#include <fmt/format.h>

#include "archive/summaries/basis.hpp"
#include "base/disk.hpp"
#include "calibration/report.hpp"
#include "cli/archive_options.hpp"
#include "cli/model_folder.hpp"
#include "cli/readings_options.hpp"
#include "cli/steady_means.hpp"
#include "operations/models/model_changes.hpp"

namespace meridian::cli::calibrate_command {
namespace {

namespace fs = std::filesystem;

struct Options {
  ArchiveOptions archive;
  ReadingsOptions files;
  fs::path out;
};

// Prints and writes the findings, and returns the model with the new table of channels.
grid::Model conclude(const calibration::Calibrator& calibrator, const grid::Model& model,
                     const fs::path& out) {
  const calibration::Calibration result = calibrator.finish();
  if (result.relations == 0) {
    throw Error(
        "nothing can be fitted: it takes channels that check each other, as at both ends of a line, and at "
        "least 12 steady readings of them");
  }
  fs::create_directories(out);
  write_report(result, model, out);
  fmt::print("{}", format_report(result, model));
  grid::Model calibrated = model;
  calibrated.channels = result.table;
  return calibrated;
}

int calibrate_files(const Options& options) {
  const fs::path table = options.out / "channels.csv";
  std::error_code ignored;
  if (fs::equivalent(table, options.files.tables.channels, ignored))
    throw Error("--out must not hold {}: the proposal is for you to review first", table.string());
  const grid::ModelPtr model = options.files.load_model();
  std::optional<calibration::Calibrator> calibrator;
  const auto read = [&](estimation::ReadingsFile& file) {
    calibrator.emplace(model);
    while (std::optional<estimation::Readings> readings = file.next()) {
      for (const estimation::Finding& remark : readings->remarks) {
        if (remark.subject == estimation::Subject::channel) readings->values_pu[remark.index] = no_value;
      }
      calibrator->add(readings->values_pu);
    }
  };
  estimation::with_readings_file(model, options.files.readings, options.files.units(),
                                 estimation::Corrections::of_the_model, read);
  write_file(table, grid::format_tables(conclude(*calibrator, *model, options.out)).channels);
  fmt::print("{} has the corrections and sigmas.\n", table.string());
  return 0;
}

// The archive's means have had the corrections of their time, and the new ones go on top of the model's.
archive::SlotRange latest_part_wired_as(const grid::Model& model, const site::Site& site,
                                        archive::SlotRange range) {
  std::vector<Slot> starts{range.from};
  for (const auto& [slot, hash] : archive::models_of(site))
    if (range.from < slot && slot < range.until) starts.push_back(slot);
  const auto is_alike = [&](Slot slot) { return site.model_at(slot)->wiring == model.wiring; };
  for (; !starts.empty() && !is_alike(starts.back()); starts.pop_back()) range.until = starts.back();
  if (starts.empty())
    throw Error("the span was read with other channels or corrections than the active model's");
  for (; !starts.empty() && is_alike(starts.back()); starts.pop_back()) range.from = starts.back();
  return range;
}

int calibrate_site(Options& options) {
  if (fs::exists(options.out) && !fs::is_empty(options.out))
    throw Error("{} is not empty", options.out.string());
  const site::SitePtr site = options.archive.reader().site();
  const grid::ModelPtr model = operations::active_model(*site);
  const archive::SlotRange asked = options.archive.query().range;
  const archive::SlotRange range = latest_part_wired_as(*model, *site, asked);
  if (range.from != asked.from || range.until != asked.until) {
    fmt::print(stderr, "meridian: only {} to {} is used, as the rest had other channels or corrections\n",
               format_time(site->settings.rate.time_of(range.from)),
               format_time(site->settings.rate.time_of(range.until)));
  }
  calibration::Calibrator calibrator(model);
  const int exit_code =
      report(read_steady_means(options.archive.reader(), *model, range,
                               [&](std::span<const Complex> values_pu, Slot number, Slot count) {
                                 calibrator.add(values_pu);
                                 if (number % 24 == 0 || number == count)
                                   fmt::print(stderr, "meridian: read {} of {} intervals\n", number, count);
                               }));
  write_model_folder(options.out, conclude(calibrator, *model, options.out));
  fmt::print("{} is the model with those corrections and sigmas, for `meridian model stage`.\n",
             options.out.string());
  return exit_code;
}

Command::Run define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  options->archive.add_site(app);
  options->archive.add_span(app);
  options->files.declare(app);
  app.remove_option(app.get_option("--model-error"));
  // Either a site and a span, or the files.
  CLI::Option* site = app.get_option("site")->required(false);
  CLI::Option* readings = app.get_option("--readings")->required(false)->excludes(site);
  for (const char* name : {"--from", "--to"}) site->needs(app.get_option(name)->required(false)->needs(site));
  for (const char* name : {"--grid", "--stations", "--channels"})
    readings->needs(app.get_option(name)->required(false)->excludes(site));
  for (const char* name : {"--breakers", "--limits", "--ranges", "--units"})
    app.get_option(name)->excludes(site);
  app.add_option("--out", options->out, "A folder for channels.csv, lines.csv and findings.csv")->required();
  return [options, site, readings] {
    if (site->empty() && readings->empty())
      throw Error("give a site with --from and --to, or --grid, --stations, --channels and --readings");
    return site->empty() ? calibrate_files(*options) : calibrate_site(*options);
  };
}

const Command command("calibrate",
                      "Fit instruments' errors and lines' constants to archived readings or a file", define);

}  // namespace
}  // namespace meridian::cli::calibrate_command
