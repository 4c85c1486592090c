#include "estimator/estimator.hpp"

#include <nlohmann/json.hpp>
#include <thread>

#include "agreement/timing.hpp"
#include "estimator/corrections.hpp"
#include "estimator/intake.hpp"
#include "estimator/saver.hpp"
#include "estimator/solver_lane.hpp"
#include "estimator/stage_times.hpp"

namespace meridian::estimator {
namespace {

using agreement::Key;
using agreement::Value;

static_assert(wire::feed_turns == agreement::replica_count);

constexpr int holders = 2;  // Of each slot: its proposer and first backup.
// A slot is opened and prepared this long before its time: more than a continental round trip less W.
constexpr Duration opening_lead = 60ms;
// Frames are asked for this far ahead of a turn, and for this long after the last.
constexpr Duration wanting_lead = 120ms;
constexpr Duration wanting_linger = 500ms;
// A slot with no proposal this long after it should have closed has lost both holders, though they seem well.
constexpr Duration third_holder_delay = 90ms;
// Models are analysed when they are due within this time.
constexpr Duration model_lead = 60s;
// Late corrections rest for this many times as long as they solved.
constexpr int late_rest_factor = 3;

int solver_threads(const site::Site& site) {
  if (site.settings.solver_threads > 0) return site.settings.solver_threads;
  constexpr int buses_per_thread = 2500;
  const int by_size = static_cast<int>(site.models.back().model->network.buses.size()) / buses_per_thread;
  const int by_cores = static_cast<int>(std::thread::hardware_concurrency()) / (site.trial ? 8 : 2);
  return std::clamp(std::min(by_size, by_cores), 1, 8);
}

class Estimator final : public node::Node {
 public:
  Estimator(node::Host& host, site::SitePtr site)
      : host_(host),
        site_(std::move(site)),
        settings_(site_->settings),
        member_(host, *site_,
                {[this](Key key, const Value& value) { on_decided(key, value); },
                 [this](Key key) { saver_.on_saved_elsewhere(key); }}),
        intake_(host, site_, member_, slots_,
                [this](Instant now) {
                  member_.advance(now);
                  solve_first_versions();
                }),
        corrections_(settings_, member_, slots_),
        saver_(host, site_, member_),
        builder_(host.make_worker("models", 1, node::Priority::normal)),
        first_lane_(make_lane("solve", solver_threads(*site_), node::Priority::normal)),
        prompt_lane_(make_lane("correct", 1, node::Priority::normal)),
        late_lane_(make_lane("correct-late", 1, node::Priority::background)) {}

  void on_start(Instant now) override {
    member_.advance(now);
    member_.start();
    on_wake(now);
  }

  void on_link_up(Instant now, node::Peer peer) override {
    member_.advance(now);
    member_.on_link_up(peer);
    saver_.replicator().on_link_up(now, peer);
    if (peer.role == Role::concentrator) intake_.on_link_up(peer);
  }

  void on_link_down(Instant now, node::Peer peer) override {
    member_.advance(now);
    member_.on_link_down(peer);
    saver_.replicator().on_link_down(now, peer);
    if (peer.role == Role::concentrator) intake_.on_link_down(peer);
    next_tick_at_ = {};  // Turns may have changed.
    host_.wake_by(now);
  }

  void on_message(Instant now, node::Peer from, ByteView message) override {
    member_.advance(now);
    if (from.role == Role::concentrator) {
      intake_.on_message(from, message);
      solve_first_versions();
    } else if (from.role != Role::store) {
      member_.on_message(from, message);
    } else if (!saver_.replicator().on_message(now, from, message)) {
      throw Malformed("a store sent a message of unknown kind {}", kind_of(message));
    }
  }

  void on_wake(Instant now) override {
    member_.advance(now);
    solve_first_versions();
    member_.on_wake();
    if (member_.watch().steady() >= next_tick_at_) tick();
    correct();
    saver_.replicator().on_wake(now);
  }

  void on_site(Instant now, site::SitePtr site) override {
    member_.advance(now);
    site_ = site;
    intake_.on_site(site);
    saver_.replicator().on_site(now, std::move(site));
    keep_models();
  }

  [[nodiscard]] nlohmann::json status(Instant now) const override;

 private:
  SolverLane make_lane(const std::string& name, int threads, node::Priority priority) {
    return {host_.make_worker(name, 1, priority),
            builder_,
            site_->find_node(host_.self())->name,
            {.model_error = settings_.model_error, .threads = threads},
            [this](Instant now, Key key, const Value& value) { on_solved(now, key, value); }};
  }

  [[nodiscard]] Slot slot_at(Duration from_now) const {
    return settings_.rate.at_or_before(member_.now() + from_now);
  }

  [[nodiscard]] int rank(Slot slot, bool as_if_fit = false) const {
    if (!member_.peers().hears_majority()) return agreement::replica_count;
    return member_.peers().rank(slot, agreement::seat_of(slot), as_if_fit);
  }

