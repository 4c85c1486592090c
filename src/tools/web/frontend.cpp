#include "web/frontend.hpp"

#include <fmt/format.h>

#include <fstream>

#include "alarms/entries.hpp"
#include "alarms/watch.hpp"
#include "gateway/node_subscription.hpp"
#include "gateway/sequencer.hpp"
#include "operations/status.hpp"
#include "site/groups.hpp"
#include "site/history/signals.hpp"
#include "web/event_board.hpp"
#include "web/incident_log.hpp"
#include "web/incident_sampler.hpp"
#include "web/live_streams.hpp"
#include "web/onsets.hpp"
#include "web/pages.hpp"
#include "web/queries.hpp"
#include "web/scan_queries.hpp"
#include "web/signals.hpp"
#include "web/timeliness.hpp"
#include "web/topology_queries.hpp"

namespace meridian::web {
namespace {

// Then it will never have an estimate. One that overloaded estimators have only missed may get a late one,
// and no gateway skips such a timestamp this soon.
bool was_given_up(const client::Skipped& skipped, Duration deadline) {
  const Duration missed_after = std::min<Duration>(150ms, deadline / 2);
  return skipped.reason == client::overloaded && wall_clock() < skipped.time + missed_after;
}

constexpr Duration sweep_interval = 2s;
constexpr Duration resumed_within = 60s;  // What the gateways no longer hold comes as skips.
constexpr std::size_t feeds_max = 64;
constexpr Duration incident_text_life = 250ms;

std::string header(const net::HttpExchange& exchange, const std::string& name) {
  const auto found = exchange.headers.find(name);
  return found != exchange.headers.end() ? found->second : "";
}

std::optional<Identity> authenticate(const net::HttpExchange& exchange, const site::Site& site) {
  if (const std::string authorization = header(exchange, "authorization"); !authorization.empty()) {
    constexpr std::string_view scheme = "Bearer ";
    if (!authorization.starts_with(scheme)) return std::nullopt;
    return site::authenticate_token(site, authorization.substr(scheme.size()));
  }
  if (const auto& peer = exchange.peer) {
    return is_user(peer->role) && !site.revoked_serials.contains(peer->serial) ? peer : std::nullopt;
  }
  if (site.trial && exchange.names_loopback()) return Identity{Role::viewer, "trial"};
  return std::nullopt;
}

class Frontend final : public node::Frontend {
 public:
  Frontend(net::Loop& loop, site::SitePtr site, const site::NodeSpec& self, net::TlsPtr tls,
           std::shared_ptr<net::LocalDoor> door)
      : loop_(loop),
        site_(std::move(site)),
        name_(self.name),
        group_(self.group),
        time_mark_(site_->data_folder(self) / "has-known-the-time"),
        tls_(std::move(tls)),
        door_(std::move(door)),
        onsets_(loop, incidents_, site_->credential_of(name_)),
        models_(loop, site_->credential_of(name_), 1, Precedence::low),
        statuses_(loop, site_->credential_of(name_), 1),
        queries_(loop, site_->credential_of(name_), 4, Precedence::low, 4),
        exports_(loop, site_->credential_of(name_), 4, Precedence::background, 4),
        changes_(loop, site_->credential_of(name_), 1),
        reports_(loop, site_->credential_of(name_), 4, Precedence::low),
        analogs_(loop, site_->credential_of(name_), 2, Precedence::low),
        scans_(loop, site_->credential_of(name_), 1, Precedence::background) {
    if (!self.relay) monitor();
  }

  void start(node::Metrics& metrics, const node::NoteAccess& note_access) override {
    note_access_ = note_access;
    watch_.emplace(site_, name_, tls_, door_, metrics,
                   [this, alive = std::weak_ptr(alive_)](const logbook::Entry& entry) {
                     loop_.post([this, alive, entry] {
                       if (!alive.expired()) board().take_provisional(entry);
                     });
                   });
    metrics_ = &metrics;
    measure_signals();
  }

  void on_request(const ExchangePtr& exchange) override {
    try {
      route(exchange);
    } catch (const std::exception&) {
      respond_with_error(*exchange, std::current_exception());
    }
  }

