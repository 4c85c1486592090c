#include "changes/keeper.hpp"

#include <algorithm>
#include <list>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/log.hpp"
#include "base/version.hpp"
#include "changes/canvass.hpp"
#include "changes/change_lease.hpp"
#include "changes/confirmation.hpp"
#include "changes/cut_off.hpp"
#include "changes/disk_probe.hpp"
#include "changes/exchange.hpp"
#include "changes/leave.hpp"
#include "changes/quorum.hpp"
#include "changes/roll.hpp"
#include "changes/waiting_role.hpp"
#include "site/cell_view.hpp"
#include "site/config_file.hpp"
#include "site/history/history.hpp"
#include "site/history/rivals.hpp"
#include "site/retention.hpp"
#include "site/secrets.hpp"

namespace meridian::changes {
namespace {

using node::Peer;

constexpr std::size_t submissions_max = 16;
// How long a starting estimator that has heard from enough nodes waits for the rest. Enough is enough
// unless a second machine has lost its disk too.
constexpr Duration wait_for_all = 400ms;
constexpr Duration pause_after_failed_build = 5s;

bool is_at(const site::NodeSpec* node, const site::NodeSpec& place) {
  return node != nullptr && node->host == place.host && node->link_port == place.link_port &&
         node->machine == place.machine;
}

Instant first_expiry_of_tokens(const site::Site& site) {
  Instant first = Instant::max();
  for (const auto& [name, token] : site.history->tokens) first = std::min(first, token.expires);
  return first == Instant::max() ? Instant{} : first;
}

struct Built {
  site::SitePtr site;
  site::SitePtr view;  // What the role runs on.
};

Built with_view(site::SitePtr site, const site::NodeSpec& self, const site::SitePtr& view_before) {
  site::SitePtr view =
      self.role == Role::estimator ? site::view_of_cell(*site, self.cell, view_before.get()) : site;
  return {std::move(site), std::move(view)};
}

class Keeper final : public node::Node {
 public:
  Keeper(node::Host& host, site::SitePtr site, RoleMaker make_role, ProcessHooks hooks)
      : host_(host),
        site_(std::move(site)),
        self_(*site_->find_node(host.self())),
        make_role_(std::move(make_role)),
        hooks_(std::move(hooks)),
        builder_(host.make_worker("site", 1, node::Priority::normal)),
        disk_worker_(host.make_worker("site-disk", 1, node::Priority::normal)),
        count_metric_(host.metric(node::MetricType::gauge, "meridian_site_changes", "Site changes in force")),
        token_metric_(host.metric(node::MetricType::gauge, "meridian_token_expiry_timestamp_seconds",
                                  "When the first token expires; 0 if none will")),
        role_(host),
        cut_off_(host, disk_worker_, std::bind_front(&Keeper::on_message, this)),
        recall_(host, self_),
        leave_(host, recall_),
        confirmation_(host),
        roll_(host),
        intents_(
            host, disk_worker_,
            [this](const Digest& id) { return exchange_.has_saved(id) || site::is_overruled(*site_, id); }),
        lease_(host, intents_),
        exchange_(host, self_.role, disk_worker_,
                  {.is_authentic = [this](const site::Change& change) { return is_authentic(change); },
                   .on_received = [this](site::ChangePtr change) { unapplied_.push_back(std::move(change)); },
                   .on_saved = [this](NodeId holder, const Digest& id) { on_saved(holder, id); },
                   .on_progress = [this](Instant now) { advance(now); },
                   .is_current = [this] { return is_in_touch(); }}) {
    if (!site_->secrets) authority_ = site::read_authorities(site_->folder);
  }

