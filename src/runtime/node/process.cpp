#include "node/process.hpp"

#include <malloc.h>
#include <sodium.h>
#include <unistd.h>

#include <list>
#include <nlohmann/json.hpp>

#include "base/log.hpp"
#include "base/team.hpp"
#include "base/trace.hpp"
#include "node/access_desk.hpp"
#include "node/mesh.hpp"
#include "node/metrics.hpp"
#include "node/stall_guard.hpp"
#include "node/thread_worker.hpp"

namespace meridian::node {
namespace {

// A concentrator hears from one of its stations every 100 µs, and a wake-up costs more than a frame does.
constexpr Duration concentrator_nap = 10ms;
// The cluster's time may step while a timer runs on the steady clock.
constexpr Duration sleep_max = 50ms;
constexpr Duration stop_stall_max = 3s;

Precedence precedence_of(Role role) {
  if (role == Role::store) return Precedence::saving;
  return role == Role::concentrator ? Precedence::forwarding : Precedence::delivering;
}

// An estimate goes out many times over, and the last copy sets its age.
int sending_threads(Role role, const site::Site& site) {
  if (role != Role::gateway && role != Role::estimator) return 1;
  const int cores = usable_cores() / (site.trial ? 8 : 1);
  return std::min(cores, role == Role::gateway ? 4 : 3);
}

class ProcessHost final : public Host {
 public:
  ProcessHost(const site::SitePtr& site, const site::NodeSpec& self, const Program& program)
      : self_(self.id),
        precedence_(precedence_of(self.role)),
        tls_(std::make_shared<net::Tls>(site->credential_of(self.name), net::Tls::Peers::of_the_site,
                                        [this](const std::string& address, const std::string& cause) {
                                          desk_.note({Access::Kind::refusal, "", address, "TLS: " + cause});
                                        })),
        desk_(self.name, [this](std::vector<AccessLine> lines) { record(std::move(lines)); }),
        wake_timer_(loop_, [this] { wake(); }),
        // The ports come before the disk: a second process with this name stops here, and touches no file.
        mesh_(
            loop_, site, self, tls_, [this] { return status().dump(-1, ' ', false, json_errors); },
            note_access()),
        http_(site, self, tls_, metrics_, note_access(), program.make_frontend),
        disk_(open_disk(site->data_folder(self))),
        node_(program.make_node(*this, site)) {
    set_precedence(precedence_);  // Not before: starting up is long work.
    if (const int threads = sending_threads(self.role, *site); threads > 1) {
      senders_.emplace(threads);
      loop_.in_parallel = [this](int count, const auto& task) { senders_->run(count, task); };
    }
    if (self.role == Role::concentrator) {
      loop_.nap = [this] {
        return wake_time_ ? std::min(concentrator_nap, *wake_time_ - mesh_.now()) : concentrator_nap;
      };
    }
  }

  ~ProcessHost() override {
    for (ThreadWorker& worker : workers_) worker.stop();
  }

  void run(const std::function<void()>& on_stalled_stop) {
    loop_.stop_on_signals();
    mesh_.start(*node_);
    node_->on_start(mesh_.now());
    loop_.run();
    if (on_stalled_stop) stop_guard_.emplace(stop_stall_max, on_stalled_stop);
    for (ThreadWorker& worker : workers_) worker.stop();
    node_->on_stop();
  }

  void note_stop_progress() override {
    if (stop_guard_) stop_guard_->note_progress();
  }

  [[nodiscard]] NodeId self() const override { return self_; }
  bool send(Peer to, ByteView message) override { return mesh_.send(to, message); }
  bool send_shared(Peer to, const SharedBytes& message) override { return mesh_.send_shared(to, message); }
  bool send_control(Peer to, ByteView message) override { return mesh_.send_control(to, message); }
  bool send_datagram(Peer to, ByteView message) override { return mesh_.send_datagram(to, message); }
  [[nodiscard]] std::size_t queued_bytes(Peer to) const override { return mesh_.queued_bytes(to); }
  [[nodiscard]] std::size_t unsent_bytes(Peer to) const override { return mesh_.unsent_bytes(to); }
  [[nodiscard]] std::size_t undelivered_bytes(Peer to) const override { return mesh_.undelivered_bytes(to); }
  [[nodiscard]] bool is_left_unread(Peer by) const override { return mesh_.is_left_unread(by); }
  void note_stations_time(StationsTime time) override { mesh_.note_stations_time(time); }
  [[nodiscard]] bool time_has_witness() const override { return mesh_.time_has_witness(); }
  [[nodiscard]] bool time_is_proven() const override { return mesh_.time_is_proven(); }
  [[nodiscard]] Duration unslewed_time() const override { return mesh_.unslewed_time(); }
  [[nodiscard]] bool time_is_in_doubt() const override { return mesh_.time_is_in_doubt(); }
  [[nodiscard]] const Identity* identity_of(Peer peer) const override { return mesh_.identity_of(peer); }
  void disconnect(Peer peer) override { mesh_.disconnect(peer); }
  net::Loop* loop() override { return &loop_; }
  [[nodiscard]] Instant loop_time() const override { return mesh_.now(); }
  [[nodiscard]] Duration unread_for() const override { return net::steady_clock() - loop_.read_through(); }
  Disk& disk() override { return *disk_; }

