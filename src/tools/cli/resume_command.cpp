#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "agreement/messages.hpp"
#include "changes/change_client.hpp"
#include "cli/command.hpp"
#include "node/session.hpp"
#include "node/status_links.hpp"

namespace meridian::cli::resume_command {
namespace {

struct Options {
  std::filesystem::path folder;
  std::vector<std::string> dead;
};

agreement::DeclareDead declaration_of(const site::Site& site, const std::vector<std::string>& names) {
  agreement::DeclareDead declaration;
  for (const std::string& name : std::set(names.begin(), names.end())) {
    const site::NodeSpec* node = site.find_node(name);
    if (!node || node->role != Role::estimator)
      throw Error("--dead: this site has no estimator named {}", name);
    declaration.replicas.push_back(node->id);
  }
  if (declaration.replicas.size() != 2) {
    throw Error("--dead must name two estimators: four resume unasked, and fewer than three never can");
  }
  if (site.find_node(declaration.replicas[0])->cell != site.find_node(declaration.replicas[1])->cell)
    throw Error("--dead must name two estimators of one cell; run it once for each cell");
  return declaration;
}

int run(const Options& options) {
  const site::SitePtr site = changes::open_current_site(options.folder);
  const auto tls = std::make_shared<net::Tls>(site::user_credential(*site));
  const agreement::DeclareDead declaration = declaration_of(*site, options.dead);

  std::vector<site::NodeSpec> dead;
  std::vector<site::NodeSpec> survivors;
  for (const NodeId id : site->estimators_of(site->find_node(declaration.replicas.front())->cell)) {
    (std::ranges::count(declaration.replicas, id) > 0 ? dead : survivors).push_back(*site->find_node(id));
  }
  const std::vector<nlohmann::json> answers = node::query_status(*site, dead, tls);
  for (std::size_t i = 0; i < dead.size(); ++i) {
    if (!answers[i].contains("error")) throw Error("{} is not dead: it has just answered", dead[i].name);
  }
  for (const site::NodeSpec& survivor : survivors) {
    node::Session session(*site, survivor, tls);
    session.send(declaration);
    const bool was_waiting = decode<agreement::DeclarationHeard>(session.receive()).was_waiting;
    fmt::print("{} {}\n", survivor.name,
               was_waiting ? "will resume without them" : "was not waiting for them");
  }
  return 0;
}

const Command resume("resume", "Let three estimators start again without the other two, which are dead",
                     [](CLI::App& app) -> Command::Run {
                       const auto options = std::make_shared<Options>();
                       app.add_option("SITE", options->folder, "A site, or an operator's bundle")->required();
                       app.add_option("--dead", options->dead,
                                      "The two dead estimators, with a comma between")
                           ->delimiter(',')
                           ->required();
                       return [options] { return run(*options); };
                     });

}  // namespace
}  // namespace meridian::cli::resume_command
