#include "base/free_memory.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

namespace meridian {
namespace {

TEST(FreeMemory, IsSomeOfTheMachines) {
  EXPECT_GT(free_memory_bytes(), 0U);
  EXPECT_LE(free_memory_bytes(), static_cast<std::uint64_t>(sysconf(_SC_PHYS_PAGES)) * getpagesize());
}

}  // namespace
}  // namespace meridian
