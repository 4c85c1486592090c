#include "logbook/report_timeline.hpp"

namespace meridian::logbook {
namespace {

using HoldingStep = std::chrono::duration<std::int64_t, std::deci>;

constexpr Duration writers_lead = 600ms;
// Estimators ask five times a second, so three stores may pause for about 0.3 s with no estimate in doubt.
constexpr Duration seal_lead = 500ms;
// A site without SCADA can afford to be slow with its first report, and so rides out longer pauses.
constexpr Duration idle_seal_lead = 1500ms;

}  // namespace

Instant holding_time_for(Instant now) { return std::chrono::ceil<HoldingStep>(now + writers_lead); }

void ReportTimeline::add_version(Entry version, Instant now) {
  // The writer's clock may be wrong.
  version.updated =
      std::max<Instant>(std::min<Instant>(version.updated, holding_time_for(now) + HoldingStep(1)),
                        std::chrono::ceil<HoldingStep>(std::max(sealed_until_, now)));
  if (const std::uint64_t before = std::exchange(newest_[version.name], ++last_place_); before != 0) {
    const Instant since = versions_.at(before).updated;
    version.updated = std::max(version.updated, since);
    version.updated == since ? void(versions_.erase(before))
                             : void(superseded_.emplace(version.updated, before));
  }
  latest_ = std::max(latest_, version.updated);
  versions_.emplace(last_place_, std::move(version));
}

void ReportTimeline::add(std::vector<Entry> versions, bool has_merged_some, Instant now, Duration memory) {
  // A file that is written anew has every entry again.
  std::erase_if(versions, [&](const Entry& version) {
    const auto place = newest_.find(version.name);
    return place != newest_.end() && versions_.at(place->second).body == version.body;
  });
  Instant earliest{};
  if (has_merged_some && !versions.empty())
    earliest = std::ranges::max_element(versions, {}, &Entry::updated)->updated;
  for (Entry& version : versions) {
    version.updated = std::max(version.updated, earliest);
    add_version(std::move(version), now);
  }
  for (; !superseded_.empty() && superseded_.begin()->first < now - memory;
       superseded_.erase(superseded_.begin())) {
    whole_from_ = std::max(whole_from_, superseded_.begin()->first);
    versions_.erase(superseded_.begin()->second);
  }
}

// No earlier than any time that it may have given or promised before.
void ReportTimeline::begin_with(std::vector<Entry> entries, Instant now) {
  *this = {};
  sealed_until_ = entries.empty() ? now + idle_seal_lead : holding_time_for(now) + HoldingStep(1);
  for (Entry& entry : entries) add_version(std::move(entry), now);
  note_caught_up();
}

Span ReportTimeline::seal(Instant now) {
  sealed_until_ = std::max(sealed_until_, now + (versions_.empty() ? idle_seal_lead : seal_lead));
  return {whole_from_, sealed_until_};
}

bool ReportTimeline::is_far_ahead_of(Instant now) const {
  return std::max(sealed_until_, latest_) > now + idle_seal_lead + writers_lead;
}

std::vector<Entry> ReportTimeline::newest() const {
  std::vector<Entry> entries;
  entries.reserve(newest_.size());
  for (const auto& [name, place] : newest_) entries.push_back(versions_.at(place));
  return entries;
}

Page ReportTimeline::page(std::uint64_t after) const {
  Page page{.end = {0, after}};
  auto next = versions_.upper_bound(after);
  for (std::size_t bytes = 0; next != versions_.end() && bytes < Page::usual_bytes; ++next) {
    page.end.place = next->first;
    bytes += page.entries.emplace_back(next->second).bytes();
  }
  page.is_last = next == versions_.end();
  return page;
}

}  // namespace meridian::logbook
