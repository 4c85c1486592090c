#include "station/sender.hpp"

#include <algorithm>
#include <map>

#include "station/audit.hpp"
#include "station/paths.hpp"
#include "wire/frame_feed.hpp"

namespace meridian::station {
namespace {

constexpr int datagrams_lost_max = 8;  // In a row, so each after the long wait for a later one.
// A lone path that is cut off from the estimators goes on acknowledging until it notices. So many settled
// frames are kept, to be repeated on the next path for corrections.
constexpr std::size_t lone_path_frames_kept = 120;
constexpr std::size_t in_flight_max = 4096;
constexpr std::ptrdiff_t resend_scan_max = 100'000;  // For each receipt, so that a long spool stalls nothing.
constexpr Duration wish_patience = 1s;
// A lost datagram this young can still make a correction, so it doesn't queue behind a backlog.
constexpr Duration fresh_loss_age_max = 300ms;
// A concentrator hangs up at over four configurations a second, and live frames may need some of those.
constexpr Duration old_configuration_interval = 500ms;
constexpr Duration audit_interval = 1s;
constexpr Duration audit_patience = 5s;
// A refused frame, or one with no slot, can't pass an audit. It may be forged, so it is resent only when no
// estimate can use it.
constexpr Duration unauditable_resent_after = wire::feed_late_max + 1s;
// A station with a single concentrator offers it a frame that has failed its audit again after each of these,
// and on every new connection. So frames that can never pass multiply its traffic only a few times.
constexpr std::array<Duration, 5> offered_again_after{0s, 8s, 1min, 10min, 1h};
constexpr std::size_t boots_remembered = 8;
constexpr std::size_t fresh_losses_max = 4;  // For each receipt.

bool contains(const std::vector<wire::SequenceRange>& ranges, Sequence sequence) {
  return std::ranges::any_of(
      ranges, [&](const auto& range) { return range.first <= sequence && sequence < range.end; });
}

Duration drift_until(const ToldTime& told, Duration clock) {
  constexpr int drift_divisor = 10'000;  // A free-running crystal errs by up to 100 ppm.
  return std::chrono::abs(clock - told.at.time) / drift_divisor;
}

bool agree(Instant stamp, Instant read_at, const Birth& birth, Duration slack = {}) {
  return stamp <= read_at + wire::feed_early_max + slack &&
         stamp >= read_at - birth.doubt_ms * 1ms - wire::feed_late_max - slack;
}

// A frame that was read before any concentrator had told the time was judged only by the machine's clock.
Birth corrected(Birth birth, Instant stamp, const ToldTime& told) {
  constexpr Duration telling_time_max = 250ms;
  const Instant read_at = told.time_at(birth.latest.time);
  const Duration slack = telling_time_max + drift_until(told, birth.latest.time);
  if (birth.disputed && std::chrono::abs(read_at - *birth.disputed) <= slack) return birth;
  birth.disputed = agree(stamp, read_at, birth, slack) ? std::nullopt : std::optional(read_at);
  return birth;
}

// `was_told` the time, in the boot of its birth.
wire::LinkTiming timing_of(const Birth& birth, bool was_told, Instant now, ClockReading clock) {
  constexpr std::int64_t ms_max = std::numeric_limits<std::uint32_t>::max();
  // After a boot, or on another machine, nothing is known of a frame's age but for a disputed one's.
  const bool same_boot = birth.latest.boot == clock.boot;
  const Duration age = same_boot        ? clock.time - birth.latest.time
                       : birth.disputed ? now - *birth.disputed
                                        : 0us;
  const bool bounded = (same_boot || birth.disputed) && age / 1ms < ms_max;
  const std::uint32_t doubt_ms = !bounded     ? (was_told ? ms_max : wire::link_age_unchecked)
                                 : !same_boot ? wire::link_age_by_time_of_day
                                 : birth.doubt_ms == wire::link_age_by_time_of_day ? 0
                                                                                   : birth.doubt_ms;
  return {clock.time, static_cast<std::uint32_t>(std::clamp<std::int64_t>(age / 1ms, 0, ms_max)), doubt_ms,
          birth.archive_only};
}

}  // namespace

// Tracks each frame from its submission to its outcome.
class Sender::State final : Paths::Owner {
 public:
  State(Links& links, Spool& spool, Observer observer, const SenderOptions& options)
      : links_(links),
        spool_(spool),
        observer_(std::move(observer)),
        datagrams_(options.datagrams),
        clock_(options.clock),
        prove_anew_(options.prove_anew),
        paths_(links, *this, options),
        first_(spool.first()) {
    for (Sequence sequence = spool.next_kept(first_); sequence < spool.end();
         sequence = spool.next_kept(sequence + 1))
      progress_.add(sequence, {});
    unsettled_ = progress_.size();
  }

