#include "estimator/intake.hpp"

#include <algorithm>

namespace meridian::estimator {
namespace {

using estimation::Reason;

constexpr Duration feed_silence_max = 3 * wire::feed_heartbeat;
// A concentrator that has gone quiet here may still be heard by the other replicas. By this time we would
// have noticed, and given up our turns.
constexpr Duration feed_doubt_span = 500ms;
// How long past its time a slot stays open while frames that it needs are known to be on their way.
constexpr Duration overtime_max = 60ms;
// An estimate is usable with 99% of the measurements that came in time. Half of that slack may go here.
constexpr double channels_in_doubt_max = 0.005;
// Repeats tell a concentrator that it is heard. Without them it sends its stations elsewhere.
constexpr Duration wanted_repeat_interval = 100ms;
constexpr int decoders_per_tick = 128;

int proof_threads(const site::Site& site) {
  // A thread verifies 250 signatures in a frame interval, and two slots' frames overlap.
  const auto& stations = site.models.back().model->stations;
  const auto count = std::ranges::count(stations, grid::Signing::ed25519, &grid::Station::signing);
  return std::clamp(static_cast<int>(count / 100), 1, 16);
}

node::Metric& frame_counter(node::Host& host, const std::string& fate) {
  return host.metric(node::MetricType::counter, "meridian_estimator_frames_total",
                     "Frames from concentrators, by what became of them", fmt::format(R"(fate="{}")", fate));
}

}  // namespace

Intake::Intake(node::Host& host, site::SitePtr site, const agreement::Member& member, OpenSlots& slots,
               std::function<void(Instant now)> on_proofs)
    : host_(host),
      member_(member),
      slots_(slots),
      fingerprinter_{host.random(), host.random()},
      live_proofs_(host.make_worker("proofs", proof_threads(*site), node::Priority::normal),
                   proof_threads(*site),
                   [this, on_proofs](Instant now, std::span<const Unproven> frames) {
                     on_checked(frames);
                     on_proofs(now);
                   }),
      late_proofs_(host.make_worker("late-proofs", 1, node::Priority::normal), 1,
                   [this](Instant, std::span<const Unproven> frames) { on_checked(frames); }),
      frames_taken_(frame_counter(host, "taken")),
      frames_unwanted_(frame_counter(host, "slot_not_open")),
      frames_foreign_(frame_counter(host, "not_its_station")),
      frames_refused_(frame_counter(host, "refused_signature")) {
  on_site(std::move(site));
}

void Intake::on_site(site::SitePtr site) {
  site_ = std::move(site);
  verifier_ = std::make_shared<const frames::Verifier>(site_, site::estimators_secret(*site_));
  cover_.set_site(*site_);
  live_proofs_.set_verifier(verifier_);
  late_proofs_.set_verifier(verifier_);
  std::erase_if(feeds_, [&](const auto& entry) {
    const site::NodeSpec* node = site_->find_node(entry.first);
    if (node && !node->banned) return false;
    host_.disconnect({Role::concentrator, entry.first});
    forget_cover(entry.first);
    return true;
  });
}

Feed* Intake::find_feed(node::Peer concentrator) {
  const auto id = static_cast<NodeId>(concentrator.id);
  if (const auto found = feeds_.find(id); found != feeds_.end()) return &found->second;
  const site::NodeSpec* node = site_->find_node(id);
  if (!node || node->banned) return nullptr;
  return &feeds_.try_emplace(id, node->name, site_->settings.rate).first->second;
}

void Intake::on_link_up(node::Peer concentrator) {
  if (find_feed(concentrator)) {
    forget_cover(concentrator.id);
    host_.send(concentrator, wanted_);
  } else {
    host_.disconnect(concentrator);  // So that it starts afresh once the ban is lifted.
  }
}

void Intake::on_link_down(node::Peer concentrator) {
  if (Feed* feed = find_feed(concentrator)) feed->on_link_down();
  forget_cover(concentrator.id);
}

void Intake::set_wanted(wire::FeedWanted wanted) {
  if (wanted.turns == wanted_.turns) return;
  wanted_ = wanted;
  for (const auto& [id, feed] : feeds_) host_.send({Role::concentrator, id}, wanted_);
}

void Intake::on_message(node::Peer concentrator, ByteView message) {
  Feed* feed = find_feed(concentrator);
  if (!feed) return;
  switch (kind_of(message)) {
    case wire::FeedBatch::kind:
      return on_batch(static_cast<NodeId>(concentrator.id), *feed, decode<wire::FeedBatch>(message));
    case wire::FeedConfiguration::kind:
      return feed->on_configuration(decode<wire::FeedConfiguration>(message),
                                    site_->model_at(site_->settings.rate.nearest(member_.now())));
    case wire::FeedStations::kind:
      covering_.erase(concentrator.id);
      return feed->on_stations(decode<wire::FeedStations>(message));
    default:
      throw Malformed("a concentrator sent a message of unknown kind {}", kind_of(message));
  }
}

OpenSlot& Intake::open(Slot slot) {
  if (const auto found = slots_.find(slot); found != slots_.end()) return found->second;
  return slots_.emplace(slot, OpenSlot{SlotReadings(site_->model_at(slot), slot, site_->settings.rate)})
      .first->second;
}

// A frame's stamp opens a slot only near our own time, and only one that we asked for.
OpenSlot* Intake::slot_for_frame(Slot slot) {
  if (const auto found = slots_.find(slot); found != slots_.end()) return &found->second;
  const SlotRate rate = site_->settings.rate;
  const bool current = slot >= rate.nearest(member_.now() - site_->settings.deadline) &&
                       slot <= rate.nearest(member_.now() + wire::feed_early_max);
  return current && wanted_.wants(slot) && !member_.voter().is_proposed({slot, 1}) ? &open(slot) : nullptr;
}

void Intake::on_batch(NodeId via, Feed& feed, const wire::FeedBatch& batch) {
  Slot slot = -1;
  OpenSlot* open = nullptr;
  int taken = 0;
  int unwanted = 0;
  for (Reader reader(batch.records); !reader.done();) {
    const wire::FrameRecord record = wire::read_frame_record(reader);
    if (std::exchange(slot, record.slot) != record.slot) open = slot_for_frame(slot);
    if (open) take_frame(via, feed, record, *open);
    ++(open ? taken : unwanted);
  }
  if (taken > 0) frames_taken_ += taken;
  if (unwanted > 0) frames_unwanted_ += unwanted;
  feed.on_batch(batch, member_.watch().steady());
  live_proofs_.dispatch(false);
  late_proofs_.dispatch(true);
}

void Intake::take_frame(NodeId via, Feed& feed, wire::FrameRecord record, OpenSlot& open) {
  SlotReadings& readings = open.readings;
  const grid::StationIndex station = readings.model().find_station(record.station);
  const DecoderPtr& decoder = feed.decoder(record.station, record.config, readings.model_ptr());
  if (!decoder) {
    if (station < 0 || !feed.is_listed_by(readings.model().stations[station])) {
      frames_foreign_ += 1;
    } else {
      readings.explain_absence(station, Reason::unknown_configuration);
    }
    return;
  }

  const grid::Signing signing = readings.model().stations[station].signing;
  if (signing == grid::Signing::none) record.proof = {};
  const std::uint64_t fingerprint = fingerprinter_.of(decoder->configuration(), record);
  if (signing == grid::Signing::none) {
    readings.add(station, *decoder, record, fingerprint, via);
  } else if (readings.holds(station, fingerprint)) {
    return;
  } else if (const auto placed = frames::place(decoder->configuration(), record.frame, site_->settings.rate);
             !placed || placed->slot != record.slot) {
    // Perhaps a well-signed frame of another time. It must not take the place of this slot's.
    refuse(open, station, Reason::bad_signature);
  } else if (signing == grid::Signing::ed25519) {
    check_signature(open, {station, decoder, record, fingerprint, via});
  } else if (const std::optional<Reason> refusal = verifier_->verify(decoder->configuration(), record)) {
    refuse(open, station, *refusal);  // A MAC is cheaper to check here than to hand over.
  } else {
    readings.add(station, *decoder, record, fingerprint, via);
  }
}

void Intake::check_signature(OpenSlot& open, Unproven frame) {
  // The cap is for each concentrator, so a flood from one can't keep out the other's genuine copy.
  int from_same_path = 0;
  for (auto [copy, end] = open.proofs.copies.equal_range(frame.station); copy != end; ++copy) {
    if (copy->second.fingerprint == frame.fingerprint) return;
    from_same_path += copy->second.via == frame.via;
  }
  if (from_same_path >= wire::feed_copies_max) return;

  const std::pair tried{frame.station, ProofsTried::Copy{frame.fingerprint, frame.via}};
  if (!(open.closed_at ? late_proofs_ : live_proofs_).add(std::move(frame))) return;
  open.proofs.copies.insert(tried);
  ++open.proofs.pending;
}

void Intake::on_checked(std::span<const Unproven> frames) {
  for (const Unproven& frame : frames) {
    const auto found = slots_.find(frame.slot);
    // A slot that was dropped and opened again, as the clock went to and fro, never asked for this.
    if (found == slots_.end() || !found->second.proofs.awaits(frame.station, frame.fingerprint)) continue;
    OpenSlot& open = found->second;
    --open.proofs.pending;
    if (frame.refusal) {
      refuse(open, frame.station, *frame.refusal);
    } else {
      open.readings.add(frame.station, *frame.decoder, frame.record(), frame.fingerprint, frame.via);
    }
  }
}

void Intake::refuse(OpenSlot& open, grid::StationIndex station, Reason reason) {
  frames_refused_ += 1;
  open.readings.refuse(station, reason);
}

bool Intake::is_live(const Feed& feed) const {
  return feed.linked() && member_.watch().since(feed.heard_at()) <= feed_silence_max;
}

int Intake::concentrators_heard() const {
  return static_cast<int>(
      std::ranges::count_if(feeds_, [&](const auto& entry) { return is_live(entry.second); }));
}

bool Intake::all_feeds_complete(Slot slot) const {
  return std::ranges::all_of(
      feeds_, [&](const auto& entry) { return entry.second.is_complete(slot) || !is_live(entry.second); });
}

// Whether enough is missing, from stations that no concentrator has given up on, to spoil the estimate. That
// happens when this replica has stalled or is being cut off. Its backup then gets there first.
bool Intake::frames_may_be_held_up(Slot slot, const SlotReadings& readings) const {
  if (readings.stations_absent() == 0) return false;
  const grid::Model& model = readings.model();
  enum class Word : std::uint8_t { none, awaited, given_up };
  std::vector<Word> words(model.stations.size());
  for (const auto& [id, feed] : feeds_) {
    if (member_.watch().since(feed.heard_at()) > feed_doubt_span) continue;
    const Word word = feed.is_complete(slot) ? Word::given_up : Word::awaited;
    for (const wire::FeedStation& entry : feed.stations()) {
      const grid::StationIndex station = model.find_station(entry.station);
      if (entry.awaited && station >= 0 && !readings.has_frame(station) && readings.is_due(station) &&
          feed.is_listed_by(model.stations[station])) {
        words[station] = std::max(words[station], word);
      }
    }
  }
  std::size_t in_doubt = 0;
  for (std::size_t station = 0; station < words.size(); ++station) {
    if (words[station] == Word::awaited) in_doubt += model.stations[station].channel_count;
  }
  // Frames that are still being checked are not in doubt, but counting them only waits for those checks.
  return static_cast<double>(in_doubt) > channels_in_doubt_max * static_cast<double>(model.channels.size());
}

void Intake::explain_absences(SlotReadings& readings) const {
  for (const auto& [id, feed] : feeds_) {
    if (!is_live(feed)) continue;
    for (const wire::FeedStation& entry : feed.troubled_stations()) {
      const grid::StationIndex station = readings.model().find_station(entry.station);
      if (station >= 0 && feed.is_listed_by(readings.model().stations[station])) {
        readings.explain_absence(station, entry.trouble);
      }
    }
  }
}

void Intake::try_to_close(Slot slot, OpenSlot& open) {
  const site::Settings& settings = site_->settings;
  const Instant now = member_.now();
  const Instant time = settings.rate.time_of(slot);
  const Instant latest = time + settings.wait + settings.hop;
  if (open.closed_at) return;
  if (now < time) return member_.wake_by(latest);

  SlotReadings& readings = open.readings;
  // With most stations absent the concentrators have only just started, and don't yet know whom to await.
  const bool complete = 2 * (readings.stations_absent() - open.proofs.pending) <= readings.stations_due() &&
                        all_feeds_complete(slot);
  if (now < latest && !complete) return member_.wake_by(latest);

  if (open.proofs.pending > 0) {
    live_proofs_.dispatch(true);
    if (!open.frames_in_at) open.frames_in_at = now;
    if (now < latest + overtime_max) return member_.wake_by(latest + overtime_max);
  } else if (now < latest) {
    // A concentrator takes a forgery for the station's frame, but the genuine one follows.
    if (readings.stations_refused() > 0) return member_.wake_by(latest);
  } else if (now < latest + overtime_max && !complete && frames_may_be_held_up(slot, readings)) {
    return member_.wake_by(latest + overtime_max);
  }
  if (!open.frames_in_at) open.frames_in_at = now;
  open.closed_at = now;
  explain_absences(readings);
}

void Intake::forget_cover(NodeId concentrator) {
  covering_.erase(concentrator);
  cover_.forget(concentrator);
}

void Intake::arrange_cover() {
  for (const auto& [id, feed] : feeds_) {
    if (is_live(feed)) {
      if (covering_.insert(id).second) cover_.on_stations(id, {feed.stations()});
    } else if (covering_.contains(id)) {
      forget_cover(id);
    }
  }
  for (const auto& [id, stand_in] : cover_.take_changes()) host_.send({Role::concentrator, id}, stand_in);
}

void Intake::on_tick() {
  arrange_cover();
  if (member_.watch().since(wanted_repeated_at_) >= wanted_repeat_interval) {
    wanted_repeated_at_ = member_.watch().steady();
    for (const auto& [id, feed] : feeds_) {
      if (is_live(feed)) host_.send({Role::concentrator, id}, wanted_);
    }
  }
  const Slot present = site_->settings.rate.nearest(member_.now());
  const auto next = std::ranges::upper_bound(site_->models, present, {}, &site::ModelVersion::from_slot);
  if (next == site_->models.end()) return;
  for (auto& [id, feed] : feeds_) {
    if (feed.make_decoders(next->model, decoders_per_tick)) return;
  }
}

}  // namespace meridian::estimator
