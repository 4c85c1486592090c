#include "client/subscription.hpp"

#include <algorithm>
#include <future>
#include <ranges>

#include "client/stripe.hpp"

namespace meridian::client {
namespace {

constexpr CellId all_cells = wire::WantOnTerms::all_cells, no_cell = wire::WantOnTerms::no_cell;
constexpr Duration tick_interval = 250ms;
constexpr Duration between_bundle_looks = 1s;
constexpr Duration first_record_wait = 2s;
// So even the slowest loop reads its sockets over ten times before a record or a link is given up.
constexpr Duration pause_counted_max = 100ms;
// A smaller step back of the cluster's time is waited out. Stations can't tell such an error from a delay.
constexpr Duration step_back_waited_max = 12s;
// A gateway names a coming model's cells up to 2 s ahead.
constexpr Duration wanted_cells_heeded = 5s;

// A gateway's own feeds and a relay's stay with the gateway that they are for. So does a subscriber that has
// named one of the whole grid, which may be the only one that it can reach.
bool takes_stripes(const site::GroupGateways& of_groups, const Options& options) {
  const auto is_first = [&](const site::GatewayAddress& one) { return one.name == options.first_gateway; };
  return !of_groups.gateways.empty() && !options.local_door && !options.for_relay &&
         (options.first_gateway.empty() || std::ranges::any_of(of_groups.gateways, is_first));
}

}  // namespace

// Keeps a stripe for each group whose cells are needed, and the time for all of them.
//
// Stripes only fetch. One merger decides which cells a timestamp has, by the gateways' plans for its model,
// and joins them. So a record is the same whichever links its cells came by, and a stripe that is missing or
// lost can make its cells skipped, but never leave them out unsaid.
class Subscription::Impl final : public Feed {
 public:
  Impl(net::Loop& its_loop, const site::SitePtr& site, net::TlsPtr its_tls, Options its_options,
       Handlers handlers)
      : Feed(its_loop, site->settings, std::move(its_tls), std::move(its_options), std::move(handlers)),
        folder_(site->folder),
        roster_(site, options.first_gateway),
        timer_(loop, [this] { on_timer(); }) {
    if (!options.cells.empty()) merger.await_cells({}, options.cells);  // Until a plan has come.
    if (options.from_slot > 0) merger.start_at(options.from_slot);
    if (options.local_door) clock.trust(options.first_gateway);
    open_first_stripes(site::list_group_gateways(*site));
    timer_.start_in(0ms);
  }

  void set_site(const site::SitePtr& site) {
    update_rosters([&](Roster& roster) { roster.set_site(site); });
    wake();
  }

 private:
  void open_first_stripes(const site::GroupGateways& of_groups) {
    is_striped_ = takes_stripes(of_groups, options);
    if (!is_striped_) return open(all_cells);
    for (const site::GatewayAddress& gateway : of_groups.gateways) {
      const auto is_wanted = [&](CellId cell) {
        return options.cells.empty() ? options.filter.all_buses : std::ranges::count(options.cells, cell) > 0;
      };
      if (std::ranges::any_of(gateway.cells, is_wanted)) open(gateway.cells.front());
    }
    // Any gateway can say which cells have a list of buses.
    if (stripes_.empty()) open(no_cell);
  }

  void open(CellId stripe) {
    if (stripes_.try_emplace(stripe, *this, roster_, stripe).second) wake();
  }

  // Only at the timer, since the others run inside a stripe's callbacks.
  void close_needless_stripes(Duration steady) {
    if (!is_striped_) {
      open(all_cells);
      std::erase_if(stripes_, [](const auto& entry) { return entry.first != all_cells; });
      return;
    }
    if (stripe_by_cell_.empty()) return;
    std::erase_if(heeded_until_, [&](const auto& entry) { return entry.second < steady; });
    std::set<CellId> needed;
    for (const CellId cell : merger.cells_needed()) needed.insert(stripe_of(cell));
    for (const CellId stripe : std::views::keys(heeded_until_)) needed.insert(stripe);
    needed.erase(all_cells);
    if (needed.empty()) return;
    for (const CellId stripe : needed) open(stripe);
    std::erase_if(stripes_, [&](const auto& entry) { return !needed.contains(entry.first); });
  }

