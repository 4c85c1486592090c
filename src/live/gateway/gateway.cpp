#include "gateway/gateway.hpp"

#include <nlohmann/json.hpp>
#include <utility>

#include "archive/receipts/trail_keeper.hpp"
#include "base/log.hpp"
#include "base/trace.hpp"
#include "gateway/admissions.hpp"
#include "gateway/source.hpp"
#include "gateway/station_use.hpp"
#include "gateway/subscriber.hpp"
#include "node/model_finder.hpp"
#include "site/gateway_list.hpp"
#include "site/silence.hpp"
#include "site/without_model.hpp"

namespace meridian::gateway {
namespace {

using enum node::MetricType;

constexpr Duration announcement_interval = 250ms;
constexpr Duration unwanted_max = 5s;     // After that a relay lets go of a cell.
constexpr int preparation_rounds = 8;     // Announcements over which a coming model's plans are sent.
constexpr Duration retry_interval = 2ms;  // While a subscriber's link is full.
// The pieces of a record of many cells wait this long for each other. Longer, and they would still be in the
// way when the last one comes.
constexpr Duration gathering_max = 2ms;
// Fewer bytes than this are in nobody's way, and wait longer to save a write.
constexpr std::size_t few_bytes = 16 << 10;
constexpr Duration few_bytes_gathering_max = 30ms;
// A new gateway serves nobody until it has heard a decision, or for this long: it would only be skipping
// what the others deliver, by a clock that it hasn't compared yet.
constexpr Duration warm_up_max = 1s;

class Gateway final : public node::Node {
 public:
  Gateway(node::Host& host, site::SitePtr site, std::shared_ptr<net::LocalDoor> door)
      : host_(host),
        door_(std::move(door)),
        holdings_{std::move(site)},
        models_(host, [this](Instant now) { serve(now); }),
        cataloguer_(host.make_worker("catalogues", 1, node::Priority::normal)),
        estimates_(
            host.metric(counter, "meridian_gateway_estimates_total", "First records that were estimates")),
        skips_(host.metric(counter, "meridian_gateway_skips_total", "First records that were skips")),
        corrections_(host.metric(counter, "meridian_gateway_corrections_total", "Later or late versions")),
        age_sum_(
            host.metric(counter, "meridian_gateway_age_seconds_total", "Sum of estimates' ages at release")),
        subscriber_count_(host.metric(gauge, "meridian_gateway_subscribers", "Running subscriptions")) {
    for (std::size_t status = 0; status < bus_counts_.size(); ++status) {
      bus_counts_[status] =
          &host.metric(gauge, "meridian_gateway_buses", "Buses in the latest estimate",
                       fmt::format(R"(status="{}")", to_string(static_cast<estimation::BusStatus>(status))));
    }
    holdings_.gateway_name = holdings_.site->find_node(host.self())->name;
    if (const site::GroupId group = holdings_.site->find_node(host.self())->group; group != 0) {
      holdings_.catalogues.serves = [grouping = holdings_.site->grouping, group](CellId cell) {
        return grouping.group_of(cell) == group;
      };
    }
    add_cells();
  }

  ~Gateway() override {
    if (door_) door_->close();
    for (auto& [peer, subscriber] : subscribers_) {
      if (peer.id >= first_local_id) subscriber.outlet().hang_up();
    }
  }

  void on_start(Instant now) override {
    started_ = now;
    holdings_.catalogues.of(holdings_.site->ready_model_at(now));
    if (door_) door_->open(*host_.loop(), [this](const net::LocalLink& link) { on_local_link(link); });
    catalogue_models(now);
    on_wake(now);
  }

  void on_link_up(Instant now, node::Peer peer) override {
    if (agreement::Learner* learner = learner_of(peer)) learner->on_link_up(now, peer);
    if (is_user(peer.role)) add_subscriber(now, peer, {host_, peer});
  }

