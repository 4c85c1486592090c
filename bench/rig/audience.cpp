#include "rig/audience.hpp"

#include <utility>

#include "base/trace.hpp"
#include "net/run_on.hpp"

namespace meridian::bench {
namespace {

using simulation::Dice;

// Each filtering subscriber has one estimate in this many compared with the whole.
constexpr int sample_period = 300;

// Protection tools watch a handful of buses, control rooms an area, and planners everything but seldom. On a
// site of several cells a control room may take a cell, and nine lists of buses in ten stay within one.
void choose_filter(const grid::Model& model, Dice dice, bool few_buses, client::Options& options) {
  const grid::Network& network = model.network;
  const auto cell = static_cast<CellId>(1 + dice(4).bits() % model.cells.count());
  const auto any_bus = [&](Dice choice) {
    const auto own = model.cells.buses_of(cell);
    std::size_t row = choice.bits() % network.buses.size();
    for (int draw = 0; dice(5).uniform() < 0.9 && network.buses[row].cell != cell; ++draw)
      row = own[choice(draw).bits() % own.size()];
    return network.buses[row];
  };
  const double kind = few_buses ? 1 : dice(0).uniform();
  if (kind < 0.1) {
    options.filter = {.every = kind < 0.05 ? 6U : 60U};
  } else if (kind < 0.35) {
    options.filter = {.all_buses = false, .areas = {any_bus(dice(1)).area}, .corrections = kind < 0.2};
    if (model.cells.count() == 1 || dice(6).uniform() < 0.5) return;
    options.filter = {.corrections = kind < 0.2};
    options.cells = {cell};
  } else {
    std::set<std::int32_t> buses;
    const double count =
        std::pow(few_buses ? 10 : model.cells.buses_of(cell).size() / 5.0, dice(2).uniform());
    for (int i = 0; i < count; ++i) buses.insert(any_bus(dice(3, i)).number);
    options.filter = {.all_buses = false, .buses = {buses.begin(), buses.end()}, .findings = kind < 0.6};
  }
}

}  // namespace

class Audience::Subscriber {
 public:
  Subscriber(Audience& audience, net::Loop& loop, const site::SitePtr& site, const net::TlsPtr& tls,
             int number, const client::Options& options, Judge* judge, int turn, int judges)
      : audience_(audience),
        every_(options.filter.every),
        subscription_(loop, site, tls, options,
                      {.on_estimate =
                           [this, number, judge, turn, judges,
                            filters = !options.filter.all_buses ||
                                      !options.cells.empty()](const client::Estimate& estimate) {
                             if (!note(estimate)) return;
                             if (!std::exchange(served_, true)) ++audience_.served_;
                             if (judge == nullptr || estimate.slot % judges != turn) return;
                             if (number == turn) judge->submit(estimate);
                             if (filters &&
                                 (estimate.slot / judges + number) % std::max(sample_period / judges, 1) == 0)
                               judge->submit_sample(estimate);
                           },
                       .on_skip =
                           [this, rate = site->settings.rate](const client::Skipped& skipped) {
                             keep({.slot = skipped.slot,
                                   .age = wall_clock() - rate.time_of(skipped.slot),
                                   .is_skip = true});
                             skip_reasons_[skipped.slot] = skipped.reason;
                           },
                       .on_correction = [](const client::Estimate&) {}}) {}

  client::FeedTraffic take_traffic() { return subscription_.take_traffic(); }

  void narrow(std::pair<Slot, Slot>& span) const {
    if (arrivals_.empty()) return void(span.second = 0);
    span = {std::max(span.first, arrivals_.front().slot - every_ + 1),
            std::min(span.second, arrivals_.back().slot + every_)};
  }

  [[nodiscard]] std::int64_t skips(Slot from, Slot until) const {
    return std::distance(skip_reasons_.lower_bound(from), skip_reasons_.lower_bound(until));
  }

  void add_to(std::vector<Reception>& receptions, Slot from) const {
    for (Slot i = 0; i < std::ssize(receptions); ++i)
      receptions[i].expected += (from + i) % every_ == 0 ? 1 : 0;
    for (const Arrival& arrival : arrivals_) {
      if (arrival.slot < from || arrival.slot >= from + std::ssize(receptions)) continue;
      Reception& reception = receptions[arrival.slot - from];
      reception.last_record = std::max(reception.last_record, arrival.age);
      if (arrival.is_skip) {
        ++reception.skips;
        reception.skips_in_one_cell += takes_one_cell_ ? 1 : 0;
        reception.skip_reason = skip_reasons_.at(arrival.slot);
        continue;
      }
      ++reception.estimates;
      for (const auto& [cell, digest] : arrival.digests)
        reception.digests_differ |= reception.digests.try_emplace(cell, digest).first->second != digest;
      if (arrival.of_one_cell)
        reception.worst_age_in_one_cell = std::max(reception.worst_age_in_one_cell, arrival.age);
      reception.best_age = std::min(reception.best_age, arrival.age);
      reception.worst_age = std::max(reception.worst_age, arrival.age);
    }
  }

 private:
  struct Arrival {
    Slot slot = 0;
    Duration age{};
    bool of_one_cell = false;
    bool is_skip = false;
    std::vector<std::pair<CellId, std::uint64_t>> digests;
  };