  void learn(const wire::WantedCells& wanted) override {
    if (!is_striped_) return;
    for (const auto [cell, stripe] : wanted.entries) {
      if (stripe == all_cells || stripe > cell || cell > grid::cells_max)
        throw Malformed("cell {} can't be in the stripe of cell {}", cell, stripe);
      stripe_by_cell_.resize(std::max<std::size_t>(stripe_by_cell_.size(), cell + 1), all_cells);
      stripe_by_cell_[cell] = stripe;
      heeded_until_[stripe] = net::steady_clock() + wanted_cells_heeded;
      open(stripe);
    }
    next_tick_ = {};
    wake();
  }

  void await_cells_from(Slot slot, const Digest& model, const std::vector<CellId>& cells) override {
    merger.await_cells_from(slot, model, cells);
    for (const CellId cell : cells) {
      if (stripe_of(cell) != all_cells && slot >= merger.next_slot()) open(stripe_of(cell));
    }
  }

  // Or a stripe that has fallen behind first would yield all its room to the others, and no record be whole.
  void note_shedding(const Stripe& shedding) override {
    for (Stripe& stripe : std::views::values(stripes_)) {
      if (&stripe != &shedding) stripe.warn_of_crowding();
    }
  }

  void give_up_stripes() override {
    is_striped_ = false;
    stripe_by_cell_.clear();
    next_tick_ = {};
    wake();
  }

  // One stripe chooses the first timestamp, once all are ready to be asked for it.
  [[nodiscard]] bool may_start(CellId stripe) const override {
    if (stripe == all_cells || stripe == no_cell) return stripe == all_cells;
    return merger.next_slot() || (stripe == stripe_of(merger.cells_at(0).front()) &&
                                  std::ranges::all_of(std::views::values(stripes_), &Stripe::has_plan));
  }

  void learn(const site::GatewayList& list, const site::GroupGateways& of_groups) override {
    update_rosters([&](Roster& roster) { roster.learn(list, of_groups); });
    if (stripes_.size() > 1) wake();
  }

  void update_rosters(const std::function<void(Roster&)>& update) {
    update(roster_);
    for (Stripe& stripe : std::views::values(stripes_)) stripe.update_roster(update);
  }

  void wake() {
    timer_due_ = std::min(timer_due_, net::steady_clock());
    timer_.start_in(0ms);
  }

  [[nodiscard]] Duration interval() const {
    return settings.rate.time_of(options.filter.every).time_since_epoch();
  }

  [[nodiscard]] Duration last_news() const {
    return std::ranges::min(std::views::values(stripes_) | std::views::transform(&Stripe::last_news));
  }

  // It may come before any clock shows that the feed began in the past.
  void note_estimate(Instant time) override {
    if (began_offset_ && !merger.last_estimate() &&
        time > Instant{net::steady_clock() + *began_offset_ + step_back_waited_max})
      start_over(time);
  }

  // Having overslept, in a handler or anywhere else on the loop, we don't know what the sockets hold. But
  // they are read between any two firings of the timer, so a little of each such span counts as waiting. Or a
  // loop that is often busy would wait for ever.
  void excuse_own_pause(Duration steady) {
    if (timer_due_ >= steady - 2 * Stripe::reading_span) return;
    const Duration pause = steady - std::exchange(timer_due_, steady);
    const Duration counted = std::min(pause, pause_to_count_);
    pause_to_count_ -= counted;
    for (Stripe& stripe : std::views::values(stripes_)) stripe.excuse(pause, counted, steady);
  }

