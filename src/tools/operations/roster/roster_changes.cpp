#include "operations/roster/roster_changes.hpp"

#include <algorithm>
#include <sstream>
#include <thread>

#include "node/session.hpp"
#include "node/status_links.hpp"
#include "operations/access/access.hpp"
#include "operations/access/bundles.hpp"
#include "operations/models/model_changes.hpp"
#include "operations/roster/handover.hpp"
#include "operations/roster/rebalance.hpp"
#include "operations/setup/free_ports.hpp"
#include "operations/setup/machines.hpp"
#include "operations/status.hpp"
#include "site/history/restarts.hpp"

namespace meridian::operations {
namespace {

constexpr Duration roster_patience = 2min;

// Names are never used twice, so that an old credential can't pass for a new node's.
std::string next_name(const site::Site& site, Role role) {
  std::set<std::string> used;
  for (const site::NodeSpec& node : site.history->origin->nodes) used.insert(node.name);
  for (const site::NoteCertificate& noted : site.history->certificates) used.insert(noted.holder.name);
  for (const site::NodeSpec& node : site.nodes) used.insert(node.name);
  int number = 1;
  while (used.contains(site::node_name(role, number))) ++number;
  return site::node_name(role, number);
}

site::NodeSpec place_new_node(const site::Site& site, Role role, const Place& place) {
  site::NodeSpec node{
      .id = static_cast<NodeId>(std::max(site.history->last_node_id, site.nodes.back().id) + 1),
      .name = next_name(site, role),
      .role = role};
  if (place.machine.empty() && !site.trial) throw Error("say which machine the node is on, with --machine");
  node.machine = place.machine.empty() ? node.name : place.machine;
  node.host = site.trial ? "127.0.0.1" : "";
  node.zone = "main";
  int port = default_first_port;
  for (const site::NodeSpec& other : site.nodes) {
    if (other.machine != node.machine) continue;
    node.host = other.host;
    node.zone = other.zone;
    port = std::max({port, other.link_port + 1, other.http_port + 1, other.c37118_port + 1});
  }
  if (!place.host.empty()) node.host = place.host;
  if (!place.zone.empty()) node.zone = place.zone;
  if (node.host.empty()) throw Error("the machine {} is new, so give its --host", node.machine);
  port = place.first_port.value_or(port);
  assign_ports(node, [&] { return static_cast<std::uint16_t>(port++); });
  if (site.trial && !place.first_port) assign_free_ports({&node, 1});
  if (const auto fault = site::fault_in(node, site)) throw Error("{}", *fault);
  return node;
}

void take_off_paths(changes::ChangeClient& change_client, const site::NodeSpec& node, bool force,
                    const std::string& note, const Progress& progress) {
  site::Site without = *change_client.site();
  std::erase_if(without.nodes, [&](const site::NodeSpec& other) { return other.id == node.id; });
  if (const auto fault = site::fault_in_layout(without)) throw Error("{}", *fault);
  const auto apply = [&](grid::Model& model) {
    for (grid::Station& station : model.stations) std::erase(station.concentrators, node.name);
    assign_paths(model, without, true);
  };
  const Slot from_slot =
      edit_models(change_client, {"without-" + node.name, apply, &without, staging_notice, force},
                  {{site::SetDraining{node.name, true}}, note});
  progress(fmt::format("draining {}", node.name));
  std::this_thread::sleep_until(without.settings.rate.time_of(from_slot) + 1s);
}

// `before` is the site in which the node still had its place and its certificate.
void tell_to_exit(const site::Site& before, const std::string& name, const net::TlsPtr& tls) {
  try {
    node::Session session(before, node_named(before, name), tls);
    session.send(changes::RetireRequest{});
    session.receive();      // Until it closes the link, so that the request isn't lost with ours.
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch)
    // It has gone, now or earlier. If it is only out of reach, no node listens to it any more.
  }
}

// Nodes that stand in for each other.
using Group = std::pair<Role, CellId>;

// One in which no node is ready has nothing to keep going, and a restart needn't make it ready.
std::set<Group> groups_at_work(const changes::ChangeClient& change_client) {
  const site::Site& site = *change_client.site();
  const std::vector<nlohmann::json> answers = node::query_status(site, site.nodes, change_client.tls());
  std::set<Group> groups;
  for (std::size_t i = 0; i < answers.size(); ++i) {
    const site::NodeSpec& node = site.nodes[i];
    if (!node.relay && answers[i].value("ready", false)) groups.emplace(node.role, node.cell);
  }
  return groups;
}

// Waits for a concentrator to part with its plain devices' frames. Silence says nothing of those: one that is
// only restarting or paused may hold their last copies. But a dead machine must stay removable, so each
// silence is waited out only for a while.
class PlainFramesWatch {
 public:
  static constexpr std::chrono::seconds return_time_max{15};

