#pragma once

#include "estimation/layout.hpp"

namespace meridian::estimation {

constexpr double flow_memory_s = 0.3;
constexpr double fall_seen_min_pu = 0.03;  // Noise doesn't take such a flow anywhere near nothing.
constexpr float falling_share_squared = 0.8;
// Every replica that works has a turn in this time, at any rate.
constexpr float turn_max_s = 6;

// How each channel's size has lately behaved. They are kept by column, and followed four at a time.
class FlowMemories {
 public:
  enum Trait : std::uint8_t {
    carried = 1,
    lost = 2,
    fell = 4,          // It was read just before it was lost.
    usually_idle = 8,  // Then it is no surprise if a small flow comes and goes.
    slight = 16,       // It was small, and may have gone in an event nearby or while nobody looked.
    watched = 32       // It has been read with no gap that would hide how it fell.
  };
  struct Memory {
    float usual_squared;  // |I|², averaged over the last moments.
    float last_squared;
    float recent_pu;  // |I|, over so short a time that it follows a swing,
    float unrest_pu;  // and by how much that has lately missed.
    float unread_s;
    int traits;

    [[nodiscard]] bool is(Trait trait) const { return (traits & trait) != 0; }
  };
  // What one timestamp shows of a channel.
  enum class Seen : std::uint8_t {
    unread,
    flowing,
    faint,  // Neither clearly flowing, nor on a branch that reads as if open.
    idle,
    cut  // Idle, having lost its flow. What it carried before stays in memory.
  };

  explicit FlowMemories(ChannelIndex count);

  void begin_with(ChannelIndex channel, float squared, int traits);
  [[nodiscard]] Memory operator[](ChannelIndex channel) const {
    const Four& four = fours_[channel / lanes];
    const int lane = channel % lanes;
    return {four.usual_squared[lane], four.last_squared[lane], four.recent_pu[lane],
            four.unrest_pu[lane],     four.unread_s[lane],     four.traits[lane]};
  }
  void add(ChannelIndex channel, Trait trait) { fours_[channel / lanes].traits[channel % lanes] |= trait; }
  // Both go by channel.
  void follow(std::span<const Seen> seen, std::span<const float> squares, float gap_s);

 private:
  static constexpr int lanes = 4;
  using Floats [[gnu::vector_size(4 * lanes)]] = float;
  using Ints [[gnu::vector_size(4 * lanes)]] =
      std::int32_t;  // A comparison gives all ones or 0 in each lane.
  struct Four {
    Floats usual_squared, last_squared, recent_pu, unrest_pu;
    Floats unsteady_s;  // Since it last kept its size.
    Floats busy_s;      // Since it was last seen idle.
    Floats unread_s;
    Ints traits;

    void follow(Ints seen, Floats squared, float gap_s);
  };

  Stream<Four> fours_;
};

}  // namespace meridian::estimation
