#include "archive/receipts/trails.hpp"

namespace meridian::archive {
namespace {

constexpr std::size_t trail_runs_max = 1000;
constexpr std::size_t late_writes_max = 32;

WindowSpan hull_of(WindowSpan one, WindowSpan other) {
  return {std::min(one.from, other.from), std::max(one.until, other.until)};
}

// Whoever knew only the earlier of two takes all their windows for news. The longer ago that is, the fewer
// such disks there are.
void join_the_cheapest(std::vector<LateWrite>& late) {
  const auto cost = [&](std::size_t later) {
    const auto& [mark, span] = late[later];
    const WindowSpan hull = hull_of(late[later - 1].span, span);
    return static_cast<double>(span.from - hull.from + hull.until - span.until) /
           to_seconds(late.back().mark.beat - mark.beat + 1s);
  };
  std::size_t cheapest = 1;
  for (std::size_t later = 2; later < late.size(); ++later) {
    if (cost(later) < cost(cheapest)) cheapest = later;
  }
  late[cheapest].span = hull_of(late[cheapest - 1].span, late[cheapest].span);
  late.erase(late.begin() + static_cast<std::ptrdiff_t>(cheapest - 1));
}

}  // namespace

bool Trail::includes(Mark mark) const {
  return mark.beat < floor ||
         std::ranges::any_of(runs, [&](Mark last) { return last.run == mark.run && last.beat >= mark.beat; });
}

bool Trail::includes(const LateWrite& write) const {
  return includes(write.mark) || std::ranges::count(late, write) > 0;
}

std::optional<Instant> Trail::first_lacked(const Trail& other, std::uint64_t present_run) const {
  const auto first =
      std::ranges::find_if(other.runs, [&](Mark mark) { return mark.run != present_run && !includes(mark); });
  return first != other.runs.end() ? std::optional(first->beat) : std::nullopt;
}

void Trail::add(const Trail& other) {
  const auto beat_of = [](const LateWrite& write) { return write.mark.beat; };
  for (const LateWrite& write : other.late) {
    if (includes(write)) continue;
    late.insert(std::ranges::upper_bound(late, write.mark.beat, {}, beat_of), write);
    if (late.size() > late_writes_max) join_the_cheapest(late);
  }
  for (const Mark mark : other.runs) {
    if (includes(mark)) continue;
    std::erase_if(runs, [&](Mark known) { return known.run == mark.run; });
    runs.insert(std::ranges::upper_bound(runs, mark.beat, {}, &Mark::beat), mark);
  }
  floor = std::max(floor, other.floor);
  if (runs.size() > trail_runs_max) floor = std::max(floor, runs[runs.size() - trail_runs_max].beat);
  std::erase_if(runs, [&](Mark mark) { return mark.beat < floor; });
}

const Trail& Trails::of(NodeId store) const {
  static const Trail none;
  const auto found = std::ranges::find(all, store, &Trail::store);
  return found != all.end() ? *found : none;
}

WindowSet Trails::news_for(const Trails& other) const {
  WindowSet news;
  for (const Trail& trail : all) {
    const Trail& known = other.of(trail.store);
    for (const LateWrite& write : trail.late) {
      if (!known.includes(write)) news.add(write.span);
    }
  }
  return news;
}

void Trails::add(const Trails& other) {
  for (const Trail& trail : other.all) {
    const auto known = std::ranges::find(all, trail.store, &Trail::store);
    (known != all.end() ? *known : all.emplace_back(Trail{trail.store})).add(trail);
  }
}

}  // namespace meridian::archive
