#pragma once

// The archive is a set of items: frames and estimates. It is cut by time into windows and by source into
// streams, and one stream's items in one window are a block: the unit of storing, comparing and reading.

#include <algorithm>
#include <compare>
#include <memory_resource>

#include "grid/cell_map.hpp"
#include "wire/frame_record.hpp"

namespace meridian::archive {

using Window = std::int64_t;
constexpr Slot window_slots = 512;
constexpr Window window_of(Slot slot) { return slot / window_slots; }
constexpr Slot first_slot_of(Window window) { return window * window_slots; }
// After every real window, and early enough that its slot's time doesn't overflow.
constexpr Window window_end = Window{1} << 33;

// From `from` up to but not including `until`.
struct SlotRange {
  Slot from = 0;
  Slot until = 0;

  [[nodiscard]] bool contains(Slot slot) const { return from <= slot && slot < until; }
};

// A station's id; or for estimates `estimate_streams`, plus a window's worth for each cell before theirs,
// plus the slot's place in its window. So the block of an estimate holds one cell's versions of one slot.
using Stream = std::uint32_t;
constexpr Stream estimate_streams = 1 << 16;
// After those, one for each cell's gaps: see gaps.hpp.
constexpr Stream gap_streams = estimate_streams + grid::cells_max * window_slots;
// Then a window's worth for SCADA's analogs, by the slot of their arrival: see analog_blocks.hpp.
constexpr Stream analog_streams = gap_streams + grid::cells_max;
// And one for each station's sightings: see frames/sighting.hpp.
constexpr Stream sighting_streams = 1 << 18;
static_assert(analog_streams + window_slots <= sighting_streams);
constexpr Stream stream_end = sighting_streams + estimate_streams;
constexpr Stream gap_stream(CellId cell) { return gap_streams + cell - 1; }
constexpr Stream sighting_stream(StationId station) { return sighting_streams + station; }
constexpr bool holds_sightings(Stream stream) { return stream >= sighting_streams; }
constexpr Stream analog_stream(Slot slot) { return analog_streams + slot % window_slots; }
constexpr bool holds_analogs(Stream stream) { return stream >= analog_streams && !holds_sightings(stream); }
// Or gaps or analogs, which are kept, repaired and backed up with them.
constexpr bool holds_estimates(Stream stream) {
  return stream >= estimate_streams && !holds_sightings(stream);
}
constexpr StationId station_of(Stream stream) { return static_cast<StationId>(stream % sighting_streams); }
constexpr Stream estimate_stream(Slot slot, CellId cell = 1) {
  return estimate_streams + (cell - 1) * window_slots + slot % window_slots;
}
constexpr CellId cell_of(Stream stream) { return (stream - estimate_streams) / window_slots + 1; }
constexpr Slot slot_of(Window window, Stream stream) { return first_slot_of(window) + stream % window_slots; }

// For flat hash tables, which take a hash's low bits: ids come in runs and strides.
struct IdHash {
  std::size_t operator()(std::uint32_t id) const { return id * 0x9E37'79B9'7F4A'7C15ULL >> 32; }
};

struct BlockKey {
  Window window = 0;
  Stream stream = 0;
  MERIDIAN_FIELDS(window, stream)
  auto operator<=>(const BlockKey&) const = default;
};

// Half a SHA-256. An attacker chooses some of the content, so a mere checksum would let it make two
// different blocks look alike.
struct Fingerprint {
  std::uint64_t high = 0;
  std::uint64_t low = 0;
  MERIDIAN_FIELDS(high, low)
  auto operator<=>(const Fingerprint&) const = default;
};
Fingerprint fingerprint_of(ByteView bytes);

// Its content is its slot, tag, body and proof, and its identity is that and its standing. So a better
// verdict on a frame's time is one more item, which repair and reads treat like any other, and the set only
// grows.
struct Item {
  Slot slot = 0;
  std::uint64_t tag = 0;  // A frame's ConfigTag, or an estimate's version.
  ByteView body;
  ByteView proof;
  NodeId via = 0;  // The node that delivered it first.
  std::uint16_t delay_ms = 0;
  wire::Standing standing{};  // Only a store sets it, so it is in no message.
  MERIDIAN_FIELDS(slot, tag, body, proof, via, delay_ms)
};

struct Configuration {
  wire::ConfigTag tag = 0;
  SharedBytes bytes;
};

// Items in order of identity, each once, with the configurations that their frames need.
class Block {
 public:
  explicit Block(BlockKey key = {}) : key_(key) {}
  // Its copies use the heap.
  Block(BlockKey key, std::pmr::memory_resource& memory) : key_(key), entries_(&memory), data_(&memory) {}

