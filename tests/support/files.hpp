#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>

namespace meridian::testing {

// Third-party grids and captures, which the project doesn't ship: $MERIDIAN_DATA, or ../shared/data.
inline std::filesystem::path outside_data() {
  const char* folder = std::getenv("MERIDIAN_DATA");
  return folder != nullptr ? folder : MERIDIAN_SOURCE_DIR "/../shared/data";
}

#define SKIP_WITHOUT_OUTSIDE_DATA()                                  \
  if (!std::filesystem::exists(::meridian::testing::outside_data())) \
  GTEST_SKIP() << "no outside data "                                 \
                  "folder"

class ScratchFolder {
 public:
  ScratchFolder() {
    std::string pattern = std::filesystem::temp_directory_path() / "meridian-test-XXXXXX";
    path_ = mkdtemp(pattern.data());
  }
  ScratchFolder(const ScratchFolder&) = delete;
  ScratchFolder& operator=(const ScratchFolder&) = delete;
  ~ScratchFolder() { std::filesystem::remove_all(path_); }

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace meridian::testing
