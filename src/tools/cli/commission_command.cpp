#include <fmt/format.h>

#include <map>

#include "base/disk.hpp"
#include "cli/readings_options.hpp"
#include "estimation/commissioning/wiring_check.hpp"

namespace meridian::cli::commission_command {
namespace {

constexpr int faults_found_exit_code = 3;

struct Options : ReadingsOptions {
  std::filesystem::path out;
};

std::vector<estimation::Readings> choose_timestamps(const grid::ModelPtr& model, const Options& options) {
  std::vector<estimation::Readings> chosen;
  estimation::with_readings_file(model, options.readings, options.units(),
                                 estimation::Corrections::of_the_model, [&](estimation::ReadingsFile& file) {
                                   chosen.clear();
                                   while (std::optional<estimation::Readings> readings = file.next())
                                     estimation::keep_telling_timestamps(chosen, std::move(*readings));
                                 });
  return chosen;
}

int run(const Options& options) {
  std::error_code ignored;
  if (std::filesystem::equivalent(options.out, options.tables.channels, ignored)) {
    throw Error("--out must not be {}: the proposal is for you to review first",
                options.tables.channels.string());
  }
  const grid::ModelPtr model = options.load_model();
  const auto timestamps = choose_timestamps(model, options);
  const auto [faults, unjudged] = estimation::check_wiring(model, timestamps, options.model_error);

  grid::Model mended = *model;
  for (const estimation::WiringFault& fault : faults) {
    fmt::print("{}\n", describe(fault, *model));
    apply_remedy(fault, mended);
  }
  std::map<StationId, std::vector<std::string_view>> unjudged_names;
  for (const grid::ChannelIndex index : unjudged)
    unjudged_names[model->stations[model->channels[index].station].id].push_back(model->channels[index].name);
  for (const auto& [station, names] : unjudged_names)
    fmt::print("not judged at station {}: {}\n", station, fmt::join(names, ", "));
  fmt::print(
      "Faults found: {}, of which {} with a remedy. Judged on {} of the file's timestamps. Channels not "
      "judged, "
      "as they read too little or no others check them: {} of {}.\n",
      faults.size(), std::ranges::count_if(faults, &estimation::WiringFault::has_remedy), timestamps.size(),
      unjudged.size(), model->channels.size());
  if (!options.out.empty()) {
    write_file(options.out, grid::format_tables(mended).channels);
    fmt::print("{} is the table of channels with those remedies.\n", options.out.string());
  }
  return faults.empty() ? 0 : faults_found_exit_code;
}

const Command commission("commission", "Check channels against the model for wiring and table mistakes",
                         [](CLI::App& app) -> Command::Run {
                           auto options = std::make_shared<Options>();
                           options->declare(app);
                           app.add_option("--out", options->out,
                                          "Write a table of channels with the proposed remedies");
                           return [options] { return run(*options); };
                         });

}  // namespace
}  // namespace meridian::cli::commission_command
