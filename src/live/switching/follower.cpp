#include "switching/follower.hpp"

#include <nlohmann/json.hpp>

#include "base/log.hpp"
#include "site/history/history.hpp"
#include "site/history/orders.hpp"

namespace meridian::switching {
namespace {

constexpr Duration order_lead = 1500ms;     // Time enough to build the solver of a split.
constexpr Duration corrections_span = 20s;  // No timestamp is solved on an older setting.
constexpr Duration sure_lead = 200ms;       // No slot is opened earlier.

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
    : host_(host), site_(site), worker_(host.make_worker("switching", 1, node::Priority::normal)) {}

const std::vector<NodeId>& Follower::own_stores() const {
  const site::GroupId group = site_->grouping.group_of(site_->find_node(host_.self())->cell);
  return site_->shards.at(group == 0 ? 0 : site_->grouping.groups[group - 1].shards.front()).stores;
}

// What it has promised stands, as it keeps that even through a restart.
void Follower::forget(node::Peer peer) {
  if (const auto store = stores_.find(static_cast<NodeId>(peer.id));
      peer.role == Role::store && store != stores_.end())
    store->second.is_asked = false;
}

bool Follower::on_message(node::Peer from, ByteView message) {
  if (from.role != Role::store) return false;
  if (kind_of(message) != logbook::Page::kind) return kind_of(message) == logbook::Synced::kind;
  const auto found = stores_.find(static_cast<NodeId>(from.id));
  if (found == stores_.end()) return true;
  Store& store = found->second;
  auto page = decode<logbook::Page>(message);
  // A store whose clock has stepped back begins a new life, and takes back its promises.
  const bool begins_life = page.end.life != store.cursor.life && store.cursor.life != 0;
  if (begins_life) store.sealed = {{}, {}};
  const bool ends_comparison = (begins_life || store.is_compared) && page.is_last && page.is_caught_up;
  store.is_compared = (begins_life || store.is_compared) && !ends_comparison;
  for (const logbook::Entry& entry : page.entries)
    store.waiting_from = std::min(store.waiting_from, entry.updated);
  has_seen_reports_ |= !page.entries.empty();
  if (!page.entries.empty() || (has_seen_reports_ && (begins_life || ends_comparison)))
    pages_.push_back({found->first, std::move(page.entries), begins_life, ends_comparison});
  store.cursor = page.end;
  store.is_asked = false;
  take_seal(store);
  return true;
}

void Follower::on_seal(node::Peer from, const node::ReportsSeal& seal) {
  const auto found = stores_.find(static_cast<NodeId>(from.id));
  if (found == stores_.end() || seal.life == 0) return;
  found->second.unread_seal = seal;
  take_seal(found->second);
}

void Follower::take_seal(Store& store) {
  const std::optional<node::ReportsSeal>& seal = store.unread_seal;
  if (!seal || seal->life != store.cursor.life || seal->place > store.cursor.place) return;
  store.sealed = {seal->from, seal->until};
  store.unread_seal.reset();
}

// A report holds if three stores have it by then, and doesn't if three have promised that they won't. Any
// report that no store has shown yet needs those promises too.
bool Follower::is_decided_at(Instant time) const {
  std::vector<bool> is_sealed;
  for (const NodeId id : planned_stores_) {
    const auto store = stores_.find(id);
    is_sealed.push_back(store != stores_.end() && time >= store->second.sealed.from &&
                        time < std::min({store->second.sealed.until, store->second.waiting_from,
                                         store->second.planning_from}));
  }
  const auto is_decided = [&](const SavedReports::Holders& holders) {
    int having = 0, lacking = 0;
    for (std::size_t store = 0; store < is_sealed.size(); ++store) {
      having += holders[store] <= time ? 1 : 0;
      lacking += holders[store] > time && is_sealed[store] ? 1 : 0;
    }
    return std::max(having, lacking) >= logbook::copies;
  };
  return std::ranges::count(is_sealed, true) >= logbook::copies && std::ranges::all_of(holders_, is_decided);
}

void Follower::note_sure_slots(Instant now) {
  const Slot last = site_->slot_at(now + sure_lead) + 1;
  // The clock may have stepped back.
  sure_.erase(sure_.upper_bound(last), sure_.end());
  if (!sure_.empty()) sure_.rbegin()->second = std::min(sure_.rbegin()->second, last);
  for (Slot slot = site_->slot_at(now - site_->settings.deadline); slot <= last; ++slot) {
    if (is_sure_of(slot, slot) || !is_decided_at(site_->settings.rate.time_of(slot))) continue;
    const auto following = sure_.extract(slot + 1);
    const Slot end = following ? following.mapped() : slot;
    (is_sure_of(slot - 1, slot - 1) ? std::prev(sure_.upper_bound(slot))->second : sure_[slot]) = end;
  }
  const Slot oldest = site_->slot_at(now - corrections_span);
  while (!sure_.empty() && sure_.begin()->second < oldest) sure_.erase(sure_.begin());
  for (auto& [model, states] : states_) {
    while (states.size() > 1 && std::next(states.begin())->first <= oldest) states.erase(states.begin());
  }
}

bool Follower::is_sure_of(Slot first, Slot last) const {
  const auto later = sure_.upper_bound(first);
  return later != sure_.begin() && std::prev(later)->second >= last;
}

bool Follower::vouches_for(const Setting& setting, Slot slot) const {
  const auto states = states_.find(setting.model->hash);
  if (states == states_.end() || !is_sure_of(slot, slot)) return false;
  const auto later = states->second.upper_bound(slot);
  return later != states->second.begin() && std::prev(later)->second == setting.state.digest();
}

void Follower::ask_stores() {
  const std::vector<NodeId>& own = own_stores();
  std::erase_if(stores_, [&](const auto& one) { return std::ranges::count(own, one.first) == 0; });
  for (const NodeId id : own) {
    if (Store& store = stores_[id]; !store.is_asked && std::ranges::count(pages_, id, &News::store) == 0)
      store.is_asked =
          host_.send({Role::store, id}, logbook::Ask{{}, store.cursor, logbook::Volume::switching});
  }
}

void Follower::on_tick(Instant now, const std::vector<grid::ModelPtr>& models) {
  silence_ = feed_.feeders.empty() ? 0 : to_seconds(now - feed_.heard());
  is_stale_ = feed_.stale_users(now).empty() ? 0 : 1;
  ask_stores();
  note_sure_slots(now);
  if (is_busy_) return;
  const Slot present = site_->slot_at(now - site_->settings.deadline);  // The oldest that may be unsolved.
  Bytes inputs;
  Writer{inputs}(own_stores(), site_->history ? site_->history->changes.size() : 0);
  for (const grid::ModelPtr& model : models) {
    const Slot first = first_slot_for(*site_, *model, present);
    Writer{inputs}(model->hash, first == present ? 0 : first,
                   lineage_of_orders(*site_, last_slot_for(*site_, first)));
  }
  // After a step of the clock, the plans may begin too late.
  const bool must_plan = std::exchange(planned_for_, inputs) != inputs || present < planned_from_;
  if (!must_plan && pages_.empty()) return;
  is_busy_ = true;
  planned_from_ = present;
  for (auto& [id, store] : stores_) store.planning_from = std::exchange(store.waiting_from, Instant::max());
  const auto job =
      std::make_shared<Job>(Job{site_, present, models, std::exchange(pages_, {}), own_stores(), must_plan});
  worker_.submit([this, job] { work(*job); }, [this, job](Instant) { finish(*job); });
}

void Follower::finish(Job& job) {
  is_busy_ = false;
  for (auto& [id, store] : stores_) store.planning_from = Instant::max();
  planned_stores_ = std::move(job.stores);
  holders_ = std::move(job.holders);
  feed_ = std::move(job.feed);
  for (const auto& [store, entries] : job.lost) {
    for (std::uint64_t number = 1; number <= entries.size(); ++number) {
      host_.send({Role::store, store}, logbook::Put{number, entries[number - 1], logbook::Volume::switching,
                                                    number < entries.size()});
    }
  }
  if (!job.settings) return;
  // A model that no longer serves may still have corrections to come.
  for (const auto& [model, settings] : std::exchange(settings_, *std::move(job.settings))) {
    if (!settings_.contains(model)) states_[model].try_emplace(job.first, settings.back()->state.digest());
  }
  std::erase_if(states_,
                [&, oldest = job.first - site_->settings.rate.slots_in(corrections_span)](const auto& one) {
                  return !settings_.contains(one.first) && one.second.rbegin()->first < oldest;
                });
  for (const auto& [model, settings] : settings_) {
    std::map<Slot, Digest>& states = states_[model];
    states.erase(states.lower_bound(settings.front()->from_slot), states.end());
    for (const SettingPtr& setting : settings) states[setting->from_slot] = setting->state.digest();
  }
}

void Follower::work(Job& job) {
  for (const News& news : std::exchange(job.pages, {})) {
    try {
      if (news.begins_life) saved_.begin_comparing(news.store);
      for (const logbook::Entry& entry : news.entries) saved_.add(news.store, entry);
      if (news.ends_comparison) job.lost[news.store] = logbook::entries_of(saved_.take_lost_by(news.store));
    } catch (const Malformed& error) {
      log::warn("a store's reports of switches can't be read: {}", error.what());
    }
  }
  const Feeders feeders(*job.site);
  const bool has_news = saved_.settle(job.stores, job.site->settings.rate.time_of(job.first), feeders);
  job.holders = saved_.holders();
  job.feed = feeders.state_in(saved_.in_force_at(Instant::max()));
  if (!has_news && !job.must_plan) return;
  Settings& settings = job.settings.emplace();
  for (const grid::ModelPtr& model : job.models) {
    const Slot first = first_slot_for(*job.site, *model, job.first);
    settings[model->hash] =
        planners_.try_emplace(model->hash, model)
            .first->second.plan(*job.site, saved_, first, last_slot_for(*job.site, first));
  }
  std::erase_if(planners_, [&](const auto& one) { return !settings.contains(one.first); });
}

std::span<const SettingPtr> Follower::settings_of(const grid::Model& model) const {
  const auto found = settings_.find(model.hash);
  return found != settings_.end() ? std::span(found->second) : std::span<const SettingPtr>{};
}

nlohmann::json Follower::status(Instant now) const { return feed_.describe(now); }

}  // namespace meridian::switching
