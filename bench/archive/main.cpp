#include "archive/local_site.hpp"
#include "archive/past.hpp"
#include "cli/command.hpp"

int main(int argc, char** argv) {
  using namespace meridian;
  CLI::App app("Measures the archive on real processes.");
  app.require_subcommand(1);

  bench::QueryOptions options;
  int buses = 11'000;
  auto* queries =
      app.add_subcommand("queries", "Queries, export and compression, under a cluster's live load");
  queries->add_option("--buses", buses)->capture_default_str();
  queries->add_option("--threads", options.threads, "Of the reader")->capture_default_str();
  queries->add_option(
      "--repair", options.repair_minutes,
      "Instead destroy two stores of an archive of this many minutes, and time the return of three copies");

  std::vector<int> rates{400'000, 800'000, 1'200'000};
  double seconds = 8;
  auto* rate = app.add_subcommand("rate", "How many new frames a second one store takes");
  rate->add_option("--rates", rates)->delimiter(',')->capture_default_str();
  rate->add_option("--seconds", seconds, "At each rate")->capture_default_str();

  std::filesystem::path folder;
  std::vector<StationId> stations;
  auto* past = app.add_subcommand("past", "Write an archive into a new site, for data_frames.py");
  past->add_option("SITE", folder)->required();
  past->add_option("--seconds", seconds)->required();
  past->add_option("--stations", stations)->delimiter(',');

  bench::FillOptions filling;
  auto* fill = app.add_subcommand(
      "fill", "Write a long or sparse archive with one dip into a new site, for trends.py");
  fill->add_option("site", filling.site)->required();
  fill->add_option("--hours", filling.hours)->capture_default_str();
  fill->add_option("--stations", filling.stations, "Those that have frames (default: all)")->delimiter(',');
  fill->add_option("--window-every", filling.window_every, "The others stay empty")
      ->check(CLI::PositiveNumber);
  fill->add_option("--frame-every", filling.frame_every, "In slots")->check(CLI::PositiveNumber);
  fill->add_option("--estimate-every", filling.estimate_every, "In slots")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  try {
    if (*past) {
      bench::fill_past(*site::load_site(folder), from_seconds(seconds), stations);
      return 0;
    }
    if (*fill) {
      bench::fill_archive(filling);
      return 0;
    }
    options.init_arguments = {"--buses", std::to_string(buses), "--wait-ms", "20"};
    *rate ? bench::measure_store_rate(rates, from_seconds(seconds)) : bench::measure_queries(options);
    return 0;
  } catch (const Error& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
