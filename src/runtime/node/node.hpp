#pragma once

// A node's protocol logic is a Node: a state machine that is told the time and its messages, on one
// thread, and acts only through its Host. The same Node runs in a process and in the seeded simulation.
//
// The first byte of a message is its kind:
//   0x00-0x0F the link itself      0x10-0x1F site changes      0x20-0x2F station and concentrator
//   0x30-0x3F frames passed on     0x40-0x5F stores            0x60-0x7F agreement
//   0x80-0x8F subscriptions        0xA0-0xAF site changes

#include <atomic>
#include <compare>
#include <functional>
#include <nlohmann/json_fwd.hpp>

#include "base/codec.hpp"
#include "base/disk.hpp"
#include "node/access.hpp"
#include "node/reports_seal.hpp"
#include "node/stations_time.hpp"
#include "site/site.hpp"

namespace meridian::net {
class Loop;
}

namespace meridian::node {

constexpr std::size_t message_bytes_max = 32 << 20;
constexpr std::size_t station_message_bytes_max = 128 << 10;

// The other end of a link, as its certificate proves. A Node must check the role before it acts.
struct Peer {
  Role role{};
  std::uint32_t id = 0;  // A NodeId, a StationId, or for a user a number unique to the connection.

  auto operator<=>(const Peer&) const = default;
};

// Runs jobs away from the node's thread.
class Worker {
 public:
  virtual ~Worker() = default;
  // `work` runs on one of the worker's threads and must not throw; then `done`, if given, runs on the
  // node's. With one thread, jobs run and finish in order. The caller bounds how many it has outstanding.
  // Workers are stopped before the Node is destroyed.
  virtual void submit(std::function<void()> work, std::function<void(Instant now)> done) = 0;
  // `epilogue` follows `work` on the same thread, but `done` need not wait for it.
  virtual void submit_with_epilogue(std::function<void()> work, std::function<void(Instant now)> done,
                                    std::function<void()> epilogue) {
    submit(
        [work = std::move(work), epilogue = std::move(epilogue)] {
          work();
          epilogue();
        },
        std::move(done));
  }
};

// `live` is only for work that a first version or an acknowledgement waits for.
enum class Priority { live, normal, background };

// A Prometheus series. Any thread may change it.
using Metric = std::atomic<double>;
enum class MetricType { counter, gauge };

class Host {
 public:
  virtual ~Host() = default;

  [[nodiscard]] virtual NodeId self() const = 0;

  // Links deliver in order until they break, and then lose what was on its way. False, and nothing sent,
  // if the link is down. A link whose queue passes its limit is broken, so there is never a silent gap.
  // No Node method is called from inside a Host method.
  virtual bool send(Peer to, ByteView message) = 0;
  // The same, without a copy for each peer.
  virtual bool send_shared(Peer to, const SharedBytes& message) { return send(to, ByteView(*message)); }
  // For small messages between estimators, and from them to gateways. These have a connection of their own,
  // so they never wait behind an estimate, and may overtake what was sent before. Both break together.
  virtual bool send_control(Peer to, ByteView message) { return send(to, message); }
  // Sent but not yet taken by the network. Bulk traffic waits for this to be small.
  [[nodiscard]] virtual std::size_t queued_bytes(Peer to) const = 0;
  // The same, with what this machine's kernel holds and has yet to send. It costs a system call.
  [[nodiscard]] virtual std::size_t unsent_bytes(Peer to) const { return queued_bytes(to); }
  // And with what the network holds.
  [[nodiscard]] virtual std::size_t undelivered_bytes(Peer to) const { return queued_bytes(to); }
  // Whether they wait for the peer to read what it has, and not for the network.
  [[nodiscard]] virtual bool is_left_unread(Peer /*by*/) const { return false; }
  virtual void disconnect(Peer peer) = 0;
  // To a station: as a sealed datagram if it has sent one, so it may be lost or overtaken. A station's own
  // datagrams come to on_message like any other message.
  virtual bool send_datagram(Peer to, ByteView message) { return send(to, message); }
  // Null if the link is down.
  [[nodiscard]] virtual const Identity* identity_of(Peer /*peer*/) const { return nullptr; }
  // Tells the host of a new roster and revocations, so that it makes and drops links to match.
  // NOLINTNEXTLINE(performance-unnecessary-value-param): overrides keep it.
  virtual void adopt_site(site::SitePtr /*site*/) {}
  // A node that is cut off can't know who has been removed, so its HTTP port then tells users little.
  virtual void note_cut_off(bool /*is_cut_off*/) {}

  // For the record of access. The host adds who that user is.
  // NOLINTNEXTLINE(performance-unnecessary-value-param): overrides keep it.
  virtual void note_read(Peer /*user*/, Access /*read*/) {}

