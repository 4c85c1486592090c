#include "concentrator/concentrator.hpp"

#include <nlohmann/json.hpp>

#include "agent/boot_clock.hpp"
#include "base/free_memory.hpp"
#include "base/log.hpp"
#include "base/prefetch.hpp"
#include "base/trace.hpp"
#include "concentrator/forward/pacer.hpp"
#include "concentrator/forward/watermark.hpp"
#include "concentrator/intake.hpp"
#include "concentrator/plain/plain_devices.hpp"
#include "concentrator/save/resend_budget.hpp"
#include "concentrator/save/try_on_disk.hpp"
#include "concentrator/save/witness.hpp"
#include "concentrator/sources/lost_keys.hpp"
#include "devices/socket_network.hpp"
#include "node/link_messages.hpp"
#include "site/folder.hpp"
#include "site/history/history.hpp"
#include "wire/model_preparation.hpp"
#include "wire/salvaged_frames.hpp"

namespace meridian::concentrator {
namespace {

using wire::ConcentratorState;

constexpr int frames_a_look_max = 200;
constexpr int intervals_a_loss_report = 10s / wire::link_receipt_interval;
constexpr Duration look_with_no_station = 40ms;
constexpr Duration look_under_attack = 500us;
constexpr Duration look_while_held_up = 500us;
constexpr Duration look_while_overloaded = 40ms;
constexpr Duration look_for_stand_in =
    4ms;  // Its answer is the last thing that an acknowledgement has time for.
constexpr int intervals_a_metrics_update = 10;
// Stations or estimators usually bear its clock out sooner. To read an earlier model's devices at every start
// would evict their present readers.
constexpr Duration clock_patience = 2s;

class Concentrator final : public node::Node {
 public:
  Concentrator(node::Host& host, site::SitePtr site, Surroundings surroundings)
      : host_(host),
        surroundings_(std::move(surroundings)),
        site_(std::move(site)),
        feed_(host, site_),
        intake_(
            host, site_, feed_, [this](StationId id) { return find(id); },
            [this](StationId id) -> Station& { return admit_plain(id); }),
        watermark_(stations_, rate(), site_->settings.wait),
        pacer_(site_->settings.wait),
        resend_budget_(rate(), site_->settings.wait),
        stations_heard_(host.metric(node::MetricType::gauge, "meridian_concentrator_stations",
                                    "Stations that stream to this concentrator")),
        backlog_bytes_(host.metric(node::MetricType::gauge, "meridian_concentrator_backlog_bytes",
                                   "Frames on their way to the stores")),
        spool_bytes_(host.metric(node::MetricType::gauge, "meridian_concentrator_spool_bytes",
                                 "Plain devices' frames that wait on its disk")),
        shedding_(host.metric(node::MetricType::gauge, "meridian_concentrator_shedding",
                              "1 while it is short of processor time, and sends fewer receipts")) {}

  void on_start(Instant now) override {
    started_ = host_.steady_time();
    if (net::Loop* loop = host_.loop(); loop != nullptr && loop->nap) {
      loop->nap = [&host = host_, until = rests_until_, usual = loop->nap] {
        return std::max<Duration>(usual(),
                                  std::min<Duration>(*until - host.loop_time(), look_while_overloaded));
      };
    }
    if (surroundings_.network) {
      devices_.emplace(
          host_, surroundings_,
          [this](const frames::ConfigurationPtr& configuration, ByteView frame,
                 const devices::Arrival& arrival) { on_device_frame(configuration, frame, arrival); },
          [this] { return intake_.saver().has_room_to_spare(); },
          [this](StationId id) {
            const Station* station = find(id);
            return station != nullptr && station->is_heard(rate().at_or_before(host_.loop_time()));
          });
      intake_.open_spool(surroundings_.read_boot_clock().boot, surroundings_.free_memory_bytes);
      take_over_leavings(now);
    }
    read_roster(now);
    on_wake(now);
  }

