#include "estimation/analysis.hpp"

#include "base/shared_results.hpp"
#include "estimation/switching/yards.hpp"
#include "grid/restructured.hpp"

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

Analysis::Analysis(grid::ModelPtr sealed, double model_error, grid::Structure arranged)
    : model(std::move(sealed)),
      structure(std::move(arranged)),
      unsplit(structure.key() == grid::Structure{.settings = structure.settings}.key()
                  ? nullptr
                  : analysis_of(model, model_error, {.settings = structure.settings})),
      layout(structure.key() == Digest{}
                 ? model
                 : std::make_shared<grid::Model>(grid::restructured(*model, structure)),
             model_error == 0),
      feeds(unsplit ? unsplit->feeds : fault_feeds(layout)),
      spurs(spur_widths(layout, joinable_buses(*model))),
      signed_part(unsplit ? unsplit->signed_part
                          : std::make_shared<SignedPart>(layout, spurs, joinable_buses(*model))),
      taps(unsplit ? Taps(layout, unsplit->taps) : Taps(layout, model_error)),
      series_rows(series_rows_of(*layout.model, layout.rows->inner_nodes())),
      injections(layout),
      witnesses(layout, model_error) {}

// An analysis keeps its model alive, so the address can't be another model's while it lasts.
std::shared_ptr<const Analysis> analysis_of(const grid::ModelPtr& model, double model_error,
                                            const grid::Structure& structure) {
  static SharedResults<std::tuple<const grid::Model*, double, Digest>, Analysis> in_use;
  return in_use.get({model.get(), model_error, structure.key()},
                    [&] { return std::make_shared<const Analysis>(model, model_error, structure); });
}

}  // namespace meridian::estimation
