#include "concentrator/intake.hpp"

#include "base/log.hpp"
#include "frames/sighting.hpp"
#include "site/history/history.hpp"
#include "wire/frame_audit.hpp"

namespace meridian::concentrator {
namespace {

using estimation::Reason;

constexpr Duration silence_least = 220ms;  // Each estimator speaks every 160 ms.
constexpr Duration hold_max = 8s;          // A station turns to its spares after 10 s with no answer.
constexpr Duration suspect_retry_interval = 500ms;

node::Metric& arrivals(node::Host& host, const char* how) {
  return host.metric(node::MetricType::counter, "meridian_concentrator_frames_total", "Frames received",
                     fmt::format(R"(arrival="{}")", how));
}

// A negative rate is in seconds a frame.
double frames_per_second(frames::FrameShape shape) {
  return shape.data_rate > 0 ? shape.data_rate : 1.0 / (shape.data_rate < 0 ? -shape.data_rate : 86'400);
}

}  // namespace

Intake::Intake(node::Host& host, const site::SitePtr& site, CellFeeds& feed,
               std::function<Station*(StationId)> find, std::function<Station&(StationId)> find_plain)
    : host_(host),
      settings_(site->settings),
      upgraded_from_(site::first_slot_under(*site, site::Release::v0_4)),
      feed_(feed),
      find_(std::move(find)),
      find_plain_(std::move(find_plain)),
      saver_(host, site, find_),
      rivals_(host, site,
              [this](Instant now, const RivalChecker::Rival& rival, bool genuine) {
                on_verdict(now, rival, genuine);
              }),
      pauses_(host.steady_time()),
      silences_(host.steady_time(), silence_least),
      fingerprint_key_{host.random(), host.random()},
      on_time_(arrivals(host, "on_time")),
      late_(arrivals(host, "late")),
      resent_(arrivals(host, "resent")) {}

void Intake::open_spool(std::uint32_t boot, Spool::FreeMemory free_memory) {
  boot_ = boot;
  saver_.open_spool(std::bind_front(&Intake::take_again, this), std::move(free_memory));
}

void Intake::on_site(Instant now, const site::SitePtr& site) {
  upgraded_from_ = site::first_slot_under(*site, site::Release::v0_4);
  rivals_.on_site(site);
  replicator().on_site(now, site);
}

void Intake::note_sockets_read(Instant through) {
  sockets_read_at_ = through;
  pauses_.note_running(host_.steady_time());
  rivals_.start_checks();
}

void Intake::review_clock(Instant now, std::span<const std::unique_ptr<Station>> stations) {
  clock_.review(now, host_.steady_time(), host_.unslewed_time(), feed_.reaches_a_cell(now),
                host_.time_is_proven(), stations);
  const Duration steady = host_.steady_time();
  while (auto kept = suspects_.take_due(steady)) {
    if (!take_suspect(now, steady, *kept)) suspects_.add(*std::move(kept), steady + suspect_retry_interval);
  }
}

// How long a frame that is read now may have waited for this concentrator.
Duration Intake::own_wait(Instant now, Duration steady) const {
  return std::max({std::clamp(now - sockets_read_at_, 0us, devices::PauseWatch::pause_least),
                   pauses_.wait_at(steady), silences_.wait_at(steady)});
}

TimeVerdict Intake::judge(Instant now, Duration steady, const Arrival& arrival) const {
  if (!arrival.age.told && !arrival.origin.is_plain()) {
    if (const auto earlier =
            arrival.station.moved.verdict_on(arrival.origin.sequence, arrival.placement.slot))
      return *earlier;
  }
  const std::optional<StationClock>& stations = arrival.station.clock;
  const Instant stamp = stamp_of(arrival.placement);
  TimeVerdict verdict =
      judge_time({.delay = now - stamp,
                  .age = arrival.age,
                  .usual_lateness = stations ? stations->usual_lateness(now - steady) : 0us,
                  .can_be_resent = !arrival.origin.is_plain(),
                  .may_span_a_leap_second = !arrival.live && may_have_a_leap_second(stamp, now)},
                 clock_.at(now, steady), settings_.wait);
  if (verdict.timing.quality == wire::TimeQuality::presumed && arrival.placement.slot < upgraded_from_)
    verdict.timing.quality = wire::TimeQuality::good;
  return verdict;
}

void Intake::take(Instant now, Station& station, const frames::ConfigurationPtr& configuration,
                  ByteView frame, ByteView proof, bool live, FrameAge age, Origin origin) {
  const auto placement = frames::place_frame_or_sighting(*configuration, frame, settings_.rate);
  const Instant stamp = placement ? stamp_of(*placement) : now;
  const bool on_time = placement && sockets_read_at_ < stamp + settings_.wait;
  if (!frames::is_sighting(frame)) {
    count(!live ? resent_ : on_time ? on_time_ : late_);
  } else {
    live = false;  // It says nothing of its station's health.
    age.archive_only = true;
  }
  if (!placement) {
    if (live) station.note_trouble(Reason::undecodable_frame, settings_.rate.at_or_before(now));
    return saver_.refuse(station, origin);
  }

  const Duration steady = host_.steady_time();
  if (live) {
    late_balance_ += on_time ? -1 : 1;
    pauses_.note_running(steady);
    silences_.note_running(steady);
    const Duration made_at = steady - age.least - age.in_link;
    station.clock ? station.clock->note(stamp, made_at) : void(station.clock.emplace(stamp, made_at));
  }
  StationLink* link = station.link_of(origin);
  // A station sends nothing until it is greeted, so no frame has waited for longer than its link has lasted.
  if (age.most)
    *age.most += std::min(own_wait(now, steady), link != nullptr ? steady - link->began() : Duration::max());
  const Arrival arrival{station, configuration, frame, proof, *placement, age, origin, live};
  const TimeVerdict verdict = judge(now, steady, arrival);

  if (live && link != nullptr) {
    const Duration period = from_seconds(1 / frames_per_second(configuration->shape));
    link->pace.note_live(now - stamp, period);
    link->ages.note_live(origin.sequence, stamp, now - (steady - link->began()));
    // It will be resent, and is then no longer taken to be new.
    if (!age.told && link->ages.may_be_held_up(steady, origin.sequence, stamp, period, verdict.seems_behind))
      return;
  }
  if (live && verdict.seems_far) {
    station.clock->settle();
    station.note_trouble(Reason::stamp_far_from_now, settings_.rate.at_or_before(now));
  }
  if (link != nullptr && !age.told) keep_if_suspect(now, steady, arrival, verdict, *link);
  if (verdict.route != Route::wait) return send_on(now, arrival, verdict);

  // A linked station resends what isn't answered.
  if (!origin.is_plain()) return;
  const Reading reading{boot_, steady - age.least, now - age.least, age.most.value() - age.least,
                        age.archive_only};
  saver_.keep(station, {configuration, frame, std::nullopt, reading, clock_.at(now, steady).is_proven});
}

// For a frame with no age. A resend wouldn't show what this arrival does.
void Intake::keep_if_suspect(Instant now, Duration steady, const Arrival& arrival, const TimeVerdict& verdict,
                             StationLink& link) {
  const auto& [station, configuration, frame, proof, placement, age, origin, live] = arrival;
  if (verdict.timing.quality == wire::TimeQuality::good) return;
  if (verdict.route != Route::wait && replicator().can_save(station.id)) return;
  if (verdict.seems_ahead) link.ages.note_ahead(steady, origin.sequence);
  const Duration wait = stamp_of(placement) - wire::feed_early_max - now;
  if (!live || wait > early_resent_max) return;
  const bool is_kept = suspects_.add({origin,
                                      configuration,
                                      {frame.begin(), frame.end()},
                                      {proof.begin(), proof.end()},
                                      placement,
                                      steady,
                                      age.most.value()},
                                     steady + (wait > 0us ? wait : suspect_retry_interval));
  if (is_kept && wait > 0us && wait <= hold_max) link.hold(origin.sequence);
}

bool Intake::take_suspect(Instant now, Duration steady, const SuspectFrames::Frame& kept) {
  Station* station = find_(kept.origin.station);
  if (station == nullptr) return true;
  if (StationLink* link = station->link_of(kept.origin)) link->release(kept.origin.sequence);
  if (!saver_.has_room_for_extra(*station)) return false;
  const Duration waited = steady - kept.read_at;
  const Arrival arrival{*station,   kept.configuration, kept.frame,
                        kept.proof, kept.placement,     {.least = waited, .most = waited + kept.doubt},
                        kept.origin};
  const TimeVerdict verdict = judge(now, steady, arrival);
  if (verdict.route != Route::wait) send_on(now, arrival, verdict);
  return verdict.route != Route::wait;
}

bool Intake::take_again(Instant now, const SpoolRecord& kept) {
  const Duration steady = host_.steady_time();
  if (!clock_.at(now, steady).is_sure) return false;
  const Reading& reading = kept.reading;
  const bool by_time_of_day = reading.boot != boot_ || kept.time_was_proven;
  const Duration waited = std::max(by_time_of_day ? now - reading.time : steady - reading.steady, 0us);
  const auto placement = frames::place_frame_or_sighting(*kept.configuration, kept.frame, settings_.rate);
  Station& station = find_plain_(kept.configuration->station);
  const Arrival arrival{
      .station = station,
      .configuration = kept.configuration,
      .frame = kept.frame,
      .placement = placement.value(),
      .age = {.least = waited,
              .most = waited + reading.doubt,
              .archive_only = reading.archive_only,
              .by_proven_time = by_time_of_day ? std::optional(kept.time_was_proven) : std::nullopt},
      .origin = origin_of(kept)};
  const TimeVerdict verdict = judge(now, steady, arrival);
  if (verdict.route != Route::wait) send_on(now, arrival, verdict);
  return verdict.route != Route::wait;
}

void Intake::send_on(Instant now, const Arrival& arrival, const TimeVerdict& verdict) {
  const auto& [station, configuration, frame, proof, placement, age, origin, live] = arrival;
  const std::optional<Slot> slot = verdict.route == Route::by_birth
                                       ? slot_of_birth(now, settings_.rate, placement.slot, verdict.lead)
                                       : placement.slot;
  if (!slot) return saver_.refuse(station, origin, Loss::too_old);
  if (!placement.on_grid && is_too_fast(station, configuration->shape)) return saver_.refuse(station, origin);
  if (verdict.route == Route::by_birth && !age.told && !origin.is_plain())
    station.moved.note(origin.sequence, placement.slot, *slot, verdict);
  const std::uint16_t code = wire::code_of(verdict.timing, *slot >= upgraded_from_);
  const bool is_disputed = verdict.timing.is_disputed();
  const Judged judged{station,
                      configuration,
                      {station.id, *slot, configuration->tag, code, frame, proof},
                      origin,
                      is_disputed && !verdict.timing.is_moved ? std::optional(verdict.lead) : std::nullopt,
                      live};

  const Slot current = settings_.rate.at_or_before(now);
  if (live && !placement.on_grid && placement.past_slot == 0us && !verdict.timing.is_moved)
    station.note_trouble(Reason::stamp_off_grid, current);
  // A disputed stamp stays unused when time has caught up with it.
  const bool usable = verdict.route == Route::estimates && (live || !is_disputed) && !age.archive_only &&
                      configuration->doubt == frames::Doubt::none;
  if (usable && !placement.on_grid && station.signing != grid::Signing::none)
    feed_.add_predecessors(now, configuration->shape, judged.record, false, false);
  SlotCopies* copies = usable && placement.on_grid ? station.copies_of(*slot, current) : nullptr;
  if (copies == nullptr) return saver_.save_extra(now, judged);
  if (live) station.note_live_frame(*configuration, *slot, current, may_be_on_time(*slot));
  if (live && copies->passed == 0)
    station.metrics.add(frame, placement.time_quality, now - stamp_of(placement), may_be_on_time(*slot));
  take_recent(now, judged, *copies);
}

// Whether its frames between slots must be refused, so that those on them are sure of their room.
bool Intake::is_too_fast(Station& station, frames::FrameShape shape) const {
  if (shape.data_rate <= settings_.rate.per_second) return false;
  const std::size_t frames_a_slot =
      (shape.data_rate + settings_.rate.per_second - 1) / settings_.rate.per_second;
  if (shape.bytes * frames_a_slot <= frames::slot_bytes_max) return false;
  if (!std::exchange(station.warned_of_rate, true)) {
    log::warn(
        "station {} sends {} frames a second, and those between the site's timestamps are refused: "
        "the limit is {} bytes a timestamp",
        station.id, shape.data_rate, frames::slot_bytes_max);
  }
  return true;
}

void Intake::take_recent(Instant now, const Judged& arrival, SlotCopies& copies) {
  if (copies.passed == 0) {
    pass_on(now, arrival, copies);
    saver_.save(now, arrival);
    return;
  }
  const std::uint64_t fingerprint = fingerprint_of(arrival.record);
  if (std::ranges::count(copies.fingerprints, fingerprint) == 0) {
    if (arrival.station.signing == grid::Signing::ed25519) return check_rival(now, arrival, copies);
    if (arrival.station.signing == grid::Signing::mac) return sift_mac_rival(now, arrival, copies);
    if (copies.passed < wire::feed_copies_max) pass_on(now, arrival, copies);
  }
  saver_.save_extra(now, arrival);
}

// A bad tag proves a forgery. A good one proves nothing, as every concentrator could have made it, so it
// shuts no later frame out.
void Intake::sift_mac_rival(Instant now, const Judged& arrival, SlotCopies& copies) {
  const frames::Verifier& verifier = rivals_.verifier();
  const bool checkable = !verifier.lacks_key_for(arrival.record);
  if (checkable && verifier.verify(*arrival.configuration, arrival.record))
    return saver_.refuse(arrival.station, arrival.origin);
  if (copies.passed < wire::feed_mac_copies_max) pass_on(now, arrival, copies);
  checkable && !std::exchange(copies.proved, true) ? saver_.save(now, arrival)
                                                   : saver_.save_extra(now, arrival);
}

void Intake::check_rival(Instant now, const Judged& arrival, const SlotCopies& copies) {
  if (copies.proved) return saver_.refuse(arrival.station, arrival.origin);
  last_rival_at_ = now;
  if (!rivals_.add(arrival.origin, arrival.configuration, arrival.record)) saver_.note_over_limit();
  host_.wake_by(now);
}

void Intake::on_verdict(Instant now, const RivalChecker::Rival& rival, bool genuine) {
  Station* station = find_(rival.origin.station);
  if (station == nullptr) return;
  const Judged arrival{*station, rival.configuration, rival.record(), rival.origin};
  SlotCopies* copies = station->copies_of(rival.slot, settings_.rate.at_or_before(now));
  // A repeat of the genuine frame may have come while that was in check.
  const bool repeat =
      copies != nullptr && std::ranges::count(copies->fingerprints, fingerprint_of(arrival.record)) > 0;
  if (!genuine && !repeat) return saver_.refuse(*station, rival.origin);
  if (repeat || copies == nullptr || copies->passed >= wire::feed_copies_max)
    return saver_.save_extra(now, arrival);
  copies->proved = true;
  pass_on(now, arrival, *copies);
  saver_.save(now, arrival);
}

void Intake::pass_on(Instant now, const Judged& arrival, SlotCopies& copies) {
  if (copies.passed < wire::feed_copies_max)
    copies.fingerprints[copies.passed] = fingerprint_of(arrival.record);
  ++copies.passed;
  if (std::exchange(arrival.station.announced, arrival.record.config) != arrival.record.config)
    feed_.announce(arrival.configuration);
  const bool on_time = may_be_on_time(arrival.record.slot);
  feed_.add(now, arrival.record, on_time);
  if (arrival.station.signing != grid::Signing::none)
    feed_.add_predecessors(now, arrival.configuration->shape, arrival.record, true, on_time);
  // An estimate can flag a value that may be misread, but another tool's stream can't.
  if (taps_.wants(arrival.station.id) && !arrival.configuration->may_be_outdated) pass_to_taps(arrival);
}

// Whoever taps a station can check a signature, but may lack the secret for a MAC. They may be of an earlier
// release, which knows only one code for a disputed stamp.
void Intake::pass_to_taps(const Judged& arrival) {
  wire::FrameRecord record = arrival.record;
  if (arrival.station.signing == grid::Signing::mac &&
      rivals_.verifier().verify(*arrival.configuration, record))
    return;
  const wire::FrameTiming timing = wire::timing_in(record.delay_ms);
  record.delay_ms = timing.is_disputed() ? wire::delay_of_wrong_clock : timing.delay_ms;
  taps_.add(*arrival.configuration, record);
}

// Keyed, so that nobody can make a forgery that passes for a repeat of the genuine frame, or the reverse.
std::uint64_t Intake::fingerprint_of(const wire::FrameRecord& record) const {
  return wire::fingerprint_of(record, fingerprint_key_);
}

}  // namespace meridian::concentrator
