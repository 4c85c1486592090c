#include "operations/status.hpp"

#include "operations/models/late_models.hpp"
#include "operations/upgrade/upgrade.hpp"
#include "site/roster.hpp"
#include "site/without_model.hpp"

namespace meridian::operations {
namespace {

using nlohmann::json;

json describe_node(const site::Site& site, const site::NodeSpec& node, const json& answer) {
  const bool up = !answer.contains("error");
  json entry{{"name", node.name},
             {"role", to_string(node.role)},
             {"machine", node.machine},
             {"zone", node.zone},
             {"host", node.host},
             {"port", node.link_port},
             {"up", up},
             {"ready", answer.value("ready", false)},
             {"version", up ? json(version_in(answer)) : json()},
             {"pid", answer.value("pid", json())},
             {"data", answer.value("data", site.data_folder(node).string())},
             {"metrics", http_address(site, node) + "metrics"},
             {"detail", answer}};
  if (const site::Fault fault = up ? fault_in_program(site, node, answer) : std::nullopt)
    entry["advice"] = *fault;
  entry["detail"].erase(changes::station_serials_key);
  if (node.role == Role::estimator) entry["cell"] = node.cell;
  if (node.role == Role::concentrator) entry.update({{"draining", node.draining}, {"banned", node.banned}});
  return entry;
}

// Each cell of the model that is in force, and whether a majority of its estimators decide timestamps.
json describe_cells(const std::vector<int>& buses_by_cell, const json& nodes) {
  json cells = json::array();
  for (int cell = 1; cell <= std::ssize(buses_by_cell); ++cell) {
    const auto ready = std::ranges::count_if(
        nodes, [&](const json& node) { return node.value("cell", 0) == cell && node["ready"] == true; });
    cells.push_back(
        {{"cell", cell}, {"buses", buses_by_cell[cell - 1]}, {"ready", 2 * ready > site::estimator_count}});
  }
  return cells;
}

// From a gateway that knows of as many changes as we do. Null if there is none.
json model_due(const site::Site& site, const json& nodes) {
  for (const json& node : nodes) {
    if (node["detail"].contains("model_due") && node["ready"] == true &&
        node.value("/detail/site/changes"_json_pointer, std::size_t{0}) == site.history->changes.size())
      return node["detail"]["model_due"];
  }
  return nullptr;
}

std::string cells_summary(const json& status) {
  const json cells = status.value("cells", json::array());
  std::string text;
  for (const json& cell : cells) {
    if (cell["ready"] != true)
      text += fmt::format("Cell {} has no majority of working estimators.\n", cell["cell"].dump());
  }
  return cells.empty() || !text.empty() ? text : fmt::format("All {} cells are at work.\n", cells.size());
}

bool is_suspended(const json& answer) { return answer.value("/site/suspended"_json_pointer, false); }

const char* flow_of(const json& status) {
  if (status.value("suspended", false)) return "estimates begin after `meridian readmit`";
  if (status["ready"] == true && status.value("awaits_a_station", false))
    return "estimates begin when a station sends";
  if (status["ready"] == true) return "estimates flow";
  const auto is_ready = [](const json& cell) { return cell["ready"] == true; };
  const json cells = status.value("cells", json::array());
  return std::ranges::any_of(cells, is_ready) && !std::ranges::all_of(cells, is_ready)
             ? "only some cells' estimates flow"
             : "no estimates flow";
}

std::string state_of(const json& node) {
  if (node.value("banned", false)) return "banned";
  if (!node["up"]) {
    const std::string cause = node["detail"].value("error", "");
    return cause == node::no_answer ? "no answer: down, frozen or too slow" : "down: " + cause;
  }
  if (node.value("draining", false)) return "draining";
  return node["ready"] ? "ready" : "up, not ready";
}

// Estimates flow even when they rest on nothing.
std::string remarks_on(const json& status) {
  std::string text;
  if (status.value("suspended", false))
    return "The site has been restored, and serves only the one who did that.\n";
  if (status.value("awaits_a_station", false))
    text += "The estimators that wait have heard none of the stations, and need one to check their clocks.\n";
  if (const json stations = status.value("stations", json());
      status["ready"] == true && stations.is_object()) {
    const int total = stations.value("of", 0);
    const int usable = stations.value("usable", 0);
    text += usable == 0 ? fmt::format("They are empty: none of the {} stations sends usable frames.\n", total)
                        : fmt::format("{} of {} stations send usable frames.\n", usable, total);
  }
  if (const json scada = status.value("scada", json()); scada.is_object()) {
    const auto stale = scada.value("stale_feeders", std::vector<std::string>{});
    text += stale.empty() ? "SCADA was"
                          : fmt::format("The switches may be out of date: SCADA is stale ({}), and was",
                                        fmt::join(stale, ", "));
    text += fmt::format(" last heard at {}.\n", scada.value("heard", ""));
  }
  std::set<std::string> advice;
  for (const json& node : status["nodes"]) {
    if (node.contains("advice") && advice.insert(node["advice"]).second)
      text += node.value("advice", "") + ".\n";
  }
  if (!status.value("upgraded", true)) text += "The upgrade is not finished: see `meridian upgrade`.\n";
  return text + describe_late_models(status.value("late_models", json::array()));
}

}  // namespace

std::string http_address(const site::Site& site, const site::NodeSpec& node) {
  const bool ipv6 = node.host.find(':') != std::string::npos;
  return fmt::format("{}://{}:{}/", site.trial ? "http" : "https", ipv6 ? "[" + node.host + "]" : node.host,
                     node.http_port);
}

bool excuse_gateways(const site::Site& site, std::vector<json>& answers) {
  std::map<CellId, int> ready, awaiting;
  for (std::size_t i = 0; i < answers.size(); ++i) {
    if (site.nodes[i].role != Role::estimator) continue;
    ready[site.nodes[i].cell] += answers[i].value("ready", false) ? 1 : 0;
    awaiting[site.nodes[i].cell] +=
        answers[i].value("awaits_a_station", false) || is_suspended(answers[i]) ? 1 : 0;
  }
  const auto is_majority = [](const auto& cell) { return 2 * cell.second > site::estimator_count; };
  if (!std::ranges::all_of(ready, is_majority) || std::ranges::none_of(awaiting, is_majority)) return false;
  for (json& answer : answers) {
    if (answer.value("takes_subscribers", false)) answer["ready"] = true;
  }
  return true;
}

bool gets_every_cell(const site::NodeSpec& node, const json& answer) {
  return node.role == Role::gateway && !node.relay && node.group == 0 && answer.value("ready", false);
}

namespace {

json describe_nodes(const site::Site& site, node::StatusLinks& links) {
  std::vector<json> answers = links.ask(site, site.nodes, 1s);
  const bool suspended = std::ranges::any_of(answers, is_suspended);
  json status{{"ready", false},
              {"awaits_a_station", excuse_gateways(site, answers) && !suspended},
              {"suspended", suspended},
              {"trial", site.trial},
              {"upgraded", site.release == site::Release::current},
              {"nodes", json::array()}};
  int best_gateway = -1;
  for (std::size_t i = 0; i < site.nodes.size(); ++i) {
    const json entry = describe_node(site, site.nodes[i], answers[i]);
    const bool serves = gets_every_cell(site.nodes[i], answers[i]);
    const int health = static_cast<int>(entry["up"].get<bool>()) + static_cast<int>(serves);
    if (site.nodes[i].role == Role::gateway && site.nodes[i].group == 0 && health > best_gateway) {
      best_gateway = health;
      status["ready"] = serves;
      status["stations"] = answers[i].value("stations_in_use", json());
      status["console"] = http_address(site, site.nodes[i]);
    }
    if (const json scada = answers[i].value("scada", json());
        scada.is_object() && scada.value("heard", "") > status.value("/scada/heard"_json_pointer, ""))
      status["scada"] = scada;
    status["nodes"].push_back(entry);
  }
  return status;
}

void add_cells(json& status, const std::vector<int>& buses_by_cell) {
  status["cells"] = describe_cells(buses_by_cell, status["nodes"]);
  status["ready"] = status["ready"] == true && std::ranges::all_of(status["cells"], [](const json& cell) {
                      return cell["ready"] == true;
                    });
}

void add_cells(json& status, const site::Site& site) {
  if (site.cell_count() > 1)
    add_cells(status,
              site::count_buses_by_cell(*site.ready_model_at(site.settings.rate.nearest(wall_clock()))));
}

}  // namespace

json gather_status(const site::Site& site, node::StatusLinks& links) {
  json status = describe_nodes(site, links);
  add_cells(status, site);
  return status;
}

json gather_current_status(changes::ChangeClient& change_client) {
  node::StatusLinks links(change_client.tls());
  json status = describe_nodes(*change_client.site(), links);
  const auto knows_more = [&](const json& node) {
    return node.value("/detail/site/changes"_json_pointer, std::size_t{0}) >
           change_client.site()->history->changes.size();
  };
  if (std::ranges::any_of(status["nodes"], knows_more)) {
    change_client.try_refresh();
    status = describe_nodes(*change_client.site(), links);
  }
  const bool knows_all = std::ranges::none_of(status["nodes"], knows_more);
  if (const site::Site& site = *change_client.site(); site::lacks_model(site)) {
    const json due = model_due(site, status["nodes"]);
    if (knows_all && due.is_object() && all_use_the_model_due(site, status["nodes"], due, wall_clock())) {
      if (site.cell_count() > 1) add_cells(status, due.value("buses_by_cell", std::vector<int>{}));
      status["late_models"] = json::array();
      return status;
    }
    change_client.load_model();
  }
  add_cells(status, *change_client.site());
  if (knows_all) status["late_models"] = late_models(*change_client.site(), status["nodes"], wall_clock());
  return status;
}

std::string format_status(const json& status) {
  constexpr std::string_view row = "{:<18} {:<18} {:<10} {:<8} {:>8}  {}\n";
  std::string text = fmt::format(row, "NODE", "MACHINE", "ZONE", "VERSION", "PID", "STATE");
  int up = 0;
  for (const json& node : status["nodes"]) {
    up += node["up"] ? 1 : 0;
    text += fmt::format(row, node.value("name", ""), node.value("machine", ""), node.value("zone", ""),
                        node["up"] ? node.value("version", "") : "-", node["up"] ? node["pid"].dump() : "-",
                        state_of(node));
  }
  return text + fmt::format("\n{} of {} nodes are up, and {}.\n{}Console: {}\n", up, status["nodes"].size(),
                            flow_of(status), remarks_on(status) + cells_summary(status),
                            status.value("console", ""));
}

}  // namespace meridian::operations
