#include "estimation/files/estimate_file.hpp"

#include <future>

#include "estimation/cell_estimators.hpp"
#include "estimation/disputes.hpp"
#include "estimation/files/gap_watch.hpp"
#include "estimation/files/state_tables.hpp"

namespace meridian::estimation {

// Reading, estimating and writing take about as long as one another, so each has a thread. They hand over
// batches, since starting a thread costs more than a small grid's whole timestamp.
FileSummary estimate_file(const grid::ModelPtr& model, const std::filesystem::path& readings, Units units,
                          const EstimatorOptions& options, const std::filesystem::path& folder,
                          const OnStates& on_states, const OnJoined& on_joined) {
  const std::size_t batch_size = 1 + 200'000 / (1 + model->channels.size() + model->network.buses.size());
  FileSummary summary;
  with_readings_file(model, readings, units, Corrections::of_the_row_if_changed, [&](ReadingsFile& file) {
    summary = {};
    CellEstimators estimator(model, options);
    StateTables tables(folder, model->cells.count() > 1);
    GapWatch gaps(model, [&] { return file.next(); });
    const auto read_batch = [&] {
      std::vector<Readings> batch;
      while (batch.size() < batch_size) {
        std::optional<Readings> next = gaps.next();
        if (!next) break;
        batch.push_back(std::move(*next));
      }
      return batch;
    };

    std::future<void> writing = std::async(std::launch::deferred, [] {});
    for (std::vector<Readings> batch = read_batch(); !batch.empty();) {
      auto reading = std::async(std::launch::async, read_batch);
      std::vector<std::pair<Instant, JoinedState>> states;
      for (const Readings& timestamp : batch) {
        std::vector<State> each = estimator.estimate_each(timestamp);
        if (on_states) on_states(summary.timestamps, timestamp.time, each);
        states.emplace_back(timestamp.time, estimator.join(std::move(each)));
        if (on_joined) on_joined(timestamp.time, states.back().second.state);
        ++summary.timestamps;
        for (const Finding& finding : states.back().second.state.findings)
          summary.disputed_share_sum +=
              readings_disputed(*model, finding) / std::max<double>(model->channels.size(), 1);
        for (const BusState& bus : states.back().second.state.buses)
          ++summary.buses.at(static_cast<int>(bus.status));
      }
      writing.get();
      writing = std::async(std::launch::async, [&tables, &model, done = std::move(states)] {
        for (const auto& [time, joined] : done) tables.write(*model, time, joined.state, joined.cells);
      });
      batch = reading.get();
    }
    writing.get();
    tables.finish();
    summary.units = file.units();
  });
  return summary;
}

}  // namespace meridian::estimation
