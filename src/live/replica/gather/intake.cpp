#include "replica/gather/intake.hpp"

#include <algorithm>
#include <thread>

#include "base/precedence.hpp"
#include "base/time_limits.hpp"
#include "base/trace.hpp"
#include "frames/predecessor.hpp"
#include "frames/trimming.hpp"
#include "replica/gather/odd_path.hpp"

namespace meridian::estimator {
namespace {

using estimation::Reason;

// A thin slot stays open until everyone else in its line has had a try, or until this long and a round trip
// before the deadline. Slow solves vary, and may follow one another, so they need longer.
constexpr Duration overtime_max = 140ms;
constexpr Duration last_chance_lead = 50ms;
// A slot's last signatures are checked on the node's own thread, if they are no more than this.
constexpr std::size_t last_proofs_max = 16;
constexpr int jobs_taken_back_max = 3;
constexpr int tables_per_job = 8;  // Each takes about a millisecond.
// A replica that comes to a slot's close this late has stood still, and first reads what has piled up.
constexpr Duration stall_least = 1ms;
constexpr Duration catching_up_max = 10ms;
constexpr Duration grace = 25ms;  // Time for a twin that has the frames to take over.
// Of the stations. An estimate is usable with 99% of the channels that came in time.
constexpr double unusual_absence_max = 0.002;
constexpr double message_cost = 10;          // In records.
constexpr std::size_t run_records_max = 64;  // Limits are applied to this many at a time.
// Of the site's frame rate. A replica reads two fifths of the slots, from two paths, so this lets a fifth of
// all stations be late for ever.
constexpr double late_frames_share = 0.16;
constexpr double late_frames_least = 3000;  // A second.

// Several times what both paths send honestly. Beyond it the frames are read, which takes no more memory.
std::size_t unread_bytes_max(const grid::Model& model) {
  return 600 * model.stations.size() + 64 * model.channels.size();
}

std::size_t signatures_in_a_slot(const site::Site& site) {
  return std::ranges::count(site.models.largest().stations, grid::Signing::ed25519, &grid::Station::signing);
}

// Mostly one is enough; the rest serve a replica that must do a whole slot at once. One core is left for the
// node's thread and the network.
int proof_threads(const site::Site& site) {
  return std::clamp(std::min(static_cast<int>(signatures_in_a_slot(site) / 100), usable_cores() - 1), 1, 16);
}

node::Metric& frame_counter(node::Host& host, const std::string& fate) {
  return host.metric(node::MetricType::counter, "meridian_estimator_frames_total",
                     "Frames from concentrators, by what became of them", fmt::format(R"(fate="{}")", fate));
}

void note_unheard(OpenSlot& open, NodeId concentrator) {
  if (std::ranges::count(open.unheard, concentrator) == 0) open.unheard.push_back(concentrator);
}

}  // namespace

Intake::Intake(node::Host& host, site::SitePtr site, const agreement::Member& member, Feeds& feeds,
               OpenSlots& slots, SettingFor setting_for, std::function<void(Instant now)> on_proofs)
    : member_(member),
      feeds_(feeds),
      slots_(slots),
      setting_for_(std::move(setting_for)),
      usual_(site->settings.rate),
      fingerprinter_{host.random(), host.random()},
      live_proofs_(host.make_worker("proofs", proof_threads(*site), node::Priority::live),
                   proof_threads(*site),
                   [this, on_proofs = std::move(on_proofs)](Instant now, std::span<SignedFrame> frames) {
                     on_checked(frames);
                     on_proofs(now);
                   }),
      late_worker_(host.make_worker("late-proofs", 1, node::Priority::normal)),
      late_proofs_(late_worker_, 1, [this](Instant, std::span<SignedFrame> frames) { on_checked(frames); }),
      frames_taken_(frame_counter(host, "taken")),
      frames_unwanted_(frame_counter(host, "slot_not_open")),
      frames_shed_(frame_counter(host, "too_many_late")),
      frames_surplus_(frame_counter(host, "too_many_for_slot")),
      frames_foreign_(frame_counter(host, "not_its_station")),
      frames_refused_(frame_counter(host, "refused_signature")),
      slots_read_(host.metric(node::MetricType::counter, "meridian_estimator_slots_read_total",
                              "Slots whose frames this replica decoded and verified")),
      bytes_(host) {
  on_site(std::move(site));
}

void Intake::on_site(site::SitePtr site) {
  site_ = std::move(site);
  verifier_ = std::make_shared<const frames::Verifier>(site_, site::estimators_secret(*site_));
  live_proofs_.set_verifier(verifier_);
  late_proofs_.set_verifier(verifier_);
  make_tables();
}

// A few at a time, so that late frames' signatures get their turn.
void Intake::make_tables() {
  const auto are_made = std::make_shared<bool>();
  late_worker_.submit(
      [are_made, verifier = verifier_, site = site_] {
        *are_made = verifier->make_tables(site->models.largest(), tables_per_job);
      },
      [this, are_made, verifier = verifier_](Instant) {
        has_tables_ |= *are_made;
        if (!*are_made && verifier == verifier_) make_tables();
      });
}

bool Intake::on_message(NodeId concentrator, ByteView message) {
  Feed* feed = feeds_.find(concentrator);
  if (!feed) return false;
  // A batch also pays for each record.
  const double bytes_per_record = wire::is_feed_batch(message) ? 1024 : 32;
  feed->charge(message_cost + static_cast<double>(message.size()) / bytes_per_record,
               member_.watch().steady());
  switch (kind_of(message)) {
    case wire::FeedBatch::kind:
    case wire::packed_feed_batch_kind:
      return on_batch(concentrator, *feed, wire::read_feed_batch(message), message.size());
    case wire::FeedConfiguration::kind:
      feed->on_configuration(decode<wire::FeedConfiguration>(message),
                             site_->model_at(site_->settings.rate.nearest(member_.now())));
      return false;
    case wire::FeedStations::kind:
      feeds_.on_stations(concentrator, decode<wire::FeedStations>(message));
      return false;
    case wire::FeedLead::kind: {
      const Duration lead = decode<wire::FeedLead>(message).lead;
      if (lead != std::clamp<Duration>(lead, -wire::FeedLead::most, wire::FeedLead::most))
        throw Malformed("a concentrator's stations are too far from its time");
      feed->stations_lead = lead;
      return false;
    }
    default:
      throw Malformed("a concentrator sent a message of unknown kind {}", kind_of(message));
  }
}

OpenSlot& Intake::open(Slot slot) {
  const auto [entry, is_new] = slots_.try_emplace(slot);
  if (!is_new) return entry->second;
  const switching::SettingPtr setting = setting_for_(slot);
  return entry->second = {++openings_, setting->model, setting};
}

// For a slot that isn't open: whether it never will be.
bool Intake::is_settled(Slot slot) const {
  return slot <= site_->settings.rate.at_or_before(member_.now() - site_->settings.deadline) ||
         member_.voter().is_proposed({slot, 1});
}

// A frame's stamp opens a slot only near our own time, and only one that we asked for.
OpenSlot* Intake::slot_for_frame(Slot slot) {
  if (const auto found = slots_.find(slot); found != slots_.end()) return &found->second;
  const bool current =
      slot >= first_slot() && slot <= site_->settings.rate.nearest(member_.now() + wire::feed_early_max);
  return current && !is_settled(slot) && feeds_.is_wanted(slot) ? &open(slot) : nullptr;
}

// Frames past their deadline can only make late corrections, so they are the first work to be shed. The
// stores have them all the same.
bool Intake::afford_late_frames(Feed& feed, int count) {
  const auto stations = static_cast<double>(site_->models.largest().stations.size());
  const double per_second =
      std::max(late_frames_share * stations * site_->settings.rate.per_second, late_frames_least);
  const Duration steady = member_.watch().steady();
  // No one concentrator can use up the others' share.
  if (member_.pressure() != wire::Pressure::calm) return false;
  if (!feed.late_frames.has_some(steady, per_second / 3) || !late_frames_.has_some(steady, per_second))
    return false;
  feed.late_frames.spend(count);
  late_frames_.spend(count);
  return true;
}

node::Metric& Intake::cause_of(Slot slot, const OpenSlot* open) const {
  if (!open) return bytes_.unneeded;
  if (slot <= member_.slot_at(-site_->settings.deadline)) return bytes_.late;
  const int place = member_.line().place(slot);
  return place == 0       ? bytes_.proposer
         : place == 1     ? bytes_.twin
         : open->readings ? bytes_.stand_in
                          : bytes_.unneeded;
}

bool Intake::on_batch(NodeId via, Feed& feed, const wire::FeedBatch& batch, std::size_t link_bytes) {
  const Slot last_late = member_.slot_at(-site_->settings.deadline);
  const Duration steady = member_.watch().steady();
  bool can_solve_ahead = false;
  for (Reader reader(batch.records); !reader.done();) {
    const ByteView rest = reader.rest();
    read_run(reader);
    const Slot slot = run_.front().slot;
    const auto count = static_cast<int>(run_.size());
    const ByteView records = rest.first(rest.size() - reader.rest().size());

    feed.charge(count, member_.watch().steady());
    if (is_plausible(slot)) feeds_.count_frames(slot, count);
    OpenSlot* open = slot_for_frame(slot);
    cause_of(slot, open) +=
        static_cast<double>(records.size() * link_bytes) / static_cast<double>(batch.records.size());
    if (open && open->count_records(via, count) > feed.records_per_slot_max()) {
      frames_surplus_ += count;
      continue;
    }
    // What we have asked for comes at our own pace.
    const bool shed =
        open && open->readings && slot <= last_late && !open->recalled && !afford_late_frames(feed, count);
    (shed ? frames_shed_ : open ? frames_taken_ : frames_unwanted_) += count;
    if (shed) note_unheard(*open, via);
    if (!open || shed) continue;
    if (open->readings) {
      take_run(via, feed, *open);
      if (has_all_signed(*open)) hurry_proofs();
      can_solve_ahead |= !open->closed_at && (open->has_grace || attendance(*open) > open->solved_ahead);
    } else {
      open->keep_unread(via, records);
      if (open->unread_bytes > unread_bytes_max(*open->model)) read(slot, *open);
    }
  }
  live_proofs_.dispatch(false);
  late_proofs_.dispatch(true);
  if (is_plausible(batch.complete_through))
    feed.lag = std::max<Duration>(member_.now() - latest_close(batch.complete_through + 1), 0us);
  if (trace::is_on()) {
    for (auto open = slots_.upper_bound(std::max(feed.told_complete(), last_late));
         open != slots_.end() && open->first <= batch.complete_through; ++open)
      trace::mark(trace::Step::batch, open->first, via);
  }
  return feed.on_batch(batch, steady) || can_solve_ahead;
}

void Intake::read(Slot slot, OpenSlot& open) {
  if (open.readings) return;
  slots_read_ += 1;
  if (open.deferral) {
    open.deferral->read_at = member_.now();
    open.absences_noted = open.is_read_late = member_.now() > latest_close(slot);
  }
  open.readings.emplace(open.model, slot, site_->settings.rate).set(open.setting);
  for (const Bytes& block : std::exchange(open.unread, {})) {
    for (Reader reader(block); !reader.done();) {
      const auto via = reader.read<NodeId>();
      Reader records(reader.read<ByteView>());
      read_run(records);
      if (Feed* feed = feeds_.find(via)) take_run(via, *feed, open);
      // No job can finish meanwhile, so each thread is given a large one.
      if (live_proofs_.has_full_job()) live_proofs_.dispatch(false);
    }
  }
  hurry_proofs();
  late_proofs_.dispatch(true);
}

// The next records of one slot.
void Intake::read_run(Reader& reader) {
  run_.clear();
  for (Reader ahead = reader; run_.size() < run_records_max && !ahead.done(); reader = ahead) {
    // In place, as copying a record that has just been put together stalls the processor.
    const auto* record = new (&run_.emplace_back()) wire::FrameRecord(wire::read_frame_record(ahead));
    if (record->slot != run_.front().slot) return run_.pop_back();
  }
}

void Intake::take_run(NodeId via, Feed& feed, OpenSlot& open) {
  SlotReadings& readings = *open.readings;
  feed.for_each_prefetched(run_, readings, [&](wire::FrameRecord record) {
    const Route* route = feed.route(record.station, record.config, open.model);
    if (route && route->signing == grid::Signing::none) {
      const bool is_trimmed = frames::is_trimmed(record, route->whole_bytes);
      if (!is_trimmed) record.proof = {};
      const std::uint64_t fingerprint = fingerprinter_.of(record, route->more_of_hash);
      if (is_trimmed && !readings.holds(route->station, fingerprint) && !route->decoder->has_enough(record)) {
        feed.note_lack(record.station);
        return readings.explain_absence(route->station, Reason::unknown_configuration);
      }
      readings.add(route->station, *route->decoder, record, fingerprint, via);
    } else if (route) {
      take_signed(via, *route, record, open);
    } else if (const grid::StationIndex station = open.model->find_station(record.station);
               station >= 0 && feed.is_listed_by(open.model->stations[station])) {
      readings.explain_absence(station, Reason::unknown_configuration);
    } else if (std::ranges::none_of(site_->models, [&](const site::ModelVersion& version) {
                 // A concentrator takes up a station before the change that adds it is in force.
                 const grid::StationIndex index = version.model->find_station(record.station);
                 return index >= 0 && feed.is_listed_by(version.model->stations[index]);
               })) {
      frames_foreign_ += 1;
    }
  });
}

bool Intake::has_all_signed(const OpenSlot& open) const {
  return !open.closed_at && open.proofs.pending() > 0 &&
         open.readings->signed_absent() - open.proofs.pending() <= usual_.signed_absent();
}

// Other threads check signatures while this one decodes. But for the last few, handing them over and back
// would take longer than checking them.
void Intake::hurry_proofs() {
  if (!has_tables_ || live_proofs_.queued() > last_proofs_max) return live_proofs_.dispatch(true);
  std::vector<SignedFrame> checked = live_proofs_.check_here();
  on_checked(checked);
}

// A slot waits for nothing else, and a job may be waiting for a core.
void Intake::finish_proofs() {
  hurry_proofs();
  for (int job = 0; has_tables_ && job < jobs_taken_back_max; ++job) {
    std::vector<SignedFrame> checked = live_proofs_.take_a_job_back();
    on_checked(checked);
  }
}

void Intake::take_signed(NodeId via, const Route& route, const wire::FrameRecord& record, OpenSlot& open) {
  const frames::FrameShape shape = route.decoder->shape();
  const SlotRate rate = site_->settings.rate;
  const bool is_predecessor = frames::slot_after(shape, record.frame, rate) == record.slot;
  if (is_predecessor && open.readings->has_frame(route.station)) return;
  const std::uint64_t fingerprint = fingerprinter_.of(record, route.more_of_hash);
  if (open.readings->holds(route.station, fingerprint)) return;
  const bool has_mac = route.signing == grid::Signing::mac;
  if (!has_mac && !open.proofs.add(route.station, is_predecessor, fingerprint, via)) return;

  const auto placement = frames::place(shape, record.frame, rate);
  // Perhaps a well-signed frame of another time. It must not take the place of this slot's.
  if (!placement || (placement->slot != record.slot && !is_predecessor))
    return refuse(open, route.station, Reason::bad_signature);
  // Nor may one from between two slots, which a device faster than the site signs too.
  if (!placement->on_grid && !is_predecessor)
    return open.readings->explain_absence(route.station, Reason::stamp_off_grid);

  wire::FrameRecord own = record;
  own.slot = placement->slot;  // Its key must have been valid then.
  const auto refusal = has_mac ? verifier_->verify(route.decoder->configuration(), own) : std::nullopt;
  SignedFrame frame{open.number,
                    record.slot,
                    is_predecessor,
                    route.station,
                    route.decoder,
                    fingerprint,
                    via,
                    refusal ? KeptRecord{} : open.keeper.keep(own),
                    refusal};
  if (has_mac) {
    take_checked(open, std::move(frame));
  } else if (is_predecessor && frames::Verifier::is_chained(record.proof)) {
    follow(open, open.pairs.add_chained(std::move(frame)));
  } else {
    queue_proof(open, std::move(frame));
  }
}

ProofChecker& Intake::checker_for(const OpenSlot& open) {
  return open.closed_at || open.decided.version > 0 ? late_proofs_ : live_proofs_;
}

void Intake::queue_proof(OpenSlot& open, SignedFrame frame) {
  const grid::StationIndex station = frame.station;
  if (checker_for(open).add(std::move(frame))) open.proofs.note_queued(station);
}

void Intake::on_checked(std::span<SignedFrame> frames) {
  for (const SignedFrame& frame : frames) {
    prefetch_bytes(frame.kept.record.frame.data(), frame.kept.size());
    prefetch_object(*frame.decoder);
  }
  for (const SignedFrame& frame : frames) {
    frame.decoder->prefetch();
    prefetch_object(frame.configuration_hash());
  }
  for (SignedFrame& frame : frames) {
    const auto found = slots_.find(frame.slot);
    if (found == slots_.end() || found->second.number != frame.opening) continue;
    found->second.proofs.note_checked(frame.station);
    take_checked(found->second, std::move(frame));
  }
}

// A forged predecessor isn't named, as the estimate of its own timestamp has done that.
void Intake::take_checked(OpenSlot& open, SignedFrame frame) {
  if (frame.refusal && !frame.is_predecessor) refuse(open, frame.station, *frame.refusal);
  if (frame.refusal || open.readings->has_frame(frame.station)) return;
  const grid::StationIndex station = frame.station;
  const bool is_predecessor = frame.is_predecessor;
  follow(open, open.pairs.add_proved(std::move(frame)));
  if (!is_predecessor) open.readings->explain_absence(station, Reason::not_seen_to_move);
}

void Intake::follow(OpenSlot& open, FramePairs::Progress progress) {
  if (progress.pair) {
    const auto& [frame, predecessor] = *progress.pair;
    open.readings->add(frame.station, *frame.decoder, frame.record(), frame.fingerprint, frame.via,
                       predecessor.record().frame);
  }
  for (SignedFrame& predecessor : progress.to_check) queue_proof(open, std::move(predecessor));
  // They have lost a round already.
  if (!progress.to_check.empty()) checker_for(open).dispatch(true);
}

void Intake::refuse(OpenSlot& open, grid::StationIndex station, Reason reason) {
  frames_refused_ += 1;
  open.readings->refuse(station, reason);
}

void Intake::note_absences(Slot slot, OpenSlot& open, Instant latest) {
  if (open.absences_noted) return;
  if (member_.now() < latest && open.readings->stations_absent() > 0) return member_.wake_by(latest);
  open.absences_noted = true;
  usual_.note(slot, std::max(open.readings->stations_absent() - open.proofs.pending(), 0),
              std::max(open.readings->signed_absent() - open.proofs.pending(), 0));
}

Attendance Intake::attendance(const OpenSlot& open) const {
  if (!open.readings || open.readings->signed_absent() > usual_.signed_absent()) return Attendance::partial;
  return open.readings->stations_absent() > usual_.absent() ? Attendance::all_signed : Attendance::all;
}

// Concentrators stop awaiting a station that has been late, as many are after one hiccup, and know of none
// when they have just started. So their word alone doesn't close a slot that lacks more stations than usual.
bool Intake::has_usual_attendance(const OpenSlot& open) const {
  const int absent = open.readings->stations_absent() - open.proofs.pending();
  const int due = open.readings->stations_due();
  return 2 * absent <= due && absent <= usual_.absent() + unusual_absence_max * due;
}

Instant Intake::latest_close(Slot slot) const {
  return site_->settings.rate.time_of(slot) + site_->settings.wait + site_->settings.hop;
}

bool Intake::is_past_resending(Slot slot) const {
  const site::Settings& settings = site_->settings;
  return member_.now() >
         settings.rate.time_of(slot) + wire::resend_span(settings.wait, settings.hop, settings.deadline);
}

// Whether frames that came in time may be missing only because our own nodes are slow. Such a slot waits, and
// is skipped rather than closed thin. No single concentrator can bring that about.
bool Intake::is_held_up_by_us(Slot slot, const OpenSlot& open) const {
  const int unfinished = feeds_.count_unfinished(slot);
  if (unfinished == 0) return false;
  // Their batches may have come in time, and be waiting behind those that we have just read.
  if (member_.now() - std::min(feeds_.unread_for(), catching_up_max) < latest_close(slot)) {
    member_.wake_by(std::max(member_.now(), latest_close(slot)));
    return true;
  }
  const bool is_behind = member_.peers().most_are_strained() || feeds_.lag() > catching_up_max;
  const Duration until = is_behind ? *open.overtime_ends : open.caught_up_at;
  if (member_.watch().steady() >= until)
    return is_behind && unfinished > 1 && feeds_.is_thin(slot, *open.readings);
  member_.watch().wake_at(until);
  return true;
}

// Under attack a frame that is a moment late costs far more than its own channels, as a forgery is left alone
// in its place. An attacker can't make an honest path late, and its own only as often as it is granted.
bool Intake::awaits_genuine_frames(Slot slot, OpenSlot& open) {
  const SlotReadings& readings = *open.readings;
  const Duration until = std::min(open.caught_up_at + grace, *open.overtime_ends);
  if (member_.watch().steady() >= until) return false;
  const NodeId liar = odd_path(readings.so_far());  // Its copies aren't worth a wait.
  if (!open.has_grace) open.has_grace = readings.has_rivals() && feeds_.grant_grace(slot, liar);
  const bool lacks_signed = readings.stations_refused() > 0 && readings.signed_absent() > last_signed_absent_;
  if (!lacks_signed && !(*open.has_grace && feeds_.count_unfinished(slot, liar) > 0)) return false;
  member_.watch().wake_at(until);
  return true;
}

void Intake::begin_overtime(Slot slot, OpenSlot& open, Duration solve) const {
  if (open.overtime_ends) return;
  const site::Settings& settings = site_->settings;
  const Duration steady = member_.watch().steady();
  const Duration overdue = member_.now() - latest_close(slot);
  open.caught_up_at = steady + std::clamp<Duration>(overdue - stall_least, 0us, catching_up_max);
  const Duration lead = std::max(last_chance_lead, 3 * solve);
  open.overtime_ends = steady + std::max<Duration>(-overdue, 0us) +
                       std::min(overtime_max, settings.deadline - lead - member_.peers().round_trip() -
                                                  settings.wait - settings.hop);
}

// One unfinished concentrator seldom makes a slot thin, and a lying one must not put a takeover off.
void Intake::watch(Slot slot, OpenSlot& open, Duration solve) {
  if (open.deferral->came_at) return;
  const Instant latest = latest_close(slot);
  if (member_.now() < latest && !feeds_.have_finished(slot)) return member_.wake_by(latest);
  begin_overtime(slot, open, solve);
  if (feeds_.count_unfinished(slot) > 1) return;
  open.deferral->came_at = member_.now();
  for (const NodeId concentrator : feeds_.silent_for(slot)) note_unheard(open, concentrator);
}

// If it had to wait for frames once it was read, it would have done so anyway.
Instant Intake::undeferred_close(Slot slot, const OpenSlot& open) const {
  if (!open.deferral || open.frames_in_at > open.deferral->read_at) return *open.closed_at;
  const Instant came = open.deferral->came_at.value_or(latest_close(slot));
  const bool was_complete = has_usual_attendance(open) && open.readings->stations_refused() == 0;
  return was_complete ? came : std::max(came, latest_close(slot));
}

// A slot closes when all that is expected has come, and at the latest at t + W + hop. One that is thin then
// is left to the others in line, who may have its frames; if none has, a thin estimate is better than a skip.
void Intake::try_to_close(Slot slot, OpenSlot& open, Duration solve) {
  const Instant now = member_.now();
  const Duration steady = member_.watch().steady();
  const Instant latest = latest_close(slot);
  if (open.closed_at) return note_absences(slot, open, latest);
  // By then a concentrator calls a slot complete though it has held frames back, or never resent them.
  if (!open.frames_in_at && is_past_resending(slot) && !has_usual_attendance(open)) return;
  const bool all_came = feeds_.have_finished(slot) && has_usual_attendance(open);
  if ((all_came || now >= latest) && open.proofs.may_add_a_station(*open.readings)) finish_proofs();
  // A concentrator takes a forgery for the station's frame, but the genuine one follows.
  const bool complete = all_came && open.readings->stations_refused() == 0;
  if (now < latest && !complete) return member_.wake_by(latest);
  begin_overtime(slot, open, solve);
  const bool checking = open.proofs.may_add_a_station(*open.readings);
  if (steady < *open.overtime_ends && feeds_.is_thin(slot, *open.readings)) {
    if (now >= latest) feeds_.note_thin_slot();
    return member_.watch().wake_at(*open.overtime_ends);
  }
  if (!open.frames_in_at && (is_held_up_by_us(slot, open) || awaits_genuine_frames(slot, open))) return;
  if (!open.frames_in_at) {
    open.frames_in_at = now;
    trace::mark(trace::Step::frames_in, slot, feeds_.count_unfinished(slot));
  }
  if (checking) return;
  open.closed_at = now;
  trace::mark(trace::Step::closed, slot, open.readings->stations_absent());
  if (!open.is_read_late) last_signed_absent_ = open.readings->signed_absent();
  if (steady < *open.overtime_ends) feeds_.note_whole_slot();
  feeds_.explain_absences(*open.readings);
  if (open.readings->stations_absent() == 0) return;
  for (const NodeId concentrator : feeds_.silent_for(slot)) note_unheard(open, concentrator);
}

void Intake::on_link_down(NodeId concentrator) {
  for (auto& [slot, open] : slots_) {
    if (open.readings ? open.closed_at && open.readings->stations_absent() > 0
                      : open.deferral && open.deferral->came_at)
      note_unheard(open, concentrator);
  }
}

bool Intake::recall(Slot slot, OpenSlot& open) {
  if (open.unheard.empty() || !feeds_.recall(slot, open.unheard)) return false;
  return open.recalled = true;
}

}  // namespace meridian::estimator
