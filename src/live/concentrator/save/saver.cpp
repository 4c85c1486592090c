#include "concentrator/save/saver.hpp"

#include "base/prefetch.hpp"
#include "concentrator/timing/verdict.hpp"
#include "frames/sighting.hpp"

namespace meridian::concentrator {
namespace {

using archive::Outcome;
using archive::Urgency;

constexpr Duration report_within = 64ms;  // Of a frame's arrival.
constexpr Duration report_gathering = wire::link_receipt_interval / 2;
// Past this nothing is gained by hurrying, and more receipts would add to the overload.
constexpr Duration report_overdue = 200ms;
// An overload makes live frames late. As backfill they would be paced, then turned away, and come twice.
constexpr Duration live_age_max = 2s;
// About 15 s of a full region. Buffers and tickets can double it, and a concentrator must stay under 100 MB.
constexpr std::size_t backlog_bytes_max = 32 << 20;
constexpr std::size_t waiting_bytes_max = 8 << 20;
// With a larger backlog, a plain device's live frames or its backfill go by the spool.
constexpr std::size_t plain_live_bytes_max = 8 << 20;
constexpr std::size_t plain_backfill_bytes_max = 1 << 20;
// Several times as long as stores usually take, and it leaves half a second to write and sync.
constexpr Duration spool_after = 400ms;

node::Metric& outcomes(node::Host& host, const char* outcome) {
  return host.metric(node::MetricType::counter, "meridian_concentrator_outcomes_total",
                     "What became of frames on their way to the stores",
                     fmt::format(R"(outcome="{}")", outcome));
}

}  // namespace

Origin origin_of(const SpoolRecord& record) {
  return {record.configuration->station,
          frames::is_sighting(record.frame) ? Origin::Spooled::sighting : Origin::Spooled::frame};
}

Saver::Saver(node::Host& host, const site::SitePtr& site, std::function<Station*(StationId)> find)
    : host_(host),
      rate_(site->settings.rate),
      find_(std::move(find)),
      replicator_(
          host, site,
          [this](Instant now, std::span<const archive::Receipt> receipts) { on_receipts(now, receipts); },
          Tempo::stores_tick),
      saved_(outcomes(host, "saved")),
      refused_(outcomes(host, "refused")),
      over_limit_(outcomes(host, "over_station_limit")),
      turned_away_(outcomes(host, "backlog_full")) {}

void Saver::open_spool(Judge judge, Spool::FreeMemory free_memory) {
  spool_.emplace(host_, std::move(free_memory));
  judge_ = std::move(judge);
}

void Saver::on_stop() {
  if (!spool_) return;
  spool_copies(Duration::max());
  spool_->write_and_sync_all();
}

bool Saver::has_spooled_frames() const {
  const auto was_spooled = [&](const Copy& copy) {
    return copy.ticket && tickets_[*copy.ticket].origin.spooled != Origin::Spooled::no;
  };
  return spool_ && (spool_->has_frames() || std::ranges::any_of(copies_, was_spooled));
}

bool Saver::has_unanswered_backfill() const {
  return std::ranges::any_of(
      copies_, [&](const Copy& copy) { return copy.ticket && !tickets_[*copy.ticket].live_since; });
}

void Saver::save_extra(Instant now, const Judged& frame) {
  // It was paid for as it went in. A long wait's frames come out at once, and no allowance would cover them.
  if (frame.origin.spooled != Origin::Spooled::no) return save(now, frame);
  Station& station = frame.station;
  if (station.frames_held < Station::extra_held_max && station.pay_for_extra_frame(*frame.configuration))
    return save(now, frame);
  if (!frame.origin.is_plain()) return count(over_limit_);
  const wire::FrameRecord& record = frame.record;
  spool({frame.configuration, record.frame, Filing{record.slot, record.delay_ms, frame.lead}}, frame.origin,
        false);
}

bool Saver::has_room_for_extra(const Station& station) {
  return station.frames_held < Station::extra_held_max && station.can_pay_for_extra_frame() &&
         backlog_bytes() < backlog_bytes_max && replicator_.can_save(station.id);
}

// A frame that isn't taken goes unmentioned in receipts, and so its station resends it.
void Saver::save(Instant now, const Judged& frame) {
  Station& station = frame.station;
  const bool fresh = now - rate_.time_of(frame.record.slot) <=
                         (frame.came_live ? live_age_max : wire::feed_resend_span_least) &&
                     !wire::timing_in(frame.record.delay_ms).is_disputed();
  const Urgency urgency = fresh ? Urgency::live : Urgency::backfill;
  if (frame.origin.is_plain()) return save_plain(now, frame, urgency);
  if (station.frames_held >= Station::held_max || backlog_bytes() >= backlog_bytes_max)
    return count(turned_away_);
  const SharedBytes& configuration = station.frame_of(frame.configuration);
  if (replicator_.can_save(station.id)) {
    const Held held{frame.origin, fresh ? std::optional(now) : std::nullopt, frame.lead};
    if (!replicate(now, frame.record, configuration, urgency, held)) return count(turned_away_);
  } else if (fresh && waiting_.bytes() < waiting_bytes_max) {
    waiting_.add(now, frame.origin, configuration, frame.record);
  } else {
    return count(turned_away_);
  }
  ++station.frames_held;
  if (StationLink* link = station.link_of(frame.origin)) link->hold(frame.origin.sequence);
}

void Saver::save_plain(Instant now, const Judged& frame, Urgency urgency) {
  const wire::FrameRecord& record = frame.record;
  const Filing filing{record.slot, record.delay_ms, frame.lead};
  const bool live = urgency == Urgency::live;
  frame.station.is_plain = true;
  const bool goes_straight = replicator_.can_save(record.station) &&
                             backlog_bytes() < (live ? plain_live_bytes_max : plain_backfill_bytes_max);
  const std::optional<archive::Ticket> ticket =
      goes_straight ? replicate(now, record, frame.station.frame_of(frame.configuration), urgency,
                                {frame.origin, live ? std::optional(now) : std::nullopt, frame.lead})
                    : std::nullopt;
  if (ticket) {
    spool_->note_configuration(frame.configuration);
    tickets_[*ticket].copy = &copies_.emplace_back(Copy{ticket, host_.steady_time(), frame.configuration,
                                                        copied_frames_.end(), record.frame.size(), filing});
    copied_frames_.push(record.frame);
  } else {
    spool({frame.configuration, record.frame, filing}, frame.origin, true);
  }
}

// A station that is past its allowance may be flooding, so it leaves half of the room to the others.
void Saver::spool(const SpoolRecord& record, Origin origin, bool is_paid_for) {
  if (!is_paid_for && spool_->is_over_half_full()) return lose(over_limit_, origin);
  spool_->is_full() ? lose(turned_away_, origin) : spool_->add(record);
}

void Saver::keep(Station& station, const SpoolRecord& record) {
  station.is_plain = true;
  spool(record, {station.id}, station.pay_for_extra_frame(*record.configuration));
}

bool Saver::take_salvaged(ByteView records, int format) {
  if (format < 1 || format > spool_format) throw Malformed("salvaged frames are of an unknown format");
  if (!spool_ || !spool_->has_room_to_spare()) return false;
  const SpoolFile file = read_spool_file(records, format);
  if (file.bytes_lost > 0) throw Malformed("salvaged frames are damaged");
  for (ByteView rest = file.content; !rest.empty();) {
    const SpoolRecord record = take_spool_record(rest, format, file.configurations);
    if (!is_readable(record)) throw Malformed("a salvaged frame lacks its configuration");
    spool_->add(record);
  }
  return true;
}

std::optional<archive::Ticket> Saver::replicate(Instant now, const wire::FrameRecord& record,
                                                const SharedBytes& configuration, Urgency urgency,
                                                const Held& held) {
  if (free_tickets_.empty()) {
    free_tickets_.push_back(tickets_.size());
    tickets_.emplace_back();
  }
  const archive::Ticket ticket = free_tickets_.back();
  if (!replicator_.add_frame(now, record, configuration, urgency, ticket)) return std::nullopt;
  free_tickets_.pop_back();
  tickets_[ticket] = held;
  if (!free_tickets_.empty()) prefetch_object(tickets_[free_tickets_.back()]);
  return ticket;
}

void Saver::see_to_waiting(Instant now, bool may_offer) {
  while (const auto frame = waiting_.take_due(now)) {
    const Origin origin = frame->origin;
    Reader record(frame->record);
    if (may_offer && replicator_.can_save(origin.station) &&
        replicate(now, wire::read_frame_record(record), frame->configuration, Urgency::live, {origin, now})) {
      continue;
    }
    count(turned_away_);
    Station* station = let_go(origin);
    if (StationLink* link = station != nullptr ? station->link_of(origin) : nullptr)
      link->release(origin.sequence);
  }
}

void Saver::tick(Instant now, int credit) {
  if (!spool_) return;
  spool_copies(host_.steady_time() - spool_after);
  spool_->offer({[this](StationId station) { return replicator_.can_save(station); },
                 [&](const SpoolRecord& record, Spool::Place place) {
                   return take_from_spool(now, record, place, credit);
                 }});
  spool_->tick();
}

void Saver::spool_copies(Duration before) {
  for (; !copies_.empty() && (!copies_.front().ticket || copies_.front().since < before);
       copies_.pop_front()) {
    if (copies_.front().ticket) spool_copy(tickets_[*copies_.front().ticket]);
    copied_frames_.pop(copies_.front().frame_bytes);
  }
}

// Even a full spool takes it, as it is in memory either way.
void Saver::spool_copy(Held& held) {
  const Copy& copy = *std::exchange(held.copy, nullptr);
  const Bytes frame = copied_frames_.copy(copy.frame_at, copy.frame_bytes);
  held.place = spool_->add_taken({copy.configuration, frame, copy.filing});
}

Spool::Answer Saver::take_from_spool(Instant now, const SpoolRecord& record, Spool::Place place,
                                     int& credit) {
  using enum Spool::Answer;
  const frames::StationConfiguration& configuration = *record.configuration;
  if (!replicator_.can_save(configuration.station)) return not_yet;
  if (!record.filing) {
    if (spool_->is_full() && backlog_bytes() >= plain_backfill_bytes_max) return not_yet;
    if (!judge_(now, record)) return not_yet;
    spool_->settle(place);
    return taken;
  }
  credit_wanted_until_ = host_.steady_time() + 1s;  // Which outlasts the reading of the next page.
  const auto& [slot, delay_ms, lead] = *record.filing;
  const bool is_sent =
      credit-- > 0 && replicate(now, {configuration.station, slot, configuration.tag, delay_ms, record.frame},
                                SharedBytes(record.configuration, &configuration.frame), Urgency::backfill,
                                {.origin = origin_of(record), .lead = lead, .place = place});
  return is_sent ? taken : no_room;
}

void Saver::on_receipts(Instant now, std::span<const archive::Receipt> receipts) {
  has_news_ = true;
  for (const archive::Receipt& receipt : receipts) prefetch_object(tickets_[receipt.ticket]);
  // A parcel has each of its stations about three times over.
  for (const archive::Receipt& receipt : receipts.first(receipts.size() / 3)) {
    if (const Station* station = find_(tickets_[receipt.ticket].origin.station)) prefetch_object(*station);
  }
  for (const archive::Receipt& receipt : receipts) {
    const Held held = tickets_[receipt.ticket];
    free_tickets_.push_back(receipt.ticket);
    if (held.copy != nullptr) held.copy->ticket.reset();
    if (held.live_since) tempo_.note_save(std::max(now - *held.live_since - replicator_.added_wait(), 0us));
    const std::optional<Outcome> outcome = receipt.outcome == Outcome::too_old && held.lead
                                               ? file_by_birth(now, receipt, held)
                                               : receipt.outcome;
    if (outcome) held.origin.is_plain() ? answer_plain(*outcome, held) : answer_linked(now, *outcome, held);
  }
}

// A wrong stamp can make a frame seem too old at once, and only the stores know how far back they keep
// frames.
std::optional<Outcome> Saver::file_by_birth(Instant now, const archive::Receipt& receipt, Held held) {
  Reader reader(receipt.record);
  wire::FrameRecord record = wire::read_frame_record(reader);
  const std::optional<Slot> slot = slot_of_birth(now, rate_, record.slot, *std::exchange(held.lead, {}));
  if (!slot) return Outcome::too_old;
  record.slot = *slot;
  record.delay_ms = record.delay_ms == wire::delay_of_unconfirmed_time ? wire::delay_of_unconfirmed_move
                                                                       : wire::delay_of_moved_frame;
  const std::optional<archive::Ticket> ticket =
      replicate(now, record, receipt.configuration, Urgency::backfill, held);
  if (held.copy != nullptr) held.copy->ticket = ticket;
  return ticket ? std::nullopt : std::optional(Outcome::try_later);
}

void Saver::answer_plain(Outcome outcome, Held held) {
  if (outcome == Outcome::try_later) {
    if (held.copy != nullptr && !spool_->is_full()) spool_copy(held);
    if (held.copy != nullptr || !spool_->put_back(held.place)) lose(over_limit_, held.origin);
    return;
  }
  if (held.copy == nullptr) spool_->settle(held.place);
  if (outcome == Outcome::saved) return count(saved_);
  lose(refused_, held.origin, outcome == Outcome::too_old ? Loss::too_old : Loss::over_a_limit);
}

// The only place that acknowledges a frame.
void Saver::answer_linked(Instant now, Outcome outcome, const Held& held) {
  Station* station = let_go(held.origin);
  if (station == nullptr) return;
  StationLink* link = station->link_of(held.origin);
  if (outcome == Outcome::saved) {
    count(saved_);
    const Duration took = std::max(now - held.live_since.value_or(now) - replicator_.added_wait(), 0us);
    const bool in_time = held.live_since && took < report_overdue;
    has_pressing_news_ |= in_time && took > report_within;
    if (link != nullptr)
      link->acknowledge(held.origin.sequence, now + (in_time ? report_within - took : report_gathering));
  } else if (outcome == Outcome::try_later) {
    count(over_limit_);
    if (link != nullptr) link->release(held.origin.sequence);
  } else {
    refuse(*station, held.origin);
  }
}

Station* Saver::let_go(Origin origin) {
  Station* station = find_(origin.station);
  if (station != nullptr) station->frames_held = std::max(station->frames_held - 1, 0);
  return station;
}

void Saver::refuse(Station& station, Origin origin, Loss loss) {
  origin.is_plain() ? lose(refused_, origin, loss) : count(refused_);
  if (StationLink* link = station.link_of(origin)) link->refuse(origin.sequence);
}

void Saver::lose(node::Metric& outcome, Origin origin, Loss loss) {
  count(outcome);
  ++frames_lost_[origin.station];
  if (origin.spooled == Origin::Spooled::frame) ++spool_losses_[{origin.station, loss}];
}

}  // namespace meridian::concentrator
