#include "client/subscription.hpp"

#include <algorithm>
#include <future>
#include <list>

#include "base/time_limits.hpp"
#include "client/gateway_clock.hpp"
#include "client/gateway_link.hpp"
#include "client/grace.hpp"
#include "client/merger.hpp"
#include "client/patience.hpp"
#include "client/piece_reader.hpp"
#include "client/roster.hpp"
#include "client/usual_age.hpp"

namespace meridian::client {
namespace {

constexpr std::size_t links_in_calm = 2;
constexpr std::size_t links_max = 4;
constexpr Duration tick_interval = 250ms;
constexpr Duration between_bundle_looks = 1s;
constexpr Duration search_tick_interval = 40ms;
constexpr Duration silence_max = 1500ms;  // A gateway speaks four times a second, once it has warmed up.
constexpr Duration welcome_wait = 10s;    // It may be busy with a crowd, and to dial again would add to that.
constexpr Duration first_choice_grace = 300ms;
constexpr Duration first_record_wait = 2s;
constexpr Duration reading_span = 8ms;  // Records may still be in the socket this long after the last one.
// And this long while it works off a backlog that a gateway has said it holds: many round trips.
constexpr Duration catching_up_span = 500ms;
// Later records alone don't keep it waiting for longer. A gateway has dropped the one that is due by then.
constexpr Duration stuck_max = 2s;
// So even the slowest loop reads its sockets over ten times before a record or a link is given up.
constexpr Duration pause_counted_max = 100ms;
constexpr Duration trial_span = 1s;  // What a gateway is given to show that it has estimates.
// A handshake isn't hurried: in a crowd, giving one up wastes what the gateway has spent on it.
constexpr Duration handshake_trial_span = 4s;
// Two gateways that each lack other cells are both taken for this long, or every record would need a race.
constexpr Duration sharing_span = 2s;
constexpr Duration return_interval =
    2s;  // Between steps back from gateways of the whole grid to its group's.
constexpr Duration elsewhere_heeded =
    20s;  // By then a new cut has come, and the old cells' last corrections.
// Past the deadline it is most likely we who are behind, and a second copy would add to that.
constexpr Duration late_grace_least = 1s;
constexpr Duration late_stall_span = 400ms;
constexpr Duration narrow_span = 3s;  // After a gateway has skipped a timestamp for want of room.
constexpr Duration home_pause_least = 100ms, home_pause_max = 32s, short_stay = 500ms;
constexpr Duration future_max = 2s;
// A smaller step back of the cluster's time is waited out. Stations can't tell such an error from a delay.
constexpr Duration step_back_waited_max = 12s;
constexpr std::size_t reports_max = 64;
constexpr Slot records_attended = 4;  // After one that is later than usual.
// The first to answer may have missed a change. By the last of these, the others have said what they know.
constexpr int refusals_to_end = 3;
constexpr Duration second_opinion_wait = 5s;  // For one that has been dialled and is slow to answer.

}  // namespace

// Takes the feed from one gateway, while another stands by and says when it has each timestamp. If the first
// is then behind, the second is asked too, and whichever completes a record becomes the active one. That one
// rule covers a gateway that is dead, frozen, slow or cut off from the estimators, and a stalled link. If
// neither has estimates, it goes through the rest.
class Subscription::Links {
 public:
  Links(net::Loop& loop, site::SitePtr site, net::TlsPtr tls, Options options, Handlers handlers)
      : loop_(loop),
        site_(std::move(site)),
        tls_(std::move(tls)),
        options_(std::move(options)),
        on_refusal_(handlers.on_refusal),
        on_local_restart_(handlers.on_local_restart),
        roster_(site_, options_.first_gateway),
        merger_(site_->settings.rate, site_->settings.deadline, options_.filter,
                marking_unproven(std::move(handlers)),
                [this] { return clock_.latest(own_clock(), net::steady_clock()); }),
        timer_(loop, [this] { on_timer(); }) {
    if (!options_.cells.empty()) merger_.await_cells({}, options_.cells);  // Until a plan has come.
    // Only a gateway can say which cells have a list of buses.
    const wire::Filter& filter = options_.filter;
    if (filter.all_buses || (filter.buses.empty() && filter.areas.empty())) roster_.need({0});
    if (!options_.cells.empty()) roster_.need({options_.cells.begin(), options_.cells.end()});
    if (options_.from_slot > 0) merger_.start_at(options_.from_slot);
    if (options_.local_door) clock_.trust(options_.first_gateway);
    timer_.start_in(0ms);
  }

  [[nodiscard]] Instant now() const { return clock_.now(own_clock(), net::steady_clock()); }

  FeedTraffic take_traffic() { return std::exchange(traffic_, {}); }

  void set_site(site::SitePtr site) {
    roster_.set_site(std::move(site));
    for (Link& link : links_) check_admission(link);
    timer_due_ = std::min(timer_due_, net::steady_clock());
    timer_.start_in(0ms);
  }

 private:
  struct Report : wire::Progress {
    Duration heard{};
    std::vector<CellId> skipped_cells;  // If it has estimates of only some, and has said which.
  };