  void on_stop() override {
    if (devices_) devices_->on_stop();
    intake_.saver().on_stop();
    if (devices_) devices_->finish();
  }

  void on_link_up(Instant now, node::Peer peer) override {
    if (peer.role == Role::estimator) feed_.on_link_up(peer.id);
    if (peer.role == Role::station) on_link_down(now, peer);
    if (peer.role == Role::estimator || peer.role == Role::store) {
      relinking_ = {now, WaitingRoom::wait};
      linked_nodes_.insert(peer);
      is_dismissed_ = false;
    }
    intake_.replicator().on_link_up(now, peer);
  }

  void on_link_down(Instant now, node::Peer peer) override {
    linked_nodes_.erase(peer);
    if (peer.role == Role::estimator) feed_.on_link_down(peer.id);
    if (peer.role == Role::estimator && devices_) devices_->votes().forget(peer.id);
    if (Station* station = peer.role == Role::station ? find(peer.id) : nullptr) end_link(*station, false);
    intake_.taps().on_link_down(peer);
    intake_.replicator().on_link_down(now, peer);
  }

  void on_message(Instant now, node::Peer from, ByteView message) override {
    if (is_node(from.role) && kind_of(message) == node::Dismissal::kind) return on_dismissal(from);
    if (from.role == Role::estimator) intake_.note_heard();
    if (from.role == Role::station) {
      on_station_message(now, from.id, message);
    } else if (from.role == Role::estimator && kind_of(message) == wire::FeedWanted::kind) {
      feed_.on_wanted(now, from.id, decode<wire::FeedWanted>(message));
    } else if (from.role == Role::estimator && kind_of(message) == wire::FeedRecall::kind) {
      feed_.on_recall(from.id, decode<wire::FeedRecall>(message));
    } else if (from.role == Role::estimator && kind_of(message) == wire::FeedPhasors::kind) {
      feed_.on_phasors(from.id, decode<wire::FeedPhasors>(message));
    } else if (from.role == Role::estimator && kind_of(message) == wire::FeedStandIn::kind) {
      if (const site::NodeSpec* voter = site_->find_node(from.id); voter != nullptr && devices_)
        devices_->votes().set(from.id, voter->cell, decode<wire::FeedStandIn>(message));
    } else if (is_user(from.role) && kind_of(message) == wire::TapRequest::kind) {
      intake_.taps().on_request(from, decode<wire::TapRequest>(message));
    } else if (from.role >= Role::operator_ && kind_of(message) == wire::PrepareModel::kind) {
      host_.send(from, prepare(now, decode<wire::PrepareModel>(message).name));
    } else if (from.role == Role::administrator && kind_of(message) == wire::SalvagedFrames::kind) {
      const auto salvaged = decode<wire::SalvagedFrames>(message);
      host_.send(from, wire::SalvageAnswer{intake_.saver().take_salvaged(salvaged.records, salvaged.format)});
    } else if (from.role == Role::store && kind_of(message) == wire::StoreAudited::kind) {
      witness_.on_answer(static_cast<NodeId>(from.id), decode<wire::StoreAudited>(message));
    } else if (from.role == Role::store && kind_of(message) == wire::StandInWaits::kind) {
      if (devices_) devices_->note_waiting_stand_ins(decode<wire::StandInWaits>(message));
    } else if (from.role == Role::store && kind_of(message) == wire::NewestOnly::kind) {
      if (devices_) devices_->note_newest_only(decode<wire::NewestOnly>(message));
    } else if (from.role == Role::store) {
      intake_.replicator().on_message(now, from, message);
    }
  }

  void expect(std::span<const node::Peer> senders) override {
    for (const node::Peer sender : senders) {
      if (const Station* station = find(sender.id)) prefetch_object(*station);
      intake_.replicator().expect(static_cast<StationId>(sender.id));
    }
    for (const node::Peer sender : senders) {
      if (const Station* station = find(sender.id)) station->prefetch();
    }
  }

