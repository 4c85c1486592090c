#include "alarms/watcher.hpp"

#include <ranges>

#include "alarms/provisional.hpp"
#include "base/log.hpp"

namespace meridian::alarms {
namespace {

using logbook::Entry;
using logbook::Term;
using logbook::Topic;

// A console learns that the watch has stopped only by missing its notes, which come with the heads.
constexpr Duration head_interval = 500ms;
constexpr Duration unsaved_max = 1s;
constexpr Duration leader_patience = 3s, patience_by_rank = 1s;
constexpr Duration live_silence_max = 1500ms;
// A leader that is further behind must gain on the present within that time, or lose its term.
constexpr Duration lag_max = 5s, gains_within = 30s;
constexpr Duration stray_after = 5s;  // By then the end that an earlier leader published has been read.
constexpr int looks_at_once = 4;

}  // namespace

Watcher::Watcher(Host& host, logbook::Links& links, NodeId self, Run::Options options, Instant since)
    : host_(host),
      self_(self),
      options_(options),
      client_(links, {since}, [this](const Entry& entry) { on_pulse(entry); }),
      ballot_(links),
      inbox_([&host](logbook::Span span) { host.fetch(span); }) {}

void Watcher::set_rank(std::optional<int> rank) {
  rank_ = rank;
  if (!rank) stand_down(host_.steady_time());
}

void Watcher::set_limits(std::optional<StoredLimits> limits) {
  limits_ = std::move(limits);
  if (run_) apply_limits();
}

void Watcher::apply_limits() {
  try {
    if (const std::optional<StoredLimits> limits = limits_ ? limits_ : limits_in(client_.book()))
      run_.value().set_limits(*limits);
  } catch (const Error& error) {
    log::warn("keeps its limits, as it can't read the new ones: {}", error.what());
  }
}

void Watcher::resume(std::vector<Entry> kept) {
  for (const Entry& entry : kept) {
    if (entry.topic == Topic::provisional) host_.on_provisional(entry);
  }
  put_and_keep(std::move(kept));
}

void Watcher::put_and_keep(std::vector<Entry> entries) {
  if (entries.empty()) return;
  for (const Entry& entry : entries) kept_.merge(entry);
  client_.put_all(std::move(entries));
  kept_through_ = client_.last_put();
  const auto all = kept_.by_place() | std::views::values;
  host_.keep({all.begin(), all.end()});
}

void Watcher::on_live(Sighting sighting) {
  const Duration now = host_.steady_time();
  // With no estimates, the leader has had nothing to say either.
  if (!live_at_ || now - *live_at_ > live_silence_max) deferred_at_ = heard_at_ = gained_at_ = now;
  live_at_ = now;
  inbox_.add_live(now, std::move(sighting));
}

// The stores may all be back on old disks, and a head that follows takes the open events as told.
void Watcher::on_link_up(NodeId store) {
  std::vector<Entry> open;
  for (const auto& [place, entry] : client_.book().by_place()) {
    if (entry.topic == Topic::event && !entry.is_final) open.push_back(entry);
  }
  client_.put_all(std::move(open));
  client_.on_link_up(store);
  ballot_.on_link_up(store);
}

void Watcher::on_link_down(NodeId store) {
  client_.on_link_down(store);
  ballot_.on_link_down(store);
}

void Watcher::on_message(NodeId store, ByteView message) {
  // Stores on old disks may all lack an event's end, which nothing else would write again.
  if (kind_of(message) == logbook::Page::kind) {
    std::vector<Entry> ends;
    for (const Entry& theirs : decode<logbook::Page>(message).entries) {
      const Entry* own = client_.book().find(theirs.key());
      if (own != nullptr && own->is_final && !theirs.is_final) ends.push_back(*own);
    }
    if (!ends.empty()) client_.put_all(std::move(ends));
  }
  client_.on_message(store, message);
  ballot_.on_message(store, message);
}

void Watcher::on_pulse(const Entry& pulse) {
  if (pulse.topic != Topic::pulse || lead_) return;
  const Duration now = heard_at_ = host_.steady_time();
  const std::optional<Instant> reached = logbook::reached_in(pulse);
  if (!reached) return;
  deferred_at_ = now;
  has_waited_ = false;
  const Duration lag = inbox_.newest() - *reached;
  if (lag < std::max(lag_max, lag_least_)) gained_at_ = now;
  lag_least_ = lag < lag_max ? Duration::max() : std::min(lag, lag_least_);
  if (lag < lag_max) run_.reset();
}

bool Watcher::work() {
  const Duration now = host_.steady_time();
  int looks = 0;
  for (; run_ && looks < looks_at_once; ++looks) {
    const std::optional<Sighting> sighting = inbox_.next(now);
    if (!sighting) break;
    if (run_->look_at(*sighting)) host_.on_watched(sighting->estimate.time);
  }
  read_book(now);
  if (!kept_.by_place().empty() && client_.has_saved_through(kept_through_)) {
    kept_.forget_through(kept_.last_place());
    host_.keep({});
  }
  if (ballot_.is_open() && ballot_.term() != Term{} && ballot_.latest_term() > ballot_.term())
    stand_down(now);
  if (!lead_ && rank_ && live_at_ && now - *live_at_ <= live_silence_max) stand_by(now);
  if (lead_) lead(now);
  if (run_ && (!lead_ || now - lead_->unsaved_since.value_or(now) > unsaved_max)) tell_provisionally(now);
  return looks == looks_at_once;
}

// It asks before it claims, since a claim that waited for absent stores would depose a leader that did too.
void Watcher::stand_by(Duration now) {
  const Duration patience = leader_patience + rank_.value() * patience_by_rank;
  const bool is_wanted = is_hurried_ || now - deferred_at_ > patience || now - gained_at_ > gains_within;
  if (!run_ && now - heard_at_ > patience + unsaved_max) begin_run(now, true);
  if (!is_wanted && has_asked_) return ballot_.close();
  if (!ballot_.is_open()) return ballot_.open(now, {});
  if (!ballot_.is_carried()) return;
  if (ballot_.term() != Term{}) return take_lead(now);

  const Term latest = ballot_.latest_term();
  if (!std::exchange(has_asked_, true)) is_hurried_ = latest == Term{} ? rank_ == 0 : latest.gateway == self_;
  if (is_hurried_ || (is_wanted && (has_waited_ || now - ballot_.opened_at() < unsaved_max)))
    return ballot_.open(now, {latest.round + 1, self_, static_cast<std::uint32_t>(host_.random())});
  ballot_.close();
  has_waited_ = is_wanted;
  deferred_at_ = gained_at_ = now;
}

void Watcher::take_lead(Duration now) {
  if (!client_.is_whole()) return;
  run_.reset();
  try {
    if (!ballot_.latest_head().empty()) run_.emplace(options_, ballot_.latest_head());
  } catch (const Malformed& error) {
    log::warn("goes on from the open events, as it can't read the last watcher's head: {}", error.what());
  }
  // The site's time has stepped back, and detectors only go forward.
  if (run_ && run_->last() > inbox_.newest() + lag_max) run_.reset();
  // With older limits it would end the alarms of the newer, which the stores are about to tell it of.
  if (run_ && run_->edition() > (limits_ ? limits_->edition : 0) &&
      now - ballot_.opened_at() < leader_patience)
    return run_.reset();
  log::info("watches the grid's events, in term {}", ballot_.term().round);
  lead_ = Lead{ballot_.term(), now};
  is_hurried_ = false;
  if (run_ && run_->last() < inbox_.newest() - Inbox::backlog_max) end_what_ended_unwatched();
  begin_run(now, false);
  propose_head(now);
}

// The run is about to pass over a span. An event that a stand-in saw end in it must not go on across it, or
// it would swallow the next of its kind.
void Watcher::end_what_ended_unwatched() {
  const Run& old = run_.value();
  logbook::Book known = client_.book();
  std::vector<Entry> news;
  for (const auto& [place, entry] : old.news().by_place()) known.merge(news.emplace_back(entry));
  std::vector<Event> open;
  for (const auto& [place, entry] : known.by_place()) {
    std::optional<Event> event =
        entry.topic == Topic::event && !entry.is_final ? event_in(entry) : std::nullopt;
    if (!event) continue;
    if (const auto ended = as_provisionally_ended(*event, known, inbox_.newest() - Inbox::backlog_max)) {
      news.push_back(entry_of(*ended));
    } else {
      open.push_back(std::move(*event));
    }
  }
  if (news.size() == old.news().by_place().size()) return;
  const Instant last = old.last();
  run_.emplace(options_, std::move(open), last);
  for (const Entry& entry : news) run_->add_news(entry);
}

// With no head, it goes on from what the logbook shows: an earlier release kept none, and a stand-in gets
// none.
void Watcher::begin_run(Duration now, bool is_provisional) {
  if (!run_) {
    std::vector<Event> open;
    Instant last;
    for (const auto& [place, entry] : client_.book().by_place()) {
      if (entry.updated > inbox_.newest() + lag_max) continue;
      if (tells_of_watching(entry)) last = std::max(last, entry.until);
      std::optional<Event> event = is_provisional ? standing_event(client_.book(), entry) : event_in(entry);
      if (!event || (event->caveats.is_provisional && !is_provisional)) continue;
      last = std::max(last, event->updated);
      if (!event->ended) open.push_back(std::move(*event));
    }
    // A stand-in that knows of no past can't say for how long the first breaches that it sees have lasted.
    run_.emplace(options_, std::move(open), is_provisional ? std::max(last, Instant{} + 1us) : last);
  }
  apply_limits();
  told_provisionally_ = 0;
  const Instant last = run_->last();
  const Instant after =
      last == Instant{} ? inbox_.oldest_live() - 1us : last - analytics::Detectors::looks_back;
  inbox_.rewind(now, is_provisional ? std::nullopt : std::optional(after));
}

void Watcher::stand_down(Duration now) {
  if (lead_) log::info("gives up its term of watching the grid's events");
  if (lead_ || !rank_) run_.reset();
  lead_.reset();
  ballot_.close();
  is_hurried_ = false;
  lag_least_ = Duration::max();
  deferred_at_ = heard_at_ = gained_at_ = now;
}

void Watcher::lead(Duration now) {
  Lead& lead = lead_.value();
  Run& run = run_.value();
  if (ballot_.is_open() && ballot_.is_carried()) publish();
  for (; !lead.saving.empty() && client_.has_saved_through(lead.saving.front().first);
       lead.saving.pop_front())
    run.forget_news_through(lead.saving.front().second);
  // The stores may have the estimates that it lacks, so the saved run must not pass over them.
  const Duration unsaved_for = now - lead.unsaved_since.value_or(now);
  if (unsaved_for > unsaved_max) inbox_.wait_longer(now);
  if (inbox_.held_up_for(now) > leader_patience && unsaved_for > leader_patience) {
    tell_provisionally(now);
    stand_down(now);
    return begin_run(now, true);
  }
  if (ballot_.is_open()) return;
  tie_loose_ends(now);
  const bool is_due = live_at_ > lead.proposed_at && now / head_interval != lead.proposed_at / head_interval;
  if (is_due || run.news().last_place() > lead.proposed) propose_head(now);
}

void Watcher::propose_head(Duration now) {
  Lead& lead = lead_.value();
  Run& run = run_.value();
  std::string head = run.head();
  const auto& news = run.news().by_place();
  lead.unpublished.clear();
  for (auto next = news.upper_bound(lead.published); next != news.end(); ++next)
    lead.unpublished.push_back(next->second);
  lead.proposed = run.news().last_place();
  lead.proposed_through = run.last();
  lead.proposed_at = now;
  lead.unsaved_since = lead.unsaved_since.value_or(now);
  if (head.size() <= logbook::head_bytes_max)
    return ballot_.open(now, lead.term, std::move(head), inbox_.reached());
  ballot_.close();
  log::warn("tells events as provisional, since so many are open that the stores can't keep its head");
}

void Watcher::publish() {
  Lead& lead = lead_.value();
  client_.put_all(std::exchange(lead.unpublished, {}));
  lead.saving.emplace_back(client_.last_put(), lead.published = lead.proposed);
  lead.through = lead.proposed_through;
  lead.unsaved_since.reset();
  ballot_.close();
}

void Watcher::tell_provisionally(Duration now) {
  Run& run = run_.value();
  const auto& news = run.news().by_place();
  std::vector<Entry> entries;
  for (auto next = news.upper_bound(std::max(told_provisionally_, lead_ ? lead_->published : 0));
       next != news.end(); ++next) {
    if (std::optional<Event> event = event_in(next->second)) {
      event->caveats.is_provisional = true;
      host_.on_provisional(entries.emplace_back(entry_of(*event)));
    }
  }
  told_provisionally_ = run.news().last_place();
  if (!lead_) run.forget_news_through(told_provisionally_);
  put_and_keep(std::move(entries));
  if (now - pulsed_at_ >= head_interval && live_at_ > pulsed_at_) {
    pulsed_at_ = now;
    client_.put(logbook::provisional_pulse(inbox_.newest()));
  }
}

void Watcher::read_book(Duration now) {
  if (!run_ && !client_.is_settled()) return;
  const logbook::Book& book = client_.book();
  for (auto next = book.by_place().upper_bound(std::exchange(read_place_, book.last_place()));
       next != book.by_place().end(); ++next) {
    const Entry& entry = next->second;
    if (entry.topic == Topic::limits && run_) apply_limits();
    if (entry.topic != Topic::event && entry.topic != Topic::provisional) continue;
    if (const std::optional<Event> event = event_named(book, entry.name)) host_.on_event(*event);
    const std::optional<Event> own = event_in(entry);
    loose_.erase(entry.key());
    if (own && (own->caveats.is_provisional ? !own->caveats.is_withdrawn : !own->ended))
      loose_[entry.key()] = now;
  }
}

void Watcher::tie_loose_ends(Duration now) {
  Lead& lead = lead_.value();
  if (loose_.empty() || now - lead.judged_at < 1s || !client_.is_whole()) return;
  lead.judged_at = now;
  const logbook::Book& book = client_.book();
  std::optional<std::vector<logbook::Span>> watched;
  std::vector<Entry> verdicts;
  std::erase_if(loose_, [&](const auto& one) {
    const auto& [key, since] = one;
    if (key.first == Topic::event &&
        (run_->knows(key.second) || now - std::max(since, lead.began_at) < stray_after))
      return false;
    const Entry* entry = book.find(key);
    std::optional<Event> event = entry != nullptr ? event_in(*entry) : std::nullopt;
    if (!event) return true;
    if (key.first == Topic::event) {
      // A run that was set back to an older head may still come to it.
      if (inbox_.newest() - lead.through > lag_max) return false;
      if (!event->ended) run_->end_stray(std::move(*event));
      return true;
    }
    if (!watched) watched = watched_spans(book);
    std::optional<Entry> verdict = verdict_on(std::move(*event), book, *watched, lead.through);
    if (verdict && verdict->supersedes(*entry)) verdicts.push_back(*verdict);
    return verdict.has_value();
  });
  client_.put_all(std::move(verdicts));
}

}  // namespace meridian::alarms
