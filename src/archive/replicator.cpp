#include "archive/replicator.hpp"

#include <array>
#include <map>
#include <ranges>
#include <set>

#include "archive/deadline.hpp"
#include "archive/messages.hpp"
#include "archive/pending_parcel.hpp"
#include "archive/quorum.hpp"

namespace meridian::archive {
namespace {

// One message to each store per tick: acknowledgements have 100 ms, and a message costs as much as a hundred
// frames in it. All writers tick together, so that a store wakes, and syncs, once for all of them.
constexpr Duration tick = 25ms;
constexpr Duration patience_least = 45ms;  // With a store, before another is sent a live parcel too.
constexpr Duration backfill_patience = 3s;
constexpr Duration slow_for = 200ms;  // After a late answer, a stand-in gets every parcel at once.
constexpr Duration rest_after_unavailable = 500ms;
constexpr Duration rest_after_busy = 100ms;
constexpr Duration asked_last_for = 5s;      // After a store refused most of a parcel that others took.
constexpr Duration between_repeats = 500ms;  // Of all configurations.
constexpr Duration ask_first_delay = 200ms;
constexpr Duration live_for = 2s;  // A parcel older than this no longer goes ahead of fresh ones.
constexpr std::size_t parcel_bytes_max = 128 << 10;

// By Urgency.
constexpr std::array<std::size_t, 2> backlog_bytes_max{96 << 20, 8 << 20};
constexpr std::array<std::size_t, 2> unanswered_bytes_max{8 << 20, 512 << 10};

std::size_t index_of(Urgency urgency) { return static_cast<std::size_t>(urgency); }

Deadline next_tick_after(Instant now) { return {now, tick - now.time_since_epoch() % tick}; }

using RefusalsByItem = std::map<std::uint32_t, std::map<NodeId, Outcome>>;

struct Link {
  struct Unanswered {
    Instant sent;
    Deadline patience;
    Urgency urgency{};
    std::size_t bytes = 0;
  };
  std::map<std::uint64_t, Unanswered> unanswered;  // By parcel. It outlives a parcel that others saved.
  std::array<std::size_t, 2> unanswered_bytes{};
  std::vector<SharedConfigurations> configurations_sent;  // By shard.
  Duration round_trip{0};                                 // Smoothed, of live parcels.
  Deadline configurations_repeated;
  Deadline dissenting;
  Deadline slow;
  Deadline unavailable;
  Deadline busy;
  bool accepting = true;
  Write outgoing;
};

}  // namespace

class Replicator::State {
 public:
  State(node::Host& host, site::SitePtr site, OnReceipts on_receipts)
      : host_(host),
        site_(std::move(site)),
        on_receipts_(std::move(on_receipts)),
        queues_(site_->shards.size()) {}

  bool add_frame(Instant now, const wire::FrameRecord& record, const SharedBytes& configuration,
                 Urgency urgency, Ticket ticket) {
    if (is_full(urgency)) return false;
    const std::size_t shard = site_->shard_of(record.station);
    ShardQueue& queue = queues_[shard];
    if (const auto known = queue.latest.find(record.station);
        known == queue.latest.end() || known->second.tag != record.config) {
      if (known != queue.latest.end())
        queue.stop_filling();  // A parcel has one configuration for each station.
      queue.latest[record.station] = {record.config, configuration};
      queue.snapshot.reset();
    }
    PendingParcel*& parcel = queue.filling[index_of(urgency)];
    if (parcel != nullptr && parcel->items.size() >= parcel_bytes_max) queue.stop_filling();
    if (parcel == nullptr) {
      parcel = &new_parcel(now, shard, urgency);
      parcel->items.reserve(2 * std::min(queue.last_bytes, parcel_bytes_max / 8));
      parcel->tickets.reserve(2 * std::min(queue.last_frame_count, parcel_bytes_max / 1024));
    }
    const std::size_t cost_before = parcel->cost_bytes();
    wire::append(parcel->items, record);
    parcel->tickets.push_back(ticket);
    backlog_bytes_[index_of(urgency)] += parcel->cost_bytes() - cost_before;
    return true;
  }

