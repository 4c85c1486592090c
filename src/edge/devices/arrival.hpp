#pragma once

#include <functional>

#include "base/codec.hpp"
#include "c37118/frame.hpp"

namespace meridian::devices {

// What is known of the configuration that a frame is handed on under.
enum class Fit : std::uint8_t {
  first,   // It was the device's, as far as anything shows yet.
  second,  // The frame has gone on under the one before, and was made under either.
  unsure,  // It is the only known one that the frame fits, but the device may have had another.
  guess,   // It fits the last one, but the device has given a sign of a change, and no other has come yet.
  none,    // It fits no known one, so only its bytes can be kept.
};

// How a data frame came from its device.
struct Arrival {
  bool live = true;             // False if it was held, or is handed on again.
  Duration at{};                // On the steady clock: it was made by then,
  Duration doubt{};             // and at most so much earlier, but for its way here.
  bool may_be_misread = false;  // A sign of a change came after it was held, so it is only for the archive.
  // The rest is of this handing on alone, and so never saved.
  Fit fit = Fit::first;
  bool is_again = false;  // A copy has gone to the archive already.
  Instant stamp;          // The frame's own. With no time base, its fraction of a second is an estimate.
  MERIDIAN_FIELDS(live, at, doubt, may_be_misread)
};
using OnData = std::function<void(const c37118::Header&, ByteView frame, const Arrival&)>;

struct KeptFrame {
  Bytes frame;
  Arrival arrival;
  MERIDIAN_FIELDS(frame, arrival)
};

}  // namespace meridian::devices
