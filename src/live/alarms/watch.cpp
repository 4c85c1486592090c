#include "alarms/watch.hpp"

#include <numeric>

#include "alarms/cell_states.hpp"
#include "alarms/entries.hpp"
#include "alarms/outbox_file.hpp"
#include "alarms/reporter.hpp"
#include "alarms/standby.hpp"
#include "client/nominal_frequency.hpp"
#include "gateway/node_subscription.hpp"
#include "site/history/history.hpp"

namespace meridian::alarms {
namespace {

constexpr int watching_gateways = 3;  // So that any two machines can be lost.
// Of missing estimates: one of the detectors' ticks. A short circuit can hide in a longer hole.
constexpr Duration hole_max = 70ms;
constexpr Duration warm_up = 1s;
// A console learns that the watch has stopped only by missing its notes. Those of duty can be large.
constexpr Duration watch_note_interval = 500ms, duty_note_interval = 2s;
// Estimates a second. Thirty still show a fault of two cycles. Standbys take the same estimates, so that they
// find the same events, under the same ids.
constexpr int large_grid_rate = 30;
constexpr int angles_rate_least = 3;  // For them to give a frequency by themselves.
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

// It reaches back to the entries that were left unsaved, since another gateway may have ended them long ago.
logbook::Span span_to_mirror(std::span<const logbook::Entry> left) {
  logbook::Span span{wall_clock() - 1h};
  for (const logbook::Entry& entry : left) {
    if (entry.topic == logbook::Topic::event) span.from = std::min(span.from, entry.from);
  }
  return span;
}

analytics::Column measured_hz_in(const client::Estimate& estimate, const grid::Network& network) {
  analytics::Column hz;
  hz.reserve(network.buses.size());
  for (const grid::Bus& bus : network.buses) {
    const wire::AreaFrequency* measured = estimate.frequency_at(bus.number, bus.area);
    hz.push_back(measured != nullptr ? measured->hz : NAN);
  }
  return hz;
}

// Writes each run of the timestamps that it is given as one entry of the logbook, which grows.
class RunNotes {
 public:
  RunNotes(logbook::Topic topic, std::string gateway, Duration left_out, Duration interval)
      : gateway_(std::move(gateway)),
        left_out_(left_out),
        interval_(interval),
        run_{.topic = topic, .until = {}} {}

  // `describe` gives the entry's body. If that `has_news`, it doesn't wait for the interval's end.
  void add(Instant time, logbook::Mirror& mirror, const std::function<std::string()>& describe = {},
           bool has_news = false) {
    if (!std::exchange(is_open_, true)) {
      run_.name = gateway_ + " " + format_time(time);
      run_.from = time + left_out_;
    }
    // On the same beat for every topic, so that the stores sync once.
    const auto beat_of = [this](Instant at) { return at.time_since_epoch() / interval_; };
    if (beat_of(std::exchange(run_.until, time)) == beat_of(time) && !has_news) return;
    if (describe) run_.body = describe();
    flush(mirror);
  }

  void end(logbook::Mirror& mirror) {
    if (std::exchange(is_open_, false)) flush(mirror);
  }

  [[nodiscard]] Instant last() const { return run_.until; }

 private:
  void flush(logbook::Mirror& mirror) {
    run_.updated = run_.until;
    if (run_.until > run_.from) mirror.put(run_);
  }

  std::string gateway_;
  Duration left_out_;  // At the start of each run.
  Duration interval_;
  logbook::Entry run_;
  bool is_open_ = false;
};

class EventMetrics {
 public:
  explicit EventMetrics(node::Metrics& metrics) : metrics_(metrics) {
    count_of({.severity = analytics::Severity::alarm});  // So that a calm grid has the series too.
  }
  EventMetrics(const EventMetrics&) = delete;
  EventMetrics& operator=(const EventMetrics&) = delete;
  // The series outlast it, and its successor counts the open events afresh.
  ~EventMetrics() {
    for (const auto& [id, count] : counted_in_) *count -= 1;
  }

  node::Metric& gauge(const std::string& name, const std::string& help, const std::string& labels = "") {
    return metrics_.series(node::MetricType::gauge, "meridian_events_" + name, help, labels);
  }

  void note(const Event& event) {
    const std::string kind = fmt::format(R"(kind="{}")", to_string(event.kind));
    node::Metric& raised = gauge("last_raised_seconds", "When an event was last raised, since 1970", kind);
    raised = std::max(raised.load(), to_seconds(event.raised.time_since_epoch()));
    node::Metric& count = count_of(event);
    if (const auto old = counted_in_.extract(event.id)) *old.mapped() -= 1;
    if (!event.ended) *(counted_in_[event.id] = &count) += 1;
  }

 private:
  node::Metric& count_of(const Event& event) {
    return gauge("open", "Events that haven't ended",
                 fmt::format(R"(kind="{}",severity="{}",status="{}")", to_string(event.kind),
                             to_string(event.severity), to_string(event.evidence)));
  }

