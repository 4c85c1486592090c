#pragma once

// A concentrator's files `held-1-*`, in which release 0.5 kept the frames that awaited a configuration.

#include "base/disk.hpp"
#include "devices/session.hpp"

namespace meridian::legacy {

// Some of one stream's held frames, with the configuration that it had before them.
struct HeldChunk {
  std::string stream;
  std::uint64_t number = 0;  // It grows, from one process to the next too.
  std::uint32_t boot = 0;    // Whose steady clock the frames' arrivals go by.
  devices::Session::Memory memory;
  MERIDIAN_FIELDS(stream, number, boot, memory.configuration, memory.held, memory.needs_pmu_ids)
};

struct HeldFiles {
  std::vector<HeldChunk> chunks;   // Those that were still needed, by number.
  std::vector<std::string> names;  // Of the files that could be read.
  std::vector<std::string> damage;
};

// It blocks, and throws DiskError if the folder can't be listed.
HeldFiles read_held_files(Disk& disk);

}  // namespace meridian::legacy
