#include "c37118/splitter.hpp"

#include "c37118/big_endian.hpp"

namespace meridian::c37118 {
namespace {

constexpr std::size_t sample_bytes = 4096;

bool starts_with_version_3(ByteView bytes) {
  const std::size_t size = load<std::uint16_t>(&bytes[2]);
  return bytes[0] == sync_byte && (bytes[1] & 0x0F) == 3 && size >= frame_bytes_min && size <= bytes.size() &&
         checksum(bytes.first(size)) == 0;
}

// IEEE 1344 has no sync byte. A frame starts with the second, a sample count, and a status word whose low 11
// bits are its size; so look for a run of frames of one second.
bool starts_with_ieee_1344(ByteView bytes) {
  for (int i = 0; i < 2; ++i) {
    const std::size_t size = load<std::uint16_t>(&bytes[6]) & 0x7FF;
    if (size < 10 || size + 8 > bytes.size()) return false;
    const ByteView next = bytes.subspan(size);
    if (!std::ranges::equal(bytes.first(4), next.first(4)) ||
        load<std::uint16_t>(&bytes[4]) == load<std::uint16_t>(&next[4])) {
      return false;
    }
    bytes = next;
  }
  return true;
}

}  // namespace

void Splitter::feed(ByteView bytes, const OnFrame& on_frame) {
  hunting_budget_ = std::min(hunting_budget_ + 8 * bytes.size(), 4 * frame_bytes_max);
  if (partial_.empty()) {
    Writer(partial_).raw(bytes.subspan(split(bytes, on_frame)));
  } else {
    Writer(partial_).raw(bytes);
    const std::size_t used = split(partial_, on_frame);
    partial_.erase(partial_.begin(), partial_.begin() + static_cast<std::ptrdiff_t>(used));
  }
}

bool Splitter::may_start_frame(ByteView bytes) const {
  const std::size_t size = load<std::uint16_t>(&bytes[2]);
  const auto type = static_cast<FrameType>(bytes[1] >> 4);
  const int version = bytes[1] & 0x0F;
  if (bytes[0] != sync_byte || type > FrameType::cfg3 || version < 1 || version > 2 || size < frame_bytes_min)
    return false;
  return !hunting_ ||
         (size <= hunting_budget_ && (type != FrameType::data || data_bytes_ == 0 || size == data_bytes_));
}

bool Splitter::holds_a_data_frame(ByteView unfinished) {
  if (data_bytes_ == 0) return false;
  for (searched_ = std::max<std::size_t>(searched_, 1); searched_ + data_bytes_ <= unfinished.size();
       ++searched_) {
    const ByteView frame = unfinished.subspan(searched_, data_bytes_);
    if (frame[0] != sync_byte || load<std::uint16_t>(&frame[2]) != data_bytes_ ||
        hunting_budget_ < data_bytes_)
      continue;
    if (read_header(frame)) return true;
    hunting_budget_ -= data_bytes_;
  }
  return false;
}

// Returns how many bytes it has dealt with.
std::size_t Splitter::split(ByteView bytes, const OnFrame& on_frame) {
  ByteView rest = bytes;
  while (rest.size() >= frame_bytes_min) {
    if (may_start_frame(rest)) {
      const std::size_t size = load<std::uint16_t>(&rest[2]);
      if (size > rest.size() && !holds_a_data_frame(rest)) break;
      searched_ = 0;
      if (const auto header = size <= rest.size() ? read_header(rest.first(size)) : std::nullopt) {
        hunting_ = false;
        found_any_ = true;
        on_frame(*header, rest.first(size));
        rest = rest.subspan(size);
        continue;
      }
      hunting_budget_ -= std::min({size, rest.size(), hunting_budget_});
    }
    hunting_ = true;
    ++skipped_bytes_;
    if (first_skipped_.size() < sample_bytes) first_skipped_.push_back(rest[0]);
    rest = rest.subspan(1);
  }
  return bytes.size() - rest.size();
}

std::string_view Splitter::foreign_protocol() const {
  for (ByteView rest = first_skipped_; !found_any_ && rest.size() >= frame_bytes_min;
       rest = rest.subspan(1)) {
    if (starts_with_version_3(rest)) return "IEEE C37.118.2-2024 (version 3)";
    if (starts_with_ieee_1344(rest)) return "IEEE 1344";
  }
  return {};
}

}  // namespace meridian::c37118
