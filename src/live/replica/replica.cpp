#include "replica/replica.hpp"

#include <nlohmann/json.hpp>
#include <ranges>
#include <thread>

#include "agreement/timing.hpp"
#include "base/precedence.hpp"
#include "estimation/cell_state.hpp"
#include "replica/save/saver.hpp"
#include "replica/solve/changeover.hpp"
#include "replica/solve/ordered_branches.hpp"
#include "replica/solve/peer_solvers.hpp"
#include "replica/solve/store_inquiry.hpp"
#include "replica/turns/corrections.hpp"
#include "replica/turns/first_versions.hpp"
#include "site/history/history.hpp"
#include "site/history/orders.hpp"
#include "site/silence.hpp"
#include "switching/follower.hpp"

namespace meridian::estimator {
namespace {

using agreement::Key;
using agreement::Value;

// Models are analysed when they are due within this time.
constexpr Duration model_lead = 60s;
// Each takes tens of megabytes on a large grid. So past the first few, only those that are about due are
// analysed, as far as their buses add up to no more than this.
constexpr std::size_t early_models_max = 4;
constexpr Duration burst_lead = 10s;
constexpr std::size_t burst_buses_max = 120'000;
constexpr std::size_t models_reported_max = 8;
// By then the others have heard that it may lack a report, and have asked for the frames of its turns.
constexpr Duration sureness_notice = 120ms;
// After a start it estimates nothing until it has the switching state, unless the stores take this long.
constexpr Duration reports_wait_max = 5s;
// After a standstill it leaves its turns to the others until the stores have confirmed its model, and then
// until the slots that it opened before that are over. If the stores are silent, the others know no more.
constexpr Duration confirmation_wait_max = 5s;
constexpr Duration catching_up_margin = 200ms;
// Once most concentrators are this late, our solves may be taking their cores. To give way ends that, so it
// goes on for a while.
constexpr Duration sources_lag_max = 10ms;
constexpr Duration sources_memory = 2s;

int solver_threads(const site::Site& site) {
  if (site.settings.solver_threads > 0) return site.settings.solver_threads;
  constexpr int buses_per_thread = 1600;
  const int by_size = static_cast<int>(site.models.largest().network.buses.size()) / buses_per_thread;
  const int by_cores = site.trial ? usable_cores() / agreement::replica_count : usable_cores() * 3 / 4;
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
                 [this](Key key) { saver_.on_saved_elsewhere(key); },
                 [this](Key key) { saver_.on_vote_expired(key); }}),
        feeds_(host, site_, member_.watch(), member_.peers()),
        intake_(
            host, site_, member_, feeds_, slots_,
            [this](Slot slot) { return setting_of(model_for(slot), slot); },
            [this](Instant now) {
              member_.advance(now);
              first_versions_.advance();
            }),
        recollection_(host, settings_.rate),
        inquiry_(host, site_, recollection_),
        follower_(host, site_),
        peer_solvers_(host, member_),
        steps_(host),
        lessons_([this](const Lessons::Told& told) {
          for (agreement::Seat seat = 0; seat < agreement::replica_count; ++seat) {
            if (seat != member_.peers().self()) host_.send(member_.seats().peer(seat), told);
          }
        }),
        // The solver's threads start on this one, and take its priority.
        setup_{
            host.make_worker("models", 1, node::Priority::live),
            host.make_worker("splits", 1, node::Priority::normal),
            site_->find_node(host.self())->name,
            site_->revoked_serials.epoch,
            settings_.model_error,
            recollection_,
            steps_,
            lessons_,
            [this](Slot slot, const switching::Setting& setting) { return is_confirmed(slot, setting); },
            host.metric(node::MetricType::counter, "meridian_estimator_solves_total",
                        "Versions that this replica solved and checked, whether or not they were decided")},
        bases_(host, member_, slots_),
        first_versions_(host, settings_, member_, feeds_, intake_, slots_, bases_, setup_,
                        solver_threads(*site_)),
        corrections_(host, settings_, member_, intake_, slots_, bases_, setup_),
        saver_(host, site_, member_) {}

  void on_start(Instant now) override {
    member_.advance(now);
    member_.start();
    saver_.start();
    on_wake(now);
  }

  void on_stop() override { saver_.stop(); }

  void on_link_up(Instant now, node::Peer peer) override {
    member_.advance(now);
    member_.on_link_up(peer);
    saver_.on_link_up(now, peer);
    inquiry_.on_link_up(peer);
    follower_.forget(peer);
    peer_solvers_.on_link(peer, true);
    if (peer.role == Role::concentrator) feeds_.on_link_up(peer.id);
  }

