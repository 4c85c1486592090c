#include "store/store.hpp"

#include <nlohmann/json.hpp>

#include "agreement/spare_ledgers.hpp"
#include "archive/bus_picker.hpp"
#include "archive/last_estimates.hpp"
#include "archive/mac_verdicts.hpp"
#include "logbook/book_keeper.hpp"
#include "site/retention.hpp"
#include "store/coverage/loss_teller.hpp"
#include "store/far_links.hpp"
#include "store/read/side_files.hpp"
#include "store/read/users_reads.hpp"
#include "store/receipts/auditor.hpp"
#include "store/receipts/inventory.hpp"
#include "store/repair/repair.hpp"
#include "store/retention/event_spans.hpp"
#include "store/summaries/summary_service.hpp"
#include "store/write/intake.hpp"
#include "store/write/waiting_stand_ins.hpp"
#include "store/write/writers.hpp"
#include "wire/pressure.hpp"

namespace meridian::store {
namespace {

constexpr Duration slow_from = 1s;  // Every store's own frames put its deletions off by about as much.
constexpr Duration between_slow_tellings = 3s;
constexpr int reads_per_peer_max = 16;
constexpr std::size_t unread_reply_bytes_max = 16 << 20;
constexpr std::array kinds_between_groups{ProtectedSpans::kind, ChangedPages::kind, Errand::kind,
                                          ErrandReply::kind};

class Store final : public node::Node {
 public:
  Store(node::Host& host, site::SitePtr site, SignVoucher sign)
      : host_(host),
        site_(std::move(site)),
        standing_(site_->shards.size()),
        reserve_(host.disk()),
        segment_store_(reserve_.for_segments(), site_->shard_map()),
        open_(site_->settings.rate),
        log_(host),
        keeper_(host, site_, segment_store_, open_, log_, reserve_),
        intake_(host, site_, segment_store_, open_, log_, keeper_, std::move(sign)),
        writers_(host, segment_store_, keeper_),
        loss_teller_(host, segment_store_.losses()),
        coverage_(host, site_, [this] { return reads_.lost_windows(); }),
        reads_(host, site_, segment_store_, open_, keeper_, coverage_, standing_),
        auditor_(host, site_, segment_store_, keeper_, reads_, coverage_),
        surplus_(host, site_, keeper_, reads_),
        repair_(host, site_, segment_store_, open_, keeper_, reads_, surplus_, standing_),
        ledgers_(host) {
    constexpr int turns = 5;
    open_.stagger(static_cast<double>(host.self() % turns) / turns);
    keeper_.owed_receipts = [this] {
      WindowSet owed;
      for (const archive::ShardCoverage& shard : coverage_.of_shards({0, archive::window_end}, false))
        owed.add(WindowSet(shard.owed));
      // Settling one can take repair, which takes room. One that isn't settled still shows that a kind is
      // gone.
      return keeper_.needs_summaries_for_room() ? owed.without(coverage_.receipts()) : owed;
    };
    keeper_.others_have_read_theirs = [this] { return coverage_.others_have_read_theirs(); };
    add_gauge("summary_pages_waiting", "Pages in which summaries are still to be made",
              [this] { return summaries_.pages_waiting(); });
    add_gauge("accepting", "1 if it takes writes", [this] { return !keeper_.why_not_accepting(); });
    add_gauge("caught_up", "1 if it has caught up since it started",
              [this] { return has_caught_up() && has_saved_summaries(); });
    add_gauge("three_copies", "1 if its shards have three copies", [this] { return has_three_copies(); });
    add_gauge("disk_bytes", "Size of its segments and logs", [this] { return keeper_.used_bytes(); });
    add_gauge("room_bytes", "Space left on its disk or under its cap",
              [this] { return keeper_.room_bytes(); });
    add_gauge("damaged_blocks", "Damage found and not yet made good",
              [this] { return segment_store_.damage_standing(); });
  }

  void on_start(Instant now) override {
    intake_.analog_gate().on_start(now);
    on_wake(now);
  }
  void on_stop() override { coverage_.on_stop(reserve_.for_segments()); }

