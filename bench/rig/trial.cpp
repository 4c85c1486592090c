#include "rig/trial.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include "base/disk.hpp"
#include "base/log.hpp"
#include "operations/setup/init.hpp"
#include "operations/status.hpp"
#include "site/folder.hpp"

namespace meridian::bench {
namespace {

namespace fs = std::filesystem;

constexpr Duration patience = 45s;

// Each device gets a loopback address of its own, in a block that other runs are unlikely to share.
void make_devices_plain(grid::Model& model) {
  for (grid::Station& station : model.stations) {
    station.address =
        fmt::format("tcp://127.{}.{}.{}:4712", 1 + getpid() % 250, station.id / 256, station.id % 256);
  }
}

}  // namespace

Trial::Folder::~Folder() {
  std::error_code ignored;
  if (temporary) fs::remove_all(path, ignored);
}

Trial::Trial(TrialOptions options)
    : folder_{options.folder.empty() ? fs::temp_directory_path() / fmt::format("meridian-bench-{}", getpid())
                                     : options.folder,
              options.folder.empty()},
      children_(fs::read_symlink("/proc/self/exe").replace_filename("meridian")) {
  make_site(options);
  if (!options.scenario_text.empty()) {
    options.world.scenario = folder_.path / "scenario.toml";
    write_file(options.world.scenario, options.scenario_text);
  }
  nodes_.emplace(site_, operations::UpOptions{.restart = options.restart, .log_to_files = true}, children_);
  ledger_.emplace(*site_, wall_clock(), 3 * patience + options.span, options.keep_every_frame);
  options.fleet.make_witness = [this] { return ledger_->make_witness(); };
  simulation_.emplace(site_, options.world, options.fleet);
  wait_until_ready();
}

Trial::~Trial() {
  for (const pid_t pid : frozen_) kill(pid, SIGKILL);
}

void Trial::make_site(const TrialOptions& options) {
  std::vector<std::string> arguments{"init", folder_.path};
  arguments.insert(arguments.end(), options.init_arguments.begin(), options.init_arguments.end());
  const auto given = [&](std::string_view word) {
    return std::ranges::any_of(options.init_arguments,
                               [&](const std::string& argument) { return argument.starts_with(word); });
  };
  const bool lab =
      options.world.read_scenario().links.value_or(options.world.links) == simulation::Links::lab;
  if (!given("--buses") && !given("--grid")) arguments.insert(arguments.end(), {"--buses", "11000"});
  if (!given("--wait-ms")) arguments.insert(arguments.end(), {"--wait-ms", lab ? "20" : "80"});
  if (!given("retention_s") && !options.keep_every_frame)
    arguments.insert(arguments.end(), {"--set", "retention_s=30"});
  if (options.plain_devices) arguments.insert(arguments.end(), {"--signed-share", "0"});
  children_.start("init", arguments);
  while (!children_.empty()) {
    for (const auto& exit : children_.wait(1s)) {
      if (!exit.clean) throw Error("meridian init {}", exit.how);
    }
  }
  if (options.edit_site) {
    site::Site site = *site::load_site(folder_.path);
    options.edit_site(site);
    site::write_site(site);
  }
  if (options.plain_devices || options.edit_model) {
    grid::Model model = site::read_model_files(folder_.path);
    if (options.plain_devices) make_devices_plain(model);
    if (options.edit_model) options.edit_model(model, *site::load_site(folder_.path));
    site::write_model_files(folder_.path, model);
  }
  site_ = site::load_site(folder_.path);
}

void Trial::wait_until_ready() {
  node::StatusLinks links(std::make_shared<net::Tls>(site::user_credential(*site_)));
  const Duration began = net::steady_clock();
  for (Duration next_report = began + 5s;;) {
    for (const Duration next = net::steady_clock() + 500ms; net::steady_clock() < next;) tend();
    if (!crashes_.empty()) throw Error("{}", crashes_.front());
    const simulation::FleetFigures figures = simulation_->fleet().take_figures();
    const nlohmann::json status = operations::gather_status(*site_, links);
    const bool all_ready =
        std::ranges::all_of(status["nodes"], [](const auto& node) { return node["ready"] == true; });
    const std::size_t backlog_max = figures.stations * site_->settings.rate.slots_in(300ms);
    if (all_ready && figures.stations_heard == figures.stations && figures.unsettled <= backlog_max) {
      for (const nlohmann::json& node : status["nodes"]) pids_[node["name"]] = node["pid"];
      log::info("ready after {:.1f} s", to_seconds(net::steady_clock() - began));
      return;
    }
    if (net::steady_clock() > next_report) {
      next_report += 5s;
      log::info("{} of {} stations are heard, and {} frames unanswered", figures.stations_heard,
                figures.stations, figures.unsettled);
    }
    if (net::steady_clock() - began > patience) {
      std::vector<std::string> unready;
      for (const nlohmann::json& node : status["nodes"]) {
        if (node["ready"] != true) unready.push_back(node["name"]);
      }
      throw Error(
          "after {} s, {} of {} stations are heard, {} frames unanswered, and these nodes not ready: {}",
          to_seconds(patience), figures.stations_heard, figures.stations, figures.unsettled,
          fmt::join(unready, ", "));
    }
  }
}

void Trial::tend(Duration at_most) {
  const auto exits = children_.wait(at_most);
  if (children_.told_to_stop()) throw Error("interrupted");
  for (const auto& exit : exits) {
    if (exit.clean && commands_.contains(exit.name)) continue;
    pids_.erase(exit.name);
    if (doomed_.erase(exit.name) == 0) crashes_.push_back(fmt::format("{} {}", exit.name, exit.how));
  }
  nodes_->tend(exits);
  for (const simulation::Takeover& takeover : simulation_->tend()) {
    doomed_.insert(takeover.concentrator);
    const std::string name = "owned-" + takeover.concentrator;
    children_.start(name, takeover.arguments, folder_.path / "logs" / (name + ".log"));
  }
}

void Trial::send_signal(const site::NodeSpec& node, int signal) {
  const auto pid = pids_.find(node.name);
  if (pid == pids_.end()) throw Error("{} has already ended", node.name);
  if (signal == SIGKILL) doomed_.insert(node.name);
  signal == SIGSTOP ? void(frozen_.insert(pid->second)) : void(frozen_.erase(pid->second));
  ledger_->set_working(node.id, signal == SIGCONT);
  kill(pid->second, signal);
}

}  // namespace meridian::bench
