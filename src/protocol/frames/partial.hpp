#pragma once

// A reader that gathers a frame from single values may lack some that another reader has, or that come later.

#include "c37118/data.hpp"
#include "frames/station_configuration.hpp"

namespace meridian::frames {

// Without the device's status word, nothing vouches for the other values.
constexpr std::uint16_t status_of_absent_word =
    c37118::status::invalid | c37118::status::device_error | c37118::status::modified;

// Such a frame leaves out the digital words that have no value, so their bits' names have their numbers.
// Nothing for any other device's word.
std::optional<int> number_of_gathered(const c37118::DigitalWord& word);

// Whether they differ at most in the nominal frequency, which readers take from the model, and so may learn
// at different times. No value of such a frame depends on it.
bool are_gathered_alike(const StationConfiguration& one, const StationConfiguration& other);
// Whether they differ only in what signals they have. Each value says which signal it is, so one that has
// only come or gone gets no other misread.
bool are_gathered_consistently(const StationConfiguration& one, const StationConfiguration& other);
// Whether `whole` says all that `part` does, in other bytes. They are sound data frames of one time.
bool is_part_of(const StationConfiguration& of_part, ByteView part, const StationConfiguration& of_whole,
                ByteView whole);
// Whether `fragment` has no phasor, and contradicts nothing in `whole`, which has one. They are of one slot.
bool is_fragment_beside(const StationConfiguration& of_fragment, ByteView fragment,
                        const StationConfiguration& of_whole, ByteView whole);

}  // namespace meridian::frames
