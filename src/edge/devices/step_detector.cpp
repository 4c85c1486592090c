#include "devices/step_detector.hpp"

#include <algorithm>
#include <cmath>

#include "base/prefetch.hpp"

namespace meridian::devices {
namespace {

// A jump is over 2% of the phasor and 8 times its usual move, which covers noise and the turning off the
// nominal frequency. These are squares.
constexpr double least_of_size = 0.02 * 0.02;
constexpr double least_of_usual = 8 * 8;
constexpr double landing_miss_max = 0.1 * 0.1;  // Of the jump's length.
constexpr double usual_frames = 16;
constexpr std::size_t jumps_compared_max = 16;  // Each with all, so this bounds the work.

}  // namespace

StepDetector::StepDetector(const c37118::Configuration& configuration) {
  std::size_t offset = c37118::header_bytes;
  for (const c37118::Pmu& pmu : configuration.pmus) {
    blocks_.push_back({c37118::BlockLayout(pmu), offset, std::vector<Track>(pmu.phasors.size())});
    offset += c37118::block_bytes(pmu);
  }
}

Step StepDetector::take(ByteView frame) {
  jumps_.clear();
  for (Block& block : blocks_) {
    prefetch_bytes(block.tracks.data(), std::span(block.tracks).size_bytes());
    const c37118::RawBlock values(block.layout, frame.subspan(block.offset));
    for (std::size_t i = 0; i < block.tracks.size(); ++i) {
      Track& track = block.tracks[i];
      const Complex value = values.unscaled_phasor(i);
      if (std::isnan(std::norm(value))) continue;  // A PDC's filler mustn't hide a step behind it.
      const Complex last = std::exchange(track.last, value);
      const double square = std::norm(value - last);
      if (std::isnan(square)) continue;
      if (std::isnan(track.usual_square)) track.usual_square = square;
      if (square > least_of_usual * track.usual_square && square > least_of_size * std::norm(last))
        jumps_.push_back({last, value});
      track.usual_square += (square - track.usual_square) / usual_frames;
    }
  }
  return jumps_.empty() ? Step::none : jumps_are_an_exchange() ? Step::exchange : Step::jump;
}

bool StepDetector::jumps_are_an_exchange() const {
  const auto lands_where_another_was = [this](const Jump& jump) {
    return std::ranges::any_of(jumps_, [&](const Jump& other) {
      return std::norm(jump.to - other.from) < landing_miss_max * std::norm(jump.to - jump.from);
    });
  };
  return std::ranges::all_of(std::span(jumps_).first(std::min(jumps_.size(), jumps_compared_max)),
                             lands_where_another_was);
}

}  // namespace meridian::devices
