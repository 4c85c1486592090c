#include "base/log.hpp"

#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <csignal>

namespace meridian::log {
namespace {

spdlog::level::level_enum to_spdlog(Level level) {
  if (level == Level::silent) return spdlog::level::off;
  return level == Level::info ? spdlog::level::info : spdlog::level::warn;
}

// Asynchronous, dropping the oldest lines on overflow: a stalled disk under the log must not stall a node.
spdlog::logger& logger() {
  static const auto instance = [] {
    // Its thread inherits this mask. It would otherwise take a signal that the program has blocked in order
    // to wait for it, and so end the process with no orderly stop.
    sigset_t all, before;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, &before);
    auto made = spdlog::create_async_nb<spdlog::sinks::stderr_sink_mt>("meridian");
    pthread_sigmask(SIG_SETMASK, &before, nullptr);
    return made;
  }();
  return *instance;
}

}  // namespace

void configure(std::string_view name, Level least) {
  logger().set_pattern(fmt::format("%Y-%m-%dT%H:%M:%S.%fZ {} %l: %v", name), spdlog::pattern_time_type::utc);
  logger().set_level(to_spdlog(least));
}

void write(Level level, std::string_view line) { logger().log(to_spdlog(level), line); }

}  // namespace meridian::log
