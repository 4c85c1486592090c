#include "archive/writer/replicator.hpp"

#include <array>
#include <map>
#include <ranges>
#include <set>

#include "archive/deadline.hpp"
#include "archive/gaps.hpp"
#include "archive/model_error_note.hpp"
#include "archive/quorum.hpp"
#include "archive/receipts/trail_keeper.hpp"
#include "archive/shards.hpp"
#include "archive/writer/shard_health.hpp"
#include "archive/writer/station_route.hpp"
#include "archive/writer/writer_link.hpp"
#include "base/prefetch.hpp"
#include "frames/sighting.hpp"
#include "wire/packed_records.hpp"

namespace meridian::archive {
namespace {

// A message costs as much as a hundred frames in it. All writers tick together, so that a store wakes, and
// syncs, once for all of them. Where each writer has dozens of stores, the messages themselves are the load,
// and a tick is longer. On a site of several groups, a longer one halves the stations' receipts too.
Duration tick_of(const site::Site& site, Duration asked) {
  if (site.grouping.keeps_links_apart()) return 2 * asked;
  if (!site.station_shards.empty()) return asked;
  return asked + 25ms * std::clamp(static_cast<int>(site.shards.size()) / 10 - 1, 0, 2);
}

constexpr Duration patience_max = 2s;
constexpr Duration asked_last_for = 5s;  // After a store refused most of a parcel that others took.
constexpr Duration ask_first_delay = 200ms;
constexpr Duration prompt_within = 50ms;  // Of a parcel's tick. That allows for a stand-in.
constexpr std::size_t parcel_bytes_max = 128 << 10;

// By Urgency.
constexpr std::array<std::size_t, 2> backlog_bytes_max{96 << 20, 8 << 20};

using RefusalsByItem = std::map<std::uint32_t, std::map<NodeId, Outcome>>;

// A refusal is final only if all three stores give one that is.
Outcome outcome_of(const std::map<NodeId, Outcome>& refusals) {
  const bool is_final =
      refusals.size() == copies && std::ranges::count(refusals | std::views::values, Outcome::try_later) == 0;
  return is_final ? refusals.begin()->second : Outcome::try_later;
}

}  // namespace

class Replicator::State {
 public:
  State(node::Host& host, site::SitePtr site, OnReceipts on_receipts, Duration tick)
      : host_(host),
        site_(std::move(site)),
        on_receipts_(std::move(on_receipts)),
        tick_asked_(tick),
        tick_(tick_of(*site_, tick)),
        queues_(site_->shards.size()),
        healths_(site_->shards.size()) {
    const site::NodeSpec* self = site_->find_node(host.self());
    if (self != nullptr && self->role == Role::estimator) trails.emplace(host);
  }

  bool add_frame(Instant now, const wire::FrameRecord& record, const SharedBytes& configuration,
                 Urgency urgency, Ticket ticket) {
    if (is_full(urgency)) return false;
    const bool asks = record.station < routes_.size() && routes_[record.station].only_asks() &&
                      !frames::is_sighting(record.frame);
    enqueue_frame(now, record, configuration,
                  urgency == Urgency::backfill ? Lane::backfill
                  : asks                       ? Lane::asking
                                               : Lane::live,
                  ticket);
    return true;
  }

  void expect(StationId station) const {
    if (station < routes_.size()) prefetch_object(routes_[station]);
  }

  const StationRoute& route_for(const wire::FrameRecord& record, const SharedBytes& configuration) {
    if (record.station >= routes_.size()) routes_.resize(record.station + 1);
    StationRoute& route = routes_[record.station];
    if (std::exchange(route.is_known, true) && route.config == record.config) return route;
    route.config = record.config;
    route.shard = site_->shard_of(record.station);
    route.is_faster_than_site = frames::frames_a_slot(*configuration, site_->settings.rate) > 1;
    ShardQueue& queue = queues_[route.shard];
    if (const auto known = queue.latest.find(record.station); known != queue.latest.end()) {
      if (known->second.tag == record.config) return route;
      // A parcel has one configuration for each station.
      for (PendingParcel* parcel : queue.filling) queue.stop_filling(parcel);
    }
    queue.latest[record.station] = {record.config, configuration};
    queue.snapshot.reset();
    return route;
  }