  [[nodiscard]] bool is_holder(Slot slot, int rank) const {
    const Instant overdue =
        settings_.rate.time_of(slot) + settings_.wait + settings_.hop + third_holder_delay;
    return rank < holders || (rank == holders && member_.now() >= overdue);
  }

  // Rides on the heartbeat's wake.
  void tick() {
    next_tick_at_ = member_.watch().steady() + agreement::heartbeat_interval / 2;
    slots_.erase(slots_.begin(), slots_.lower_bound(slot_at(-agreement::voting_window + 200ms)));
    slots_.erase(slots_.upper_bound(slot_at(2 * wire::feed_early_max)), slots_.end());
    member_.set_concentrators_heard(intake_.concentrators_heard());
    keep_models();
    member_.set_able_to_solve(first_lane_.is_ready_for(*site_->model_at(slot_at(0s))));
    take_turns();
    solve_first_versions();
    intake_.on_tick();
    saver_.on_tick();
    correct_late();
  }

  void keep_models() {
    const auto models_between = [&](Slot first, Slot last) {
      std::vector<grid::ModelPtr> models{site_->model_at(first)};
      for (const site::ModelVersion& version : site_->models) {
        // Each takes tens of megabytes, so of a burst of changes only the first few are analysed early.
        if (version.from_slot > first && version.from_slot <= last && models.size() < 4) {
          models.push_back(version.model);
        }
      }
      return models;
    };
    const std::vector<grid::ModelPtr> current =
        models_between(slot_at(-settings_.deadline), slot_at(model_lead));
    first_lane_.keep_models(current);
    prompt_lane_.keep_models(current);
    late_lane_.drop_models_except(models_between(slot_at(-agreement::voting_window), slot_at(0s)));
  }

  // Opens the slots that fall to us, prepares those that we will propose, and asks for their frames.
  void take_turns() {
    const Duration steady = member_.watch().steady();
    const Slot last_opened = slot_at(opening_lead);
    const Slot last_wanted = slot_at(wanting_lead);
    for (Slot slot = slot_at(-settings_.deadline) + 1; slot <= last_wanted; ++slot) {
      if (member_.voter().is_proposed({slot, 1})) continue;
      const int place = rank(slot);
      const bool holder = is_holder(slot, place);
      if (holder || rank(slot, member_.recovering_or_fit()) < holders) {
        wanted_until_[slot % wire::feed_turns] = steady + wanting_linger;
      }
      if (!holder || slot > last_opened) continue;
      intake_.open(slot);
      if (place == 0) member_.voter().prepare({slot, 1});
    }
    wire::FeedWanted wanted;
    for (int turn = 0; turn < wire::feed_turns; ++turn)
      wanted.turns |= (wanted_until_[turn] > steady) << turn;
    intake_.set_wanted(wanted);
  }

  void solve_first_versions() {
    std::optional<std::pair<int, Slot>> best;  // Our own turns before those that we back up; then oldest.
    const Instant now = member_.now();
    for (auto entry = slots_.upper_bound(slot_at(-settings_.deadline)); entry != slots_.end(); ++entry) {
      auto& [slot, open] = *entry;
      if (open.solved_version > 0 || open.decided.version > 0) continue;
      intake_.try_to_close(slot, open);
      if (!open.closed_at || first_lane_.busy() || member_.voter().is_proposed({slot, 1})) continue;
      const int place = rank(slot);
      if (!is_holder(slot, place)) continue;
      // A backup's solve that outlasts a frame interval would hold up our own turn, which comes next. Then
      // it is begun only once the proposer is overdue.
      const Instant needed_at = *open.closed_at + 3 * typical_solve_ / 2 + member_.peers().round_trip();
      if (place > 0 && settings_.rate.slots_in(typical_solve_) > 0 && now < needed_at) {
        member_.wake_by(needed_at);
      } else if (!best || place < best->first) {
        best = {place, slot};
      }
    }
    if (!best) return;
    first_began_at_ = member_.watch().clock();
    solve(first_lane_, {best->second, 1});
  }

  void correct() {
    if (prompt_lane_.busy()) return;
    if (const std::optional<Key> key = corrections_.next_prompt()) solve(prompt_lane_, *key);
  }

  void correct_late() {
    if (late_lane_.busy() || member_.watch().steady() < late_rests_until_) return;
    if (!member_.peers().hears_majority()) return;
    if (const std::optional<Key> key = corrections_.next_late()) {
      late_job_ = {*key, member_.watch().steady()};
      solve(late_lane_, *key);
    }
  }

  void solve(SolverLane& lane, Key key) {
    OpenSlot& open = slots_.at(key.slot);
    open.solved_version = key.version;
    open.solved_revision = open.readings.revision();
    open.solved_at.reset();
    if (&lane == &first_lane_) {
      first_job_ = key;
    } else if (key.version > 1) {
      member_.voter().prepare(key);
    }
    lane.solve(key, open.readings.snapshot());
  }

