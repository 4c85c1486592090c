#include "archive/reader/dues.hpp"

#include "site/history/history.hpp"
#include "site/history/model_history.hpp"

namespace meridian::archive {
namespace {

constexpr std::uint16_t live_delay_max_ms = 1000;
constexpr Duration init_ahead_max = 24h;  // Before that, no certificate of the site is valid.

// The range, cut wherever another model may come into force.
std::vector<SlotRange> spans_of_models(const site::Site& site, SlotRange range) {
  std::set<Slot> cuts;
  for (const site::ModelVersion& version : site.models) cuts.insert(version.from_slot);
  if (site.history) {
    for (const site::ActivateModel& activation : site.history->models->activations_from(range.from))
      cuts.insert(activation.from_slot);
  }
  std::vector<SlotRange> spans{range};
  for (auto cut = cuts.upper_bound(range.from); cut != cuts.end() && *cut < range.until; ++cut)
    spans.push_back({*cut, std::exchange(spans.back().until, *cut)});
  return spans;
}

// The first slot in the range for which any station's frame reached a concentrator promptly, or else the
// range's end. Backfill doesn't count, as it can be older than the site.
Slot first_live_slot(ArchiveReader& reader, SlotRange range) {
  struct Found {};
  const StoredTiming timing(*reader.site());
  Slot first = range.until;
  try {
    reader.fetch_frames(range, {}, Batches::small, [&](const std::vector<FetchedBlock>& batch) {
      for (const FetchedBlock& fetched : batch) {
        if (first <= first_slot_of(fetched.key.window)) throw Found{};
        const Block block = fetched.decode();
        for (std::size_t index = 0; index < block.size() && block.slot_at(index) < first; ++index) {
          if (timing.of(block, index).delay_ms <= live_delay_max_ms) first = block.slot_at(index);
        }
      }
    });
  } catch (const Found&) {  // NOLINT(bugprone-empty-catch): no later block can be earlier.
  }
  return first;
}

}  // namespace

void Dues::begin_with(const Stretch& first, SlotRate rate) {
  schedule = {first.data_rate, rate};
  counted_until = std::min(counted_until, first.first);  // Backfill can be older than the site.
}

void Dues::pass(const Stretch& stretch, SlotRate rate) {
  pass_gap_until(stretch.first);
  schedule = {stretch.data_rate, rate};
  count_until(stretch.last + 1);
  longest_gap = std::max(longest_gap, stretch.longest_gap);
}

void Dues::pass_gap_until(Slot slot) {
  for (const auto& [from, until] : in_model) {
    const Slot first_due = schedule.slot_due_from(std::max(from, counted_until));
    longest_gap = std::max(longest_gap, std::min(until, slot) - first_due);
  }
  count_until(std::max(slot, counted_until));
}

void Dues::count_until(Slot slot) {
  for (const auto& [from, until] : in_model) {
    const SlotRange part{std::max(from, counted_until), std::min(until, slot)};
    if (part.from < part.until) due += schedule.frames_in(part);
  }
  counted_until = slot;
}

// It is made together with its first authority, but that one's date is by the clock of `init`, which may have
// been ahead.
Slot first_slot_of_site(ArchiveReader& reader, SlotRange range) {
  const site::Site& site = *reader.site();
  if (site.folder.empty()) return 0;
  const Slot made = site.slot_at(site::read_authorities(site.folder).first_made());
  if (made <= range.from) return made;
  const SlotRange before{made - site.settings.rate.slots_in(init_ahead_max), std::min(made, range.until)};
  // One window settles it for an archive that is older still, where a longer read would fetch megabytes.
  const Slot cut = std::min(before.from + window_slots, before.until);
  const Slot first = first_live_slot(reader, {before.from, cut});
  return first < cut ? first : first_live_slot(reader, {cut, before.until});
}

std::map<StationId, Dues> dues_of(const site::Site& site, const Query& query, Slot site_began) {
  const SlotRate rate = site.settings.rate;
  const std::set<StationId> wanted(query.stations.begin(), query.stations.end());
  std::map<StationId, Dues> stations;
  for (const SlotRange span : spans_of_models(site, query.range)) {
    std::ignore = site.any_model_between(span.from, span.from, [&](const grid::Model& model) {
      for (const grid::Station& station : model.stations) {
        if (!wanted.empty() && !wanted.contains(station.id)) continue;
        const Schedule schedule(station.rate != 0 ? station.rate : rate.per_second, rate);
        Dues& dues = stations.try_emplace(station.id, Dues{{}, schedule, {}, site_began}).first->second;
        dues.name = station.name;
        dues.schedule = schedule;
        if (dues.in_model.empty() || dues.in_model.back().until < span.from) dues.in_model.push_back(span);
        dues.in_model.back().until = span.until;
      }
      return false;
    });
  }
  return stations;
}

}  // namespace meridian::archive