  void enqueue_frame(Instant now, const wire::FrameRecord& record, const SharedBytes& configuration,
                     Lane lane, Ticket ticket) {
    const Urgency urgency = lane == Lane::backfill ? Urgency::backfill : Urgency::live;
    const std::size_t shard = route_for(record, configuration).shard;
    ShardQueue& queue = queues_[shard];
    wire::PackedPlaces& places = queue.places[static_cast<std::size_t>(lane)];
    PendingParcel*& parcel = queue.filling_in(lane);
    if (parcel != nullptr && parcel->item_bytes >= parcel_bytes_max) queue.stop_filling(parcel);
    if (parcel == nullptr) {
      parcel = &new_parcel(now, shard, urgency);
      parcel->asks_again = lane == Lane::asking_again;
      parcel->asks = lane == Lane::asking || parcel->asks_again;
      places = {};
      (parcel->asks ? parcel->items : parcel->packed)
          .reserve(std::min(queue.last_bytes, parcel_bytes_max / 4) * 3 / 2);
      parcel->tickets.reserve(std::min(queue.last_frame_count, parcel_bytes_max / 512) * 3 / 2);
      parcel->frames.entries.reserve(parcel->tickets.capacity());
    }
    const std::size_t cost_before = parcel->cost_bytes();
    parcel->add_frame(record, places);
    parcel->tickets.push_back(ticket);
    backlog_bytes_[index_of(urgency)] += parcel->cost_bytes() - cost_before;
  }

  bool add_item(Instant now, Content content, Item item, Offer offer, Ticket ticket) {
    const Urgency urgency = offer == Offer::backlog ? Urgency::backfill : Urgency::live;
    if (is_full(urgency)) return false;
    const CellId cell = site_->find_node(host_.self())->cell;
    const Stream stream = content == Content::gap ? gap_stream(cell) : estimate_stream(item.slot, cell);
    const BlockKey block{window_of(item.slot), stream};
    PendingParcel& parcel = new_parcel(now, shard_of(block, *site_), urgency);
    parcel.block = block;
    parcel.content = content;
    parcel.items = encode(item);
    parcel.item_bytes = parcel.items.size();
    parcel.tickets.push_back(ticket);
    if (offer != Offer::send) {
      parcel.query = encode(Item{item.slot, item.tag});
      parcel.held_back = {now, ask_first_delay};
    }
    backlog_bytes_[index_of(urgency)] += parcel.cost_bytes();
    return true;
  }

  void on_link_up(NodeId store) {
    on_link_down(store);
    links_.emplace(store, queues_.size());
  }

  // Even its answers are forgotten: it may come back with an old disk.
  void on_link_down(NodeId store) {
    links_.erase(store);
    if (trails) trails->on_link_down(store);
    forget_attempts(store);
    count_accepting();
  }

  void on_state(Instant now, NodeId store, const StoreState& state) {
    const auto found = links_.find(store);
    if (found == links_.end()) return;
    if (state.round > round_) throw Malformed("a store echoes a round that hasn't begun");
    WriterLink& link = found->second;
    const StoreState before = std::exchange(link.state, state);
    count_accepting();
    if (state.damage_count != before.damage_count) forget_attempts(store);
    if (state.round == round_) link.round_due.reset();
    // A new link is news too: the store may have served a catch-up before it.
    if (!std::exchange(link.has_state, true) || state.catch_ups != before.catch_ups) {
      link.round_of_news = ++round_;
      for (auto& [other, other_link] : links_) {
        host_.send({Role::store, other}, NewRound{round_});
        if (!other_link.round_due) other_link.round_due = {now, patience_};
      }
    }
    receipts_.clear();
    for (auto parcel = parcels_.begin(); parcel != parcels_.end();) settle_and_erase(now, parcel++);
    if (!receipts_.empty()) on_receipts_(now, receipts_);
  }

  void on_written(Instant now, NodeId store, const Written& written, std::span<const Holding> holdings) {
    const auto link = links_.find(store);
    if (link == links_.end()) return;
    receipts_.clear();
    for (const ParcelAnswer& answer : written.answers) {
      if (!link->second.note_answer(now, answer)) continue;
      const auto parcel = parcels_.find(answer.id);
      if (parcel == parcels_.end()) continue;
      const auto holding = std::ranges::find(holdings, answer.id, &Holding::id);
      parcel->second.record_answer(store, answer, holding != holdings.end() ? &*holding : nullptr);
      parcel->second.round_needed = std::max(parcel->second.round_needed, link->second.round_of_news);
      settle_and_erase(now, parcel);
    }
    if (!receipts_.empty()) on_receipts_(now, receipts_);
  }

