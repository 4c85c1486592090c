#include "world/machines/simulated_host.hpp"

#include "world/machines/world.hpp"

namespace meridian::world {

class SimulatedHost::Worker final : public node::Worker {
 public:
  Worker(SimulatedHost& host, int threads) : host_(host), idle_threads_(threads) {}

  void submit(std::function<void()> work, std::function<void(Instant)> done) override {
    jobs_.push_back({std::move(work), std::move(done)});
    if (idle_threads_ == 0) return;
    --idle_threads_;
    host_.post_after(host_.world_.random().between(0us, 100us), [this](Instant) { run_next(); });
  }

 private:
  struct Job {
    std::function<void()> work;
    std::function<void(Instant)> done;
  };

  void run_next() {
    if (jobs_.empty()) {
      ++idle_threads_;
      return;
    }
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    host_.disk_.take_time_spent();
    job.work();
    const Duration took = host_.disk_.take_time_spent() +
                          host_.compute(host_.world_.random().between(host_.job_time / 2, host_.job_time));
    host_.post_after(took, [this, done = std::move(job.done)](Instant now) {
      if (done) done(now);
      run_next();
    });
  }

  SimulatedHost& host_;
  int idle_threads_;
  std::deque<Job> jobs_;
};

SimulatedHost::SimulatedHost(World& world, node::Peer identity, MakeNode make_node)
    : world_(world), peer_(identity), make_node_(std::move(make_node)), disk_(world, world.random()) {}

SimulatedHost::~SimulatedHost() { stop(); }

Duration SimulatedHost::steady() const { return world_.now() - World::beginning; }
Instant SimulatedHost::machine_clock() const { return world_.now() + clock_error_; }
Instant SimulatedHost::now() const { return cluster_clock_.now(machine_clock(), steady()); }

bool SimulatedHost::send(node::Peer to, ByteView message) {
  return world_.send(*this, to, message, Lane::bulk);
}
bool SimulatedHost::send_control(node::Peer to, ByteView message) {
  return world_.send(*this, to, message, Lane::control);
}
bool SimulatedHost::send_datagram(node::Peer to, ByteView message) {
  return world_.send_datagram(*this, to, message);
}
std::size_t SimulatedHost::queued_bytes(node::Peer to) const { return world_.queued_bytes(*this, to); }
void SimulatedHost::disconnect(node::Peer peer) { world_.hang_up(*this, peer); }
void SimulatedHost::dial(node::Peer peer) { world_.dial(*this, peer); }
std::uint64_t SimulatedHost::random() { return world_.random().next(); }

// As in a process, a request becomes a delay on the steady clock.
void SimulatedHost::wake_by(Instant time) {
  const Instant due = world_.now() + std::max(time - now(), 10us);
  if (wake_at_ && *wake_at_ <= due) return;
  wake_at_ = due;
  post_after(due - world_.now(), [this, due](Instant now) {
    if (wake_at_ != due) return;
    wake_at_.reset();
    node_->on_wake(now);
  });
}

node::Worker& SimulatedHost::make_worker(const std::string& /*name*/, int threads,
                                         node::Priority /*priority*/) {
  return workers_.emplace_back(*this, threads);
}

node::Metric& SimulatedHost::metric(node::MetricType /*type*/, const std::string& name,
                                    const std::string& /*help*/, const std::string& labels) {
  return metrics_[name + labels];
}

double SimulatedHost::metric_value(const std::string& name, const std::string& labels) const {
  return metrics_.at(name + labels);
}

Duration SimulatedHost::compute(Duration work) {
  std::erase_if(cores_busy_until_, [&](Instant until) { return until <= world_.now(); });
  if (cores_busy_until_.size() < cores) cores_busy_until_.push_back(world_.now());
  Instant& until = *std::ranges::min_element(cores_busy_until_);
  until += work;
  return until - world_.now();
}

void SimulatedHost::post(std::function<void(Instant)> action) {
  if (frozen_) {
    while_frozen_.push_back(std::move(action));
  } else if (running()) {
    action(now());
  }
}

void SimulatedHost::post_after(Duration delay, std::function<void(Instant)> action) {
  world_.after(delay, [this, life = life_, action = std::move(action)]() mutable {
    if (life == life_) post(std::move(action));
  });
}

void SimulatedHost::start() {
  if (running()) return;
  ++starts_;
  ++life_;
  for (auto& [name, value] : metrics_) value = 0;
  cluster_clock_ = node::ClusterClock(peer_.role);
  node_ = make_node_(*this);
  node_->on_start(now());
  world_.tend_links(*this);
}

void SimulatedHost::stop() {
  ++life_;
  frozen_ = false;
  while_frozen_.clear();
  wake_at_.reset();
  links_.clear();
  node_.reset();
  workers_.clear();
  cores_busy_until_.clear();
}

void SimulatedHost::shut_down() {
  node_->on_stop();
  kill();
}

void SimulatedHost::kill() {
  while (!links_.empty()) world_.hang_up(*this, links_.begin()->first);
  stop();
}

void SimulatedHost::cut_power() {
  stop();
  disk_.cut_power();
}

void SimulatedHost::thaw() {
  frozen_ = false;
  world_.excuse_silence(*this);
  for (auto& action : std::exchange(while_frozen_, {})) post(std::move(action));
}

void SimulatedHost::step_clock(Duration step) { clock_error_ += step; }

}  // namespace meridian::world