  void set_configuration(const frames::StationConfiguration& configuration) {
    config_ = configuration.tag;
    spool_.add_configuration(configuration.tag, configuration.frame);
  }

  // With fewer paths, a frame may have enough answers already.
  void settle_answered(Instant now) {
    for (const auto& [sequence, progress] : progress_.all()) {
      if (progress) settle_if_answered(now, sequence);
    }
    offer_all_again();
    release_settled(now);
  }

  void on_tick(Instant now) {
    paths_.on_tick(now);
    while (!to_offer_again_.empty() && to_offer_again_.begin()->first <= paths_.clock())
      doubt(to_offer_again_.extract(to_offer_again_.begin()).mapped());
    if (to_offer_again_.size() > 2 * progress_.size())
      std::erase_if(to_offer_again_,
                    [this](const auto& waiting) { return progress_of(waiting.second) == nullptr; });
    if (doubted_ > 0) paths_.want_a_spare();
    if (paths_.clock() >= audit_due_) audit_ ? close_audit({}) : begin_audit();
  }

  void on_greeted(const Path& path) override {
    const NodeId concentrator = path.concentrator;
    offer_all_again();
    if (clock_) links_.send(concentrator, encode(wire::LinkWish{wire::link_offer_of_timing}));
    links_.send(concentrator, encode(wire::LinkWish{wire::link_offer_of_vouchers}));
    links_.send(concentrator, encode(wire::LinkWish{0}));
  }

  void submit(Instant now, Slot slot, ByteView frame, ByteView proof, bool live,
              const std::optional<Birth>& birth) {
    MERIDIAN_CHECK(config_.has_value());
    paths_.call_the_roll_if_due(now);
    const Sequence sequence = spool_.end();
    progress_.add(sequence, {});
    ++unsettled_;
    for (Path& path : paths_.all()) {
      if (live && path.live)
        transmit(now, path, {sequence, wire::FrameWay::live, *config_, frame, proof}, birth);
    }
    spool_.append(slot, *config_, frame, proof, birth);
    if (sequence >= first_ + frames_kept()) release_if_settled(sequence - frames_kept());
    release_settled(now);
  }

  void on_message(Instant now, NodeId concentrator, ByteView message) {
    Path* path = paths_.find(concentrator);
    if (path == nullptr || path->phase < Path::Phase::greeting) return;
    if (message.size() == 1 && message[0] == wire::LinkProbe::kind) return paths_.on_echo(now, *path);
    try {
      if (kind_of(message) == wire::LinkStandby::kind)
        return paths_.on_standby(now, *path, decode<wire::LinkStandby>(message).state);
      if (path->phase == Path::Phase::standing_by) return;
      if (kind_of(message) == wire::LinkClockWanted::kind && clock_)
        return on_clock_wanted(*path, decode<wire::LinkClockWanted>(message).now);
      if (kind_of(message) == wire::LinkVouched::kind)
        return on_vouched(*path, decode<wire::LinkVouched>(message));
      // From a concentrator of release 0.5, whose word is all that it has to give.
      if (kind_of(message) == wire::LinkAudited::kind)
        return on_vouched(*path, {decode<wire::LinkAudited>(message).salt});
      Reader reader(message);
      if (reader.read<std::uint8_t>() != wire::LinkReceipt::kind) throw Malformed("not a receipt");
      reader(receipt_);
      if (std::max({receipt_.saved.size(), receipt_.refused.size(), receipt_.held.size()}) >
          wire::link_ranges_max) {
        throw Malformed("a receipt has too many ranges");
      }
    } catch (const Malformed&) {
      links_.hang_up(concentrator);
      paths_.on_disconnected(concentrator);
      return;
    }
    paths_.on_receipt(now, *path, receipt_.state);
    read_receipt(now, *path);
    if (may_resend_on(*path)) use_credit(now, *path, receipt_.resend_credit);
    release_settled(now);
  }

