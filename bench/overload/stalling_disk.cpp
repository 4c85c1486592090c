// Preloaded into a drill's nodes. A process's syncs don't return while the folder MERIDIAN_STALLED_DISKS has
// a file that is named by its id.

#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <string>

namespace {

int sync_after_stall(long call, int descriptor) {
  if (const char* folder = std::getenv("MERIDIAN_STALLED_DISKS")) {
    const std::string sign = std::string(folder) + "/" + std::to_string(getpid());
    while (access(sign.c_str(), F_OK) == 0) usleep(5000);
  }
  return static_cast<int>(syscall(call, descriptor));
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] int fsync(int descriptor) {
  return sync_after_stall(SYS_fsync, descriptor);
}
extern "C" [[gnu::visibility("default")]] int fdatasync(int descriptor) {
  return sync_after_stall(SYS_fdatasync, descriptor);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