  struct Link {
    site::GatewayAddress gateway;
    PieceReader reader;
    Duration dialled{}, last_heard{};
    Duration on_trial_since{};             // When it last had news, or was first in a position to.
    std::unique_ptr<GatewayLink> channel;  // Null once it has been hung up.
    bool welcomed = false;
    bool has_offered = false;
    bool subscribed = false;
    Numbers bus_numbers;
    std::deque<Report> reports;         // Of slots still to be handed over.
    Slot offered = 0;                   // The newest that it has said it has an estimate for.
    std::vector<CellId> skipped_cells;  // For its next report.
    Duration shares_until{};
    bool named_missed = false;       // Its next count of missed corrections is of those.
    net::Tls::Version credential{};  // As it was dialled.
    std::optional<std::uint64_t> changes_known;
    site::GroupGateways of_groups;  // For its next list of gateways.
    bool has_planned = false;
    bool is_prompt = false;         // Its last word met no long queue, so our own link has room.
    std::size_t preview_bytes = 0;  // Of its last.
    bool is_quiet = false;          // As a standby, it speaks of every slot only when it is asked to.
    Slot attends_until = 0;
  };

  Handlers marking_unproven(Handlers handlers) {
    if (!handlers.on_skip) return handlers;
    handlers.on_skip = [this, on_skip = std::move(handlers.on_skip)](Skipped skipped) {
      skipped.time_unproven = is_time_unproven_;
      on_skip(skipped);
    };
    return handlers;
  }

  [[nodiscard]] Instant own_clock() const { return options_.clock ? options_.clock() : wall_clock(); }

  void dial(const site::GatewayAddress& gateway, Duration steady) {
    Link& link = links_.emplace_back(
        Link{gateway, PieceReader(options_.filter.findings, options_.for_relay), steady, steady, steady});
    net::Stream::Handlers handlers{
        .on_open =
            [this, &link] {
              link.last_heard = link.on_trial_since = net::steady_clock();
              check_admission(link);
            },
        .on_message = [this, &link](ByteView message) { on_message(link, message); },
        .on_close =
            [this, &link](const std::string&) {
              if (link.channel && link.channel->is_local() && link.welcomed && on_local_restart_)
                on_local_restart_();
              give_up(link);
              advance();
            }};
    if (options_.local_door && gateway.name == options_.first_gateway) {
      link.channel = std::make_unique<GatewayLink>(loop_, *options_.local_door, std::move(handlers));
    } else {
      link.credential = tls_->loaded_version();
      link.channel = std::make_unique<GatewayLink>(loop_, net::Address{gateway.host, gateway.port}, tls_,
                                                   std::move(handlers));
    }
  }

  void check_admission(Link& link) {
    const Identity* peer = link.channel ? link.channel->peer() : nullptr;
    const bool is_of_a_lost_site = link.changes_known && roster_.is_of_an_earlier_epoch(*link.changes_known);
    if (peer != nullptr && (is_of_a_lost_site || !roster_.admits(link.gateway, *peer))) give_up(link);
  }

  void give_up(Link& link) {
    roster_.note_failure(link.gateway.name, net::steady_clock());
    merger_.drop_skips_after(link.gateway.name, site_->settings.rate.at_or_after(now() + future_max));
    link.channel.reset();
  }

  void on_message(Link& link, ByteView message) {
    link.last_heard = net::steady_clock();
    traffic_.bytes += message.size();
    switch (kind_of(message)) {
      case wire::Piece::kind: {
        auto piece = decode<wire::Piece>(message);
        (piece.mark == wire::Mark::first ? traffic_.first_bytes : traffic_.correction_bytes) +=
            message.size();
        return on_piece(link, link.reader.read(std::move(piece)), message.size());
      }
      case wire::Preview::kind:
        traffic_.first_bytes += link.preview_bytes = message.size();
        return link.reader.add(decode<wire::Preview>(message));
      case wire::Confirmation::kind:
        return on_piece(link, link.reader.confirm(decode<wire::Confirmation>(message)), link.preview_bytes);
      case wire::Delivery::kind:
        return on_delivery(link, decode<wire::Delivery>(message));
      case wire::Progress::kind:
        return on_progress(link, decode<wire::Progress>(message));
      case wire::Holding::kind:
        return note_news(link);
      case wire::CellSkip::kind:
        return on_skip(link, decode<wire::CellSkip>(message));
      case wire::Skip::kind:
        return on_skip(link, {1, decode<wire::Skip>(message)});
      case wire::Plan::kind:
        return on_plan(link, decode<wire::Plan>(message));
      case wire::ModelUsed::kind: {
        const auto used = decode<wire::ModelUsed>(message);
        merger_.await_cells_from(used.slot, used.model, link.reader.cells_under(used.model));
        return advance();
      }
      case wire::TapPlan::kind:
        return link.reader.add(decode<wire::TapPlan>(message));
      case wire::TapSteps::kind:
        return link.reader.add(decode<wire::TapSteps>(message));
      case wire::Names::kind:
        return link.reader.add(decode<wire::Names>(message));
      case wire::BusList::kind:
        link.bus_numbers =
            std::make_shared<std::vector<std::int32_t>>(decode<wire::BusList>(message).numbers);
        return;
      case wire::Welcome::kind:
        clock_.forget_if_old(link.gateway.name, link.last_heard);
        sample_clock(link, decode<wire::Welcome>(message).now);
        link.welcomed = true;
        if (link.channel->is_local()) is_time_unproven_ = false;  // Unless it says so next.
        link.on_trial_since = link.last_heard;
        return;
      case wire::TimeUnproven::kind:
        return on_unproven_time(link, decode<wire::TimeUnproven>(message).now);
      case wire::Offer::kind:
        return on_offer(link, decode<wire::Offer>(message));
      case wire::GatewayTime::kind:
        return sample_clock(link, decode<wire::GatewayTime>(message).now);
      case wire::SkippedCells::kind:
        link.skipped_cells = decode<wire::SkippedCells>(message).cells;
        return;
      case wire::MissedVersions::kind:
        link.named_missed = true;
        merger_.add(decode<wire::MissedVersions>(message));
        return advance();
      case wire::MissedCorrections::kind:
        if (std::exchange(link.named_missed, false)) return;
        return merger_.report_missed_corrections(decode<wire::MissedCorrections>(message).count);
      case wire::Elsewhere::kind:
        return on_elsewhere(link, decode<wire::Elsewhere>(message).cells);
      case site::GroupGateways::kind:
        link.of_groups = decode<site::GroupGateways>(message);
        return;
      case site::GatewayList::kind: {
        auto list = decode<site::GatewayList>(message);
        link.changes_known = list.changes;
        roster_.learn(std::move(list), std::exchange(link.of_groups, {}));
        for (Link& one : links_) check_admission(one);
        return advance();
      }
      case wire::Refusal::kind:
        return on_refusal(link,
                          fmt::format("{}: {}", link.gateway.name, decode<wire::Refusal>(message).reason));
      default:
        return;  // A later release may say more.
    }
  }

