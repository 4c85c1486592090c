#pragma once

// A store's side files are all that it has besides its blocks, receipts and summaries, the site's changes,
// and the records of its own disk. A backup copies them without knowing what they are, and puts them back as
// an old disk would have them. So each must be replaced whole, or only appended to.

#include "archive/upkeep_messages.hpp"
#include "base/disk.hpp"
#include "store/retention/kind.hpp"

namespace meridian::store {

struct SideFile {
  std::string name;
  std::uint64_t size = 0;
  std::uint64_t identity = 0;  // As File::identity. While it stays, the file has only grown.
  MERIDIAN_FIELDS(name, size, identity)
  bool operator==(const SideFile&) const = default;
};

// Both requests are an administrator's. Either may get archive::Unable.
struct ListSideFiles {
  static constexpr std::uint8_t kind = 0xB8;
  std::uint64_t id = 0;
  MERIDIAN_FIELDS(id)
};

struct SideFiles {
  static constexpr std::uint8_t kind = 0xB9;
  std::uint64_t id = 0;
  std::vector<SideFile> files;
  ByKind<std::vector<archive::WindowSpan>>
      thinned;  // Where they say that retention has deleted just one kind.
  std::vector<archive::WindowSpan> without_summaries;  // Those are past their retention time.
  ByKind<std::vector<archive::WindowSpan>> past_time;  // And neither held nor protected.
  MERIDIAN_FIELDS(id, files, thinned.frames, thinned.estimates, without_summaries, past_time.frames,
                  past_time.estimates)
};

struct ReadSideFile {
  static constexpr std::uint8_t kind = 0xBA;
  std::uint64_t id = 0;
  std::string name;
  std::uint64_t offset = 0;
  MERIDIAN_FIELDS(id, name, offset)
};

struct SideFilePiece {
  static constexpr std::uint8_t kind = 0xBB;
  static constexpr std::size_t bytes_max = 1 << 20;
  std::uint64_t id = 0;
  std::optional<std::uint64_t> identity;  // Nothing if the file has gone.
  Bytes bytes;                            // Fewer than the most only at its end.
  MERIDIAN_FIELDS(id, identity, bytes)
};

// False also for a name that leads out of the store's folder.
bool is_side_file(std::string_view name);

// Both block, and throw DiskError.
SideFiles list_side_files(Disk& disk, const ListSideFiles& request);
SideFilePiece read_side_file(Disk& disk, const ReadSideFile& request);

}  // namespace meridian::store