  [[nodiscard]] std::optional<Instant> dispute(Instant stamp, Instant read_at, const Birth& birth) const {
    if (agree(stamp, read_at, birth)) return std::nullopt;
    const ToldTime* told = told_in(birth.latest.boot);
    if (told == nullptr) return read_at;
    const Instant time = told->time_at(birth.latest.time);
    return agree(stamp, time, birth, drift_until(*told, birth.latest.time)) ? std::nullopt
                                                                            : std::optional(time);
  }

  std::vector<ToldTime>& told_times() { return told_; }

  int send_backfill(Instant now) {
    int sent = 0;
    for (Path& path : paths_.all()) {
      if (const int credit = std::exchange(path.credit, 0); may_resend_on(path))
        sent += resend(now, path, credit);
    }
    return sent;
  }

  void prefetch(Depth depth) {
    if (depth == Depth::object) return prefetch_object(*this);
    if (depth == Depth::parts) progress_.prefetch();
    paths_.prefetch(depth);
  }

  bool defers_backfill = false;

  Paths& paths() { return paths_; }
  [[nodiscard]] std::size_t unsettled() const { return unsettled_; }

 private:
  struct Progress {
    PathSet answered = 0;
    PathSet in_flight = 0;
    bool refused : 1 = false;
    bool settled : 1 = false;
    bool repeat : 1 = false;
    // It was settled on one concentrator's word. It is kept until three stores sign for it, or a second
    // concentrator answers for it as on two paths.
    bool is_unproven : 1 = false;
    bool awaits_audit : 1 = false;
    bool is_doubted : 1 = false;  // It has failed one, and is being resent.
    std::uint8_t audits_failed = 0;

    [[nodiscard]] bool may_go() const { return settled && !is_unproven; }
  };

  void await_audit(Sequence sequence) {
    progress_of(sequence)->awaits_audit = true;
    audit_cursor_ = std::min(audit_cursor_, sequence);
  }

  void begin_audit() {
    audit_due_ = paths_.clock() + audit_interval;
    const auto path = std::ranges::find_if(
        paths_.all(), [](const Path& one) { return one.live && one.phase == Path::Phase::open; });
    if (path == paths_.all().end() || audit_cursor_ >= spool_.end()) return;
    std::optional<Audit> audit;
    audit_leaves_some_ = false;
    for (auto& [sequence, progress] : progress_.from(audit_cursor_) | std::views::take(resend_scan_max)) {
      if (!audit) audit_cursor_ = sequence;
      if (!progress || !progress->awaits_audit) continue;
      const SpooledFrame* frame = spool_.read(sequence);
      if (frame == nullptr || frame->slot <= 0 || progress->refused) {
        fail_audit_of(sequence, unauditable_resent_after);
        continue;
      }
      if (!audit) audit.emplace(path->concentrator);
      audit_leaves_some_ = !audit->add(sequence, *frame);
      if (audit_leaves_some_) break;
    }
    if (!audit) return;
    links_.send(path->concentrator, encode(audit->request()));
    audit_ = std::move(audit);
    audit_due_ = paths_.clock() + audit_patience;
  }

  void on_vouched(const Path& path, const wire::LinkVouched& answer) {
    if (audit_ && audit_->concentrator() == path.concentrator && audit_->request().salt == answer.salt)
      close_audit(answer.vouchers);
  }