  void on_site(site::SitePtr site) override {
    const site::SitePtr before = std::exchange(site_, std::move(site));
    origins_ = Origins(*site_);
    incidents_text_.reset();
    // A change that is under way may have been taken, and gets its true answer. One that waits is refused in
    // its turn.
    for (QueryPool* pool : {&models_, &statuses_, &queries_, &exports_, &reports_, &analogs_, &scans_})
      pool->drop_revoked(*site_);
    hand_over_streams();
    if (watch_) watch_->set_site(site_);
    if (board_) board_->set_site(site_);
    if (incident_log_) incident_log_->set_site(site_);
    topology_.set_site(site_);
    if (monitor_) monitor_->set_site(site_);
    for (Feed& feed : feeds_) feed.subscription.set_site(site_);
    close_streams_of_former_users();
    if (signal_metrics_) signal_metrics_->set_site(site_);
    if (before->history->signal_edits == site_->history->signal_edits) return;
    measure_signals();
    close_streams_of_changed_signals(before);
  }

  void on_cut_off(bool is_cut_off) override { is_cut_off_ = is_cut_off; }
  void on_machine_lead(Duration lead) override {
    machine_lead_ = lead;
    if (!std::exchange(has_known_time_, true)) std::ofstream{time_mark_};
  }

 private:
  // All buses of some cells, and the streams that need just those.
  struct Feed {
    Feed(Frontend& owner, const std::vector<CellId>& cells, Slot from_slot)
        : streams(owner.loop_, cells, from_slot, [&owner] { owner.hand_over_.start_in(0ms); }),
          subscription(
              owner.loop_, owner.site_, owner.tls_,
              owner.options_for({.corrections = true}, cells, from_slot),
              {.on_estimate = [&owner, this](const auto& estimate) { owner.publish(streams, estimate); },
               .on_skip =
                   [&owner, this](const auto& skipped) {
                     streams.publish(skipped, owner.site_->ready_model_at(skipped.slot));
                     owner.note_skip(streams, skipped.reason);
                   },
               .on_correction = [&owner, this](const auto& estimate) { owner.publish(streams, estimate); },
               .on_missed_versions = [&owner, this](const auto& missed) { owner.publish(streams, missed); },
               .on_local_restart = [&owner] { owner.restart_.start_in(0ms); }}) {}

    LiveStreams streams;
    gateway::NodeSubscription subscription;
  };

  [[nodiscard]] client::Options options_for(wire::Filter filter, std::vector<CellId> cells,
                                            Slot from_slot = 0) const {
    return {.filter = std::move(filter),
            .first_gateway = name_,
            .cells = std::move(cells),
            .local_door = door_,
            .from_slot = from_slot};
  }

  // Those of its group that the present model has. None on a gateway of the whole grid.
  [[nodiscard]] std::vector<CellId> own_cells() const {
    if (group_ == 0) return {};
    std::vector<CellId> cells = site::cells_of(*site_, group_);
    const CellId count = site_->ready_model_at(site_->settings.rate.nearest(wall_clock()))->cells.count();
    std::erase_if(cells, [&](CellId cell) { return cell > count; });
    return cells;
  }

  [[noreturn]] void send_elsewhere(std::string_view what) const {
    throw HttpError(
        421, fmt::format(
                 "{} serves only the live estimates of cells {}. For {}, ask a gateway of the whole grid: {}",
                 name_, fmt::join(own_cells(), ", "), what, fmt::join(whole_grid_addresses(), " or ")));
  }

  [[nodiscard]] std::vector<std::string> whole_grid_addresses() const {
    std::vector<std::string> addresses;
    for (const site::NodeSpec& node : site_->nodes) {
      if (node.role == Role::gateway && node.group == 0)
        addresses.push_back(operations::http_address(*site_, node));
    }
    return addresses;
  }

  [[nodiscard]] Json with_own_cells(Json answer) const {
    if (group_ != 0) answer["only_cells"] = own_cells();
    return answer;
  }

  EventBoard& board() { return board_ ? *board_ : board_.emplace(loop_, site_, tls_); }

  // For incidents and timeliness. It takes no buses, so that an idle port decodes none. A relay has to take
  // in every cell for it, so there it begins only when somebody asks.
  gateway::NodeSubscription& monitor() {
    if (monitor_) return *monitor_;
    if (const site::NodeSpec* self = site_->find_node(name_);
        self != nullptr && group_ == 0 && !incident_log_)
      incident_log_.emplace(loop_, incidents_, site_, *self, tls_);
    return monitor_.emplace(
        loop_, site_, tls_,
        options_for({.all_buses = false, .findings = group_ == 0}, monitored_ = own_cells()),
        client::Handlers{.on_estimate = [this](const client::Estimate& estimate) { observe(estimate); },
                         .on_skip =
                             [this](const client::Skipped& skipped) {
                               timeliness_.add(skipped);
                               if (!incident_log_) return;
                               incident_log_->note_missed();
                               if (was_given_up(skipped, site_->settings.deadline))
                                 incident_log_->note_seen(skipped.time);
                             },
                         .on_local_restart = [this] { restart_.start_in(0ms); }});
  }