  // Skips of the future can't be taken back, while a feed that begins too early only jumps ahead.
  void on_unproven_time(Link& link, Instant its_time) {
    // A gateway has no other clock to hold its own against, so it can only say so.
    is_time_unproven_ = is_time_unproven_ || link.channel->is_local();
    if (link.channel->is_local() || its_time < own_clock() + future_max) return;
    clock_.forget(link.gateway.name);
    give_up(link);
    advance();
  }

  void on_elsewhere(Link& link, const std::vector<CellId>& cells) {
    if (link.last_heard > elsewhere_until_) elsewhere_.clear();
    elsewhere_until_ = link.last_heard + elsewhere_heeded;
    elsewhere_.insert(cells.begin(), cells.end());
    roster_.need(elsewhere_);
    give_up(link);
    advance();
  }

  void on_refusal(Link& link, const std::string& cause) {
    if (on_refusal_) {
      on_refusal_(cause);
    } else if (is_last_word(link)) {
      throw Error("{}", cause);
    }
    give_up(link);
    advance();
  }

  // A gateway that is cut off refuses by a former model.
  bool is_last_word(const Link& refuser) {
    refusers_.insert(refuser.gateway.name);
    if (!refuser.has_offered || !refuser.changes_known || refusers_.size() >= roster_.size()) return true;
    if (*refuser.changes_known < roster_.changes_known()) return false;
    if (std::exchange(refused_at_changes_, refuser.changes_known) != refuser.changes_known) refusals_ = 0;
    if (++refusals_ == 1) first_refused_ = refuser.last_heard;
    const auto may_yet_answer = [](const Link& link) { return link.channel && !link.changes_known; };
    return refusals_ >= refusals_to_end && (refuser.last_heard - first_refused_ > second_opinion_wait ||
                                            std::ranges::none_of(links_, may_yet_answer));
  }

  // While a refusal stands, the gateway that took the filter may be the one that is behind.
  [[nodiscard]] bool is_resuming() const {
    return was_served_ && refused_at_changes_ != roster_.changes_known();
  }

  void on_offer(Link& link, const wire::Offer& offer) {
    if (!link.welcomed || std::exchange(link.has_offered, true)) return;
    const wire::Want want{options_.filter, options_.cells, is_resuming()};
    if (offer.protocol < wire::Offer::with_terms) {
      link.channel->send(encode(wire::WantPreviews{want}));
    } else {
      // Many depend on a relay.
      link.is_quiet = interval_ < wire::WantOnTerms::quiet_interval && !options_.for_relay;
      link.channel->send(encode(wire::WantOnTerms{want, {.previews = true, .quiet = link.is_quiet}}));
    }
    advance();
  }

  void sample_clock(const Link& link, Instant gateway_time) {
    check_plausible(gateway_time);
    clock_.sample(link.gateway.name, gateway_time, link.last_heard);
  }

  [[nodiscard]] Instant checked_time_of(Slot slot) const {
    check_plausible(slot);
    check_plausible(site_->settings.rate.time_of(slot));
    return site_->settings.rate.time_of(slot);
  }

  // Corrections and stragglers come in streams after a cut, and must not put off a skip that is due.
  void note_reading(Slot slot) {
    if (slot >= merger_.next_slot()) last_read_ = net::steady_clock();
  }

  // One that another gateway has delivered first still shows that this one works.
  [[nodiscard]] bool is_fresh(Slot slot) const {
    return slot >= merger_.next_slot() || now() < checked_time_of(slot) + site_->settings.deadline;
  }

