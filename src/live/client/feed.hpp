#pragma once

#include "client/feed_traffic.hpp"
#include "client/gateway_clock.hpp"
#include "client/merger.hpp"
#include "net/loop.hpp"
#include "net/tls.hpp"
#include "site/gateway_list.hpp"

namespace meridian::client {

class Stripe;

// What the stripes of one subscription share, and what they tell it.
class Feed {
 public:
  Feed(net::Loop& its_loop, const site::Settings& its_settings, net::TlsPtr its_tls, Options its_options,
       Handlers handlers)
      : loop(its_loop),
        settings(its_settings),
        tls(std::move(its_tls)),
        options(std::move(its_options)),
        on_refusal(handlers.on_refusal),
        on_local_restart(handlers.on_local_restart),
        merger(settings.rate, settings.deadline, options.filter, marking_unproven(std::move(handlers)),
               [this] { return clock.latest(own_clock(), net::steady_clock()); }) {}
  Feed(const Feed&) = delete;
  Feed& operator=(const Feed&) = delete;
  virtual ~Feed() = default;

  [[nodiscard]] Instant own_clock() const { return options.clock ? options.clock() : wall_clock(); }
  [[nodiscard]] Instant now() const { return clock.now(own_clock(), net::steady_clock()); }
  // The lowest cell of this one's group; or all_cells if it hasn't been told, or takes no stripes.
  [[nodiscard]] CellId stripe_of(CellId cell) const {
    return cell < stripe_by_cell_.size() ? stripe_by_cell_[cell] : wire::WantOnTerms::all_cells;
  }

  // Hands over what is due, and lets the stripes steer. `mover` has news, or is null.
  virtual void advance(Stripe* mover) = 0;
  virtual void learn(const site::GatewayList& list, const site::GroupGateways& of_groups) = 0;
  virtual void learn(const wire::WantedCells& wanted) = 0;
  virtual void await_cells_from(Slot slot, const Digest& model, const std::vector<CellId>& cells) = 0;
  virtual void note_estimate(Instant time) = 0;          // Before the merger gets it.
  virtual void note_shedding(const Stripe& stripe) = 0;  // For a narrow link or a slow reader.
  virtual void give_up_stripes() = 0;                    // The gateways are of a release that has none.
  // Whether this stripe may ask for records.
  [[nodiscard]] virtual bool may_start(CellId stripe) const = 0;

  net::Loop& loop;
  const site::Settings settings;
  const net::TlsPtr tls;
  const Options options;
  const decltype(Handlers::on_refusal) on_refusal;
  const decltype(Handlers::on_local_restart) on_local_restart;
  GatewayClock clock;
  Merger merger;
  FeedTraffic traffic;
  bool is_time_unproven = options.local_door != nullptr;  // Until the first estimate, at the latest.
  // A gateway has taken the filter, so a bus that is unknown now is one that the model has lost.
  bool was_served = options.from_slot > 0;

 protected:
  std::vector<CellId> stripe_by_cell_;

 private:
  Handlers marking_unproven(Handlers handlers) {
    if (!handlers.on_skip) return handlers;
    handlers.on_skip = [this, on_skip = std::move(handlers.on_skip)](Skipped skipped) {
      skipped.time_unproven = is_time_unproven;
      on_skip(skipped);
    };
    return handlers;
  }
};

}  // namespace meridian::client