  void close_audit(std::span<const wire::Voucher> vouchers) {
    const Audit audit = std::exchange(audit_, {}).value();
    audit_due_ = paths_.clock() + (audit_leaves_some_ ? 0s : audit_interval);
    const std::vector<bool> is_vouched_for = audit.vouched_for(paths_.station(), vouchers, links_);
    for (std::size_t index = 0; index < audit.frames().size(); ++index)
      is_vouched_for[index] ? end_audit_of(audit.frames()[index]) : fail_audit_of(audit.frames()[index]);
  }

  void fail_audit_of(Sequence sequence, Duration least_wait = {}) {
    Progress* progress = progress_of(sequence);
    if (progress == nullptr || !progress->awaits_audit) return;
    progress->awaits_audit = false;
    const std::size_t failed = paths_.has_several() ? 0 : progress->audits_failed;
    const bool has_a_turn = failed < offered_again_after.size();
    progress->audits_failed += has_a_turn && !paths_.has_several() ? 1 : 0;
    to_offer_again_.emplace(
        has_a_turn ? paths_.clock() + std::max(least_wait, offered_again_after[failed]) : Duration::max(),
        sequence);
  }

  // A new connection may be to a new program, or another concentrator may have been listed.
  void offer_all_again() {
    std::erase_if(to_offer_again_, [this](const auto& waiting) {
      const Progress* progress = progress_of(waiting.second);
      if (progress != nullptr && progress->audits_failed == 0) return false;
      doubt(waiting.second);
      return true;
    });
    if (paths_.has_several()) return;
    for (auto& [sequence, progress] : progress_.from(0)) {
      if (progress) progress->audits_failed = 0;
    }
  }

  void doubt(Sequence sequence) {
    Progress* progress = progress_of(sequence);
    if (progress == nullptr || !progress->is_unproven) return;
    // A frame whose stamp the station itself disbelieves may be filed under another time, so that no store
    // can sign for it.
    const SpooledFrame* frame = paths_.has_several() || progress->refused ? nullptr : spool_.read(sequence);
    if (frame != nullptr && (frame->slot <= 0 || (frame->birth && frame->birth->disputed)))
      return end_audit_of(sequence);
    set_doubted(*progress, true);
    for (Path& path : paths_.all()) path.resend_cursor = std::min(path.resend_cursor, sequence);
  }

  void set_doubted(Progress& progress, bool is_doubted) {
    doubted_ += (is_doubted ? 1 : 0) - (progress.is_doubted ? 1 : 0);
    progress.is_doubted = is_doubted;
  }

  void end_audit_of(Sequence sequence) {
    Progress* progress = progress_of(sequence);
    if (progress == nullptr) return;
    progress->is_unproven = progress->awaits_audit = false;
    set_doubted(*progress, false);
    if (sequence + frames_kept() < spool_.end()) release_if_settled(sequence);
  }

  [[nodiscard]] bool may_resend_on(const Path& path) const {
    return path.live || (doubted_ > 0 && (paths_.good() & paths_.bit_of(path)) != 0);
  }

  // Null once the spool has let go of the frame.
  Progress* progress_of(Sequence sequence) { return progress_.find(sequence); }

  [[nodiscard]] const ToldTime* told_in(std::uint32_t boot) const {
    const auto found = std::ranges::find(told_, boot, [](const ToldTime& told) { return told.at.boot; });
    return found != told_.end() ? &*found : nullptr;
  }

  // Nothing for a frame that isn't sound.
  std::optional<Instant> stamp_of(const wire::LinkFrame& frame) {
    try {
      if (!time_base_ || time_base_->first != frame.config)
        time_base_ = {frame.config,
                      c37118::decode_configuration(spool_.configuration(frame.config)).time_base};
    } catch (const Malformed&) {
      return std::nullopt;
    }
    const std::optional<c37118::Header> header = c37118::read_header(frame.frame);
    return header ? std::optional(c37118::time_of(header->stamp, time_base_->second)) : std::nullopt;
  }