  node::Metrics& metrics_;
  std::map<std::string, node::Metric*> counted_in_;
};

}  // namespace

class Watch::Duty {
 public:
  Duty(Watch& watch, site::SitePtr site, std::span<const logbook::Entry> left)
      : watch_(watch),
        site_(std::move(site)),
        mirror_(watch.thread_.loop(), site_, watch.tls_, span_to_mirror(left),
                [this](const logbook::Entry& entry) { on_entry(entry); }),
        outbox_file_(watch.thread_.loop(), *watch.disk_, mirror_, left) {
    for (const logbook::Entry& entry : left) left_names_.insert(entry.name);
    set_site(site_);
  }

  void set_site(const site::SitePtr& site) {
    const bool has_new_limits = site->history->limits != site_->history->limits;
    site_ = site;
    if (has_new_limits) read_limits();
    mirror_.set_site(site);
    if (subscription_) subscription_->set_site(site);
    const std::optional<int> rank = rank_among_gateways(*site, watch_.gateway_);
    if (std::exchange(rank_, rank) == rank) return;
    if (rank) {
      standby_.set_rank(*rank);
      if (reporter_) reporter_->set_rank(*rank);
      for (const auto& [place, entry] : mirror_.book().by_place()) read_note(entry);
    } else {
      stand_down();
      standby_.take();
    }
    subscribe();
  }

 private:
  void subscribe() {
    if (!rank_) {
      subscription_.reset();
      every_ = 0;
      next_slot_ = 0;
      return;
    }
    const int rate = site_->settings.rate.per_second;
    const bool is_large =
        site_->model_at(site_->settings.rate.nearest(wall_clock()))->network.buses.size() > large_grid_buses;
    const int wanted = is_large ? large_grid_rate : rate;
    const auto every = static_cast<std::uint32_t>(std::max(rate / wanted, 1));
    if (std::exchange(every_, every) == every) return;
    subscription_.emplace(
        watch_.thread_.loop(), site_, watch_.tls_,
        client::Options{.filter = {.every = every},
                        .first_gateway = watch_.gateway_,
                        .local_door = watch_.door_,
                        .from_slot = next_slot_},
        client::Handlers{.on_estimate = [this](const client::Estimate& estimate) { on_estimate(estimate); },
                         .on_skip = [this](const client::Skipped& skipped) { on_skip(skipped); },
                         .on_local_restart = [this] { restart_.start_in(0ms); }});
  }

  void read_note(const logbook::Entry& entry) {
    if (entry.topic != logbook::Topic::duty) return;
    const std::optional<int> rank = rank_among_gateways(*site_, entry.name.substr(0, entry.name.find(' ')));
    if (rank && rank < rank_) standby_.on_note(entry.name, {entry.from, entry.until});
  }

  void on_entry(const logbook::Entry& entry) {
    if (const std::optional<Event> event = event_in(entry)) {
      metrics_.note(*event);
      if (reporter_) reporter_->on_logged(*event);
    }
    read_note(entry);
    if (entry.topic == logbook::Topic::duty && reporter_)
      reporter_->detectors().leave_to({entry.from, entry.until});
    if (entry.topic == logbook::Topic::duty && reporter_ && entry.until >= newest_note_) {
      newest_note_ = entry.until;
      reporter_->detectors().resume(delays_in(entry), {entry.from, entry.until});
    }
    if (entry.topic == logbook::Topic::limits) read_limits();
  }

  void read_limits() {
    const std::optional<StoredLimits> limits = limits_in(*site_, mirror_.book());
    if (!reporter_ || !limits) return;
    try {
      analytics::AlarmTable table(limits->table, "alarms.csv", nullptr);
      table.edition = limits->edition;
      reporter_->detectors().set_table(std::move(table));
    } catch (const Error& error) {
      log::warn("keeps its limits, as it can't read the new ones: {}", error.what());
    }
  }

  // No other gateway has that estimate either, so none needs to stand in for it.
  void on_skip(const client::Skipped& skipped) {
    if (reporter_ && skipped.reason == client::overloaded && !follows_a_hole(skipped.time, looked_at_))
      note_duty(skipped.time);
  }

  [[nodiscard]] bool follows_a_hole(Instant time, const RunNotes& run) const {
    return time - run.last() > Duration(1s) / site_->settings.rate.per_second + hole_max;
  }

  void note_duty(Instant time) {
    const std::size_t held = reporter_->detectors().held_count();
    looked_at_.add(
        time, mirror_, [this] { return body_of(reporter_->detectors().running_delays()); },
        std::exchange(held_count_, held) < held);
  }

  void on_estimate(const client::Estimate& estimate) {
    next_slot_ = estimate.slot + 1;
    unsaved_ = static_cast<double>(mirror_.unsaved());
    // Also while it stands in, as the gateway that relieves it may just have missed some.
    if (!reporter_ || rank_ > 0) standby_.keep(estimate);
    if (reporter_) {
      look_at(estimate);
      if (standby_.is_relieved(estimate.time) && !standby_.is_needed()) stand_down();
      return;
    }
    // Without the logbook it has none of the events that are open.
    if (mirror_.has_heard() && mirror_.is_settled() && (rank_ == 0 || standby_.is_needed()))
      take_over(estimate.time);
  }

