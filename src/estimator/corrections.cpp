#include "estimator/corrections.hpp"

#include <algorithm>
#include <ranges>

namespace meridian::estimator {
namespace {

using agreement::Key;

// The prompt correction takes in what reached a concentrator this long before the deadline.
constexpr Duration prompt_lead = 80ms;
// How much longer than its author the other holder of a slot waits to correct it.
constexpr Duration deputy_delay = 1500ms;
// Late frames are gathered until these times after the slot, so a trickle makes few versions.
constexpr std::array<Duration, 4> late_times{1s, 2500ms, 5s, correction_span};

// The reasons that mean "no usable frame had come", as against a verdict on one that had.
bool means_absent(const estimation::Finding& finding) {
  return finding.subject == estimation::Subject::station && finding.verdict != estimation::Verdict::flagged &&
         finding.reason <= estimation::Reason::stamp_far_from_now;
}

}  // namespace

void Corrections::on_decided(OpenSlot& open, const wire::EstimateRecord& record, agreement::Seat author) const {
  if (record.version <= open.decided.version) return;
  open.decided = {.version = record.version, .known_at = member_.now(), .author = author};
  open.revision_examined = -1;
  DecidedVersion& decided = open.decided;
  if (author == member_.peers().self() && open.solved_version == record.version) {
    decided.revision = open.solved_revision;
    return;
  }
  const grid::Model& model = open.readings.model();
  decided.same_model = record.model == model.hash;
  if (!decided.same_model) return;
  decided.absent.resize(model.stations.size());
  for (const estimation::Finding& finding : record.findings) {
    if (means_absent(finding) && static_cast<std::size_t>(finding.index) < decided.absent.size()) {
      decided.absent[finding.index] = true;
    }
  }
}

// Whether we hold all the frames of the latest version, and more, and have not yet made the next.
bool Corrections::has_more(Slot slot, OpenSlot& open) const {
  const DecidedVersion& decided = open.decided;
  const SlotReadings& readings = open.readings;
  if (open.solved_version > decided.version || decided.version == agreement::version_max ||
      !decided.same_model || readings.revision() == open.revision_examined ||
      !member_.fence().covers(slot) || member_.voter().is_proposed({slot, decided.version + 1})) {
    return false;
  }
  if (decided.revision) return readings.revision() > *decided.revision;

  bool more = false;
  bool all = true;
  for (grid::StationIndex station = 0; all && station < std::ssize(decided.absent); ++station) {
    const bool here = readings.has_usable_frame(station);
    if (!readings.is_due(station)) continue;
    more = more || (here && decided.absent[station]);
    all = here || decided.absent[station];
  }
  if (!(more && all)) open.revision_examined = readings.revision();
  return more && all;
}

bool Corrections::author_is_away(Slot slot, const DecidedVersion& decided) const {
  return !member_.peers().hears(decided.author) || slot < member_.peers().health(decided.author).floor;
}

std::optional<Key> Corrections::next_prompt() {
  const Instant now = member_.now();
  for (auto entry = slots_.lower_bound(settings_.rate.at_or_after(now - settings_.deadline));
       entry != slots_.end(); ++entry) {
    auto& [slot, open] = *entry;
    if (open.decided.version != 1 || !(open.decided.revision || author_is_away(slot, open.decided))) continue;
    const Instant cutoff = settings_.rate.time_of(slot) + settings_.deadline - prompt_lead + settings_.hop;
    if (!has_more(slot, open)) continue;
    const bool all_in = open.readings.stations_absent() == 0;
    if (now < cutoff && !all_in) {
      member_.wake_by(cutoff);
    } else if (open.proofs.pending == 0 || now >= cutoff + prompt_lead / 4) {
      return Key{slot, 2};
    } else {
      member_.wake_by(now + 1ms);
    }
  }
  return std::nullopt;
}

std::optional<Key> Corrections::next_late() {
  const Instant now = member_.now();
  for (auto& [slot, open] : slots_) {  // Oldest first: they expire first.
    const Instant time = settings_.rate.time_of(slot);
    if (now < time + settings_.deadline) break;
    const DecidedVersion& decided = open.decided;
    if (decided.version == 0) {
      if (open.closed_at && open.solved_version == 0 && member_.fence().covers(slot) &&
          !member_.voter().is_proposed({slot, 1})) {
        return Key{slot, 1};
      }
      continue;
    }
    const auto next = std::ranges::upper_bound(late_times, decided.known_at - time);
    if (next == late_times.end()) continue;
    const bool deputy = !decided.revision && !author_is_away(slot, decided);
    if (now >= time + *next + (deputy ? deputy_delay : 0us) && has_more(slot, open)) {
      return Key{slot, decided.version + 1};
    }
  }
  return std::nullopt;
}

}  // namespace meridian::estimator