  void on_clock_wanted(Path& path, Instant time) {
    if (time < Instant{} || time > Instant{} + std::chrono::years{1000})
      throw Malformed("a time is out of range");
    const ClockReading clock = clock_();
    std::erase_if(told_, [&](const ToldTime& told) { return told.at.boot == clock.boot; });
    if (told_.size() >= boots_remembered) told_.erase(told_.begin());
    told_.push_back({time, clock});
    path.takes_timing = true;
    links_.send(path.concentrator, encode(wire::LinkClock{clock.time}));
  }

  void on_connection_lost(const Path& path) override {
    if (audit_ && audit_->concentrator() == path.concentrator) {
      audit_.reset();
      audit_due_ = paths_.clock();
    }
    for (const Path::InFlight& frame : path.in_flight) give_up(path, frame.sequence);
  }

  // It may have been banned, so its word no longer counts.
  void on_path_removed(const Path& path) override {
    for (auto& [sequence, progress] : progress_.from(0)) {
      if (progress) progress->answered &= ~paths_.bit_of(path);
    }
  }

  void on_lone_path_cut_off() override {
    const Sequence end = spool_.end();
    for (auto& [sequence, progress] : progress_.from(end - std::min<Sequence>(end, lone_path_frames_kept))) {
      if (progress) progress->repeat = true;
    }
  }

  void transmit(Instant now, Path& path, wire::LinkFrame frame, const std::optional<Birth>& birth) {
    constexpr std::size_t datagram_payload_max = 1300;
    if (path.in_flight.size() >= in_flight_max) {
      give_up(path, path.in_flight.front().sequence);
      path.in_flight.erase(path.in_flight.begin());
    }
    if (std::ranges::find(path.configurations, frame.config) == path.configurations.end()) {
      std::shift_right(path.configurations.begin(), path.configurations.end(), 1);
      path.configurations[0] = frame.config;
      links_.send(path.concentrator, encode(wire::LinkConfiguration{spool_.configuration(frame.config)}));
      // A datagram could overtake the configuration.
      path.stream_until = paths_.clock() + 200ms + 2 * path.round_trip;
    }
    const bool as_datagram = path.datagrams_work && frame.way == wire::FrameWay::live &&
                             paths_.clock() >= path.stream_until &&
                             frame.frame.size() + frame.proof.size() <= datagram_payload_max;
    if (as_datagram) frame.way = wire::FrameWay::live_datagram;
    message_.clear();
    Writer writer(message_);
    if (path.takes_timing && birth) {
      const ClockReading clock = clock_();
      const ToldTime* told = told_in(clock.boot);
      const ToldTime* then = birth->latest.boot != clock.boot ? told_in(birth->latest.boot) : nullptr;
      const std::optional<Instant> stamp = then != nullptr ? stamp_of(frame) : std::nullopt;
      const wire::LinkTiming timing =
          timing_of(stamp ? corrected(*birth, *stamp, *then) : *birth, then != nullptr,
                    told != nullptr ? told->time_at(clock.time) : now, clock);
      writer(wire::LinkTimedFrame::kind, wire::LinkTimedFrame{timing, frame});
    } else {
      writer(wire::LinkFrame::kind, frame);
    }
    as_datagram ? links_.send_datagram(path.concentrator, message_)
                : links_.send(path.concentrator, message_);

    progress_of(frame.sequence)->in_flight |= paths_.bit_of(path);
    path.in_flight.push_back({frame.sequence, paths_.fine_clock(now), ++path.frames_sent, as_datagram,
                              frame.way != wire::FrameWay::resent});
    if (!path.unanswered_since) path.unanswered_since = paths_.clock();
  }

  void give_up(const Path& on, Sequence sequence) {
    Progress* progress = progress_of(sequence);
    if (progress == nullptr) return;
    progress->in_flight &= ~paths_.bit_of(on);
    for (Path& path : paths_.all()) path.resend_cursor = std::min(path.resend_cursor, sequence);
  }