  void on_link_up(Instant now, node::Peer peer) override {
    far_links_.on_link_up(peer);
    forget(peer);
    if (peer.role == Role::store) summaries_.on_link_up(static_cast<NodeId>(peer.id));
    if (peer.role == Role::store) event_spans_.on_link_up(static_cast<NodeId>(peer.id));
    if (far_links_.has(peer)) return;
    if (peer.role == Role::store) repair_.on_link_up(now, static_cast<NodeId>(peer.id));
    if (peer.role == Role::store) loss_teller_.on_link_up(peer);
    coverage_.on_link_up(peer);
    if (Writers::includes(peer)) writers_.on_round(peer, 0);
  }

  void on_link_down(Instant now, node::Peer peer) override {
    forget(peer);
    if (peer.role == Role::store && !far_links_.has(peer))
      repair_.on_link_down(now, static_cast<NodeId>(peer.id));
    far_links_.on_link_down(peer);
  }

  void on_message(Instant now, node::Peer from, ByteView message) override {
    if (far_links_.has(from) && std::ranges::count(kinds_between_groups, kind_of(message)) == 0) return;
    if (logbook_.takes(message)) return logbook_.on_message(now, from, message);
    if (switching_.takes(message)) return switching_.on_message(now, from, message);
    if (accesses_.takes(message)) return accesses_.on_message(now, from, message);
    if (auto read = is_user(from.role) ? read_asked_by(message, *site_) : std::nullopt)
      host_.note_read(from, std::move(*read));
    const bool from_store = from.role == Role::store;
    const bool may_read = from_store || from.role == Role::gateway || is_user(from.role);
    const bool may_back_up = from.role == Role::administrator;
    switch (kind_of(message)) {
      case archive::Write::kind:
        return intake_.on_write(now, from, decode<archive::Write>(message));
      case archive::CloseAnalogs::kind:
        if (!may_read) break;
        return close_analogs(now, from, decode<archive::CloseAnalogs>(message));
      case wire::StoreAudit::kind:
        if (from.role == Role::concentrator)
          return intake_.on_audit(now, from, decode<wire::StoreAudit>(message));
        break;
      case wire::StandInWaits::kind:
        if (from.role == Role::concentrator)
          return stand_ins_.on_message(from, decode<wire::StandInWaits>(message));
        break;
      case wire::NewestOnly::kind:
        if (from.role == Role::concentrator) return pass_on(host_, from, decode<wire::NewestOnly>(message));
        break;
      case archive::NewRound::kind:
        if (Writers::includes(from)) return writers_.on_round(from, decode<archive::NewRound>(message).round);
        break;
      case archive::DatedAccount::kind:
        if (const site::NodeSpec* node = from.role == Role::estimator ? site_->find_node(from.id) : nullptr) {
          auto account = decode<archive::DatedAccount>(message);
          if (account.overdue.size() > archive::account_gaps_max) break;
          if (const auto reply = keeper_.accounts().on_account(*node, std::move(account)))
            host_.send(from, *reply);
          return;
        }
        break;
      case wire::PressureReport::kind:
        if (const site::NodeSpec* node = from.role == Role::estimator ? site_->find_node(from.id) : nullptr) {
          return pressure_.note(host_.steady_time(), node->cell, node->id,
                                decode<wire::PressureReport>(message).pressure);
        }
        break;
      case archive::ReaderGreeting::kind:
        if (decode<archive::ReaderGreeting>(message).release >= site::Release::v0_6) greeted_.insert(from);
        return;
      case archive::ListEstimates::kind:
        if (may_read || from.role == Role::estimator) return serve(now, from, message);
        break;
      case ChangedPages::kind:
        if (from_store)
          return summaries_.on_changes(static_cast<NodeId>(from.id), decode<ChangedPages>(message));
        break;
      case ProtectedSpans::kind:
        if (from_store) return event_spans_.on_message(decode<ProtectedSpans>(message));
        break;
      case Errand::kind:
        if (from_store) return serve(now, from, message);
        break;
      case ErrandReply::kind:
        if (from_store)
          return summaries_.errands().on_reply(static_cast<NodeId>(from.id), decode<ErrandReply>(message));
        break;
      case archive::AskSummaryStates::kind:
      case archive::AskEditions::kind:
      case archive::AskMacVerdicts::kind:
      case archive::ReadSummaries::kind:
      case archive::ListBlocks::kind:
      case archive::FetchBlocks::kind:
      case archive::FetchPicks::kind:
      case archive::AskReceipts::kind:
        if (may_read) return serve(now, from, message);
        break;
      case agreement::StoreClaim::kind:
        if (const site::NodeSpec* node = from.role == Role::estimator ? site_->find_node(from.id) : nullptr)
          return ledgers_.on_claim(from, node->cell, decode<agreement::StoreClaim>(message));
        break;
      case archive::AskLastEstimates::kind:
        if (from.role == Role::estimator) return serve(now, from, message);
        break;
      case FetchSummaries::kind:
      case ListSideFiles::kind:
      case ReadSideFile::kind:
        if (may_back_up) return serve(now, from, message);
        break;
      case archive::Survey::kind:
        if (may_back_up) return serve(now, from, message);
        if (!from_store) break;
        if (decode<archive::Survey>(message).seal_first) {
          writers_.on_catch_up();
          loss_teller_.tell();
          surplus_.void_evidence();
        }
        return serve(now, from, message);
      case archive::CheckBlocks::kind:
        if (!from_store) break;
        if (const auto check = decode<archive::CheckBlocks>(message);
            surplus_.is_giving_up(check.window, check.streams)) {
          host_.send(from, archive::Unable{check.id, "it is giving up its own copy"});
          return;
        }
        return serve(now, from, message);
      case archive::KnownLosses::kind:
        if (from_store) return loss_teller_.on_message(decode<archive::KnownLosses>(message));
        break;
      case SlowFrame::kind:
        if (const Slot slot = decode<SlowFrame>(message).slot;
            from_store && slot >= 0 && slot < archive::first_slot_of(archive::window_end))
          return keeper_.clock().on_frame_elsewhere(slot);
        break;
      case Statement::kind:
        if (!from_store) break;
        coverage_.on_statement(static_cast<NodeId>(from.id), decode<Statement>(message));
        return note_old_disks();
      case archive::Trails::kind:
        if (from_store || from.role == Role::estimator || from.role == Role::gateway)
          return coverage_.on_trails(from, decode<archive::Trails>(message));
        break;
      case archive::AskCounts::kind:
      case archive::AskOutline::kind:
        if (from_store || may_back_up) return serve(now, from, message);
        break;
      case archive::Unable::kind:
      case archive::Listing::kind:
      case archive::Blocks::kind:
      case archive::SurveyReply::kind:
      case archive::Outline::kind:
      case archive::Receipts::kind:
        if (!from_store) break;
        for (Exchange* exchange : exchanges()) exchange->on_reply(now, static_cast<NodeId>(from.id), message);
        return;
      default:
        break;
    }
    throw Malformed("a {} may not send a store a message of kind {:#x}", to_string(from.role),
                    kind_of(message));
  }

