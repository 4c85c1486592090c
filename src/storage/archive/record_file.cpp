#include "archive/record_file.hpp"

#include <xxhash.h>

#include "base/log.hpp"

namespace meridian::archive {

Bytes record_file_of(std::uint8_t format, ByteView record) {
  Bytes rest{format};
  Writer(rest).raw(record);
  Bytes file = encode<std::uint64_t>(XXH3_64bits(rest.data(), rest.size()));
  Writer(file).raw(rest);
  return file;
}

Stored<Bytes> read_record_or_throw(Disk& disk, const std::string& name, std::uint8_t format) {
  const std::optional<Bytes> file = disk.read_whole(name);
  if (!file) return {};
  try {
    Reader reader(*file);
    const auto expected = reader.read<std::uint64_t>();
    if (XXH3_64bits(reader.rest().data(), reader.rest().size()) != expected)
      throw Malformed("it fails its checksum");
    const unsigned found = reader.read<std::uint8_t>();
    if (found > format)
      throw NewerFormat("its file {} is in format {}, which only a later release can read", name, found);
    if (found < format) return {};
    return {Bytes(reader.rest().begin(), reader.rest().end())};
  } catch (const Malformed& error) {
    log::warn("the file {} is damaged: {}", name, error.what());
  }
  return {.is_damaged = true};
}

Stored<Bytes> read_record(Disk& disk, const std::string& name, std::uint8_t format) {
  try {
    return read_record_or_throw(disk, name, format);
  } catch (const FileUnusable& error) {
    log::warn("{}", error.what());
    return {.is_damaged = true, .read_failure = error.what()};
  }
}

}  // namespace meridian::archive
