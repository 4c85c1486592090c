// Times a scan on one core: scan_bench CASE FOLDER, in a folder from tests/cluster/scan_scene.py.

#include <ctime>

#include "estimation/files/estimate_file.hpp"
#include "grid/case_file.hpp"
#include "grid/model_tables.hpp"
#include "scan/disturbances.hpp"
#include "scan/scanner.hpp"

namespace meridian {
namespace {

double processor_ms() { return 1e3 * static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

void time_scans(const std::filesystem::path& grid, const std::filesystem::path& folder) {
  const grid::ModelPtr model =
      grid::seal(grid::read_model(grid::read_case(grid), {folder / "stations.csv", folder / "channels.csv"}));
  cases::Snapshot estimate;
  estimation::estimate_file(model, folder / "readings.csv", estimation::Units::per_unit, {.is_steady = true},
                            folder / "out", {}, [&](Instant time, const estimation::State& state) {
                              estimate = cases::snapshot_of(model, time, state);
                            });
  const auto analogs =
      scan::read_analogs({folder / "analogs.csv", scan::required_analog_columns}, model->network);
  double began_ms = processor_ms();
  scan::Scanner scanner(estimate, {});
  fmt::print("{} buses and {} analogs. Analysing the network took {:.0f} ms.\n", estimate.buses.size(),
             analogs.size(), processor_ms() - began_ms);
  for (int run = 0; run < 5; ++run) {
    began_ms = processor_ms();
    const scan::ScanState state =
        scanner.scan(estimate, analogs, scan::Disturbances(10s).calm_before(estimate));
    fmt::print("A scan took {:.0f} ms, in {} steps.\n", processor_ms() - began_ms, state.steps);
  }
}

}  // namespace
}  // namespace meridian

int main(int argc, char** argv) try {
  if (argc != 3) throw meridian::Error("usage: scan_bench CASE FOLDER");
  meridian::time_scans(argv[1], argv[2]);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