  void send_due(Instant now) {
    const bool hurried = std::exchange(hurried_, false);
    if (next_tick_ && next_tick_->passed(now)) {
      patience_ = live_patience();
      judge_stores(now);
      for (std::size_t shard = 0; shard < healths_.size(); ++shard) {
        if (!healths_[shard].takes_a_write(now)) continue;
        for (const Lane lane : {Lane::live, Lane::asking, Lane::asking_again})
          queues_[shard].stop_filling(queues_[shard].filling_in(lane));
      }
      dispatch_live(now);
      dispatch_backfill(now);
      send_outgoing();
      next_tick_ = parcels_.empty() ? std::nullopt : std::optional(next_tick_after(now));
    } else if (hurried || now >= next_overdue()) {
      judge_stores(now);
      dispatch_live(now);
      if (!std::ranges::all_of(healths_, &ShardHealth::is_strained)) hurry_ = {now, usual_patience};
    }
  }

  [[nodiscard]] bool is_in_a_hurry(Instant now) const { return !hurry_.passed(now); }
  [[nodiscard]] Instant next_due() const { return std::min(next_tick(), next_overdue()); }
  [[nodiscard]] Duration added_wait() const { return tick_ - tick_asked_; }
  void set_patience(Duration least) { patience_least_ = least; }
  [[nodiscard]] Instant next_tick() const { return next_tick_ ? next_tick_->time() : Instant::max(); }

  void on_wake(Instant now) {
    if (trails) trails->on_wake(now);
    send_due(now);
    if (next_tick_) host_.wake_by(next_due());
  }

  void on_site(site::SitePtr site) {
    site_ = std::move(site);
    tick_ = tick_of(*site_, tick_asked_);
    for (StationRoute& route : routes_) route.is_known = false;
    for (auto& [id, parcel] : parcels_) {
      if (parcel.content != Content::frames) parcel.shard = shard_of(parcel.block, *site_);
      std::erase_if(parcel.attempts, [&, shard = parcel.shard](const Attempt& attempt) {
        return !is_member(site_->shards[shard], attempt.store);
      });
    }
    count_accepting();
  }

  [[nodiscard]] bool can_save() const {
    for (std::size_t shard = 0; shard < healths_.size(); ++shard) {
      if (!healths_[shard].is_writable() && site_->uses_shard(host_.self(), shard)) return false;
    }
    return true;
  }
  [[nodiscard]] bool can_save(StationId station) const {
    return healths_[site_->shard_of(station)].is_writable();
  }
  [[nodiscard]] std::size_t backlog_bytes() const { return backlog_bytes_[0] + backlog_bytes_[1]; }

  std::optional<double> backfill_per_second;
  std::size_t backfill_waiting = 0;
  std::optional<TrailKeeper> trails;

 private:
  using Parcels = std::map<std::uint64_t, PendingParcel>;

  [[nodiscard]] bool is_full(Urgency urgency) const {
    return backlog_bytes_[index_of(urgency)] >= backlog_bytes_max[index_of(urgency)];
  }

  [[nodiscard]] Deadline next_tick_after(Instant now) const {
    return {now, tick_ - now.time_since_epoch() % tick_};
  }

  void count_accepting() {
    for (std::size_t shard = 0; shard < healths_.size(); ++shard)
      healths_[shard].set_members(*site_, site_->shards[shard], links_);
  }

  PendingParcel& new_parcel(Instant now, std::size_t shard, Urgency urgency) {
    if (!next_tick_) {
      next_tick_ = next_tick_after(now);
      host_.wake_by(next_tick_->time());
    }
    return parcels_[++last_parcel_id_] = {.shard = shard,
                                          .urgency = urgency,
                                          .fresh = {now, live_for},
                                          .prompt = {now, tick_ + prompt_within}};
  }

  void forget_attempts(NodeId store) {
    for (auto& [id, parcel] : parcels_) parcel.forget_attempt(store);
  }

  // What the middle store rarely exceeds, so that neither distance nor slow disks are taken for a fault.
  [[nodiscard]] Duration live_patience() const {
    std::vector<Duration> limits;
    limits.reserve(links_.size());
    for (const auto& [store, link] : links_) {
      if (link.round_trip_limit() > Duration{0}) limits.push_back(link.round_trip_limit());
    }
    if (limits.size() < copies) return 2 * patience_least_;
    std::ranges::sort(limits);
    return std::clamp(limits[std::max(copies - 1, limits.size() / 2)], patience_least_, patience_max);
  }

  [[nodiscard]] Instant next_overdue() const {
    Instant first = Instant::max();
    for (const auto& [store, link] : links_) first = std::min(first, link.next_overdue());
    return first;
  }

