#pragma once

#include <filesystem>
#include <functional>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/identity.hpp"
#include "base/time.hpp"
#include "grid/model.hpp"
#include "site/release.hpp"
#include "site/revoked_serials.hpp"
#include "site/timetable.hpp"

namespace meridian::site {

using GroupId = std::uint16_t;  // From 1.

struct NodeSpec {
  NodeId id = 0;
  std::string name;  // "store-3"
  Role role{};
  std::string machine;
  std::string zone;  // The data centre.
  std::string host;
  std::uint16_t link_port = 0;    // Mutual TLS, for nodes, stations, subscribers and tools. Also as UDP.
  std::uint16_t http_port = 0;    // Metrics; on a gateway also the console and the HTTP interface.
  std::uint16_t c37118_port = 0;  // Concentrators: for plain devices that send unasked.
  CellId cell = 1;                // Estimators: the cell that it solves.
  bool relay = false;             // Gateways: takes its estimates from other gateways.
  bool draining = false;          // Concentrators: sends its stations elsewhere.
  bool banned = false;            // Concentrators: no node listens to it.
  GroupId group = 0;              // Gateways: the group whose cells it serves. 0: the whole grid.
};

// One store has taken another's place in a shard.
struct Handover {
  NodeId from = 0;
  NodeId to = 0;
  bool operator==(const Handover&) const = default;
};

// Five stores on five machines, most preferred first.
struct Shard {
  std::vector<NodeId> stores;
  // The latest, while the store that left is still of the site. Until the newcomer has caught up, that one
  // may hold the third copy of anything. It follows from the site's changes, and isn't stored.
  std::optional<Handover> handover{};
};

// A few neighbouring cells, and the shards that keep their data: see groups.hpp.
struct Group {
  std::vector<CellId> cells;  // As it was founded. cells_of() adds those that came later.
  std::vector<std::uint16_t> shards;
  bool operator==(const Group&) const = default;
};

struct Grouping {
  std::vector<Group> groups;  // None on a site that began as one cell, or before release 0.4.
  Slot from_slot = 0;         // Earlier estimates go round all the shards.
  bool is_apart = true;       // Links stay within the groups. False while a site moves to them.
  bool operator==(const Grouping&) const = default;

  // 0 if there are no groups. A cell's group never changes, and cells that are added go round the groups.
  [[nodiscard]] GroupId group_of(CellId cell) const;
  [[nodiscard]] bool keeps_links_apart() const { return is_apart && groups.size() > 1; }
};

// Which shard keeps each station's frames. That never changes.
struct ShardMap {
  static constexpr std::uint16_t unlisted = std::numeric_limits<std::uint16_t>::max();

  // `listed` is by station id.
  static std::size_t shard_of(StationId station, const std::vector<std::uint16_t>& listed,
                              std::size_t count) {
    return station < listed.size() && listed[station] != unlisted ? listed[station] : station % count;
  }
  [[nodiscard]] std::size_t shard_of(StationId station) const { return shard_of(station, listed, count); }

  std::size_t count = 1;
  std::vector<std::uint16_t> listed{};
  Grouping grouping{};  // For estimates: see archive/shards.hpp.
};

// What a concentrator's stations need, each ascending.
struct Outlets {
  std::vector<CellId> cells;
  std::vector<std::uint16_t> shards;
};

struct StationKey {
  StationId station = 0;
  std::uint16_t key_id = 0;
  Bytes public_key;    // Empty for a MAC key, which is derived from the estimators' secret.
  Slot from_slot = 0;  // It proves frames stamped from here
  Slot until_slot = std::numeric_limits<Slot>::max();  // up to but not including here.
};

// Stores keep this span past the retention time.
struct Hold {
  std::string name;
  Slot from_slot = 0;
  Slot until_slot = 0;
  Digest change{};  // That set it.
};

struct Settings {
  SlotRate rate;
  Duration wait = 80ms;       // W.
  Duration hop = 2ms;         // Allowance from a concentrator to an estimator.
  Duration deadline = 250ms;  // P5.
  double model_error = 0.02;
  int solver_threads = 0;            // 0: chosen from the machine's cores.
  Duration retention{0};             // 0: nothing is ever deleted.
  std::uint64_t disk_cap_bytes = 0;  // For each store. 0: the whole disk.
  std::uint64_t seed = 1;            // Of the simulated world; no node reads it.
  // Only a change sets these. Without one they go by `retention`: see retention.hpp.
  std::optional<Duration> estimate_retention{}, summary_retention{};
};

// How long to look for a model that an estimate names without its lineage.
enum class Search : std::uint8_t { quick, thorough };

struct History;
struct Secrets;

// An immutable view of one cluster's configuration, with every change so far applied.
struct Site {
  std::filesystem::path folder;
  std::filesystem::path data_root;  // Holds the nodes' data folders. Empty: "data" in the site's folder.
  bool trial = false;               // All nodes on one machine, on loopback.
  Settings settings;
  Release release = Release::current;  // The oldest whose nodes may still be running.
  std::vector<NodeSpec> nodes;
  std::vector<Shard> shards;  // Their number never changes.
  Grouping grouping;
  Timetable models;
  std::vector<StationKey> station_keys;  // By station, then key id.
  RevokedSerials revoked_serials;
  std::vector<Hold> holds;
  std::optional<Duration> longest_retention;  // At a store: see retention.hpp.
  // By station id. A large site keeps each region in one shard, so that a concentrator writes to only a few.
  std::vector<std::uint16_t> station_shards;
  std::map<NodeId, Outlets> outlets;       // By concentrator. Empty if each has every cell and shard.
  std::shared_ptr<const History> history;  // Null in a site put together in code.
  std::shared_ptr<const Secrets> secrets;  // Only in a site that has no folder.