  // Only frames in flight on this connection can be answered, whatever ranges the concentrator claims.
  void read_receipt(Instant now, Path& path) {
    std::vector<Sequence> fresh_losses;
    const Duration clock = paths_.fine_clock(now);
    // A path that has plainly failed is dealt with as such, and gets a fresh start.
    const bool judged = path.live && clock - path.last_bad > Path::unanswered_max;
    std::erase_if(path.in_flight, [&](const Path::InFlight& frame) {
      const bool saved = contains(receipt_.saved, frame.sequence);
      const bool answered = saved || contains(receipt_.refused, frame.sequence);
      if (answered || contains(receipt_.held, frame.sequence)) {
        std::uint64_t& latest = path.latest_mentioned[frame.as_datagram ? 1 : 0];
        latest = std::max(latest, frame.order);
        if (frame.as_datagram) path.datagrams_lost = 0;
        if (answered && frame.live && judged) path.note_live_answer(clock - frame.sent);
        if (answered) record_answer(now, path, frame.sequence, saved);
        return answered;
      }
      if (!path.is_lost(frame, clock)) return false;
      if (frame.live && judged) path.note_live_answer(std::nullopt);
      // Without credit the concentrator may have turned it away, which says nothing of datagrams. Nor does
      // one that overflowed its socket while it was silent.
      if (frame.as_datagram && receipt_.resend_credit > 0 && frame.sent >= path.heard_since)
        ++path.datagrams_lost;
      if (frame.as_datagram && clock - frame.sent <= fresh_loss_age_max &&
          fresh_losses.size() < fresh_losses_max) {
        fresh_losses.push_back(frame.sequence);
      }
      give_up(path, frame.sequence);
      return true;
    });
    if (path.datagrams_lost >= datagrams_lost_max && path.datagrams_work)
      path.fall_back_on_stream(paths_.clock());
    // With no backlog, the receipt's own credit serves them.
    if (path.wished <= 1 || !path.live || receipt_.state != wire::ConcentratorState::working) return;
    for (const Sequence sequence : fresh_losses) {
      const Progress* progress = progress_of(sequence);
      if (progress != nullptr && needs_resending(path, *progress)) resend_one(now, path, sequence);
    }
  }

  void record_answer(Instant now, Path& path, Sequence sequence, bool saved) {
    path.unanswered_since.reset();
    Progress* progress = progress_of(sequence);
    if (progress == nullptr) return;
    progress->in_flight &= ~paths_.bit_of(path);
    progress->answered |= paths_.bit_of(path);
    if (progress->settled) {
      if (std::popcount(progress->answered) > 1) return end_audit_of(sequence);
      if (!progress->is_doubted) return;
      set_doubted(*progress, false);
      progress->refused = !saved;
      return await_audit(sequence);
    }
    progress->refused = progress->refused || !saved;
    if (saved && observer_.on_saved) {
      if (const SpooledFrame* frame = spool_.read(sequence))
        observer_.on_saved(now, *frame, path.concentrator);
    }
    settle_if_answered(now, sequence);
  }

  [[nodiscard]] bool needs_resending(const Path& path, const Progress& progress) const {
    const PathSet on_its_way = progress.in_flight & (paths_.good() | paths_.bit_of(path));
    if (progress.is_doubted && on_its_way == 0 &&
        (!paths_.has_several() || (progress.answered & paths_.bit_of(path)) == 0))
      return true;
    if (!path.live) return false;
    const PathSet covered = progress.answered | on_its_way;
    return progress.repeat || (!progress.settled && (covered & paths_.bit_of(path)) == 0 &&
                               std::popcount(covered) < paths_.required());
  }

  auto frames_to_scan(const Path& path) {
    return progress_.from(path.resend_cursor) | std::views::take(resend_scan_max);
  }

  // Up to link_wish_max. Moves the cursor to the first.
  int count_to_resend(Path& path) {
    int count = 0;
    for (const auto& [sequence, progress] : frames_to_scan(path)) {
      count += progress && needs_resending(path, *progress) ? 1 : 0;
      if (count == 0) path.resend_cursor = sequence + 1;
      if (count == wire::link_wish_max) break;
    }
    return count;
  }

