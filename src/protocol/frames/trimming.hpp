#pragma once

// On its way to the estimators, a frame with no proof loses the phasors that their model doesn't use. Its
// concentrator is trusted with such a frame's content anyway, and no value that stays is touched.
//
// What is left is a sound C37.118 frame. In the place of a proof, its record has a note: the checksum that
// the whole frame had, and then the phasors that are kept. So each record says how to read it, whatever was
// asked.

#include "c37118/data.hpp"
#include "frames/station_configuration.hpp"

namespace meridian::frames {

// Bit i % 8 of byte i / 8 stands for phasor i of a configuration. Only the last byte has bits to spare.
using PhasorSet = Bytes;

inline PhasorSet no_phasors_of(std::size_t phasors) { return PhasorSet((phasors + 7) / 8); }
inline void add_phasor(PhasorSet& set, std::size_t phasor) { set[phasor / 8] |= 1U << phasor % 8; }
std::size_t count_phasors(ByteView set);

// `whole_bytes` is the size of the data frames of the record's configuration.
inline bool is_trimmed(const wire::FrameRecord& record, std::size_t whole_bytes) {
  return !record.proof.empty() && record.frame.size() < whole_bytes;
}
// The one that the device gave the frame, so that copies can be compared however they were trimmed.
std::uint16_t whole_checksum(const wire::FrameRecord& record, std::size_t whole_bytes);

// Trims the frames of one configuration.
class Trimmer {
 public:
  explicit Trimmer(const StationConfiguration& configuration);

  // From now on, besides those that it keeps already. Throws Malformed if the set isn't of its configuration.
  void keep(ByteView phasors);
  // The record itself, unless trimming makes it shorter and can't change how it reads. Otherwise its views
  // point into `buffer`. The frame must be sound.
  [[nodiscard]] wire::FrameRecord trim(const wire::FrameRecord& record, Bytes& buffer) const;

  [[nodiscard]] StationId station() const { return station_; }

 private:
  StationId station_;
  std::uint16_t whole_bytes_;
  c37118::BlockLayout whole_, trimmed_;
  bool pays_ = false;
  PhasorSet kept_;
};

// Where a trimmed record has what. Any record gives an answer.
class TrimmedLayout {
 public:
  TrimmedLayout(const wire::FrameRecord& record, FrameShape whole_shape, c37118::BlockLayout whole);

  // Among the phasors that are kept, or -1.
  [[nodiscard]] int place_of(int phasor) const {
    const std::size_t byte = phasor / 8;
    const unsigned bit = 1U << phasor % 8;
    if (byte >= kept_.size() || (kept_[byte] & bit) == 0) return -1;
    return kept_before_[byte] + bits_in[kept_[byte] & (bit - 1)];
  }

  FrameShape shape;  // No frame has it if the note makes no sense.
  c37118::BlockLayout block;

 private:
  // Not every x86-64 has an instruction for it, so std::popcount is a call.
  static constexpr auto bits_in = [] {
    std::array<std::uint8_t, 256> counts{};
    for (std::size_t byte = 1; byte < counts.size(); ++byte) counts[byte] = counts[byte / 2] + byte % 2;
    return counts;
  }();

  ByteView kept_;
  std::array<std::uint16_t, 256> kept_before_;  // By byte of `kept_`, and set only that far.
};

}  // namespace meridian::frames
