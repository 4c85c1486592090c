#include "wire/packed_records.hpp"

#include <array>

namespace meridian::wire {
namespace {

// A packed record is a byte of flags, the station (2), and then in this order:
enum Flag : std::uint8_t {
  place_bits = PackedPlace::count -
               1,       // The slot modulo 8. Each place remembers the slot, delay and frame that it last had.
  has_slot = 1 << 3,    // 8 bytes.
  has_delay = 1 << 4,   // 2 bytes. Then the tag (8), unless tags are left out.
  is_large = 1 << 5,    // The frame's size takes 2 bytes, not 1.
  has_proof = 1 << 6,   // Its size, 1 byte.
  has_header = 1 << 7,  // The frame is whole. Otherwise it lacks `header_for`. Then the proof.
};

using Header = PackedPlace::Header;

// Frames of one slot usually differ there only in their size and their station.
Header header_for(Header last, StationId station, std::size_t size) {
  last[2] = static_cast<std::uint8_t>(size >> 8);
  last[3] = static_cast<std::uint8_t>(size);
  last[4] = static_cast<std::uint8_t>(station >> 8);
  last[5] = static_cast<std::uint8_t>(station);
  return last;
}

// As the receiver knows it. Release 0.3 relies on these first values.
struct Place {
  Slot slot = -1;
  std::uint16_t delay_ms = 0;
  Header header{};

  void remember(ByteView frame) {
    if (frame.size() >= header.size()) std::memcpy(header.data(), frame.data(), header.size());
  }
};
using Places = std::array<Place, place_bits + 1>;

// Writes into room that is already there. A Writer would check for room at every field.
struct Cursor {
  std::uint8_t* at;

  void put(ByteView bytes) { at = std::copy(bytes.begin(), bytes.end(), at); }
  template <Scalar T>
  void put(T value) {
    std::memcpy(at, &value, sizeof value);
    at += sizeof value;
  }
};

}  // namespace

void pack_record(const FrameRecord& record, Tags tags, PackedPlace& its_place, Bytes& out) {
  const std::size_t size = record.frame.size();
  const bool whole =
      size < sizeof(Header) || !its_place.header ||
      std::memcmp(record.frame.data(), header_for(*its_place.header, record.station, size).data(),
                  sizeof(Header)) != 0;
  const auto flags = static_cast<std::uint8_t>(
      (record.slot & place_bits) |
      (std::exchange(its_place.slot, record.slot) != record.slot ? has_slot : 0) |
      (std::exchange(its_place.delay_ms, record.delay_ms) != record.delay_ms ? has_delay : 0) |
      (size > 0xFF ? is_large : 0) | (record.proof.empty() ? 0 : has_proof) | (whole ? has_header : 0));
  if (whole && size >= sizeof(Header))
    std::memcpy(its_place.header.emplace().data(), record.frame.data(), sizeof(Header));

  std::array<std::uint8_t, sizeof flags + record_head_bytes> head;
  Cursor cursor{head.data()};
  cursor.put(flags);
  cursor.put(record.station);
  if ((flags & has_slot) != 0) cursor.put(record.slot);
  if ((flags & has_delay) != 0) cursor.put(record.delay_ms);
  if (tags == Tags::kept) cursor.put(record.config);
  cursor.put(static_cast<std::uint8_t>(size));
  if ((flags & is_large) != 0) cursor.put(static_cast<std::uint8_t>(size >> 8));
  if ((flags & has_proof) != 0) cursor.put(static_cast<std::uint8_t>(record.proof.size()));
  Writer writer(out);
  writer.raw({head.data(), cursor.at});
  writer.raw(record.frame.subspan(whole ? 0 : sizeof(Header)));
  if ((flags & has_proof) != 0) writer.raw(record.proof);
}

void pack_records(ByteView records, Tags tags, Bytes& out) {
  PackedPlaces places;
  for (Reader reader(records); !reader.done();) pack_record(read_frame_record(reader), tags, places, out);
}

ByteView unpack_records(ByteView packed, Tags tags, std::size_t bytes_max, Bytes& buffer) {
  std::size_t used = 0;
  Places places;
  for (Reader reader(packed); !reader.done();) {
    const auto flags = reader.read<std::uint8_t>();
    const auto station = reader.read<StationId>();
    Place& place = places[flags & place_bits];
    if ((flags & has_slot) != 0) reader(place.slot);
    if ((flags & has_delay) != 0) reader(place.delay_ms);
    const ConfigTag config = tags == Tags::kept ? reader.read<ConfigTag>() : 0;
    const std::size_t frame_size =
        (flags & is_large) != 0 ? reader.read<std::uint16_t>() : reader.read<std::uint8_t>();
    const std::size_t proof_size = (flags & has_proof) != 0 ? reader.read<std::uint8_t>() : 0;
    const std::size_t implied = (flags & has_header) != 0 ? 0 : sizeof(Header);
    if (frame_size < implied) throw Malformed("a packed frame is shorter than its header");
    const ByteView rest = reader.raw(frame_size - implied + proof_size);

    const std::size_t start = std::exchange(used, used + record_head_bytes + frame_size + proof_size);
    if (used > bytes_max) throw Malformed("packed records take over {} bytes", bytes_max);
    if (used > buffer.size()) buffer.resize(2 * used);
    write_record_head(&buffer[start], {station, place.slot, config, place.delay_ms}, frame_size, proof_size);
    Cursor cursor{buffer.data() + start + record_head_bytes};
    implied > 0 ? cursor.put(ByteView(header_for(place.header, station, frame_size)))
                : place.remember(rest.first(frame_size));
    cursor.put(rest);
  }
  return ByteView(buffer).first(used);
}

}  // namespace meridian::wire
