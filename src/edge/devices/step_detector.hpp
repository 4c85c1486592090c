#pragma once

#include "c37118/data.hpp"

namespace meridian::devices {

// What a change of configuration looks like in the data, when a device doesn't announce it.
enum class Step : std::uint8_t {
  none,
  jump,     // A phasor moved far more than it usually does. An event on the grid does that too.
  exchange  // Phasors took each other's values, which a grid hardly ever does.
};

// Follows one stream's phasors from frame to frame, under one configuration.
class StepDetector {
 public:
  StepDetector() = default;
  explicit StepDetector(const c37118::Configuration& configuration);

  // `frame` has the size that the configuration gives.
  Step take(ByteView frame);

 private:
  struct Track {
    Complex last{no_value, no_value};
    double usual_square = no_value;  // Of its move from one frame to the next.
  };
  struct Block {
    c37118::BlockLayout layout;
    std::size_t offset = 0;
    std::vector<Track> tracks;
  };
  struct Jump {
    Complex from, to;
  };

  [[nodiscard]] bool jumps_are_an_exchange() const;

  std::vector<Block> blocks_;
  std::vector<Jump> jumps_;  // In the latest frame.
};

}  // namespace meridian::devices