  void on_start(Instant now) override {
    started_ = built_at_ = now;
    if (self_.role == Role::store) intents_.load();
    const auto bundled = site_->history ? site_->history->changes : std::vector<site::ChangePtr>{};
    site::SitePtr current = site::apply_changes(site_, exchange_.load(bundled, now), now);
    // A bundle may have revocations under an authority that only the lost site had. Nobody else can check
    // them.
    if (auto known = current->history->lost_revocations;
        std::erase_if(known, [this](const site::ChangePtr& one) { return !is_authentic(*one); }) > 0) {
      std::ranges::copy(current->history->changes, std::back_inserter(known));
      current = site::apply_changes(current->history->origin, known, now);
    }
    if (self_.role == Role::store)
      current = site::keep_lengthened_retention(std::move(current), host_.disk());
    if (exchange_.is_blank()) recall_.note_blank_start();
    for (const site::ChangePtr& change : current->history->changes) exchange_.add(change);
    for (const site::ChangePtr& change : current->history->lost_revocations) exchange_.add(change);
    adopt(now, with_view(std::move(current), self_, nullptr));
    advance(now);
  }

  void on_link_up(Instant now, Peer peer) override {
    if (const Identity* station = peer.role == Role::station ? host_.identity_of(peer) : nullptr)
      station_serials_[peer.id] = station->serial;
    recall_.forget(peer);
    leave_.forget(peer);
    roll_.forget(peer);
    exchange_.on_link_up(peer);
    canvass_.forget(peer);
    role_.on_link_up(now, peer);
  }

  void on_link_down(Instant now, Peer peer) override {
    if (peer.role == Role::station) station_serials_.erase(peer.id);
    recall_.forget(peer);
    leave_.forget(peer);
    roll_.forget(peer);
    exchange_.on_link_down(peer);
    role_.on_link_down(now, peer);
    cut_off_.forget(peer);
    if (!is_source(peer.role)) return;
    note_links();
    advance(now);
  }

  void on_message(Instant now, Peer from, ByteView message) override {
    const std::uint8_t kind = kind_of(message);
    if (is_user(from.role) && is_for_readers(kind) && !cut_off_.admits(from, message)) return;
    if (!is_change_message(kind)) return role_.on_message(now, from, message);
    if (kind == Submit::kind) {
      on_submit(now, from, decode<Submit>(message).record, "", {});
    } else if (kind == SubmitInFull::kind) {
      const auto submit = decode<SubmitInFull>(message);
      on_submit(now, from, submit.record, submit.serial, submit.basis);
    } else if (kind == RollCall::kind && is_source(from.role) && is_source(self_.role)) {
      host_.send(from, lease_.answer(from.id, decode<RollCall>(message)));
    } else if (kind == RollAnswer::kind && is_source(from.role)) {
      const auto answer = decode<RollAnswer>(message);
      roll_.on_answer(from, answer);
      lease_.on_answer(*site_, from.id, answer);
    } else if (kind == LeaveRequest::kind && from.role == Role::store && self_.role == Role::store) {
      const auto request = decode<LeaveRequest>(message);
      if (leave_.grants(request, *site_)) host_.send(from, LeaveGrant{request.asked_at});
    } else if (kind == LeaveGrant::kind && from.role == Role::store && self_.role == Role::store) {
      leave_.on_grant(from, decode<LeaveGrant>(message));
    } else if (kind == LeaveShareRequest::kind && from.role == Role::store && self_.role == Role::store) {
      if (const auto share = leave_.share(decode<LeaveShareRequest>(message))) host_.send(from, *share);
    } else if (kind == LeaveShare::kind && from.role == Role::store && self_.role == Role::store) {
      leave_.on_share(decode<LeaveShare>(message));
    } else if (kind == GroupsHolding::kind && is_source(from.role) && is_source(self_.role)) {
      canvass_.on_message(from, decode<GroupsHolding>(message));
    } else if (kind == RecallNotice::kind && is_source(from.role)) {
      recall_.on_notice(from, decode<RecallNotice>(message));
    } else if (kind == ModelCheck::kind && from.role == Role::estimator && self_.role == Role::store) {
      confirm(now, from, decode<ModelCheck>(message));
    } else if (kind == ModelCheck::kind && from.role == Role::store && self_.role == Role::estimator) {
      on_confirmed(from, decode<ModelCheck>(message));
    } else if (kind == DiskProbe::kind && from.role >= Role::operator_) {
      probe_disk(from);
    } else if (kind == RestartRequest::kind && from.role == Role::administrator) {
      log::info("restarting, as an administrator asks");
      if (hooks_.restart) hooks_.restart();
    } else if (kind == RetireRequest::kind && from.role == Role::administrator) {
      retire();
    } else if (!exchange_.on_message(now, from, message)) {
      throw Malformed("its role may not send a message of kind {:#x}", kind);
    }
    if (kind == Summary::kind || kind == Holdings::kind) note_links();
    // A summary doesn't say what its sender saved while the link was down.
    if (kind == Summary::kind && !submissions_.empty()) host_.send(from, ListRequest{});
    advance(now);
  }

