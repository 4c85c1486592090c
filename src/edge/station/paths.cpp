#include "station/paths.hpp"

#include <algorithm>
#include <utility>

namespace meridian::station {
namespace {

using Phase = Path::Phase;

constexpr std::size_t paths_max = 16;
// After this a first dial no longer keeps the next from being tried. A whole fleet's handshakes take seconds.
constexpr Duration lone_dial_patience = 2s;
constexpr Duration dial_patience = 8s;
constexpr Duration dial_timeout = 15s;
constexpr Duration redial_timeout = 5s;  // Beyond this TCP retries too seldom to notice that a link is back.
constexpr Duration hang_up_silence = 10s;
// When all of a station's paths go bad together the cause is probably shared, and a fleet that dials its
// spares then makes an overload worse. Each station first waits one to three times this long.
constexpr Duration shared_silence_patience = 1s;
constexpr Duration shared_slowness_patience = 3s;  // In its place, for a machine that still answers.
constexpr Duration shared_forwarding_patience = 2s;
constexpr Duration shared_saving_patience = 10s;
// Concentrators report such a trouble at slightly different moments. Its end they report further apart, as
// each waits for its own redials; this too is stretched one to three times.
constexpr Duration report_spread = 500ms;
constexpr Duration recovery_spread = 1500ms;
// A concentrator that has just woken or started calls itself working before all its links are back.
constexpr Duration probation = 1s;
constexpr Duration refusal_time_max = 1s;
constexpr Duration surplus_linger = 2s;  // Lets the last acknowledgements come in.
constexpr Duration spare_kept_for = 10s;
constexpr Duration standby_delay_least = 300ms;
// A fleet's handshakes with its spares then take about two cores.
constexpr Duration standby_spread_a_station = 500us;
// After an outage, the site has catching up to do first.
constexpr Duration standby_delay_after_outage = 10s;
constexpr Duration standby_check_interval = 4s;
constexpr Duration standby_answer_time = 1s;
constexpr Duration tick_lateness_max = 20ms;
constexpr Duration redial_min = 250ms;
constexpr int redial_doublings_max = 3;
constexpr Duration probe_interval = 1s;
constexpr Duration pause_between_renewals = 1s;
constexpr double slow_share_max = 0.025;  // One pause of 300 ms at 60 frames/s, or a lasting loss of 3%.
constexpr double slow_share_ratio = 4;
constexpr Duration shunned_for = 30s;  // Stretched one to three times, and doubled at each relapse.
constexpr int shun_doublings_max = 3;
constexpr Duration relapse_within = 30s;

// Long enough to dial a concentrator and see it through its probation.
constexpr Duration model_lead = 3s;

// The order that gets frames heard on both sides of a change of model: first those that both lists have, and
// then one of each in turn.
std::vector<std::string> bridge(std::vector<std::string> before, const std::vector<std::string>& after) {
  std::vector<std::string> names;
  std::vector<std::string> only_after;
  for (const std::string& name : after) (std::erase(before, name) > 0 ? names : only_after).push_back(name);
  for (std::size_t i = 0; i < std::max(before.size(), only_after.size()); ++i) {
    if (i < before.size()) names.push_back(before[i]);
    if (i < only_after.size()) names.push_back(only_after[i]);
  }
  return names;
}

}  // namespace

Route route_of(const site::Site& site, StationId station, Instant now) {
  const grid::Station* today = site.models.station_from(station, site.slot_at(now));
  if (today == nullptr) return {};
  const grid::Station* soon = site.models.station_from(station, site.slot_at(now + model_lead));
  Route route{
      {}, today->paths, station, {}, standby_spread_a_station * std::ssize(site.models.largest().stations)};
  std::vector<const site::NodeSpec*> nodes;
  const auto first_with = [&](std::string site::NodeSpec::* label) {
    return static_cast<int>(std::ranges::find(nodes, nodes.back()->*label, label) - nodes.begin());
  };
  for (const std::string& name :
       bridge(today->concentrators, (soon != nullptr ? soon : today)->concentrators)) {
    const site::NodeSpec* node = site.find_node(name);
    if (node == nullptr || node->role != Role::concentrator || node->banned) continue;
    nodes.push_back(node);
    route.concentrators.push_back(node->id);
    route.places.push_back({first_with(&site::NodeSpec::zone), first_with(&site::NodeSpec::machine)});
  }
  return route;
}

void Paths::set_route(Route route) {
  route.concentrators.resize(std::min(route.concentrators.size(), paths_max));
  for (Path& path : paths_) {
    if (path.concentrator == 0 || std::ranges::count(route.concentrators, path.concentrator) > 0) continue;
    hang_up(path);
    owner_.on_path_removed(path);
    path = {};
  }
  order_.clear();
  for (std::size_t rank = 0; rank < route.concentrators.size(); ++rank) {
    const NodeId concentrator = route.concentrators[rank];
    if (find(concentrator) == nullptr)
      (find(0) != nullptr ? *find(0) : paths_.emplace_back()).concentrator = concentrator;
    const auto place = static_cast<std::size_t>(find(concentrator) - paths_.data());
    if (std::ranges::count(order_, place) == 0) order_.push_back(place);
    paths_[place].place = route.places.empty() ? Place{} : route.places[rank];
  }
  station_ = route.station;
  required_ = std::max(1, std::min<int>(route.paths, order_.size()));
  spare_delay_.reset();
  if (required_ > 1 && !route.places.empty()) {
    spare_delay_ = standby_delay_least +
                   std::chrono::duration_cast<Duration>(route.spare_spread * (patience_factor_ - 1) / 2);
  }
  choose_live_paths();
}

void Paths::want_a_spare() { spare_wanted_until_ = clock_ + spare_kept_for; }

void Paths::renew_connections(Duration spread) {
  for (Path& path : paths_) path.outdated = path.phase != Phase::idle;
  renew_at_ = clock_ + spread * static_cast<int>(random_() % 1000) / 1000;
}

void Paths::on_tick(Instant now) {
  call_the_roll_if_due(now);
  // Neither a step of the clock nor a pause of this process may look like a silent concentrator.
  clock_ = fine_clock(now);
  last_tick_ = now;
  for (Path& path : paths_) watch(path);
  shun_slow_path();
  if (renew_at_ && clock_ >= *renew_at_) renew_one_path();
  choose_live_paths();
  dial_wanted_paths();
}

void Paths::on_dial_queued(NodeId concentrator) {
  if (Path* path = find(concentrator); path != nullptr && path->phase == Phase::dialling)
    enter(*path, Phase::dialling);
}

void Paths::on_connected(NodeId concentrator) {
  Path* path = find(concentrator);
  if (path != nullptr && path->phase == Phase::dialling) greet(*path);
}

void Paths::greet(Path& path) {
  enter(path, Phase::greeting);
  path.asked_to_stand_by.reset();
  links_.send(path.concentrator, encode(wire::LinkHello{}));
  owner_.on_greeted(path);
}

void Paths::on_disconnected(NodeId concentrator) {
  Path* path = find(concentrator);
  if (path == nullptr || path->phase == Phase::idle) return;
  const bool refused = path->phase >= Phase::open || clock_ - path->phase_since < refusal_time_max;
  forget_connection(*path);
  back_off(*path);
  path->refused = refused;
  choose_live_paths();
  dial_wanted_paths();
}

std::vector<NodeId> Paths::live_paths() const {
  std::vector<NodeId> live;
  for (const std::size_t place : order_) {
    if (paths_[place].live) live.push_back(paths_[place].concentrator);
  }
  return live;
}

void Paths::on_receipt(Instant now, Path& path, wire::ConcentratorState state) {
  path.is_outrun = false;
  if (path.live && state <= wire::ConcentratorState::not_saving) roll_call_.note_heard(fine_clock(now));
  const Duration silence = clock_ - std::exchange(path.last_heard, clock_) - path.round_trip;
  if (silence > Path::silence_max) path.heard_since = clock_;
  // Perhaps only the stream is answered. If not, the probe is back before the next frame.
  if (silence > Path::datagram_silence_max && std::exchange(path.datagrams_work, false)) probe(path);
  path.state = state;
  if (path.phase != Phase::greeting) return;
  path.round_trip = std::min<Duration>(clock_ - path.phase_since, 500ms);
  enter(path, Phase::open);
  choose_live_paths();
}

void Paths::on_echo(Instant now, Path& path) {
  path.datagrams_work = datagrams_;
  path.datagrams_lost = 0;
  if (path.live && path.state <= wire::ConcentratorState::not_saving) roll_call_.note_heard(fine_clock(now));
}

void Paths::on_standby(Instant now, Path& path, wire::ConcentratorState state) {
  // It answers a call from before the hello.
  if (path.phase != Phase::standing_by && !path.asked_to_stand_by) return;
  if (path.phase == Phase::open) {
    const bool outdated = path.outdated;
    forget_connection(path);
    path.outdated = outdated;
    enter(path, Phase::standing_by);
  }
  path.asked_to_stand_by.reset();
  path.last_heard = clock_;
  path.state = state;
  if (state <= wire::ConcentratorState::not_saving) roll_call_.note_spares_answer(fine_clock(now));
}

void Paths::ask_to_stand_by(Path& path) {
  links_.send(path.concentrator, encode(wire::LinkWish{wire::link_wish_to_stand_by}));
  if (path.phase == Phase::open) links_.send(path.concentrator, encode(wire::LinkWish{0}));
  if (!path.asked_to_stand_by) path.asked_to_stand_by = clock_;
}

void Paths::call_the_roll(Instant now) {
  // After a pause of this process, receipts may be waiting in its socket.
  if (now - last_tick_.value_or(now) > Sender::tick_interval + tick_lateness_max) return;
  const RollCall::Step step = roll_call_.take_step(fine_clock(now));
  if (std::ranges::count(paths_, Phase::standing_by, &Path::phase) == 0) return;
  for (Path& path : paths_) {
    if (step != RollCall::Step::move && path.phase == Phase::standing_by) ask_to_stand_by(path);
    if (step == RollCall::Step::call_all && path.live && path.datagrams_work) probe(path);
  }
  const auto spare = std::ranges::find_if(paths_, [](const Path& path) {
    return path.phase == Phase::standing_by && !path.asked_to_stand_by &&
           path.state <= wire::ConcentratorState::not_saving;
  });
  if (step != RollCall::Step::move || spare == paths_.end()) return;
  for (Path& path : paths_) path.is_outrun |= path.live;
  // It has just told its state, so the frames needn't wait for its first receipt.
  greet(*spare);
  enter(*spare, Phase::open);
  choose_live_paths();
}

void Paths::prefetch(Depth depth) const {
  if (depth == Depth::parts) {
    prefetch_bytes(paths_.data(), paths_.size() * sizeof(Path));
    return prefetch_bytes(order_.data(), order_.size() * sizeof(std::size_t));
  }
  for (const Path& path : paths_) {
    if (path.live)
      prefetch_bytes(path.in_flight.data(),
                     std::min<std::size_t>(path.in_flight.capacity(), 8) * sizeof(Path::InFlight));
  }
}

Path* Paths::find(NodeId concentrator) {
  const auto path = std::ranges::find(paths_, concentrator, &Path::concentrator);
  return path == paths_.end() ? nullptr : &*path;
}

void Paths::enter(Path& path, Phase phase) const {
  path.phase = phase;
  path.phase_since = clock_;
}

void Paths::forget_connection(Path& path) {
  owner_.on_connection_lost(path);
  path = {.concentrator = path.concentrator,
          .place = path.place,
          .record = path.record,
          .failures = path.failures};
}

void Paths::hang_up(Path& path) {
  if (path.phase != Phase::idle) links_.hang_up(path.concentrator);
  forget_connection(path);
}

void Paths::back_off(Path& path) {
  const Duration pause = redial_min * (1 << std::min(path.failures, redial_doublings_max));
  path.redial_at = clock_ + pause / 2 + Duration{random_() % pause.count()};
  path.failures = std::min(path.failures + 1, redial_doublings_max);
  if (std::ranges::count(paths_, Phase::open, &Path::phase) > 0) return;
  // With all of them down, the list is tried in one sweep from the top. When a site restarts, a station
  // then shakes hands with its best concentrators, and not first with whichever spares were due.
  for (const Path& other : paths_) {
    if (&other != &path && other.phase == Phase::idle && other.redial_at > clock_)
      path.redial_at = other.redial_at;
  }
}

void Paths::probe(Path& path) {
  links_.send_datagram(path.concentrator, encode(wire::LinkProbe{}));
  path.probe_at = clock_ + probe_interval;
}

void Paths::watch(Path& path) {
  if (path.phase == Phase::idle) return;
  const bool open = path.phase == Phase::open;
  const bool stands_by = path.phase == Phase::standing_by;
  if (open || stands_by ? clock_ - path.last_heard > hang_up_silence
                        : clock_ - path.phase_since >
                              (path.failures == 0 || path.refused ? dial_timeout : redial_timeout)) {
    hang_up(path);
    back_off(path);
  } else if (stands_by) {
    if (clock_ - path.phase_since > dial_timeout) path.failures = 0;
    if (!path.asked_to_stand_by && clock_ - path.last_heard > standby_check_interval) ask_to_stand_by(path);
  } else if (open) {
    if (clock_ - path.phase_since > dial_timeout) path.failures = 0;
    if (path.datagrams_work && clock_ - std::max(path.last_heard, path.stream_until) >
                                   Path::datagram_silence_max + path.round_trip) {
      path.stream_until = clock_ + Path::stream_trial;
    }
    // One tick's frames on the stream show whether a silent concentrator's machine still answers.
    if (path.datagrams_work && path.health(clock_) == Health::silent && path.stream_until <= path.last_heard)
      path.stream_until = clock_ + 1us;
    if (datagrams_ && !path.datagrams_work && clock_ >= path.probe_at) probe(path);
    if (path.unanswered_since && clock_ - *path.unanswered_since > Path::unanswered_forgiven) {
      path.unanswered_since.reset();
    }
  }
}

// A concentrator that pauses, loses packets or is short of anything never fails outright. It counts as bad
// for a while if it is far slower than another path, which shows that neither the stores nor this station
// are.
void Paths::shun_slow_path() {
  Path* worst = nullptr;
  double best_share = 1;
  for (Path& path : paths_) {
    if (!path.live) continue;
    if (path.health(clock_) != Health::good || clock_ - path.last_bad < probation) return;
    if (worst == nullptr || path.slow_share > worst->slow_share) worst = &path;
    best_share = std::min(best_share, path.slow_share);
  }
  if (worst != nullptr && best_share < slow_share_max &&
      worst->slow_share >= std::max(slow_share_max, slow_share_ratio * best_share))
    shun(*worst);
}

// An overloaded concentrator recovers as soon as its stations leave, and fails again when they come back.
void Paths::note_failure(Path& path) {
  const bool alone =
      std::ranges::any_of(paths_, [&](const Path& other) { return other.live && other.is_thriving(clock_); });
  if (!alone || path.leaving_since || is_shunned(path)) return;
  const auto before = std::exchange(path.record.last_failed, clock_);
  if (before && clock_ - *before < relapse_within) shun(path);
}

// One at a time, so that no trouble of the station's own can walk it down its list.
void Paths::shun(Path& path) {
  if (std::cmp_less_equal(order_.size(), required_) ||
      std::ranges::any_of(paths_, [&](const Path& other) { return is_shunned(other); })) {
    return;
  }
  const int doublings = std::min(path.record.times_shunned++, shun_doublings_max);
  path.record.shunned_until =
      clock_ + std::chrono::duration_cast<Duration>(shunned_for * patience_factor_ * (1 << doublings));
  path.slow_share = 0;
}

// A path that is leaving counts as bad, so a spare is dialled and takes its frames. It is hung up only once
// another has been carrying them for a while, and is then dialled again like any other.
void Paths::renew_one_path() {
  const auto path = std::ranges::max_element(
      paths_, {}, [](const Path& one) { return std::pair{one.leaving_since.has_value(), one.outdated}; });
  if (path == paths_.end() || !path->outdated) return renew_at_.reset();
  if (!path->leaving_since && std::popcount(good_paths_) < required_) return;
  const bool covered = order_.size() == 1 || std::ranges::any_of(paths_, [&](const Path& other) {
                         return other.live && other.health(clock_) == Health::good;
                       });
  if (!path->leaving_since || !covered) path->leaving_since = clock_;
  if (clock_ - *path->leaving_since < surplus_linger) return;
  hang_up(*path);
  renew_at_ = clock_ + pause_between_renewals;
}

// The first `required_` on the list are the operator's choice. Any other is chosen so that it would outlive
// the machines and zones of the paths `beside` it. Null if there are no candidates.
Path* Paths::best_of(PathSet candidates, PathSet beside, bool is_spare) {
  Path* best = nullptr;
  std::tuple<bool, int, int, bool> least;
  for (int rank = 0; rank < std::ssize(order_) && candidates != 0; ++rank) {
    Path& path = paths_[order_[rank]];
    if ((candidates & bit_of(path)) == 0) continue;
    const bool shunned = is_shunned(path);
    if (rank < required_ && !shunned && !is_spare) return &path;
    int machines = 0, zones = 0;
    for (const Path& other : paths_) {
      if ((beside & bit_of(other)) == 0) continue;
      machines += other.place.machine == path.place.machine ? 1 : 0;
      zones += other.place.zone == path.place.zone ? 1 : 0;
    }
    const std::tuple cost{shunned && !is_spare, machines, zones, shunned};
    if (best == nullptr || cost < least) std::tie(best, least) = std::pair{&path, cost};
  }
  return best;
}

void Paths::choose_live_paths() {
  PathSet live = 0;
  PathSet good = 0;
  const auto take_those = [&](const auto& condition) {
    if (std::popcount(live) >= required_) return;
    PathSet fit = 0;
    for (const std::size_t place : order_) fit |= condition(paths_[place]) ? bit_of(paths_[place]) : 0;
    while (std::popcount(live) < required_ && (fit & ~live) != 0) live |= bit_of(*best_of(fit & ~live, live));
  };
  for (Path& path : paths_) {
    const bool is_good = path.health(clock_) == Health::good;
    (is_good ? path.last_good : path.last_bad) = clock_;
    if (is_good) good |= bit_of(path);
    if (!is_good && (good_paths_ & live_paths_ & bit_of(path)) != 0) note_failure(path);
  }
  take_those([&](const Path& path) {
    return (good & bit_of(path)) != 0 && (path.live || clock_ - path.last_bad >= probation);
  });
  for (const Health health : {Health::good, Health::not_saving, Health::not_forwarding, Health::silent})
    take_those([&](const Path& path) { return path.health(clock_) == health; });
  for (Path& path : paths_) {
    const bool is_live = (live & bit_of(path)) != 0;
    if (is_live != path.live || good != good_paths_) path.resend_cursor = 0;
    if (path.live && !is_live && required_ == 1 && path.health(clock_) >= Health::not_forwarding) {
      owner_.on_lone_path_cut_off();
    }
    path.live = is_live;
  }
  if (live != live_paths_) well_for_ = std::min(well_for_, 0us);
  good_paths_ = good;
  live_paths_ = live;
}

// Goes down the list until enough paths are good. A bad one stays connected, so that it is taken back as
// soon as it recovers.
void Paths::dial_wanted_paths() {
  const bool shared_trouble = required_ > 1 && std::ranges::none_of(paths_, [&](const Path& path) {
                                return path.is_thriving(clock_);
                              });
  (shared_trouble ? shared_trouble_at_ : thrived_at_) = clock_;
  const auto is_excused = [&](const Path& path, Health health) {
    if (required_ == 1 || health == Health::closed) return false;
    if (!shared_trouble) {
      if (health == Health::silent) return clock_ - shared_trouble_at_ < report_spread;
      return clock_ - std::max(path.last_good, path.phase_since) < report_spread ||
             (path.last_good <= shared_trouble_at_ &&
              clock_ - shared_trouble_at_ < recovery_spread * patience_factor_);
    }
    return clock_ - std::max(thrived_at_, path.phase_since) <
           (health == Health::not_saving               ? shared_saving_patience
            : health == Health::not_forwarding         ? shared_forwarding_patience
            : links_.is_unreachable(path.concentrator) ? shared_silence_patience
                                                       : shared_slowness_patience) *
               patience_factor_;
  };
  int found = 0;
  int given_up = 0;  // Paths that are open, and bad for too long.
  const int wanted = required_ + (required_ == 1 && clock_ < spare_wanted_until_ ? 1 : 0);
  PathSet rest = 0, counted = 0;
  for (const std::size_t place : order_) rest |= bit_of(paths_[place]);
  while (Path* next = best_of(found < wanted ? rest : rest & live_paths_, counted)) {
    Path& path = *next;
    rest &= ~bit_of(path);
    path.surplus_since.reset();
    path.phase == Phase::standing_by ? greet(path) : dial_if_due(path);
    const bool hopeful = (path.phase == Phase::dialling || path.phase == Phase::greeting) &&
                         (path.failures == 0 || path.refused) &&
                         clock_ - path.phase_since < (required_ > 1 ? dial_patience : lone_dial_patience);
    const Health health = path.health(clock_);
    if (hopeful || health == Health::good || is_excused(path, health)) {
      // One spare is enough to learn whether the trouble is everyone's.
      found = shared_trouble && given_up >= required_ ? required_ : found + 1;
      counted |= bit_of(path);
    } else if (path.phase == Phase::open) {
      ++given_up;
    }
  }
  tend_spares(rest);
}

void Paths::dial_if_due(Path& path) {
  if (path.phase != Phase::idle || clock_ < path.redial_at) return;
  enter(path, Phase::dialling);
  links_.dial(path.concentrator);
}

// Keeps the best that works standing by, and hangs up on the rest. It shakes hands only while all is well.
void Paths::tend_spares(PathSet unused) {
  const auto thrives = [&](const Path& path) { return path.live && path.is_thriving(clock_); };
  const bool is_well = std::ranges::count_if(paths_, thrives) >= required_;
  has_been_well_ |= is_well;
  if (has_been_well_ && live_paths_ == 0) well_for_ = -standby_delay_after_outage;
  // Hiccups only put the dial off by their length, or a busy site's stations would never make it.
  const Duration passed = clock_ - std::exchange(spares_tended_at_, clock_);
  if (is_well) well_for_ += passed;
  bool has_one = !spare_delay_;
  while (Path* next = best_of(unused, live_paths_, true)) {
    Path& path = *next;
    unused &= ~bit_of(path);
    if (!path.surplus_since) path.surplus_since = clock_;
    const bool has_lingered = clock_ - *path.surplus_since > surplus_linger;
    if (has_one) {
      if (path.phase != Phase::idle && has_lingered) hang_up(path);
      continue;
    }
    if (is_well && well_for_ >= *spare_delay_) dial_if_due(path);
    if (path.phase == Phase::open && !path.asked_to_stand_by && (path.in_flight.empty() || has_lingered))
      ask_to_stand_by(path);
    // One of an earlier release stays open, and so is as ready.
    has_one =
        path.phase == Phase::open ? path.health(clock_) <= Health::not_saving
        : path.phase == Phase::standing_by
            ? path.state <= wire::ConcentratorState::not_saving &&
                  clock_ - path.asked_to_stand_by.value_or(clock_) < standby_answer_time
            : path.failures == 0 && (path.phase == Phase::idle || clock_ - path.phase_since < dial_patience);
  }
}

}  // namespace meridian::station