  void on_wake(Instant now) override {
    latest_wake_ = std::max(latest_wake_, now - wake_asked_);
    const Instant sockets_read_through = now - host_.unread_for();
    const Duration devices_behind = devices_ ? devices_->unread_for() : 0us;
    const Instant read_before =
        std::exchange(read_through_, std::min(sockets_read_through, now - devices_behind));
    const Slot before = std::exchange(complete_through_, watermark_.advance(now, read_through_));
    const bool completed = complete_through_ > before;
    for (Slot slot = std::max(before, complete_through_ - rate().per_second); slot < complete_through_;)
      trace::mark(trace::Step::gathered, ++slot);
    if (completed) pacer_.note_completion(now - rate().time_of(complete_through_));
    const Instant next_slot_time = rate().time_of(complete_through_ + 1);
    feed_.send_due(now, complete_through_, completed ? Flush::none : pacer_.flush_at(now, next_slot_time));
    // Frames that have waited in the sockets still count as on time.
    intake_.note_sockets_read(sockets_read_through);
    intake_.replicator().send_due(now);
    const bool was_hurried = std::exchange(awaits_stand_in_, intake_.replicator().is_in_a_hurry(now));
    if (pacer_.is_lull(now, next_slot_time, completed) || intake_.saver().has_pressing_news()) {
      if (host_.loop() != nullptr)
        host_.loop()->flush();  // Frames mustn't wait for a millisecond of receipts.
      do_chores(now);
    }
    // A burst must not overflow the sockets.
    const bool busy = std::exchange(frames_since_wake_, 0) > frames_a_look_max;
    const bool is_held_up =
        read_through_ - read_before < look_while_held_up / 2 && now >= next_slot_time + site_->settings.wait;
    wake_asked_ = std::min(is_held_up ? now + look_while_held_up : pacer_.next_look(now, next_slot_time),
                           now + (busy                              ? 0ms
                                  : intake_.is_under_attack(now)    ? look_under_attack
                                  : awaits_stand_in_ || was_hurried ? look_for_stand_in
                                                                    : Pacer::gap_max));
    if (stations_.empty() && site_->grouping.keeps_links_apart()) wake_asked_ = now + look_with_no_station;
    wake_asked_ = std::min(wake_asked_, intake_.replicator().next_due());
    const bool saves_looks = intake_.saver().tempo().is_cell_overloaded() && !is_held_up &&
                             read_through_ > now - look_while_overloaded / 2;
    if (saves_looks) wake_asked_ = next_look_while_overloaded(now);
    *rests_until_ = saves_looks ? wake_asked_ : Instant{};
    host_.wake_by(wake_asked_);
  }

  void on_site(Instant now, site::SitePtr site) override {
    site_ = std::move(site);
    feed_.on_site(site_);
    intake_.on_site(now, site_);
    read_roster(now);
  }