  // Unlike std::chrono::steady_clock, this counts the time that a machine spends suspended.
  [[nodiscard]] Duration steady_time() const override {
    timespec time{};
    clock_gettime(CLOCK_BOOTTIME, &time);
    return std::chrono::floor<Duration>(1s * time.tv_sec + 1ns * time.tv_nsec);
  }

  void adopt_site(site::SitePtr site) override {
    mesh_.adopt_site(site);
    http_.adopt_site(std::move(site));
    record({});
  }

  void note_read(Peer user, Access read) override { mesh_.note_read(user, std::move(read)); }
  void note_cut_off(bool is_cut_off) override { http_.note_cut_off(is_cut_off); }

  void note_sources_behind(bool are_behind) override { let_solving_yield(are_behind); }

  void wake_by(Instant time) override {
    if (wake_time_ && *wake_time_ <= time) return;
    wake_time_ = time;
    const Instant now = mesh_.now();
    wake_timer_.start_in(time <= now ? 0us : std::min(time - now, sleep_max));
  }

  Worker& make_worker(const std::string& name, int threads, Priority priority) override {
    Precedence precedence = priority == Priority::normal ? Precedence::ordinary : Precedence::background;
    if (priority == Priority::live)
      precedence = precedence_ == Precedence::delivering ? Precedence::solving : precedence_;
    return workers_.emplace_back(loop_, [this] { return mesh_.now(); }, name, threads, precedence);
  }

  std::uint64_t random() override {
    std::uint64_t value = 0;
    randombytes_buf(&value, sizeof value);
    return value;
  }

  Metric& metric(MetricType type, const std::string& name, const std::string& help,
                 const std::string& labels) override {
    return metrics_.series(type, name, help, labels);
  }

 private:
  static constexpr auto json_errors = nlohmann::json::error_handler_t::replace;

  NoteAccess note_access() { return std::bind_front(&AccessDesk::note, &desk_); }

  void record(std::vector<AccessLine> lines) {
    loop_.post([this, lines = std::move(lines)] { node_->on_access(mesh_.site(), lines); });
  }

  void wake() {
    wake_time_.reset();
    const Instant now = mesh_.now();
    was_time_backed_ = was_time_backed_ || !mesh_.time_is_tentative();
    if (was_time_backed_) {
      const Duration lead = wall_clock() - now;
      http_.note_machine_lead(lead);
      desk_.set_machine_lead(lead);
    }
    node_->on_wake(now);
  }

  [[nodiscard]] nlohmann::json status() const {
    const Instant now = mesh_.now();
    const Instant machine_time = wall_clock();  // At once: doctor takes the difference for an error.
    nlohmann::json answer = node_->status(now);
    answer.update({{"pid", getpid()},
                   {"clock", format_time(machine_time)},
                   {"cluster_clock", format_time(now)},
                   {"links", mesh_.linked_nodes()},
                   {"bytes_received", net::traffic_in.bytes()},
                   {"bytes_sent", net::traffic_out.bytes()},
                   {"sends", net::traffic_out.transfers()}});
    return answer;
  }

  std::optional<StallGuard> stop_guard_;  // First, as the others may block when they go.
  NodeId self_;
  Precedence precedence_;
  net::TlsPtr tls_;
  Metrics metrics_;
  std::optional<Team> senders_;
  net::Loop loop_;
  AccessDesk desk_;  // Before the ports, whose threads use it.
  net::Timer wake_timer_;
  std::optional<Instant> wake_time_;
  bool was_time_backed_ = false;
  Mesh mesh_;
  HttpPort http_;
  std::unique_ptr<Disk> disk_;
  std::list<ThreadWorker> workers_;
  std::unique_ptr<Node> node_;
};

}  // namespace

void run_node(const site::SitePtr& site, const std::string& name, const Program& program) {
  const site::NodeSpec* self = site->find_node(name);
  if (self == nullptr) throw Error("{}: there is no node named {}", site->folder.string(), name);
  log::configure(name);
  trace::join_as(self->id);
  if (site->trial) share_machine_with_site();
  MERIDIAN_CHECK(sodium_init() >= 0);
  // Estimates are just past malloc's default threshold, where each one would be mapped, faulted in page by
  // page, and unmapped.
  mallopt(M_MMAP_THRESHOLD, 4 << 20);
  // Each thread keeps this much after its work, and a gateway's queries have over a hundred threads.
  mallopt(M_TRIM_THRESHOLD, self->role == Role::gateway ? 1 << 20 : 16 << 20);
  ProcessHost(site, *self, program).run(program.on_stalled_stop);
}

}  // namespace meridian::node