  PlainFramesWatch(const changes::ChangeClient& change_client, const site::NodeSpec& node,
                   std::function<void()> on_silence)
      : change_client_(change_client), node_(node), on_silence_(std::move(on_silence)) {
    const site::Site& site = *change_client.site();
    const auto is_plain = [](const grid::Station& station) { return !station.address.empty(); };
    may_have_frames_ = std::ranges::any_of(site.model_at(site.slot_at(wall_clock()))->stations, is_plain);
  }

  void await_answer() {
    if (!node_.banned && may_have_frames_) ask_patiently();
  }

  // Until one status says none of `states`, or the node is given up. They are "holding" for frames that wait
  // for a configuration or are still read after a move, "releasing" for those that are only in its memory,
  // and "spooling" for those on its disk.
  void wait_while(std::initializer_list<const char*> states) {
    constexpr Duration release_time_max = 5min;
    if (node_.banned) return;  // No store takes them.
    wait_until_no(
        [&]() -> site::Fault {
          const nlohmann::json status = ask_patiently();
          if (std::ranges::none_of(states, [&](const char* state) { return status.value(state, false); }))
            return {};
          may_have_frames_ = true;
          return fmt::format("{} has frames of plain devices that the stores have yet to take", node_.name);
        },
        release_time_max);
  }

  [[nodiscard]] bool has_given_up() const { return has_given_up_; }

 private:
  nlohmann::json ask_patiently() {
    nlohmann::json status = ask(change_client_, node_);
    if (!may_have_frames_) return status;
    if (status.contains("error") && !has_given_up_) {
      on_silence_();
      const auto end = std::chrono::steady_clock::now() + return_time_max;
      while (status.contains("error") && std::chrono::steady_clock::now() < end) {
        std::this_thread::sleep_for(250ms);
        status = ask(change_client_, node_);
      }
    }
    has_given_up_ = status.contains("error");
    return status;
  }

  const changes::ChangeClient& change_client_;
  const site::NodeSpec& node_;
  std::function<void()> on_silence_;
  bool may_have_frames_ = false;
  bool has_given_up_ = false;  // On the present silence.
};

void restart_one(changes::ChangeClient& change_client, const site::NodeSpec& node, bool flowing) {
  const std::string started = ask(change_client, node).value("started", "");
  const bool was_full =
      takes_no_writes(change_client, node);  // It may get room only once others have restarted too.
  node::Session session(*change_client.site(), node, change_client.tls());
  session.send(changes::RestartRequest{});
  wait_until_no(
      [&]() -> site::Fault {
        const nlohmann::json status = ask(change_client, node);
        const bool idle = !flowing || node.banned || node.draining || (was_full && is_full(status));
        if (status.value("started", started) != started && (idle || status.value("ready", false))) return {};
        return fmt::format("{} is not back at work, and no other node was touched since", node.name);
      },
      roster_patience);
}

}  // namespace