  [[nodiscard]] nlohmann::json status(Instant now) const override {
    constexpr std::array states{"working", "not saving", "not forwarding", "draining"};
    const Slot current = rate().at_or_before(now);
    nlohmann::json troubles = nlohmann::json::array();
    int awaited = 0;
    std::vector<StationId> heard;
    std::map<AuditHabit, std::vector<StationId>> by_habit;
    for (const auto& station : stations_) {
      const wire::FeedStation described = station->describe(current);
      if (station->is_heard(current)) heard.push_back(station->id);
      if (station->link) by_habit[witness_.habit_of(station->id)].push_back(station->id);
      awaited += described.awaited ? 1 : 0;
      if (described.trouble != estimation::Reason::no_frame) {
        troubles.push_back({{"station", station->id}, {"reason", to_string(described.trouble)}});
      }
    }
    return {{"ready", feed_.reaches_a_cell(now) && intake_.replicator().can_save()},
            {"state", states.at(static_cast<std::size_t>(
                          state(feed_.reaches_a_cell(now), intake_.replicator().can_save())))},
            {"stations", static_cast<int>(stations_heard_)},
            {"station_ids", heard},
            {"stations_without_audits", by_habit[AuditHabit::none]},
            {"stations_witnessed", by_habit[AuditHabit::asks_for_its_word]},
            {"stations_on_time", awaited},
            {"troubled_stations", troubles},
            {"troubled_devices", devices_ ? devices_->troubles() : nlohmann::json::array()},
            {"estimators", feed_.replicas_reached(now)},
            {"releasing", (devices_ && devices_->awaits_a_successor()) || intake_.saver().is_spool_behind() ||
                              (devices_ && devices_->has_second_copies())},
            {"holding", (devices_ && devices_->owes_frames()) || intake_.saver().has_unanswered_backfill()},
            {"spooling", intake_.saver().has_spooled_frames()},
            {"spool_losses", spool_losses()},
            {"spool_bytes", intake_.saver().spool_bytes()},
            {"backlog_bytes", intake_.saver().backlog_bytes()}};
  }

 private:
  [[nodiscard]] SlotRate rate() const { return site_->settings.rate; }

  // One look finds two slots complete. The later one is even, and those are the last to be given up.
  [[nodiscard]] Instant next_look_while_overloaded(Instant now) const {
    const Duration wait = site_->settings.wait;
    const Slot even = (rate().at_or_before(now - wait) | 1) + 1;
    return std::min(rate().time_of(even) + wait + look_while_held_up, now + look_while_overloaded);
  }

  [[nodiscard]] nlohmann::json spool_losses() const {
    nlohmann::json list = nlohmann::json::array();
    for (const auto& [kind, frames] : intake_.saver().spool_losses())
      list.push_back(
          {{"station", kind.first}, {"too_old", kind.second == Loss::too_old}, {"frames", frames}});
    return list;
  }

  // Their files go only once the spool's have their frames. It blocks.
  void take_over_leavings(Instant now) {
    const site::NodeSpec* self = site_->find_node(host_.self());
    if (self == nullptr) return;
    const station::ClockReading clock = surroundings_.read_boot_clock();
    const std::string failure = try_on_disk([&] {
      Leavings leavings = read_leavings(host_.disk(), clock);
      for (const std::string& damage : leavings.damage) log::warn("some held frames are lost: {}", damage);
      const std::set<std::string> unknown = file_leavings(
          leavings,
          {*site_, *self, false, {clock.boot, host_.steady_time(), now}, surroundings_.network->now()},
          [this](const SpoolRecord& record) { intake_.saver().take_left(record); });
      for (const std::string& stream : unknown)
        log::warn("device {}: its held frames stay on the disk, as no model says whose they are", stream);
      const std::vector<std::string> files = std::move(leavings.files);
      devices_->inherit(std::move(leavings));
      if (files.empty() || !intake_.saver().sync_spool() || !unknown.empty()) return;
      for (const std::string& name : files) host_.disk().remove(name);
    });
    if (!failure.empty()) log::warn("what its last process left can't be taken over: {}", failure);
  }

  // One node's word may be outdated, so it counts only while no other takes this concentrator's link.
  void on_dismissal(node::Peer from) {
    if (!linked_nodes_.empty() || std::exchange(is_dismissed_, true)) return;
    log::warn("{} says that this concentrator is banned or revoked, so it leaves its devices to others",
              site::name_of_node(*site_, static_cast<NodeId>(from.id)));
  }

  wire::ModelPrepared prepare(Instant now, const std::string& model) {
    if (host_.loop() == nullptr || !site_->history) return {.is_done = true};
    wire::ModelPrepared answer = devices_->coming().prepare(site_, model);
    for (const auto& station : stations_) {
      if (station->is_heard(rate().at_or_before(now))) answer.delivered.push_back(station->id);
    }
    return answer;
  }

  Station* find(StationId id) { return id < by_id_.size() ? by_id_[id] : nullptr; }