  // The gateway's time has stepped back. A stream ends rather than go back with it.
  void restart_feeds() {
    feeds_.clear();
    signal_metrics_.reset();
    measure_signals();
    restart_monitor();
  }

  void restart_monitor() {
    if (!monitor_) return;
    monitor_.reset();
    monitor();
  }

  // A relay would have to take in every cell for it.
  void measure_signals() {
    const site::NodeSpec* self = site_->find_node(name_);
    if (metrics_ == nullptr || self == nullptr || self->relay || group_ != 0) return;
    std::vector<grid::Signal> signals = site::signals_of(*site_);
    if (signal_metrics_ && signal_metrics_->signals() == signals) return;
    signal_metrics_.reset();
    if (!signals.empty())
      signal_metrics_.emplace(loop_, site_, tls_, options_for({}, {}), std::move(signals), *metrics_);
  }

  // A stream keeps the definitions that it began with, and other cells may be needed for the new ones.
  void close_streams_of_changed_signals(const site::SitePtr& before) {
    for (Feed& feed : feeds_) {
      feed.streams.close_if([&](const net::HttpExchange& exchange) {
        try {
          const std::vector<std::string> names = Request{site_, {}, exchange.query}.list("signals");
          return site::signals_named(*before, names) != site::signals_named(*site_, names);
        } catch (const Error&) {
          return true;
        }
      });
    }
  }

  void close_streams_of_former_users() {
    for (Feed& feed : feeds_) {
      feed.streams.close_if([this, now = wall_clock()](const net::HttpExchange& exchange) {
        const std::optional<Identity> user = authenticate(exchange, *site_);
        return !user || !site::is_in_force(*site_, *user, now);
      });
    }
  }

  // A stream that resumes has a feed of its own only until it has caught up.
  void join_feeds() {
    for (auto feed = feeds_.begin(); feed != feeds_.end(); ++feed) {
      for (auto later = std::next(feed); later != feeds_.end(); ++later) feed->streams.absorb(later->streams);
    }
    std::erase_if(feeds_, [](const Feed& feed) {
      return feed.streams.size() == 0 && net::steady_clock() >= feed.streams.needed_until();
    });
  }

  void drop_idle_feeds() {
    close_streams_of_former_users();  // A token expires with no change of the site.
    join_feeds();
    if (!feeds_.empty()) sweep_.start_in(sweep_interval);
  }

  // A feed that is already running may be past the slot that they need, so they get a new one.
  void hand_over_streams() {
    std::map<std::pair<std::vector<CellId>, Slot>, LiveStreams*> made;
    for (Feed& feed : feeds_) {
      feed.streams.hand_over([&](const std::vector<CellId>& cells, Slot from_slot) -> LiveStreams& {
        LiveStreams*& streams = made[{cells, from_slot}];
        if (streams == nullptr) streams = &feeds_.emplace_back(*this, cells, from_slot).streams;
        return *streams;
      });
    }
  }

  void open_stream(const ExchangePtr& exchange, const Request& request) {
    request.allow_only({"buses", "areas", "cells", "every", "measurements", "corrections", "flows", "angles",
                        "signals", "format", "from"});
    const Slot present = site_->settings.rate.at_or_before(request.asked_at.value_or(wall_clock()));
    const Slot from_slot = request.has("from") ? site_->settings.rate.nearest(request.time("from")) : 0;
    if (request.has("from") && std::abs(present - from_slot) > site_->settings.rate.slots_in(resumed_within))
      throw Error("`from` must be within {} s of the present: /api/v1/history has older estimates",
                  resumed_within / 1s);
    join_feeds();
    std::size_t count = 0;
    for (const Feed& feed : feeds_) count += feed.streams.size();
    if (count >= LiveStreams::streams_max) throw HttpError(503, "this gateway has too many live streams");
    const std::vector<CellId> cells =
        site_->cell_count() > 1 ? Rendering(request).cells() : std::vector<CellId>{};
    if (group_ != 0 && (cells.empty() || !std::ranges::includes(own_cells(), cells)))
      send_elsewhere("buses of other cells");
    const auto found = std::ranges::find_if(feeds_, [&](const Feed& feed) {
      const Slot next = feed.streams.next_slot();
      return feed.streams.cells() == cells && (from_slot == 0 || (next != 0 && next <= from_slot));
    });
    if (found == feeds_.end() && feeds_.size() >= feeds_max)
      throw HttpError(503, "this gateway has live streams of too many different sets of cells");
    if (feeds_.empty()) sweep_.start_in(sweep_interval);
    (found != feeds_.end() ? *found : feeds_.emplace_back(*this, cells, std::min(from_slot, present)))
        .streams.open(exchange, request, from_slot);
  }

