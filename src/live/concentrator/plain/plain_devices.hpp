#pragma once

#include <map>

#include "concentrator/plain/coming_publishers.hpp"
#include "concentrator/plain/device_memories.hpp"
#include "concentrator/plain/newest_only_devices.hpp"
#include "concentrator/plain/second_copies.hpp"
#include "concentrator/plain/stand_in_votes.hpp"
#include "concentrator/plain/stream_bindings.hpp"
#include "concentrator/plain/tenure.hpp"
#include "concentrator/plain/unread_frames.hpp"
#include "devices/watchdog.hpp"
#include "wire/stand_in_waits.hpp"

namespace meridian::concentrator {

// Reads the plain devices that fall to this concentrator: always those for which it is one of the first
// `paths`, and others while the estimators ask it to stand in.
class PlainDevices {
 public:
  using OnFrame = devices::OnStationFrame;

  // `has_room` says whether frames that aren't live can be taken now. STTP needs a host that has a loop.
  PlainDevices(node::Host& host, const Surroundings& surroundings, OnFrame on_frame,
               std::function<bool()> has_room, std::function<bool(StationId)> is_heard);

  // A model's devices are read from `lead` before it holds, so that no frame is missed while they are
  // dialled, until `linger` after or the frames on their way have come. Each frame goes by the model of
  // its own stamp.
  static constexpr Duration lead = 5s;
  static constexpr Duration publishers_lead = wire::PrepareModel::patience;
  static constexpr Duration linger = 2s;
  // Its new readers may be turned away at first, so a station that has moved is passed on for this long.
  static constexpr Duration passed_on_after_a_move = 30s;
  // The present lies between these two, which differ only while the clock is in doubt.
  void set_roster(const site::Site& site, Slot earliest, Slot latest);
  void inherit(Leavings leavings) { memories_.inherit(std::move(leavings)); }
  StandInVotes& votes() { return votes_; }
  ComingPublishers& coming() { return coming_.value(); }
  struct Reach {
    bool estimators = false, stores = false;  // Enough of them.
    bool any_estimator = false;
    bool is_dismissed = false;  // A node has said so, and none has taken its link since.
    bool is_spool_full = false;
  };
  // Every 50 ms or so.
  void tick(Instant now, Reach reach);
  std::optional<wire::StandInWaits> take_word_for_stores(Reach reach);
  void note_waiting_stand_ins(const wire::StandInWaits& waits);
  std::vector<wire::NewestOnly> take_words_for_stand_ins();
  void note_newest_only(const wire::NewestOnly& word);
  void on_stop();                        // As in Node. It runs the loop for a moment more.
  void finish() { memories_.finish(); }  // After that, when the spool has been written. It blocks.

  // How long a frame may have been waiting for a reader that has a thread of its own.
  [[nodiscard]] Duration unread_for() const;
  [[nodiscard]] bool has_second_copies() const { return !second_copies_.empty(); }
  // Whether frames wait for a configuration, or it reads on after a move.
  [[nodiscard]] bool owes_frames() const;
  // Whether it is drained, but is still some device's only reader. A restart waits for that to end.
  [[nodiscard]] bool awaits_a_successor() const;
  // The streams that it should read and can't, as a JSON array.
  [[nodiscard]] nlohmann::json troubles() const;

 private:
  // One address, which several stations may share.
  struct Stream {
    devices::DeviceAddress address;
    StreamBindings bindings;
    std::vector<devices::WantedStation> stations;  // Those that list this concentrator, in any of the models.
    int place = 0;  // How far past the first `paths` this concentrator is on their lists: 0 if among them.
    int rank = 0;   // How many come before it on those lists.
    std::set<NodeId> others;  // The rest of those lists.
    // The last of them to say that it reads the device, which serves only its newest client, and when.
    std::optional<std::pair<NodeId, Duration>> sole_reader;
    Tenure tenure;
    bool has_yielded = false;  // And no estimator has been heard since.
    Duration stand_in_waits_until{};
    std::optional<Duration> steps_aside_by;  // It waits for a last configuration first.
    Slot listed_until = 0;                   // The end of the last model that gives it to this concentrator.
    // No model has it any more: since when by the steady clock, and the last stamp that one had.
    std::optional<std::pair<Duration, Instant>> dropped;
    bool is_read_out = false;  // A later stamp than that has come.
    bool hands_over = false;
    bool may_shut_others_out = false;  // Over TCP with one path, as a device that takes one client is set.
    std::optional<Instant> wish_changed_at;
    bool was_asked_last = false;  // For its configuration, as it is about to be let go.
    // The last of its configuration. A station that joins the stream needs it too.
    std::optional<std::pair<devices::StreamSighting, devices::Arrival>> sighting;
    // The first period whose stations a publisher is asked for.
    std::optional<std::ptrdiff_t> subscribed_from;
    std::unique_ptr<devices::Source> reader;