  // Null unless the station is one of this concentrator's.
  Station* admit(StationId id) {
    if (Station* station = find(id)) return station;
    const auto listed = listed_.find(id);
    if (listed == listed_.end()) return nullptr;
    Station* station = stations_.emplace_back(std::make_unique<Station>(id, rate())).get();
    station->signing = listed->second;
    by_id_.resize(std::max<std::size_t>(by_id_.size(), id + 1));
    return by_id_[id] = station;
  }

  // A late frame may be of a station that has since been removed.
  Station& admit_plain(StationId id) {
    listed_.try_emplace(id, grid::Signing::none);
    return *admit(id);
  }

  // A station counts from the moment that a model with it is known, until a moment after the last that has
  // it.
  void read_roster(Instant now) {
    const site::NodeSpec* self = site_->find_node(host_.self());
    draining_ = self == nullptr || self->draining || self->banned;
    const Slot current = rate().at_or_before(now);
    doubted_clock_ = doubts_clock();
    // A clock that nothing has borne out may be far ahead. Only the site's last change is surely past.
    Slot earliest = current;
    if (doubted_clock_ && site_->history && !site_->history->changes.empty())
      earliest = std::min(current, site_->slot_at(site_->history->changes.back()->by.issued));
    const Slot first = earliest - rate().slots_in(PlainDevices::linger);
    roster_ = site_;
    // The models at hand were chosen by that clock too.
    if (site_->history && first < site_->models.front().from_slot) {
      const auto wider = std::make_shared<site::Site>(*site_);
      wider->models = site::Timetable(site_->history->models->versions_from(first, first));
      roster_ = wider;
    }
    listed_.clear();
    for (const site::ModelVersion& version : roster_->models.from(first)) {
      for (const grid::Station& station : version.model->stations) {
        if (self == nullptr || std::ranges::count(station.concentrators, self->name) == 0) continue;
        const grid::Station* today = roster_->models.station_from(station.id, earliest);
        listed_.emplace(station.id, (today != nullptr ? *today : station).signing);
      }
    }
    if (devices_) devices_->set_roster(*roster_, earliest, current);
    roster_read_at_ = current;
    std::erase_if(stations_, [&](const std::unique_ptr<Station>& station) {
      if (listed_.contains(station->id)) {
        station->signing = listed_[station->id];
        return false;
      }
      if (station->link || station->stands_by) host_.disconnect({Role::station, station->id});
      by_id_[station->id] = nullptr;
      feed_.forget(station->id);
      return true;
    });
    watermark_.restart_slot();
  }

  [[nodiscard]] bool doubts_clock() const {
    return !intake_.clock().has_been_sure() && host_.steady_time() - started_ > clock_patience;
  }

  // Whether a model has come near, taken effect or been left behind since the roster was read.
  [[nodiscard]] bool is_roster_stale(Slot current) const {
    const std::array<Slot, 5> offsets{-rate().slots_in(PlainDevices::passed_on_after_a_move),
                                      rate().slots_in(PlainDevices::publishers_lead),
                                      rate().slots_in(PlainDevices::lead), 0,
                                      -rate().slots_in(PlainDevices::linger)};
    return std::ranges::any_of(offsets, [&](Slot offset) {
      return roster_->models.from(roster_read_at_ + offset).size() !=
             roster_->models.from(current + offset).size();
    });
  }

  static void end_link(Station& station, bool stands_by) {
    if (station.link) station.note_gone();
    station.link.reset();
    station.stands_by = stands_by;
  }

  void stand_by(Instant now, Station& station) {
    if (station.link && !station.pay_for_configuration())
      throw Malformed("station {} begins its link anew too often", station.id);
    if (station.link || station.pay_for_extra_frame(1))
      host_.send({Role::station, station.id}, wire::LinkStandby{state_for(station, now)});
    end_link(station, true);
  }

