#pragma once

// What the stations made, sent and had acknowledged, for a checker that shares no code with the product.
// docs/develop/simulator.md describes the format.

#include <condition_variable>
#include <deque>
#include <filesystem>
#include <fstream>
#include <functional>
#include <thread>

#include "simulation/stations/witness.hpp"

namespace meridian::simulation {

// Writes on a thread of its own. If the disk falls too far behind, the stations wait: a late frame can be
// seen, and a hole in the record could not.
class RecordFile {
 public:
  // With `only_departures` it notes when frames leave and hashes none, which hardly delays the stations.
  RecordFile(const std::filesystem::path& path, SlotRate rate,
             bool only_departures = false);  // Throws Error.
  ~RecordFile();

  // It writes what it still holds when it is destroyed, which must be before close().
  std::unique_ptr<Witness> make_witness();
  // Throws Error if anything could not be written.
  void close();

 private:
  class Clerk;
  void write(Bytes entries);
  void stop_writer();

  std::filesystem::path path_;
  SlotRate rate_;
  bool only_departures_;
  Slot base_slot_;
  std::ofstream file_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Bytes> queue_;
  bool closing_ = false;
  std::thread writer_;
};

// Calls `see` for each entry of a record. Throws Error.
void read_record(const std::filesystem::path& path, const std::function<void(const Sighting&)>& see);

}  // namespace meridian::simulation
