#include <fmt/format.h>

#include "cli/archive_options.hpp"
#include "estimation/files/state_tables.hpp"
#include "grid/case_file.hpp"
#include "grid/model_tables.hpp"
#include "logbook/mirror.hpp"
#include "replay/replay.hpp"

namespace meridian::cli::replay_command {
namespace {

struct Options : ArchiveOptions {
  std::filesystem::path out;
  std::filesystem::path grid;
  grid::TableFiles tables;
  std::optional<double> model_error;
  std::set<CellId> cells;
};

int confirm(Options& options) {
  const archive::SlotRange range = options.query().range;
  const site::SitePtr site = options.reader().site();
  archive::ArchiveReader estimates(site, archive::dial_with(site, site::user_credential(*site)));
  if (!options.cells.empty() && *options.cells.rbegin() > site->cell_count())
    throw Error("--cells: the site has no cell {}", *options.cells.rbegin());
  tables::CsvWriter table(tables::CsvWriter::standard_output(),
                          {"time", "version", "outcome", "buses_differing", "largest_difference_pu",
                           "stations", "cell", "release"});
  using enum replay::Confirmation::Outcome;
  int total = 0;
  int agreeing = 0;
  int older = 0;
  int tolerated = 0;
  const auto write = [&](const replay::Confirmation& result) {
    table.row(site->settings.rate.time_of(result.slot), result.version, to_string(result.outcome),
              result.buses_differing, tables::Fixed{result.largest_difference_pu, 9},
              fmt::format("{}", fmt::join(result.stations, " ")), result.cell,
              result.older_release ? "older" : "this");
    ++total;
    agreeing += result.outcome == confirmed || result.outcome == within_tolerance ? 1 : 0;
    older += result.older_release ? 1 : 0;
    tolerated += result.outcome == within_tolerance ? 1 : 0;
  };
  const auto completeness =
      replay::confirm(estimates, options.reader(), range, write, options.cells, options.model_error);
  table.finish();
  fmt::print(stderr, "meridian: {} of the span's {} archived estimates are confirmed\n", agreeing, total);
  if (older > 0) {
    fmt::print(
        stderr,
        "meridian: {} were made by an older release, whose method this one lacks. {} of them agree "
        "only within the tolerance: each voltage to {:g} of its published sigmas, and {:g}% of the buses "
        "may gain or lose a value. That release's own program checks them exactly\n",
        older, tolerated, replay::older_release_sigmas, 100 * replay::older_release_share);
  }
  const int exit_code = report(completeness);
  return exit_code == 0 && (total == 0 || agreeing < total) ? 1 : exit_code;
}

bool may_have_reports(const site::SitePtr& site) {
  const auto tls = std::make_shared<net::Tls>(site::user_credential(*site));
  for (std::size_t shard = 0; shard < site->shards.size(); ++shard) {
    net::Loop loop;
    logbook::Mirror mirror(loop, site, tls, {}, nullptr, logbook::Volume::switching, shard);
    mirror.run_until(10s, [&] { return mirror.is_settled(); });
    if (!mirror.has_heard() || !mirror.book().by_place().empty()) return true;
  }
  return false;
}

int estimate_afresh(Options& options) {
  const archive::SlotRange range = options.query().range;
  const grid::ModelPtr model =
      options.grid.empty() ? nullptr
                           : grid::seal(grid::read_model(grid::read_case(options.grid), options.tables));
  estimation::StateTables tables(options.out, !model && options.reader().site()->cell_count() > 1);
  const site::SitePtr site = options.reader().site();
  archive::ArchiveReader estimates(site, archive::dial_with(site, site::user_credential(*site)));
  int count = 0;
  const auto completeness = replay::estimate_afresh(
      estimates, options.reader(), range, model, options.model_error.value_or(site->settings.model_error),
      [&](const grid::Model& used, Instant time, const estimation::JoinedState& joined) {
        tables.write(used, time, joined.state, joined.cells);
        ++count;
      },
      may_have_reports(site));
  const int exit_code = report(completeness);
  if (count == 0) throw Error("the archive has no frames in that span");
  tables.finish();
  fmt::print(stderr, "meridian: {} timestamps estimated, in {}\n", count, options.out.string());
  return exit_code;
}

Command::Run define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  options->add_site(app);
  options->add_span(app);
  auto* out = app.add_option("--out", options->out,
                             "Estimate afresh, into this folder's states.csv and measurements.csv");
  app.add_option("--cells", options->cells, "Confirm only these cells' estimates")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::Range(1, grid::cells_max))
      ->excludes(out);
  auto* grid = app.add_option("--grid", options->grid, "With another model: its case")->needs(out);
  grid->needs(app.add_option("--stations", options->tables.stations, "Its stations.csv")->needs(grid));
  grid->needs(app.add_option("--channels", options->tables.channels, "Its channels.csv")->needs(grid));
  app.add_option("--limits", options->tables.limits, "Its limits.csv")->needs(grid);
  app.add_option("--ranges", options->tables.ranges, "Its ranges.csv")->needs(grid);
  app.add_option("--model-error", options->model_error, "In place of the site's")
      ->check(CLI::Range(0.0, 1.0));
  return [options] { return options->out.empty() ? confirm(*options) : estimate_afresh(*options); };
}

const Command command("replay",
                      "Confirm published estimates from the archive, or estimate a past span afresh", define);

}  // namespace
}  // namespace meridian::cli::replay_command