  void on_station_message(Instant now, StationId id, ByteView message) {
    Station* station = admit(id);
    if (station == nullptr) throw Malformed("station {} doesn't list this concentrator", id);
    const std::uint8_t kind = kind_of(message);
    if (kind == wire::LinkHello::kind && !station->link) {
      const std::uint16_t version = decode<wire::LinkHello>(message).version;
      if (version != wire::link_version)
        throw Malformed("station {} speaks version {} of the link", id, version);
      station->link.emplace(host_, id, ++links_made_);
      station->stands_by = false;
      witness_.on_hello(id);
      begin_interval(*station, now);
      station->publish_metrics(host_);
      station->link->send_receipt();
    } else if (!station->link && !station->stands_by) {
      throw Malformed("station {} didn't begin with a hello", id);
    } else if (kind == wire::LinkWish::kind &&
               decode<wire::LinkWish>(message).frames == wire::link_wish_to_stand_by) {
      stand_by(now, *station);
    } else if (station->stands_by) {
      return;  // It was sent before the station knew.
    } else if (kind == wire::LinkProbe::kind) {
      if (station->pay_for_extra_frame(1))
        host_.send_datagram({Role::station, id}, encode(wire::LinkProbe{}));
    } else if (kind == wire::LinkWish::kind) {
      const std::uint16_t frames = decode<wire::LinkWish>(message).frames;
      if (frames == wire::link_offer_of_vouchers) {
        witness_.on_offer(id);
      } else if (frames != wire::link_offer_of_timing) {
        resend_budget_.note_wanted(*station->link, frames);
      } else if (!std::exchange(station->link->asked_for_clock, true)) {
        host_.send({Role::station, id}, wire::LinkClockWanted{now});
      }
    } else if (kind == wire::LinkAudit::kind) {
      if (station->pay_for_extra_frame(1)) witness_.on_audit(*site_, id, decode<wire::LinkAudit>(message));
    } else if (kind == wire::LinkClock::kind) {
      station->link->ages.note_clock(host_.steady_time(), decode<wire::LinkClock>(message).sent);
    } else if (kind == wire::LinkConfiguration::kind) {
      if (!station->pay_for_configuration())
        throw Malformed("station {} changes its configuration too often", id);
      station->link->add_configuration(decode<wire::LinkConfiguration>(message).frame);
    } else if (kind == wire::LinkTimedFrame::kind) {
      const auto timed = decode<wire::LinkTimedFrame>(message);
      on_station_frame(now, *station, timed.frame,
                       station->link->ages.age_of(host_.steady_time(), timed.timing));
    } else {
      const auto frame = decode<wire::LinkFrame>(message);
      on_station_frame(now, *station, frame, station->link->ages.age_of(host_.steady_time(), frame));
    }
  }

  void on_station_frame(Instant now, Station& station, const wire::LinkFrame& frame, const FrameAge& age) {
    if (frame.way == wire::FrameWay::resent) station.link->pace.note_resent();
    if (!station.link->receive(frame)) return;
    const frames::ConfigurationPtr* configuration = station.link->find_configuration(frame.config);
    if (configuration == nullptr) {
      station.note_trouble(estimation::Reason::unknown_configuration, rate().at_or_before(now));
      return;
    }
    if (is_restored_ && station.signing != grid::Signing::none &&
        lost_keys_.must_wait(*site_, intake_.verifier(), station, **configuration, frame))
      return;
    intake_.take(now, station, *configuration, frame.frame, frame.proof, frame.way != wire::FrameWay::resent,
                 age, {.station = station.id, .link = station.link->number(), .sequence = frame.sequence});
    wake_if_complete(now);
  }

  void on_device_frame(const frames::ConfigurationPtr& configuration, ByteView frame,
                       const devices::Arrival& arrival) {
    const Duration held = surroundings_.network->now() - arrival.at;
    const Instant now = host_.loop_time();
    intake_.take(now, admit_plain(configuration->station), configuration, frame, {}, arrival.live,
                 {.least = held, .most = held + arrival.doubt, .archive_only = arrival.may_be_misread},
                 {configuration->station});
    wake_if_complete(now);
  }

