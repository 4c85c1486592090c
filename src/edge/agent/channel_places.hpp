#pragma once

#include "agent/draft_channels.hpp"
#include "grid/captions.hpp"

namespace meridian::agent {

// A proposal for one row of channels.csv. Its cells are empty if nothing fits.
struct ChannelPlace {
  std::string bus, to_bus, circuit, equipment, end;
  std::string caption;
  std::string doubt;  // Empty only if the label names this place and no other, and the reading allows it.
};

// Proposes what each of a device's channels reads. Labels are the evidence. A reading's likeness to the
// case's flow only chooses among what the labels leave, since the grid is seldom loaded as its case is.
class ChannelPlacer {
 public:
  explicit ChannelPlacer(const grid::Network& network);  // It must outlive this.

  [[nodiscard]] std::vector<ChannelPlace> place(std::string_view device,
                                                std::span<const DraftChannel> channels) const;

 private:
  // A bus, a branch's end, a load or a generator.
  struct Spot {
    grid::BusIndex bus = 0;
    bool is_current = false;
    Complex expected{};  // Volts or amperes in the case, by the angle of `bus`.
    std::vector<std::string> words{};
    ChannelPlace place{};
  };
  struct Yard {
    std::vector<std::string> words;  // Of its own name.
    std::vector<Spot> spots;
  };

  void add_spots();
  void add(Spot spot, std::initializer_list<std::string_view> names);
  [[nodiscard]] double likeness(std::span<const std::string> label, std::span<const std::string> words) const;
  [[nodiscard]] bool has_level_of(const Spot& spot, const DraftChannel& channel) const;
  // The likeliest, or null. The flag is whether no other is nearly as likely.
  [[nodiscard]] std::pair<const Yard*, bool> find_yard(std::string_view device,
                                                       std::span<const DraftChannel> channels) const;

  const grid::Network& network_;
  std::vector<Complex> voltages_pu_;
  std::vector<Yard> yards_;                          // By Bus::substation.
  std::unordered_map<std::string, int> yards_with_;  // By word.
};

}  // namespace meridian::agent
