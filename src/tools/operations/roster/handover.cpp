#include "operations/roster/handover.hpp"

#include <algorithm>

#include "operations/access/bundles.hpp"
#include "operations/roster/rebalance.hpp"
#include "site/roster.hpp"

namespace meridian::operations {
namespace {

constexpr Duration handover_patience = 2min;
constexpr Duration patience_for_copying = 24h;

bool keeps_copy(const std::vector<NodeId>& stores, NodeId store) {
  return std::ranges::count(std::span(stores).first(site::copies), store) > 0;
}

// An estimate: a store's archive is taken to be divided evenly among the shards whose copies it keeps.
void require_room(const changes::ChangeClient& change_client, const std::vector<site::SetShard>& moves) {
  const site::Site& site = *change_client.site();
  std::map<NodeId, nlohmann::json> answers;
  const auto bytes_at = [&](NodeId store, const char* key, double unknown) {
    if (!answers.contains(store)) answers[store] = ask(change_client, *site.find_node(store));
    return answers[store].value(key, unknown);
  };
  std::map<NodeId, double> needed_bytes;
  for (const auto& [shard, stores] : moves) {
    const std::vector<NodeId>& before = site.shards[shard].stores;
    const NodeId giver =
        *std::ranges::find_if(before, [&](NodeId store) { return !keeps_copy(stores, store); });
    if (!keeps_copy(before, giver)) continue;
    const auto shares = std::ranges::count_if(
        site.shards, [&](const site::Shard& any) { return keeps_copy(any.stores, giver); });
    const NodeId taker =
        *std::ranges::find_if(stores, [&](NodeId store) { return !keeps_copy(before, store); });
    needed_bytes[taker] += bytes_at(giver, "sealed_bytes", 0) / static_cast<double>(shares);
  }
  for (const auto& [store, bytes] : needed_bytes) {
    if (const double room = bytes_at(store, "room_for_copies_bytes", bytes); room < bytes) {
      throw Error(
          "{} would have to take about {:.1f} MB, and has room for {:.1f} MB: make room, or add a store "
          "first",
          site.find_node(store)->name, bytes / 1e6, room / 1e6);
    }
  }
}

void commit_moves(changes::ChangeClient& change_client, const std::vector<site::SetShard>& moves,
                  const std::string& note) {
  change_client.commit({{moves.begin(), moves.end()}, note});
  refresh_bundles(*change_client.site());
}

// A newcomer that can't catch up would keep every later change of the roster waiting, that which makes room
// too. So its shards go back to the stores that had them.
void give_back_if_full(changes::ChangeClient& change_client, const std::set<std::uint32_t>& shards,
                       const std::string& note) {
  const site::SitePtr site = change_client.site();
  std::vector<site::SetShard> moves;
  std::string full;
  for (const std::uint32_t number : shards) {
    site::Shard shard = site->shards[number];
    if (!shard.handover) continue;
    const site::NodeSpec& newcomer = *site->find_node(shard.handover->to);
    if (!ask(change_client, newcomer).value("repair_lacks_room", false)) continue;
    std::ranges::replace(shard.stores, newcomer.id, shard.handover->from);
    moves.push_back({number, shard.stores});
    full = newcomer.name;
  }
  if (moves.empty()) return;
  commit_moves(change_client, moves, note);
  throw Error("{} ran out of room, and gave back what it was taking over: make room, or add a store first",
              full);
}

void await_copies(changes::ChangeClient& change_client, const std::set<std::uint32_t>& shards, NodeId except,
                  const std::string& note) {
  wait_until_spread(change_client);
  wait_until_no(
      [&] {
        site::Fault lack = lack_of_copies(change_client, except);
        if (lack) give_back_if_full(change_client, shards, note);
        return lack;
      },
      patience_for_copying);
}

using Statuses = std::map<NodeId, nlohmann::json>;

Statuses statuses_of_stores(const changes::ChangeClient& change_client, NodeId except) {
  Statuses statuses;
  for (const NodeId id : change_client.site()->nodes_with(Role::store)) {
    if (id != except) statuses[id] = ask(change_client, *change_client.site()->find_node(id));
  }
  return statuses;
}

site::Fault lack_among(const changes::ChangeClient& change_client, const Statuses& statuses,
                       bool awaits_repair) {
  for (const auto& [id, status] : statuses) {
    // Waiting can't bring back what is damaged in every copy.
    const bool repaired = status.value("three_copies", false) || status.value("repair_done", false);
    // What it says of other shards than these is worth nothing.
    const bool is_current = status.contains("site") && status["site"].value("changes", std::size_t{0}) >=
                                                           change_client.site()->history->changes.size();
    if (!status.value("caught_up", false) || (awaits_repair && !repaired) || !is_current) {
      return fmt::format("{} is down, or doesn't yet vouch for three copies of the archive",
                         change_client.site()->find_node(id)->name);
    }
  }
  return {};
}

}  // namespace

site::Fault lack_of_copies(const changes::ChangeClient& change_client, NodeId except) {
  return lack_among(change_client, statuses_of_stores(change_client, except), true);
}

// Stores that have all caught up have three copies of what was saved, and a newcomer takes no copy away. What
// full ones can't merge is only their parts of the last windows, for which they need the newcomer's room.
site::Fault objection_to_another_store(const changes::ChangeClient& change_client) {
  const Statuses statuses = statuses_of_stores(change_client, 0);
  return lack_among(change_client, statuses, std::ranges::none_of(statuses, [](const auto& store) {
                      return store.second.value("repair_lacks_room", false);
                    }));
}

void relieve_store(changes::ChangeClient& change_client, const site::NodeSpec& store, const std::string& note,
                   const Progress& progress) {
  if (const std::vector<site::SetShard> moves = shards_without(*change_client.site(), store);
      !moves.empty()) {
    require_room(change_client, moves);
    wait_until_no([&] { return lack_of_copies(change_client, store.id); }, handover_patience);
    commit_moves(change_client, moves, note);
  }
  progress(fmt::format("{} stays until the others have three copies without it ...", store.name));
  std::set<std::uint32_t> shards;
  for (std::uint32_t shard = 0; shard < change_client.site()->shards.size(); ++shard) {
    if (change_client.site()->shards[shard].handover.value_or(site::Handover{}).from == store.id)
      shards.insert(shard);
  }
  await_copies(change_client, shards, store.id, note);
}

void spread_shards(changes::ChangeClient& change_client, const std::string& note, const Progress& progress) {
  for (std::vector<site::SetShard> moves; !(moves = shards_spread(*change_client.site())).empty();) {
    require_room(change_client, moves);
    wait_until_no([&] { return lack_of_copies(change_client); }, handover_patience);
    std::set<std::uint32_t> shards;
    for (const auto& [shard, stores] : moves) {
      if (!std::ranges::is_permutation(stores, change_client.site()->shards[shard].stores))
        shards.insert(shard);
    }
    commit_moves(change_client, moves, note);
    progress(
        fmt::format("copying {} of the {} shards ...", moves.size(), change_client.site()->shards.size()));
    await_copies(change_client, shards, 0, note);
  }
}

}  // namespace meridian::operations
