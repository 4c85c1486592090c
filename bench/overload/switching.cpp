#include "overload/switching.hpp"

#include <event2/buffer.h>
#include <event2/http.h>

#include <future>
#include <nlohmann/json.hpp>

#include "client/subscription.hpp"
#include "net/run_on.hpp"
#include "operations/access/access.hpp"
#include "simulation/world/scada.hpp"

namespace meridian::bench {
namespace {

constexpr double never_s = std::numeric_limits<double>::infinity();

std::string switching_scenario(double from_s, double span_s) {
  std::string events = fmt::format(R"({{what = "switching", at_s = {}, changes_per_s = 10}})", from_s + 2);
  for (int after_s = 4; after_s < span_s; after_s += 20)
    events += fmt::format(R"(, {{what = "bus-split", at_s = {}, for_s = 10}})", from_s + after_s);
  return fmt::format("event = [{}]", events);
}

// A subscriber that notes the switching state of each estimate, and when it came.
class StatesSeen {
 public:
  explicit StatesSeen(const site::SitePtr& site) {
    const auto note = [this](const client::Estimate& estimate) {
      if (changes_.empty() || changes_.back().second != estimate.switched.code)
        changes_.emplace_back(wall_clock(), estimate.switched.code);
      unconfirmed_ += std::ranges::count(estimate.findings, estimation::Reason::model_unconfirmed,
                                         &wire::NamedFinding::reason) > 0
                          ? 1
                          : 0;
      last_turns_[estimate.estimator] = estimate.slot;
    };
    net::run_on(thread_.loop(), [&] {
      subscription_.emplace(thread_.loop(), site, std::make_shared<net::Tls>(user_credential(*site)),
                            client::Options{.filter = {.all_buses = false}},
                            client::Handlers{.on_estimate = note, .on_skip = [](const auto&) {}});
    }).get();
  }
  ~StatesSeen() { stop(); }

  // The other calls come after this one.
  void stop() { thread_.join(); }
  [[nodiscard]] int unconfirmed() const { return unconfirmed_; }
  [[nodiscard]] Slot last_turn_of(const std::string& estimator) { return last_turns_[estimator]; }

  // Until the estimates have the switch so for good, as far as `until`.
  [[nodiscard]] double seconds_to_effect(grid::SwitchIndex index, bool departs, Instant sent,
                                         Instant until) const {
    double took_s = never_s;
    for (const auto& [came, code] : changes_) {
      if (came < sent || came >= until) continue;
      const bool has_it =
          (grid::SwitchingState::from_code(code).find(grid::Device::switch_, index) != nullptr) == departs;
      took_s = has_it ? std::min(took_s, to_seconds(came - sent)) : never_s;
    }
    return took_s;
  }

