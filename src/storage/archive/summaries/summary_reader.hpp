#pragma once

// These give what summarize.hpp's functions would, but from the stores' summaries wherever those are current
// and the intervals are whole windows.

#include "archive/summaries/summarize.hpp"

namespace meridian::archive {

// Before this slot, retention may have left only summaries of those kinds. They can't be cut finer than a
// window.
Slot only_summaries_before(const site::Site& site, Slot present, bool of_frames, bool of_estimates);
SlotRange in_whole_windows_before(Slot first, SlotRange range);

// `visit` may also be given channels that weren't asked for. The query must have been validated.
QueryResult read_frame_summaries(ArchiveReader& reader, const Query& query, Detail detail,
                                 Intervals intervals, const OnSummary& visit);

Completeness read_bus_summaries(ArchiveReader& reader, SlotRange range, CellId cell,
                                const std::set<std::int32_t>& buses, Intervals intervals,
                                const OnSummary& visit);

constexpr const char* restored_gap_doubt =
    "the site was restored from a backup, so it is unknown whether frames that are missing here had been "
    "saved";
constexpr const char* doubted_summary_doubt =
    "some of this span is deleted, and its summaries may be incomplete or predate a change of key or model";

}  // namespace meridian::archive
