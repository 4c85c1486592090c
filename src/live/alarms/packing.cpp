#include "alarms/packing.hpp"

#include <zstd.h>

#include "base/error.hpp"

namespace meridian::alarms {

std::string pack(ByteView plain, std::uint8_t format) {
  constexpr int fastest = 1;
  std::string packed(1 + ZSTD_compressBound(plain.size()), static_cast<char>(format));
  packed.resize(1 + ZSTD_compress(&packed[1], packed.size() - 1, plain.data(), plain.size(), fastest));
  return packed;
}

Bytes unpack(std::string_view packed, std::uint8_t format) {
  constexpr std::size_t plain_bytes_max = 256 << 20;
  if (!packed.starts_with(static_cast<char>(format))) throw Malformed("it is in a format of a later release");
  packed.remove_prefix(1);
  const auto size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  Bytes plain(size <= plain_bytes_max ? size : 0);
  if (size > plain_bytes_max ||
      ZSTD_decompress(plain.data(), plain.size(), packed.data(), packed.size()) != size)
    throw Malformed("it is damaged");
  return plain;
}

}  // namespace meridian::alarms
