#include "alarms/watch.hpp"

#include "alarms/cell_states.hpp"
#include "alarms/entries.hpp"
#include "alarms/reporter.hpp"
#include "gateway/node_subscription.hpp"

namespace meridian::alarms {
namespace {

constexpr int watching_gateways = 3;  // So that any two machines can be lost.
constexpr Duration break_least = 1s;  // In the estimates. Across a longer one, a step can go unseen.
constexpr Duration warm_up = 1s;

std::optional<int> rank_among_gateways(const site::Site& site, const std::string& name) {
  int rank = 0;
  for (const site::NodeSpec& node : site.nodes) {
    if (node.role != Role::gateway || node.relay) continue;
    if (node.name == name && rank < watching_gateways && site.allows(site::Release::v0_4)) return rank;
    ++rank;
  }
  return std::nullopt;
}

}  // namespace

class Watch::Duty {
 public:
  Duty(Watch& watch, site::SitePtr site, int rank)
      : watch_(watch),
        site_(std::move(site)),
        rank_(rank),
        reporter_(rank, site_->settings.model_error),
        mirror_(watch.thread_.loop(), site_, watch.tls_, {wall_clock() - 1h},
                [this](const logbook::Entry& entry) { on_entry(entry); }),
        subscription_(watch.thread_.loop(), site_, watch.tls_,
                      {.first_gateway = watch.gateway_, .local_door = watch.door_},
                      {.on_estimate = [this](const client::Estimate& estimate) { on_estimate(estimate); },
                       .on_skip = [](const client::Skipped&) {},
                       .on_local_restart = [this] { restart_.start_in(0ms); }}) {}

  [[nodiscard]] int rank() const { return rank_; }

  void set_site(const site::SitePtr& site) {
    site_ = site;
    mirror_.set_site(site);
    subscription_.set_site(site);
  }

 private:
  void on_entry(const logbook::Entry& entry) {
    if (const std::optional<Event> event = event_in(entry)) {
      reporter_.on_logged(*event);
      count_open_events();
    }
    if (entry.topic != logbook::Topic::limits) return;
    try {
      reporter_.set_table({limits_in(mirror_.book()).value_or(StoredLimits{}).table, "alarms.csv", nullptr});
    } catch (const Error& error) {
      log::warn("keeps its limits, as it can't read the new ones: {}", error.what());
    }
  }

  void on_estimate(const client::Estimate& estimate) {
    // Without the logbook it has neither the operator's limits nor the events that are open.
    if (!has_begun_ && !mirror_.has_heard()) return;
    has_begun_ = true;
    const grid::ModelPtr model = site_->find_model(estimate.model, estimate.slot);
    if (!model) return;
    if (!states_ || states_->model()->hash != model->hash) states_.emplace(model);
    CellId cells = 0;
    states_->for_each(estimate, [&](CellId cell, const estimation::State& state) {
      ++cells;
      const std::vector<Event> events = reporter_.add(model, estimate.time, cell, state);
      for (const Event& event : events) mirror_.put(entry_of(event));
      if (!events.empty()) count_open_events();
    });
    if (cells == model->cells.count()) note_watched(estimate.time);
    unsaved_ = static_cast<double>(mirror_.unsaved());
  }

  void note_watched(Instant time) {
    watched_until_ = to_seconds(time.time_since_epoch());
    if (time - watched_.until > break_least) {
      if (watched_.until > watched_.updated) write_watched();
      watched_ = {.topic = logbook::Topic::watch,
                  .name = watch_.gateway_ + " " + format_time(time),
                  .from = time + warm_up,
                  .updated = time + warm_up};
    }
    watched_.until = time;
    if (time - watched_.updated >= (watched_.updated == watched_.from ? 1ms : watch_note_interval))
      write_watched();
  }

  void write_watched() {
    watched_.updated = watched_.until;
    mirror_.put(watched_);
  }

  void count_open_events() {
    for (auto& [metric, count] : open_counts_) count = 0;
    for (const auto& [id, event] : reporter_.logged()) {
      if (event.ended) continue;
      node::Metric& metric =
          watch_.metrics_.series(node::MetricType::gauge, "meridian_events_open", "Events that haven't ended",
                                 fmt::format(R"(kind="{}",severity="{}",status="{}")", to_string(event.kind),
                                             to_string(event.severity), to_string(event.evidence)));
      ++open_counts_[&metric];
    }
    for (const auto& [metric, count] : open_counts_) *metric = count;
    for (const auto& [id, event] : reporter_.logged()) {
      node::Metric& metric = watch_.metrics_.series(
          node::MetricType::gauge, "meridian_events_last_raised_seconds",
          "When an event was last raised, since 1970", fmt::format(R"(kind="{}")", to_string(event.kind)));
      metric = std::max(metric.load(), to_seconds(event.raised.time_since_epoch()));
    }
  }

  Watch& watch_;
  site::SitePtr site_;
  int rank_;
  bool has_begun_ = false;
  Reporter reporter_;
  std::optional<CellStates> states_;
  logbook::Entry watched_{.until = {}};
  std::map<node::Metric*, int> open_counts_;
  node::Metric& watched_until_ =
      watch_.metrics_.series(node::MetricType::gauge, "meridian_events_watched_seconds",
                             "The last timestamp in which it looked for events, since 1970");
  node::Metric& unsaved_ =
      watch_.metrics_.series(node::MetricType::gauge, "meridian_events_unsaved",
                             "Entries of the logbook that three stores have yet to save");
  logbook::Mirror mirror_;
  // The gateway's time has stepped back, and detectors only go forward.
  net::Timer restart_{watch_.thread_.loop(),
                      [this] { watch_.duty_ = std::make_unique<Duty>(watch_, site_, rank_); }};
  gateway::NodeSubscription subscription_;
};

Watch::Watch(site::SitePtr site, std::string gateway, net::TlsPtr tls, std::shared_ptr<net::LocalDoor> door,
             node::Metrics& metrics)
    : gateway_(std::move(gateway)), tls_(std::move(tls)), door_(std::move(door)), metrics_(metrics) {
  set_site(std::move(site));
}

Watch::~Watch() { thread_.join(); }

void Watch::set_site(site::SitePtr site) {
  thread_.loop().post([this, site = std::move(site)] {
    const std::optional<int> rank = rank_among_gateways(*site, gateway_);
    if (duty_ && duty_->rank() == rank) return duty_->set_site(site);
    duty_ = rank ? std::make_unique<Duty>(*this, site, *rank) : nullptr;
  });
}

}  // namespace meridian::alarms
