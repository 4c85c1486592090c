#pragma once

#include <functional>

#include "devices/session.hpp"
#include "frames/station_configuration.hpp"

namespace meridian::devices {

struct WantedStation {
  StationId station = 0;
  std::optional<std::uint16_t> pmu_id;  // Its id in the stream, if not the same.

  bool operator==(const WantedStation&) const = default;
};

// Takes stations out of a stream. A stream of one station that has the station's id keeps its data frames
// untouched. From any other, each station gets frames of its own: the stream's stamp, its own id, and its
// block byte for byte. The result depends only on what the device sends, so two concentrators that read it
// make the same bytes.
class StationSplit {
 public:
  // Stations that the stream lacks, or that are past the limits, go to `on_trouble` and are left out.
  // `before` is the stream's configuration before this one, if it had any. `has_had_several` if
  // any of its configurations had more than one PMU.
  StationSplit(const c37118::Configuration& stream, std::span<const WantedStation> stations,
               const std::function<void(const std::string& cause)>& on_trouble,
               const std::optional<c37118::Configuration>& before = {}, bool has_had_several = false);

  [[nodiscard]] bool has(StationId station) const;
  // `frame` has the size that the configuration gives. The view passed on lasts only for the call.
  // A frame's second copy shows a doubt only for a station that both configurations have. Any other gets a
  // copy whose configuration says so, as does a guess.
  void split(const c37118::Header& header, ByteView frame, const Arrival& arrival,
             const std::function<void(const frames::ConfigurationPtr&, ByteView frame)>& on_frame);

 private:
  struct Part {
    frames::ConfigurationPtr configuration;
    std::size_t offset = 0;  // Of its block, in the stream's body.
    bool untouched = false;
    bool is_new = false;
    frames::ConfigurationPtr doubtful;  // The same, with its mark. Made when it is first needed.
  };

  std::vector<Part> parts_;
  std::vector<Part> departed_;  // Of the configuration before, if its frames had this size.
  Bytes frame_;
};

}  // namespace meridian::devices
