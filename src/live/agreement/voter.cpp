#include "agreement/voter.hpp"

#include <ranges>

#include "agreement/timing.hpp"

namespace meridian::agreement {
namespace {

// What a twin allows for the proposer's work to take longer than its own. Cutting in needlessly costs one
// round trip at most, so this can be tight.
constexpr Duration solve_spread = 3ms;
// An acceptor with no value of its own leaves a half-decided instance to its proposers for this long.
constexpr Duration finish_delay = 40ms;
constexpr int backoff_doublings_max = 5;
// Seconds of instances fall due together when a partition heals. The newest go first.
constexpr int rounds_per_wake_max = 4;
// No value joins a longer queue. A proposal waits here, where it is dropped once it is decided or outbid; a
// gateway has another relay, and can fetch.
constexpr std::size_t queued_bytes_max = 256 << 10;
constexpr Duration full_link_retry = 2ms;

}  // namespace

Voter::Voter(node::Host& host, const Seats& seats, const Peers& peers, const Fence& fence,
             const Relays& relays, const Stopwatch& watch, OnDecided on_decided,
             OnVoteExpired on_vote_expired)
    : host_(host),
      seats_(seats),
      peers_(peers),
      fence_(fence),
      relays_(relays),
      watch_(watch),
      on_decided_(std::move(on_decided)),
      on_vote_expired_(std::move(on_vote_expired)),
      proposals_(host.metric(node::MetricType::counter, "meridian_agreement_proposals_total",
                             "Values that this replica proposed")),
      takeovers_(host.metric(node::MetricType::counter, "meridian_agreement_takeovers_total",
                             "Rounds that this replica began because no decision came in time")) {}

// Every path to a promise, vote or proposal comes through here.
Voter::Instance* Voter::open(Key key) { return fence_.covers(key.slot) ? &instances_[key] : nullptr; }

bool Voter::is_proposed(Key key) const {
  const auto found = instances_.find(key);
  return found != instances_.end() && (found->second.tally.decision() || found->second.accepted.record);
}

// The proposer may hear the last frame a crossing later than we do, and its proposal takes another.
Duration Voter::patience() const { return solve_spread + peers_.round_trip() + sending_time(value_bytes_); }

bool Voter::holds_round(const Instance& instance) {
  const Round round = instance.attempt.round;
  return round != no_round && round == instance.promised && round > instance.highest_refusal;
}

void Voter::prepare(Key key) {
  // To a replica that is going deaf every turn seems its own, and its rounds would void the real ones.
  if (!peers_.hears_majority_promptly()) return;
  Instance* instance = open(key);
  if (instance && !instance->tally.decision() && instance->promised == no_round) begin_round(key, *instance);
}

bool Voter::another_leads(Key key, const Instance& instance) const {
  return instance.promised != no_round && !holds_round(instance) &&
         watch_.since(instance.rival_seen_at) < 2 * patience() &&
         peers_.hears(seat_of(key.slot, instance.promised));
}

void Voter::take_over(Key key) {
  Instance* instance = peers_.hears_majority_promptly() ? open(key) : nullptr;
  if (!instance || is_proposed(key) || holds_round(*instance) || another_leads(key, *instance)) return;
  takeovers_ += 1;
  begin_round(key, *instance);
}

void Voter::offer(Key key, const Value& value, int rank) {
  Instance* instance = open(key);
  if (!instance || instance->tally.decision() || instance->candidate.record) return;
  instance->candidate = value;
  value_bytes_ = value.record->size();

  if (holds_round(*instance)) {
    if (!instance->attempt.proposed) schedule(key, *instance, patience());
    propose_if_ready(key, *instance);
  } else if (rank == 0 && !pass_to_leader(key, *instance) && !another_leads(key, *instance)) {
    begin_round(key, *instance);
  } else {
    schedule(key, *instance, std::max(rank, 1) * patience());
  }
}

// The replica that has outbid us may still be solving. To outbid it takes a round trip, and this a crossing.
bool Voter::pass_to_leader(Key key, const Instance& instance) {
  const Round round = std::max(instance.promised, instance.highest_refusal);
  if (round == no_round || instance.accepted.record) return false;
  const Seat leader = seat_of(key.slot, round);
  return leader != peers_.self() && peers_.silence_of(leader) <= silence_suspect &&
         host_.queued_bytes(seats_.peer(leader)) <= queued_bytes_max &&
         host_.send(seats_.peer(leader),
                    Offered{{key, instance.candidate.digest, *instance.candidate.record}});
}

// Paxos lets a round's holder propose any value, unless a promise names one.
void Voter::on_offered(const Offered& offered) {
  check_key(offered.key);
  if (const Instance* instance = open(offered.key); instance && holds_round(*instance))
    offer(offered.key, copy_value(offered.digest, offered.record), 0);
}

void Voter::accept(Key key, Instance& instance, Round round, const Value& value) {
  instance.promised = instance.accepted_round = round;
  instance.accepted = value;
  past_votes_.add(key);
}

void Voter::begin_round(Key key, Instance& instance) {
  Round round = std::max(instance.promised, instance.highest_refusal) + 1;
  while (seat_of(key.slot, round) != peers_.self()) ++round;
  instance.promised = round;
  instance.attempt = {.round = round,
                      .best_round = instance.accepted_round,
                      .best = instance.accepted,
                      .sent_at = watch_.steady()};
  if (round == 0) {
    instance.attempt.promises.set();  // No round is lower, so there is nothing to ask.
  } else {
    instance.attempt.promises.set(peers_.self());
    tell_replicas(encode(Prepare{key, round}));
  }
  if (instance.candidate.record || instance.accepted.record) {
    const Duration backoff = 2 * patience() * (1 << std::min(instance.attempts++, backoff_doublings_max));
    schedule(key, instance, backoff + Duration(host_.random() % backoff.count()));
  }
  propose_if_ready(key, instance);
}

void Voter::propose_if_ready(Key key, Instance& instance) {
  Attempt& attempt = instance.attempt;
  if (attempt.proposed || attempt.promises.count() < majority || attempt.round != instance.promised) return;
  const Value value = attempt.best.record ? attempt.best : instance.candidate;
  // A vote that can't be decided would only leave that version unknown in history.
  const bool takes_new_value = fence_.takes_new_values(key.slot) && peers_.may_have_majority(key.slot);
  if (!value.record || (!attempt.best.record && !takes_new_value)) return;

  attempt.proposed = true;
  attempt.sent_at = watch_.steady();
  accept(key, instance, attempt.round, value);
  attempt.unsent.set().reset(peers_.self());
  send_proposal(key, instance);
  hold(key, instance, value, peers_.self());
  if (gateways_count_votes(key)) tell_gateways(encode(Vote{key, attempt.round, value.digest}));
  proposals_ += 1;
  instance.tally.count(peers_.self(), attempt.round, value.digest);
  schedule(key, instance, std::max(instance.due_at - watch_.steady(), 3 * patience()));
  conclude(key, instance);
}

void Voter::schedule(Key key, Instance& instance, Duration delay) {
  instance.due_at = watch_.steady() + delay;
  unfinished_.insert(key);
  watch_.wake_at(instance.due_at);
}

void Voter::on_message(Seat from, ByteView message) {
  switch (kind_of(message)) {
    case Prepare::kind:
      return on_prepare(from, decode<Prepare>(message));
    case Promise::kind:
      return on_promise(from, decode<Promise>(message));
    case Propose::kind:
      return on_propose(from, decode<Propose>(message));
    case Offered::kind:
      return on_offered(decode<Offered>(message));
    case Outcome::kind:
      return learn(decode<Outcome>(message));
    case Vote::kind: {
      const auto vote = decode<Vote>(message);
      check_key(vote.key, vote.round);
      if (Instance* instance = open(vote.key)) {
        instance->tally.count(from, vote.round, vote.digest);
        instance->rival_seen_at = watch_.steady();
        conclude(vote.key, *instance);
      }
      return;
    }
    case Refuse::kind: {
      const auto refuse = decode<Refuse>(message);
      check_key(refuse.key, refuse.promised);
      if (Instance* instance = open(refuse.key)) {
        instance->highest_refusal = std::max(instance->highest_refusal, refuse.promised);
      }
      return;
    }
    default:
      throw Malformed("an estimator sent a message of unknown kind {}", kind_of(message));
  }
}

bool Voter::turn_away(Seat from, Key key, Round round, const Instance& instance) {
  if (instance.tally.decision()) {
    host_.send_control(seats_.peer(from), encode(Outcome{key, *instance.tally.decision()}));
    return true;
  }
  if (round < instance.promised)
    host_.send_control(seats_.peer(from), encode(Refuse{key, instance.promised}));
  return round < instance.promised;
}

void Voter::on_prepare(Seat from, const Prepare& prepare) {
  check_key(prepare.key, prepare.round);
  Instance* instance = open(prepare.key);
  if (!instance || turn_away(from, prepare.key, prepare.round, *instance)) return;
  instance->promised = prepare.round;
  instance->rival_seen_at = watch_.steady();
  const Value& accepted = instance->accepted;
  Promise promise{prepare.key, prepare.round, instance->accepted_round, accepted.digest};
  if (!accepted.record) return void(host_.send_control(seats_.peer(from), encode(promise)));
  promise.record = *accepted.record;
  host_.send(seats_.peer(from), promise);
}

void Voter::on_promise(Seat from, const Promise& promise) {
  check_key(promise.key, promise.round);
  Instance* instance = open(promise.key);
  if (!instance || instance->attempt.round != promise.round || instance->attempt.proposed) return;
  Attempt& attempt = instance->attempt;
  attempt.promises.set(from);
  if (promise.accepted_round > attempt.best_round) {
    attempt.best_round = promise.accepted_round;
    attempt.best = copy_value(promise.digest, promise.record);
  }
  propose_if_ready(promise.key, *instance);
}

void Voter::on_propose(Seat from, const Propose& propose) {
  const Key key = propose.key;
  check_key(key, propose.round);
  Instance* instance = open(key);
  if (!instance) return;
  value_bytes_ = propose.record.size();
  if (!instance->reported && instance->tally.wants(propose.digest)) {
    hold(key, *instance, copy_value(propose.digest, propose.record), from);
  }
  // Votes can overtake the proposal. A gateway may have missed some of them, so ours is still cast.
  const bool overtaken = instance->tally.decision() == propose.digest && !instance->reported &&
                         propose.round >= instance->promised;
  if (overtaken || !turn_away(from, key, propose.round, *instance)) {
    accept(key, *instance, propose.round, {propose.digest, instance->tally.record_of(propose.digest)});
    const Bytes vote = encode(Vote{key, propose.round, propose.digest});
    if (gateways_count_votes(key)) tell_gateways(vote);
    tell_replicas(vote);
    instance->tally.count(peers_.self(), propose.round, propose.digest);
    instance->rival_seen_at = watch_.steady();
    if (unfinished_.insert(key).second) {
      // The twin goes first: having accepted a value, it won't stand in with one of its own.
      instance->due_at = watch_.steady() + finish_delay;
      for (int step = 1; in_line(from, step) != peers_.self(); ++step) instance->due_at += 2 * patience();
    }
  }
  instance->tally.count(from, propose.round, propose.digest);
  conclude(key, *instance);
}

void Voter::learn(const Outcome& outcome) {
  check_key(outcome.key);
  if (Instance* instance = open(outcome.key)) {
    instance->tally.decide(outcome.digest);
    conclude(outcome.key, *instance);
  }
}

void Voter::conclude(Key key, Instance& instance) {
  if (!instance.tally.decision()) return;
  // From here on every Prepare and Propose is answered with the outcome, so the acceptor's state can go.
  unfinished_.erase(key);
  if (instance.accepted.record && !instance.reported) instance.tally.keep(instance.accepted);
  instance.accepted = instance.candidate = {};
  instance.attempt = {};
  const SharedBytes record = instance.tally.decided_record();
  if (!record || std::exchange(instance.reported, true)) return;
  retained_.emplace_back(watch_.steady(), key);
  if (!gateways_count_votes(key)) relay_decided(key, {*instance.tally.decision(), record});
  on_decided_(key, {*instance.tally.decision(), record});
}

void Voter::on_fetch(node::Peer gateway, const Fetch& fetch) {
  const auto found = instances_.find(fetch.key);
  if (found == instances_.end() || host_.queued_bytes(gateway) > queued_bytes_max) return;
  if (const SharedBytes record = found->second.tally.record_of(fetch.digest)) {
    host_.send(gateway, Fetched{fetch.key, fetch.digest, *record});
  }
}

std::vector<Outcome> Voter::recent_outcomes() const {
  std::vector<Outcome> outcomes;
  for (const auto& [decided_at, key] : retained_) {
    const auto found = instances_.find(key);
    if (found != instances_.end()) outcomes.push_back({key, *found->second.tally.decision()});
  }
  return outcomes;
}

Bygones Voter::bygones() const {
  Bygones bygones;
  for (const auto& [key, instance] : instances_) {
    if (instance.tally.decision() && !instance.tally.decided_record()) bygones.decided.push_back(key);
  }
  return bygones;
}

std::vector<Key> Voter::undecided_votes() const {
  std::vector<Key> keys;
  std::ranges::copy_if(unfinished_, std::back_inserter(keys),
                       [&](Key key) { return instances_.at(key).accepted.record != nullptr; });
  return keys;
}

LastVotes Voter::last_votes(Slot slots) const {
  LastVotes votes{std::max(fence_.own_from(), fence_.horizon() - slots)};
  for (Slot slot = votes.from; slot < fence_.horizon(); ++slot)
    votes.highest.push_back(past_votes_.highest_possible(slot));
  return votes;
}

void Voter::send_proposal(Key key, Instance& instance) {
  Attempt& attempt = instance.attempt;
  if (attempt.unsent.none() || attempt.round != instance.promised) return;
  SharedBytes message;
  for (int step = 1; step < replica_count; ++step) {
    const Seat seat = in_line(peers_.self(), step);  // The twin first, as it is counting the time.
    if (!attempt.unsent[seat]) continue;
    if (host_.queued_bytes(seats_.peer(seat)) > queued_bytes_max) {
      watch_.wake_at(watch_.steady() + full_link_retry);
      continue;
    }
    if (!message) {
      message = std::make_shared<const Bytes>(
          encode(Propose{key, attempt.round, instance.accepted.digest, *instance.accepted.record}));
    }
    host_.send_shared(seats_.peer(seat), message);
    attempt.unsent.reset(seat);
  }
}

void Voter::pass_on_corrections(node::Peer gateway, bool wanted) {
  wanted ? void(without_corrections_.erase(gateway)) : void(without_corrections_.insert(gateway));
}

bool Voter::takes_value(node::Peer gateway, Key key) const {
  return (key.version == 1 || !without_corrections_.contains(gateway)) &&
         host_.queued_bytes(gateway) <= queued_bytes_max;
}

// Whether or not we vote for it: the others may.
void Voter::hold(Key key, Instance& instance, const Value& value, Seat proposer) {
  if (!instance.tally.wants(value.digest)) return;
  instance.tally.keep(value);
  if (!gateways_count_votes(key)) return;
  SharedBytes message;
  for (const node::Peer gateway : relays_.ours_among(gateways_, key.slot, proposer)) {
    if (!takes_value(gateway, key)) continue;
    if (!message) message = std::make_shared<const Bytes>(encode(Fetched{key, value.digest, *value.record}));
    host_.send_shared(gateway, message);
  }
}

// A gateway that is left out hears of the decision in the next heartbeats, and fetches the value.
void Voter::relay_decided(Key key, const Value& value) {
  SharedBytes message;
  for (const node::Peer gateway : gateways_) {
    if (!relays_.is_sole_relay(gateway, key.slot) || !takes_value(gateway, key)) continue;
    if (!message)
      message = std::make_shared<const Bytes>(encode(Decided{{key, value.digest, *value.record}}));
    host_.send_shared(gateway, message);
  }
}

void Voter::tell_replicas(ByteView message) {
  for (Seat seat = 0; seat < replica_count; ++seat) {
    if (seat != peers_.self()) host_.send_control(seats_.peer(seat), message);
  }
}

void Voter::tell_gateways(ByteView message) {
  for (const node::Peer gateway : gateways_) host_.send_control(gateway, message);
}

void Voter::forget_old() {
  const Key first{fence_.floor(), 0};
  while (!unfinished_.empty() && *unfinished_.begin() < first) {
    const Key key = unfinished_.extract(unfinished_.begin()).value();
    if (instances_.at(key).accepted.record) on_vote_expired_(key);
  }
  instances_.erase(instances_.begin(), instances_.lower_bound(first));
  for (; !retained_.empty() && watch_.since(retained_.front().first) > value_retention;
       retained_.pop_front()) {
    const auto found = instances_.find(retained_.front().second);
    if (found != instances_.end()) found->second.tally.drop_values();
  }
}

// Links lose nothing until they break, so a round that nobody has refused is most likely waiting for a
// replica that is busy or has stalled. A new one would void its answer, and have the value sent again.
Duration Voter::next_round_at(const Instance& instance) const {
  const Duration due_at = std::max(instance.due_at, instance.rival_seen_at + 2 * patience());
  if (peers_.most_are_strained()) return due_at + strained_silence_max;
  if (!holds_round(instance) && !instance.accepted.record) return due_at;
  const Duration unrefused_since = holds_round(instance) ? instance.attempt.sent_at : 0us;
  return std::max(due_at, std::max(unrefused_since, majority_missed_at_) + finish_delay + patience());
}

void Voter::on_wake() {
  forget_old();
  if (!peers_.hears_majority_promptly()) majority_missed_at_ = watch_.steady();
  if (!peers_.hears_majority()) return;
  std::vector<Key> due;
  for (const Key key : std::views::reverse(unfinished_)) {
    Instance& instance = instances_.at(key);
    send_proposal(key, instance);
    const Duration due_at = next_round_at(instance);
    if (due_at > watch_.steady()) {
      watch_.wake_at(due_at);
    } else if (due.size() < rounds_per_wake_max) {
      due.push_back(key);
    }
  }
  for (const Key key : due) {
    if (Instance* instance = open(key)) {
      takeovers_ += 1;
      begin_round(key, *instance);
    }
  }
}

}  // namespace meridian::agreement
