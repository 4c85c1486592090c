#include "concentrator/plain/plain_devices.hpp"

#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/log.hpp"
#include "concentrator/plain/stream_models.hpp"
#include "devices/socket_network.hpp"
#include "site/history/restarts.hpp"

namespace meridian::concentrator {
namespace {

// Each place further down a list waits this much longer, so that only one concentrator stands in.
constexpr Duration stand_in_stagger = 400ms;
// Long enough for the concentrator that takes over to connect.
constexpr Duration hand_over_time = 2s;
// A successor that has had no frame by then may be waiting for this very connection.
constexpr Duration successor_wait_max = 45s;
constexpr Duration last_answer_patience = 1s;
// Long enough to close the last bracket of a station that has left a stream.
constexpr Duration sighted_after_removal = 20s;
// Twice as long as the other nodes wait before they give this one up.
constexpr Duration freeze_max = 2s;
constexpr Duration configuration_wait_max = 130s;  // A device that pushes may send one only once a minute.

bool is_over_tcp(const devices::DeviceAddress& address) {
  return address.transport == devices::Transport::tcp || address.transport == devices::Transport::tcp_udp;
}

Duration lead_for(const devices::DeviceAddress& address) {
  return address.transport == devices::Transport::sttp ? PlainDevices::publishers_lead : PlainDevices::lead;
}

}  // namespace

PlainDevices::PlainDevices(node::Host& host, const Surroundings& surroundings, OnFrame on_frame,
                           std::function<bool()> has_room, std::function<bool(StationId)> is_heard)
    : loop_(host.loop()),
      network_(*surroundings.network),
      kept_sockets_(surroundings.kept_sockets),
      self_(host.self()),
      on_frame_(std::move(on_frame)),
      is_heard_(std::move(is_heard)),
      second_copies_(network_, on_frame_, std::move(has_room)),
      memories_(host, surroundings),
      newest_only_(host.disk(), memories_) {
  if (loop_ != nullptr) coming_.emplace(host, std::bind_front(&PlainDevices::present_reader_of, this));
}

void PlainDevices::set_roster(const site::Site& site, Slot earliest, Slot latest) {
  rate_ = site.settings.rate;
  site_folder_ = site.folder;
  nominal_hz_ = static_cast<int>(site.model_at(latest)->network.nominal_hz);
  earliest_ = earliest < latest ? std::optional(rate_.time_of(earliest)) : std::nullopt;
  bad_addresses_.clear();
  cells_.clear();
  for (auto& [name, stream] : streams_) {
    if (auto* reader = stream.sttp_reader()) reader->set_nominal_hz(nominal_hz_);
    stream.stations.clear();
    stream.others.clear();
  }
  const site::NodeSpec* self = site.find_node(self_);
  drained_for_restart_.clear();
  for (const site::NodeSpec& node : site.nodes) {
    if (node.draining && !node.banned && site::is_drained_for_restart(site, node.name))
      drained_for_restart_.insert(node.id);
  }
  if (self != nullptr) list_streams(site, *self, earliest, latest);
  for (auto& [name, stream] : streams_) {
    if (stream.stations.empty() == stream.dropped.has_value()) continue;
    stream.is_read_out = false;
    stream.dropped.reset();
    if (stream.stations.empty()) stream.dropped = {network_.now(), rate_.time_of(earliest) - linger};
    if (stream.dropped && stream.reader) stream.reader->confirm();
  }
  if (self == nullptr) return;
  bind_streams(site, *self, earliest, latest);
  if (!unread_ && loop_ != nullptr) unread_.emplace(site.data_folder(*self), freeze_max + 1s);
}

void PlainDevices::list_streams(const site::Site& site, const site::NodeSpec& self, Slot earliest,
                                Slot latest) {
  for (const site::ModelVersion& version :
       site.models.between(earliest - rate_.slots_in(linger), latest + rate_.slots_in(publishers_lead))) {
    for (const grid::Station& station : version.model->stations) {
      if (station.address.empty() || !is_listed_by(station, self)) continue;
      devices::DeviceAddress address;
      try {
        address = full_address_of(station, self);
      } catch (const Error& error) {
        if (bad_addresses_.emplace(station.id, error.what()).second)
          log::warn("station {}: {}", station.id, error.what());
        continue;
      }
      if (version.from_slot > latest + rate_.slots_in(lead_for(address))) continue;
      const grid::Station* today = site.models.station_from(station.id, earliest);
      const std::vector<CellId>& cells = (today != nullptr ? *today : station).cells;
      cells_[station.id] = cells.empty() ? std::vector<CellId>{1} : cells;
      add_to_stream(site, self, station, std::move(address)).listed_until =
          site.models.next_change_after(version.from_slot);
    }
  }
}

Duration PlainDevices::unread_for() const {
  Duration longest{};
  for (const devices::SttpReader* publisher : publishers_) {
    if (publisher->is_connected()) longest = std::max(longest, network_.now() - publisher->read_through());
  }
  return longest;
}

bool PlainDevices::owes_frames() const {
  return std::ranges::any_of(streams_, [&](const auto& entry) {
    const Stream& stream = entry.second;
    return stream.reader &&
           (stream.reader->frames_held() > 0 || stream.dropped || is_publisher_moving(stream));
  });
}

// A station is bound under a model that gives it to others too, as long as its frames may come only here.
void PlainDevices::bind_streams(const site::Site& site, const site::NodeSpec& self, Slot earliest,
                                Slot latest) {
  const auto versions = site.models.between(earliest - rate_.slots_in(passed_on_after_a_move),
                                            latest + rate_.slots_in(publishers_lead));
  std::set<StationId> ours;
  for (const site::ModelVersion& version : versions) {
    for (const grid::Station& station : version.model->stations) {
      if (!station.address.empty() && is_listed_by(station, self)) ours.insert(station.id);
    }
  }
  for (const auto& [name, stream] : streams_) {
    if (!stream.dropped) continue;
    for (const StreamBindings::Period& period : stream.bindings.periods()) {
      for (const devices::WantedStation& wanted : period.stations) ours.insert(wanted.station);
    }
  }

  std::map<std::string, std::vector<StreamBindings::Period>> periods;
  for (const site::ModelVersion& version : versions) {
    for (const auto& [name, stream] : streams_) periods[name].push_back({version.from_slot});
    for (const StationId id : ours) {
      const grid::StationIndex index = version.model->find_station(id);
      const auto address = index < 0 ? std::nullopt : sound_address_of(version.model->stations[index], self);
      const auto found = address ? periods.find(devices::name_of_stream(*address)) : periods.end();
      if (found != periods.end())
        found->second.back().stations.push_back(wanted_at(*address, version.model->stations[index], site));
    }
  }
  for (auto& [name, stream] : streams_) {
    std::vector<StreamBindings::Period>& next = periods[name];
    while (next.size() > 1 && next.back().from_slot > latest + rate_.slots_in(lead_for(stream.address)))
      next.pop_back();
    if (!stream.bindings.follow(std::move(next), earliest - rate_.slots_in(linger))) continue;
    stream.subscribed_from.reset();
    save_sighting(stream);
  }
}

PlainDevices::Stream& PlainDevices::add_to_stream(const site::Site& site, const site::NodeSpec& self,
                                                  const grid::Station& station,
                                                  devices::DeviceAddress address) {
  const int better = rank_on_list(site, self.id, station);
  // A device that sends unasked chooses for itself, and listening costs nothing.
  const bool pushes = address.transport == devices::Transport::push;
  const int place = pushes ? 0 : std::max(better - station.paths + 1, 0);
  const std::string name = devices::name_of_stream(address);
  const auto complain = [name](const std::string& cause) { log::warn("device {}: {}", name, cause); };
  const auto [found, is_new] = streams_.try_emplace(name, address, StreamBindings(rate_, complain));
  Stream& stream = found->second;
  if (is_new) stream.tenure.go_on_giving_way(network_.now(), newest_only_.gives_way_for(name));
  for (const std::string& listed : station.concentrators) {
    if (const site::NodeSpec* other = site.find_node(listed); other != nullptr && other->id != self.id)
      stream.others.insert(other->id);
  }
  stream.rank = stream.stations.empty() ? better : std::min(stream.rank, better);
  stream.place = stream.stations.empty() ? place : std::min(stream.place, place);
  stream.hands_over = (self.draining || self.banned) && !pushes;
  stream.may_shut_others_out = station.paths == 1 && is_over_tcp(address);
  if (std::ranges::count(stream.stations, station.id, &devices::WantedStation::station) == 0)
    stream.stations.push_back({station.id, address.pmu_id, address.acronym});
  stream.address = std::move(address);
  return stream;
}

// From about then, the estimators no longer tell this concentrator whether a successor delivers it.
bool PlainDevices::is_publisher_moving(const Stream& stream) const {
  return stream.sttp_reader() != nullptr && rate_.at_or_before(ticked_at_ + linger) >= stream.listed_until;
}

ComingPublishers::Present PlainDevices::present_reader_of(const std::string& name) const {
  const auto found = streams_.find(name);
  if (found == streams_.end() || !found->second.reader || found->second.dropped) return {};
  return {found->second.reader.get(), found->second.place == 0};
}

bool PlainDevices::is_asked_for(const Stream& stream) const {
  bool known = false;
  for (const devices::WantedStation& wanted : stream.stations) {
    // Nobody delivers a station that the stream lacks, and that is no reason to evict its reader.
    if (stream.tenure.gives_way() && stream.bindings.lacks(wanted.station)) continue;
    const std::optional<bool> asked =
        votes_.asks_for(wanted.station, cells_.at(wanted.station), stream.tenure.gives_way());
    if (asked.value_or(false)) return true;
    known |= asked.has_value();
  }
  // Without its estimators nothing is known, so nothing changes but that it tries again after yielding.
  return !known && (stream.reader != nullptr || stream.has_yielded);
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

// Of a stream that no model has any more. Frames of the last one may be on their way, or await a
// configuration. Its device may be wanted elsewhere, so only one that pushes is awaited for long.
bool PlainDevices::may_owe_frames(const Stream& stream) const {
  if (!stream.reader) return false;
  if (stream.reader->awaits_an_answer() && network_.now() - stream.dropped->first < last_answer_patience)
    return true;
  const bool holds_frames = stream.reader->frames_held() > 0;
  const bool pushes = stream.address.transport == devices::Transport::push;
  const Duration patience =
      holds_frames && pushes ? configuration_wait_max : StreamBindings::stamp_age_max - linger;
  return (holds_frames || (stream.reader->is_connected() && !stream.is_read_out)) &&
         network_.now() - stream.dropped->first < patience;
}

void PlainDevices::tick(Instant now, Reach reach) {
  if (is_stopping_) return;
  ticked_at_ = now;
  if (kept_sockets_ != nullptr) take_over_sockets();
  for (auto& [name, stream] : streams_) {
    if (stream.dropped && !may_owe_frames(stream)) stop_reading(name, stream);
  }
  std::erase_if(streams_, [](const auto& entry) { return entry.second.dropped && !entry.second.reader; });
  for (auto& [name, stream] : streams_) {
    if (stream.dropped) continue;
    update_subscription(stream);
    review_tenure(name, stream, reach);
    if (!stream.tenure.yields()) follow_wishes(now, name, stream, reach);
  }
  memories_.tick();
  arm_watchdog();
}

// To let go and dial again would cost frames, where the next program can go on with the same socket. That is
// no use if a stand-in keeps taking the device.
bool PlainDevices::stays_for_a_restart(const Stream& stream) const {
  const devices::DeviceReader* reader = stream.c37118_reader();
  return drained_for_restart_.contains(self_) && kept_sockets_ != nullptr && reader != nullptr &&
         !reader->is_being_evicted();
}

// Its frames wait in the reader's socket, which a call from here would close. A reader that stays silent for
// longer than sockets are kept has failed.
bool PlainDevices::is_left_to_a_restart(const Stream& stream) const {
  return stream.sole_reader && drained_for_restart_.contains(stream.sole_reader->first) &&
         network_.now() - stream.sole_reader->second <
             devices::KeptSockets::usual_patience + wire::NewestOnly::interval;
}

// Those of the site's orders and of the estimators.
void PlainDevices::follow_wishes(Instant now, const std::string& name, Stream& stream, Reach reach) {
  const int place = stream.tenure.gives_way() && !stream.has_yielded ? stream.rank : stream.place;
  const bool is_dismissed = reach.is_dismissed && stream.address.transport != devices::Transport::push;
  const bool wanted = !is_dismissed && (is_publisher_moving(stream) || stays_for_a_restart(stream) ||
                                        (!stream.hands_over && (place == 0 || is_asked_for(stream))));
  if (wanted == (stream.reader != nullptr)) {
    stream.wish_changed_at.reset();
    stream.was_asked_last = false;
    return;
  }
  stream.wish_changed_at = std::min(stream.wish_changed_at.value_or(now), now);
  const Duration waited = now - *stream.wish_changed_at;
  if (wanted) {
    if (is_left_to_a_restart(stream)) return stream.wish_changed_at.reset();
    if (place == 0 || waited >= (2 * place - 1) * stand_in_stagger / 2) start_reading(name, stream);
    return;
  }
  // To dial again would evict the one that delivers it.
  if (stream.tenure.gives_way() && !stream.reader->is_connected()) return stop_reading(name, stream);
  const Duration successor_wait = stream.sttp_reader() != nullptr ? publishers_lead : successor_wait_max;
  const Duration patience = is_dismissed ? 0s : awaits_successor(stream) ? successor_wait : hand_over_time;
  if (waited < patience) return;
  if (!std::exchange(stream.was_asked_last, true)) stream.reader->confirm();
  // Its successor couldn't read the device yet either, and the frames that are held here would stay guesses.
  const bool must_finish = reach.estimators && stream.reader->frames_held() > 0;
  if (!stream.reader->awaits_an_answer() ||
      waited >= patience + (must_finish ? configuration_wait_max : last_answer_patience))
    stop_reading(name, stream);
}

std::optional<wire::StandInWaits> PlainDevices::take_word_for_stores(Reach reach) {
  if (network_.now() < next_word_for_stores_) return std::nullopt;
  next_word_for_stores_ = network_.now() + wire::StandInWaits::interval;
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
      stream.stand_in_waits_until = network_.now() + 2 * wire::StandInWaits::interval;
  }
}

std::vector<wire::NewestOnly> PlainDevices::take_words_for_stand_ins() {
  if (network_.now() < next_word_for_stand_ins_) return {};
  next_word_for_stand_ins_ = network_.now() + wire::NewestOnly::interval;
  std::map<NodeId, std::set<StationId>> by_stand_in;
  for (const auto& [name, stream] : streams_) {
    const devices::DeviceReader* reader = stream.c37118_reader();
    if (!newest_only_.has(name) || reader == nullptr || !reader->is_connected() || reader->is_being_evicted())
      continue;
    for (const NodeId other : stream.others) {
      for (const devices::WantedStation& wanted : stream.stations) by_stand_in[other].insert(wanted.station);
    }
  }
  std::vector<wire::NewestOnly> words;
  words.reserve(by_stand_in.size());
  for (const auto& [other, stations] : by_stand_in)
    words.push_back({other, {stations.begin(), stations.end()}});
  return words;
}

void PlainDevices::note_newest_only(const wire::NewestOnly& word) {
  const auto is_named = [&](const devices::WantedStation& wanted) {
    return std::ranges::binary_search(word.stations, wanted.station);
  };
  for (auto& [name, stream] : streams_) {
    if (!stream.others.contains(word.concentrator) || std::ranges::none_of(stream.stations, is_named))
      continue;
    stream.sole_reader = {word.concentrator, network_.now()};
    newest_only_.note(name, stream.tenure.gives_way_for());
  }
}

void PlainDevices::on_stop() {
  is_stopping_ = true;
  memories_.close();
  if (loop_ != nullptr) confirm_all();
  if (kept_sockets_ != nullptr && kept_sockets_->are_wanted) hand_over_sockets();
  for (auto& [name, stream] : streams_) {
    if (stream.reader) stream.reader->archive_held();
  }
  // A slow disk mustn't keep stand-ins from the devices.
  watchdog_.reset();
  publishers_.clear();
  streams_.clear();
  second_copies_.hand_on_all();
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
  devices::await_last_answers(*loop_, [&] { return std::ranges::none_of(streams_, awaits_an_answer); });
}

// All at one moment, here and in the next program: a port that streams share drops the datagrams of those
// that have no reader.
void PlainDevices::hand_over_sockets() {
  const auto is_at_rest = [](const auto& entry) {
    const devices::DeviceReader* reader = entry.second.c37118_reader();
    return reader == nullptr || reader->is_at_rest();
  };
  devices::await_last_answers(*loop_, [&] { return std::ranges::all_of(streams_, is_at_rest); });
  for (const auto& [name, stream] : streams_) {
    if (devices::DeviceReader* reader = stream.c37118_reader())
      kept_sockets_->keep(name, reader->hand_over());
  }
}

// Even of a device that it should no longer read, as frames wait in the socket.
void PlainDevices::take_over_sockets() {
  for (auto& [name, sockets] : kept_sockets_->take_all()) {
    if (const auto found = streams_.find(name); found != streams_.end())
      start_reading(found->first, found->second, std::move(sockets));
  }
}

void PlainDevices::review_tenure(const std::string& name, Stream& stream, Reach reach) {
  const Duration steady = network_.now();
  devices::DeviceReader* reader = stream.c37118_reader();  // A publisher serves any number.
  const bool is_awaited = steady < stream.stand_in_waits_until || reach.is_spool_full;
  const Tenure::Step step = stream.tenure.review(
      steady, {.is_read = reader != nullptr,
               .is_connected = reader != nullptr && reader->is_connected(),
               .evictions = reader != nullptr ? reader->evictions() : 0,
               .is_first = stream.rank == 0,
               .is_redirected = stream.address.transport == devices::Transport::udp,
               .hears_estimators = reach.any_estimator,
               .is_in_the_way = stream.may_shut_others_out && !reach.estimators && is_awaited});
  if (newest_only_.has(name) || (reader != nullptr && reader->is_being_evicted()))
    newest_only_.note(name, stream.tenure.gives_way_for());
  if (reach.estimators) stream.steps_aside_by.reset();
  stream.has_yielded &= !reach.any_estimator;
  if (reader == nullptr) return;
  reader->dial_often(stream.may_shut_others_out);
  if (step == Tenure::Step::yield) {
    log::warn("device {}: another reader keeps taking it, and is left to it for a while", name);
    stream.has_yielded = true;
    return stop_reading(name, stream);
  }
  if (step == Tenure::Step::give_way)
    log::warn("device {}: it seems to serve only its newest client, and is left to one concentrator", name);
  if (step == Tenure::Step::step_aside) {
    reader->confirm();
    stream.steps_aside_by = steady + last_answer_patience;
  }
  if (!stream.steps_aside_by || (reader->awaits_an_answer() && steady < *stream.steps_aside_by)) return;
  log::warn("device {}: hanging up for a moment, so that a stand-in can have it", name);
  stream.steps_aside_by.reset();
  reader->stay_away(Tenure::aside_time);
}

// A frozen process's kernel keeps its connections open, and the device would turn every stand-in away.
void PlainDevices::arm_watchdog() {
  const bool needed = std::ranges::any_of(streams_, [](const auto& entry) {
    const Stream& stream = entry.second;
    return stream.may_shut_others_out && stream.reader && stream.reader->is_connected();
  });
  if (!needed || !unread_) return watchdog_.reset();
  if (watchdog_) return;
  watchdog_.emplace(*loop_, freeze_max, [this] { leave_unread_frames(); });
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

// Every value says which signal it is, so nothing is held or remembered.
void PlainDevices::start_subscribing(const std::string& name, Stream& stream) {
  const auto on_frame = [this, &stream](const devices::StationFrames::Frame& frame) {
    // A model's first and last frames need the sightings beyond them.
    if (frames::is_sighting(frame.bytes) ||
        std::ranges::binary_search(period_for(stream, frame.arrival).stations, frame.wanted))
      on_frame_(frame.configuration, frame.bytes, frame.arrival);
  };
  const devices::SttpReader::Handlers handlers{
      on_frame, [&name](const std::string& cause) { log::warn("publisher {}: {}", name, cause); }};
  stream.reader = coming_->take(name);
  if (stream.reader) {
    stream.sttp_reader()->pass_to(handlers);
  } else {
    stream.reader = std::make_unique<devices::SttpReader>(
        *loop_, devices::PublisherLink::Settings{stream.address, site_folder_}, handlers);
  }
  publishers_.push_back(stream.sttp_reader());
  stream.sttp_reader()->set_nominal_hz(nominal_hz_);
  stream.subscribed_from.reset();
  update_subscription(stream);
}

// An old model's stations stay in it for as long as their frames may be on their way.
void PlainDevices::update_subscription(Stream& stream) const {
  if (stream.address.transport != devices::Transport::sttp || !stream.reader) return;
  const Slot oldest = rate_.at_or_before(earliest_.value_or(ticked_at_) - StreamBindings::stamp_age_max);
  const std::span periods = stream.bindings.periods();
  const std::span later = periods.subspan(1);
  const auto first =
      std::ranges::upper_bound(later, oldest, {}, &StreamBindings::Period::from_slot) - later.begin();
  if (std::exchange(stream.subscribed_from, first) == first) return;
  std::set<devices::WantedStation> stations;
  for (const StreamBindings::Period& period : periods.subspan(first))
    stations.insert(period.stations.begin(), period.stations.end());
  stream.sttp_reader()->want({stations.begin(), stations.end()});
}

void PlainDevices::start_reading(const std::string& name, Stream& stream, devices::DeviceSockets inherited) {
  if (stream.address.transport == devices::Transport::sttp) return start_subscribing(name, stream);
  const devices::OnData on_any_data = std::bind_front(&PlainDevices::on_data, this, std::ref(stream));
  stream.reader = std::make_unique<devices::DeviceReader>(
      network_, stream.address,
      devices::DeviceReader::Handlers{
          .on_configuration =
              [this, &name, &stream](const c37118::Configuration& configuration) {
                memories_.note_configuration(name);
                stream.sighting.reset();
                stream.bindings.configure(configuration);
              },
          .on_data = on_any_data,
          .on_trouble = [&name](const std::string& cause) { log::warn("device {}: {}", name, cause); },
          .on_sighting =
              [this, &stream](const devices::StreamSighting& sighting, const devices::Arrival& arrival) {
                stream.sighting = {sighting, arrival};
                save_sighting(stream);
              },
          .on_held = on_any_data},
      std::move(inherited));
  devices::DeviceReader& reader = *stream.c37118_reader();
  if (is_over_tcp(stream.address)) reader.keep_trying_for(lead + linger + 1s);
  memories_.restore(name, reader, stream.address.transport == devices::Transport::push);
}

void PlainDevices::stop_reading(const std::string& name, Stream& stream) {
  if (stream.reader) stream.reader->archive_held();
  memories_.forget(name);
  stream.sighting.reset();
  stream.steps_aside_by.reset();
  std::erase(publishers_, stream.sttp_reader());
  stream.reader.reset();
}

Instant PlainDevices::read_at(const devices::Arrival& arrival) const {
  return earliest_.value_or(ticked_at_) - (network_.now() - arrival.at);
}

const StreamBindings::Period& PlainDevices::period_for(Stream& stream, const devices::Arrival& arrival) {
  stream.is_read_out |= stream.dropped && arrival.stamp > stream.dropped->second;
  return stream.bindings.period_for(arrival, read_at(arrival));
}

void PlainDevices::on_data(Stream& stream, const c37118::Header& header, ByteView frame,
                           const devices::Arrival& arrival) {
  stream.tenure.note_frame();
  const StreamBindings::Period& period = period_for(stream, arrival);
  if (arrival.live || !arrival.is_again) {
    period.split->split(header, frame, arrival,
                        [&](const frames::ConfigurationPtr& configuration, ByteView own) {
                          on_frame_(configuration, own, arrival);
                        });
  } else if (stream.bindings.reaches_back_to(arrival, read_at(arrival))) {
    second_copies_.add(period.split, header, frame, arrival);
  }
}

void PlainDevices::save_sighting(Stream& stream) {
  if (!stream.sighting) return;
  const std::vector<StreamBindings::Period>& periods = stream.bindings.periods();
  for (auto period = periods.begin(); period != periods.end(); ++period) {
    if (period->is_past && rate_.time_of(std::next(period)->from_slot) < ticked_at_ - sighted_after_removal)
      continue;
    period->split->split(stream.sighting->first,
                         [&](const frames::ConfigurationPtr& configuration, ByteView own) {
                           on_frame_(configuration, own, stream.sighting->second);
                         });
  }
}

nlohmann::json PlainDevices::troubles() const {
  nlohmann::json troubles = nlohmann::json::array();
  for (const auto& [station, cause] : bad_addresses_)
    troubles.push_back({{"stations", {station}}, {"cause", cause}});
  for (const auto& [name, stream] : streams_) {
    if (!stream.reader) continue;
    const std::string cause =
        stream.bindings.trouble().empty() ? stream.reader->trouble() : stream.bindings.trouble();
    if (cause.empty()) continue;
    nlohmann::json stations = nlohmann::json::array();
    for (const devices::WantedStation& wanted : stream.stations) stations.push_back(wanted.station);
    troubles.push_back({{"stations", stations}, {"address", name}, {"cause", cause}});
  }
  return troubles;
}

}  // namespace meridian::concentrator
