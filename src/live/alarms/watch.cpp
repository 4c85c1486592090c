#include "alarms/watch.hpp"

#include <random>

#include "alarms/archived_sightings.hpp"
#include "alarms/event_metrics.hpp"
#include "alarms/outbox_file.hpp"
#include "alarms/watcher.hpp"
#include "gateway/node_subscription.hpp"
#include "node/thread_worker.hpp"
#include "site/history/history.hpp"

namespace meridian::alarms {
namespace {

constexpr int watching_gateways = 3;  // So that any two machines can be lost.
constexpr int large_grid_rate = 30;   // Estimates a second. Thirty still show a fault of two cycles.
constexpr std::size_t large_grid_buses = 5000;
constexpr std::size_t buses_per_thread = 25'000;

std::optional<int> rank_among_gateways(const site::Site& site, const std::string& name) {
  int rank = 0;
  for (const site::NodeSpec& node : site.nodes) {
    if (node.role != Role::gateway || node.relay || node.group != 0) continue;
    if (node.name == name && rank < watching_gateways) return rank;
    ++rank;
  }
  return std::nullopt;
}

}  // namespace

class Watch::Duty final : Watcher::Host, logbook::LinkListener {
 public:
  Duty(Watch& watch, const site::SitePtr& site, std::optional<OutboxFile::Entries> left)
      : watch_(watch),
        site_(site),
        links_(loop_, site, watch.tls_, 0, *this),
        watcher_(*this, links_, site->find_node(watch.gateway_)->id,
                 {site->settings.model_error, site->settings.rate, &team_}, wall_clock() - 1h),
        outbox_(loop_, *watch.disk_, left.has_value(),
                [this](OutboxFile::Entries entries) { watcher_.resume(std::move(entries)); }) {
    if (left) watcher_.resume(std::move(*left));
    watcher_.set_limits(limits_in(*site));
    set_site(site);
    work_.start_in(0ms);
  }
  Duty(const Duty&) = delete;
  Duty& operator=(const Duty&) = delete;
  ~Duty() override { is_stopping_ = true; }

  void set_site(const site::SitePtr& site) {
    if (site->history->limits != site_->history->limits ||
        site->history->signal_edits != site_->history->signal_edits)
      watcher_.set_limits(limits_in(*site));
    site_ = site;
    links_.set_site(site);
    const std::optional<int> rank = rank_among_gateways(*site, watch_.gateway_);
    watcher_.set_rank(rank);
    if (!rank) return subscription_.reset();
    if (subscription_) subscription_->set_site(site);
    subscribe();
  }

 private:
  void subscribe() {
    const SlotRate rate = site_->settings.rate;
    const bool is_large =
        site_->model_at(rate.nearest(wall_clock()))->network.buses.size() > large_grid_buses;
    const auto every =
        static_cast<std::uint32_t>(is_large ? std::max(rate.per_second / large_grid_rate, 1) : 1);
    watcher_.set_pace({step_max(rate), is_large ? 2s : 6s});
    if (std::exchange(every_, every) == every && subscription_) return;
    subscription_.emplace(
        loop_, site_, watch_.tls_,
        client::Options{
            .filter = {.every = every}, .first_gateway = watch_.gateway_, .local_door = watch_.door_},
        client::Handlers{.on_estimate = [this](const client::Estimate& estimate) { on_estimate(estimate); },
                         .on_skip = [this](const client::Skipped& skipped) { on_skip(skipped); },
                         .on_local_restart = [this] { restart_.start_in(0ms); }});
  }

  void on_estimate(const client::Estimate& estimate) {
    if (grid::ModelPtr model = site_->find_model(estimate.model, estimate.slot))
      watcher_.on_live({std::move(model), estimate});
    work();
  }

  // No other gateway has that estimate either, so the archive needn't be asked.
  void on_skip(const client::Skipped& skipped) {
    if (skipped.reason != client::overloaded) return;
    Sighting none;
    none.estimate.time = skipped.time;
    watcher_.on_live(std::move(none));
  }

  void work() {
    work_.start_in(watcher_.work() ? 0ms : Watcher::tick);
    unsaved_ = static_cast<double>(watcher_.unsaved());
  }

