#pragma once

#include <map>

#include "wire/frame_feed.hpp"

namespace meridian::estimator {

// Which slots a replica has asked the concentrators for, and since which of its words.
//
// Its turns are a standing order, so that in calm no slot needs a message. All else goes by the single slot:
// a request for a whole turn would let one late slot add bytes to the next ones. See
// journal/asking-by-slot.md.
class Order {
 public:
  // What the timetable needs now.
  struct Needs {
    std::uint8_t turns = 0, unhurried = 0;  // As in wire::FeedWanted, but without the shed.
    wire::Shed shed;
    std::vector<Slot> slots;  // In order, perhaps twice. Past ones need to be named only once.
  };
  // No concentrator resends a slot before `oldest`, and the turns alone decide those after `last`.
  struct Window {
    Slot oldest = 0, present = 0, last = 0;
  };

  // True if the concentrators must be told at once.
  bool revise(const Needs& needs, Window window, wire::Pressure pressure, Duration batch_gap);

  [[nodiscard]] const wire::FeedWanted& wanted() const { return wanted_; }
  // Whether a concentrator that has acted on the word of this number sends the slot.
  [[nodiscard]] bool covers(Slot slot, std::uint32_t number) const;

 private:
  wire::FeedWanted wanted_;
  // The number of the word from which on each has been wanted without a break.
  std::array<std::uint32_t, wire::feed_turns> turn_since_{};
  std::map<Slot, std::uint32_t> slot_since_;  // Those of the window for which that isn't their turn's.
  Slot oldest_ = 0;
};

}  // namespace meridian::estimator
