#pragma once

#include "c37118/data.hpp"
#include "output/aligner.hpp"
#include "output/digital_words.hpp"

namespace meridian::output {

// One C37.118 stream with a block for each chosen station, as a PDC makes it: every signal of the station's
// own frame, with phasors as floats in volts and amperes, or filler where it has no frame.
class JoinedStream {
 public:
  JoinedStream(const site::Site& site, std::span<const StationId> stations, std::uint16_t stream_id,
               SlotRate rate, int frames_per_second);

  // A station has no signals until its first frame has come.
  [[nodiscard]] const c37118::Configuration& configuration() const { return configuration_; }
  [[nodiscard]] bool has_heard_all() const;
  // Those whose signals would take the configuration past what a frame holds.
  [[nodiscard]] std::vector<StationId> left_out() const;

  // Takes in the row's configurations. True if that changes the stream's.
  bool adopt(const Aligner::Row& row);
  // For when no client can have had an earlier configuration.
  void end_announcements();
  // After `adopt`. The frame lasts until the next call.
  ByteView frame_for(const Aligner::Row& row);

 private:
  struct Source {
    frames::ConfigurationPtr configuration;
    bool left_out = false;
    Slot announces_until = 0;
    DigitalWords words;
  };

  SlotRate rate_;
  c37118::Configuration configuration_;
  std::vector<Source> sources_;
  std::vector<c37118::PmuData> blocks_;
  Bytes frame_;
};

}  // namespace meridian::output
