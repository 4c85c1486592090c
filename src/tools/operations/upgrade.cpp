#include "operations/upgrade.hpp"

#include <fmt/format.h>

#include "base/version.hpp"
#include "node/status_links.hpp"
#include "operations/access/bundles.hpp"
#include "operations/models/model_changes.hpp"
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

void require_no_old_node(const changes::ChangeClient& change_client) {
  const site::Site& site = *change_client.site();
  const std::vector<json> answers = node::query_status(site, site.nodes, change_client.tls());
  const auto down = nodes_where(site, answers, [](const json& answer) { return answer.contains("error"); });
  const auto old = nodes_where(site, answers, [](const json& answer) {
    return !answer.contains("error") && site::release_of(version_in(answer)) < site::Release::current;
  });
  std::string causes;
  if (!old.empty())
    causes += fmt::format("\nInstall {} for these, which run an older release, and restart them: {}",
                          version(), fmt::join(old, " "));
  if (!down.empty())
    causes += fmt::format("\nStart, replace or remove these, which don't answer: {}", fmt::join(down, " "));
  if (!causes.empty())
    throw Error("nothing was changed, as not every node is known to run {}.{}", version(), causes);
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

site::Fault fault_in_program(const site::Site& site, const site::NodeSpec& node, const json& answer) {
  if (site::release_of(version_in(answer)) < site.release) {
    return fmt::format("{} runs {}, which the others refuse: install {} on {}, and restart it", node.name,
                       version_in(answer), version(), node.machine);
  }
  if (!answer.value("older_up", false)) return {};
  return fmt::format("`meridian up` on {} runs an older program than its nodes: restart the service",
                     site.trial ? "this machine" : node.machine);
}

void finish_upgrade(changes::ChangeClient& change_client, const std::string& note, const Progress& progress) {
  if (!change_client.site()->allows(site::Release::current)) {
    require_no_old_node(change_client);
    change_client.commit({{site::FinishUpgrade{version()}}, note});
    refresh_bundles(*change_client.site());
    // An older release may have left a rollback waiting that would undo a later model.
    std::ranges::for_each(
        describe_waiting_models(*change_client.site(), change_client.site()->slot_at(wall_clock())),
        progress);
  }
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