  void note_news(Link& link) {
    last_news_ = link.on_trial_since = link.last_heard;
    if (link.dialled < std::exchange(widened_, {})) patience_.note_needless_search(last_news_);
    roster_.note_service(link.gateway.name);
  }

  void on_plan(Link& link, wire::Plan plan) {
    const Digest model = plan.model;
    link.reader.add(std::move(plan));
    if (!merger_.last_estimate()) merger_.await_cells(model, link.reader.cells_under(model));
    if (!merger_.next_slot()) last_news_ = link.last_heard;  // Only now can a record come.
    if (!std::exchange(link.has_planned, true) && !link.gateway.cells.empty()) advance();
  }

  void on_progress(Link& link, const wire::Progress& progress) {
    const Report report{progress, link.last_heard, std::exchange(link.skipped_cells, {})};
    if (progress.estimates > 0) link.offered = progress.slot;
    link.is_prompt = now() < checked_time_of(progress.slot) + expected_age_ + stall_span_ / 4;
    if (progress.estimates > 0 && is_fresh(progress.slot)) note_news(link);
    if (progress.slot < merger_.next_slot()) return;
    if (link.reports.size() < reports_max) link.reports.push_back(report);
    advance();
  }

  void on_skip(Link& link, wire::CellSkip message) {
    was_served_ = true;
    std::ignore = checked_time_of(message.skip.slot);
    if (message.skip.until_slot > 0) note_reading(message.skip.until_slot - 1);
    // This gateway hears the estimators, and to try others would only add handshakes to their trouble.
    if (message.skip.reason == narrow_link && &link == active_) {
      if (link.last_heard > narrow_until_) narrow_since_ = link.last_heard;
      narrow_until_ = link.last_heard + narrow_span;
    }
    const bool is_on_purpose = message.skip.reason == overloaded || message.skip.reason == narrow_link;
    if (is_on_purpose && is_fresh(message.skip.slot)) note_news(link);
    merger_.add(link.gateway.name, std::move(message.skip), message.cell);
    advance();
  }

  void on_piece(Link& link, Estimate estimate, std::size_t bytes) {
    if (estimate.mark == wire::Mark::first)
      merger_.await_cells_from(estimate.slot, estimate.planned_model,
                               link.reader.cells_under(estimate.planned_model));
    on_estimate(link, std::move(estimate), bytes);
  }

  void on_delivery(Link& link, wire::Delivery delivery) {
    delivery.buses.check();
    if (!link.bus_numbers || link.bus_numbers->size() != delivery.buses.size()) {
      throw Malformed("an estimate doesn't fit the list of buses");
    }
    on_estimate(link, {std::move(delivery), {}, link.bus_numbers});
  }

  void on_estimate(Link& link, Estimate estimate, std::size_t bytes = 0) {
    const Slot slot = estimate.slot;
    estimate.time = checked_time_of(slot);
    was_served_ = true;
    is_time_unproven_ = false;
    const bool first = estimate.version == 1;
    // It may come before any clock shows that the feed began in the past.
    if (began_offset_ && !merger_.last_estimate() &&
        estimate.time > Instant{net::steady_clock() + *began_offset_ + step_back_waited_max})
      start_over(estimate.time);
    if (estimate.mark == wire::Mark::first) clock_.note_estimate(estimate.time, link.last_heard);
    if (first && is_fresh(slot)) note_news(link);
    // One that comes after our own skip shows a full link, to which other gateways would only add.
    if (estimate.mark == wire::Mark::first && link.subscribed && slot <= merger_.next_slot()) {
      lacking_since_.reset();
      last_news_ = link.last_heard;
    }
    note_reading(slot);
    const std::size_t held = merger_.estimates_held(slot);
    merger_.add(std::move(estimate));
    const bool needed = first && slot == merger_.next_slot() && merger_.estimates_held(slot) > held;
    if (slot >= merger_.next_slot() && merger_.estimates_held(slot) > held) traffic_.needed_bytes += bytes;
    advance(needed && link.subscribed ? &link : nullptr);
  }

  // Having overslept, in a handler or anywhere else on the loop, we don't know what the sockets hold. But
  // they are read between any two firings of the timer, so a little of each such span counts as waiting. Or a
  // loop that is often busy would wait for ever.
  void excuse_own_pause(Duration steady) {
    if (timer_due_ >= steady - 2 * reading_span) return;
    const Duration pause = steady - std::exchange(timer_due_, steady);
    const Duration counted = std::min(pause, pause_to_count_);
    pause_to_count_ -= counted;
    const auto put_off = [steady](Duration& since, Duration by) { since = std::min(since + by, steady); };
    last_read_ = steady;
    put_off(stuck_since_, pause - counted);
    for (Link& link : links_) put_off(link.last_heard, pause - counted);
    if (lacking_since_) put_off(*lacking_since_, pause);
    put_off(last_news_, pause);
  }

  // Whether records may be on their way, so that it mustn't skip in its own name. A timestamp whose deadline
  // has already passed loses nothing by a longer wait, if a gateway has it.
  bool awaits_records(Duration steady) {
    const auto slot = merger_.next_slot();
    const bool is_late = slot && now() > site_->settings.rate.time_of(*slot) + site_->settings.deadline;
    const auto has_it = [&](const Link& link) { return link.channel && link.offered >= *slot; };
    catching_up_ = is_late && (catching_up_ || std::ranges::any_of(links_, has_it));
    if (!is_late) stuck_since_ = steady;
    return steady - last_read_ < (catching_up_ ? catching_up_span : reading_span) &&
           steady - stuck_since_ < stuck_max;
  }