  void on_link_down(Instant now, node::Peer peer) override {
    member_.advance(now);
    member_.on_link_down(peer);
    saver_.on_link_down(now, peer);
    inquiry_.on_link_down(peer);
    follower_.forget(peer);
    peer_solvers_.on_link(peer, false);
    if (peer.role == Role::concentrator) {
      feeds_.on_link_down(peer.id);
      intake_.on_link_down(peer.id);
    }
    host_.wake_by(now);  // Turns may have changed.
  }

  void on_message(Instant now, node::Peer from, ByteView message) override {
    member_.advance(now);
    if (from.role == Role::concentrator) {
      if (!intake_.on_message(from.id, message)) return;
      // A batch that is a slot late is one of many that have piled up, and many slots are open. To go through
      // those after each would keep us behind.
      feeds_.find(from.id)->lag > 0us ? host_.wake_by(now) : first_versions_.advance();
    } else if (kind_of(message) == agreement::Basis::kind) {
      bases_.on_basis(member_.seats().require(from), decode<agreement::Basis>(message));
    } else if (kind_of(message) == PeerSolvers::Built::kind) {
      peer_solvers_.on_built(member_.seats().require(from), decode<PeerSolvers::Built>(message));
    } else if (from.role == Role::estimator && kind_of(message) == Lessons::Told::kind) {
      lessons_.on_told(decode<Lessons::Told>(message));
    } else if (saver_.on_message(now, from, message)) {
      return;
    } else if (from.role != Role::store || kind_of(message) == agreement::StoreWitnessed::kind) {
      member_.on_message(from, message);
    } else if (!follower_.on_message(from, message) && !inquiry_.on_message(from, message)) {
      throw Malformed("a store sent a message of unknown kind {}", kind_of(message));
    }
  }

  void on_wake(Instant now) override {
    member_.advance(now);
    note_standstill();
    report_sureness();
    first_versions_.plan();
    member_.on_wake();
    if (member_.watch().steady() >= next_tick_at_) tick();
    corrections_.advance_prompt();
    saver_.on_wake(now);
  }

  void on_site(Instant now, site::SitePtr site) override {
    member_.advance(now);
    site_ = site;
    member_.on_site(*site);
    feeds_.on_site(site);
    intake_.on_site(site);
    saver_.on_site(now, std::move(site));
    keep_models();
  }

  void on_models_confirmed(Slot last) override { last_confirmed_ = last; }

  void on_reports_seal(node::Peer store, const node::ReportsSeal& seal) override {
    follower_.on_seal(store, seal);
  }

  [[nodiscard]] nlohmann::json status(Instant now) const override;

 private:
  // Rides on the heartbeat's wake.
  void tick() {
    next_tick_at_ = member_.watch().steady() + agreement::heartbeat_interval / 2;
    for (const Slot slot : std::exchange(finished_, {})) slots_.erase(slot);
    slots_.erase(slots_.begin(), slots_.lower_bound(member_.slot_at(-agreement::proposing_window)));
    slots_.erase(slots_.upper_bound(member_.slot_at(2 * wire::feed_early_max)), slots_.end());
    feeds_.on_tick(member_.slot_at(0s));
    keep_models();
    if (const Slot present = member_.slot_at(0s);
        is_catching_up() && !is_confirmed(present, *setting_of(in_use_, present)))
      catching_up_until_ =
          std::min(host_.steady_time() + catching_up_margin, stood_until_ + confirmation_wait_max);
    report_fitness();
    report_pressure();
    report_sources();
    saver_.on_tick();
    inquiry_.on_tick(member_);
    corrections_.advance_late();
  }

  void note_standstill() {
    const Duration steady = host_.steady_time();
    if (steady - std::exchange(woke_at_, steady) < site::confirmation_life || !in_use_) return;
    stood_until_ = steady;
    catching_up_until_ = steady + catching_up_margin;
    report_fitness();
  }

  [[nodiscard]] bool is_catching_up() const { return host_.steady_time() < catching_up_until_; }

  // Without a solver it would take turns only to lose them.
  void report_fitness() {
    member_.set_concentrators_heard(can_solve() ? feeds_.count_heard() : 0,
                                    feeds_.lacks_stations() || is_catching_up());
  }

  [[nodiscard]] bool may_lack_reports() const {
    return !follower_.is_sure_of(member_.slot_at(-settings_.deadline) + 1, member_.slot_at(sureness_notice));
  }

  void report_sureness() { member_.set_may_lack_reports(may_lack_reports()); }