  void on_timer() {
    const Duration steady = net::steady_clock();
    excuse_own_pause(steady);
    if (steady >= next_tick_) {
      next_tick_ = steady + tick_interval;
      close_needless_stripes(steady);
      if (!options.local_door) loop.helper().post([tls = tls] { tls->refresh(); });  // It reads files.
    }
    timer_due_ = Duration::max();
    pause_to_count_ = pause_counted_max;
    timer_fired_ = steady;
    for (Stripe& stripe : std::views::values(stripes_)) stripe.on_tick(steady);
    if (!merger.next_slot() && steady - started_ > first_record_wait) {
      merger.start_at(settings.rate.at_or_after(now()));
      began_alone_ = true;
    }
    return_from_the_future(steady);
    look_into_the_bundle(steady);
    advance(nullptr);
  }

  // After a clock that was far ahead has been put right, the next record would not be due for as long.
  // Estimates are repeated only on the word of two clocks. A gateway's own feeds share its clock, and end
  // when that steps back, so they repeat none.
  void return_from_the_future(Duration steady) {
    if (!merger.next_slot()) return;
    const Instant limit = settings.rate.time_of(*merger.next_slot()) - interval() - step_back_waited_max;
    // Gateways' clocks also seem to step back when their messages are read late. Our own doesn't.
    if (now() >= limit || own_clock() >= limit) return;
    const Slot present = settings.rate.at_or_after(now());
    if (merger.last_estimate() >= present &&
        (on_local_restart || clock.count_before(limit, own_clock(), steady) < 2))
      return;
    start_over(now());
  }

  // Until an estimate comes, the feed may rest on one machine's clock, perhaps just after a boot. It goes
  // back only from a start that no second clock has borne out, as gateways' seem behind when they are read
  // late.
  void leave_a_false_start(Instant time, Duration steady) {
    if (merger.last_estimate()) began_alone_ = false;
    if (merger.last_estimate() || !merger.next_slot() || options.from_slot > 0) return began_offset_.reset();
    // Not by the clock, which may have stepped since the first slot was chosen.
    if (!began_offset_)
      began_offset_ = settings.rate.time_of(*merger.next_slot()).time_since_epoch() - steady;
    const Instant earliest{steady + *began_offset_ - step_back_waited_max};
    const Instant latest = earliest + 2 * step_back_waited_max;
    const int behind = clock.count_before(earliest, own_clock(), steady);
    if (time > latest || (began_alone_ && time < earliest && behind >= 2)) return start_over(time);
    if (clock.count_before(latest, own_clock(), steady) - behind >= 2) began_alone_ = false;
  }

  // After a restore, no gateway that it knows may be left to tell it of the others.
  void look_into_the_bundle(Duration steady) {
    if (bundle_look_.valid()) {
      if (bundle_look_.wait_for(0s) != std::future_status::ready) return;
      const auto [list, of_groups] = bundle_look_.get();
      if (list.changes <= roster_.changes_known()) return;
      learn(list, of_groups);
    } else if (!options.local_door && !folder_.empty() &&
               steady - between_bundle_looks >= std::max(last_news(), last_bundle_look_)) {
      last_bundle_look_ = steady;
      const auto look = std::make_shared<std::packaged_task<BundleLists()>>(
          [folder = folder_] { return site::read_gateway_lists(folder); });
      bundle_look_ = look->get_future();
      loop.helper().post([look] { (*look)(); });
    }
  }

  void start_over(Instant time) {
    merger.start_at(settings.rate.nearest(time));
    began_offset_.reset();
    reached_back_ = false;
    for (Stripe& stripe : std::views::values(stripes_)) stripe.start_over();
  }

  // Null for a cell that no gateway has placed yet.
  [[nodiscard]] const Stripe* carrier_of(CellId cell) const {
    const auto found = stripes_.find(stripe_of(cell));
    return found != stripes_.end() ? &found->second : nullptr;
  }