  void on_wake(Instant now) override {
    coverage_.on_writes(now, open_.take_newly_written(), log_.salt());
    intake_.on_wake(now);
    if (next_tick_.passed(now)) {
      open_coverage();
      coverage_.on_damage(segment_store_.damaged_windows());
      coverage_.on_expired(segment_store_.expired().windows());
      if (intake_.has_taken_timely_frame()) coverage_.on_timely_frame();
      coverage_.on_tick(now, standing_, keeper_.retention().unkept());
      if (!coverage_.is_loaded()) return host_.wake_by(now + Keeper::tick);
      next_tick_ = {now, Keeper::tick};
      tell_of_slow_frames(now);
      keeper_.note_accounted_log(coverage_.log_salt_at_start());
      keeper_.on_tick(now);
      writers_.on_tick();
      if (has_caught_up()) {
        const auto until = wiped_until();
        if (until && coverage_.doubted()) coverage_.on_wipe(*until);  // New disks get no `origin`.
        const auto outage = coverage_.last_outage();
        for (logbook::BookKeeper* keeper : {&logbook_, &accesses_}) {
          if (until) keeper->on_loss({{}, start_of(*until)});
          if (outage) keeper->on_loss({start_of(outage->from), start_of(outage->until)});
          keeper->on_store_caught_up();
        }
      }
      logbook_.on_tick();
      switching_.on_tick();
      accesses_.on_tick();
      accesses_.expire_accesses(now);
      loss_teller_.tell();
      note_old_disks();
      repair_.on_tick(now, pressure_.read(host_.steady_time()));
      surplus_.on_tick(now);
      reads_.on_tick(now);
      if (keeper_.is_open()) auditor_.on_tick(now);
      if (keeper_.is_open()) inventory_.on_tick(now);
      // Readers have their own rule for what a restore may lack.
      const Statement& own = coverage_.statements().own();
      summaries_.on_wipe(WindowSet(WindowSpan{0, own.wiped_until}).without(WindowSet(own.restored)));
      summaries_.on_tick(now, pressure_.read(host_.steady_time()));
      event_spans_.on_tick(logbook_.whole_book());
      for (const auto& [metric, value] : gauges_) *metric = value();
    }
    host_.wake_by(next_tick_.time());
  }

