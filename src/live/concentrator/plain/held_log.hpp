#pragma once

#include <map>

#include "base/disk.hpp"
#include "devices/session.hpp"

namespace meridian::concentrator {

// Some of one stream's held frames, with all that is needed to go on from them.
struct HeldChunk {
  std::string stream;
  std::uint64_t number = 0;  // It grows, from one process to the next too.
  std::uint32_t boot = 0;    // Whose steady clock the frames' arrivals go by.
  devices::Session::Memory memory;
  MERIDIAN_FIELDS(stream, number, boot, memory.configuration, memory.held, memory.needs_pmu_ids)
};

// A stream's chunks are needed from this number on. Those of a stream that has no such entry aren't.
struct HeldNeed {
  std::string stream;
  std::uint64_t from = 0;
  MERIDIAN_FIELDS(stream, from)
};

// The files of all streams' held frames. A save is one write and one sync of only the new frames, so it takes
// no longer for a long hold or for many streams. Every call blocks.
class HeldLog {
 public:
  explicit HeldLog(Disk& disk, std::size_t file_bytes = 4 << 20) : disk_(disk), file_bytes_(file_bytes) {}

  // First of all. The chunks that the last process still needed, by number.
  std::vector<HeldChunk> read();
  [[nodiscard]] std::uint64_t next_number() const;  // Past every chunk in the files, needed or not.
  // `needs` is sorted by stream. Throws DiskError, and the chunks must then be given again.
  void append(std::vector<HeldChunk> chunks, const std::vector<HeldNeed>& needs);

 private:
  struct Entry {
    std::string stream;
    std::uint64_t number = 0;
    std::size_t bytes = 0;
  };
  struct Segment {
    std::size_t bytes = 0;
    std::vector<Entry> entries;

    void note(const HeldChunk& chunk);
    [[nodiscard]] std::size_t bytes_needed(const std::vector<HeldNeed>& needs) const;
  };

  void write(std::vector<HeldChunk> chunks, const std::vector<HeldNeed>& needs);
  void remove_unneeded(const std::vector<HeldNeed>& needs);

  Disk& disk_;
  std::size_t file_bytes_;
  std::map<std::uint64_t, Segment> segments_;  // By the number in each file's name.
  std::uint64_t next_segment_ = 0;
  std::shared_ptr<File> open_;  // The last of them, if it may grow.
};

}  // namespace meridian::concentrator