  Identity let_in(const net::HttpExchange& exchange) const {
    using enum node::Access::Kind;
    const std::optional<Identity> user = authenticate(exchange, *site_);
    if (user && site::is_in_force(*site_, *user, wall_clock())) {
      note_access_({sign_in, user->name, exchange.address, fmt::format("HTTP as {}", to_string(user->role))});
      return *user;
    }
    const char* cause =
        user ? "this token has expired: an administrator can renew it with `meridian user renew`"
        : header(exchange, "authorization").empty()
            ? "this needs a user's certificate or token"
            : "the token is wrong or has been revoked, and this needs a user's certificate or token";
    const std::string name = user ? user->name : exchange.peer ? exchange.peer->name : "";
    note_access_({refusal, name, exchange.address, fmt::format("HTTP: {}", cause)});
    throw HttpError(401, cause);
  }

  void note_read(const net::HttpExchange& exchange, const Identity& user) const {
    constexpr std::array of_the_archive{"/api/v1/readings", "/api/v1/estimates", "/api/v1/trend"};
    // Without a time these give the present, as a live stream does, and consoles poll for it.
    constexpr std::array of_any_time{"/api/v1/analogs", "/api/v1/scan"};
    const bool reads_the_past =
        std::ranges::count(of_the_archive, exchange.path) > 0 ||
        (std::ranges::count(of_any_time, exchange.path) > 0 && exchange.query.contains("time"));
    if (exchange.method != "GET" || !reads_the_past) return;
    // The span comes first, as a long text is cut.
    std::string span, rest;
    for (const auto& [name, value] : exchange.query)
      (name == "from" || name == "to" ? span : rest) += fmt::format(" {}={}", name, value);
    note_access_({node::Access::Kind::read, user.name, exchange.address, exchange.path + span + rest});
  }