  void on_site(Instant /*now*/, site::SitePtr site) override {
    const site::SitePtr before = std::exchange(site_, std::move(site));
    keeper_.retention().on_site(*site_);
    intake_.on_site();
    segment_store_.set_shards(site_->shard_map());
    if (fingerprint_of_shards(*before) != fingerprint_of_shards(*site_)) surplus_.void_evidence();
    repair_.on_site(*before);
    far_links_.on_site();
  }

  void on_leave_to_delete(Duration until) override { keeper_.retention().on_leave(until); }

  node::ReportsSeal seal_reports(Instant now) override { return switching_.seal_reports(now); }

  [[nodiscard]] nlohmann::json status(Instant now) const override {
    const auto problem = keeper_.why_not_accepting();
    nlohmann::json status{{"ready", !problem},
                          {"accepting", !problem},
                          {"caught_up", has_caught_up() && has_saved_summaries()},
                          {"three_copies", has_three_copies()},
                          {"logbook_caught_up",
                           logbook_.is_caught_up() && switching_.is_caught_up() && accesses_.is_caught_up()},
                          {"repair_done", repair_.is_done() && has_saved_other_records()},
                          {"repair_lacks_room", repair_.lacks_room()},
                          {"receipts_done", auditor_.is_done(now)},
                          {"summaries_done", summaries_.is_done()},
                          {"summary_bytes", summaries_.bytes()},
                          {"damaged_blocks", segment_store_.damage_standing()},
                          {"lost_windows", count_lost_windows()},
                          {"rate", site_->settings.rate.per_second},
                          {"retention_s", to_seconds(site_->settings.retention)},
                          {"lasting_differences", repair_.lasting_differences()},
                          {"disk_bytes", keeper_.used_bytes()},
                          {"sealed_bytes", segment_store_.bytes()},
                          {"room_bytes", keeper_.room_bytes()},
                          {"room_for_copies_bytes", keeper_.room_for_history_bytes()},
                          {"memory_bytes", open_.bytes()}};
    if (site::RetentionTimes(site_->settings).deletes_any())
      status["may_delete"] = keeper_.retention().has_leave();
    if (const auto waiting = keeper_.retention().first_waiting())
      status["retention_waits_from"] = format_time(start_of(*waiting));
    if (const auto until = wiped_until()) status["lost_with_disks_until"] = format_time(start_of(*until));
    if (problem) status["problem"] = *problem;
    for (const std::string& failure : {coverage_.start_failure(), keeper_.start_failure()}) {
      if (!failure.empty()) status["problem"] = failure;
    }
    if (const Window oldest = segment_store_.oldest(); oldest != archive::window_end) {
      const SlotRate rate = site_->settings.rate;
      status["sealed_from"] = format_time(rate.time_of(archive::first_slot_of(oldest)));
      status["growth_bytes_per_second"] =
          segment_store_.typical_window_bytes() * rate.per_second / archive::window_slots;
      status["sealed_until"] = format_time(rate.time_of(archive::first_slot_of(segment_store_.newest() + 1)));
    }
    return status;
  }

 private:
  // It lives as long as its link.
  struct Reads {
    int waiting = 0;
    SummaryService::Askers askers;
  };

