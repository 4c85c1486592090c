#include "switching/follower.hpp"

#include <nlohmann/json.hpp>

#include "base/log.hpp"
#include "site/history/history.hpp"
#include "site/history/orders.hpp"

namespace meridian::switching {
namespace {

constexpr Duration order_lead = 1500ms;  // Time enough to build the solver of a split.
constexpr Duration start_patience = 5s;
constexpr Duration spreading_time = 2s;     // By then stores that are up have read each other.
constexpr Duration corrections_span = 20s;  // No timestamp is solved on an older setting.

// A model that is still to come is planned for from its own first slot.
Slot first_slot_for(const site::Site& site, const grid::Model& model, Slot present) {
  for (const site::ModelVersion& version : site.models.from(present)) {
    if (version.model->hash == model.hash) return std::max(version.from_slot, present);
  }
  return present;
}

// A cell whose cut was overruled has a model from the highest slot there is.
Slot last_slot_for(const site::Site& site, Slot first) {
  return first + std::min(site.settings.rate.slots_in(order_lead), std::numeric_limits<Slot>::max() - first);
}

}  // namespace

Follower::Follower(node::Host& host, const site::SitePtr& site)
    : host_(host),
      site_(site),
      worker_(host.make_worker("switching", 1, node::Priority::normal)),
      started_at_(host.steady_time()) {}

const std::vector<NodeId>& Follower::own_stores() const {
  const site::GroupId group = site_->grouping.group_of(site_->find_node(host_.self())->cell);
  return site_->shards.at(group == 0 ? 0 : site_->grouping.groups[group - 1].shards.front()).stores;
}

bool Follower::expects_reports() const {
  return has_seen_reports_ || (site_->history && !site_->history->reporting_tokens.empty());
}

void Follower::forget(node::Peer peer) {
  if (const auto store = stores_.find(static_cast<NodeId>(peer.id));
      peer.role == Role::store && store != stores_.end())
    store->second = {store->second.cursor, store->second.read_until, store->second.settled_until};
}

// A store that has caught up has synced every report that was saved before its start.
bool Follower::on_message(node::Peer from, ByteView message) {
  if (from.role != Role::store || kind_of(message) != logbook::Page::kind) return false;
  const auto found = stores_.find(static_cast<NodeId>(from.id));
  if (found == stores_.end()) return true;
  Store& store = found->second;
  auto page = decode<logbook::Page>(message);
  if (!page.entries.empty()) {
    has_seen_reports_ = true;
    store.settled_until = std::min(store.settled_until, store.read_until);
    pages_.push_back({found->first, store.read_until, std::move(page.entries)});
  }
  store.cursor = page.end;
  store.is_asked = false;
  store.is_read = page.is_last;
  store.is_caught_up = page.is_last && page.is_caught_up;
  if (page.is_last) on_mark(from, page.end.mark(), page.reader_time);
  is_whole_ |= std::ranges::count_if(stores_, [](const auto& one) { return one.second.is_caught_up; }) >=
               logbook::copies;
  return true;
}

// One that hasn't caught up may have lost a report with its disk, while its two other holders are down.
void Follower::on_mark(node::Peer from, std::uint64_t mark, Duration asked_at) {
  const auto found = stores_.find(static_cast<NodeId>(from.id));
  if (found == stores_.end() || mark == 0) return;
  if (Store& store = found->second; mark == store.cursor.mark() && (store.is_caught_up || !expects_reports()))
    store.read_until = std::max(store.read_until, asked_at);
}

// A saved report is on three of five stores, and so on one of any three. The plans therefore have it, if they
// have all that three stores had at some later time.
void Follower::vouch() {
  std::vector<Duration> times(logbook::copies, never);
  for (const auto& [id, store] : stores_) times.push_back(std::min(store.read_until, store.settled_until));
  std::ranges::sort(times, std::greater{});
  const Duration until = std::max(times[logbook::copies - 1], whole_until(plans_.progress));
  whole_until_[plans_.progress] = until;
  while (whole_until_.size() > 1 && whole_until_.begin()->second < host_.steady_time() - corrections_span)
    whole_until_.erase(whole_until_.begin());
}

Duration Follower::whole_until(Progress progress) const {
  const auto later = whole_until_.upper_bound(progress);
  return later == whole_until_.begin() ? never : std::prev(later)->second;
}

void Follower::ask_stores() {
  const std::vector<NodeId>& own = own_stores();
  std::erase_if(stores_, [&](const auto& one) { return std::ranges::count(own, one.first) == 0; });
  // A site without SCADA mustn't be in doubt for as long as its stores can't catch up.
  if (std::ranges::count_if(stores_, [](const auto& one) { return one.second.is_read; }) < logbook::copies)
    last_unread_at_ = host_.steady_time();
  is_whole_ |= !expects_reports() && host_.steady_time() > last_unread_at_ + spreading_time;
  for (const NodeId id : own) {
    if (Store& store = stores_[id]; !store.is_asked && std::ranges::count(pages_, id, &News::store) == 0)
      store.is_asked = host_.send(
          {Role::store, id}, logbook::Ask{{}, store.cursor, logbook::Volume::switching, host_.steady_time()});
  }
}

void Follower::on_tick(Instant now, const std::vector<grid::ModelPtr>& models) {
  if (plans_.heartbeat) {
    silence_ = to_seconds(now - plans_.heartbeat->time);
    is_stale_ = is_stale(*plans_.heartbeat, now) ? 1 : 0;
  }
  ask_stores();
  vouch();
  if (is_busy_) return;
  const Slot present = site_->slot_at(now - site_->settings.deadline);  // The oldest that may be unsolved.
  Bytes inputs;
  Writer{inputs}(is_whole_);
  for (const grid::ModelPtr& model : models) {
    const Slot first = first_slot_for(*site_, *model, present);
    Writer{inputs}(model->hash, first == present ? 0 : first,
                   lineage_of_orders(*site_, last_slot_for(*site_, first)));
  }
  const bool must_plan = std::exchange(planned_for_, inputs) != inputs;
  if (!must_plan && pages_.empty()) return;
  is_busy_ = true;
  const auto job = std::make_shared<Job>(
      Job{site_, present, models, std::exchange(pages_, {}), own_stores(), is_whole_, must_plan});
  worker_.submit([this, job] { work(*job); }, [this, job](Instant) { finish(*job); });
}

void Follower::finish(Job& job) {
  is_busy_ = false;
  if (job.plans) plans_ = *std::move(job.plans);
  for (const News& news : pages_) job.unsettled.try_emplace(news.store, news.since);
  for (auto& [id, store] : stores_)
    store.settled_until = job.unsettled.try_emplace(id, Duration::max()).first->second;
}

void Follower::work(Job& job) {
  saved_.keep_stores(job.stores);
  if (job.is_whole) saved_.note_whole();
  bool has_news = job.must_plan;
  for (const auto& [store, since, entries] : std::exchange(job.pages, {})) {
    try {
      for (const logbook::Entry& entry : entries) has_news |= saved_.add(store, entry, since);
    } catch (const Malformed& error) {
      log::warn("a store's reports of switches can't be read: {}", error.what());
    }
  }
  job.unsettled = saved_.unsettled();
  if (!has_news) return;
  job.plans = {.heartbeat = saved_.heartbeat(), .progress = saved_.progress()};
  for (const grid::ModelPtr& model : job.models) {
    const Slot first = first_slot_for(*job.site, *model, job.present);
    job.plans->settings[model->hash] =
        planners_.try_emplace(model->hash, model)
            .first->second.plan(*job.site, saved_, first, last_slot_for(*job.site, first));
  }
  std::erase_if(planners_, [&](const auto& one) { return !job.plans->settings.contains(one.first); });
}

std::span<const SettingPtr> Follower::settings_of(const grid::Model& model) const {
  const auto found = plans_.settings.find(model.hash);
  return found != plans_.settings.end() ? std::span(found->second) : std::span<const SettingPtr>{};
}

bool Follower::is_worth_waiting_for() const {
  return is_whole_ || (has_seen_reports_ && host_.steady_time() < started_at_ + start_patience);
}

nlohmann::json Follower::status(Instant now) const {
  if (!plans_.heartbeat) return nullptr;
  return {{"heard", format_time(plans_.heartbeat->time)}, {"stale", is_stale(*plans_.heartbeat, now)}};
}

}  // namespace meridian::switching
