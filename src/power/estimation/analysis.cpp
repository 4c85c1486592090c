#include "estimation/analysis.hpp"

#include "base/shared_results.hpp"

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

// An analysis keeps its model alive, so the address can't be another model's while it lasts.
std::shared_ptr<const Analysis> analysis_of(const grid::ModelPtr& model, double model_error,
                                            Revision revision) {
  static SharedResults<std::tuple<const grid::Model*, double, Revision>, Analysis> in_use;
  return in_use.get({model.get(), model_error, revision},
                    [&] { return std::make_shared<const Analysis>(model, model_error, revision); });
}

}  // namespace meridian::estimation