  void on_stop() override {
    if (role_.started() != nullptr) role_.started()->on_stop();
  }

  void expect(std::span<const Peer> senders) override {
    if (role_.started() != nullptr) role_.started()->expect(senders);
  }

  void on_wake(Instant now) override {
    if (role_.started() != nullptr) role_.started()->on_wake(now);
    exchange_.on_wake(now);
    advance(now);
  }

  void on_site(Instant now, site::SitePtr site) override {
    adopt(now, with_view(site->history ? std::move(site) : site::apply_changes(site, {}, now), self_, view_));
  }

  [[nodiscard]] nlohmann::json status(Instant now) const override {
    nlohmann::json answer =
        role_.started() != nullptr
            ? role_.started()->status(now)
            : nlohmann::json{{"ready", false},
                             {"waiting_for", awaits_upgrade() ? "`meridian upgrade`"
                                             : view_ && view_->models.empty()
                                                 ? "a model that is cut for its cell"
                                                 : "other nodes, to learn the current model"}};
    const site::Site& origin = *site_->history->origin;
    answer["started"] = format_time(started_);
    answer["version"] = version();
    answer["older_up"] = hooks_.has_older_supervisor && hooks_.has_older_supervisor();
    answer["machine_id"] = hooks_.machine_id;
    answer["authorities"] = site::authorities_fingerprint(*site_);
    if (self_.role != Role::gateway) answer["mac_secret"] = site::mac_secrets_fingerprint(*site_, self_.role);
    for (const auto& [station, serial] : station_serials_) answer[station_serials_key].push_back(serial);
    if (!exchange_.read_failure().empty()) answer["unread_change"] = exchange_.read_failure();
    answer["data"] = site_->data_folder(self_).string();
    answer["site"] = {
        {"changes", site_->history->changes.size()},
        {"unsaved", exchange_.unsaved_count()},
        {"upgraded", site_->release == site::Release::current},
        {"current", is_in_touch()},
        {"suspended", site_->history->is_suspended},
        {"sure", recall_.is_sure()},
        {"digest", site::abbreviate(exchange_.digest())},
        {"settings", site::abbreviate(site::digest_of(origin.settings))},
        {"first_model", site::abbreviate(origin.models.front().model->hash)},
        {"model", site::abbreviate(site_->ready_model_at(origin.settings.rate.nearest(now))->hash)}};
    return answer;
  }

 private:
  struct Submission {
    Peer from;
    site::ChangePtr change;
    Instant since;
    Duration steady_since{};
    std::string user_serial;  // If a gateway signed it, and said.
    std::optional<std::vector<Digest>> basis;
    enum { waiting, judging, announcing, spreading } stage = waiting;
    site::SitePtr judged_on;
    Built judged;  // While its intent is being noted.
    std::set<NodeId> holders;
    std::optional<std::uint64_t> round;  // Of the canvass.
    std::optional<Duration> saved_at;    // By steady time. It may lie ahead.
    std::optional<Outcome> refusal;
  };

  [[nodiscard]] bool is_authentic(const site::Change& change) {
    if (!authority_ || site::is_authentic(change, *authority_)) return true;
    try {
      authority_ = site::read_authorities(site_->folder);  // The bundle may have gained one.
    } catch (const Error& error) {
      log::warn("{}", error.what());
    }
    return site::is_authentic(change, *authority_);
  }

  [[nodiscard]] bool is_in_touch() const {
    return !exchange_.compared().empty() && !exchange_.is_fetching() &&
           includes_a_holder(*site_, self_, exchange_.compared());
  }