  void wake_if_complete(Instant now) {
    ++frames_since_wake_;
    if (watermark_.advance(now, read_through_) != complete_through_) host_.wake_by(now);
  }

  void do_chores(Instant now) {
    intake_.saver().see_to_waiting(now, relinking_.passed(now));
    const auto interval = now.time_since_epoch() / wire::link_receipt_interval;
    const bool ticks = std::exchange(interval_, interval) != interval;
    if (ticks) tick(now);
    if (!intake_.saver().take_news() && !ticks && now < next_report_) return;
    next_report_ = Instant::max();
    const int batch = std::max(static_cast<int>(rate().slots_in(wire::link_receipt_interval)), 1);
    for (const auto& station : stations_) {
      if (!station->link) continue;
      const bool has_credit = station->link->resends.wished && station->link->resends.credit > 0;
      if (!has_credit && !intake_.saver().tempo().answers(station->id, interval)) continue;
      if (station->link->owes_receipt(now, batch)) station->link->send_receipt();
      next_report_ = std::min(next_report_, station->link->report_by());
    }
  }

  void tick(Instant now) {
    const Slot current = rate().at_or_before(now);
    if (is_roster_stale(current) || doubts_clock() != doubted_clock_) read_roster(now);
    for (const auto& station : stations_) prefetch_object(*station);
    if (devices_) tend_devices(now);
    if (interval_ % intervals_a_loss_report == 0) report_losses();
    intake_.taps().tick();
    witness_.tick();
    intake_.review_clock(now, stations_);
    archive::Replicator& replicator = intake_.replicator();
    Tempo& tempo = intake_.saver().tempo();
    const ResendBudget::Load load{intake_.take_late_majority(),    tempo.slowest_save(),
                                  std::exchange(latest_wake_, {}), replicator.backfill_waiting(),
                                  intake_.saver().wants_credit(),  intake_.saver().is_spool_pressed(),
                                  feed_.review_pressure(now),      replicator.backlog_bytes() > 0};
    tempo.end_interval(load.latest_wake, load.live_frames_late, load.pressure);
    replicator.set_patience(tempo.stores_patience());
    shedding_ = tempo.sheds() ? 1 : 0;
    resend_budget_.begin_interval(load, stations_, replicator.can_save());
    replicator.pace_backfill(resend_budget_.pace_of_writes());
    intake_.saver().tick(now, resend_budget_.spool_credit());
    std::vector<wire::FeedStation> heard;
    heard.reserve(stations_.size());
    std::vector<Duration> leads;
    leads.reserve(stations_.size());
    const Instant steady_zero = now - host_.steady_time();
    for (const auto& station : stations_) {
      begin_interval(*station, now);
      if ((interval_ + station->id) % intervals_a_metrics_update == 0) station->publish_metrics(host_);
      if (!station->is_heard(current)) continue;
      heard.push_back(station->describe(current));
      if (station->clock) leads.push_back(-station->clock->last_lateness(steady_zero));
    }
    stations_heard_ = static_cast<double>(heard.size());
    backlog_bytes_ = static_cast<double>(intake_.saver().backlog_bytes());
    spool_bytes_ = static_cast<double>(intake_.saver().spool_bytes());
    feed_.set_stations(heard);
    feed_.tell_lead(std::move(leads));
  }

  void tend_devices(Instant now) {
    const PlainDevices::Reach reach{feed_.reaches_a_cell(now), intake_.replicator().can_save(),
                                    feed_.replicas_reached(now) > 0, is_dismissed_,
                                    intake_.saver().is_spool_full()};
    devices_->tick(now, reach);
    const auto tell_stores = [this](const auto& word) {
      for (const NodeId store : site_->nodes_with(Role::store)) host_.send({Role::store, store}, word);
    };
    if (const auto word = devices_->take_word_for_stores(reach)) tell_stores(*word);
    std::ranges::for_each(devices_->take_words_for_stand_ins(), tell_stores);
  }

