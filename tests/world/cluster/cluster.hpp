#pragma once

#include "archive/reader/reader.hpp"
#include "changes/messages.hpp"
#include "concentrator/surroundings.hpp"
#include "site/history/change.hpp"
#include "world/cluster/clients.hpp"

namespace meridian::world {

struct Layout {
  int frames_per_second = 10;
  Duration wait = 20ms;
  Duration deadline = 250ms;
  Duration between_zones = 100us;  // Nodes are dealt out over three zones.
  Duration solve_time = 4ms;
  int stations = 5;
  int paths = 2;
  int concentrators = 3;  // Of a site of one cell.
  int stores = 5;
  int gateways = 2;  // Of a site of one cell.
  Duration retention{0};
  site::Release release = site::Release::current;
  int cells = 1;   // Equal arcs of the ring. With its halo each lacks some stations if it has over 12.
  int groups = 0;  // Each has `stores` stores, and if there are several, a gateway.
  bool always_chains = false;  // Otherwise stations chain their signatures only on odd seeds.
  bool substations = false;    // The last switch is open, and between two buses.
  // For plain devices. A station that is given an address has no machine of its own.
  std::function<void(grid::Model&)> edit_model;
  std::function<concentrator::Surroundings(SimulatedHost&)> surround;
  std::function<void(site::Site&)> edit_site;  // Of one cell.
};

// Runs of cells and of shards, as even as can be.
std::vector<site::Group> even_groups(int count, int cells, int shards);

// Every role's real Node on simulated machines, with stations, and a subscriber at each gateway.
class Cluster {
 public:
  Cluster(std::uint64_t seed, const Layout& layout);

  // Stopped, with an empty disk.
  SimulatedHost& add_machine(const site::NodeSpec& node);

  // A subscriber of only these buses, at the first gateway.
  Watcher& watch_only(const std::vector<std::int32_t>& buses);

  [[nodiscard]] const std::vector<SimulatedHost*>& with(Role role) const { return hosts_.at(role); }
  [[nodiscard]] std::vector<SimulatedHost*> nodes() const;
  [[nodiscard]] Watcher& watcher(std::size_t gateway) const;
  [[nodiscard]] SimulatedStation& station(std::size_t index) const;
  [[nodiscard]] std::string name_of(const SimulatedHost& host) const {
    return site->find_node(host.self())->name;
  }
  [[nodiscard]] Slot present() const { return site->settings.rate.at_or_before(world.now()); }

  // As an administrator. Nothing comes of it if the node is down.
  static void tell_node(SimulatedHost& host, Bytes message);
  void change_site(SimulatedHost& host, const site::Action& action);
  // The same over a link to a store, running the world until the answer comes. Nothing if none does.
  std::optional<changes::Result> commit(SimulatedHost& store, const site::Action& action) {
    return commit_all(store, {action});
  }
  std::optional<changes::Result> commit_all(SimulatedHost& store, const std::vector<site::Action>& actions);
  // As an administrator, running the world until the answer comes. Throws Error if none does.
  Bytes ask(const SimulatedHost& store, ByteView message);
  [[nodiscard]] site::SitePtr changed_site() const;  // With every change that was submitted.
  archive::ArchiveReader reader();                   // Its calls run the world while they wait.

  [[nodiscard]] static bool is_ready(const SimulatedHost& host);
  // Runs until every node says that it is ready. Notes a violation if that takes longer than `limit`.
  bool await_ready(Duration limit);

  // These look at the slots from `from` up to those that may still be on their way.
  void expect_first_records_in_time(std::size_t gateway, Slot from);
  // Also that each estimate has every station, apart from `excused`.
  void expect_no_skips(std::size_t gateway, Slot from, const std::set<StationId>& excused = {});
  // Reads the archive as `export` does: every acknowledged frame once, nothing else but what was sent, and
  // no estimate unlike the one delivered. Every delivered estimate too, but before `estimates_from` a read
  // may instead say that it is incomplete. So may one of frames, if three stores may have crashed together.
  void expect_archive_whole(Slot estimates_from, bool may_have_had_a_break = false);

  Layout layout;
  site::SitePtr site;
  std::map<NodeId, site::SitePtr> other_bundles;  // What a node starts from, if not `site`.
  World world;
  Audit audit;

 private:
  [[nodiscard]] Slot last_due() const;
  Bytes submission_of(const std::vector<site::Action>& actions);

  std::map<Role, std::vector<SimulatedHost*>> hosts_;
  std::vector<site::ChangePtr> changes_;
};

}  // namespace meridian::world