  // A gateway may be cut off along with its machine or its zone, and stops at once. The others wait out a
  // restart of their peers, for as long as they have any link.
  void note_links() {
    // A store counts itself here. It takes faults on three machines for that to miss a change.
    std::set<node::Peer> heard = exchange_.compared();
    if (self_.role == Role::store) heard.insert({Role::store, self_.id});
    const bool hears_a_holder = includes_a_holder(*site_, self_, heard);
    const bool hears_any = !exchange_.compared().empty() || !exchange_.blank_peers().empty();
    cut_off_.note_in_touch(self_.role == Role::gateway ? hears_a_holder : hears_any, hears_a_holder);
  }

  // Whether a user's request is for data. A gateway's subscribers must still get their skips.
  [[nodiscard]] bool is_for_readers(std::uint8_t kind) const {
    return kind == PieceRequest::kind ||
           (!is_change_message(kind) && (self_.role == Role::concentrator || self_.role == Role::store));
  }

  void vouch_if_able() {
    if ((!exchange_.is_blank() && exchange_.blank_peers().empty()) || exchange_.is_fetching()) return;
    std::set<Peer> blank = exchange_.blank_peers();
    if (exchange_.is_blank()) blank.insert({self_.role, self_.id});
    std::set<Peer> heard = founders_among(*site_, blank);
    heard.erase({self_.role, self_.id});
    heard.insert(exchange_.compared().begin(), exchange_.compared().end());
    if (!includes_a_holder(*site_, self_, heard)) return;
    exchange_.vouch();
    note_links();
  }

  // A site keeps at hand only the models from about the time that it was built at, and a clock that had been
  // compared with no other may have been far ahead then.
  [[nodiscard]] bool lacks_present_model(Instant now) const {
    return now < built_at_ && site_->slot_at(now) < site_->models.front().from_slot;
  }

  // A concentrator's links follow from all the models at hand, so they would otherwise outlast a model that
  // has been replaced, and only at the nodes that haven't restarted since.
  [[nodiscard]] bool keeps_links_for_a_past_model(Instant now) const {
    if (site_->outlets.empty() || site_->models.size() < 2) return false;
    const Slot replaced_at = std::next(site_->models.begin())->from_slot;
    const auto is_past_at = [&](Instant time) {
      return site_->slot_at(time - site::models_kept_for) > replaced_at;
    };
    return is_past_at(now) && !is_past_at(built_at_);
  }

  void advance(Instant now) {
    if (retired_) return;
    vouch_if_able();
    cut_off_.advance(now);
    if (!building_ && (!unapplied_.empty() || lacks_present_model(now) || keeps_links_for_a_past_model(now)))
      rebuild(now);
    if (has_applied_all()) recall_.advance(*site_, exchange_.compared());
    if (self_.role == Role::store && role_.started() != nullptr) seek_leave(now);
    if (self_.role == Role::estimator) seek_confirmation(now);
    canvass_.advance(now, *site_);
    const bool has_work = role_.started() == nullptr || !submissions_.empty();
    if (!has_work) return;
    const bool current = !building_ && unapplied_.empty() && is_in_touch();
    if (role_.started() == nullptr) consider_starting(now, current);
    if (std::ranges::any_of(submissions_, needs_floor)) {
      const auto first = std::ranges::find(submissions_, Submission::announcing, &Submission::stage);
      lease_.seek(now, *site_, exchange_.compared(),
                  first == submissions_.end() ? std::nullopt : std::optional(first->change->id));
    }
    if (current) judge_next(now);
    answer_submissions(now);
  }

  // Whether site_ has every change that any linked node has told of.
  [[nodiscard]] bool has_applied_all() const { return unapplied_.empty() && !exchange_.is_fetching(); }

  // The first slot at which a change that this node holds, but has yet to apply, alters the model.
  [[nodiscard]] Slot first_unapplied_slot() const {
    Slot first = std::numeric_limits<Slot>::max();
    for (const site::ChangePtr& change : unapplied_) {
      for (const site::Action& action : change->actions)
        first = std::min(first, site::effective_slot(action).value_or(first));
    }
    return first;
  }

