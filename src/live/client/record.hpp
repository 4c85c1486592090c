#pragma once

#include <functional>

#include "client/row_order.hpp"
#include "net/mailbox.hpp"
#include "wire/subscription.hpp"

namespace meridian::client {

// The reason of a skip that every gateway gives alike.
inline constexpr const char* overloaded = "the estimators are overloaded";
// And of those that make way for the next estimate, so that nothing is gained by asking elsewhere.
inline constexpr const char* narrow_link = "the subscriber's link is too narrow";
inline constexpr const char* too_slow = "the subscriber read too slowly";
inline bool makes_way(std::string_view reason) { return reason == narrow_link || reason == too_slow; }

using Numbers = std::shared_ptr<const std::vector<std::int32_t>>;

inline Numbers share(std::span<const std::int32_t> numbers) {
  return std::make_shared<const std::vector<std::int32_t>>(numbers.begin(), numbers.end());
}

// What one cell gave for a timestamp.
struct CellOutcome {
  CellId cell = 1;
  std::uint32_t version = 0;  // 0 if it was skipped.
  Digest digest{};
  std::string by;  // The replica that solved it, or whoever skipped it.
  std::string skip_reason;
  // If all its buses were asked for: its own voltages at its tie lines' far ends, which serve only flows.
  wire::BusColumns far_ends;
  Numbers far_end_positions;
};

// Of several cells, it has the sum of their counts, and as its digest the SHA-256 of theirs in a row.
struct Estimate : wire::Delivery {
  Instant time;
  // Of each row of `buses`. Rows are in the model's order, whatever the filter's, so reach a bus by bus().
  Numbers bus_numbers;
  // These two only on a site of several cells. A first record lists the cells asked for, and has no buses of
  // a skipped one. A correction is of one cell.
  Numbers bus_positions;  // In the model.
  std::vector<CellOutcome> cells;
  SharedBytes record;      // For a relay: one whole cell's bytes, and nothing but the summary is decoded.
  Digest planned_model{};  // How the feed's plans name its model.
  bool overdue = false;    // A first record that is handed over after its deadline.
  Duration due = Duration::max();  // A first record's deadline, by net::steady_clock.
  // Of a joined record. Cells that see nothing of a split may lie on different islands, so each keeps what it
  // measured for the buses that `islands` doesn't list. The order says which part a bus is of.
  std::vector<std::vector<wire::AreaFrequency>> frequencies_by_part;
  std::shared_ptr<const RowOrder> row_order;

  // That of the bus's island if its area is split, or else its own cell's for its area. Null if none was
  // measured.
  [[nodiscard]] const wire::AreaFrequency* frequency_at(std::int32_t bus, std::int32_t area) const {
    const wire::AreaFrequency* joined = Summary::frequency_at(bus, area);
    const std::optional<std::size_t> part = row_order ? row_order->part_of(bus) : std::nullopt;
    if (!part || joined != Summary::frequency_at(-1, area)) return joined;
    const std::vector<wire::AreaFrequency>& own = frequencies_by_part[*part];
    const auto found = std::ranges::find(own, area, &wire::AreaFrequency::area);
    return found != own.end() && !std::isnan(found->hz) ? &*found : joined;
  }

  [[nodiscard]] CellId first_cell() const { return cells.empty() ? CellId{1} : cells.front().cell; }

  // By its number. A bus that the record lacks, as when its cell was skipped, is unobservable.
  [[nodiscard]] estimation::BusState bus(std::int32_t number) const {
    const auto found = std::ranges::find(*bus_numbers, number);
    return found != bus_numbers->end() ? buses.at(found - bus_numbers->begin()) : estimation::BusState{};
  }
};

struct Skipped {
  Slot slot = 0;
  Instant time;
  std::string by;  // A gateway's name, or "client".
  std::string reason;
  // From a gateway's own HTTP interface: no station has borne out its time, so this may lie in the future.
  bool time_unproven = false;
};

// The newest version of one cell's timestamp, which won't come.
struct Missed {
  CellId cell = 1;
  Slot slot = 0;
  std::uint32_t version = 0;  // 0 if a gateway can't say which it missed. The slot is then the last, or 0.
};

struct Handlers {
  // Between them, these two get exactly one first record for each subscribed timestamp, in order.
  std::function<void(const Estimate&)> on_estimate;
  std::function<void(const Skipped&)> on_skip;  // No cell that was asked for has an estimate.
  // Later versions, and first ones that came after a skip. Needs Filter::corrections.
  std::function<void(const Estimate&)> on_correction;
  // At least so many won't come: they were read too slowly, or the gateway missed them itself.
  std::function<void(std::uint64_t count)> on_missed_corrections;
  // A gateway won't serve the filter. With this handler that costs only its link, and it is asked again
  // later.
  std::function<void(const std::string& cause)> on_refusal;
  std::function<void(const std::vector<Missed>&)> on_missed_versions;  // The same as the count, one by one.
  // The gateway behind Options::local_door has begun afresh, as it does when its time has stepped back.
  std::function<void()> on_local_restart;
};

struct Options {
  wire::Filter filter;
  bool hold_two_gateways = false;              // Take every record from two, and use the first copy.
  std::string first_gateway;                   // A node's name; a random one if empty.
  std::vector<CellId> cells;                   // If any: only these, and only their buses.
  std::shared_ptr<net::LocalDoor> local_door;  // The first gateway's, if that runs in this process.
  bool for_relay = false;                      // Of one whole cell.
  Slot from_slot = 0;                          // Within the last two seconds; 0 for the next one published.
  std::function<Instant()> clock;              // In place of this machine's.
  // Take each estimate as its differences from the one before, in under half the bytes and for more work at
  // both ends. By default that is asked of any gateway on another machine: see journal/differences.md.
  std::optional<bool> differences;
};

}  // namespace meridian::client
