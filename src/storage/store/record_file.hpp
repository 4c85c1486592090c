#pragma once

// A small file that is replaced whole: a checksum of the rest, a format, and one record.

#include "base/codec.hpp"
#include "base/disk.hpp"
#include "store/checksum.hpp"
#include "store/unusable_files.hpp"

namespace meridian::store {

template <class Content>
void write_record_file(Disk& disk, const std::string& name, std::uint8_t format, const Content& content) {
  Bytes record;
  Writer{record}(format, content);
  Bytes file = encode(checksum(record));
  Writer(file).raw(record);
  disk.replace_whole(name, file);
}

// Nothing if the file is missing, unusable, damaged or in another format.
template <class Content>
std::optional<Content> read_record_file(Disk& disk, const std::string& name, std::uint8_t format) {
  const auto file = unless_unusable([&] { return disk.read_whole(name); });
  if (!file || file->size() <= sizeof(std::uint64_t)) return std::nullopt;
  Reader reader(*file);
  const auto expected = reader.read<std::uint64_t>();
  if (checksum(reader.rest()) != expected || reader.read<std::uint8_t>() != format) return std::nullopt;
  return reader.read<Content>();
}

}  // namespace meridian::store