  void judge_stores(Instant now) {
    for (auto& [store, link] : links_) link.check_lateness(now);
    for (ShardHealth& health : healths_) health.judge(now);
  }

  void dispatch_live(Instant now) {
    auto first = parcels_.lower_bound(oldest_live_id_);
    for (; first != parcels_.end() && first->second.urgency_at(now) != Urgency::live; ++first)
      oldest_live_id_ = first->first + 1;
    for (auto& [id, parcel] : std::ranges::subrange(first, parcels_.end())) {
      if (parcel.urgency_at(now) == Urgency::live && healths_[parcel.shard].is_writable() &&
          parcel.held_back.passed(now) && !queues_[parcel.shard].is_filling(parcel)) {
        place(now, id, parcel, Urgency::live);
      }
    }
    send_outgoing();
  }

  // Oldest first. A shard stops at its first parcel that must wait, so a long backlog costs a tick little,
  // and its last parcel goes on filling.
  void dispatch_backfill(Instant now) {
    const double earned = backfill_per_second.value_or(0) * copies * to_seconds(tick_);
    backfill_credit_ = std::min(backfill_credit_ + earned, 2 * earned);
    backfill_waiting = 0;
    std::vector<bool> stopped(healths_.size());
    for (auto& [id, parcel] : parcels_) {
      if (parcel.urgency_at(now) == Urgency::live || !parcel.held_back.passed(now)) continue;
      if (stopped[parcel.shard] || !healths_[parcel.shard].is_writable() ||
          (backfill_per_second && backfill_credit_ <= 0)) {
        backfill_waiting += parcel.attempts.size() < copies ? parcel.tickets.size() : 0;
        continue;
      }
      queues_[parcel.shard].stop_filling(&parcel);
      const std::size_t attempts_before = parcel.attempts.size();
      stopped[parcel.shard] = !place(now, id, parcel, Urgency::backfill);
      backfill_credit_ -=
          static_cast<double>((parcel.attempts.size() - attempts_before) * parcel.tickets.size());
    }
  }

