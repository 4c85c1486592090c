#pragma once

#include <map>

#include "concentrator/plain/coming_publishers.hpp"
#include "concentrator/plain/device_memories.hpp"
#include "concentrator/plain/stand_in_votes.hpp"
#include "concentrator/plain/tenure.hpp"
#include "concentrator/plain/unread_frames.hpp"
#include "devices/reader.hpp"
#include "devices/station_split.hpp"
#include "devices/sttp/sttp_reader.hpp"
#include "devices/watchdog.hpp"
#include "node/node.hpp"
#include "wire/stand_in_waits.hpp"

namespace meridian::concentrator {

// Reads the plain devices that fall to this concentrator: always those for which it is one of the first
// `paths`, and others while the estimators ask it to stand in.
class PlainDevices {
 public:
  using OnFrame = devices::OnStationFrame;

  // The host has a loop. `has_room` says whether frames that aren't live can be taken now.
  PlainDevices(node::Host& host, OnFrame on_frame, std::function<bool()> has_room,
               std::function<bool(StationId)> is_heard)
      : loop_(*host.loop()),
        self_(host.self()),
        on_frame_(std::move(on_frame)),
        has_room_(std::move(has_room)),
        is_heard_(std::move(is_heard)),
        ports_(loop_),
        memories_(host),
        coming_(host, [this](const std::string& name) { return stays_read(name); }) {}

  // A model's devices are read from `lead` before it holds, so that no frame is missed while they are
  // dialled, until `linger` after or the frames on their way have come. Each frame goes by the model of
  // its own stamp.
  static constexpr Duration lead = 5s;
  static constexpr Duration publishers_lead = 45s;  // One serves any number, but may take long over each.
  static constexpr Duration linger = 2s;
  // The present lies between these two, which differ only while the clock is in doubt.
  void set_roster(const site::Site& site, Slot earliest, Slot latest);
  StandInVotes& votes() { return votes_; }
  ComingPublishers& coming() { return coming_; }
  struct Reach {
    bool estimators = false, stores = false;  // Enough of them.
    bool any_estimator = false;
  };
  // Every 50 ms or so.
  void tick(Instant now, Reach reach, bool is_spool_behind);
  std::optional<wire::StandInWaits> take_word_for_stores(Reach reach);
  void note_waiting_stand_ins(const wire::StandInWaits& waits);
  void on_stop();                        // As in Node. It runs the loop for a moment more.
  void finish() { memories_.finish(); }  // After that, when the spool has been written. It blocks.

  // How long a frame may have been waiting for a reader that has a thread of its own.
  [[nodiscard]] Duration unread_for() const;
  [[nodiscard]] std::size_t frames_released() const { return released_.size(); }  // And waiting for room.
  // Whether frames wait for a configuration, be they an earlier process's, or it reads on after a move.
  [[nodiscard]] bool owes_frames() const;
  // Whether it is drained, but is still some device's only reader. A restart waits for that to end.
  [[nodiscard]] bool awaits_a_successor() const;
  // The streams that it should read and can't, as a JSON array.
  [[nodiscard]] nlohmann::json troubles() const;

 private:
  // Whose frames a stream carries under one model.
  struct Binding {
    Slot from_slot = 0;
    std::vector<devices::WantedStation> stations;  // Ascending.
    std::shared_ptr<devices::StationSplit> split;
    bool is_past = false;  // Only late frames go by it.
  };

  // One address, which several stations may share.
  struct Stream {
    devices::DeviceAddress address;
    std::vector<devices::WantedStation> stations;  // Those that list this concentrator, in any of the models.
    std::vector<Binding> bindings;                 // By slot. The first also serves for earlier ones.
    int place = 0;  // How far past the first `paths` this concentrator is on their lists: 0 if among them.
    int rank = 0;   // How many come before it on those lists.
    Tenure tenure;
    bool was_let_go_on_a_guess = false;  // And the estimators haven't been heard since.
    Duration stand_in_waits_until{};
    // While it is about to step aside. It waits for this one's outcome and a last configuration first.
    std::unique_ptr<devices::SecondClient> second_client;
    Duration steps_aside_by{};
    Slot listed_until = 0;  // The end of the last model that gives it to this concentrator.
    // No model has it any more: since when by the steady clock, and the last stamp that one had.
    std::optional<std::pair<Duration, Instant>> dropped;
    bool is_read_out = false;  // A later stamp than that has come.
    bool hands_over = false;
    // An earlier process held frames of it. They wait for a reader until then, by the steady clock.
    std::optional<Duration> left_frames_wait_until;
    bool may_shut_others_out = false;  // Over TCP with one path, as a device that takes one client is set.
    std::optional<Instant> wish_changed_at;
    bool was_asked_last = false;  // For its configuration, as it is about to be let go.
    std::optional<c37118::Configuration> configuration, configuration_before;
    // The last of that configuration. A station that joins the stream needs it too.
    std::optional<std::pair<devices::StreamSighting, devices::Arrival>> sighting;
    std::string split_trouble;
    std::optional<std::ptrdiff_t>
        subscribed_from;  // The first binding whose stations a publisher is asked for.
    std::unique_ptr<devices::Source> reader;

