#include "frames/trimming.hpp"

#include <bit>

#include "frames/decoder.hpp"

namespace meridian::frames {
namespace {

constexpr std::size_t note_bytes_max = 255;  // As any proof.
constexpr std::size_t first_phasor_at = c37118::header_bytes + sizeof(std::uint16_t);

std::size_t phasor_bytes(c37118::BlockLayout layout) { return layout.format.float_phasors ? 8 : 4; }

bool is_set_of(ByteView set, std::size_t phasors) {
  return set.size() == (phasors + 7) / 8 && (phasors % 8 == 0 || set.back() >> phasors % 8 == 0);
}

template <std::size_t width>
std::uint8_t* copy_phasors(ByteView set, const std::uint8_t* from, std::uint8_t* to) {
  for (unsigned bits : set) {
    for (; bits != 0; bits &= bits - 1, to += width)
      std::memcpy(to, from + std::countr_zero(bits) * width, width);
    from += 8 * width;
  }
  return to;
}

void put_big_endian(std::uint8_t* at, std::size_t value) {
  at[0] = static_cast<std::uint8_t>(value >> 8);
  at[1] = static_cast<std::uint8_t>(value);
}

}  // namespace

std::size_t count_phasors(ByteView set) {
  std::size_t count = 0;
  for (const std::uint8_t byte : set) count += std::popcount(byte);
  return count;
}

std::uint16_t whole_checksum(const wire::FrameRecord& record, std::size_t whole_bytes) {
  constexpr std::size_t size = c37118::checksum_bytes;
  const bool is_in_note = is_trimmed(record, whole_bytes) && record.proof.size() >= size;
  if (!is_in_note && record.frame.size() < size) return 0;
  return Reader(is_in_note ? record.proof : record.frame.last(size)).read<std::uint16_t>();
}

Trimmer::Trimmer(const StationConfiguration& configuration)
    : station_(configuration.station),
      whole_bytes_(configuration.shape.bytes),
      whole_(configuration.pmu()),
      trimmed_(whole_),
      kept_(no_phasors_of(whole_.phasors)) {}

void Trimmer::keep(ByteView phasors) {
  if (!is_set_of(phasors, whole_.phasors)) throw Malformed("station {} has no such phasors", station_);
  std::ranges::transform(kept_, phasors, kept_.begin(), std::bit_or<std::uint8_t>{});
  trimmed_.phasors = static_cast<std::uint16_t>(count_phasors(kept_));
  const std::size_t note_bytes = c37118::checksum_bytes + kept_.size();
  // A note also takes a byte for its size. With no phasor left, an idle input would no longer look idle.
  pays_ = trimmed_.phasors > 0 && note_bytes <= note_bytes_max &&
          (whole_.phasors - trimmed_.phasors) * phasor_bytes(whole_) > note_bytes + 1;
}

wire::FrameRecord Trimmer::trim(const wire::FrameRecord& record, Bytes& buffer) const {
  if (!pays_ || !record.proof.empty() || record.station != station_ || record.frame.size() != whole_bytes_)
    return record;
  const std::size_t width = phasor_bytes(whole_);
  if (buffer.size() < whole_bytes_) buffer.resize(whole_bytes_);
  const std::uint8_t* phasors = record.frame.data() + first_phasor_at;
  const ByteView old_checksum = record.frame.last(c37118::checksum_bytes);

  std::uint8_t* end = std::copy(record.frame.data(), phasors, buffer.data());
  end = width == 8 ? copy_phasors<8>(kept_, phasors, end) : copy_phasors<4>(kept_, phasors, end);
  end = std::copy(phasors + whole_.phasors * width, old_checksum.data(), end);
  std::uint8_t* note = end + c37118::checksum_bytes;
  put_big_endian(&buffer[2], note - buffer.data());
  put_big_endian(end, c37118::checksum({buffer.data(), end}));

  wire::FrameRecord trimmed = record;
  trimmed.frame = {buffer.data(), note};
  trimmed.proof = {note, std::ranges::copy(kept_, std::ranges::copy(old_checksum, note).out).out};
  // This is the one judgement that looks at phasors which no channel uses.
  return is_idle({trimmed_, c37118::body_of(trimmed.frame)}, trimmed_) ? record : trimmed;
}

TrimmedLayout::TrimmedLayout(const wire::FrameRecord& record, FrameShape whole_shape,
                             c37118::BlockLayout whole)
    : shape(whole_shape), block(whole) {
  shape.bytes = 0;
  if (record.proof.size() < c37118::checksum_bytes || record.proof.size() > note_bytes_max ||
      !is_set_of(record.proof.subspan(c37118::checksum_bytes), whole.phasors))
    return;
  kept_ = record.proof.subspan(c37118::checksum_bytes);
  block.phasors = 0;
  for (std::size_t byte = 0; byte < kept_.size(); ++byte)
    kept_before_[byte] = std::exchange(block.phasors, block.phasors + bits_in[kept_[byte]]);
  shape.bytes =
      static_cast<std::uint16_t>(whole_shape.bytes - (whole.phasors - block.phasors) * phasor_bytes(whole));
}

}  // namespace meridian::frames