  void send_outgoing() {
    for (auto& [store, link] : links_) {
      if (link.outgoing.parcels.empty()) continue;
      message_.clear();
      Writer{message_}(Write::kind, link.outgoing);
      link.outgoing.parcels.clear();
      host_.send({Role::store, store}, ByteView(message_));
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

  // A stand-in may not be the other path's, and has no time to be asked first. Under strain, bytes matter
  // more.
  [[nodiscard]] std::size_t stores_to_ask(const PendingParcel& parcel, Urgency urgency) const {
    if (!parcel.asks || urgency != Urgency::live) return 0;
    if (healths_[parcel.shard].is_strained()) return site_->shards[parcel.shard].stores.size();
    return parcel.attempts.empty() ? copies : 0;
  }

  // Goes down the shard's list until three machines have the parcel or can be expected to. A slow store is
  // still sent it, so that a short stall leaves it nothing to repair, but isn't counted on. One that is far
  // behind is left to catch up. False if a store that is counted on has no room for it.
  bool place(Instant now, std::uint64_t id, PendingParcel& parcel, Urgency urgency) {
    MachineCount expected(*site_);
    bool placed = true;
    int passed = 0;
    std::size_t asks_left = stores_to_ask(parcel, urgency);
    for (const NodeId store : order_for(now, parcel)) {
      const auto found = links_.find(store);
      if (found == links_.end() || !expected.would_count(store)) continue;
      WriterLink& link = found->second;
      const auto attempt = std::ranges::find(parcel.attempts, store, &Attempt::store);
      const bool tried = attempt != parcel.attempts.end();
      const bool holds = tried && counts(parcel, *attempt);
      if (!holds && !link.is_working(now)) continue;
      const bool counted_on = holds || !healths_[parcel.shard].passes_over(now, link, urgency, passed);
      counted_on ? void(expected.add(store)) : void(++passed);

      const bool may_ask = asks_left > 0;
      if (may_ask) --asks_left;
      const bool due = (!tried || attempt->wanted) && (counted_on || !link.is_far_behind());
      if (due && link.has_room(now, id, urgency)) {
        if (!tried && urgency == Urgency::live) healths_[parcel.shard].note_copy(parcel.attempts.size());
        (tried ? *attempt : parcel.attempts.emplace_back()) = {.store = store, .only_asked = may_ask};
        if (may_ask && parcel.query.empty()) parcel.query = encode(parcel.frames);
        if (!may_ask && parcel.content == Content::frames && parcel.packed.empty())
          wire::pack_records(parcel.items, wire::Tags::left_out, parcel.packed);
        link.enqueue(now, id, parcel, urgency, patience_,
                     parcel.content == Content::frames ? may_ask : !tried && !parcel.query.empty());
      } else if (due && counted_on) {
        placed = false;
      }
      if (expected.enough()) break;
    }
    return placed;
  }

  [[nodiscard]] bool counts(const PendingParcel& parcel, const Attempt& attempt) const {
    return attempt.synced_but_for && links_.at(attempt.store).state.round >= parcel.round_needed;
  }

  void settle_and_erase(Instant now, Parcels::iterator parcel) {
    if (!settle(now, parcel->second, receipts_)) return;
    backlog_bytes_[index_of(parcel->second.urgency)] -= parcel->second.cost_bytes();
    parcels_.erase(parcel);
  }

  // The only place that says "saved": three machines have synced the parcel, and none of them refused or
  // lacks the item.
  bool settle(Instant now, PendingParcel& parcel, std::vector<Receipt>& receipts) {
    MachineCount holders(*site_);
    RefusalsByItem refusals;
    std::array<const Attempt*, copies> counted{};
    std::size_t count = 0;
    for (const Attempt& attempt : parcel.attempts) {
      if (!counts(parcel, attempt) || holders.enough() || !holders.add(attempt.store)) continue;
      counted[count++] = &attempt;
      for (const Refusal& refusal : *attempt.synced_but_for)
        refusals[refusal.index][attempt.store] = refusal.outcome;
    }
    if (!holders.enough()) return false;
    // A stand-in may have answered already.
    if (!refusals.empty() && appeal(now, parcel, refusals)) return settle(now, parcel, receipts);
    const std::span answers(counted.data(), count);
    const std::size_t receipts_before = receipts.size();
    const bool is_frame = parcel.content == Content::frames;
    std::vector<wire::FrameRecord> records;  // The usual parcel is never read again.
    const auto record_at = [&](std::size_t index) {
      if (records.empty()) records = parcel.records();
      return records[index];
    };
    const Lane next_lane = parcel.deserves_a_second_query(now) ? Lane::asking_again : Lane::live;
    for (std::uint32_t index = 0; index < parcel.tickets.size(); ++index) {
      if (is_frame && learn_if_lacking(parcel, index, answers)) {
        const wire::FrameRecord record = record_at(index);
        if (next_lane == Lane::live) routes_[record.station].note_lacking();
        enqueue_frame(now, record, parcel.configurations->at(record.station).bytes, next_lane,
                      parcel.tickets[index]);
        continue;
      }
      Receipt& receipt = receipts.emplace_back(Receipt{parcel.tickets[index], Outcome::saved});
      const auto refused = refusals.find(index);
      if (refused == refusals.end()) continue;
      receipt.outcome = outcome_of(refused->second);
      if (!is_frame) continue;
      const wire::FrameRecord record = record_at(index);
      wire::append(receipt.record, record);
      receipt.configuration = parcel.configurations->at(record.station).bytes;
    }
    // A few can wait for the next tick. More mean that another path has just failed, or under strain
    // that the stores have yet to read its frames.
    const std::size_t lacking = parcel.tickets.size() - (receipts.size() - receipts_before);
    if (8 * lacking > parcel.tickets.size() && next_lane == Lane::live &&
        !healths_[parcel.shard].is_strained()) {
      hurried_ = true;
      queues_[parcel.shard].stop_filling(queues_[parcel.shard].filling_in(Lane::live));
      host_.wake_by(now);
    }
    return true;
  }

  // True if a store that was only asked lacks the frame. It then goes in another parcel.
  bool learn_if_lacking(const PendingParcel& parcel, std::size_t index,
                        std::span<const Attempt* const> answers) {
    StationRoute& route = routes_[parcel.frames.entries[index].station];
    const auto had = [&](const Attempt* attempt) { return attempt->already_had(index); };
    if (std::ranges::all_of(answers, had)) {
      if (!parcel.asks && parcel.urgency == Urgency::live) route.note_needless();
      return false;
    }
    return std::ranges::any_of(answers,
                               [&](const Attempt* attempt) { return attempt->only_asked && !had(attempt); });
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
      parcel.forget_attempt(store);
    }
    return parcel.dissenters.size() > before;
  }

  node::Host& host_;
  site::SitePtr site_;
  OnReceipts on_receipts_;
  Duration tick_asked_;
  Duration tick_;
  std::map<NodeId, WriterLink> links_;  // Those that are up.
  Parcels parcels_;
  std::vector<ShardQueue> queues_;
  std::vector<ShardHealth> healths_;
  std::vector<StationRoute> routes_;  // By station.
  bool hurried_ = false;              // A parcel is to go before the next tick.
  Deadline hurry_;                    // Until those that went between ticks should have been answered.
  std::uint64_t round_ = 0;
  double backfill_credit_ = 0;  // In items, for each store that they are sent to.
  std::array<std::size_t, 2> backlog_bytes_{};
  std::vector<Receipt> receipts_;  // Reused.
  std::vector<NodeId> order_;      // Reused.
  Bytes message_;                  // Reused.
  std::uint64_t last_parcel_id_ = 0;
  std::uint64_t oldest_live_id_ = 0;  // Or less. A backlog before it costs live parcels nothing.
  std::optional<Deadline> next_tick_;
  Duration patience_least_ = usual_patience;
  Duration patience_ = usual_patience;
};

Replicator::Replicator(node::Host& host, site::SitePtr site, OnReceipts on_receipts, Duration tick)
    : state_(std::make_unique<State>(host, std::move(site), std::move(on_receipts), tick)) {}

Replicator::~Replicator() = default;

bool Replicator::add_frame(Instant now, const wire::FrameRecord& record, const SharedBytes& configuration,
                           Urgency urgency, Ticket ticket) {
  MERIDIAN_CHECK(configuration != nullptr);
  return state_->add_frame(now, record, configuration, urgency, ticket);
}

bool Replicator::add_estimate(Instant now, Slot slot, std::uint32_t version, const SharedBytes& estimate,
                              double model_error, Offer offer, Ticket ticket) {
  Item item{slot, version, *estimate};
  note_model_error(item, model_error);
  return state_->add_item(now, Content::estimate, item, offer, ticket);
}

bool Replicator::add_gap(Instant now, const Gap& gap, Ticket ticket) {
  const Bytes end = encode(gap.range.until);
  return state_->add_item(now, Content::gap, {gap.range.from, gap.version, end}, Offer::send, ticket);
}

void Replicator::on_link_up(Instant /*now*/, node::Peer peer) {
  if (peer.role == Role::store) state_->on_link_up(static_cast<NodeId>(peer.id));
}

void Replicator::on_link_down(Instant /*now*/, node::Peer peer) {
  if (peer.role == Role::store) state_->on_link_down(static_cast<NodeId>(peer.id));
}

bool Replicator::on_message(Instant now, node::Peer from, ByteView message) {
  if (from.role != Role::store) return false;
  if (kind_of(message) == Written::kind) {
    state_->on_written(now, static_cast<NodeId>(from.id), decode<Written>(message), {});
  } else if (kind_of(message) == WrittenWithHoldings::kind) {
    const auto answers = decode<WrittenWithHoldings>(message);
    state_->on_written(now, static_cast<NodeId>(from.id), answers.written, answers.holdings);
  } else if (kind_of(message) == StoreState::kind) {
    state_->on_state(now, static_cast<NodeId>(from.id), decode<StoreState>(message));
  } else if (kind_of(message) == Trails::kind && state_->trails) {
    state_->trails->on_trails(now, static_cast<NodeId>(from.id), decode<Trails>(message));
  } else {
    return false;
  }
  return true;
}

void Replicator::on_wake(Instant now) { state_->on_wake(now); }
void Replicator::send_due(Instant now) { state_->send_due(now); }
void Replicator::set_patience(Duration least) { state_->set_patience(least); }
Duration Replicator::added_wait() const { return state_->added_wait(); }
Instant Replicator::next_due() const { return state_->next_due(); }
bool Replicator::is_in_a_hurry(Instant now) const { return state_->is_in_a_hurry(now); }
void Replicator::expect(StationId station) const { state_->expect(station); }
void Replicator::on_site(Instant /*now*/, site::SitePtr site) { state_->on_site(std::move(site)); }
bool Replicator::can_save() const { return state_->can_save(); }
bool Replicator::can_save(StationId station) const { return state_->can_save(station); }
void Replicator::pace_backfill(double items_per_second) { state_->backfill_per_second = items_per_second; }
std::size_t Replicator::backfill_waiting() const { return state_->backfill_waiting; }
std::size_t Replicator::backlog_bytes() const { return state_->backlog_bytes(); }

}  // namespace meridian::archive
