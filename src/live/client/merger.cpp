#include "client/merger.hpp"

#include <ranges>

#include "net/loop.hpp"

namespace meridian::client {
namespace {

// Both count back from the deadline. One gateway's skip is passed on only at the last moment, because the
// other may still have the estimate.
constexpr Duration lone_skip_lead = 22ms;
constexpr Duration own_skip_lead = 16ms;
constexpr Duration correction_span = 15s;
// Records wait behind a lone skip until its deadline, and a gateway sends up to two seconds of them at once.
constexpr Duration backlog_span = 2s;
constexpr Slot waiting_least = 256;

}  // namespace

Merger::Merger(SlotRate rate, Duration deadline, const wire::Filter& filter, Handlers handlers,
               std::function<Instant()> clock)
    : rate_(rate),
      deadline_(deadline),
      every_(std::max<Slot>(filter.every, 1)),
      waiting_max_(std::max(waiting_least, rate.slots_in(deadline + backlog_span))),
      corrections_(filter.corrections && handlers.on_correction),
      handlers_(std::move(handlers)),
      clock_(std::move(clock)) {}

void Merger::start_at(Slot slot) {
  if (next_slot_) coming_cells_.clear();
  next_slot_ = first_slot_ = subscribed_from(slot);
  last_estimate_.reset();
  waiting_.clear();
  skips_.clear();
  versions_.clear();
  skipped_.clear();
  missed_.clear();
  reported_.clear();
}

void Merger::reach_back(CellId cell) {
  for (Slot slot = *next_slot_ - rate_.slots_in(correction_span); slot < *next_slot_; ++slot)
    versions_[cell][slot] = 0;
}

const std::vector<CellId>& Merger::cells_at(Slot slot) const {
  const auto later = coming_cells_.upper_bound(slot);
  return later == coming_cells_.begin() ? cells_ : std::prev(later)->second;
}

std::set<CellId> Merger::cells_needed() const {
  std::set<CellId> needed(cells_.begin(), cells_.end());
  for (const std::vector<CellId>& cells : std::views::values(coming_cells_))
    needed.insert(cells.begin(), cells.end());
  for (const auto& [cell, held] : versions_) {
    if (held.lower_bound(oldest_corrected()) != held.end()) needed.insert(cell);
  }
  return needed;
}

std::optional<Slot> Merger::first_lacking(const Within& within) const {
  if (!next_slot_) return std::nullopt;
  for (Slot slot = *next_slot_; std::ranges::any_of(cells_at(slot), std::cref(within)); slot += every_) {
    if (lacks_a_cell(slot, within)) return slot;
  }
  return std::nullopt;
}

bool Merger::lacks_a_cell(Slot slot, const Within& within) const {
  return std::ranges::any_of(
      cells_at(slot), [&](CellId cell) { return within(cell) && !waiting_.contains({slot, 1, cell}); });
}

bool Merger::has_skip_of_a_cell(Slot slot, const Within& within) const {
  for (const auto& [cell, by_source] : skips_) {
    if (!within(cell) || waiting_.contains({slot, 1, cell})) continue;
    for (const auto& [source, skips] : by_source) {
      if (const auto next = skips.upper_bound(slot); next != skips.end() && next->second.slot <= slot)
        return true;
    }
  }
  return false;
}

void Merger::await_cells(const Digest& model, const std::vector<CellId>& cells) {
  cells_ = cells;
  note_cells(model, cells);
}

void Merger::note_cells(const Digest& model, const std::vector<CellId>& cells) {
  if (!cells_by_model_.try_emplace(model, cells).second) return;
  std::erase_if(cells_by_model_, [&](const auto& entry) {
    return entry.first != model && std::ranges::none_of(waiting_, [&](const auto& held) {
             return held.second.planned_model == entry.first;
           });
  });
}

void Merger::await_cells_from(Slot slot, const Digest& model, const std::vector<CellId>& cells) {
  if (slot < next_slot_) return;
  note_cells(model, cells);
  if (!next_slot_ || slot == *next_slot_) cells_ = cells;
  coming_cells_[slot] = cells;
  if (coming_cells_.size() > 2 * waiting_max_) coming_cells_.erase(std::prev(coming_cells_.end()));
}

std::optional<std::uint32_t> Merger::version_handed(CellId cell, Slot slot) const {
  if (const auto versions = versions_.find(cell);
      versions != versions_.end() && versions->second.contains(slot))
    return versions->second.at(slot);
  return skipped_.contains(slot) ? std::optional(0U) : std::nullopt;
}

const std::vector<CellId>& Merger::cells_due() const {
  const auto lowest = waiting_.lower_bound({*next_slot_, 1, 0});
  if (lowest == waiting_.lower_bound({*next_slot_, 2, 0})) return cells_;
  const auto found = cells_by_model_.find(lowest->second.planned_model);
  return found != cells_by_model_.end() ? found->second : cells_;
}

std::size_t Merger::estimates_held(Slot slot, const Within& within) const {
  return std::count_if(waiting_.lower_bound({slot, 1, 0}), waiting_.lower_bound({slot, 2, 0}),
                       [&](const auto& held) { return within(std::get<CellId>(held.first)); });
}

Slot Merger::oldest_corrected() const { return *next_slot_ - every_ - rate_.slots_in(correction_span); }

std::vector<std::uint32_t> Merger::versions_of(CellId cell) const {
  const auto found = versions_.find(cell);
  if (found == versions_.end()) return {};
  std::vector<std::uint32_t> versions;
  const auto& held = found->second;
  const auto oldest = held.lower_bound(oldest_corrected());
  for (Slot slot = oldest == held.end() ? *next_slot_ : oldest->first; slot < *next_slot_; slot += every_) {
    const auto version = held.find(slot);
    versions.push_back(version != held.end() ? version->second : wire::Start::none_wanted);
  }
  return versions;
}

wire::Start Merger::start() const {
  if (!next_slot_) return {};
  wire::Start start{*next_slot_};
  for (const CellId cell : cells_) {
    wire::Start::Place& place =
        start.places.emplace_back(wire::Start::Place{cell, *next_slot_, versions_of(cell)});
    for (; waiting_.contains({place.from_slot, 1, cell}); place.from_slot += every_) {
      if (corrections_) place.versions.push_back(1);
    }
  }
  // What a cell estimated before a new cut is still corrected.
  for (const CellId cell : std::views::keys(versions_)) {
    if (std::ranges::count(cells_, cell) > 0) continue;
    if (auto versions = versions_of(cell); !versions.empty())
      start.places.push_back({cell, *next_slot_, std::move(versions)});
  }
  return start;
}

wire::Start Merger::start(const Within& within) const {
  wire::Start own = start();
  const auto is_foreign = [&](const wire::Start::Place& place) { return !within(place.cell); };
  if (std::ranges::all_of(own.places, is_foreign)) {
    own.places.resize(std::min<std::size_t>(own.places.size(), 1));
  } else {
    std::erase_if(own.places, is_foreign);
  }
  return own;
}

void Merger::add(Estimate estimate) {
  if (!next_slot_ && estimate.mark != wire::Mark::first) return;
  if (!next_slot_) start_at(estimate.slot);
  const Key key{estimate.slot, estimate.version, estimate.first_cell()};
  if (!waiting_.contains(key)) waiting_[key] = std::move(estimate);
  if (waiting_.size() > 2 * waiting_max_ * cells_.size()) waiting_.erase(std::prev(waiting_.end()));
}

void Merger::add(const std::string& source, wire::Skip skip, CellId cell) {
  if (!next_slot_) start_at(skip.slot);
  auto& skips = skips_[cell][source];
  skips.erase(skips.begin(), skips.upper_bound(*next_slot_));
  skips.insert_or_assign(Slot{skip.until_slot}, std::move(skip));
  if (skips.size() > 2 * waiting_max_) skips.erase(std::prev(skips.end()));
}

void Merger::report_missed_corrections(std::uint64_t count, Slot until) const {
  if (handlers_.on_missed_corrections) handlers_.on_missed_corrections(count);
  if (handlers_.on_missed_versions) handlers_.on_missed_versions({Missed{.slot = until}});
}

void Merger::add(const wire::MissedVersions& missed) {
  if (!corrections_) return;
  for (const auto [slot, version] : missed.entries) {
    if (version == 0) report_missed_corrections(1, slot);
    std::uint32_t& newest = missed_[{slot, missed.cell}];
    newest = std::max(newest, version);
  }
}

void Merger::release_missed() {
  std::vector<Missed> news;
  std::uint64_t count = 0;  // Of timestamps and cells, each once.
  for (; !missed_.empty() && missed_.begin()->first.first < *next_slot_; missed_.erase(missed_.begin())) {
    const auto [key, version] = *missed_.begin();
    const auto handed = version_handed(key.second, key.first);
    // One that is older than all that it remembers has been missed for sure.
    const bool is_forgotten =
        key.first >= first_slot_ && key.first < *next_slot_ - rate_.slots_in(correction_span);
    if (handed ? *handed >= version : !is_forgotten) continue;
    std::uint32_t& reported = reported_[key];
    if (version <= reported) continue;
    count += reported <= handed.value_or(0) ? 1 : 0;
    reported = version;
    news.push_back({key.second, key.first, version});
  }
  reported_.erase(reported_.begin(),
                  reported_.lower_bound({*next_slot_ - rate_.slots_in(2 * correction_span), 0}));
  if (count > 0 && handlers_.on_missed_corrections) handlers_.on_missed_corrections(count);
  if (!news.empty() && handlers_.on_missed_versions) handlers_.on_missed_versions(news);
}

void Merger::drop_skips_after(const std::string& source, Slot slot) {
  for (auto& [cell, by_source] : skips_) {
    auto& skips = by_source[source];
    skips.erase(skips.upper_bound(slot + 1), skips.end());
  }
}

Instant Merger::release(Instant now, const Prospects& prospects) {
  while (next_slot_) {
    while (!waiting_.empty() && waiting_.begin()->second.slot < *next_slot_) {
      release_correction(waiting_.extract(waiting_.begin()).mapped());
    }
    release_missed();
    while (!coming_cells_.empty() && coming_cells_.begin()->first <= *next_slot_)
      cells_ = std::move(coming_cells_.extract(coming_cells_.begin()).mapped());
    const Instant deadline = rate_.time_of(*next_slot_) + deadline_;
    // A later estimate shows that time has passed, though this machine's clock may be far behind.
    const bool is_past = !waiting_.empty() && rate_.time_of(waiting_.rbegin()->second.slot) >= deadline;
    std::vector<CellOutcome> skipped;
    const std::vector<CellId>& cells = cells_due();
    for (const CellId cell : cells) {
      if (waiting_.contains({*next_slot_, 1, cell})) continue;
      if (const auto skips = skips_due(cell); !skips.empty()) {
        if (!is_past && now < deadline - lone_skip_lead && !makes_way(skips.front()->reason) &&
            skips.size() < prospects.sources(*next_slot_, cell))
          return deadline - lone_skip_lead;
        skipped.push_back({.cell = cell, .by = skips.front()->by, .skip_reason = skips.front()->reason});
      } else if (now >= deadline - own_skip_lead && prospects.may_give_up(cell)) {
        skipped.push_back({.cell = cell, .by = "client", .skip_reason = "no gateway answered in time"});
      } else {
        return deadline - own_skip_lead;
      }
    }
    release_first(cells, std::move(skipped));
  }
  return Instant::max();
}

std::vector<const wire::Skip*> Merger::skips_due(CellId cell) {
  std::vector<const wire::Skip*> due;
  for (const auto& [source, skips] : skips_[cell]) {
    const auto next = skips.upper_bound(*next_slot_);
    if (next != skips.end() && next->second.slot <= *next_slot_) due.push_back(&next->second);
  }
  return due;
}

void Merger::release_first(const std::vector<CellId>& cells, std::vector<CellOutcome> skipped) {
  const Slot slot = std::exchange(*next_slot_, *next_slot_ + every_);
  std::vector<Estimate> parts;
  for (const CellId cell : cells) {
    const auto part = waiting_.find({slot, 1, cell});
    const bool fits = part != waiting_.end() && (parts.empty() || part->second.model == parts.front().model);
    // One that the joiner lists as skipped also stays here, and so comes late, by itself.
    if (part != waiting_.end())
      parts.push_back(fits ? std::move(waiting_.extract(part).mapped()) : part->second);
    if (!corrections_) continue;
    auto& versions = versions_[cell];
    versions[slot] = fits ? 1 : 0;
    versions.erase(versions.begin(), versions.lower_bound(slot - rate_.slots_in(correction_span)));
  }
  skipped_.erase(skipped_.begin(), skipped_.lower_bound(slot - rate_.slots_in(correction_span)));
  if (parts.empty()) {
    if (corrections_) skipped_.insert(slot);
    if (handlers_.on_skip)
      handlers_.on_skip({slot, rate_.time_of(slot), skipped.front().by, skipped.front().skip_reason});
    return;
  }
  last_estimate_ = slot;
  Estimate estimate = joiner_.join(std::move(parts), std::move(skipped));
  estimate.mark = wire::Mark::first;
  const Duration steady = net::steady_clock();  // First, so that no stall in between puts `due` off.
  const Duration time_left = rate_.time_of(slot) + deadline_ - clock_();
  estimate.overdue = time_left < 0us;
  estimate.due = steady + time_left;
  if (handlers_.on_estimate) handlers_.on_estimate(estimate);
}

void Merger::release_correction(Estimate& estimate) {
  const auto handed = version_handed(estimate.first_cell(), estimate.slot);
  if (!handed || estimate.version <= *handed) return;
  versions_[estimate.first_cell()][estimate.slot] = estimate.version;
  estimate.mark = estimate.version == 1 ? wire::Mark::late : wire::Mark::correction;
  handlers_.on_correction(estimate);
}

}  // namespace meridian::client
