#include "agreement/fence.hpp"

#include "agreement/timing.hpp"
#include "base/log.hpp"

namespace meridian::agreement {
namespace {

constexpr Duration renewal_interval = 500ms;
constexpr Duration retry_interval = 100ms;
// Two renewals are overdue, and over two seconds of the horizon are left.
constexpr Duration stall_least = 1200ms;
// After a power cut, how long four replicas wait for the fifth, whose disk may know more than theirs.
constexpr Duration straggler_wait = 2s;
// A start of most replicas reads four disks, and so at least one of any two.
constexpr int disks_beside_memories = 2;
// The rest of a boot id counts starts. These tell apart two starts that read the same count.
constexpr int boot_random_bits = 24;

void merge(Life& known, const Life& heard) {
  check_plausible(heard.horizon);
  // The next start's id would wrap around, and every answer to its claims would make it start over.
  if (heard.boot >> 63 != 0) throw Malformed("a boot id is out of range");
  known = {std::max(known.boot, heard.boot), std::max(known.horizon, heard.horizon)};
}

}  // namespace

Fence::Fence(node::Host& host, const Seats& seats, const Peers& peers, const Stopwatch& watch, SlotRate rate)
    : host_(host),
      seats_(seats),
      peers_(peers),
      watch_(watch),
      rate_(rate),
      disk_worker_(host.make_worker("ledger", 1, node::Priority::live)),
      file_(host.disk()) {}

void Fence::start() {
  auto stored = std::make_shared<Ledger>();
  disk_worker_.submit([this, stored] { *stored = file_.load(); },
                      [this, stored](Instant) {
                        // Not taken as durable: it may have been read from a cache that never synced.
                        ledger_ = *stored;
                        stored_horizon_ = ledger_.lives[peers_.self()].horizon;
                        loaded_ = true;
                        begin_life();
                      });
}

void Fence::begin_life() {
  const std::uint64_t starts = (ledger_.lives[peers_.self()].boot >> boot_random_bits) + 1;
  claim_ = {starts << boot_random_bits | host_.random() >> (64 - boot_random_bits), 0};
  ledger_.lives[peers_.self()].boot = claim_.boot;
  began_at_ = watch_.steady();
  answers_ = notes_ = {};
  three_answered_at_.reset();
  roll_call_.reset();
  began_together_ = false;
  settled_ = false;
  floor_ = horizon_ = std::max(floor_, horizon_);
  send_claims();
}

void Fence::send_claims() {
  const std::optional<Instant> time = peers_.majority_time();
  if (settled_ && time) claim_.horizon = std::max(claim_.horizon, rate_.nearest(*time + horizon_lead));
  // A start of one or two needs only what three settled witnesses remember.
  const bool hurried =
      disks_have_stalled() || (!settled_ && !stores_.empty() && watch_.since(began_at_) > stall_least);
  const Bytes message = hurried ? encode(HurriedClaim{{claim_}}) : encode(Claim{claim_});
  for (Seat seat = 0; seat < replica_count; ++seat) {
    if (seat != peers_.self()) host_.send(seats_.peer(seat), ByteView(message));
  }
  on_claim(peers_.self(), {claim_});
  if (hurried && settled_) notes_[peers_.self()] = {claim_, claim_.boot, true};
  if (!settled_) ask_stores(0);
  const bool renewing = time && horizon_ > std::max(floor_, rate_.nearest(*time));
  next_claim_at_ = watch_.steady() + (renewing ? renewal_interval : retry_interval);
}

// Not while it merely waits for others to start.
bool Fence::disks_have_stalled() {
  int settled = 0;
  for (Seat seat = 0; seat < replica_count; ++seat)
    settled += peers_.hears(seat) && peers_.health(seat).horizon > 0;
  if (!settled_ || settled < majority) synced_at_ = watch_.steady();
  return !stores_.empty() && watch_.since(synced_at_) > stall_least;
}

void Fence::set_stores(std::vector<std::vector<NodeId>> shards) {
  shards_ = std::move(shards);
  stores_.clear();
  for (const std::vector<NodeId>& shard : shards_) {
    std::ranges::copy_if(shard, std::back_inserter(stores_),
                         [&](NodeId store) { return std::ranges::count(stores_, store) == 0; });
  }
}

bool Fence::are_most_stores(const std::function<bool(node::Peer)>& counts) const {
  return !shards_.empty() && std::ranges::all_of(shards_, [&](const std::vector<NodeId>& shard) {
    return std::ranges::count_if(shard, [&](NodeId store) { return counts({Role::store, store}); }) >=
           majority;
  });
}

void Fence::ask_stores(Slot horizon) {
  for (const NodeId store : stores_) host_.send({Role::store, store}, StoreClaim{peers_.self(), horizon});
}

void Fence::on_hurried_claim(Seat from, const Claim& claim) {
  on_claim(from, claim);
  if (loaded_) host_.send(seats_.peer(from), Noted{{claim.life, claim_.boot, settled_, ledger_}});
}

void Fence::on_noted(Seat from, const Witnessed& answer) {
  if (!take_in(answer)) return;
  const Slot before = horizon_by(notes_);
  notes_[from] = answer;
  try_to_settle();
  raise_horizon();
  if (const Slot noted = horizon_by(notes_); noted > std::max(before, horizon_)) ask_stores(noted);
}

void Fence::on_store_witnessed(node::Peer store, const StoreWitnessed& answer) {
  for (Seat seat = 0; seat < replica_count; ++seat)
    merge(stores_ledger_.lives[seat], answer.ledger.lives[seat]);
  on_stores_[store] = std::max(on_stores_[store], answer.horizon);
  const auto has_it = [&](node::Peer one) {
    return on_stores_.contains(one) && on_stores_.at(one) >= answer.horizon;
  };
  if (settled_ && are_most_stores(has_it))
    horizon_ = std::max(horizon_, std::min(answer.horizon, horizon_by(notes_)));
}

void Fence::on_link_up(Seat seat) {
  if (loaded_) host_.send(seats_.peer(seat), Claim{claim_});
}

void Fence::on_claim(Seat from, const Claim& claim) {
  if (!loaded_) return;  // It will ask again.
  merge(ledger_.lives[from], claim.life);
  lives_heard_[from].note(claim.life);
  unanswered_[from] = claim.life;
  save_and_answer();
}

void Fence::save_and_answer() {
  bool waiting = false;
  for (Seat seat = 0; seat < replica_count; ++seat) {
    if (!unanswered_[seat]) continue;
    const Life claim = *unanswered_[seat];
    if (durable_.lives[seat].boot < claim.boot || durable_.lives[seat].horizon < claim.horizon) {
      waiting = true;
      continue;
    }
    unanswered_[seat].reset();
    const Witnessed answer{claim, claim_.boot, settled_, ledger_};
    if (seat != peers_.self()) {
      host_.send(seats_.peer(seat), answer);
    } else if (claim.boot == claim_.boot) {
      answers_[seat] = answer;
      raise_horizon();
    }
  }
  if (!waiting || saving_) return;

  saving_ = true;
  auto saved = std::make_shared<bool>(false);
  disk_worker_.submit([this, saved, ledger = ledger_] { *saved = file_.save(ledger); },
                      [this, saved, ledger = ledger_, asked = unanswered_](Instant) {
                        saving_ = false;
                        if (!*saved) return;  // The next claim tries again.
                        durable_ = ledger;
                        // On a slow disk newer claims keep coming: answer the ones that this save covers.
                        const auto newer = std::exchange(unanswered_, asked);
                        save_and_answer();
                        for (Seat seat = 0; seat < replica_count; ++seat) {
                          if (newer[seat] != asked[seat]) unanswered_[seat] = newer[seat];
                        }
                        save_and_answer();
                      });
}

bool Fence::take_in(const Witnessed& answer) {
  if (!loaded_) return false;
  check_plausible(answer.claim.horizon);
  for (Seat seat = 0; seat < replica_count; ++seat) merge(ledger_.lives[seat], answer.ledger.lives[seat]);
  if (ledger_.lives[peers_.self()].boot != claim_.boot) {
    if (settled_) log::warn("another start of this replica has registered since ours: starting over");
    begin_life();
    return false;
  }
  return answer.claim.boot == claim_.boot;
}

void Fence::on_witnessed(Seat from, const Witnessed& answer) {
  if (!take_in(answer)) return;
  answers_[from] = answer;
  try_to_settle();
  raise_horizon();
}

// A witness that has restarted since it answered may have lost the claim with its disk.
bool Fence::counts(Seat seat, const Answers& answers) const {
  return answers[seat] && answers[seat]->boot == ledger_.lives[seat].boot;
}

int Fence::answers() const {
  int count = 0;
  for (Seat seat = 0; seat < replica_count; ++seat) count += seat != peers_.self() && counts(seat, answers_);
  return count;
}

void Fence::declare_dead(std::bitset<replica_count> dead) {
  if (!settled_) declared_dead_ = dead;
}

// Most replicas are starting together, so there are only disks to go by, and some may be old. The clock backs
// them up: no horizon was ever further ahead of the majority's time than its lead. A new site waits too: five
// empty disks look just the same after a site has lost them all.
bool Fence::cover_what_disks_may_lack() {
  if (!roll_call_ || host_.time_is_in_doubt() || !peers_.majority_has_our_time()) return false;
  auto [called_at, ledger] = *roll_call_;
  for (Seat seat = 0; seat < replica_count; ++seat) merge(ledger.lives[seat], stores_ledger_.lives[seat]);
  const Instant time = *peers_.majority_time() - (host_.steady_time() - called_at);
  Slot floor = rate_.nearest(time + horizon_lead);
  for (const Life& life : ledger.lives) floor = std::max(floor, life.horizon);
  began_together_ = true;
  first_floor_ = floor;
  // A floor in a false future could never be taken back.
  if (!host_.time_has_witness()) return false;
  // From now on a start believes our ledger, so that must cover whatever this disk has forgotten of it.
  for (Life& life : ledger_.lives) life.horizon = std::max(life.horizon, floor);
  return true;
}

void Fence::try_to_settle() {
  if (settled_) return;
  int settled_answers = 0;
  int unaccounted = 0;
  for (Seat seat = 0; seat < replica_count; ++seat) {
    if (seat == peers_.self()) continue;
    const auto is_settled_by = [&](const Answers& answers) {
      return counts(seat, answers) && answers[seat]->settled;
    };
    settled_answers += is_settled_by(answers_) || is_settled_by(notes_);
    // A running witness remembers all that its disk would. If it restarts before the sync, it is one more
    // start on an old disk, and learns our boot id from the others before it counts again.
    unaccounted += !counts(seat, answers_) && !is_settled_by(notes_) && !declared_dead_[seat];
  }
  const int answered = answers();
  if (answered >= majority && !three_answered_at_) three_answered_at_ = watch_.steady();

  if (settled_answers < majority) {
    const bool waited = answered >= majority && watch_.since(*three_answered_at_) >= straggler_wait;
    if (!roll_call_ && answered >= majority - 1 && (unaccounted == 0 || waited))
      roll_call_.emplace(host_.steady_time(), ledger_);
    if (!cover_what_disks_may_lack()) return;
  }
  first_floor_ = floor_ = horizon_ = std::max(floor_, ledger_.lives[peers_.self()].horizon);
  settled_ = true;
  declared_dead_.reset();
  answers_ = notes_ = {};
  log::info("registered with {} replicas; voting from {}", std::max(answered, settled_answers),
            rate_.time_of(floor_) <= watch_.clock() ? "now" : format_time(rate_.time_of(floor_)));
  send_claims();
}

Slot Fence::horizon_by(const Answers& answers, int witnesses) const {
  BySeat<Slot> witnessed{};
  for (Seat seat = 0; seat < replica_count; ++seat) {
    if (counts(seat, answers) && answers[seat]->settled) witnessed[seat] = answers[seat]->claim.horizon;
  }
  std::ranges::sort(witnessed, std::greater{});
  return witnessed[witnesses - 1];
}

void Fence::raise_horizon() {
  if (!settled_) return;
  horizon_ = std::max(horizon_, std::min(horizon_by(notes_), horizon_by(answers_, disks_beside_memories)));
  const Slot synced = horizon_by(answers_);
  if (synced <= synced_horizon_) return;
  horizon_ = std::max(horizon_, synced_horizon_ = synced);
  // A slow disk's answers may keep coming, each too late.
  if (synced >= claim_.horizon - rate_.slots_in(renewal_interval)) synced_at_ = watch_.steady();
}

void Fence::on_wake() {
  if (!loaded_) return;
  try_to_settle();
  if (const std::optional<Instant> time = peers_.majority_time(); time && settled_) {
    floor_ = std::max(floor_, rate_.nearest(*time - voting_window));
    first_proposable_ = rate_.nearest(*time - proposing_window);
  }
  if (watch_.steady() >= next_claim_at_) send_claims();
}

}  // namespace meridian::agreement