site::NodeSpec add_node(changes::ChangeClient& change_client, Role role, const Place& place,
                        const std::string& note) {
  if (!is_node(role) || role == Role::estimator) {
    throw Error("a concentrator, store or gateway can be added; estimators come {} at a time, as a cell",
                site::estimator_count);
  }
  site::NodeSpec node = place_new_node(*change_client.site(), role, place);
  site::Site with = *change_client.site();
  with.nodes.push_back(node);
  changes::Draft draft{{site::PutNode{node}}, note};
  if (place.group > with.grouping.groups.size()) throw Error("the site has no group {}", place.group);
  if (place.group != 0 && role == Role::concentrator)
    throw Error("a concentrator takes no --group: it joins the cell that needs it most");
  if (place.group != 0 && role == Role::gateway)
    draft.actions.emplace_back(site::JoinGroup{node.id, place.group});
  issue_into(draft, with, {applicant_for(node)});
  if (role == Role::store) {
    wait_until_no([&] { return objection_to_another_store(change_client); }, 30s);
    const std::vector<site::SetShard> shards = shards_with(with, node, place.group);
    if (shards.empty()) throw Error("every shard already has a store on {}", node.machine);
    draft.actions.insert(draft.actions.end(), shards.begin(), shards.end());
  }
  if (role == Role::concentrator) {
    const auto apply = [&](grid::Model& model) { add_to_paths(model, with, node); };
    edit_models(change_client, {"with-" + node.name, apply, &with}, draft);
  } else {
    change_client.commit(draft);
    refresh_bundles(*change_client.site());
  }
  return node;
}

std::vector<site::NodeSpec> add_cell(changes::ChangeClient& change_client,
                                     const std::vector<std::string>& machines, const std::string& note) {
  if (machines.size() != site::estimator_count && !(machines.empty() && change_client.site()->trial))
    throw Error("name the cell's {} machines, with --machines", site::estimator_count);
  site::Site with = *change_client.site();
  const auto cell = static_cast<CellId>(with.cell_count() + 1);
  changes::Draft draft{.note = note};
  std::vector<site::NodeSpec> nodes;
  std::vector<Applicant> applicants;
  for (int i = 0; i < site::estimator_count; ++i) {
    Place place;
    std::istringstream parts(machines.empty() ? "" : machines[i]);
    for (std::string* part : {&place.machine, &place.host, &place.zone}) std::getline(parts, *part, '=');
    site::NodeSpec& node = nodes.emplace_back(place_new_node(with, Role::estimator, place));
    node.cell = cell;
    with.nodes.push_back(node);
    draft.actions.insert(draft.actions.end(), {site::PutNode{node}, site::JoinCell{node.id, cell}});
    applicants.push_back(applicant_for(node));
  }
  if (const auto fault = site::fault_in_layout(with)) throw Error("{}", *fault);
  issue_into(draft, with, applicants);
  change_client.commit(draft);
  refresh_bundles(*change_client.site());
  return nodes;
}

void remove_node(changes::ChangeClient& change_client, const std::string& name, bool force,
                 const std::string& note, const Progress& progress) {
  const site::SitePtr before = change_client.site();
  const site::NodeSpec node = node_named(*before, name);
  if (node.role == Role::concentrator) {
    PlainFramesWatch watch(change_client, node, [&] {
      progress(fmt::format(
          "{} doesn't answer. Once it is removed, any frames of plain devices that wait on its disk "
          "reach the archive only by `meridian roster salvage`. "
          "It has {} s to come back; interrupt this to give it longer",
          name, PlainFramesWatch::return_time_max.count()));
    });
    watch.await_answer();
    take_off_paths(change_client, node, force, note, progress);
    watch.wait_while({"holding", "releasing", "spooling"});
  }
  if (node.role == Role::store) relieve_store(change_client, node, note, progress);
  changes::Draft draft{revocations_for(*change_client.site(), name), note};
  draft.actions.emplace_back(site::RemoveNode{name});
  change_client.commit(draft);
  tell_to_exit(*before, name, change_client.tls());
  refresh_bundles(*change_client.site());
}