  void confirm(Instant now, node::Peer estimator, ModelCheck check) {
    if (!recall_.is_sure() || check.slot >= first_unapplied_slot() || !agrees_with(*site_, check)) return;
    check.reports = role_.started() != nullptr ? role_.started()->seal_reports(now) : node::ReportsSeal{};
    host_.send(estimator, check);
  }

  void on_confirmed(node::Peer store, const ModelCheck& check) {
    confirmation_.on_agreement(*site_, store, check);
    if (role_.started() != nullptr) role_.started()->on_reports_seal(store, check.reports);
  }

  void seek_confirmation(Instant now) {
    confirmation_.ask(now, *site_, exchange_.compared());
    if (role_.started() != nullptr)
      role_.started()->on_models_confirmed(std::min(confirmation_.last_slot(), first_unapplied_slot() - 1));
  }

  void seek_leave(Instant now) {
    leave_.ask(now, *site_, exchange_.compared());
    if (building_ || !has_applied_all()) return;
    if (const auto until = leave_.take(*site_)) role_.started()->on_leave_to_delete(*until);
  }

  // Stored frames are read by whether they came before the upgrade to 0.5, so none is stored until then.
  [[nodiscard]] bool awaits_upgrade() const { return site_->release < site::Release::v0_5; }

  void consider_starting(Instant now, bool current) {
    if (awaits_upgrade()) return;
    if (self_.role == Role::estimator) {
      if (!current || view_->models.empty()) return;
      const bool heard_all = std::ranges::count_if(view_->nodes, [&](const site::NodeSpec& node) {
                               return (node.role == Role::estimator || node.role == Role::store) &&
                                      !exchange_.compared().contains({node.role, node.id});
                             }) <= 1;
      if (!heard_all && now >= started_ && now < started_ + wait_for_all)
        return host_.wake_by(started_ + wait_for_all);
    }
    std::unique_ptr<node::Node> role = make_role_(host_, view_);
    if (self_.role == Role::estimator) role->on_models_confirmed(confirmation_.last_slot());
    role_.start(now, std::move(role));
  }

  // Building a model takes milliseconds, so every new site is made on the worker.
  void build(std::function<site::SitePtr()> make,
             std::function<void(Instant, Built, const std::string&)> done) {
    building_ = true;
    const auto result = std::make_shared<std::pair<Built, std::string>>();
    builder_.submit(
        [make = std::move(make), self = self_, before = view_, result] {
          try {
            result->first = with_view(make(), self, before);
          } catch (const Error& error) {
            result->second = error.what();
          }
        },
        [this, done = std::move(done), result](Instant now) {
          building_ = false;
          done(now, std::move(result->first), result->second);
          advance(now);
        });
  }

  void rebuild(Instant now) {
    if (build_again_at_ && now < *build_again_at_) return host_.wake_by(*build_again_at_);
    built_at_ = now;
    build([site = site_, more = unapplied_, now] { return site::apply_changes(site, more, now); },
          [this, count = std::ssize(unapplied_)](Instant then, Built next, const std::string& failure) {
            if (next.site) {
              unapplied_.erase(unapplied_.begin(), unapplied_.begin() + count);
              return adopt(then, std::move(next));
            }
            log::warn("can't apply the site's changes, perhaps because a newer Meridian made them: {}",
                      failure);
            build_again_at_ = then + pause_after_failed_build;
          });
  }

  void retire() {
    if (std::exchange(retired_, true)) return;
    log::warn("this node has been removed from the site, or replaced");
    if (hooks_.retire) hooks_.retire();
  }

  void adopt(Instant now, Built next) {
    if (!is_at(next.site->find_node(self_.id), self_)) {
      if (!site_->history) site_ = site::apply_changes(site_, {}, now);
      return retire();
    }
    Built old{std::exchange(site_, std::move(next.site)), std::exchange(view_, std::move(next.view))};
    count_metric_ = static_cast<double>(site_->history->changes.size());
    token_metric_ = to_seconds(first_expiry_of_tokens(*site_).time_since_epoch());
    host_.adopt_site(site_);
    note_links();
    if (role_.started() != nullptr && !view_->models.empty()) role_.started()->on_site(now, view_);
    // Freeing a model takes milliseconds too.
    if (old.view) builder_.submit([old = std::move(old)]() mutable { old = {}; }, {});
  }

