#pragma once

// What a stream's data show of when it changed between two configurations whose frames have one size. All
// the frames given here have that size.

#include <set>

#include "c37118/configuration.hpp"
#include "devices/step_detector.hpp"

namespace meridian::devices {

using PmuIds = std::set<std::uint16_t>;

// By their change counts, so a configuration has come and gone unseen. The two may differ in any way.
PmuIds pmus_changed_twice(const c37118::Configuration& old, const c37118::Configuration& next);
// As `next` names them. The two have as many PMUs.
PmuIds pmus_that_differ(const c37118::Configuration& old, const c37118::Configuration& next);
PmuIds pmus_that_jump(const c37118::Configuration& configuration, const PmuIds& among,
                      std::span<const ByteView> frames);
// How many of the first frames are free of doubt, though these PMUs jump and seem to have changed twice. A
// count that has fallen shows only a restart, which may have undone a change, so the doubt begins with the
// jump.
std::size_t frames_before_any_doubt(const c37118::Configuration& old, const c37118::Configuration& next,
                                    const PmuIds& among, std::span<const ByteView> frames);

// Whether the change surely fell between the two runs of frames. It did if, in every PMU that has changed,
// some phasor's counts have moved by its new scale there, and by nothing like it within either run.
bool is_rescaled_between(const c37118::Configuration& old, const c37118::Configuration& next,
                         std::span<const ByteView> before, std::span<const ByteView> after);

// The same with no frames from after it: the change is so large that these would show it, and they don't.
bool is_rescaled_after(const c37118::Configuration& old, const c37118::Configuration& next,
                       std::span<const ByteView> frames);

// Whether a jump from one frame to the next is the change, and not the grid's. It is if, in every PMU that
// has changed, some phasor's jump goes when the second frame is read under the new configuration.
bool explains_jump(const c37118::Configuration& old, const c37118::Configuration& next, ByteView from,
                   ByteView to, double share_least = jump_share_least);

// How many of the first frames may be of a third configuration, which has come and gone unseen. That shows
// in a PMU that reads the same under both, and yet gave signs of a change.
std::size_t frames_before_an_undoing(const c37118::Configuration& old, const c37118::Configuration& next,
                                     std::span<const ByteView> frames);

}  // namespace meridian::devices
