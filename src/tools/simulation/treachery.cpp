#include "simulation/treachery.hpp"

#include <csignal>
#include <nlohmann/json.hpp>

#include "base/log.hpp"
#include "changes/keeper.hpp"
#include "concentrator/concentrator.hpp"
#include "node/process.hpp"
#include "node/status_links.hpp"
#include "simulation/stations/framer.hpp"
#include "wire/frame_feed.hpp"

namespace meridian::simulation {
namespace {

using node::Peer;

// A script that follows new disturbances on a thread of its own.
class LiveScript {
 public:
  explicit LiveScript(Script script) : script_(std::move(script)), world_(script_.world()) {
    thread_.loop().post([this] { poll(); });
  }
  ~LiveScript() { thread_.join(); }

  [[nodiscard]] WorldPtr world() const {
    const std::scoped_lock lock(mutex_);
    return world_;
  }

 private:
  void poll() {
    script_.read_disturbances();
    script_.world()->prepare(script_.world()->rate().nearest(wall_clock()));
    timer_.start_in(200ms);
    const std::scoped_lock lock(mutex_);
    world_ = script_.world();
  }

  Script script_;
  mutable std::mutex mutex_;
  WorldPtr world_;
  net::LoopThread thread_{"script"};
  net::Timer timer_{thread_.loop(), [this] { poll(); }};
};

class TamperingHost final : public node::Host {
 public:
  TamperingHost(node::Host& real, std::string name, const LiveScript& script)
      : real_(real), name_(std::move(name)), script_(script) {}

  bool send(Peer to, ByteView message) override {
    const std::optional<ByteView> tampered = tamper(to, message);
    return !tampered || real_.send(to, *tampered);
  }
  bool send_datagram(Peer to, ByteView message) override {
    const std::optional<ByteView> tampered = tamper(to, message);
    return !tampered || real_.send_datagram(to, *tampered);
  }

  [[nodiscard]] NodeId self() const override { return real_.self(); }
  [[nodiscard]] std::size_t queued_bytes(Peer to) const override { return real_.queued_bytes(to); }
  void disconnect(Peer peer) override { real_.disconnect(peer); }
  [[nodiscard]] const Identity* identity_of(Peer peer) const override { return real_.identity_of(peer); }
  void adopt_site(site::SitePtr site) override { real_.adopt_site(std::move(site)); }
  void wake_by(Instant time) override { real_.wake_by(time); }
  [[nodiscard]] Duration steady_time() const override { return real_.steady_time(); }
  [[nodiscard]] Duration unread_for() const override { return real_.unread_for(); }
  net::Loop* loop() override { return real_.loop(); }
  [[nodiscard]] Instant loop_time() const override { return real_.loop_time(); }
  node::Worker& make_worker(const std::string& name, int threads, node::Priority priority) override {
    return real_.make_worker(name, threads, priority);
  }
  Disk& disk() override { return real_.disk(); }
  std::uint64_t random() override { return real_.random(); }
  node::Metric& metric(node::MetricType type, const std::string& name, const std::string& help,
                       const std::string& labels) override {
    return real_.metric(type, name, help, labels);
  }

 private:
  [[nodiscard]] const Plot* plot_at(const World& world, Slot slot) const {
    for (const auto& plot : world.plots()) {
      if (plot->event.what == What::own_concentrator && plot->concentrator == name_ && plot->active(slot)) {
        return plot.get();
      }
    }
    return nullptr;
  }

  // Nothing if the message is to vanish. The view lasts until the next call.
  std::optional<ByteView> tamper(Peer to, ByteView message) {
    const WorldPtr world = script_.world();
    if (to.role == Role::estimator && wire::is_feed_batch(message)) {
      return tamper_with_batch(*world, to, wire::read_feed_batch(message));
    }
    const Plot* plot = plot_at(*world, world->rate().at_or_before(wall_clock()));
    if (plot == nullptr || !plot->event.treachery.acknowledge_unsaved) return message;
    if (to.role == Role::store) return std::nullopt;
    if (to.role != Role::station || kind_of(message) != wire::LinkReceipt::kind) return message;
    message_ = encode(
        wire::LinkReceipt{.resend_credit = 100, .saved = {{0, std::numeric_limits<wire::Sequence>::max()}}});
    return message_;
  }

