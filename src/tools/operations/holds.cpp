#include "operations/holds.hpp"

#include <fmt/format.h>

#include "operations/roster/cluster_watch.hpp"

namespace meridian::operations {

void set_hold(changes::ChangeClient& change_client, const site::Hold& hold, const std::string& note) {
  change_client.commit({{site::SetHold{hold}}, note});
  const site::Site& site = *change_client.site();
  const Duration retention = site.settings.retention;
  if (retention > 0s && site.settings.rate.time_of(hold.from_slot) < wall_clock() - retention) {
    fmt::print(
        stderr,
        "Note: its start is past the retention time, and a hold brings nothing back. `meridian export` "
        "says whether any of it has been deleted.\n");
  }
}

void release_hold(changes::ChangeClient& change_client, const std::string& name, const std::string& id,
                  bool all, const std::string& note) {
  const site::Site& site = *change_client.site();
  changes::Draft draft{.note = note};
  std::map<std::string, std::string> ids_by_span;
  for (const site::Hold& hold : site.holds) {
    if (hold.name != name || !to_hex(hold.change).starts_with(id)) continue;
    ids_by_span[site::describe(site::SetHold{hold}, site.settings.rate)] +=
        site::abbreviate(hold.change) + " ";
    draft.actions.emplace_back(site::ReleaseSpan{name, hold.change});
  }
  if (draft.actions.empty())
    throw Error("nothing was changed: no hold is named {}{}", name, id.empty() ? "" : " with that id");
  if (ids_by_span.size() > 1 && !all) {
    std::string lines;
    for (const auto& [span, ids] : ids_by_span) lines += fmt::format("\n  {} {}", ids, span);
    throw Error("nothing was changed: {} spans have that name. Give the --id of one, or --all:{}",
                ids_by_span.size(), lines);
  }
  change_client.commit(draft);
}

void set_retention(changes::ChangeClient& change_client, const std::vector<site::Action>& times,
                   const std::string& note) {
  change_client.commit({times, note});
  const site::Site& site = *change_client.site();
  const Duration retention = site.settings.retention;
  for (const NodeId id : site.nodes_with(Role::store)) {
    const site::NodeSpec& store = *site.find_node(id);
    const double kept_s = ask(change_client, store).value("retention_s", to_seconds(retention));
    if (kept_s == to_seconds(retention)) continue;
    fmt::print(
        stderr,
        "Note: {} goes by retention_s = {}. If its meridian.toml differs from this folder's, copy its bundle "
        "over, restart it, and run this again.\n",
        store.name, kept_s);
  }
}

}  // namespace meridian::operations