  void on_submit(Instant now, Peer from, ByteView record, const std::string& user_serial,
                 std::optional<std::vector<Digest>> basis) {
    if (!is_user(from.role)) throw Malformed("it may not submit a change here");
    const auto change = std::make_shared<site::Change>(Bytes(record.begin(), record.end()));
    const Identity* sender = host_.identity_of(from);
    site::Fault fault = site::fault_in_permission(*change);
    // Before the signature, so that a viewer can't make this thread check one.
    const Identity& signer = change->by.signer;
    if (!fault && sender != nullptr && (sender->serial != signer.serial || sender->role != signer.role)) {
      fault = "only its signer may submit a change";
    }
    if (!fault && !is_authentic(*change)) fault = "the change's signature is wrong";
    if (fault) {
      host_.send(from, Outcome{change->id, Result::refused, *fault});
    } else if (!is_source(self_.role)) {
      take_revocation(from, change);
    } else if (site::must_be_judged_in_turn(*change) && !can_take_the_floor(*site_, self_)) {
      host_.send(from, Outcome{change->id, Result::unavailable, "only the first group judges such a change"});
    } else if (submissions_.size() == submissions_max) {
      host_.send(from, Outcome{change->id, Result::unavailable, "too many changes are under way"});
    } else {
      submissions_.push_back({from, change, now, host_.steady_time(), user_serial, std::move(basis)});
    }
  }

  // A banned concentrator has no link by which to learn of one, or of its ban. It passes nothing on, and the
  // sender's own credential has been checked at its link.
  void take_revocation(Peer from, const site::ChangePtr& change) {
    if (!(only_revokes(*change) || only_bans(*change, self_.name)) || is_in_touch())
      throw Malformed("it may not submit a change here");
    exchange_.add(change);
    unapplied_.push_back(change);
    host_.send(from, Outcome{change->id, Result::unconfirmed, "a concentrator can't tell what is saved"});
  }

  static bool needs_floor(const Submission& submission) {
    return site::must_be_judged_in_turn(*submission.change);
  }

  static std::string words_for_rival(const site::Change& rival) {
    return fmt::format("{} made the change {} at the same time", rival.by.user, site::abbreviate(rival.id));
  }

  // Nothing unless a stranded change must be overruled first, or the submission overrules one that isn't.
  // Call it only with the lease, and with all applied that the stores have told of.
  [[nodiscard]] std::optional<Outcome> doubt_over(const Submission& submission) const {
    const Digest& own = submission.change->id;
    const bool is_taken = submission.stage == Submission::spreading;
    std::set<std::string, std::less<>> stranded;
    for (const Digest& id : lease_.noted_intents()) {
      if (id != own && !exchange_.has(id) && !site::is_overruled(*site_, id)) stranded.insert(to_hex(id));
    }
    if (const auto target = site::overruled_by(*submission.change)) {
      if (is_taken || stranded.contains(*target)) return {};
      return Outcome{own, Result::refused, "only a change that is stranded can be overruled"};
    }
    if (stranded.empty()) return {};
    if (submission.basis) return Outcome{own, Result::in_doubt, *stranded.begin()};
    return Outcome{own, is_taken ? Result::unconfirmed : Result::refused,
                   "an earlier change was left with a lost node, and only a newer Meridian can overrule it"};
  }

