#pragma once

#include <array>
#include <utility>

#include "base/codec.hpp"
#include "base/identity.hpp"
#include "grid/model.hpp"
#include "wire/frame_timing.hpp"

namespace meridian::wire {

// The first eight bytes of the SHA-256 of a station's configuration frame. It only finds the
// configuration: a proof covers the whole hash.
using ConfigTag = std::uint64_t;

// One station's untouched data frame as it travels to estimators and stores. The views point into the
// buffer that it was read from. Its identity is everything but `delay_ms`.
struct FrameRecord {
  StationId station = 0;
  Slot slot = 0;  // The concentrator's word: whoever uses the frame checks it against the frame's own stamp.
  ConfigTag config = 0;
  std::uint16_t delay_ms = 0;  // With the verdict on its time, as frame_timing.hpp codes them.
  ByteView frame;
  ByteView proof;  // Empty, or at most 255 bytes: a signature or MAC with the id of its key.
};

// The plain form, in which records are held, and in which they travel until a site is upgraded: a head, the
// frame and the proof. packed_records.hpp has the short form.
constexpr std::size_t record_head_bytes = 23;

inline void write_record_head(std::uint8_t* at, const FrameRecord& record, std::size_t frame_size,
                              std::size_t proof_size) {
  const auto put = [&](const auto&... fields) {
    static_assert((sizeof fields + ...) == record_head_bytes);
    (std::memcpy(std::exchange(at, at + sizeof fields), &fields, sizeof fields), ...);
  };
  put(record.station, record.slot, record.config, record.delay_ms, static_cast<std::uint16_t>(frame_size),
      static_cast<std::uint8_t>(proof_size));
}

inline void append(Bytes& out, const FrameRecord& record) {
  std::array<std::uint8_t, record_head_bytes> head{};
  write_record_head(head.data(), record, record.frame.size(), record.proof.size());
  Writer writer(out);
  writer.raw(head);
  writer.raw(record.frame);
  writer.raw(record.proof);
}

inline FrameRecord read_frame_record(Reader& reader) {
  FrameRecord record;
  std::uint16_t frame_size = 0;
  std::uint8_t proof_size = 0;
  reader(record.station, record.slot, record.config, record.delay_ms, frame_size, proof_size);
  record.frame = reader.raw(frame_size);
  record.proof = reader.raw(proof_size);
  return record;
}

}  // namespace meridian::wire
