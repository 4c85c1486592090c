#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>

#include "base/log.hpp"
#include "base/precedence.hpp"
#include "changes/keeper.hpp"
#include "net/loop.hpp"
#include "site/folder.hpp"

namespace meridian::changes {
namespace {

bool has_older_supervisor() {
  const std::filesystem::path parent = fmt::format("/proc/{}", getppid());
  std::ifstream command_line(parent / "cmdline");
  std::string command;
  std::getline(std::getline(command_line, command, '\0'), command, '\0');
  std::error_code gone;
  return command == "up" && !std::filesystem::equivalent(parent / "exe", "/proc/self/exe", gone) && !gone;
}

}  // namespace

void run_afresh(const std::filesystem::path& program, std::span<const int> kept) {
  std::vector<std::string> words;
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string word; std::getline(command_line, word, '\0');) words.push_back(word);
  std::vector<char*> pointers(words.size() + 1, nullptr);
  for (std::size_t i = 0; i < words.size(); ++i) pointers[i] = words[i].data();
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  for (const int descriptor : kept) fcntl(descriptor, F_SETFD, 0);
  set_precedence(Precedence::ordinary);  // Or the new program would take ours for the operator's choice.
  execv(program.c_str(), pointers.data());
  log::warn("could not restart as {}: {}", program.string(), std::strerror(errno));
}

ProcessHooks hooks_of_this_process() {
  const std::string boot_id = site::read_marker("/proc/sys/kernel/random/boot_id");
  return {.restart = [program = std::filesystem::read_symlink("/proc/self/exe")] { run_afresh(program); },
          .retire = [] { kill(getpid(), SIGTERM); },
          .steady_clock = [] { return net::steady_clock(); },
          .has_older_supervisor = has_older_supervisor,
          .machine_id = to_hex(sha256(as_bytes(boot_id))).substr(0, 16)};
}

}  // namespace meridian::changes
