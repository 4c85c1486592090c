#include "replica/gather/feeds.hpp"

#include <algorithm>

#include "agreement/timing.hpp"

namespace meridian::estimator {
namespace {

constexpr Duration calm_silence_max = 2 * wire::feed_heartbeat + 20ms;
// After a cut, every link has been dialled again by then: TCP repeats its first packet after a second.
constexpr Duration relinking_time = 1500ms;
// New links first carry configurations, site changes and backlogs. A replica that takes turns meanwhile loses
// them, and every change of the line has frames sent again.
constexpr Duration settling_time = 1s;
// A concentrator that falls silent for everyone is in the others' counts for about this much longer than in
// ours. One replica may still leave the line for nothing, and a longer wait would prolong a real cut.
constexpr Duration counts_lag = 60ms;
constexpr Duration round_trip_max = 1s;  // A slower link is dropped.
// An estimate is usable with 99% of the measurements that came in time. Under attack the tests need most of
// that slack.
constexpr double channels_in_doubt_max = 0.002;
constexpr double graces_per_second = 1;
// Repeats tell a concentrator that it is heard. Without them it sends its stations elsewhere.
constexpr Duration wanted_repeat = 160ms;
constexpr int wanted_repeat_ticks = wanted_repeat / agreement::heartbeat_interval;
// What a replica allows for each batch, reading it included. It sets how often they may come.
constexpr Duration batch_cost = 20us;
// Each takes some microseconds. All are made within a second.
constexpr int routes_per_tick = 200;
constexpr int stations_told_per_tick = 16;  // Of each feed. Their decoders are nearly always made already.
constexpr Duration phasors_lead = 90s;      // Longer than a replica ever gets ready for a model.

node::Peer peer_of(NodeId concentrator) { return {Role::concentrator, concentrator}; }

}  // namespace

Feeds::Feeds(node::Host& host, site::SitePtr site, const agreement::Stopwatch& watch,
             const agreement::Peers& peers)
    : host_(host), watch_(watch), peers_(peers), witness_(site->settings) {
  on_site(std::move(site));
}

void Feeds::on_site(site::SitePtr site) {
  site_ = std::move(site);
  failover_.set_site(*site_, present_);
  stations_listed_.clear();
  for (const site::ModelVersion& version : site_->models) {
    std::map<std::string_view, int> counts;
    for (const grid::Station& station : version.model->stations) {
      for (const std::string& name : station.concentrators) ++counts[name];
    }
    for (const site::NodeSpec& node : site_->nodes) {
      stations_listed_[node.id] = std::max(stations_listed_[node.id], counts[node.name]);
    }
  }
  for (auto& [id, feed] : feeds_) feed.stations_listed = stations_listed_[id];
  std::erase_if(feeds_, [&](const auto& entry) {
    const site::NodeSpec* node = site_->find_node(entry.first);
    if (node && !node->banned) return false;
    host_.disconnect(peer_of(entry.first));
    forget_cover(entry.first);
    return true;
  });
  // Before the groups are apart, so that every replica is ready for it by then.
  for (const NodeId id : site_->nodes_with(Role::concentrator)) {
    if (Feed* feed = find(id)) feed->may_be_quiet = site_->grouping.groups.size() > 1;
  }
}

Feed* Feeds::find(NodeId concentrator) {
  if (const auto found = feeds_.find(concentrator); found != feeds_.end()) return &found->second;
  const site::NodeSpec* node = site_->find_node(concentrator);
  if (!node || node->banned) return nullptr;
  Feed& feed = feeds_.try_emplace(concentrator, node->name, site_->settings.rate).first->second;
  feed.stations_listed = stations_listed_[concentrator];
  return &feed;
}

void Feeds::on_link_up(NodeId concentrator) {
  Feed* feed = find(concentrator);
  if (!feed)
    return host_.disconnect(peer_of(concentrator));  // So that it starts afresh once a ban is lifted.
  feed->on_link_up(*site_->ready_model_at(present_));
  forget_cover(concentrator);
  host_.send(peer_of(concentrator), order_.wanted());
}

void Feeds::on_link_down(NodeId concentrator) {
  if (Feed* feed = find(concentrator)) feed->on_link_down();
  forget_cover(concentrator);
}

void Feeds::on_stations(NodeId concentrator, wire::FeedStations stations) {
  Feed& feed = feeds_.at(concentrator);
  feed.on_stations(std::move(stations));
  feed.covering = false;
}

bool Feeds::is_wanted(Slot slot) const {
  return has_asked_for(slot) || watch_.since(last_wanted_at_[slot % wire::feed_turns]) < round_trip_max;
}

void Feeds::ask_for(const Order::Needs& needs, Order::Window window, wire::Pressure pressure) {
  for (int turn = 0; turn < wire::feed_turns; ++turn) {
    if (order_.wanted().has_turn(turn)) last_wanted_at_[turn] = watch_.steady();
  }
  for (const Slot slot : needs.slots) last_wanted_at_[slot % wire::feed_turns] = watch_.steady();
  const auto batch_gap = std::chrono::floor<std::chrono::milliseconds>(batch_cost * std::ssize(feeds_));
  if (!order_.revise(needs, window, pressure, batch_gap)) return;
  told_all_at_ = watch_.steady();
  const Bytes message = encode(order_.wanted());
  for (const auto& [id, feed] : feeds_) host_.send(peer_of(id), ByteView(message));
}

Duration Feeds::silence_max(const Feed& feed) const {
  if (feed.is_quiet()) return 2 * wire::quiet_feed_heartbeat;
  return order_.wanted().pressure == wire::Pressure::calm ? calm_silence_max
                                                          : agreement::strained_silence_max;
}

void Feeds::measure_lag() {
  std::vector<Duration> lags;
  for (const auto& [id, feed] : feeds_) {
    if (is_live(feed) && !feed.is_quiet()) lags.push_back(feed.lag);
  }
  const auto middle = lags.begin() + (std::ssize(lags) - 1) / 2;
  std::ranges::nth_element(lags, middle);
  lag_ = lags.empty() ? 0us : *middle;
}

bool Feeds::are_several_behind() const {
  const auto is_behind = [&](const auto& entry) {
    return entry.second.lag > 0us && is_live(entry.second) && !entry.second.is_quiet();
  };
  return std::ranges::count_if(feeds_, is_behind) > 1;
}

bool Feeds::is_live(const Feed& feed) const {
  return feed.linked() && watch_.since(feed.heard_at()) <= silence_max(feed);
}

bool Feeds::is_silent(const Feed& feed) const { return counted_at_ - feed.heard_at() > silence_max(feed); }

// Unless it may be silent only to us.
bool Feeds::is_gone(const Feed& feed) const { return is_silent(feed) && !others_hear_more_ && !relinking_; }

bool Feeds::hears_fewer() const { return counted_at_ - kept_up_at_ > counts_lag; }

// After a cut the links come back one by one, and perhaps before those to the replicas that kept theirs. So a
// replica can't tell by comparison that it is short, and would publish estimates with most buses dark.
void Feeds::count_live() {
  live_ = static_cast<int>(
      std::ranges::count_if(feeds_, [&](const auto& entry) { return is_live(entry.second); }));
  counted_at_ = watch_.steady();
  const bool hears_most = peers_.concentrators_heard_by(1) <= live_;
  others_hear_more_ = !peers_.hears_majority() || !hears_most;
  if (hears_most) heard_most_at_ = counted_at_;
  lacks_stations_ &= !hears_most;
  // One may be a liar that talks only to the replicas that it wants overloaded. The two that hear the most
  // always keep up, so some stay in the line.
  if (peers_.concentrators_heard_by(2) <= live_ + 1) kept_up_at_ = counted_at_;
  if (peers_.hears_majority()) majority_heard_at_ = counted_at_;
  if (watch_.since(majority_heard_at_) > round_trip_max ||
      (watch_.since(unsettled_at_) < settling_time && hears_fewer())) {
    unsettled_at_ = counted_at_;
  }
  if (live_ > 0 && live_ < usually_live_ && watch_.since(usual_at_) <= relinking_time) return;
  relinking_ = live_ == 0;
  if (live_ > 0) usually_live_ = live_;
  usual_at_ = watch_.steady();
}

// It leaves the line only for two others, and otherwise goes to its end: one alone may be unable to solve
// every slot, and a lying concentrator could choose that one. While concentrators are behind, each replica
// misses other ones from moment to moment, and to pass the turns round would only add bytes to their links.
void Feeds::note_thin_slot() {
  if (peers_.most_are_strained() || are_several_behind()) return;
  if (hears_fewer()) unsettled_at_ = watch_.steady();
  lacks_stations_ |= counted_at_ - heard_most_at_ > counts_lag;
  thin_at_ = watch_.steady();
}

void Feeds::note_whole_slot() { lacks_stations_ &= watch_.since(thin_at_) < site_->settings.deadline; }

void Feeds::judge_the_time() {
  if (watch_.since(judged_at_) < TimeWitness::interval) return;
  judged_at_ = watch_.steady();
  const SlotRate rate = site_->settings.rate;
  const Slot well_ahead = rate.at_or_after(watch_.clock() + wire::feed_early_max);
  const Slot well_behind = rate.at_or_before(watch_.clock() - site_->settings.wait - wire::feed_early_max);
  TimeWitness::Reports reports;
  reports.lead = 0us;
  for (const auto& [id, feed] : feeds_) {
    if (!is_live(feed)) continue;
    // No concentrator speaks for more stations than list it.
    const int stations = std::min<int>(std::ssize(feed.stations()), feed.stations_listed);
    const int far_off = std::min<int>(
        stations, std::ranges::count(feed.troubled_stations(), estimation::Reason::stamp_far_from_now,
                                     &wire::FeedStation::trouble));
    reports.stations += stations;
    reports.far_off += far_off;
    Duration lead = feed.stations_lead;
    if (feed.told_complete() > well_ahead) {
      lead += rate.time_of(feed.told_complete() + 1) + wire::feed_heartbeat - watch_.clock();
      reports.ahead += stations - far_off;
    } else if (feed.told_complete() < well_behind) {
      reports.behind += stations - far_off;
    } else {
      reports.on_time += std::min<int>(
          stations - far_off, std::ranges::count(feed.stations(), true, &wire::FeedStation::awaited));
    }
    if (reports.lead && abs(lead) > abs(*reports.lead)) reports.lead = lead;
  }
  if (const auto time = witness_.judge(reports)) host_.note_stations_time(*time);
  if (!host_.time_is_in_doubt() && host_.time_has_witness()) return;
  if (const auto time = witness_.judge_start(reports, live_ > 0 && peers_.majority_has_our_time()))
    host_.note_stations_time(*time);
}

int Feeds::count_heard() const {
  const bool settling = watch_.since(unsettled_at_) < settling_time;
  return relinking_ || (settling && peers_.is_another_ready_for(settling_time)) ? 0 : live_;
}

bool Feeds::have_finished(Slot slot) const {
  return std::ranges::all_of(feeds_, [&](const auto& entry) {
    return entry.second.is_complete(slot, order_) || is_silent(entry.second);
  });
}

int Feeds::count_unfinished(Slot slot, NodeId except) const {
  return static_cast<int>(std::ranges::count_if(feeds_, [&](const auto& entry) {
    return entry.first != except && !entry.second.is_complete(slot, order_) && is_live(entry.second);
  }));
}

bool Feeds::grant_grace(Slot slot, NodeId except) {
  bool granted = false;
  for (auto& [id, feed] : feeds_) {
    if (id == except || feed.is_complete(slot, order_) || !is_live(feed) ||
        !feed.graces.has_some(watch_.steady(), graces_per_second))
      continue;
    feed.graces.spend(1);
    granted = true;
  }
  return granted;
}

bool Feeds::is_thin(Slot slot, const SlotReadings& readings) const {
  if (readings.stations_absent() == 0) return false;
  const auto unfinished = std::ranges::count_if(feeds_, [&](const auto& entry) {
    return !entry.second.is_complete(slot, order_) && !is_gone(entry.second);
  });
  if (unfinished == 0) return false;
  const grid::Model& model = readings.model();
  // What has been said of each station. A path that has finished without its frame shows that it is late,
  // unless it is usually on time on another. The word of one that has long been silent is out of date.
  enum Word : std::uint8_t { none, may_come, was_awaited, late, awaited };
  std::vector<Word> words(model.stations.size());
  for (const auto& [id, feed] : feeds_) {
    if (is_gone(feed)) continue;
    const bool finished = feed.is_complete(slot, order_);
    const Word usual = counted_at_ - feed.heard_at() > round_trip_max ? was_awaited : awaited;
    for (const auto [index, is_awaited] : feed.listed_stations(model))
      words[index] = std::max(words[index], finished ? late : is_awaited ? usual : may_come);
    if (feed.was_heard()) continue;
    for (std::size_t index = 0; index < words.size(); ++index) {
      const grid::Station& station = model.stations[index];
      if (!readings.has_frame(static_cast<grid::StationIndex>(index)) && feed.is_listed_by(station))
        words[index] = std::max(words[index], station.paths == 1 ? awaited : may_come);
    }
  }
  // One lying concentrator must not hold every slot open, so its lone word counts only where there is no
  // other.
  const bool several = unfinished > 1;
  int channels_in_doubt = 0;
  for (grid::StationIndex index = 0; index < std::ssize(words); ++index) {
    if (words[index] == none || words[index] == late || readings.has_frame(index) || !readings.is_due(index))
      continue;
    const grid::Station& station = model.stations[index];
    if (several || (station.paths == 1 && words[index] != may_come))
      channels_in_doubt += station.channel_count;
    if (channels_in_doubt > channels_in_doubt_max * static_cast<double>(model.channels.size())) return true;
  }
  return false;
}

std::vector<NodeId> Feeds::silent_for(Slot slot) const {
  std::vector<NodeId> silent;
  for (const auto& [id, feed] : feeds_) {
    if (!feed.is_complete(slot, order_) && !is_live(feed)) silent.push_back(id);
  }
  return silent;
}

bool Feeds::recall(Slot slot, std::vector<NodeId>& concentrators) {
  const auto ask = [&](NodeId id) {
    const auto feed = feeds_.find(id);
    return feed != feeds_.end() && is_live(feed->second) && host_.send(peer_of(id), wire::FeedRecall{slot});
  };
  return std::erase_if(concentrators, ask) > 0;
}

void Feeds::explain_absences(SlotReadings& readings) const {
  for (const auto& [id, feed] : feeds_) {
    if (!is_live(feed)) continue;
    for (const wire::FeedStation& entry : feed.troubled_stations()) {
      const grid::StationIndex station = readings.model().find_station(entry.station);
      if (station >= 0 && feed.is_listed_by(readings.model().stations[station])) {
        readings.explain_absence(station, entry.trouble);
      }
    }
  }
}

void Feeds::forget_cover(NodeId concentrator) {
  if (const auto found = feeds_.find(concentrator); found != feeds_.end()) found->second.covering = false;
  failover_.forget(concentrator);
}

// A stand-in takes some devices from their reader, so it needs evidence that the reader alone is missing. A
// cut silences the concentrators a heartbeat apart, and their links come back one by one.
void Feeds::arrange_cover() {
  bool has_silent_link = false;
  for (auto& [id, feed] : feeds_) {
    has_silent_link |= feed.linked() && !is_live(feed);
    if (is_live(feed)) {
      if (!std::exchange(feed.covering, true)) failover_.on_stations(id, {feed.stations()});
    } else if (feed.covering) {
      forget_cover(id);
    }
  }
  const Duration last_time = std::exchange(covered_at_, watch_.steady());
  if (relinking_) return;
  const auto may_tell = [&](NodeId id) { return !has_silent_link || feeds_.at(id).heard_at() >= last_time; };
  for (const auto& [id, stand_in] : failover_.take_changes(may_tell)) host_.send(peer_of(id), stand_in);
}

// Corrections still need the models of late frames. A model that is further off is told of when its decoders
// are made.
void Feeds::tell_phasors() {
  const SlotRate rate = site_->settings.rate;
  const auto models = site_->models.between(present_ - rate.slots_in(wire::feed_late_max),
                                            present_ + rate.slots_in(phasors_lead));
  for (auto& [id, feed] : feeds_) {
    if (!feed.has_phasors_to_tell() || !feed.linked()) continue;
    const wire::FeedPhasors told = feed.tell_phasors(models, stations_told_per_tick);
    if (!told.uses.empty()) host_.send(peer_of(id), told);
  }
}

void Feeds::on_tick(Slot present) {
  if (site_->ready_model_at(std::exchange(present_, present)) != site_->ready_model_at(present))
    failover_.set_site(*site_, present);
  count_live();
  measure_lag();
  judge_the_time();
  arrange_cover();
  tell_phasors();
  // A share at each tick, as hundreds at once would hold up a slot.
  repeat_phase_ = (repeat_phase_ + 1) % wanted_repeat_ticks;
  if (watch_.since(told_all_at_) < wanted_repeat) return;
  for (const auto& [id, feed] : feeds_) {
    if (id % wanted_repeat_ticks == repeat_phase_ && is_live(feed)) host_.send(peer_of(id), order_.wanted());
  }
}

bool Feeds::get_ready_for(const grid::ModelPtr& model) {
  // One feed in every forty gets a share of each tick.
  auto shares = 1 + feeds_.size() / 40;
  for (auto& [id, feed] : feeds_) {
    if (feed.make_routes(model, routes_per_tick) && --shares == 0) return false;
  }
  return true;
}

}  // namespace meridian::estimator
