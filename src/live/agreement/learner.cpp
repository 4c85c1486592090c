#include "agreement/learner.hpp"

#include <deque>
#include <map>
#include <ranges>
#include <set>

#include "agreement/released.hpp"
#include "agreement/seats.hpp"
#include "agreement/stopwatch.hpp"
#include "agreement/tally.hpp"
#include "agreement/timing.hpp"
#include "net/loop.hpp"

namespace meridian::agreement {
namespace {

// Small votes overtake the large value that they answer.
constexpr Duration overtaking_allowance = 5ms;
// Where groups have gateways, one of the whole grid reads many cells' values, so its votes overtake them by
// more. Its link is its limit, and each needless fetch would add two copies.
constexpr Duration whole_grid_allowance = 30ms;
constexpr Duration fetch_retry = 30ms;
// A gateway that has just started, or was cut off, lacks seconds of values. The newest go first, a few at a
// time. Those past their deadline come singly, since the replicas' links have live work.
constexpr int fetches_max = 6;
// What one replica no longer holds, another may. Its link comes up within about this time.
constexpr Duration other_replicas_wait = 500ms;
constexpr Duration floor_trial = 1s;

}  // namespace

class Learner::Impl {
 public:
  Impl(node::Host& host, const site::Site& site, OnDecision on_decision, OnDecision on_proposal,
       OnLoss on_loss)
      : host_(host),
        seats_(site),
        watch_(host),
        rate_(site.settings.rate),
        window_(site.settings.rate.slots_in(voting_window + 1s)),
        deadline_(site.settings.rate.slots_in(site.settings.deadline)),
        is_beside_groups_(std::ranges::any_of(site.nodes, &site::NodeSpec::group) &&
                          site.find_node(host.self())->group == 0),
        released_(site.settings.rate),
        given_up_(site.settings.rate),
        on_decision_(std::move(on_decision)),
        on_proposal_(std::move(on_proposal)),
        on_loss_(std::move(on_loss)),
        fetches_(host.metric(node::MetricType::counter, "meridian_agreement_fetches_total",
                             "Requests for a decided estimate that no relay had passed on")) {}

  void on_link_down(node::Peer peer) {
    const std::optional<Seat> seat = seats_.find(peer);
    if (!seat) return;
    replicas_[*seat].voting = false;
    unlinked_.set(*seat);
  }

  void on_link_up(Instant now, node::Peer peer) {
    if (const std::optional<Seat> seat = seats_.find(peer)) {
      unlinked_.reset(*seat);
      if (!wants_corrections_) host_.send(peer, WantCorrections{false});
    }
    on_wake(now);
  }

  void want_corrections(Instant now, bool wanted) {
    if (std::exchange(wants_corrections_, wanted) == wanted) return;
    watch_.advance(now);
    for (Seat seat = 0; seat < replica_count; ++seat) host_.send(seats_.peer(seat), WantCorrections{wanted});
    for (const auto& [key, heard_at] : std::exchange(passed_over_, {})) {
      const auto found = instances_.find(key);
      if (found != instances_.end() && found->second.delivered) continue;
      if (found != instances_.end() && key.slot >= floor_ && watch_.since(heard_at) < value_retention) {
        await_value(key, found->second, 0ms);
      } else if (on_loss_) {
        on_loss_(watch_.clock(), key.slot, key.version);
      }
    }
  }

  void on_wake(Instant now) {
    watch_.advance(now);
    watch_.wake_at(watch_.steady() + Stopwatch::gap_max);
    for (; !holding_.empty() && watch_.since(holding_.front().first) > value_retention;
         holding_.pop_front()) {
      const auto found = instances_.find(holding_.front().second);
      if (found != instances_.end()) found->second.tally.drop_values();
      if (lacking_.erase(holding_.front().second) > 0) report_if_lost(holding_.front().second);
    }
    for (; !bygones_.empty() && watch_.since(bygones_.front().first) > other_replicas_wait;
         bygones_.pop_front())
      report_if_lost(bygones_.front().second);
    report_if_blind();
    forget_old();
    fetch_lacking();
  }