  void on_timer() {
    const Duration steady = net::steady_clock();
    excuse_own_pause(steady);
    timer_due_ = Duration::max();
    pause_to_count_ = pause_counted_max;
    timer_fired_ = steady;
    for (Link& link : links_) {
      const Duration limit = link.welcomed ? silence_max : welcome_wait;
      if (link.channel && link.channel->is_open() && steady - link.last_heard > limit) give_up(link);
    }
    if (!merger_.next_slot() && steady - started_ > first_record_wait) {
      merger_.start_at(site_->settings.rate.at_or_after(now()));
      began_alone_ = true;
    }
    return_from_the_future(steady);
    renew_a_standby(steady);
    look_into_the_bundle(steady);
    leave_a_refuge(steady);
    advance();
  }

  [[nodiscard]] bool is_a_refuge(const Link& link) const {
    return link.gateway.cells.empty() && link.gateway.name != options_.first_gateway;
  }

  [[nodiscard]] bool could_be_home(const Link& link) const {
    if (!link.channel || is_a_refuge(link)) return false;
    return &link == active_ ||
           (link.offered > 0 && is_plausible(link.offered) &&
            now() < site_->settings.rate.time_of(link.offered) + interval_ + site_->settings.deadline);
  }

  // Or every failure would leave more subscribers with the few gateways of the whole grid, and none with a
  // relay. It dials a third link, and keep_links lets go of one once that has had its trial.
  void leave_a_refuge(Duration steady) {
    if (steady < next_return_ || !merger_.last_estimate() || active_ == nullptr) return;
    next_return_ = steady + return_interval;
    if (steady > elsewhere_until_) {
      std::set<CellId> cells;
      for (const wire::Start::Place& place : merger_.start().places) cells.insert(place.cell);
      roster_.need(std::move(cells));
    }
    for (Link& link : links_) {
      const bool is_better =
          link.gateway.name == options_.first_gateway || (home_ != nullptr && is_a_refuge(*home_));
      if (is_better && could_be_home(link)) home_ = &link;
    }
    if (links_.size() != links_in_calm ||
        std::ranges::none_of(links_, [this](const Link& one) { return is_a_refuge(one); }))
      return;
    if (const auto gateway = roster_.take_preferred(linked_names(), steady)) {
      dial(*gateway, steady);
      last_search_ = steady + interval_;
    }
  }

  [[nodiscard]] std::vector<std::string> linked_names() const {
    std::vector<std::string> linked;
    for (const Link& link : links_) linked.push_back(link.gateway.name);
    return linked;
  }

  // Gateways all hang up when a certificate is retired. By then one link must have its successor.
  void renew_a_standby(Duration steady) {
    if (options_.local_door || steady < next_credential_look_) return;
    next_credential_look_ = steady + tick_interval;
    loop_.helper().post([tls = tls_] { tls->refresh(); });  // It reads files.
    const net::Tls::Version loaded = tls_->loaded_version();
    if (active_ == nullptr || !active_->channel || !active_->subscribed ||
        std::ranges::count(links_, loaded, &Link::credential) > 0)
      return;
    const auto standby =
        std::ranges::find_if(links_, [&](const Link& link) { return link.channel && &link != active_; });
    if (standby != links_.end()) give_up(*standby);
  }

  // After a restore, no gateway that it knows may be left to tell it of the others.
  void look_into_the_bundle(Duration steady) {
    if (bundle_look_.valid()) {
      if (bundle_look_.wait_for(0s) != std::future_status::ready) return;
      auto [list, of_groups] = bundle_look_.get();
      if (list.changes <= roster_.changes_known()) return;
      roster_.learn(std::move(list), of_groups);
      for (Link& link : links_) check_admission(link);
    } else if (!options_.local_door && !site_->folder.empty() &&
               steady >= std::max(last_news_, last_bundle_look_) + between_bundle_looks) {
      last_bundle_look_ = steady;
      const auto look = std::make_shared<std::packaged_task<BundleLists()>>(
          [folder = site_->folder] { return site::read_gateway_lists(folder); });
      bundle_look_ = look->get_future();
      loop_.helper().post([look] { (*look)(); });
    }
  }

  // After a clock that was far ahead has been put right, the next record would not be due for as long.
  // Estimates are repeated only on the word of two clocks. A gateway's own feeds share its clock, and end
  // when that steps back, so they repeat none.
  void return_from_the_future(Duration steady) {
    if (!merger_.next_slot()) return;
    const Instant limit =
        site_->settings.rate.time_of(*merger_.next_slot()) - interval_ - step_back_waited_max;
    // Gateways' clocks also seem to step back when their messages are read late. Our own doesn't.
    if (now() >= limit || own_clock() >= limit) return;
    const Slot present = site_->settings.rate.at_or_after(now());
    if (merger_.last_estimate() >= present &&
        (on_local_restart_ || clock_.count_before(limit, own_clock(), steady) < 2))
      return;
    start_over(now());
  }

