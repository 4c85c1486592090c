#include "world/cluster/cluster.hpp"

#include <nlohmann/json.hpp>

#include "changes/keeper.hpp"
#include "changes/messages.hpp"
#include "concentrator/concentrator.hpp"
#include "gateway/gateway.hpp"
#include "grid/equipment/equipment.hpp"
#include "grid/synthetic/substations.hpp"
#include "replica/replica.hpp"
#include "site/cell_view.hpp"
#include "site/history/history.hpp"
#include "site/in_memory.hpp"
#include "store/store.hpp"
#include "world/cluster/tiny_grid.hpp"

namespace meridian::world {
namespace {

std::unique_ptr<node::Node> make_simulated_store(node::Host& host, site::SitePtr site) {
  return store::make_node_signing_by(testing::signing_as_store(host.self()), host, std::move(site));
}

constexpr int zones = 3;

void give_groups_their_own_nodes(site::Site& site) {
  auto store = std::ranges::find(site.nodes, Role::store, &site::NodeSpec::role);
  auto gateway = std::ranges::find(site.nodes, Role::gateway, &site::NodeSpec::role) + 2;
  site.shards.clear();
  for (site::GroupId id = 1; const site::Group& group : site.grouping.groups) {
    const auto first = std::exchange(store, store + std::ssize(group.shards));
    std::ranges::copy(site::make_shards({first, store}), std::back_inserter(site.shards));
    gateway++->group = id++;
  }
}

site::SitePtr make_site(std::uint64_t seed, const Layout& layout) {
  grid::Model model = make_ring(layout.stations);
  for (grid::Station& station : model.stations) station.paths = layout.paths;
  if (layout.edit_model) layout.edit_model(model);
  if (layout.substations) {
    for (grid::Bus& bus : model.network.buses) bus.substation = std::min(bus.substation, 2);
    grid::add_substations(model.network);
    const auto equipment = std::make_shared<grid::Equipment>(*model.network.equipment);
    equipment->switches.push_back({{"coupler", "coupler"}, 2, 3, grid::SwitchKind::breaker, false});
    model.network.equipment = equipment;
  }
  const site::Settings settings{.rate = {layout.frames_per_second},
                                .wait = layout.wait,
                                .hop = layout.between_zones + 2ms,
                                .deadline = layout.deadline,
                                .solver_threads = 1,
                                .retention = layout.retention,
                                .seed = seed};
  if (layout.cells == 1) {
    const auto site = std::make_shared<site::Site>(site::make_in_memory(
        model, settings,
        {.concentrators = layout.concentrators, .stores = layout.stores, .gateways = layout.gateways}));
    site->release = layout.release;
    if (layout.edit_site) layout.edit_site(*site);
    return site;
  }

  // Each cell has three concentrators and a shard of its own.
  const site::NodeCounts counts{.concentrators = 3 * layout.cells,
                                .stores = layout.stores * std::max(layout.groups, 1),
                                .cells = layout.cells,
                                .gateways = 2 + (layout.groups > 1 ? layout.groups : 0)};
  const site::Grouping grouping{even_groups(layout.groups, layout.cells, counts.stores)};
  std::vector<std::uint16_t> shards{site::ShardMap::unlisted};
  for (int index = 0; index < layout.stations; ++index) {
    const int arc = index * layout.cells / layout.stations;
    model.network.buses[index].cell = static_cast<CellId>(arc + 1);
    shards.push_back(layout.groups == 0
                         ? static_cast<std::uint16_t>(arc * layout.stores / layout.cells)
                         : grouping.groups[grouping.group_of(arc + 1) - 1].shards[arc % layout.stores]);
    for (int path = 0; path < 3; ++path)
      model.stations[index].concentrators.push_back(
          site::node_name(Role::concentrator, 3 * arc + (index + path) % 3 + 1));
  }
  const auto site = std::make_shared<site::Site>(site::make_in_memory(model, settings, counts));
  site->station_shards = std::move(shards);
  site->grouping = grouping;
  if (layout.groups > 1) give_groups_their_own_nodes(*site);
  site->outlets = site::find_outlets(*site);
  return site;
}

}  // namespace

std::vector<site::Group> even_groups(int count, int cells, int shards) {
  std::vector<site::Group> groups(count);
  for (int cell = 0; cell < cells && count > 0; ++cell)
    groups[cell * count / cells].cells.push_back(cell + 1);
  for (int shard = 0; shard < shards && count > 0; ++shard)
    groups[shard * count / shards].shards.push_back(shard);
  return groups;
}

Cluster::Cluster(std::uint64_t seed, const Layout& its_layout)
    : layout(its_layout), site(make_site(seed, layout)), world(seed), audit(world, site) {
  world.network.between_zones = layout.between_zones;
  world.on_send = [this](const SimulatedHost& from, node::Peer, ByteView message) {
    audit.on_send(from, message);
  };
  world.on_malformed = [this](const SimulatedHost& host, node::Peer from, const Malformed& error) {
    audit.violation("{} {} took {} {} for a liar: {}", to_string(host.peer().role), host.self(),
                    to_string(from.role), from.id, error.what());
  };

  for (const site::NodeSpec& node : site->nodes) hosts_[node.role].push_back(&add_machine(node));
  for (const grid::Station& station : site->model_at(0)->stations) {
    if (!station.address.empty()) continue;
    SimulatedHost& host = world.add({Role::station, station.id}, [this, seed](SimulatedHost& self) {
      auto made = std::make_unique<SimulatedStation>(self, site, audit);
      if (seed % 2 == 0 && !layout.always_chains) made->chain = SimulatedStation::Chain::none;
      return made;
    });
    host.lag = world.random().between(0us, layout.wait - layout.between_zones - 2ms);
    hosts_[Role::station].push_back(&host);
  }
  for (const SimulatedHost* gateway : with(Role::gateway)) {
    if (site->find_node(gateway->self())->group != 0) continue;
    SimulatedHost& host = world.add({Role::viewer, gateway->self()}, [this](SimulatedHost& self) {
      return std::make_unique<Watcher>(self, site, self.self(), audit);
    });
    host.zone = gateway->zone;
    hosts_[Role::viewer].push_back(&host);
  }
  for (SimulatedHost& host : world.hosts()) {
    is_node(host.peer().role) ? world.after(world.random().between(0ms, 200ms), [&host] { host.start(); })
                              : host.start();
  }
}

SimulatedHost& Cluster::add_machine(const site::NodeSpec& node) {
  const auto make_node = node.role == Role::concentrator ? concentrator::make_node
                         : node.role == Role::store      ? make_simulated_store
                         : node.role == Role::estimator  ? estimator::make_node
                                                         : gateway::make_node;
  SimulatedHost& host = world.add({node.role, node.id}, [=, this](SimulatedHost& self) {
    const auto other = other_bundles.find(self.self());
    const auto make_role = [&](node::Host& its_host, site::SitePtr its_site) {
      return node.role == Role::concentrator && layout.surround
                 ? concentrator::make_node_in(its_host, std::move(its_site), layout.surround(self))
                 : make_node(its_host, std::move(its_site));
    };
    return changes::make_node(self, other != other_bundles.end() ? other->second : site, make_role);
  });
  host.zone = node.id % zones;
  if (node.role == Role::estimator) {
    host.job_time = layout.solve_time;
    host.cores = 8;
  }
  return host;
}

Watcher& Cluster::watch_only(const std::vector<std::int32_t>& buses) {
  SimulatedHost& host = world.add({Role::viewer, static_cast<std::uint32_t>(500 + world.hosts().size())},
                                  [this, buses](SimulatedHost& self) {
                                    return std::make_unique<Watcher>(
                                        self, site, with(Role::gateway).front()->self(), audit, buses);
                                  });
  host.start();
  return dynamic_cast<Watcher&>(host.node());
}

std::vector<SimulatedHost*> Cluster::nodes() const {
  std::vector<SimulatedHost*> nodes;
  for (const auto& [role, hosts] : hosts_) {
    if (is_node(role)) nodes.insert(nodes.end(), hosts.begin(), hosts.end());
  }
  return nodes;
}

Watcher& Cluster::watcher(std::size_t gateway) const {
  return dynamic_cast<Watcher&>(with(Role::viewer).at(gateway)->node());
}

SimulatedStation& Cluster::station(std::size_t index) const {
  return dynamic_cast<SimulatedStation&>(with(Role::station).at(index)->node());
}

void Cluster::tell_node(SimulatedHost& host, Bytes message) {
  host.post([&host, message = std::move(message)](Instant now) {
    host.node().on_message(now, {Role::administrator, 99}, message);
  });
}

Bytes Cluster::submission_of(const std::vector<site::Action>& actions) {
  const site::Authorship by{
      changes_.size() + 1, world.now(), {Role::administrator, "admin"}, "admin", Role::administrator};
  return encode(changes::Submit{changes_.emplace_back(site::make_change(by, actions, nullptr))->record});
}

site::SitePtr Cluster::changed_site() const { return site::apply_changes(site, changes_, world.now()); }

void Cluster::change_site(SimulatedHost& host, const site::Action& action) {
  tell_node(host, submission_of({action}));
}

bool Cluster::is_ready(const SimulatedHost& host) {
  return host.responsive() && host.node().status(host.now()).at("ready").get<bool>();
}

bool Cluster::await_ready(Duration limit) {
  const std::vector<SimulatedHost*> all = nodes();
  for (const Instant end = world.now() + limit;; world.run_for(200ms)) {
    const auto laggard =
        std::ranges::find_if(all, [](const SimulatedHost* host) { return !is_ready(*host); });
    if (laggard == all.end()) return true;
    if (world.now() < end) continue;
    const SimulatedHost& host = **laggard;
    audit.violation("progress: {} is not ready after {} s: {}", name_of(host), to_seconds(limit),
                    host.running() ? host.node().status(host.now()).dump() : "down");
    return false;
  }
}

Slot Cluster::last_due() const {
  return site->settings.rate.at_or_before(world.now() - site->settings.deadline);
}

void Cluster::expect_first_records_in_time(std::size_t gateway, Slot from) {
  const auto& records = watcher(gateway).first_records;
  for (Slot slot = from; slot <= last_due(); ++slot) {
    const auto record = records.find(slot);
    if (record == records.end())
      return audit.violation("P5: gateway {} gave nothing for {}", gateway + 1, audit.name_of(slot));
    if (record->second.age > site->settings.deadline) {
      return audit.violation("P5: gateway {} answered for {} after {} ms: {}", gateway + 1,
                             audit.name_of(slot), to_milliseconds(record->second.age),
                             record->second.skip_reason.value_or("an estimate"));
    }
  }
}

void Cluster::expect_no_skips(std::size_t gateway, Slot from, const std::set<StationId>& excused) {
  expect_first_records_in_time(gateway, from);
  const auto& records = watcher(gateway).first_records;
  for (auto record = records.lower_bound(from); record != records.upper_bound(last_due()); ++record) {
    const std::string slot = audit.name_of(record->first);
    if (const auto& reason = record->second.skip_reason) {
      return audit.violation("gateway {} skipped {}: {}", gateway + 1, slot, *reason);
    }
    const Audit::Estimate& estimate = audit.estimates.at({record->first, 1});
    if (!std::ranges::includes(excused, estimate.absent)) {
      return audit.violation("{} solved {} without {} stations", estimate.estimator, slot,
                             estimate.absent.size());
    }
  }
}

}  // namespace meridian::world
