#pragma once

#include <functional>

#include "devices/sighting_log.hpp"
#include "devices/whole_frames.hpp"

namespace meridian::devices {

// Takes stations out of a stream. A stream of one station that has the station's id keeps its data frames
// untouched. From any other, each station gets frames of its own: the stream's stamp, its own id, and its
// block byte for byte. The result depends only on what the device sends, so two concentrators that read it
// make the same bytes.
class StationSplit {
 public:
  using OnFrame = OnSplitFrame;

  // For a stream that has given no configuration yet.
  explicit StationSplit(std::span<const WantedStation> stations) : whole_(stations) {}
  // Stations that the stream lacks, or that are past the limits, go to `on_trouble` and are left out.
  // `before` is the stream's configuration before this one, if it had any.
  //
  // Releases before 0.4 gave a stream's only PMU to the station with the stream's id, though it may be the
  // last that is left of a PDC's. Without `needs_pmu_ids` that is still done, for an agent whose spool dates
  // from then.
  StationSplit(const c37118::Configuration& stream, std::span<const WantedStation> stations,
               const std::function<void(const std::string& cause)>& on_trouble,
               const std::optional<c37118::Configuration>& before = {}, bool needs_pmu_ids = true);

  // The station that has been given a PMU by that old rule.
  [[nodiscard]] const std::optional<WantedStation>& unnamed_pmu() const { return unnamed_pmu_; }
  [[nodiscard]] bool has(StationId station) const;
  // The view passed on lasts only for the call. A frame that fits no configuration goes on whole. So does one
  // that may be of another, unless its stations have all its bytes. A frame's second copy shows a doubt only
  // for a station that both configurations have. Any other gets a copy whose configuration says so.
  void split(const c37118::Header& header, ByteView frame, const Arrival& arrival, const OnFrame& on_frame);
  void split(const StreamSighting& sighting, const OnFrame& on_frame) const;

 private:
  struct Part {
    frames::ConfigurationPtr configuration, sighted;
    std::size_t position = 0;
    std::size_t offset = 0;  // Of its block, in the stream's body.
    bool untouched = false;
    bool is_new = false;
    frames::ConfigurationPtr doubtful;  // The same, with its mark. Made when it is first needed.
  };

  std::vector<Part> parts_;
  std::vector<Part> departed_;  // Of the configuration before, if its frames had this size.
  std::optional<WantedStation> unnamed_pmu_;
  std::uint32_t time_base_ = 0;
  bool keeps_every_byte_ = false;
  WholeFrames whole_;
  Bytes frame_;
};

}  // namespace meridian::devices