  [[nodiscard]] Instant start_of(Window window) const {
    return site_->settings.rate.time_of(archive::first_slot_of(window));
  }

  void open_coverage() {
    if (keeper_.is_open()) coverage_.on_open(keeper_.has_lost_files());
  }

  void note_old_disks() { repair_.note_lost_disks(coverage_.statements().with_old_disks()); }

  void tell_of_slow_frames(Instant now) {
    const std::optional<Slot> oldest = keeper_.clock().oldest_live();
    if (oldest && site_->settings.rate.time_of(*oldest) <= now - slow_from)
      slow_untold_ = std::min(*oldest, slow_untold_.value_or(*oldest));
    // In an overload every frame is slow. Until the next telling, the last one keeps later slots too.
    if (!slow_untold_ || (*slow_untold_ >= slow_told_ && !next_slow_telling_.passed(now))) return;
    slow_told_ = *std::exchange(slow_untold_, {});
    next_slow_telling_ = {now, between_slow_tellings};
    for (const NodeId store : site_->nodes_with(Role::store)) {
      if (store != host_.self()) host_.send({Role::store, store}, SlowFrame{slow_told_});
    }
  }

  // The end of what three empty disks may have cost, unless retention has deleted that far and no hold keeps
  // any.
  [[nodiscard]] std::optional<Window> wiped_until() const {
    WindowSet wiped = coverage_.recorded_wipes();
    wiped.add({0, coverage_.statements().wiped_until()});
    const auto last = wiped.before(archive::window_end);
    if (!last ||
        (segment_store_.expired().overlaps({last->until - 1, last->until}) &&
         wiped.shared_with(keeper_.retention().held()).without(segment_store_.expired().windows()).empty()))
      return std::nullopt;
    return last->until;
  }
  [[nodiscard]] std::size_t count_lost_windows() const {
    std::size_t count = segment_store_.lost_windows();
    for (const auto [from, until] : inventory_.vanished().spans())
      count += until - from - segment_store_.losses().windows(from, until).size();
    return count;
  }
  // An operator goes on to the next disk at this word, which must not then make a third.
  [[nodiscard]] bool has_caught_up() const { return repair_.is_caught_up() && coverage_.is_ready(); }
  // Or at this one. Until it has caught up, its disk counts as lost even if it has every frame.
  [[nodiscard]] bool has_three_copies() const {
    return has_caught_up() && has_saved_other_records() && repair_.has_three_copies() && !wiped_until() &&
           inventory_.vanished().empty();
  }

  // A roster change lets a store go on the others' word, which must cover events and SCADA's reports too.
  [[nodiscard]] bool has_saved_other_records() const {
    return has_saved_summaries() && logbook_.has_saved_catch_up() && switching_.has_saved_catch_up() &&
           accesses_.has_saved_catch_up();
  }

  // Where none outlasts its blocks, all can be made again.
  [[nodiscard]] bool has_saved_summaries() const {
    const site::Settings& settings = site_->settings;
    return summaries_.has_all() || (!settings.estimate_retention && !settings.summary_retention);
  }

  bool send_errand(Instant now, NodeId store, ByteView errand) {
    if (store != host_.self()) return host_.send({Role::store, store}, errand);
    summary_service_.serve(now, own_askers_, errand, [this, store](Instant, const Bytes& reply) {
      summaries_.errands().on_reply(store, decode<ErrandReply>(reply));
    });
    return true;
  }

  std::array<Exchange*, 5> exchanges() {
    return {&repair_.exchange(), &repair_.lookout(), &surplus_.exchange(), &auditor_.exchange(),
            &inventory_.exchange()};
  }

  template <class Value>
  void add_gauge(const std::string& name, const std::string& help, Value value) {
    gauges_.emplace_back(&host_.metric(node::MetricType::gauge, "meridian_store_" + name, help),
                         [value] { return static_cast<double>(value()); });
  }