    [[nodiscard]] bool holds_frames() const {
      return left_frames_wait_until || (reader && reader->frames_held() > 0);
    }
    // Each is null unless it is being read by that protocol.
    [[nodiscard]] auto* c37118_reader() const { return dynamic_cast<devices::DeviceReader*>(reader.get()); }
    [[nodiscard]] auto* sttp_reader() const { return dynamic_cast<devices::SttpReader*>(reader.get()); }
  };

  // A stream's frame that was held, or goes on again. A minute of those come at once, and are split
  // a few at a time, between live frames.
  struct Released {
    std::shared_ptr<devices::StationSplit> split;
    c37118::Header header;
    Bytes frame;
    devices::Arrival arrival;
  };

  // Nothing if it has none, or one that can't be read.
  std::optional<devices::DeviceAddress> address_of(const grid::Station& station, const site::NodeSpec& self,
                                                   bool complains);
  void bind_streams(const site::Site& site, const site::NodeSpec& self, Slot earliest, Slot latest);
  void look_for_left_frames(const site::Site& site, const site::NodeSpec& self);
  void give_up_left_frames(const std::string& name, Stream& stream);
  void add_to_stream(const site::Site& site, const site::NodeSpec& self, const grid::Station& station,
                     devices::DeviceAddress address);
  const Binding& binding_for(Stream& stream, Instant stamp, const devices::Arrival& arrival);
  void on_data(Stream& stream, const c37118::Header& header, ByteView frame, const devices::Arrival& arrival);
  void save_sighting(Stream& stream);
  void hand_on(devices::StationSplit& split, const c37118::Header& header, ByteView frame,
               const devices::Arrival& arrival);
  [[nodiscard]] bool may_release() const;
  void start_reading(const std::string& name, Stream& stream);
  void start_subscribing(const std::string& name, Stream& stream);
  void update_subscription(Stream& stream) const;
  void stop_reading(const std::string& name, Stream& stream);
  static void bind_stations(const std::string& name, Stream& stream);
  void release();
  void review_tenure(const std::string& name, Stream& stream, Reach reach);
  [[nodiscard]] static bool may_owe_frames(const Stream& stream);
  void arm_watchdog();
  void leave_unread_frames();
  void confirm_all();
  [[nodiscard]] bool awaits_successor(const Stream& stream) const;
  [[nodiscard]] bool is_publisher_moving(const Stream& stream) const;
  [[nodiscard]] bool stays_read(const std::string& name) const;
  [[nodiscard]] bool is_asked_for(const Stream& stream) const;

  net::Loop& loop_;
  NodeId self_;
  SlotRate rate_;
  std::filesystem::path site_folder_;
  int nominal_hz_ = 60;
  Instant ticked_at_;
  Duration next_word_for_stores_{};
  bool is_stopping_ = false;
  std::optional<Instant> earliest_;  // While the clock is in doubt.
  OnFrame on_frame_;
  std::function<bool()> has_room_;
  std::function<bool(StationId)> is_heard_;
  std::deque<Released> released_;
  std::size_t released_bytes_ = 0;
  int released_in_turn_ = 0;  // Stations' frames.
  net::Timer release_timer_{loop_, [this] { release(); }};
  devices::DataPorts ports_;
  DeviceMemories memories_;
  ComingPublishers coming_;
  std::map<std::string, Stream> streams_;
  std::vector<const devices::SttpReader*> publishers_;  // The readers of those streams that are such.
  std::map<StationId, std::string> bad_addresses_;
  std::map<StationId, std::vector<CellId>> cells_;  // Those that use each device.
  StandInVotes votes_;
  std::optional<UnreadWriter> unread_;
  std::optional<devices::Watchdog> watchdog_;
};

}  // namespace meridian::concentrator