  void on_solved(Instant now, Key key, const Value& value) {
    member_.advance(now);
    const auto found = slots_.find(key.slot);
    if (found != slots_.end() && found->second.solved_version == key.version) {
      member_.voter().offer(key, value, key.version == 1 ? rank(key.slot) : 0);
      found->second.solved_at = member_.now();
    }
    if (key == first_job_) {
      const Duration took = std::clamp<Duration>(now - first_began_at_, 0us, settings_.deadline);
      typical_solve_ += (took - typical_solve_) / 8;
      solve_time_.observe(took);
      solve_first_versions();
    } else if (key == late_job_.first) {
      // Waiting for a core counts too, which is as well: the machine is busy.
      const Duration took = std::min<Duration>(member_.watch().since(late_job_.second), 1s);
      late_rests_until_ = member_.watch().steady() + late_rest_factor * took;
      if (late_rest_factor * took < 1ms) correct_late();
    } else {
      correct();
    }
  }

  void on_decided(Key key, const Value& value) {
    (key.version == 1 ? first_versions_ : later_versions_) += 1;
    latest_decided_ = std::max(latest_decided_, key.slot);
    bool ours = false;
    if (const auto found = slots_.find(key.slot); found != slots_.end()) {
      const wire::EstimateRecord record = wire::decode_estimate(*value.record);
      const site::NodeSpec* author = site_->find_node(record.estimator);
      if (!author) throw Malformed("an estimate names an unknown estimator");
      const agreement::Seat seat = member_.seats().require({author->role, author->id});
      ours = seat == member_.peers().self();
      corrections_.on_decided(found->second, record, seat);
      if (key.version == 1) note_first_version(key.slot, found->second, ours);
    }
    saver_.on_decided(key, value.record, ours);
  }

  void note_first_version(Slot slot, const OpenSlot& open, bool ours) {
    if (member_.health().fit && rank(slot) == 0) member_.note_turn(ours);
    if (!ours || !open.solved_at) return;
    const Instant time = settings_.rate.time_of(slot);
    frames_time_.observe(*open.frames_in_at - time);
    proofs_time_.observe(*open.closed_at - *open.frames_in_at);
    agreement_time_.observe(member_.now() - *open.solved_at);
    whole_time_.observe(member_.now() - time);
  }

  node::Metric& decided_counter(const std::string& version) {
    return host_.metric(node::MetricType::counter, "meridian_estimator_decided_total",
                        "Decided estimates known to this replica", fmt::format(R"(version="{}")", version));
  }

  node::Host& host_;
  site::SitePtr site_;
  site::Settings settings_;
  OpenSlots slots_;
  agreement::Member member_;
  Intake intake_;
  Corrections corrections_;
  Saver saver_;

  // Three lanes, so that a correction never delays a first version, nor a late one a prompt one.
  node::Worker& builder_;
  SolverLane first_lane_;
  SolverLane prompt_lane_;
  SolverLane late_lane_;
  Key first_job_;
  Instant first_began_at_;
  Duration typical_solve_{};
  std::pair<Key, Duration> late_job_;
  Duration late_rests_until_{};

  Duration next_tick_at_{};
  std::array<Duration, wire::feed_turns> wanted_until_{};
  Slot latest_decided_ = 0;

  node::Metric& first_versions_ = decided_counter("first");
  node::Metric& later_versions_ = decided_counter("correction");
  StageTime frames_time_{host_, "frames"};
  StageTime proofs_time_{host_, "proofs"};
  StageTime solve_time_{host_, "solve"};
  StageTime agreement_time_{host_, "agreement"};
  StageTime whole_time_{host_, "timestamp_to_decision"};
};

nlohmann::json Estimator::status(Instant /*now*/) const {
  const agreement::Health& health = member_.health();
  const agreement::Fence& fence = member_.fence();
  std::string state = "voting";
  if (!fence.settled()) {
    state =
        fmt::format("starting: {} of the other four replicas have answered, and three must", fence.answers());
  } else if (!member_.peers().hears_majority()) {
    state = "cut off from a majority of replicas";
  } else if (!health.voting) {
    state = slot_at(0s) < fence.floor()
                ? "sitting out the timestamps that it may have voted on before it started"
                : "waiting for three disks to sync its horizon";
  } else if (health.benched) {
    state = "voting, but too slow to take its turns";
  } else if (!health.fit) {
    state = "voting, but not taking its turns";
  }
  const bool flowing = latest_decided_ >= slot_at(-1s);
  return {
      {"ready", health.voting && (health.fit || health.benched) && flowing},
      {"state", state},
      {"voting", health.voting},
      {"taking_turns", health.voting && health.fit},
      {"concentrators_heard", health.concentrators},
      {"round_trip_ms", to_milliseconds(member_.peers().round_trip())},
      {"solve_ms", to_milliseconds(typical_solve_)},
      {"open_slots", slots_.size()},
      {"can_save", saver_.replicator().can_save()},
      {"latest_decided",
       latest_decided_ > 0 ? nlohmann::json(format_time(settings_.rate.time_of(latest_decided_))) : nullptr}};
}

}  // namespace

std::unique_ptr<node::Node> make_node(node::Host& host, site::SitePtr site) {
  return std::make_unique<Estimator>(host, std::move(site));
}

}  // namespace meridian::estimator
