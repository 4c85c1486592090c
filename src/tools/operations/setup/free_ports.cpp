#include "operations/setup/free_ports.hpp"

#include <arpa/inet.h>
#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <random>

#include "base/error.hpp"

namespace meridian::operations {
namespace {

// Below the range that the kernel gives to outgoing connections, which could take a dead node's port.
constexpr std::uint32_t first_port = 15'000;
constexpr std::uint32_t port_count = 17'000;

bool is_free(std::uint16_t port) {
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr{htonl(INADDR_LOOPBACK)}};
  bool free = true;
  for (const int type : {SOCK_STREAM, SOCK_DGRAM}) {
    const int probe = socket(AF_INET, type | SOCK_CLOEXEC, 0);
    free = free && bind(probe, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
    close(probe);
  }
  return free;
}

// A site holds no port until it runs, so probing alone would give two new sites the same ones. This user's
// sites take turns round the range instead. Without the file, a random start makes a clash unlikely.
class PortCursor {
 public:
  PortCursor()
      : file_(open(fmt::format("/tmp/meridian-ports-{}", getuid()).c_str(),
                   O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600)) {
    if (flock(file_, LOCK_EX) != 0 || pread(file_, &position_, sizeof position_, 0) != sizeof position_) {
      position_ = std::random_device{}();
    }
  }
  PortCursor(const PortCursor&) = delete;
  PortCursor& operator=(const PortCursor&) = delete;
  ~PortCursor() {
    [[maybe_unused]] const auto written = pwrite(file_, &position_, sizeof position_, 0);
    close(file_);
  }

  std::uint16_t operator()() {
    while (tried_++ < port_count) {
      position_ = (position_ + 1) % port_count;
      const auto port = static_cast<std::uint16_t>(first_port + position_);
      if (is_free(port)) return port;
    }
    throw Error("too few loopback ports are free from {} to {}", first_port, first_port + port_count - 1);
  }

 private:
  int file_;
  std::uint32_t position_ = 0;
  std::uint32_t tried_ = 0;
};

}  // namespace

void assign_free_ports(std::span<site::NodeSpec> nodes) {
  PortCursor cursor;
  for (site::NodeSpec& node : nodes) assign_ports(node, cursor);
}

}  // namespace meridian::operations
