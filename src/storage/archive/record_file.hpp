#pragma once

// A small file that is replaced whole: a checksum of the rest, a format, and one record.

#include "base/codec.hpp"
#include "base/disk.hpp"

namespace meridian::archive {

// A later release wrote the file. It must be neither passed over nor replaced.
class NewerFormat : public Error {
 public:
  using Error::Error;
};

// With neither, the file is missing or in an earlier format than was asked for.
template <class Content>
struct Stored {
  std::optional<Content> content;
  bool is_damaged = false;     // It is there, and can't be read or fails its checksum.
  std::string read_failure{};  // In the first case. Its bytes may then be sound.
};

Bytes record_file_of(std::uint8_t format, ByteView record);
// Logs any damage. Throws NewerFormat, or a DiskError that isn't the file's own fault, as NoPermission.
Stored<Bytes> read_record(Disk& disk, const std::string& name, std::uint8_t format);
// For what can't be made again. It throws FileUnusable too, so only bytes that were read count as damaged.
Stored<Bytes> read_record_or_throw(Disk& disk, const std::string& name, std::uint8_t format);

template <class Content>
void write_record_file(Disk& disk, const std::string& name, std::uint8_t format, const Content& content) {
  Bytes record;
  Writer{record}(content);
  disk.replace_whole(name, record_file_of(format, record));
}

template <class Content>
Stored<Content> read_record_file(Disk& disk, const std::string& name, std::uint8_t format) {
  const auto [record, is_damaged, read_failure] = read_record(disk, name, format);
  if (!record) return {std::nullopt, is_damaged, read_failure};
  return {Reader(*record).read<Content>()};
}

}  // namespace meridian::archive
