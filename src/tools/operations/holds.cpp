#include "operations/holds.hpp"

#include <fmt/format.h>

#include "changes/quorum.hpp"
#include "node/session.hpp"
#include "operations/cluster_watch.hpp"

namespace meridian::operations {
namespace {

constexpr Duration hold_patience = 20s;

std::set<NodeId> stores_holding(const changes::Desk& desk, const Digest& change) {
  const site::Site& site = *desk.site();
  std::set<NodeId> holders;
  for (const NodeId store : site.nodes_with(Role::store)) {
    try {
      node::Session session(site, *site.find_node(store), desk.tls());
      session.send(changes::ListRequest{});
      if (std::ranges::count(decode<changes::Holdings>(session.receive()).saved, change) > 0)
        holders.insert(store);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): it doesn't count.
    }
  }
  return holders;
}

}  // namespace

void set_hold(changes::Desk& desk, const site::Hold& hold, const std::string& note) {
  const Digest change = desk.commit({{site::SetHold{hold}}, note});
  const site::Site& site = *desk.site();
  // The node that called it saved may itself be of an earlier release.
  if (!site.allows(site::Release::v0_3)) {
    wait_until_no(
        [&]() -> site::Fault {
          const site::Fault fault = changes::store_that_may_overlook(site, stores_holding(desk, change));
          return fault ? "the hold is in force, but is not yet safe: " + *fault : fault;
        },
        hold_patience);
  }
  const Duration retention = site.settings.retention;
  if (retention > 0s && site.settings.rate.time_of(hold.from_slot) < wall_clock() - retention) {
    fmt::print(
        stderr,
        "Note: its start is past the retention time, and a hold brings nothing back. `meridian export` "
        "says whether any of it has been deleted.\n");
  }
}

void release_hold(changes::Desk& desk, const std::string& name, bool all, const std::string& note) {
  const site::Site& site = *desk.site();
  std::set<std::string> spans;
  for (const site::Hold& hold : site.holds) {
    if (hold.name == name) spans.insert(site::describe(site::SetHold{hold}, site.settings.rate));
  }
  if (spans.size() > 1 && !all) {
    throw Error(
        "nothing was changed: {} spans have that name, and --all releases them together. To keep one, "
        "first hold it under another name.\n  {}",
        spans.size(), fmt::join(spans, "\n  "));
  }
  desk.commit({{site::ReleaseHold{name}}, note});
}

}  // namespace meridian::operations