  // Whether nodes may send the messages and write the formats that came with that release. They always
  // accept them.
  [[nodiscard]] bool allows(Release since) const { return release >= since; }

  [[nodiscard]] const NodeSpec* find_node(NodeId id) const {
    if (id >= 1 && id <= nodes.size() && nodes[id - 1].id == id) return &nodes[id - 1];
    for (const NodeSpec& node : nodes) {
      if (node.id == id) return &node;
    }
    return nullptr;
  }
  [[nodiscard]] const NodeSpec* find_node(std::string_view name) const {
    for (const NodeSpec& node : nodes) {
      if (node.name == name) return &node;
    }
    return nullptr;
  }
  [[nodiscard]] std::vector<NodeId> nodes_with(Role role) const {
    std::vector<NodeId> ids;
    for (const NodeSpec& node : nodes) {
      if (node.role == role) ids.push_back(node.id);
    }
    return ids;
  }
  [[nodiscard]] CellId cell_count() const;  // The highest cell that has estimators.
  [[nodiscard]] std::vector<NodeId> estimators_of(CellId cell) const;
  [[nodiscard]] bool feeds(NodeId concentrator, CellId cell) const;
  // Whether the node has any use for the shard. Only a concentrator or an estimator may have none.
  [[nodiscard]] bool uses_shard(NodeId node, std::size_t shard) const;

  // A model older than `models` is built afresh, which takes milliseconds: too long for a gateway's or a
  // replica's own thread.
  [[nodiscard]] grid::ModelPtr model_at(Slot slot) const;
  // The nearest of `models`, at no cost.
  [[nodiscard]] const grid::ModelPtr& ready_model_at(Slot slot) const {
    return models.from(slot).front().model;
  }
  [[nodiscard]] const grid::ModelPtr& ready_model_at(Instant time) const {
    return ready_model_at(slot_at(time));
  }
  [[nodiscard]] Slot slot_at(Instant time) const { return settings.rate.at_or_before(time); }
  // Whether some model that is in force from `first` to `last` passes the test, which must not depend on
  // switches or taps. It tries the oldest first, and may unpack each of them.
  [[nodiscard]] bool any_model_between(Slot first, Slot last,
                                       const std::function<bool(const grid::Model&)>& test) const;
  // Null if there is none. With only a hash, it looks among those that are built. With the slot at which an
  // estimate used it, and that estimate's lineage if it has one, it may build many.
  [[nodiscard]] grid::ModelPtr find_model(const Digest& hash, std::optional<Slot> used_at = {},
                                          const Digest& lineage = {}, Search search = Search::quick) const;
  [[nodiscard]] std::size_t shard_of(StationId station) const {
    return ShardMap::shard_of(station, station_shards, shards.size());
  }
  [[nodiscard]] ShardMap shard_map() const { return {shards.size(), station_shards, grouping}; }

  [[nodiscard]] std::filesystem::path data_folder(const NodeSpec& node) const {
    return folder / (data_root.empty() ? "data" : data_root) / node.name;
  }
  // `holder` is a node's name, "station-12", or a user's name.
  [[nodiscard]] Credential credential_of(const std::string& holder) const {
    return {folder / "credentials" / "authority.crt", folder / "credentials" / (holder + ".pem")};
  }
};

using SitePtr = std::shared_ptr<const Site>;

// Throws Error, naming the file, line and cause.
SitePtr load_site(const std::filesystem::path& folder);

// For commands: also says on standard error if the site is only for trials.
SitePtr open_site(const std::filesystem::path& folder);
// The same for running one node. A concentrator gets models that have nothing but their stations, which
// saves it most of its memory.
SitePtr open_site_for_node(const std::filesystem::path& folder, const std::string& name);
void mention_trial(const Site& site);

// The credential that commands use: the one that $MERIDIAN_USER names, or else the site's default user's.
Credential user_credential(const Site& site);

}  // namespace meridian::site
