#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "replica/gather/allowance.hpp"
#include "replica/gather/order.hpp"
#include "replica/gather/slot_readings.hpp"
#include "site/timetable.hpp"
#include "wire/feed_phasors.hpp"
#include "wire/frame_feed.hpp"

namespace meridian::estimator {

using DecoderPtr = std::shared_ptr<const frames::Decoder>;

// All that taking in one station's frame needs to look up, side by side.
struct Route {
  wire::ConfigTag tag = 0;
  std::uint64_t more_of_hash = 0;  // The next 64 bits of the configuration's hash.
  DecoderPtr decoder;
  grid::StationIndex station = 0;
  grid::Signing signing{};
  std::uint16_t whole_bytes = 0;  // Of its data frames.
};

// What one concentrator has told this replica, apart from frames. Nothing here is believed for any other
// concentrator's frames.
class Feed {
 public:
  Feed(std::string name, SlotRate rate) : name_(std::move(name)), rate_(rate) {}

  void on_link_up(const grid::Model& model);
  // What it has said stays, for the frames that are still unread and to know whose are missing.
  void on_link_down();
  void on_configuration(const wire::FeedConfiguration& message, const grid::ModelPtr& model);
  void on_stations(wire::FeedStations message);
  // True if it may complete a slot.
  bool on_batch(const wire::FeedBatch& batch, Duration steady);

  // Null if the configuration is unknown, or if the station doesn't list this concentrator in `model`.
  // Valid until the next call.
  const Route* route(StationId station, wire::ConfigTag tag, const grid::ModelPtr& model);
  // Calls `take` for each record, and meanwhile loads what the next few will touch.
  void for_each_prefetched(std::span<const wire::FrameRecord> records, const SlotReadings& readings,
                           const auto& take);
  // Makes up to `count` routes for a model that will soon be needed. False once all are made.
  bool make_routes(const grid::ModelPtr& model, int count);

  // A frame of this station was trimmed of a phasor that is needed.
  void note_lack(StationId station) { to_tell_[station] = true; }
  [[nodiscard]] bool has_phasors_to_tell() const { return !to_tell_.empty(); }
  // What these models use, for up to `count` of the stations that the concentrator is yet to be told of.
  wire::FeedPhasors tell_phasors(std::span<const site::ModelVersion> models, int count);

  [[nodiscard]] bool is_listed_by(const grid::Station& station) const;
  [[nodiscard]] bool is_complete(Slot slot, const Order& order) const {
    return (acted_on_ && told_complete_ >= slot && order.covers(slot, *acted_on_)) || is_quiet();
  }
  [[nodiscard]] bool is_quiet() const { return may_be_quiet && linked_ && stations_.empty(); }
  [[nodiscard]] Slot told_complete() const { return told_complete_; }  // Its time, less W at most.
  [[nodiscard]] bool was_heard() const { return heard_at_ != Duration{}; }
  [[nodiscard]] bool linked() const { return linked_; }
  [[nodiscard]] Duration heard_at() const { return heard_at_; }
  [[nodiscard]] const std::vector<wire::FeedStation>& stations() const { return stations_; }
  // Those of `stations` that list it in the model. Kept, as a replica that is behind asks after every batch.
  struct Listed {
    grid::StationIndex index = 0;
    bool awaited = false;
  };
  [[nodiscard]] const std::vector<Listed>& listed_stations(const grid::Model& model) const;
  [[nodiscard]] const std::vector<wire::FeedStation>& troubled_stations() const { return troubled_; }

  // Counts work that it has caused, in records. Throws Malformed once that is several times what its stations
  // could need, so that no concentrator can take up a replica's thread.
  void charge(double records, Duration steady);
  // What it may send for one slot, repeats and forgeries included.
  [[nodiscard]] int records_per_slot_max() const { return 4 * stations_listed + 256; }

  bool may_be_quiet = false;  // See wire::quiet_feed_heartbeat.
  int stations_listed = 0;    // That have it among their concentrators.
  bool covering = false;      // It is live, and frames::DeviceFailover has been told its present stations.
  Duration stations_lead{};   // As in wire::FeedLead.
  Duration lag{};             // By how much its first unfinished slot was overdue, at its last batch.
  Allowance graces{2s};
  Allowance late_frames{2s};

 private:
  // Its decoders are kept, or going to and fro between two configurations would build one for every frame.
  struct Configuration {
    frames::ConfigurationPtr parsed;
    std::vector<std::pair<Digest, DecoderPtr>> decoders;  // By Model::wiring, oldest first.
    bool has_spare_phasors = false;                       // Or has had, under some model.
  };

  // For one wiring: each station's route under the configuration that it last used.
  struct Table {
    Digest wiring{};
    std::vector<std::uint16_t> place_by_id;  // In `routes`, plus one.
    std::vector<Route> routes;
    bool made_ahead = false;

    [[nodiscard]] Route* find(StationId station) {
      return station < place_by_id.size() && place_by_id[station] > 0 ? &routes[place_by_id[station] - 1]
                                                                      : nullptr;
    }
  };

  Table& table_for(const grid::Model& model);
  const DecoderPtr& decoder_for(Configuration& configuration, const grid::Model& model);
  const Route* make_route(Table& table, Configuration& configuration, const grid::Model& model);

  std::string name_;
  SlotRate rate_;
  bool linked_ = false;
  Duration heard_at_{};
  std::optional<std::uint32_t> acted_on_;  // As in the last batch on this link.
  Slot told_complete_ = 0;
  std::vector<wire::FeedStation> stations_;
  mutable std::vector<Listed> listed_;
  mutable std::optional<Digest> listed_for_;  // The wiring.
  std::vector<wire::FeedStation> troubled_;
  std::unordered_map<StationId, std::vector<Configuration>> configurations_;  // Newest first.
  std::map<StationId, bool> to_tell_;  // True: even if every phasor is used.
  std::size_t unlisted_bytes_ = 0;
  Allowance work_{2s};         // It outlasts the link.
  std::vector<Table> tables_;  // Newest first.
};

// Each stage asks for what the one before has found the address of. A second copy needs no decoder.
void Feed::for_each_prefetched(std::span<const wire::FrameRecord> records, const SlotReadings& readings,
                               const auto& take) {
  constexpr std::size_t stage_gap = 2;  // In records. Two take about as long as a cache miss.
  Table& table = table_for(readings.model());
  for (const wire::FrameRecord& record : records) {
    if (const Route* route = table.find(record.station)) prefetch_object(*route);
  }
  for (std::size_t at = 0; at < records.size() + 3 * stage_gap; ++at) {
    // Before the first record, the index wraps round.
    const auto route_at = [&](std::size_t index) {
      return index < records.size() ? table.find(records[index].station) : nullptr;
    };
    if (const Route* route = route_at(at)) readings.prefetch_station(route->station);
    if (const Route* route = route_at(at - stage_gap); route && !readings.has_frame(route->station)) {
      prefetch_object(*route->decoder);
      readings.prefetch_values(route->station);
    }
    if (const Route* route = route_at(at - 2 * stage_gap); route && !readings.has_frame(route->station))
      route->decoder->prefetch();
    if (at >= 3 * stage_gap) take(records[at - 3 * stage_gap]);
  }
}

}  // namespace meridian::estimator
