#pragma once

// A file that only grows, of records that are each their hash and then their bytes.

#include <xxhash.h>

#include "base/codec.hpp"
#include "base/disk.hpp"

namespace meridian::concentrator {

inline void write_hashed_record(Bytes& out, ByteView record) {
  Writer{out}(std::uint64_t{XXH3_64bits(record.data(), record.size())}, record);
}

// Nothing if it is damaged. The reader must be at one of those that `count_hashed_records` counts.
inline std::optional<ByteView> read_hashed_record(Reader& reader) {
  const auto hash = reader.read<std::uint64_t>();
  const auto record = reader.read<ByteView>();
  return hash == XXH3_64bits(record.data(), record.size()) ? std::optional(record) : std::nullopt;
}

// Up to one that is torn.
inline std::size_t count_hashed_records(ByteView content) {
  std::size_t count = 0;
  try {
    for (Reader reader(content); !reader.done(); ++count) {
      reader.read<std::uint64_t>();
      reader.read<ByteView>();
    }
  } catch (const Malformed&) {
    return count;
  }
  return count;
}

// The cause of its failure, or nothing.
template <class Work>
std::string try_on_disk(const Work& work) {
  try {
    work();
    return {};
  } catch (const DiskError& error) {
    return error.what();
  }
}

}  // namespace meridian::concentrator