  void report_sources() {
    const Duration steady = member_.watch().steady();
    if (feeds_.lag() > sources_lag_max || member_.pressure() != wire::Pressure::calm)
      sources_behind_until_ = steady + sources_memory;
    const bool are_behind = steady < sources_behind_until_;
    if (std::exchange(sources_are_behind_, are_behind) != are_behind) host_.note_sources_behind(are_behind);
  }

  void report_pressure() {
    const wire::Pressure pressure = member_.pressure();
    pressure_ = static_cast<int>(pressure);
    share_shed_ = static_cast<double>(member_.given_up().shed().eighths) / wire::Shed::period;
    const bool is_due = pressure != wire::Pressure::calm &&
                        member_.watch().since(reported_at_) >= wire::PressureReport::interval;
    if (pressure == reported_ && !is_due) return;
    reported_ = pressure;
    reported_at_ = member_.watch().steady();
    for (const NodeId store : site_->nodes_with(Role::store))
      host_.send({Role::store, store}, wire::PressureReport{pressure});
  }

  // A model that came at short notice is used once it is ready. Until then estimates name the one before.
  [[nodiscard]] grid::ModelPtr model_for(Slot slot) const {
    grid::ModelPtr model = site_->model_at(slot);
    if (!in_use_ || ready_.contains(model->hash)) return model;
    for (const site::ModelVersion& version :
         site_->models.between(std::min(slot, member_.slot_at(0s)), slot) | std::views::reverse) {
      if (ready_.contains(version.model->hash)) return version.model;
    }
    return in_use_;
  }

  [[nodiscard]] bool is_confirmed(Slot slot, const switching::Setting& setting) const {
    return slot <= last_confirmed_ && site_->model_at(slot)->hash == setting.model->hash &&
           setting.orders == site::lineage_of_orders(*site_, slot) && follower_.vouches_for(setting, slot);
  }

  [[nodiscard]] switching::SettingPtr setting_of(const grid::ModelPtr& model, Slot slot) const {
    if (const auto found = changeovers_.find(model->hash); found != changeovers_.end())
      return found->second.at(slot);
    return std::make_shared<const switching::Setting>(switching::Setting{.model = model});
  }

  [[nodiscard]] bool can_solve() {
    const Slot present = member_.slot_at(0s);
    const switching::SettingPtr setting = setting_of(in_use_, present);
    if (follower_.vouches_for(*setting, present)) awaits_reports_until_ = {};
    return first_versions_.lane().is_ready_for(*setting) &&
           (!follower_.has_seen_reports() || host_.steady_time() >= awaits_reports_until_);
  }

  void keep_solvers(const std::vector<grid::ModelPtr>& models) {
    follower_.on_tick(member_.now(), models);
    std::erase_if(changeovers_, [&](const auto& one) {
      return std::ranges::count(models, one.first, &grid::Model::hash) == 0;
    });
    const Slot first = member_.slot_at(-settings_.deadline);
    std::vector<switching::SettingPtr> wanted;
    for (const grid::ModelPtr& model : models) {
      const auto planned = follower_.settings_of(*model);
      if (planned.empty()) continue;
      Changeover& changeover = changeovers_[model->hash];
      changeover.advance(
          planned, member_.slot_at(-agreement::proposing_window), first,
          [&](const switching::Setting& setting) { return peer_solvers_.first_slot_of(setting.key()); });
      changeover.add_wanted(wanted);
    }
    for (auto& [slot, open] : std::ranges::subrange(slots_.upper_bound(first), slots_.end())) {
      if (open.solved_version == 0) open.set(setting_of(open.model, slot));
      wanted.push_back(open.setting);
    }
    first_versions_.lane().keep_solvers(wanted);
    corrections_.prompt_lane().keep_solvers(wanted);
    std::set<switching::Setting::Key> built;
    for (const switching::SettingPtr& setting : wanted) {
      if (first_versions_.lane().is_ready_for(*setting)) built.insert(setting->key());
    }
    peer_solvers_.set_own(built);
  }

  // A correction must not take a switch back, so it has the decided version's state, or one that is sure.
  bool can_correct(Slot slot, OpenSlot& open, const wire::EstimateRecord& decided) {
    if (open.setting->state.code() == decided.switched.code) return true;
    if (changeovers_.contains(open.model->hash)) open.set(setting_of(open.model, slot));
    return open.setting->state.code() == decided.switched.code || follower_.vouches_for(*open.setting, slot);
  }

