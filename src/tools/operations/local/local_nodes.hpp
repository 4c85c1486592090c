#pragma once

#include "operations/local/children.hpp"
#include "site/site.hpp"

namespace meridian::operations {

struct UpOptions {
  std::string machine;        // Empty: the bundle's machine, or on a trial site every node.
  bool restart = false;       // Start a node again when it fails.
  bool log_to_files = false;  // logs/NAME.log in the site's folder.
};

// This machine's nodes, each a child process.
class LocalNodes {
 public:
  // Starts them. Throws Error if there are none, or if another process already runs them.
  LocalNodes(site::SitePtr site, UpOptions options, Children& children);
  LocalNodes(const LocalNodes&) = delete;
  LocalNodes& operator=(const LocalNodes&) = delete;
  ~LocalNodes();

  // Call it often, with whatever has ended. It also starts nodes that were since added to the site.
  void tend(const std::vector<Children::Exit>& exits);

  // Call it often too. Once every node has run a new program for some seconds, so does this process.
  void follow_upgrade();

  [[nodiscard]] const site::Site& site() const { return *site_; }

 private:
  void start_new_nodes();
  void start(const std::string& name);

  site::SitePtr site_;
  UpOptions options_;
  Children& children_;
  int lock_ = -1;
  std::chrono::steady_clock::time_point follow_at_ = std::chrono::steady_clock::time_point::max();
  std::map<std::string, std::uint16_t> started_on_port_;
  std::map<std::string, std::chrono::steady_clock::time_point> restart_at_;
  std::filesystem::file_time_type changes_seen_;
};

}  // namespace meridian::operations