  // Until an estimate comes, the feed may rest on one machine's clock, perhaps just after a boot. It goes
  // back only from a start that no second clock has borne out, as gateways' seem behind when they are read
  // late.
  void leave_a_false_start(Instant time, Duration steady) {
    if (merger_.last_estimate()) began_alone_ = false;
    if (merger_.last_estimate() || !merger_.next_slot() || options_.from_slot > 0)
      return began_offset_.reset();
    // Not by the clock, which may have stepped since the first slot was chosen.
    if (!began_offset_)
      began_offset_ = site_->settings.rate.time_of(*merger_.next_slot()).time_since_epoch() - steady;
    const Instant earliest{steady + *began_offset_ - step_back_waited_max};
    const Instant latest = earliest + 2 * step_back_waited_max;
    const int behind = clock_.count_before(earliest, own_clock(), steady);
    if (time > latest || (began_alone_ && time < earliest && behind >= 2)) return start_over(time);
    if (clock_.count_before(latest, own_clock(), steady) - behind >= 2) began_alone_ = false;
  }

  void start_over(Instant time) {
    merger_.start_at(site_->settings.rate.nearest(time));
    began_offset_.reset();
    reached_back_ = false;
    for (Link& link : links_) {
      link.reports.clear();
      link.offered = link.attends_until = 0;
    }
    subscribe_again();
  }

  void subscribe_again() {
    for (Link& link : links_) {
      if (link.channel && link.subscribed) subscribe(link, true);
    }
  }

  // `sender` has just brought an estimate that the next record needed.
  void advance(Link* sender = nullptr) {
    excuse_own_pause(net::steady_clock());
    // One reading serves both, or a step between them would have every slot in that step skipped in turn.
    const Instant release_time = now();
    leave_a_false_start(release_time, net::steady_clock());
    const bool reading = awaits_records(net::steady_clock());
    if (options_.for_relay && merger_.next_slot() && !std::exchange(reached_back_, true)) {
      merger_.reach_back(options_.cells.at(0));
      subscribe_again();
    }
    const auto slot_before = merger_.next_slot();
    const Instant release_due =
        merger_.release(release_time, !reading, [this](Slot slot) { return sources_of(slot); });
    const Duration steady = net::steady_clock();
    if (merger_.next_slot() != slot_before) {
      stuck_since_ = steady;
      if (slot_before) usual_age_.note(release_time - site_->settings.rate.time_of(*slot_before));
      if (reading) last_read_ = steady;  // Handlers may have taken long.
      if (sender != nullptr) note_completion(slot_before.value_or(0), *sender, steady);
    }

    const Instant time = now();
    const Duration until_overdue = overdue_time(time, steady) - time;
    keep_links(until_overdue <= 0ms, steady);
    const Duration race_due = steer(until_overdue, steady);
    Duration sleep = std::clamp<Duration>(release_due - time, 1ms, tick_interval);
    sleep = std::min({sleep, until_overdue > 0ms ? until_overdue : search_tick_interval, race_due - steady});
    const Duration until_unusual = until_overdue - expected_age_ + usual_age_.value();
    if (until_unusual > 0ms) sleep = std::min(sleep, until_unusual);
    if (until_unusual <= 0ms || active_ != home_) alert_standbys();
    // A timer for a record that has come would wake the thread for nothing.
    const bool puts_off = merger_.next_slot() != slot_before && timer_due_ > steady &&
                          steady + sleep <= timer_fired_ + tick_interval;
    if (timer_due_ <= steady + sleep && !puts_off) return;
    timer_due_ = steady + sleep;
    timer_.start_in(sleep);
  }

  // A standby's word of every slot would cost both ends as much as a small record does. It is needed only
  // when the record that is due is later than usual, and to see that a former gateway has caught up.
  void alert_standbys() {
    const std::optional<Slot> slot = merger_.next_slot();
    for (Link& link : links_) {
      if (!slot || !link.is_quiet || link.subscribed || link.attends_until > *slot) continue;
      link.attends_until = *slot + records_attended * options_.filter.every;
      link.channel->send(encode(wire::Attend{link.attends_until}));
    }
  }

  [[nodiscard]] bool offers_more(const Report& report) const {
    return report.skipped_cells.empty() ? report.estimates > merger_.estimates_held(report.slot)
                                        : merger_.lacks_a_cell(report.slot, report.skipped_cells);
  }

  // How many gateways may have more of this slot than we do, those that have skipped it included.
  [[nodiscard]] std::size_t sources_of(Slot slot) const {
    const auto has_no_more = [&](const Link& link) {
      const auto report = std::ranges::find(link.reports, slot, &Report::slot);
      return !link.subscribed && report != link.reports.end() && !offers_more(*report);
    };
    return std::max(links_.size(), links_in_calm) - std::ranges::count_if(links_, has_no_more);
  }

  [[nodiscard]] Instant overdue_time(Instant time, Duration steady) const {
    const auto slot = merger_.next_slot();
    if (!slot) return time + (started_ + first_choice_grace - steady);
    return site_->settings.rate.time_of(*slot) + expected_age_;
  }

