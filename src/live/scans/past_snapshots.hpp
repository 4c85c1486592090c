#pragma once

#include "archive/reader/reader.hpp"
#include "cases/snapshot.hpp"
#include "client/record.hpp"

namespace meridian::scans {

// The estimate must have all the buses of its cells.
cases::Snapshot snapshot_of(const grid::ModelPtr& model, const client::Estimate& estimate);

// The first version of the last estimate at or before `time`, which is what subscribers got. It looks back
// for a second, and prefers one that lacks no cell. `completeness` gains the doubts of a read that may have
// missed a better one.
std::optional<cases::Snapshot> archived_snapshot(archive::ArchiveReader& reader, Instant time,
                                                 archive::Completeness* completeness = nullptr);

}  // namespace meridian::scans
