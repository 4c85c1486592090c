#include "concentrator/plain/plain_devices.hpp"

#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/log.hpp"
#include "concentrator/plain/stream_models.hpp"

namespace meridian::concentrator {
namespace {

// Each place further down a list waits this much longer, so that only one concentrator stands in.
constexpr Duration stand_in_stagger = 400ms;
// Long enough for the concentrator that takes over to connect.
constexpr Duration hand_over_time = 2s;
// A successor that has had no frame by then may be waiting for this very connection.
constexpr Duration successor_wait_max = 45s;
constexpr Duration last_answer_patience = 1s;
// Stores take a removed station's frames for a little longer than this.
constexpr Duration read_after_removal = 20s;
constexpr std::ptrdiff_t old_bindings_max = 8;
constexpr Duration device_stamp_age_max = wire::feed_late_max + 1s;
// Twice as long as the other nodes wait before they give this one up.
constexpr Duration freeze_max = 2s;
constexpr Duration configuration_wait_max = 130s;  // A device that pushes may send one only once a minute.
// Long enough for the drain of a restart to be undone. A reader could then ask for their configuration.
constexpr Duration left_frames_wait = 15s;
constexpr std::size_t released_bytes_max = 256 << 20;
constexpr int released_in_turn_max = 2000;  // So that live frames wait a millisecond or two at most.

bool is_over_tcp(const devices::DeviceAddress& address) {
  return address.transport == devices::Transport::tcp || address.transport == devices::Transport::tcp_udp;
}

Duration lead_for(const devices::DeviceAddress& address) {
  return address.transport == devices::Transport::sttp ? PlainDevices::publishers_lead : PlainDevices::lead;
}

}  // namespace

void PlainDevices::set_roster(const site::Site& site, Slot earliest, Slot latest) {
  rate_ = site.settings.rate;
  site_folder_ = site.folder;
  nominal_hz_ = static_cast<int>(site.model_at(latest)->network.nominal_hz);
  for (const auto& [name, stream] : streams_) {
    if (auto* reader = stream.sttp_reader()) reader->set_nominal_hz(nominal_hz_);
  }
  earliest_ = earliest < latest ? std::optional(rate_.time_of(earliest)) : std::nullopt;
  const site::NodeSpec* self = site.find_node(self_);
  const auto versions =
      site.models.between(earliest - rate_.slots_in(linger), latest + rate_.slots_in(publishers_lead));
  const bool is_first_roster = self != nullptr && !unread_;
  if (is_first_roster) unread_.emplace(site.data_folder(*self), freeze_max + 1s);
  bad_addresses_.clear();
  cells_.clear();
  for (auto& [name, stream] : streams_) stream.stations.clear();
  for (const site::ModelVersion& version : versions) {
    for (const grid::Station& station : version.model->stations) {
      if (self == nullptr || station.address.empty() ||
          std::ranges::count(station.concentrators, self->name) == 0)
        continue;
      std::optional<devices::DeviceAddress> address = address_of(station, *self, true);
      if (!address || version.from_slot > latest + rate_.slots_in(lead_for(*address))) continue;
      const grid::Station* today = site.models.station_from(station.id, earliest);
      const std::vector<CellId>& cells = (today != nullptr ? *today : station).cells;
      cells_[station.id] = cells.empty() ? std::vector<CellId>{1} : cells;
      streams_[devices::name_of_stream(*address)].listed_until =
          site.models.next_change_after(version.from_slot);
      add_to_stream(site, *self, station, *std::move(address));
    }
  }
  if (is_first_roster) look_for_left_frames(site, *self);
  for (auto& [name, stream] : streams_) {
    if (stream.stations.empty() == stream.dropped.has_value()) continue;
    stream.is_read_out = false;
    stream.dropped.reset();
    if (stream.stations.empty()) stream.dropped = {net::steady_clock(), rate_.time_of(earliest) - linger};
    if (stream.dropped && stream.reader) stream.reader->confirm();
  }
  if (self != nullptr) bind_streams(site, *self, earliest, latest);
}

// Models may have come and gone while no process ran, so a stream gets the bindings of its frames' own time.
void PlainDevices::look_for_left_frames(const site::Site& site, const site::NodeSpec& self) {
  const std::map<std::string, Instant> left = memories_.oldest_left_stamps();
  std::map<std::string, Slot> first_slots;
  for (const auto& [name, stamp] : left) {
    const Slot slot = rate_.at_or_before(stamp);
    if (!streams_.contains(name) || slot < site.models.front().from_slot) first_slots[name] = slot;
  }
  for (auto& [name, history] : read_stream_histories(site, self, std::move(first_slots))) {
    Stream& stream = streams_[name];
    if (stream.stations.empty()) stream.address = history.address;
    for (auto& [from_slot, stations] : history.periods)
      stream.bindings.push_back({from_slot, std::move(stations)});
  }
  for (const auto& [name, stamp] : left) {
    if (streams_.contains(name)) {
      streams_.at(name).left_frames_wait_until = net::steady_clock() + left_frames_wait;
    } else {
      log::warn("device {}: its held frames stay on the disk, as no model says whose they are", name);
    }
  }
}

// The reader goes before it has dialled, as the device may be another concentrator's by now.
void PlainDevices::give_up_left_frames(const std::string& name, Stream& stream) {
  log::warn("device {}: it is no longer read here, so its held frames go by its last configuration", name);
  start_reading(name, stream);
  stop_reading(name, stream);
}

Duration PlainDevices::unread_for() const {
  Duration longest{};
  for (const devices::SttpReader* publisher : publishers_) {
    if (publisher->is_connected())
      longest = std::max(longest, net::steady_clock() - publisher->read_through());
  }
  return longest;
}

bool PlainDevices::owes_frames() const {
  return std::ranges::any_of(streams_, [&](const auto& entry) {
    const Stream& stream = entry.second;
    return stream.holds_frames() || (stream.reader && (stream.dropped || is_publisher_moving(stream)));
  });
}

// A frame may be held up or held for minutes, so bindings outlast their models.
void PlainDevices::bind_streams(const site::Site& site, const site::NodeSpec& self, Slot earliest,
                                Slot latest) {
  const auto versions = site.models.between(0, latest + rate_.slots_in(publishers_lead));
  std::set<StationId> ours;
  for (const site::ModelVersion& version : versions) {
    for (const grid::Station& station : version.model->stations) {
      if (!station.address.empty() && std::ranges::count(station.concentrators, self.name) > 0)
        ours.insert(station.id);
    }
  }

  // Also under a model that gives the station to others: a device with one client sends those frames only
  // here.
  std::map<std::string, std::vector<Binding>> bindings;
  for (const auto& [name, stream] : streams_) {
    const auto end =
        std::ranges::lower_bound(stream.bindings, versions.front().from_slot, {}, &Binding::from_slot);
    const std::ptrdiff_t count = end - stream.bindings.begin();
    for (auto old = end - (stream.holds_frames() ? count : std::min(count, old_bindings_max)); old != end;
         ++old)
      bindings[name].push_back({old->from_slot, old->stations});
  }
  for (const site::ModelVersion& version : versions) {
    for (const auto& [name, stream] : streams_) bindings[name].push_back({version.from_slot});
    for (const StationId id : ours) {
      const grid::StationIndex index = version.model->find_station(id);
      const auto address = index < 0 ? std::nullopt : address_of(version.model->stations[index], self, false);
      const auto found = address ? bindings.find(devices::name_of_stream(*address)) : bindings.end();
      if (found != bindings.end())
        found->second.back().stations.push_back(wanted_at(*address, version.model->stations[index], site));
    }
  }
  for (auto& [name, stream] : streams_) {
    if (stream.dropped && stream.left_frames_wait_until)
      continue;  // Only those frames will go by its bindings.
    std::vector<Binding>& next = bindings[name];
    while (next.size() > 1 && next.back().from_slot > latest + rate_.slots_in(lead_for(stream.address)))
      next.pop_back();
    next.erase(std::ranges::unique(next, {}, &Binding::stations).begin(), next.end());
    next.front().from_slot = 0;
    for (std::size_t index = 0; index + 1 < next.size(); ++index)
      next[index].is_past = next[index + 1].from_slot <= earliest - rate_.slots_in(linger);
    const auto are_alike = [](const Binding& one, const Binding& other) {
      return one.from_slot == other.from_slot && one.stations == other.stations &&
             one.is_past == other.is_past;
    };
    if (std::ranges::equal(next, stream.bindings, are_alike)) continue;
    stream.bindings = std::move(next);
    stream.subscribed_from.reset();
    if (stream.configuration) bind_stations(name, stream);
    save_sighting(stream);
  }
}

std::optional<devices::DeviceAddress> PlainDevices::address_of(const grid::Station& station,
                                                               const site::NodeSpec& self, bool complains) {
  if (station.address.empty()) return std::nullopt;
  try {
    return full_address_of(station, self);
  } catch (const Error& error) {
    if (complains && bad_addresses_.emplace(station.id, error.what()).second)
      log::warn("station {}: {}", station.id, error.what());
    return std::nullopt;
  }
}

void PlainDevices::add_to_stream(const site::Site& site, const site::NodeSpec& self,
                                 const grid::Station& station, devices::DeviceAddress address) {
  const int better = rank_on_list(site, self.id, station);
  // A device that sends unasked chooses for itself, and listening costs nothing.
  const bool pushes = address.transport == devices::Transport::push;
  const int place = pushes ? 0 : std::max(better - station.paths + 1, 0);
  Stream& stream = streams_[devices::name_of_stream(address)];
  stream.rank = stream.stations.empty() ? better : std::min(stream.rank, better);
  stream.place = stream.stations.empty() ? place : std::min(stream.place, place);
  stream.hands_over = (self.draining || self.banned) && !pushes;
  stream.may_shut_others_out = station.paths == 1 && is_over_tcp(address);
  if (std::ranges::count(stream.stations, station.id, &devices::WantedStation::station) == 0)
    stream.stations.push_back({station.id, address.pmu_id, address.acronym});
  stream.address = std::move(address);
}

// From about then, the estimators no longer tell this concentrator whether a successor delivers it.
bool PlainDevices::is_publisher_moving(const Stream& stream) const {
  return stream.sttp_reader() != nullptr && rate_.at_or_before(ticked_at_ + linger) >= stream.listed_until;
}

bool PlainDevices::stays_read(const std::string& name) const {
  const auto found = streams_.find(name);
  return found != streams_.end() && found->second.reader && !found->second.dropped &&
         found->second.place == 0;
}

bool PlainDevices::is_asked_for(const Stream& stream) const {
  bool known = false;
  for (const devices::WantedStation& wanted : stream.stations) {
    // Nobody delivers a station that the stream lacks, and that is no reason to evict its reader.
    const auto has_it = [&](const Binding& binding) {
      return !binding.is_past && binding.split->has(wanted.station);
    };
    if (stream.tenure.gives_way() && stream.configuration && std::ranges::none_of(stream.bindings, has_it))
      continue;
    const std::optional<bool> asked =
        votes_.asks_for(wanted.station, cells_.at(wanted.station), stream.tenure.gives_way());
    if (asked.value_or(false)) return true;
    known |= asked.has_value();
  }
  // Without its estimators nothing is known, so nothing changes but that a guess is tried again.
  return !known && (stream.reader != nullptr || (stream.was_let_go_on_a_guess && !stream.tenure.gives_way()));
}

// A publisher may take long over a new subscription. But a device that serves one reader gives the successor
// nothing until this one has let go.
bool PlainDevices::awaits_successor(const Stream& stream) const {
  if (!stream.hands_over || stream.may_shut_others_out || stream.tenure.gives_way() ||
      !stream.reader->is_connected())
    return false;
  return std::ranges::any_of(stream.stations, [&](const devices::WantedStation& wanted) {
    return is_heard_(wanted.station) &&
           votes_.asks_for(wanted.station, cells_.at(wanted.station), false).value_or(false);
  });
}

bool PlainDevices::awaits_a_successor() const {
  return std::ranges::any_of(
      streams_, [&](const auto& entry) { return entry.second.reader && awaits_successor(entry.second); });
}

void PlainDevices::release() {
  for (released_in_turn_ = 0; !released_.empty() && may_release(); released_.pop_front()) {
    const auto& [split, header, frame, arrival] = released_.front();
    hand_on(*split, header, frame, arrival);
    released_bytes_ -= sizeof(Released) + frame.size();
  }
  if (!released_.empty()) release_timer_.start_in(1ms);
}

// Of a stream that no model has any more. Frames of the last one may be on their way, or await a
// configuration. Its device may be wanted elsewhere, so only one that pushes is awaited for long.
bool PlainDevices::may_owe_frames(const Stream& stream) {
  if (!stream.reader) return false;
  // Its stations have gone to other concentrators, which may have had little notice.
  if (stream.sttp_reader() != nullptr && !stream.bindings.back().stations.empty() &&
      net::steady_clock() - stream.dropped->first < read_after_removal)
    return true;
  if (stream.reader->awaits_an_answer() && net::steady_clock() - stream.dropped->first < last_answer_patience)
    return true;
  const bool holds_frames = stream.reader->frames_held() > 0;
  const bool pushes = stream.address.transport == devices::Transport::push;
  const Duration patience = holds_frames && pushes ? configuration_wait_max : device_stamp_age_max - linger;
  return (holds_frames || (stream.reader->is_connected() && !stream.is_read_out)) &&
         net::steady_clock() - stream.dropped->first < patience;
}

void PlainDevices::tick(Instant now, Reach reach, bool is_spool_behind) {
  if (is_stopping_) return;
  ticked_at_ = now;
  release();
  for (auto& [name, stream] : streams_) {
    if (stream.left_frames_wait_until &&
        (stream.dropped || net::steady_clock() > *stream.left_frames_wait_until))
      give_up_left_frames(name, stream);
    if (stream.dropped && !may_owe_frames(stream)) stop_reading(name, stream);
  }
  std::erase_if(streams_, [](const auto& entry) { return entry.second.dropped && !entry.second.reader; });
  for (auto& [name, stream] : streams_) {
    if (stream.dropped) continue;
    update_subscription(stream);
    review_tenure(name, stream, reach);
    if (stream.tenure.yields()) continue;
    const int place = stream.tenure.gives_way() ? stream.rank : stream.place;
    const bool wanted =
        is_publisher_moving(stream) || (!stream.hands_over && (place == 0 || is_asked_for(stream)));
    if (wanted == (stream.reader != nullptr)) {
      stream.wish_changed_at.reset();
      stream.was_asked_last = false;
      continue;
    }
    stream.wish_changed_at = std::min(stream.wish_changed_at.value_or(now), now);
    const Duration patience = !wanted      ? (awaits_successor(stream) ? successor_wait_max : hand_over_time)
                              : place == 0 ? 0ms
                                           : (2 * place - 1) * stand_in_stagger / 2;
    if (now - *stream.wish_changed_at < patience) continue;
    if (!wanted && !std::exchange(stream.was_asked_last, true)) stream.reader->confirm();
    // Its successor couldn't read the device yet either, and would never get the frames that are held here.
    const bool must_finish = !wanted && reach.estimators && stream.reader->frames_held() > 0;
    if (!wanted && stream.reader->awaits_an_answer() &&
        now - *stream.wish_changed_at <
            patience + (must_finish ? configuration_wait_max : last_answer_patience))
      continue;
    wanted ? start_reading(name, stream) : stop_reading(name, stream);
  }
  memories_.tick(is_spool_behind || !released_.empty());
  arm_watchdog();
}

std::optional<wire::StandInWaits> PlainDevices::take_word_for_stores(Reach reach) {
  if (net::steady_clock() < next_word_for_stores_) return std::nullopt;
  next_word_for_stores_ = net::steady_clock() + wire::StandInWaits::interval;
  wire::StandInWaits waits;
  for (const auto& [name, stream] : streams_) {
    if (!stream.may_shut_others_out || !stream.reader) continue;
    if (!reach.estimators) return waits;
    if (stream.reader->is_connected()) continue;
    for (const devices::WantedStation& wanted : stream.stations) waits.stations.push_back(wanted.station);
  }
  return waits.stations.empty() ? std::nullopt : std::optional(waits);
}

void PlainDevices::note_waiting_stand_ins(const wire::StandInWaits& waits) {
  const auto is_awaited = [&](const devices::WantedStation& wanted) {
    return std::ranges::binary_search(waits.stations, wanted.station);
  };
  for (auto& [name, stream] : streams_) {
    if (std::ranges::any_of(stream.stations, is_awaited))
      stream.stand_in_waits_until = net::steady_clock() + 2 * wire::StandInWaits::interval;
  }
}

void PlainDevices::on_stop() {
  is_stopping_ = true;
  memories_.close();
  confirm_all();
  // A slow disk mustn't keep stand-ins from the devices.
  watchdog_.reset();
  publishers_.clear();
  streams_.clear();
  release();
}

// The next reader may start too late for that, or find that the device has been changed meanwhile.
void PlainDevices::confirm_all() {
  for (auto& [name, stream] : streams_) {
    if (stream.reader) stream.reader->confirm();
  }
  const auto awaits_an_answer = [](const auto& entry) {
    const auto& reader = entry.second.reader;
    return reader && reader->is_connected() && reader->frames_held() == 0 && reader->awaits_an_answer();
  };
  devices::await_last_answers(loop_, [&] { return std::ranges::none_of(streams_, awaits_an_answer); });
}

void PlainDevices::review_tenure(const std::string& name, Stream& stream, Reach reach) {
  const Duration steady = net::steady_clock();
  devices::DeviceReader* reader = stream.c37118_reader();  // A publisher serves any number.
  const bool may_be_awaited = !reach.stores || steady < stream.stand_in_waits_until;
  const Tenure::Step step =
      stream.tenure.review(steady, {.is_read = reader != nullptr,
                                    .is_connected = reader && reader->is_connected(),
                                    .evictions = reader ? reader->evictions() : 0,
                                    .is_first = stream.rank == 0,
                                    .is_only_path = stream.may_shut_others_out,
                                    .is_redirected = stream.address.transport == devices::Transport::udp,
                                    .reaches_estimators = reach.estimators,
                                    .is_cut_off = !reach.any_estimator && !reach.stores,
                                    .may_be_awaited = may_be_awaited});
  if (step == Tenure::Step::yield || step == Tenure::Step::give_way) {
    log::warn("device {}: {}", name,
              step == Tenure::Step::yield
                  ? "another reader keeps taking it, and is left to it while this one doesn't reach the site"
                  : "it seems to serve only its newest client, and is left to one concentrator");
    stop_reading(name, stream);
    reader = nullptr;
    stream.was_let_go_on_a_guess = true;
  }
  if (reach.estimators) {
    stream.second_client.reset();
    stream.was_let_go_on_a_guess = false;
  }
  if (!reader) return;
  reader->dial_often(stream.may_shut_others_out);
  if (step == Tenure::Step::step_aside) {
    reader->confirm();
    stream.second_client = reader->try_a_second_client();
    stream.steps_aside_by = steady + last_answer_patience;
  }
  if (!stream.second_client) return;
  // So is a stand-in, then, and hanging up could only lose frames.
  if (stream.second_client->was_served()) return stream.second_client.reset();
  if ((!stream.second_client->has_ended() || reader->awaits_an_answer()) && steady < stream.steps_aside_by)
    return;
  log::warn("device {}: hanging up for a moment, in case another concentrator reaches the estimators", name);
  stream.second_client.reset();
  reader->stay_away(Tenure::aside_time);
}

// A frozen process's kernel keeps its connections open, and the device would turn every stand-in away.
void PlainDevices::arm_watchdog() {
  const bool needed = std::ranges::any_of(streams_, [](const auto& entry) {
    const Stream& stream = entry.second;
    return stream.may_shut_others_out && stream.reader && stream.reader->is_connected();
  });
  if (!needed) return watchdog_.reset();
  if (watchdog_) return;
  watchdog_.emplace(loop_, freeze_max, [this] { leave_unread_frames(); });
  log::info("holds a device's only connection, so it will be killed if it freezes for {} s",
            to_seconds(freeze_max));
}

// In a signal's handler. The devices are let go first, as the disk may hang too.
void PlainDevices::leave_unread_frames() {
  for (const auto& [name, stream] : streams_) {
    if (const auto* reader = stream.c37118_reader())
      unread_->add(name, stream.address.stream_id.value_or(0), reader->descriptor());
  }
  for (const auto& [name, stream] : streams_) {
    if (const auto* reader = stream.c37118_reader()) close(reader->descriptor());
  }
  unread_->write();
}

// Every value says which signal it is, so nothing is held, sighted or remembered.
void PlainDevices::start_subscribing(const std::string& name, Stream& stream) {
  const auto on_frame = [this, &stream](const devices::StationFrames::Frame& frame) {
    if (std::ranges::binary_search(binding_for(stream, frame.stamp, frame.arrival).stations, frame.wanted))
      on_frame_(frame.configuration, frame.bytes, frame.arrival);
  };
  const devices::SttpReader::Handlers handlers{
      on_frame, [&name](const std::string& cause) { log::warn("publisher {}: {}", name, cause); }};
  stream.reader = coming_.take(name);
  if (stream.reader) {
    stream.sttp_reader()->pass_to(handlers);
  } else {
    stream.reader = std::make_unique<devices::SttpReader>(
        loop_, devices::PublisherLink::Settings{stream.address, site_folder_}, handlers);
  }
  publishers_.push_back(stream.sttp_reader());
  stream.sttp_reader()->set_nominal_hz(nominal_hz_);
  stream.subscribed_from.reset();
  update_subscription(stream);
}

// An old model's stations stay in it for as long as their frames may be on their way.
void PlainDevices::update_subscription(Stream& stream) const {
  if (stream.address.transport != devices::Transport::sttp || !stream.reader) return;
  const Slot oldest = rate_.at_or_before(earliest_.value_or(ticked_at_) - device_stamp_age_max);
  const auto later = std::span(stream.bindings).subspan(1);
  const auto first = std::ranges::upper_bound(later, oldest, {}, &Binding::from_slot) - later.begin();
  if (std::exchange(stream.subscribed_from, first) == first) return;
  std::set<devices::WantedStation> stations;
  for (const Binding& binding : std::span(stream.bindings).subspan(first))
    stations.insert(binding.stations.begin(), binding.stations.end());
  stream.sttp_reader()->want({stations.begin(), stations.end()});
}

void PlainDevices::start_reading(const std::string& name, Stream& stream) {
  stream.left_frames_wait_until.reset();
  if (stream.address.transport == devices::Transport::sttp) return start_subscribing(name, stream);
  stream.reader = std::make_unique<devices::DeviceReader>(
      loop_, ports_, stream.address,
      devices::DeviceReader::Handlers{
          .on_configuration =
              [this, &name, &stream](const c37118::Configuration& configuration) {
                memories_.note_configuration(name);
                stream.configuration_before = std::exchange(stream.configuration, configuration);
                stream.sighting.reset();
                bind_stations(name, stream);
              },
          .on_data = [this, &stream](
                         const c37118::Header& header, ByteView frame,
                         const devices::Arrival& arrival) { on_data(stream, header, frame, arrival); },
          .on_trouble = [&name](const std::string& cause) { log::warn("device {}: {}", name, cause); },
          .on_sighting =
              [this, &stream](const devices::StreamSighting& sighting, const devices::Arrival& arrival) {
                stream.sighting = {sighting, arrival};
                save_sighting(stream);
              },
          .takes_misfits = true});
  devices::DeviceReader& reader = *stream.c37118_reader();
  if (is_over_tcp(stream.address)) reader.keep_trying_for(lead + linger + 1s);
  memories_.restore(name, reader, stream.address.transport == devices::Transport::push);
}

void PlainDevices::stop_reading(const std::string& name, Stream& stream) {
  if (stream.reader) stream.reader->give_up_held();
  memories_.forget(name);
  stream.sighting.reset();
  stream.second_client.reset();
  std::erase(publishers_, stream.sttp_reader());
  stream.reader.reset();
}

const PlainDevices::Binding& PlainDevices::binding_for(Stream& stream, Instant stamp,
                                                       const devices::Arrival& arrival) {
  stream.is_read_out |= stream.dropped && stamp > stream.dropped->second;
  if (stream.bindings.size() == 1) return stream.bindings.front();
  // An older stamp is a wrong clock's, and will be marked so. It mustn't hide the frame from its station.
  const Instant oldest = earliest_.value_or(ticked_at_) - (net::steady_clock() - arrival.at) - arrival.doubt -
                         device_stamp_age_max;
  const Slot slot = rate_.at_or_before(std::max(stamp, oldest) + frames::off_grid_max);
  return *std::prev(std::ranges::upper_bound(stream.bindings.begin() + 1, stream.bindings.end(), slot, {},
                                             &Binding::from_slot));
}

void PlainDevices::on_data(Stream& stream, const c37118::Header& header, ByteView frame,
                           const devices::Arrival& arrival) {
  stream.tenure.note_frame();
  const Binding& binding =
      binding_for(stream, c37118::time_of(header.stamp, stream.configuration->time_base), arrival);
  if (arrival.live || (released_.empty() && may_release()) || released_bytes_ >= released_bytes_max)
    return hand_on(*binding.split, header, frame, arrival);
  released_.push_back({binding.split, header, {frame.begin(), frame.end()}, arrival});
  released_bytes_ += sizeof(Released) + frame.size();
}

void PlainDevices::save_sighting(Stream& stream) {
  if (!stream.sighting) return;
  for (auto binding = stream.bindings.begin(); binding != stream.bindings.end(); ++binding) {
    const auto next = std::next(binding);
    if (binding->is_past && rate_.time_of(next->from_slot) < ticked_at_ - read_after_removal) continue;
    binding->split->split(stream.sighting->first,
                          [&](const frames::ConfigurationPtr& configuration, ByteView own) {
                            on_frame_(configuration, own, stream.sighting->second);
                          });
  }
}

bool PlainDevices::may_release() const {
  return is_stopping_ || (released_in_turn_ < released_in_turn_max && has_room_());
}

void PlainDevices::hand_on(devices::StationSplit& split, const c37118::Header& header, ByteView frame,
                           const devices::Arrival& arrival) {
  split.split(header, frame, arrival, [&](const frames::ConfigurationPtr& configuration, ByteView own) {
    released_in_turn_ += arrival.live ? 0 : 1;
    on_frame_(configuration, own, arrival);
  });
}

void PlainDevices::bind_stations(const std::string& name, Stream& stream) {
  stream.split_trouble.clear();
  for (Binding& binding : stream.bindings) {
    const auto complain = [&](const std::string& cause) {
      if (!binding.is_past) log::warn("device {}: {}", name, stream.split_trouble = cause);
    };
    binding.split = std::make_shared<devices::StationSplit>(*stream.configuration, binding.stations, complain,
                                                            stream.configuration_before);
  }
}

nlohmann::json PlainDevices::troubles() const {
  nlohmann::json troubles = nlohmann::json::array();
  for (const auto& [station, cause] : bad_addresses_)
    troubles.push_back({{"stations", {station}}, {"cause", cause}});
  for (const auto& [name, stream] : streams_) {
    if (!stream.reader) continue;
    const std::string cause = stream.split_trouble.empty() ? stream.reader->trouble() : stream.split_trouble;
    if (cause.empty()) continue;
    nlohmann::json stations = nlohmann::json::array();
    for (const devices::WantedStation& wanted : stream.stations) stations.push_back(wanted.station);
    troubles.push_back({{"stations", stations}, {"address", name}, {"cause", cause}});
  }
  return troubles;
}

}  // namespace meridian::concentrator
