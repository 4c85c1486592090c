#pragma once

#include <cstdint>

namespace meridian {

// What this process could still take, within the limits of its machine and of its control groups. 0 if the
// kernel doesn't tell.
std::uint64_t free_memory_bytes();

}  // namespace meridian
