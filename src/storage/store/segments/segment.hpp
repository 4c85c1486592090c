#pragma once

// A segment is an immutable file of one window's blocks, then their index, then a footer.

#include "archive/messages.hpp"
#include "base/disk.hpp"

namespace meridian::store {

using archive::BlockKey;
using archive::Fingerprint;
using archive::Stream;
using archive::Window;

// Where a window has several segments, a stream's block in a later one includes all of an earlier one's.
struct SegmentId {
  Window window = 0;
  std::uint32_t generation = 0;
  MERIDIAN_FIELDS(window, generation)
  auto operator<=>(const SegmentId&) const = default;

  [[nodiscard]] std::string name() const;
  static std::optional<SegmentId> parse(const std::string& name);
};

constexpr std::string_view unfinished_suffix = ".unfinished";

struct IndexEntry {
  Stream stream = 0;
  Fingerprint fingerprint;
  std::uint64_t offset = 0;
  std::uint32_t size = 0;
  std::uint64_t checksum = 0;
  MERIDIAN_FIELDS(stream, fingerprint, offset, size, checksum)
};

// By stream, and left as it is stored: a plot of an hour wants one entry from each of 422 indexes.
class SegmentIndex {
 public:
  explicit SegmentIndex(Bytes stored);  // Throws Malformed.

  [[nodiscard]] std::size_t size() const;
  [[nodiscard]] IndexEntry operator[](std::size_t at) const;
  [[nodiscard]] std::optional<IndexEntry> find(Stream stream) const;

 private:
  Bytes stored_;
};

// Both return nothing if the bytes are damaged or can't be read. The first throws Error for a sound segment
// in a format that this release doesn't know, which must not be mistaken for damage and removed.
std::optional<SegmentIndex> read_index(File& file, SegmentId id);
std::optional<Bytes> read_block(File& file, const IndexEntry& entry);

// The blocks of a segment whose index or footer fails its checksum, as far as they can be decoded.
struct Salvage {
  std::vector<IndexEntry> index;  // Made anew.
  std::vector<Bytes> blocks;
  bool is_whole =
      false;  // The footer, or what is left of the index, shows that they are all there and sound.
};
Salvage salvage_blocks(File& file, SegmentId id);

// The segment exists only once `finish` has returned. Throws DiskError.
class SegmentWriter {
 public:
  SegmentWriter(Disk& disk, SegmentId id);
  ~SegmentWriter();
  SegmentWriter(const SegmentWriter&) = delete;
  SegmentWriter& operator=(const SegmentWriter&) = delete;

  void add(Stream stream, Fingerprint fingerprint, ByteView encoded);  // By increasing stream.
  std::uint64_t finish();                                              // The file's size.

 private:
  void write_buffer();

  Disk& disk_;
  SegmentId id_;
  std::string unfinished_name_;
  std::shared_ptr<File> file_;  // Null once finished.
  std::vector<IndexEntry> index_;
  Bytes buffer_;
  std::uint64_t written_ = 0;
};

}  // namespace meridian::store