  void keep_models() {
    const auto models_between = [&](Slot first, Slot last) {
      std::vector<grid::ModelPtr> models{site_->model_at(first)};
      for (const site::ModelVersion& version : site_->models) {
        if (version.from_slot <= first) continue;
        const bool fits_burst = version.from_slot <= member_.slot_at(burst_lead) &&
                                version.model->wiring == models.back()->wiring &&
                                models.size() * version.model->network.buses.size() < burst_buses_max;
        if (version.from_slot > last || (models.size() >= early_models_max && !fits_burst)) break;
        models.push_back(version.model);
      }
      return models;
    };
    std::vector<grid::ModelPtr> current =
        models_between(member_.slot_at(-settings_.deadline), member_.slot_at(model_lead));
    const auto add = [&](const grid::ModelPtr& model) {
      if (std::ranges::count(current, model->hash, &grid::Model::hash) == 0) current.push_back(model);
    };
    for (auto open = slots_.upper_bound(member_.slot_at(-settings_.deadline)); open != slots_.end(); ++open)
      add(open->second.model);
    if (in_use_) add(in_use_);
    keep_solvers(current);
    std::erase_if(ready_, [&](const Digest& hash) {
      return std::ranges::count(current, hash, &grid::Model::hash) == 0;
    });
    // One at a time, as a feed keeps the decoders of only three.
    const auto next =
        std::ranges::find_if(current, [&](const auto& model) { return !ready_.contains(model->hash); });
    if (next != current.end() && feeds_.get_ready_for(*next) &&
        first_versions_.lane().is_ready_for(*setting_of(*next, member_.slot_at(0s))))
      ready_.insert((*next)->hash);
    in_use_ = model_for(member_.slot_at(0s));
    corrections_.late_lane().drop_models_except(
        models_between(member_.slot_at(-agreement::proposing_window), member_.slot_at(0s)));
  }

  void on_decided(Key key, const Value& value) {
    (key.version == 1 ? firsts_decided_ : corrections_decided_) += 1;
    latest_decided_ = std::max(latest_decided_, key.slot);
    bool ours = false;
    const wire::EstimateRecord record = wire::decode_without_buses(*value.record);
    if (key.version == 1) note_model_used(record.model, key.slot);
    const auto found = slots_.find(key.slot);
    const bool has_its_model =
        found != slots_.end() && grid::whole_of(*found->second.model).hash == record.model;
    std::vector<estimation::Finding> findings;
    if (const grid::ModelPtr model = has_its_model ? found->second.model : site_->find_model(record.model)) {
      findings = estimation::findings_in(*model, {record.findings.begin(), record.findings.end()});
      recollection_.on_decided(*model, settings_.rate.time_of(key.slot), findings,
                               ordered_.of(*model, record.switched));
    }
    if (found != slots_.end()) {
      const site::NodeSpec* author = site_->find_node(record.estimator);
      if (!author) throw Malformed("an estimate names an unknown estimator");
      const agreement::Seat seat = member_.seats().require({author->role, author->id});
      ours = seat == member_.peers().self();
      if (key.version == 1) first_versions_.on_decided(key.slot, found->second, ours);
      if (!can_correct(key.slot, found->second, record) ||
          !corrections_.on_decided(found->second, record, findings, seat)) {
        finished_.push_back(key.slot);
      } else if (ours && key.version > 1) {
        host_.wake_by(member_.now());  // The next version may have been waiting for this one.
      }
    }
    saver_.on_decided(key, value.record, ours);
  }