  ByteView tamper_with_batch(const World& world, Peer estimator, wire::FeedBatch batch) {
    Bytes records;
    for (Reader reader(batch.records); !reader.done();) {
      wire::FrameRecord record = wire::read_frame_record(reader);
      const Plot* plot = plot_at(world, record.slot);
      const grid::StationIndex station = world.model().find_station(record.station);
      if (plot != nullptr && station >= 0) {
        const Treachery& does = plot->event.treachery;
        if (world.model().stations[station].is_signed()) {
          if (does.withhold_signed) continue;
        } else if (does.bend || does.equivocate) {
          // Five replicas in a row are told 1, -1.25, 1.5, ... times the bend.
          const int replica = does.equivocate ? static_cast<int>(estimator.id % wire::feed_turns) : 0;
          record.frame = bent_frame(world, *plot, station, record.slot,
                                    (replica % 2 == 0 ? 1 : -1) * (1 + replica / 4.0));
        }
      }
      wire::append(records, record);
    }
    batch.records = records;
    message_ = encode(batch);
    return message_;
  }

  // The attacker knows the truth, so it makes the frame afresh, where it could also have edited it.
  ByteView bent_frame(const World& world, const Plot& plot, grid::StationIndex station, Slot slot,
                      double scale) {
    const Moment moment = world.at(slot);
    world.report(moment, station, report_);
    world.bend(plot, moment, station, scale, report_);
    return framers_.try_emplace(station, world, station).first->second.frame(report_);
  }

  node::Host& real_;
  std::string name_;
  const LiveScript& script_;
  std::map<grid::StationIndex, Framer> framers_;
  Report report_;
  Bytes message_;
};

bool port_is_free(const site::NodeSpec& node) {
  try {
    const net::Address address = net::listening_address(node.host, node.link_port);
    net::Socket::listen_tcp(address);
    net::Socket::bind_udp(address);
    return true;
  } catch (const Error&) {
    return false;
  }
}

// The node itself says which process it is, over a link that proves that it is this site's. On a busy machine
// it can be slow to answer, and slow to die.
void end_honest_process(const site::Site& site, const site::NodeSpec& node) {
  constexpr Duration patience = 30s;
  const auto tls = std::make_shared<net::Tls>(site::user_credential(site));
  log::info("taking the place of {}", node.name);
  for (const Duration give_up = net::steady_clock() + patience; !port_is_free(node);) {
    if (net::steady_clock() > give_up) throw Error("{} won't make way", node.name);
    if (const pid_t pid = node::query_status(site, {node}, tls).front().value("pid", 0); pid > 0)
      kill(pid, SIGKILL);
    std::this_thread::sleep_for(50ms);
  }
}

}  // namespace

void run_owned_concentrator(const site::SitePtr& site, const std::string& name, const WorldChoice& choice) {
  const site::NodeSpec* node = site->find_node(name);
  if (node == nullptr || node->role != Role::concentrator)
    throw Error("the site has no concentrator named {}", name);
  const LiveScript script(choice.script_for(*site, wall_clock()));
  if (site->trial) end_honest_process(*site, *node);

  std::optional<TamperingHost> tampering;
  const auto make_role = [&](node::Host& host, site::SitePtr current) {
    return concentrator::make_node(tampering.emplace(host, name, script), std::move(current));
  };
  node::run_node(site, name, {[&](node::Host& host, site::SitePtr current) {
                   return changes::make_node(host, std::move(current), make_role,
                                             changes::hooks_of_this_process());
                 }});
}

}  // namespace meridian::simulation
