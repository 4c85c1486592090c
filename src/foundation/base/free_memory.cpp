#include "base/free_memory.hpp"

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <sstream>

namespace meridian {
namespace {

template <class Value>
Value value_after(std::string_view label, const std::filesystem::path& path) {
  Value value{};
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(label)) std::istringstream(line.substr(label.size())) >> value;
  }
  return value;
}

}  // namespace

std::uint64_t free_memory_bytes() {
  std::uint64_t bytes = value_after<std::uint64_t>("MemAvailable:", "/proc/meminfo") << 10;
  std::filesystem::path group = "/sys/fs/cgroup";
  for (const auto& part : value_after<std::filesystem::path>("0::", "/proc/self/cgroup")) {
    group /= part.relative_path();
    std::uint64_t limit = 0;
    if (!(std::ifstream(group / "memory.max") >> limit)) continue;
    // The rest of what a group uses is mostly cached files, which give way.
    const auto used = value_after<std::uint64_t>("anon ", group / "memory.stat") +
                      value_after<std::uint64_t>("shmem ", group / "memory.stat");
    bytes = std::min(bytes, limit - std::min(limit, used));
  }
  return bytes;
}

}  // namespace meridian
