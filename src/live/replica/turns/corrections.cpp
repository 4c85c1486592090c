#include "replica/turns/corrections.hpp"

#include <algorithm>

#include "grid/cell_model.hpp"

namespace meridian::estimator {
namespace {

using agreement::Key;
using agreement::Value;

constexpr Duration prompt_lead = wire::feed_prompt_lead;
// Late frames are gathered until these times after the slot, so a trickle makes few versions.
constexpr std::array<Duration, 4> late_times{1s, 2500ms, 5s, wire::feed_late_max};
// After a late correction its lane rests this many times as long, so it takes a quarter of a core at most.
constexpr int late_rest_factor = 3;
// An author that has been silent for this long is not just having a slow moment.
constexpr Duration author_silence_max = 300ms;
// A prompt correction can't wait to be sure. Two heartbeats are overdue.
constexpr Duration prompt_author_silence_max = agreement::silence_suspect + agreement::heartbeat_interval;

// The reasons that mean "no usable frame had come", as against a verdict on one that had.
bool means_absent(const estimation::Finding& finding) {
  return finding.subject == estimation::Subject::station && estimation::is_about_delivery(finding);
}

}  // namespace

Corrections::Corrections(node::Host& host, const site::Settings& settings, agreement::Member& member,
                         Intake& intake, OpenSlots& slots, const Bases& bases, const SolverLane::Setup& setup)
    : settings_(settings),
      member_(member),
      intake_(intake),
      slots_(slots),
      bases_(bases),
      usual_(settings.rate),
      prompt_lane_(host.make_worker("correct", 1, node::Priority::normal), setup, 1,
                   [this](Instant now, Key key, const Value& value) {
                     offer(now, key, value);
                     prompt_took_ = std::max(member_.watch().since(prompt_began_at_), prompt_took_ * 7 / 8);
                     advance_prompt();
                   }),
      late_lane_(host.make_worker("correct-late", 1, node::Priority::background), setup, 1,
                 [this](Instant now, Key key, const Value& value) {
                   offer(now, key, value);
                   // Waiting for a core counts too, which is as well: the machine is busy.
                   const Duration took = std::min<Duration>(member_.watch().since(late_began_at_), 300ms);
                   late_rests_until_ = member_.watch().steady() + late_rest_factor * took;
                 }) {}

bool Corrections::on_decided(OpenSlot& open, const wire::EstimateRecord& record,
                             std::span<const estimation::Finding> findings, agreement::Seat author) const {
  if (record.version <= open.decided.version) return true;
  open.decided = {.version = record.version, .known_at = member_.now(), .author = author};
  open.revision_examined = -1;
  const bool ours = author == member_.peers().self() && open.solved_version == record.version;
  if (ours) open.decided.revision = open.solved_revision;
  if (record.model != grid::whole_of(*open.model).hash) return false;

  std::vector<bool>& absent = open.decided.absent;
  absent.resize(open.model->stations.size());
  bool lacks_a_frame = false;
  bool& had_rivals = open.decided.had_rivals;
  for (const estimation::Finding& finding : findings) {
    had_rivals |= finding.reason == estimation::Reason::copies_differ;
    if (!means_absent(finding) || static_cast<std::size_t>(finding.index) >= absent.size()) continue;
    absent[finding.index] = true;
    lacks_a_frame = lacks_a_frame || finding.reason != estimation::Reason::not_due;
  }
  // Findings don't say which differing copies a version had, so only its author can be sure to have them all.
  return ours || (lacks_a_frame && !had_rivals);
}

bool Corrections::is_ours_to_correct(Slot slot, const OpenSlot& open, Duration silence_max) const {
  const DecidedVersion& decided = open.decided;
  if (open.solved_version > decided.version || decided.version == agreement::version_max) return false;
  const agreement::Peers& peers = member_.peers();
  const bool author_is_gone =
      peers.silence_of(decided.author) > silence_max || slot < peers.health(decided.author).floor;
  return (decided.revision || (author_is_gone && !decided.had_rivals)) && member_.fence().covers(slot);
}

// Whether we hold all the frames of the latest version, and more.
bool Corrections::has_more(Slot slot, OpenSlot& open) {
  const DecidedVersion& decided = open.decided;
  const SlotReadings& readings = *open.readings;
  if (readings.revision() == open.revision_examined || readings.revision() == decided.revision ||
      member_.voter().is_proposed({slot, decided.version + 1})) {
    return false;
  }

  // Even our own version is checked station by station: a clock step may have dropped the slot since, and we
  // then gathered it afresh.
  bool more = decided.revision && readings.revision() > *decided.revision;
  bool all = true;
  for (grid::StationIndex station = 0; all && station < std::ssize(decided.absent); ++station) {
    const bool here = readings.has_usable_frame(station);
    more = more || (here && decided.absent[station]);
    all = here || decided.absent[station];
  }
  all = all && (!more || decided.revision || bases_.has_the_authors_frames(open));
  if (!(more && all)) open.revision_examined = readings.revision();
  return more && all;
}

// Promises are gathered during the solve.
Duration Corrections::time_for_a_version() const {
  const Duration round_trip = member_.peers().round_trip();
  return std::max(prompt_took_, round_trip) + round_trip;
}

// It starts as soon as all have come that usually do by the cutoff, and there is another only if more come.
// While copies differ, the second ones would always make another, so the only one waits for the cutoff. That
// is unless the solve is too slow to start there with time to spare, as between sites.
bool Corrections::is_prompt_version_due(Slot slot, OpenSlot& open) {
  const bool is_first = open.decided.version == 1;
  const int absent = open.readings->stations_absent();
  const Instant cutoff = settings_.rate.time_of(slot) + settings_.deadline - prompt_lead + settings_.hop;
  if (member_.now() < cutoff) {
    if (absent > 0 || open.readings->has_rivals()) member_.wake_by(cutoff);
    // One that is still under way at the cutoff would hold up the version with the last frames.
    const bool hinders = absent > 0 && member_.now() + time_for_a_version() > cutoff;
    const bool is_slow = 4 * time_for_a_version() > 3 * (prompt_lead - settings_.hop);
    if (open.readings->has_rivals() && !is_slow) return false;
    return is_first && absent <= usual_.absent() && open.proofs.pending() == 0 && !hinders;
  }
  if (open.proofs.pending() > 0 && member_.now() < cutoff + prompt_lead / 4) {
    member_.wake_by(member_.now() + 2ms);
    return false;
  }
  if (std::exchange(open.cutoff_seen, true)) return is_first;
  usual_.note(slot, absent, 0);
  return true;
}

bool Corrections::has_slack() const {
  return member_.pressure() == wire::Pressure::calm && !member_.peers().most_are_strained();
}

void Corrections::advance_prompt() {
  if (prompt_lane_.busy() || !has_slack()) return;
  for (auto entry = slots_.upper_bound(member_.slot_at(-settings_.deadline)); entry != slots_.end();
       ++entry) {
    auto& [slot, open] = *entry;
    if (open.deferral && open.decided.version > 0 &&
        is_ours_to_correct(slot, open, prompt_author_silence_max))
      intake_.read(slot, open);
    if (open.decided.version > 0 && open.readings &&
        is_ours_to_correct(slot, open, prompt_author_silence_max) && is_prompt_version_due(slot, open) &&
        has_more(slot, open)) {
      prompt_began_at_ = member_.watch().steady();
      return solve_next(prompt_lane_, slot, open);
    }
  }
}

bool Corrections::is_late_version_due(Slot slot, OpenSlot& open) {
  if (open.decided.version == 0) {
    if (open.readings && !open.closed_at && open.overtime_ends) intake_.try_to_close(slot, open, 0us);
    // With no frames at all we were most likely cut off, and another replica may have them.
    return open.closed_at && open.solved_version == 0 &&
           open.readings->stations_absent() < open.readings->stations_due() && member_.fence().covers(slot) &&
           !member_.voter().is_proposed({slot, 1});
  }
  const Instant time = settings_.rate.time_of(slot);
  const auto next = std::ranges::upper_bound(late_times, open.decided.known_at - time);
  if (next == late_times.end() || member_.now() < time + *next ||
      !is_ours_to_correct(slot, open, author_silence_max))
    return false;
  return !open.readings || (open.proofs.pending() == 0 && has_more(slot, open));
}

void Corrections::advance_late() {
  if (late_lane_.busy() || !has_slack() || member_.watch().steady() < late_rests_until_ ||
      !member_.peers().hears_majority())
    return;
  const Slot last = member_.slot_at(-settings_.deadline);
  bool may_recall = true;              // No faster than they are solved.
  for (auto& [slot, open] : slots_) {  // Oldest first: they expire first.
    if (slot > last) return;
    if (may_recall && open.decided.version > 0 && is_ours_to_correct(slot, open, author_silence_max))
      may_recall = !intake_.recall(slot, open);
    if (!is_late_version_due(slot, open)) continue;
    if (!open.readings) {
      // Reading a slot holds up the node's thread for a few milliseconds, so it counts as a turn's work.
      late_rests_until_ = member_.watch().steady() + 30ms;
      return intake_.read(slot, open);
    }
    late_began_at_ = member_.watch().steady();
    return solve_next(late_lane_, slot, open);
  }
}

void Corrections::solve_next(SolverLane& lane, Slot slot, OpenSlot& open) {
  const Key key{slot, open.decided.version + 1};
  member_.voter().prepare(key);
  const auto input = open.begin_solve(key.version);
  lane.solve(key, input);
  bases_.announce(key, *input);
}

void Corrections::offer(Instant now, Key key, const Value& value) {
  member_.advance(now);
  const auto found = slots_.find(key.slot);
  if (found != slots_.end() && found->second.solved_version == key.version)
    member_.voter().offer(key, value, 0);
}

}  // namespace meridian::estimator