  void on_link_up(NodeId store) override { watcher_.on_link_up(store); }
  void on_link_down(NodeId store) override { watcher_.on_link_down(store); }
  void on_message(NodeId store, ByteView message) override {
    watcher_.on_message(store, message);
    work_.start_in(0ms);
  }

  [[nodiscard]] Duration steady_time() const override { return net::steady_clock(); }
  std::uint64_t random() override { return std::random_device()(); }
  void on_event(const Event& event) override { metrics_.note(event); }
  void on_provisional(const logbook::Entry& entry) override { watch_.on_provisional_(entry); }
  void keep(std::vector<logbook::Entry> entries) override { outbox_.keep(std::move(entries)); }
  void on_watched(Instant time) override { watched_until_ = to_seconds(time.time_since_epoch()); }

  void fetch(logbook::Span span) override {
    const auto fetched = std::make_shared<Fetched>(Fetched{span});
    fetcher_.submit(
        [this, fetched, site = site_, every = every_] {
          try {
            *fetched = fetch_sightings(reader_of(site), fetched->span, every);
          } catch (const Error& error) {
            if (!is_stopping_)
              log::warn("can't read the estimates that its detectors missed: {}", error.what());
          }
        },
        [this, fetched](Instant) {
          watcher_.on_fetched(std::move(*fetched));
          work();
        });
  }

  archive::ArchiveReader& reader_of(const site::SitePtr& site) {
    if (reader_ && reader_->site() == site) return *reader_;
    reader_.emplace(site, archive::dial_with(site, site->credential_of(watch_.gateway_)));
    reader_->set_checkpoint([this] {
      if (is_stopping_) throw Error("it is stopping");
    });
    return *reader_;
  }

  Watch& watch_;
  net::Loop& loop_ = watch_.thread_.loop();
  site::SitePtr site_;
  Team team_{static_cast<int>(1 + site_->models.largest().network.buses.size() / buses_per_thread)};
  EventMetrics metrics_{watch_.metrics_};
  node::Metric& watched_until_ =
      metrics_.gauge("watched_seconds", "The last timestamp in which it looked for events, since 1970");
  node::Metric& unsaved_ =
      metrics_.gauge("unsaved", "Entries of the logbook that three stores have yet to save");
  logbook::KeeperLinks links_;
  Watcher watcher_;
  OutboxFile outbox_;
  std::uint32_t every_ = 0;
  net::Timer work_{loop_, [this] { work(); }};
  // The gateway's time has stepped back, and detectors only go forward.
  net::Timer restart_{loop_, [this] { watch_.begin_duty(site_); }};
  std::optional<gateway::NodeSubscription> subscription_;
  std::atomic<bool> is_stopping_ = false;
  std::optional<archive::ArchiveReader> reader_;  // The fetcher's.
  node::ThreadWorker fetcher_{loop_, wall_clock, "missed", 1, Precedence::low};
};

Watch::Watch(site::SitePtr site, std::string gateway, net::TlsPtr tls, std::shared_ptr<net::LocalDoor> door,
             node::Metrics& metrics, std::function<void(const logbook::Entry&)> on_provisional)
    : gateway_(std::move(gateway)),
      tls_(std::move(tls)),
      door_(std::move(door)),
      metrics_(metrics),
      on_provisional_(std::move(on_provisional)),
      disk_(open_disk(site->data_folder(*site->find_node(gateway_)))) {
  set_site(std::move(site));
}

Watch::~Watch() { thread_.join(); }

void Watch::set_site(site::SitePtr site) {
  thread_.loop().post([this, site = std::move(site)] { duty_ ? duty_->set_site(site) : begin_duty(site); });
}

void Watch::begin_duty(site::SitePtr site) {
  duty_.reset();
  std::optional<OutboxFile::Entries> left = OutboxFile::read(*disk_);
  if (site->find_node(gateway_) != nullptr &&
      (rank_among_gateways(*site, gateway_) || !left || !left->empty()))
    duty_ = std::make_unique<Duty>(*this, site, std::move(left));
}

}  // namespace meridian::alarms
