#include "cli/command.hpp"
#include "grid/case_report.hpp"
#include "grid/generator.hpp"
#include "grid/model_tables.hpp"

namespace meridian::cli::import_command {
namespace {

struct Options {
  std::filesystem::path file;
  std::filesystem::path out;
  std::filesystem::path ranges;
  int buses = 0;
  int hz = 0;
  std::uint64_t seed = 1;
};

int run(const Options& options) {
  std::error_code absent;
  if (std::filesystem::equivalent(options.file, options.out, absent)) {
    throw Error("{}: --out names the case itself, and would lose what Meridian doesn't read",
                options.out.string());
  }
  grid::ImportedCase imported =
      options.file.empty()
          ? grid::ImportedCase{grid::generate_network(options.buses, options.seed), "Generated"}
          : grid::import_case(options.file);
  if (options.hz != 0) {
    imported.network.nominal_hz = options.hz;
    std::erase_if(imported.notes,
                  [](const std::string& note) { return note.starts_with(grid::note_on_frequency); });
  }
  if (!options.ranges.empty()) grid::read_ranges(imported.network, options.ranges);
  fmt::print("{}", grid::describe_case(imported));
  if (!options.out.empty()) grid::write_case(options.out, imported.network);
  return 0;
}

const Command command(
    "import", "Check a CGMES, MATPOWER or PSS/E RAW case, and convert it", [](CLI::App& app) -> Command::Run {
      auto options = std::make_shared<Options>();
      CLI::App* source = app.add_option_group("Source")->require_option(1);
      source->add_option("case", options->file, "A CGMES zip or folder, or a MATPOWER .m or PSS/E .raw file");
      source->add_option("--buses", options->buses, "Generate a grid of this size instead");
      app.add_option("--seed", options->seed, "Of the generated grid");
      app.add_option("--hz", options->hz, "The grid's frequency")->check(CLI::IsMember({50, 60}));
      app.add_option("--ranges", options->ranges, "ranges.csv: how far taps, phase shifters and shunts move");
      app.add_option("--out", options->out, "Write the model here, as a MATPOWER case");
      return [options] { return run(*options); };
    });

}  // namespace
}  // namespace meridian::cli::import_command
