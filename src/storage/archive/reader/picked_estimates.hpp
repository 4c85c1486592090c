#pragma once

#include "archive/bus_picker.hpp"
#include "archive/reader/reader.hpp"

namespace meridian::archive {

enum class Versions : std::uint8_t { first, last };

// One version of each estimate of the cells that have the picks, by slot and then cell. The plan says which
// buses and branches its rows are. One whose model the site lacks is a doubt.
using OnPicked = std::function<void(Slot slot, std::uint32_t version, const PickedEstimate& estimate,
                                    const std::shared_ptr<const PickPlan>& plan)>;
Completeness read_picks(ArchiveReader& reader, SlotRange range, const Picks& picks, Versions versions,
                        const OnPicked& visit);

}  // namespace meridian::archive
