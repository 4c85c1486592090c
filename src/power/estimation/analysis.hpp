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

// What follows from a model and its structure. It is immutable, so all of a process's estimators for them
// share it.
struct Analysis {
  Analysis(grid::ModelPtr sealed, double model_error, grid::Structure arranged);

  // The same with no bus split or joined. The signed solve and the loose bounds go by that, whatever SCADA
  // says.
  [[nodiscard]] const Analysis& base() const { return unsplit ? *unsplit : *this; }

  grid::ModelPtr model;  // The layout's is restructured.
  grid::Structure structure;
  std::shared_ptr<const Analysis> unsplit;
  Layout layout;
  std::vector<double> feeds;  // Of base().
  std::vector<std::int32_t> spurs;
  std::shared_ptr<const SignedPart> signed_part;  // Of base().
  Taps taps;
  solver::RowsPtr series_rows;
  InjectionModel injections;
  UsualWitnesses witnesses;
};

// The one that is in use already, or else a new one. From any thread.
std::shared_ptr<const Analysis> analysis_of(const grid::ModelPtr& model, double model_error,

                                            const grid::Structure& structure = {});

}  // namespace meridian::estimation