  void route(const ExchangePtr& exchange) {
    const std::string origin = header(*exchange, "origin");
    origins_.allow(*exchange, origin);
    if (exchange->method == "OPTIONS") return exchange->respond(204, {}, "");
    if (serve_page(*exchange, *site_)) return;
    if (origins_.is_former(origin) && header(*exchange, "authorization").empty()) {
      throw HttpError(403, "this page is from a gateway that the site no longer has: open the console at " +
                               header(*exchange, "host"));
    }
    const Identity user = let_in(*exchange);
    exchange->admit();
    Request request{site_, user, exchange->query, std::move(exchange->body)};
    if (machine_lead_) request.asked_at = wall_clock() - *machine_lead_;
    if (monitor_ && (has_had_estimate_ || !machine_lead_)) request.asked_at = monitor_->now();
    request.is_time_backed = machine_lead_ || has_had_estimate_ || !has_known_time_;
    request.may_have_waited = exchange->may_have_waited();
    if (request.asked_at) request.machine_lead = wall_clock() - *request.asked_at;
    const std::string call = exchange->method + " " + exchange->path;
    if (call == "GET /api/v1/session" || call == "GET /api/v1/incidents" || call == "GET /api/v1/timeliness")
      request.allow_only({});
    if (call == "GET /api/v1/session") return respond(*exchange, with_own_cells(describe_session(user)));
    if (call == "GET /api/v1/live") return open_stream(exchange, request);
    if (call == "GET /api/v1/timeliness")
      return respond(*exchange, with_own_cells(timeliness_.describe(monitor().now())));
    // It has no business with other groups' nodes, which would all seem to be down.
    if (group_ != 0 && call != "GET /api/v1/model" && call != "GET /api/v1/names")
      send_elsewhere("anything else");
    if (call == "GET /api/v1/status") return statuses_.submit(exchange, std::move(request), get_status);
    // A stream needs no such check: any estimator that feeds this gateway passes on the site's changes too.
    if (is_cut_off_)
      throw HttpError(503, "this gateway is in touch with too few nodes to know who may read this");
    if (call == "GET /api/v1/incidents") return respond_with_incidents(*exchange);
    if (call == "GET /api/v1/events" && request.query.empty())
      return board().answer(exchange, request.asked_at.value_or(wall_clock()));
    if (call == "GET /api/v1/model") {
      QueryPool& pool = may_search_for_model(request) ? queries_ : models_;
      return pool.submit(exchange, std::move(request), get_model);
    }
    if (call == "GET /api/v1/names") return models_.submit(exchange, std::move(request), get_names);
    if (call == "GET /api/v1/signals") return models_.submit(exchange, std::move(request), get_signals);
    note_read(*exchange, user);
    const bool as_tables = request.text("format") == "tables";
    if (call == "GET /api/v1/readings")
      return exports_.submit(exchange, std::move(request), as_tables ? get_reading_tables : get_readings);
    if (call == "GET /api/v1/estimates" && as_tables)
      return exports_.submit(exchange, std::move(request), get_estimate_tables);
    static const std::map<std::string, Query> queries{
        {"GET /api/v1/estimates", get_estimates}, {"GET /api/v1/events", get_events},
        {"GET /api/v1/analogs", get_analogs},     {"GET /api/v1/trend", get_trend},
        {"GET /api/v1/changes", get_changes},     {"GET /api/v1/completeness", get_completeness}};
    if (queries.contains(call)) return queries_.submit(exchange, std::move(request), queries.at(call));
    if (call == "GET /api/v1/topology")
      return queries_.submit(exchange, std::move(request),
                             std::bind_front(&TopologyQueries::get, &topology_));
    if (call == "GET /api/v1/scan")
      return scans_.submit(exchange, std::move(request), std::bind_front(&ScanQueries::get, &scan_queries_));
    if (call == "POST /api/v1/analogs") return take_analogs(exchange, std::move(request));
    const bool reports = call == "POST /api/v1/topology";
    if (!reports && call != "POST /api/v1/changes") throw HttpError(404, "there is nothing at this address");
    // No other site's page can send this type without a preflight, which only gateways are granted.
    if (!header(*exchange, "content-type").starts_with("application/json")) {
      throw HttpError(415, "the body must be application/json");
    }
    if (!reports && request.body.size() > net::HttpServer::body_bytes_max)
      throw HttpError(413, "the body is too long");
    if (!reports) return changes_.submit(exchange, std::move(request), post_change);
    if (!may_report(*site_, user))
      throw HttpError(403, "this needs an operator, or a token from `meridian user add --role scada`");
    // Its next request would be in doubt too.
    if (request.may_have_waited) exchange->common_reply_headers.emplace("Connection", "close");
    reports_.submit(exchange, std::move(request), std::bind_front(&TopologyQueries::post, &topology_));
  }

  void take_analogs(const ExchangePtr& exchange, Request request) {
    // Like JSON, this type needs a preflight.
    if (!header(*exchange, "content-type").starts_with("text/csv"))
      throw HttpError(415, "the body must be text/csv");
    if (!may_report(*site_, request.user))
      throw HttpError(403, "this needs an operator, or a token from `meridian user add --role scada`");
    analogs_.submit(exchange, std::move(request), post_analogs);
  }

  // Every console asks every second, and a storm makes the list long.
  void respond_with_incidents(net::HttpExchange& exchange) {
    monitor();
    if (!incidents_text_ || net::steady_clock() - incidents_described_ > incident_text_life) {
      incidents_text_ = net::share(to_text(incidents_.describe(*site_)) + "\n");
      incidents_described_ = net::steady_clock();
    }
    exchange.respond(200, headers_for("application/json"), incidents_text_);
  }

  [[nodiscard]] Json describe_session(const Identity& user) const {
    const Instant expires = site::token_expiry(*site_, user).value_or(Instant::max());
    return {{"user", user.name},
            {"role", to_string(user.role)},
            {"token_expires", expires == Instant::max() ? Json() : Json(format_time(expires))},
            {"gateway", name_},
            {"gateways", whole_grid_addresses()},
            {"trial", site_->trial},
            {"frames_per_second", site_->settings.rate.per_second},
            {"retention_s", to_seconds(site_->settings.retention)},
            {"wait_ms", to_milliseconds(site_->settings.wait)},
            {"deadline_ms", to_milliseconds(site_->settings.deadline)}};
  }