  void on_message(Instant now, node::Peer from, ByteView message) {
    watch_.advance(now);
    const Seat seat = seats_.require(from);
    switch (kind_of(message)) {
      case Propose::kind: {
        const auto propose = decode<Propose>(message);
        if (is_beside_groups_) fit_allowance(propose.key);
        return hear(seat, propose.key, propose.round, [&](Tally& tally) {
          keep_checked(tally, propose.key, propose.digest, propose.record);
          tally.count(seat, propose.round, propose.digest);
        });
      }
      case Vote::kind: {
        const auto vote = decode<Vote>(message);
        return hear(seat, vote.key, vote.round,
                    [&](Tally& tally) { tally.count(seat, vote.round, vote.digest); });
      }
      case Fetched::kind: {
        const auto fetched = decode<Fetched>(message);
        hear(seat, fetched.key, 0,
             [&](Tally& tally) { keep_checked(tally, fetched.key, fetched.digest, fetched.record); });
        return fetch_lacking();
      }
      case Decided::kind: {
        const auto decided = decode<Decided>(message);
        return hear(seat, decided.key, 0, [&](Tally& tally) {
          tally.decide(decided.digest);
          keep_checked(tally, decided.key, decided.digest, decided.record);
        });
      }
      case Heartbeat::kind: {
        const auto heartbeat = decode<Heartbeat>(message);
        on_health(replicas_[seat], heartbeat);
        follow_fresh_start();
        for (const Outcome& outcome : heartbeat.decided) {
          hear(seat, outcome.key, 0, [&](Tally& tally) { tally.decide(outcome.digest); });
        }
        for (const Key key : heartbeat.saved) released_.on_saved(key);
        return;
      }
      case Bygones::kind: {
        const auto bygones = decode<Bygones>(message);
        for (const Key key : bygones.decided) {
          check_key(key);
          bygones_.emplace_back(watch_.steady(), key);
        }
        return;
      }
      case AskReleased::kind:
        return released_.answer(host_, from, decode<AskReleased>(message));
      default:
        throw Malformed("an estimator sent a message of unknown kind {}", kind_of(message));
    }
  }

  [[nodiscard]] bool majority_reachable() const {
    return std::ranges::count_if(replicas_, [&](const Replica& one) { return is_voting(one); }) >= majority;
  }
  [[nodiscard]] bool lacks_only_disks() const {
    const auto would_vote = [&](const Replica& one) {
      return (one.voting || one.awaits_disks) && is_heard(one);
    };
    return std::ranges::count_if(replicas_, would_vote) >= majority;
  }
  [[nodiscard]] bool most_are_strained() const {
    const auto is_strained = [&](const Replica& one) {
      return one.strained && watch_.since(one.heard_at) <= strained_silence_max;
    };
    return std::ranges::count_if(replicas_, is_strained) >= majority;
  }
  [[nodiscard]] const GivenUp& given_up() const { return given_up_; }

 private:
  struct Replica {
    Duration heard_at{};
    bool voting = false;
    bool awaits_disks = false;  // It hears a majority, and yet its horizon has run out.
    bool strained = false;
    wire::Shed wish;
    Slot horizon = 0;
    Slot voted_until = 0;  // When it last said that it votes.
    // The latest slots during which we didn't hear it vote, and of which it remembers nothing.
    Slot untold_from = 0, untold_until = 0;
  };

  struct Instance {
    Tally tally;
    bool delivered = false;
    bool is_of_backlog = false;
    std::bitset<replica_count> holders;  // Whoever spoke of it most likely has the value.
    Seat asked = -1;
    Duration ask_at{};
  };

  [[nodiscard]] bool is_heard(const Replica& replica) const {
    return watch_.since(replica.heard_at) <= silence_max + 2 * heartbeat_interval;
  }
  [[nodiscard]] bool is_voting(const Replica& replica) const { return replica.voting && is_heard(replica); }

  // While most replicas are strained, a value is most likely in a queue, to which a fetch would only add.
  [[nodiscard]] Duration wait_for_value(Duration usual) const {
    return (most_are_strained() ? strained_silence_max : usual) + sending_time(value_bytes_);
  }

  // A value that comes after it was fetched had only been in a queue, which the fetch has lengthened.
  void fit_allowance(Key passed_on) {
    const auto found = instances_.find(passed_on);
    const bool was_fetched = found != instances_.end() && found->second.asked >= 0;
    allowance_ = std::clamp(was_fetched ? 2 * allowance_ : allowance_ - 1ms, whole_grid_allowance,
                            4 * whole_grid_allowance);
  }

  void on_health(Replica& replica, const Heartbeat& heartbeat) {
    check_plausible(heartbeat.clock);
    replica.heard_at = watch_.steady();
    replica.voting = heartbeat.health.voting;
    replica.horizon = heartbeat.health.horizon;
    const auto others_heard =
        std::ranges::count_if(heartbeat.echoes, [](Duration echo) { return echo != 0us; });
    replica.awaits_disks = replica.horizon != 0 && rate_.at_or_before(heartbeat.clock) >= replica.horizon &&
                           others_heard >= majority - 1;
    replica.strained = heartbeat.health.strained != 0;
    replica.wish = heartbeat.health.wish();
    follow_wishes();
    if (!replica.voting) return;
    const Slot before = std::exchange(replica.voted_until, rate_.at_or_before(heartbeat.clock));
    if (heartbeat.health.floor <= before) return;
    replica.untold_from = before;
    replica.untold_until = std::min(heartbeat.health.floor, replica.voted_until);
    untold_since_ = watch_.steady();
  }