  void forget(node::Peer peer) {
    reads_by_peer_.erase(peer);
    greeted_.erase(peer);
    if (peer.role == Role::store) summaries_.on_link_down(static_cast<NodeId>(peer.id));
    if (peer.role == Role::store) event_spans_.on_link_down(static_cast<NodeId>(peer.id));
    if (far_links_.has(peer)) return;
    intake_.on_link_down(peer);
    writers_.on_link_down(peer);
    logbook_.forget(peer);
    switching_.forget(peer);
    accesses_.forget(peer);
    coverage_.on_link_down(peer);
    if (peer.role == Role::estimator) keeper_.accounts().on_link_down(static_cast<NodeId>(peer.id));
    if (peer.role != Role::store) return;
    loss_teller_.on_link_down(peer);
    for (Exchange* exchange : exchanges()) exchange->on_link_down(static_cast<NodeId>(peer.id));
    surplus_.void_evidence();
  }

  void close_analogs(Instant now, node::Peer from, const archive::CloseAnalogs& request) {
    if (host_.queued_bytes(from) > unread_reply_bytes_max)
      throw Malformed("a reader asks without reading the replies");
    host_.send(from, archive::AnalogsClosed{request.id, intake_.analog_gate().close(now, request.slots)});
  }

  void serve(Instant now, node::Peer from, ByteView request) {
    open_coverage();  // A store that repairs by this one's answers must first hear whether its disk is new.
    if (is_user(from.role) && !greeted_.contains(from)) {
      host_.send(from, archive::Unable{archive::request_id_of(request),
                                       "only release 0.6 or later can read this site: upgrade this program"});
      return;
    }
    std::shared_ptr<Reads>& reads = reads_by_peer_[from];
    if (!reads) reads = std::make_shared<Reads>();
    if (++reads->waiting > reads_per_peer_max || host_.queued_bytes(from) > unread_reply_bytes_max) {
      throw Malformed("a reader asks without reading the replies");
    }
    summary_service_.serve(now, reads->askers, request,
                           [this, from, same_link = std::weak_ptr(reads)](Instant, const Bytes& reply) {
                             if (const auto link = same_link.lock()) {
                               --link->waiting;
                               // A store that catches up by this answer must first hear of the damage in it.
                               coverage_.on_damage(segment_store_.damaged_windows());
                               host_.send(from, ByteView(reply));
                             }
                           });
  }

  node::Host& host_;
  site::SitePtr site_;
  FarLinks far_links_{host_, site_};
  wire::PressureGauge pressure_;
  Standing standing_;
  Reserve reserve_;
  SegmentStore segment_store_;
  OpenBlocks open_;
  WriteLog log_;
  Keeper keeper_;
  Intake intake_;
  Writers writers_;
  WaitingStandIns stand_ins_{host_};
  LossTeller loss_teller_;
  Coverage coverage_;
  ReadService reads_;
  Auditor auditor_;
  Inventory inventory_{host_, site_, segment_store_, keeper_.retention(), reads_, coverage_};
  Surplus surplus_;
  Repair repair_;
  agreement::SpareLedgers ledgers_;
  logbook::BookKeeper logbook_{host_, site_}, switching_{host_, site_, logbook::Volume::switching};
  logbook::BookKeeper accesses_{host_, site_, logbook::Volume::access};
  Summaries summaries_{host_, site_, segment_store_, keeper_, std::bind_front(&Store::send_errand, this)};
  SummaryService summary_service_{host_,  summaries_, segment_store_, open_,
                                  reads_, coverage_,  inventory_,     standing_};
  SummaryService::Askers own_askers_;
  EventSpans event_spans_{host_, site_, keeper_.retention()};
  archive::Deadline next_tick_;
  std::optional<Slot> slow_untold_;
  Slot slow_told_ = 0;
  archive::Deadline next_slow_telling_;
  std::map<node::Peer, std::shared_ptr<Reads>> reads_by_peer_;
  std::set<node::Peer> greeted_;
  std::vector<std::pair<node::Metric*, std::function<double()>>> gauges_;
};

}  // namespace

std::unique_ptr<node::Node> make_node(node::Host& host, site::SitePtr site) {
  SignVoucher sign = sign_with_credential(host, *site);
  return make_node_signing_by(std::move(sign), host, std::move(site));
}

std::unique_ptr<node::Node> make_node_signing_by(SignVoucher sign, node::Host& host, site::SitePtr site) {
  return std::make_unique<Store>(host, std::move(site), std::move(sign));
}

}  // namespace meridian::store
