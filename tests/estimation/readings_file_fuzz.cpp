// Any bytes as a file of readings, and whatever they parse to through the estimator.

#include "estimation/files/readings_file.hpp"
#include "estimation/state_estimator.hpp"
#include "estimation/trial.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace meridian;
  using namespace meridian::estimation;
  static const grid::ModelPtr model = testing::trial_model(grid::generate_network(100, 1), 1);
  static const Readings sound =
      take_snapshot(simulation::World(model, {}, {.start = testing::trial_start}), testing::trial_start)
          .readings;
  static StateEstimator estimator(model, {});
  try {
    const auto order = size % 2 == 0 ? ReadingsFile::Order::by_time : ReadingsFile::Order::any;
    ReadingsFile file(
        model, tables::CsvReader::from_text(as_text({data, size}), "fuzz", ReadingsFile::required_columns),
        Units::detect, order);
    while (std::optional<Readings> readings = file.next()) {
      // Among sound neighbours, so that the tests have something to do.
      readings->stations = sound.stations;
      for (std::size_t channel = 0; channel < sound.values_pu.size(); ++channel) {
        if (std::isnan(readings->values_pu[channel].real()))
          readings->values_pu[channel] = sound.values_pu[channel];
      }
      for (const BusState& bus : estimator.estimate(*readings).buses) {
        MERIDIAN_CHECK(std::isfinite(std::norm(bus.voltage_pu) + bus.sigma_pu) ==
                       (bus.status != BusStatus::unobservable));
      }
    }
  } catch (const Error&) {
    return 0;
  }
  return 0;
}