  void use_credit(Instant now, Path& path, int credit) {
    // A credit of one is offered unasked. It isn't worth a store's while to begin a long gap with it.
    const bool wished_for = credit > 1 || path.wished == 1;
    if (wished_for) {
      path.wished -= credit;
      path.wish_expires = paths_.clock() + wish_patience;
    }
    if (credit > 1 && defers_backfill) {
      path.credit = credit;
    } else if (credit > 0 && (wished_for || (path.wished <= 0 && count_to_resend(path) == 1))) {
      resend(now, path, credit);
    }
    if (path.wished > 0 && paths_.clock() < path.wish_expires) return;
    path.wished = count_to_resend(path);
    path.wish_expires = paths_.clock() + wish_patience;
    if (path.wished <= 0) return;
    const bool is_urgent = path.wished == wire::link_wish_max && spool_.is_over_half_full();
    links_.send(
        path.concentrator,
        encode(wire::LinkWish{is_urgent ? wire::link_urgent_wish : static_cast<std::uint16_t>(path.wished)}));
  }

  int resend(Instant now, Path& path, int credit) {
    int sent = 0;
    Sequence passed_over = spool_.end();
    for (const auto& [sequence, progress] : frames_to_scan(path)) {
      if (progress && needs_resending(path, *progress)) {
        if (sent == credit || path.in_flight.size() >= in_flight_max ||
            !pay_for_configuration(path, sequence))
          break;
        if (resend_one(now, path, sequence)) {
          ++sent;
        } else {
          passed_over = std::min(passed_over, sequence);
        }
      }
      path.resend_cursor = sequence + 1;
    }
    path.resend_cursor = std::min(path.resend_cursor, passed_over);
    return sent;
  }

  bool pay_for_configuration(Path& path, Sequence sequence) {
    const SpooledFrame* frame = spool_.read(sequence);
    if (frame == nullptr || std::ranges::count(path.configurations, frame->config) > 0) return true;
    if (paths_.clock() < path.may_reconfigure_at) return false;
    path.may_reconfigure_at = paths_.clock() + old_configuration_interval;
    return true;
  }

  // False if the spool can't give it just now.
  bool resend_one(Instant now, Path& path, Sequence sequence) {
    progress_of(sequence)->repeat = false;
    if (const SpooledFrame* frame = spool_.read(sequence)) {
      const std::optional<Bytes> proof = prove_anew_ ? prove_anew_(*frame) : std::nullopt;
      transmit(now, path,
               {sequence, wire::FrameWay::resent, frame->config, frame->frame, proof ? *proof : frame->proof},
               frame->birth);
    } else if (spool_.is_out_of_reach(sequence)) {
      return false;
    } else {
      settle(now, sequence, Outcome::dropped);
      end_audit_of(sequence);
    }
    return true;
  }

  void settle_if_answered(Instant now, Sequence sequence) {
    const Progress& progress = *progress_of(sequence);
    if (std::popcount(progress.answered) < paths_.required()) return;
    settle(now, sequence, progress.refused ? Outcome::refused : Outcome::acknowledged);
  }

  void settle(Instant now, Sequence sequence, Outcome outcome) {
    Progress& progress = *progress_of(sequence);
    if (progress.settled) return;
    progress.settled = true;
    progress.is_unproven = outcome != Outcome::dropped && std::popcount(progress.answered) == 1;
    if (progress.is_unproven) await_audit(sequence);
    --unsettled_;
    if (observer_.on_outcome) {
      static const SpooledFrame unreadable;
      const SpooledFrame* frame = spool_.read(sequence);
      observer_.on_outcome(now, frame != nullptr ? *frame : unreadable, outcome);
    }
    if (sequence + frames_kept() < spool_.end()) release_if_settled(sequence);
  }

  [[nodiscard]] std::size_t frames_kept() const { return paths_.required() == 1 ? lone_path_frames_kept : 0; }

  void release_if_settled(Sequence sequence) {
    const Progress* progress = progress_of(sequence);
    if (progress == nullptr || !progress->may_go()) return;
    progress_.erase(sequence);
    spool_.release(sequence);
  }

