#include "client/stripe.hpp"

#include <algorithm>

#include "base/time_limits.hpp"

namespace meridian::client {
namespace {

using Terms = wire::WantOnTerms;

constexpr std::size_t links_in_calm = 2;
constexpr std::size_t links_max = 4;
constexpr Duration search_tick_interval = 40ms;
constexpr Duration silence_max = 1500ms;  // A gateway speaks four times a second, once it has warmed up.
constexpr Duration welcome_wait = 10s;    // It may be busy with a crowd, and to dial again would add to that.
constexpr Duration first_choice_grace = 300ms;
// And this long while it works off a backlog that a gateway has said it holds: many round trips.
constexpr Duration catching_up_span = 500ms;
// Later records alone don't keep it waiting for longer. A gateway has dropped the one that is due by then.
constexpr Duration stuck_max = 2s;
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
constexpr std::size_t reports_max = 64;
constexpr Slot records_attended = 4;  // After one that is later than usual.
// The first to answer may have missed a change. By the last of these, the others have said what they know.
constexpr int refusals_to_end = 3;
constexpr Duration second_opinion_wait = 5s;  // For one that has been dialled and is slow to answer.

}  // namespace

Stripe::Stripe(Feed& feed, Roster roster, CellId id)
    : feed_(feed),
      id_(id),
      // A cell that no gateway has placed yet may be any stripe's.
      carries_([this](CellId cell) {
        return feed_.stripe_of(cell) == id_ || feed_.stripe_of(cell) == Terms::all_cells;
      }),
      roster_(std::move(roster)),
      home_pause_(home_pause_least) {
  const Options& options = feed_.options;
  if (id_ == Terms::no_cell) return;
  if (id_ != Terms::all_cells) {
    roster_.need({id_});
  } else if (!options.cells.empty()) {
    roster_.need({options.cells.begin(), options.cells.end()});
  } else if (options.filter.all_buses || (options.filter.buses.empty() && options.filter.areas.empty())) {
    roster_.need({0});  // Only a gateway can say which cells have a list of buses.
  }
}

void Stripe::update_roster(const std::function<void(Roster&)>& update) {
  update(roster_);
  for (Link& link : links_) check_admission(link);
}

void Stripe::excuse(Duration pause, Duration counted, Duration steady) {
  const auto put_off = [steady](Duration& since, Duration by) { since = std::min(since + by, steady); };
  last_read_ = steady;
  put_off(stuck_since_, pause - counted);
  for (Link& link : links_) put_off(link.last_heard, pause - counted);
  if (lacking_since_) put_off(*lacking_since_, pause);
  put_off(last_news_, pause);
}

// A timestamp whose deadline has already passed loses nothing by a longer wait, if a gateway has it.
void Stripe::look_for_records(Instant time, Duration steady) {
  const auto slot = feed_.merger.next_slot();
  const bool is_late = slot && time > settings_.rate.time_of(*slot) + settings_.deadline;
  const auto has_it = [&](const Link& link) { return link.channel && link.offered >= *slot; };
  catching_up_ = is_late && (catching_up_ || std::ranges::any_of(links_, has_it));
  if (!is_late) stuck_since_ = steady;
  is_reading_ = steady - last_read_ < (catching_up_ ? catching_up_span : reading_span) &&
                steady - stuck_since_ < stuck_max;
}

void Stripe::note_release(Duration steady) {
  stuck_since_ = steady;
  if (is_reading_) last_read_ = steady;  // Handlers may have taken long.
}

void Stripe::on_tick(Duration steady) {
  for (Link& link : links_) {
    const Duration limit = link.welcomed ? silence_max : welcome_wait;
    if (link.channel && link.channel->is_open() && steady - link.last_heard > limit) give_up(link);
  }
  renew_a_standby();
  leave_a_refuge(steady);
}

Duration Stripe::steer(Instant time, Duration steady) {
  const std::optional<Slot> before = std::exchange(due_, feed_.merger.first_lacking(carries_));
  if (before && due_ > before) usual_age_.note(time - settings_.rate.time_of(*before));
  if (const auto sender = std::exchange(sender_, std::nullopt); sender && due_ != sender->second)
    note_completion(sender->second, *sender->first, steady);
  if (is_idle()) last_news_ = steady;

  const Duration until_overdue = due_        ? settings_.rate.time_of(*due_) + expected_age_ - time
                                 : is_idle() ? Duration(1h)
                                             : started_ + first_choice_grace - steady;
  keep_links(until_overdue <= 0ms, steady);
  const Duration until_race = choose_sources(until_overdue, steady) - steady;
  const Duration until_unusual = until_overdue - expected_age_ + usual_age_.value();
  if (until_unusual <= 0ms || active_ != home_) alert_standbys();
  return std::min(until_race, until_unusual > 0ms   ? until_unusual
                              : until_overdue > 0ms ? until_overdue
                                                    : search_tick_interval);
}

void Stripe::warn_of_crowding() {
  const Duration steady = net::steady_clock();
  if (id_ == Terms::all_cells || steady - warned_at_ < wire::Crowded::interval) return;
  warned_at_ = steady;
  for (Link& link : links_) {
    if (link.channel && link.subscribed) link.channel->send(encode(wire::Crowded{}));
  }
}

void Stripe::start_over() {
  for (Link& link : links_) {
    link.reports.clear();
    link.offered = link.attends_until = 0;
  }
  subscribe_again();
}

void Stripe::dial(const site::GatewayAddress& gateway, Duration steady) {
  Link& link = links_.emplace_back(Link{
      gateway, PieceReader(feed_.options.filter.findings, feed_.options.for_relay), steady, steady, steady});
  net::Stream::Handlers handlers{
      .on_open =
          [this, &link] {
            link.last_heard = link.on_trial_since = net::steady_clock();
            check_admission(link);
          },
      .on_message = [this, &link](ByteView message) { on_message(link, message); },
      .on_close =
          [this, &link](const std::string&) {
            if (link.channel && link.channel->is_local() && link.welcomed && feed_.on_local_restart)
              feed_.on_local_restart();
            give_up(link);
            feed_.advance(this);
          }};
  if (feed_.options.local_door && gateway.name == feed_.options.first_gateway) {
    link.channel = std::make_unique<GatewayLink>(feed_.loop, *feed_.options.local_door, std::move(handlers));
  } else {
    link.credential = feed_.tls->loaded_version();
    link.channel = std::make_unique<GatewayLink>(feed_.loop, net::Address{gateway.host, gateway.port},
                                                 feed_.tls, std::move(handlers));
  }
}

void Stripe::check_admission(Link& link) {
  const Identity* peer = link.channel ? link.channel->peer() : nullptr;
  const bool is_of_a_lost_site = link.changes_known && roster_.is_of_an_earlier_epoch(*link.changes_known);
  if (peer != nullptr && (is_of_a_lost_site || !roster_.admits(link.gateway, *peer))) give_up(link);
}

void Stripe::give_up(Link& link) {
  roster_.note_failure(link.gateway.name, net::steady_clock());
  feed_.merger.drop_skips_after(link.gateway.name, settings_.rate.at_or_after(feed_.now() + future_max));
  link.channel.reset();
}

void Stripe::on_message(Link& link, ByteView message) {
  link.last_heard = net::steady_clock();
  feed_.traffic.bytes += message.size();
  switch (kind_of(message)) {
    case wire::Piece::kind:
      return on_read(link, link.reader.read(decode<wire::Piece>(message)), false, message.size());
    case wire::Preview::kind:
      return on_read(link, link.reader.read(decode<wire::Preview>(message)), true, message.size());
    case wire::PieceAgainst::kind: {
      auto coded = decode<wire::PieceAgainst>(message);
      const bool is_preview = coded.is_preview;
      return on_read(link, link.reader.read(std::move(coded)), is_preview, message.size());
    }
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
    case wire::WantedCells::kind: {
      const auto wanted = decode<wire::WantedCells>(message);
      link.reader.add(wanted);
      feed_.learn(wanted);
      return;
    }
    case wire::Plan::kind:
      return on_plan(link, decode<wire::Plan>(message));
    case wire::ModelUsed::kind: {
      const auto used = decode<wire::ModelUsed>(message);
      feed_.await_cells_from(used.slot, used.model, link.reader.cells_under(used.model));
      return feed_.advance(this);
    }
    case wire::TapPlan::kind:
      return link.reader.add(decode<wire::TapPlan>(message));
    case wire::TapSteps::kind:
      return link.reader.add(decode<wire::TapSteps>(message));
    case wire::Names::kind:
      return link.reader.add(decode<wire::Names>(message));
    case wire::BusList::kind:
      link.bus_numbers = std::make_shared<std::vector<std::int32_t>>(decode<wire::BusList>(message).numbers);
      return;
    case wire::Welcome::kind:
      feed_.clock.forget_if_old(link.gateway.name, link.last_heard);
      sample_clock(link, decode<wire::Welcome>(message).now);
      link.welcomed = true;
      if (link.channel->is_local()) feed_.is_time_unproven = false;  // Unless it says so next.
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
      feed_.merger.add(decode<wire::MissedVersions>(message));
      return feed_.advance(this);
    case wire::MissedCorrections::kind:
      if (std::exchange(link.named_missed, false)) return;
      return feed_.merger.report_missed_corrections(decode<wire::MissedCorrections>(message).count);
    case wire::Elsewhere::kind:
      return on_elsewhere(link, decode<wire::Elsewhere>(message).cells);
    case site::GroupGateways::kind:
      link.of_groups = decode<site::GroupGateways>(message);
      return;
    case site::GatewayList::kind: {
      const auto list = decode<site::GatewayList>(message);
      link.changes_known = list.changes;
      feed_.learn(list, std::exchange(link.of_groups, {}));
      return feed_.advance(this);
    }
    case wire::Refusal::kind:
      return on_refusal(link,
                        fmt::format("{}: {}", link.gateway.name, decode<wire::Refusal>(message).reason));
    default:
      return;  // A later release may say more.
  }
}

// Skips of the future can't be taken back, while a feed that begins too early only jumps ahead.
void Stripe::on_unproven_time(Link& link, Instant its_time) {
  // A gateway has no other clock to hold its own against, so it can only say so.
  feed_.is_time_unproven = feed_.is_time_unproven || link.channel->is_local();
  if (link.channel->is_local() || its_time < feed_.own_clock() + future_max) return;
  feed_.clock.forget(link.gateway.name);
  give_up(link);
  feed_.advance(this);
}

void Stripe::on_elsewhere(Link& link, const std::vector<CellId>& cells) {
  if (link.last_heard > elsewhere_until_) elsewhere_.clear();
  elsewhere_until_ = link.last_heard + elsewhere_heeded;
  elsewhere_.insert(cells.begin(), cells.end());
  if (id_ == Terms::all_cells) roster_.need(elsewhere_);
  give_up(link);
  feed_.advance(this);
}

void Stripe::on_refusal(Link& link, const std::string& cause) {
  if (feed_.on_refusal) {
    feed_.on_refusal(cause);
  } else if (is_last_word(link)) {
    throw Error("{}", cause);
  }
  give_up(link);
  feed_.advance(this);
}

// A gateway that is cut off refuses by a former model.
bool Stripe::is_last_word(const Link& refuser) {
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
bool Stripe::is_resuming() const {
  return feed_.was_served && refused_at_changes_ != roster_.changes_known();
}

void Stripe::on_offer(Link& link, const wire::Offer& offer) {
  if (offer.protocol < wire::Offer::with_terms && id_ != Terms::all_cells) return feed_.give_up_stripes();
  if (!link.welcomed || std::exchange(link.has_offered, true)) return;
  const wire::Want want{feed_.options.filter, feed_.options.cells, is_resuming()};
  if (offer.protocol < wire::Offer::with_terms) {
    link.channel->send(encode(wire::WantPreviews{want}));
  } else {
    // Many depend on a relay.
    link.is_quiet = interval_ < wire::WantOnTerms::quiet_interval && !feed_.options.for_relay;
    const bool differences = feed_.options.differences.value_or(!link.channel->is_on_this_machine());
    if (differences) link.reader.keep_bases(want.filter.corrections);
    link.channel->send(encode(wire::WantOnTerms{
        want, {.previews = true, .quiet = link.is_quiet, .stripe = id_, .differences = differences}}));
  }
  feed_.advance(this);
}

void Stripe::sample_clock(const Link& link, Instant gateway_time) {
  check_plausible(gateway_time);
  feed_.clock.sample(link.gateway.name, gateway_time, link.last_heard);
}

Instant Stripe::checked_time_of(Slot slot) const {
  check_plausible(slot);
  check_plausible(settings_.rate.time_of(slot));
  return settings_.rate.time_of(slot);
}

// Corrections and stragglers come in streams after a cut, and must not put off a skip that is due.
void Stripe::note_reading(Slot slot) {
  if (slot >= feed_.merger.next_slot()) last_read_ = net::steady_clock();
}

// One that another gateway has delivered first still shows that this one works.
bool Stripe::is_fresh(Slot slot) const {
  return slot >= feed_.merger.next_slot() || feed_.now() < checked_time_of(slot) + settings_.deadline;
}

void Stripe::note_news(Link& link) {
  last_news_ = link.on_trial_since = link.last_heard;
  if (link.dialled < std::exchange(widened_, {})) patience_.note_needless_search(last_news_);
  roster_.note_service(link.gateway.name);
}

void Stripe::on_plan(Link& link, wire::Plan plan) {
  const Digest model = plan.model;
  link.reader.add(std::move(plan));
  if (!feed_.merger.last_estimate()) feed_.merger.await_cells(model, link.reader.cells_under(model));
  if (!feed_.merger.next_slot()) last_news_ = link.last_heard;  // Only now can a record come.
  if (!std::exchange(link.has_planned, true) && (id_ != Terms::all_cells || !link.gateway.cells.empty()))
    feed_.advance(this);
}

void Stripe::on_progress(Link& link, const wire::Progress& progress) {
  const Report report{progress, link.last_heard, std::exchange(link.skipped_cells, {})};
  if (progress.estimates > 0) link.offered = progress.slot;
  link.is_prompt = feed_.now() < checked_time_of(progress.slot) + expected_age_ + stall_span_ / 4;
  if (progress.estimates > 0 && is_fresh(progress.slot)) note_news(link);
  if (progress.slot < feed_.merger.next_slot()) return;
  if (link.reports.size() < reports_max) link.reports.push_back(report);
  feed_.advance(this);
}

void Stripe::on_skip(Link& link, wire::CellSkip message) {
  feed_.was_served = true;
  std::ignore = checked_time_of(message.skip.slot);
  if (message.skip.until_slot > 0) note_reading(message.skip.until_slot - 1);
  // This gateway hears the estimators, and to try others would only add handshakes to their trouble.
  const bool is_narrow = makes_way(message.skip.reason);
  if ((is_narrow || message.skip.reason == overloaded) && is_fresh(message.skip.slot)) note_news(link);
  if (is_narrow && &link == active_) {
    if (link.last_heard > narrow_until_) narrow_since_ = link.last_heard;
    narrow_until_ = link.last_heard + narrow_span;
    feed_.note_shedding(*this);
  }
  feed_.merger.add(link.gateway.name, std::move(message.skip), message.cell);
  feed_.advance(this);
}

void Stripe::on_read(Link& link, Estimate estimate, bool is_preview, std::size_t bytes) {
  (estimate.mark == wire::Mark::first ? feed_.traffic.first_bytes : feed_.traffic.correction_bytes) += bytes;
  if (!is_preview) return on_piece(link, std::move(estimate), bytes);
  link.preview_bytes = bytes;
  link.reader.add_preview(std::move(estimate));
}

void Stripe::on_piece(Link& link, Estimate estimate, std::size_t bytes) {
  if (estimate.mark == wire::Mark::first)
    feed_.await_cells_from(estimate.slot, estimate.planned_model,
                           link.reader.cells_under(estimate.planned_model));
  on_estimate(link, std::move(estimate), bytes);
}

void Stripe::on_delivery(Link& link, wire::Delivery delivery) {
  delivery.buses.check();
  if (!link.bus_numbers || link.bus_numbers->size() != delivery.buses.size()) {
    throw Malformed("an estimate doesn't fit the list of buses");
  }
  on_estimate(link, {std::move(delivery), {}, link.bus_numbers});
}

void Stripe::on_estimate(Link& link, Estimate estimate, std::size_t bytes) {
  const Slot slot = estimate.slot;
  estimate.time = checked_time_of(slot);
  feed_.was_served = true;
  feed_.is_time_unproven = false;
  const bool first = estimate.version == 1;
  feed_.note_estimate(estimate.time);
  const std::optional<Slot> due = feed_.merger.first_lacking(carries_);
  if (estimate.mark == wire::Mark::first) feed_.clock.note_estimate(estimate.time, link.last_heard);
  if (first && is_fresh(slot)) note_news(link);
  // One that comes after our own skip shows a full link, to which other gateways would only add.
  if (estimate.mark == wire::Mark::first && link.subscribed && slot <= due) {
    lacking_since_.reset();
    last_news_ = link.last_heard;
  }
  note_reading(slot);
  const std::size_t held = feed_.merger.estimates_held(slot, carries_);
  feed_.merger.add(std::move(estimate));
  const bool is_new = slot >= feed_.merger.next_slot() && feed_.merger.estimates_held(slot, carries_) > held;
  if (is_new) feed_.traffic.needed_bytes += bytes;
  if (is_new && first && link.subscribed && slot == due.value_or(slot)) sender_ = {&link, slot};
  feed_.advance(this);
}

bool Stripe::is_a_refuge(const Link& link) const {
  return link.gateway.cells.empty() && link.gateway.name != feed_.options.first_gateway;
}

bool Stripe::could_be_home(const Link& link) const {
  if (!link.channel || is_a_refuge(link)) return false;
  return &link == active_ ||
         (link.offered > 0 && is_plausible(link.offered) &&
          feed_.now() < settings_.rate.time_of(link.offered) + interval_ + settings_.deadline);
}

// Or every failure would leave more subscribers with the few gateways of the whole grid, and none with a
// relay. It dials a third link, and keep_links lets go of one once that has had its trial.
void Stripe::leave_a_refuge(Duration steady) {
  if (steady < next_return_ || !feed_.merger.last_estimate() || active_ == nullptr) return;
  next_return_ = steady + return_interval;
  if (id_ == Terms::all_cells && steady > elsewhere_until_) {
    roster_.need(feed_.merger.cells_needed());
  }
  for (Link& link : links_) {
    const bool is_better =
        link.gateway.name == feed_.options.first_gateway || (home_ != nullptr && is_a_refuge(*home_));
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

std::vector<std::string> Stripe::linked_names() const {
  std::vector<std::string> linked;
  for (const Link& link : links_) linked.push_back(link.gateway.name);
  return linked;
}

// Gateways all hang up when a certificate is retired. By then one link must have its successor.
void Stripe::renew_a_standby() {
  if (feed_.options.local_door) return;
  const net::Tls::Version loaded = feed_.tls->loaded_version();
  if (active_ == nullptr || !active_->channel || !active_->subscribed ||
      std::ranges::count(links_, loaded, &Link::credential) > 0)
    return;
  const auto standby =
      std::ranges::find_if(links_, [&](const Link& link) { return link.channel && &link != active_; });
  if (standby != links_.end()) give_up(*standby);
}

// A standby's word of every slot would cost both ends as much as a small record does. It is needed only
// when the record that is due is later than usual, and to see that a former gateway has caught up.
void Stripe::alert_standbys() {
  for (Link& link : links_) {
    if (!due_ || !link.is_quiet || link.subscribed || link.attends_until > *due_) continue;
    link.attends_until = *due_ + records_attended * feed_.options.filter.every;
    link.channel->send(encode(wire::Attend{link.attends_until}));
  }
}

bool Stripe::offers_more(const Report& report) const {
  return report.skipped_cells.empty() ? report.estimates > feed_.merger.estimates_held(report.slot, carries_)
                                      : feed_.merger.lacks_a_cell(report.slot, all_but(report.skipped_cells));
}

Merger::Within Stripe::all_but(const std::vector<CellId>& cells) const {
  return [this, &cells](CellId cell) { return carries_(cell) && std::ranges::count(cells, cell) == 0; };
}

// While no gateway has news it holds more links. The one that has done least makes way for another.
void Stripe::keep_links(bool overdue, Duration steady) {
  // In a crowd the first handshakes take long, and more of them would take longer.
  const bool is_joining = !feed_.merger.next_slot() && links_.size() == links_in_calm &&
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

void Stripe::note_completion(Slot slot, Link& sender, Duration steady) {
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
void Stripe::return_home(Slot handed_over, Duration steady) {
  if (active_ == home_) at_home_ = steady;
  if (at_home_ - came_home_ > interval_ + short_stay) home_pause_ = home_pause_least;
  if (steady - at_home_ < home_pause_ || steady < narrow_until_ || grace_.is_lengthened(steady) ||
      home_->offered < handed_over - feed_.options.filter.every)
    return;
  active_ = home_;
  at_home_ = came_home_ = steady;
  home_pause_ = std::min(2 * home_pause_, home_pause_max);
}

// When a standby should be asked, because it has said that it has what we lack.
Duration Stripe::race_time(Link& link, bool is_late, Duration steady) {
  while (!link.reports.empty() && link.reports.front().slot < std::max(due_, feed_.merger.next_slot()))
    link.reports.pop_front();
  const auto better =
      std::ranges::find_if(link.reports, [this](const Report& one) { return offers_more(one); });
  if (better == link.reports.end() || !feed_.merger.next_slot()) return Duration::max();
  // This standby did no better while the link fell behind, and its copies would only share that link.
  if (steady < narrow_until_ && active_ != nullptr && &link != active_ && active_->channel &&
      link.dialled < narrow_since_)
    return std::max(better->heard, active_->last_heard + late_stall_span);
  const bool is_skipped = feed_.merger.has_skip_of_a_cell(better->slot, all_but(better->skipped_cells));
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

void Stripe::subscribe(Link& link, bool wanted) {
  link.subscribed = wanted;
  if (!wanted) return link.channel->send(encode(wire::Unsubscribe{}));
  link.channel->send(encode(feed_.merger.start(carries_)));
}

std::size_t Stripe::sources_of(Slot slot) const {
  const auto has_no_more = [&](const Link& link) {
    const auto report = std::ranges::find(link.reports, slot, &Report::slot);
    return !link.subscribed && report != link.reports.end() && !offers_more(*report);
  };
  return std::max(links_.size(), links_in_calm) - std::ranges::count_if(links_, has_no_more);
}

// Returns when a standby is next due to be asked.
Duration Stripe::choose_sources(Duration until_overdue, Duration steady) {
  if (active_ == nullptr && !links_.empty()) active_ = &links_.front();
  const bool started = feed_.merger.next_slot().has_value();
  if (raced_until_) grace_.note_copies(steady - *std::exchange(raced_until_, steady), steady);
  const bool is_late = -until_overdue > settings_.deadline;
  for (Link& link : links_) {
    if (!link.has_offered) continue;
    const bool racing = race_time(link, is_late, steady) <= steady;
    if (started && !active_->has_offered) active_ = &link;
    if (!racing || link.subscribed || &link == active_) continue;
    ++feed_.traffic.races;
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
    const bool wanted = &link == active_ || feed_.options.hold_two_gateways || race <= steady || blind ||
                        steady < link.shares_until;
    // Before a plan it may take its buses to be in cell 1, and a group's gateway would send it elsewhere.
    if (wanted != link.subscribed && (link.has_planned || link.gateway.cells.empty()) && feed_.may_start(id_))
      subscribe(link, wanted);
  }
  if (steady < shared_until_ || std::ranges::count(links_, true, &Link::subscribed) < 2) raced_until_.reset();
  return next_race;
}

void Stripe::subscribe_again() {
  for (Link& link : links_) {
    if (link.channel && link.subscribed) subscribe(link, true);
  }
}

}  // namespace meridian::client
