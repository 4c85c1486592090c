#pragma once

#include "devices/arrival.hpp"
#include "frames/station_configuration.hpp"

namespace meridian::devices {

struct WantedStation {
  StationId station = 0;
  std::optional<std::uint16_t> pmu_id;  // Its id in the stream, if not the same.
  std::string acronym;                  // Or, in lower case, that of its device at an STTP publisher.
  int rate = 0;                         // There, its frames a second, if the model states them.
  // These keep its sightings apart from those of a device or PMU that it had before.
  std::uint16_t device_tag = 0;
  std::optional<std::uint16_t> first_pmu_id;
  int usual_rate = 0;  // For an STTP device whose rate neither the model nor the publisher states.

  auto operator<=>(const WantedStation&) const = default;
};

// Whatever the protocol, a station's values go on as a C37.118 frame of that station alone. The view lasts
// only for the call.
using OnStationFrame = std::function<void(const frames::ConfigurationPtr&, ByteView frame, const Arrival&)>;

using OnSplitFrame = std::function<void(const frames::ConfigurationPtr&, ByteView frame)>;

// Keeps the stream at one address coming, for as long as it lives.
class Source {
 public:
  Source() = default;
  Source(const Source&) = delete;
  Source& operator=(const Source&) = delete;
  virtual ~Source() = default;

  [[nodiscard]] virtual bool is_connected() const = 0;
  // Why no data comes, as far as it can tell. Empty while all is well.
  [[nodiscard]] virtual std::string trouble() const = 0;

  // The rest is for a protocol whose data don't say what they are, and may have to wait for a configuration.
  [[nodiscard]] virtual std::size_t frames_held() const { return 0; }
  // Before it is let go: only the device's next configuration can confirm its last frames.
  virtual void confirm() {}
  [[nodiscard]] virtual bool awaits_an_answer() const { return false; }
  virtual void archive_held() {}  // Last of all.
};

}  // namespace meridian::devices
