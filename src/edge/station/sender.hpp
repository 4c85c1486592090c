#pragma once

// The station's end of the acknowledged link, as a state machine with no clock or socket of its own.

#include <functional>

#include "frames/station_configuration.hpp"
#include "site/site.hpp"
#include "station/spool.hpp"
#include "wire/frame_audit.hpp"

namespace meridian::station {

// How a Sender reaches concentrators. No Sender method may be called from inside one of these.
class Links {
 public:
  virtual ~Links() = default;
  // Ends in on_connected or on_disconnected, unless hang_up comes first.
  virtual void dial(NodeId concentrator) = 0;
  // Nothing more is heard of that connection, not even on_disconnected.
  virtual void hang_up(NodeId concentrator) = 0;
  virtual void send(NodeId concentrator, ByteView message) = 0;
  // May lose, double or reorder.
  virtual void send_datagram(NodeId concentrator, ByteView message) { send(concentrator, message); }
  // Whether its machine leaves what was sent on the stream unacknowledged.
  virtual bool is_unreachable(NodeId /*concentrator*/) { return false; }
  // The name of the site's store that has signed the statement, if any has.
  virtual std::optional<std::string> store_that_signed(ByteView /*statement*/,
                                                       const wire::Voucher& /*voucher*/) {
    return std::nullopt;
  }
};

// Where a concentrator runs. Equal numbers are the same zone, or the same machine.
struct Place {
  int zone = 0, machine = 0;

  bool operator==(const Place&) const = default;
};

struct Route {
  std::vector<NodeId> concentrators;  // Best first; at most 16 count.
  int paths = 2;
  StationId station = 0;
  std::vector<Place> places;  // Of those concentrators. Without them no spare is kept ready.
  Duration spare_spread{};    // A fleet's stations dial their spares over this long.

  bool operator==(const Route&) const = default;
};

// Leaves out banned and unknown concentrators. Empty if no model from `now` on has the station. It changes
// with time as well as with the site, so ask about once a second.
Route route_of(const site::Site& site, StationId station, Instant now);

// A fleet gets its new credentials all at once, and takes them up at a hundred stations a second.
inline Duration renewal_spread(const site::Site& site) {
  return 10ms * std::ssize(site.models.largest().stations);
}

enum class Outcome : std::uint8_t {
  acknowledged,  // By as many concentrators as the station has paths.
  refused,       // As many have answered, and at least one will never save it.
  dropped,       // The spool overflowed, or lost it.
};

// Either may be left empty. Neither may call the Sender. `frame` lasts only for the call.
struct Observer {
  // One concentrator says that the frame is saved. Once for each, until the frame has its outcome.
  std::function<void(Instant now, const SpooledFrame& frame, NodeId concentrator)> on_saved;
  // Exactly once for every frame.
  std::function<void(Instant now, const SpooledFrame& frame, Outcome outcome)> on_outcome;
};

// The cluster's time as a concentrator told it, and the station's steady clock then.
struct ToldTime {
  Instant time;
  ClockReading at;
  MERIDIAN_FIELDS(time, at)

  [[nodiscard]] Instant time_at(Duration clock) const { return time + (clock - at.time); }
};

struct SenderOptions {
  bool datagrams = true;                // For live frames and receipts, for as long as they get through.
  std::uint64_t seed = 0;               // Spreads the redials of many stations.
  std::function<ClockReading()> clock;  // That of the frames' births. Without it none is told.
  // A proof to resend the frame with, if its own can no longer be checked.
  std::function<std::optional<Bytes>(const SpooledFrame& frame)> prove_anew;
};

class Sender {
 public:
  static constexpr Duration tick_interval = 50ms;

  // Frames already in the spool are resent.
  Sender(Route route, Links& links, Spool& spool, Observer observer = {}, const SenderOptions& options = {});
  Sender(const Sender&) = delete;
  Sender& operator=(const Sender&) = delete;
  ~Sender();

  // Applies to the frames submitted from now on.
  void set_configuration(const frames::StationConfiguration& configuration);
  // Sends a new frame at once on every path. It needn't be sound or in order. `proof` may be empty.
  // One that isn't `live`, as it has waited somewhere, goes with the resends.
  void submit(Instant now, Slot slot, ByteView frame, ByteView proof, bool live = true,
              const std::optional<Birth>& birth = {});
  // For Birth::disputed. `read_at` is the birth on the machine's own clock. As that may be the wrong one, a
  // stamp is disputed only if the time that a concentrator last told disagrees with it too.
  [[nodiscard]] std::optional<Instant> dispute(Instant stamp, Instant read_at, const Birth& birth) const;
  // The last that was told in each of a few boots, the latest last. A later process needs them for its spool.
  [[nodiscard]] const std::vector<ToldTime>& told_times() const;
  void recall(std::vector<ToldTime> told_times);
  void set_route(Instant now, Route route);
  // For a new credential: dials every path afresh, one at a time from some moment within `spread`, with no
  // gap in the live frames unless the route has a single concentrator.
  void renew_connections(Duration spread);

  // From now on a backlog is sent only by send_backfill, so that the owner can put live frames first.
  void defer_backfill();
  // Uses the credit that receipts have brought, and returns the number of frames that it sent.
  int send_backfill(Instant now);
  [[nodiscard]] bool has_backfill_credit() const;

  // Every tick_interval or so. The first dials.
  void on_tick(Instant now);
  // The dial waits its turn behind others that are getting through, so the wait is not the concentrator's
  // fault.
  void on_dial_queued(NodeId concentrator);
  void on_connected(Instant now, NodeId concentrator);
  void on_disconnected(Instant now, NodeId concentrator);
  // Hangs up on a malformed message.
  void on_message(Instant now, NodeId concentrator, ByteView message);

  void prefetch(Depth depth) const;

  // Those that get live frames now.
  [[nodiscard]] std::vector<NodeId> live_paths() const;
  // Frames with no outcome yet.
  [[nodiscard]] std::size_t unsettled() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace meridian::station