  void follow_wishes() {
    BySeat<wire::Shed> wishes{};
    for (Seat seat = 0; seat < replica_count; ++seat) {
      if (watch_.since(replicas_[seat].heard_at) <= strained_silence_max) wishes[seat] = replicas_[seat].wish;
    }
    given_up_.follow(wishes, rate_.at_or_before(watch_.clock()));
  }

  // Three replicas can have decided what none of them remembers now, as after they have all restarted.
  void report_if_blind() {
    if (!untold_since_ || watch_.since(*untold_since_) < other_replicas_wait || !majority_reachable()) return;
    untold_since_.reset();
    Slot last = last_blind_;
    for (const Replica& ending : replicas_) {
      const Slot slot = ending.untold_until - 1;
      const auto is_untold = [&](const Replica& one) {
        return (slot >= one.untold_from && slot < one.untold_until) ||
               (!is_voting(one) && slot >= one.voted_until);
      };
      if (std::ranges::count_if(replicas_, is_untold) >= majority) last = std::max(last, slot);
    }
    if (std::exchange(last_blind_, last) != last && on_loss_) on_loss_(watch_.clock(), last, 0);
  }

  // Only below a floor that has held for a while. One that falls again must not have a decision passed on
  // twice.
  void forget_old() {
    if (watch_.since(forgot_at_) < floor_trial) return;
    forgot_at_ = watch_.steady();
    passed_over_.erase(passed_over_.begin(), passed_over_.lower_bound({floor_ - window_, 0}));
    instances_.erase(instances_.begin(), instances_.lower_bound({std::exchange(lowest_floor_, floor_), 0}));
  }

  // A horizon never falls while a majority keep their ledgers. So if most vote below our floor, the operator
  // has started them afresh after a step of their clocks, and what we hold is of the false time.
  void follow_fresh_start() {
    const auto is_below = [&](const Replica& replica) { return replica.voting && replica.horizon < floor_; };
    if (std::ranges::count_if(replicas_, is_below) < majority) return;
    floor_ = lowest_floor_ = last_blind_ = 0;
    std::erase_if(instances_, [](const auto& entry) { return !entry.second.delivered; });
    lacking_.clear();
    passed_over_.clear();
  }

  void report_if_lost(Key key) const {
    const auto found = instances_.find(key);
    const bool delivered = found != instances_.end() && found->second.delivered;
    if (on_loss_ && key.slot >= floor_ && !delivered && !lacking_.contains(key))
      on_loss_(watch_.clock(), key.slot, key.version);
  }

  void keep_checked(Tally& tally, Key key, const Digest& digest, ByteView record) {
    if (!tally.wants(digest)) return;
    if (sha256(record) != digest) throw Malformed("an estimate doesn't match its digest");
    tally.keep(copy_value(digest, record));
    value_bytes_ = record.size();
    holding_.emplace_back(watch_.steady(), key);
    if (on_proposal_ && key.version == 1 && !tally.decision())
      on_proposal_(watch_.clock(), {key.slot, key.version, digest, tally.record_of(digest)});
  }

  template <class Update>
  void hear(Seat from, Key key, Round round, Update update) {
    check_key(key, round);
    // The window follows what replicas speak of, which their horizons cap, and not this machine's clock.
    floor_ = std::max(floor_, key.slot - window_);
    lacking_.erase(lacking_.begin(), lacking_.lower_bound({floor_, 0}));
    if (key.slot < floor_) return;

    // Most votes are of the newest, and a search of eleven seconds' instances misses the cache.
    const auto newest = instances_.empty() ? instances_.end() : std::prev(instances_.end());
    Instance& instance = instances_.try_emplace(newest, key)->second;
    if (instance.delivered) return;
    instance.holders.set(from);
    update(instance.tally);
    if (!instance.tally.decision()) return;

    if (const SharedBytes record = instance.tally.decided_record()) {
      const Decision decision{key.slot, key.version, *instance.tally.decision(), record};
      instance.delivered = true;
      instance.tally = {};
      lacking_.erase(key);
      released_.add(key, {decision.digest, record});
      on_decision_(watch_.clock(), decision);
    } else if (key.version > 1 && !wants_corrections_) {
      passed_over_.try_emplace(key, watch_.steady());
    } else {
      await_value(key, instance, wait_for_value(is_beside_groups_ ? allowance_ : overtaking_allowance));
    }
  }

  void await_value(Key key, Instance& instance, Duration before_asking) {
    if (!lacking_.insert(key).second) return;
    holding_.emplace_back(watch_.steady(), key);
    instance.ask_at = watch_.steady() + before_asking;
    watch_.wake_at(instance.ask_at);
  }