  void on_link_down(Instant now, node::Peer peer) override {
    if (agreement::Learner* learner = learner_of(peer)) learner->on_link_down(now, peer);
    if (peer.role == Role::store) trails_.on_link_down(static_cast<NodeId>(peer.id));
    subscribers_.erase(peer);
    admissions_.remove(peer);
  }

  void on_message(Instant now, node::Peer from, ByteView message) override {
    if (agreement::is_agreement_kind(kind_of(message))) {
      agreement::Learner* learner = learner_of(from);
      if (learner == nullptr) throw Malformed("only an estimator may speak of decisions");
      return learner->on_message(now, from, message);
    }
    if (from.role == Role::store && kind_of(message) == archive::Trails::kind)
      return trails_.on_trails(now, static_cast<NodeId>(from.id), decode<archive::Trails>(message));
    if (!is_user(from.role) || !is_open()) throw Malformed("only a user may subscribe, once welcomed");
    const auto found = subscribers_.find(from);
    if (found == subscribers_.end()) return;
    if (!found->second.has_plan()) {
      admissions_.add(from, message);
      return host_.wake_by(now);
    }
    found->second.on_message(message);
    answer(now, found->second);
    flush();  // One who asks has lost time already.
  }

  void on_wake(Instant now) override {
    for (auto& [id, cell] : cells_) {
      if (agreement::Learner* learner = cell.source.learner()) learner->on_wake(now);
    }
    if (!is_open() && abs(now - started_) >= warm_up_max && !host_.time_is_in_doubt())
      open(now, rate().at_or_after(now));
    serve(now);
    send_gathered(now);
    admit(now);
    trails_.on_wake(now);
    if ((groups_count_ || cells_.begin()->second.source.learner() == nullptr) &&
        abs(now - reviewed_) >= announcement_interval / 2)
      review_intake(now);
    if (abs(now - announced_) >= announcement_interval) announce_time(now);
    host_.wake_by(announced_ + announcement_interval);
  }

  void on_site(Instant now, site::SitePtr site) override {
    const site::SitePtr before = std::exchange(holdings_.site, std::move(site));
    add_cells();
    for (auto& [id, cell] : cells_) cell.source.on_site(holdings_.site);
    catalogue_models(now);
    if (!is_open()) return;
    if (!site::list_gateways(*holdings_.site).says_the_same_as(site::list_gateways(*before)) ||
        site::list_group_gateways(*holdings_.site).gateways != site::list_group_gateways(*before).gateways) {
      for (const SharedBytes& list : gateway_lists()) {
        for (auto& [user, subscriber] : subscribers_) subscriber.outlet().send(list);
      }
    }
    add_sequences(holdings_.sequences.begin()->second.next_slot());
    serve(now);
  }

  [[nodiscard]] nlohmann::json status(Instant now) const override {
    std::optional<Instant> last_estimate;
    std::vector<CellId> taken_in;
    std::vector<CellId> silent;
    bool majority_reachable = true;
    const Duration silence_max = site::silence_max(holdings_.site->settings);
    for (const auto& [id, cell] : cells_) {
      if (!cell.source.is_taken_in() || !is_due(id, rate().nearest(now - silence_max))) continue;
      taken_in.push_back(id);
      last_estimate = std::max(last_estimate, cell.last_estimate);
      if (!cell.last_estimate || abs(now - *cell.last_estimate) >= silence_max) silent.push_back(id);
      majority_reachable &= cell.source.majority_reachable(now);
    }
    nlohmann::json report{
        {"ready", silent.empty()},
        {"takes_subscribers", is_open()},
        {"last_estimate", last_estimate ? nlohmann::json(format_time(*last_estimate)) : nullptr},
        {"majority_reachable", majority_reachable},
        {"subscribers", running_subscriptions()},
        {"estimates", static_cast<std::uint64_t>(estimates_)},
        {"skips", static_cast<std::uint64_t>(skips_)}};
    report["model_due"] = describe_model(rate().nearest(now));
    if (holdings_.site->cell_count() > 1) report.update({{"cells", taken_in}, {"silent_cells", silent}});
    if (!holdings_.catalogues.serves)
      report["stations_in_use"] = station_use_.describe(*holdings_.site->ready_model_at(rate().nearest(now)));
    return report;
  }

