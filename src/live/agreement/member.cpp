#include "agreement/member.hpp"

#include "agreement/timing.hpp"
#include "base/log.hpp"
#include "site/groups.hpp"
#include "site/history/history.hpp"

namespace meridian::agreement {

Member::Member(node::Host& host, const site::Site& site, Events events)
    : host_(host),
      rate_(site.settings.rate),
      events_(std::move(events)),
      seats_(site),
      watch_(host),
      peers_(seats_.require({Role::estimator, host.self()}), watch_),
      line_(peers_, rate_),
      given_up_(rate_),
      relays_(seats_, peers_, line_),
      fence_(host, seats_, peers_, watch_, rate_),
      voter_(
          host, seats_, peers_, fence_, relays_, watch_,
          [this](Key key, const Value& value) {
            decided_.push_back({key, value.digest});
            // Those on the far side of the proposer hear too few votes, and would solve the slot again.
            if (peers_.bridges_a_cut()) watch_.wake_at(next_heartbeat_at_ = watch_.steady());
            events_.on_decided(key, value);
          },
          events_.on_vote_expired) {
  on_site(site);
}

void Member::advance(Instant now) {
  const Duration gap = watch_.advance(now);
  if (std::chrono::abs(gap) > silence_max && health_.voting)
    log::warn("this replica stood still, or its clock stepped, by {:.0f} ms", to_milliseconds(gap));
}

void Member::on_site(const site::Site& site) {
  relays_.set_site(site);
  if (std::exchange(is_suspended_, site.history && site.history->is_suspended) != is_suspended_)
    fence_.allow_new_values_from(is_suspended_ ? std::numeric_limits<Slot>::max() : slot_at(0s) + 1);
  std::vector<std::vector<NodeId>> shards;
  for (const std::size_t shard : site::ledger_shards_of(site, site.find_node(host_.self())->cell))
    shards.push_back(site.shards.at(shard).stores);
  fence_.set_stores(std::move(shards));
}

void Member::on_link_up(node::Peer peer) {
  const std::optional<Seat> seat = seats_.find(peer);
  if (!seat && peer.role != Role::gateway) return;
  Heartbeat greeting = heartbeat();
  greeting.decided = voter_.recent_outcomes();
  host_.send(peer, greeting);
  if (!seat) host_.send(peer, voter_.bygones());
  seat ? fence_.on_link_up(*seat) : voter_.add_gateway(peer);
}

void Member::on_link_down(node::Peer peer) {
  if (const std::optional<Seat> seat = seats_.find(peer)) peers_.on_link_down(*seat);
  voter_.remove_gateway(peer);
}

void Member::on_message(node::Peer from, ByteView message) {
  const std::uint8_t kind = kind_of(message);
  if (kind == Fetch::kind && from.role == Role::gateway) return voter_.on_fetch(from, decode<Fetch>(message));
  if (kind == FetchSeveral::kind && from.role == Role::gateway) {
    for (const Fetch& fetch : decode<FetchSeveral>(message).fetches) voter_.on_fetch(from, fetch);
    return;
  }
  if (kind == WantCorrections::kind && from.role == Role::gateway)
    return voter_.pass_on_corrections(from, decode<WantCorrections>(message).wanted);
  if (kind == DeclareDead::kind) return on_declaration(from, decode<DeclareDead>(message));
  if (kind == StoreWitnessed::kind && from.role == Role::store)
    return fence_.on_store_witnessed(from, decode<StoreWitnessed>(message));

  const Seat seat = seats_.require(from);
  if (seat == peers_.self()) throw Malformed("another process speaks as this estimator");
  switch (kind) {
    case Heartbeat::kind:
      return on_heartbeat(seat, decode<Heartbeat>(message));
    case Demotion::kind:
      return line_.apply(decode<Demotion>(message));
    case Claim::kind:
      return fence_.on_claim(seat, decode<Claim>(message));
    case HurriedClaim::kind:
      return fence_.on_hurried_claim(seat, decode<HurriedClaim>(message));
    case Witnessed::kind:
      return fence_.on_witnessed(seat, decode<Witnessed>(message));
    case Noted::kind:
      return fence_.on_noted(seat, decode<Noted>(message));
    default:
      return voter_.on_message(seat, message);
  }
}

void Member::on_heartbeat(Seat from, const Heartbeat& heartbeat) {
  peers_.on_heartbeat(from, heartbeat);
  for (const Outcome& outcome : heartbeat.decided) voter_.learn(outcome);
  for (const Key key : heartbeat.saved) events_.on_saved_elsewhere(key);
}

void Member::on_declaration(node::Peer from, const DeclareDead& declaration) {
  if (from.role != Role::operator_ && from.role != Role::administrator) {
    throw Malformed("a {} can't declare estimators dead", to_string(from.role));
  }
  std::bitset<replica_count> dead;
  for (const NodeId id : declaration.replicas) dead.set(seats_.require({Role::estimator, id}));
  if (dead.count() > replica_count - majority) throw Malformed("at most two estimators can be declared dead");
  if (!fence_.settled()) log::warn("an operator has declared {} replicas dead", dead.count());
  host_.send(from, DeclarationHeard{!fence_.settled()});
  fence_.declare_dead(dead);
}

void Member::set_load(bool strained, wire::Shed wish) {
  health_.strained = strained;
  health_.eighths_to_shed = wish.eighths;
  peers_.set_own_health(health_);
  given_up_.follow(peers_.wishes(), slot_at(0s));
}

wire::Pressure Member::pressure() const {
  using enum wire::Pressure;
  return given_up_.shed().eighths > 0 ? shedding : health_.strained != 0 ? strained : calm;
}

void Member::note_win(Slot slot) {
  if (peers_.most_are_strained()) return;
  for (const Demotion& demotion : line_.note_win(slot, slot_at(0s))) {
    log::warn("node {} is late with its turns, and goes to the end of the line for {:.0f} s",
              seats_.peer(demotion.seat).id,
              to_seconds(rate_.time_of(demotion.until) - rate_.time_of(demotion.from)));
    line_.apply(demotion);
    voter_.tell_replicas(encode(demotion));
  }
}

void Member::update_health() {
  health_.floor = fence_.floor();
  health_.horizon = fence_.horizon();
  const bool voting = !is_suspended_ && peers_.hears_majority() && fence_.covers(slot_at(0s));
  if (std::exchange(health_.voting, voting) && !voting && !is_suspended_) {
    log::warn("stopped voting: {}", peers_.hears_majority() ? "too few disks have synced its horizon"
                                                            : "it hears no majority of replicas");
  }
  peers_.set_own_health(health_);
}

Heartbeat Member::heartbeat() const { return {watch_.clock(), watch_.steady(), peers_.echoes(), health()}; }

// While all is well a gateway gets every third heartbeat, with the news of all three. The replicas' are out
// of step, so it still hears of a decision that it missed within about one.
void Member::tell_gateways(Heartbeat beat) {
  beat.decided.insert(beat.decided.end(), untold_.decided.begin(), untold_.decided.end());
  beat.saved.insert(beat.saved.end(), untold_.saved.begin(), untold_.saved.end());
  const bool is_news =
      beat.health.voting != untold_.health.voting || beat.health.wish() != untold_.health.wish();
  const bool is_troubled = !peers_.all_hear_all() && !peers_.most_are_strained();
  const auto round_of = [&](Instant time) {
    return (time.time_since_epoch() / heartbeat_interval + peers_.self()) / 3;
  };
  if (is_news || is_troubled || round_of(beat.clock) != round_of(untold_.clock)) {
    voter_.tell_gateways(encode(beat));
    beat.decided.clear();
    beat.saved.clear();
  }
  untold_ = std::move(beat);
}

void Member::on_wake() {
  if (watch_.steady() >= next_heartbeat_at_) {
    next_heartbeat_at_ = watch_.steady() + heartbeat_interval;
    fence_.on_wake();
    update_health();

    Heartbeat beat = heartbeat();
    beat.decided = std::exchange(decided_, {});
    beat.saved = std::exchange(saved_, {});
    voter_.tell_replicas(encode(beat));
    tell_gateways(std::move(beat));
  }
  watch_.wake_at(next_heartbeat_at_);
  voter_.on_wake();
}

}  // namespace meridian::agreement
