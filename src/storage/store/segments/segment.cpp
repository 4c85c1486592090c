#include "store/segments/segment.hpp"

#include <charconv>

#include "archive/block_codec.hpp"
#include "base/log.hpp"
#include "store/checksum.hpp"

namespace meridian::store {
namespace {

constexpr std::uint64_t segment_magic = 0x4745'534E'4449'524D;  // "MRIDNSEG"
constexpr std::uint32_t segment_format = 1;

// Every format ends with these 44 bytes.
struct Footer {
  std::uint64_t magic = segment_magic;
  std::uint32_t format = segment_format;
  SegmentId id;
  std::uint32_t index_bytes = 0;
  std::uint64_t index_checksum = 0;
  MERIDIAN_FIELDS(magic, format, id, index_bytes, index_checksum)
};
constexpr std::size_t entry_bytes = 40;
constexpr std::size_t footer_bytes = 36;
constexpr std::size_t trailer_bytes = footer_bytes + sizeof(std::uint64_t);  // With the footer's checksum.

// The log's syncs share the disk, and would wait behind a whole segment's dirty pages.
constexpr std::size_t write_back_bytes = 4 << 20;

std::optional<Bytes> read_exactly(File& file, std::uint64_t offset, std::size_t size) {
  try {
    Bytes bytes(size);
    if (file.read_at(offset, bytes) == size) return bytes;
  } catch (const DiskError& error) {
    log::warn("{}", error.what());
  }
  return std::nullopt;
}

}  // namespace

std::string SegmentId::name() const { return fmt::format("{:012}-{:08}.segment", window, generation); }

std::optional<SegmentId> SegmentId::parse(const std::string& name) {
  const std::size_t dash = name.find('-');
  if (dash == std::string_view::npos) return std::nullopt;
  SegmentId id;
  std::from_chars(name.data(), name.data() + dash, id.window);
  std::from_chars(name.data() + dash + 1, name.data() + name.size(), id.generation);
  return id.name() == name ? std::optional(id) : std::nullopt;
}

SegmentIndex::SegmentIndex(Bytes stored) : stored_(std::move(stored)) {
  if (stored_.size() != sizeof(std::uint32_t) + size() * entry_bytes)
    throw Malformed("an index has the wrong size");
}

std::size_t SegmentIndex::size() const { return Reader(stored_).read<std::uint32_t>(); }

IndexEntry SegmentIndex::operator[](std::size_t at) const {
  return decode<IndexEntry>(ByteView(stored_).subspan(sizeof(std::uint32_t) + at * entry_bytes, entry_bytes));
}

std::optional<IndexEntry> SegmentIndex::find(Stream stream) const {
  std::size_t first = 0;
  for (std::size_t end = size(); first < end;) {
    const std::size_t middle = (first + end) / 2;
    const IndexEntry entry = (*this)[middle];
    if (entry.stream == stream) return entry;
    if (entry.stream < stream) {
      first = middle + 1;
    } else {
      end = middle;
    }
  }
  return std::nullopt;
}

std::optional<SegmentIndex> read_index(File& file, SegmentId id) {
  const std::uint64_t size = file.size();
  if (size < trailer_bytes) return std::nullopt;
  const auto trailer = read_exactly(file, size - trailer_bytes, trailer_bytes);
  if (!trailer) return std::nullopt;
  Reader reader(*trailer);
  const auto footer = reader.read<Footer>();
  if (reader.read<std::uint64_t>() != checksum(ByteView(*trailer).first(footer_bytes))) return std::nullopt;
  if (footer.magic != segment_magic || footer.id != id) return std::nullopt;
  if (footer.format != segment_format) {
    throw Error("{} is in format {}, which this release doesn't know", id.name(), footer.format);
  }
  if (footer.index_bytes > size - trailer_bytes) return std::nullopt;
  auto index = read_exactly(file, size - trailer_bytes - footer.index_bytes, footer.index_bytes);
  if (!index || checksum(*index) != footer.index_checksum) return std::nullopt;
  return SegmentIndex(*std::move(index));
}

std::optional<Bytes> read_block(File& file, const IndexEntry& entry) {
  auto bytes = read_exactly(file, entry.offset, entry.size);
  return bytes && checksum(*bytes) == entry.checksum ? std::move(bytes) : std::nullopt;
}

Salvage salvage_blocks(File& file, SegmentId id) {
  const Bytes content = read_exactly(file, 0, file.size()).value_or(Bytes{});
  Reader reader(content);
  Salvage found;
  try {
    while (const auto size = archive::measure_block(reader.rest(), id.window)) {
      const std::uint64_t offset = content.size() - reader.rest().size();
      const ByteView bytes = reader.raw(*size);
      const archive::Block block = archive::decode_block(bytes);
      found.index.push_back({block.key().stream, block.fingerprint(), offset,
                             static_cast<std::uint32_t>(*size), checksum(bytes)});
      found.blocks.emplace_back(bytes.begin(), bytes.end());
    }
  } catch (const Malformed&) {
    return {};
  }
  const Bytes index = encode(found.index);
  if (reader.rest().size() < index.size()) return found;
  Reader old_index(reader.raw(index.size()));
  found.is_whole = old_index.read<std::uint32_t>() == found.index.size() &&
                   std::ranges::all_of(found.index, [&](const IndexEntry& entry) {
                     return old_index.read<IndexEntry>().checksum == entry.checksum;
                   });
  if (reader.rest().size() >= footer_bytes)
    found.is_whole |= reader.read<Footer>().index_checksum == checksum(index);
  return found;
}

SegmentWriter::SegmentWriter(Disk& disk, SegmentId id)
    : disk_(disk),
      id_(id),
      unfinished_name_(id.name().append(unfinished_suffix)),
      file_(disk.create(unfinished_name_)) {}

SegmentWriter::~SegmentWriter() {
  try {
    if (file_) disk_.remove(unfinished_name_);
  } catch (const DiskError& error) {
    log::warn("{}", error.what());  // The next start removes it.
  }
}

void SegmentWriter::add(Stream stream, Fingerprint fingerprint, ByteView encoded) {
  MERIDIAN_CHECK(index_.empty() || index_.back().stream < stream);
  index_.push_back({stream, fingerprint, written_ + buffer_.size(),
                    static_cast<std::uint32_t>(encoded.size()), checksum(encoded)});
  Writer(buffer_).raw(encoded);
  if (buffer_.size() < write_back_bytes) return;
  write_buffer();
  file_->write_back();
}

std::uint64_t SegmentWriter::finish() {
  const Bytes index = encode(index_);
  const Bytes footer = encode(Footer{
      .id = id_, .index_bytes = static_cast<std::uint32_t>(index.size()), .index_checksum = checksum(index)});
  Writer writer(buffer_);
  writer.raw(index);
  writer.raw(footer);
  writer(checksum(footer));
  write_buffer();
  file_->sync();
  disk_.rename(unfinished_name_, id_.name());
  file_.reset();
  disk_.sync_names();
  return written_;
}

void SegmentWriter::write_buffer() {
  file_->write_at(written_, buffer_);
  written_ += buffer_.size();
  buffer_.clear();
}

}  // namespace meridian::store
