#include "web/signals.hpp"

#include "alarms/entries.hpp"
#include "site/history/signals.hpp"
#include "tables/text.hpp"

namespace meridian::web {
namespace {

client::Options once_a_second(client::Options options, const site::Site& site) {
  options.filter = {.every = static_cast<std::uint32_t>(site.settings.rate.per_second)};
  return options;
}

}  // namespace

void get_signals(const Request& request, Answer& answer) {
  request.allow_only({});
  const std::vector<grid::Signal> signals = site::signals_of(*request.site);
  Json list = Json::array();
  if (signals.empty()) return answer.write({{"signals", std::move(list)}});
  const grid::Model& model = *request.site->ready_model_at(request.now());
  const auto plans = client::plan_signals(signals, model);
  for (std::size_t at = 0; at < signals.size(); ++at) {
    const auto& [name, kind, places, area] = signals[at];
    const std::optional<client::SignalPlan>& plan = plans[at];
    Json& entry = list.emplace_back(Json{{"name", name},
                                         {"kind", to_string(kind)},
                                         {"unit", unit_of(kind)},
                                         {"cells", plan ? plan->cells : std::set<CellId>{}}});
    if (kind == grid::SignalKind::interchange) entry["area"] = area;
    if (!plan) continue;
    if (kind == grid::SignalKind::angle || kind == grid::SignalKind::injection)
      entry["bus"] = model.network.buses[plan->buses.front()].number;
    if (kind == grid::SignalKind::angle) entry["to_bus"] = model.network.buses[plan->buses.back()].number;
    for (const grid::BranchEnd& end : plan->ends) {
      const auto [bus, to_bus, circuit] = term_of(model.network, end.branch, end.end);
      entry["branches"].push_back({{"bus", bus}, {"to_bus", to_bus}, {"circuit", circuit}});
    }
  }
  answer.write({{"signals", std::move(list)}});
}

site::Action adding_angle(const site::Site& site, Slot present, const std::string& name, std::int32_t bus,
                          std::int32_t to_bus) {
  const grid::Network& network = site.ready_model_at(present)->network;
  const grid::Topology topology(network);
  grid::Signal signal{name, grid::SignalKind::angle};
  for (const std::int32_t number : {bus, to_bus}) {
    if (topology.find_bus(number) < 0) throw Error("the model has no bus {}", number);
    signal.places.push_back(meant_node(network, topology.find_bus(number)));
  }
  check_signal(signal);
  const std::vector<grid::Signal> before = site::signals_of(site);
  if (const grid::Signal* old = find_signal(before, name); old != nullptr && *old != signal)
    throw HttpError(409, fmt::format("another signal is named {}", tables::excerpt(old->name)));
  return site::SignalEdit{{signal}}.action();
}

site::Action removing_signal(const site::Site& site, const std::string& name) {
  const std::vector<grid::Signal> before = site::signals_of(site);
  if (find_signal(before, name) == nullptr) throw Error("this site has no signal {}", tables::excerpt(name));
  alarms::require_no_limit_on({&name, 1}, site);
  return site::SignalEdit{{}, {name}}.action();
}

SignalMetrics::SignalMetrics(net::Loop& loop, site::SitePtr site, net::TlsPtr tls, client::Options options,
                             std::vector<grid::Signal> signals, node::Metrics& metrics)
    : site_(std::move(site)),
      meter_(std::move(signals)),
      subscription_(loop, site_, std::move(tls), once_a_second(std::move(options), *site_),
                    {.on_estimate =
                         [this](const client::Estimate& estimate) {
                           show(meter_.read(estimate, site_->find_model(estimate.model, estimate.slot)));
                         },
                     .on_skip = [this](const client::Skipped& /*skipped*/) { show_none(); }}) {
  for (const grid::Signal& signal : meter_.signals()) {
    const std::string name = fmt::format(R"(name="{}")", signal.name);
    series_.emplace_back(
        &metrics.series(node::MetricType::gauge, "meridian_signal", "A signal of signals.csv, or NaN",
                        fmt::format(R"({},unit="{}")", name, unit_of(signal.kind))),
        &metrics.series(node::MetricType::gauge, "meridian_signal_status",
                        "0 anchored, 1 checked, 2 unchecked, 3 contested, 4 unobservable", name));
  }
  show_none();
}

void SignalMetrics::show(std::span<const client::SignalValue> values) {
  for (std::size_t at = 0; at < series_.size(); ++at) {
    *series_[at].first = values[at].value;
    *series_[at].second = static_cast<int>(values[at].status);
  }
}

}  // namespace meridian::web
