#pragma once

#include <deque>

#include "devices/network.hpp"
#include "devices/station_split.hpp"

namespace meridian::concentrator {

// When a configuration comes, a minute of a stream's frames may go on again at once. The archive has a copy
// of each already, so they can wait in memory, and be split a few at a time between live frames.
class SecondCopies {
 public:
  SecondCopies(devices::Network& network, devices::OnStationFrame on_frame, std::function<bool()> has_room)
      : on_frame_(std::move(on_frame)),
        has_room_(std::move(has_room)),
        alarm_(network.make_alarm([this] { hand_on_some(); })) {}

  void add(std::shared_ptr<devices::StationSplit> split, const c37118::Header& header, ByteView frame,
           const devices::Arrival& arrival) {
    if (copies_.empty()) alarm_->start_in(0ms);
    copies_.push_back({std::move(split), header, {frame.begin(), frame.end()}, arrival});
    bytes_ += sizeof(Copy) + frame.size();
    while (bytes_ > bytes_max) hand_on_first();
  }
  void hand_on_all() {
    while (!copies_.empty()) hand_on_first();
  }
  [[nodiscard]] bool empty() const { return copies_.empty(); }

 private:
  static constexpr std::size_t bytes_max = 256 << 20;
  static constexpr int frames_a_turn_max = 2000;  // So that live frames wait a millisecond or two at most.

  struct Copy {
    std::shared_ptr<devices::StationSplit> split;
    c37118::Header header;
    Bytes frame;
    devices::Arrival arrival;
  };

  void hand_on_some() {
    for (int frames = 0; !copies_.empty() && frames < frames_a_turn_max && has_room_();)
      frames += hand_on_first();
    if (!copies_.empty()) alarm_->start_in(1ms);
  }

  // Returns how many stations' frames it made.
  int hand_on_first() {
    const Copy& copy = copies_.front();
    int frames = 0;
    copy.split->split(copy.header, copy.frame, copy.arrival,
                      [&](const frames::ConfigurationPtr& configuration, ByteView own) {
                        on_frame_(configuration, own, copy.arrival);
                        ++frames;
                      });
    bytes_ -= sizeof(Copy) + copy.frame.size();
    copies_.pop_front();
    return frames;
  }

  devices::OnStationFrame on_frame_;
  std::function<bool()> has_room_;
  std::unique_ptr<devices::Alarm> alarm_;
  std::deque<Copy> copies_;
  std::size_t bytes_ = 0;
};

}  // namespace meridian::concentrator
