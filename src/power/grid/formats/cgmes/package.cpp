#include "grid/formats/cgmes/package.hpp"

#include <zip.h>

#include <algorithm>
#include <memory>

#include "base/disk.hpp"
#include "base/error.hpp"
#include "tables/text.hpp"

namespace meridian::grid::cgmes {
namespace {

constexpr int zip_depth_max = 3;
constexpr std::int64_t entries_max = 10'000;
constexpr std::uintmax_t packing_max =
    200;  // CIM packs to about a twentieth, and a zip bomb to a thousandth.

enum class Content : std::uint8_t { other, xml, zip };

// macOS and editors leave hidden files with the same endings.
Content content_of(const std::filesystem::path& path) {
  if (path.filename().string().starts_with('.')) return Content::other;
  const std::string ending = tables::lower_case(path.extension().string());
  return ending == ".xml" || ending == ".rdf" ? Content::xml
         : ending == ".zip"                   ? Content::zip
                                              : Content::other;
}

// Sizes are counted before anything is read, so that too much is refused at once.
class Unpacker {
 public:
  void add_folder(const std::filesystem::path& folder) {
    std::vector<std::filesystem::path> paths;
    std::error_code error;
    for (std::filesystem::recursive_directory_iterator entry(folder, error), end; entry != end;
         entry.increment(error)) {
      count_entries(1, folder.string());
      if (content_of(entry->path()) == Content::other || !entry->is_regular_file()) continue;
      count_bytes(entry->file_size(), folder.string());
      paths.push_back(entry->path());
    }
    if (error) throw Error("{}: {}", folder.string(), error.message());
    for (const auto& path : paths) add({path.string(), read_file(path)}, 0);
  }

  void add_zip(std::string_view bytes, const std::string& name, int depth) {
    if (depth > zip_depth_max) throw Error("{}: zips can be nested at most {} deep", name, zip_depth_max);
    const Zip zip = open(bytes, name);
    const zip_int64_t count = zip_get_num_entries(zip.get(), 0);
    count_entries(count, name);
    std::vector<zip_stat_t> entries;
    for (zip_int64_t index = 0; index < count; ++index) {
      zip_stat_t entry;
      if (zip_stat_index(zip.get(), index, 0, &entry) != 0)
        throw Error("{}: {}", name, zip_strerror(zip.get()));
      if (content_of(entry.name) == Content::other) continue;
      count_bytes(entry.size, name);
      if (entry.size / packing_max > entry.comp_size + 1000) {
        throw Error("{}: {} unpacks to over {} times its size, which no grid model does", name,
                    tables::excerpt(entry.name), packing_max);
      }
      entries.push_back(entry);
    }
    for (const zip_stat_t& entry : entries) add(unpack(zip, entry, name), depth);
  }

  std::vector<File> finish() {
    std::ranges::stable_sort(files_, {}, &File::name);
    return std::move(files_);
  }

 private:
  using Zip = std::unique_ptr<zip_t, decltype(&zip_discard)>;

  static Zip open(std::string_view bytes, const std::string& name) {
    zip_error_t error;
    zip_error_init(&error);
    const std::unique_ptr<zip_error_t, decltype(&zip_error_fini)> ending(&error, zip_error_fini);
    zip_source_t* source = zip_source_buffer_create(bytes.data(), bytes.size(), 0, &error);
    Zip zip(zip_open_from_source(source, ZIP_RDONLY, &error), zip_discard);
    if (zip) return zip;
    zip_source_free(source);
    throw Error("{}: this zip is damaged or cut short ({})", name, zip_error_strerror(&error));
  }

  static File unpack(const Zip& zip, const zip_stat_t& entry, const std::string& zip_name) {
    File file{zip_name + '/' + tables::printable(entry.name)};
    const std::unique_ptr<zip_file_t, decltype(&zip_fclose)> stream(
        zip_fopen_index(zip.get(), entry.index, 0), zip_fclose);
    if (!stream) throw Error("{}: this can't be unpacked ({})", file.name, zip_strerror(zip.get()));
    file.content.reserve(entry.size);
    std::string piece(1 << 16, '\0');
    // The checksum is compared only by the read that meets the end.
    while (const zip_int64_t size = zip_fread(stream.get(), piece.data(), piece.size())) {
      if (size < 0) throw Error("{}: this file is damaged ({})", file.name, zip_file_strerror(stream.get()));
      if (file.content.size() + size > entry.size)
        throw Error("{}: this file is longer than its zip says", file.name);
      file.content.append(piece, 0, size);
    }
    return file;
  }

  void add(File file, int depth) {
    if (content_of(file.name) == Content::zip) return add_zip(file.content, file.name, depth + 1);
    files_.push_back(std::move(file));
  }

  void count_entries(std::int64_t count, const std::string& name) {
    entries_ += count;
    if (entries_ > entries_max) throw Error("{}: a model can have at most {} files", name, entries_max);
  }

  void count_bytes(std::uintmax_t size, const std::string& name) {
    if (size > package_bytes_max - bytes_)
      throw Error("{}: a model can be at most {} MiB once unpacked", name, package_bytes_max >> 20);
    bytes_ += size;
  }

  std::vector<File> files_;
  std::int64_t entries_ = 0;
  std::uintmax_t bytes_ = 0;
};

}  // namespace

std::vector<File> files_in_zip(std::string_view bytes, const std::string& name) {
  Unpacker unpacker;
  unpacker.add_zip(bytes, name, 1);
  return unpacker.finish();
}

std::vector<File> files_in_folder(const std::filesystem::path& folder) {
  Unpacker unpacker;
  unpacker.add_folder(folder);
  return unpacker.finish();
}

}  // namespace meridian::grid::cgmes