    // Each is null unless it is being read by that protocol.
    [[nodiscard]] auto* c37118_reader() const { return dynamic_cast<devices::DeviceReader*>(reader.get()); }
    [[nodiscard]] auto* sttp_reader() const { return dynamic_cast<devices::SttpReader*>(reader.get()); }
  };

  void list_streams(const site::Site& site, const site::NodeSpec& self, Slot earliest, Slot latest);
  Stream& add_to_stream(const site::Site& site, const site::NodeSpec& self, const grid::Station& station,
                        devices::DeviceAddress address);
  void bind_streams(const site::Site& site, const site::NodeSpec& self, Slot earliest, Slot latest);
  [[nodiscard]] Instant read_at(const devices::Arrival& arrival) const;
  const StreamBindings::Period& period_for(Stream& stream, const devices::Arrival& arrival);
  void on_data(Stream& stream, const c37118::Header& header, ByteView frame, const devices::Arrival& arrival);
  void save_sighting(Stream& stream);
  void start_reading(const std::string& name, Stream& stream, devices::DeviceSockets inherited = {});
  void start_subscribing(const std::string& name, Stream& stream);
  void update_subscription(Stream& stream) const;
  void stop_reading(const std::string& name, Stream& stream);
  void review_tenure(const std::string& name, Stream& stream, Reach reach);
  void follow_wishes(Instant now, const std::string& name, Stream& stream, Reach reach);
  [[nodiscard]] bool may_owe_frames(const Stream& stream) const;
  void arm_watchdog();
  void leave_unread_frames();
  void confirm_all();
  void take_over_sockets();
  void hand_over_sockets();
  [[nodiscard]] bool stays_for_a_restart(const Stream& stream) const;
  [[nodiscard]] bool is_left_to_a_restart(const Stream& stream) const;
  [[nodiscard]] bool awaits_successor(const Stream& stream) const;
  [[nodiscard]] bool is_publisher_moving(const Stream& stream) const;
  [[nodiscard]] ComingPublishers::Present present_reader_of(const std::string& name) const;
  [[nodiscard]] bool is_asked_for(const Stream& stream) const;

  net::Loop* loop_;
  devices::Network& network_;
  devices::KeptSockets* kept_sockets_;
  NodeId self_;
  SlotRate rate_;
  std::filesystem::path site_folder_;
  int nominal_hz_ = 60;
  Instant ticked_at_;
  Duration next_word_for_stores_{}, next_word_for_stand_ins_{};
  bool is_stopping_ = false;
  std::set<NodeId> drained_for_restart_;
  std::optional<Instant> earliest_;  // While the clock is in doubt.
  OnFrame on_frame_;
  std::function<bool(StationId)> is_heard_;
  SecondCopies second_copies_;
  DeviceMemories memories_;
  NewestOnlyDevices newest_only_;
  std::optional<ComingPublishers> coming_;
  std::map<std::string, Stream> streams_;
  std::vector<const devices::SttpReader*> publishers_;  // The readers of those streams that are such.
  std::map<StationId, std::string> bad_addresses_;
  std::map<StationId, std::vector<CellId>> cells_;  // Those that use each device.
  StandInVotes votes_;
  std::optional<UnreadWriter> unread_;
  std::optional<devices::Watchdog> watchdog_;
};

}  // namespace meridian::concentrator
