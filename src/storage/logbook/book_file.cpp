#include "logbook/book_file.hpp"

#include "archive/record_file.hpp"

namespace meridian::logbook {
namespace {

constexpr std::uint8_t book_format = 1;
constexpr std::string_view entry_mark = "MRDNNOTE";  // By which reading goes on after damage.

}  // namespace

Bytes encode_entries(std::span<const Entry> entries) {
  Bytes bytes;
  for (const Entry& entry : entries) {
    Bytes record;
    Writer{record}(entry);
    Writer(bytes).raw(as_bytes(entry_mark));
    Writer{bytes}(ByteView(archive::record_file_of(book_format, record)));
  }
  return bytes;
}

BookFile read_book(Disk& disk, Volume volume) {
  const std::optional<Bytes> bytes = disk.read_whole(file_name_of(volume));
  return bytes ? decode_book(*bytes) : BookFile{};
}

BookFile decode_book(ByteView bytes) {
  BookFile file;
  const std::string_view text = as_text(bytes);
  std::size_t sound_bytes = 0;
  for (std::size_t at = text.find(entry_mark); at != std::string_view::npos; at = text.find(entry_mark, at)) {
    const std::size_t start = std::exchange(at, at + entry_mark.size());
    try {
      Reader outer(bytes.subspan(at));
      const auto record = outer.read<ByteView>();
      Reader inner(record);
      inner.read<std::uint64_t>();
      const auto format = inner.read<std::uint8_t>();
      if (!std::ranges::equal(record, archive::record_file_of(format, inner.rest()))) continue;
      if (format > book_format)
        throw archive::NewerFormat("its logbook is in format {}, of a later release", format);
      file.entries.push_back(inner.read<Entry>());
      at = text.size() - outer.rest().size();
      sound_bytes += at - start;
    } catch (const Malformed&) {
      continue;
    }
  }
  file.is_sound = sound_bytes == text.size();
  return file;
}

void replace_book(Disk& disk, std::span<const Entry> entries, Volume volume) {
  disk.replace_whole(file_name_of(volume), encode_entries(entries));
}

void append_to_book(Disk& disk, std::span<const Entry> entries, Volume volume) {
  const std::shared_ptr<File> file = disk.open(file_name_of(volume));
  if (!file) throw DiskError("the file '{}' has gone", file_name_of(volume));
  file->write_at(file->size(), encode_entries(entries));
  file->sync();
}

}  // namespace meridian::logbook
