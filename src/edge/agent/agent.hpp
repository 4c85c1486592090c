#pragma once

// Runs beside a plain device, and gives it the acknowledged link, a spool on disk and a signature.

#include "devices/reader.hpp"
#include "devices/station_split.hpp"
#include "site/site.hpp"

namespace meridian::agent {

struct AgentOptions {
  std::filesystem::path site;
  std::vector<devices::WantedStation> stations;  // One at least, and all in the one device's stream.
  std::string device;                            // See devices::DeviceAddress.
  std::filesystem::path spool;  // Empty for data/station-N in the site. Several get station-N in it.
  std::uint64_t spool_bytes_max = 1ULL << 30;
  bool datagrams = true;
};

// Until SIGINT or SIGTERM; or until SIGUSR2, and then it returns the device's sockets, for its successor to
// inherit. Throws Error if it can't start.
std::optional<devices::DeviceSockets> run_agent(const AgentOptions& options,
                                                devices::DeviceSockets inherited);

}  // namespace meridian::agent
