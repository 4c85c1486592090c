#pragma once

#include "operations/local/local_nodes.hpp"
#include "rig/ledger.hpp"
#include "simulation/simulation.hpp"

namespace meridian::bench {

struct TrialOptions {
  std::vector<std::string>
      init_arguments;            // For `meridian init`. By default 11,000 buses, and W to suit the links.
  std::filesystem::path folder;  // Empty: a temporary one, removed afterwards.
  simulation::WorldChoice world;
  std::string scenario_text;  // If any, it takes the place of the world's scenario.
  simulation::FleetOptions fleet;
  std::function<void(grid::Model&, const site::Site&)> edit_model;  // Optional: before anything runs.
  std::function<void(site::Site&)> edit_site;                       // Optional: before that.
  bool plain_devices = false;                                       // Every station is a bare C37.118 device.
  bool keep_every_frame = false;  // Otherwise the stores keep half a minute, unless the arguments say.
  bool restart = false;           // A node that dies is started again a second later.
  Duration span{};                // The longest that it will run, once it is up.
};

// A new site on this machine, with every node a process, and its stations on threads of this one.
class Trial {
 public:
  // Returns once estimates flow and the stations have no backlog. Make it before any thread. Throws Error.
  explicit Trial(TrialOptions options);
  ~Trial();

  [[nodiscard]] const site::SitePtr& site() const { return site_; }
  [[nodiscard]] const Ledger& ledger() const { return *ledger_; }
  [[nodiscard]] simulation::Simulation& simulation() { return *simulation_; }
  // Nodes that ended although nobody meant them to.
  [[nodiscard]] const std::vector<std::string>& crashes() const { return crashes_; }

  // Minds the processes for a moment. Throws Error if this one is told to stop.
  void tend(Duration at_most = 100ms);
  // SIGKILL, SIGSTOP or SIGCONT.
  void send_signal(const site::NodeSpec& node, int signal);
  // Runs `meridian` beside the nodes. If it fails, that counts as a crash.
  void start_command(const std::string& name, const std::vector<std::string>& arguments,
                     const std::filesystem::path& output) {
    commands_.insert(name);
    children_.start(name, arguments, output);
  }
  [[nodiscard]] bool runs(const std::string& name) const { return children_.runs(name); }

 private:
  struct Folder {
    std::filesystem::path path;
    bool temporary = false;
    ~Folder();
  };

  void make_site(const TrialOptions& options);
  void wait_until_ready();

  Folder folder_;
  operations::Children children_;
  site::SitePtr site_;
  std::optional<operations::LocalNodes> nodes_;
  std::optional<Ledger> ledger_;
  std::optional<simulation::Simulation> simulation_;
  std::map<std::string, pid_t> pids_;
  std::set<std::string> doomed_;
  std::set<std::string> commands_;
  std::set<pid_t> frozen_;
  std::vector<std::string> crashes_;
};

}  // namespace meridian::bench
