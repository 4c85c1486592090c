#pragma once

// Devices' sockets pass from one program to the next that runs in the same process. The kernel keeps what a
// device sends meanwhile, so that it loses no frame.

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "devices/network.hpp"

namespace meridian::devices {

// For the next program's environment. Later releases must read it as this one writes it.
std::string describe_sockets(const DeviceSockets& sockets);
DeviceSockets adopt_sockets(const std::string& description);

// Those of a concentrator's streams, by name, while no reader has them. Any thread may use it.
//
// A device may take only one client. So they are closed once they have gone unread for `patience`, even if
// every other thread hangs, and a stand-in can then have the device.
class KeptSockets {
 public:
  static constexpr Duration usual_patience = 10s;

  explicit KeptSockets(Duration patience = usual_patience) : patience_(patience) {}

  void take_from_environment();
  // Returns their descriptors, which must outlast the program. It sets variables, so no other thread may read
  // any.
  std::vector<int> put_into_environment();

  void keep(const std::string& stream, DeviceSockets sockets);
  std::map<std::string, DeviceSockets> take_all();

  std::atomic<bool> are_wanted = false;  // The stop that has begun is a restart.

 private:
  void guard(const std::stop_token& stop, Duration until);

  Duration patience_;
  std::mutex mutex_;
  std::map<std::string, DeviceSockets> streams_;
  std::jthread guard_;  // Last, so that it stops first.
};

}  // namespace meridian::devices