  void release_settled(Instant now) {
    const Sequence fits = spool_.first_that_fits();
    Sequence first = spool_.end();
    for (const auto& [sequence, progress] : progress_.all()) {
      if (progress && sequence < fits) settle(now, sequence, Outcome::dropped);
      if (!progress) continue;
      if (sequence >= fits && (!progress->may_go() || sequence + frames_kept() >= spool_.end())) {
        first = sequence;
        break;
      }
      set_doubted(*progress_of(sequence), false);
      progress_.erase(sequence);
    }
    progress_.tidy();
    if (first != first_) spool_.release_before(first_ = first);
  }

  Links& links_;
  Spool& spool_;
  Observer observer_;
  bool datagrams_;
  std::function<ClockReading()> clock_;
  decltype(SenderOptions::prove_anew) prove_anew_;
  std::optional<std::pair<wire::ConfigTag, std::uint32_t>> time_base_;  // The last that was looked up.
  std::vector<ToldTime> told_;                                          // There once any path takes timing.
  Paths paths_;

  std::optional<wire::ConfigTag> config_;
  Sequence first_;             // As in the spool.
  Ledger<Progress> progress_;  // Of the frames that the spool has.
  std::size_t unsettled_ = 0;
  std::multimap<Duration, Sequence> to_offer_again_;  // Those that have failed an audit, by when.
  std::int64_t doubted_ = 0;
  std::optional<Audit> audit_;  // That awaits its answer.
  bool audit_leaves_some_ = false;
  Duration audit_due_{};       // To give that up, or else to begin the next.
  Sequence audit_cursor_ = 0;  // No earlier frame needs one.

  // Shared by all of a thread's stations, which keeps them in the cache.
  static inline thread_local Bytes message_;
  static inline thread_local wire::LinkReceipt receipt_;
};

Sender::Sender(Route route, Links& links, Spool& spool, Observer observer, const SenderOptions& options)
    : state_(std::make_unique<State>(links, spool, std::move(observer), options)) {
  state_->paths().set_route(std::move(route));
}

Sender::~Sender() = default;

void Sender::set_configuration(const frames::StationConfiguration& configuration) {
  state_->set_configuration(configuration);
}
void Sender::submit(Instant now, Slot slot, ByteView frame, ByteView proof, bool live,
                    const std::optional<Birth>& birth) {
  state_->submit(now, slot, frame, proof, live, birth);
}
const std::vector<ToldTime>& Sender::told_times() const { return state_->told_times(); }

void Sender::recall(std::vector<ToldTime> told_times) { state_->told_times() = std::move(told_times); }

std::optional<Instant> Sender::dispute(Instant stamp, Instant read_at, const Birth& birth) const {
  return state_->dispute(stamp, read_at, birth);
}
void Sender::set_route(Instant now, Route route) {
  state_->paths().set_route(std::move(route));
  state_->settle_answered(now);
}
void Sender::renew_connections(Duration spread) { state_->paths().renew_connections(spread); }
void Sender::defer_backfill() { state_->defers_backfill = true; }
int Sender::send_backfill(Instant now) { return state_->send_backfill(now); }
bool Sender::has_backfill_credit() const {
  return std::ranges::any_of(state_->paths().all(), [](const Path& path) { return path.credit > 0; });
}
void Sender::on_tick(Instant now) { state_->on_tick(now); }
void Sender::on_dial_queued(NodeId concentrator) { state_->paths().on_dial_queued(concentrator); }
void Sender::on_connected(Instant /*now*/, NodeId concentrator) {
  state_->paths().on_connected(concentrator);
}
void Sender::on_disconnected(Instant /*now*/, NodeId concentrator) {
  state_->paths().on_disconnected(concentrator);
}
void Sender::on_message(Instant now, NodeId concentrator, ByteView message) {
  state_->on_message(now, concentrator, message);
}
void Sender::prefetch(Depth depth) const { state_->prefetch(depth); }
std::vector<NodeId> Sender::live_paths() const { return state_->paths().live_paths(); }
std::size_t Sender::unsettled() const { return state_->unsettled(); }

}  // namespace meridian::station