  // While this holds, its live workers give way to the nodes that feed it, if those share its machine.
  virtual void note_sources_behind(bool /*are_behind*/) {}

  // Asks for on_wake no later than `time`. It may come sooner. Only the earliest request is kept, and
  // a wake uses it up.
  virtual void wake_by(Instant time) = 0;

  // How long a message that hasn't been handed over yet may have been waiting. Whoever gives up on one at
  // some time must have read all that had come by then.
  [[nodiscard]] virtual Duration unread_for() const { return {}; }

  // Time since some moment of this machine's past. It never steps, and runs on while the process is stopped
  // or the machine sleeps. Any thread may ask.
  [[nodiscard]] virtual Duration steady_time() const = 0;

  // For an estimator, twice a second while stations send. See ClusterClock.
  virtual void note_stations_time(StationsTime /*time*/) {}
  // After a start, while the time rests on clocks that nothing has borne out. A node then does nothing by it
  // that can't be taken back.
  [[nodiscard]] virtual bool time_is_in_doubt() const { return false; }
  // For an estimator: whether any station has been near its time. All machines may share an error.
  [[nodiscard]] virtual bool time_has_witness() const { return true; }
  // Whether most stations have borne the cluster's time out. Only then can it prove a stamp wrong.
  [[nodiscard]] virtual bool time_is_proven() const { return false; }
  // A steady time that a slew of the machine's clock doesn't carry along.
  [[nodiscard]] virtual Duration unslewed_time() const { return steady_time(); }

  // For sockets of a Node's own, such as those to plain devices. Null in the seeded simulation.
  virtual net::Loop* loop() { return nullptr; }
  // The cluster's time, for callbacks from loop(), which aren't told it.
  [[nodiscard]] virtual Instant loop_time() const { return {}; }

  // From an on_stop with many steps on the disk, after each. Otherwise a slow disk may be taken to hang.
  virtual void note_stop_progress() {}

  // Lives as long as the host.
  virtual Worker& make_worker(const std::string& name, int threads, Priority priority) = 0;
  virtual Disk& disk() = 0;
  virtual std::uint64_t random() = 0;
  // The same name and labels give the same series. Look it up once and keep the reference.
  // Example: metric(counter, "meridian_frames_total", "Frames received", R"(path="live")").
  virtual Metric& metric(MetricType type, const std::string& name, const std::string& help,
                         const std::string& labels = "") = 0;

  template <Message M>
  bool send(Peer to, const M& message) {
    return send(to, ByteView(encode(message)));
  }
};

// `now` is the cluster's time: this machine's clock unless most estimators contradict it. It can step
// either way, so safety may never rest on it.
//
// The host keeps a link to every node that this role talks to, and redials for ever: concentrators to
// estimators and stores; estimators, stores and gateways to estimators and stores. It drops a link between
// nodes that has been silent for a second; a Node that must notice sooner sends its own heartbeats.
class Node {
 public:
  virtual ~Node() = default;

  virtual void on_start(Instant now) = 0;
  // The last call, if the process ends in good order. The workers have stopped, so it may block on the disk.
  virtual void on_stop() {}
  virtual void on_link_up(Instant now, Peer peer) = 0;
  virtual void on_link_down(Instant now, Peer peer) = 0;
  // The view lasts only for the call. Throwing Malformed drops the link.
  virtual void on_message(Instant now, Peer from, ByteView message) = 0;
  // A hint that messages from these are about to be given to it, so that it can start loading their state.
  virtual void expect(std::span<const Peer> /*senders*/) {}
  virtual void on_wake(Instant now) = 0;
  // The roster, keys or models have changed.
  virtual void on_site(Instant now, site::SitePtr site) = 0;
  // For a store: the site that it was last given has every hold that will be called saved before this
  // Host::steady_time. It may delete nothing later.
  virtual void on_leave_to_delete(Duration /*until*/) {}
  // For an estimator: the site that it was last given lacks no saved change of the model up to this slot.
  virtual void on_models_confirmed(Slot /*last*/) {}
  // For a store, as it confirms an estimator's model, and then for that estimator.
  virtual ReportsSeal seal_reports(Instant /*now*/) { return {}; }
  virtual void on_reports_seal(Peer /*store*/, const ReportsSeal& /*seal*/) {}
  // New or changed lines of the record of access. It is also called with none, after the site has changed.
  // NOLINTNEXTLINE(performance-unnecessary-value-param): overrides keep it.
  virtual void on_access(const site::Site& /*site*/, std::vector<AccessLine> /*lines*/) {}
  // A JSON object for `meridian status` and the console, with at least "ready".
  [[nodiscard]] virtual nlohmann::json status(Instant now) const = 0;
};

}  // namespace meridian::node