  // False if a cell was skipped.
  bool note(const client::Estimate& estimate) {
    Arrival arrival{estimate.slot, wall_clock() - estimate.time, estimate.cells.size() == 1};
    trace::note(trace::Step::received, estimate.slot, 0, estimate.time + arrival.age);
    takes_one_cell_ = arrival.of_one_cell;
    if (estimate.cells.empty()) arrival.digests = {{1, Reader(estimate.digest).read<std::uint64_t>()}};
    for (const client::CellOutcome& cell : estimate.cells) {
      arrival.digests.emplace_back(cell.cell, Reader(cell.digest).read<std::uint64_t>());
      if (cell.version > 0) continue;
      arrival.is_skip = true;
      skip_reasons_[estimate.slot] = cell.skip_reason;
    }
    keep(std::move(arrival));
    return !arrivals_.back().is_skip;
  }

  void keep(Arrival arrival) {
    if (!arrivals_.empty() && arrival.slot != arrivals_.back().slot + every_) ++audience_.out_of_order_;
    arrivals_.push_back(std::move(arrival));
  }

  Audience& audience_;
  Slot every_;
  bool served_ = false;
  bool takes_one_cell_ = true;  // Until an estimate shows otherwise.
  std::deque<Arrival> arrivals_;
  std::map<Slot, std::string> skip_reasons_;
  client::Subscription subscription_;
};

struct Audience::Thread {
  net::LoopThread thread{"subscribers", Precedence::simulating};
  std::vector<std::unique_ptr<Subscriber>> subscribers;

  ~Thread() { thread.join(); }
};

Audience::Audience(const site::SitePtr& site, const AudienceOptions& options, Judge* judge) {
  if (site->trial) share_machine_with_site();
  // Real subscribers have machines of their own. These share a few threads, whose queueing counts as age.
  const int load =
      std::min(options.taking_everything, options.subscribers) / 12 + options.subscribers / 40 + 1;
  const int shared =
      options.threads > 0 ? options.threads : std::min<int>(load, std::thread::hardware_concurrency());
  while (std::ssize(threads_) <= shared) threads_.push_back(std::make_unique<Thread>());

  const auto tls = std::make_shared<net::Tls>(site::user_credential(*site));
  std::vector<NodeId> gateways = site->nodes_with(Role::gateway);
  std::erase_if(gateways, [&](NodeId id) { return site->find_node(id)->group != 0; });
  std::vector<std::map<int, client::Options>> by_thread(threads_.size());
  for (int number = options.part - 1; number < options.subscribers; number += options.parts) {
    ++subscribers_;
    client::Options subscription{.hold_two_gateways = options.two_gateways,
                                 .first_gateway = site->find_node(gateways[number % gateways.size()])->name,
                                 .differences = options.differences};
    if (number >= std::max(options.taking_everything, 1)) {
      choose_filter(*site->models.front().model, Dice(site->settings.seed)(number), options.few_buses,
                    subscription);
    }
    // It is left to find the groups' gateways.
    if (std::ranges::any_of(site->nodes, &site::NodeSpec::group)) subscription.first_gateway.clear();
    by_thread[number < options.judges ? 0 : 1 + number / options.parts % shared].emplace(number,
                                                                                         subscription);
  }
  // All in one turn. One by one, each would wait for the records of those before it.
  for (std::size_t thread = 0; thread < threads_.size(); ++thread) {
    Thread& own = *threads_[thread];
    net::run_on(own.thread.loop(), [&] {
      for (const auto& [number, subscription] : by_thread[thread]) {
        own.subscribers.push_back(std::make_unique<Subscriber>(*this, own.thread.loop(), site, tls, number,
                                                               subscription, judge, options.part - 1,
                                                               options.judges));
      }
    }).get();
  }
}

Audience::~Audience() = default;

void Audience::wait_until_served(const std::function<void()>& pause) const {
  constexpr Duration patience = 30s;
  for (const Instant give_up = wall_clock() + patience; !is_served(); pause()) {
    if (wall_clock() > give_up)
      throw Error("{} subscribers got no estimate in {} s", subscribers_ - served_, to_seconds(patience));
  }
}

std::pair<Slot, Slot> Audience::span_of_all() {
  std::pair<Slot, Slot> span{0, std::numeric_limits<Slot>::max()};
  for (const auto& own : threads_) {
    net::run_on(own->thread.loop(), [&] {
      for (const auto& subscriber : own->subscribers) subscriber->narrow(span);
    }).get();
  }
  return span;
}

client::FeedTraffic Audience::take_traffic() {
  client::FeedTraffic traffic;
  for (const auto& own : threads_) {
    net::run_on(own->thread.loop(), [&] {
      for (const auto& subscriber : own->subscribers) traffic += subscriber->take_traffic();
    }).get();
  }
  return traffic;
}

std::int64_t Audience::most_skips(Slot from, Slot until) {
  std::int64_t most = 0;
  for (const auto& own : threads_) {
    net::run_on(own->thread.loop(), [&] {
      for (const auto& subscriber : own->subscribers) most = std::max(most, subscriber->skips(from, until));
    }).get();
  }
  return most;
}

std::vector<Reception> Audience::receptions(Slot from, Slot until) {
  std::vector<Reception> receptions(until - from);
  for (const auto& own : threads_) {
    net::run_on(own->thread.loop(), [&] {
      for (const auto& subscriber : own->subscribers) subscriber->add_to(receptions, from);
    }).get();
  }
  return receptions;
}

}  // namespace meridian::bench
