#pragma once

#include <functional>
#include <memory>

#include "node/node.hpp"
#include "wire/frame_record.hpp"

namespace meridian::archive {

using Ticket = std::uint64_t;  // The caller's name for one item. It need not be unique.

// These numbers travel: append only.
enum class Outcome : std::uint8_t {
  saved,      // Synced on three machines.
  try_later,  // Stamped in the future, over the station's byte rate, or not this concentrator's station.
  over_cap,   // Too many different frames for this station and slot. Offering it again won't help.
  too_old,    // Older than the retention time or the backfill limit. Nor here.
};

struct Receipt {
  Ticket ticket = 0;
  Outcome outcome{};
  // A frame that isn't saved comes back, as wire::append writes it, with its configuration.
  Bytes record;
  SharedBytes configuration;
};

enum class Urgency : std::uint8_t { live, backfill };
// A live item that has waited longer no longer goes ahead of fresh ones. It outlasts the link to a machine
// that has gone silent, and until then no store has sealed its window.
constexpr Duration live_for = 1500ms;
constexpr Duration usual_patience = 20ms;  // With a store, before another is sent a live parcel too.

// Whether another estimator has probably saved this estimate. If so, the stores are asked a little
// later, and only those that lack it are sent it. A backlog is offered so too, and goes behind live items.
enum class Offer : std::uint8_t { send, ask_first, backlog };

struct Gap;

// Saves frames or estimates on three stores. It lives inside a Node, which passes on every event; it sends,
// and asks to be woken, through that node's host.
//
// Every accepted item gets exactly one receipt, in no particular order. While fewer than three machines
// can be written to, items wait, and once the backlog is full `add_` returns false and keeps nothing.
class Replicator {
 public:
  // Called only from on_message. It may add items.
  using OnReceipts = std::function<void(Instant now, std::span<const Receipt> receipts)>;

  // Each store is sent one message a tick, or fewer while most are behind.
  Replicator(node::Host& host, site::SitePtr site, OnReceipts on_receipts, Duration tick = 25ms);
  ~Replicator();

  // `configuration` is the frame's configuration, whose tag is `record.config`. It crosses each link once
  // and is stored beside the frames, so a saved frame can always be decoded. The record is copied.
  [[nodiscard]] bool add_frame(Instant now, const wire::FrameRecord& record, const SharedBytes& configuration,
                               Urgency urgency, Ticket ticket);
  void expect(StationId station) const;  // A hint that its frame is about to be added.
  // `estimate` is an encoded wire::EstimateRecord, and `model_error` the setting when it was decided.
  [[nodiscard]] bool add_estimate(Instant now, Slot slot, std::uint32_t version, const SharedBytes& estimate,
                                  double model_error, Offer offer, Ticket ticket);
  // It lies in one window.
  [[nodiscard]] bool add_gap(Instant now, const Gap& gap, Ticket ticket);

  // These two ignore peers that aren't stores.
  void on_link_up(Instant now, node::Peer peer);
  void on_link_down(Instant now, node::Peer peer);
  // False if the message isn't one that stores send to writers.
  bool on_message(Instant now, node::Peer from, ByteView message);
  // Call it on every wake: it is cheap when nothing is due, and renews its request to be woken.
  void on_wake(Instant now);
  // In place of that, for a node that wakes every few milliseconds, and also at `next_due`.
  void send_due(Instant now);
  [[nodiscard]] Instant next_due() const;
  // Whether it has just had to work round a store, so that answers should be read without delay.
  [[nodiscard]] bool is_in_a_hurry(Instant now) const;
  // The least that a store is given to answer for a live parcel before another is sent it too.
  void set_patience(Duration least);
  void on_site(Instant now, site::SitePtr site);

  [[nodiscard]] Duration added_wait() const;  // By which a large site's tick is longer than was asked.
  [[nodiscard]] bool can_save() const;  // Each of its shards has three working stores on three machines.
  [[nodiscard]] bool can_save(StationId station) const;
  [[nodiscard]] std::size_t backlog_bytes() const;

  // Backfill, and live items that have waited for `live_for`, go no faster than this, repeats included. Until
  // it is called, only the stores' answers hold them back.
  void pace_backfill(double items_per_second);
  // How many of those could not be sent at the last tick.
  [[nodiscard]] std::size_t backfill_waiting() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace meridian::archive