  // Only a node that is in touch judges, so one that is cut off can't let a revoked credential in.
  void judge_next(Instant now) {
    const auto announced = std::ranges::find(submissions_, Submission::announcing, &Submission::stage);
    if (announced != submissions_.end()) take_once_noted(now, *announced);
    for (Submission& submission : submissions_) {
      if (submission.stage != Submission::waiting || submission.refusal) continue;
      if (exchange_.has(submission.change->id)) {
        submission.stage = Submission::spreading;
        exchange_.recount(submission.change->id);
        continue;
      }
      if (needs_floor(submission)) {
        const std::optional<Duration> since = lease_.held_since(*site_);
        if (!since || std::ranges::count(submissions_, Submission::announcing, &Submission::stage) > 0)
          continue;
        submission.steady_since = std::max(submission.steady_since, *since);
      }
      if (!roll_.has_heard_since(now, submission.steady_since, *site_, self_, exchange_.compared())) continue;
      if (submission.basis && std::ranges::any_of(*submission.basis, [&](const Digest& id) {
            return site::is_overruled(*site_, id);
          })) {
        submission.refusal = Outcome{submission.change->id, Result::overtaken,
                                     "it rests on a change that was never saved; run this again"};
        continue;
      }
      if (const site::ChangePtr rival = site::find_rival(*site_, *submission.change, submission.basis)) {
        submission.refusal =
            Outcome{submission.change->id, submission.basis ? Result::overtaken : Result::refused,
                    words_for_rival(*rival) + ", and that came first; run this again"};
        continue;
      }
      if (needs_floor(submission)) submission.refusal = doubt_over(submission);
      if (submission.refusal) continue;
      submission.stage = Submission::judging;
      submission.judged_on = site_;
      return build(
          [site = site_, change = submission.change, serial = submission.user_serial, now] {
            if (!site::is_in_force(*site, {change->by.user_role, change->by.user, serial}, now))
              throw Error("the credential of {} is revoked", change->by.user);
            return site::admit_change(site, change, now);
          },
          [this, &submission](Instant then, Built next, const std::string& reason) {
            on_judged(then, submission, std::move(next), reason);
          });
    }
  }

  void on_judged(Instant now, Submission& submission, Built next, const std::string& reason) {
    const site::ChangePtr change = submission.change;
    // A node that the change cuts off couldn't pass it on.
    const auto revokes_this_node = [&](const site::Action& action) {
      const auto* revocation = std::get_if<site::RevokeCertificate>(&action);
      return revocation != nullptr && revocation->holder.name == self_.name;
    };
    if (!next.site || !is_at(next.site->find_node(self_.id), self_) ||
        std::ranges::any_of(change->actions, revokes_this_node)) {
      host_.send(submission.from,
                 next.site ? Outcome{change->id, Result::unavailable, "the change would cut this node off"}
                           : Outcome{change->id, Result::refused, reason});
      submissions_.remove_if([&](const Submission& other) { return &other == &submission; });
      return;
    }
    if (!needs_floor(submission)) return take(now, submission, std::move(next));
    submission.stage = Submission::announcing;
    submission.judged = std::move(next);
  }

  void take_once_noted(Instant now, Submission& submission) {
    // Another node may have had the lease meanwhile, or a switching may have come.
    if (lease_.held_since(*site_).value_or(Duration::max()) > submission.steady_since ||
        submission.judged_on != site_) {
      submission.stage = Submission::waiting;
    } else if (lease_.is_held(*site_, submission.change->id)) {
      take(now, submission, std::move(submission.judged));
    }
  }

  void take(Instant now, Submission& submission, Built next) {
    const site::ChangePtr change = submission.change;
    log::info("took the change {} from {}", site::abbreviate(change->id), change->by.signer.name);
    submission.stage = Submission::spreading;
    exchange_.has(change->id) ? exchange_.recount(change->id) : exchange_.add(change);
    adopt(now, std::move(next));
  }

  void on_saved(NodeId holder, const Digest& id) {
    canvass_.on_saved(holder, id);
    for (Submission& submission : submissions_) {
      if (submission.change->id == id) submission.holders.insert(holder);
    }
  }

  // Whether it would know of an overruling. A store that the change adds may not be running yet.
  [[nodiscard]] bool knows_every_intent(const Submission& submission) const {
    return !building_ && has_applied_all() &&
           (lease_.is_held(*site_) || (submission.judged_on && lease_.is_held(*submission.judged_on)));
  }

  // A rival can still be there if a node of an older release took it.
  [[nodiscard]] Outcome final_outcome_of(const Submission& submission) const {
    const Digest& id = submission.change->id;
    if (const auto found = site_->history->void_changes.find(id); found != site_->history->void_changes.end())
      return {id, Result::refused, found->second};
    if (const site::ChangePtr rival = site::find_earlier_rival(*site_, *submission.change, submission.basis))
      return {id, Result::unconfirmed, words_for_rival(*rival) + ", and one may have undone the other"};
    if (const auto doubt = needs_floor(submission) ? doubt_over(submission) : std::nullopt) return *doubt;
    return {id, Result::saved, ""};
  }

