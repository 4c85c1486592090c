#pragma once

#include "devices/station_split.hpp"
#include "wire/frame_feed.hpp"

namespace meridian::concentrator {

// Whose frames one stream carries under each model. A frame goes by the model of its own stamp.
class StreamBindings {
 public:
  struct Period {
    Slot from_slot = 0;
    std::vector<devices::WantedStation> stations;  // Ascending.
    bool is_past = false;                          // Only late frames go by it.
    std::shared_ptr<devices::StationSplit> split;
  };

  // After its end. That is as long as a stream's frames may be held.
  static constexpr Duration kept_for = frames::sightings_apart_max + 20s;
  // When it is read. An older stamp is a wrong clock's, and will be marked so.
  static constexpr Duration stamp_age_max = wire::feed_late_max + 1s;

  StreamBindings(SlotRate rate, std::function<void(const std::string&)> on_trouble)
      : rate_(rate), on_trouble_(std::move(on_trouble)) {}

  // `next` is by slot, has no splits, and replaces all from its first on. Periods that end by `present` are
  // past. Returns whether anything has changed.
  bool follow(std::vector<Period> next, Slot present);
  void configure(const c37118::Configuration& configuration);

  // The first also serves for earlier frames.
  [[nodiscard]] const Period& period_for(const devices::Arrival& arrival, Instant read_at) const;
  [[nodiscard]] bool reaches_back_to(const devices::Arrival& arrival, Instant read_at) const {
    return slot_of(arrival, read_at) >= periods_.front().from_slot;
  }
  [[nodiscard]] const std::vector<Period>& periods() const { return periods_; }
  // Whether its configuration shows that the stream doesn't have the station now.
  [[nodiscard]] bool lacks(StationId station) const;
  [[nodiscard]] const std::string& trouble() const { return trouble_; }

 private:
  [[nodiscard]] Slot slot_of(const devices::Arrival& arrival, Instant read_at) const;
  void make_splits();

  SlotRate rate_;
  std::function<void(const std::string&)> on_trouble_;
  std::vector<Period> periods_;
  std::optional<c37118::Configuration> configuration_, configuration_before_;
  std::string trouble_;
};

}  // namespace meridian::concentrator