 private:
  static constexpr std::uint32_t first_local_id = 0xFFFF'0000;  // Past any link's number.

  struct Cell {
    Cell(node::Host& host, const site::Site& site, CellId id, agreement::Learner::OnDecision on_decision,
         agreement::Learner::OnDecision on_proposal, agreement::Learner::OnLoss on_loss)
        : source(host, site, id, std::move(on_decision), std::move(on_proposal), std::move(on_loss)) {}

    Source source;
    // Old decisions that came before the gateway opened, some without a record. A subscriber may lack them.
    std::vector<agreement::Decision> early;
    Instant wanted_at, corrections_wanted_at;
    std::optional<Instant> last_estimate;
    std::array<std::uint32_t, 5> counts{};
  };

  [[nodiscard]] SlotRate rate() const { return holdings_.site->settings.rate; }
  // A cell that has been added has nothing to say until the model is cut for it.
  [[nodiscard]] bool is_due(CellId cell, Slot slot) const {
    return cell <= holdings_.site->ready_model_at(slot)->cells.count();
  }
  [[nodiscard]] bool is_open() const { return !holdings_.sequences.empty(); }

  // So that `meridian status` needn't read the model.
  [[nodiscard]] nlohmann::json describe_model(Slot slot) const {
    const grid::Model& model = *holdings_.site->ready_model_at(slot);
    if (std::exchange(counted_model_, model.hash) != model.hash)
      buses_by_cell_ = site::count_buses_by_cell(model);
    return {{"slot", slot},
            {"name", site::name_of_model_due(*holdings_.site, model, slot)},
            {"buses_by_cell", buses_by_cell_}};
  }

  [[nodiscard]] std::size_t running_subscriptions() const {
    return std::ranges::count_if(subscribers_, [](const auto& entry) { return entry.second.is_running(); });
  }

  agreement::Learner* learner_of(node::Peer peer) {
    const auto found = peer.role == Role::estimator ? by_estimator_.find(peer.id) : by_estimator_.end();
    return found != by_estimator_.end() ? found->second : nullptr;
  }

  void add_cells() {
    const site::Site& site = *holdings_.site;
    groups_count_ = !holdings_.catalogues.serves && !site.grouping.groups.empty();
    for (std::size_t group = 1; group <= site.grouping.groups.size(); ++group)
      groups_count_ &= std::ranges::count(site.nodes, group, &site::NodeSpec::group) > 0;
    for (CellId id = 1; id <= site.cell_count(); ++id) {
      if (cells_.contains(id) || (holdings_.catalogues.serves && !holdings_.catalogues.serves(id))) continue;
      const auto on_decision = [this, id](Instant now, const auto& decision) { decide(now, id, decision); };
      const auto on_proposal = [this, id](Instant, const auto& proposal) { preview(id, proposal); };
      const auto on_loss = [this, id](Instant now, Slot slot, std::uint32_t version) {
        lose(now, id, slot, version);
      };
      Cell& cell = cells_.try_emplace(id, host_, site, id, on_decision, on_proposal, on_loss).first->second;
      for (const NodeId estimator : site.estimators_of(id)) by_estimator_[estimator] = cell.source.learner();
    }
  }

  void add_sequences(Slot first_slot) {
    for (const auto& [id, cell] : cells_) {
      const auto find = [this](const wire::EstimateRecord& record) { return find_catalogue(record); };
      holdings_.sequences.try_emplace(id, holdings_.site, id, find, first_slot)
          .first->second.set_site(holdings_.site);
    }
  }

  // Ahead of their first estimates, and away from this thread.
  void catalogue_models(Instant now) {
    const auto models = holdings_.site->models.from(rate().nearest(now));
    for (const site::ModelVersion& one : models.first(std::min<std::size_t>(models.size(), wire::Plan::kept)))
      catalogue(one.model);
  }

