#include "store/retention/event_spans.hpp"

#include "base/time_limits.hpp"
#include "site/retention.hpp"

namespace meridian::store {
namespace {

constexpr Duration kept_before_event = 30s, kept_after_event = 60s;  // From when it began.
constexpr Duration between_looks_at_events = 5s;
constexpr Duration confirmed_kept_a_day = 20min, others_kept_a_day = 5min;

}  // namespace

archive::WindowSet protected_by_events(const logbook::Book& book, SlotRate rate) {
  std::vector<const logbook::Entry*> events;
  for (const auto& [place, entry] : book.by_place()) {
    if (entry.topic == logbook::Topic::event && is_plausible(entry.from)) events.push_back(&entry);
  }
  // In an order that every store finds alike.
  std::ranges::sort(events, {},
                    [](const logbook::Entry* event) { return std::tuple(!event->is_precious, event->from); });
  const auto window_at = [&](Instant time) {
    return archive::window_of(rate.at_or_before(std::max(time, Instant{})));
  };
  archive::WindowSet kept;
  struct Budget {
    Slot spent = 0, paid_until = 0;
  };
  std::map<std::pair<std::chrono::sys_days, bool>, Budget> budgets;
  for (const logbook::Entry* event : events) {
    const archive::WindowSpan span{window_at(event->from - kept_before_event),
                                   window_at(event->from + kept_after_event) + 1};
    Slot cost = 0;
    for (archive::Window window = span.from; window < span.until; ++window)
      cost += kept.contains(window) ? 0 : archive::window_slots;
    if (cost == 0) continue;
    Budget& budget = budgets[{std::chrono::floor<std::chrono::days>(event->from), event->is_precious}];
    // It pays for no more than its own time. At a low rate, one window is longer than a day's budget.
    const Slot until = rate.at_or_before(event->from + kept_after_event);
    cost = std::min({cost, rate.slots_in(kept_before_event + kept_after_event), until - budget.paid_until});
    if (budget.spent + cost > rate.slots_in(event->is_precious ? confirmed_kept_a_day : others_kept_a_day))
      continue;
    budget = {budget.spent + cost, until};
    kept.add(span);
  }
  return kept;
}

void EventSpans::on_link_down(NodeId store) {
  untold_.erase(store);
  told_.erase(store);
}

void EventSpans::on_tick(const logbook::Book* whole_book) {
  if (!site::RetentionTimes(site_->settings).summaries_outlast_any()) return;
  if (whole_book != nullptr && whole_book->last_place() != book_place_ && host_.steady_time() >= next_look_) {
    book_place_ = whole_book->last_place();
    next_look_ = host_.steady_time() + between_looks_at_events;
    learn(protected_by_events(*whole_book, site_->settings.rate));
  }
  if (!known_) return;
  for (const NodeId store : untold_) host_.send({Role::store, store}, ProtectedSpans{known_->spans()});
  told_.merge(untold_);
}

void EventSpans::learn(const WindowSet& windows) {
  const WindowSet news = known_ ? windows.without(*known_) : windows;
  if (known_ && news.empty()) return;
  if (!known_) known_.emplace();
  known_->add(news);
  retention_.on_events(*known_);
  for (const NodeId store : told_) host_.send({Role::store, store}, ProtectedSpans{news.spans()});
}

}  // namespace meridian::store