  void note_model_used(const Digest& model, Slot slot) {
    const auto changeover = changeovers_.find(model);
    const Digest orders = changeover != changeovers_.end() ? changeover->second.at(slot)->orders
                                                           : lineage_of_orders(*site_, slot);
    Slot& last = last_uses_[{model, orders}];
    last = std::max(last, slot);
    if (last_uses_.size() > models_reported_max)
      last_uses_.erase(std::ranges::min_element(last_uses_, {}, [](const auto& use) { return use.second; }));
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
  Feeds feeds_;
  Intake intake_;
  Recollection recollection_;
  StoreInquiry inquiry_;
  switching::Follower follower_;
  PeerSolvers peer_solvers_;
  StepStore steps_;
  Lessons lessons_;
  SolverLane::Setup setup_;
  Bases bases_;
  FirstVersions first_versions_;
  Corrections corrections_;
  Saver saver_;

  std::set<Digest> ready_;  // Models that have their solver and decoders.
  grid::ModelPtr in_use_;
  std::map<Digest, Changeover> changeovers_;  // By model.
  OrderedBranches ordered_;
  Duration next_tick_at_{};
  Duration awaits_reports_until_ = host_.steady_time() + reports_wait_max;
  Duration woke_at_{}, stood_until_{},
      catching_up_until_{};                         // By Host::steady_time, which counts standstills.
  wire::Pressure reported_ = wire::Pressure::calm;  // To the stores.
  Duration reported_at_{};
  Duration sources_behind_until_{};
  bool sources_are_behind_ = false;
  std::vector<Slot> finished_;  // To be dropped at the next tick, away from any loop over the slots.
  Slot latest_decided_ = 0;
  Slot last_confirmed_ = 0;
  // By model and orders, so that `status` can tell of a late changeover.
  std::map<std::pair<Digest, Digest>, Slot> last_uses_;

  node::Metric& pressure_ =
      host_.metric(node::MetricType::gauge, "meridian_estimator_pressure",
                   "0 in calm, 1 with no time to spare, and 2 while timestamps are given up");
  node::Metric& share_shed_ = host_.metric(node::MetricType::gauge, "meridian_estimator_shed_ratio",
                                           "The share of timestamps that the cell gives up for lack of time");
  node::Metric& firsts_decided_ = decided_counter("first");
  node::Metric& corrections_decided_ = decided_counter("correction");
};

nlohmann::json Estimator::status(Instant now) const {
  const agreement::Health& health = member_.health();
  const agreement::Fence& fence = member_.fence();
  const Slot present = member_.slot_at(0s);
  const bool fit = member_.line().fit(present)[member_.peers().self()];
  std::string state = "voting";
  const bool awaits_a_station =
      fence.awaits_the_time() && fence.knows_its_past() && feeds_.hears_no_station();
  const bool awaits_readmission = member_.is_suspended() && fence.knows_its_past();
  if (awaits_readmission) {
    state = "waiting for `meridian readmit`, as the site has been restored";
  } else if (awaits_a_station) {
    state = "waiting for a station to send, which shows whether its clock is right";
  } else if (fence.awaits_the_time()) {
    state =
        "starting: it waits for a concentrator, and for the stations and the other clocks to bear out its "
        "time";
  } else if (!fence.settled()) {
    state =
        fmt::format("starting: {} of the other four replicas have answered, and three must", fence.answers());
  } else if (!member_.peers().hears_majority()) {
    state = "cut off from a majority of replicas";
  } else if (!health.voting) {
    state = member_.slot_at(0s) < fence.floor()
                ? "sitting out the timestamps that it may have voted on before it started"
                : "waiting for three disks to sync its horizon";
  } else if (health.concentrators == 0) {
    state = "voting, but waiting for its concentrators";
  } else if (!fit && health.may_lack_reports) {
    state = "voting, but leaving its turns to the others: three stores haven't vouched for its SCADA reports";
  } else if (!fit && is_catching_up()) {
    state = "voting, but at the end of the line: it stood still, and may have missed a change of the model";
  } else if (!fit && health.lacks_stations != 0) {
    state = "voting, but at the end of the line: another replica hears stations that it doesn't";
  } else if (!fit) {
    state = "voting, but at the end of the line for being late with its turns";
  } else if (const int eighths = member_.given_up().shed().eighths; eighths > 0) {
    state = fmt::format("voting, but overloaded: {} of every 8 timestamps are given up", eighths);
  }
  // A new cell has nothing to decide until its model holds.
  const bool flowing =
      std::max(latest_decided_, intake_.first_slot()) >= member_.slot_at(-site::silence_max(settings_));
  nlohmann::json models_used = nlohmann::json::object();
  for (const auto& [use, slot] : last_uses_)
    models_used[to_hex(use.first) + (use.second == Digest{} ? "" : to_hex(use.second))] =
        format_time(settings_.rate.time_of(slot));
  return {
      {"ready",
       awaits_readmission || awaits_a_station || (health.voting && health.concentrators > 0 && flowing)},
      {"awaits_a_station", awaits_a_station},
      {"state", state},
      {"voting", health.voting},
      {"taking_turns", fit},
      {"concentrators_heard", health.concentrators},
      {"round_trip_ms", to_milliseconds(member_.peers().round_trip())},
      {"solve_ms", to_milliseconds(first_versions_.typical_solve())},
      {"models_used_until", models_used},
      {"scada", follower_.status(now)},
      {"open_slots", slots_.size()},
      {"can_save", saver_.can_save()},
      {"needs_other_groups",
       !site_->grouping.is_apart && !saver_.has_saved_all_before(site_->grouping.from_slot)},
      {"latest_decided",
       latest_decided_ > 0 ? nlohmann::json(format_time(settings_.rate.time_of(latest_decided_))) : nullptr}};
}

}  // namespace

std::unique_ptr<node::Node> make_node(node::Host& host, site::SitePtr site) {
  return std::make_unique<Estimator>(host, std::move(site));
}

}  // namespace meridian::estimator