  bool add_estimate(Instant now, const Item& item, Offer offer, Ticket ticket) {
    if (is_full(Urgency::live)) return false;
    PendingParcel& parcel =
        new_parcel(now, shard_of(estimate_stream(item.slot), site_->shards.size()), Urgency::live);
    parcel.content = Content::estimate;
    parcel.items = encode(item);
    parcel.tickets.push_back(ticket);
    if (offer == Offer::ask_first) {
      parcel.query = encode(Item{item.slot, item.tag});
      parcel.held_back = {now, ask_first_delay};
    }
    backlog_bytes_[index_of(Urgency::live)] += parcel.cost_bytes();
    return true;
  }

  void on_link_up(NodeId store) {
    on_link_down(store);
    links_[store].configurations_sent.resize(queues_.size());
  }

  // Even its answers are forgotten: it may come back with an old disk.
  void on_link_down(NodeId store) {
    links_.erase(store);
    for (auto& [id, parcel] : parcels_) forget_attempt(parcel, store);
  }

  void on_written(Instant now, NodeId store, const Written& written) {
    const auto link = links_.find(store);
    if (link == links_.end()) return;
    std::vector<Receipt>& receipts = receipts_;
    receipts.clear();
    for (const ParcelAnswer& answer : written.answers) {
      if (!note_answer(now, link->second, answer)) continue;
      const auto parcel = parcels_.find(answer.id);
      if (parcel == parcels_.end()) continue;
      record_answer(parcel->second, store, answer);
      if (!settle(now, parcel->second, receipts)) continue;
      backlog_bytes_[index_of(parcel->second.urgency)] -= parcel->second.cost_bytes();
      parcels_.erase(parcel);
    }
    if (!receipts.empty()) on_receipts_(now, receipts);
  }

  void on_wake(Instant now) {
    if (!next_tick_) return;
    if (next_tick_->passed(now)) {
      dispatch(now);
      next_tick_ = parcels_.empty() ? std::nullopt : std::optional(next_tick_after(now));
    }
    if (next_tick_) host_.wake_by(next_tick_->time());
  }

  void on_site(site::SitePtr site) {
    site_ = std::move(site);
    for (auto& [id, parcel] : parcels_) {
      std::erase_if(parcel.attempts, [&, shard = parcel.shard](const Attempt& attempt) {
        return !is_member(site_->shards[shard], attempt.store);
      });
    }
  }

  [[nodiscard]] bool can_save() const {
    return std::ranges::all_of(site_->shards, [&](const site::Shard& shard) {
      return enough_machines(shard, [](const Link& link) { return link.accepting; });
    });
  }

  [[nodiscard]] std::size_t backlog_bytes() const { return backlog_bytes_[0] + backlog_bytes_[1]; }

 private:
  [[nodiscard]] bool is_full(Urgency urgency) const {
    return backlog_bytes_[index_of(urgency)] >= backlog_bytes_max[index_of(urgency)];
  }

  template <class Condition>
  [[nodiscard]] bool enough_machines(const site::Shard& shard, const Condition& condition) const {
    MachineCount machines(*site_);
    for (const NodeId store : shard.stores) {
      if (const auto link = links_.find(store); link != links_.end() && condition(link->second))
        machines.add(store);
    }
    return machines.enough();
  }

  PendingParcel& new_parcel(Instant now, std::size_t shard, Urgency urgency) {
    if (!next_tick_) {
      next_tick_ = next_tick_after(now);
      host_.wake_by(next_tick_->time());
    }
    return parcels_[++last_parcel_id_] = {.shard = shard, .urgency = urgency, .fresh = {now, live_for}};
  }

  static void forget_attempt(PendingParcel& parcel, NodeId store) {
    std::erase_if(parcel.attempts, [&](const Attempt& attempt) { return attempt.store == store; });
  }