  // A backlog is asked for in one message, and the next only once that is answered or overdue.
  void fetch_lacking() {
    std::array<FetchSeveral, replica_count> asks;
    if (lacking_.empty()) return;
    // A gateway that is behind reads votes before values, which then wait in its own sockets.
    const net::Loop* loop = host_.loop();
    const Duration read_through =
        watch_.steady() - (loop != nullptr ? net::steady_clock() - loop->read_through() : 0us);
    bool awaits_newer = false;
    for (const Key key : std::views::reverse(lacking_) | std::views::take(fetches_max)) {
      Instance& instance = instances_.at(key);
      const bool is_old = key.slot < floor_ + window_ - deadline_;
      const bool is_due = instance.ask_at <= read_through;
      if (is_due && awaits_newer && instance.asked < 0) break;
      if (is_due) {
        instance.ask_at = watch_.steady() + wait_for_value(is_beside_groups_ ? allowance_ : fetch_retry);
        // Two at once, since any one of them may be a replica that can't hear us. But a backlog, as
        // after a pause, isn't fetched twice over. Nor is it, at first, for a link that has every cell.
        instance.is_of_backlog = is_old || lacking_.size() > replica_count;
        const bool is_single = instance.is_of_backlog || (is_beside_groups_ && instance.asked < 0);
        for (int step = 0, left = is_single ? 1 : 2; step < replica_count && left > 0; ++step) {
          instance.asked = (instance.asked + 1) % replica_count;
          if (!instance.holders[instance.asked] || unlinked_[instance.asked]) continue;
          asks[instance.asked].fetches.push_back({key, *instance.tally.decision()});
          --left;
        }
        fetches_ += 1;
      }
      awaits_newer |= !is_due && instance.is_of_backlog;
      watch_.wake_at(instance.ask_at);
      if (is_old) break;
    }
    for (Seat seat = 0; seat < replica_count; ++seat) {
      if (asks[seat].fetches.size() > 1) {
        host_.send_control(seats_.peer(seat), encode(asks[seat]));
        continue;
      }
      for (const Fetch& fetch : asks[seat].fetches) host_.send_control(seats_.peer(seat), encode(fetch));
    }
  }

  node::Host& host_;
  Seats seats_;
  Stopwatch watch_;
  SlotRate rate_;
  Slot window_;
  Slot deadline_;
  std::bitset<replica_count> unlinked_;
  bool is_beside_groups_;
  Duration allowance_ = whole_grid_allowance;
  Released released_;
  GivenUp given_up_;
  OnDecision on_decision_;
  OnDecision on_proposal_;
  OnLoss on_loss_;
  node::Metric& fetches_;

  BySeat<Replica> replicas_;
  std::size_t value_bytes_ = 0;  // Of the latest.
  Slot floor_ = 0;
  Slot lowest_floor_ = 0;  // Since it last forgot anything.
  Duration forgot_at_{};
  std::optional<Duration> untold_since_;  // A replica's span has ended, and is still to be compared.
  Slot last_blind_ = 0;
  std::map<Key, Instance> instances_;
  bool wants_corrections_ = true;
  std::map<Key, Duration> passed_over_;  // Corrections that were decided while none was wanted, and when.
  std::set<Key> lacking_;                // Decided, with no value yet.
  std::deque<std::pair<Duration, Key>> holding_;  // When each began to hold a value, or to lack one.
  std::deque<std::pair<Duration, Key>> bygones_;  // And when each was heard of.
};

// NOLINTNEXTLINE(*-value-param)
Learner::Learner(node::Host& host, site::SitePtr site, OnDecision on_decision, OnDecision on_proposal,
                 OnLoss on_loss)
    : impl_(std::make_unique<Impl>(host, *site, std::move(on_decision), std::move(on_proposal),
                                   std::move(on_loss))) {}

Learner::~Learner() = default;

void Learner::on_link_up(Instant now, node::Peer peer) { impl_->on_link_up(now, peer); }
void Learner::on_link_down(Instant /*now*/, node::Peer peer) { impl_->on_link_down(peer); }
void Learner::on_wake(Instant now) { impl_->on_wake(now); }
void Learner::on_message(Instant now, node::Peer from, ByteView message) {
  impl_->on_message(now, from, message);
}
void Learner::want_corrections(Instant now, bool wanted) { impl_->want_corrections(now, wanted); }
bool Learner::most_are_strained() const { return impl_->most_are_strained(); }
bool Learner::lacks_only_disks() const { return impl_->lacks_only_disks(); }
const GivenUp& Learner::given_up() const { return impl_->given_up(); }
bool Learner::majority_reachable(Instant /*now*/) const { return impl_->majority_reachable(); }

}  // namespace meridian::agreement