  void publish(LiveStreams& streams, const client::Estimate& estimate) {
    const bool is_first = estimate.mark == wire::Mark::first;
    for (const client::CellOutcome& cell : estimate.cells) note_skip(streams, cell.skip_reason);
    if (const grid::ModelPtr model = site_->find_model(estimate.model, estimate.slot)) {
      streams.publish(estimate, model);
      for (LiveStreams* heir : is_first ? std::vector<LiveStreams*>{} : heirs_of(streams))
        heir->publish(estimate, model, &streams);
      return;
    }
    if (!is_first)
      return publish(streams,
                     std::vector{client::Missed{estimate.first_cell(), estimate.slot, estimate.version}});
    streams.publish(client::Skipped{estimate.slot, estimate.time, name_,
                                    "this gateway doesn't have the estimate's model yet"});
  }

  void publish(LiveStreams& streams, const std::vector<client::Missed>& missed) {
    streams.publish(missed);
    for (LiveStreams* heir : heirs_of(streams)) heir->publish(missed, &streams);
  }

  void note_skip(LiveStreams& streams, const std::string& reason) {
    if (reason != gateway::no_majority || !streams.gives_up_on_leavers()) return;
    for (LiveStreams* heir : heirs_of(streams)) heir->publish(std::vector{client::Missed{}}, &streams);
  }

  // The feeds that its streams may lately have moved to.
  std::vector<LiveStreams*> heirs_of(const LiveStreams& streams) {
    std::vector<LiveStreams*> heirs;
    for (Feed& feed : feeds_) {
      if (&feed.streams != &streams && net::steady_clock() < streams.needed_until())
        heirs.push_back(&feed.streams);
    }
    return heirs;
  }

  void observe(const client::Estimate& estimate) {
    timeliness_.add(estimate, monitor_->now());
    has_had_estimate_ = true;
    if (monitored_ != own_cells()) remonitor_.start_in(0ms);
    if (!incident_log_) return;  // Incidents cross groups.
    incident_log_->note_seen(estimate.time);
    if (std::ranges::count(estimate.cells, 0U, &client::CellOutcome::version) > 0)
      incident_log_->note_missed();
    if (sampler_.add(estimate, *site_, incidents_) && incident_log_->has_read()) onsets_.poll(site_);
  }

  net::Loop& loop_;
  site::SitePtr site_;
  Origins origins_{*site_};
  std::string name_;
  site::GroupId group_;
  // A site that has yet to hear its first station has only its clocks to go by, and must take reports too.
  std::filesystem::path time_mark_;
  std::error_code unread_mark_;
  bool has_known_time_ = std::filesystem::exists(time_mark_, unread_mark_);
  bool is_cut_off_ = false, has_had_estimate_ = false;
  std::optional<Duration> machine_lead_;
  net::TlsPtr tls_;
  std::shared_ptr<net::LocalDoor> door_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();  // What the watch has posted can outlast it.
  std::optional<alarms::Watch> watch_;
  std::optional<EventBoard> board_;
  IncidentSampler sampler_;
  Incidents incidents_;
  std::optional<IncidentLog> incident_log_;
  OnsetFinder onsets_;
  net::SharedText incidents_text_;
  Duration incidents_described_{};
  Timeliness timeliness_;
  TopologyQueries topology_{site_, tls_};
  ScanQueries scan_queries_;
  // Apart, so that no export and no frozen node holds up a console or an operator.
  QueryPool models_, statuses_, queries_, exports_, changes_, reports_, analogs_, scans_;
  std::list<Feed> feeds_;  // That of no particular cells is the whole grid's.
  net::Timer hand_over_{loop_, [this] { hand_over_streams(); }};
  net::Timer restart_{loop_, [this] { restart_feeds(); }};
  net::Timer remonitor_{loop_, [this] { restart_monitor(); }};  // Its group has gained a cell.
  net::Timer sweep_{loop_, [this] { drop_idle_feeds(); }};
  std::vector<CellId> monitored_;
  std::optional<gateway::NodeSubscription> monitor_;
  node::Metrics* metrics_ = nullptr;
  node::NoteAccess note_access_;
  std::optional<SignalMetrics> signal_metrics_;
};

}  // namespace

std::unique_ptr<node::Frontend> make_frontend(net::Loop& loop, site::SitePtr site, const site::NodeSpec& self,
                                              net::TlsPtr tls, std::shared_ptr<net::LocalDoor> door) {
  return std::make_unique<Frontend>(loop, std::move(site), self, std::move(tls), std::move(door));
}

}  // namespace meridian::web
