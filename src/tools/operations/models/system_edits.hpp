#pragma once

// `upgrade` and `roster regroup` edit the model to fit the site. Devices and agents then depend on those
// edits, so no rollback or activation may undo them.

#include "grid/model.hpp"

namespace meridian::operations {

// Their purposes, as in ModelEdit. These words are stored, in the names of the models that they stage.
constexpr const char* naming_pmus = "name-pmus";
constexpr const char* moving_paths = "paths-by-cell";
constexpr const char* dropping_old_paths = "without-old-paths";

bool is_system_edit(std::string_view staged_name);

// Whether an edit named this station's PMU, and the station's address doesn't. Nothing shows whether another
// address is another device.
bool lacks_named_pmu(const grid::Station& station, const grid::Station& before, const grid::Station& after);

// What such an edit did in making `after` of `before`, and `model` would undo in place of `now`. If it wasn't
// staged before the edit, only a return to the very same row counts, as from an old export.
std::optional<std::string> system_edit_undone_by(const grid::Model& model, bool was_staged_before,
                                                 const grid::Model& now, const grid::Model& before,
                                                 const grid::Model& after);

}  // namespace meridian::operations
