#pragma once

// Estimates made again from the archive, by the estimators' own code.

#include "archive/reader/reader.hpp"
#include "estimation/cell_estimators.hpp"

namespace meridian::replay {

struct Confirmation {
  enum class Outcome : std::uint8_t {
    confirmed,
    frames_not_saved,  // An estimate doesn't wait for its frames to be saved.
    ambiguous,  // It differs, but the archive has conflicting frames and can't tell which the estimate had.
    differs,
    model_unknown,
    within_tolerance,  // Only for one of an older release, whose estimator weighed and claimed otherwise.
  };

  Slot slot = 0;
  std::uint32_t version = 0;
  Outcome outcome{};
  std::vector<StationId> stations;  // Whose frames were never saved, or conflict.
  int buses_differing = 0;          // Or tap changers, if all the buses agree.
  double largest_difference_pu = 0;
  CellId cell = 1;
  bool older_release = false;  // The record is of an earlier estimation::Revision.
};

// The tolerance for an older release: every voltage is within this many of its published sigmas,
constexpr double older_release_sigmas = 3;
// and at most this share of the buses, or one, has a value in only one of the two.
constexpr double older_release_share = 0.005;

std::string_view to_string(Confirmation::Outcome outcome);

// Solves each published version with its own list of exclusions, and compares every bus's voltage, sigma,
// bounds and status. The two readers must be different ones. No cells means all.
// `model_error` is for estimates that were saved without theirs, in place of the site's.
archive::Completeness confirm(archive::ArchiveReader& estimates, archive::ArchiveReader& frames,
                              archive::SlotRange range,
                              const std::function<void(const Confirmation&)>& report,
                              const std::set<CellId>& cells = {}, std::optional<double> model_error = {});

// Estimates each slot that has frames, from all that the archive holds now. A null `model` means the one of
// each slot's time. SCADA's past reports are known only from the published `estimates`, so on a site that
// `has_reports`, a slot with none of those is in doubt.
using OnState =
    std::function<void(const grid::Model& model, Instant time, const estimation::JoinedState& joined)>;
archive::Completeness estimate_afresh(archive::ArchiveReader& estimates, archive::ArchiveReader& frames,
                                      archive::SlotRange range, const grid::ModelPtr& model,
                                      double model_error, const OnState& on_state, bool has_reports = false);

}  // namespace meridian::replay
