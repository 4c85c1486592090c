#pragma once

// A store's file `logbook`, `switching` or `access`: each entry as an archive::record_file_of, after a mark
// and its size. Calls with a disk block, and throw DiskError.

#include "base/disk.hpp"
#include "logbook/messages.hpp"

namespace meridian::logbook {

struct BookFile {
  std::vector<Entry> entries;  // All that can be read, superseded ones too.
  bool is_sound = false;       // It is there and whole, so it can be appended to.
};

constexpr const char* file_name_of(Volume volume) {
  if (volume == Volume::access) return "access";
  return volume == Volume::events ? "logbook" : "switching";
}
Bytes encode_entries(std::span<const Entry> entries);
BookFile decode_book(ByteView bytes);  // Throws archive::NewerFormat.

BookFile read_book(Disk& disk, Volume volume = {});  // Also throws archive::NewerFormat.
void replace_book(Disk& disk, std::span<const Entry> entries, Volume volume = {});
void append_to_book(Disk& disk, std::span<const Entry> entries, Volume volume = {});

}  // namespace meridian::logbook
