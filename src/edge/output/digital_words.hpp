#pragma once

#include "frames/partial.hpp"

namespace meridian::output {

// A station's digital words as a stream describes them. An STTP device's word may be in only some of its
// frames, and the stream mustn't change its description with each.
class DigitalWords {
 public:
  // Those of the station's latest configuration.
  void adopt(const std::vector<c37118::DigitalWord>& present);
  // Drops those that it lacks, and that last came before this slot. False if there are none.
  bool forget_before(Slot slot);

  [[nodiscard]] std::vector<c37118::DigitalWord> all() const;
  // Among all, of the latest configuration's word. The places ascend.
  [[nodiscard]] std::size_t place_of(std::size_t index) const { return places_[index]; }
  // From a frame's values to all, with the last of each word that it lacks.
  std::vector<std::uint16_t> fill(Slot slot, std::span<const std::uint16_t> values);

 private:
  struct Word {
    c37118::DigitalWord description;
    bool is_present = true;
    std::uint16_t value = 0;
    Slot seen = 0;
  };

  void find_places();

  std::vector<Word> words_;
  std::vector<std::size_t> places_;
};

}  // namespace meridian::output
