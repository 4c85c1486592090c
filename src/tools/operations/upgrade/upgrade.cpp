#include "operations/upgrade/upgrade.hpp"

#include <fmt/format.h>

#include "base/version.hpp"
#include "node/status_links.hpp"
#include "operations/access/bundles.hpp"
#include "operations/models/model_changes.hpp"
#include "operations/upgrade/second_readers.hpp"
#include "operations/upgrade/switch_over.hpp"
#include "site/exact_phasors.hpp"
#include "site/folder.hpp"

namespace meridian::operations {
namespace {

using nlohmann::json;

constexpr const char* first_version = "0.1.0";  // The only one whose status doesn't say.

// The names of the nodes whose status is `picked`.
std::vector<std::string> nodes_where(const site::Site& site, const std::vector<json>& answers,
                                     bool (*picked)(const json&)) {
  std::vector<std::string> names;
  for (std::size_t i = 0; i < answers.size(); ++i) {
    if (picked(answers[i])) names.push_back(site.nodes[i].name);
  }
  return names;
}

void replace_earlier_programs(changes::ChangeClient& change_client, const Progress& progress) {
  const site::SitePtr at_first = change_client.site();
  const site::Site& site = *at_first;
  const std::vector<json> answers = node::query_status(site, site.nodes, change_client.tls());
  const auto down = nodes_where(site, answers, [](const json& answer) { return answer.contains("error"); });
  if (!down.empty()) {
    throw Error("nothing was changed. Start, replace or remove these nodes, which don't answer: {}",
                fmt::join(down, " "));
  }
  std::vector<site::NodeSpec> old;
  for (const std::string& name : nodes_where(site, answers, runs_earlier_release))
    old.push_back(node_named(site, name));
  if (old.empty()) return;
  if (site.release < site::Release::v0_5) {
    throw Error(
        "nothing was changed: only a site of release 0.5 is upgraded while it runs. Install {}, stop every "
        "node, start them all again, and then run this once more",
        version());
  }
  switch_over(change_client, old, progress);
}

// A site of an earlier release has none. They must be those that its archived estimates name.
void give_exact_phasors(const site::Site& site, const std::vector<json>& answers, const Progress& progress) {
  if (std::filesystem::exists(site.folder / site::exact_phasors_name)) return;
  const std::string own = site::abbreviate(site.history->origin->models.front().model->hash);
  std::size_t agreeing = 0;
  for (std::size_t i = 0; i < answers.size(); ++i) {
    if (site.nodes[i].role == Role::estimator &&
        answers[i].value("/site/first_model"_json_pointer, "") == own)
      ++agreeing;
  }
  if (2 * agreeing <= site.nodes_with(Role::estimator).size())
    return progress(
        "this machine reads the first model otherwise than the estimators: run this again on one like "
        "theirs");
  site::record_exact_phasors(site);
  refresh_bundles(site);
}

}  // namespace

std::string version_in(const json& answer) { return answer.value("version", first_version); }

bool runs_earlier_release(const json& answer) {
  return site::release_of(version_in(answer)) < site::Release::current;
}

site::Fault fault_in_program(const site::Site& site, const site::NodeSpec& node, const json& answer) {
  if (site::release_of(version_in(answer)) < site.release) {
    return fmt::format("{} runs {}, which the others refuse: install {} on {}, and restart it", node.name,
                       version_in(answer), version(), node.machine);
  }
  if (!answer.value("older_up", false) || site.release < site::Release::current) return {};
  return fmt::format("`meridian up` on {} runs an older program than its nodes: restart the service",
                     site.trial ? "this machine" : node.machine);
}

void upgrade(changes::ChangeClient& change_client, const std::string& note, const Progress& progress) {
  if (change_client.site()->release < site::Release::current) {
    replace_earlier_programs(change_client, progress);
    wait_until_no([&] { return change_client.try_refresh() ? site::Fault{} : "the nodes aren't in touch"; },
                  1min);
    change_client.commit({{site::FinishUpgrade{version()}}, note});
    refresh_bundles(*change_client.site());
    // An older release may have left a rollback waiting that would undo a later model.
    std::ranges::for_each(
        describe_waiting_models(*change_client.site(), change_client.site()->slot_at(wall_clock())),
        progress);
  }
  take_back_second_paths(change_client, progress);
  const site::Site& site = *change_client.site();
  std::vector<json> answers;
  wait_until_no(
      [&]() -> site::Fault {
        answers = node::query_status(site, site.nodes, change_client.tls());
        auto behind = nodes_where(site, answers, [](const json& answer) {
          return !answer.value("/site/upgraded"_json_pointer, false) ||
                 answer["site"].value("unsaved", 0) > 0;
        });
        // No node tells a banned one anything.
        std::erase_if(behind, [&](const std::string& name) { return site.find_node(name)->banned; });
        if (behind.empty()) return {};
        return fmt::format("the upgrade is finished for good, but these don't confirm it: {}",
                           fmt::join(behind, " "));
      },
      20s);
  give_exact_phasors(site, answers, progress);
  std::set<std::string> faults;
  for (std::size_t i = 0; i < answers.size(); ++i) {
    const site::Fault fault =
        answers[i].contains("error") ? std::nullopt : fault_in_program(site, site.nodes[i], answers[i]);
    if (fault && faults.insert(*fault).second) progress(*fault);
  }
}

}  // namespace meridian::operations
