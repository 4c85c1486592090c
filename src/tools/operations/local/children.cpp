#include "operations/local/children.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <sstream>

#include "base/error.hpp"
#include "changes/keeper.hpp"

namespace meridian::operations {
namespace {

constexpr Duration time_to_stop = 3s;
// A process id and a name for each child. Later releases must read it as this one writes it.
constexpr const char* hand_over_variable = "MERIDIAN_CHILDREN";

// Between fork and exec only system calls are safe.
[[noreturn]] void become_child(pid_t parent, const char* log, char* const* arguments,
                               char* const* environment) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(1);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  if (*log != '\0') {
    const int file = open(log, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
    dup2(file, STDOUT_FILENO);
    dup2(file, STDERR_FILENO);
  }
  execve(arguments[0], arguments, environment);
  _exit(127);
}

std::vector<char*> pointers_to(std::vector<std::string>& words) {
  std::vector<char*> pointers(words.size() + 1, nullptr);
  std::ranges::transform(words, pointers.begin(), [](std::string& word) { return word.data(); });
  return pointers;
}

std::vector<std::string> environment_with(const Children::Defaults& defaults) {
  std::vector<std::string> variables;
  for (char** variable = environ; *variable != nullptr; ++variable) variables.emplace_back(*variable);
  for (const auto& [name, value] : defaults) {
    if (std::getenv(name.c_str()) == nullptr) variables.push_back(fmt::format("{}={}", name, value));
  }
  return variables;
}

}  // namespace

Children::Children(std::filesystem::path program) : program_(std::move(program)) {
  sigemptyset(&signals_);
  for (const int signal : {SIGINT, SIGTERM, SIGCHLD}) sigaddset(&signals_, signal);
  struct sigaction hangup{};
  sigaction(SIGHUP, nullptr, &hangup);
  if (hangup.sa_handler != SIG_IGN) sigaddset(&signals_, SIGHUP);  // Ignored under nohup.
  pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  if (const char* handed_over = std::getenv(hand_over_variable)) {
    std::istringstream words(handed_over);
    for (pid_t child = 0; words >> child;) words >> running_[child];
    unsetenv(hand_over_variable);
  }
}

bool Children::runs(const std::string& name) const {
  return std::ranges::any_of(running_, [&](const auto& child) { return child.second == name; });
}

bool Children::all_run_a_newer_program() const {
  const auto is_program = [&](pid_t process) {
    std::error_code gone;
    return std::filesystem::equivalent(fmt::format("/proc/{}/exe", process), program_, gone);
  };
  return !empty() && !is_program(getpid()) &&
         std::ranges::all_of(running_, [&](const auto& child) { return is_program(child.first); });
}

void Children::hand_over() const {
  std::string words;
  for (const auto& [child, name] : running_) words += fmt::format("{} {} ", child, name);
  setenv(hand_over_variable, words.c_str(), 1);
  changes::run_afresh(program_);
  unsetenv(hand_over_variable);
}

Children::~Children() { stop_all(); }

void Children::start(const std::string& name, const std::vector<std::string>& arguments,
                     const std::filesystem::path& log, const Defaults& defaults) {
  std::vector<std::string> words{program_.string()};
  words.insert(words.end(), arguments.begin(), arguments.end());
  std::vector<std::string> variables = environment_with(defaults);
  const std::vector<char*> pointers = pointers_to(words), environment = pointers_to(variables);
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) throw Error("could not start {}: {}", name, std::strerror(errno));
  if (child == 0) become_child(parent, log.c_str(), pointers.data(), environment.data());
  running_[child] = name;
}

std::vector<Children::Exit> Children::wait(Duration at_most) {
  timespec timeout{at_most / 1s, std::chrono::nanoseconds(at_most % 1s).count()};
  for (int signal = 0; (signal = sigtimedwait(&signals_, nullptr, &timeout)) > 0; timeout = {}) {
    told_to_stop_ = told_to_stop_ || signal != SIGCHLD;
  }
  std::vector<Exit> exits;
  int status = 0;
  for (pid_t child = 0; (child = waitpid(-1, &status, WNOHANG)) > 0;) {
    const auto ended = running_.extract(child);
    if (!ended) continue;
    exits.push_back({ended.mapped(), status == 0,
                     WIFSIGNALED(status) ? fmt::format("was killed by signal {}", WTERMSIG(status))
                                         : fmt::format("ended with status {}", WEXITSTATUS(status))});
  }
  return exits;
}

void Children::stop_all() {
  for (const auto& [child, name] : running_) {
    kill(child, SIGTERM);
    kill(child, SIGCONT);
  }
  const auto limit = std::chrono::steady_clock::now() + time_to_stop;
  while (!empty() && std::chrono::steady_clock::now() < limit) wait(50ms);
  for (const auto& [child, name] : running_) kill(child, SIGKILL);
  while (!empty()) wait(50ms);
}

}  // namespace meridian::operations