  void catalogue(const grid::ModelPtr& model) {
    if (holdings_.catalogues.find(model->hash) || !being_catalogued_.insert(model->hash).second) return;
    const auto made = std::make_shared<CataloguePtr>();
    cataloguer_.submit(
        [made, model, serves = holdings_.catalogues.serves] {
          *made = std::make_shared<Catalogue>(model, serves);
        },
        [this, made](Instant now) {
          being_catalogued_.erase((*made)->model().hash);
          holdings_.catalogues.add(*made);
          serve(now);
        });
  }

  CataloguePtr find_catalogue(const wire::EstimateRecord& record) {
    if (CataloguePtr found = holdings_.catalogues.find(record.model)) return found;
    if (const auto model = models_.find(holdings_.site, record.model, record.slot, record.lineage))
      catalogue(model);
    return nullptr;
  }

  void on_local_link(const net::LocalLink& link) {
    const node::Peer peer{Role::viewer, first_local_id + local_links_++ % 0x1'0000};
    link.to_server->open(*host_.loop(), [this, peer](const SharedBytes& message) {
      try {
        if (message) return on_message(host_.loop_time(), peer, *message);
      } catch (const Malformed& error) {
        log::warn("dropped the HTTP port's feed: {}", error.what());
      }
      admissions_.remove(peer);
      if (const auto entry = subscribers_.extract(peer)) entry.mapped().outlet().hang_up();
    });
    add_subscriber(host_.loop_time(), peer, Outlet(link));
  }

  void add_subscriber(Instant now, node::Peer peer, const Outlet& outlet) {
    Subscriber& subscriber = subscribers_.try_emplace(peer, outlet, holdings_).first->second;
    if (is_open()) welcome(now, subscriber.outlet());
  }

  void admit(Instant now) {
    while (const auto applicant = admissions_.take_next(now)) {
      const auto found = subscribers_.find(applicant->peer);
      if (found == subscribers_.end()) continue;
      Subscriber& subscriber = found->second;
      try {
        for (const Bytes& message : applicant->messages) subscriber.on_message(message);
      } catch (const Malformed& error) {
        log::warn("dropped a subscriber: {}", error.what());
        subscriber.outlet().hang_up();
        continue;
      }
      admissions_.charge(now, subscriber.plan_cost_bytes());
      answer(now, subscriber);
    }
    if (const auto turn = admissions_.next_turn()) host_.wake_by(*turn);
  }

  void answer(Instant now, Subscriber& subscriber) {
    take_in(now, subscriber.cells(), subscriber.takes_corrections());
    if (!subscriber.send_first_records() || !subscriber.send_corrections()) retry(now);
  }

  void preview(CellId cell, const agreement::Decision& proposal) {
    if (proposal.version == 1) trace::mark(trace::Step::previewed, proposal.slot);
    const PublicationPtr estimate = is_open() ? holdings_.sequences.at(cell).preview(proposal) : nullptr;
    if (estimate) send_to_takers(cell, estimate.get(), [&](Subscriber& one) { one.send_preview(*estimate); });
  }

  void decide(Instant now, CellId cell, const agreement::Decision& decision) {
    if (!is_open()) {
      if (abs(now - rate().time_of(decision.slot)) > holdings_.site->settings.deadline)
        return cells_.at(cell).early.push_back(decision);
      has_had_decision_ = true;
      open(now, decision.slot);
    }
    Sequencer& sequence = holdings_.sequences.at(cell);
    if (decision.version == 1) trace::mark(trace::Step::released, decision.slot);
    sequence.add(now, decision);
    serve(now, cell);
    if (decision.version == 1) trace::mark(trace::Step::served, decision.slot);
    // Best in the lull after a timestamp's last estimate.
    const auto is_done = [&](const auto& entry) { return entry.second.next_slot() > decision.slot; };
    if (decision.version == 1 && abs(now - announced_) > announcement_interval * 3 / 4 &&
        std::ranges::all_of(holdings_.sequences, is_done)) {
      flush();
      announce_time(now);
    }
    if (!is_open() || decision.version > 1 || decision.slot < sequence.next_slot()) return;
    // Neighbours overtake each other by a moment now and then, which is not worth a word.
    if (decision.slot < sequence.next_slot() + 2 && cells_.size() > 1) return;
    for (const auto& [number, one] : holdings_.takers[cell]) one->note_holding(cell, decision.slot);
  }

  void lose(Instant now, CellId cell, Slot slot, std::uint32_t version) {
    if (!is_open()) return cells_.at(cell).early.push_back({slot, version});
    holdings_.sequences.at(cell).add_loss(slot, version);
    host_.wake_by(now);
  }

  void open(Instant now, Slot first_slot) {
    add_sequences(first_slot);
    for (auto& [id, sequence] : holdings_.sequences) {
      for (const agreement::Decision& one : std::exchange(cells_.at(id).early, {}))
        one.record ? sequence.add(now, one) : sequence.add_loss(one.slot, one.version);
    }
    for (auto& [user, subscriber] : subscribers_) welcome(now, subscriber.outlet());
  }

  void welcome(Instant now, Outlet& outlet) const {
    outlet.send(make_welcome(holdings_.site->settings, now));
    if (!has_had_decision_ && !host_.time_is_proven()) outlet.send(wire::TimeUnproven{now});
    for (const SharedBytes& list : gateway_lists()) outlet.send(list);
    outlet.send(wire::Offer{wire::Offer::with_terms});
  }

  [[nodiscard]] std::vector<SharedBytes> gateway_lists() const {
    std::vector<SharedBytes> lists;
    if (const site::GroupGateways groups = site::list_group_gateways(*holdings_.site);
        !groups.gateways.empty())
      lists.push_back(std::make_shared<const Bytes>(encode(groups)));
    lists.push_back(std::make_shared<const Bytes>(encode(site::list_gateways(*holdings_.site))));
    return lists;
  }

  void announce_time(Instant now) {
    announced_ = now;
    ++announcements_;
    subscriber_count_ = running_subscriptions();
    if (!is_open()) return;
    catalogue_models(now);
    const auto catalogue_at = [&](Instant time) {
      return holdings_.catalogues.find(holdings_.site->ready_model_at(rate().nearest(time))->hash);
    };
    const CataloguePtr present = catalogue_at(now);
    const CataloguePtr coming = catalogue_at(now + preparation_rounds * announcement_interval);
    const auto time = std::make_shared<const Bytes>(encode(wire::GatewayTime{now}));
    for (auto& [user, subscriber] : subscribers_) {
      if (subscriber.outlet().queued_bytes() > 0) continue;
      if (subscriber.outlet().is_muted() && user.id < first_local_id) subscriber.outlet().hang_up();
      subscriber.outlet().send(time);
      // A few at a time, since plans take work and room.
      if (present && coming && (user.id + announcements_) % preparation_rounds == 0)
        subscriber.prepare_for(coming, present);
    }
    flush(false);
  }

  void take_in(Instant now, std::span<const CellId> cells, bool with_corrections) {
    for (const CellId id : cells) {
      const auto cell = cells_.find(id);
      if (cell == cells_.end()) continue;
      cell->second.wanted_at = now;
      if (agreement::Learner* learner = cell->second.source.learner();
          learner != nullptr && with_corrections) {
        cell->second.corrections_wanted_at = now;
        learner->want_corrections(now, true);
      }
      cell->second.source.take_in(holdings_.site, is_open() ? holdings_.sequences.at(id).next_slot() : 0);
    }
  }

  // A relay always takes in the first cell, to know that it works. Only at a wake: a decision comes from
  // inside the subscription that this may destroy.
  // Beside the groups' gateways, one of the whole grid has few subscribers, and in a storm corrections would
  // be over half of what it takes in.
  void review_intake(Instant now) {
    reviewed_ = now;
    take_in(now, std::array<CellId, 1>{1}, false);
    for (auto& [user, subscriber] : subscribers_)
      take_in(now, subscriber.cells(), subscriber.takes_corrections());
    for (auto& [id, cell] : cells_) {
      if (abs(now - cell.wanted_at) > unwanted_max) cell.source.let_go();
      if (agreement::Learner* learner = cell.source.learner())
        learner->want_corrections(now, abs(now - cell.corrections_wanted_at) <= unwanted_max);
    }
  }

  void flush(bool is_awaited = true) {
    if (net::Loop* loop = host_.loop()) loop->flush(is_awaited);
  }

  // Chunks go first: they take longest to travel and to decode, and need no work here. Then come plain rows,
  // decoded side by side if they are those of `newest`.
  void send_to_takers(CellId cell, const Publication* newest, const auto& send) {
    std::vector<bool> chunks;
    std::vector<Subscriber*> takers_of_rows;
    for (const auto& [number, one] : holdings_.takers[cell]) {
      if (one->takes(cell)) one->note_decoding(cell, chunks) ? takers_of_rows.push_back(one) : send(*one);
    }
    flush();
    if (newest != nullptr && host_.loop() != nullptr) newest->decode_ahead(chunks, *host_.loop());
    for (Subscriber* one : takers_of_rows) send(*one);
    flush();
  }

  // Releases what is due of one cell, or of all, and sends it: first records, and then the word to standbys
  // and corrections.
  void serve(Instant now, CellId only = 0) {
    bool all_sent = true;
    bool released = false;
    Slot oldest = std::numeric_limits<Slot>::max();  // Of the first records that are released now,
    Slot until = 0;                                  // and past the newest.
    for (auto& [id, sequence] : holdings_.sequences) {
      if (only != 0 && id != only) continue;
      if (rate().time_of(sequence.next_slot()) > now + Sequencer::history) return start_over(now);
      const Slot before = sequence.next_slot();
      released |= release(now, id, sequence);
      if (sequence.next_slot() == before) continue;
      oldest = std::min(oldest, before);
      until = std::max(until, sequence.next_slot());
    }
    if (!released && only == 0 && !std::exchange(has_backlog_, false)) return;
    // A skip frees the estimates that it held, and has the least time left. So everyone gets each slot's
    // record before anyone gets the next.
    for (Slot slot = std::max(oldest, rate().at_or_before(now - holdings_.site->settings.deadline));
         slot < until - 1; ++slot)
      send_to_takers(only, nullptr, [&](Subscriber& one) { one.send_first_records(only, slot + 1); });
    const Publication* newest = nullptr;
    if (released && only != 0) {
      const Sequencer& sequence = holdings_.sequences.at(only);
      if (sequence.next_slot() > sequence.oldest_slot())
        newest = sequence.first_record(sequence.next_slot() - 1).estimate.get();
    }
    send_to_takers(only, newest, [&](Subscriber& one) { all_sent &= one.send_first_records(only); });
    for (const auto& [number, one] : holdings_.takers[only]) {
      if (!one->takes(only)) continue;
      one->send_progress();
      all_sent &= one->send_corrections();
      if (one->outlet().gathered_bytes() > 0 && !gathering_since_) gathering_since_ = now;
    }
    flush(false);
    if (gathering_since_) host_.wake_by(*gathering_since_ + gathering_max);
    if (!all_sent) retry(now);
    count_verdicts();
  }

  void send_gathered(Instant now) {
    if (!gathering_since_) return;
    if (abs(now - *gathering_since_) < gathering_max) return host_.wake_by(*gathering_since_ + gathering_max);
    gathering_since_.reset();
    const bool sends_all = abs(now - sent_all_gathered_) >= few_bytes_gathering_max;
    if (sends_all) sent_all_gathered_ = now;
    for (auto& [peer, one] : subscribers_) {
      if (sends_all || one.outlet().gathered_bytes() >= few_bytes) one.outlet().send_gathered();
      if (one.outlet().gathered_bytes() > 0) gathering_since_ = now;
    }
    if (gathering_since_) host_.wake_by(now + gathering_max);
    flush();
  }

  void retry(Instant now) {
    has_backlog_ = true;
    host_.wake_by(now + retry_interval);
  }

  // Returns whether there is anything new.
  bool release(Instant now, CellId id, Sequencer& sequence) {
    Cell& cell = cells_.at(id);
    const Slot slot_before = sequence.next_slot();
    const std::uint64_t correction_before = sequence.next_correction();
    const std::uint64_t released_before = sequence.corrections_released();
    if (const agreement::Learner* learner = cell.source.learner())
      sequence.set_load(learner->given_up(), learner->most_are_strained(), learner->lacks_only_disks());
    host_.wake_by(sequence.advance(now, cell.source.majority_reachable(now)));
    corrections_ += sequence.corrections_released() - released_before;
    for (Slot slot = std::max(slot_before, sequence.oldest_slot()); slot < sequence.next_slot(); ++slot) {
      const PublicationPtr& estimate = sequence.first_record(slot).estimate;
      if (!cell.source.is_taken_in() || !is_due(id, slot)) continue;
      (estimate ? estimates_ : skips_) += 1;
      if (!estimate) continue;
      has_had_decision_ = true;
      cell.last_estimate = rate().time_of(slot);
      age_sum_ += to_seconds(now - *cell.last_estimate);
      for (std::size_t status = 0; status < cell.counts.size(); ++status)
        *bus_counts_[status] += static_cast<double>(estimate->counts()[status]) - cell.counts[status];
      cell.counts = estimate->counts();
      // Where the groups' gateways count the verdicts, whole seconds will do for the status.
      if (groups_count_ && slot % rate().per_second != 0) continue;
      uncounted_.push_back(estimate);
    }
    return sequence.next_slot() != slot_before || sequence.next_correction() != correction_before;
  }

  // A storm's estimate has thousands, so this comes after the subscribers.
  void count_verdicts() {
    for (const PublicationPtr& estimate : uncounted_) {
      station_use_.add(estimate->catalogue()->model(), estimate->cell(), rate().time_of(estimate->slot()),
                       estimate->findings(), !groups_count_);
    }
    uncounted_.clear();
  }

  // Time has stepped back, so the slots skipped so far lie in the future. Subscribers resume by their own
  // count.
  void start_over(Instant now) {
    log::warn("the cluster's time stepped back; subscribers must connect again");
    for (auto& [user, subscriber] : subscribers_) subscriber.outlet().hang_up();
    subscribers_.clear();
    holdings_.sequences.clear();
    holdings_.joined.clear();
    started_ = now;
  }

  node::Host& host_;
  archive::TrailKeeper trails_{host_};
  std::shared_ptr<net::LocalDoor> door_;
  std::uint32_t local_links_ = 0;
  Holdings holdings_;
  node::ModelFinder models_;
  node::Worker& cataloguer_;
  std::set<Digest> being_catalogued_;
  std::map<CellId, Cell> cells_;
  std::map<std::uint32_t, agreement::Learner*> by_estimator_;
  std::map<node::Peer, Subscriber> subscribers_;
  Admissions admissions_;
  StationUse station_use_{host_};
  std::vector<PublicationPtr> uncounted_;
  mutable Digest counted_model_{};
  mutable std::vector<int> buses_by_cell_;
  std::uint32_t announcements_ = 0;
  bool groups_count_ = false;
  bool has_backlog_ = false;
  bool has_had_decision_ = false;  // Of the present, by its time.
  std::optional<Instant> gathering_since_;
  Instant started_, announced_, reviewed_, sent_all_gathered_;
  std::array<node::Metric*, 5> bus_counts_{};
  node::Metric &estimates_, &skips_, &corrections_, &age_sum_, &subscriber_count_;
};

}  // namespace

std::unique_ptr<node::Node> make_node(node::Host& host, site::SitePtr site) {
  return make_node_with_door(host, std::move(site), nullptr);
}

std::unique_ptr<node::Node> make_node_with_door(node::Host& host, site::SitePtr site,
                                                std::shared_ptr<net::LocalDoor> door) {
  return std::make_unique<Gateway>(host, std::move(site), std::move(door));
}

}  // namespace meridian::gateway
