#pragma once

// A file that only grows, of records that are each their hash (8 bytes), their size (4) and their body.

#include <xxhash.h>

#include "base/codec.hpp"
#include "base/sound_records.hpp"

namespace meridian::agent {

inline void write_hashed_record(Bytes& out, ByteView body) {
  Writer{out}(std::uint64_t{XXH3_64bits(body.data(), body.size())}, body);
}

inline std::optional<ByteView> take_hashed_record(ByteView& bytes) {
  if (bytes.size() < sizeof(std::uint64_t) + sizeof(std::uint32_t)) return std::nullopt;
  Reader reader(bytes);
  const auto hash = reader.read<std::uint64_t>();
  const std::size_t size = reader.read<std::uint32_t>();
  if (size > reader.rest().size() || XXH3_64bits(reader.rest().data(), size) != hash) return std::nullopt;
  const ByteView body = reader.raw(size);
  bytes = reader.rest();
  return body;
}

inline SoundRecords read_hashed_records(ByteView content) {
  return find_sound_records(content, take_hashed_record);
}

}  // namespace meridian::agent
