#pragma once

#include <list>

#include "node/cluster_clock.hpp"
#include "node/node.hpp"
#include "world/machines/processor.hpp"
#include "world/machines/simulated_disk.hpp"

namespace meridian::world {

class World;
class SimulatedHost;
struct Link;

using MakeNode = std::function<std::unique_ptr<node::Node>(SimulatedHost&)>;

// One machine, and the Node that runs on it. It keeps its disk and clock from one start to the next.
class SimulatedHost final : public node::Host {
 public:
  SimulatedHost(World& world, node::Peer identity, MakeNode make_node);
  ~SimulatedHost() override;

  using Host::send;
  [[nodiscard]] NodeId self() const override { return static_cast<NodeId>(peer_.id); }
  bool send(node::Peer to, ByteView message) override;
  bool send_control(node::Peer to, ByteView message) override;
  bool send_datagram(node::Peer to, ByteView message) override;
  [[nodiscard]] std::size_t queued_bytes(node::Peer to) const override;
  void note_stations_time(node::StationsTime time) override { cluster_clock_.note(time); }
  [[nodiscard]] bool time_has_witness() const override { return cluster_clock_.has_witness(); }
  [[nodiscard]] bool time_is_proven() const override { return cluster_clock_.is_proven(); }
  [[nodiscard]] bool time_is_in_doubt() const override { return cluster_clock_.is_in_doubt(steady()); }
  [[nodiscard]] const Identity* identity_of(node::Peer peer) const override;
  void disconnect(node::Peer peer) override;
  void adopt_site(site::SitePtr site) override;
  void wake_by(Instant time) override;
  [[nodiscard]] Duration steady_time() const override { return steady(); }
  [[nodiscard]] Duration unread_for() const override;
  [[nodiscard]] Instant loop_time() const override { return now(); }
  node::Worker& make_worker(const std::string& name, int threads, node::Priority priority) override;
  SimulatedDisk& disk() override { return disk_; }
  std::uint64_t random() override;
  node::Metric& metric(node::MetricType type, const std::string& name, const std::string& help,
                       const std::string& labels = "") override;

  // For stations and users; links between nodes make themselves. Ends in on_link_up or on_link_down.
  void dial(node::Peer peer);

  void start();
  void shut_down();  // In good order.
  void kill();       // The process dies. Its links are closed, and unsynced writes stay in the cache.
  void cut_power();  // Its peers hear nothing.
  void freeze() { frozen_ = running(); }
  void thaw();
  void step_clock(Duration step);

  // Runs `action` on the node's thread: not at all if it is down, and only after a thaw if it is frozen.
  void post(std::function<void(Instant now)> action);

  int zone = 0;
  bool tells_time = true;      // If it is an estimator.
  Duration lag{};              // Added to all that it sends and receives.
  std::string starved_worker;  // From the next start, the one of this name never gets the processor.
  Duration job_time = 1ms;     // A worker's job takes up to this long, apart from the disk.
  std::size_t cores = 64;      // Its workers' jobs wait for one, so work that is done twice costs time.
  std::optional<Identity> credential;  // What its links show. Most tests need none.
  double bytes_per_second = 0;         // Each way, shared evenly by the links that are busy. 0: no limit.
  std::map<std::string, Duration> job_times;  // In place of `job_time`, for the workers of these names.
  // If given, it takes the place of `cores`, and the node's own thread needs time too. Hosts may share one.
  Processor* processor = nullptr;

  [[nodiscard]] node::Peer peer() const { return peer_; }
  [[nodiscard]] bool running() const { return node_ != nullptr; }
  [[nodiscard]] bool responsive() const { return running() && !frozen_; }
  [[nodiscard]] std::size_t link_count() const { return links_.size(); }
  [[nodiscard]] int starts() const { return starts_; }
  [[nodiscard]] node::Node& node() const { return *node_; }
  [[nodiscard]] Duration clock_error() const { return clock_error_; }
  [[nodiscard]] Instant now() const;
  [[nodiscard]] double metric_value(const std::string& name, const std::string& labels = "") const;

 private:
  friend class World;
  class Worker;

  [[nodiscard]] bool admits(node::Peer peer) const {
    return !is_node(peer.role) || peer.id >= strangers_.size() || !strangers_[peer.id];
  }
  [[nodiscard]] Instant machine_clock() const;
  [[nodiscard]] Duration steady() const;
  // Like post, after a delay, and only in the present life.
  void post_after(Duration delay, std::function<void(Instant now)> action);
  // Books the core that is free first, and says how long it is until the job is done.
  Duration compute(Duration work);
  // The node's own thread does all that waits at once, and then nothing until it has paid for that.
  void charge(Duration Processor::Costs::* cost);
  [[nodiscard]] bool is_held_up() const { return frozen_ || paying_; }
  void run_held_up();
  void stop();

  World& world_;
  node::Peer peer_;
  MakeNode make_node_;
  SimulatedDisk disk_;
  Duration clock_error_{};
  node::ClusterClock cluster_clock_;
  std::map<std::string, node::Metric> metrics_;
  std::list<Worker> workers_;
  std::vector<Instant> cores_busy_until_;
  std::map<node::Peer, std::shared_ptr<Link>> links_;
  std::vector<bool> strangers_;  // By id: the nodes that it has no business with.
  std::unique_ptr<node::Node> node_;

  int starts_ = 0;
  std::uint64_t life_ = 0;  // Changes at every start and stop.
  bool frozen_ = false;
  bool paying_ = false;
  Duration unpaid_{};
  std::deque<std::pair<Instant, std::function<void(Instant)>>> held_up_;  // With the true time of each.
  std::optional<Instant> unread_since_;  // While those are run: the next one's time.
  std::optional<Instant> wake_at_;       // In true time.
};

}  // namespace meridian::world
