#pragma once

#include "archive/reader/scan.hpp"

namespace meridian::cli {

// One interval's mean phasors by channel of the model, with NaN for each that wasn't steady and whole. It is
// interval `number`, from 1, of `count`.
using OnMeans = std::function<void(std::span<const Complex> values_pu, Slot number, Slot count)>;

// Gives the means of short intervals that are spread over the range, in order of time. A long range is read
// from the summaries. All its frames must have been decoded as `model` has it.
archive::Completeness read_steady_means(archive::ArchiveReader& reader, const grid::Model& model,
                                        archive::SlotRange range, const OnMeans& visit);

}  // namespace meridian::cli