  [[nodiscard]] BlockKey key() const { return key_; }
  [[nodiscard]] std::size_t size() const { return entries_.size(); }
  // The views last until the block changes. The proof lies straight after the body.
  [[nodiscard]] Item operator[](std::size_t index) const {
    const Entry& entry = entries_[index];
    const auto* body = reinterpret_cast<const std::uint8_t*>(data_.data()) + entry.at;
    return {
        slot_at(index), entry.tag,      {body, entry.body_size}, {body + entry.body_size, entry.proof_size},
        entry.via,      entry.delay_ms, entry.standing};
  }
  [[nodiscard]] Slot slot_at(std::size_t index) const {
    return first_slot_of(key_.window) + entries_[index].place;
  }
  [[nodiscard]] wire::FrameRecord frame(std::size_t index) const {
    const Item item = (*this)[index];
    return {static_cast<StationId>(key_.stream), item.slot, item.tag, item.delay_ms, item.body, item.proof};
  }
  // The index of the first item at or after `slot`.
  [[nodiscard]] std::size_t lower_bound(Slot slot) const;
  [[nodiscard]] bool contains(const Item& item) const { return locate(item).second; }
  // Among the items with this one's content.
  [[nodiscard]] std::optional<wire::Standing> best_standing(const Item& item) const;

  // False if it was here already. Its slot must lie in the window.
  bool insert(const Item& item);
  // The number of items that were new.
  std::size_t merge(const Block& other);
  // For readers: leaves one item for each content. A verdict against it lapses if one of the `distrusted`
  // gave it. One that was read both early and live gets the first's standing, and the second's delay.
  // One that is filed earlier too gets that standing, unless a verdict puts it here, or one of them did it.
  void keep_best_standings(std::span<const NodeId> distrusted);
  void reserve(std::size_t items, std::size_t bytes);
  [[nodiscard]] Block copy_with_room() const;  // A plain copy has none to spare.
  // These start loading what finding one of the last few items will touch, what adding one of this size will,
  // and an item's content. GCC drops a call that only prefetches, unless it is inlined.
  [[gnu::always_inline]] void prefetch_last_entries() const {
    const std::size_t last = std::min<std::size_t>(size(), 5);
    prefetch(entries_.data() + size() - last, (last + 1) * sizeof(Entry));
  }
  [[gnu::always_inline]] void prefetch_room(std::size_t item_bytes) const {
    __builtin_prefetch(configurations_.data());
    prefetch(data_.data() + data_.size(), item_bytes);
  }
  [[gnu::always_inline]] void prefetch_item(std::size_t index) const {
    const Entry& entry = entries_[index];
    prefetch(data_.data() + entry.at, entry.body_size + entry.proof_size);
  }

  [[nodiscard]] const std::vector<Configuration>& configurations() const { return configurations_; }
  [[nodiscard]] const Configuration* find_configuration(wire::ConfigTag tag) const;
  void add_configuration(const Configuration& configuration);

  // A reader's note that it has found an item's proof good, or bad. It is never stored or sent.
  void mark_proved(std::size_t index) { entries_[index].proved = true; }
  [[nodiscard]] bool is_proved(std::size_t index) const { return entries_[index].proved; }
  void mark_refuted(std::size_t index) { entries_[index].refuted = true; }
  [[nodiscard]] bool is_refuted(std::size_t index) const { return entries_[index].refuted; }

  [[nodiscard]] bool is_on_heap() const { return data_.get_allocator() == decltype(data_)::allocator_type(); }
  [[nodiscard]] std::size_t content_bytes() const { return data_.size(); }
  // Equal for blocks with the same items, whoever delivered them and when.
  [[nodiscard]] Fingerprint fingerprint() const;

 private:
  struct Entry {
    std::uint64_t tag;
    std::uint32_t at;  // In data_: the body, then the proof.
    std::uint32_t body_size;
    std::uint16_t place : 14;  // In the window.
    bool proved : 1;
    bool refuted : 1;
    NodeId via;
    std::uint16_t delay_ms;
    std::uint8_t proof_size;
    wire::Standing standing;
  };
  // Unlike a plain byte, it isn't cleared when a vector grows.
  struct Byte {
    Byte() {}  // NOLINT(modernize-use-equals-default, cppcoreguidelines-pro-type-member-init)
    std::uint8_t value;
  };

  [[gnu::always_inline]] static void prefetch(const void* from, std::size_t bytes) {
    constexpr std::size_t line_bytes = 64;
    for (std::size_t at = 0; at < std::min(bytes, 8 * line_bytes) + line_bytes; at += line_bytes)
      __builtin_prefetch(static_cast<const char*>(from) + at);
  }

  // Where the item is or belongs, and whether it is there.
  [[nodiscard]] std::pair<std::size_t, bool> locate(const Item& item) const;

  BlockKey key_;
  std::vector<Configuration> configurations_;
  std::pmr::vector<Entry> entries_;
  std::pmr::vector<Byte> data_;
};

}  // namespace meridian::archive
