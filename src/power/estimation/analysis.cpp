#include "estimation/analysis.hpp"

#include <map>
#include <mutex>

namespace meridian::estimation {

solver::RowsPtr series_rows_of(grid::Model model, std::span<const solver::InnerNode> inner_nodes) {
  for (grid::Bus& bus : model.network.buses) bus.shunt_pu = 0;
  for (grid::Branch& branch : model.network.branches) {
    branch = {.from = branch.from,
              .to = branch.to,
              .impedance_pu = branch.impedance_pu,
              .in_service = branch.in_service};
  }
  return std::make_shared<solver::Rows>(model, std::vector(inner_nodes.begin(), inner_nodes.end()));
}

// An analysis keeps its model alive, so the address can't be another model's while it lasts. The lock is not
// held while one is made, so that a thread of low priority holds nobody up.
std::shared_ptr<const Analysis> analysis_of(const grid::ModelPtr& model, double model_error,
                                            Revision revision) {
  static std::mutex mutex;
  static std::map<std::tuple<const grid::Model*, double, Revision>, std::weak_ptr<const Analysis>> in_use;
  const std::tuple key{model.get(), model_error, revision};
  {
    const std::scoped_lock lock(mutex);
    std::erase_if(in_use, [](const auto& entry) { return entry.second.expired(); });
    if (auto analysis = in_use[key].lock()) return analysis;
  }
  auto analysis = std::make_shared<const Analysis>(model, model_error, revision);
  const std::scoped_lock lock(mutex);
  in_use[key] = analysis;
  return analysis;
}

}  // namespace meridian::estimation