  // Twice what the three quickest stores need, so that distance isn't taken for slowness.
  [[nodiscard]] Duration live_patience() const {
    std::vector<Duration> round_trips;
    round_trips.reserve(links_.size());
    for (const auto& [store, link] : links_) {
      if (link.round_trip > Duration{0}) round_trips.push_back(link.round_trip);
    }
    if (round_trips.size() < copies) return patience_least;
    std::ranges::sort(round_trips);
    return std::clamp(2 * round_trips[std::max(copies - 1, round_trips.size() / 2)], patience_least,
                      live_for);
  }

  // When most stores are late, the cause is an overload or lies with this node, and more copies would add to
  // it.
  void find_slow_stores(Instant now) {
    const auto is_late = [&](const Link& link) {
      return std::ranges::any_of(link.unanswered,
                                 [&](const auto& waiting) { return waiting.second.patience.passed(now); });
    };
    const std::size_t late =
        std::ranges::count_if(links_, [&](const auto& link) { return is_late(link.second); });
    for (auto& [store, link] : links_) {
      const bool stuck = !link.unanswered.empty() &&
                         Deadline(link.unanswered.begin()->second.sent, backfill_patience).passed(now);
      if (stuck || (2 * late < links_.size() && is_late(link))) link.slow = {now, slow_for};
    }
  }

  void dispatch(Instant now) {
    patience_ = live_patience();
    find_slow_stores(now);
    std::vector<bool> writable;
    for (std::size_t shard = 0; shard < site_->shards.size(); ++shard) {
      writable.push_back(enough_machines(site_->shards[shard],
                                         [&](const Link& link) { return link.unavailable.passed(now); }));
      if (writable.back()) queues_[shard].stop_filling();
    }
    for (const Urgency urgency : {Urgency::live, Urgency::backfill}) {
      for (auto& [id, parcel] : parcels_) {
        const bool live = parcel.urgency == Urgency::live && !parcel.fresh.passed(now);
        if (writable[parcel.shard] && live == (urgency == Urgency::live) && parcel.held_back.passed(now)) {
          place(now, id, parcel, urgency);
        }
      }
      for (auto& [store, link] : links_) {
        if (!link.outgoing.parcels.empty())
          host_.send({Role::store, store}, std::exchange(link.outgoing, {}));
      }
    }
  }

  const std::vector<NodeId>& order_for(Instant now, const PendingParcel& parcel) {
    order_.clear();
    for (const bool last : {false, true}) {
      for (const NodeId store : site_->shards[parcel.shard].stores) {
        const auto link = links_.find(store);
        const bool dissents = std::ranges::count(parcel.dissenters, store) > 0 ||
                              (link != links_.end() && !link->second.dissenting.passed(now));
        if (dissents == last) order_.push_back(store);
      }
    }
    return order_;
  }

  // Goes down the shard's list until three machines have the parcel or can be expected to. A slow store is
  // still sent it, so that a short stall leaves it nothing to repair, but isn't counted on.
  void place(Instant now, std::uint64_t id, PendingParcel& parcel, Urgency urgency) {
    MachineCount expected(*site_);
    for (const NodeId store : order_for(now, parcel)) {
      const auto found = links_.find(store);
      if (found == links_.end() || !expected.would_count(store)) continue;
      Link& link = found->second;
      const auto attempt = std::ranges::find(parcel.attempts, store, &Attempt::store);
      const bool tried = attempt != parcel.attempts.end();
      const bool synced = tried && attempt->synced_but_for;
      if (!synced && !link.unavailable.passed(now)) continue;
      if (synced || link.slow.passed(now)) expected.add(store);

      const bool has_room =
          link.unanswered_bytes[index_of(urgency)] < unanswered_bytes_max[index_of(urgency)] &&
          (urgency == Urgency::live || link.busy.passed(now)) && !link.unanswered.contains(id);
      if (has_room && !tried) {
        parcel.attempts.push_back({store});
        enqueue(now, id, parcel, urgency, link, !parcel.query.empty());
      } else if (has_room && attempt->wanted) {
        attempt->wanted = false;
        enqueue(now, id, parcel, urgency, link, false);
      }
      if (expected.enough()) return;
    }
  }

