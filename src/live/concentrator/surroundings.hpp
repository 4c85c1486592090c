#pragma once

#include "devices/kept_sockets.hpp"
#include "station/spool.hpp"

namespace meridian::concentrator {

// What reading plain devices takes of a machine, beyond what any node has.
struct Surroundings {
  std::unique_ptr<devices::Network> network;
  std::function<station::ClockReading()> read_boot_clock;
  std::function<std::uint64_t()> free_memory_bytes;
  devices::KeptSockets* kept_sockets = nullptr;  // If the process can restart in place.
};

}  // namespace meridian::concentrator
