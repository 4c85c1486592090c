#include "agent/boot_clock.hpp"

#include <xxhash.h>

#include <ctime>
#include <random>

#include "base/disk.hpp"

namespace meridian::agent {
namespace {

std::uint32_t identify_boot() {
  try {
    const std::string id = read_file("/proc/sys/kernel/random/boot_id");
    return static_cast<std::uint32_t>(XXH3_64bits(id.data(), id.size()));
  } catch (const Error&) {
    return std::random_device{}();  // Each process then counts as a boot of its own.
  }
}

}  // namespace

station::ClockReading read_boot_clock() {
  static const std::uint32_t boot = identify_boot();
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return {boot, std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec / 1000}};
}

}  // namespace meridian::agent
