#include "world/machines/simulated_host.hpp"

#include "site/cell_view.hpp"
#include "world/machines/world.hpp"

namespace meridian::world {

class SimulatedHost::Worker final : public node::Worker {
 public:
  Worker(SimulatedHost& host, std::string name, int threads, node::Priority priority)
      : host_(host),
        name_(std::move(name)),
        idle_threads_(threads),
        weight_(priority == node::Priority::live     ? 1
                : priority == node::Priority::normal ? 0.2
                                                     : 0.02) {}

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
    const Duration on_disk = host_.disk_.take_time_spent();
    const Duration longest = host_.job_times.contains(name_) ? host_.job_times[name_] : host_.job_time;
    const Duration work = host_.world_.random().between(longest / 2, longest);
    auto finish = [this, done = std::move(job.done)](Instant now) {
      if (done) done(now);
      run_next();
    };
    if (host_.processor == nullptr) return host_.post_after(on_disk + host_.compute(work), std::move(finish));
    host_.processor->run(work, weight_, [&host = host_, life = host_.life_, on_disk, finish] {
      if (life == host.life_) host.post_after(on_disk, finish);
    });
  }

  SimulatedHost& host_;
  std::string name_;
  int idle_threads_;
  double weight_;  // Against the node's own thread.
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
const Identity* SimulatedHost::identity_of(node::Peer peer) const {
  for (const SimulatedHost& host : world_.hosts()) {
    if (host.credential && host.peer() == peer) return &*host.credential;
  }
  return nullptr;
}

void SimulatedHost::disconnect(node::Peer peer) { world_.hang_up(*this, peer); }
void SimulatedHost::dial(node::Peer peer) { world_.dial(*this, peer); }
std::uint64_t SimulatedHost::random() { return world_.random().next(); }

// As in a process, a request becomes a delay on the steady clock.
void SimulatedHost::adopt_site(site::SitePtr site) {
  strangers_.assign(site->nodes.back().id + 1, false);
  for (const site::NodeSpec& node : site->nodes)
    strangers_[node.id] = !site::have_business(*site, *site->find_node(self()), node);
  for (const auto& [peer, link] : std::map(links_)) {
    if (!admits(peer)) disconnect(peer);
  }
}

void SimulatedHost::wake_by(Instant time) {
  const Instant due = world_.now() + std::max(time - now(), 10us);
  if (wake_at_ && *wake_at_ <= due) return;
  wake_at_ = due;
  post_after(due - world_.now(), [this, due](Instant now) {
    if (wake_at_ != due) return;
    wake_at_.reset();
    charge(&Processor::Costs::wake_up);
    node_->on_wake(now);
  });
}

node::Worker& SimulatedHost::make_worker(const std::string& name, int threads, node::Priority priority) {
  return workers_.emplace_back(*this, name, name == starved_worker ? 0 : threads, priority);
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

void SimulatedHost::charge(Duration Processor::Costs::* cost) {
  if (processor == nullptr) return;
  if (unpaid_ == 0us) {
    unpaid_ = processor->costs.wake_up;
    post_after(0us, [this](Instant) {
      paying_ = true;
      processor->run(std::exchange(unpaid_, 0us), 1, [this, life = life_] {
        if (life != life_) return;
        paying_ = false;
        run_held_up();
      });
    });
  }
  if (cost != &Processor::Costs::wake_up) unpaid_ += processor->costs.*cost;
}

void SimulatedHost::run_held_up() {
  for (auto waiting = std::exchange(held_up_, {}); !waiting.empty();) {
    auto action = std::move(waiting.front().second);
    waiting.pop_front();
    unread_since_ = waiting.empty() ? std::nullopt : std::optional(waiting.front().first);
    post(std::move(action));
  }
}

Duration SimulatedHost::unread_for() const { return unread_since_ ? world_.now() - *unread_since_ : 0us; }

void SimulatedHost::post(std::function<void(Instant)> action) {
  if (is_held_up()) {
    held_up_.emplace_back(world_.now(), std::move(action));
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
  frozen_ = paying_ = false;
  unpaid_ = 0us;
  held_up_.clear();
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
  run_held_up();
}

void SimulatedHost::step_clock(Duration step) { clock_error_ += step; }

}  // namespace meridian::world