std::vector<site::NodeSpec> replace_machine(changes::ChangeClient& change_client, const Place& place,
                                            bool force, const std::string& note) {
  const site::SitePtr site = change_client.site();
  std::vector<site::NodeSpec> nodes;
  std::ranges::copy_if(site->nodes, std::back_inserter(nodes),
                       [&](const auto& node) { return node.machine == place.machine; });
  if (nodes.empty()) throw Error("no node is on a machine named {}", place.machine);
  const auto answers = node::query_status(*site, nodes, change_client.tls());
  changes::Draft draft{.note = note};
  std::vector<Applicant> applicants;
  int port = place.first_port.value_or(0);
  if (site->trial) assign_free_ports(nodes);
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    site::NodeSpec& node = nodes[i];
    if (!force && !answers[i].contains("error"))
      throw Error("{} still answers: stop it first, or use --force", node.name);
    if (!place.host.empty()) node.host = place.host;
    if (!place.zone.empty()) node.zone = place.zone;
    if (const auto fault = site::fault_in_host(node.host)) throw Error("{}", *fault);
    if (place.first_port) assign_ports(node, [&] { return static_cast<std::uint16_t>(port++); });
    std::ranges::move(revocations_for(*site, node.name), std::back_inserter(draft.actions));
    draft.actions.emplace_back(site::PutNode{node});
    applicants.push_back(applicant_for(node));
  }
  issue_into(draft, *site, applicants);
  change_client.commit(draft);
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    // At the same address, the one that answers next may be the replacement.
    const site::NodeSpec& old = *site->find_node(nodes[i].id);
    const bool moved = old.host != nodes[i].host || old.link_port != nodes[i].link_port;
    if (moved && !answers[i].contains("error")) tell_to_exit(*site, old.name, change_client.tls());
  }
  refresh_bundles(*change_client.site());
  return nodes;
}

void restart_nodes(changes::ChangeClient& change_client, const std::vector<std::string>& names,
                   Duration pause, const std::string& note, const Progress& progress) {
  std::vector<site::NodeSpec> nodes =
      names.empty() ? change_client.site()->nodes : std::vector<site::NodeSpec>{};
  for (const std::string& name : names) nodes.push_back(node_named(*change_client.site(), name));
  changes::Draft record{.note = note};
  for (const site::NodeSpec& node : nodes) record.actions.emplace_back(site::NoteRestart{node.name});
  for (const site::NodeSpec& node : change_client.site()->nodes) {
    if (site::is_drained_for_restart(*change_client.site(), node.name))
      record.actions.emplace_back(site::SetDraining{node.name, false});
  }
  change_client.commit(record);
  const std::set<Group> at_work = groups_at_work(change_client);
  for (auto next = nodes.begin(); next != nodes.end(); ++next) {
    site::NodeSpec& node = *next;
    const auto objection = [&] {
      // Full stores go first: the restart may be what gives them room, and the others wait for that.
      const auto is_idle = [&](const site::NodeSpec& other) { return takes_no_writes(change_client, other); };
      if (const auto full = std::find_if(next, nodes.end(), is_idle); full != nodes.end())
        std::rotate(next, full, full + 1);
      return objection_to_sparing(change_client, node, at_work.contains({node.role, node.cell}));
    };
    wait_until_no(objection, roster_patience);
    change_client.refresh();
    node = node_named(*change_client.site(), node.name);
    // Left to find it gone, its stations would all dial their spares in the same instant.
    const bool drain = node.role == Role::concentrator && !node.draining && !node.banned;
    if (drain) {
      change_client.commit(
          {{site::NoteRestart{node.name}, site::SetDraining{node.name, node.draining = true}}, note});
      std::this_thread::sleep_for(pause);
    }
    if (node.role == Role::concentrator) {
      PlainFramesWatch watch(change_client, node,
                             [&] { progress("waiting for " + node.name + " to answer"); });
      watch.wait_while({"releasing"});
      if (watch.has_given_up()) throw Error("{} doesn't answer, so it wasn't restarted", node.name);
    }
    restart_one(change_client, node, at_work.contains({node.role, node.cell}));
    if (drain) change_client.refresh();
    if (site::is_drained_for_restart(*change_client.site(), node.name))
      change_client.commit({{site::SetDraining{node.name, false}}, note});
    progress(fmt::format("{} is back", node.name));
    // Only a standby's memory has the estimates that the first gateway has missed. It reads them 5 s later.
    constexpr Duration takeover_time = 8s;
    const auto watches = [](const site::NodeSpec& one) {
      return one.role == Role::gateway && !one.relay && one.group == 0;
    };
    const bool awaits_standby = watches(node) && std::any_of(next + 1, nodes.end(), watches) &&
                                std::ranges::find_if(change_client.site()->nodes, watches)->name == node.name;
    std::this_thread::sleep_for(awaits_standby ? std::max(pause, takeover_time) : pause);
  }
}

}  // namespace meridian::operations