  void take_over(Instant now) {
    reporter_.emplace(*rank_, site_->settings.model_error, &team_);
    newest_note_ = {};
    read_limits();
    for (const std::string& name : std::exchange(left_names_, {})) reporter_->claim(name);
    for (const auto& [place, entry] : mirror_.book().by_place()) {
      if (entry.until > now - 1min) on_entry(entry);
    }
    for (const client::Estimate& estimate : standby_.take()) look_at(estimate);
    resubscribe_.start_in(0ms);
  }

  void stand_down() {
    looked_at_.end(mirror_);
    watched_.end(mirror_);
    reporter_.reset();
    resubscribe_.start_in(0ms);
  }

  void look_at(const client::Estimate& estimate) {
    const grid::ModelPtr model = site_->find_model(estimate.model, estimate.slot);
    if (!model) return;
    if (!states_ || states_->model()->hash != model->hash) states_.emplace(model);
    const grid::ModelPtr fitted = nominal_.fit(model, estimate.frequencies);
    if (site_->settings.rate.per_second < angles_rate_least)
      reporter_->detectors().set_measured_hz(measured_hz_in(estimate, model->network));
    CellId cells = 0;
    states_->for_each(
        estimate,
        [&](CellId cell, const estimation::State& state) {
          ++cells;
          for (const Event& event : reporter_->add(fitted, estimate.time, cell, state, estimate.switched)) {
            mirror_.put(entry_of(event));
            metrics_.note(event);
          }
        },
        &team_);
    if (follows_a_hole(estimate.time, looked_at_)) looked_at_.end(mirror_);
    note_duty(estimate.time);
    unsaved_ = static_cast<double>(mirror_.unsaved());
    const bool is_all_dark = estimate.counts[static_cast<int>(estimation::BusStatus::unobservable)] ==
                             std::reduce(estimate.counts.begin(), estimate.counts.end());
    if (cells < model->cells.count() || is_all_dark) return;
    const Instant since = reporter_->detectors().compares_since();
    if (std::exchange(compares_since_, since) != since || follows_a_hole(estimate.time, watched_))
      watched_.end(mirror_);
    watched_.add(estimate.time, mirror_);
    watched_until_ = to_seconds(estimate.time.time_since_epoch());
  }

  Watch& watch_;
  site::SitePtr site_;
  std::optional<int> rank_;  // With none, it only offers the stores what it still has.
  Standby standby_{0};
  Team team_{static_cast<int>(1 + site_->models.largest().network.buses.size() / buses_per_thread)};
  std::optional<Reporter> reporter_;  // Unless it stands by.
  std::optional<CellStates> states_;
  client::NominalFrequency nominal_;
  RunNotes looked_at_{logbook::Topic::duty, watch_.gateway_, 0s, duty_note_interval},
      watched_{logbook::Topic::watch, watch_.gateway_, warm_up, watch_note_interval};
  Instant newest_note_, compares_since_;
  std::size_t held_count_ = 0;
  EventMetrics metrics_{watch_.metrics_};
  node::Metric& watched_until_ =
      metrics_.gauge("watched_seconds", "The last timestamp in which it looked for events, since 1970");
  node::Metric& unsaved_ =
      metrics_.gauge("unsaved", "Entries of the logbook that three stores have yet to save");
  logbook::Mirror mirror_;
  OutboxFile outbox_file_;
  std::set<std::string> left_names_;
  std::uint32_t every_ = 0;
  Slot next_slot_ = 0;
  net::Timer resubscribe_{watch_.thread_.loop(), [this] { subscribe(); }};
  // The gateway's time has stepped back, and detectors only go forward.
  net::Timer restart_{watch_.thread_.loop(), [this] { watch_.begin_duty(site_); }};
  std::optional<gateway::NodeSubscription> subscription_;
};

Watch::Watch(site::SitePtr site, std::string gateway, net::TlsPtr tls, std::shared_ptr<net::LocalDoor> door,
             node::Metrics& metrics)
    : gateway_(std::move(gateway)),
      tls_(std::move(tls)),
      door_(std::move(door)),
      metrics_(metrics),
      disk_(open_disk(site->data_folder(*site->find_node(gateway_)))) {
  set_site(std::move(site));
}

Watch::~Watch() { thread_.join(); }

void Watch::set_site(site::SitePtr site) {
  thread_.loop().post([this, site = std::move(site)] { duty_ ? duty_->set_site(site) : begin_duty(site); });
}

void Watch::begin_duty(site::SitePtr site) {
  duty_.reset();  // This writes its outbox.
  const std::vector<logbook::Entry> left = read_outbox(*disk_);
  if (rank_among_gateways(*site, gateway_) || !left.empty())
    duty_ = std::make_unique<Duty>(*this, std::move(site), left);
}

}  // namespace meridian::alarms