  // While no gateway has news it holds more links. The one that has done least makes way for another.
  void keep_links(bool overdue, Duration steady) {
    // In a crowd the first handshakes take long, and more of them would take longer.
    const bool is_joining = !merger_.next_slot() && links_.size() == links_in_calm &&
                            std::ranges::none_of(links_, &Link::has_planned);
    const bool searching =
        overdue && !is_joining && steady - last_news_ > interval_ + patience_.search_delay(steady);
    if (searching) last_search_ = steady;
    if (active_ != nullptr && !active_->channel) active_ = nullptr;
    if (home_ != nullptr && !home_->channel) home_ = nullptr;
    links_.remove_if([](const Link& link) { return !link.channel; });

    const auto trial_end = [&](const Link& link) {
      if (link.channel->is_local() || (!searching && &link == active_)) return Duration::max();
      if (!searching && links_.size() > links_in_calm && !is_a_refuge(link))
        return could_be_home(link) ? Duration::max() - 1s : Duration{};
      const bool is_admitted = link.welcomed && (!link.has_offered || link.has_planned);
      return link.on_trial_since + (is_admitted ? interval_ + trial_span : handshake_trial_span);
    };
    const std::size_t wanted = std::min(searching ? links_max : links_in_calm, roster_.size());
    const auto worst = std::ranges::min_element(links_, {}, trial_end);
    const bool surplus = links_.size() > wanted && steady - last_search_ > trial_span;
    // If all its links bring only late records, so would the next.
    const auto is_timely = [&](const Link& link) {
      return steady < link.on_trial_since + interval_ + trial_span / 2;
    };
    const bool failed = links_.size() == wanted && roster_.size() > wanted && steady > trial_end(*worst) &&
                        (searching || std::ranges::any_of(links_, is_timely));
    if ((surplus || failed) && patience_.allows_hanging_up(steady)) {
      patience_.note_hanging_up(steady, roster_.size() - wanted);
      if (&*worst == active_) active_ = nullptr;
      if (&*worst == home_) home_ = nullptr;
      give_up(*worst);
      links_.erase(worst);
    }
    while (links_.size() < wanted) {
      const auto gateway =
          roster_.take_next(linked_names(), steady, searching && links_.size() >= links_in_calm);
      if (!gateway) break;
      if (links_.size() == links_in_calm) widened_ = steady;
      dial(*gateway, steady);
    }
  }

  void note_completion(Slot slot, Link& sender, Duration steady) {
    Duration word = sender.last_heard;
    bool may_be_untold = false;
    for (const Link& link : links_) {
      if (!link.reports.empty() && link.reports.front().slot == slot) {
        word = std::min(word, link.reports.front().heard);
      } else {
        may_be_untold |= link.is_quiet && !link.subscribed && link.attends_until <= slot;
      }
    }
    if (!may_be_untold) grace_.note_lag(sender.last_heard - word);
    if (home_ == nullptr) home_ = active_;
    active_ = &sender;
    if (home_ != nullptr) return_home(slot, steady);
  }

  // Feeds are spread over the gateways, and races alone would pile them up at the quickest. Its word shows
  // that the link has caught up, and between two records a move costs no second copy. After each short stay
  // the pause doubles.
  void return_home(Slot handed_over, Duration steady) {
    if (active_ == home_) at_home_ = steady;
    if (at_home_ - came_home_ > interval_ + short_stay) home_pause_ = home_pause_least;
    if (steady - at_home_ < home_pause_ || steady < narrow_until_ || grace_.is_lengthened(steady) ||
        home_->offered < handed_over - options_.filter.every)
      return;
    active_ = home_;
    at_home_ = came_home_ = steady;
    home_pause_ = std::min(2 * home_pause_, home_pause_max);
  }

  // When a standby should be asked, because it has said that it has what we lack.
  Duration race_time(Link& link, bool is_late, Duration steady) {
    while (!link.reports.empty() && link.reports.front().slot < merger_.next_slot()) link.reports.pop_front();
    const auto better =
        std::ranges::find_if(link.reports, [this](const Report& one) { return offers_more(one); });
    if (better == link.reports.end() || !merger_.next_slot()) return Duration::max();
    // This standby did no better while the link fell behind, and its copies would only share that link.
    if (steady < narrow_until_ && &link != active_ && active_->channel && link.dialled < narrow_since_)
      return std::max(better->heard, active_->last_heard + late_stall_span);
    const bool is_skipped = merger_.has_skip_of_a_cell(better->slot, better->skipped_cells);
    if (is_skipped && !better->skipped_cells.empty()) {
      shared_until_ = link.shares_until = steady + sharing_span;
      if (active_ != nullptr) active_->shares_until = link.shares_until;
    }
    if (link.subscribed || link.channel->is_local() || (is_skipped && !is_late)) return better->heard;
    // A gateway that brings nothing of the record that is due fills no link, so no debt delays this.
    lacking_since_ = lacking_since_.value_or(steady);
    const Duration stalled = *lacking_since_ + (link.is_prompt && !is_late ? stall_span_ : late_stall_span);
    // Within the process nothing is on its way, so only silence counts.
    const Duration since = active_->channel->is_local() ? *lacking_since_ : better->heard;
    return std::min(stalled, since + std::max(grace_.at(steady), is_late ? late_grace_least : 0ms));
  }

