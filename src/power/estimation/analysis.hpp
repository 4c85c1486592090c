#pragma once

#include <memory>

#include "estimation/injections/injection_model.hpp"
#include "estimation/signed/signed_part.hpp"
#include "estimation/status/witness_sums.hpp"
#include "estimation/topology/fault_feeds.hpp"
#include "estimation/topology/hidden_faults.hpp"
#include "estimation/topology/taps.hpp"

namespace meridian::estimation {

// The same rows without shunts, charging and taps. Through those, currents alone determine a voltage in
// principle, but hardly ever to a useful sigma.
solver::RowsPtr series_rows_of(grid::Model model, std::span<const solver::InnerNode> inner_nodes = {});

// What follows from a model alone. It is immutable, so all of a process's estimators for one model share it.
struct Analysis {
  Analysis(const grid::ModelPtr& model, double model_error, Revision revision = Revision::current)
      : layout(model, revision, model_error == 0),
        feeds(fault_feeds(layout)),
        spurs(spur_widths(layout)),
        signed_part(layout, spurs),
        taps(layout, model_error),
        series_rows(series_rows_of(*model, layout.rows->inner_nodes())),
        injections(layout),
        witnesses(layout, model_error) {}

  Layout layout;
  std::vector<double> feeds;
  std::vector<std::int32_t> spurs;
  SignedPart signed_part;
  Taps taps;
  solver::RowsPtr series_rows;
  InjectionModel injections;
  UsualWitnesses witnesses;
};

// The one that is in use already, or else a new one. From any thread.
std::shared_ptr<const Analysis> analysis_of(const grid::ModelPtr& model, double model_error,
                                            Revision revision = Revision::current);

}  // namespace meridian::estimation
