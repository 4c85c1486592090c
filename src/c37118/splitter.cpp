#include "c37118/splitter.hpp"

#include "c37118/big_endian.hpp"

namespace meridian::c37118 {

void Splitter::feed(ByteView bytes, const OnFrame& on_frame) {
  if (partial_.empty()) {
    Writer(partial_).raw(bytes.subspan(split(bytes, on_frame)));
  } else {
    Writer(partial_).raw(bytes);
    const std::size_t used = split(partial_, on_frame);
    partial_.erase(partial_.begin(), partial_.begin() + static_cast<std::ptrdiff_t>(used));
  }
}

// Returns how many bytes it has dealt with.
std::size_t Splitter::split(ByteView bytes, const OnFrame& on_frame) {
  ByteView rest = bytes;
  while (rest.size() >= frame_bytes_min) {
    const std::size_t size = load<std::uint16_t>(&rest[2]);
    const int version = rest[1] & 0x0F;
    const bool wrong_size =
        size < frame_bytes_min || (rest[1] >> 4 == 0 && data_bytes_ != 0 && size != data_bytes_);
    if (rest[0] == sync_byte && version >= 1 && version <= 3 && !wrong_size) {
      if (size > rest.size()) break;
      if (const auto header = read_header(rest.first(size))) {
        on_frame(*header, rest.first(size));
        rest = rest.subspan(size);
        continue;
      }
      if (version == 3 && checksum(rest.first(size)) == 0)
        foreign_protocol_ = "IEEE C37.118.2-2024 (version 3)";
    }
    ++skipped_bytes_;
    rest = rest.subspan(1);
  }
  return bytes.size() - rest.size();
}

}  // namespace meridian::c37118