  site::Fault count_holders(Submission& submission, Instant now) {
    if (site_->grouping.groups.size() <= 1)
      return shortfall_of(*site_, submission.holders, exchange_.compared());
    if (submission.stage == Submission::spreading && !submission.round) {
      submission.round = canvass_.begin(submission.change->id);
      canvass_.advance(now, *site_);
    }
    return canvass_.shortfall(*site_, submission.round);
  }

  std::optional<Outcome> outcome_of(Submission& submission, Instant now) {
    const Digest& id = submission.change->id;
    if (submission.refusal) return submission.refusal;
    const bool keeps_data =
        submission.change->has_any<site::SetHold, site::SetRetention, site::SetKindRetention>();
    site::Fault shortfall = count_holders(submission, now);
    if (!shortfall && needs_floor(submission) && !knows_every_intent(submission))
      shortfall = "too few stores confirm that it stands";
    if (submission.stage == Submission::spreading && !shortfall && !submission.saved_at)
      submission.saved_at = host_.steady_time() + (keeps_data ? leave_wait : 0s);
    if (submission.saved_at) {
      const Duration left = *submission.saved_at - host_.steady_time();
      if (left <= 0s) return final_outcome_of(submission);
      host_.wake_by(now + left);
      return {};
    }
    if (submission.stage == Submission::judging ||
        std::chrono::abs(now - submission.since) < submission_patience)
      return {};
    if (submission.stage == Submission::waiting)
      return Outcome{id, Result::unavailable, "it is in touch with too few nodes"};
    if (submission.stage == Submission::announcing)
      return Outcome{id, Result::unavailable, "too few stores can write to their disks"};
    return Outcome{id, Result::unconfirmed, shortfall.value_or("")};
  }

  void answer_submissions(Instant now) {
    submissions_.remove_if([&](Submission& submission) {
      const auto outcome = outcome_of(submission, now);
      if (outcome) host_.send(submission.from, *outcome);
      if (!outcome && submission.stage != Submission::judging && !submission.saved_at)
        host_.wake_by(submission.since + submission_patience);
      return outcome.has_value();
    });
  }

  void probe_disk(Peer from) {
    if (std::exchange(probing_, true)) {
      host_.send(from, DiskReport{.failure = "an earlier probe has not finished"});
      return;
    }
    const auto report = std::make_shared<DiskReport>();
    disk_worker_.submit(
        [&disk = host_.disk(), clock = hooks_.steady_clock, report] { *report = measure_disk(disk, clock); },
        [this, from, report](Instant) {
          probing_ = false;
          host_.send(from, *report);
        });
  }

  node::Host& host_;
  site::SitePtr site_;
  site::SitePtr view_;
  const site::NodeSpec self_;
  RoleMaker make_role_;
  ProcessHooks hooks_;
  node::Worker& builder_;
  node::Worker& disk_worker_;
  node::Metric& count_metric_;
  node::Metric& token_metric_;
  std::optional<trust::Verifier> authority_;
  WaitingRole role_;
  CutOff cut_off_;
  Recall recall_;
  LeaveSeeker leave_;
  Confirmation confirmation_;
  Roll roll_;
  Intents intents_;
  ChangeLease lease_;
  Exchange exchange_;
  Canvass canvass_{host_, self_, exchange_};
  Instant started_;
  Instant built_at_;
  std::map<decltype(Peer::id), std::string> station_serials_;
  std::vector<site::ChangePtr> unapplied_;
  std::optional<Instant> build_again_at_;
  std::list<Submission> submissions_;
  bool building_ = false;
  bool probing_ = false;
  bool retired_ = false;
};

}  // namespace

std::unique_ptr<node::Node> make_node(node::Host& host, site::SitePtr site, RoleMaker make_role,
                                      ProcessHooks hooks) {
  return std::make_unique<Keeper>(host, std::move(site), std::move(make_role), std::move(hooks));
}

}  // namespace meridian::changes
