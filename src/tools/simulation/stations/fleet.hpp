#pragma once

#include "simulation/stations/crew.hpp"

namespace meridian::simulation {

struct FleetOptions {
  int part = 1;  // From 1. Each plays a block of neighbours.
  int parts = 1;
  std::vector<CellId> cells;  // If any, it plays only the stations that these use.
  int threads = 0;            // 0: chosen from the stations and cores.
  bool datagrams = true;
  // Each thread's stations share packets, as those behind one agent do. That cuts the packets to a fraction.
  // It is off because most real stations have a link of their own, so it flatters the concentrators. Turn it
  // on where the machines that play the stations can't pass a packet for each frame. See
  // journal/shared-packets.md.
  bool share_packets = false;
  std::function<std::unique_ptr<Witness>()> make_witness;  // Optional. Called once for each thread.
};

// The stations of one of several parts, from 1. They are in the order of their concentrators, so that any
// stretch of them talks to few.
std::vector<grid::StationIndex> stations_of_part(const grid::Model& model, int part, int parts);

// A world's stations, sending to a real cluster in real time, on threads of their own.
class Fleet {
 public:
  Fleet(const site::SitePtr& site, const WorldPtr& world, const FleetOptions& options);  // Throws Error.
  ~Fleet();

  // From the next slot on. It must have the same model.
  void set_world(const WorldPtr& world);
  void set_site(const site::SitePtr& site);

  // Since the last call.
  FleetFigures take_figures();
  // Makes no more frames, and waits a while for those on their way to be answered.
  FleetFigures finish(Duration patience);

 private:
  struct Thread;
  // Side by side, each on its own thread. Passes an exception on.
  void on_every_thread(const std::function<void(Thread&)>& task);

  std::vector<std::unique_ptr<Thread>> threads_;
};

}  // namespace meridian::simulation