  void report_losses() {
    for (const auto& [station, lost] : intake_.saver().take_losses())
      log::warn("station {}: {} frames could not be saved from here, and a plain device can't resend",
                station, lost);
  }

  void begin_interval(Station& station, Instant now) {
    station.top_up(station.link ? station.link->resends.credit : 0);
    if (station.link) station.link->begin_interval(state_for(station, now));
  }

  [[nodiscard]] ConcentratorState state_for(const Station& station, Instant now) {
    return state(
        feed_.reaches_a_cell_of(station.id, now),
        intake_.replicator().can_save(station.id) && !intake_.saver().tempo().is_behind_with_saving());
  }

  [[nodiscard]] ConcentratorState state(bool forwarding, bool saving) const {
    if (draining_) return ConcentratorState::draining;
    if (!forwarding) return ConcentratorState::not_forwarding;
    return saving ? ConcentratorState::working : ConcentratorState::not_saving;
  }

  node::Host& host_;
  Surroundings surroundings_;  // With no network, it reads no plain devices.
  site::SitePtr site_;
  bool is_restored_ = site::restored_at(*site_).has_value();
  LostKeys lost_keys_;
  std::unordered_map<StationId, grid::Signing> listed_;  // The stations that list this concentrator,
  Stations stations_;                                    // and those of them that have been heard from.
  std::vector<Station*> by_id_;
  site::SitePtr roster_;  // The site, with every model that may be in force.
  Slot roster_read_at_ = 0;
  bool doubted_clock_ = false;  // Then.
  Duration started_{};
  bool draining_ = false;
  std::set<node::Peer> linked_nodes_;  // Estimators and stores.
  bool is_dismissed_ = false;

  CellFeeds feed_;
  Intake intake_;
  Witness witness_{host_};
  std::optional<PlainDevices> devices_;
  Watermark watermark_;
  Pacer pacer_;
  Instant read_through_;       // All frames that had come by then have been taken in.
  Slot complete_through_ = 0;  // As last given to the feed.

  int frames_since_wake_ = 0;
  bool awaits_stand_in_ = false;
  std::uint64_t links_made_ = 0;
  std::int64_t interval_ = 0;  // Of the last tick.
  // A new link is sent configurations and recent slots. As a partition heals, every concentrator sends those
  // at once, and double traffic to the stores on top of them would crowd out live datagrams.
  archive::Deadline relinking_;
  ResendBudget resend_budget_;
  Instant next_report_ = Instant::max();  // The earliest that any link owes a receipt.
  Instant wake_asked_;
  std::shared_ptr<Instant> rests_until_ =
      std::make_shared<Instant>();  // Even from its sockets. The loop has it too.
  Duration latest_wake_{};          // In this receipt interval.

  node::Metric &stations_heard_, &backlog_bytes_, &spool_bytes_, &shedding_;
};

}  // namespace

std::unique_ptr<node::Node> make_node(node::Host& host, site::SitePtr site) {
  return make_node_with_sockets(host, std::move(site), nullptr);
}

std::unique_ptr<node::Node> make_node_with_sockets(node::Host& host, site::SitePtr site,
                                                   devices::KeptSockets* kept) {
  if (host.loop() == nullptr) return make_node_in(host, std::move(site), {});
  return make_node_in(host, std::move(site),
                      {std::make_unique<devices::SocketNetwork>(*host.loop()), agent::read_boot_clock,
                       free_memory_bytes, kept});
}

std::unique_ptr<node::Node> make_node_in(node::Host& host, site::SitePtr site, Surroundings surroundings) {
  return std::make_unique<Concentrator>(host, std::move(site), std::move(surroundings));
}

}  // namespace meridian::concentrator
