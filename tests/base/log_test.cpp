#include "base/log.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <csignal>

namespace meridian {
namespace {

// `up` is busy for part of the time, and its nodes would be killed with it.
TEST(Log, LeavesABlockedSignalToTheThreadThatWillWaitForIt) {
  log::configure("test");
  sigset_t stop, before;
  sigemptyset(&stop);
  sigaddset(&stop, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &stop, &before);
  kill(getpid(), SIGTERM);
  const timespec no_wait{};
  EXPECT_EQ(sigtimedwait(&stop, nullptr, &no_wait), SIGTERM);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

}  // namespace
}  // namespace meridian