  // Returns when a standby is next due to be asked.
  Duration steer(Duration until_overdue, Duration steady) {
    if (active_ == nullptr && !links_.empty()) active_ = &links_.front();
    const bool started = merger_.next_slot().has_value();
    if (raced_until_) grace_.note_copies(steady - *std::exchange(raced_until_, steady), steady);
    const bool is_late = -until_overdue > site_->settings.deadline;
    for (Link& link : links_) {
      if (!link.has_offered) continue;
      const bool racing = race_time(link, is_late, steady) <= steady;
      if (started && !active_->has_offered) active_ = &link;
      if (!racing || link.subscribed || &link == active_) continue;
      ++traffic_.races;
      grace_.note_copies(std::ssize(link.reports) * interval_, steady);
      lacking_since_ = raced_until_ = steady;
      subscribe(link, true);
    }
    Duration next_race = Duration::max();
    for (Link& link : links_) {
      if (!link.has_offered) continue;
      const Duration race = race_time(link, is_late, steady);
      if (race > steady) next_race = std::min(next_race, race);
      const bool blind = until_overdue <= 0ms && !started;
      const bool wanted = &link == active_ || options_.hold_two_gateways || race <= steady || blind ||
                          steady < link.shares_until;
      // Before a plan it may take its buses to be in cell 1, and a group's gateway would send it elsewhere.
      if (wanted != link.subscribed && (link.has_planned || link.gateway.cells.empty()))
        subscribe(link, wanted);
    }
    if (steady < shared_until_ || std::ranges::count(links_, true, &Link::subscribed) < 2)
      raced_until_.reset();
    return next_race;
  }

  void subscribe(Link& link, bool wanted) {
    link.subscribed = wanted;
    if (!wanted) return link.channel->send(encode(wire::Unsubscribe{}));
    link.channel->send(encode(merger_.start()));
  }

  net::Loop& loop_;
  site::SitePtr site_;
  net::TlsPtr tls_;
  Options options_;
  decltype(Handlers::on_refusal) on_refusal_;
  decltype(Handlers::on_local_restart) on_local_restart_;
  Roster roster_;
  GatewayClock clock_;
  Merger merger_;
  Patience patience_;
  FeedTraffic traffic_;
  std::list<Link> links_;
  Link* active_ = nullptr;
  Link* home_ = nullptr;  // Where it goes back to after a race.
  Duration interval_ = site_->settings.rate.time_of(options_.filter.every).time_since_epoch();
  Duration expected_age_ = wire::expected_age(site_->settings.wait, site_->settings.hop);
  Grace grace_{interval_};
  UsualAge usual_age_{expected_age_};
  // Half of the time between a punctual record and its deadline is left for the standby.
  Duration stall_span_ =
      std::clamp<Duration>((site_->settings.deadline - expected_age_) / 2, Grace::least, 100ms);
  std::optional<Duration>
      lacking_since_;                    // What a standby has; and no part of the due record has come since.
  std::optional<Duration> raced_until_;  // While a race lasts: how far its copies are counted.
  Duration shared_until_{};
  Duration narrow_since_{}, narrow_until_{};
  Duration at_home_{}, came_home_{}, home_pause_ = home_pause_least;
  Duration started_ = net::steady_clock();
  Duration last_news_ = started_;  // When any gateway last showed that it had a fresh estimate.
  Duration last_search_{};
  Duration widened_{};  // When a search took a third link, if there has been no news since.
  Duration next_return_{};
  std::set<CellId> elsewhere_;  // What groups' gateways have lately said that it needs.
  Duration elsewhere_until_{};
  Duration next_credential_look_{};
  using BundleLists = std::pair<site::GatewayList, site::GroupGateways>;
  std::future<BundleLists> bundle_look_;
  Duration last_bundle_look_{};
  Duration last_read_ = started_;
  Duration stuck_since_ = started_;  // The record that is due has been late since then.
  bool is_time_unproven_ = options_.local_door != nullptr;  // Until the first estimate, at the latest.
  // A gateway has taken the filter, so a bus that is unknown now is one that the model has lost.
  bool was_served_ = options_.from_slot > 0;
  std::set<std::string> refusers_;
  std::optional<std::uint64_t> refused_at_changes_;  // How many the best informed of them knew of.
  int refusals_ = 0;                                 // By those that knew as many.
  Duration first_refused_{};
  bool began_alone_ = false;
  std::optional<Duration> began_offset_;  // The time at which it began less the steady time.
  bool catching_up_ = options_.from_slot > 0;
  bool reached_back_ = false;
  Duration timer_due_ = started_, timer_fired_ = started_;
  Duration pause_to_count_{};  // What is left of pause_counted_max since the timer last fired.
  net::Timer timer_;
};

Subscription::Subscription(net::Loop& loop, site::SitePtr site, net::TlsPtr tls, Options options,
                           Handlers handlers)
    : links_(std::make_unique<Links>(loop, std::move(site), std::move(tls), std::move(options),
                                     std::move(handlers))) {}

Subscription::~Subscription() = default;

void Subscription::set_site(site::SitePtr site) { links_->set_site(std::move(site)); }

FeedTraffic Subscription::take_traffic() { return links_->take_traffic(); }

Instant Subscription::now() const { return links_->now(); }

}  // namespace meridian::client