  // Another stripe's sockets may be next in this turn of the loop, so its silence counts only at the timer.
  [[nodiscard]] bool may_give_up(CellId cell, const Stripe* mover) const {
    if (const Stripe* carrier = carrier_of(cell))
      return !carrier->is_reading() && (mover == nullptr || mover == carrier);
    return mover == nullptr && std::ranges::none_of(std::views::values(stripes_), &Stripe::is_reading);
  }

  void advance(Stripe* mover) override {
    excuse_own_pause(net::steady_clock());
    // One reading serves both, or a step between them would have every slot in that step skipped in turn.
    const Instant release_time = now();
    leave_a_false_start(release_time, net::steady_clock());
    for (Stripe& stripe : std::views::values(stripes_))
      stripe.look_for_records(release_time, net::steady_clock());
    if (options.for_relay && merger.next_slot() && !std::exchange(reached_back_, true)) {
      merger.reach_back(options.cells.at(0));
      for (Stripe& stripe : std::views::values(stripes_)) stripe.subscribe_again();
    }
    const auto slot_before = merger.next_slot();
    const Instant release_due =
        merger.release(release_time, {[this, mover](CellId cell) { return may_give_up(cell, mover); },
                                      [this](Slot slot, CellId cell) {
                                        const Stripe* carrier = carrier_of(cell);
                                        return carrier != nullptr ? carrier->sources_of(slot) : 2;
                                      }});
    const bool has_moved = merger.next_slot() != slot_before;
    const bool concerns_all =
        mover == nullptr || has_moved || !std::exchange(has_started_, slot_before.has_value());

    const Duration steady = net::steady_clock();
    const Instant time = now();
    Duration sleep = std::clamp<Duration>(release_due - time, 1ms, tick_interval);
    for (Stripe& stripe : std::views::values(stripes_)) {
      if (has_moved) stripe.note_release(steady);
      if (concerns_all || &stripe == mover) sleep = std::min(sleep, stripe.steer(time, steady));
    }
    // A timer for a record that has come would wake the thread for nothing.
    const bool puts_off = has_moved && timer_due_ > steady && steady + sleep <= timer_fired_ + tick_interval;
    if (timer_due_ <= steady + sleep && !puts_off) return;
    timer_due_ = steady + sleep;
    timer_.start_in(sleep);
  }

  std::filesystem::path folder_;
  Roster roster_;  // What a new stripe begins with.
  bool is_striped_ = false;
  std::map<CellId, Stripe> stripes_;         // Never empty.
  std::map<CellId, Duration> heeded_until_;  // By stripe, for those whose cells a gateway has lately named.
  Duration started_ = net::steady_clock();
  bool has_started_ = false;  // The merger had a first slot when the stripes last steered.
  using BundleLists = std::pair<site::GatewayList, site::GroupGateways>;
  std::future<BundleLists> bundle_look_;
  Duration last_bundle_look_{};
  bool began_alone_ = false;
  std::optional<Duration> began_offset_;  // The time at which it began less the steady time.
  bool reached_back_ = false;
  Duration timer_due_ = started_, timer_fired_ = started_, next_tick_{};
  Duration pause_to_count_{};  // What is left of pause_counted_max since the timer last fired.
  net::Timer timer_;
};

// NOLINTNEXTLINE(*-value-param)
Subscription::Subscription(net::Loop& loop, site::SitePtr site, net::TlsPtr tls, Options options,
                           Handlers handlers)
    : impl_(std::make_unique<Impl>(loop, site, std::move(tls), std::move(options), std::move(handlers))) {}

Subscription::~Subscription() = default;

void Subscription::set_site(site::SitePtr site) { impl_->set_site(site); }  // NOLINT(*-value-param)

FeedTraffic Subscription::take_traffic() { return std::exchange(impl_->traffic, {}); }

Instant Subscription::now() const { return impl_->now(); }

}  // namespace meridian::client
