#include "operations/roster/cluster_watch.hpp"

#include <thread>

#include "node/status_links.hpp"

namespace meridian::operations {

using nlohmann::json;

namespace {

std::optional<Instant> time_told_by(const site::Site& site, const std::vector<site::NodeSpec>& nodes,
                                    const net::TlsPtr& tls) {
  const Duration asked_at = net::steady_clock();
  std::vector<Instant> times;
  for (const json& answer : node::query_status(site, nodes, tls)) {
    if (const auto time = parse_time(answer.value("cluster_clock", ""))) times.push_back(*time);
  }
  if (times.empty()) return std::nullopt;
  std::ranges::sort(times);
  return times[times.size() / 2] + (net::steady_clock() - asked_at);
}

}  // namespace

json ask(const changes::ChangeClient& change_client, const site::NodeSpec& node) {
  return node::query_status(*change_client.site(), {node}, change_client.tls()).front();
}

Instant cluster_time(const changes::ChangeClient& change_client) {
  const auto time = time_told_by(*change_client.site(), change_client.site()->nodes, change_client.tls());
  if (!time) throw Error("nothing was changed: no node tells the cluster's time");
  return *time;
}

Instant archive_time(const site::Site& site, const Credential& credential) {
  std::vector<site::NodeSpec> stores = site.nodes;
  std::erase_if(stores, [](const site::NodeSpec& node) { return node.role != Role::store; });
  return time_told_by(site, stores, std::make_shared<net::Tls>(credential)).value_or(wall_clock());
}

void wait_until_no(const std::function<site::Fault()>& objection, Duration patience) {
  const auto limit = std::chrono::steady_clock::now() + patience;
  while (const site::Fault fault = objection()) {
    if (std::chrono::steady_clock::now() > limit) throw Error("after {} s, {}", to_seconds(patience), *fault);
    std::this_thread::sleep_for(200ms);
  }
}

bool takes_no_writes(const changes::ChangeClient& change_client, const site::NodeSpec& node) {
  return node.role == Role::store && !ask(change_client, node).value("accepting", true);
}

bool is_full(const json& status) { return status.value("problem", "") == "the disk is full"; }

site::Fault objection_to_sparing(const changes::ChangeClient& change_client, const site::NodeSpec& node,
                                 bool ready) {
  std::vector<site::NodeSpec> others;
  for (const site::NodeSpec& other : change_client.site()->nodes) {
    if (other.role == node.role && other.cell == node.cell && other.id != node.id && !other.banned &&
        !other.draining)
      others.push_back(other);
  }
  // Acknowledgements lose nothing by the absence of a store that takes no writes, and another like it may be
  // unable to catch up until it too has been restarted.
  const bool is_idle = takes_no_writes(change_client, node);
  const std::vector<json> answers = node::query_status(*change_client.site(), others, change_client.tls());
  for (std::size_t i = 0; i < others.size(); ++i) {
    if (is_idle && !answers[i].value("accepting", true)) continue;
    // It gets room only once most stores have restarted with the shorter retention time.
    if (is_full(answers[i]) && !answers[i].value("may_delete", true)) continue;
    const char* trouble = answers[i].contains("error")                 ? "is down"
                          : ready && !answers[i].value("ready", false) ? "is not ready"
                          : !answers[i].value("caught_up", true)       ? "has not caught up"
                                                                       : nullptr;
    if (trouble != nullptr)
      return fmt::format("{} {}, so {} can't be spared", others[i].name, trouble, node.name);
  }
  return {};
}

void wait_until_spread(const changes::ChangeClient& change_client) {
  const site::Site& site = *change_client.site();
  wait_until_no(
      [&]() -> site::Fault {
        const std::vector<json> answers = node::query_status(site, site.nodes, change_client.tls(), 1s);
        for (std::size_t i = 0; i < answers.size(); ++i) {
          if (site.nodes[i].banned || !answers[i].contains("site")) continue;
          if (answers[i]["site"].value("changes", std::size_t{0}) >= site.history->changes.size()) continue;
          return fmt::format("{} is up but lacks the change, which is saved all the same",
                             site.nodes[i].name);
        }
        return {};
      },
      20s);
}

void require_same_at_nodes(const changes::ChangeClient& change_client, const char* key,
                           const std::string& fingerprint, const char* what) {
  const site::Site& site = *change_client.site();
  const std::vector<json> answers = node::query_status(site, site.nodes, change_client.tls());
  for (std::size_t i = 0; i < answers.size(); ++i) {
    const site::NodeSpec& node = site.nodes[i];
    if (node.banned || answers[i].value(key, fingerprint) == fingerprint) continue;
    throw Error("nothing was changed: {} holds {} than this folder: copy the bundle of {} over", node.name,
                what, node.machine);
  }
}

const site::NodeSpec& node_named(const site::Site& site, const std::string& name) {
  const site::NodeSpec* node = site.find_node(name);
  if (node == nullptr) throw Error("no node is named {}", name);
  return *node;
}

}  // namespace meridian::operations
