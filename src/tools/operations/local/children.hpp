#pragma once

#include <sys/types.h>

#include <csignal>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/time.hpp"

namespace meridian::operations {

// Runs other `meridian` commands as child processes, none of which outlives this one, however it dies.
// Make it on the main thread before any other starts: it takes over SIGINT, SIGTERM and SIGHUP.
class Children {
 public:
  struct Exit {
    std::string name;
    bool clean = false;
    std::string how;  // "was killed by signal 9"
  };

  explicit Children(std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe"));
  Children(const Children&) = delete;
  Children& operator=(const Children&) = delete;
  ~Children();

  using Defaults = std::map<std::string, std::string>;  // For the variables that this process doesn't have.
  // The child's output goes to the end of `log`, or if that is empty to this process's.
  void start(const std::string& name, const std::vector<std::string>& arguments,
             const std::filesystem::path& log = {}, const Defaults& defaults = {});

  // Returns at once when a child ends or this process is told to stop.
  std::vector<Exit> wait(Duration at_most);

  // Asks every child to end, and kills those that haven't after a few seconds.
  void stop_all();

  // Whether the program has been replaced on disk, and every child has since been restarted into it.
  [[nodiscard]] bool all_run_a_newer_program() const;
  // Runs that program in this process, with the same command line. Its Children then has the same children.
  void hand_over() const;

  [[nodiscard]] bool runs(const std::string& name) const;
  [[nodiscard]] bool told_to_stop() const { return told_to_stop_; }
  [[nodiscard]] bool empty() const { return running_.empty(); }

 private:
  std::filesystem::path program_;
  sigset_t signals_{};
  std::map<pid_t, std::string> running_;
  bool told_to_stop_ = false;
};

}  // namespace meridian::operations
