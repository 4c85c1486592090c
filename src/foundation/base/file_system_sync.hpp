#pragma once

#include <unistd.h>

#include <cstdio>

#include "base/disk.hpp"

namespace meridian {

// Makes many files durable at once. Make it before they are written: Linux tells a descriptor of every write
// that has failed since it was opened, but of an earlier failure only if nobody else has been told.
class FileSystemSync {
 public:
  explicit FileSystemSync(const std::filesystem::path& folder)
      : folder_(folder), handle_(std::fopen(folder.c_str(), "re"), std::fclose) {
    if (!handle_) fail("open");
  }

  void sync() const {  // Throws DiskError.
    if (::syncfs(fileno(handle_.get())) != 0) fail("sync");
  }

 private:
  [[noreturn]] void fail(const char* action) const {
    const std::string cause = std::generic_category().message(errno);
    throw DiskError("{}: can't {}: {}", folder_.string(), action, cause);
  }

  std::filesystem::path folder_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> handle_;
};

}  // namespace meridian