  void enqueue(Instant now, std::uint64_t id, const PendingParcel& parcel, Urgency urgency, Link& link,
               bool as_query) {
    Parcel& out =
        link.outgoing.parcels.emplace_back(Parcel{id,
                                                  as_query ? Content::estimate_query : parcel.content,
                                                  static_cast<std::uint32_t>(parcel.shard),
                                                  {},
                                                  as_query ? parcel.query : parcel.items});
    if (SharedConfigurations& sent = link.configurations_sent[parcel.shard];
        parcel.configurations && sent != parcel.configurations) {
      for (const auto& [station, configuration] : *parcel.configurations) {
        if (sent && sent->contains(station) && sent->at(station).tag == configuration.tag) continue;
        out.configurations.push_back({station, *configuration.bytes});
      }
      sent = parcel.configurations;
    }
    link.unanswered[id] = {
        now, {now, urgency == Urgency::live ? patience_ : backfill_patience}, urgency, out.items.size()};
    link.unanswered_bytes[index_of(urgency)] += out.items.size();
  }

  // False if nothing was asked.
  static bool note_answer(Instant now, Link& link, const ParcelAnswer& answer) {
    const auto waiting = link.unanswered.extract(answer.id);
    if (waiting.empty()) return false;
    const Link::Unanswered& asked = waiting.mapped();
    link.unanswered_bytes[index_of(asked.urgency)] -= asked.bytes;
    link.accepting = answer.answer != Answer::unavailable;
    if (answer.answer == Answer::unavailable) link.unavailable = {now, rest_after_unavailable};
    if (answer.answer == Answer::busy) link.busy = {now, rest_after_busy};
    if (answer.answer == Answer::synced && asked.urgency == Urgency::live && now > asked.sent) {
      link.round_trip += (now - asked.sent - link.round_trip) / 16;
    }
    // It may have dropped a configuration because it didn't know the station yet.
    if (std::ranges::count(answer.refusals, Outcome::try_later, &Refusal::outcome) > 0 &&
        link.configurations_repeated.passed(now)) {
      std::ranges::fill(link.configurations_sent, nullptr);
      link.configurations_repeated = {now, between_repeats};
    }
    return true;
  }

  static void record_answer(PendingParcel& parcel, NodeId store, const ParcelAnswer& answer) {
    const auto attempt = std::ranges::find(parcel.attempts, store, &Attempt::store);
    if (attempt == parcel.attempts.end()) return;
    for (const Refusal& refusal : answer.refusals) {
      if (refusal.index >= parcel.tickets.size() || refusal.outcome == Outcome::saved ||
          refusal.outcome > Outcome::too_old) {
        throw Malformed("a store's refusal makes no sense");
      }
    }
    if (answer.answer == Answer::synced) {
      attempt->synced_but_for = answer.refusals;
    } else if (answer.answer == Answer::wanted) {
      attempt->wanted = true;
    } else {
      parcel.attempts.erase(attempt);
    }
  }

  // The only place that says "saved": three machines have synced the parcel, and none of them refused the
  // item. A refusal is final only if all three give one that is.
  bool settle(Instant now, PendingParcel& parcel, std::vector<Receipt>& receipts) {
    MachineCount holders(*site_);
    RefusalsByItem refusals;
    for (const Attempt& attempt : parcel.attempts) {
      if (!attempt.synced_but_for || holders.enough() || !holders.add(attempt.store)) continue;
      for (const Refusal& refusal : *attempt.synced_but_for)
        refusals[refusal.index][attempt.store] = refusal.outcome;
    }
    if (!holders.enough()) return false;
    // A stand-in may have answered already.
    if (!refusals.empty() && appeal(now, parcel, refusals)) return settle(now, parcel, receipts);
    const std::size_t first = receipts.size();
    for (const Ticket ticket : parcel.tickets) receipts.push_back({ticket, Outcome::saved});
    for (const auto& [index, by_store] : refusals) {
      const bool is_final = by_store.size() == copies &&
                            std::ranges::count(by_store | std::views::values, Outcome::try_later) == 0;
      receipts[first + index].outcome = is_final ? by_store.begin()->second : Outcome::try_later;
    }
    return true;
  }