 private:
  net::LoopThread thread_{"states"};
  std::optional<client::Subscription> subscription_;
  std::vector<std::pair<Instant, Bytes>> changes_;
  std::map<std::string, Slot> last_turns_;
  int unconfirmed_ = 0;
};

// All is as in the model, but for one spare switch that has closed, by which the scan's effect shows.
std::string scan_of(const grid::Equipment& equipment, grid::SwitchIndex marked) {
  nlohmann::json points = nlohmann::json::array();
  for (const grid::Switch& one : equipment.switches)
    points.push_back({{"id", one.label.id}, {"closed", one.closed}});
  points[marked]["closed"] = true;
  return nlohmann::json{{"points", std::move(points)}}.dump();
}

// Returns the answer's status.
int post_scan(const site::NodeSpec& gateway, const std::string& token, const std::string& scan) {
  net::Loop loop;
  const std::unique_ptr<evhttp_connection, void (*)(evhttp_connection*)> connection(
      evhttp_connection_base_new(loop.base(), nullptr, gateway.host.c_str(), gateway.http_port),
      evhttp_connection_free);
  std::optional<int> status;
  evhttp_request* request = evhttp_request_new(
      [](evhttp_request* answer, void* result) {
        *static_cast<std::optional<int>*>(result) =
            answer != nullptr ? evhttp_request_get_response_code(answer) : 0;
      },
      &status);
  evkeyvalq* headers = evhttp_request_get_output_headers(request);
  evhttp_add_header(headers, "Host", "localhost");
  evhttp_add_header(headers, "Content-Type", "application/json");
  evhttp_add_header(headers, "Authorization", ("Bearer " + token).c_str());
  evbuffer_add(evhttp_request_get_output_buffer(request), scan.data(), scan.size());
  evhttp_make_request(connection.get(), request, EVHTTP_REQ_POST, "/api/v1/topology");
  while (!status) loop.run_turn();
  return *status;
}

// Each change counts from when the simulator's feed was due to send it.
void judge_changes(Limits& limits, const simulation::World& world, const StatesSeen& seen, SlotRange range) {
  constexpr Duration watched_for = 3s;
  std::set<grid::SwitchIndex> of_splits;
  for (const auto& plot : world.plots()) {
    if (plot->event.what == simulation::What::bus_split)
      of_splits.insert(plot->switches.begin(), plot->switches.end());
  }
  std::array<std::vector<double>, 2> times_s;
  simulation::Switches before = scada_word(world, range.from);
  for (Slot slot = range.from;
       slot < range.until - world.rate().slots_in(simulation::scada_delay + watched_for); ++slot) {
    const simulation::Switches word = scada_word(world, slot),
                               later = scada_word(world, slot + world.rate().slots_in(watched_for));
    simulation::Switches changed;
    std::ranges::set_symmetric_difference(word, std::exchange(before, word), std::back_inserter(changed));
    const Instant sent = world.rate().time_of(slot) + simulation::scada_delay;
    for (const grid::SwitchIndex index : changed) {
      const bool departs = std::ranges::binary_search(word, index);
      if (departs == std::ranges::binary_search(later, index))
        times_s[of_splits.count(index)].push_back(
            seen.seconds_to_effect(index, departs, sent, sent + watched_for));
    }
  }
  for (const auto& [name, times] :
       {std::pair("changes", &times_s[0]), {"switches of splits and joins", &times_s[1]}}) {
    std::ranges::sort(*times);
    limits.begin_line(fmt::format("{} {}", times->size(), name));
    limits.note("median s to effect", times->empty() ? no_value : (*times)[times->size() / 2]);
    limits.at_most("most s to effect", times->empty() ? no_value : times->back(), 1);
  }
}

}  // namespace

Limits busy_switching(DrillOptions options) {
  const Duration span = options.length(30s);
  options.scenario = switching_scenario(options.calm_s, to_seconds(span));
  options.measurement.trial.init_arguments.emplace_back("--substations");
  options.measurement.trial.restart = true;
  Drill drill(options);
  const site::Site& site = drill.site();
  std::string token;
  changes::ChangeClient change_client(drill.measurement().site(), user_credential(site));
  change_client.refresh();
  operations::grant_token(
      change_client, "scada", Role::viewer, "", [&](const std::string& text) { token = text; }, true);
  StatesSeen seen(drill.measurement().site());

  const Slot from = drill.measure_calm();
  const simulation::WorldPtr world = drill.trial().simulation().script().world();
  const grid::Equipment& equipment = *world->model().network.equipment;
  const grid::SwitchIndex marked = world->plots().front()->switches.back();
  const std::string scan = scan_of(equipment, marked);
  const Instant scanned = wall_clock();
  auto status = std::async(std::launch::async, [&] {
    return post_scan(*site.find_node(site.nodes_with(Role::gateway).front()), token, scan);
  });
  // It is starting while a bus joins.
  drill.pass(std::min<Duration>(13s, span / 2));
  const site::NodeSpec& estimator = *site.find_node(site.estimators_of(1).front());
  drill.trial().send_signal(estimator, SIGKILL);
  const Slot killed = drill.present();
  drill.pass(scanned + span - wall_clock());
  seen.stop();
  const SlotRange trouble{from, drill.present()};

  Limits limits = drill.finish();
  limits.begin_line(fmt::format("a scan of {} points", equipment.switches.size()));
  if (status.get() != HTTP_OK) limits.miss("it was not saved");
  limits.at_most("s to effect", seen.seconds_to_effect(marked, true, scanned, scanned + 3s), 1);
  judge_changes(limits, *world, seen, trouble);
  limits.begin_line("meanwhile");
  if (seen.last_turn_of(estimator.name) <= killed) limits.miss("the restarted estimator took no turn");
  limits.at_most("unconfirmed", seen.unconfirmed(), 0);
  limits.at_most("skipped", drill.skipped(trouble), 0);
  limits.note("unusable", drill.unusable(trouble));
  limits.at_most("p99.9 ms", drill.age_ms(trouble, 0.999), drill.age_ms(drill.calm(), 0.999) + 5);
  limits.begin_line("worst ms in the 2 s after");
  const Slot second = drill.rate().per_second;
  for (const auto& [name, slot] :
       {std::pair("the scan", from), {"the first split", from + 4 * second}, {"the kill", killed}})
    limits.note(name, drill.age_ms({slot, slot + 2 * second}, 1));
  return limits;
}

}  // namespace meridian::bench
