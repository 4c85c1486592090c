#pragma once

#include <cstdlib>
#include <filesystem>

#include "base/error.hpp"

namespace meridian::operations {

class TemporaryFolder {
 public:
  explicit TemporaryFolder(const std::string& name) {
    std::string pattern = std::filesystem::temp_directory_path() / (name + "-XXXXXX");
    if (mkdtemp(pattern.data()) == nullptr) throw Error("could not make {}", pattern);
    path = pattern;
  }
  TemporaryFolder(const TemporaryFolder&) = delete;
  TemporaryFolder& operator=(const TemporaryFolder&) = delete;
  ~TemporaryFolder() {
    std::error_code ignored;
    std::filesystem::remove_all(path, ignored);
  }

  std::filesystem::path path;
};

}  // namespace meridian::operations