  // A store that refuses what another takes may have a wrong clock or an old site. True if the parcel will
  // now go to a stand-in instead. Allowances run out at slightly different moments, so a few try_later are no
  // dissent.
  bool appeal(Instant now, PendingParcel& parcel, const RefusalsByItem& refusals) {
    std::map<NodeId, std::size_t> disputed_items;
    std::set<NodeId> dissenters;
    for (const auto& [index, by_store] : refusals) {
      if (by_store.size() == copies) continue;
      for (const auto& [store, outcome] : by_store) {
        const bool refuses_most = 2 * ++disputed_items[store] > parcel.tickets.size();
        if (refuses_most) links_.at(store).dissenting = {now, asked_last_for};
        if (refuses_most || outcome != Outcome::try_later) dissenters.insert(store);
      }
    }
    const std::size_t before = parcel.dissenters.size();
    for (const NodeId store : dissenters) {
      if (std::ranges::count(parcel.dissenters, store) > 0) continue;
      parcel.dissenters.push_back(store);
      forget_attempt(parcel, store);
    }
    return parcel.dissenters.size() > before;
  }

  node::Host& host_;
  site::SitePtr site_;
  OnReceipts on_receipts_;
  std::map<NodeId, Link> links_;  // Those that are up.
  std::map<std::uint64_t, PendingParcel> parcels_;
  std::vector<ShardQueue> queues_;
  std::array<std::size_t, 2> backlog_bytes_{};
  std::vector<Receipt> receipts_;  // Reused.
  std::vector<NodeId> order_;      // Reused.
  std::uint64_t last_parcel_id_ = 0;
  std::optional<Deadline> next_tick_;
  Duration patience_ = patience_least;
};

Replicator::Replicator(node::Host& host, site::SitePtr site, OnReceipts on_receipts)
    : state_(std::make_unique<State>(host, std::move(site), std::move(on_receipts))) {}

Replicator::~Replicator() = default;

bool Replicator::add_frame(Instant now, const wire::FrameRecord& record, const SharedBytes& configuration,
                           Urgency urgency, Ticket ticket) {
  MERIDIAN_CHECK(configuration != nullptr);
  return state_->add_frame(now, record, configuration, urgency, ticket);
}

bool Replicator::add_estimate(Instant now, Slot slot, std::uint32_t version, const SharedBytes& estimate,
                              Offer offer, Ticket ticket) {
  return state_->add_estimate(now, {slot, version, *estimate}, offer, ticket);
}

void Replicator::on_link_up(Instant /*now*/, node::Peer peer) {
  if (peer.role == Role::store) state_->on_link_up(static_cast<NodeId>(peer.id));
}

void Replicator::on_link_down(Instant /*now*/, node::Peer peer) {
  if (peer.role == Role::store) state_->on_link_down(static_cast<NodeId>(peer.id));
}

bool Replicator::on_message(Instant now, node::Peer from, ByteView message) {
  if (from.role != Role::store || kind_of(message) != Written::kind) return false;
  state_->on_written(now, static_cast<NodeId>(from.id), decode<Written>(message));
  return true;
}

void Replicator::on_wake(Instant now) { state_->on_wake(now); }
void Replicator::on_site(Instant /*now*/, site::SitePtr site) { state_->on_site(std::move(site)); }
bool Replicator::can_save() const { return state_->can_save(); }
std::size_t Replicator::backlog_bytes() const { return state_->backlog_bytes(); }

}  // namespace meridian::archive
