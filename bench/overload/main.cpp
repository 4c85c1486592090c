// What a running cluster does in its worst minute, held to limits. docs/develop/overload-benchmark.md is
// the reference.

#include "rig/main.hpp"

#include "overload/rows.hpp"

int main(int argc, char** argv) {
  using namespace meridian;
  CLI::App app(
      "Overloads a cluster or breaks it in one way, checks every answer, and holds the result to limits.");
  std::string row;
  bench::DrillOptions options;
  app.add_option("TROUBLE", row)->required()->check(CLI::IsMember(bench::rows()));
  app.add_option("--seconds", options.seconds, "How long the trouble lasts, in place of its usual time")
      ->check(CLI::Range(1.0, 600.0));
  app.add_option("--calm", options.calm_s, "Seconds before it, with which it is compared")
      ->check(CLI::Range(1.0, 600.0))
      ->capture_default_str();
  app.add_option("--subscribers", options.measurement.audience.subscribers)
      ->check(CLI::Range(1, 5000))
      ->capture_default_str();
  app.add_option("--crowd", options.crowd,
                 "The consoles that query (150), or subscribers that reconnect (1000)")
      ->check(CLI::Range(1, 5000));
  app.add_option("--cores", options.cores, "The nodes' cores in a shortage, to compare two builds")
      ->check(CLI::Range(1, 1024));
  app.add_option("--station-threads", options.measurement.trial.fleet.threads)->check(CLI::Range(1, 256));
  return bench::run_main(app, options.measurement.trial, argc, argv,
                         [&] { return bench::rows().at(row)(options).print(row) ? 0 : 1; });
}
