#pragma once

// A signature shows who sent a phasor, but not that it is new: a device that hangs goes on sending its last
// one under new stamps. So a signed frame is used only beside its *predecessor*, the frame that its device
// made one period earlier under the same configuration.

#include "frames/station_configuration.hpp"

namespace meridian::frames {

// The slot whose frame this one is the predecessor of. Nothing if the device's next frame falls between two
// slots, or if this is no data frame of that shape.
std::optional<Slot> slot_after(FrameShape shape, ByteView frame, SlotRate rate);

}  // namespace meridian::frames
