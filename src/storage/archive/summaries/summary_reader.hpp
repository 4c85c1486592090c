#pragma once

// These give what summarize.hpp's functions would, but from the stores' summaries wherever those are current
// and the intervals are whole windows.

#include "archive/summaries/summarize.hpp"

namespace meridian::archive {

// Where too few stores vouch for a summary at once, its blocks are read. A deleted window has none, so there
// it pays to wait for stores that are slow or starting. All the steps of one query share this wait.
struct VouchingWait {
  std::chrono::steady_clock::duration left = 10s;  // And the try that is under way then.
};

// Those of the windows of which the stores say that only summaries are left: of the query's frames, or of
// that cell's estimates. They can't be cut finer. The retention time can't tell, as holds and events outlast
// it, and it can change.
WindowSet only_summarized(ArchiveReader& reader, VouchingWait& wait, const Query& query,
                          const WindowSet& windows);
WindowSet only_summarized(ArchiveReader& reader, VouchingWait& wait, CellId cell, const WindowSet& windows);
WindowSet windows_cut_by(SlotRange range);
SlotRange with_whole(const WindowSet& windows,
                     SlotRange range);  // Moves its ends out to those windows' ends.

// `visit` may also be given channels that weren't asked for. The query must have been validated.
QueryResult read_frame_summaries(ArchiveReader& reader, VouchingWait& wait, const Query& query, Detail detail,
                                 Intervals intervals, const OnSummary& visit);

Completeness read_bus_summaries(ArchiveReader& reader, VouchingWait& wait, SlotRange range, CellId cell,
                                const std::set<std::int32_t>& buses, Intervals intervals,
                                const OnSummary& visit, std::span<const grid::Signal> signals = {});

constexpr const char* restored_gap_doubt =
    "the site was restored from a backup, so it is unknown whether frames that are missing here had been "
    "saved";
constexpr const char* doubted_summary_doubt =
    "some of this span is deleted, and its summaries may be incomplete or predate a change of key or model";

}  // namespace meridian::archive
