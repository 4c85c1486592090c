#pragma once

// A PMU or PDC that speaks plain C37.118, and the network by which a concentrator's real readers reach it.

#include "c37118/configuration.hpp"
#include "concentrator/surroundings.hpp"
#include "world/machines/world.hpp"

namespace meridian::world {

class SimulatedDevice {
 public:
  // A frame as it was made.
  struct Frame {
    Slot slot = 0;
    std::map<StationId, Bytes> blocks;  // By PMU. No two blocks have the same bytes.
    std::size_t readers = 0;            // That it was sent to.
    // Each machine whose process has read it, and when.
    std::vector<std::pair<const SimulatedHost*, Instant>> readings;
  };
  class Client;

  // It sends a frame in every slot from now on.
  SimulatedDevice(World& world, SlotRate rate, c37118::Configuration first);
  SimulatedDevice(const SimulatedDevice&) = delete;
  SimulatedDevice& operator=(const SimulatedDevice&) = delete;

  void hang_up();              // On all its clients.
  void describe();             // Unasked.
  void send_frame(Slot slot);  // Now, whatever its stamp.

  c37118::Configuration configuration;
  bool pushes = false;  // To whoever listens. It then takes no commands.
  std::size_t clients_max = 8;
  bool serves_newest = false;  // Otherwise it turns a client too many away.
  bool streams_unasked = false;
  bool describes = true;
  Instant announces_until;  // With status bit 10.
  std::deque<Frame> frames;
  std::size_t connections = 0;  // So far.

 private:
  void send_from(Slot slot);

  World& world_;
  SlotRate rate_;
  std::vector<Client*> clients_;
};

using SimulatedDevices = std::map<std::string, SimulatedDevice>;  // By host name.

// For one start of a concentrator. `boot` must differ after a power cut.
concentrator::Surroundings surroundings_of(World& world, SimulatedHost& host, SimulatedDevices& devices,
                                           std::uint32_t boot);

}  // namespace meridian::world
