#include "concentrator/intake.hpp"

#include <sodium.h>

#include "base/log.hpp"
#include "base/prefetch.hpp"

namespace meridian::concentrator {
namespace {

using estimation::Reason;

// A frame further ahead would clog its station's spool, and one further behind is too old for the stores. If
// other stations confirm our clock, either is filed by when it was made.
constexpr Duration early_resent_max = 60s;
constexpr Duration stamp_age_max = std::chrono::days{29};
constexpr std::size_t unjudged_bytes_max = 8 << 20;  // Further frames are judged by our clock as it is.
constexpr std::size_t early_bytes_max = 8 << 20;
// Several times as long as a store takes to earn its allowances anew, or to learn of a new station.
constexpr Duration refused_for_max = 15min;
constexpr Duration held_least = 1s;  // A frame that has waited less is as good as live.
constexpr Duration read_at_step = 100ms;
constexpr int judged_at_once_max = 500;
constexpr Duration report_within = 70ms;  // Of a frame's arrival.
constexpr Duration report_gathering = wire::link_receipt_interval / 2;
// Past this nothing is gained by hurrying, and more receipts would add to the overload.
constexpr Duration report_overdue = 200ms;
// About 15 s of a full region. Buffers and tickets can double it, and a concentrator must stay under 100 MB.
constexpr std::size_t backlog_bytes_max = 32 << 20;
constexpr std::size_t waiting_bytes_max = 8 << 20;

node::Metric& arrivals(node::Host& host, const char* how) {
  return host.metric(node::MetricType::counter, "meridian_concentrator_frames_total", "Frames received",
                     fmt::format(R"(arrival="{}")", how));
}

node::Metric& outcomes(node::Host& host, const char* outcome) {
  return host.metric(node::MetricType::counter, "meridian_concentrator_outcomes_total",
                     "What became of frames on their way to the stores",
                     fmt::format(R"(outcome="{}")", outcome));
}

// Only the node's thread counts, so no locked instruction is needed.
void count(node::Metric& metric) {
  metric.store(metric.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
}

std::uint16_t delay_to_record(Duration delay) {
  const std::int64_t delay_ms = std::max<std::int64_t>(delay / 1ms, 0);
  return delay_ms < wire::delay_of_wrong_clock ? static_cast<std::uint16_t>(delay_ms) : 0xFFFF;
}

StationLink* link_of(Station& station, Origin origin) {
  return station.link && station.link->number() == origin.link ? &*station.link : nullptr;
}

}  // namespace

Intake::Intake(node::Host& host, const site::SitePtr& site, CellFeeds& feed,
               std::function<Station*(StationId)> find, std::function<Station&(StationId)> find_plain)
    : host_(host),
      settings_(site->settings),
      upgraded_(site->allows(site::Release::v0_2)),
      keeps_doubts_(site->allows(site::Release::v0_3)),
      feed_(feed),
      find_(std::move(find)),
      find_plain_(std::move(find_plain)),
      replicator_(
          host, site,
          [this](Instant now, std::span<const archive::Receipt> receipts) { on_receipts(now, receipts); },
          Tempo{}.stores_tick()),
      rivals_(host, site,
              [this](Instant now, const RivalChecker::Rival& rival, bool genuine) {
                on_verdict(now, rival, genuine);
              }),
      fingerprint_key_{host.random(), host.random()},
      on_time_(arrivals(host, "on_time")),
      late_(arrivals(host, "late")),
      resent_(arrivals(host, "resent")),
      saved_(outcomes(host, "saved")),
      refused_(outcomes(host, "refused")),
      over_limit_(outcomes(host, "over_station_limit")),
      turned_away_(outcomes(host, "backlog_full")) {}

void Intake::open_log(std::uint32_t boot) {
  for (Unjudged& kept : log_.emplace(host_, boot).recover()) {
    unjudged_bytes_ += sizeof(Unjudged) + kept.frame.size();
    unjudged_.push_back(std::move(kept));
  }
}

void Intake::on_stop() {
  if (log_) log_->sync();
}

void Intake::on_site(Instant now, const site::SitePtr& site) {
  upgraded_ = site->allows(site::Release::v0_2);
  keeps_doubts_ = site->allows(site::Release::v0_3);
  rivals_.on_site(site);
  replicator_.on_site(now, site);
}

bool Intake::has_room_to_spare() const {
  return backlog_bytes() < backlog_bytes_max / 4 && unjudged_bytes_ < unjudged_bytes_max / 2;
}

bool Intake::has_plain_backlog() const {
  return !unsaved_.empty() && host_.steady_time() - unsaved_.begin()->first > held_least;
}

void Intake::note_sockets_read(Instant now) {
  sockets_read_at_ = now;
  rivals_.start_checks();
}

void Intake::take(Instant now, Station& station, const frames::ConfigurationPtr& configuration,
                  ByteView frame, ByteView proof, bool live, FrameAge age, Origin origin) {
  const SlotRate rate = settings_.rate;
  const Slot current = rate.at_or_before(now);
  const auto placement = frames::place(*configuration, frame, rate);
  const Instant stamp = placement ? rate.time_of(placement->slot) + placement->past_slot : now;
  Duration delay = now - stamp;
  const bool on_time = placement && sockets_read_at_ < stamp + settings_.wait;
  count(!live ? resent_ : on_time ? on_time_ : late_);
  if (live && placement) late_balance_ += on_time ? -1 : 1;
  const auto complain = [&](Reason reason) {
    if (live) station.note_trouble(reason, current);
  };
  if (!placement) {
    complain(Reason::undecodable_frame);
    return refuse(station, origin);
  }
  // Earlier releases would export it as sound.
  const bool is_doubtful = configuration->doubt != frames::Doubt::none;
  if (is_doubtful && !keeps_doubts_) return refuse(station, origin);

  const Duration steady = host_.steady_time();
  if (live) station.clock = {stamp, steady - age.least - age.in_link};
  if (age.most) *age.most += std::max(now - sockets_read_at_, 0us);  // It may have waited in a socket.
  StampVerdict verdict = judge_stamp(delay, age);
  StationLink* link = link_of(station, origin);
  if (live && link != nullptr) {
    const Duration period = from_seconds(1 / std::max(configuration->parsed.frames_per_second(), 1e-5));
    link->pace.note_live(delay, period);
    // It will be resent, and is then no longer taken to be new.
    if (!age.told &&
        link->ages.may_be_held_up(steady, origin.sequence, stamp, period, verdict == StampVerdict::behind))
      return;
  }
  const Duration lead = clock_.lead(now, steady);
  // It is only for the archive, as the estimators keep this clock's time.
  const bool is_outrun =
      lead > 0us && verdict == StampVerdict::behind && judge_stamp(delay - lead, age) == StampVerdict::right;
  if (is_outrun) {
    complain(Reason::stamp_far_from_now);
    delay -= lead;
    verdict = StampVerdict::right;
  }
  if (verdict == StampVerdict::slightly_ahead && clock_.is_slow()) verdict = StampVerdict::right;
  const bool early = delay < -wire::feed_early_max;
  const bool far = early || verdict == StampVerdict::ahead || verdict == StampVerdict::behind;
  // Nothing shows when such a resent frame was made, so it shares the verdict on its station's live ones.
  const bool suspect = !age.most && station.describe(current).trouble == Reason::stamp_far_from_now;
  const bool sure = clock_.is_sure(now, steady);
  const bool must_wait = far ? !sure : verdict == StampVerdict::slightly_ahead && !clock_.is_exact();
  const bool plain = origin.link == 0;
  if (far) complain(Reason::stamp_far_from_now);
  if (link != nullptr && (early || (must_wait && !far)) && !age.told)
    link->ages.note_ahead(steady, origin.sequence);

  // What isn't answered is resent, and judged again.
  if (plain && must_wait && unjudged_bytes_ < unjudged_bytes_max)
    return unjudged_.push_back(keep(now, unjudged_bytes_, configuration, frame, age));
  const bool too_early = delay < -early_resent_max || (plain && early && early_bytes_ >= early_bytes_max);
  const bool too_old = delay > stamp_age_max && (far || suspect);
  // With no age, only its station's live frames tell how far off it is.
  const Duration off = age.most || !station.clock
                           ? age.least + age.in_link - delay
                           : station.clock->stamp + (steady - station.clock->read_at) - now;
  if ((too_early || too_old) && (plain || clock_.is_confirmed(now, steady))) {
    wire::FrameRecord record{station.id, placement->slot, configuration->tag, 0, frame, proof};
    if (file_by_birth(now, record, off)) return save_extra(now, {station, configuration, record, origin});
    if (too_early) return refuse(station, origin);
  }
  if (too_old && keeps_doubts_ && !plain && !clock_.is_confirmed(now, steady))
    return;  // Stores would refuse it.
  if (plain && early) return void(early_.emplace(stamp, keep(now, early_bytes_, configuration, frame, age)));
  if (early || verdict == StampVerdict::in_doubt || (!plain && (must_wait || (!sure && suspect)))) return;

  const bool marked = far || suspect || (sure && verdict != StampVerdict::right);
  const std::uint16_t delay_ms =
      marked ? wire::delay_of_wrong_clock : delay_to_record(telling_delay(delay, age, settings_.wait));
  // The stores may refuse a stuck clock's frames for good, and that mustn't hold up every restart.
  const bool is_awaited = plain && !page_ && !(live && marked);
  const Arrival arrival{
      station,
      configuration,
      {station.id, placement->slot, configuration->tag, delay_ms, frame, proof},
      origin,
      marked ? std::optional(off) : std::nullopt,
      is_awaited ? std::optional((steady - age.least) / read_at_step * read_at_step) : std::nullopt};
  const bool between_slots = placement->past_slot > 0us;
  // A wrong stamp stays unused when time has caught up with it.
  const bool usable =
      !far && !is_outrun && (live || !marked) && !between_slots && !age.archive_only && !is_doubtful;
  if (!placement->on_grid && is_too_fast(station, configuration->shape)) {
    refuse(station, origin);
  } else if (!placement->on_grid && !between_slots) {
    complain(Reason::stamp_off_grid);
    save_extra(now, arrival);
  } else if (SlotCopies* copies = usable ? station.copies_of(placement->slot, current) : nullptr) {
    if (live)
      station.note_live_frame(*configuration, placement->slot, current, may_be_on_time(placement->slot));
    if (live && copies->passed == 0)
      station.metrics.add(frame, placement->time_quality, delay, may_be_on_time(placement->slot));
    take_recent(now, arrival, *copies);
  } else {
    save_extra(now, arrival);
  }
}

// By whole seconds, so that frames keep their spacing and both paths choose the same slot. A locked clock is
// wrong by whole seconds, and its frames so get their true time.
bool Intake::file_by_birth(Instant now, wire::FrameRecord& record, Duration lead) const {
  constexpr Duration lead_of_own_clock_max = 100ms;
  record.slot -= std::chrono::ceil<std::chrono::seconds>(lead - lead_of_own_clock_max).count() *
                 settings_.rate.per_second;
  record.delay_ms = wire::delay_of_moved_frame;
  const Duration delay = now - settings_.rate.time_of(record.slot);
  return keeps_doubts_ && delay >= -wire::feed_early_max && delay <= stamp_age_max;
}

// Whether its frames between slots must be refused, so that those on them are sure of their room.
bool Intake::is_too_fast(Station& station, frames::FrameShape shape) const {
  if (shape.data_rate <= settings_.rate.per_second) return false;
  const std::size_t frames_a_slot =
      (shape.data_rate + settings_.rate.per_second - 1) / settings_.rate.per_second;
  const bool past_limits = shape.bytes * frames_a_slot > frames::slot_bytes_max;
  // Earlier releases would read them as conflicts with the slot's own frame.
  if (!past_limits && (shape.data_rate > grid::station_rate_max ? keeps_doubts_ : upgraded_)) return false;
  if (!std::exchange(station.warned_of_rate, true)) {
    log::warn("station {} sends {} frames a second, and those between the site's timestamps are refused: {}",
              station.id, shape.data_rate,
              past_limits ? fmt::format("the limit is {} bytes a timestamp", frames::slot_bytes_max)
                          : "they are kept once `meridian upgrade` has been run");
  }
  return true;
}

Intake::Unjudged Intake::keep(Instant now, std::size_t& bytes, const frames::ConfigurationPtr& configuration,
                              ByteView frame, const FrameAge& age) {
  bytes += sizeof(Unjudged) + frame.size();
  Unjudged kept{configuration, {frame.begin(), frame.end()}, age, host_.steady_time(), {}, page_};
  if (log_ && !kept.page) kept.page = log_->append(now, kept);
  return kept;
}

void Intake::take_again(Instant now, std::size_t& bytes, Unjudged kept) {
  bytes -= sizeof(Unjudged) + kept.frame.size();
  const Duration waited =
      kept.read_at ? std::max(now - *kept.read_at, 0us) : host_.steady_time() - kept.since;
  kept.age.least += waited;
  *kept.age.most += waited;
  Station& station = find_plain_(kept.configuration->station);
  page_ = std::move(kept.page);
  take(now, station, kept.configuration, kept.frame, {}, false, kept.age, {station.id});
  page_.reset();
}

void Intake::review_clock(Instant now, std::span<const std::unique_ptr<Station>> stations) {
  const Duration steady = host_.steady_time();
  if (log_) log_->tick();
  clock_.review(now, steady, feed_.reaches_a_cell(now), stations);
  for (int count = 0; count < judged_at_once_max && !early_.empty() && early_.begin()->first <= now; ++count)
    take_again(now, early_bytes_, std::move(early_.extract(early_.begin()).mapped()));
  if (!clock_.is_sure(now, steady)) return;
  for (int count = 0; count < judged_at_once_max && !unjudged_.empty() && unjudged_.front().since < steady;
       ++count) {
    Unjudged kept = std::move(unjudged_.front());
    unjudged_.pop_front();
    take_again(now, unjudged_bytes_, std::move(kept));
  }
}

void Intake::take_recent(Instant now, const Arrival& arrival, SlotCopies& copies) {
  if (copies.passed == 0) {
    pass_on(now, arrival, copies);
    save(now, arrival);
    return;
  }
  const std::uint64_t fingerprint = fingerprint_of(arrival.record);
  if (std::ranges::count(copies.fingerprints, fingerprint) == 0) {
    if (arrival.station.signing == grid::Signing::ed25519) return check_rival(now, arrival, copies);
    if (arrival.station.signing == grid::Signing::mac) return sift_mac_rival(now, arrival, copies);
    if (copies.passed < wire::feed_copies_max) pass_on(now, arrival, copies);
  }
  save_extra(now, arrival);
}

// A bad tag proves a forgery. A good one proves nothing, as every concentrator could have made it, so it
// shuts no later frame out.
void Intake::sift_mac_rival(Instant now, const Arrival& arrival, SlotCopies& copies) {
  const frames::Verifier& verifier = rivals_.verifier();
  const bool checkable = !verifier.lacks_key_for(arrival.record);
  if (checkable && verifier.verify(*arrival.configuration, arrival.record))
    return refuse(arrival.station, arrival.origin);
  if (copies.passed < wire::feed_mac_copies_max) pass_on(now, arrival, copies);
  checkable && !std::exchange(copies.proved, true) ? save(now, arrival) : save_extra(now, arrival);
}

void Intake::check_rival(Instant now, const Arrival& arrival, const SlotCopies& copies) {
  if (copies.proved) return refuse(arrival.station, arrival.origin);
  last_rival_at_ = now;
  if (!rivals_.add(arrival.origin, arrival.configuration, arrival.record)) count(over_limit_);
  host_.wake_by(now);
}

void Intake::on_verdict(Instant now, const RivalChecker::Rival& rival, bool genuine) {
  Station* station = find_(rival.origin.station);
  if (station == nullptr) return;
  const Arrival arrival{*station, rival.configuration, rival.record(), rival.origin};
  SlotCopies* copies = station->copies_of(rival.slot, settings_.rate.at_or_before(now));
  // A repeat of the genuine frame may have come while that was in check.
  const bool repeat =
      copies != nullptr && std::ranges::count(copies->fingerprints, fingerprint_of(arrival.record)) > 0;
  if (!genuine && !repeat) return refuse(*station, rival.origin);
  if (repeat || copies == nullptr || copies->passed >= wire::feed_copies_max) return save_extra(now, arrival);
  copies->proved = true;
  pass_on(now, arrival, *copies);
  save(now, arrival);
}

void Intake::use_configuration(const Arrival& arrival) {
  Station& station = arrival.station;
  if (station.configuration_frame && station.announced == arrival.record.config) return;
  station.announced = arrival.record.config;
  station.configuration_frame = SharedBytes(arrival.configuration, &arrival.configuration->frame);
  feed_.announce(arrival.configuration);
}

void Intake::pass_on(Instant now, const Arrival& arrival, SlotCopies& copies) {
  if (copies.passed < wire::feed_copies_max)
    copies.fingerprints[copies.passed] = fingerprint_of(arrival.record);
  ++copies.passed;
  use_configuration(arrival);
  feed_.add(now, arrival.record, may_be_on_time(arrival.record.slot));
  taps_.add(*arrival.configuration, arrival.record);
}

void Intake::save_extra(Instant now, const Arrival& arrival) {
  const bool has_share = arrival.origin.link == 0 || arrival.station.frames_held < Station::extra_held_max;
  const int frames_a_slot = frames::frames_a_slot(arrival.configuration->shape.data_rate, settings_.rate);
  has_share&& arrival.station.pay_for_extra_frame(frames_a_slot)
      ? save(now, arrival)
      : pass_over(over_limit_, arrival.station, arrival.origin);
}

// A frame that isn't taken goes unmentioned in receipts, and so its station resends it.
void Intake::save(Instant now, const Arrival& arrival) {
  // A plain device can't resend, so its frames may take all the room that there is, for as long as need be.
  const bool plain = arrival.origin.link == 0;
  const bool fresh = arrival.record.delay_ms * 1ms <= wire::feed_resend_span_least &&
                     now - settings_.rate.time_of(arrival.record.slot) < wire::feed_late_max;
  const bool can_save = replicator_.can_save(arrival.station.id);
  const bool has_share = plain || ((can_save || fresh) && arrival.station.frames_held < Station::held_max);
  if (!has_share || backlog_bytes() >= backlog_bytes_max)
    return pass_over(turned_away_, arrival.station, arrival.origin);
  use_configuration(arrival);
  if (!plain && !can_save) {
    if (waiting_.bytes() >= waiting_bytes_max) return count(turned_away_);
    waiting_.add(now, arrival.origin, arrival.station.configuration_frame, arrival.record);
  } else {
    const SharedBytes& configuration = arrival.station.configuration_frame;
    const Held held{arrival.origin, fresh && can_save ? std::optional(now) : std::nullopt,
                    arrival.lead,   {},
                    page_,          arrival.read_at};
    const bool is_taken =
        replicate(now, arrival.record, configuration,
                  fresh ? archive::Urgency::live : archive::Urgency::backfill, held) ||
        (plain && second_tries_.add(host_.steady_time(), held, configuration, arrival.record));
    if (!is_taken) return pass_over(turned_away_, arrival.station, arrival.origin);
  }
  ++arrival.station.frames_held;
  if (arrival.read_at) ++unsaved_[*arrival.read_at];
  if (StationLink* link = link_of(arrival.station, arrival.origin)) link->hold(arrival.origin.sequence);
}

bool Intake::replicate(Instant now, const wire::FrameRecord& record, const SharedBytes& configuration,
                       archive::Urgency urgency, const Held& held) {
  if (free_tickets_.empty()) {
    free_tickets_.push_back(tickets_.size());
    tickets_.emplace_back();
  }
  const archive::Ticket ticket = free_tickets_.back();
  if (!replicator_.add_frame(now, record, configuration, urgency, ticket)) return false;
  free_tickets_.pop_back();
  tickets_[ticket] = held;
  return true;
}

void Intake::see_to_waiting(Instant now, bool may_offer) {
  second_tries_.offer_due(host_.steady_time(), [&](const SecondTries::Frame& frame) {
    Reader record(frame.record);
    return replicate(now, wire::read_frame_record(record), frame.configuration, archive::Urgency::backfill,
                     frame.held);
  });
  while (const auto frame = waiting_.take_due(now)) {
    const Origin origin = frame->origin;
    Reader record(frame->record);
    if (may_offer && replicator_.can_save(origin.station) &&
        replicate(now, wire::read_frame_record(record), frame->configuration, archive::Urgency::live,
                  {origin, now})) {
      continue;
    }
    count(turned_away_);
    Station* station = let_go(origin);
    if (StationLink* link = station != nullptr ? link_of(*station, origin) : nullptr)
      link->release(origin.sequence);
  }
}

// A plain device can't resend. And any station would drop a frame that is too old, which a wrong stamp can
// make it seem at once: only the stores know how far back they keep frames.
bool Intake::try_again(Instant now, const archive::Receipt& receipt, Held held) {
  const Duration steady = host_.steady_time();
  Reader reader(receipt.record);
  wire::FrameRecord record = wire::read_frame_record(reader);
  held.live_since.reset();
  held.first_refused = held.first_refused.value_or(steady);
  const std::optional<Duration> lead =
      receipt.outcome == archive::Outcome::too_old ? std::exchange(held.lead, {}) : std::nullopt;
  const bool has_hope = lead ? file_by_birth(now, record, *lead)
                             : receipt.outcome == archive::Outcome::try_later && held.origin.link == 0 &&
                                   steady - *held.first_refused < refused_for_max;
  return has_hope && second_tries_.add(steady, held, receipt.configuration, record);
}

Station* Intake::let_go(Origin origin) {
  Station* station = find_(origin.station);
  if (station != nullptr) station->frames_held = std::max(station->frames_held - 1, 0);
  return station;
}

void Intake::pass_over(node::Metric& outcome, Station& station, Origin origin) {
  count(outcome);
  if (origin.link == 0) ++station.frames_lost;
}

void Intake::refuse(Station& station, Origin origin) {
  pass_over(refused_, station, origin);
  if (StationLink* link = link_of(station, origin)) link->refuse(origin.sequence);
}

// The only place that acknowledges a frame.
void Intake::on_receipts(Instant now, std::span<const archive::Receipt> receipts) {
  has_news_ = true;
  answered_.clear();
  for (const archive::Receipt& receipt : receipts) {
    if (const Station* station = find_(tickets_[receipt.ticket].origin.station)) {
      prefetch_object(*answered_.emplace_back(station));
    }
  }
  for (const Station* station : answered_) {
    if (station->link) station->link->prefetch_for_answer();
  }
  for (const archive::Receipt& receipt : receipts) {
    const Held held = std::move(tickets_[receipt.ticket]);
    const Origin origin = held.origin;
    const std::optional<Instant> live_since = held.live_since;
    free_tickets_.push_back(receipt.ticket);
    const Duration took = std::max(now - live_since.value_or(now), 0us);
    if (live_since) tempo_.note_save(took);
    if (receipt.outcome != archive::Outcome::saved && try_again(now, receipt, held)) continue;
    if (held.read_at && --unsaved_.at(*held.read_at) == 0) unsaved_.erase(*held.read_at);
    Station* station = let_go(origin);
    if (station == nullptr) continue;
    StationLink* link = link_of(*station, origin);
    if (receipt.outcome == archive::Outcome::saved) {
      count(saved_);
      const bool in_time = live_since && took < report_overdue;
      if (link != nullptr)
        link->acknowledge(origin.sequence, now + (in_time ? report_within - took : report_gathering));
    } else if (receipt.outcome == archive::Outcome::try_later) {
      pass_over(over_limit_, *station, origin);
      if (link != nullptr) link->release(origin.sequence);
    } else {
      refuse(*station, origin);
    }
  }
}

// Keyed, so that nobody can make a forgery that passes for a repeat of the genuine frame, or the reverse.
std::uint64_t Intake::fingerprint_of(const wire::FrameRecord& record) const {
  std::array<std::uint64_t, 2> key = fingerprint_key_;
  key[1] ^= record.config;
  for (const ByteView part : {record.frame, record.proof}) {
    std::uint64_t hash = 0;
    crypto_shorthash(reinterpret_cast<std::uint8_t*>(&hash), part.data(), part.size(),
                     reinterpret_cast<const std::uint8_t*>(key.data()));
    key[0] ^= hash;
  }
  return key[0];
}

}  // namespace meridian::concentrator
